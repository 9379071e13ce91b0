//! The moment at which set-up is complete, and the faults, forks and pauses that count from it.

use super::{
    super::life::{Author, Machine},
    World,
};
use lockstep_device::{NEVER, ToGuest};
use lockstep_episode::{Episode, units::format_duration};
use lockstep_record::EventKind;
use serde::{Deserialize, Serialize};

/// Set-up ends on a whole one of these, so that the times of faults read well.
const STEP_NS: u64 = 1_000_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Setup {
    complete_ns: Option<u64>,
    given_up_ns: Option<u64>,
    /// How long after it a base run is to pause.
    pause_ns: Option<u64>,
}

impl Setup {
    /// A pause was its source's.
    pub fn begin_continuation(&mut self) {
        self.pause_ns = None;
    }

    pub fn due_ns(&self) -> u64 {
        self.given_up_ns.filter(|_| self.complete_ns.is_none()).unwrap_or(NEVER)
    }

    pub fn is_possible(&self, now_ns: u64) -> bool {
        self.complete_ns <= Some(now_ns.saturating_add(STEP_NS))
    }
}

impl World {
    pub fn setup_ns(&self) -> Option<u64> {
        self.services.setup.complete_ns
    }

    /// The episode's faults and forks have no cluster time yet.
    pub(in super::super) fn awaits_setup(&self) -> bool {
        self.plan.episode.after_setup && self.setup_ns().is_none()
    }

    /// What set-up is waiting for.
    pub(in super::super) fn why_no_setup(&self) -> String {
        let unsent = "no member had sent setup_complete";
        match (self.plan.episode.setup_wait_ns.filter(|_| !self.has_tests()), self.first_awaited_start()) {
            (None, _) => unsent.to_owned(),
            (Some(_), Some(member)) => {
                format!("{} had not started, and {unsent}", self.plan.names[member])
            }
            (Some(wait_ns), None) => {
                format!("{unsent}, and its `setup_wait` of {} was not over", format_duration(wait_ns))
            }
        }
    }

    /// `setup_wait` begins once there is none, and then goes on whatever faults boot.
    fn first_awaited_start(&self) -> Option<usize> {
        let mut members = self.services.states.iter().zip(&self.lives);
        let is_kept_off = |machine| matches!(machine, Machine::Off { by } if by != Author::Itself);
        let awaited = members.position(|(state, life)| !state.has_started() && !is_kept_off(life.machine()));
        awaited.filter(|_| self.services.setup.given_up_ns.is_none())
    }

    /// The cluster time from which the episode's own times count.
    pub(in super::super) fn origin_ns(&self) -> u64 {
        self.plan.episode.origin_ns(self.setup_ns()).unwrap_or(0)
    }

    /// The cluster time of a pause, unless that is still to be found. A farm sends a base run to its episode's times, and a
    /// client goes by the clock.
    pub(in super::super) fn place_pause(&mut self, until_ns: Option<u64>) -> Option<u64> {
        if self.plan.steered {
            return until_ns;
        }
        self.services.setup.pause_ns = until_ns.filter(|_| self.awaits_setup());
        until_ns.filter(|_| !self.awaits_setup()).map(|until_ns| until_ns.saturating_add(self.origin_ns()))
    }

    pub(super) fn complete_setup(&mut self, now_ns: u64) {
        if self.setup_ns().is_some() {
            return;
        }
        let at_ns = (now_ns + 1).next_multiple_of(STEP_NS);
        self.services.setup.complete_ns = Some(at_ns);
        if self.plan.episode.after_setup {
            // One that is now past the limit stays, so that the episode cannot pass without it.
            let episode = Episode { limit_ns: NEVER, ..self.plan.episode.outline() }.with_setup_at(at_ns);
            self.lineage.expect_forks(episode.as_branch);
            self.faults = episode.faults.into();
            // A base run leaves that to its branches.
            if self.plan.steered || episode.branches.is_empty() {
                self.expect_own_seed(at_ns);
            }
        }
        if let Some(pause_ns) = self.services.setup.pause_ns.take() {
            self.control.pause_at(at_ns.saturating_add(pause_ns));
        }
        if self.plan.part == 0 {
            self.add_event(now_ns, EventKind::Service, None, "set-up is complete".to_owned());
        }
        (0..self.plan.names.len() as u16).for_each(|member| self.order(member, now_ns, &ToGuest::ListTests));
        if self.plan.episode.duration_ns.is_some() {
            // By then every member has answered.
            self.services.tests.begin_at(at_ns + 2 * self.switch.reach_ns());
        }
    }

    pub(super) fn await_setup(&mut self, now_ns: u64) {
        let episode = &self.plan.episode;
        if self.services.tests.exist() {
            self.services.setup.given_up_ns = None;
        } else if let Some(wait_ns) = episode.setup_wait_ns.filter(|_| self.setup_ns().is_none())
            && self.first_awaited_start().is_none()
            && *self.services.setup.given_up_ns.get_or_insert(now_ns + wait_ns) <= now_ns
        {
            if let Some(slot) = self.slot_of(0).filter(|_| episode.after_setup) {
                let text = "no member has sent setup_complete, so faults count \
                                from now; an episode file with `fork_at` or `setup_wait` can choose an earlier time";
                self.members[slot].add_notice(now_ns, text);
            }
            self.complete_setup(now_ns);
        }
    }
}
