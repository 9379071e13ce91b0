//! The congestion window, in segments: slow start, and then reno (RFC 5681) or cubic (RFC 9438) with Linux's constants.

use super::{connection::Position, round_trip::TICK_NS};
use crate::MILLISECOND;

pub const FIRST_WINDOW: u32 = 10;
/// What cubic keeps of the window at a loss, in 1024ths.
const KEPT: u64 = 717;
/// Its curve rises by one segment when the cube of the time, in milliseconds, does by this much.
const CUBED_MS_PER_SEGMENT: i128 = 2_500_000_000;
/// While the window stays as it is, Linux keeps cubic's step for this many more ticks.
const STEP_KEPT_TICKS: u64 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Algorithm {
    Cubic,
    Reno,
}

impl Algorithm {
    pub fn name(self) -> &'static str {
        match self {
            Self::Cubic => "cubic",
            Self::Reno => "reno",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        [Self::Cubic, Self::Reno].into_iter().find(|algorithm| algorithm.name() == name)
    }
}

/// Cubic's curve since the last loss.
struct Curve {
    began_ns: u64,
    /// It flattens out at this window, this long after it began.
    plateau: u32,
    plateau_ms: i128,
    /// The window that reno would have by now, and the acknowledged segments that count toward its next step.
    reno_window: u32,
    reno_credit: u32,
}

/// Cubic's latest step, and the window and the tick for which it was reckoned.
#[derive(Default)]
struct Step {
    segments: u32,
    window: u32,
    tick: u64,
}

/// One round trip of slow start, as HyStart watches it for signs of a full link.
#[derive(Default)]
struct Round {
    end: Position,
    began_ns: u64,
    /// The last acknowledgement of the unbroken train that began the round.
    train_ns: u64,
    least_ns: u64,
    samples: u32,
}

/// How much of the window the sender has lately used. One that is not used does not grow.
#[derive(Default)]
struct Usage {
    /// These two hold until this position is acknowledged.
    until: Position,
    was_full: bool,
    most: u32,
    /// When the window was last used up, and the most that has been used since.
    full_ns: u64,
    most_since: u32,
}

pub struct Congestion {
    pub window: u32,
    /// Slow start ends here.
    pub threshold: u32,
    /// Acknowledged segments that count toward the window's next step.
    credit: u32,
    /// The window at which cubic expects the next loss, or zero.
    last_peak: u32,
    curve: Option<Curve>,
    step: Step,
    round: Round,
    usage: Usage,
}

impl Default for Congestion {
    fn default() -> Self {
        let (curve, step, round, usage) = Default::default();
        Self { window: FIRST_WINDOW, threshold: i32::MAX as u32, credit: 0, last_peak: 0, curve, step, round, usage }
    }
}

impl Congestion {
    /// The threshold to return to, if the window turns out to have been cut for no good reason.
    pub fn proven_threshold(&self) -> u32 {
        self.threshold.max(self.window / 2 + self.window / 4)
    }

    /// Sets the threshold after a loss. Bringing the window down to it is the caller's work.
    pub fn back_off(&mut self, algorithm: Algorithm) {
        let window = u64::from(self.window);
        // A peak below the last one means that another stream has come, so leave it more room.
        self.last_peak =
            if self.window < self.last_peak { (window * (1024 + KEPT) / 2048) as u32 } else { self.window };
        self.threshold = if algorithm == Algorithm::Reno { window / 2 } else { window * KEPT / 1024 }.max(2) as u32;
        (self.curve, self.credit) = (None, 0);
    }

    /// Starts over after a timeout, with room for one more segment.
    pub fn collapse(&mut self, in_flight: u32) {
        (self.window, self.credit, self.last_peak, self.curve) = (in_flight + 1, 0, 0, None);
        self.step = Step::default();
    }

    /// The sender begins again, with nothing in flight. The window halves for each of these timeouts that it has idled.
    pub fn resume(&mut self, idle_ns: u64, timeouts: u64) {
        self.curve.iter_mut().for_each(|curve| curve.began_ns += idle_ns);
        if timeouts > 0 {
            self.threshold = self.proven_threshold();
            self.window = (self.window >> timeouts.min(31)).max(FIRST_WINDOW.min(self.window));
        }
    }

    /// Notes that `used` segments are out, from `unacknowledged` to `next`, and whether that is all that the window allows.
    pub fn note_usage(&mut self, unacknowledged: Position, next: Position, used: u32, is_full: bool) {
        let usage = &mut self.usage;
        if unacknowledged >= usage.until || is_full || (!usage.was_full && used > usage.most) {
            (usage.until, usage.was_full, usage.most) = (next, is_full, used);
        }
        usage.most_since = usage.most_since.max(used);
    }

    /// Shrinks a window that has gone unused for a timeout, after RFC 2861.
    pub fn shrink_if_unused(&mut self, now_ns: u64, timeout_ns: u64) {
        if !self.is_used() {
            if now_ns < self.usage.full_ns + timeout_ns {
                return;
            }
            self.threshold = self.proven_threshold();
            self.window = self.window.min(self.window.midpoint(self.usage.most_since.max(FIRST_WINDOW)));
        }
        (self.usage.full_ns, self.usage.most_since) = (now_ns, 0);
    }

    fn is_used(&self) -> bool {
        self.usage.was_full || (self.window < self.threshold && self.window < 2 * self.usage.most)
    }

    /// Ends cubic's slow start when acknowledgements span half a round trip, or round trips grow.
    pub fn watch_start(&mut self, now_ns: u64, ack: Position, next: Position, trip_ns: u64, least_ns: u64) {
        if !(16..self.threshold).contains(&self.window) {
            return;
        }
        let round = &mut self.round;
        if ack > round.end {
            *round = Round { end: next, began_ns: now_ns, train_ns: now_ns, least_ns: trip_ns, samples: 0 };
        }
        if now_ns - round.train_ns <= 2 * MILLISECOND {
            round.train_ns = now_ns;
        }
        (round.least_ns, round.samples) = (round.least_ns.min(trip_ns), round.samples + 1);
        let has_queued = round.least_ns > least_ns + (least_ns / 8).clamp(4 * MILLISECOND, 16 * MILLISECOND);
        if round.train_ns - round.began_ns > least_ns.midpoint(MILLISECOND) || (round.samples > 8 && has_queued) {
            self.threshold = self.window;
        }
    }

    /// Grows the window for this many delivered segments.
    pub fn grow(&mut self, algorithm: Algorithm, mut segments: u32, now_ns: u64, least_trip_ns: u64) {
        if !self.is_used() {
            return;
        }
        let quick = segments.min(self.threshold.saturating_sub(self.window));
        self.window += quick;
        segments -= quick;
        if segments > 0 {
            let step = match algorithm {
                Algorithm::Reno => self.window,
                Algorithm::Cubic => self.cubic_step(segments, now_ns, least_trip_ns),
            };
            self.credit = self.credit.min(step) + segments;
            self.window += self.credit / step;
            self.credit %= step;
        }
    }

    /// How many segments must be delivered for the window to grow by one. As on Linux, it is not reckoned anew each time,
    /// so on a short path one step lasts for many round trips.
    fn cubic_step(&mut self, segments: u32, now_ns: u64, least_trip_ns: u64) -> u32 {
        let (window, last_peak, tick) = (self.window, self.last_peak, now_ns / TICK_NS);
        self.curve.iter_mut().for_each(|curve| curve.reno_credit += segments);
        if window == self.step.window && tick <= self.step.tick + STEP_KEPT_TICKS {
            return self.step.segments;
        }
        let kept_step = Some(self.step.segments).filter(|_| self.curve.is_some() && tick == self.step.tick);
        let curve = self.curve.get_or_insert_with(|| Curve {
            began_ns: now_ns,
            plateau: last_peak.max(window),
            plateau_ms: cube_root(i128::from(last_peak.saturating_sub(window)) * CUBED_MS_PER_SEGMENT),
            reno_window: window,
            reno_credit: segments,
        });
        let age_ms = i128::from((now_ns + least_trip_ns).saturating_sub(curve.began_ns) / MILLISECOND);
        let target = i128::from(curve.plateau) + (age_ms - curve.plateau_ms).pow(3) / CUBED_MS_PER_SEGMENT;
        let step_to = |target: i128| match target - i128::from(window) {
            ..=0 => window.saturating_mul(100),
            more => (i128::from(window) / more) as u32,
        };
        let reno_step = (window * 15 / 8).max(1);
        let reno_growth = curve.reno_credit.saturating_sub(1) / reno_step;
        curve.reno_window += reno_growth;
        curve.reno_credit -= reno_growth * reno_step;
        // Until the first loss it grows by a twentieth in each round trip, at least.
        let most = if last_peak == 0 { 20 } else { u32::MAX };
        let segments = kept_step.unwrap_or(step_to(target)).min(step_to(curve.reno_window.into())).clamp(2, most);
        self.step = Step { segments, window, tick };
        segments
    }
}

fn cube_root(cube: i128) -> i128 {
    (0..24).rev().fold(0, |root: i128, bit| if (root | 1 << bit).pow(3) <= cube { root | 1 << bit } else { root })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_a_short_path_cubic_keeps_its_step_for_many_round_trips() {
        let mut congestion = Congestion { window: 2, ..Congestion::default() };
        congestion.back_off(Algorithm::Cubic);
        congestion.note_usage(0, 1, 2, true);
        let mut window_after = |trips: core::ops::Range<u64>| {
            trips.for_each(|trip| congestion.grow(Algorithm::Cubic, 2, trip * MILLISECOND / 2, MILLISECOND / 2));
            congestion.window
        };
        assert_eq!(window_after(0..64), 2);
        assert!(window_after(64..68) > 4);
    }
}
