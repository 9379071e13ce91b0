//! A member's steps. Once one has succeeded, its machine stands idle for a moment, and then makes way for the next.
//!
//! A stage is kept in that moment, so it holds nothing of what comes later.

use super::{World, life::Event, members::MOST_SKEW_NS};
use lockstep_device::NEVER;
use lockstep_episode::Member;

/// From the end of a step to its stage, and from there to the next boot. No boot is too recent for a stage by then.
const GAP_NS: u64 = 2 * MOST_SKEW_NS;

impl World {
    /// What one of this shard's members is made of now.
    pub fn machine(&self, slot: usize) -> &Member {
        self.spec(slot).machine(self.steps_done(slot))
    }

    pub fn steps_done(&self, slot: usize) -> usize {
        self.life(self.members[slot].record.index).steps_done()
    }

    pub(super) fn is_in_step(&self, member: u16) -> bool {
        self.life(member).steps_done() < self.plan.episode.members[usize::from(member)].steps.len()
    }

    /// Where a member has stages, only its own command knows that all its steps are done.
    pub(super) fn may_complete_setup(&self, slot: usize) -> bool {
        let member = self.members[slot].record.index;
        let is_last = |staged| staged == usize::from(member) && !self.is_in_step(member);
        self.setup_ns().is_none() && self.plan.episode.staged_member().is_none_or(is_last)
    }

    /// The time of the stage that has so many steps behind it, from the end of the last of those until the next boot.
    pub fn stage_ns(&self, steps: u16) -> Option<u64> {
        let life = &self.lives[self.plan.episode.staged_member()?];
        Some(life.step_ended_ns()? + GAP_NS).filter(|_| life.steps_done() + 1 == usize::from(steps))
    }

    fn next_machines_ns(&self) -> impl Iterator<Item = (u16, u64)> {
        (0..).zip(&self.lives).filter_map(|(member, life)| Some((member, life.step_ended_ns()? + 2 * GAP_NS)))
    }

    pub(super) fn next_machine_ns(&self) -> u64 {
        self.next_machines_ns().map(|(_, at_ns)| at_ns).fold(NEVER, u64::min)
    }

    /// Switches off the machines whose time is up, and gives this shard's slots among them. Each then needs a new guest.
    pub fn end_due_machines(&mut self, now_ns: u64) -> Vec<usize> {
        let due = Vec::from_iter(self.next_machines_ns().filter(|(_, at_ns)| *at_ns <= now_ns));
        due.iter().for_each(|(member, _)| drop(self.upset(*member, Event::NextMachine, now_ns)));
        let slots = Vec::from_iter(due.iter().filter_map(|(member, _)| self.slot_of(*member)));
        slots.iter().for_each(|slot| self.members[*slot].halt(now_ns));
        slots
    }

    /// Forgets what was known of a member's last kernel.
    pub fn clear_machine(&mut self, slot: usize) {
        let member = &mut self.members[slot];
        (member.inbox, member.activity, member.record.turns) = Default::default();
        (member.coverage, member.is_blank) = (Default::default(), true);
    }
}
