//! Putting arriving data in order, and choosing when to acknowledge it.

use super::connection::{Connection, Context, Origin, Position, State};
use crate::{Error, MILLISECOND, Ready};
use alloc::{collections::BTreeMap, vec::Vec};
use core::ops::Range;
use smoltcp::wire::{TcpControl, TcpRepr};

/// How long an acknowledgement waits for a reply to carry it. A reply within this time makes a connection interactive.
const ACK_DELAY_NS: u64 = 40 * MILLISECOND;
/// This many acknowledgements go without delay, at the start and after a silence or a duplicate.
const QUICK_ACKS: u32 = 16;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum AckDue {
    #[default]
    Never,
    At(u64),
    /// By the next flush, unless data carries it first.
    Now,
}

#[derive(Default)]
pub struct Receiver {
    pub origin: Origin,
    pub next: Position,
    /// What the last acknowledgement said.
    pub acknowledged: Position,
    /// The furthest that we have let the peer send.
    pub window_end: Position,
    /// It dropped the last data for lack of memory, and so advertises no window until it could offer a new one.
    pub is_refusing: bool,
    /// Windows are advertised in units of `1 << window_shift` bytes.
    pub window_shift: u8,
    /// Data that arrived past a hole.
    early: BTreeMap<Position, Vec<u8>>,
    pub early_bytes: usize,
    /// Its unbroken stretches, with the latest to grow last.
    islands: Vec<Range<Position>>,
    /// What came twice, until that is reported.
    duplicate: Option<Range<Position>>,
    /// Where the peer's FIN is, once a segment has shown it.
    pub fin: Option<Position>,
    /// The timestamp of the oldest segment that the next acknowledgement answers.
    pub echo: u32,
    pub ack_due: AckDue,
    quick_acks: u32,
    /// Replies follow requests closely, so an acknowledgement had better wait for one.
    pub is_interactive: bool,
    /// The largest segment seen.
    pub segment_bytes: usize,
    /// How many smaller ones have come since the last acknowledgement, and at least one if a write has ended.
    pushes: u32,
    pub received_ns: u64,
    pub ignores_probes_until_ns: u64,
    /// The program or the peer ended this direction.
    pub shut: bool,
}

impl Receiver {
    /// How much more the peer is told that it may send.
    pub fn window(&self) -> Position {
        if self.is_refusing { 0 } else { (self.window_end - self.next).max(0) }
    }

    pub fn forget_early(&mut self) {
        (self.early, self.early_bytes, self.islands) = Default::default();
    }

    /// Notes that a segment is acknowledging all that has come. Gives the ranges that it reports beyond that.
    pub fn report(&mut self) -> [Option<Range<Position>>; 3] {
        if core::mem::take(&mut self.ack_due) != AckDue::Never {
            self.quick_acks = self.quick_acks.saturating_sub(1);
        }
        (self.acknowledged, self.pushes) = (self.next, 0);
        let mut ranges = self.duplicate.take().into_iter().chain(self.islands.iter().rev().cloned());
        core::array::from_fn(|_| ranges.next())
    }

    pub fn note_reply(&mut self, now_ns: u64) {
        self.is_interactive |= self.next > 1 && now_ns < self.received_ns + ACK_DELAY_NS;
    }

    /// Acknowledges at once when the program has read all of a message, unless a reply is likely.
    pub fn note_drained(&mut self) {
        if self.ack_due != AckDue::Never && self.pushes > self.is_interactive.into() {
            self.ack_due = AckDue::Now;
        }
    }

    fn add_island(&mut self, mut range: Range<Position>) {
        self.islands.retain(|other| {
            let is_apart = other.end < range.start || range.end < other.start;
            if !is_apart {
                range = range.start.min(other.start)..range.end.max(other.end);
            }
            is_apart
        });
        self.islands.push(range);
    }
}

impl Connection {
    pub(super) fn take_data(&mut self, context: &mut Context, segment: &TcpRepr, start: Position) {
        if segment.is_empty() || !matches!(self.state, State::Established | State::FinWait1 | State::FinWait2) {
            return;
        }
        let (len, is_fin) = (segment.payload.len(), segment.control == TcpControl::Fin);
        let (end, before) = (start + len as Position, self.receive.next);
        if len > 0 && end > before && self.receive.shut && self.send.shut {
            return self.abort(context, Some(Error::Reset));
        }
        let lacks_memory = len > 0 && self.share.pool.overflows();
        self.receive.is_refusing = lacks_memory && self.has_its_least(context.options);
        if self.receive.is_refusing || (lacks_memory && start > before) {
            return self.send_ack(context);
        }
        // Linux answers every other segment, so on a lossy link one lost answer costs little. Batches share an answer.
        let segment_bytes = self.flights.segment_bytes;
        if len <= segment_bytes && before - self.receive.acknowledged >= segment_bytes as Position {
            self.acknowledge(context);
        }
        self.note_timestamp(segment, start);
        let data = &segment.payload[..(end.min(self.receive.window_end) - start).max(0) as usize];
        if is_fin {
            self.receive.fin = Some(end);
        }
        if start > before {
            self.keep_early(context, start, data, is_fin && data.len() == len);
            return self.send_ack(context);
        }
        let had_hole = !self.receive.islands.is_empty();
        self.append(start, data);
        while let Some(entry) = self.receive.early.first_entry().filter(|entry| *entry.key() <= self.receive.next) {
            let (start, data) = entry.remove_entry();
            self.receive.early_bytes -= data.len();
            self.append(start, &data);
        }
        let next = self.receive.next;
        self.receive.islands.retain(|island| island.start > next);
        // A sender that shares a full pool has less than a segment of loopback to send until it is answered.
        let is_urgent = had_hole || data.len() < len || self.share.pool.free_bytes() == 0;
        self.schedule_ack(context.now_ns, segment, is_urgent);
        if next > before {
            self.receive.received_ns = context.now_ns;
            self.time_sender(context.now_ns, segment);
            context.wake |= self.ready(context.options) & Ready::READ;
        }
        if self.receive.fin == Some(next) {
            self.take_fin(context);
        }
    }

    fn keep_early(&mut self, context: &Context, start: Position, data: &[u8], is_fin: bool) {
        let (receive, range) = (&mut self.receive, start..start + data.len() as Position + Position::from(is_fin));
        if receive.islands.iter().any(|island| island.start <= start && range.end <= island.end) {
            receive.duplicate = Some(range.clone());
        } else if range.is_empty() || receive.early_bytes >= 2 * context.options.receive_buffer_bytes {
            return;
        } else {
            receive.early_bytes += data.len();
            receive.early_bytes -= receive.early.insert(start, data.to_vec()).map_or(0, |old| old.len());
        }
        receive.add_island(range);
    }

    /// Answers data that the window has no place for, as when it has come before.
    pub(super) fn take_misplaced(&mut self, context: &mut Context, range: Range<Position>) {
        if range.end <= self.receive.next {
            (self.receive.duplicate, self.receive.is_interactive) = (Some(range), false);
        }
        self.receive.quick_acks = QUICK_ACKS;
        self.send_ack(context);
    }

    fn schedule_ack(&mut self, now_ns: u64, segment: &TcpRepr, is_urgent: bool) {
        let (receive, len) = (&mut self.receive, segment.payload.len());
        if receive.segment_bytes == 0 || now_ns > receive.received_ns + self.round_trip.timeout_ns() {
            receive.quick_acks = QUICK_ACKS;
        }
        receive.segment_bytes = receive.segment_bytes.max(len).max(536).min(self.flights.segment_bytes);
        receive.pushes += u32::from(len < receive.segment_bytes);
        receive.pushes = receive.pushes.max((segment.control == TcpControl::Psh).into());
        let is_quick = receive.quick_acks > 0 && !receive.is_interactive;
        if is_urgent || is_quick || receive.next - receive.acknowledged > receive.segment_bytes as Position {
            receive.ack_due = AckDue::Now;
        } else if receive.ack_due == AckDue::Never {
            receive.ack_due = AckDue::At(now_ns + ACK_DELAY_NS);
        }
    }

    /// Acts on `TCP_QUICKACK`.
    pub fn set_quick_ack(&mut self, is_quick: bool) {
        self.receive.is_interactive = !is_quick;
        if is_quick && self.receive.ack_due != AckDue::Never {
            self.receive.ack_due = AckDue::Now;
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
        (self.receive.shut, self.receive.ack_due) = (true, AckDue::Now);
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
