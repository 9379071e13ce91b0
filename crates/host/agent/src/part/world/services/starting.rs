//! Start conditions and restart policies.

use super::{super::verdict::Failure, World};
use lockstep_device::{NEVER, ToGuest, service::News};
use lockstep_episode::{Member, Readiness, Restart};
use lockstep_record::{Cause, EventKind};
use serde::{Deserialize, Serialize};

/// Docker's: the wait before a restart doubles from the least to the most, and begins anew after a run of some length.
const BACKOFF_NS: [u64; 2] = [100_000_000, 60_000_000_000];
const SOUND_RUN_NS: u64 = 10_000_000_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    stage: Stage,
    has_started: bool,
    /// Only its own part knows its image, which may have a health check.
    is_checked: bool,
    /// Until its checks have decided, there is none.
    is_healthy: Option<bool>,
    restarts: u32,
    backoff_ns: u64,
    failing: Option<Failing>,
}

/// A service has exited with errors, and has yet to recover.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Failing {
    since_ns: u64,
    code: i32,
    /// How long it must run.
    sound_ns: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stage {
    /// By its dependencies.
    Held,
    Running {
        since_ns: u64,
    },
    Restarting {
        at_ns: u64,
    },
    Exited(i32),
    /// By a fault, so only a fault starts it again.
    Stopped,
}

impl State {
    pub fn new(member: &Member) -> Self {
        let stage = member.dependencies().next().map_or(Stage::Running { since_ns: 0 }, |_| Stage::Held);
        Self {
            stage,
            has_started: false,
            is_checked: true,
            is_healthy: None,
            restarts: 0,
            backoff_ns: 0,
            failing: None,
        }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.stage, Stage::Running { .. })
    }

    pub fn has_exited(&self) -> bool {
        matches!(self.stage, Stage::Exited(_))
    }

    pub fn has_started(&self) -> bool {
        self.has_started
    }

    /// Its last exit code, if it has yet to recover. One that a fault has stopped cannot.
    pub fn failure(&self) -> Option<i32> {
        self.failing.filter(|_| self.stage != Stage::Stopped).map(|failing| failing.code)
    }

    pub fn due_ns(&self) -> u64 {
        self.restart_ns().min(self.recovery_ns())
    }

    fn recovery_ns(&self) -> u64 {
        match (self.stage, self.failing) {
            (Stage::Running { since_ns }, Some(failing)) => since_ns.saturating_add(failing.sound_ns),
            _ => NEVER,
        }
    }

    fn restart_ns(&self) -> u64 {
        if let Stage::Restarting { at_ns } = self.stage { at_ns } else { NEVER }
    }

    /// Whether those that wait for this may start, or else why they never will.
    fn is_ready(&self, readiness: Readiness) -> Result<bool, String> {
        match (readiness, self.stage) {
            (Readiness::Started, _) => Ok(self.has_started),
            (Readiness::Completed, Stage::Exited(0)) => Ok(true),
            (_, Stage::Exited(code)) => Err(format!("exited with {code}")),
            (Readiness::Completed, _) => Ok(false),
            _ if !self.is_checked => Err("has no health check".to_owned()),
            _ if self.is_healthy == Some(false) => Err("is unhealthy".to_owned()),
            _ => Ok(self.is_healthy.is_some()),
        }
    }
}

impl World {
    pub(in super::super) fn will_restart(&self, member: u16, code: i32) -> bool {
        match self.plan.episode.members[usize::from(member)].service.as_ref().map(|service| service.restart) {
            None | Some(Restart::No) => false,
            Some(Restart::Always) => true,
            Some(Restart::OnFailure(most)) => code != 0 && self.services.states[usize::from(member)].restarts < most,
        }
    }

    pub(super) fn note_progress(&mut self, member: u16, news: &News, now_ns: u64) {
        let restarts = matches!(*news, News::Exited(code) if self.will_restart(member, code));
        let (sound_ns, may_crash) = (self.sound_ns(), self.plan.episode.members[usize::from(member)].may_crash);
        let (state, name) = (&mut self.services.states[usize::from(member)], &self.plan.names[usize::from(member)]);
        let Stage::Running { since_ns } = state.stage else { return };
        match *news {
            News::Started { is_checked } => (state.has_started, state.is_checked) = (true, is_checked),
            News::HookFailed(code) => {
                self.fail_everywhere(member, now_ns, format!("a post_start hook of {name} exited with {code}"))
            }
            News::Healthy(is_healthy) => {
                state.is_healthy = Some(is_healthy);
                let text = format!("{name} is {}", if is_healthy { "healthy" } else { "unhealthy" });
                if self.slot_of(member).is_some() {
                    self.add_event(now_ns, EventKind::Service, Some(member), text);
                }
            }
            News::Exited(code) if restarts => {
                let doubled_ns =
                    if now_ns.saturating_sub(since_ns) < SOUND_RUN_NS { state.backoff_ns.saturating_mul(2) } else { 0 };
                state.backoff_ns = doubled_ns.clamp(BACKOFF_NS[0], BACKOFF_NS[1]);
                (state.stage, state.is_healthy) = (Stage::Restarting { at_ns: now_ns + state.backoff_ns }, None);
                state.restarts = state.restarts.saturating_add(1);
                let since_ns = state.failing.map_or(now_ns, |failing| failing.since_ns);
                state.failing = (code != 0 && !may_crash).then_some(Failing { since_ns, code, sound_ns });
                if state.failing.is_some() {
                    self.judge_loop(since_ns, now_ns);
                }
            }
            News::Exited(code) => (state.stage, state.has_started, state.failing) = (Stage::Exited(code), true, None),
            _ => {}
        }
    }

    /// A fault has ended all of a member's processes. A service that is held, or has done its job, is not started by one.
    pub(in super::super) fn note_outage(&mut self, member: u16, starts: bool, now_ns: u64) {
        let Some(state) = self.services.states.get_mut(usize::from(member)) else { return };
        let spec = &self.plan.episode.members[usize::from(member)];
        let is_done = state.stage == Stage::Exited(0) && spec.service.is_some() && !spec.verdict;
        if state.stage != Stage::Held && !is_done {
            (state.stage, state.is_healthy) =
                (if starts { Stage::Running { since_ns: now_ns } } else { Stage::Stopped }, None);
        }
        self.services.tests.note_loss_of(member);
    }

    pub(in super::super) fn is_held(&self, member: u16) -> bool {
        self.services.states.get(usize::from(member)).is_some_and(|state| !state.is_running())
    }

    pub(super) fn first_unstarted(&self) -> Option<u16> {
        self.services.states.iter().position(|state| state.stage == Stage::Held).map(|index| index as u16)
    }

    pub(super) fn start_services(&mut self, now_ns: u64) {
        let plan = self.plan.clone();
        for (member, spec) in (0..).zip(&plan.episode.members) {
            let state = &mut self.services.states[usize::from(member)];
            state.failing = state.failing.filter(|_| now_ns < state.recovery_ns());
            let is_due = if state.stage == Stage::Held {
                self.has_dependencies_ready(spec)
            } else {
                Ok(state.restart_ns() <= now_ns)
            };
            match is_due {
                Err((other, why)) => {
                    self.fail_everywhere(other, now_ns, format!("{why}, so {} never started", spec.name))
                }
                Ok(true) if self.is_powered(member, now_ns) => {
                    self.services.states[usize::from(member)].stage = Stage::Running { since_ns: now_ns };
                    self.order(member, now_ns, &ToGuest::Start);
                    if let Some(slot) = self.slot_of(member) {
                        (self.members[slot].record.exit_code, self.members[slot].is_crashed) = (None, false);
                        self.add_event(now_ns, EventKind::Service, Some(member), format!("{} started", spec.name));
                    }
                }
                Ok(_) => {}
            }
        }
    }

    fn has_dependencies_ready(&self, member: &Member) -> Result<bool, (u16, String)> {
        member.dependencies().try_fold(true, |so_far, (name, readiness)| {
            let other = self.plan.episode.member_index(name).expect("the episode is valid");
            let is_ready = self.services.states[usize::from(other)].is_ready(*readiness);
            Ok(is_ready.map_err(|why| (other, format!("{name} {why}")))? && so_far)
        })
    }

    /// Every part finds this failure at the same stop, so none has to be told.
    pub(super) fn fail_everywhere(&mut self, member: u16, at_ns: u64, reason: String) {
        let failure = Failure { at_ns, member, reason, cause: Cause::Exited };
        self.findings.failed(&failure);
        self.fail(failure);
    }
}
