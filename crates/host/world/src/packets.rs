//! A packet's way to one of this shard's members.
//!
//! A packet waits on its link until its last base latency begins, and until then a fault may still drop it. Faults come
//! only at stops. So its receiver's kernel may have it earlier, which lets a window run past that moment, and each stop
//! takes back what is still on its link.

use super::{Member, World};
use crate::Power;
use lockstep_device::{BASE_LATENCY_NS, Hearing, MAX_POSTED_LATENCY_NS, NEVER, Route, ToGuest};
use std::{collections::BTreeSet, ops::Range};

impl World {
    /// Takes a packet for one of this shard's members, whose kernel may have collected it from the post already.
    pub fn receive(&mut self, from: u16, to: u16, arrival_ns: u64, bytes: &[u8], now_ns: u64, is_collected: bool) {
        let has_taken_off = arrival_ns < now_ns.saturating_add(BASE_LATENCY_NS);
        if has_taken_off && is_collected {
            if arrival_ns > now_ns {
                self.note_flight(to, arrival_ns);
            }
        } else if has_taken_off && self.switch.deadline_ns() >= now_ns {
            if !self.switch.cut(from, to, bytes) {
                self.deliver(from, to, arrival_ns, bytes);
            }
        } else {
            self.switch.hold(arrival_ns, from, to, bytes, is_collected);
            self.release_packets(now_ns);
        }
    }

    /// Tells a member that one of its links has begun to drop packets, since it holds this much.
    pub fn note_overflow(&mut self, from: u16, to: u16, at_ns: u64, bytes: usize) {
        let (name, mebibytes) = (&self.plan.episode.members[usize::from(to)].name, bytes >> 20);
        let text = format!("packets to {name} were dropped, since {mebibytes} MiB were on their way there");
        self.slot_of(from).into_iter().for_each(|slot| self.members[slot].add_notice(at_ns, &text));
    }

    /// Delivers the packets whose last base latency has begun before this time.
    pub fn release_packets(&mut self, before_ns: u64) {
        while let Some((arrival_ns, packet)) = before_ns.checked_sub(1).and_then(|past_ns| self.switch.release(past_ns))
        {
            match packet.is_given {
                true => drop(self.note_flight(packet.to, arrival_ns)),
                false => self.deliver(packet.from, packet.to, arrival_ns, &packet.bytes),
            }
        }
    }

    /// Comes before a window. Gives kernels the held packets that arrive soon, and lists when those will be in flight.
    /// Returns the first time at which the agent has to act, for a later packet or for a member's start.
    ///
    /// No letter can overtake a packet that is left, since the post serves no link that is slow enough.
    pub fn give_packets_early(&mut self, now_ns: u64, flights_ns: &mut Vec<Range<u64>>) -> u64 {
        let starts_ns = self.members.iter().map(Member::own_deadline_ns).fold(NEVER, u64::min);
        for (arrival_ns, packet, is_cut) in self.switch.held() {
            let takeoff_ns = arrival_ns.saturating_sub(BASE_LATENCY_NS);
            if arrival_ns > now_ns.saturating_add(MAX_POSTED_LATENCY_NS) {
                return starts_ns.min(takeoff_ns);
            }
            match flights_ns.last_mut().filter(|last_ns| last_ns.end >= takeoff_ns) {
                Some(last_ns) => last_ns.end = arrival_ns,
                None => flights_ns.push(takeoff_ns..arrival_ns),
            }
            let receiver = self.plan.slot_of(packet.to).map(|slot| &mut self.members[slot]);
            if let Some(member) =
                receiver.filter(|it| !packet.is_given && !is_cut && it.rest().hearing != Hearing::Nothing)
            {
                member.inbox.push(arrival_ns, &ToGuest::Packet { from: packet.from, bytes: &packet.bytes });
                packet.is_given = true;
            }
        }
        starts_ns
    }

    /// Comes first at each stop.
    pub fn recall_packets(&mut self, now_ns: u64) {
        let (mut told, last_ns) = (BTreeSet::new(), now_ns.saturating_add(MAX_POSTED_LATENCY_NS));
        for (from_ns, packet, _) in self.switch.held().take_while(|(arrival_ns, ..)| *arrival_ns <= last_ns) {
            if std::mem::take(&mut packet.is_given)
                && told.insert(packet.to)
                && let Some(slot) = self.plan.slot_of(packet.to)
            {
                self.members[slot].inbox.push(0, &ToGuest::RecallPackets { from_ns });
            }
        }
    }

    /// A packet has begun its last base latency. Returns its receiver, if that is here.
    fn note_flight(&mut self, to: u16, arrival_ns: u64) -> Option<&mut Member> {
        let member = self.slot_of(to).map(|slot| &mut self.members[slot])?;
        member.last_arrival_ns = member.last_arrival_ns.max(arrival_ns);
        Some(member)
    }

    /// The latency of a link whose packets may go through the post, and the slot of its receiver.
    pub fn posted_link(&self, from: u16, to: u16) -> Option<(u64, usize)> {
        let slot = self.slot_of(to).filter(|_| from != to)?;
        if let Route::Post { latency_ns } = self.switch.route(from, to) { Some((latency_ns, slot)) } else { None }
    }

    fn deliver(&mut self, from: u16, to: u16, arrival_ns: u64, bytes: &[u8]) {
        let senders = self.plan.episode.members.len() - 1;
        let Some(member) = self.note_flight(to, arrival_ns) else { return };
        match member.power {
            Power::Off => {}
            Power::Waiting { start_ns } if arrival_ns < start_ns => {}
            _ if member.frozen => member.inbox.withhold(arrival_ns, from, bytes, senders),
            _ => member.inbox.push(arrival_ns, &ToGuest::Packet { from, bytes }),
        }
    }
}
