//! Start conditions and restart policies.

use super::{
    super::{
        life::{Command, Event, Life},
        verdict::Failure,
    },
    World,
    recovery::Errors,
};
use lockstep_device::{NEVER, ToGuest, service::News};
use lockstep_episode::{Readiness, Restart};
use lockstep_record::{Cause, EventKind};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Docker's: the wait before a restart doubles from the least to the most, and begins anew after a run of some length.
const BACKOFF_NS: [u64; 2] = [100_000_000, 60_000_000_000];
const SOUND_RUN_NS: u64 = 10_000_000_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    /// Its kernel has said so.
    has_started: bool,
    /// Only its own shard knows its image, which may have a health check.
    is_checked: bool,
    /// Until its checks have decided, there is none.
    is_healthy: Option<bool>,
    restarts: u32,
    backoff_ns: u64,
    pub errors: Errors,
    /// The services that it waits for no longer.
    met: BTreeSet<String>,
}

impl Default for State {
    fn default() -> Self {
        Self {
            has_started: false,
            is_checked: true,
            is_healthy: None,
            restarts: 0,
            backoff_ns: 0,
            errors: Errors::default(),
            met: BTreeSet::new(),
        }
    }
}

impl State {
    pub fn has_started(&self) -> bool {
        self.has_started
    }

    /// When it is started again, or has recovered.
    pub fn due_ns(&self, life: &Life) -> u64 {
        match life.command() {
            Command::Running { .. } => self.errors.due_ns(life),
            Command::Restarting { at_ns } if life.shutdown().is_none() => at_ns,
            _ => NEVER,
        }
    }

    /// Whether those that wait for this may start, or else why they never will.
    fn is_ready(&self, life: &Life, readiness: Readiness) -> Result<bool, String> {
        match (readiness, life.command()) {
            (Readiness::Started, _) => Ok(self.has_started),
            (Readiness::Completed, Command::Exited { code: 0, .. }) => Ok(true),
            (_, Command::Exited { code, .. }) => Err(format!("exited with {code}")),
            (Readiness::Completed, _) => Ok(false),
            _ if !self.is_checked => Err("has no health check".to_owned()),
            _ if self.is_healthy == Some(false) => Err("is unhealthy".to_owned()),
            _ => Ok(self.is_healthy.is_some()),
        }
    }
}

impl World {
    pub(in super::super) fn will_restart(&self, member: u16, code: i32) -> bool {
        match self.plan.episode.members[usize::from(member)].restart_policy() {
            Restart::No => false,
            Restart::Always => true,
            Restart::OnFailure(most) => code != 0 && self.services.states[usize::from(member)].restarts < most,
        }
    }

    pub(super) fn note_progress(&mut self, member: u16, news: &News, now_ns: u64) {
        if !self.life(member).is_running() && *news != News::CannotMount {
            return;
        }
        let (state, name) = (&mut self.services.states[usize::from(member)], &self.plan.names[usize::from(member)]);
        match *news {
            News::Started { is_checked } => (state.has_started, state.is_checked) = (true, is_checked),
            News::HookFailed(code) => {
                self.fail_everywhere(member, now_ns, format!("a post_start hook of {name} exited with {code}"))
            }
            News::CannotMount => {
                self.fail_everywhere(member, now_ns, format!("{name} cannot mount its volumes, so it never started"))
            }
            News::Healthy(is_healthy) => {
                state.is_healthy = Some(is_healthy);
                let text = format!("{name} is {}", if is_healthy { "healthy" } else { "unhealthy" });
                if self.slot_of(member).is_some() {
                    self.add_event(now_ns, EventKind::Service, Some(member), text);
                }
            }
            _ => {}
        }
    }

    /// Takes in the end of a member's command, and says when its policy starts that again.
    pub(super) fn note_exit(&mut self, member: u16, code: i32, by_fault: bool, now_ns: u64) -> Option<u64> {
        let Command::Running { since_ns } = self.life(member).command() else { return None };
        let (restarts, may_crash) =
            (self.will_restart(member, code), self.plan.episode.members[usize::from(member)].may_crash);
        let state = self.services.states.get_mut(usize::from(member))?;
        state.errors.note_time(&self.lives[usize::from(member)], now_ns);
        if code == 0 && !by_fault {
            state.errors.note_success();
        }
        if !restarts {
            state.has_started = true;
            return None;
        }
        let doubled_ns =
            if now_ns.saturating_sub(since_ns) < SOUND_RUN_NS { state.backoff_ns.saturating_mul(2) } else { 0 };
        let backoff_ns = doubled_ns.clamp(BACKOFF_NS[0], BACKOFF_NS[1]);
        (state.backoff_ns, state.is_healthy, state.restarts) = (backoff_ns, None, state.restarts.saturating_add(1));
        if code != 0 && !may_crash && !by_fault {
            self.note_error(member, code, [since_ns, now_ns]);
        }
        Some(now_ns + backoff_ns)
    }

    /// A fault or a power-off has ended all of a member's processes. As in Docker, only a policy's own restarts add up.
    pub(in super::super) fn note_outage(&mut self, member: u16) {
        if let Some(state) = self.services.states.get_mut(usize::from(member)) {
            state.has_started |= state.restarts > 0;
            (state.is_healthy, state.restarts, state.backoff_ns) = (None, 0, 0);
        }
        self.services.tests.note_loss_of(member);
    }

    /// Whether a member's command has run. Where kernels tell of that, its hooks must have run too, or it must have ended.
    pub(in super::super) fn has_started(&self, member: u16, now_ns: u64) -> bool {
        let is_confirmed = |state: &State| state.has_started || state.restarts > 0;
        self.life(member).has_launched(now_ns) && self.services.states.get(usize::from(member)).is_none_or(is_confirmed)
    }

    /// The first that may yet start, unless a fault holds it.
    pub(super) fn first_unstarted(&self) -> Option<u16> {
        let mut members = 0..self.services.states.len() as u16;
        members.find(|member| !self.has_started(*member, NEVER) && !self.life(*member).is_down())
    }

    pub(super) fn start_services(&mut self, now_ns: u64) {
        let plan = self.plan.clone();
        for (member, spec) in (0..).zip(&plan.episode.members) {
            let (life, state) = (&self.lives[usize::from(member)], &mut self.services.states[usize::from(member)]);
            let is_due = match life.command() {
                Command::Held => self.await_dependencies(member),
                Command::Running { .. } => {
                    state.errors.note_time(life, now_ns);
                    continue;
                }
                _ => Ok(state.due_ns(life) <= now_ns),
            };
            match is_due {
                Err((other, why)) => {
                    self.fail_everywhere(other, now_ns, format!("{why}, so {} never started", spec.name))
                }
                Ok(true) if self.life(member).is_powered(now_ns) && self.life(member).shutdown().is_none() => {
                    self.step(member, Event::Start, now_ns);
                    self.order(member, now_ns, &ToGuest::Start);
                    if let Some(slot) = self.slot_of(member) {
                        self.members[slot].record.exit_code = None;
                        self.add_event(now_ns, EventKind::Service, Some(member), format!("{} started", spec.name));
                    }
                }
                Ok(_) => {}
            }
        }
    }

    /// As Compose does, it watches each service only until all of that one's members are ready.
    fn await_dependencies(&mut self, member: u16) -> Result<bool, (u16, String)> {
        let (episode, states) = (&self.plan.episode, &self.services.states);
        let (spec, met) = (&episode.members[usize::from(member)], &states[usize::from(member)].met);
        let mut services = BTreeMap::new();
        for (name, readiness) in spec.dependencies() {
            let other = episode.member_index(name).expect("the episode is valid");
            let table = &episode.members[usize::from(other)].table;
            let is_ready = match states[usize::from(other)].is_ready(self.life(other), *readiness) {
                _ if met.contains(table) => continue,
                Err(_) if spec.service.as_ref().is_some_and(|it| it.optional_dependencies.contains(name)) => true,
                is_ready => is_ready.map_err(|why| (other, format!("{name} {why}")))?,
            };
            *services.entry(table).or_insert(true) &= is_ready;
        }
        let ready = services.extract_if(.., |_, is_ready| *is_ready).map(|(table, _)| table.clone());
        self.services.states[usize::from(member)].met.extend(ready);
        Ok(services.is_empty())
    }

    /// Every shard finds this failure at the same stop, so none has to be told.
    pub(super) fn fail_everywhere(&mut self, member: u16, at_ns: u64, reason: String) {
        let failure = Failure { at_ns, member, reason, cause: Cause::Exited };
        self.hear_failure(&failure);
        self.fail(failure);
    }
}
