//! Telling a segment that is so late that its sequence numbers may have come round, which is the job of RFC 7323's PAWS.
//!
//! All members' timestamps are of one clock, so a segment's own says how old it is.

use super::{connection::Connection, output::timestamp};
use smoltcp::wire::TcpRepr;

/// Far more than any window, and two of them are half of the sequence numbers.
const LAP_BYTES: i64 = 1 << 30;

#[derive(Default)]
pub struct Laps {
    count: i64,
    /// When the last whole one began, and the present one.
    began_ns: [u64; 2],
}

impl Connection {
    /// Whether the connection has carried a whole lap since this segment was sent.
    pub(super) fn is_lapped(&mut self, now_ns: u64, segment: &TcpRepr) -> bool {
        let (laps, count) = (&mut self.laps, (self.receive.next + self.send.unacknowledged) / LAP_BYTES);
        if count > laps.count {
            *laps = Laps { count, began_ns: [laps.began_ns[1], now_ns] };
        }
        let age_ns = segment.timestamp.map_or(0, |stamp| u64::from(timestamp(now_ns).wrapping_sub(stamp.tsval)) * 1000);
        now_ns.saturating_sub(age_ns) < laps.began_ns[0]
    }
}
