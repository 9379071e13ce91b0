//! The member's reading of cluster time. It owes nothing to the host's clock.
//!
//! A running thread moves it by paying fixed costs, as long as it stays short of the next thing that needs the scheduler.
//! Only the scheduler takes it further, and never past such a thing.

use super::{NEVER, timer};
use crate::prelude::*;
use lockstep_device::Date;
use lockstep_platform::CLOCK;

/// What a system call and a clock reading cost. Neither is above Linux's, so that measured time makes up the rest.
const CALL_NS: u64 = 100;
const READING_NS: u64 = 20;
/// With free computing, a reading also stands for the work since the last. Runtimes time their own loops, and make the rounds
/// ever longer until one takes a microsecond.
const FREE_READING_NS: u64 = 1_200;

struct Bounds {
    /// The turn's limit.
    limit_ns: Cell<u64>,
    /// The next message's time.
    arrival_ns: Cell<u64>,
    slice_end_ns: Cell<u64>,
    wants_scheduler: Cell<bool>,
    call_ns: Cell<u64>,
}

static BOUNDS: Global<Bounds> = Global::new(Bounds {
    limit_ns: Cell::new(0),
    arrival_ns: Cell::new(NEVER),
    slice_end_ns: Cell::new(NEVER),
    wants_scheduler: Cell::new(false),
    call_ns: Cell::new(CALL_NS),
});

/// Cluster time, in nanoseconds. Timers and deadlines all use it.
#[inline]
pub fn now() -> u64 {
    CLOCK.now_ns.get()
}

/// The cluster time at which `CLOCK_MONOTONIC` read zero.
pub fn boot_ns() -> u64 {
    CLOCK.uptime_ns.get().wrapping_neg()
}

/// `CLOCK_REALTIME`.
#[inline]
pub fn date() -> Date {
    CLOCK.date.get()
}

pub fn set_date(date: Date) {
    CLOCK.date.set(date);
}

pub fn boot(date: Date) {
    CLOCK.uptime_ns.set(now().wrapping_neg());
    set_date(date);
}

#[inline]
pub fn call_ns() -> u64 {
    BOUNDS.call_ns.get()
}

#[inline]
pub fn reading_ns() -> u64 {
    CLOCK.next_reading_ns()
}

/// Makes the fixed costs this share of their usual size, and that of a call `haste` times as much again.
pub(super) fn scale_costs(percent: u64, haste: u64, is_free: bool) {
    BOUNDS.call_ns.set(CALL_NS * haste * percent / 100);
    CLOCK.reading_ns.set(if is_free { FREE_READING_NS } else { READING_NS } * percent / 100);
}

/// Adds a cost to the clock, unless the scheduler is needed first.
#[inline]
pub(super) fn try_advance(cost_ns: u64) -> bool {
    let after_ns = now() + cost_ns;
    let is_free = after_ns < CLOCK.attention_ns.get();
    if is_free {
        CLOCK.now_ns.set(after_ns);
    }
    is_free
}

/// Only the scheduler and the turn's loop call this, outside any task.
#[inline]
pub fn advance_to(to_ns: u64) {
    CLOCK.now_ns.set(to_ns.max(now()));
}

/// The next timer or message.
#[inline]
pub fn next_event_ns() -> u64 {
    timer::earliest().min(BOUNDS.arrival_ns.get())
}

#[inline]
pub(super) fn update_attention() {
    let bound_ns = next_event_ns().min(limit_ns()).min(slice_end_ns());
    CLOCK.attention_ns.set(if BOUNDS.wants_scheduler.get() { 0 } else { bound_ns });
}

/// No program runs at or after this time in this turn.
#[inline]
pub fn limit_ns() -> u64 {
    BOUNDS.limit_ns.get()
}

#[inline]
pub fn set_limit(limit_ns: u64) {
    BOUNDS.limit_ns.set(limit_ns);
    update_attention();
}

pub fn set_next_arrival(arrival_ns: u64) {
    BOUNDS.arrival_ns.set(arrival_ns);
    update_attention();
}

#[inline]
pub(super) fn slice_end_ns() -> u64 {
    BOUNDS.slice_end_ns.get()
}

#[inline]
pub(super) fn set_slice_end(end_ns: u64) {
    BOUNDS.slice_end_ns.set(end_ns);
    update_attention();
}

/// Makes the running task go through the scheduler before its program runs again. That alone costs it nothing.
pub fn request_reschedule() {
    BOUNDS.wants_scheduler.set(true);
    update_attention();
}

#[inline]
pub(super) fn note_rescheduled() {
    if BOUNDS.wants_scheduler.take() {
        update_attention();
    }
}
