//! A window: a stretch of time in which one host's members pass the turn among themselves.
//!
//! The agent opens it with [`Terms`] and each member's due time. The member that is due first runs until anything could
//! reach it, and then wakes the next. The agent has the turn back when no member can go on.
//!
//! Each member has a *lane*, which stands for a core. Members of different lanes run side by side, if nothing that the
//! earliest of them could yet do would reach the others in time. A running member's due time stays as its *promise*:
//! it does nothing before that. Only a member that runs alone can need a warp.
//!
//! Each member also has a *zone*. What one member does reaches another only after the lookahead between their zones.
//!
//! Any member can write all of this, so the agent believes none of it. It checks warps and readings against its own terms.
//! These rules make no host call, so the barrier's model runs them as they are.

use crate::{
    BASE_LATENCY_NS, NEVER, TurnKind, WarpPage, WarpRecord,
    flights::Flights,
    ranking::{Entrant, Ranking},
    word::Word,
};
use core::ops::Range;

/// The most members of a cluster on one host.
pub const MAX_SLOTS: usize = 2048;
/// The most cores that they use at once.
pub const MAX_LANES: usize = 32;
/// The most zones that a window tells apart.
pub const MAX_ZONES: usize = MAX_LANES;
/// After this many turns the agent has its say, though no host tick has come. That takes time for each member, so a large
/// cluster has so many turns for each.
const MAX_TURNS: u64 = 2048;
const MAX_TURNS_PER_MEMBER: u64 = 16;
/// How often a member that holds up another lane moves its promise.
const PROMISES_PER_LOOKAHEAD: u64 = 4;

/// What the barrier allows in a window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Terms {
    /// The cluster's reading. Nothing has happened at or after it.
    pub now_ns: u64,
    /// Nothing may happen at or after this time.
    pub limit_ns: u64,
    /// Up to this time, an idle member needs no warp to reach its next event.
    pub covered_ns: u64,
    /// The loan: members may warp to their events before this time. Zero lends nothing.
    pub loan_until_ns: u64,
    /// What a member does now reaches no other for this long, whatever their zones.
    pub lookahead_ns: u64,
    /// The `seq` of the next warp.
    pub next_seq: u64,
}

/// The latest event that a cluster can come to with no warp, from this reading and with members that compute until then.
/// It is the one rule by which barriers and members alike tell whether a gap needs a warp.
#[inline]
pub fn reach_without_warp(now_ns: u64, busy_until_ns: u64, base_ns: u64) -> u64 {
    now_ns.max(busy_until_ns).saturating_add(base_ns)
}

/// What a window's members have counted, for the report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// The cluster's reading.
    pub now_ns: u64,
    pub warps: u64,
    /// How much of the cluster's progress was computing.
    pub busy_ns: u64,
    /// How much more of it passed with no warp while a packet was on its way.
    pub transit_ns: u64,
    /// The beginnings of flights that others had lived through already, and had counted as computing or as short gaps.
    pub late_transit_ns: u64,
    /// Idle gaps that passed without a warp: while another member computed, while a packet was on its way, or as too short.
    pub busy_gaps: u64,
    pub transit_gaps: u64,
    pub short_gaps: u64,
    /// The host's time when the first turn began, and when the latest ended.
    pub began_host_ns: u64,
    pub ended_host_ns: u64,
}

/// What a member that is not running waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rest {
    /// It does nothing before this time, unless a packet comes.
    pub due_ns: u64,
    /// Its threads compute until then.
    pub busy_until_ns: u64,
    pub hearing: Hearing,
}

/// Which packets a member needs a turn for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Hearing {
    All,
    /// Quiet acknowledgements wait until it is due.
    Loud,
    /// It is frozen or off, which only the agent changes.
    Nothing,
}

/// A member, as a window begins.
#[derive(Clone, Copy, Debug)]
pub struct Seated {
    pub rest: Rest,
    pub lane: usize,
    pub zone: usize,
}

/// What a window knows of one member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
#[repr(C)]
struct Seat {
    due_ns: Word,
    hearing: Word,
    lane: Word,
    zone: Word,
    /// Its places in the rankings by zone and by lane.
    leaves: [Word; 2],
    has_run: Word,
    is_running: Word,
    /// While it runs, the first arrival of the loud letters and of the quiet ones that it has yet to collect.
    letters_ns: [Word; 2],
    /// While it runs, when the next of the others is due, and the earliest time at which anything could reach it.
    others_due_ns: Word,
    horizon_ns: Word,
    /// Where its turn should end for the sake of other lanes.
    step_end_ns: Word,
}

/// The members that are to be woken now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Starts {
    slots: [u16; MAX_LANES],
    count: usize,
    /// Nobody runs any more, so the agent is to be woken.
    pub ends_window: bool,
}

impl Starts {
    #[inline]
    pub fn slots(&self) -> impl Iterator<Item = usize> {
        self.slots[..self.count].iter().map(|slot| usize::from(*slot))
    }
}

/// The model has fewer slots, a shorter base latency, and fewer lanes and zones, which are its `GROUPS`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct Window<const SLOTS: usize = MAX_SLOTS, const BASE_NS: u64 = BASE_LATENCY_NS, const GROUPS: usize = MAX_LANES>
{
    kind: Word,
    /// How many there are.
    zones: Word,
    front_ns: Word,
    limit_ns: Word,
    covered_ns: Word,
    busy_until_ns: Word,
    loan_until_ns: Word,
    lookahead_ns: Word,
    next_seq: Word,
    turns_left: Word,
    /// Some packet is on its way until then. It outlasts the window.
    flight_until_ns: Word,
    warps: Word,
    busy_ns: Word,
    transit_ns: Word,
    late_transit_ns: Word,
    gaps: [Word; 3],
    host_ns: [Word; 2],
    is_closed: Word,
    /// The lanes that have members, and those in which one is running.
    lanes: Word,
    busy_lanes: Word,
    /// Those of the packets on slow links that are, or may come to be, in flight in this window.
    flights: Flights<GROUPS>,
    /// From each zone to each, where that is more than the terms' own, and the most of those. They outlast the window.
    widest_lookahead_ns: Word,
    lookaheads_ns: [[Word; GROUPS]; GROUPS],
    by_zone: Ranking<SLOTS, GROUPS>,
    /// It is kept only while there are several lanes.
    by_lane: Ranking<SLOTS, GROUPS>,
    seats: [Seat; SLOTS],
}

impl<const SLOTS: usize, const BASE_NS: u64, const GROUPS: usize> Default for Window<SLOTS, BASE_NS, GROUPS> {
    fn default() -> Self {
        // SAFETY: it is made of atomic integers.
        unsafe { core::mem::zeroed() }
    }
}

/// The agent's side.
impl<const SLOTS: usize, const BASE_NS: u64, const GROUPS: usize> Window<SLOTS, BASE_NS, GROUPS> {
    /// So many members use only this much of it.
    pub(crate) const fn used_bytes(slots: usize) -> usize {
        core::mem::offset_of!(Self, seats) + slots * size_of::<Seat>()
    }

    /// Takes the lookahead from each zone to each. No way through a third zone may be shorter.
    pub fn set_lookaheads(&self, rows_ns: &[impl AsRef<[u64]>]) {
        for (words, row_ns) in self.lookaheads_ns.iter().zip(rows_ns) {
            words.iter().zip(row_ns.as_ref()).for_each(|(word, lookahead_ns)| word.set(*lookahead_ns));
        }
        self.widest_lookahead_ns.set(rows_ns.iter().flat_map(AsRef::as_ref).copied().fold(0, u64::max));
    }

    /// Only the members in these `slots` take part. The caller wakes the `first`.
    pub fn open(
        &self,
        kind: TurnKind,
        terms: Terms,
        first: usize,
        slots: Range<usize>,
        member: impl Fn(usize) -> Seated,
    ) {
        self.kind.set(kind as u64);
        self.front_ns.set(terms.now_ns);
        self.limit_ns.set(terms.limit_ns);
        self.covered_ns.set(terms.covered_ns);
        self.loan_until_ns.set(terms.loan_until_ns);
        self.lookahead_ns.set(terms.lookahead_ns);
        self.next_seq.set(terms.next_seq);
        self.turns_left.set(MAX_TURNS.max(MAX_TURNS_PER_MEMBER * slots.len() as u64));
        self.is_closed.set((kind != TurnKind::Running).into());
        self.flights.clear();
        let counts = [&self.busy_lanes, &self.busy_until_ns, &self.warps, &self.busy_ns, &self.transit_ns].into_iter();
        counts.chain([&self.late_transit_ns]).chain(&self.gaps).chain(&self.host_ns).for_each(|word| word.set(0));
        let (mut lanes, mut zones) = (0_u64, 1);
        for slot in slots.clone() {
            let (seat, Seated { rest, lane, zone }) = (&self.seats[slot], member(slot));
            seat.has_run.set(0);
            seat.lane.set(lane as u64);
            seat.zone.set(zone as u64);
            seat.due_ns.set(rest.due_ns);
            self.sit(seat, rest);
            (lanes, zones) = (lanes | 1 << lane, zones.max(zone + 1));
        }
        self.lanes.set(lanes);
        self.zones.set(zones as u64);
        let entrant = |slot: usize, ranking: usize| {
            let seat = &self.seats[slot];
            Entrant {
                group: [&seat.zone, &seat.lane][ranking].size(),
                due_ns: seat.due_ns.get(),
                leaf: &seat.leaves[ranking],
            }
        };
        self.by_zone.arrange(slots.clone(), zones, |slot| entrant(slot, 0));
        if !lanes.is_power_of_two() {
            self.by_lane.arrange(slots, GROUPS, |slot| entrant(slot, 1));
        }
        self.start(first);
    }

    #[inline]
    fn start(&self, slot: usize) {
        self.seats[slot].has_run.set(1);
        self.seats[slot].is_running.set(1);
        self.busy_lanes.set(self.busy_lanes.get() | 1 << self.lane(slot));
    }

    #[inline]
    fn sit(&self, seat: &Seat, rest: Rest) {
        seat.is_running.set(0);
        seat.hearing.set(rest.hearing as u64);
        self.busy_until_ns.raise(rest.busy_until_ns);
    }

    /// A packet that waits on a slow link will be in flight for this span, so no warp may overlap that.
    /// Returns whether the window had room to note it.
    #[inline]
    pub fn note_later_flight(&self, span_ns: Range<u64>) -> bool {
        self.flights.forget(self.front_ns.get());
        self.flights.add(span_ns)
    }

    pub fn has_run(&self, slot: usize) -> bool {
        self.seats[slot].has_run.get() != 0
    }

    pub fn tally(&self) -> Tally {
        let [busy_gaps, transit_gaps, short_gaps] = self.gaps.each_ref().map(Word::get);
        let [began_host_ns, ended_host_ns] = self.host_ns.each_ref().map(Word::get);
        let (now_ns, warps, busy_ns) = (self.front_ns.get(), self.warps.get(), self.busy_ns.get());
        let (transit_ns, late_transit_ns) = (self.transit_ns.get(), self.late_transit_ns.get());
        Tally {
            now_ns,
            warps,
            busy_ns,
            transit_ns,
            late_transit_ns,
            busy_gaps,
            transit_gaps,
            short_gaps,
            began_host_ns,
            ended_host_ns,
        }
    }

    /// A packet is on its way until this time, so no warp begins before it. Members say so too.
    #[inline]
    pub fn note_flight(&self, until_ns: u64) {
        self.flight_until_ns.raise_at_once(until_ns);
    }

    /// A member has sent a packet, which is in flight for the last base latency before it arrives. Others may have lived
    /// past that already. Returns whether the window had room to note it.
    #[inline]
    pub fn note_way(&self, sent_ns: u64, arrival_ns: u64) -> bool {
        if arrival_ns > sent_ns + BASE_NS {
            return self.note_later_flight(arrival_ns - BASE_NS..arrival_ns);
        }
        let counted_ns = sent_ns.max(self.flight_until_ns()).max(self.busy_until_ns.get());
        self.late_transit_ns.add(self.front_ns.get().min(arrival_ns).saturating_sub(counted_ns));
        self.note_flight(arrival_ns);
        true
    }

    pub fn flight_until_ns(&self) -> u64 {
        self.flight_until_ns.get()
    }
}

/// A member's side. While there are several lanes, it holds the page's lock to change anything, except to
/// [`close`](Self::close) and to [`note_flight`](Self::note_flight).
impl<const SLOTS: usize, const BASE_NS: u64, const GROUPS: usize> Window<SLOTS, BASE_NS, GROUPS> {
    /// The member collects its letters next.
    #[inline]
    pub fn begin_turn(&self, slot: usize, host_ns: u64) -> TurnKind {
        let seat = &self.seats[slot];
        if self.host_ns[0].get() == 0 {
            self.host_ns.iter().for_each(|word| word.set(host_ns));
        }
        seat.letters_ns.iter().for_each(|word| word.set(NEVER));
        let (own, has_lanes) = (seat.zone.size(), self.has_lanes());
        let (mut others_due_ns, mut horizon_ns, mut step_end_ns) = (NEVER, self.limit_ns(), NEVER);
        for zone in 0..self.zones.size() {
            let first_ns = match zone == own {
                true => self.by_zone.first_beside_ns(zone, seat.leaves[0].size()),
                false => self.by_zone.first_ns(zone),
            };
            others_due_ns = others_due_ns.min(first_ns);
            horizon_ns = horizon_ns.min(first_ns.saturating_add(self.lookahead_ns(zone, own)));
            if has_lanes {
                let lookahead_ns = self.lookahead_ns(own, zone);
                let awaited_ns = first_ns.saturating_sub(lookahead_ns).max(seat.due_ns.get());
                step_end_ns = step_end_ns.min(awaited_ns.saturating_add(lookahead_ns.div_ceil(PROMISES_PER_LOOKAHEAD)));
            }
        }
        seat.others_due_ns.set(others_due_ns);
        seat.horizon_ns.set(horizon_ns);
        seat.step_end_ns.set(step_end_ns);
        match self.kind.get() {
            0 => TurnKind::Running,
            1 => TurnKind::Still,
            _ => TurnKind::Exchange,
        }
    }

    #[inline]
    fn lookahead_ns(&self, from_zone: usize, to_zone: usize) -> u64 {
        self.lookahead_ns.get().max(self.lookaheads_ns[from_zone][to_zone].get())
    }

    #[inline]
    fn set_due(&self, seat: &Seat, due_ns: u64) {
        if seat.due_ns.get() != due_ns {
            seat.due_ns.set(due_ns);
            self.by_zone.set(seat.zone.size(), seat.leaves[0].size(), due_ns);
            if self.has_lanes() {
                self.by_lane.set(seat.lane.size(), seat.leaves[1].size(), due_ns);
            }
        }
    }

    /// The zone whose first member is due first, and when.
    #[inline]
    fn first_zone(&self) -> (usize, u64) {
        let firsts_ns = (0..self.zones.size()).map(|zone| (zone, self.by_zone.first_ns(zone)));
        firsts_ns.fold((0, NEVER), |first, other| if other.1 < first.1 { other } else { first })
    }

    /// How many turns are likely to come before a member's next, up to `most`.
    #[inline]
    pub fn due_before(&self, slot: usize, most: usize) -> usize {
        let due_ns = self.seats[slot].due_ns.get();
        (0..self.zones.size()).fold(0, |count, zone| count + self.by_zone.count_before(zone, due_ns, most - count))
    }

    #[inline]
    pub fn has_lanes(&self) -> bool {
        !self.lanes.get().is_power_of_two()
    }

    #[inline]
    pub fn lane(&self, slot: usize) -> usize {
        self.seats[slot].lane.size() % GROUPS
    }

    pub fn limit_ns(&self) -> u64 {
        self.limit_ns.get()
    }

    /// The earliest time at which anything could reach a running member. What the member itself sends may lower it.
    #[inline]
    pub fn horizon_ns(&self, slot: usize) -> u64 {
        self.seats[slot].horizon_ns.get()
    }

    /// Where a member that has just begun its turn should end it, so that its promise moves. That is soon after it holds up
    /// another lane. Members that ran on to their horizons would each stop just where the other could not start.
    #[inline]
    pub fn turn_end_ns(&self, slot: usize) -> u64 {
        self.horizon_ns(slot).min(self.seats[slot].step_end_ns.get())
    }

    /// A member has sent something that only the agent can pass on. No warp may pass it, and no turn that begins from now on
    /// goes past its arrival. One that has begun keeps its horizon, which allows for all that this member could do.
    #[inline]
    pub fn note_sent(&self, slot: usize, at_ns: u64) {
        self.loan_until_ns.set(0);
        self.limit_ns.lower(at_ns.saturating_add(self.lookahead_ns.get()));
        self.seats[slot].horizon_ns.lower(self.limit_ns());
    }

    /// Whether a member can be sent a packet through the post.
    #[inline]
    pub fn hears(&self, slot: usize) -> bool {
        self.seats[slot].hearing.get() != Hearing::Nothing as u64
    }

    /// A running member has posted a packet to another.
    #[inline]
    pub fn note_posted(&self, slot: usize, to_slot: usize, arrival_ns: u64, is_quiet: bool) {
        let receiver = &self.seats[to_slot];
        if receiver.is_running.get() != 0 {
            receiver.letters_ns[usize::from(is_quiet)].lower(arrival_ns);
        }
        if !is_quiet || receiver.hearing.get() == Hearing::All as u64 {
            let sender = &self.seats[slot];
            self.set_due(receiver, receiver.due_ns.get().min(arrival_ns));
            sender.others_due_ns.lower(arrival_ns);
            sender
                .horizon_ns
                .lower(arrival_ns.saturating_add(self.lookahead_ns(receiver.zone.size(), sender.zone.size())));
        }
    }

    /// No more turns begin.
    pub fn close(&self) {
        self.is_closed.set(1);
    }

    /// A member has computed, and done nothing at or after `front_ns`.
    #[inline]
    pub fn note_computed(&self, front_ns: u64) {
        if front_ns > self.front_ns.get() {
            self.busy_ns.add(front_ns - self.front_ns.get());
            self.front_ns.set(front_ns);
        }
    }

    /// From when the cluster is wholly idle, as far as its members know, if packets are in flight until `flight_until_ns`.
    #[inline]
    fn idle_from_ns(&self, flight_until_ns: u64) -> u64 {
        self.front_ns.get().max(self.busy_until_ns.get()).max(flight_until_ns)
    }

    #[inline]
    fn reach_ns(&self, flight_until_ns: u64) -> u64 {
        reach_without_warp(self.front_ns.get(), self.idle_from_ns(flight_until_ns), BASE_NS).max(self.covered_ns.get())
    }

    #[inline]
    fn needs_warp(&self, to_ns: u64) -> bool {
        let (mut reach_ns, mut flights) = (self.reach_ns(self.flight_until_ns()), self.flights.iter());
        while to_ns > reach_ns
            && let Some(span_ns) = flights.next().filter(|span_ns| span_ns.start <= reach_ns)
        {
            reach_ns = reach_ns.max(self.reach_ns(span_ns.end));
        }
        to_ns > reach_ns
    }

    #[inline]
    pub fn is_due_after_warp(&self, slot: usize) -> bool {
        self.needs_warp(self.seats[slot].due_ns.get())
    }

    /// Each flight on the way may take a warp of its own.
    fn may_warp(&self, to_ns: u64) -> bool {
        to_ns < self.loan_until_ns.get() && self.warps.size() + self.flights.iter().count() < WarpPage::SLOTS
    }

    /// Takes the cluster to an idle member's next event, and returns whether the window allowed that. `log` gets each warp,
    /// and its place in the page.
    #[inline]
    pub fn pass_to(&self, slot: usize, to_ns: u64, mut log: impl FnMut(usize, WarpRecord)) -> bool {
        let seat = &self.seats[slot];
        if to_ns > self.front_ns.get() {
            if self.needs_warp(to_ns) && !(to_ns <= seat.others_due_ns.get() && self.may_warp(to_ns)) {
                return false;
            }
            let mut flight_until_ns = self.flight_until_ns();
            for span_ns in self.flights.iter().take_while(|span_ns| span_ns.start < to_ns) {
                self.cross_gap(span_ns.start, flight_until_ns, &mut log);
                flight_until_ns = flight_until_ns.max(span_ns.end);
            }
            self.cross_gap(to_ns, flight_until_ns, &mut log);
            self.flights.forget(to_ns);
        }
        self.set_due(seat, to_ns);
        true
    }

    /// Takes the cluster to a time before which nothing begins.
    #[inline]
    fn cross_gap(&self, to_ns: u64, flight_until_ns: u64, log: &mut impl FnMut(usize, WarpRecord)) {
        let from_ns = self.front_ns.get();
        if to_ns <= from_ns {
            return;
        }
        let busy_until_ns = self.busy_until_ns.get().clamp(from_ns, to_ns);
        let transit_ns = flight_until_ns.min(to_ns).saturating_sub(busy_until_ns);
        if to_ns <= self.reach_ns(flight_until_ns) {
            self.gaps[if busy_until_ns > from_ns { 0 } else { 2 - usize::from(transit_ns > 0) }].add(1);
        } else {
            let (seq, from_ns) =
                (self.next_seq.get().wrapping_add(self.warps.get()), self.idle_from_ns(flight_until_ns));
            log(self.warps.size(), WarpRecord { seq, from_ns, to_ns: to_ns - 1, pause_ns: 0 });
            self.warps.add(1);
        }
        self.busy_ns.add(busy_until_ns - from_ns);
        self.transit_ns.add(transit_ns);
        self.front_ns.set(to_ns);
    }

    /// Gives the turn to each member that can run now, which the caller must wake.
    #[inline]
    pub fn start_due(&self) -> Starts {
        let mut starts = Starts::default();
        let mut start = |slot: usize| {
            self.start(slot);
            starts.slots[starts.count] = u16::try_from(slot).unwrap_or(0);
            starts.count += 1;
        };
        let (zone, first_ns) = self.first_zone();
        if self.is_closed.get() == 0 && first_ns < self.limit_ns() {
            if self.busy_lanes.get() == 0 && (!self.needs_warp(first_ns) || self.may_warp(first_ns)) {
                start(self.by_zone.first_slot(zone));
            }
            if self.has_lanes() && self.busy_lanes.get() != 0 {
                self.start_beside(first_ns, start);
            }
        }
        Starts { ends_window: self.busy_lanes.get() == 0, ..starts }
    }

    /// Starts the first member of each idle lane, if nothing could reach it before it is due. No member is due before `first_ns`.
    fn start_beside(&self, first_ns: u64, mut start: impl FnMut(usize)) {
        let widest_ns = self.lookahead_ns.get().max(self.widest_lookahead_ns.get());
        let before_ns = self.limit_ns().min(first_ns.saturating_add(widest_ns));
        let mut idle = self.lanes.get() & !self.busy_lanes.get();
        while idle != 0 {
            let lane = idle.trailing_zeros() as usize;
            idle &= idle - 1;
            let due_ns = self.by_lane.first_ns(lane);
            if due_ns < before_ns && !self.needs_warp(due_ns) {
                let slot = self.by_lane.first_slot(lane);
                let own = self.seats[slot].zone.size();
                let reach_ns = |zone| self.by_zone.first_ns(zone).saturating_add(self.lookahead_ns(zone, own));
                if (0..self.zones.size()).all(|zone| due_ns < reach_ns(zone)) {
                    start(slot);
                }
            }
        }
    }

    /// Ends a turn. The member may be among those that go on.
    #[inline]
    pub fn end_turn(&self, slot: usize, rest: Rest, host_ns: u64) -> Starts {
        let seat = &self.seats[slot];
        let [loud_ns, quiet_ns] = seat.letters_ns.each_ref().map(Word::get);
        let letter_ns = if rest.hearing == Hearing::All { loud_ns.min(quiet_ns) } else { loud_ns };
        self.set_due(seat, rest.due_ns.min(letter_ns));
        self.sit(seat, rest);
        self.busy_lanes.set(self.busy_lanes.get() & !(1 << self.lane(slot)));
        self.host_ns[1].raise(host_ns);
        self.turns_left.get().checked_sub(1).map_or_else(|| self.close(), |left| self.turns_left.set(left));
        self.start_due()
    }

    /// The host's time when the turn before this one ended.
    pub fn handed_over_host_ns(&self) -> u64 {
        self.host_ns[1].get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_members_that_are_a_lookahead_apart_come_to_run_side_by_side() {
        let window = Window::<2>::default();
        let rest = |due_ns| Rest { due_ns, busy_until_ns: due_ns, hearing: Hearing::All };
        let terms = Terms { limit_ns: NEVER, lookahead_ns: BASE_LATENCY_NS, ..Terms::default() };
        let member = |lane| Seated { rest: rest(lane as u64 * BASE_LATENCY_NS), lane, zone: 0 };
        window.open(TurnKind::Running, terms, 0, 0..2, member);
        window.begin_turn(0, 1);
        assert_eq!(window.start_due().slots().count(), 0);
        assert!(window.end_turn(0, rest(window.turn_end_ns(0)), 2).slots().eq([0, 1]));
    }
}
