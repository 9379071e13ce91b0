//! Puts the member's state to the policies on [splits](lockstep_policy::splitting) and on [looks for spins](lockstep_policy::looking).

use super::{
    NEVER, charge, clock, cpu,
    dice::{self, Draw},
    spinning,
};
use crate::prelude::*;
use lockstep_policy::{
    ClusterNs, HostNs, Throttle,
    looking::{Look, Looking},
    splitting::{Member, Split, Splitting},
};

static SPLITTING: Global<RefCell<Splitting>> = Global::new(RefCell::new(Splitting::NEW));
static LOOKING: Global<RefCell<Looking>> = Global::new(RefCell::new(Looking::NEW));

/// This member, with its running thread if a plan is for one.
struct This<'a>(Option<&'a Thread>);

impl Member for This<'_> {
    fn used(&self) -> HostNs {
        used()
    }

    fn now(&self) -> ClusterNs {
        ClusterNs(clock::now())
    }

    fn throttle(&self) -> Throttle {
        charge::present_throttle()
    }

    fn has_several_cpus(&self) -> bool {
        cpu::has_several()
    }

    fn rival_due(&self) -> ClusterNs {
        let can_race = charge::is_measuring() && self.0.is_some_and(Thread::shares_memory);
        ClusterNs(if can_race { cpu::rival_due_ns() } else { NEVER })
    }

    fn is_watched(&self) -> bool {
        spinning::is_watched()
    }

    fn draw_how(&self, bound: u64) -> u64 {
        dice::below(Draw::Cut, bound)
    }

    fn draw_where(&self, bound: u64) -> u64 {
        dice::below(Draw::Split, bound)
    }

    fn of_boot(&self, choices: &[u64]) -> u64 {
        dice::of_boot(choices)
    }
}

#[inline]
fn used() -> HostNs {
    HostNs(cpu::used_ns())
}

pub(super) fn start() {
    SPLITTING.borrow_mut().start(&This(None));
}

pub(super) fn renew_credit() {
    SPLITTING.borrow_mut().renew_credit(&This(None));
}

pub(super) fn note_contention(pid: u32) {
    SPLITTING.borrow_mut().note_contention(pid);
}

pub(super) fn note_vain_spin() {
    SPLITTING.borrow_mut().note_vain_spin();
}

#[inline]
pub(super) fn is_due(thread: &Thread) -> bool {
    SPLITTING.borrow().is_due(used(), thread.task.habits.exposure.signs())
}

pub(super) fn plan(thread: &Thread) -> Option<Split> {
    SPLITTING.borrow_mut().plan(&This(Some(thread)), thread.process.pid, thread.task.habits.exposure.signs())
}

pub(super) fn pay(split: Split, cost_ns: u64, has_spun: bool) {
    SPLITTING.borrow_mut().pay(&This(None), split, HostNs(cost_ns), has_spun);
}

pub(super) fn afford_look(burst_ns: u64) -> Option<Look> {
    LOOKING.borrow().afford(used(), HostNs(burst_ns))
}

pub(super) fn note_vain_look(look: Look, cost_ns: u64) {
    LOOKING.borrow_mut().note_vain(used(), look, HostNs(cost_ns));
}
