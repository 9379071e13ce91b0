//! What comes of a `signal` fault: whether it found a process, and whether a command's end is its doing.

use super::World;
use lockstep_episode::{Action, Fault, Signal, units::format_duration};
use std::collections::BTreeMap;

/// A script whose child was signalled passes the child's exit code on within this time.
const PASSED_ON_NS: u64 = 1_000_000_000;

/// A member's share of that.
#[derive(Clone, Default)]
pub struct Signals {
    /// Whether the kernel found any process for the latest signal, and whether the command was one.
    pub answer: Option<(bool, bool)>,
    /// The exit codes that signals would give the present command, each with the time until which it would.
    pub(super) causes: BTreeMap<i32, u64>,
    /// The first fault that a pass needs, and that found no process.
    pub(super) missed: Option<String>,
}

impl Signals {
    pub(super) fn explain(&self, code: i32, at_ns: u64) -> bool {
        self.causes.get(&code).is_some_and(|until_ns| at_ns <= *until_ns)
    }
}

impl World {
    /// The slot of the member that an action signals, if that is on this part.
    pub fn signalled_slot(&self, action: &Action) -> Option<usize> {
        self.slot_of(action.member().filter(|_| matches!(action, Action::Signal { .. }))?)
    }

    /// Comes once the member's kernel, if it is on, has obeyed. Says what is wrong if the fault found no process.
    pub fn judge_signal(&mut self, slot: usize, Fault { at_ns, action, optional }: &Fault) -> Option<String> {
        let (member, Action::Signal { signal, .. }) = (&mut self.members[slot], action) else { return None };
        if let Some((true, is_command)) = member.signals.answer.take() {
            let until_ns = member.signals.causes.entry(128 + i32::from(signal.number())).or_default();
            *until_ns = if is_command { u64::MAX } else { (at_ns + PASSED_ON_NS).max(*until_ns) };
            return None;
        }
        let line = action.to_line(&self.plan.names);
        member.add_notice(*at_ns, &format!("`{line}` did nothing, since no such process was running"));
        let why = format!("the fault `{line}` at {} found no such process", format_duration(*at_ns));
        // A process that was stopped may have been killed for that.
        if !optional && *signal != Signal::CONT {
            member.signals.missed.get_or_insert_with(|| why.clone());
        }
        Some(why)
    }
}
