//! All that the kernel takes from the host and that the seed does not give. A run logs it, and a replay follows the log.
//!
//! An entry's place is a count of *steps*. A step is the end of a burst of a program's own code, or a piece of a long
//! one, and the same run takes the same steps on any host.

use crate::prelude::*;
use lockstep_device::{decode, encode};
use lockstep_platform::CLOCK;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Entry {
    /// The thread is charged this long before the end of its burst takes effect.
    Charge(u64),
    /// The thread is charged this long, and its burst goes on.
    Progress(u64),
    /// A leg of a long burst begins. What is known of it at its end comes next, encoded.
    Leg,
    Value(u64),
    /// Who saw something rare, and what.
    Sighting(u64, u64),
    /// The thread has used this much CPU time that idle time has paid for.
    OffClock(u64),
}

struct Log {
    /// The count of steps when the clock's `steps_left` reaches zero.
    alarm_step: Cell<u64>,
    /// Entries that the agent has yet to be given, and the step of the last one written.
    written: RefCell<Vec<u8>>,
    written_step: Cell<u64>,
    /// Where in those the end of a leg that is under way is to be put.
    leg_at: Cell<Option<usize>>,
    is_following: Cell<bool>,
    is_loose: Cell<bool>,
    /// The bytes to follow, and the next entry with its step.
    unread: RefCell<VecDeque<u8>>,
    next: Cell<Option<(u64, Entry)>>,
    read_step: Cell<u64>,
}

static LOG: Global<Log> = Global::new(Log {
    alarm_step: Cell::new(0),
    written: RefCell::new(Vec::new()),
    written_step: Cell::new(0),
    leg_at: Cell::new(None),
    is_following: Cell::new(false),
    is_loose: Cell::new(false),
    unread: RefCell::new(VecDeque::new()),
    next: Cell::new(None),
    read_step: Cell::new(0),
});

/// How many steps there have been.
#[inline]
pub(super) fn step() -> u64 {
    LOG.alarm_step.get() - CLOCK.steps_left.get()
}

/// Takes a step, unless it is one that needs thought.
#[inline]
pub(super) fn try_step() -> bool {
    CLOCK.steps_left.get().checked_sub(1).inspect(|left| CLOCK.steps_left.set(*left)).is_some()
}

/// Sets the count of steps, and how many more may pass with no thought.
pub(super) fn set_steps(step: u64, free_steps: u64) {
    // The step before an entry needs thought too, since the burst after it may be one to leave out.
    let free_steps = LOG.next.get().map_or(free_steps, |(at, _)| at.saturating_sub(step + 1).min(free_steps));
    CLOCK.steps_left.set(free_steps);
    LOG.alarm_step.set(step + free_steps);
}

#[inline]
pub fn is_following() -> bool {
    LOG.is_following.get()
}

pub(super) fn write(entry: Entry) {
    encode(&(step() - LOG.written_step.replace(step()), entry), &mut LOG.written.borrow_mut());
}

/// Takes the next entry to follow, if it is for this step and `wanted` picks it. The new log gets it too.
#[inline]
pub(super) fn follow(wanted: impl Fn(Entry) -> Option<u64>) -> Option<u64> {
    let (_, entry) = LOG.next.get().filter(|(at, _)| *at <= step())?;
    let value = wanted(entry)?;
    write(entry);
    read_next();
    Some(value)
}

/// An amount for this step, which is logged as this kind of entry unless it is zero. A replay gets the same one.
#[inline]
pub(super) fn decide(kind: impl Fn(u64) -> Entry, measure: impl FnOnce() -> u64) -> u64 {
    if is_following() {
        let amount = |entry| if let Entry::Charge(ns) | Entry::OffClock(ns) = entry { Some(ns) } else { None };
        return follow(|entry| amount(entry).filter(|ns| kind(*ns) == entry)).unwrap_or(0);
    }
    let amount = measure();
    if amount > 0 {
        write(kind(amount));
    }
    amount
}

pub(super) fn begin_leg() {
    write(Entry::Leg);
    LOG.leg_at.set(Some(LOG.written.borrow().len()));
}

pub(super) fn end_leg(leg: &impl Serialize) {
    let mut written = LOG.written.borrow_mut();
    let later = written.split_off(LOG.leg_at.take().expect("it has begun"));
    encode(leg, &mut written);
    written.extend(later);
}

/// Logs a leg for which nothing was paid while it ran.
pub(super) fn write_leg(leg: &impl Serialize) {
    begin_leg();
    end_leg(leg);
}

#[inline]
pub(super) fn is_leg_next() -> bool {
    matches!(LOG.next.get(), Some((at, Entry::Leg)) if at <= step())
}

/// Takes the leg that is next. The new log gets it too.
pub(super) fn follow_leg<T: Serialize + DeserializeOwned>() -> Option<T> {
    let leg = read()?;
    write_leg(&leg);
    read_next();
    Some(leg)
}

fn read<T: DeserializeOwned>() -> Option<T> {
    let mut unread = LOG.unread.borrow_mut();
    let mut bytes = &*unread.make_contiguous();
    let (value, left) = (decode(&mut bytes).ok()?, bytes.len());
    let used = unread.len() - left;
    unread.drain(..used);
    Some(value)
}

fn read_next() {
    LOG.next.set(read().map(|(steps, entry)| {
        LOG.read_step.update(|step| step.saturating_add(steps));
        (LOG.read_step.get(), entry)
    }));
    set_steps(step(), 0);
}

/// A figure that depends on the host, such as a resident size. A replay gets the same one, and does not measure.
pub fn measured(measure: impl FnOnce() -> u64) -> u64 {
    let followed = follow(|entry| if let Entry::Value(value) = entry { Some(value) } else { None });
    followed.unwrap_or_else(|| {
        let value = measure();
        write(Entry::Value(value));
        value
    })
}

/// As [`measured`], for something that is seldom there. Only a sighting is logged.
/// `watcher` tells this look from any other that may come in the same step.
#[inline]
pub fn sighted(watcher: impl Fn() -> u64, look: impl FnOnce() -> Option<u64>) -> Option<u64> {
    if is_following() {
        return follow(|entry| {
            if let Entry::Sighting(who, value) = entry { (who == watcher()).then_some(value) } else { None }
        });
    }
    look().inspect(|&value| write(Entry::Sighting(watcher(), value)))
}

/// Adds a piece of the log to follow, which goes on from what has been logged. From the first, even an empty one, nothing is measured.
pub fn add_to_follow(bytes: &[u8]) {
    if !LOG.is_following.replace(true) {
        LOG.read_step.set(LOG.written_step.get());
    }
    LOG.unread.borrow_mut().extend(bytes);
    if LOG.next.get().is_none() {
        read_next();
    }
}

/// Lets the nearest visit stand for a place that no visit agrees with.
pub fn follow_loosely() {
    LOG.is_loose.set(true);
}

pub(super) fn is_loose() -> bool {
    LOG.is_loose.get()
}

pub fn measure_afresh() {
    LOG.is_following.set(false);
    LOG.unread.take();
    read_next();
}

/// What has been logged since the last call, unless a leg is under way.
#[inline]
pub fn take_measurements() -> Vec<u8> {
    if LOG.leg_at.get().is_some() { Vec::new() } else { LOG.written.take() }
}
