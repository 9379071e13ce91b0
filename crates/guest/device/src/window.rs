//! A window: a stretch of time in which one host's members pass the turn among themselves.
//!
//! The agent opens it with [`Terms`] and each member's due time. The member that is due first runs until anything could
//! reach it, and then wakes the next. The agent has the turn back when no member can go on.
//!
//! Any member can write all of this, so the agent believes none of it. It checks warps and readings against its own terms.

use crate::{BASE_LATENCY_NS, NEVER, TurnKind, WarpPage, WarpRecord};
use core::{
    sync::atomic::{AtomicU32, AtomicU64, Ordering::*},
    time::Duration,
};
use rustix::thread::futex;

/// The most members of a cluster on one host.
pub const MAX_SLOTS: usize = 256;
/// After this many turns the agent has its say, though no host tick has come.
const MAX_TURNS: u64 = 2048;

/// A word to sleep on.
#[repr(C)]
pub struct Bell(AtomicU32);

impl Bell {
    /// How often it has rung.
    pub fn rings(&self) -> u32 {
        self.0.load(Acquire)
    }

    pub fn ring(&self) {
        self.0.fetch_add(1, Release);
        let _ = futex::wake(&self.0, futex::Flags::empty(), 1);
    }

    /// Sleeps while it has rung `rings` times. It may return early.
    pub fn wait(&self, rings: u32, timeout: Option<Duration>) {
        let timeout = timeout.and_then(|timeout| futex::Timespec::try_from(timeout).ok());
        let _ = futex::wait(&self.0, futex::Flags::empty(), rings, timeout.as_ref());
    }
}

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

/// Only the holder of the turn uses these, and passing the turn orders their uses.
#[derive(Default)]
#[repr(transparent)]
struct Word(AtomicU64);

impl Word {
    #[inline]
    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    #[inline]
    fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    #[inline]
    fn add(&self, more: u64) {
        self.set(self.get().wrapping_add(more));
    }
}

#[repr(C)]
pub struct Window {
    pub agent: Bell,
    /// The slot whose turn it is, plus one.
    holder: AtomicU32,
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
    /// Some packet is on its way until then. It serves only the tally, and outlasts the window.
    flight_until_ns: Word,
    warps: Word,
    busy_ns: Word,
    transit_ns: Word,
    gaps: [Word; 3],
    host_ns: [Word; 2],
    /// A bit for each slot that has had a turn.
    ran: [Word; MAX_SLOTS / 64],
    due_ns: [Word; MAX_SLOTS],
    pub bells: [Bell; MAX_SLOTS],
}

/// The agent's side.
impl Window {
    /// `busy_until_ns` is the latest time to which a member is known to compute.
    pub fn open(&self, kind: TurnKind, terms: Terms, busy_until_ns: u64, due_ns: impl ExactSizeIterator<Item = u64>) {
        self.kind.set(kind as u64);
        self.slots.set(due_ns.len() as u64);
        self.front_ns.set(terms.now_ns);
        self.limit_ns.set(terms.limit_ns);
        self.covered_ns.set(terms.covered_ns);
        self.busy_until_ns.set(busy_until_ns);
        self.loan_until_ns.set(terms.loan_until_ns);
        self.lookahead_ns.set(terms.lookahead_ns);
        self.next_seq.set(terms.next_seq);
        self.turns_left.set(MAX_TURNS);
        let counts = [&self.warps, &self.busy_ns, &self.transit_ns].into_iter();
        counts.chain(&self.gaps).chain(&self.host_ns).chain(&self.ran).for_each(|word| word.set(0));
        self.due_ns.iter().zip(due_ns).for_each(|(word, due_ns)| word.set(due_ns));
    }

    pub fn has_run(&self, slot: usize) -> bool {
        self.ran[slot / 64].get() >> (slot % 64) & 1 != 0
    }

    pub fn tally(&self) -> Tally {
        let [busy_gaps, transit_gaps, short_gaps] = self.gaps.each_ref().map(Word::get);
        let [began_host_ns, ended_host_ns] = self.host_ns.each_ref().map(Word::get);
        let (now_ns, warps, busy_ns) = (self.front_ns.get(), self.warps.get(), self.busy_ns.get());
        let transit_ns = self.transit_ns.get();
        Tally { now_ns, warps, busy_ns, transit_ns, busy_gaps, transit_gaps, short_gaps, began_host_ns, ended_host_ns }
    }

    /// A packet is on its way until this time. Members say so too.
    #[inline]
    pub fn note_flight(&self, until_ns: u64) {
        self.flight_until_ns.set(self.flight_until_ns.get().max(until_ns));
    }

    pub fn flight_until_ns(&self) -> u64 {
        self.flight_until_ns.get()
    }

    /// Gives a member the turn.
    pub fn wake(&self, slot: usize) {
        self.holder.store(u32::try_from(slot + 1).unwrap_or(0), Release);
        self.bells[slot].ring();
    }
}

/// A member's side.
impl Window {
    /// Whether this member has been given the turn. It is said once.
    pub fn claim(&self, slot: usize) -> bool {
        let is_mine = self.holder.load(Acquire) as usize == slot + 1;
        if is_mine {
            self.holder.store(0, Relaxed);
        }
        is_mine
    }

    pub fn begin_turn(&self, slot: usize, host_ns: u64) -> TurnKind {
        let ran = &self.ran[slot / 64];
        ran.set(ran.get() | 1 << (slot % 64));
        if self.host_ns[0].get() == 0 {
            self.host_ns.iter().for_each(|word| word.set(host_ns));
        }
        self.due_ns[slot].set(NEVER);
        match self.kind.get() {
            0 => TurnKind::Running,
            1 => TurnKind::Still,
            _ => TurnKind::Exchange,
        }
    }

    /// The member that is due first, and when. The one whose turn it is does not count.
    #[inline]
    pub fn earliest(&self) -> (usize, u64) {
        let slots = usize::try_from(self.slots.get()).unwrap_or(0);
        let due_ns = self.due_ns.iter().take(slots).map(Word::get).enumerate();
        due_ns.fold((0, NEVER), |first, other| if other.1 < first.1 { other } else { first })
    }

    pub fn limit_ns(&self) -> u64 {
        self.limit_ns.get()
    }

    /// The earliest time at which anything could reach a member, if no other is due before `others_due_ns`.
    pub fn horizon_ns(&self, others_due_ns: u64) -> u64 {
        self.limit_ns().min(others_due_ns.saturating_add(self.lookahead_ns.get()))
    }

    /// A member has sent something that only the agent can pass on. No warp may pass it, and the window ends before it arrives.
    #[inline]
    pub fn note_sent(&self, at_ns: u64) -> u64 {
        self.loan_until_ns.set(0);
        self.limit_ns.set(self.limit_ns().min(at_ns.saturating_add(self.lookahead_ns.get())));
        self.limit_ns()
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

    #[inline]
    fn needs_warp(&self, to_ns: u64) -> bool {
        to_ns
            > reach_without_warp(self.front_ns.get(), self.busy_until_ns.get(), BASE_LATENCY_NS)
                .max(self.covered_ns.get())
    }

    fn may_warp(&self, to_ns: u64) -> bool {
        to_ns < self.loan_until_ns.get() && self.warps.get() < WarpPage::SLOTS as u64
    }

    /// Ends a turn, and returns the member that has the next. With none it is the agent's.
    pub fn end_turn(&self, slot: usize, due_ns: u64, busy_until_ns: u64, host_ns: u64) -> Option<usize> {
        self.due_ns[slot].set(due_ns);
        self.busy_until_ns.set(self.busy_until_ns.get().max(busy_until_ns));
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

/// How an idle member came to its next event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    /// Others have been there already, or the gap needed no warp.
    Lived,
    Warped,
}

/// The file that all of a cluster's members on one host share with their agent.
#[repr(C)]
pub struct ClusterPage {
    pub warps: WarpPage,
    pub window: Window,
}

impl ClusterPage {
    /// Takes the cluster to an idle member's next event, if the window allows. A warp is logged before this returns.
    #[inline]
    pub fn pass_to(&self, to_ns: u64, others_due_ns: u64, pause_ns: impl FnOnce() -> u64) -> Option<Passage> {
        let window = &self.window;
        let from_ns = window.front_ns.get();
        if to_ns <= from_ns {
            return Some(Passage::Lived);
        }
        let busy_until_ns = window.busy_until_ns.get().clamp(from_ns, to_ns);
        let passage = if !window.needs_warp(to_ns) {
            let transit_ns = window.flight_until_ns().min(to_ns).saturating_sub(busy_until_ns);
            window.transit_ns.add(transit_ns);
            window.gaps[if busy_until_ns > from_ns { 0 } else { 2 - usize::from(transit_ns > 0) }].add(1);
            Passage::Lived
        } else if to_ns <= others_due_ns && window.may_warp(to_ns) {
            let nth = window.warps.get();
            let (seq, pause_ns) = (window.next_seq.get().wrapping_add(nth), pause_ns());
            let record = WarpRecord { seq, from_ns: busy_until_ns, to_ns: to_ns - 1, pause_ns };
            self.warps.write(usize::try_from(nth).ok()?, record);
            window.warps.add(1);
            Passage::Warped
        } else {
            return None;
        };
        window.busy_ns.add(busy_until_ns - from_ns);
        window.front_ns.set(to_ns);
        Some(passage)
    }
}
