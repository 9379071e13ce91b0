//! Whether a world from a snapshot keeps the rules that the agent's own code keeps, and relies on.
//!
//! One that passes may still be a lie, as a guest's words may be. But it cannot make the agent panic, wait for ever or
//! write outside the shard's folder.

use super::{MAX_EVENTS, Member, Power, World};
use lockstep_episode::{
    Fault,
    limits::{MAX_DATE_NS, MAX_DURATION_NS},
};
use lockstep_record::are_countable;

pub(super) fn are_valid<'a>(faults: impl IntoIterator<Item = &'a Fault>, members: usize) -> bool {
    faults.into_iter().all(|fault| fault.at_ns <= MAX_DURATION_NS && fault.validate(members).is_ok())
}

impl World {
    /// Its plan must be valid. The error names what is wrong.
    pub fn check_possible(&self, now_ns: u64) -> Result<(), &'static str> {
        let Self {
            plan,
            members,
            switch,
            control,
            events,
            faults,
            in_force,
            void,
            lives,
            ledger,
            findings,
            lineage,
            services,
            branch: _,
            is_branch: _,
            assertions: _,
            histories,
            aiming,
            relaying: _,
            moves: _,
        } = self;
        let (count, here) =
            (plan.names.len(), (0..).zip(&plan.names).filter(|(index, _)| self.slot_of(*index).is_some()));
        if !here.eq(members.iter().map(|member| (member.record.index, &member.record.name))) {
            return Err("members");
        }
        let is_member = |index: Option<u16>| index.is_none_or(|index| usize::from(index) < count);
        let checks = [
            ("clock", now_ns <= plan.episode.limit_ns && plan.epoch_ns <= MAX_DATE_NS),
            ("members", (0..members.len()).all(|slot| self.is_possible_member(slot, now_ns))),
            ("links", switch.is_possible(&plan.episode)),
            ("requests", control.is_possible(count)),
            ("events", events.len() <= MAX_EVENTS && events.iter().all(|event| is_member(event.member))),
            ("faults", are_valid(faults, count) && in_force.is_possible(count) && ledger.is_possible(count)),
            ("faults", void.iter().all(|void| void.action.validate(count).is_ok())),
            ("members", lives.len() == count && (0..).zip(lives).all(|(index, life)| life.is_possible(index, count))),
            ("steps", lives.iter().zip(&plan.episode.members).all(|(life, it)| life.has_possible_steps(it, now_ns))),
            ("findings", findings.are_possible(count)),
            ("services", services.are_possible(&plan.episode, now_ns)),
            ("histories", histories.are_possible(count)),
            ("faults", aiming.is_possible(count)),
            ("forks", lineage.is_possible(count)),
        ];
        checks.into_iter().try_for_each(|(what, holds)| holds.then_some(()).ok_or(what))
    }

    fn is_possible_member(&self, slot: usize, now_ns: u64) -> bool {
        let member @ Member { record, power, inbox, activity, .. } = &self.members[slot];
        let start_ns = self.spec(slot).start_ns;
        (!matches!(power, Power::Waiting { .. }) || *power == Power::Waiting { start_ns })
            && member.date.is_none_or(|date| date.since_ns <= now_ns && date.drift > -1 << lockstep_device::DRIFT_SHIFT)
            && member.last_arrival_ns <= now_ns.saturating_add(self.switch.reach_ns())
            && activity.now_ns <= now_ns
            && are_countable(record.unsupported.values().chain([&record.busy_ns, &record.packets_sent]))
            && inbox.is_possible()
            && member.assertion_lines.are_possible()
    }
}
