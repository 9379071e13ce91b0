//! When members should run side by side, and in which lanes. It does no I/O and reads no clock.
//!
//! Passing the turn to another core costs many times more than passing it on one. So lanes are tried only while members
//! are charged together in long turns, and are kept only while they save time.

use std::mem;

/// What members did is judged after this much real time in windows.
const PERIOD_NS: u64 = 8_000_000;
const LEAST_TURN_NS: u64 = 60_000;
/// Lanes may lose this much real time before they end, and at most this much more of what they have saved. Members that
/// compute together still have spells of many milliseconds in which one runs alone.
const TRIAL_NS: i64 = 3_000_000;
const MOST_SAVED_NS: i64 = 100_000_000;
/// Those that have saved this much were worth trying.
const WORTHWHILE_NS: i64 = 3_000_000;
/// After lanes that saved nothing, or when no core was free, the next try waits for twice as long as the last did.
const WAITS_NS: (u64, u64) = (20_000_000, 2_560_000_000);

/// What one member did in a window.
#[derive(Clone, Copy)]
pub struct Work {
    pub slot: usize,
    /// The host's CPU time, and the cluster time that it was charged.
    pub used_ns: u64,
    pub busy_ns: u64,
    pub turns: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Advice {
    Stay,
    /// These members could use a lane each.
    Spread(Vec<usize>),
    Gather,
}

#[derive(Default)]
struct Period {
    took_ns: u64,
    busy_ns: u64,
    turns: u64,
    used_ns: Vec<u64>,
}

#[derive(Default)]
pub struct Lanes {
    /// By slot. Those past its end are in the first lane.
    lanes: Vec<usize>,
    period: Period,
    /// The cluster time that had passed without warps when the period began.
    lived_ns: Option<u64>,
    saved_ns: i64,
    /// The real time in windows before the next try, and what that was set to.
    wait_ns: u64,
    last_wait_ns: u64,
}

impl Lanes {
    pub fn of(&self, slot: usize) -> usize {
        self.lanes.get(slot).copied().unwrap_or(0)
    }

    pub fn are_several(&self) -> bool {
        !self.lanes.is_empty()
    }

    /// A window has taken `took_ns` of real time, and by now `lived_ns` of cluster time has passed without warps.
    pub fn judge(&mut self, works: &[Work], took_ns: u64, lived_ns: u64) -> Advice {
        let period = &mut self.period;
        for work in works {
            period.used_ns.resize(period.used_ns.len().max(work.slot + 1), 0);
            period.used_ns[work.slot] += work.used_ns;
            period.busy_ns = period.busy_ns.saturating_add(work.busy_ns);
            period.turns = period.turns.saturating_add(work.turns);
        }
        period.took_ns += took_ns;
        self.wait_ns = self.wait_ns.saturating_sub(took_ns);
        if self.are_several() {
            // A gain of less than an eighth is not worth the cores.
            let used_ns: u64 = works.iter().map(|work| work.used_ns).sum();
            self.saved_ns = MOST_SAVED_NS.min(self.saved_ns + used_ns.cast_signed() - (took_ns * 9 / 8).cast_signed());
            if self.saved_ns >= WORTHWHILE_NS {
                self.last_wait_ns = 0;
            } else if self.saved_ns < -TRIAL_NS {
                self.put_off();
                return Advice::Gather;
            }
        }
        if self.period.took_ns < PERIOD_NS {
            return Advice::Stay;
        }
        let Period { busy_ns, turns, used_ns, .. } = mem::take(&mut self.period);
        let passed_ns = lived_ns - self.lived_ns.replace(lived_ns).unwrap_or(0);
        let are_together = busy_ns / 3 > passed_ns / 2 && used_ns.iter().sum::<u64>() / turns.max(1) >= LEAST_TURN_NS;
        let heavy_ns = used_ns.iter().fold(0, |most_ns, own_ns| most_ns.max(own_ns / 4));
        let heavy: Vec<_> = (0..used_ns.len()).filter(|slot| used_ns[*slot] > heavy_ns).collect();
        if are_together && self.wait_ns == 0 && heavy.len() > self.lanes_used_by(&heavy) {
            Advice::Spread(heavy)
        } else {
            Advice::Stay
        }
    }

    /// How many lanes these members are in.
    fn lanes_used_by(&self, slots: &[usize]) -> usize {
        slots.iter().fold(0_u64, |lanes, slot| lanes | 1 << self.of(*slot)).count_ones() as usize
    }

    /// Evens these members out over `count` lanes with the fewest moves, and returns those that moved.
    pub fn spread(&mut self, heavy: &[usize], count: usize) -> Vec<usize> {
        let (mut crowds, mut moved) = (vec![0; count], Vec::new());
        heavy.iter().for_each(|slot| crowds[self.of(*slot)] += 1);
        for &slot in heavy.iter().rev() {
            let (own, best) = (self.of(slot), (0..count).min_by_key(|lane| crowds[*lane]).unwrap_or(0));
            if crowds[own] > crowds[best] + 1 {
                (crowds[own], crowds[best]) = (crowds[own] - 1, crowds[best] + 1);
                self.lanes.resize(self.lanes.len().max(slot + 1), 0);
                self.lanes[slot] = best;
                moved.push(slot);
            }
        }
        moved
    }

    /// Puts every member in the first lane, and returns those that moved.
    pub fn gather(&mut self) -> Vec<usize> {
        let lanes = mem::take(&mut self.lanes);
        self.saved_ns = 0;
        (0..lanes.len()).filter(|slot| lanes[*slot] != 0).collect()
    }

    /// Moving members has taken this much real time.
    pub fn note_cost(&mut self, cost_ns: u64) {
        self.saved_ns = self.saved_ns.saturating_sub_unsigned(cost_ns).max(-TRIAL_NS / 2);
        self.wait_ns = self.wait_ns.max(20 * cost_ns);
    }

    pub fn put_off(&mut self) {
        self.last_wait_ns = (2 * self.last_wait_ns).clamp(WAITS_NS.0, WAITS_NS.1);
        self.wait_ns = self.last_wait_ns;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    /// Three members use 4 ms each, and a fourth next to nothing.
    fn works(turns: u64) -> Vec<Work> {
        let work = |(slot, used_ns)| Work { slot, used_ns, busy_ns: used_ns, turns };
        [1000, 4 * MS, 4 * MS, 4 * MS].into_iter().enumerate().map(work).collect()
    }

    #[test]
    fn only_long_turns_that_are_charged_together_are_spread() {
        let judge = |turns, lived_ns| Lanes::default().judge(&works(turns), 12 * MS, lived_ns);
        assert_eq!(judge(16, 4 * MS), Advice::Spread(vec![1, 2, 3]));
        assert_eq!([judge(16, 12 * MS), judge(400, 4 * MS)], [Advice::Stay, Advice::Stay]);
    }

    #[test]
    fn members_are_evened_out_over_the_lanes_that_there_are() {
        let mut lanes = Lanes::default();
        assert!(lanes.spread(&[1, 2, 3, 4], 1).is_empty() && !lanes.are_several());
        assert_eq!((lanes.spread(&[1, 2, 3, 4], 2), lanes.spread(&[1, 2, 3, 4], 4)), (vec![4, 3], vec![4, 2]));
        assert_eq!([0, 1, 2, 3, 4].map(|slot| lanes.of(slot)), [0, 0, 3, 1, 2]);
        assert_eq!((lanes.gather(), lanes.are_several()), (vec![2, 3, 4], false));
    }

    #[test]
    fn lanes_stay_while_they_save_time_and_those_that_never_do_cost_little() {
        let run = |speed_up: f64| {
            let (mut lanes, mut total_ns) = (Lanes::default(), 0);
            for window in 1..=10_000 {
                let took_ns = (12e6 / if lanes.are_several() { speed_up } else { 1.0 }) as u64;
                total_ns += took_ns;
                match lanes.judge(&works(16), took_ns, window * 4 * MS) {
                    Advice::Spread(heavy) => drop(lanes.spread(&heavy, 3)),
                    Advice::Gather => drop(lanes.gather()),
                    Advice::Stay => {}
                }
            }
            total_ns as f64 / (120_000 * MS) as f64
        };
        assert!(run(2.5) < 0.41 && run(0.5) < 1.01, "{} {}", run(2.5), run(0.5));
    }
}
