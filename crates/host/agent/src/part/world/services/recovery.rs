//! A restart policy excuses a service's error only if the service then recovers.

use super::World;
use lockstep_device::NEVER;

/// A service has recovered once it has run for this long, or has exited with 0.
const SOUND_NS: u64 = 60_000_000_000;

impl World {
    pub(super) fn sound_ns(&self) -> u64 {
        SOUND_NS.min(self.plan.episode.limit_ns / 8)
    }

    pub(in super::super) fn note_fault_time(&mut self, at_ns: u64) {
        self.services.last_fault_ns = at_ns;
    }

    /// A service that has been failing since a time has failed again. Set-up and faults excuse that, also for a while after
    /// their end, since clients exit while their servers are away.
    pub(super) fn judge_loop(&mut self, since_ns: u64, now_ns: u64) {
        let (plan, states) = (self.plan.clone(), &self.services.states);
        let calm_ns = since_ns.max(self.services.last_fault_ns).max(self.setup_ns().unwrap_or(NEVER));
        let has_faults = self.in_force.all().any(|fault| fault.undoing(plan.episode.latency_ns).is_some());
        if has_faults || now_ns < calm_ns.saturating_add(2 * self.sound_ns()) {
            return;
        }
        let all = (0..).zip(&plan.episode.members).zip(states);
        let failing = Vec::from_iter(all.filter_map(|((index, spec), state)| Some((index, spec, state.failure()?))));
        let is_failing = |name: &String| failing.iter().any(|(_, spec, _)| spec.name == *name);
        let first = failing.iter().min_by_key(|(_, spec, _)| spec.dependencies().any(|(name, _)| is_failing(name)));
        let said = failing.iter().map(|(_, spec, code)| format!("{} keeps exiting with {code}", spec.name));
        if let Some((culprit, ..)) = first {
            self.fail_everywhere(*culprit, now_ns, Vec::from_iter(said).join(", and "));
        }
    }

    /// A run does not end while there is one.
    pub(super) fn first_unrecovered(&self) -> Option<u16> {
        self.services.states.iter().position(|state| state.failure().is_some()).map(|index| index as u16)
    }
}
