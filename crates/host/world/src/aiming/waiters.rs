//! Whoever asks for a fault gets its answer when that has hit or missed, and for an end when the undoing has finished.

use super::{super::World, Hunt, Stage};
use lockstep_device::ToGuest;
use lockstep_record::FaultSource;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Waiters {
    /// Those of this shard's members.
    guests: Vec<Guest>,
    /// When a client last asked, if it still waits.
    caller_ns: Option<u64>,
    /// What is wrong with a fault that a client has asked for.
    #[serde(skip)]
    callers_miss: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Guest {
    member: u16,
    request: u64,
    at_ns: u64,
}

impl Waiters {
    pub fn are_possible(&self, members: usize) -> bool {
        self.guests.iter().all(|guest| usize::from(guest.member) < members)
    }
}

impl Hunt {
    fn owes_answer(&self, source: FaultSource, at_ns: u64) -> bool {
        let is_its_end = self.end.as_ref().is_some_and(|end| (end.source, end.fault.at_ns) == (source, at_ns));
        (self.source, self.fault.at_ns) == (source, at_ns) && self.stage < Stage::Watching
            || is_its_end && self.stage < Stage::Over
    }
}

impl World {
    /// Whether what was asked for at a time has yet to hit, or to be over.
    pub fn owes_answer(&self, source: FaultSource, at_ns: u64) -> bool {
        self.aiming.hunts.iter().any(|hunt| hunt.owes_answer(source, at_ns))
    }

    /// Answers what a member has asked for at this stop, as soon as that has been carried out.
    pub fn answer_guest(&mut self, slot: usize, request: u64, is_aimed: bool, at_ns: u64) {
        match is_aimed && self.owes_answer(FaultSource::Guest, at_ns) {
            true => self.aiming.waiters.guests.push(Guest { member: self.members[slot].record.index, request, at_ns }),
            false => self.members[slot].inbox.push(at_ns, &ToGuest::FaultAnswered { id: request, accepted: true }),
        }
    }

    /// Every shard hears that a client waits for the aimed fault of this stop. A paused cluster runs for as long as it does.
    pub fn await_callers_fault(&mut self, at_ns: u64) {
        if self.owes_answer(FaultSource::Caller, at_ns) {
            self.aiming.waiters.caller_ns = Some(at_ns);
            self.control.visit_for_fault();
        }
    }

    pub fn keep_for_caller(&mut self, source: FaultSource, miss: Option<String>) {
        let kept = &mut self.aiming.waiters.callers_miss;
        *kept = kept.take().or(miss.filter(|_| source == FaultSource::Caller));
    }

    pub fn take_callers_miss(&mut self) -> Option<String> {
        self.aiming.waiters.callers_miss.take()
    }

    pub(super) fn release_waiters(&mut self, now_ns: u64) {
        for guest @ Guest { member, request: id, at_ns } in std::mem::take(&mut self.aiming.waiters.guests) {
            if self.owes_answer(FaultSource::Guest, at_ns) {
                self.aiming.waiters.guests.push(guest);
            } else if self.life(member).is_on_since(at_ns) {
                self.order(member, now_ns, &ToGuest::FaultAnswered { id, accepted: true });
            }
        }
        if self.aiming.waiters.caller_ns.is_some_and(|at_ns| !self.owes_answer(FaultSource::Caller, at_ns)) {
            self.aiming.waiters.caller_ns = None;
            self.control.leave_after_fault();
        }
    }
}
