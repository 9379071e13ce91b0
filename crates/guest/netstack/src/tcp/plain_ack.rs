//! Acknowledgements that an idle member need not wake for.
//!
//! A *plain* one answers data that was just sent, and says nothing else. While a stack [only notes](Stack::only_notes_acks)
//! them, taking one in sends nothing, wakes nobody and arms no timer before the member's next wake.

use super::{
    connection::{Connection, Position, State},
    output::timestamp,
    timers::MIN_TIMEOUT_NS,
};
use crate::{MILLISECOND, Marks, Options, Stack, wire::IpPacket};
use lockstep_routing::Reach;
use smoltcp::wire::{IpProtocol, TcpControl};

/// An IPv6 header, and a TCP header with a timestamp.
const MOST_BYTES: usize = 40 + 32;
/// The age of the data that a plain acknowledgement answers, at most.
const FRESH_NS: u64 = 2 * MILLISECOND;
/// This long after a connection has ended, no plain acknowledgement can still come for it and need a reset.
const SETTLE_NS: u64 = FRESH_NS + MILLISECOND;

/// Whether a packet that is sent now is a plain acknowledgement. It stays one only if it takes the base latency, so that
/// nothing overtakes it.
pub fn is_plain_ack(packet: &[u8], now_ns: u64) -> bool {
    let short = Some(packet).filter(|packet| packet.len() <= MOST_BYTES).and_then(IpPacket::parse);
    let direct = short.filter(|packet| packet.protocol == IpProtocol::Tcp && Marks::of(packet) == Marks::default());
    direct.and_then(|packet| packet.tcp()).is_some_and(|segment| {
        let is_fresh = |echo: u32| echo != 0 && timestamp(now_ns).wrapping_sub(echo) < timestamp(FRESH_NS);
        segment.control == TcpControl::None
            && segment.payload.is_empty()
            && segment.sack_ranges[0].is_none()
            && segment.timestamp.is_some_and(|stamp| is_fresh(stamp.tsecr))
    })
}

impl Connection {
    /// Whether an acknowledgement could change its state, release data, wake a writer or arm an early tail probe.
    pub(super) fn awaits_ack(&self, options: &Options) -> bool {
        let send = &self.send;
        match self.state {
            _ if self.reach == Reach::Local => false,
            State::Closed | State::TimeWait | State::FinWait2 => false,
            State::Established | State::CloseWait => {
                send.next < self.data_end()
                    || send.highest - send.unacknowledged > send.segment_bytes as Position
                    || !self.has_room(options)
            }
            _ => true,
        }
    }
}

impl Stack {
    /// Whether a member that sleeps from `now_ns` to `wake_ns` can take in plain acknowledgements when it wakes, as of
    /// their arrivals, with the same result. It does not count a wake for a timer that one of them would cancel.
    #[inline]
    pub fn only_notes_acks(&self, now_ns: u64, wake_ns: u64) -> bool {
        self.tcp.awaiting_acks == 0
            && self.tcp.changed_ns.is_some_and(|changed_ns| now_ns >= changed_ns + SETTLE_NS)
            && wake_ns < self.deadline_ns().unwrap_or(u64::MAX).min(now_ns + MIN_TIMEOUT_NS)
            && !(self.link.own().forwards_v4 || self.link.own().forwards_v6)
    }
}
