//! A window: a stretch of time in which one host's members pass the turn among themselves.
//!
//! The agent opens it with [`Terms`] and each member's due time. The member that is due first runs until anything could
//! reach it, and then wakes the next. The agent has the turn back when no member can go on.
//!
//! Each member has a *lane*, which stands for a core. Members of different lanes run side by side, if nothing that the
//! earliest of them could yet do would reach the others in time. A running member's due time stays as its *promise*:
//! it does nothing before that. Only a member that runs alone can need a warp.
//!
//! Any member can write all of this, so the agent believes none of it. It checks warps and readings against its own terms.
//! These rules make no host call, so the barrier's model runs them as they are.

use crate::{BASE_LATENCY_NS, NEVER, TurnKind, WarpPage, WarpRecord, word::Word};

/// The most members of a cluster on one host.
pub const MAX_SLOTS: usize = 256;
const _: () = assert!(MAX_SLOTS <= 1 << u8::BITS);
/// The most cores that they use at once.
pub const MAX_LANES: usize = 32;
/// After this many turns the agent has its say, though no host tick has come.
const MAX_TURNS: u64 = 2048;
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
    /// What a member does now reaches no other for this long.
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

/// How an idle member came to its next event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    /// Others have been there already, or the gap needed no warp.
    Lived,
    Warped,
}

/// What a window knows of one member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
#[repr(C)]
struct Seat {
    due_ns: Word,
    hearing: Word,
    /// A bit of its own for each lane.
    lane: Word,
    has_run: Word,
    is_running: Word,
    /// While it runs, the first arrival of the loud letters and of the quiet ones that it has yet to collect.
    letters_ns: [Word; 2],
    /// While it runs, when the next of the others is due.
    others_due_ns: Word,
}

/// The members that are to be woken now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Starts {
    slots: [u8; MAX_LANES],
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

/// The model has fewer slots, and a shorter base latency.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct Window<const SLOTS: usize = MAX_SLOTS, const BASE_NS: u64 = BASE_LATENCY_NS> {
    kind: Word,
    slots: Word,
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
    seats: [Seat; SLOTS],
}

impl<const SLOTS: usize, const BASE_NS: u64> Default for Window<SLOTS, BASE_NS> {
    fn default() -> Self {
        // SAFETY: it is made of atomic integers.
        unsafe { core::mem::zeroed() }
    }
}

/// The agent's side.
impl<const SLOTS: usize, const BASE_NS: u64> Window<SLOTS, BASE_NS> {
    /// Each member comes with its lane. The caller wakes the `first`.
    pub fn open(
        &self,
        kind: TurnKind,
        terms: Terms,
        first: usize,
        members: impl ExactSizeIterator<Item = (Rest, usize)>,
    ) {
        self.kind.set(kind as u64);
        self.slots.set(members.len() as u64);
        self.front_ns.set(terms.now_ns);
        self.limit_ns.set(terms.limit_ns);
        self.covered_ns.set(terms.covered_ns);
        self.loan_until_ns.set(terms.loan_until_ns);
        self.lookahead_ns.set(terms.lookahead_ns);
        self.next_seq.set(terms.next_seq);
        self.turns_left.set(MAX_TURNS);
        self.is_closed.set((kind != TurnKind::Running).into());
        let counts = [&self.lanes, &self.busy_lanes, &self.busy_until_ns, &self.warps, &self.busy_ns, &self.transit_ns]
            .into_iter();
        counts.chain([&self.late_transit_ns]).chain(&self.gaps).chain(&self.host_ns).for_each(|word| word.set(0));
        for (seat, (rest, lane)) in self.seats.iter().zip(members) {
            seat.has_run.set(0);
            seat.lane.set(1 << lane);
            self.lanes.set(self.lanes.get() | 1 << lane);
            self.sit(seat, rest);
        }
        self.start(&self.seats[first]);
    }

    #[inline]
    fn start(&self, seat: &Seat) {
        seat.has_run.set(1);
        seat.is_running.set(1);
        self.busy_lanes.set(self.busy_lanes.get() | seat.lane.get());
    }

    #[inline]
    fn sit(&self, seat: &Seat, rest: Rest) {
        seat.is_running.set(0);
        seat.due_ns.set(rest.due_ns);
        seat.hearing.set(rest.hearing as u64);
        self.busy_until_ns.raise(rest.busy_until_ns);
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

    /// The same, for a packet that left at `sent_ns`. Others may have lived past that already.
    #[inline]
    pub fn note_takeoff(&self, sent_ns: u64, until_ns: u64) {
        let counted_ns = sent_ns.max(self.flight_until_ns()).max(self.busy_until_ns.get());
        self.late_transit_ns.add(self.front_ns.get().min(until_ns).saturating_sub(counted_ns));
        self.note_flight(until_ns);
    }

    pub fn flight_until_ns(&self) -> u64 {
        self.flight_until_ns.get()
    }
}

/// A member's side. While there are several lanes, it holds the page's lock to change anything, except to
/// [`close`](Self::close) and to [`note_flight`](Self::note_flight).
impl<const SLOTS: usize, const BASE_NS: u64> Window<SLOTS, BASE_NS> {
    /// The member collects its letters next.
    #[inline]
    pub fn begin_turn(&self, slot: usize, host_ns: u64) -> TurnKind {
        let seat = &self.seats[slot];
        if self.host_ns[0].get() == 0 {
            self.host_ns.iter().for_each(|word| word.set(host_ns));
        }
        seat.letters_ns.iter().for_each(|word| word.set(NEVER));
        seat.others_due_ns.set(self.earliest(|other| !core::ptr::eq(other, seat)).1);
        match self.kind.get() {
            0 => TurnKind::Running,
            1 => TurnKind::Still,
            _ => TurnKind::Exchange,
        }
    }

    /// Which of these members is due first, and when.
    #[inline]
    fn earliest(&self, counts: impl Fn(&Seat) -> bool) -> (usize, u64) {
        let seats = self.seats.iter().take(self.slots.size());
        let due_ns = seats.map(|seat| if counts(seat) { seat.due_ns.get() } else { NEVER }).enumerate();
        due_ns.fold((0, NEVER), |first, other| if other.1 < first.1 { other } else { first })
    }

    /// How many turns are likely to come before a member's next.
    #[inline]
    pub fn due_before(&self, slot: usize) -> usize {
        let (seats, due_ns) = (self.seats.iter().take(self.slots.size()), self.seats[slot].due_ns.get());
        seats
            .enumerate()
            .filter(|(other, seat)| (seat.due_ns.get(), *other) < (due_ns, slot) && seat.due_ns.get() != NEVER)
            .count()
    }

    #[inline]
    pub fn has_lanes(&self) -> bool {
        !self.lanes.get().is_power_of_two()
    }

    #[inline]
    pub fn lane(&self, slot: usize) -> usize {
        self.seats[slot].lane.get().trailing_zeros() as usize % MAX_LANES
    }

    pub fn limit_ns(&self) -> u64 {
        self.limit_ns.get()
    }

    /// The earliest time at which anything could reach a running member. What the member itself sends may lower it.
    #[inline]
    pub fn horizon_ns(&self, slot: usize) -> u64 {
        self.limit_ns().min(self.seats[slot].others_due_ns.get().saturating_add(self.lookahead_ns.get()))
    }

    /// Where a member that has just begun its turn should end it, so that its promise moves. That is soon after it holds up
    /// another lane. Members that ran on to their horizons would each stop just where the other could not start.
    #[inline]
    pub fn turn_end_ns(&self, slot: usize) -> u64 {
        if !self.has_lanes() {
            return self.horizon_ns(slot);
        }
        let (seat, lookahead_ns) = (&self.seats[slot], self.lookahead_ns.get());
        let awaited_ns = seat.others_due_ns.get().saturating_sub(lookahead_ns);
        self.horizon_ns(slot)
            .min(awaited_ns.max(seat.due_ns.get()).saturating_add(lookahead_ns.div_ceil(PROMISES_PER_LOOKAHEAD)))
    }

    /// A member has sent something that only the agent can pass on. No warp may pass it, and the window ends before it arrives.
    #[inline]
    pub fn note_sent(&self, at_ns: u64) {
        self.loan_until_ns.set(0);
        self.limit_ns.lower(at_ns.saturating_add(self.lookahead_ns.get()));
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
            receiver.due_ns.lower(arrival_ns);
            self.seats[slot].others_due_ns.lower(arrival_ns);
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

    /// From when the cluster is wholly idle, with no packet in flight, as far as its members know.
    #[inline]
    fn idle_from_ns(&self) -> u64 {
        self.front_ns.get().max(self.busy_until_ns.get()).max(self.flight_until_ns())
    }

    #[inline]
    fn needs_warp(&self, to_ns: u64) -> bool {
        to_ns > reach_without_warp(self.front_ns.get(), self.idle_from_ns(), BASE_NS).max(self.covered_ns.get())
    }

    #[inline]
    pub fn is_due_after_warp(&self, slot: usize) -> bool {
        self.needs_warp(self.seats[slot].due_ns.get())
    }

    fn may_warp(&self, to_ns: u64) -> bool {
        to_ns < self.loan_until_ns.get() && self.warps.size() < WarpPage::SLOTS
    }

    /// Takes the cluster to an idle member's next event, if the window allows. `log` gets a warp, and its place in the page.
    #[inline]
    pub fn pass_to(&self, slot: usize, to_ns: u64, log: impl FnOnce(usize, WarpRecord)) -> Option<Passage> {
        let (from_ns, promise_ns) = (self.front_ns.get(), &self.seats[slot].due_ns);
        if to_ns <= from_ns {
            promise_ns.set(to_ns);
            return Some(Passage::Lived);
        }
        let busy_until_ns = self.busy_until_ns.get().clamp(from_ns, to_ns);
        let transit_ns = self.flight_until_ns().min(to_ns).saturating_sub(busy_until_ns);
        let passage = if !self.needs_warp(to_ns) {
            self.gaps[if busy_until_ns > from_ns { 0 } else { 2 - usize::from(transit_ns > 0) }].add(1);
            Passage::Lived
        } else if to_ns <= self.seats[slot].others_due_ns.get() && self.may_warp(to_ns) {
            let seq = self.next_seq.get().wrapping_add(self.warps.get());
            log(self.warps.size(), WarpRecord { seq, from_ns: self.idle_from_ns(), to_ns: to_ns - 1, pause_ns: 0 });
            self.warps.add(1);
            Passage::Warped
        } else {
            return None;
        };
        self.busy_ns.add(busy_until_ns - from_ns);
        self.transit_ns.add(transit_ns);
        self.front_ns.set(to_ns);
        promise_ns.set(to_ns);
        Some(passage)
    }

    /// Gives the turn to each member that can run now, which the caller must wake.
    #[inline]
    pub fn start_due(&self) -> Starts {
        let mut starts = Starts::default();
        while self.is_closed.get() == 0 && self.busy_lanes.get() != self.lanes.get() && starts.count < MAX_LANES {
            let busy_lanes = self.busy_lanes.get();
            let (next, due_ns) = self.earliest(|seat| seat.lane.get() & busy_lanes == 0);
            let can_run = if busy_lanes == 0 {
                !self.needs_warp(due_ns) || self.may_warp(due_ns)
            } else {
                !self.needs_warp(due_ns) && due_ns < self.earliest(|_| true).1.saturating_add(self.lookahead_ns.get())
            };
            if !can_run || due_ns >= self.limit_ns() {
                break;
            }
            self.start(&self.seats[next]);
            starts.slots[starts.count] = next.to_le_bytes()[0];
            starts.count += 1;
        }
        Starts { ends_window: self.busy_lanes.get() == 0, ..starts }
    }

    /// Ends a turn. The member may be among those that go on.
    #[inline]
    pub fn end_turn(&self, slot: usize, rest: Rest, host_ns: u64) -> Starts {
        let seat = &self.seats[slot];
        let [loud_ns, quiet_ns] = seat.letters_ns.each_ref().map(Word::get);
        let letter_ns = if rest.hearing == Hearing::All { loud_ns.min(quiet_ns) } else { loud_ns };
        self.sit(seat, Rest { due_ns: rest.due_ns.min(letter_ns), ..rest });
        self.busy_lanes.set(self.busy_lanes.get() & !seat.lane.get());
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
        window.open(TurnKind::Running, terms, 0, [(rest(0), 0), (rest(BASE_LATENCY_NS), 1)].into_iter());
        window.begin_turn(0, 1);
        assert_eq!(window.start_due().slots().count(), 0);
        assert!(window.end_turn(0, rest(window.turn_end_ns(0)), 2).slots().eq([0, 1]));
    }
}
