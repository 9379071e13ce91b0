//! Running a program for a short while by the host's fine timer, whose own cost stays off the clock.

use super::{charge, cpu};
use crate::place::Program;
use lockstep_platform::{Trap, meter, timer};
use lockstep_policy::splitting::FINEST_NS;

/// The most that the host takes to report its timer.
const SLOWEST_RING_NS: u64 = 40_000;

pub(super) struct Lap {
    pub ran: Result<(), Trap>,
    /// The program's CPU time, which is in the debt by now.
    pub used_ns: u64,
    /// What timing it has cost.
    pub own_ns: u64,
}

impl Lap {
    pub fn run(program: Program, most_ns: u64) -> Self {
        let (set_ns, setting_ns) = own(|| (timer::hasten(most_ns), meter::lap_began_ns()).1);
        let ran = program.run_to_tick();
        // So brief a timer may have rung before the program began, and what came after that was work.
        let slowest_ns = if most_ns < FINEST_NS && ran.is_err() { 0 } else { SLOWEST_RING_NS };
        let ring_ns = meter::lap().saturating_sub(set_ns + most_ns).min(slowest_ns);
        meter::leave_out(ring_ns);
        let used_ns = charge::sample();
        Self { ran, used_ns, own_ns: setting_ns + ring_ns + own(|| timer::hasten(0)).1 }
    }
}

/// Does work off the clock, and returns its CPU time too.
pub(super) fn own<T>(work: impl FnOnce() -> T) -> (T, u64) {
    let (began_ns, outcome) = charge::off_the_clock(|| (cpu::used_ns(), work()));
    (outcome, cpu::used_ns() - began_ns)
}
