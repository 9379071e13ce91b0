//! Dealing all members out over the lanes of an episode that has claimed its cores. It does no I/O and reads no clock.

use super::lanes::{Work, even_out};

/// Members' loads are compared after this much real time in windows. Each period counts for a third more than the one before.
const PERIOD_NS: u64 = 250_000_000;

#[derive(Default)]
pub struct Dealer {
    /// By slot. It is empty while all are in the first lane.
    lanes: Vec<usize>,
    count: usize,
    loads_ns: Vec<u64>,
    took_ns: u64,
}

impl Dealer {
    pub fn lane(&self, slot: usize) -> Option<usize> {
        self.lanes.get(slot).copied()
    }

    /// Deals members that are all in the first lane out over `count`.
    pub fn deal(&mut self, members: usize, count: usize) {
        (self.lanes, self.count) = ((0..members).map(|slot| slot % count).collect(), count);
        self.loads_ns.resize(members, 0);
        self.even_out();
    }

    fn even_out(&mut self) -> Vec<usize> {
        let margin_ns = self.loads_ns.iter().sum::<u64>() / self.count as u64 / 8;
        even_out(&mut self.lanes, &self.loads_ns, self.count, 0, margin_ns)
    }

    /// A window has taken `took_ns` of real time. Returns the members that now have another lane.
    pub fn note_window(&mut self, works: &[Work], took_ns: u64) -> Vec<usize> {
        works.iter().for_each(|work| self.loads_ns[work.slot] += work.used_ns);
        self.took_ns += took_ns;
        if self.took_ns < PERIOD_NS {
            return Vec::new();
        }
        let moved = self.even_out();
        self.took_ns = 0;
        self.loads_ns.iter_mut().for_each(|load_ns| *load_ns = *load_ns / 4 * 3);
        moved
    }

    /// Puts every member in the first lane, and returns those that moved.
    pub fn gather(&mut self) -> Vec<usize> {
        let lanes = std::mem::take(&mut self.lanes);
        (0..lanes.len()).filter(|slot| lanes[*slot] != 0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_control_plane_gets_a_lane_to_itself_and_small_members_share_the_others_evenly() {
        let mut dealer = Dealer::default();
        dealer.deal(100, 4);
        let work = |slot| Work { slot, used_ns: if slot == 0 { 4000 } else { 100 }, turns: 1 };
        let works = Vec::from_iter((0..100).map(work));
        assert!(dealer.note_window(&works, PERIOD_NS - 1).is_empty());
        assert!(!dealer.note_window(&works, 1).is_empty());
        let counts = [0, 1, 2, 3].map(|lane| (0..100).filter(|slot| dealer.lane(*slot) == Some(lane)).count());
        assert_eq!((dealer.lane(0), counts), (Some(0), [1, 33, 33, 33]));
        assert!(dealer.note_window(&works, PERIOD_NS).is_empty());
        assert_eq!((dealer.gather().len(), dealer.lane(0)), (99, None));
    }
}
