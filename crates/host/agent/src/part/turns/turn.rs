//! Giving turns, and switching their packets.

use super::schedule::{self, Progress};
use crate::{
    guest::garbled,
    part::{Flow, PartRunner, world::Home},
};
use lockstep_barrier::{Packet, Position};
use lockstep_device::{Grant, ToGuest, Yield, encode, relay};
use lockstep_episode::Warp;
use std::mem;

#[derive(Default)]
pub(crate) struct Turns {
    /// Where the last warp ended.
    pub warped_to_ns: u64,
    progress: Progress,
    /// Mailbox contents, kept so that no turn allocates.
    inbox: Vec<u8>,
    pub outbox: Vec<u8>,
    /// The relay's route, out of the guests' reach.
    pub route: relay::Course,
    /// The slots that have run since the agent last gave a turn.
    ran: Vec<usize>,
}

impl PartRunner {
    /// Gives a turn to the member that needs it most, and returns whether there was one.
    pub(crate) fn give_turn(&mut self, real_ns: u64) -> Flow<bool> {
        let (now_ns, floor_ns) = (self.barrier.now_ns(), self.turns.warped_to_ns);
        let demands = self.world.members.iter().map(|member| member.demand(floor_ns));
        // Holding the clock would make it fall behind real time.
        let may_hold = self.world.plan.episode.warp != Warp::Off;
        let Some(turn) = schedule::choose(demands, now_ns, self.world.own_deadline_ns(), may_hold) else {
            return Ok(false);
        };
        let mut grant = self.barrier.grant(turn.lend_until_ns);
        let barrier_limit_ns = grant.limit_ns;
        grant.limit_ns = grant.limit_ns.min(turn.limit_ns);
        if self.world.members[turn.slot].activity.booting {
            match schedule::own_limit_ns(
                grant.limit_ns.min(now_ns + grant.lease_ns),
                self.world.members[turn.slot].record.index,
            ) {
                own_ns if own_ns > now_ns => grant.limit_ns = own_ns,
                // The last nanoseconds before a shared limit pass with no program running.
                _ => grant.start_ns = grant.limit_ns,
            }
        }
        (grant.grace_ns, grant.packet_lag_ns) = (turn.grace_ns, turn.packet_lag_ns);
        grant.seat = self.relay_index(turn.slot);
        grant.relays = self.open_relay(turn.slot, &grant, barrier_limit_ns);

        let (mut slot, mut ran_ns) = (turn.slot, 0_u64);
        let member = &mut self.world.members[slot];
        member.record.warps += u64::from(member.activity.deadlines_ns[0] == floor_ns + 1);
        self.hand_over(slot, &grant)?;
        self.crash_point("resume");
        let end = loop {
            let (end, next) = match self.follow_hop(slot, &grant)? {
                Some((end, to, next)) => (end, Some((to, next))),
                None => (self.take_back(slot, &grant)?, None),
            };
            self.account(slot, &grant, &end)?;
            ran_ns = ran_ns.saturating_add(end.host_yielded_ns.saturating_sub(end.host_woke_ns));
            let Some(next) = next else { break end };
            (slot, grant) = next;
        };
        self.hear(slot, grant.start_ns, end.now_ns, true)?;
        let took_ns = self.note_waiting(real_ns, ran_ns);
        while let Some(slot) = self.turns.ran.pop() {
            self.after_turn(slot, took_ns)?;
        }
        Ok(true)
    }

    /// Checks a turn against its grant, and adds it to the record.
    fn account(&mut self, slot: usize, grant: &Grant, end: &Yield) -> Flow {
        let member = &mut self.world.members[slot];
        self.slots[slot].guest.ended(grant, end);
        member.activity.ended_turn(end);
        let read_slot = |nth| self.page.warps.read(grant.first_slot as usize + nth);
        self.barrier.end_turn(grant, end, read_slot).map_err(|lie| member.lost(lie))?;
        if self.turns.progress.is_stalled(end.now_ns) {
            return Err(member.lost("its kernel keeps the clock from moving"));
        }

        let busy_ns = (end.now_ns - grant.start_ns).saturating_sub(end.idle_ns.max(end.offset_ns - grant.offset_ns));
        let record = &mut member.record;
        record.turns += 1;
        record.busy_ns += busy_ns;
        record.warps += u64::from(end.warps);
        record.offset_ns = end.offset_ns;
        self.record.timeline.add_busy(record.index.into(), end.now_ns, busy_ns);
        if !self.turns.ran.contains(&slot) {
            self.turns.ran.push(slot);
        }
        Ok(())
    }

    /// A turn outside the barrier's time, in which the kernel handles its inbox and no program runs.
    pub(crate) fn still_turn(&mut self, slot: usize) -> Flow {
        let Position { now_ns, seq, offset_ns } = self.barrier.position();
        let grant = Grant { start_ns: now_ns, next_seq: seq + 1, offset_ns, ..self.barrier.grant(0) };
        let grant = Grant { limit_ns: now_ns, seat: self.relay_index(slot), ..grant };
        self.hand_over(slot, &grant)?;
        // The grant allows no hop, so this only finds a turn that the agent never gave.
        self.follow_hop(slot, &grant)?;
        let end = self.take_back(slot, &grant)?;
        self.slots[slot].guest.ended(&grant, &end);
        self.world.members[slot].activity.ended_turn(&end);
        if (end.now_ns, end.warps, end.offset_ns) != (now_ns, 0, offset_ns) {
            return Err(self.world.members[slot].lost("its clock moved while the cluster stood still"));
        }
        self.world.members[slot].record.offset_ns = offset_ns;
        self.hear(slot, now_ns, now_ns, false)
    }

    fn hand_over(&mut self, slot: usize, grant: &Grant) -> Flow {
        let inbox = &mut self.turns.inbox;
        inbox.clear();
        if mem::take(&mut self.world.members[slot].forked) {
            encode(&ToGuest::Forked, inbox);
        }
        self.world.members[slot].inbox.take(inbox);
        self.slots[slot].guest.offer(grant, inbox);
        // In a relay, the turn can be lost with any member.
        let (member, interruption) = (&self.world.members[slot], || self.first_death().or_else(|| self.removal()));
        let ran = self.slots[slot].guest.run(grant, &self.page.relay, || interruption().is_some());
        ran.map_err(|why| interruption().unwrap_or_else(|| member.lost(why)))
    }

    fn take_back(&mut self, slot: usize, grant: &Grant) -> Flow<Yield> {
        let member = &mut self.world.members[slot];
        let end = self.slots[slot].guest.take_back(&mut self.turns.outbox).map_err(|why| member.lost(why))?;
        // A kernel that has panicked cannot account for its turn, and its last words say more than that would.
        if end.processes == 0 {
            self.hear(slot, grant.start_ns, grant.start_ns, false)?;
            return Err(self.world.members[slot].lost(garbled()));
        }
        Ok(end)
    }

    /// Puts a packet on its link. While the cluster stands still, even a link with no delay holds it.
    pub(crate) fn transmit(&mut self, from: u16, to: u16, sent_ns: u64, bytes: &[u8], may_send: bool) {
        match self.world.switch.delay_ns(from, to) {
            None => {}
            // Held packets that are due must not be overtaken.
            Some(0) if may_send && self.world.switch.deadline_ns() > sent_ns => self.forward(from, to, sent_ns, bytes),
            Some(delay_ns) => self.world.switch.hold(sent_ns + delay_ns, from, to, bytes),
        }
    }

    fn forward(&mut self, from: u16, to: u16, sent_ns: u64, bytes: &[u8]) {
        match self.world.plan.homes[usize::from(to)] {
            Home::Here { .. } => self.world.deliver(to, sent_ns, bytes),
            Home::On { part } => self.barrier.send_packet(part, Packet { from, to, sent_ns, bytes: bytes.to_vec() }),
        }
    }

    /// Serves the agent's own timers, and returns whether any was due.
    pub(crate) fn serve_timers(&mut self) -> bool {
        let now_ns = self.barrier.now_ns();
        if self.world.own_deadline_ns() > now_ns {
            return false;
        }
        for slot in 0..self.world.members.len() {
            self.world.boot_if_due(slot, now_ns);
            self.world.members[slot].finish_flushes(now_ns);
        }
        while let Some((due_ns, packet)) = self.world.switch.release(now_ns) {
            self.forward(packet.from, packet.to, due_ns, &packet.bytes);
        }
        true
    }
}
