//! Queueing a signal, choosing the thread that takes it, and job control.

use super::{Info, SignalSet, deliver, state::Effect};
use crate::{
    prelude::*,
    process::{self, Process, State, Status},
    sched::Events,
};
use linux_raw_sys::general::*;

/// Sends a signal to a process, or to one of its threads. Only a full queue refuses it.
pub fn send(process: &Process, thread: Option<&Thread>, info: Info) -> Result<()> {
    let (signal, signals) = (info.signal, &process.signals);
    match signal {
        _ if !process.is_alive() => return Ok(()),
        SIGKILL => {
            process::kill_by(process, Status::Killed(SIGKILL), &info);
            return Ok(());
        }
        SIGCONT => {
            discard(process, |info| SignalSet::STOPPING.has(info.signal));
            process.go_on();
            crate::machine::note_going_on(process);
        }
        _ if SignalSet::STOPPING.has(signal) => discard(process, |info| info.signal == SIGCONT),
        _ => {}
    }
    // An ignored signal is kept only if it is awaited, traced, or blocked by all who could take it.
    let looks_for_it = |taker: &Thread| taker.signals.awaited.get().has(signal) || taker.is_traced();
    let blocks_it = |taker: &Thread| taker.signals.blocked().has(signal);
    let is_held = || match thread {
        Some(only) => only.is_ending() || looks_for_it(only) || blocks_it(only),
        None => {
            process.survey_threads(|all| all.iter().any(|it| looks_for_it(it)) || all.iter().all(|it| blocks_it(it)))
        }
    };
    match signals.effect(signal) {
        Effect::Nothing if !is_held() => return Ok(()),
        // Every thread ends at once, though the one that would take it is frozen or waits for the disk.
        Effect::Kill if !is_held() && !SignalSet::CRASHES.has(signal) && takes_signals(process) => {
            deliver::trace(thread.map_or(process.pid, Thread::tid), signal);
            process::kill_by(process, Status::Killed(signal), &info);
            return Ok(());
        }
        Effect::Stop if !is_held() && !is_about_to_crash(process) => {
            stop(process, signal);
            return Ok(());
        }
        _ => {}
    }
    let pending = thread.map_or(&signals.pending, |thread| &thread.signals.pending);
    if info.timer().is_none() {
        let merges = match signal >= SIGRTMIN && is_queue_full(process) {
            true if info.code != SI_USER as i32 => return Err(Errno::EAGAIN),
            is_full => is_full || signal < SIGRTMIN,
        };
        if merges && pending.set().has(signal) {
            return Ok(());
        }
    }
    pending.push(info);
    signals.arrivals.notify(Events::IN);
    thread.map_or_else(|| retarget(process), review);
    Ok(())
}

/// Whether a thread has yet to take a signal that will kill it. A stop must not overtake that.
fn is_about_to_crash(process: &Process) -> bool {
    let open_to = |it: &Thread| (it.signals.pending() | process.signals.pending()) & !it.signals.blocked();
    let due = process.survey_threads(|all| all.iter().fold(SignalSet::EMPTY, |set, it| set | open_to(it)));
    (1..SIGRTMIN).any(|signal| (due & SignalSet::CRASHES).has(signal) && process.signals.effect(signal) == Effect::Kill)
}

/// A stopped one keeps them until it is continued.
fn takes_signals(process: &Process) -> bool {
    process.state() != State::Stopped || process.cgroup().is_frozen()
}

fn is_queue_full(process: &Process) -> bool {
    let of_threads: usize =
        process.survey_threads(|all| all.iter().map(|it| it.signals.pending.queue.borrow().len()).sum());
    let queued = of_threads + process.signals.pending.queue.borrow().len();
    queued as u64 >= process.limit(RLIMIT_SIGPENDING).soft.min(1 << 16)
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
/// the whole process goes to those in `sigtimedwait` for it, or else to its first taker or the oldest that does not block it.
pub fn retarget(process: &Process) {
    process.survey_threads(|threads| retarget_among(process, threads));
}

fn retarget_among(process: &Process, threads: &[Rc<Thread>]) {
    let living = || threads.iter().filter(|thread| !thread.is_ending());
    let mut unclaimed = living().fold(process.signals.pending(), |set, thread| set & !thread.signals.awaited.get());
    let takers = process.signals.first_takers.borrow();
    let offered_to = |thread: &Rc<Thread>| {
        let own = takers.iter().filter(|(_, taker)| taker.as_ptr() == Rc::as_ptr(thread));
        own.fold(SignalSet::EMPTY, |set, (signal, _)| set | SignalSet::one(*signal)) & !thread.signals.blocked()
    };
    let offered = living().fold(SignalSet::EMPTY, |set, thread| set | offered_to(thread)) & unclaimed;
    unclaimed = unclaimed & !offered;
    for thread in living() {
        let (own, open) = (thread.signals.pending(), !thread.signals.blocked());
        let awaited = (own | process.signals.pending()) & thread.signals.awaited.get();
        let has_any = !(offered & offered_to(thread) | (own | unclaimed) & open | awaited).is_empty();
        thread.task.set_interrupted(thread.is_leaving_call() || has_any);
        unclaimed = unclaimed & !open;
    }
}

/// [`retarget`], after a change that concerns only this thread.
pub fn review(thread: &Thread) {
    if !thread.process.signals.pending().is_empty() {
        return retarget(&thread.process);
    }
    let has_any = !(thread.signals.pending() & (!thread.signals.blocked() | thread.signals.awaited.get())).is_empty();
    thread.task.set_interrupted(thread.is_ending() || thread.is_leaving_call() || has_any);
}

/// Takes the first of these signals that is pending for the thread or its process.
pub(super) fn take(thread: &Thread, wanted: SignalSet) -> Option<Info> {
    let signals = &thread.process.signals;
    let own = thread.signals.pending.take(wanted);
    let mut info = own.or_else(|| signals.pending.take(wanted))?;
    signals.timers.note_taken(&mut info);
    signals.first_takers.borrow_mut().remove(&info.signal);
    if own.is_some() {
        review(thread)
    } else {
        retarget(&thread.process)
    }
    Some(info)
}

pub(super) fn set_mask(thread: &Thread, mask: SignalSet) {
    thread.signals.blocked.set(mask & !SignalSet::UNBLOCKABLE);
    if !(thread.signals.pending() | thread.process.signals.pending()).is_empty() {
        review(thread);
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
        process.stop(signal);
    }
}
