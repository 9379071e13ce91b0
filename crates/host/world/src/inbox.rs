//! The messages that wait for room in a member's device.

use lockstep_device::{Delivery, NEVER, ToGuest, decode, encode};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

/// A frozen member's packets past this much are dropped, as by a network card whose host does not empty it.
/// Each sender has its own share, since the order in which the agent hears of different links depends on the host.
const MAX_WITHHELD_BYTES: usize = 16 << 20;
const LEAST_SHARE_BYTES: usize = 1 << 20;
/// What a packet costs beside its bytes.
const OVERHEAD_BYTES: usize = 32;

/// The earliest packets of one link to a frozen member.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Withheld {
    /// By arrival, and then in the order sent.
    packets: Vec<(u64, Vec<u8>)>,
    bytes: usize,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Inbox {
    /// Encoded deliveries, oldest first.
    queue: VecDeque<Vec<u8>>,
    due_ns: u64,
    ack_due_ns: u64,
    order_due_ns: u64,
    /// Encoded messages from outside clients, which have no time yet.
    outside: Vec<Vec<u8>>,
    /// By sender.
    withheld: BTreeMap<u16, Withheld>,
}

impl Default for Inbox {
    fn default() -> Self {
        Self {
            queue: VecDeque::new(),
            due_ns: NEVER,
            ack_due_ns: NEVER,
            order_due_ns: NEVER,
            outside: Vec::new(),
            withheld: BTreeMap::new(),
        }
    }
}

fn encoded(value: &impl serde::Serialize, message: &ToGuest) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(32 + if let ToGuest::Packet { bytes, .. } = message { bytes.len() } else { 0 });
    encode(value, &mut bytes);
    bytes
}

impl Inbox {
    pub fn is_possible(&self) -> bool {
        let adds_up =
            |link: &Withheld| link.bytes == link.packets.iter().map(|it| it.1.len() + OVERHEAD_BYTES).sum::<usize>();
        self.withheld.values().all(adds_up)
            && self.outside.iter().all(|bytes| decode::<ToGuest>(&mut &bytes[..]).is_ok())
    }

    pub fn bytes(&self) -> usize {
        self.queue.iter().chain(&self.outside).map(Vec::len).chain(self.withheld.values().map(|it| it.bytes)).sum()
    }

    /// The time of the earliest message that calls for a turn, or [`NEVER`].
    pub fn due_ns(&self) -> u64 {
        self.due_ns
    }

    /// That of the earliest quiet acknowledgement, which [`due_ns`](Self::due_ns) leaves out.
    pub fn ack_due_ns(&self) -> u64 {
        self.ack_due_ns
    }

    /// That of the earliest which is no packet.
    pub fn order_due_ns(&self) -> u64 {
        self.order_due_ns
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// The message takes effect at exactly `at_ns`, which the member must not have passed.
    pub fn push(&mut self, at_ns: u64, message: &ToGuest) {
        if matches!(message, ToGuest::Packet { bytes, .. } if lockstep_netstack::is_quiet(bytes, at_ns)) {
            self.ack_due_ns = self.ack_due_ns.min(at_ns);
        } else if !message.is_timeless() {
            self.due_ns = self.due_ns.min(at_ns);
            if !matches!(message, ToGuest::Packet { .. }) {
                self.order_due_ns = self.order_due_ns.min(at_ns);
            }
        }
        self.queue.push_back(encoded(&Delivery { at_ns, message: message.clone() }, message));
    }

    /// Keeps an outside client's message until [`stamp`](Self::stamp).
    pub fn push_outside(&mut self, message: &ToGuest) {
        self.outside.push(encoded(message, message));
    }

    pub fn has_outside(&self) -> bool {
        !self.outside.is_empty()
    }

    /// Gives outside clients' messages their time.
    pub fn stamp(&mut self, now_ns: u64) {
        for bytes in mem::take(&mut self.outside) {
            self.push(now_ns, &decode(&mut &bytes[..]).expect("it was encoded here"));
        }
    }

    /// Keeps a packet for a member that is frozen, and that this many others can send to.
    pub fn withhold(&mut self, at_ns: u64, from: u16, packet: &[u8], senders: usize) {
        let share_bytes = (MAX_WITHHELD_BYTES / senders.max(1)).max(LEAST_SHARE_BYTES);
        let Withheld { packets, bytes } = self.withheld.entry(from).or_default();
        let cost = |packet: &[u8]| packet.len() + OVERHEAD_BYTES;
        packets.insert(packets.partition_point(|&(other_ns, _)| other_ns <= at_ns), (at_ns, packet.to_vec()));
        *bytes += cost(packet);
        while let Some((_, last)) = packets.pop_if(|(_, last)| *bytes - cost(last) >= share_bytes) {
            *bytes -= cost(&last);
        }
    }

    /// Lets the member have them. It needs a turn anyway, to hear that it is thawed or switched off.
    pub fn release_withheld(&mut self) {
        let of_link = |(from, link): (u16, Withheld)| link.packets.into_iter().map(move |packet| (from, packet));
        let mut packets: Vec<_> = mem::take(&mut self.withheld).into_iter().flat_map(of_link).collect();
        packets.sort_by_key(|&(_, (at_ns, _))| at_ns);
        for (from, (at_ns, bytes)) in packets {
            let message = ToGuest::Packet { from, bytes: &bytes };
            self.queue.push_back(encoded(&Delivery { at_ns, message: message.clone() }, &message));
        }
    }

    /// Hands messages over in order, for as long as `load` has room. It forgets when they are due.
    pub fn load(&mut self, mut load: impl FnMut(&[u8]) -> bool) {
        while self.queue.pop_front_if(|bytes| load(bytes)).is_some() {}
        (self.due_ns, self.ack_due_ns, self.order_due_ns) = (NEVER, NEVER, NEVER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain(inbox: &mut Inbox) -> Vec<(u64, bool)> {
        let mut found = Vec::new();
        inbox.load(|mut bytes| {
            let Delivery { at_ns, message } = decode(&mut bytes).unwrap();
            found.push((at_ns, matches!(message, ToGuest::Packet { .. })));
            true
        });
        found
    }

    #[test]
    fn a_frozen_members_flood_is_bounded_and_keeps_its_order() {
        let mut inbox = Inbox::default();
        (0..1000).for_each(|at_ns| inbox.withhold(at_ns, 0, &[0; 60_000], 1));
        assert!(inbox.is_empty() && inbox.due_ns() == NEVER);
        inbox.release_withheld();
        assert!(drain(&mut inbox).into_iter().eq((0..280).map(|at_ns| (at_ns, true))));
    }

    #[test]
    fn what_a_frozen_member_keeps_does_not_depend_on_the_order_of_hearing() {
        let kept = |order: &mut dyn Iterator<Item = u64>| {
            let mut inbox = Inbox::default();
            order.for_each(|at_ns| inbox.withhold(at_ns, at_ns as u16 % 2, &vec![0; 60_000 >> (at_ns % 2 * 9)], 2));
            inbox.release_withheld();
            drain(&mut inbox)
        };
        let in_order = kept(&mut (0..1000));
        assert_eq!(in_order.iter().filter(|(at_ns, _)| at_ns % 2 == 1).count(), 500, "the light sender loses nothing");
        assert!(in_order.len() < 1000 && in_order == kept(&mut (0..1000).rev()));
    }

    #[test]
    fn only_messages_that_have_a_time_call_for_a_turn() {
        let mut inbox = Inbox::default();
        inbox.push(3, &ToGuest::MeasureAfresh);
        inbox.push_outside(&ToGuest::InputEnd { channel: 1 });
        assert!(inbox.due_ns() == NEVER && inbox.has_outside());
        inbox.stamp(7);
        assert_eq!((inbox.due_ns(), drain(&mut inbox)), (7, vec![(3, false), (7, false)]));
    }
}
