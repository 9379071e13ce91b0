//! A window: a stretch of time in which one host's members pass the turn among themselves.
//!
//! The agent opens it with [`Terms`] and each member's due time. The member that is due first runs until anything could
//! reach it, and then wakes the next. The agent has the turn back when no member can go on.
//!
//! Any member can write all of this, so the agent believes none of it. It checks warps and readings against its own terms.
//! These rules make no host call, so the barrier's model runs them as they are.

use crate::{BASE_LATENCY_NS, NEVER, TurnKind, WarpPage, WarpRecord, word::Word};

/// The most members of a cluster on one host.
pub const MAX_SLOTS: usize = 256;
/// After this many turns the agent has its say, though no host tick has come.
const MAX_TURNS: u64 = 2048;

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
    has_run: Word,
    /// While it runs, when the next of the others is due.
    others_due_ns: Word,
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
    gaps: [Word; 3],
    host_ns: [Word; 2],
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
    pub fn open(&self, kind: TurnKind, terms: Terms, members: impl ExactSizeIterator<Item = Rest>) {
        self.kind.set(kind as u64);
        self.slots.set(members.len() as u64);
        self.front_ns.set(terms.now_ns);
        self.limit_ns.set(terms.limit_ns);
        self.covered_ns.set(terms.covered_ns);
        self.loan_until_ns.set(terms.loan_until_ns);
        self.lookahead_ns.set(terms.lookahead_ns);
        self.next_seq.set(terms.next_seq);
        self.turns_left.set(MAX_TURNS);
        let counts = [&self.busy_until_ns, &self.warps, &self.busy_ns, &self.transit_ns].into_iter();
        counts.chain(&self.gaps).chain(&self.host_ns).for_each(|word| word.set(0));
        for (seat, rest) in self.seats.iter().zip(members) {
            seat.has_run.set(0);
            self.sit(seat, rest);
        }
    }

    #[inline]
    fn sit(&self, seat: &Seat, rest: Rest) {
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
        let transit_ns = self.transit_ns.get();
        Tally { now_ns, warps, busy_ns, transit_ns, busy_gaps, transit_gaps, short_gaps, began_host_ns, ended_host_ns }
    }

    /// A packet is on its way until this time, so no warp begins before it. Members say so too.
    #[inline]
    pub fn note_flight(&self, until_ns: u64) {
        self.flight_until_ns.raise(until_ns);
    }

    pub fn flight_until_ns(&self) -> u64 {
        self.flight_until_ns.get()
    }
}

/// A member's side.
impl<const SLOTS: usize, const BASE_NS: u64> Window<SLOTS, BASE_NS> {
    #[inline]
    pub fn begin_turn(&self, slot: usize, host_ns: u64) -> TurnKind {
        let seat = &self.seats[slot];
        seat.has_run.set(1);
        if self.host_ns[0].get() == 0 {
            self.host_ns.iter().for_each(|word| word.set(host_ns));
        }
        seat.due_ns.set(NEVER);
        seat.others_due_ns.set(self.earliest().1);
        match self.kind.get() {
            0 => TurnKind::Running,
            1 => TurnKind::Still,
            _ => TurnKind::Exchange,
        }
    }

    /// The member that is due first, and when. The one whose turn it is does not count.
    #[inline]
    fn earliest(&self) -> (usize, u64) {
        let due_ns = self.seats.iter().take(self.slots.size()).map(|seat| seat.due_ns.get()).enumerate();
        due_ns.fold((0, NEVER), |first, other| if other.1 < first.1 { other } else { first })
    }

    pub fn limit_ns(&self) -> u64 {
        self.limit_ns.get()
    }

    /// The earliest time at which anything could reach a running member. What the member itself sends may lower it.
    #[inline]
    pub fn horizon_ns(&self, slot: usize) -> u64 {
        self.limit_ns().min(self.seats[slot].others_due_ns.get().saturating_add(self.lookahead_ns.get()))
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
        if !is_quiet || receiver.hearing.get() == Hearing::All as u64 {
            receiver.due_ns.lower(arrival_ns);
            self.seats[slot].others_due_ns.lower(arrival_ns);
        }
    }

    /// The agent has the next turn.
    pub fn close(&self) {
        self.turns_left.set(0);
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

    fn may_warp(&self, to_ns: u64) -> bool {
        to_ns < self.loan_until_ns.get() && self.warps.size() < WarpPage::SLOTS
    }

    /// Takes the cluster to an idle member's next event, if the window allows. `log` gets a warp, and its place in the page.
    #[inline]
    pub fn pass_to(&self, slot: usize, to_ns: u64, log: impl FnOnce(usize, WarpRecord)) -> Option<Passage> {
        let from_ns = self.front_ns.get();
        if to_ns <= from_ns {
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
        Some(passage)
    }

    /// Ends a turn, and returns the member that has the next. With none it is the agent's.
    #[inline]
    pub fn end_turn(&self, slot: usize, rest: Rest, host_ns: u64) -> Option<usize> {
        self.sit(&self.seats[slot], rest);
        self.host_ns[1].set(host_ns);
        self.turns_left.set(self.turns_left.get().checked_sub(1)?);
        let (next, due_ns) = self.earliest();
        let can_run = due_ns < self.limit_ns() && (!self.needs_warp(due_ns) || self.may_warp(due_ns));
        (can_run && next != slot).then_some(next)
    }

    /// The host's time when the turn before this one ended.
    pub fn handed_over_host_ns(&self) -> u64 {
        self.host_ns[1].get()
    }
}
