//! Which short bursts to split, so that another thread can run in the middle of them.
//!
//! Splitting all would take many times the real time. So a member spends a share of its CPU time on it, in *spells*: only the
//! first place of a spell has to cover all that its process has written for a long while.
//!
//! A brief program earns next to no share. So with several CPUs there is also a *credit*, for threads that are due together.
//!
//! Others see a thread only where it pays, so a lock looks always held or never. Two more kinds of split go against that, and
//! [`Exposure`] has the evidence for each. So it has for the last kind, which keeps a task from beating its time-out.

use super::{
    NEVER, charge, clock, cpu,
    dice::{self, Draw},
    exposure::{Exposure, SHORTEST_TASK_NS},
    spinning,
};
use crate::prelude::*;
use lockstep_platform::timer::USUAL_TICK_NS;

/// Each boot draws its share from these, in thousandths. On one CPU only a wake-up can split a burst, so Linux has fewer races.
const SHARES: [u64; 4] = [5, 10, 20, 45];
const SHARES_OF_ONE_CPU: [u64; 4] = [1, 2, 4, 13];
/// Each boot draws its credit from these.
const CREDITS_NS: [u64; 4] = [8_000_000, 16_000_000, 32_000_000, 48_000_000];
/// A try on credit puts the next off by this many times its cost, in cluster time. Starting up would otherwise use it all.
const CREDIT_PACE: u64 = 3;
/// A spell ends when it has spent this much, with no try counting for more than the second.
const SPELL_NS: u64 = 2_000_000;
const DEAREST_TRY_NS: u64 = SPELL_NS / 12;
/// What it costs to decide against a try.
const PLAN_NS: u64 = 20;
/// A burst is split only for a thread that could run this soon.
const LATEST_RIVAL_NS: u64 = 2_000_000;
/// And at its very start only for one that it can wait for as briefly as an interrupt would make it.
const LONGEST_STALL_NS: u64 = 50_000;
const MOST_STEPS: u64 = 32;
/// The host's timer is no finer than this. A split comes up to so many doublings of it after the other thread is due.
pub(super) const FINEST_NS: u64 = 20_000;
const DOUBLINGS: u64 = 4;
/// Threads that have been seen paying are split steadily, for one part in so many of the CPU time, of which this much can be saved.
const CPU_TIME_PER_STEADY_COST: u64 = 30;
const MOST_SAVED_NS: u64 = 60_000_000;

/// Tasks are split for one part in so many, and may be this far ahead of that.
const CPU_TIME_PER_TASK_COST: u64 = 20;
const TASK_CREDIT_NS: u64 = 2_000_000_000;

/// The member's CPU time at which it will have made up for each of those.
static STEADY_PAID_NS: Global<Cell<u64>> = Global::new(Cell::new(0));
static TASKS_PAID_NS: Global<Cell<u64>> = Global::new(Cell::new(0));

struct Spell {
    /// The member's CPU time at which it begins.
    begins_ns: Cell<u64>,
    /// What it has cost, and how much of that counts towards its end.
    cost_ns: Cell<u64>,
    spent_ns: Cell<u64>,
}

static SPELL: Global<Spell> =
    Global::new(Spell { begins_ns: Cell::new(0), cost_ns: Cell::new(0), spent_ns: Cell::new(0) });

struct Credit {
    left_ns: Cell<u64>,
    /// The reading from which it may be used again.
    resumes_ns: Cell<u64>,
}

static CREDIT: Global<Credit> = Global::new(Credit { left_ns: Cell::new(0), resumes_ns: Cell::new(0) });

#[derive(Clone, Copy)]
pub(super) enum Cut {
    /// After this many instructions.
    Steps(u8),
    /// When a timer of less than the finest rings. Arming it takes part of that, so it may come at once, or be missed.
    Early(u64),
    /// After this much computing.
    After(u64),
}

#[derive(Clone, Copy)]
pub(super) struct Split {
    pub cut: Cut,
    /// The least that the thread pays there, so that the other goes first, even if it needs this one's CPU.
    pub stall_ns: u64,
    purse: Purse,
}

/// What pays for a try.
#[derive(Clone, Copy)]
enum Purse {
    Spell,
    Credit,
    Steady,
    Contention,
    Starving,
    Task,
}

impl Split {
    /// The try has cost this much CPU time, whether or not the burst lasted until its split. It `has_spun` if it was stopped in a spin.
    pub(super) fn pay(self, cost_ns: u64, has_spun: bool) {
        match self.purse {
            Purse::Spell => spend(cost_ns),
            Purse::Credit => spend_credit(cost_ns),
            Purse::Steady => STEADY_PAID_NS.update(|paid_ns| {
                paid_ns.max(cpu::used_ns().saturating_sub(MOST_SAVED_NS)) + CPU_TIME_PER_STEADY_COST * cost_ns
            }),
            // Waiters would use up the tries before the lock's holder has had one.
            Purse::Contention if !has_spun => Exposure::note_try(),
            Purse::Contention | Purse::Starving => {}
            Purse::Task => {
                TASKS_PAID_NS.update(|paid_ns| paid_ns.max(cpu::used_ns()) + CPU_TIME_PER_TASK_COST * cost_ns)
            }
        }
    }
}

/// Draws the time of a boot's first spell. With several CPUs, even a brief program meets it.
pub(super) fn start() {
    rest(SPELL_NS / if cpu::has_several() { 32 } else { 4 });
    renew_credit();
}

/// Draws the credit of a boot or a branch.
pub(super) fn renew_credit() {
    CREDIT.left_ns.set(if cpu::has_several() { dice::of_boot(&CREDITS_NS) } else { 0 });
    CREDIT.resumes_ns.set(0);
}

/// Puts the next spell off for long enough, on average, to make up for this cost.
fn rest(cost_ns: u64) {
    let share = dice::of_boot(if cpu::has_several() { &SHARES } else { &SHARES_OF_ONE_CPU });
    SPELL.begins_ns.set(cpu::used_ns() + dice::below(Draw::Split, 2 * cost_ns * 1000 / share));
}

#[inline]
fn is_in_spell() -> bool {
    cpu::used_ns() >= SPELL.begins_ns.get()
}

#[inline]
fn is_steady_due(exposure: &Exposure) -> bool {
    exposure.is_seen() && cpu::used_ns() >= STEADY_PAID_NS.get()
}

#[inline]
fn is_task_due(exposure: &Exposure) -> bool {
    exposure.expects_task() && TASKS_PAID_NS.get() <= cpu::used_ns() + TASK_CREDIT_NS
}

/// Whether a thread on the only CPU might be split now.
#[inline]
pub(super) fn is_due(thread: &Thread) -> bool {
    let exposure = &thread.task.habits.exposure;
    is_in_spell() || is_steady_due(exposure) || is_task_due(exposure)
}

/// Whether to split the burst that is about to begin, and where.
pub(super) fn plan(thread: &Thread) -> Option<Split> {
    plan_for_locks(thread).or_else(|| plan_for_races(thread)).or_else(|| plan_for_task(thread))
}

fn plan_for_task(thread: &Thread) -> Option<Split> {
    let rival_ns = if is_task_due(&thread.task.habits.exposure) { rival_due_ns(thread) } else { NEVER };
    (rival_ns < USUAL_TICK_NS).then(|| {
        let cut = Cut::After((rival_ns + FINEST_NS).max(charge::throttled(SHORTEST_TASK_NS)));
        Split { cut, stall_ns: stall_ns(rival_ns), purse: Purse::Task }
    })
}

fn plan_for_races(thread: &Thread) -> Option<Split> {
    if !is_in_spell() {
        return if CREDIT.left_ns.get() > 0 { plan_on_credit(thread) } else { None };
    }
    let rival_ns = rival_due_ns(thread);
    if rival_ns >= LATEST_RIVAL_NS {
        // A spell that never finds a use must end too.
        spend(PLAN_NS);
        return None;
    }
    let cut = if cpu::has_several() && rival_ns < LONGEST_STALL_NS && dice::below(Draw::Cut, 4) == 0 {
        some_steps()
    } else {
        soon_after(rival_ns)
    };
    Some(Split { cut, stall_ns: stall_ns(rival_ns), purse: Purse::Spell })
}

fn plan_for_locks(thread: &Thread) -> Option<Split> {
    let exposure = &thread.task.habits.exposure;
    let is_starving = exposure.take_starving();
    let (is_contended, is_steady) = (Exposure::is_contended(thread), is_starving || is_steady_due(exposure));
    let rival_ns = if is_contended || is_steady { rival_due_ns(thread) } else { NEVER };
    if is_contended && rival_ns < LATEST_RIVAL_NS {
        let cut = if rival_ns <= FINEST_NS / 2 { early() } else { Cut::After(rival_ns) };
        // The rival has a CPU of its own.
        return Some(Split { cut, stall_ns: rival_ns + 1_000, purse: Purse::Contention });
    }
    // One that spins looks all the time.
    let rival_ns = if rival_ns != NEVER && spinning::is_watched() { 0 } else { rival_ns };
    let cut = match dice::below(Draw::Cut, 3) {
        _ if !is_steady || rival_ns >= LATEST_RIVAL_NS => return None,
        0 if rival_ns < LONGEST_STALL_NS => some_steps(),
        1 if rival_ns < LONGEST_STALL_NS => early(),
        _ => soon_after(rival_ns),
    };
    let purse = if is_starving { Purse::Starving } else { Purse::Steady };
    Some(Split { cut, stall_ns: stall_ns(rival_ns), purse })
}

#[cold]
fn plan_on_credit(thread: &Thread) -> Option<Split> {
    let rival_ns = if clock::now() < CREDIT.resumes_ns.get() { NEVER } else { rival_due_ns(thread) };
    if rival_ns >= LONGEST_STALL_NS {
        CREDIT.left_ns.update(|left_ns| left_ns.saturating_sub(PLAN_NS));
        return None;
    }
    let cut = match dice::below(Draw::Cut, 8) {
        0 => some_steps(),
        _ => early(),
    };
    Some(Split { cut, stall_ns: stall_ns(rival_ns), purse: Purse::Credit })
}

fn rival_due_ns(thread: &Thread) -> u64 {
    if charge::is_measuring() && thread.shares_memory() { cpu::rival_due_ns() } else { NEVER }
}

fn soon_after(rival_ns: u64) -> Cut {
    let latest_ns = FINEST_NS << (dice::below(Draw::Cut, 12 * DOUBLINGS) % DOUBLINGS);
    Cut::After(rival_ns + dice::below(Draw::Split, latest_ns))
}

fn early() -> Cut {
    Cut::Early(1 + dice::below(Draw::Split, FINEST_NS / 2))
}

fn some_steps() -> Cut {
    Cut::Steps(1 + dice::below(Draw::Split, MOST_STEPS) as u8)
}

fn stall_ns(rival_ns: u64) -> u64 {
    rival_ns.max(cpu::SHORT_SLICE_NS) + 1_000
}

fn spend_credit(cost_ns: u64) {
    CREDIT.left_ns.update(|left_ns| left_ns.saturating_sub(cost_ns));
    CREDIT.resumes_ns.set(clock::now() + CREDIT_PACE * cost_ns);
}

fn spend(cost_ns: u64) {
    SPELL.cost_ns.update(|total| total + cost_ns);
    SPELL.spent_ns.update(|total| total + cost_ns.min(DEAREST_TRY_NS));
    if SPELL.spent_ns.get() >= SPELL_NS {
        SPELL.spent_ns.set(0);
        rest(SPELL.cost_ns.take());
    }
}
