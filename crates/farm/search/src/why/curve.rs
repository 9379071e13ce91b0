//! The share of forks that fail, by the time of the fork, and where to fork next.

use crate::retry::chance_of_so_few;
use lockstep_api::Rate;
use serde::Serialize;
use std::collections::BTreeMap;

const FIRST_RUNS: u32 = 4;
/// A jump is judged by at least this many runs on each side, and at most that many.
const JUDGING_RUNS: [u32; 2] = [12, 48];
const PARTS: u64 = 4;
/// It is small, since the place of a jump is chosen among many.
const MOST_LUCK: f64 = 0.001;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Point {
    pub at_ns: u64,
    pub runs: u32,
    pub failed: u32,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Jump {
    pub before: Point,
    pub after: Point,
    /// The probability of such a difference if there were no jump.
    pub luck: f64,
}

impl Jump {
    fn between(before: Point, after: Point) -> Self {
        let rate = |point: Point| Rate { failed: point.failed, passed: point.runs - point.failed, ..Rate::default() };
        Self { before, after, luck: chance_of_so_few(&rate(after), &rate(before)) }
    }

    fn is_sure(&self) -> bool {
        self.luck <= MOST_LUCK
    }
}

#[derive(Clone)]
pub struct Curve {
    points: BTreeMap<u64, Point>,
    /// A jump is narrowed to this.
    enough_ns: u64,
}

fn pooled(points: &[Point]) -> Point {
    let (runs, failed) = (points.iter().map(|it| it.runs).sum(), points.iter().map(|it| it.failed).sum());
    Point { at_ns: 0, runs, failed }
}

impl Curve {
    pub fn new(times_ns: impl Iterator<Item = u64>, enough_ns: u64) -> Self {
        Self { points: times_ns.map(|at_ns| (at_ns, Point { at_ns, ..Point::default() })).collect(), enough_ns }
    }

    pub fn hear(&mut self, at_ns: u64, failed: bool) {
        let point = self.points.entry(at_ns).or_insert(Point { at_ns, ..Point::default() });
        (point.runs, point.failed) = (point.runs + 1, point.failed + u32::from(failed));
    }

    pub fn points(&self) -> Vec<Point> {
        self.points.values().copied().collect()
    }

    /// The first point of the later side, for the cut that parts few failures from many best.
    fn cut(points: &[Point]) -> Option<usize> {
        let luck = |cut: usize| Jump::between(pooled(&points[..cut]), pooled(&points[cut..])).luck;
        let cuts = (1..points.len()).filter(|cut| points[..*cut].iter().any(|point| point.failed < point.runs));
        cuts.map(|cut| (luck(cut), cut)).min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, cut)| cut)
    }

    /// The times to fork at next, with how often.
    pub fn wanted(&self) -> Vec<(u64, u32)> {
        let points = self.points();
        let up_to = |runs: u32, points: &[Point]| {
            Vec::from_iter(points.iter().filter(|it| it.runs < runs).map(|it| (it.at_ns, runs - it.runs)))
        };
        let Some(cut) = Self::cut(&points) else { return up_to(FIRST_RUNS, &points) };
        let ends @ [before, after] = [points[cut - 1], points[cut]];
        let (width_ns, runs) = (after.at_ns - before.at_ns, before.runs.min(after.runs));
        if width_ns > self.enough_ns {
            return Vec::from_iter((1..PARTS).map(|part| (before.at_ns + width_ns / PARTS * part, FIRST_RUNS)));
        }
        let [least, most] = JUDGING_RUNS;
        match Jump::between(before, after).is_sure() {
            true => up_to(least, &ends),
            false if runs < most => up_to((2 * runs).clamp(least, most), &ends),
            // It may rise slowly, which only points further apart can show.
            false => up_to(least, &points),
        }
    }

    /// An estimate of the runs that come after those that are [wanted](Self::wanted) now.
    pub fn later_runs(&self) -> u32 {
        let points = self.points();
        let widths_ns = points.windows(2).map(|pair| pair[1].at_ns - pair[0].at_ns);
        let width_ns = match Self::cut(&points) {
            Some(cut) => (points[cut].at_ns - points[cut - 1].at_ns) / PARTS,
            None => widths_ns.max().unwrap_or(0),
        };
        let narrowings =
            std::iter::successors(Some(width_ns), |it| Some(it / PARTS)).take_while(|it| *it > self.enough_ns);
        let is_judging = Self::cut(&points).is_some() && width_ns * PARTS <= self.enough_ns;
        let judging = if is_judging { 0 } else { 2 * (JUDGING_RUNS[0] - FIRST_RUNS) };
        narrowings.count() as u32 * (PARTS as u32 - 1) * FIRST_RUNS + judging
    }

    /// The narrowest span around the best cut whose ends surely differ.
    pub fn jump(&self) -> Option<Jump> {
        let points = self.points();
        let (earlier, later) = points.split_at(Self::cut(&points)?);
        let jumps = earlier.iter().flat_map(|before| later.iter().map(|after| Jump::between(*before, *after)));
        jumps.filter(Jump::is_sure).min_by_key(|jump| jump.after.at_ns - jump.before.at_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oorandom::Rand64;

    const END: u64 = 600_000;

    fn inquire(seed: u128, chance: impl Fn(u64) -> f64) -> Option<Jump> {
        let (mut curve, mut random) = (Curve::new((0..=6).map(|step| END / 6 * step), 500), Rand64::new(seed));
        for _ in 0..super::super::MOST_ROUNDS {
            for (at, runs) in curve.wanted() {
                (0..runs).for_each(|_| curve.hear(at, at == END || random.rand_float() < chance(at)));
            }
        }
        curve.jump()
    }

    #[test]
    fn a_step_is_nearly_always_placed_within_a_second() {
        for (low, high, least) in [(0.0, 1.0, 200), (0.1, 1.0, 196), (0.3, 1.0, 190), (0.0, 0.8, 196)] {
            let is_found = |seed: &u128| {
                let step = Rand64::new(!seed).rand_range(1..END);
                let jump = inquire(*seed, |at| if at < step { low } else { high });
                jump.is_some_and(|it| [it.before, it.after].iter().all(|end| end.at_ns.abs_diff(step) <= 1000))
            };
            let found = (0..200).filter(is_found).count();
            assert!(found >= least, "{found} from {low} to {high}");
        }
    }

    #[test]
    fn a_certain_failure_has_no_moment_and_a_slow_rise_seldom_a_sharp_one() {
        assert!(inquire(0, |_| 1.0).is_none());
        let slow = (0..200).filter_map(|seed| inquire(seed, |at| at as f64 / END as f64));
        let sharp = slow.filter(|jump| jump.after.at_ns - jump.before.at_ns < END / 20).count();
        assert!(sharp <= 4, "{sharp}");
    }
}
