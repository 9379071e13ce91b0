//! `--strace`: a line for each call, written when it returns.

use crate::{
    machine,
    prelude::*,
    sched::clock,
    signal::SignalName,
    syscall::{self, Arguments},
    time::Timespec,
};
use core::net::{Ipv4Addr, Ipv6Addr};
use linux_raw_sys::general::AT_FDCWD;

const SHOWN_BYTES: usize = 48;
const SHOWN_STRINGS: usize = 16;

/// A letter for each argument; [`show`] says what they mean.
fn signature(name: &str) -> &'static str {
    match name {
        "getpid" | "gettid" | "getppid" | "getpgrp" | "getuid" | "geteuid" | "getgid" | "getegid" | "setsid" => "",
        "fork" | "vfork" | "pause" | "sync" | "sched_yield" | "rt_sigreturn" => "",
        "close" | "dup" | "fsync" | "fdatasync" | "fchdir" | "exit" | "exit_group" | "alarm" | "setuid" | "setgid" => {
            "i"
        }
        "dup2" | "listen" | "shutdown" | "flock" | "setpgid" => "ii",
        "brk" | "uname" | "sysinfo" | "pipe" | "time" | "set_tid_address" | "epoll_create1" => "x",
        "fstat" | "fstatfs" | "clock_gettime" | "clock_getres" | "getrusage" | "eventfd2" | "pidfd_open" => "ix",
        "munmap" | "clone3" | "set_robust_list" | "getcwd" => "xu",
        "pipe2" | "gettimeofday" | "arch_prctl" | "sigaltstack" => "xx",
        "read" => "i<u",
        "write" => "i>u",
        "pread64" => "i<uu",
        "pwrite64" => "i>uu",
        "recvfrom" => "i<uxxx",
        "sendto" => "i>uxau",
        "readv" | "writev" | "getdents64" => "ixu",
        "ioctl" | "sendmsg" | "recvmsg" | "accept" | "getsockname" | "getpeername" => "ixx",
        "fcntl" | "dup3" => "iix",
        "accept4" | "wait4" | "rt_sigprocmask" => "ixxx",
        "lseek" => "iui",
        "ftruncate" => "iu",
        "chdir" | "rmdir" | "unlink" | "chroot" => "p",
        "stat" | "lstat" | "statfs" | "access" | "memfd_create" => "px",
        "mkdir" | "chmod" | "creat" => "po",
        "chown" | "lchown" => "pii",
        "open" => "pxo",
        "truncate" => "pu",
        "readlink" => "p<u",
        "rename" | "link" | "symlink" => "pp",
        "openat" => "dpxo",
        "newfstatat" | "faccessat2" | "utimensat" => "dpxx",
        "statx" => "dpxxx",
        "unlinkat" | "faccessat" => "dpx",
        "mkdirat" | "fchmodat" => "dpo",
        "fchownat" => "dpiix",
        "readlinkat" => "dp<u",
        "renameat" | "renameat2" | "linkat" => "dpdp",
        "symlinkat" => "pdp",
        "execve" => "plx",
        "execveat" => "dplxx",
        "mmap" => "xuxxix",
        "mprotect" | "madvise" | "getrandom" => "xux",
        "socket" => "ixi",
        "bind" | "connect" => "iau",
        "setsockopt" | "getsockopt" => "iiixx",
        "poll" => "xui",
        "ppoll" => "xutx",
        "epoll_ctl" => "iiix",
        "epoll_wait" | "epoll_pwait" => "ixii",
        "epoll_pwait2" => "ixit",
        "pselect6" => "ixxxt",
        "nanosleep" => "tx",
        "clock_nanosleep" => "ixtx",
        "prlimit64" => "iixx",
        "kill" | "tkill" => "is",
        "tgkill" => "iis",
        "rt_sigaction" => "sxx",
        _ => "xxxxxx",
    }
}

/// Shows one argument. `len` is the size of a buffer or a socket address.
fn show(kind: u8, value: u64, len: usize) -> Result<String> {
    let address = Addr::new(value as usize);
    Ok(match kind {
        b'd' if value as i32 == AT_FDCWD => "AT_FDCWD".into(),
        b'i' | b'd' => format!("{}", value as i32),
        b'u' => format!("{value}"),
        b'o' => format!("0{value:o}"),
        b's' => format!("{}", SignalName(value as u32)),
        b'p' => quote(&address.read_path()?),
        b'<' | b'>' => quote(&address.read_vec(len.min(SHOWN_BYTES))?) + if len > SHOWN_BYTES { "..." } else { "" },
        b'l' => {
            let strings =
                (0..SHOWN_STRINGS).map_while(|at| address.cast::<Addr>().at(at).read().ok()?.read_path().ok());
            format!("[{}]", strings.map(|string| quote(&string)).collect::<Vec<_>>().join(", "))
        }
        b't' => format!("{:?}", core::time::Duration::from_nanos(address.cast::<Timespec>().read()?.to_ns()?)),
        b'a' => match &*address.read_vec(len.min(128))? {
            [1, 0, path @ ..] => quote(path.split(|&byte| byte == 0).find(|part| !part.is_empty()).unwrap_or_default()),
            [2, 0, high, low, a, b, c, d, ..] => {
                format!("{}:{}", Ipv4Addr::new(*a, *b, *c, *d), u16::from_be_bytes([*high, *low]))
            }
            [10, 0, high, low, ..] => {
                format!(
                    "[{}]:{}",
                    Ipv6Addr::from(address.at(8).cast::<[u8; 16]>().read()?),
                    u16::from_be_bytes([*high, *low])
                )
            }
            _ => hex(value),
        },
        _ => hex(value),
    })
}

fn hex(value: u64) -> String {
    if value < 10 { format!("{value}") } else { format!("{value:#x}") }
}

fn quote(bytes: &[u8]) -> String {
    format!("\"{}\"", bytes.escape_ascii())
}

pub(super) fn dispatch(thread: &Thread, number: u64, arguments: &Arguments) -> Result {
    let name = syscall::name_of(number);
    let kinds = signature(&name).as_bytes();
    let show_at = |at: usize, len| show(kinds[at], arguments[at], len).unwrap_or_else(|_| hex(arguments[at]));
    let next = |at: usize| arguments.get(at + 1).map_or(0, |&len| len as usize);
    let mut shown: Vec<String> = (0..kinds.len()).map(|at| show_at(at, next(at))).collect();

    let (tid, started_ns) = (thread.tid(), clock::now());
    let outcome = syscall::dispatch(thread, number, arguments);
    let took_us = (clock::now() - started_ns) / 1000;
    if let Some(filled) = kinds.iter().position(|&kind| kind == b'<') {
        shown[filled] = outcome.map_or_else(|_| hex(arguments[filled]), |len| show_at(filled, len));
    }
    let result = match outcome {
        _ if thread.is_ending() => "?".into(),
        Ok(value) if value >> 32 != 0 => hex(value as u64),
        Ok(value) => format!("{value}"),
        Err(Errno::ERESTARTSYS | Errno::ERESTARTNOINTR | Errno::ERESTARTNOHAND) => "? (interrupted by a signal)".into(),
        Err(error) => format!("-1 {error:?}"),
    };
    let (seconds, micros) = (took_us / 1_000_000, took_us % 1_000_000);
    machine::trace(&format!("[{tid}] {name}({}) = {result} <{seconds}.{micros:06}>", shown.join(", ")));
    outcome
}
