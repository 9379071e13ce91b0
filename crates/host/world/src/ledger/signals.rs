//! A signal that reaches a checker may cut a check short without a trace, so it leaves no pass unless it is expected.

use super::{World, cause_of, debt};
use lockstep_episode::{Action, Fault, Signalling, units::format_duration};
use lockstep_record::{Cause, pending::Claim};

impl World {
    /// Before format 4 no signal kept a run from passing.
    pub(in super::super) fn is_expected(&self, signalling: &Signalling) -> bool {
        signalling.expected || self.plan.episode.predates(4)
    }

    /// The fault that is being carried out has found a process.
    pub(super) fn note_find(&mut self, slot: usize) {
        if self.spec(slot).verdict {
            self.note_reach(slot, "a verdict member");
        }
    }

    pub fn hear_reached_test(&mut self, slot: usize, id: u32) {
        if let Some(name) = self.running_test(id) {
            self.note_reach(slot, &format!("the test command {name}"));
        }
    }

    /// It has reached a command that this other member runs here.
    pub fn hear_reached_exec(&mut self, slot: usize, caller: u16) {
        if let Some(spec) = self.plan.episode.members.get(usize::from(caller))
            && (spec.verdict || self.has_tests_in(caller))
        {
            self.note_reach(slot, &format!("a command that {} was running there", spec.name));
        }
    }

    fn note_reach(&mut self, slot: usize, checker: &str) {
        let Some(Fault { at_ns, action, drawn, .. }) = self.ledger.open_fault(self.members[slot].record.index) else {
            return;
        };
        if matches!(&action, Action::Signal(it) if !it.signal.only_pauses() && !self.is_expected(it)) {
            let (line, at) = (action.to_line(&self.plan.names), format_duration(at_ns));
            let reason = format!(
                "the fault `{line}` at {at} reached {checker}, and may have cut a check short: \
                aim it elsewhere, or give the {} `expected = true`",
                if drawn { "sweep" } else { "fault" }
            );
            self.ledger.signals.entry(drawn).or_insert((at_ns, reason));
        }
    }

    pub(super) fn debts_of_signals(&self) -> impl Iterator<Item = Claim> {
        self.ledger.signals.iter().map(|(is_drawn, (at_ns, reason))| Claim {
            done_ns: [*at_ns, u64::MAX],
            ..debt(cause_of(*is_drawn, Cause::Unchecked), reason.clone())
        })
    }
}
