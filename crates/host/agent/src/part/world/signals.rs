//! Whether a `signal` fault found a process.

use super::World;
use lockstep_episode::{Action, Fault, Signal, Signalling, units::format_duration};
use serde::{Deserialize, Serialize};

/// A member's share of that.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Signals {
    /// Its kernel's answer to the latest signal.
    pub found_process: bool,
    /// The first fault that a pass needs, and that found no process, with its time.
    pub(super) missed: Option<(u64, String)>,
}

impl World {
    /// The slot of the member that an action signals, if that is on this part.
    pub fn signalled_slot(&self, action: &Action) -> Option<usize> {
        self.slot_of(action.member().filter(|_| matches!(action, Action::Signal(_)))?)
    }

    /// Comes once the member's kernel, if it is on, has obeyed. Says what is wrong if the fault found no process.
    pub fn judge_signal(&mut self, slot: usize, Fault { at_ns, action, optional, .. }: &Fault) -> Option<String> {
        let (member, Action::Signal(Signalling { signal, .. })) = (&mut self.members[slot], action) else {
            return None;
        };
        if std::mem::take(&mut member.signals.found_process) {
            return None;
        }
        let line = action.to_line(&self.plan.names);
        member.note_idle_fault(*at_ns, action, &self.plan.names, "no such process was running");
        let why = format!("the fault `{line}` at {} found no such process", format_duration(*at_ns));
        // A process that was stopped may have been killed for that.
        if !optional && *signal != Signal::CONT {
            member.signals.missed.get_or_insert_with(|| (*at_ns, why.clone()));
        }
        Some(why)
    }
}
