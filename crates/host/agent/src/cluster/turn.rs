//! Giving turns, acting on what guests say in them, and switching their packets.

use super::{
    Cluster, Flow, Home, entropy,
    member::{Member, Power},
};
use crate::{
    channel::Overdrawn,
    course::Order,
    guest::garbled,
    schedule::{self, Progress},
    testimony::{self, add_notice},
};
use lockstep_barrier::{Packet, Position};
use lockstep_device::{FromGuest, Grant, ToGuest, Yield, encode, relay};
use lockstep_episode::{Warp, units::format_size};
use lockstep_record::{EventKind, output::Stream};
use std::mem;

/// No kernel has more threads waiting for its disk.
const MAX_FLUSHES: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Turns {
    /// Where the last warp ended.
    pub warped_to_ns: u64,
    progress: Progress,
    /// Mailbox contents, kept so that no turn allocates.
    inbox: Vec<u8>,
    outbox: Vec<u8>,
    /// The relay's course, out of the guests' reach.
    pub course: relay::Course,
    /// The slots that have run since the agent last gave a turn.
    ran: Vec<usize>,
}

impl Cluster {
    /// Gives a turn to the member that needs it most, and returns whether there was one.
    pub(super) fn give_turn(&mut self, real_ns: u64) -> Flow<bool> {
        let (now_ns, floor_ns) = (self.barrier.now_ns(), self.turns.warped_to_ns);
        let demands = self.members.iter().map(|member| member.demand(floor_ns));
        // Holding the clock would make it fall behind real time.
        let may_hold = self.plan.episode.warp != Warp::Off;
        let Some(turn) = schedule::choose(demands, now_ns, self.own_deadline_ns(), may_hold) else { return Ok(false) };
        let mut grant = self.barrier.grant(turn.lend_until_ns);
        let barrier_limit_ns = grant.limit_ns;
        grant.limit_ns = grant.limit_ns.min(turn.limit_ns);
        if self.members[turn.slot].booting {
            match schedule::own_limit_ns(
                grant.limit_ns.min(now_ns + grant.lease_ns),
                self.members[turn.slot].record.index,
            ) {
                own_ns if own_ns > now_ns => grant.limit_ns = own_ns,
                // The last nanoseconds before a shared limit pass with no program running.
                _ => grant.start_ns = grant.limit_ns,
            }
        }
        (grant.grace_ns, grant.packet_lag_ns) = (turn.grace_ns, turn.packet_lag_ns);
        grant.seat = self.relay_seat(turn.slot);
        grant.relays = self.open_relay(turn.slot, &grant, barrier_limit_ns);

        let (mut slot, mut ran_ns) = (turn.slot, 0_u64);
        let member = &mut self.members[slot];
        member.record.warps += u64::from(member.deadlines_ns[0] == floor_ns + 1);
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
        let member = &mut self.members[slot];
        member.ended_turn(grant, end);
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
    pub(super) fn still_turn(&mut self, slot: usize) -> Flow {
        let Position { now_ns, seq, offset_ns } = self.barrier.position();
        let grant = Grant { start_ns: now_ns, next_seq: seq + 1, offset_ns, ..self.barrier.grant(0) };
        let grant = Grant { limit_ns: now_ns, seat: self.relay_seat(slot), ..grant };
        self.hand_over(slot, &grant)?;
        // The grant allows no hop, so this only finds a turn that the agent never gave.
        self.follow_hop(slot, &grant)?;
        let end = self.take_back(slot, &grant)?;
        self.members[slot].ended_turn(&grant, &end);
        if (end.now_ns, end.warps, end.offset_ns) != (now_ns, 0, offset_ns) {
            return Err(self.members[slot].lost("its clock moved while the cluster stood still"));
        }
        self.members[slot].record.offset_ns = offset_ns;
        self.hear(slot, now_ns, now_ns, false)
    }

    fn hand_over(&mut self, slot: usize, grant: &Grant) -> Flow {
        let (member, inbox) = (&mut self.members[slot], &mut self.turns.inbox);
        inbox.clear();
        if mem::take(&mut member.forked) {
            encode(&ToGuest::Forked { entropy: entropy(), branch: self.course.branch.as_deref() }, inbox);
        }
        member.inbox.take(inbox);
        member.guest.offer(grant, inbox);
        // In a relay, the turn can be lost with any member.
        let (member, interruption) = (&self.members[slot], || self.first_death().or_else(|| self.removal()));
        let ran = member.guest.run(grant, &self.page.relay, || interruption().is_some());
        ran.map_err(|why| interruption().unwrap_or_else(|| member.lost(why)))
    }

    fn take_back(&mut self, slot: usize, grant: &Grant) -> Flow<Yield> {
        let member = &mut self.members[slot];
        let end = member.guest.take_back(&mut self.turns.outbox).map_err(|why| member.lost(why))?;
        // A kernel that has panicked cannot account for its turn, and its last words say more than that would.
        if end.processes == 0 {
            self.hear(slot, grant.start_ns, grant.start_ns, false)?;
            return Err(self.members[slot].lost(garbled()));
        }
        Ok(end)
    }

    /// Acts on the outbox of the turn that has just ended.
    fn hear(&mut self, slot: usize, start_ns: u64, end_ns: u64, may_send: bool) -> Flow {
        let outbox = mem::take(&mut self.turns.outbox);
        let mut rest = &outbox[..];
        while !rest.is_empty() {
            let message = testimony::next_message(&mut rest, &(start_ns..=end_ns));
            self.act_on(slot, message.ok_or_else(|| self.members[slot].lost(garbled()))?, end_ns, may_send)?;
        }
        self.upkeep.unwritten_bytes += self.members[slot].console.take_growth();
        self.turns.outbox = outbox;
        Ok(())
    }

    fn act_on(&mut self, slot: usize, message: FromGuest, now_ns: u64, may_send: bool) -> Flow {
        let member = &mut self.members[slot];
        let index = member.record.index;
        let output_bytes = self.plan.episode.members[usize::from(index)].output_bytes;
        let cut_off = |member: &mut Member, at_ns, what| {
            let text = format!("its {what} reached the limit of {}, and the rest is lost", format_size(output_bytes));
            add_notice(&mut member.record, at_ns, &text);
        };
        match message {
            FromGuest::Packet { to, .. } if usize::from(to) >= self.plan.homes.len() => {}
            FromGuest::Packet { to, sent_ns, bytes } => {
                member.record.packets_sent += 1;
                if let Some(pcap) = &mut self.pcap {
                    self.upkeep.unwritten_bytes += bytes.len();
                    if pcap.add(sent_ns, bytes) {
                        add_notice(&mut member.record, sent_ns, "its host's packet capture is full, and ends here");
                    }
                }
                self.transmit(index, to, sent_ns, bytes, may_send);
            }
            FromGuest::Output { stream, at_ns, bytes } => {
                if member.console.print(at_ns, stream_of(stream), bytes).is_err() {
                    cut_off(member, at_ns, "output");
                }
            }
            FromGuest::Trace { at_ns, line } => {
                if member.console.trace(at_ns, line).is_err() {
                    cut_off(member, at_ns, "trace");
                }
            }
            // Whoever asked is gone.
            FromGuest::Flush { .. } | FromGuest::Fault { .. } if member.power == Power::Off => {}
            FromGuest::Flush { .. } if member.flushes.len() >= MAX_FLUSHES => return Err(member.lost(garbled())),
            FromGuest::Flush { id } => member.flush(id, now_ns),
            FromGuest::Fault { id, line } => self.ask_guest_fault(slot, id, line),
            FromGuest::Exited { code } => self.exited(slot, code, now_ns),
            FromGuest::PoweredOff => {
                // A kill has done all this already, and may have booted the member again.
                if member.record.exit_code.is_some() {
                    member.power = Power::Off;
                    member.flushes.clear();
                }
            }
            FromGuest::Unsupported { call } => *testimony::entry(&mut member.record.unsupported, call) += 1,
            FromGuest::Notice { at_ns, text } => add_notice(&mut member.record, at_ns, text),
            FromGuest::Wakeups { owner, count, busy_ns } => {
                let sums = testimony::entry(&mut member.record.wakeups, owner);
                (sums.count, sums.busy_ns) = (sums.count.saturating_add(count), sums.busy_ns.saturating_add(busy_ns));
            }
            FromGuest::Panic { text } => return Err(member.lost(format_args!("its kernel hit a bug: {text}"))),
            FromGuest::ChannelOutput { .. }
            | FromGuest::ChannelFile { .. }
            | FromGuest::Credit { .. }
            | FromGuest::Closed { .. } => {
                self.callers.hear(slot, message).map_err(|Overdrawn| member.lost("it ignored a channel's credit"))?;
            }
        }
        Ok(())
    }

    fn exited(&mut self, slot: usize, code: i32, now_ns: u64) {
        let record = &mut self.members[slot].record;
        if record.exit_code.is_none() {
            record.exit_code = Some(code);
            let (member, text) = (record.index, format!("{} exited with {code}", record.name));
            self.add_event(now_ns, EventKind::Exit, Some(member), text);
            if self.plan.episode.members[usize::from(member)].verdict {
                self.ask(Order::Exited { member, power_cycles: self.course.power_cycles(member), code }, None);
            }
        }
    }

    /// Puts a packet on its link. While the cluster stands still, even a link with no delay holds it.
    fn transmit(&mut self, from: u16, to: u16, sent_ns: u64, bytes: &[u8], may_send: bool) {
        match self.network.delay_ns(from, to) {
            None => {}
            // Held packets that are due must not be overtaken.
            Some(0) if may_send && self.network.deadline_ns() > sent_ns => self.forward(from, to, sent_ns, bytes),
            Some(delay_ns) => self.network.hold(sent_ns + delay_ns, from, to, bytes),
        }
    }

    fn forward(&mut self, from: u16, to: u16, sent_ns: u64, bytes: &[u8]) {
        match self.plan.homes[usize::from(to)] {
            Home::Here { .. } => self.deliver(to, sent_ns, bytes),
            Home::On { part } => self.barrier.send_packet(part, Packet { from, to, sent_ns, bytes: bytes.to_vec() }),
        }
    }

    pub(super) fn deliver(&mut self, to: u16, due_ns: u64, bytes: &[u8]) {
        let member = self.slot_of(to).map(|slot| &mut self.members[slot]);
        if let Some(member) = member.filter(|member| member.power == Power::On) {
            member.inbox.push(due_ns, &ToGuest::Packet(bytes));
        }
    }

    /// Serves the agent's own timers, and returns whether any was due.
    pub(super) fn serve_timers(&mut self) -> bool {
        let now_ns = self.barrier.now_ns();
        if self.own_deadline_ns() > now_ns {
            return false;
        }
        for slot in 0..self.members.len() {
            self.boot_if_due(slot);
            self.members[slot].finish_flushes(now_ns);
        }
        while let Some((due_ns, packet)) = self.network.release(now_ns) {
            self.forward(packet.from, packet.to, due_ns, &packet.bytes);
        }
        true
    }
}

pub(super) fn stream_of(stream: lockstep_device::Stream) -> Stream {
    match stream {
        lockstep_device::Stream::Stdout => Stream::Stdout,
        lockstep_device::Stream::Stderr => Stream::Stderr,
    }
}
