//! A connection's buffers: how they grow and shrink, and the window that one allows. As on Linux, half of a buffer is for overhead.

use super::{
    congestion::FIRST_WINDOW,
    connection::{Connection, Context, Position, State},
    output::timestamp,
    receiver::AckDue,
};
use crate::{MILLISECOND, Options, Sysctls, pool::LEAST_BYTES, sysctls::buffer_bytes};
use bytes::{Buf, BytesMut};
use core::ops::Deref;
use smoltcp::wire::TcpRepr;

/// What a buffer keeps for the next short message.
const KEPT_BYTES: usize = 2048;

/// Bytes that wait in order. Its memory stays within a small multiple of them, since only they count against the member.
#[derive(Default)]
pub struct Buffer {
    bytes: BytesMut,
    /// The most that its present allocation has held.
    most_bytes: usize,
}

impl Buffer {
    pub fn extend_from_slice(&mut self, data: &[u8]) {
        self.bytes.extend_from_slice(data);
        self.most_bytes = self.most_bytes.max(self.len());
    }

    /// Drops this many from the front.
    pub fn advance(&mut self, len: usize) {
        self.bytes.advance(len);
        if self.most_bytes > 4 * self.len() + KEPT_BYTES {
            *self = Self { bytes: self.bytes[..].into(), most_bytes: self.len() };
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

/// How fast the program reads.
#[derive(Default)]
pub struct Appetite {
    /// A round trip as the receiver sees it, and the echo that was last timed.
    trip_ns: Option<u64>,
    echo: u32,
    since_ns: u64,
    read_bytes: usize,
    /// The most that it has read in one round trip.
    most_bytes: usize,
}

fn largest_window(options: &Options) -> usize {
    let half = options.receive_buffer_bytes / 2;
    if options.window_clamp_bytes == 0 { half } else { options.window_clamp_bytes.min(half) }
}

/// The smallest unit in which the largest window can be advertised.
pub fn window_shift(options: &Options, sysctls: &Sysctls) -> u8 {
    let grown_bytes = if options.fixes_receive_buffer { 0 } else { buffer_bytes(sysctls.tcp_rmem[2]) };
    (usize::BITS - (options.receive_buffer_bytes.max(grown_bytes) >> 16).leading_zeros()) as u8
}

/// Raises a receive buffer that the program has not fixed, within the namespace's limit.
pub fn grow_receive_buffer(options: &mut Options, sysctls: &Sysctls, window_bytes: usize) {
    if !options.fixes_receive_buffer {
        let bytes = (2 * window_bytes).min(buffer_bytes(sysctls.tcp_rmem[2]));
        options.receive_buffer_bytes = options.receive_buffer_bytes.max(bytes);
    }
}

impl Connection {
    /// How much more the peer could be allowed to send now. A sliver is not worth offering.
    pub(super) fn possible_window(&self, options: &Options) -> Position {
        let (largest, shift) = (largest_window(options), self.receive.window_shift);
        let free = (options.receive_buffer_bytes.saturating_sub(self.incoming.len()) / 2).min(largest);
        let is_sliver = free < self.receive.segment_bytes.max(largest / 16).min(largest / 2);
        let free = match self.share.pool.free_bytes() {
            0 if self.has_its_least(options) => 0,
            pool_bytes => free.min(pool_bytes.max(4 * self.flights.segment_bytes)),
        };
        // A buffer that was made smaller than the unit must still let data in.
        if is_sliver || free == 0 { 0 } else { ((free >> shift).clamp(1, u16::MAX.into()) << shift) as Position }
    }

    /// Whether its reader has something to go on with, so that a full pool may refuse it more.
    pub(super) fn has_its_least(&self, options: &Options) -> bool {
        self.incoming.len() >= options.receive_low_water_bytes.max(LEAST_BYTES)
    }

    /// Tells the peer of freed space, if that at least doubles a window that could hold it up.
    pub(super) fn reopen_window(&mut self, context: &mut Context) {
        let open = matches!(self.state, State::Established | State::FinWait1 | State::FinWait2);
        if open && self.possible_window(context.options) >= (2 * self.receive.window()).max(1) {
            self.receive.ack_due = AckDue::Now;
        }
    }

    /// Times a round trip from an acknowledgement to the full segment that it let out.
    pub(super) fn time_sender(&mut self, now_ns: u64, segment: &TcpRepr) {
        let (appetite, is_full) = (&mut self.appetite, segment.payload.len() >= self.receive.segment_bytes);
        let Some(stamp) = segment.timestamp.filter(|stamp| is_full && stamp.tsecr != appetite.echo) else { return };
        let ns = (u64::from(timestamp(now_ns).wrapping_sub(stamp.tsecr)) * 1000).max(MILLISECOND);
        // A sender that paused makes a trip look long, so a short one is believed at once.
        let trip_ns = appetite.trip_ns.map_or(ns, |trip_ns| ns.min((7 * trip_ns + ns.min(4 * trip_ns)) / 8));
        (appetite.trip_ns, appetite.echo) = (Some(trip_ns), stamp.tsecr);
    }

    /// Makes room for twice what the program reads in a round trip, and for more while that is rising.
    pub(super) fn note_read(&mut self, context: &mut Context, len: usize) {
        let (appetite, segment_bytes) = (&mut self.appetite, self.flights.segment_bytes);
        appetite.read_bytes += len;
        if appetite.trip_ns.is_none_or(|trip_ns| context.now_ns < appetite.since_ns + trip_ns) {
            return;
        }
        let first_bytes = (FIRST_WINDOW as usize * segment_bytes).min(u16::MAX.into());
        let (bytes, most_bytes) = (core::mem::take(&mut appetite.read_bytes), appetite.most_bytes.max(first_bytes));
        if bytes > most_bytes && context.sysctls.tcp_moderate_rcvbuf != 0 {
            let window_bytes = 2 * bytes + 16 * segment_bytes;
            let ahead_bytes = 2 * window_bytes.saturating_mul(bytes - most_bytes).min(1 << 60) / most_bytes;
            grow_receive_buffer(context.options, context.sysctls, window_bytes + ahead_bytes);
        }
        (appetite.since_ns, appetite.most_bytes) = (context.now_ns, most_bytes.max(bytes));
    }

    /// Makes room for two congestion windows, at what a segment takes of Linux's memory.
    pub(super) fn grow_send_buffer(&self, context: &mut Context) {
        let cost_bytes = (self.flights.segment_bytes + 588).next_power_of_two() + 256;
        let bytes = 2 * cost_bytes * self.congestion.window.max(FIRST_WINDOW) as usize;
        let options = &mut *context.options;
        if !options.fixes_send_buffer {
            let bytes = bytes.min(buffer_bytes(context.sysctls.tcp_wmem[2]));
            options.send_buffer_bytes = options.send_buffer_bytes.max(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_that_is_nearly_drained_gives_its_memory_back() {
        for left in [0, 1, 100_000] {
            let mut buffer = Buffer::default();
            buffer.extend_from_slice(&alloc::vec![7; 4 << 20]);
            buffer.advance((4 << 20) - left);
            assert!(buffer.len() == left && buffer.iter().all(|&byte| byte == 7));
            assert!(!buffer.bytes.try_reclaim(1 << 20), "{left} bytes hold a large allocation");
        }
    }
}
