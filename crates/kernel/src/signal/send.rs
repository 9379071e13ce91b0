//! Queueing a signal, choosing the thread that takes it, and job control.

use super::{Info, SignalSet, signalfd, state::Effect};
use crate::{
    prelude::*,
    process::{self, Process, State, Status},
    sched::{Events, clock},
};
use linux_raw_sys::general::*;

/// Sends a signal to a process, or to one of its threads. Only a full queue refuses it.
pub fn send(process: &Process, thread: Option<&Thread>, info: Info) -> Result<()> {
    let (signal, signals) = (info.signal, &process.signals);
    match signal {
        _ if !process.is_alive() => return Ok(()),
        SIGKILL => {
            process::kill(process, Status::Killed(SIGKILL));
            return Ok(());
        }
        SIGCONT => {
            discard(process, |info| SignalSet::STOPPING.has(info.signal));
            set_stopped(process, Status::Continued);
        }
        _ if SignalSet::STOPPING.has(signal) => discard(process, |info| info.signal == SIGCONT),
        _ => {}
    }
    // A blocked signal is queued even if ignored, since a handler may be set before it is unblocked.
    let holds = |thread: &Thread| (thread.signals.blocked() | thread.signals.awaited.get()).has(signal);
    let is_held = || thread.map_or_else(|| process.threads.borrow().iter().all(|thread| holds(thread)), holds);
    match signals.effect(signal) {
        Effect::Nothing if !thread.map_or_else(|| holds(&process.threads.borrow()[0]), holds) => return Ok(()),
        Effect::Stop if !is_held() => {
            stop(process, signal);
            return Ok(());
        }
        _ => {}
    }
    let pending = thread.map_or(&signals.pending, |thread| &thread.signals.pending);
    if pending.set().has(signal) && info.timer().is_none() {
        if signal < SIGRTMIN {
            return Ok(());
        }
        if pending.queue.borrow().len() as u64 >= process.limit(RLIMIT_SIGPENDING).soft.min(1 << 16) {
            return Err(Errno::EAGAIN);
        }
    }
    pending.push(info);
    signalfd::ARRIVALS.notify(Events::IN);
    retarget(process);
    Ok(())
}

/// Zero sends nothing.
pub fn send_from_kernel(process: &Process, signal: u32) {
    if signal != 0 {
        let _ = send(process, None, Info::of_kernel(signal));
    }
}

pub fn send_to_group(group: u32, signal: u32) {
    process::in_group(group).iter().for_each(|member| send_from_kernel(member, signal));
}

/// Sends a signal, such as `SIGPIPE`, to the running thread if there is one.
pub fn raise(signal: u32) {
    if let Some(thread) = process::try_current() {
        let _ = send(&thread.process, Some(&thread), Info::of_sender(signal, SI_USER as i32, &thread));
    }
}

/// Interrupts exactly the threads that have something to take. A signal for
/// the whole process goes to the oldest thread that does not block it.
pub fn retarget(process: &Process) {
    let mut unclaimed = process.signals.pending();
    for thread in process.threads.borrow().iter().filter(|thread| !thread.is_ending()) {
        let open = !thread.signals.blocked() | thread.signals.awaited.get();
        thread.task.set_interrupted(!((thread.signals.pending() | unclaimed) & open).is_empty());
        unclaimed = unclaimed & !open;
    }
}

/// Takes the first of these signals that is pending for the thread or its process.
pub(super) fn take(thread: &Thread, wanted: SignalSet) -> Option<Info> {
    let signals = &thread.process.signals;
    let mut info = thread.signals.pending.take(wanted).or_else(|| signals.pending.take(wanted))?;
    signals.timers.note_taken(&mut info);
    retarget(&thread.process);
    Some(info)
}

pub(super) fn set_mask(thread: &Thread, mask: SignalSet) {
    thread.signals.blocked.set(mask & !SignalSet::UNBLOCKABLE);
    if !(thread.signals.pending() | thread.process.signals.pending()).is_empty() {
        retarget(&thread.process);
    }
}

/// Drops pending signals from every queue of the process.
pub(super) fn discard(process: &Process, unwanted: impl Fn(&Info) -> bool) {
    process.signals.pending.discard(&unwanted);
    process.threads.borrow().iter().for_each(|thread| thread.signals.pending.discard(&unwanted));
    retarget(process);
}

pub(super) fn stop(process: &Process, signal: u32) {
    if signal == SIGSTOP || !process::is_orphaned(process.group()) {
        set_stopped(process, Status::Stopped(signal));
    }
}

fn set_stopped(process: &Process, status: Status) {
    let stopped = status != Status::Continued;
    let (from, to) = if stopped { (State::Running, State::Stopped) } else { (State::Stopped, State::Running) };
    if process.state() == from {
        process.state.set(to);
        process.threads.borrow().iter().for_each(|thread| thread.task.set_held(stopped));
        // The running thread may be one of them.
        clock::request_reschedule();
        process::notify_parent(process, status);
    }
}
