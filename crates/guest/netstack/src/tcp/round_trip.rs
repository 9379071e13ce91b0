//! The estimate of a round trip, and the timeout that follows from it.

use super::connection::Position;
use crate::{MILLISECOND, SECOND};

pub const FIRST_TIMEOUT_NS: u64 = SECOND;
pub const MIN_TIMEOUT_NS: u64 = 200 * MILLISECOND;
/// Linux's timers run on ticks, and its timeouts come out this much above their nominal value.
pub const TICK_NS: u64 = 4 * MILLISECOND;

/// That of RFC 6298. As on Linux, its margin grows at once, and shrinks only once in a round trip.
#[derive(Default)]
pub struct RoundTrip {
    pub mean_ns: Option<u64>,
    pub least_ns: u64,
    pub deviation_ns: u64,
    margin_ns: u64,
    /// The largest margin that the present round has called for, and where that round ends.
    round_margin_ns: u64,
    round_end: Position,
}

impl RoundTrip {
    /// Takes a sample from the acknowledgement of `ack`, when `next` is the first position yet to be sent.
    pub fn sample(&mut self, ns: u64, ack: Position, next: Position) {
        // A much shorter trip is no reason to wait longer, so it weighs less.
        let weight = |mean_ns: u64| if mean_ns > ns + self.deviation_ns { 32 } else { 4 };
        (self.mean_ns, self.least_ns, self.deviation_ns) = match self.mean_ns {
            None => (Some(ns), ns, ns / 2),
            Some(mean_ns) => {
                let deviation_ns = ((weight(mean_ns) - 1) * self.deviation_ns + mean_ns.abs_diff(ns)) / weight(mean_ns);
                (Some((7 * mean_ns + ns) / 8), self.least_ns.min(ns), deviation_ns)
            }
        };
        self.round_margin_ns = self.round_margin_ns.max(4 * self.deviation_ns).max(MIN_TIMEOUT_NS);
        self.margin_ns = self.margin_ns.max(self.round_margin_ns);
        if ack > self.round_end {
            self.margin_ns -= (self.margin_ns - self.round_margin_ns) / 4;
            (self.round_margin_ns, self.round_end) = (0, next);
        }
    }

    pub fn timeout_ns(&self) -> u64 {
        self.mean_ns.map_or(FIRST_TIMEOUT_NS, |mean_ns| mean_ns + self.margin_ns + TICK_NS)
    }
}
