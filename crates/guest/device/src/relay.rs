//! The relay: an idle guest that sent nothing hands the turn straight to the member whose timer is next.
//!
//! The receiver warps to that timer on a loan. Any member can write the [`Relay`], so each keeps [`Note`]s in its own
//! device, where no other can forge them. The agent works each hop out again from a private [`Course`], and compares.

use crate::{CREEP_NS, Grant, Mailbox, WarpPage, Yield};
use core::{
    sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::*},
    time::Duration,
};
use rustix::thread::futex;
use serde::{Deserialize, Serialize};

/// The most members on one host that can relay.
pub const SEATS: usize = 32;
/// The most hops before the agent has the turn back. The notes of every other one fit in a device.
const MAX_HOPS: u64 = 24;

/// What a member tells the agent of its part in a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// Another member handed it the turn on these terms. This is noted before anything runs.
    Took(Grant),
    HandedOn(Yield),
}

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

/// All that decides the next hop.
#[derive(Default)]
#[repr(C)]
pub struct Course {
    /// Only timers before this time are served.
    until_ns: AtomicU64,
    limit_ns: AtomicU64,
    lease_left_ns: AtomicU64,
    hops_left: AtomicU64,
    seats: AtomicUsize,
    due_ns: [AtomicU64; SEATS],
}

impl Course {
    /// Starts a relay. `due_ns` gives each seat's earliest timer.
    pub fn set(&self, until_ns: u64, limit_ns: u64, lease_ns: u64, due_ns: impl ExactSizeIterator<Item = u64>) {
        self.until_ns.store(until_ns, Relaxed);
        self.limit_ns.store(limit_ns, Relaxed);
        self.lease_left_ns.store(lease_ns, Relaxed);
        self.hops_left.store(MAX_HOPS, Relaxed);
        self.seats.store(due_ns.len(), Relaxed);
        self.due_ns.iter().zip(due_ns).for_each(|(word, due_ns)| word.store(due_ns, Relaxed));
    }

    /// The turn that follows one which sent nothing, unless it is the agent's.
    pub fn next(&self, grant: &Grant, end: &Yield) -> Option<Grant> {
        let from = grant.seat?;
        let took_ns = end.host_yielded_ns.saturating_sub(end.host_woke_ns);
        (grant.relays && end.idle).then_some(())?;
        let first_slot = grant.first_slot.checked_add(end.warps).filter(|slot| (*slot as usize) < WarpPage::SLOTS)?;
        self.lease_left_ns.store(self.lease_left_ns.load(Relaxed).checked_sub(took_ns)?, Relaxed);
        self.hops_left.store(self.hops_left.load(Relaxed).checked_sub(1)?, Relaxed);
        self.due_ns.get(usize::from(from))?.store(end.deadline_ns, Relaxed);

        let (until_ns, limit_ns) = (self.until_ns.load(Relaxed), self.limit_ns.load(Relaxed));
        let (mut to, mut due_ns, mut others_ns) = (from, until_ns, until_ns);
        for (seat, word) in (0..).zip(&self.due_ns).take(self.seats.load(Relaxed)) {
            let timer_ns = word.load(Relaxed);
            others_ns = others_ns.min(timer_ns.max(due_ns));
            if timer_ns < due_ns {
                (to, due_ns) = (seat, timer_ns);
            }
        }
        (to != from && due_ns.max(end.now_ns) < limit_ns).then(|| Grant {
            seat: Some(to),
            start_ns: end.now_ns,
            limit_ns: others_ns
                .saturating_add(grant.packet_lag_ns)
                .max(end.now_ns.saturating_add(CREEP_NS))
                .min(limit_ns),
            loan_until_ns: if others_ns > end.now_ns { others_ns } else { 0 },
            next_seq: grant.next_seq + u64::from(end.warps),
            offset_ns: end.offset_ns,
            first_slot,
            idle_since_host_ns: Some(end.host_yielded_ns),
            ..*grant
        })
    }
}

/// The part of the cluster's page that its members use to pass the turn.
#[repr(C)]
pub struct Relay {
    pub agent: Bell,
    /// The seat that `grant` is for, plus one.
    pub holder: AtomicU32,
    pub members: [Bell; SEATS],
    pub grant: Mailbox<188>,
    pub course: Course,
}

/// The file that all of a cluster's members on one host share with their agent.
#[repr(C)]
pub struct ClusterPage {
    pub warps: WarpPage,
    pub relay: Relay,
}
