//! What a connection sends.

use super::connection::{Connection, Context, MAX_SEGMENT_BYTES, Position, State, WINDOW_SHIFT};
use crate::{Options, wire};
use lockstep_routing::Reach;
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

/// The largest segment that these options allow.
pub fn segment_limit(options: &Options) -> usize {
    if options.max_segment_bytes == 0 { MAX_SEGMENT_BYTES } else { options.max_segment_bytes }
}

fn largest_window(options: &Options) -> usize {
    match options.window_clamp_bytes {
        0 => options.receive_buffer_bytes,
        clamp => clamp.min(options.receive_buffer_bytes),
    }
}

impl Connection {
    /// Sends what the window, Nagle's rule and a cork allow, and arms the timer for it.
    pub(super) fn transmit(&mut self, context: &mut Context) {
        if self.in_handshake() || !self.has_undelivered() {
            return;
        }
        let (data_end, highest) = (self.data_end(), self.send.highest);
        let full = (self.send.segment_bytes as Position).min(self.send.largest_window / 2).max(1);
        while self.send.next < data_end + Position::from(self.send.shut) {
            let start = self.send.next;
            let end = data_end.min(self.send.window_end).min(start + full).max(start);
            let short = end - start < full;
            let wait = if self.timer.retransmits > 0 || (short && end < data_end) {
                // After a timeout one segment tests the path. And a sliver of window is not worth a segment.
                start > self.send.unacknowledged || (end == start && end < data_end)
            } else {
                let nagle = !context.options.no_delay && self.send.short_end > self.send.unacknowledged;
                let corked = (context.options.corked || self.send.more) && start >= self.send.pushed;
                short && (nagle || corked) && !self.send.shut && start >= highest
            };
            if wait {
                break;
            }
            if short {
                self.send.short_end = end;
            }
            self.send.next = self.send_data(context, start, end);
            self.send.highest = self.send.highest.max(self.send.next);
        }
        self.arm(context, self.send.highest > highest);
    }

    /// Sends again the segment that starts at `start`, up to `limit` at most. Returns where it ended.
    pub(super) fn resend(&mut self, context: &mut Context, start: Position, limit: Position) -> Position {
        let end = limit.min(self.data_end()).min(start + self.send.segment_bytes as Position);
        let end = self.send_data(context, start, end);
        self.send.highest = self.send.highest.max(end);
        end
    }

    /// Returns the position after the segment, which carries the FIN if that comes next.
    fn send_data(&mut self, context: &mut Context, start: Position, end: Position) -> Position {
        let fin = self.send.shut && end == self.data_end();
        let control = if fin { TcpControl::Fin } else { TcpControl::Psh };
        let header = self.header(context, control, start);
        let offset = |position: Position| (position - self.send.data_start) as usize;
        self.emit(context, &TcpRepr { payload: &self.outgoing[offset(start)..offset(end)], ..header });
        end + Position::from(fin)
    }

    /// Sends the SYN, with an ACK if the peer's has come.
    pub(super) fn send_syn(&mut self, context: &mut Context) {
        let mut syn = self.header(context, TcpControl::Syn, 0);
        syn.ack_number = syn.ack_number.filter(|_| self.state == State::SynReceived);
        syn.window_len = u16::try_from(self.receive.window_end - self.receive.next).unwrap_or(u16::MAX);
        syn.window_scale = Some(WINDOW_SHIFT);
        syn.max_seg_size = u16::try_from(segment_limit(context.options)).ok();
        syn.sack_permitted = true;
        (self.send.next, self.send.highest) = (1, 1);
        self.emit(context, &syn);
    }

    pub(super) fn send_ack(&mut self, context: &mut Context) {
        self.send_empty(context, TcpControl::None, self.send.highest);
    }

    /// An old sequence number, which a live peer must answer. With no echo, it is never taken for a plain acknowledgement.
    pub(super) fn send_probe(&mut self, context: &mut Context) {
        self.receive.echo = None;
        self.send_empty(context, TcpControl::None, self.send.unacknowledged - 1);
    }

    pub(super) fn send_reset(&mut self, context: &mut Context) {
        self.send_empty(context, TcpControl::Rst, self.send.highest);
    }

    fn send_empty(&mut self, context: &mut Context, control: TcpControl, position: Position) {
        let segment = self.header(context, control, position);
        self.emit(context, &segment);
    }

    /// Has an acknowledgement sent by the next flush, unless data carries it first.
    pub(super) fn owe_ack(&mut self, context: &mut Context) {
        if !core::mem::replace(&mut self.receive.owes_ack, true) && self.reach != Reach::Local {
            context.link.owing.push_back(context.id);
        }
    }

    /// Sends the acknowledgement that is owed, if any.
    pub fn acknowledge(&mut self, context: &mut Context) {
        if self.receive.owes_ack {
            self.send_ack(context);
        }
    }

    /// How far the peer could be allowed to send now.
    fn possible_window_end(&self, options: &Options) -> Position {
        let free = options.receive_buffer_bytes.saturating_sub(self.incoming.len()).min(largest_window(options));
        self.receive.next + (free >> WINDOW_SHIFT << WINDOW_SHIFT) as Position
    }

    /// Tells the peer of freed space, if the window that it knows could hold it up.
    pub(super) fn reopen_window(&mut self, context: &mut Context) {
        let capacity = largest_window(context.options) as Position;
        let known = self.receive.window_end - self.receive.next;
        let possible = self.possible_window_end(context.options) - self.receive.next;
        let open = matches!(self.state, State::Established | State::FinWait1 | State::FinWait2);
        if open && known <= capacity / 2 && possible - known >= (capacity / 4).min(MAX_SEGMENT_BYTES as Position) {
            self.owe_ack(context);
        }
    }

    /// A header that acknowledges all that has come.
    fn header(&mut self, context: &Context, control: TcpControl, position: Position) -> TcpRepr<'static> {
        let window_end = self.possible_window_end(context.options);
        let receive = &mut self.receive;
        receive.owes_ack = false;
        receive.window_end = receive.window_end.max(window_end);
        let echo = receive.echo.take();
        let number = |position| receive.origin.number(position);
        let sacked = receive.early.first_key_value().map(|(&start, data)| {
            (number(start).0.cast_unsigned(), number(start + data.len() as Position).0.cast_unsigned())
        });
        TcpRepr {
            ack_number: Some(number(receive.next)),
            window_len: u16::try_from((receive.window_end - receive.next).max(0) >> WINDOW_SHIFT).unwrap_or(u16::MAX),
            sack_ranges: [sacked, None, None],
            timestamp: Some(TcpTimestampRepr::new(timestamp(context.now_ns), echo.unwrap_or(0))),
            ..bare_segment((self.local.port(), self.remote.port()), control, self.send.origin.number(position))
        }
    }

    fn emit(&self, context: &mut Context, segment: &TcpRepr) {
        context.link.send(self.reach, wire::tcp(self.local.ip(), self.remote.ip(), segment));
    }
}
