//! What a connection sends.

use super::{
    buffers::window_shift,
    connection::{Connection, Context, MAX_BATCH_BYTES, Position, State},
    laps,
    receiver::AckDue,
    recovery::Phase,
};
use crate::wire;
use core::ops::Range;
use smoltcp::wire::{TcpControl, TcpRepr, TcpSeqNumber, TcpTimestampRepr};

/// A segment with nothing optional.
pub fn bare_segment(ports: (u16, u16), control: TcpControl, seq_number: TcpSeqNumber) -> TcpRepr<'static> {
    TcpRepr {
        src_port: ports.0,
        dst_port: ports.1,
        control,
        seq_number,
        ack_number: None,
        window_len: 0,
        window_scale: None,
        max_seg_size: None,
        sack_permitted: false,
        sack_ranges: [None; 3],
        timestamp: None,
        payload: &[],
    }
}

/// A time as a TCP timestamp, in microseconds that wrap.
pub fn timestamp(ns: u64) -> u32 {
    (ns / 1000) as u32
}

impl Connection {
    /// The size of a segment that is worth sending without waiting for more.
    pub(super) fn full_bytes(&self) -> usize {
        self.flights.segment_bytes.min(self.send.largest_window as usize / 2).max(1)
    }

    /// How many segments of this size the congestion window allows in the next batch.
    pub(super) fn quota(&self, segment_bytes: usize) -> usize {
        (self.congestion.window.saturating_sub(self.flights.in_flight()) as usize).min(MAX_BATCH_BYTES / segment_bytes)
    }

    /// Sends what the windows, Nagle's rule and a cork allow, and arms the timer for it.
    pub(super) fn transmit(&mut self, context: &mut Context) {
        if self.in_handshake() || !self.has_undelivered() {
            return;
        }
        if self.send.is_refused {
            return self.arm(context, false);
        }
        self.resend_lost(context);
        let (before, full_bytes, timeout_ns) = (self.send.next, self.full_bytes(), self.round_trip.timeout_ns());
        let shrinks = context.sysctls.tcp_slow_start_after_idle != 0 && self.recovery.phase == Phase::Open;
        if before == self.send.unacknowledged {
            let idle_ns = context.now_ns - core::mem::replace(&mut self.send.sent_ns, context.now_ns);
            self.congestion.resume(idle_ns, if shrinks { idle_ns / timeout_ns } else { 0 });
        }
        while let quota @ 1.. = self.quota(full_bytes)
            && self.send_new(context, quota * full_bytes)
        {}
        let (sent_new, is_full) = (self.send.next > before, self.flights.in_flight() >= self.congestion.window);
        if sent_new || is_full {
            self.congestion.note_usage(
                self.send.unacknowledged,
                self.send.next,
                self.flights.unacknowledged(),
                is_full,
            );
            if shrinks {
                self.congestion.shrink_if_unused(context.now_ns, timeout_ns);
            }
        }
        self.arm(context, sent_new);
    }

    /// Sends one batch of data that has not gone before, or the FIN. Returns whether there was any that could go.
    pub(super) fn send_new(&mut self, context: &mut Context, most_bytes: usize) -> bool {
        let (send, start, data_end) = (&self.send, self.send.next, self.data_end());
        if start >= data_end + Position::from(send.shut) {
            return false;
        }
        let mut end = data_end.min(send.window_end).min(start + most_bytes as Position).max(start);
        let short_start = end - (end - start) % self.full_bytes() as Position;
        let waits = if end < data_end {
            // A sliver of window is not worth a segment.
            short_start > send.unacknowledged
        } else {
            let nagle = !context.options.no_delay && send.short_end > send.unacknowledged;
            let corked = (context.options.corked || send.more) && short_start >= send.pushed;
            (nagle || corked) && !send.shut
        };
        if waits {
            end = short_start;
        } else if short_start < end {
            self.send.short_end = end;
        }
        end += Position::from(self.send.shut && end == data_end);
        if end > start {
            self.send.next = end;
            self.flights.add(start..end, context.now_ns);
            self.send_data(context, start..end);
        }
        end > start
    }

    /// The range may end with the FIN's position.
    pub(super) fn send_data(&mut self, context: &mut Context, range: Range<Position>) {
        self.recovery.note_sent(self.flights.segments(range.clone()));
        // A bare FIN is no reply, and none can follow it for an acknowledgement to wait for.
        if range.start < self.data_end() {
            self.receive.note_reply(context.now_ns);
        }
        self.send.sent_ns = context.now_ns;
        let control = if range.end > self.data_end() { TcpControl::Fin } else { TcpControl::Psh };
        let header = self.header(context, control, range.start);
        let offset = |position: Position| (position.min(self.data_end()) - self.send.data_start) as usize;
        self.emit(context, &TcpRepr { payload: &self.outgoing[offset(range.start)..offset(range.end)], ..header });
    }

    /// Sends the SYN, with an ACK if the peer's has come.
    pub(super) fn send_syn(&mut self, context: &mut Context) {
        if self.send.next == 0 {
            self.receive.window_shift = window_shift(context.options, context.sysctls);
        }
        let mut syn = self.header(context, TcpControl::Syn, 0);
        syn.ack_number = syn.ack_number.filter(|_| self.state == State::SynReceived);
        syn.window_len = u16::try_from(self.receive.window_end - self.receive.next).unwrap_or(u16::MAX);
        syn.window_scale = Some(self.receive.window_shift);
        syn.max_seg_size = Some(self.segment_limit(context));
        syn.sack_permitted = true;
        self.send.next = 1;
        self.emit(context, &syn);
    }

    /// The largest segment that the link and the program allow, with its options.
    pub(super) fn segment_limit(&self, context: &Context) -> u16 {
        let to = self.remote.ip();
        let link_bytes = context.link.mtu_to(to).saturating_sub(if to.is_ipv4() { 40 } else { 60 });
        Some(context.options.max_segment_bytes).filter(|&bytes| bytes > 0).unwrap_or(link_bytes).min(link_bytes) as u16
    }

    pub(super) fn send_ack(&mut self, context: &mut Context) {
        self.send_empty(context, TcpControl::None, self.send.next);
    }

    /// An acknowledgement that the peer must answer if it has no such connection, or if `position` is an old one.
    pub(super) fn send_probe(&mut self, context: &mut Context, position: Position) {
        let timestamp = Some(TcpTimestampRepr::new(timestamp(context.now_ns), 0));
        let segment = TcpRepr { timestamp, ..self.header(context, TcpControl::None, position) };
        self.emit(context, &segment);
    }

    pub(super) fn send_reset(&mut self, context: &mut Context) {
        self.send_empty(context, TcpControl::Rst, self.send.next);
    }

    fn send_empty(&mut self, context: &mut Context, control: TcpControl, position: Position) {
        let segment = self.header(context, control, position);
        self.emit(context, &segment);
    }

    /// Sends the acknowledgement that is due now, if any.
    pub fn acknowledge(&mut self, context: &mut Context) {
        if self.receive.ack_due == AckDue::Now {
            self.send_ack(context);
        }
    }

    /// A header that acknowledges all that has come.
    fn header(&mut self, context: &Context, control: TcpControl, position: Position) -> TcpRepr<'static> {
        let possible = self.possible_window(context.options);
        let receive = &mut self.receive;
        receive.window_end = receive.window_end.max(receive.next + possible);
        receive.is_refusing &= possible == 0;
        let (ranges, window) = (receive.report(), receive.window());
        let number = |position| receive.origin.number(position).0.cast_unsigned();
        TcpRepr {
            ack_number: Some(receive.origin.number(receive.next)),
            window_len: u16::try_from(window >> receive.window_shift).unwrap_or(u16::MAX),
            sack_ranges: ranges.map(|range| range.map(|range| (number(range.start), number(range.end)))),
            timestamp: Some(TcpTimestampRepr::new(timestamp(context.now_ns), receive.echo)),
            ..bare_segment((self.local.port(), self.remote.port()), control, self.send.origin.number(position))
        }
    }

    fn emit(&self, context: &mut Context, segment: &TcpRepr) {
        // Addresses come and go while a connection lasts.
        let (link, from, to) = (&mut *context.link, self.local.ip(), self.remote.ip());
        if link.may_send_from(from, context.options) {
            let batch = wire::batch(from, to, segment, self.flights.segment_bytes, laps::era(context.now_ns));
            link.send_from(link.reach(to), context.options.sender, batch);
        }
    }
}
