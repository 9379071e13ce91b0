//! The last microseconds of each packet's flight, which the seed draws so that packets of different links race.
//!
//! They pass here, after the time at which the agent has the packet arrive, so the barrier and the lookahead know nothing of
//! them. No warp can pass one all the same: its member is due within the base latency.

use crate::{
    prelude::*,
    sched::{
        NEVER,
        dice::{self, Draw},
    },
};

const MOST_JITTER_NS: u64 = 50_000;
const _: () = assert!(MOST_JITTER_NS <= lockstep_device::BASE_LATENCY_NS);

pub(super) struct Jitter {
    /// By when they land, and then by their order of coming. A thaw brings very many at one reading.
    held: BTreeMap<(u64, u64), Vec<u8>>,
    next_ns: u64,
    count: u64,
    /// When each sender's latest packet lands.
    latest_ns: BTreeMap<u16, u64>,
}

impl Jitter {
    pub(super) const EMPTY: Self = Self { held: BTreeMap::new(), next_ns: NEVER, count: 0, latest_ns: BTreeMap::new() };

    /// The delay of what comes from this member at the present reading.
    pub(super) fn draw_ns(from: u16) -> u64 {
        dice::below(Draw::Jitter { from }, MOST_JITTER_NS)
    }

    /// Keeps a packet until this time, or until those before it on its link have landed.
    pub(super) fn hold(&mut self, from: u16, lands_ns: u64, bytes: Vec<u8>) {
        let latest_ns = self.latest_ns.entry(from).or_default();
        *latest_ns = lands_ns.max(*latest_ns);
        self.count += 1;
        self.next_ns = self.next_ns.min(*latest_ns);
        self.held.insert((*latest_ns, self.count), bytes);
    }

    #[inline]
    pub(super) fn next_ns(&self) -> u64 {
        self.next_ns
    }

    pub(super) fn release(&mut self, now_ns: u64) -> Option<Vec<u8>> {
        let (_, bytes) = (self.next_ns <= now_ns).then(|| self.held.pop_first())??;
        self.next_ns = self.held.first_key_value().map_or(NEVER, |((lands_ns, _), _)| *lands_ns);
        Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_overtake_each_other_and_each_keeps_its_order() {
        let mut jitter = Jitter::EMPTY;
        for (nth, (from, lands_ns)) in (0..).zip([(0, 40), (1, 30), (0, 10), (1, 45), (2, 20), (0, 41)]) {
            jitter.hold(from, lands_ns, vec![nth]);
        }
        assert!(jitter.release(19).is_none());
        let next = || Some(jitter.next_ns()).and_then(|at_ns| Some((at_ns, jitter.release(at_ns)?[0])));
        assert!(core::iter::from_fn(next).eq([(20, 4), (30, 1), (40, 0), (40, 2), (41, 5), (45, 3)]));
    }

    /// A search of the held ones for each would take an hour.
    #[test]
    fn a_thaw_can_bring_a_million_at_once() {
        let mut jitter = Jitter::EMPTY;
        (0..1_000_000).for_each(|nth| jitter.hold((nth % 4) as u16, nth % 4, Vec::new()));
        let landed = [0, 1, 2, 3].map(|now_ns| core::iter::from_fn(|| jitter.release(now_ns)).count());
        assert_eq!(landed, [250_000; 4]);
    }
}
