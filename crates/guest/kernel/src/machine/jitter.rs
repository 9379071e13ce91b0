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

struct Held {
    lands_ns: u64,
    from: u16,
    bytes: Vec<u8>,
}

/// In order of landing, and then of coming.
pub(super) struct Jitter(VecDeque<Held>);

impl Jitter {
    pub(super) const EMPTY: Self = Self(VecDeque::new());

    /// The delay of what comes from this member at the present reading.
    pub(super) fn draw_ns(from: u16) -> u64 {
        dice::below(Draw::Jitter { from }, MOST_JITTER_NS)
    }

    /// Keeps a packet until this time, or until those before it on its link have landed.
    pub(super) fn hold(&mut self, from: u16, lands_ns: u64, bytes: Vec<u8>) {
        let later = self.0.iter().rev().take_while(|held| held.lands_ns > lands_ns);
        let lands_ns = later.filter(|held| held.from == from).map(|held| held.lands_ns).next().unwrap_or(lands_ns);
        self.0.insert(self.0.partition_point(|held| held.lands_ns <= lands_ns), Held { lands_ns, from, bytes });
    }

    #[inline]
    pub(super) fn next_ns(&self) -> u64 {
        self.0.front().map_or(NEVER, |held| held.lands_ns)
    }

    pub(super) fn release(&mut self, now_ns: u64) -> Option<Vec<u8>> {
        self.0.pop_front_if(|held| held.lands_ns <= now_ns).map(|held| held.bytes)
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
}
