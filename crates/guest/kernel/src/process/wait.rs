//! Waiting for children.

use super::{Process, State, Status, pidfd::process_of_pidfd, usage::Usage};
use crate::{
    prelude::*,
    sched::{Events, NEVER},
    signal::Info,
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![__NR_wait4 => wait4, __NR_waitid => waitid];

const COMMON_OPTIONS: u32 = WNOHANG | WSTOPPED | WCONTINUED | __WNOTHREAD | __WALL | __WCLONE;

#[derive(Clone, Copy)]
enum Whom {
    Any,
    Process(u32),
    Group(u32),
}

struct Change {
    pid: u32,
    status: Status,
    info: Info,
    /// These are with those of its own children.
    cpu_ns: u64,
    peak_bytes: u64,
}

impl Change {
    fn new(parent: &Process, id: u32, child: &Process, status: Status) -> Self {
        Self {
            pid: parent.number_of(id),
            status,
            info: Info::of_child(SIGCHLD, child, status, parent),
            cpu_ns: child.cpu_ns() + child.children_cpu_ns(),
            peak_bytes: child.peak_bytes().max(child.children_peak_bytes.get()),
        }
    }

    fn write_usage(&self, to: Ptr<Usage>) -> Result<()> {
        if to.is_null() { Ok(()) } else { to.write(&Usage::new(self.cpu_ns, self.peak_bytes)) }
    }
}

fn wait4(thread: &Thread, pid: i32, status: Ptr<u32>, options: u32, usage: Ptr<Usage>) -> Result<u32> {
    let whom = match pid {
        _ if options & !COMMON_OPTIONS != 0 => return Err(Errno::EINVAL),
        _ if pid == i32::MIN => return Err(Errno::ESRCH),
        -1 => Whom::Any,
        0 => Whom::Group(thread.process.group()),
        ..0 => Whom::Group(thread.process.resolve(pid.unsigned_abs()).id()),
        _ => Whom::Process(thread.process.resolve(pid as u32).id()),
    };
    let Some(change) = wait(thread, whom, options | WEXITED)? else { return Ok(0) };
    status.write_optional(&change.status.word())?;
    change.write_usage(usage)?;
    Ok(change.pid)
}

fn waitid(thread: &Thread, kind: u32, id: i32, info: Ptr<Info>, options: u32, usage: Ptr<Usage>) -> Result<()> {
    if options & !(COMMON_OPTIONS | WEXITED | WNOWAIT) != 0 || options & (WEXITED | WSTOPPED | WCONTINUED) == 0 {
        return Err(Errno::EINVAL);
    }
    let mut no_hang = options & WNOHANG;
    let whom = match (kind, id) {
        (P_ALL, _) => Whom::Any,
        (P_PID, 1..) => Whom::Process(thread.process.resolve(id as u32).id()),
        (P_PGID, 0) => Whom::Group(thread.process.group()),
        (P_PGID, 1..) => Whom::Group(thread.process.resolve(id as u32).id()),
        (P_PIDFD, 0..) => {
            let open = thread.files().get(id)?;
            no_hang |= if open.has_flag(O_NONBLOCK) { WNOHANG } else { 0 };
            let child = Some(process_of_pidfd(&open)?).filter(|child| child.state() != State::Reaped);
            Whom::Process(child.ok_or(Errno::ECHILD)?.pid)
        }
        _ => return Err(Errno::EINVAL),
    };
    match wait(thread, whom, options | no_hang)? {
        Some(change) => change.write_usage(usage).and(info.write_optional(&change.info)),
        None if options & WNOHANG == 0 => Err(Errno::EAGAIN),
        None => info.write_optional(&Info::new_zeroed()),
    }
}

fn wait(caller: &Thread, whom: Whom, options: u32) -> Result<Option<Change>> {
    let deadline_ns = if options & WNOHANG != 0 { 0 } else { NEVER };
    match caller.process.child_changes.retry(Events::IN, deadline_ns, || take_change(caller, whom, options)) {
        Err(Errno::EAGAIN) => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn take_change(caller: &Thread, whom: Whom, options: u32) -> Result<Change> {
    let (parent, keeps, is_for_all_threads) = (&caller.process, options & WNOWAIT != 0, options & __WNOTHREAD == 0);
    let is_named = |id: u32, process: &Process| match whom {
        Whom::Any => true,
        Whom::Process(pid) => id == pid,
        Whom::Group(group) => process.group() == group,
    };
    let mut tracees = parent.tracees.borrow().clone();
    tracees.retain(|it| is_named(it.tid(), &it.process) && (is_for_all_threads || it.tracing.is_attached_by(caller)));
    tracees.retain(|it| options & WEXITED != 0 || it.tracing.death().is_none());
    for thread in &tracees {
        let stop = || (!thread.is_ending()).then(|| thread.tracing.take_report(keeps))?.map(Status::Stopped);
        let Some(status) = thread.tracing.death().or_else(stop) else { continue };
        let change = Change::new(parent, thread.tid(), &thread.process, status);
        let info = thread.notice_of(status, parent);
        if thread.tracing.death().is_some() && !keeps {
            thread.leave_tracer();
        }
        return Ok(Change { info, ..change });
    }
    let mut children = parent.children();
    children.retain(|child| is_named(child.pid, child));
    children.retain(|child| is_for_all_threads || child.parent_thread().is_some_and(|it| it.tid() == caller.tid()));
    children.retain(|child| options & __WALL != 0 || (child.exit_signal.get() != SIGCHLD) == (options & __WCLONE != 0));
    children.retain(|child| options & WEXITED != 0 || child.state() != State::Zombie);
    let wanted = |status: &Status| match status {
        Status::Exited(_) | Status::Killed(_) | Status::Dumped(_) => options & WEXITED != 0,
        Status::Stopped(_) => options & WSTOPPED != 0,
        Status::Continued => options & WCONTINUED != 0,
    };
    let changed = children.iter().find_map(|child| Some((child, child.unreported.get().filter(wanted)?)));
    let (child, status) =
        changed.ok_or(if children.is_empty() && tracees.is_empty() { Errno::ECHILD } else { Errno::EAGAIN })?;
    let change = Change::new(parent, child.pid, child, status);
    if !keeps {
        child.unreported.set(None);
        if child.state() == State::Zombie {
            parent.children_cpu_ns.update(|total| total + change.cpu_ns);
            parent.children_peak_bytes.update(|peak| peak.max(change.peak_bytes));
            child.reap();
        }
    }
    Ok(change)
}
