//! Charging for computing: run first, and pay afterwards.
//!
//! The host's CPU time that is not yet on the clock is debt. Time that passes for any other reason pays it off, so a
//! member that mostly waits is never charged. Once the debt is large, the running thread must pay it before it goes on.

use super::{
    clock, cpu,
    measured::{self, Entry},
};
use crate::prelude::*;
use lockstep_platform::{meter, timer, turn::cluster_page};

const DUE_DEBT_NS: i64 = 2_000_000;
/// The debt is brought up to date after about this much CPU time, going by how long the latest steps took.
const SAMPLE_EVERY_NS: u64 = 250_000;
const MOST_FREE_STEPS: u64 = 512;
/// On several hosts, charges end near multiples of this, so that busy members meet in one window and run side by side.
const GRID_NS: u64 = 2_000_000;
/// They still end this far apart, or programs would read the same time and seed their generators alike.
const GRID_SPREAD_NS: u64 = 100_000;
/// With free computing, a thread that never waits pays up to this many times the fixed costs, or a loop that is
/// paced by the clock would go round far more often than on Linux.
const MOST_HASTE: u32 = 64;

struct Books {
    is_free: Cell<bool>,
    on_grid: Cell<bool>,
    /// How long computing takes. Floating point would disturb a program's rounding mode and flags, which stay in the CPU.
    percent: Cell<u64>,
    haste: Cell<u32>,
    /// Below zero by what was paid in advance.
    debt_ns: Cell<i64>,
    /// Time up to this reading has been set against the debt.
    settled_ns: Cell<u64>,
    /// The step of the last sample, and how many to leave before the next.
    sampled_step: Cell<u64>,
    free_steps: Cell<u64>,
    /// All that has been added to the debt since that step.
    booked_ns: Cell<u64>,
    /// What Linux would have spent beyond what is measured, since the last booking.
    surcharge_ns: Cell<u64>,
}

static BOOKS: Global<Books> = Global::new(Books {
    is_free: Cell::new(false),
    on_grid: Cell::new(false),
    percent: Cell::new(100),
    haste: Cell::new(1),
    debt_ns: Cell::new(0),
    settled_ns: Cell::new(0),
    sampled_step: Cell::new(0),
    free_steps: Cell::new(1),
    booked_ns: Cell::new(0),
    surcharge_ns: Cell::new(0),
});

pub fn start_charging(is_free: bool, is_spread: bool) {
    BOOKS.is_free.set(is_free);
    BOOKS.on_grid.set(is_spread);
    BOOKS.debt_ns.set(0);
    set_haste(1);
}

pub(super) fn is_free() -> bool {
    BOOKS.is_free.get()
}

/// Makes computing take this share of its usual time. It outlasts a power-off.
pub fn throttle(percent: u64) {
    BOOKS.percent.set(percent);
    set_haste(BOOKS.haste.get());
}

fn set_haste(haste: u32) {
    BOOKS.haste.set(haste);
    clock::scale_costs(BOOKS.percent.get() * u64::from(haste));
}

pub(super) fn note_whole_slice() {
    if is_free() {
        set_haste((2 * BOOKS.haste.get()).min(MOST_HASTE));
    }
}

/// The member has been idle up to now.
#[inline]
pub(super) fn note_idle() {
    if BOOKS.haste.get() > 1 {
        set_haste(1);
    }
    book(meter::take_used_ns());
}

/// A charge is paying for its own debt, and for no other.
pub(super) fn note_charged(paid_ns: u64) {
    BOOKS.settled_ns.update(|settled_ns| settled_ns + paid_ns);
}

/// Linux would have taken this much longer over what the kernel is doing. It counts as if it had been measured.
#[inline]
pub fn add_unmeasured(more_ns: u64) {
    BOOKS.surcharge_ns.update(|total| total + more_ns);
}

/// Adds CPU time to the debt, and takes off the time that has passed.
#[inline]
fn book(used_ns: u64) {
    cpu::add_to_account(used_ns);
    let passed_ns = clock::now().saturating_sub(BOOKS.settled_ns.replace(clock::now()));
    let owed_ns = slowed(used_ns + BOOKS.surcharge_ns.take());
    BOOKS.booked_ns.update(|total| total + owed_ns);
    let debt_ns = BOOKS.debt_ns.get() + owed_ns.cast_signed();
    BOOKS.debt_ns.set(debt_ns.saturating_sub_unsigned(passed_ns).max(debt_ns.min(0)));
}

fn slowed(used_ns: u64) -> u64 {
    used_ns.saturating_mul(BOOKS.percent.get()) / 100
}

/// Books what has been measured, and returns how much CPU time that was.
#[inline]
pub fn book_laps() -> u64 {
    let used_ns = meter::take_used_ns();
    book(used_ns);
    used_ns
}

/// Brings the debt up to date, and returns the CPU time since that was last done.
pub(super) fn sample() -> u64 {
    meter::lap();
    let used_ns = book_laps();
    if timer::take_tick() {
        cpu::note_ticked();
        // The burst that it met may owe a charge at its end.
        measured::set_steps(measured::step(), 0);
        // The agent has its say every few milliseconds.
        cluster_page().window.close();
        clock::set_limit(clock::limit_ns().min(clock::now()));
    }
    used_ns
}

/// Takes the debt off the books, for the running thread to pay.
pub(super) fn take_debt_ns() -> u64 {
    let debt_ns = BOOKS.debt_ns.get().max(0).cast_unsigned();
    let end_ns = (clock::now() + debt_ns + GRID_NS / 2) / GRID_NS * GRID_NS + debt_ns % GRID_SPREAD_NS;
    let on_grid = BOOKS.on_grid.get() && debt_ns >= GRID_NS;
    let charge_ns = if on_grid { end_ns - clock::now() } else { debt_ns };
    note_prepaid(charge_ns);
    charge_ns
}

/// The clock has had this much that the next measurements will show.
pub(super) fn note_prepaid(paid_ns: u64) {
    BOOKS.debt_ns.update(|debt_ns| debt_ns.saturating_sub_unsigned(paid_ns));
}

/// Takes the step that ends a burst, and returns what its thread must pay first.
#[inline]
pub(super) fn end_burst() -> u64 {
    if !timer::has_ticked() && measured::try_step() { 0 } else { end_burst_with_thought() }
}

#[cold]
fn end_burst_with_thought() -> u64 {
    let step = measured::step();
    sample();
    let charge_ns = if measured::is_following() || is_free() {
        BOOKS.debt_ns.set(0);
        measured::follow(|entry| if let Entry::Charge(ns) = entry { Some(ns) } else { None }).unwrap_or(0)
    } else if BOOKS.debt_ns.get() >= DUE_DEBT_NS {
        let charge_ns = take_debt_ns();
        measured::write(Entry::Charge(charge_ns));
        charge_ns
    } else {
        0
    };
    let steps = step - BOOKS.sampled_step.replace(step);
    let fitting = (steps * SAMPLE_EVERY_NS / BOOKS.booked_ns.take().max(1)).min(2 * BOOKS.free_steps.get() + 1);
    BOOKS.free_steps.set(fitting.min(MOST_FREE_STEPS));
    measured::set_steps(step + 1, BOOKS.free_steps.get());
    charge_ns
}
