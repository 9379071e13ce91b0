//! The messages that wait for room in a member's device.

use lockstep_device::{Delivery, NEVER, ToGuest, decode, encode};
use std::{collections::VecDeque, mem};

/// A frozen member's packets past this much are dropped, as by a network card whose host does not empty it.
const MAX_WITHHELD_BYTES: usize = 16 << 20;

#[derive(Clone)]
pub struct Inbox {
    /// Encoded deliveries, oldest first.
    queue: VecDeque<Vec<u8>>,
    due_ns: u64,
    ack_due_ns: u64,
    /// Encoded messages from outside callers, which have no time yet.
    outside: Vec<Vec<u8>>,
    withheld: Vec<Vec<u8>>,
    withheld_bytes: usize,
}

impl Default for Inbox {
    fn default() -> Self {
        Self {
            queue: VecDeque::new(),
            due_ns: NEVER,
            ack_due_ns: NEVER,
            outside: Vec::new(),
            withheld: Vec::new(),
            withheld_bytes: 0,
        }
    }
}

fn encoded(value: &impl serde::Serialize, message: &ToGuest) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(32 + if let ToGuest::Packet { bytes, .. } = message { bytes.len() } else { 0 });
    encode(value, &mut bytes);
    bytes
}

impl Inbox {
    pub fn bytes(&self) -> usize {
        self.queue.iter().chain(&self.outside).chain(&self.withheld).map(Vec::len).sum()
    }

    /// The time of the earliest message that calls for a turn, or [`NEVER`].
    pub fn due_ns(&self) -> u64 {
        self.due_ns
    }

    /// That of the earliest quiet acknowledgement, which [`due_ns`](Self::due_ns) leaves out.
    pub fn ack_due_ns(&self) -> u64 {
        self.ack_due_ns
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
        }
        self.queue.push_back(encoded(&Delivery { at_ns, message: message.clone() }, message));
    }

    /// Keeps an outside caller's message until [`stamp`](Self::stamp).
    pub fn push_outside(&mut self, message: &ToGuest) {
        self.outside.push(encoded(message, message));
    }

    pub fn has_outside(&self) -> bool {
        !self.outside.is_empty()
    }

    /// Gives outside callers' messages their time.
    pub fn stamp(&mut self, now_ns: u64) {
        for bytes in mem::take(&mut self.outside) {
            self.push(now_ns, &decode(&mut &bytes[..]).expect("it was encoded here"));
        }
    }

    /// Keeps a packet for a member that is frozen.
    pub fn withhold(&mut self, at_ns: u64, packet: &ToGuest) {
        if self.withheld_bytes < MAX_WITHHELD_BYTES {
            let bytes = encoded(&Delivery { at_ns, message: packet.clone() }, packet);
            self.withheld_bytes += bytes.capacity();
            self.withheld.push(bytes);
        }
    }

    /// Lets the member have them. It needs a turn anyway, to hear that it is thawed or switched off.
    pub fn release_withheld(&mut self) {
        self.withheld_bytes = 0;
        self.queue.extend(mem::take(&mut self.withheld));
    }

    /// Hands messages over in order, for as long as `load` has room. It forgets when they are due.
    pub fn load(&mut self, mut load: impl FnMut(&[u8]) -> bool) {
        while self.queue.pop_front_if(|bytes| load(bytes)).is_some() {}
        (self.due_ns, self.ack_due_ns) = (NEVER, NEVER);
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
        (0..1000).for_each(|at_ns| inbox.withhold(at_ns, &ToGuest::Packet { from: 0, bytes: &[0; 60_000] }));
        assert!(inbox.is_empty() && inbox.due_ns() == NEVER);
        inbox.release_withheld();
        assert!(drain(&mut inbox).into_iter().eq((0..280).map(|at_ns| (at_ns, true))));
    }

    #[test]
    fn only_messages_that_have_a_time_call_for_a_turn() {
        let mut inbox = Inbox::default();
        inbox.push(3, &ToGuest::Forked);
        inbox.push_outside(&ToGuest::InputEnd { channel: 1 });
        assert!(inbox.due_ns() == NEVER && inbox.has_outside());
        inbox.stamp(7);
        assert_eq!((inbox.due_ns(), drain(&mut inbox)), (7, vec![(3, false), (7, false)]));
    }
}
