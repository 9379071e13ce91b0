//! Process ids, groups and sessions.

use super::{INIT_PID, Process, State, all};
use crate::{prelude::*, signal};
use linux_raw_sys::general::{SIGCONT, SIGHUP};

pub const CALLS: &[Call] = calls![
    __NR_getpid => |thread: &Thread| Ok(thread.process.own_pid()),
    __NR_gettid => |thread: &Thread| Ok(thread.own_tid()),
    __NR_getppid => |thread: &Thread| id_of(thread, 0, Process::parent_pid),
    __NR_getpgrp => |thread: &Thread| id_of(thread, 0, Process::group),
    __NR_getpgid => |thread: &Thread, pid| id_of(thread, pid, Process::group),
    __NR_getsid => |thread: &Thread, pid| id_of(thread, pid, Process::session),
    __NR_setpgid => setpgid,
    __NR_setsid => setsid,
];

fn id_of(thread: &Thread, pid: i32, id: fn(&Process) -> u32) -> Result<u32> {
    let caller = &thread.process;
    if caller.names_kernel(pid as u32) {
        Ok(INIT_PID)
    } else {
        Ok(caller.number_of(id(&thread.or_other(pid)?.process)))
    }
}

pub fn in_group(group: u32) -> Vec<Rc<Process>> {
    all().into_iter().filter(|process| process.group() == group).collect()
}

fn setpgid(thread: &Thread, pid: i32, group: i32) -> Result<()> {
    let group = u32::try_from(group).map_err(|_| Errno::EINVAL)?;
    let (caller, target) = (&thread.process, thread.or_other(pid)?.process.clone());
    let group = if group == 0 { target.numbers.clone() } else { caller.resolve(group) };
    let is_child = target.parent_pid() == caller.pid;
    let in_session = |process: &Rc<Process>| process.session() == caller.session();
    if !is_child && target.pid != caller.pid {
        return Err(Errno::ESRCH);
    }
    if is_child && in_session(&target) && target.execed_ns.get().is_some() {
        return Err(Errno::EACCES);
    }
    let may_join = group.id() == target.pid || in_group(group.id()).iter().any(in_session);
    if !in_session(&target) || target.session() == target.pid || !may_join {
        return Err(Errno::EPERM);
    }
    target.group.replace(group);
    Ok(())
}

fn setsid(thread: &Thread) -> Result<u32> {
    let process = &thread.process;
    if !in_group(process.pid).is_empty() {
        return Err(Errno::EPERM);
    }
    process.group.replace(process.numbers.clone());
    process.session.replace(process.numbers.clone());
    Ok(process.own_pid())
}

/// Whether `parent` is a shell, so to speak, that could continue `child`'s group.
fn controls(parent: &Process, child: &Process) -> bool {
    parent.session() == child.session() && parent.group() != child.group()
}

/// Whether no process is left to continue the group if it stops.
pub fn is_orphaned(group: u32) -> bool {
    let is_controlled = |member: &Rc<Process>| member.parent().is_some_and(|parent| controls(&parent, member));
    !in_group(group).iter().any(|member| member.is_alive() && is_controlled(member))
}

/// Hangs up and continues each group with stopped members that this process's end has orphaned.
pub(super) fn hang_up_orphans(ended: &Process, children: &[Rc<Process>]) {
    let own = ended.parent().filter(|parent| controls(parent, ended)).map(|_| ended.group());
    for group in children.iter().filter(|child| controls(ended, child)).map(|child| child.group()).chain(own) {
        if is_orphaned(group) && in_group(group).iter().any(|member| member.state() == State::Stopped) {
            signal::send_to_group(group, SIGHUP);
            signal::send_to_group(group, SIGCONT);
        }
    }
}
