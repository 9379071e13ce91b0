//! Acting on signals, on a thread's way back to its program.

use super::{
    Info, SignalName, SignalSet, frame, send,
    state::{Action, Effect},
};
use crate::{
    machine,
    prelude::*,
    process::{self, Status},
};
use linux_raw_sys::general::*;
use lockstep_platform::Fault;

const SYSCALL_INSTRUCTION_BYTES: u64 = 2;

/// Takes every signal that the thread does not block. `unfinished` is
/// how its last call was interrupted, and the call's number is still in `rax`.
/// It is given back if that call is to be served again.
pub fn deliver(thread: &Thread, mut unfinished: Option<Errno>) -> Option<Errno> {
    let process = &thread.process;
    while !thread.is_ending()
        && let Some(info) = send::take(thread, !thread.signals.blocked())
    {
        trace(thread.tid(), info.signal);
        let Some(info) = process::offer_to_tracer(thread, info) else { continue };
        match process.signals.effect(info.signal) {
            Effect::Nothing => {}
            Effect::Stop => send::stop(process, info.signal),
            Effect::Kill => {
                let is_crash = SignalSet::CRASHES.has(info.signal);
                if is_crash {
                    process::report_crash(thread, &info);
                }
                let dumps = is_crash && process.limit(RLIMIT_CORE).soft > 0 && !process.options.is_undumpable.get();
                if dumps && crate::fs::has_core_pattern() {
                    crate::machine::unsupported("a core file in the member", Errno::ENOSYS);
                }
                process::kill_by(process, if dumps { Status::Dumped } else { Status::Killed }(info.signal), &info);
            }
            Effect::Handle => {
                let action = process.signals.action(info.signal);
                if let Some(how) = unfinished.take() {
                    let asked_for = how == Errno::ERESTARTSYS && action.has(SA_RESTART);
                    settle_call(thread, asked_for || how == Errno::ERESTARTNOINTR);
                }
                handle(thread, &info, action);
            }
        }
    }
    if let Some(mask) = thread.signals.saved_mask.take() {
        // A signal that only the old mask lets in does not end the call.
        unfinished.take().inspect(|_| settle_call(thread, true));
        send::set_mask(thread, mask);
    }
    unfinished
}

pub(super) fn trace(tid: u32, signal: u32) {
    if machine::boot().strace {
        machine::trace(&format!("[{tid}] --- {} ---", SignalName(signal)));
    }
}

fn settle_call(thread: &Thread, restart: bool) {
    let mut context = thread.context.borrow_mut();
    match restart {
        true => context.registers().rip -= SYSCALL_INSTRUCTION_BYTES,
        false => context.registers().rax = u64::from(Errno::EINTR.0).wrapping_neg(),
    }
}

fn handle(thread: &Thread, info: &Info, action: Action) {
    let (signals, blocked) = (&thread.process.signals, thread.signals.blocked());
    if frame::push(thread, info, &action, thread.signals.saved_mask.take().unwrap_or(blocked)).is_err() {
        if info.signal == SIGSEGV {
            signals.set_action(SIGSEGV, Action::default());
        }
        return force(thread, Info::of_kernel(SIGSEGV));
    }
    if action.has(SA_RESETHAND) {
        signals.set_action(info.signal, Action { handler: 0, ..action });
    }
    let deferred = if action.has(SA_NODEFER) { SignalSet::EMPTY } else { SignalSet::one(info.signal) };
    send::set_mask(thread, blocked | action.mask | deferred);
}

pub fn raise_fault(thread: &Thread, fault: Fault) {
    thread.signals.last_fault.set(Some(crate::mm::shown_fault(fault)));
    force(thread, Info::of_fault(fault.signal, fault.code, fault.address));
}

/// Sends a signal that the thread cannot go on without taking. If it is blocked or ignored, it kills.
pub fn force(thread: &Thread, info: Info) {
    let (signals, blocked) = (&thread.process.signals, thread.signals.blocked());
    if blocked.has(info.signal) || signals.effect(info.signal) == Effect::Nothing {
        signals.is_protected.set(false);
        signals.set_action(info.signal, Action::default());
        send::set_mask(thread, blocked & !SignalSet::one(info.signal));
    }
    let _ = send::send(&thread.process, Some(thread), info);
}
