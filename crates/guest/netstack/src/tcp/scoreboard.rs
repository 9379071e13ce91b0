//! What has become of each batch that is not yet acknowledged. Losses are found by time, after RFC 8985.

use super::connection::Position;
use alloc::collections::VecDeque;
use core::ops::Range;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Sent,
    /// It is on its way again.
    Resent,
    Lost,
    /// The receiver has it, beyond a hole.
    Sacked,
}

/// Segments that went together, and have fared alike.
#[derive(Clone, Copy)]
struct Flight {
    start: Position,
    end: Position,
    sent_ns: u64,
    fate: Fate,
    was_resent: bool,
}

/// What one acknowledgement has newly reported.
#[derive(Default)]
pub struct Delivery {
    pub segments: u32,
    /// When the first and the last of those that went only once were sent.
    pub sent_ns: Option<(u64, u64)>,
    pub has_resent: bool,
}

#[derive(Default)]
pub struct Scoreboard {
    pub segment_bytes: usize,
    /// In order, with no gaps.
    flights: VecDeque<Flight>,
    /// The segments of each fate.
    counts: [u32; 4],
    /// When the latest flight to have arrived was sent, where it ends, and how long it took.
    latest: (u64, Position),
    latest_took_ns: u64,
    /// The end of all that had arrived before the present acknowledgement, and with it.
    arrived_end: [Position; 2],
    /// The link has let one segment overtake another.
    pub has_reordered: bool,
    /// The most segments, itself included, that one was found to be behind by. Duplicates alone show no such distance.
    pub reordering: u32,
    pub total_resent: u32,
}

impl Scoreboard {
    pub fn new(segment_bytes: usize) -> Self {
        Self { segment_bytes, ..Self::default() }
    }

    pub fn count(&self, fate: Fate) -> u32 {
        self.counts[fate as usize]
    }

    pub fn unacknowledged(&self) -> u32 {
        self.counts.iter().sum()
    }

    pub fn in_flight(&self) -> u32 {
        self.count(Fate::Sent) + self.count(Fate::Resent)
    }

    pub fn segments(&self, range: Range<Position>) -> u32 {
        ((range.end - range.start) as usize).div_ceil(self.segment_bytes) as u32
    }

    fn count_in(&mut self, flight: Flight) {
        self.counts[flight.fate as usize] += self.segments(flight.start..flight.end);
    }

    fn count_out(&mut self, flight: Flight) {
        self.counts[flight.fate as usize] -= self.segments(flight.start..flight.end);
    }

    fn change(&mut self, index: usize, change: impl FnOnce(&mut Flight)) {
        self.count_out(self.flights[index]);
        change(&mut self.flights[index]);
        self.count_in(self.flights[index]);
    }

    /// Returns the index of the first flight from `position` on, which it makes start there.
    fn split(&mut self, position: Position) -> usize {
        let index = self.flights.partition_point(|flight| flight.end <= position);
        let Some(&whole) = self.flights.get(index).filter(|flight| flight.start < position) else { return index };
        self.change(index, |flight| flight.end = position);
        self.flights.insert(index + 1, Flight { start: position, ..whole });
        self.count_in(self.flights[index + 1]);
        index + 1
    }

    pub fn add(&mut self, Range { start, end }: Range<Position>, now_ns: u64) {
        let flight = Flight { start, end, sent_ns: now_ns, fate: Fate::Sent, was_resent: false };
        self.count_in(flight);
        self.flights.push_back(flight);
    }

    /// Takes in an acknowledgement. No round trip is shorter than `least_ns`.
    pub fn deliver(
        &mut self,
        ack: Position,
        sacked: impl Iterator<Item = Range<Position>>,
        now_ns: u64,
        least_ns: u64,
    ) -> Delivery {
        let mut delivery = Delivery::default();
        self.arrived_end[0] = self.arrived_end[1];
        for _ in 0..self.split(ack) {
            let Some(flight) = self.flights.pop_front() else { break };
            self.count_out(flight);
            self.note_arrival(flight, &mut delivery, now_ns, least_ns);
        }
        for range in sacked {
            for index in self.split(range.start)..self.split(range.end) {
                if self.flights[index].fate != Fate::Sacked {
                    self.note_arrival(self.flights[index], &mut delivery, now_ns, least_ns);
                    self.change(index, |flight| flight.fate = Fate::Sacked);
                }
            }
        }
        delivery
    }

    fn note_arrival(&mut self, flight: Flight, delivery: &mut Delivery, now_ns: u64, least_ns: u64) {
        if flight.fate == Fate::Sacked {
            return;
        }
        delivery.segments += self.segments(flight.start..flight.end);
        delivery.has_resent |= flight.was_resent;
        if !flight.was_resent {
            delivery.sent_ns =
                Some((delivery.sent_ns.map_or(flight.sent_ns, |(first_ns, _)| first_ns), flight.sent_ns));
            if flight.end < self.arrived_end[0] {
                self.has_reordered = true;
                self.reordering = self.reordering.max(self.segments(flight.start..self.arrived_end[0]));
            }
        }
        self.arrived_end[1] = self.arrived_end[1].max(flight.end);
        // An answer that comes too soon is for an earlier copy.
        let took_ns = now_ns - flight.sent_ns;
        if !flight.was_resent || took_ns >= least_ns {
            (self.latest, self.latest_took_ns) = (self.latest.max((flight.sent_ns, flight.end)), took_ns);
        }
    }

    /// Takes for lost what a later flight has overtaken by more than `patience_ns`. Returns when the rest of those will be.
    pub fn find_losses(&mut self, now_ns: u64, patience_ns: u64) -> Option<u64> {
        let mut last_ns = None;
        for index in 0..self.flights.len() {
            let flight = self.flights[index];
            let due_ns = flight.sent_ns + self.latest_took_ns + patience_ns;
            match flight.fate {
                // All that follow went later still.
                Fate::Sent if !flight.was_resent && (flight.sent_ns, flight.end) >= self.latest => break,
                _ if (flight.sent_ns, flight.end) >= self.latest => {}
                Fate::Sent | Fate::Resent if due_ns <= now_ns => self.change(index, |it| it.fate = Fate::Lost),
                Fate::Sent | Fate::Resent => last_ns = last_ns.max(Some(due_ns)),
                Fate::Lost | Fate::Sacked => {}
            }
        }
        last_ns
    }

    /// Makes segments smaller, and takes for lost all that is on its way.
    pub fn shrink_segments(&mut self, segment_bytes: usize) {
        (self.segment_bytes, self.counts) = (segment_bytes, [0; 4]);
        (0..self.flights.len()).for_each(|index| self.count_in(self.flights[index]));
        self.turn(Fate::Sent, Fate::Lost);
        self.turn(Fate::Resent, Fate::Lost);
    }

    /// Gives all flights of one fate another.
    pub fn turn(&mut self, from: Fate, to: Fate) {
        self.flights.iter_mut().filter(|flight| flight.fate == from).for_each(|flight| flight.fate = to);
        self.counts[to as usize] += core::mem::take(&mut self.counts[from as usize]);
    }

    /// The first lost data that fits in this many segments.
    pub fn next_lost(&self, segments: usize) -> Option<Range<Position>> {
        let first = self.flights.iter().position(|flight| flight.fate == Fate::Lost)?;
        let start = self.flights[first].start;
        let limit = start + (segments * self.segment_bytes) as Position;
        let run = self.flights.range(first..).take_while(|flight| flight.fate == Fate::Lost && flight.start < limit);
        run.last().map(|last| start..last.end.min(limit))
    }

    /// When the first unacknowledged segment last went.
    pub fn first_sent_ns(&self) -> Option<u64> {
        self.flights.front().map(|first| first.sent_ns)
    }

    /// After a timeout, takes for lost the first flight and all that have had time to be answered.
    pub fn time_out(&mut self, now_ns: u64) {
        // A receiver that has reported the first segment without acknowledging it has thrown its data away.
        if self.flights.front().is_some_and(|first| first.fate == Fate::Sacked) {
            self.turn(Fate::Sacked, Fate::Lost);
        }
        for index in 0..self.flights.len() {
            let Flight { sent_ns, fate, .. } = self.flights[index];
            if fate != Fate::Sacked && (index == 0 || sent_ns + self.latest_took_ns <= now_ns) {
                self.change(index, |flight| flight.fate = Fate::Lost);
            }
        }
    }

    /// The last segment that was sent.
    pub fn tail(&self) -> Option<Range<Position>> {
        self.flights.back().map(|last| last.start.max(last.end - self.segment_bytes as Position)..last.end)
    }

    /// Notes that this range has gone again, as one batch.
    pub fn resend(&mut self, Range { start, end }: Range<Position>, now_ns: u64) {
        let indices = self.split(start)..self.split(end);
        indices.clone().for_each(|index| self.count_out(self.flights[index]));
        self.flights.drain(indices.start + 1..indices.end);
        self.flights[indices.start] = Flight { start, end, sent_ns: now_ns, fate: Fate::Resent, was_resent: true };
        self.count_in(self.flights[indices.start]);
        self.total_resent = self.total_resent.wrapping_add(self.segments(start..end));
    }
}
