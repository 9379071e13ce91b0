//! Translating a peer's real clock into this host's, to time pauses that cross hosts.
//!
//! A message's arrival time less its sending time is its delay plus the difference of the clocks. So the quickest
//! message each way bounds that difference, and the middle is the estimate, as in NTP.

use crate::message::Timing;

/// Old samples lose weight at this rate, which is above the drift between two disciplined clocks.
const DRIFT_DIVISOR: i64 = 20_000;
/// A peer with another clock needs samples both ways, so it gets an answer if it has heard nothing for this long.
const ECHO_AFTER_NS: i64 = 250_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Skew {
    /// The least transit of incoming messages, and when it was seen.
    inward: Option<(i64, i64)>,
    sent_real_ns: Option<i64>,
}

impl Skew {
    fn least_transit_ns(&self, real_ns: i64) -> Option<i64> {
        self.inward.map(|(transit_ns, seen_ns)| transit_ns.saturating_add((real_ns - seen_ns) / DRIFT_DIVISOR))
    }

    /// The times for a message that leaves now.
    pub fn stamp(&mut self, real_ns: i64) -> Timing {
        self.sent_real_ns = Some(real_ns);
        Timing { sent_real_ns: real_ns, least_transit_ns: self.least_transit_ns(real_ns), ..Timing::default() }
    }

    /// Takes a sample. Returns what to add to the peer's times to get this host's.
    pub fn observe(&mut self, real_ns: i64, timing: Timing) -> i64 {
        let transit_ns = real_ns.saturating_sub(timing.sent_real_ns);
        let inward_ns = self.least_transit_ns(real_ns).unwrap_or(i64::MAX).min(transit_ns);
        if inward_ns == transit_ns {
            self.inward = Some((transit_ns, real_ns));
        }
        match timing.least_transit_ns {
            None => inward_ns,
            // Clocks count from their machine's boot, so two that cannot be told apart are one machine's.
            Some(outward_ns) if inward_ns >= 0 && outward_ns >= 0 => 0,
            Some(outward_ns) => (inward_ns.saturating_sub(outward_ns) / 2).min(inward_ns),
        }
    }

    pub fn owes_echo(&self, real_ns: i64) -> bool {
        self.sent_real_ns.is_none_or(|sent_ns| real_ns - sent_ns >= ECHO_AFTER_NS)
    }
}
