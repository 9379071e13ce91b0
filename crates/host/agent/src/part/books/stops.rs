//! The stops that this shard has asked the whole cluster for, and who waits for each.

use crate::{
    Answer,
    part::handle::{ExtractRequest, OpenRequest, Responder},
};
use lockstep_barrier::{Barrier, Stop};
use lockstep_world::{Asked, StopReason, World};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Past this many requests on their way, guests' requests for faults are refused.
const MAX_UNANSWERED: usize = 1024;

/// A stop's time, and its rank among those at that time: the schedule's, then guests' by member, and then clients'.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct When(u64, u32);

/// A stop that a guest has caused, with the slot and the id of a request that waits for it.
pub(super) type GuestsStop = (StopReason, When, Option<(usize, u64)>);

impl When {
    pub const AT_ONCE: Self = Self(0, Stop::AT_ONCE);

    const CHECKPOINT: u32 = Stop::AT_ONCE - 1;

    /// After all that the schedule and guests do at that time.
    pub fn of_checkpoint(at_ns: u64) -> Self {
        Self(at_ns, Self::CHECKPOINT)
    }

    /// For what a member did at `at_ns`. It is the same on any placement.
    pub fn after_guest(world: &World, slot: usize, at_ns: u64) -> Self {
        Self(at_ns + world.switch.reach_ns(), 1 + u32::from(world.members[slot].record.index))
    }
}

pub struct Stops {
    part: u16,
    /// The requests that this shard has asked for and not yet seen, by ticket.
    unanswered: BTreeMap<u64, (StopReason, When, Option<Waiter>)>,
    last_ticket: u64,
    ticks: Ticks,
    /// The clients that wait for an aimed fault to hit, with the times at which they asked.
    pub hunters: Vec<(u64, Responder<Answer>)>,
}

/// The ticks that are on the cluster's schedule. Nothing takes one off before its time, so none may be booked twice.
#[derive(Default)]
struct Ticks {
    last_ns: Option<u64>,
    to_come_ns: BTreeSet<u64>,
}

impl Ticks {
    fn is_new(&mut self, tick_ns: u64, now_ns: u64) -> bool {
        self.to_come_ns.retain(|at_ns| *at_ns > now_ns);
        self.last_ns.replace(tick_ns) != Some(tick_ns) && self.to_come_ns.insert(tick_ns)
    }
}

pub enum Waiter {
    Caller(Responder<Answer>),
    Forker {
        lease_ms: u64,
        answer: Responder<Answer>,
    },
    Opener(OpenRequest),
    Extractor(ExtractRequest),
    /// It waits on for the next stop, which shows that every shard found its files whole at this one.
    Checker(Box<Waiter>),
    Leaver {
        channel: u64,
    },
    Releaser {
        lease: u64,
        answer: Option<Responder<Answer>>,
    },
    /// The ends of holds that share a check.
    Releases,
    Guest {
        slot: usize,
        id: u64,
    },
}

impl Stops {
    pub fn new(part: u16) -> Self {
        Self { part, unanswered: BTreeMap::new(), last_ticket: 0, ticks: Ticks::default(), hunters: Vec::new() }
    }

    pub fn is_crowded(&self) -> bool {
        self.unanswered.len() >= MAX_UNANSWERED
    }

    pub fn ask(&mut self, barrier: &mut Barrier, when: When, reason: StopReason, waiter: Option<Waiter>) {
        self.last_ticket += 1;
        self.submit(barrier, when, self.last_ticket, reason.clone());
        self.unanswered.insert(self.last_ticket, (reason, when, waiter));
    }

    pub fn book_tick(&mut self, barrier: &mut Barrier, tick_ns: u64) {
        if self.part == 0 && self.ticks.is_new(tick_ns, barrier.now_ns()) {
            self.submit(barrier, When(tick_ns, 0), 0, StopReason::Tick);
        }
    }

    fn submit(&self, barrier: &mut Barrier, When(at_ns, rank): When, ticket: u64, reason: StopReason) {
        let payload = postcard::to_stdvec(&Asked { part: self.part, ticket, reason });
        barrier.ask_stop(Stop { at_ns, rank, payload: payload.expect("requests always serialize") });
    }

    /// A request has been carried out. Returns who waits for it here.
    pub fn settle(&mut self, part: u16, ticket: u64) -> Option<Waiter> {
        if part == self.part { self.unanswered.remove(&ticket)?.2 } else { None }
    }

    /// Whether a request of a client's has yet to be carried out. A checkpoint only fills a cache, so nobody would miss it.
    pub fn has_callers(&self) -> bool {
        !self.hunters.is_empty()
            || self.unanswered.values().any(|(reason, When(_, rank), waiter)| match waiter {
                _ if *rank == When::CHECKPOINT => false,
                None => matches!(reason, StopReason::Visit { .. } | StopReason::Leave { .. }),
                Some(waiter) => !matches!(waiter, Waiter::Guest { .. }),
            })
    }

    /// What guests have asked for. They wait for it in a fork's copy too, while clients wait only on the source.
    pub(super) fn of_guests(&self) -> impl Iterator<Item = GuestsStop> {
        self.unanswered.values().filter_map(|(reason, when, waiter)| match (reason, waiter) {
            (_, &Some(Waiter::Guest { slot, id })) => Some((reason.clone(), *when, Some((slot, id)))),
            (
                StopReason::Succeeded { .. }
                | StopReason::Failed(_)
                | StopReason::WentOff { .. }
                | StopReason::News { .. }
                | StopReason::History { .. }
                | StopReason::Relay { .. },
                _,
            )
            | (StopReason::CutOff(..), None) => Some((reason.clone(), *when, None)),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stepping_books_each_step_and_the_limit_only_once() {
        let (mut ticks, limit_ns) = (Ticks::default(), 1000);
        for now_ns in 0..100 {
            assert_eq!(ticks.is_new(limit_ns, now_ns), now_ns == 0);
            assert!(ticks.is_new(now_ns + 1, now_ns) && !ticks.is_new(now_ns + 1, now_ns));
        }
        assert_eq!(ticks.to_come_ns.len(), 2);
    }
}
