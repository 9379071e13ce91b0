//! The files that describe one process or thread.

use crate::{
    mm::{Region, STACK_TOP},
    prelude::*,
    process::{Ids, Program, State, TICK_NS},
    sched::clock,
    vfs::{
        generated::{
            Node::{Fixed, Made},
            Table,
        },
        location_of, path_of,
    },
};
use core::ops::Range;
use linux_raw_sys::general::*;

/// Takes a thread, and whether it stands for its whole process.
type Describe = fn(&Thread, bool) -> Vec<u8>;

pub const FILES: &[(&str, Describe)] = &[
    ("auxv", |thread, _| thread.process.program().map(|program| program.auxv.as_bytes().into()).unwrap_or_default()),
    ("cgroup", |_, _| CONTROL_GROUP.into()),
    ("children", |thread, _| {
        thread.process.children().iter().map(|child| format!("{} ", child.pid)).collect::<String>().into()
    }),
    ("cmdline", |thread, _| memory_of(thread, |program| &program.args)),
    ("comm", |thread, _| [&thread.name()[..], b"\n"].concat()),
    ("environ", |thread, _| memory_of(thread, |program| &program.env)),
    ("limits", |thread, _| limits(thread).into()),
    ("maps", |thread, _| maps(thread)),
    ("stat", stat),
    ("statm", |thread, _| {
        let (mapped, resident) = thread.process.recent_memory_bytes();
        format!("{} {} 0 0 0 0 0\n", mapped / PAGE, resident / PAGE).into()
    }),
    ("status", |thread, _| status(thread).into()),
];

const CONTROL_GROUP: &str = "0::/\n";

/// Process 1 is the kernel itself.
pub const INIT: Table = Table(&[
    ("cgroup", Fixed(CONTROL_GROUP)),
    ("cmdline", Fixed("")),
    ("comm", Fixed("init\n")),
    ("stat", Made(|| format!("1 (init) S 0 1 1 0 -1 0 0 0 0 0 0 0 0 0 20 0 1{}\n", " 0".repeat(32)))),
    ("statm", Fixed("0 0 0 0 0 0 0\n")),
    (
        "status",
        Fixed(
            "Name:\tinit\nState:\tS (sleeping)\nTgid:\t1\nPid:\t1\nPPid:\t0\nUid:\t0\t0\t0\t0\nGid:\t0\t0\t0\t0\nThreads:\t1\n",
        ),
    ),
]);

/// In the order of the `RLIMIT_` numbers.
const LIMITS: [(&str, &str); RLIM_NLIMITS as usize] = [
    ("cpu time", "seconds"),
    ("file size", "bytes"),
    ("data size", "bytes"),
    ("stack size", "bytes"),
    ("core file size", "bytes"),
    ("resident set", "bytes"),
    ("processes", "processes"),
    ("open files", "files"),
    ("locked memory", "bytes"),
    ("address space", "bytes"),
    ("file locks", "locks"),
    ("pending signals", "signals"),
    ("msgqueue size", "bytes"),
    ("nice priority", ""),
    ("realtime priority", ""),
    ("realtime timeout", "us"),
];

/// Programs rewrite their arguments to show a title, so these are read from their memory.
fn memory_of(thread: &Thread, part: fn(&Program) -> &Range<usize>) -> Vec<u8> {
    let (Some(program), Some(space)) = (thread.process.program(), thread.process.space()) else { return Vec::new() };
    space.visit(|| Addr::new(part(&program).start).read_vec(part(&program).len())).unwrap_or_default()
}

fn state(thread: &Thread) -> &'static str {
    // One that has only been told to end still holds its files and locks.
    let has_ended = thread.process.threads.borrow().iter().all(|other| other.tid() != thread.tid());
    match thread.process.state() {
        _ if has_ended => "Z (zombie)",
        _ if thread.is_ending() => "R (running)",
        State::Stopped => "T (stopped)",
        _ if thread.task.is_blocked() => "S (sleeping)",
        _ => "R (running)",
    }
}

fn stat(thread: &Thread, is_process: bool) -> Vec<u8> {
    let (process, scheduling) = (&thread.process, thread.scheduling.get());
    let (mapped, resident) = process.recent_memory_bytes();
    let family = format!("{} {} {}", process.parent_pid(), process.group(), process.session());
    let cpu_ns = if is_process { process.cpu_ns() } else { thread.cpu_ns() };
    let (ticks, children_ticks) = (cpu_ns / TICK_NS, process.children_cpu_ns() / TICK_NS);
    let (nice, threads) = (scheduling.nice, process.threads().len().max(1));
    let started = process.started_ns.saturating_sub(clock::boot_ns()) / TICK_NS;
    let stack = process.program().map_or(0, |program| program.stack_pointer);
    let rest = format!(
        ") {} {family} 0 -1 0 0 0 0 0 {ticks} 0 {children_ticks} 0 {} {nice} {threads} 0 {started} {mapped} {} {} 0 0 \
         {stack} 0 0 0 0 0 0 0 0 0 {SIGCHLD} 0 {} {} 0 0 0 0 0 0 0 0 0 0 0\n",
        &state(thread)[..1],
        nice + 20,
        resident / PAGE,
        process.limit(RLIMIT_RSS).soft,
        scheduling.priority,
        scheduling.policy & !SCHED_RESET_ON_FORK,
    );
    [format!("{} (", thread.tid()).as_bytes(), &thread.name(), rest.as_bytes()].concat()
}

fn status(thread: &Thread) -> String {
    let (process, who) = (&thread.process, thread.credentials());
    let (mapped, resident) = process.recent_memory_bytes();
    let ids = |ids: Ids| format!("{}\t{}\t{}\t{}", ids.real, ids.effective, ids.saved, ids.fs);
    let (kib, bits) = (|bytes: usize| format!("{:>8} kB", bytes >> 10), |bits: u64| format!("{bits:016x}"));
    let lines = [
        ("Name", String::from_utf8_lossy(&thread.name()).into()),
        ("Umask", format!("{:04o}", thread.fs().umask())),
        ("State", state(thread).into()),
        ("Tgid", process.pid.to_string()),
        ("Pid", thread.tid().to_string()),
        ("PPid", process.parent_pid().to_string()),
        ("TracerPid", "0".into()),
        ("Uid", ids(who.uid)),
        ("Gid", ids(who.gid)),
        ("Groups", who.groups.iter().map(|gid| format!("{gid} ")).collect()),
        ("VmSize", kib(mapped)),
        ("VmLck", kib(process.space().map_or(0, |space| space.locked_bytes()))),
        ("VmRSS", kib(resident)),
        ("VmSwap", kib(0)),
        ("Threads", process.threads().len().max(1).to_string()),
        ("SigPnd", bits(thread.signals.pending().0)),
        ("ShdPnd", bits(process.signals.pending().0)),
        ("SigBlk", bits(thread.signals.blocked().0)),
        ("SigIgn", bits(process.signals.ignored().0)),
        ("SigCgt", bits(process.signals.caught().0)),
        ("CapInh", bits(who.inheritable)),
        ("CapPrm", bits(who.permitted)),
        ("CapEff", bits(who.effective)),
        ("CapBnd", bits(who.bounding)),
        ("CapAmb", bits(who.ambient)),
        ("NoNewPrivs", u8::from(who.no_new_privileges).to_string()),
        ("Seccomp", thread.seccomp.borrow().mode().to_string()),
        ("Seccomp_filters", thread.seccomp.borrow().filters().len().to_string()),
        ("Cpus_allowed", "1".into()),
        ("Cpus_allowed_list", "0".into()),
    ];
    lines.iter().map(|(name, value)| format!("{name}:\t{value}\n")).collect()
}

fn limits(thread: &Thread) -> String {
    let row = |name: &str, soft: &str, hard: &str, unit: &str| format!("{name:<25} {soft:<20} {hard:<20} {unit:<10}\n");
    let spell = |limit: u64| if limit == u64::MAX { "unlimited".into() } else { limit.to_string() };
    let rows = (0..).zip(LIMITS).map(|(resource, (name, unit))| {
        let limit = thread.process.limit(resource);
        row(&format!("Max {name}"), &spell(limit.soft), &spell(limit.hard), unit)
    });
    row("Limit", "Soft Limit", "Hard Limit", "Units") + &rows.collect::<String>()
}

fn maps(thread: &Thread) -> Vec<u8> {
    let Some(space) = thread.process.space() else { return Vec::new() };
    let heap = space.heap.borrow().clone();
    let line = |region: &Region| {
        let letter = |right: u32, letter: char| if region.protection & right != 0 { letter } else { '-' };
        let sharing = if region.shared { 's' } else { 'p' };
        let rights =
            String::from_iter([letter(PROT_READ, 'r'), letter(PROT_WRITE, 'w'), letter(PROT_EXEC, 'x'), sharing]);
        let (offset, stat, name) = match &region.file {
            Some(file) => (region.offset, location_of(file).stat().unwrap_or_default(), path_of(file)),
            None if region.end == STACK_TOP => (0, Default::default(), b"[stack]".into()),
            None if region.start < heap.end && heap.start < region.end => (0, Default::default(), b"[heap]".into()),
            None => Default::default(),
        };
        let head = format!(
            "{:08x}-{:08x} {rights} {offset:08x} 00:{:02x} {}",
            region.start,
            region.end,
            stat.device & 0xff | stat.device >> 12,
            stat.inode
        );
        let width = if name.is_empty() { 0 } else { 72 };
        [format!("{head:<width$} ").as_bytes(), &name, b"\n"].concat()
    };
    space.regions().iter().flat_map(line).collect()
}
