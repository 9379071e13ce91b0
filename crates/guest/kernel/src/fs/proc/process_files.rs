//! The files that describe one process or thread.

use super::{memory_files, process_settings::old_oom_adjustment};
use crate::{
    fs::cgroup,
    machine,
    ns::PidNamespace,
    prelude::*,
    process::{Ids, Program, State, TICK_NS},
    sched::clock,
    vfs::generated::{
        Node::{Fixed, Made},
        Table,
    },
};
use core::ops::Range;
use linux_raw_sys::general::*;

/// How a folder shows its thread.
#[derive(Clone)]
pub struct View {
    /// Whose numbers it gives.
    pub namespace: Rc<PidNamespace>,
    /// The thread stands for its whole process.
    pub is_process: bool,
}

type Describe = fn(&Thread, &View) -> Vec<u8>;

/// In the initial user namespace, every id is itself.
const IDENTITY_MAP: &str = "         0          0 4294967295\n";
const FIRST_CORE_FILTER: u32 = 0x33;

pub const FILES: &[(&str, Describe)] = &[
    ("autogroup", |Thread { process, .. }, _| {
        format!("/autogroup-{} nice {}\n", process.session(), process.options.group_nice.get()).into()
    }),
    ("auxv", |thread, _| thread.process.program().map(|program| program.auxv.as_bytes().into()).unwrap_or_default()),
    ("cgroup", |thread, _| cgroup::membership(&thread.process.cgroup())),
    ("children", |thread, view| {
        thread
            .process
            .children()
            .iter()
            .map(|child| format!("{} ", view.namespace.number_of(child.pid)))
            .collect::<String>()
            .into()
    }),
    ("clear_refs", |_, _| Vec::new()),
    ("cmdline", |thread, _| memory_of(thread, |program| &program.args)),
    ("comm", |thread, _| [&thread.name()[..], b"\n"].concat()),
    ("coredump_filter", |thread, _| {
        format!("{:08x}\n", thread.process.options.core_filter.get().unwrap_or(FIRST_CORE_FILTER)).into()
    }),
    ("cpuset", |thread, _| cgroup::membership(&thread.process.cgroup()).split_off("0::".len())),
    ("environ", |thread, _| memory_of(thread, |program| &program.env)),
    ("gid_map", |_, _| IDENTITY_MAP.into()),
    ("limits", |thread, _| limits(thread).into()),
    ("loginuid", |thread, _| login(thread)[0].to_string().into()),
    ("maps", |thread, _| memory_files::maps(thread)),
    ("oom_adj", |thread, _| format!("{}\n", old_oom_adjustment(thread)).into()),
    ("oom_score", |thread, _| format!("{}\n", thread.process.oom_score()).into()),
    ("oom_score_adj", |thread, _| format!("{}\n", thread.process.oom_adjustment.get().value).into()),
    ("sessionid", |thread, _| login(thread)[1].to_string().into()),
    ("setgroups", |_, _| b"allow\n".into()),
    ("smaps", |thread, _| memory_files::detailed_maps(thread)),
    ("smaps_rollup", |thread, _| memory_files::summed_maps(thread)),
    ("stat", stat),
    ("statm", |thread, _| {
        let (mapped, resident) = thread.process.recent_memory_bytes();
        let [data, stack, code, _] = sizes(thread);
        let [mapped, all, backed, code, data] =
            [mapped, resident.bytes(), resident.of_files + resident.shared, code, data + stack]
                .map(|bytes| bytes / PAGE);
        format!("{mapped} {all} {backed} {code} 0 {data} 0\n").into()
    }),
    ("status", |thread, view| status(thread, view).into()),
    ("timerslack_ns", |thread, _| format!("{}\n", thread.task.timer_slack_ns.get()).into()),
    ("uid_map", |_, _| IDENTITY_MAP.into()),
];

/// Process 1 is the kernel itself. Images expect it to have the command's environment and output.
pub const INIT: Table = Table(&[
    ("cgroup", Made(|| String::from_utf8_lossy(&cgroup::membership(&crate::cgroup::root())).into())),
    ("cmdline", Fixed("")),
    ("comm", Fixed("init\n")),
    ("environ", Made(|| machine::boot().env.iter().map(|entry| format!("{entry}\0")).collect())),
    ("maps", Fixed("")),
    ("smaps", Fixed("")),
    ("smaps_rollup", Fixed("")),
    ("stat", Made(|| format!("1 (init) S 0 1 1 0 -1 0 0 0 0 0 0 0 0 0 20 0 1{}\n", " 0".repeat(32)))),
    ("statm", Fixed("0 0 0 0 0 0 0\n")),
    (
        "status",
        Fixed(
            "Name:\tinit\nState:\tS (sleeping)\nTgid:\t1\nPid:\t1\nPPid:\t0\nUid:\t0\t0\t0\t0\nGid:\t0\t0\t0\t0\nThreads:\t1\n\
             voluntary_ctxt_switches:\t0\nnonvoluntary_ctxt_switches:\t0\n",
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
pub fn memory_of(thread: &Thread, part: fn(&Program) -> &Range<usize>) -> Vec<u8> {
    let (Some(program), Some(space)) = (thread.process.program(), thread.process.space()) else { return Vec::new() };
    space.visit(|| Addr::new(part(&program).start).read_vec(part(&program).len())).unwrap_or_default()
}

fn sizes(thread: &Thread) -> [usize; 4] {
    thread
        .process
        .space()
        .zip(thread.process.program())
        .map_or([0; 4], |(space, program)| space.bytes_by_use(&program.file))
}

fn login(thread: &Thread) -> [u32; 2] {
    thread.process.options.login.get().unwrap_or([u32::MAX; 2])
}

fn state(thread: &Thread) -> &'static str {
    // One that has only been told to end still holds its files and locks.
    let has_ended =
        thread.is_ending() && thread.process.threads.borrow().iter().all(|other| other.tid() != thread.tid());
    match thread.process.state() {
        _ if has_ended => "Z (zombie)",
        _ if thread.is_ending() => "R (running)",
        State::Stopped if !thread.is_leaving_call() => "T (stopped)",
        _ if thread.task.is_blocked() => "S (sleeping)",
        _ => "R (running)",
    }
}

fn stat(thread: &Thread, view: &View) -> Vec<u8> {
    let (process, scheduling) = (&thread.process, thread.scheduling.get());
    let (mapped, resident) = process.recent_memory_bytes();
    let [tid, parent, group, session] =
        [thread.tid(), process.parent_pid(), process.group(), process.session()].map(|id| view.namespace.number_of(id));
    let cpu_ns = if view.is_process { process.cpu_ns() } else { thread.cpu_ns() };
    let (ticks, children_ticks) = (cpu_ns / TICK_NS, process.children_cpu_ns() / TICK_NS);
    let (nice, threads) = (scheduling.nice, process.shown_threads());
    let started = process.started_ns.saturating_sub(clock::boot_ns()) / TICK_NS;
    let stack = process.program().map_or(0, |program| program.stack_pointer);
    let rest = format!(
        ") {} {parent} {group} {session} 0 -1 0 0 0 0 0 {ticks} 0 {children_ticks} 0 {} {nice} {threads} 0 {started} {mapped} {} {} 0 0 \
         {stack} 0 0 0 0 0 0 0 0 0 {SIGCHLD} {} 0 {} 0 0 0 0 0 0 0 0 0 0 0\n",
        &state(thread)[..1],
        nice + 20,
        resident.bytes() / PAGE,
        process.limit(RLIMIT_RSS).soft,
        crate::sched::cpu_of(&thread.task),
        scheduling.policy & !SCHED_RESET_ON_FORK,
    );
    [format!("{tid} (").as_bytes(), &thread.name(), rest.as_bytes()].concat()
}

fn status(thread: &Thread, view: &View) -> String {
    let (process, who) = (&thread.process, thread.credentials());
    let (mapped, resident) = process.recent_memory_bytes();
    let peak_bytes = process.space().map_or(0, |space| space.peak_bytes()).max(resident.bytes() as u64);
    let [data, stack, code, libraries] = sizes(thread);
    let ids = |ids: Ids| format!("{}\t{}\t{}\t{}", ids.real, ids.effective, ids.saved, ids.fs);
    let (kib, bits) = (|bytes: usize| format!("{:>8} kB", bytes >> 10), |bits: u64| format!("{bits:016x}"));
    let number = |id| view.namespace.number_of(id).to_string();
    let levels = || process.pid_namespace().ancestry().filter(|level| view.namespace.contains(level));
    let at_each_level = |id| {
        let numbers: Vec<_> = levels().map(|level| level.number_of(id).to_string()).collect();
        numbers.into_iter().rev().collect::<Vec<_>>().join("\t")
    };
    let lines = [
        ("Name", String::from_utf8_lossy(&thread.name()).into()),
        ("Umask", format!("{:04o}", thread.fs().umask())),
        ("State", state(thread).into()),
        ("Tgid", number(process.pid)),
        ("Pid", number(thread.tid())),
        ("PPid", number(process.parent_pid())),
        ("TracerPid", "0".into()),
        ("Uid", ids(who.uid)),
        ("Gid", ids(who.gid)),
        ("Groups", who.groups.iter().map(|gid| format!("{gid} ")).collect()),
        ("NStgid", at_each_level(process.pid)),
        ("NSpid", at_each_level(thread.tid())),
        ("NSpgid", at_each_level(process.group())),
        ("NSsid", at_each_level(process.session())),
        ("VmPeak", kib(process.space().map_or(0, |space| space.peak_mapped_bytes()))),
        ("VmSize", kib(mapped)),
        ("VmLck", kib(process.space().map_or(0, |space| space.locked_bytes()))),
        ("VmPin", kib(0)),
        ("VmHWM", kib(crate::process::shown(|_| peak_bytes) as usize)),
        ("VmRSS", kib(resident.bytes())),
        ("RssAnon", kib(resident.private)),
        ("RssFile", kib(resident.of_files)),
        ("RssShmem", kib(resident.shared)),
        ("VmData", kib(data)),
        ("VmStk", kib(stack)),
        ("VmExe", kib(code)),
        ("VmLib", kib(libraries)),
        ("VmSwap", kib(0)),
        ("HugetlbPages", kib(0)),
        ("Threads", process.shown_threads().to_string()),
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
        ("Cpus_allowed", thread.task.allowed_cpus().mask(crate::sched::all_cpus().len())),
        ("Cpus_allowed_list", thread.task.allowed_cpus().to_string()),
        ("voluntary_ctxt_switches", "0".into()),
        ("nonvoluntary_ctxt_switches", "0".into()),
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
