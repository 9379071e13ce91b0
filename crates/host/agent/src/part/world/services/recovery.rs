//! A restart policy excuses a service's error only if the service then recovers.

use super::{
    super::{
        life::{Author, Machine},
        verdict::Failure,
    },
    World,
};
use lockstep_device::NEVER;
use lockstep_episode::Action;
use lockstep_record::Cause;
use serde::{Deserialize, Serialize};

/// Twice this fits in the five minutes for which the pytest plugin awaits a recovery.
const LONGEST_DISTURBED_NS: u64 = 120_000_000_000;

/// A service's exits with errors.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Errors {
    /// Until it has recovered: when the first came, and the code of the last.
    failing: Option<(u64, i32)>,
    /// How long it must run for that, or 0 once it has.
    needed_ns: u64,
    /// Its two longest runs that ended in an error with no new fault to blame, the longer first.
    longest_ns: [u64; 2],
}

impl Errors {
    /// When a run that began at this time shows that the service has recovered.
    pub fn recovery_ns(&self, since_ns: u64) -> u64 {
        self.failing.map_or(NEVER, |_| since_ns.saturating_add(self.needed_ns))
    }

    pub fn recover(&mut self) {
        (self.failing, self.needed_ns) = (None, 0);
    }

    /// Nothing starts it again, so its exit is judged by itself.
    pub fn give_up(&mut self) {
        self.failing = None;
    }
}

impl World {
    pub(in super::super) fn note_fault(&mut self, action: &Action, at_ns: u64) {
        self.services.last_fault_ns = at_ns;
        self.services.quiet.note_fault(action);
    }

    fn is_disturbed(&self) -> bool {
        self.faults_in_force().next().is_some() || self.ended_by_signals().next().is_some()
    }

    /// A run of a service has ended in an error. One that has done so twice must outlast such runs, however slow its loop is.
    pub(super) fn note_error(&mut self, member: u16, code: i32, [start_ns, now_ns]: [u64; 2]) {
        if self.services.is_past_verdict && self.services.states[usize::from(member)].errors.failing.is_none() {
            return;
        }
        // A standing fault may be to blame, but it is undone in the end. So that costs only time, if the run was short.
        let is_short = now_ns.saturating_sub(start_ns) <= (self.plan.episode.limit_ns / 16).min(LONGEST_DISTURBED_NS);
        let is_its_own = self.services.last_fault_ns <= start_ns && (is_short || !self.is_disturbed());
        let (sound_ns, errors) =
            (self.plan.episode.recovery_ns(), &mut self.services.states[usize::from(member)].errors);
        if is_its_own {
            let ([longest_ns, second_ns], ran_ns) = (errors.longest_ns, now_ns.saturating_sub(start_ns));
            errors.longest_ns = [longest_ns.max(ran_ns), longest_ns.min(ran_ns).max(second_ns)];
        }
        let since_ns = errors.failing.map_or(now_ns, |(since_ns, _)| since_ns);
        (errors.failing, errors.needed_ns) =
            (Some((since_ns, code)), sound_ns.max(errors.longest_ns[1].saturating_mul(2)));
        self.judge_loop(since_ns, now_ns);
    }

    /// A service that has been failing since a time has failed again. Set-up and faults excuse that, also for a while after
    /// their end, since clients exit while their servers are away.
    fn judge_loop(&mut self, since_ns: u64, now_ns: u64) {
        let plan = self.plan.clone();
        let setup_ns = self.setup_ns().into_iter().chain(self.verdict_ns()).fold(NEVER, u64::min);
        let calm_ns = since_ns.max(self.services.last_fault_ns).max(setup_ns);
        if self.is_disturbed() || now_ns < calm_ns.saturating_add(2 * self.plan.episode.recovery_ns()) {
            return;
        }
        let failing = Vec::from_iter(
            self.unrecovered().map(|(index, code)| (index, &plan.episode.members[usize::from(index)], code)),
        );
        let is_failing = |name: &String| failing.iter().any(|(_, spec, _)| spec.name == *name);
        let first = failing.iter().min_by_key(|(_, spec, _)| spec.dependencies().any(|(name, _)| is_failing(name)));
        let said = failing.iter().map(|(_, spec, code)| format!("{} keeps exiting with {code}", spec.name));
        if let Some((culprit, ..)) = first {
            self.fail_everywhere(*culprit, now_ns, Vec::from_iter(said).join(", and "));
        }
    }

    /// Each with its last exit code. Nothing would boot one that has switched itself off.
    fn unrecovered(&self) -> impl Iterator<Item = (u16, i32)> {
        let failing =
            (0..).zip(&self.services.states).filter_map(|(index, state)| Some((index, state.errors.failing?.1)));
        failing.filter(|(index, _)| self.life(*index).machine() != Machine::Off { by: Author::Itself })
    }

    /// A run does not end while there is one.
    pub(in super::super) fn first_unrecovered(&self) -> Option<u16> {
        self.unrecovered().next().map(|(index, _)| index)
    }

    /// The name of such a one, and the lines that undo all that may keep it from recovering.
    pub fn failing_service(&self) -> Option<(String, Vec<String>)> {
        let (member, plan) = (self.first_unrecovered()?, &self.plan);
        let undoings = self.faults_to_undo(true).filter_map(|(fault, _)| fault.undoing(plan.episode.latency_ns));
        let undoings = undoings.chain(self.ended_by_signals().map(|member| Action::Relaunch { member }));
        Some((plan.names[usize::from(member)].clone(), undoings.map(|it| it.to_line(&plan.names)).collect()))
    }

    /// Whether a run goes on after its checks have passed. One that cannot pass does not, lest a late start count.
    pub(in super::super) fn awaits_recovery(&self) -> bool {
        self.first_unrecovered().is_some()
            && !self.plan.episode.predates(4)
            && (self.services.is_past_verdict || !self.is_owed_a_start())
    }

    /// A run that goes on for a recovery judges only the exits of services that have not recovered. The end of the tests, or
    /// the undoing of their faults, may well end others.
    pub(in super::super) fn comes_too_late(&self, Failure { at_ns, member, cause, .. }: &Failure) -> bool {
        self.services.is_past_verdict
            && *cause == Cause::Exited
            && self.services.states[usize::from(*member)].errors.needed_ns == 0
            && self.verdict_ns().is_some_and(|verdict_ns| verdict_ns < *at_ns)
    }

    pub(in super::super) fn is_past_verdict(&self) -> bool {
        self.services.is_past_verdict
    }

    pub(super) fn go_past_verdict(&mut self) {
        if !self.services.is_past_verdict && self.awaits_recovery() && self.verdict_ns().is_some() {
            self.services.is_past_verdict = true;
            self.services.quiet.extend_to(NEVER);
        }
    }
}
