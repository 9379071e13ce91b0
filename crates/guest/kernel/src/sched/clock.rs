//! Cluster time: the one place where the kernel reads a clock.
//!
//! Within a turn the clock runs at the stock rate from the grant's start. It stops at the limit,
//! and it never gets far past a timer that has not fired: real time beyond either is dropped.

use super::timer;
use crate::prelude::*;
use lockstep_device::{CREEP_NS, Grant, NEVER};
use lockstep_platform::host_now_ns;

/// How far the clock may pass a timer while a thread runs on. It is Linux's default timer slack.
const TIMER_LAG_NS: u64 = 50_000;

struct Clock {
    /// The clock read `anchor_ns` when the host's read `anchor_host_ns`.
    anchor_ns: Cell<u64>,
    anchor_host_ns: Cell<u64>,
    granted_limit_ns: Cell<u64>,
    lease_end_host_ns: Cell<u64>,
    grace_ns: Cell<u64>,
    /// The lower of the granted limit and the end of the lease.
    limit_ns: Cell<u64>,
    /// Readings below this need no further thought.
    attention_ns: Cell<u64>,
    slice_end_ns: Cell<u64>,
    last_ns: Cell<u64>,
    last_host_ns: Cell<u64>,
    must_reschedule: Cell<bool>,
    boot_ns: Cell<u64>,
    epoch_ns: Cell<u64>,
}

static CLOCK: Global<Clock> = Global::new(Clock {
    anchor_ns: Cell::new(0),
    anchor_host_ns: Cell::new(0),
    granted_limit_ns: Cell::new(0),
    lease_end_host_ns: Cell::new(0),
    grace_ns: Cell::new(0),
    limit_ns: Cell::new(0),
    attention_ns: Cell::new(0),
    slice_end_ns: Cell::new(NEVER),
    last_ns: Cell::new(0),
    last_host_ns: Cell::new(0),
    must_reschedule: Cell::new(false),
    boot_ns: Cell::new(0),
    epoch_ns: Cell::new(0),
});

/// Cluster time, in nanoseconds. Timers and deadlines all use it. It costs a host call.
#[inline]
pub fn now() -> u64 {
    let host_ns = host_now_ns();
    CLOCK.last_host_ns.set(host_ns);
    let free_ns = CLOCK.anchor_ns.get() + (host_ns - CLOCK.anchor_host_ns.get());
    let reading = if free_ns < CLOCK.attention_ns.get() { free_ns } else { restrain(free_ns) };
    CLOCK.last_ns.set(reading.max(recent()));
    recent()
}

/// The latest reading. It is free, and good enough for a time stamp, but not for a deadline.
#[inline]
pub fn recent() -> u64 {
    CLOCK.last_ns.get()
}

/// The cluster time at which `CLOCK_MONOTONIC` read zero.
pub fn boot_ns() -> u64 {
    CLOCK.boot_ns.get()
}

/// `CLOCK_REALTIME` at cluster time zero.
pub fn epoch_ns() -> u64 {
    CLOCK.epoch_ns.get()
}

/// The reading when something is due: a timer, the end of a slice, or the limit.
#[cold]
fn restrain(mut free_ns: u64) -> u64 {
    let timer_bound_ns = timer::earliest().saturating_add(TIMER_LAG_NS).max(recent());
    if free_ns >= timer_bound_ns && timer_bound_ns < hold_ns() {
        free_ns = timer_bound_ns;
        anchor(free_ns, CLOCK.last_host_ns.get());
        CLOCK.must_reschedule.set(true);
    }
    let limit_ns = CLOCK.limit_ns.get();
    let reading = match free_ns {
        _ if free_ns < hold_ns() => free_ns,
        _ if free_ns >= limit_ns.saturating_add(CLOCK.grace_ns.get()) => limit_ns,
        _ => (recent() + 1).max(hold_ns()).min(limit_ns),
    };
    if reading >= limit_ns.min(CLOCK.slice_end_ns.get()) {
        CLOCK.must_reschedule.set(true);
    }
    reading
}

/// Where the clock stops running freely.
fn hold_ns() -> u64 {
    CLOCK.limit_ns.get().saturating_sub(CLOCK.grace_ns.get().min(CREEP_NS))
}

fn anchor(reading_ns: u64, host_ns: u64) {
    CLOCK.anchor_ns.set(reading_ns);
    CLOCK.anchor_host_ns.set(host_ns);
    update_limit();
}

fn update_limit() {
    let lease_left_ns = CLOCK.lease_end_host_ns.get().saturating_sub(CLOCK.anchor_host_ns.get());
    CLOCK.limit_ns.set(CLOCK.granted_limit_ns.get().min(CLOCK.anchor_ns.get().saturating_add(lease_left_ns)));
    update_attention();
}

/// Called whenever the earliest timer changes.
pub(super) fn update_attention() {
    let timer_ns = timer::earliest().saturating_add(TIMER_LAG_NS);
    CLOCK.attention_ns.set(hold_ns().min(timer_ns).min(CLOCK.slice_end_ns.get()));
}

/// Starts a task's time slice.
pub(super) fn begin_slice(end_ns: u64) {
    CLOCK.slice_end_ns.set(end_ns);
    CLOCK.must_reschedule.set(false);
    update_attention();
}

/// Whether the running task should give way.
#[inline]
pub fn must_reschedule() -> bool {
    CLOCK.must_reschedule.get()
}

pub fn request_reschedule() {
    CLOCK.must_reschedule.set(true);
}

/// The host's time at which the running task must give way.
pub fn reschedule_at_host_ns() -> u64 {
    let attention_ns = CLOCK.attention_ns.get();
    let due_ns =
        if attention_ns < hold_ns() { attention_ns } else { CLOCK.limit_ns.get().saturating_add(CLOCK.grace_ns.get()) };
    CLOCK.anchor_host_ns.get().saturating_add(due_ns.saturating_sub(CLOCK.anchor_ns.get()))
}

/// The host's time at the latest reading.
pub fn recent_host_ns() -> u64 {
    CLOCK.last_host_ns.get()
}

pub fn begin_turn(grant: &Grant) {
    let host_ns = host_now_ns();
    CLOCK.last_host_ns.set(host_ns);
    CLOCK.last_ns.set(grant.start_ns.max(recent()));
    CLOCK.granted_limit_ns.set(grant.limit_ns);
    CLOCK.lease_end_host_ns.set(host_ns.saturating_add(grant.lease_ns));
    CLOCK.grace_ns.set(grant.grace_ns);
    anchor(recent(), host_ns);
}

/// Whether the latest reading was at the limit, so that no program may run.
pub fn at_limit() -> bool {
    recent() >= CLOCK.limit_ns.get()
}

/// Whether the clock will reach this time in this turn, if left to run.
pub fn will_reach(time_ns: u64) -> bool {
    time_ns < hold_ns()
}

pub fn lower_limit(limit_ns: u64) {
    if limit_ns < CLOCK.granted_limit_ns.get() {
        CLOCK.granted_limit_ns.set(limit_ns);
        update_limit();
    }
}

/// Sets the clock forward to `to_ns`, as of the host's time `host_ns`.
pub fn warp(to_ns: u64, host_ns: u64) {
    CLOCK.last_ns.set(to_ns);
    CLOCK.last_host_ns.set(host_ns);
    anchor(to_ns, host_ns);
}

/// Whether the host's time at the latest reading was within the lease.
pub fn lease_is_left() -> bool {
    recent_host_ns() < CLOCK.lease_end_host_ns.get()
}

pub fn boot(epoch_ns: u64) {
    CLOCK.boot_ns.set(recent());
    CLOCK.epoch_ns.set(epoch_ns);
}
