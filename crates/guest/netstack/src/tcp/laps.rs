//! Telling a segment that is so late that its sequence numbers may have come round, which is the job of RFC 7323's PAWS.
//!
//! All members' timestamps are of one clock, so a segment's own says how old it is. A timestamp wraps in 71 minutes,
//! so a packet also holds its *era*: how often it has. That is in IPv4's identification or IPv6's flow label, which may
//! be anything on Linux too.

use super::{connection::Connection, output::timestamp};
use crate::wire::IpPacket;
use smoltcp::wire::TcpRepr;

/// Far more than any window, and two of them are half of the sequence numbers.
const LAP_BYTES: i64 = 1 << 30;

#[derive(Default)]
pub struct Laps {
    count: i64,
    /// When the last whole one began, and the present one.
    began_ns: [u64; 2],
}

pub(super) fn era(ns: u64) -> u16 {
    ((ns / 1000) >> u32::BITS) as u16
}

/// When a segment was sent, to a microsecond. One with no timestamp counts as new.
pub(super) fn sent_ns(now_ns: u64, packet: &IpPacket, segment: &TcpRepr) -> u64 {
    let long_stamp = |era: u16, stamp: u32| u64::from(era) << u32::BITS | u64::from(stamp);
    let now = long_stamp(era(now_ns), timestamp(now_ns));
    let then = segment.timestamp.map_or(now, |stamp| long_stamp(packet.tcp_era(), stamp.tsval));
    now_ns.saturating_sub(now.wrapping_sub(then) % (1 << (u16::BITS + u32::BITS)) * 1000)
}

impl Connection {
    /// Whether the connection has carried a whole lap since a segment was sent.
    pub(super) fn is_lapped(&mut self, now_ns: u64, sent_ns: u64) -> bool {
        let (laps, count) = (&mut self.laps, (self.receive.next + self.send.unacknowledged) / LAP_BYTES);
        if count > laps.count {
            *laps = Laps { count, began_ns: [laps.began_ns[1], now_ns] };
        }
        sent_ns < laps.began_ns[0]
    }
}
