//! The conditions between members, and the packets that their delays hold. It does no I/O and reads no clock.

use lockstep_device::NEVER;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;

/// The most bytes that one member can have on delayed links. Later packets are dropped, as by a full queue.
const DELAYED_BYTES_PER_MEMBER: usize = 16 << 20;
/// What a held packet costs beside its bytes, so that empty ones are bounded too.
const OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    pub latency_ns: u64,
    pub loss: f64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delayed {
    pub from: u16,
    pub to: u16,
    pub bytes: Vec<u8>,
}

/// One host's view of the network. The sender's host decides each packet's fate.
#[derive(Clone)]
pub struct Switch {
    usual: Link,
    links: BTreeMap<(u16, u16), Link>,
    /// Each member's side of the partition.
    sides: Vec<Option<usize>>,
    /// By due time, then by the order sent.
    delayed: BTreeMap<(u64, u64), Delayed>,
    delayed_count: u64,
    delayed_bytes: Vec<usize>,
    dice: SmallRng,
}

impl Switch {
    pub fn new(members: usize, latency_ns: u64, seed: [u8; 32]) -> Self {
        Self {
            usual: Link { latency_ns, loss: 0.0 },
            links: BTreeMap::new(),
            sides: vec![None; members],
            delayed: BTreeMap::new(),
            delayed_count: 0,
            delayed_bytes: vec![0; members],
            dice: SmallRng::from_seed(seed),
        }
    }

    /// From here on it loses other packets than it would have.
    pub fn reseed(&mut self, seed: [u8; 32]) {
        self.dice = SmallRng::from_seed(seed);
    }

    pub fn set_link(&mut self, from: u16, to: u16, link: Link) {
        self.links.insert((from, to), link);
    }

    /// No sides heal the network.
    pub fn partition(&mut self, sides: &[Vec<u16>]) {
        self.sides.fill(None);
        for (side, members) in sides.iter().enumerate() {
            members.iter().for_each(|member| self.sides[usize::from(*member)] = Some(side));
        }
    }

    fn cut(&self, from: u16, to: u16) -> bool {
        self.sides[usize::from(from)].zip(self.sides[usize::from(to)]).is_some_and(|(from, to)| from != to)
    }

    /// The delay that a packet sent now gets, unless it is lost.
    pub fn delay_ns(&mut self, from: u16, to: u16) -> Option<u64> {
        let link = *self.links.get(&(from, to)).unwrap_or(&self.usual);
        let lost = self.cut(from, to) || (link.loss > 0.0 && self.dice.random_bool(link.loss));
        (!lost).then_some(link.latency_ns)
    }

    pub fn hold(&mut self, due_ns: u64, from: u16, to: u16, bytes: &[u8]) {
        let held_bytes = &mut self.delayed_bytes[usize::from(from)];
        if *held_bytes < DELAYED_BYTES_PER_MEMBER {
            *held_bytes += bytes.len() + OVERHEAD_BYTES;
            self.delayed_count += 1;
            self.delayed.insert((due_ns, self.delayed_count), Delayed { from, to, bytes: bytes.to_vec() });
        }
    }

    pub fn deadline_ns(&self) -> u64 {
        self.delayed.first_key_value().map_or(NEVER, |((due_ns, _), _)| *due_ns)
    }

    /// The next held packet that is due, with its due time. A partition that began meanwhile drops it.
    pub fn release(&mut self, now_ns: u64) -> Option<(u64, Delayed)> {
        loop {
            let entry = self.delayed.first_entry().filter(|entry| entry.key().0 <= now_ns)?;
            let ((due_ns, _), packet) = entry.remove_entry();
            self.delayed_bytes[usize::from(packet.from)] -= packet.bytes.len() + OVERHEAD_BYTES;
            if !self.cut(packet.from, packet.to) {
                return Some((due_ns, packet));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn switch() -> Switch {
        Switch::new(4, 5, [7; 32])
    }

    #[test]
    fn a_partition_spares_members_on_no_side_and_healing_keeps_links() {
        let mut switch = switch();
        switch.set_link(0, 2, Link { latency_ns: 80, loss: 0.0 });
        switch.partition(&[vec![0, 1], vec![2]]);
        let delays = [(0, 1), (0, 2), (2, 1), (3, 2), (0, 3)].map(|(from, to)| switch.delay_ns(from, to));
        assert_eq!(delays, [Some(5), None, None, Some(5), Some(5)]);
        switch.partition(&[]);
        assert_eq!([switch.delay_ns(0, 2), switch.delay_ns(2, 0)], [Some(80), Some(5)]);
    }

    #[test]
    fn a_lossy_link_loses_its_share() {
        let mut switch = switch();
        switch.set_link(0, 1, Link { latency_ns: 0, loss: 0.25 });
        let lost = (0..10_000).filter(|_| switch.delay_ns(0, 1).is_none()).count();
        assert!((2300..2700).contains(&lost), "{lost}");
    }

    #[test]
    fn one_members_flood_is_bounded_and_leaves_room_for_others() {
        let mut switch = switch();
        (0..1000).for_each(|_| switch.hold(9, 0, 1, &[0; 60_000]));
        switch.hold(9, 2, 1, b"kept");
        let released: Vec<_> = std::iter::from_fn(|| switch.release(9)).collect();
        assert!(released.len() < 300);
        assert_eq!(released.last().unwrap().1.bytes, b"kept");
    }

    proptest::proptest! {
        #[test]
        fn packets_leave_in_order_and_never_early(dues in proptest::collection::vec(0..20u64, 0..200)) {
            let mut switch = switch();
            dues.iter().enumerate().for_each(|(nth, due_ns)| switch.hold(*due_ns, 0, 1, &[nth as u8]));
            let mut released = Vec::new();
            while switch.deadline_ns() != NEVER {
                let now_ns = switch.deadline_ns();
                assert!(now_ns == 0 || switch.release(now_ns - 1).is_none());
                released.extend(switch.release(now_ns).map(|(due_ns, packet)| (due_ns, packet.bytes[0])));
            }
            assert!(released.is_sorted() && released.len() == dues.len());
        }
    }
}
