//! Going on from a paused run as another episode, which has had the same past.

use super::{MAX_EVENTS, Member, Plan, World, control::Control, members::MOST_SKEW_NS};
use lockstep_episode::Episode;
use lockstep_record::{Event, EventKind};
use std::sync::Arc;

impl World {
    /// The slots of the members that are no part of the past at `now_ns`.
    ///
    /// A replay has none, since its continuations have the same members.
    pub fn late_slots(&self, now_ns: u64) -> Vec<usize> {
        let start_ns = |slot: usize| self.plan.episode.members[usize::from(self.members[slot].record.index)].start_ns;
        (0..self.members.len()).filter(|slot| start_ns(*slot) >= now_ns && self.plan.episode.follow.is_none()).collect()
    }

    /// Why an episode with the same prefix might have had another past, or must not have this one.
    pub fn why_no_continuation(&self, episode: &Episode, now_ns: u64) -> Option<&'static str> {
        let is_reached = |slot: &usize| {
            let Member { record, last_arrival_ns, .. } = &self.members[*slot];
            *last_arrival_ns >= now_ns || self.events.iter().any(|event| event.member == Some(record.index))
        };
        let is_late_boot = |event: &Event| event.kind == EventKind::Boot && event.at_ns + 2 * MOST_SKEW_NS > now_ns;
        let has_asked = episode.fork_at_ns.is_some() || episode.follow.is_some();
        if self.plan.is_spread()
            || self.lineage.has_callers_fault(&self.plan.episode)
            || self.events.len() >= MAX_EVENTS
        {
            Some("it is spread, or has had a client's fault, or more faults than its record holds")
        } else if episode.follow.is_some() && !self.lineage.leads_to(episode) {
            Some("it has been forked otherwise than the run that is to be followed")
        } else if self.late_slots(now_ns).iter().any(is_reached) {
            Some("a fault or a packet has reached a member that starts later")
        } else if self.plan.episode.follow.is_none() && self.events.iter().any(is_late_boot) {
            Some("a boot just before the fork depends on when the next member starts")
        } else if !has_asked && self.events.iter().any(|event| event.kind == EventKind::Fault) {
            Some("a guest has asked for a fault, which only a `fork_at` lets episodes share")
        } else if episode.after_setup && !self.awaits_setup() {
            Some("set-up is complete, so its faults have begun to count")
        } else if self.awaits_restart() {
            Some("a verdict member is down, and only later faults decide whether that ends it")
        } else {
            None
        }
    }

    /// A paused copy that nothing in a guest can tell from this. It keeps its seed and date, and takes all else from `episode`.
    pub fn continuation(self, episode: &Episode, own_seed: Option<u64>, steered: bool, now_ns: u64) -> Self {
        let Episode { seed, date_ns, .. } = self.plan.episode;
        let episode = Episode { seed, date_ns, ..episode.clone() };
        let mut copy = Self { control: Control::of_copy(), is_branch: false, ..self };
        for slot in copy.late_slots(now_ns) {
            let index = copy.members[slot].record.index;
            copy.members[slot] = Member::new(index, &episode.members[usize::from(index)]);
            copy.lives[usize::from(index)].go_on_as(&episode.members[usize::from(index)]);
        }
        copy.lineage.go_on_as(&episode);
        copy.services.begin_continuation();
        copy.faults = episode.faults.iter().filter(|it| !episode.after_setup && it.at_ns > now_ns).cloned().collect();
        let episode_bytes = super::footprint::episode_bytes(&episode);
        copy.plan = Arc::new(Plan { episode, episode_bytes, own_seed, steered, ..Plan::clone(&copy.plan) });
        if steered {
            copy.take_own_seed(now_ns);
        }
        copy
    }
}
