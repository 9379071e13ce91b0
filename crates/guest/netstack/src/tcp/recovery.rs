//! What a sender makes of acknowledgements: it grows its window, repairs losses, and takes back a cut that was needless.

use super::{
    congestion::Algorithm,
    connection::{Connection, Context, Position},
    output::timestamp,
    scoreboard::{Delivery, Fate},
};
use core::ops::Range;
use smoltcp::wire::{TcpRepr, TcpSeqNumber};

/// With this many segments beyond a hole, it is a loss, unless the link is known to reorder.
const DUPLICATES: u32 = 3;
/// A sender that has learnt more patience keeps it for this many repairs.
const PATIENT_REPAIRS: u32 = 16;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Open,
    /// Later segments have shown a loss.
    Repair,
    TimedOut,
}

/// How to take back the last cut of the window.
struct Undo {
    window: u32,
    threshold: u32,
    /// When the first segment went again, and how many of those the receiver has yet to report as duplicates.
    resent: Option<(u64, u32)>,
    /// Only the first answer after a timeout can show that it was early (RFC 5682).
    awaits_verdict: bool,
}

#[derive(Default)]
pub struct Recovery {
    pub phase: Phase,
    /// The phase ends when this is acknowledged.
    end: Position,
    undo: Option<Undo>,
    /// The window when the repair began, and the segments delivered and sent since.
    window_before: u32,
    delivered: u32,
    sent: u32,
    /// The end of a tail probe that repeated data, until it is known whether that data had been lost.
    pub probed_end: Option<Position>,
    /// The extra quarters of a round trip to wait for an overtaken segment, for how many more repairs, and where the
    /// round trip ends in which they last grew.
    patience: u64,
    patient_repairs: u32,
    patience_end: Position,
}

impl Recovery {
    pub fn note_sent(&mut self, segments: u32) {
        self.sent = self.sent.wrapping_add(segments);
    }
}

impl Connection {
    /// Whether nothing that was sent is known to be missing.
    pub(super) fn is_untroubled(&self) -> bool {
        self.recovery.phase == Phase::Open && self.flights.count(Fate::Sacked) + self.flights.count(Fate::Lost) == 0
    }

    /// Takes in what an acknowledgement says of the segments. `advances` if its `ack` is new.
    pub(super) fn take_report(&mut self, context: &mut Context, segment: &TcpRepr, ack: Position, advances: bool) {
        let (now_ns, origin, next) = (context.now_ns, self.send.origin, self.send.next);
        let position = |number: u32| origin.position(TcpSeqNumber(number.cast_signed()), ack).min(next);
        let blocks = segment.sack_ranges.map(|block| block.map(|(start, end)| position(start)..position(end)));
        let is_duplicate = |first: &Range<Position>| {
            first.start < ack || blocks[1].as_ref().is_some_and(|it| it.start <= first.start && first.end <= it.end)
        };
        let duplicate = blocks[0].clone().filter(|first| !first.is_empty() && is_duplicate(first));
        let sacked = blocks.into_iter().flatten().filter(|block| !block.is_empty());
        let delivery = self.flights.deliver(ack, sacked, now_ns, self.round_trip.least_ns);

        let echo = segment.timestamp.map(|stamp| stamp.tsecr).filter(|&echo| advances && echo != 0);
        let echoed_ns = echo.map(|echo| u64::from(timestamp(now_ns).wrapping_sub(echo)) * 1000);
        let timed_ns = delivery.sent_ns.filter(|_| !delivery.has_resent).map(|(first_ns, _)| now_ns - first_ns);
        if let Some(trip_ns) = timed_ns.or(echoed_ns.filter(|&ns| ns <= now_ns)) {
            self.round_trip.sample(trip_ns, ack, next);
        }
        // What went before the first segment's last copy is still coming through, so that copy cannot be overdue.
        if !advances
            && delivery.sent_ns.zip(self.flights.first_sent_ns()).is_some_and(|((ns, _), first_ns)| ns < first_ns)
        {
            self.restart_timeout(context);
        }
        duplicate.into_iter().for_each(|range| self.take_duplicate(range));
        if self.recovery.probed_end.take_if(|end| ack > *end).is_some() {
            self.congestion.back_off(context.options.algorithm);
            self.congestion.window = self.congestion.threshold;
        }
        self.end_phase(&delivery, echo, advances);
        let lost_before = self.flights.count(Fate::Lost);
        if delivery.segments > 0 && (!self.is_untroubled() || delivery.has_resent) {
            self.find_losses(context);
        }
        if self.recovery.phase == Phase::Repair {
            self.pace_repair(delivery.segments, advances && self.flights.count(Fate::Lost) == lost_before);
        } else if advances || self.flights.reordering > DUPLICATES {
            let (algorithm, least_ns) = (context.options.algorithm, self.round_trip.least_ns);
            if let Some((_, last_ns)) = delivery.sent_ns.filter(|_| algorithm == Algorithm::Cubic) {
                self.congestion.watch_start(now_ns, ack, next, now_ns - last_ns, least_ns);
            }
            self.congestion.grow(algorithm, delivery.segments, now_ns, least_ns);
        }
    }

    /// The receiver got this range twice (RFC 2883).
    fn take_duplicate(&mut self, range: Range<Position>) {
        let recovery = &mut self.recovery;
        if recovery.probed_end.take_if(|end| *end == range.end).is_some() {
            return;
        }
        if let Some(Undo { resent: Some((_, count)), .. }) = &mut recovery.undo {
            *count = count.saturating_sub(self.flights.segments(range));
            self.flights.has_reordered = true;
            if self.send.unacknowledged >= recovery.patience_end {
                (recovery.patience, recovery.patient_repairs) = (recovery.patience + 1, PATIENT_REPAIRS);
                recovery.patience_end = self.send.next;
            }
        }
    }

    /// Ends a repair or a timeout that is over, or that was a mistake.
    fn end_phase(&mut self, delivery: &Delivery, echo: Option<u32>, advances: bool) {
        let (recovery, congestion) = (&mut self.recovery, &mut self.congestion);
        let is_over = recovery.phase != Phase::Open && self.send.unacknowledged >= recovery.end;
        let is_settled = is_over || recovery.phase == Phase::TimedOut || self.flights.count(Fate::Resent) == 0;
        let was_needless = |undo: &mut Undo| {
            let Some((resent_ns, count)) = undo.resent else { return false };
            // The echo is of the first copy, so that was only late (RFC 3522).
            let was_late = echo.is_some_and(|echo| echo.wrapping_sub(timestamp(resent_ns)).cast_signed() < 0);
            let was_early = undo.awaits_verdict && delivery.sent_ns.is_some_and(|(sent_ns, _)| sent_ns < resent_ns);
            undo.awaits_verdict &= !advances;
            count == 0 || was_early || (was_late && is_settled && recovery.phase != Phase::Open)
        };
        if let Some(undo) = recovery.undo.take_if(was_needless) {
            congestion.window = congestion.window.max(undo.window);
            congestion.threshold = congestion.threshold.max(undo.threshold);
            self.flights.has_reordered |= recovery.phase == Phase::Repair;
            self.flights.turn(Fate::Lost, Fate::Sent);
            recovery.phase = Phase::Open;
        } else if is_over {
            if recovery.phase == Phase::Repair {
                congestion.window = congestion.threshold;
            }
            recovery.phase = Phase::Open;
        }
    }

    /// Marks what has been overtaken for too long, and begins a repair if one is needed.
    pub(super) fn find_losses(&mut self, context: &Context) {
        let is_sure = self.recovery.phase != Phase::Open || self.flights.count(Fate::Sacked) >= DUPLICATES;
        let quarters = if is_sure && !self.flights.has_reordered { 0 } else { 1 + self.recovery.patience };
        let patience_ns = (self.round_trip.least_ns / 4 * quarters).min(self.round_trip.mean_ns.unwrap_or(0));
        let due_ns = self.flights.find_losses(context.now_ns, patience_ns);
        self.timer.await_overtaken(context.now_ns, due_ns);
        if self.recovery.phase == Phase::Open && self.flights.count(Fate::Lost) > 0 {
            self.cut_window(context);
            let recovery = &mut self.recovery;
            (recovery.phase, recovery.end) = (Phase::Repair, self.send.next);
            (recovery.window_before, recovery.delivered, recovery.sent) = (self.congestion.window, 0, 0);
            recovery.patient_repairs = recovery.patient_repairs.saturating_sub(1);
            if recovery.patient_repairs == 0 {
                recovery.patience = 0;
            }
        }
    }

    fn cut_window(&mut self, context: &Context) {
        let (window, threshold) = (self.congestion.window, self.congestion.proven_threshold());
        self.recovery.undo = Some(Undo { window, threshold, resent: None, awaits_verdict: false });
        self.recovery.probed_end = None;
        self.congestion.back_off(context.options.algorithm);
    }

    /// Brings the window to its threshold in step with what is delivered (RFC 6937).
    pub(super) fn pace_repair(&mut self, segments: u32, is_going_well: bool) {
        if segments == 0 {
            return;
        }
        let (recovery, in_flight, threshold) =
            (&mut self.recovery, self.flights.in_flight(), self.congestion.threshold);
        recovery.delivered += segments;
        let allowed = if in_flight > threshold {
            let share = (u64::from(threshold) * u64::from(recovery.delivered)).div_ceil(recovery.window_before.into());
            (share as u32).saturating_sub(recovery.sent)
        } else {
            let earned = recovery.delivered.saturating_sub(recovery.sent).max(segments);
            (earned + u32::from(is_going_well)).min(threshold - in_flight)
        };
        self.congestion.window = (in_flight + allowed.max((recovery.sent == 0).into())).max(1);
    }

    /// One segment tests the path.
    pub(super) fn time_out(&mut self, context: &mut Context) {
        let is_first = self.recovery.phase == Phase::Open;
        if is_first || (self.recovery.phase == Phase::TimedOut && self.timer.retransmits == 0) {
            self.cut_window(context);
        }
        self.recovery.undo.iter_mut().for_each(|undo| undo.awaits_verdict = is_first || self.timer.retransmits > 0);
        (self.recovery.phase, self.recovery.end, self.recovery.probed_end) = (Phase::TimedOut, self.send.next, None);
        self.flights.time_out(context.now_ns);
        self.congestion.collapse(self.flights.in_flight());
        self.resend_lost(context);
    }

    /// A router has told of a narrow link. What was too large goes again at once, and is no sign of congestion.
    pub(super) fn fit_to_path(&mut self, context: &mut Context) {
        let bytes = usize::from(self.segment_limit(context)).saturating_sub(super::input::OPTION_BYTES);
        if (crate::frames::MIN_SEGMENT_BYTES..self.flights.segment_bytes).contains(&bytes) && !self.in_handshake() {
            self.flights.shrink_segments(bytes);
            if self.flights.count(Fate::Lost) > 0 {
                (self.recovery.phase, self.recovery.end) = (Phase::TimedOut, self.send.next);
                (self.recovery.undo, self.recovery.probed_end) = (None, None);
            }
            self.transmit(context);
        }
    }

    /// Sends again what was lost, as far as the window allows.
    pub(super) fn resend_lost(&mut self, context: &mut Context) {
        while self.flights.count(Fate::Lost) > 0
            && let Some(range) = self.flights.next_lost(self.quota(self.flights.segment_bytes))
        {
            if let Some(undo) = &mut self.recovery.undo {
                undo.resent.get_or_insert((context.now_ns, 0)).1 += self.flights.segments(range.clone());
            }
            if range.start == self.send.unacknowledged {
                self.restart_timeout(context);
            }
            self.flights.resend(range.clone(), context.now_ns);
            self.send_data(context, range);
        }
    }
}
