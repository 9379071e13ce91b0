//! The calls that no library wraps safely. This is the crate's only `unsafe`.

use libc::{c_char, c_int, c_long};
use lockstep_device::layout::ARCH_SET_CPUID;
use rustix::{
    process::Pid,
    thread::{UnshareFlags, disable_transparent_huge_pages, transparent_huge_pages_are_disabled},
};
use std::{
    ffi::CStr,
    fs::File,
    io,
    os::{
        fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd},
        unix::fs::FileExt,
    },
    ptr::{null, null_mut},
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

/// The `argv[0]` under which the agent's own binary becomes the warden.
pub const WARDEN_NAME: &str = "lockstep-sandbox";

/// Set in the warden and its descendants, none of which ever starts a thread.
static SINGLE_THREADED: AtomicBool = AtomicBool::new(false);

/// Runs before `main`, so that any binary that links this crate can be its own warden, tests included.
#[used]
// SAFETY: glibc calls each entry of this section once, with this signature, after it has set itself up.
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn(c_int, *const *const c_char) = before_main;

extern "C" fn before_main(argc: c_int, argv: *const *const c_char) {
    // SAFETY: with `argc` at 1, `argv[0]` is a C string that lives as long as the process.
    if argc == 1 && unsafe { CStr::from_ptr(*argv) }.to_bytes() == WARDEN_NAME.as_bytes() {
        SINGLE_THREADED.store(true, Ordering::Relaxed);
        // SAFETY: nothing has run yet, so no object owns an inherited descriptor.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
        exit(crate::warden::run().is_err().into());
    }
}

fn check(result: impl Into<c_long>) -> io::Result<c_long> {
    match result.into() {
        -1 => Err(io::Error::last_os_error()),
        value => Ok(value),
    }
}

/// Ends the process without running exit handlers, which belong to the agent's `main`.
pub fn exit(code: i32) -> ! {
    // SAFETY: it takes no pointer and does not return.
    unsafe { libc::_exit(code) }
}

/// Forks into new namespaces. The child gets `None`.
pub fn fork(namespaces: UnshareFlags) -> io::Result<Option<Pid>> {
    assert!(SINGLE_THREADED.load(Ordering::Relaxed), "only the warden and its descendants may fork");
    let flags = (namespaces.bits() & (libc::CLONE_NEWPID | libc::CLONE_NEWUSER) as u32) | libc::SIGCHLD as u32;
    // SAFETY: the flags share nothing with the child, and there is no other thread whose locks it could inherit.
    let pid = check(unsafe { libc::syscall(libc::SYS_clone, c_long::from(flags), 0, 0, 0, 0) })?;
    Ok(Pid::from_raw(pid as i32))
}

/// Chooses whether the host reaps this process's children for it.
pub fn reap_automatically(on: bool) {
    // SAFETY: neither disposition is a handler, so no code runs on a signal.
    unsafe { libc::signal(libc::SIGCHLD, if on { libc::SIG_IGN } else { libc::SIG_DFL }) };
}

/// A child that has ended, left unreaped so that its process group can still be read.
pub fn ended_child() -> Option<Pid> {
    // SAFETY: all zeroes is a valid `siginfo_t`. The call fills it in as for SIGCHLD or leaves the id at zero.
    unsafe {
        let mut info: libc::siginfo_t = std::mem::zeroed();
        libc::waitid(libc::P_ALL, 0, &raw mut info, libc::WEXITED | libc::WNOHANG | libc::WNOWAIT);
        Pid::from_raw(info.si_pid())
    }
}

/// Whether the other end of a Unix socket has yet to take anything that this one has sent.
pub fn has_unread_messages(socket: &OwnedFd) -> io::Result<bool> {
    let mut bytes: c_int = 0;
    // SAFETY: it writes one int, which is what `bytes` is.
    check(unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) })?;
    Ok(bytes != 0)
}

/// Keeps glibc from holding on to freed memory. By default it makes eight arenas a core, and once a large block has been freed,
/// each keeps up to twice that size for good.
pub fn limit_allocator() {
    for (setting, value) in
        [(libc::M_ARENA_MAX, 4), (libc::M_MMAP_THRESHOLD, 256 << 10), (libc::M_TRIM_THRESHOLD, 1 << 20)]
    {
        // SAFETY: it sets one number inside the allocator, under the allocator's own lock.
        unsafe { libc::mallopt(setting, value) };
    }
}

/// Gives the host back the freed pages that lie between blocks in use, which glibc never does by itself.
pub fn release_freed_memory() {
    // SAFETY: it touches only free chunks, under each arena's own lock.
    unsafe { libc::malloc_trim(0) };
}

/// Gives an empty memory file at least so many zeroes, in huge pages where the host has them. A process maps and unmaps
/// the parts of those three times as fast as small pages.
pub fn fill_with_huge_pages(file: &File, least_bytes: usize) -> io::Result<()> {
    const HUGE_BYTES: usize = crate::memory::HUGE_PAGE_BYTES as usize;
    let bytes = least_bytes.next_multiple_of(HUGE_BYTES);
    // The host joins only blocks that have a page.
    (HUGE_BYTES..=bytes).step_by(HUGE_BYTES).try_for_each(|end| file.write_all_at(&[0], end as u64 - 1))?;
    // SAFETY: the file is mapped within the room that was reserved for it, and nothing refers to either.
    unsafe {
        let room =
            libc::mmap(null_mut(), bytes + HUGE_BYTES, libc::PROT_NONE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0);
        check(room as c_long)?;
        let start = room.map_addr(|address| address.next_multiple_of(HUGE_BYTES));
        libc::mmap(start, bytes, libc::PROT_READ, libc::MAP_PRIVATE | libc::MAP_FIXED, file.as_raw_fd(), 0);
        // The agent's allocator turns them off for the whole process.
        let were_off =
            transparent_huge_pages_are_disabled() == Ok(true) && disable_transparent_huge_pages(false).is_ok();
        libc::madvise(start, bytes, libc::MADV_COLLAPSE);
        if were_off {
            disable_transparent_huge_pages(true)?;
        }
        check(libc::munmap(room, bytes + HUGE_BYTES)).map(drop)
    }
}

/// Keeps the host from making huge pages for this process unasked. A host before Linux 6.18 can only refuse it all of them.
pub fn allow_huge_pages_only_on_request() -> io::Result<()> {
    const PR_THP_DISABLE_EXCEPT_ADVISED: libc::c_ulong = 2;
    let [on, unused]: [libc::c_ulong; 2] = [1, 0];
    // SAFETY: it touches no memory.
    match unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, on, PR_THP_DISABLE_EXCEPT_ADVISED, unused, unused) } {
        0 => Ok(()),
        _ => Ok(disable_transparent_huge_pages(true)?),
    }
}

/// Says whether this thread, on being woken, may take its core from the thread that has it.
///
/// It always does if the process may use the lowest real-time priority, and otherwise when it has not had more than its share.
pub fn set_preempting(preempts: bool) -> io::Result<()> {
    let set = |policy, sched_priority| {
        let priority = libc::sched_param { sched_priority };
        // SAFETY: the call only reads `priority`, which outlives it.
        check(unsafe { libc::sched_setscheduler(0, policy, &raw const priority) }).map(drop)
    };
    if preempts { set(libc::SCHED_FIFO, 1).or_else(|_| set(libc::SCHED_OTHER, 0)) } else { set(libc::SCHED_BATCH, 0) }
}

/// Asks for the shortest time slice, for a process or else this thread. It then gets its core sooner, but no larger a share of it.
/// Linux before 6.12 ignores the request.
pub fn shorten_time_slice(pid: Option<Pid>) -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(pid)?,
        sched_priority: 0,
        sched_runtime: 100_000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `size` bytes of `attributes`, which outlives it.
    check(unsafe { libc::syscall(libc::SYS_sched_setattr, Pid::as_raw(pid), &raw const attributes, 0) }).map(drop)
}

thread_local! {
    static TRAPS_COUNTER: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Makes `cpuid` trap in this thread, as it does in guests, and `rdtsc` too if `with_counter`. It returns whether the host can trap `cpuid`.
///
/// The host writes a register, which in a VM takes microseconds, at each switch between a thread that traps and one that
/// does not. Both still work in this thread: they lift the traps, until the next call of this function. The usual ways to
/// read a clock use `rdtsc`, and [`monotonic_ns`] does not. A program that this thread started would inherit its trap.
pub fn trap_like_guests(with_counter: bool) -> bool {
    const ARCH_GET_CPUID: c_int = 0x1011;
    static EARLIER: OnceLock<libc::sigaction> = OnceLock::new();

    /// The instruction runs again on return. If it was neither, it then meets the earlier handler.
    extern "C" fn on_fault(_: c_int) {
        // SAFETY: these calls may be made in a handler, and touch only that word and the saved action, which is never freed.
        unsafe {
            let mut rdtsc = libc::PR_TSC_ENABLE;
            libc::syscall(libc::SYS_prctl, libc::PR_GET_TSC, &raw mut rdtsc);
            if rdtsc != libc::PR_TSC_ENABLE {
                libc::syscall(libc::SYS_prctl, libc::PR_SET_TSC, libc::PR_TSC_ENABLE);
            } else if libc::syscall(libc::SYS_arch_prctl, ARCH_GET_CPUID, 0) == 0 {
                libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 1);
            } else if let Some(earlier) = EARLIER.get() {
                libc::sigaction(libc::SIGSEGV, earlier, std::ptr::null_mut());
            }
        }
    }

    // SAFETY: all zeroes is a valid action, and both outlive the call. The handler is in place before the trap is.
    unsafe {
        EARLIER.get_or_init(|| {
            let [mut action, mut earlier]: [libc::sigaction; 2] = std::mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (on_fault as *const () as usize, libc::SA_ONSTACK);
            libc::sigaction(libc::SIGSEGV, &raw const action, &raw mut earlier);
            earlier
        });
        let mode = if with_counter { libc::PR_TSC_SIGSEGV } else { libc::PR_TSC_ENABLE };
        libc::syscall(libc::SYS_prctl, libc::PR_SET_TSC, mode);
        TRAPS_COUNTER.set(with_counter);
        libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 0) == 0
    }
}

/// The host's `CLOCK_MONOTONIC`, by a real system call in a thread that traps `rdtsc`.
pub fn monotonic_ns() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: each writes one timespec, which is what `time` is.
    unsafe {
        if TRAPS_COUNTER.get() {
            libc::syscall(libc::SYS_clock_gettime, libc::CLOCK_MONOTONIC, &raw mut time);
        } else {
            libc::clock_gettime(libc::CLOCK_MONOTONIC, &raw mut time);
        }
    }
    time.tv_sec.unsigned_abs() * 1_000_000_000 + time.tv_nsec.unsigned_abs()
}

/// Sets `MOUNT_ATTR_*` flags on a whole tree. With `owners`, file owners are seen through that user namespace.
pub fn set_mount_flags(tree: BorrowedFd, flags: u64, owners: Option<BorrowedFd>) -> io::Result<()> {
    let attributes = libc::mount_attr {
        attr_set: flags | owners.map_or(0, |_| libc::MOUNT_ATTR_IDMAP),
        attr_clr: 0,
        propagation: libc::MS_PRIVATE,
        userns_fd: owners.map_or(0, |fd| fd.as_raw_fd() as u64),
    };
    let (at, size) = (libc::AT_EMPTY_PATH | libc::AT_RECURSIVE, size_of_val(&attributes));
    // SAFETY: the call only reads the path and `size` bytes of `attributes`, which both outlive it.
    check(unsafe { libc::syscall(libc::SYS_mount_setattr, tree.as_raw_fd(), c"".as_ptr(), at, &attributes, size) })
        .map(drop)
}

/// Becomes `program` with exactly `descriptors`, numbered from zero. `program` is moved to the number
/// `program_fd` first, and `last_step` runs just before the exec. Exits with 127 if anything fails.
pub fn exec(
    program: BorrowedFd,
    program_fd: RawFd,
    descriptors: &[BorrowedFd],
    last_step: impl FnOnce() -> io::Result<()>,
) -> ! {
    let attempt = || -> io::Result<c_long> {
        let count = descriptors.len() as RawFd;
        // SAFETY: this process has one thread and never returns from here, so the owners of the descriptors that
        // are replaced never use them again. The exec reads only an empty path and two empty, null-ended lists.
        unsafe {
            let out_of_the_way = |fd: &BorrowedFd| check(libc::fcntl(fd.as_raw_fd(), libc::F_DUPFD, program_fd + 1));
            let spares = descriptors.iter().map(out_of_the_way).collect::<io::Result<Vec<_>>>()?;
            check(libc::dup2(out_of_the_way(&program)? as RawFd, program_fd))?;
            for (number, spare) in (0..).zip(spares) {
                check(libc::dup2(spare as RawFd, number))?;
            }
            check(libc::syscall(libc::SYS_close_range, count, u32::MAX, libc::CLOSE_RANGE_CLOEXEC))?;
            last_step()?;
            let none = [null::<c_char>()];
            check(libc::syscall(libc::SYS_execveat, program_fd, c"".as_ptr(), &none, &none, libc::AT_EMPTY_PATH))
        }
    };
    if let Err(error) = attempt() {
        let _ = rustix::io::write(io::stderr(), format!("cannot start the guest kernel: {error}").as_bytes());
    }
    exit(127)
}

/// Enters new namespaces.
pub fn unshare(namespaces: UnshareFlags) -> io::Result<()> {
    // SAFETY: only a descriptor table that is no longer shared could invalidate another thread's descriptors.
    Ok(unsafe { rustix::thread::unshare_unsafe(namespaces - UnshareFlags::FILES) }?)
}
