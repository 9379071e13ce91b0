//! Scheduling policies and priorities. Niceness weighs a thread's share, and real-time policies are refused.

use crate::{
    prelude::*,
    sched::{self, CpuSet, SLICE_NS},
    time::Timespec,
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_sched_yield => sched_yield,
    __NR_sched_getaffinity => sched_getaffinity,
    __NR_sched_setaffinity => sched_setaffinity,
    __NR_getcpu => getcpu,
    __NR_sched_getscheduler => |thread: &Thread, tid| Ok(settings(thread, tid)?.policy),
    __NR_sched_setscheduler => sched_setscheduler,
    __NR_sched_getattr => sched_getattr,
    __NR_sched_setattr => sched_setattr,
    __NR_sched_getparam => sched_getparam,
    __NR_sched_setparam => sched_setparam,
    __NR_sched_get_priority_min => |_: &Thread, policy| Ok(*priorities(policy)?.start()),
    __NR_sched_get_priority_max => |_: &Thread, policy| Ok(*priorities(policy)?.end()),
    __NR_sched_rr_get_interval => sched_rr_get_interval,
    __NR_getpriority => getpriority,
    __NR_setpriority => setpriority,
    __NR_ioprio_get => ioprio_get,
    __NR_ioprio_set => ioprio_set,
    __NR_membarrier => membarrier,
];

/// The niceness that has the weight of `SCHED_IDLE`.
const IDLE_NICE: i32 = 25;

#[derive(Clone, Copy, Default)]
pub struct Scheduling {
    /// It may include `SCHED_RESET_ON_FORK`.
    pub policy: u32,
    pub nice: i32,
    io_priority: u32,
    /// The timer slack that it started with, unless that was the machine's.
    first_slack_ns: Option<u64>,
}

impl Scheduling {
    pub fn for_child(self, slack_ns: u64) -> Self {
        let is_reset = self.policy & SCHED_RESET_ON_FORK != 0;
        let kept = if is_reset { Self { nice: self.nice.max(0), ..Self::default() } } else { self };
        Self { first_slack_ns: Some(slack_ns), ..kept }
    }
}

/// Gives a thread its settings, and the scheduler their effect.
pub fn set_scheduling(thread: &Thread, settings: Scheduling) {
    thread.scheduling.set(settings);
    thread.task.set_nice(if settings.policy & !SCHED_RESET_ON_FORK == SCHED_IDLE { IDLE_NICE } else { settings.nice });
}

/// Zero restores what the thread started with.
pub fn set_timer_slack(thread: &Thread, ns: u64) {
    let first_ns = thread.scheduling.get().first_slack_ns.unwrap_or(sched::TIMER_SLACK_NS);
    thread.task.timer_slack_ns.set(if ns == 0 { first_ns } else { ns });
}

fn named(thread: &Thread, tid: i32) -> Result<Rc<Thread>> {
    if tid < 0 { Err(Errno::EINVAL) } else { thread.or_other(tid) }
}

fn settings(thread: &Thread, tid: i32) -> Result<Scheduling> {
    if thread.process.names_kernel(tid as u32) {
        Ok(Scheduling::default())
    } else {
        Ok(named(thread, tid)?.scheduling.get())
    }
}

fn sched_yield(_: &Thread) -> Result<()> {
    sched::yield_now();
    Ok(())
}

fn sched_getaffinity(thread: &Thread, tid: i32, len: u32, to: Ptr<u64>) -> Result {
    if len == 0 || !len.is_multiple_of(8) {
        return Err(Errno::EINVAL);
    }
    settings(thread, tid).or(Err(Errno::ESRCH))?;
    let allowed = thread.or_other(tid).map_or_else(|_| sched::all_cpus(), |target| target.task.allowed_cpus());
    to.write(&allowed.0).and(Ok(size_of::<u64>()))
}

fn getcpu(thread: &Thread, cpu: Ptr<u32>, node: Ptr<u32>) -> Result<()> {
    cpu.write_optional(&sched::cpu_of(&thread.task)).and(node.write_optional(&0))
}

fn sched_setaffinity(thread: &Thread, tid: i32, len: u32, from: Addr) -> Result<()> {
    let (target, mut bytes) = (thread.or_other(tid)?, [0; size_of::<u64>()]);
    from.read_slice(&mut bytes[..size_of::<u64>().min(len as usize)])?;
    thread.credentials().require_control_of(&target.credentials(), CAP_SYS_NICE)?;
    let wanted = CpuSet(u64::from_le_bytes(bytes));
    if (wanted & target.process.cgroup().effective_cpus()).is_empty() {
        return Err(Errno::EINVAL);
    }
    target.task.affinity.set(wanted);
    sched::leave_forbidden_cpu(&target.task);
    Ok(())
}

fn priorities(policy: u32) -> Result<core::ops::RangeInclusive<u32>> {
    match policy {
        SCHED_FIFO | SCHED_RR => Ok(1..=99),
        SCHED_NORMAL | SCHED_BATCH | SCHED_IDLE | SCHED_DEADLINE => Ok(0..=0),
        _ => Err(Errno::EINVAL),
    }
}

fn sched_setscheduler(thread: &Thread, tid: i32, policy: u32, priority: Ptr<u32>) -> Result<()> {
    set_policy(thread, tid, policy, priority.read_optional()?.ok_or(Errno::EINVAL)?)
}

fn set_policy(thread: &Thread, tid: i32, policy: u32, priority: u32) -> Result<()> {
    settings(thread, tid)?;
    if !priorities(policy & !SCHED_RESET_ON_FORK)?.contains(&priority) {
        return Err(Errno::EINVAL);
    }
    if policy & !SCHED_RESET_ON_FORK == SCHED_DEADLINE {
        return Err(crate::machine::unsupported("SCHED_DEADLINE", Errno::EINVAL));
    }
    let target = named(thread, tid)?;
    thread.credentials().require_control_of(&target.credentials(), CAP_SYS_NICE)?;
    // As on a Linux that gives the caller's cgroup no real-time share.
    if priority > 0 {
        return Err(crate::machine::unsupported("real-time scheduling", Errno::EPERM));
    }
    set_scheduling(&target, Scheduling { policy, ..target.scheduling.get() });
    Ok(())
}

/// The first version of Linux's `sched_attr`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Attributes {
    bytes: u32,
    policy: u32,
    resets_on_fork: u64,
    nice: i32,
    priority: u32,
    deadline_terms: [u64; 3],
}

fn sched_getattr(thread: &Thread, tid: i32, to: Ptr<Attributes>, room: u32, flags: u32) -> Result<()> {
    let (bytes, Scheduling { policy, nice, .. }) = (size_of::<Attributes>() as u32, settings(thread, tid)?);
    if room < bytes || flags != 0 || to.is_null() {
        return Err(Errno::EINVAL);
    }
    let (policy, resets_on_fork) = (policy & !SCHED_RESET_ON_FORK, (policy & SCHED_RESET_ON_FORK != 0).into());
    to.write(&Attributes { bytes, policy, resets_on_fork, nice, priority: 0, deadline_terms: [0; 3] })
}

fn sched_setattr(thread: &Thread, tid: i32, from: Ptr<Attributes>, flags: u32) -> Result<()> {
    let Attributes { policy, resets_on_fork, nice, priority, .. } = from.read()?;
    if flags != 0 || resets_on_fork > 1 {
        return Err(Errno::EINVAL);
    }
    set_policy(thread, tid, policy | if resets_on_fork != 0 { SCHED_RESET_ON_FORK } else { 0 }, priority)?;
    setpriority(thread, PRIO_PROCESS, tid as u32, nice)
}

fn sched_getparam(thread: &Thread, tid: i32, priority: Ptr<u32>) -> Result<()> {
    if priority.is_null() { Err(Errno::EINVAL) } else { settings(thread, tid).and_then(|_| priority.write(&0)) }
}

fn sched_setparam(thread: &Thread, tid: i32, priority: Ptr<u32>) -> Result<()> {
    sched_setscheduler(thread, tid, settings(thread, tid)?.policy, priority)
}

fn sched_rr_get_interval(thread: &Thread, tid: i32, to: Ptr<Timespec>) -> Result<()> {
    settings(thread, tid).and_then(|_| to.write(&Timespec::from_ns(SLICE_NS)))
}

/// The threads that a priority call names. There is at least one.
fn select(thread: &Thread, kind: u32, id: u32) -> Result<Vec<Rc<Thread>>> {
    let mut processes = thread.process.pid_namespace().processes();
    match kind {
        PRIO_PROCESS => return Ok(vec![thread.or_other(id as i32)?]),
        PRIO_PGRP if id == 0 => processes.retain(|other| other.group() == thread.process.group()),
        PRIO_PGRP => processes.retain(|other| thread.process.number_of(other.group()) == id),
        PRIO_USER if id == 0 => processes.retain(|other| other.real_uid() == thread.credentials().uid.real),
        PRIO_USER => processes.retain(|other| other.real_uid() == id),
        _ => return Err(Errno::EINVAL),
    }
    let threads: Vec<_> = processes.iter().flat_map(|process| process.threads()).collect();
    if threads.is_empty() { Err(Errno::ESRCH) } else { Ok(threads) }
}

/// The raw call and `RLIMIT_NICE` both count down from 20, so as never to be negative.
fn rank(nice: i32) -> u64 {
    (20 - nice) as u64
}

/// The settings of those threads, or of the kernel.
fn selected_settings(thread: &Thread, kind: u32, id: u32) -> Result<Vec<Scheduling>> {
    if kind == PRIO_PROCESS && thread.process.names_kernel(id) {
        return Ok(vec![Scheduling::default()]);
    }
    Ok(select(thread, kind, id)?.iter().map(|target| target.scheduling.get()).collect())
}

fn getpriority(thread: &Thread, kind: u32, id: u32) -> Result<u64> {
    Ok(selected_settings(thread, kind, id)?.iter().map(|settings| rank(settings.nice)).fold(0, u64::max))
}

fn setpriority(thread: &Thread, kind: u32, id: u32, nice: i32) -> Result<()> {
    let (nice, credentials) = (nice.clamp(-20, 19), thread.credentials());
    for target in select(thread, kind, id)? {
        credentials.require_control_of(&target.credentials(), CAP_SYS_NICE)?;
        if nice < target.scheduling.get().nice && rank(nice) > target.process.limit(RLIMIT_NICE).soft {
            credentials.require(CAP_SYS_NICE).or(Err(Errno::EACCES))?;
        }
        set_scheduling(&target, Scheduling { nice, ..target.scheduling.get() });
    }
    Ok(())
}

/// These two number their kinds from one.
fn ioprio_get(thread: &Thread, kind: u32, id: u32) -> Result<u32> {
    Ok(selected_settings(thread, kind.wrapping_sub(1), id)?[0].io_priority)
}

fn ioprio_set(thread: &Thread, kind: u32, id: u32, io_priority: u32) -> Result<()> {
    // The class is above thirteen bits of level.
    match (io_priority >> 13, io_priority & 0x1fff) {
        (1, ..8) => thread.credentials().require(CAP_SYS_NICE)?,
        (0, 0) | (2, ..8) | (3, _) => {}
        _ => return Err(Errno::EINVAL),
    }
    for target in select(thread, kind.wrapping_sub(1), id)? {
        thread.credentials().require_control_of(&target.credentials(), CAP_SYS_NICE)?;
        target.scheduling.update(|old| Scheduling { io_priority, ..old });
    }
    Ok(())
}

/// Only one thread's code runs at a time, so every other is already past a barrier.
fn membarrier(thread: &Thread, command: u32, flags: u32) -> Result<u32> {
    /// The global, private and core-syncing commands, with their registrations.
    const COMMANDS: u32 = 0x7f;
    const PRIVATE: u32 = 0x8 | 0x20;
    let registered = &thread.process.options.barriers;
    match (command, flags) {
        (0, 0) => Ok(COMMANDS),
        // Each command's registration is the next one up.
        (_, 0) if command.is_power_of_two() && command & PRIVATE != 0 && registered.get() & command << 1 == 0 => {
            Err(Errno::EPERM)
        }
        (_, 0) if command.is_power_of_two() && command & COMMANDS != 0 => {
            registered.update(|all| all | command);
            Ok(0)
        }
        _ => Err(Errno::EINVAL),
    }
}
