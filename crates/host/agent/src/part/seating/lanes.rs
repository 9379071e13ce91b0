//! When members should run side by side, and in which lanes. It does no I/O and reads no clock.
//!
//! Lanes keep other cores busy, and moving members there takes time. So a shard tries them once it has worked without a rest
//! for seconds. It keeps them only while they save time.

use std::{cmp::Reverse, mem};

/// What members did is judged after an eighth of the real time in windows since the shard last rested, within these limits.
const PERIODS_NS: (u64, u64) = (8_000_000, 256_000_000);
const LONG_WORK_NS: u64 = 2_000_000_000;
/// Lanes may lose this much real time before they end, or an eighth of a period, and at most this much more of what they have
/// saved. Members that compute together still have long spells in which one runs alone.
const LEAST_TRIAL_NS: u64 = 3_000_000;
const MOST_SAVED_NS: i64 = 250_000_000;
/// After lanes that saved nothing, or when no core was free, the next try waits for twice as long as the last did.
const WAITS_NS: (u64, u64) = (20_000_000, 5_120_000_000);
/// Hand-offs in one lane count as adding at most this share to the members' own time, since they include waits for the core.
const MOST_HAND_OFFS: f64 = 0.15;

/// What one member did in a window.
#[derive(Clone, Copy)]
pub struct Work {
    pub slot: usize,
    /// The host's CPU time.
    pub used_ns: u64,
    pub turns: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Advice {
    Stay,
    /// The members could use this many lanes.
    Spread(usize),
    Gather,
}

#[derive(Default)]
struct Period {
    took_ns: u64,
    used_ns: Vec<u64>,
    had_lanes: bool,
}

#[derive(Default)]
pub struct Lanes {
    /// By slot. Those past its end are in the first lane.
    lanes: Vec<usize>,
    period: Period,
    /// What each member used in the last period.
    used_ns: Vec<u64>,
    worked_ns: u64,
    /// What hand-offs added to the members' own time in the last period with one lane, as a share of that.
    hand_offs: f64,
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

    fn period_ns(&self) -> u64 {
        (self.worked_ns / 8).clamp(PERIODS_NS.0, PERIODS_NS.1)
    }

    fn trial_ns(&self) -> i64 {
        LEAST_TRIAL_NS.max(self.period_ns() / 8).cast_signed()
    }

    /// A window has taken `took_ns` of real time.
    pub fn judge(&mut self, works: &[Work], took_ns: u64) -> Advice {
        let period = &mut self.period;
        for work in works {
            period.used_ns.resize(period.used_ns.len().max(work.slot + 1), 0);
            period.used_ns[work.slot] += work.used_ns;
        }
        period.took_ns += took_ns;
        self.worked_ns += took_ns;
        self.wait_ns = self.wait_ns.saturating_sub(took_ns);
        if self.are_several() && !self.save_time(works.iter().map(|work| work.used_ns).sum(), took_ns) {
            self.put_off();
            return Advice::Gather;
        }
        if self.period.took_ns < self.period_ns() { Advice::Stay } else { self.end_period() }
    }

    /// Books a window with several lanes, and says whether they are still worth their cores.
    fn save_time(&mut self, used_ns: u64, took_ns: u64) -> bool {
        self.period.had_lanes = true;
        let in_one_lane_ns = (used_ns as f64 * (1.0 + self.hand_offs)) as i64;
        // A gain of less than a sixteenth counts as none.
        self.saved_ns = MOST_SAVED_NS.min(self.saved_ns + in_one_lane_ns - (took_ns * 17 / 16).cast_signed());
        if self.saved_ns >= self.trial_ns() {
            self.last_wait_ns = 0;
        }
        self.saved_ns >= -self.trial_ns()
    }

    fn end_period(&mut self) -> Advice {
        let Period { took_ns, used_ns, had_lanes } = mem::take(&mut self.period);
        let (all_ns, most_ns) = (used_ns.iter().sum::<u64>().max(1), used_ns.iter().copied().fold(1, u64::max));
        self.used_ns = used_ns;
        if !had_lanes {
            self.hand_offs = (took_ns.saturating_sub(all_ns) as f64 / all_ns as f64).min(MOST_HAND_OFFS);
        }
        // The busiest has a lane, and the others fill theirs to two thirds of that.
        let others = (3 * (all_ns - most_ns)).saturating_sub(most_ns / 2).div_ceil(2 * most_ns) as usize;
        let count = self.used_ns.iter().filter(|own_ns| **own_ns > most_ns / 16).count().min(1 + others);
        if self.are_several() && count <= 1 {
            // One lane would have had hardly a hand-off.
            self.saved_ns -= (all_ns as f64 * self.hand_offs) as i64;
        }
        if self.worked_ns >= LONG_WORK_NS && self.wait_ns == 0 && count > 1 {
            Advice::Spread(count)
        } else {
            Advice::Stay
        }
    }

    /// Evens the last period's work out over `count` lanes, by moves that clearly help. Returns the members that moved.
    pub fn spread(&mut self, count: usize) -> Vec<usize> {
        let margin_ns = self.used_ns.iter().max().map_or(0, |most_ns| most_ns / 8);
        even_out(&mut self.lanes, &self.used_ns, count, margin_ns / 2, margin_ns)
    }

    /// Puts every member in the first lane, and returns those that moved.
    pub fn gather(&mut self) -> Vec<usize> {
        let lanes = mem::take(&mut self.lanes);
        self.saved_ns = 0;
        (0..lanes.len()).filter(|slot| lanes[*slot] != 0).collect()
    }

    /// Moving members has taken this much real time.
    pub fn note_cost(&mut self, cost_ns: u64) {
        let least_ns = self.saved_ns.min(-self.trial_ns() / 2);
        self.saved_ns = self.saved_ns.saturating_sub_unsigned(cost_ns).max(least_ns);
        self.wait_ns = self.wait_ns.max(20 * cost_ns);
    }

    /// The shard has had time to spare. Returns whether it may have had lanes.
    pub fn note_rest(&mut self) -> bool {
        mem::take(&mut self.worked_ns) >= LONG_WORK_NS
    }

    pub fn put_off(&mut self) {
        self.last_wait_ns = (2 * self.last_wait_ns).clamp(WAITS_NS.0, WAITS_NS.1);
        self.wait_ns = self.last_wait_ns;
    }
}

/// Moves members that have used more than `least_ns` to the emptiest lane, if their own has `margin_ns` more even without
/// them. Members past the end of `lanes` are in the first. Returns those that moved.
pub(super) fn even_out(
    lanes: &mut Vec<usize>,
    used_ns: &[u64],
    count: usize,
    least_ns: u64,
    margin_ns: u64,
) -> Vec<usize> {
    let lane_of = |lanes: &[usize], slot: usize| lanes.get(slot).copied().unwrap_or(0);
    let (mut loads_ns, mut moved) = (vec![0; count], Vec::new());
    let mut members = Vec::from_iter(used_ns.iter().copied().enumerate());
    members.iter().for_each(|(slot, own_ns)| loads_ns[lane_of(lanes, *slot)] += own_ns);
    members.sort_by_key(|(_, own_ns)| Reverse(*own_ns));
    for (slot, own_ns) in members.into_iter().filter(|(_, own_ns)| *own_ns > least_ns) {
        let (own, best) = (lane_of(lanes, slot), (0..count).min_by_key(|lane| loads_ns[*lane]).unwrap_or(0));
        if loads_ns[own] - own_ns > loads_ns[best] + margin_ns {
            (loads_ns[own], loads_ns[best]) = (loads_ns[own] - own_ns, loads_ns[best] + own_ns);
            lanes.resize(lanes.len().max(slot + 1), 0);
            lanes[slot] = best;
            moved.push(slot);
        }
    }
    moved
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    /// Three members use 4 ms each, and a fourth next to nothing.
    const EVEN: [u64; 4] = [1000, 4 * MS, 4 * MS, 4 * MS];

    fn works(used_ns: &[u64], turns: u64) -> Vec<Work> {
        let work = |(slot, &used_ns)| Work { slot, used_ns, turns };
        used_ns.iter().enumerate().map(work).collect()
    }

    #[test]
    fn after_long_work_a_part_asks_for_as_many_lanes_as_its_work_can_fill() {
        let judge = |used_ms: &[u64]| {
            let works = works(&Vec::from_iter(used_ms.iter().map(|ms| ms * MS)), 100_000);
            Lanes::default().judge(&works, LONG_WORK_NS)
        };
        assert_eq!(judge(&[800, 200, 200, 200, 200, 200, 200]), Advice::Spread(3));
        assert_eq!(judge(&[280; 7]), Advice::Spread(7));
        assert_eq!([judge(&[1700, 200]), judge(&[])], [Advice::Stay, Advice::Stay]);
    }

    #[test]
    fn work_is_evened_out_over_the_lanes_that_there_are() {
        let mut lanes = Lanes { used_ns: vec![1, 100, 400, 100, 100, 100], ..Lanes::default() };
        assert!(lanes.spread(1).is_empty() && !lanes.are_several());
        assert_eq!([2, 3, 3].map(|count| lanes.spread(count)), [vec![2], vec![1, 3], vec![]]);
        assert_eq!([0, 1, 2, 3, 4, 5].map(|slot| lanes.of(slot)), [0, 2, 1, 2, 0, 0]);
        assert_eq!((lanes.gather(), lanes.are_several()), (vec![1, 2, 3], false));

        lanes.used_ns = vec![1, 100, 100, 100, 100];
        assert_eq!([2, 4].map(|count| lanes.spread(count).len()), [2, 2]);
        assert_eq!([0, 1, 2, 3, 4].map(|slot| lanes.of(slot)), [0, 2, 1, 3, 0]);
    }

    #[test]
    fn lanes_stay_while_they_save_time_and_those_that_never_do_cost_little() {
        let run = |speed_up: f64| {
            let (mut lanes, mut total_ns) = (Lanes { worked_ns: LONG_WORK_NS, ..Lanes::default() }, 0);
            for _ in 0..10_000 {
                let took_ns = (12e6 / if lanes.are_several() { speed_up } else { 1.0 }) as u64;
                total_ns += took_ns;
                match lanes.judge(&works(&EVEN, 16), took_ns) {
                    Advice::Spread(count) => drop(lanes.spread(count)),
                    Advice::Gather => drop(lanes.gather()),
                    Advice::Stay => {}
                }
            }
            total_ns as f64 / (120_000 * MS) as f64
        };
        assert!(run(2.5) < 0.41 && run(0.5) < 1.01, "{} {}", run(2.5), run(0.5));
    }
}
