//! What a connection does with a segment, after RFC 9293.

use super::{
    connection::{Connection, Context, Origin, Position, State, WINDOW_SHIFT},
    output::{segment_limit, timestamp},
};
use crate::{Error, MILLISECOND, Ready};
use bytes::{Buf, BytesMut};
use smoltcp::wire::{TcpControl, TcpRepr, TcpSeqNumber};

/// `tcp_invalid_ratelimit`. It also keeps two confused ends from answering each other without end.
const PROBE_ANSWER_GAP_NS: u64 = 500 * MILLISECOND;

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
        self.note_timestamp(syn);
        self.send.segment_bytes = segment_limit(context.options).min(syn.max_seg_size.unwrap_or(536).max(1).into());
        self.open_window(1, syn.window_len.into());
    }

    fn note_timestamp(&mut self, segment: &TcpRepr) {
        self.receive.echo = segment.timestamp.map(|stamp| stamp.tsval);
    }

    fn open_window(&mut self, acknowledged: Position, window: Position) {
        self.send.window_end = self.send.window_end.max(acknowledged + window);
        self.send.largest_window = self.send.largest_window.max(window);
    }

    fn establish(&mut self, context: &mut Context) {
        self.state = State::Established;
        (self.timer.keep_alive_from_ns, self.receive.received_ns) = (context.now_ns, context.now_ns);
        context.wake |= Ready::WRITE;
    }

    /// `may_establish` is false while the listener's queue is full.
    pub fn input(&mut self, context: &mut Context, segment: &TcpRepr, may_establish: bool) -> Result<(), Stray> {
        let ack = segment.ack_number.map(|number| self.send.origin.position(number, self.send.unacknowledged));
        if self.state == State::SynSent {
            return self.input_in_syn_sent(context, segment, ack);
        }
        let start = self.receive.origin.position(segment.seq_number, self.receive.next);
        // A FIN takes no room, so what follows it may be one past the window.
        let in_window = (self.receive.next..=self.receive.window_end + 1).contains(&start);
        let end = start + segment.segment_len() as Position;
        match (segment.control, ack) {
            (TcpControl::Rst, _) if in_window => self.reset(context),
            (TcpControl::Rst, _) => {}
            (TcpControl::Syn, None) if self.state == State::SynReceived && start == 0 => {
                self.note_timestamp(segment);
                self.send_syn(context);
            }
            (TcpControl::Syn, Some(1)) if self.state == State::SynReceived && start == 0 => {
                self.establish(context);
                self.take_ack(context, segment, 1);
            }
            // If the peer has restarted, this makes it reset the old connection.
            (TcpControl::Syn, _) => self.send_ack(context),
            (_, None) => {}
            (_, Some(ack)) if self.state == State::SynReceived && ack != 1 => return Err(Stray),
            _ if self.state == State::SynReceived && !may_establish => {}
            _ if self.parent.is_some()
                && segment.is_empty()
                && self.timer.retransmits < context.options.defer_accept_retries => {}
            (_, Some(ack)) if ack > self.send.highest => {}
            (_, Some(ack)) if in_window || (start < self.receive.next && self.receive.next < end) => {
                if self.state == State::SynReceived {
                    self.establish(context);
                }
                self.take_ack(context, segment, ack);
                self.take_data(context, segment, start);
                self.transmit(context);
            }
            _ if segment.is_empty() && context.now_ns < self.receive.ignores_probes_until_ns => {}
            _ => {
                if segment.is_empty() {
                    self.receive.ignores_probes_until_ns = context.now_ns + PROBE_ANSWER_GAP_NS;
                }
                self.note_timestamp(segment);
                self.owe_ack(context);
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
        if ack < self.send.unacknowledged {
            return;
        }
        if segment.control != TcpControl::Syn {
            self.open_window(ack, Position::from(segment.window_len) << WINDOW_SHIFT);
        }
        if ack > self.send.unacknowledged {
            if let Some(stamp) = segment.timestamp.filter(|stamp| stamp.tsecr != 0) {
                let micros = timestamp(context.now_ns).wrapping_sub(stamp.tsecr).cast_signed();
                self.round_trip.sample(u64::try_from(micros).unwrap_or(0) * 1000);
                // The first copy arrived after all, so the rest is only late too, as behind a narrow link (RFC 3522).
                if self.timer.troubled_ns.is_some_and(|ns| stamp.tsecr.wrapping_sub(timestamp(ns)).cast_signed() < 0) {
                    self.send.next = self.send.highest;
                }
            }
            self.advance(context, ack);
        }
        if let Some((sacked, _)) = segment.sack_ranges[0] {
            // What was sent before a delivered segment is taken for lost. If it was only overtaken, it arrives twice.
            let hole_end = self.send.origin.position(TcpSeqNumber(sacked.cast_signed()), ack).min(self.send.next);
            self.send.repaired = self.send.repaired.max(ack);
            while self.send.repaired < hole_end {
                self.send.repaired = self.resend(context, self.send.repaired, hole_end);
            }
        }
    }

    /// Drops what the peer has newly acknowledged.
    fn advance(&mut self, context: &mut Context, ack: Position) {
        let fin_acknowledged = ack > self.data_end();
        let data_start = ack.min(self.data_end());
        self.outgoing.advance((data_start - self.send.data_start) as usize);
        (self.send.data_start, self.send.unacknowledged, self.send.next) = (data_start, ack, self.send.next.max(ack));
        self.timer.stop();
        if !fin_acknowledged {
            return;
        }
        self.outgoing = BytesMut::new();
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

    fn take_data(&mut self, context: &mut Context, segment: &TcpRepr, start: Position) {
        if segment.is_empty() || !matches!(self.state, State::Established | State::FinWait1 | State::FinWait2) {
            return;
        }
        let end = start + segment.payload.len() as Position;
        if !segment.payload.is_empty() && end > self.receive.next && self.receive.shut && self.send.shut {
            return self.abort(context, Some(Error::Reset));
        }
        self.note_timestamp(segment);
        let receive = &mut self.receive;
        let data = &segment.payload[..(end.min(receive.window_end) - start).max(0) as usize];
        if segment.control == TcpControl::Fin {
            receive.fin = Some(end);
        }
        let before = receive.next;
        if start <= before {
            self.append(start, data);
        } else if receive.early_bytes < 2 * context.options.receive_buffer_bytes {
            receive.early_bytes += data.len();
            receive.early_bytes -= receive.early.insert(start, data.to_vec()).map_or(0, |old| old.len());
        }
        while let Some(entry) = self.receive.early.first_entry().filter(|entry| *entry.key() <= self.receive.next) {
            let (start, data) = entry.remove_entry();
            self.receive.early_bytes -= data.len();
            self.append(start, &data);
        }
        if self.receive.next > before {
            self.receive.received_ns = context.now_ns;
            context.wake |= self.ready(context.options) & Ready::READ;
        }
        self.owe_ack(context);
        if self.receive.fin == Some(self.receive.next) {
            self.take_fin(context);
        }
    }

    /// Adds the part of `data` that is new.
    fn append(&mut self, start: Position, data: &[u8]) {
        let new = data.get((self.receive.next - start) as usize..).unwrap_or_default();
        self.incoming.extend_from_slice(new);
        self.receive.next += new.len() as Position;
    }

    fn take_fin(&mut self, context: &mut Context) {
        self.receive.next += 1;
        self.receive.shut = true;
        self.receive.forget_early();
        self.state = match self.state {
            State::Established => State::CloseWait,
            State::FinWait1 => State::Closing,
            _ => State::TimeWait,
        };
        if self.state == State::TimeWait {
            self.wait_out(context);
        }
        context.wake |= self.ready(context.options);
    }
}
