//! What Compose and a test composer would do: start services in order, restart them, wait for set-up, and run test templates.
//!
//! Members' [`News`] reaches all shards at one stop, so each shard keeps the same state here, and tells only its own members.

mod boot;
mod crash_loop;
mod dates;
mod links;
mod names;
mod quiet;
mod recovery;
mod setup;
mod starting;
mod stopping;
mod templates;
mod trial;

use super::{
    Power, StopReason, World,
    life::{Author, Event},
};
use lockstep_device::{NEVER, ToGuest, service::News};
use lockstep_episode::{Episode, Mount};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Services {
    /// Of every member. It is empty in an episode that needs none of this.
    states: Vec<starting::State>,
    /// Each shared volume's name and members. Its position is its number.
    volumes: Vec<(String, Vec<u16>)>,
    /// Of those that were followed to find mounts.
    changed_links: BTreeSet<String>,
    setup: setup::Setup,
    tests: templates::Tests,
    quiet: quiet::Quiet,
    dates: dates::Dates,
    trial: Option<trial::Trial>,
    /// When a fault last began or ended.
    last_fault_ns: u64,
    /// Every command had ended before the `duration` was over.
    pub has_ended_early: bool,
}

impl Services {
    pub fn new(episode: &Episode) -> Self {
        if !episode.tracks_setup() {
            return Self::default();
        }
        let names = episode.members.iter().flat_map(|member| member.mounts()).flat_map(|mount| &mount.volume);
        let volumes = BTreeSet::from_iter(names).into_iter().map(|name| (name.clone(), episode.sharers(name)));
        Self {
            states: vec![starting::State::default(); episode.members.len()],
            volumes: volumes.filter(|(_, members)| !members.is_empty()).collect(),
            ..Self::default()
        }
    }

    pub fn begin_continuation(&mut self) {
        self.setup.begin_continuation();
    }

    pub fn are_used(&self) -> bool {
        !self.states.is_empty()
    }

    pub fn shares(&self, mount: &Mount) -> bool {
        self.volumes.iter().any(|(name, _)| Some(name) == mount.volume.as_ref())
    }

    pub fn are_possible(&self, episode: &Episode, now_ns: u64) -> bool {
        let new = Self::new(episode);
        (self.states.len(), &self.volumes) == (new.states.len(), &new.volumes)
            && self.setup.is_possible(now_ns)
            && self.trial.as_ref().is_none_or(|trial| self.are_used() && trial.is_possible())
            && self.tests.are_possible(self.states.len())
    }
}

impl World {
    pub(super) fn next_service_tick_ns(&self) -> u64 {
        let Services { states, setup, tests, .. } = &self.services;
        let due_ns = states.iter().zip(&self.lives).map(|(state, life)| state.due_ns(life));
        due_ns.chain([setup.due_ns(), tests.due_ns()]).fold(NEVER, u64::min)
    }

    /// What the cluster must stop for, now that one of this shard's members has this to tell.
    pub fn spread_news(&mut self, slot: usize, at_ns: u64, news: News) -> Vec<StopReason> {
        if let News::Doubt(doubt, holds) = news {
            self.hear_doubt(slot, doubt, holds, at_ns);
            return Vec::new();
        } else if !self.services.are_used()
            && !self.is_in_step(self.members[slot].record.index)
            && !matches!(news, News::Exited { .. } | News::Resumed(_) | News::Cut { .. })
            && !matches!(news, News::ErrandEnded { .. } | News::Role { .. })
        {
            return Vec::new();
        }
        let (member, failure) = (self.members[slot].record.index, self.judge_test(slot, at_ns, &news));
        failure.into_iter().chain([StopReason::News { member, restarts: self.life(member).restarts(), news }]).collect()
    }

    /// A fault may have started the member again since it spoke.
    pub(super) fn hear_news(&mut self, member: u16, restarts: u32, news: &News, now_ns: u64) {
        let is_fresh = restarts == self.life(member).restarts();
        match *news {
            News::Exited { code: 0, .. } if is_fresh && self.is_in_step(member) => {
                self.step(member, Event::StepEnded, now_ns);
            }
            News::Exited { code, by_fault } if is_fresh => {
                let restart_ns = self.note_exit(member, code, by_fault, now_ns);
                self.step(member, Event::Exited { code, by_fault, restart_ns }, now_ns);
            }
            News::Resumed(ref process) => {
                self.step(
                    member,
                    Event::Resumed { process, at_ns: now_ns.saturating_sub(self.switch.reach_ns()) },
                    now_ns,
                );
            }
            News::Cut { ends, ref tail } => {
                for other in (0..self.lives.len() as u16).filter(|other| *other != member) {
                    self.order(other, now_ns, &ToGuest::Cut { ends, tail });
                }
            }
            News::ErrandEnded { id, code, ref output } => self.hear_errand(member, id, code, output),
            News::Role { ref role, has_it } => self.hear_role(member, restarts, role, has_it),
            _ if !self.services.are_used() => {}
            News::LinkChanged(ref link) => self.note_changed_link(member, link),
            News::SetupComplete => self.complete_setup(now_ns),
            News::Quiet(lasting_ns) => self.services.quiet.extend_to(now_ns.saturating_add(lasting_ns)),
            News::Tests(ref names) => self.services.tests.add(member, names),
            News::TestEnded { id, code } => {
                let is_by_draw = self.life(member).signaller() == Author::Draw;
                self.services.tests.note_end(id, code.is_some(), is_by_draw);
            }
            News::Listed => self.services.tests.note_listed(member, now_ns),
            _ if is_fresh => self.note_progress(member, news, now_ns),
            _ => {}
        }
    }

    /// Does whatever has come due. Calling it at further stops changes nothing.
    pub fn tend_services(&mut self, now_ns: u64) {
        self.stop_services(now_ns);
        if self.services.are_used() && !self.control.is_stopped_for_fork() {
            self.start_services(now_ns);
            self.await_setup(now_ns);
            self.run_tests(now_ns);
            self.begin_trial_if_due();
        }
    }

    pub(super) fn relay(&mut self, from: u16, volume: u32, bytes: &[u8], now_ns: u64) {
        let sharers = self.services.volumes.get(volume as usize).map(|(_, members)| members);
        let Some(sharers) = sharers.filter(|sharers| sharers.contains(&from)) else { return };
        for member in self.members.iter_mut().filter(|member| sharers.contains(&member.record.index)) {
            let from = Some(from).filter(|from| *from != member.record.index);
            member.inbox.push(now_ns, &ToGuest::Relayed { volume, from, bytes });
        }
    }

    /// Tells a member, if it is this shard's and is on.
    pub(super) fn order(&mut self, member: u16, at_ns: u64, message: &ToGuest) {
        if let Some(slot) = self.slot_of(member).filter(|slot| self.members[*slot].power == Power::On) {
            self.members[slot].inbox.push(at_ns, message);
        }
    }
}
