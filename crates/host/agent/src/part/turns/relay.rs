//! Letting members hand the turn on among themselves, and checking each hop when it comes back.

use crate::part::{Flow, PartRunner, world::Ending};
use lockstep_device::{
    Grant, Yield,
    relay::{Note, SEATS},
};

impl PartRunner {
    /// A member's place in the relay, if this part has one.
    pub(crate) fn relay_index(&self, slot: usize) -> Option<u16> {
        (2..=SEATS).contains(&self.world.members.len()).then_some(slot as u16)
    }

    /// Sets the relay's route, and returns whether the turn may be handed on. `limit_ns` is the barrier's own.
    pub(crate) fn open_relay(&self, slot: usize, grant: &Grant, limit_ns: u64) -> bool {
        let first = &self.world.members[slot];
        // Each hop inherits these terms, so they must be those of a burst in jump mode.
        if grant.grace_ns == 0
            || grant.slack_ns > 0
            || self.slots[slot].guest.relay_index.is_none()
            || !first.inbox.is_last_batch()
        {
            return false;
        }
        let mut until_ns = self.barrier.grant(self.world.own_deadline_ns()).loan_until_ns;
        for (other, member) in self.world.members.iter().enumerate().filter(|(other, _)| *other != slot) {
            if member.has_work() {
                return false;
            }
            // A copy must first be told that it is one.
            if member.forked || self.slots[other].guest.relay_index.is_none() {
                until_ns = until_ns.min(member.timers_ns()[0]);
            }
        }
        let opens = until_ns > grant.start_ns;
        for route in [&self.turns.route, &self.page.relay.course].into_iter().filter(|_| opens) {
            route.set(
                until_ns,
                limit_ns,
                grant.lease_ns,
                self.world.members.iter().map(|member| member.timers_ns()[0]),
            );
        }
        opens
    }

    /// If the member handed this turn on, its account of the turn, and the next member's slot and terms.
    ///
    /// Otherwise it has given the turn back. Either way it has taken no turn but those that the agent knows of.
    pub(crate) fn follow_hop(&mut self, slot: usize, grant: &Grant) -> Flow<Option<(Yield, usize, Grant)>> {
        let end = match self.next_note(slot)? {
            None => return Ok(None),
            Some(Note::HandedOn(end)) => end,
            Some(Note::Took(_)) => return Err(self.misled(slot)),
        };
        let next = self.turns.route.next(grant, &end).and_then(|next| Some((usize::from(next.seat?), next)));
        let (to, next) = next.ok_or_else(|| self.misled(slot))?;
        if self.next_note(to)? != Some(Note::Took(next)) {
            return Err(self.misled(to));
        }
        Ok(Some((end, to, next)))
    }

    fn next_note(&mut self, slot: usize) -> Flow<Option<Note>> {
        let member = &mut self.world.members[slot];
        self.slots[slot].guest.next_note().map_err(|why| member.lost(why))
    }

    /// Any member can write the relay's page, so this blames none.
    fn misled(&self, slot: usize) -> Ending {
        let name = &self.world.members[slot].record.name;
        Ending::failure(format_args!("a member broke the terms of the relay, at {name}'s turn"))
    }
}

#[cfg(test)]
mod tests {
    use crate::part::turns::schedule::{Demand, choose};
    use lockstep_device::{Grant, Yield, relay::Course};
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn a_hop_goes_where_the_agent_would_have_sent_the_turn_and_on_no_looser_terms(
            timers_ns in proptest::collection::vec(0..400_000u64, 2..8),
            now_ns in 0..100_000u64,
            until_ns in 0..500_000u64,
            limit_ns in 0..500_000u64,
            idle in proptest::bool::weighted(0.9),
        ) {
            let demands = timers_ns.iter().map(|&due_ns| Demand { due_ns, ..Demand::NONE });
            let due_ns = *timers_ns.iter().min().unwrap();
            let turn = choose(demands, due_ns.max(now_ns), until_ns, true).unwrap();
            let course = Course::default();
            course.set(until_ns, limit_ns, 1, timers_ns.iter().copied());
            let grant = Grant { seat: Some(0), relays: true, packet_lag_ns: turn.packet_lag_ns, ..Grant::default() };
            let hop = course.next(&grant, &Yield { now_ns, idle, deadline_ns: timers_ns[0], ..Yield::default() });

            assert_eq!(hop.is_some(), idle && turn.slot != 0 && due_ns < until_ns && due_ns.max(now_ns) < limit_ns);
            if let Some(hop) = hop {
                assert_eq!((hop.seat, hop.start_ns), (Some(turn.slot as u16), now_ns));
                assert!(hop.limit_ns <= turn.limit_ns.min(limit_ns));
                // A loan that ends at the member's own timer lends nothing.
                assert!(hop.loan_until_ns <= turn.lend_until_ns.max(due_ns));
            }
        }
    }
}
