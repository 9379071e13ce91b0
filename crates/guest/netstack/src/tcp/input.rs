//! What a connection does with a segment, after RFC 9293.

use super::{
    buffers::Buffer,
    connection::{Connection, Context, MAX_BATCH_BYTES, Origin, Position, State},
    scoreboard::Scoreboard,
};
use crate::{Error, MILLISECOND, Ready, frames::MIN_SEGMENT_BYTES};
use smoltcp::wire::{TcpControl, TcpRepr};

/// `tcp_invalid_ratelimit`. It also keeps two confused ends from answering each other without end.
const PROBE_ANSWER_GAP_NS: u64 = 500 * MILLISECOND;

/// What a timestamp takes of each segment.
pub(super) const OPTION_BYTES: usize = 12;

/// The segment belongs to no connection that we know, and must be answered with a reset.
pub struct Stray;

impl Connection {
    /// Answers the SYN that began a passive or a simultaneous open.
    pub fn answer_syn(&mut self, context: &mut Context, syn: &TcpRepr) {
        self.note_syn(context, syn);
        self.state = State::SynReceived;
        self.start(context);
    }

    fn note_syn(&mut self, context: &Context, syn: &TcpRepr) {
        self.receive.origin = Origin(syn.seq_number);
        self.receive.next = 1;
        self.receive.echo = syn.timestamp.map_or(0, |stamp| stamp.tsval);
        let bytes = usize::from(self.segment_limit(context).min(syn.max_seg_size.unwrap_or(536)));
        self.flights = Scoreboard::new(bytes.saturating_sub(OPTION_BYTES).clamp(MIN_SEGMENT_BYTES, MAX_BATCH_BYTES));
        self.send.window_shift = syn.window_scale.unwrap_or(0);
        self.open_window(1, syn.window_len.into());
    }

    /// Keeps the timestamp to echo, by the rule of RFC 7323.
    pub(super) fn note_timestamp(&mut self, segment: &TcpRepr, start: Position) {
        if let Some(stamp) = segment.timestamp.filter(|_| start <= self.receive.acknowledged) {
            self.receive.echo = stamp.tsval;
        }
    }

    fn open_window(&mut self, acknowledged: Position, window: Position) {
        self.send.window_end = self.send.window_end.max(acknowledged + window);
        self.send.largest_window = self.send.largest_window.max(window);
    }

    fn establish(&mut self, context: &mut Context) {
        self.state = State::Established;
        (self.timer.keep_alive_from_ns, self.receive.received_ns) = (context.now_ns, context.now_ns);
        self.grow_send_buffer(context);
        // More than one lost handshake is a sign of congestion.
        if self.timer.retransmits > 1 {
            self.congestion.window = 1;
        }
        context.wake |= Ready::WRITE;
    }

    /// A FIN takes no room, so what follows it may be one past the window.
    fn is_in_window(&self, start: Position) -> bool {
        (self.receive.next..=self.receive.window_end + 1).contains(&start)
    }

    /// Takes in a bare acknowledgement while there is nothing that it could let out. It is never answered.
    pub(super) fn note_ack(&mut self, context: &mut Context, segment: &TcpRepr, sent_ns: u64) {
        if self.is_lapped(context.now_ns, sent_ns) {
            return;
        }
        let ack = segment.ack_number.map(|number| self.send.origin.position(number, self.send.unacknowledged));
        let start = self.receive.origin.position(segment.seq_number, self.receive.next);
        let is_acceptable =
            |ack: &_| self.state != State::SynSent && *ack <= self.send.next && self.is_in_window(start);
        if let Some(ack) = ack.filter(is_acceptable) {
            self.take_ack(context, segment, ack);
            self.note_timestamp(segment, start);
            if self.has_undelivered() {
                self.arm(context, false);
            }
        }
    }

    /// `may_establish` is false while the listener's queue is full.
    pub fn input(
        &mut self,
        context: &mut Context,
        segment: &TcpRepr,
        sent_ns: u64,
        may_establish: bool,
    ) -> Result<(), Stray> {
        if self.is_lapped(context.now_ns, sent_ns) {
            return Ok(());
        }
        let ack = segment.ack_number.map(|number| self.send.origin.position(number, self.send.unacknowledged));
        if self.state == State::SynSent {
            return self.input_in_syn_sent(context, segment, ack);
        }
        let start = self.receive.origin.position(segment.seq_number, self.receive.next);
        let in_window = self.is_in_window(start);
        let end = start + segment.segment_len() as Position;
        match (segment.control, ack) {
            (TcpControl::Rst, _) if self.state == State::TimeWait && context.sysctls.tcp_rfc1337 != 0 => {}
            (TcpControl::Rst, _) if in_window => self.reset(context),
            (TcpControl::Rst, _) => {}
            (TcpControl::Syn, None) if self.state == State::SynReceived && start == 0 => {
                self.note_timestamp(segment, start);
                self.send_syn(context);
            }
            (TcpControl::Syn, Some(1)) if self.state == State::SynReceived && start == 0 => {
                self.establish(context);
                self.take_ack(context, segment, 1);
            }
            // If the peer has restarted, this makes it reset the old connection.
            (TcpControl::Syn, _) => self.send_probe(context, self.send.next),
            (_, None) => {}
            (_, Some(ack)) if self.state == State::SynReceived && ack != 1 => return Err(Stray),
            _ if self.state == State::SynReceived && !may_establish => {}
            _ if self.parent.is_some()
                && segment.is_empty()
                && self.timer.retransmits < context.options.defer_accept_retries => {}
            (_, Some(ack)) if ack > self.send.next => {}
            (_, Some(ack)) if in_window || (start < self.receive.next && self.receive.next < end) => {
                if self.state == State::SynReceived {
                    self.establish(context);
                }
                self.take_ack(context, segment, ack);
                if ack == self.send.unacknowledged {
                    self.heed_refusal(context, segment.window_len == 0);
                }
                self.take_data(context, segment, start);
                self.note_timestamp(segment, start);
                // `MSG_MORE` holds data back only until the peer is next heard.
                self.send.more = false;
                self.transmit(context);
            }
            _ if !segment.is_empty() => self.take_misplaced(context, start..end),
            _ if context.now_ns < self.receive.ignores_probes_until_ns => {}
            _ => {
                self.receive.ignores_probes_until_ns = context.now_ns + PROBE_ANSWER_GAP_NS;
                self.send_ack(context);
            }
        }
        Ok(())
    }

    fn input_in_syn_sent(
        &mut self,
        context: &mut Context,
        segment: &TcpRepr,
        ack: Option<Position>,
    ) -> Result<(), Stray> {
        match (segment.control, ack) {
            (TcpControl::Rst, Some(1)) => self.finish(context, Some(Error::Refused)),
            (TcpControl::Syn, Some(1)) => {
                self.note_syn(context, segment);
                self.establish(context);
                self.take_ack(context, segment, 1);
                // If this waited for the end of the turn, a later connection could overtake it in the backlog.
                self.send_ack(context);
            }
            (TcpControl::Syn, None) => self.answer_syn(context, segment),
            (_, None | Some(1)) => {}
            (_, Some(_)) => return Err(Stray),
        }
        Ok(())
    }

    fn reset(&mut self, context: &mut Context) {
        let error = match self.state {
            State::TimeWait => None,
            State::CloseWait => Some(Error::BrokenPipe),
            _ => Some(Error::Reset),
        };
        self.finish(context, error);
    }

    fn take_ack(&mut self, context: &mut Context, segment: &TcpRepr, ack: Position) {
        self.timer.heard(context.now_ns);
        self.soft_error = None;
        if ack < self.send.unacknowledged {
            return;
        }
        if segment.control != TcpControl::Syn {
            self.open_window(ack, Position::from(segment.window_len) << self.send.window_shift);
        }
        let (advances, is_cramped) = (ack > self.send.unacknowledged, !self.has_room(context.options));
        if advances {
            self.advance(context, ack);
        }
        self.take_report(context, segment, ack, advances);
        if is_cramped && self.flights.in_flight() < self.congestion.window {
            self.grow_send_buffer(context);
        }
    }

    /// Notes that the peer has taken its window back, and sends again as soon as it reopens.
    fn heed_refusal(&mut self, context: &mut Context, is_closed: bool) {
        let send = &mut self.send;
        // What is left of a window reads as zero also when it is less than a unit.
        let is_dropped = (send.window_end - send.unacknowledged) >> send.window_shift > 0 || self.timer.retransmits > 0;
        let is_refused = is_closed && is_dropped && send.next > send.unacknowledged;
        let was_refused = core::mem::replace(&mut send.is_refused, is_refused);
        if was_refused && !is_closed && self.has_undelivered() {
            self.time_out(context);
            self.timer.stop();
        }
    }

    /// Drops what the peer has newly acknowledged.
    fn advance(&mut self, context: &mut Context, ack: Position) {
        let fin_acknowledged = ack > self.data_end();
        let data_start = ack.min(self.data_end());
        self.outgoing.advance((data_start - self.send.data_start) as usize);
        (self.send.data_start, self.send.unacknowledged, self.send.is_refused) = (data_start, ack, false);
        self.share.set(self.buffered_bytes());
        self.send.is_starved &= self.pool_room() == 0;
        self.timer.stop();
        if !fin_acknowledged {
            return;
        }
        self.outgoing = Buffer::default();
        // A lingering close waits for this.
        context.wake |= Ready::WRITE;
        match self.state {
            State::FinWait1 => self.state = State::FinWait2,
            State::Closing => self.state = State::TimeWait,
            _ => return self.finish(context, None),
        }
        if self.orphan || self.state == State::TimeWait {
            self.wait_out(context);
        }
    }
}
