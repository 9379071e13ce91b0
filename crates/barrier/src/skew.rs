//! Translating a peer's real clock into this host's, to time pauses that cross hosts.
//!
//! A message's arrival time less its sending time is its delay plus the difference of the clocks.
//! Taking the quickest message each way as equally quick gives the difference, as in NTP.

use crate::message::Timing;

/// Old samples lose weight at this rate, which is above the drift between two disciplined clocks.
const DRIFT_DIVISOR: i64 = 20_000;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Skew {
    /// The least transit of incoming messages, and when it was seen.
    inward: Option<(i64, i64)>,
}

impl Skew {
    pub fn least_transit_ns(&self, real_ns: i64) -> Option<i64> {
        self.inward.map(|(transit_ns, seen_ns)| transit_ns.saturating_add((real_ns - seen_ns) / DRIFT_DIVISOR))
    }

    /// Takes a sample. Returns what to add to the peer's times to get this host's.
    pub fn observe(&mut self, real_ns: i64, timing: Timing) -> i64 {
        let transit_ns = real_ns.saturating_sub(timing.sent_real_ns);
        let least_ns = self.least_transit_ns(real_ns).unwrap_or(i64::MAX).min(transit_ns);
        if least_ns == transit_ns {
            self.inward = Some((transit_ns, real_ns));
        }
        // No message arrives before it is sent, which bounds the answer while samples are few.
        timing.least_transit_ns.map_or(least_ns, |outward_ns| (least_ns.saturating_sub(outward_ns) / 2).min(least_ns))
    }
}
