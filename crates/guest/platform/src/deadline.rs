//! The host's time by which the running program may owe a charge. Every call and clock reading is checked against it.
//!
//! Where the [counter](crate::counter) traps, that is a host call each time: journal/every-step-is-timed.md.
//! The [vDSO](crate::vdso) makes the same check without entering the kernel.

use crate::{Global, meter};
use core::cell::Cell;

/// With this for its time, no step reads the host's clock.
const NONE: u64 = u64::MAX;

#[repr(C)]
pub(crate) struct Deadline {
    pub host_ns: Cell<u64>,
    /// The host's time at the last step that was before it.
    pub met_host_ns: Cell<u64>,
    /// How many checks and laps have taken a host call, since their cost was last [taken](take_checking_ns).
    pub host_calls: Cell<u64>,
    /// Where the vDSO has the host write its time.
    pub timespec: Cell<[u64; 2]>,
}

pub(crate) static DEADLINE: Global<Deadline> = Global::new(Deadline {
    host_ns: Cell::new(NONE),
    met_host_ns: Cell::new(0),
    host_calls: Cell::new(0),
    timespec: Cell::new([0; 2]),
});

static CHECK_NS: Global<Cell<u64>> = Global::new(Cell::new(0));

/// Puts it where the meter will have counted this much, if anywhere.
#[inline]
pub fn set(used_ns: Option<u64>) {
    DEADLINE.host_ns.set(used_ns.map_or(NONE, meter::host_ns_at));
}

/// Whether a step that is taken now comes before it.
#[inline]
pub fn is_met() -> bool {
    DEADLINE.host_ns.get() == NONE || {
        let now_ns = meter::check_host_ns();
        let is_met = now_ns < DEADLINE.host_ns.get();
        if is_met {
            DEADLINE.met_host_ns.set(now_ns);
        }
        is_met
    }
}

/// How much of the meter's present lap came before the last step that met it.
#[inline]
pub fn met_in_lap_ns() -> u64 {
    DEADLINE.met_host_ns.get().saturating_sub(meter::lap_began_ns())
}

/// What asking the host for its time has cost since the last call, as last [timed](time_check).
#[inline]
pub fn take_checking_ns() -> u64 {
    DEADLINE.host_calls.take() * CHECK_NS.get()
}

/// Takes the quickest of a few, since any one may be interrupted.
#[cold]
pub fn time_check() {
    let times_ns: [u64; 4] = core::array::from_fn(|_| meter::ask_host_ns());
    CHECK_NS.set(times_ns.array_windows().map(|[before, after]| after - before).fold(u64::MAX, u64::min));
}
