//! Computing that has been measured and is not yet on the clock, and when a thread must pay for it.

use crate::{ClusterNs, HostNs, Throttle};

/// A debt of this size is charged at the next step.
pub const DUE: ClusterNs = ClusterNs(50_000);
/// One just short of that may grow by this much before the next sample, or every step would have one.
pub const LEAST_CREDIT: ClusterNs = ClusterNs(4_000);
/// Work that idle time has paid for becomes CPU time once there is this much.
const DUE_OFF_CLOCK: ClusterNs = ClusterNs(500_000);
/// Checking the host's clock is left off the member's, but one part in so many of a lap always counts. So no error in its cost
/// can hide work, and a loop that only reads the clock takes no more than so many times real time.
const LAP_PER_SURE_WORK: u64 = 4;
/// On several hosts, the charges within a long burst end at multiples of this, so that busy members meet in one window and run
/// side by side.
const GRID_NS: u64 = 2_000_000;

/// What happened between two samples.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lap {
    pub used: HostNs,
    /// About how much of that went on checking the host's clock.
    pub checking: HostNs,
    /// What Linux would have spent beyond that.
    pub surcharge: HostNs,
    /// The fixed costs that have been paid meanwhile.
    pub paid: ClusterNs,
}

impl Lap {
    #[inline]
    pub fn owed(self, throttle: Throttle) -> ClusterNs {
        let work = (self.used - self.checking).max(HostNs(self.used.0 / LAP_PER_SURE_WORK));
        throttle.apply(work + self.surcharge) - self.paid
    }
}

/// What the threads of one address space owe.
#[derive(Clone, Copy, Debug, Default)]
pub struct Debt {
    owed: ClusterNs,
    /// What spare time has paid, and no thread's CPU time has yet.
    off_clock: ClusterNs,
    /// The member's idle time when one of them last ran.
    pub(crate) idle_seen: ClusterNs,
}

impl Debt {
    pub(crate) fn since(idle_seen: ClusterNs) -> Self {
        Self { idle_seen, ..Self::default() }
    }

    #[inline]
    pub fn owed(&self) -> ClusterNs {
        self.owed
    }

    #[inline]
    pub fn add(&mut self, more: ClusterNs) {
        self.owed += more;
    }

    /// Ending a process or a program is work too, and whatever comes next waits for it.
    pub fn inherit(&mut self, ended: Self) {
        self.owed += ended.owed;
        self.idle_seen = self.idle_seen.max(ended.idle_seen);
    }

    /// Takes up to this much off the books, and returns how much that was.
    #[inline]
    pub fn take(&mut self, most: ClusterNs) -> ClusterNs {
        let taken = self.owed.min(most);
        self.owed -= taken;
        taken
    }

    /// The same, for work that is never to be on the clock.
    #[inline]
    pub(crate) fn write_off(&mut self, most: ClusterNs) -> ClusterNs {
        let paid = self.take(most);
        self.off_clock += paid;
        paid
    }

    pub fn ease(&mut self, new: Throttle, old: Throttle) {
        self.owed = new.ease(self.owed, old);
    }

    /// How long its program may compute before a step needs a sample.
    #[inline]
    pub fn credit(&self, throttle: Throttle) -> HostNs {
        let is_due = self.owed >= DUE || self.off_clock >= DUE_OFF_CLOCK;
        if is_due { HostNs::ZERO } else { throttle.undo_slowing((DUE - self.owed).max(LEAST_CREDIT)) }
    }

    /// Takes the charge for a step, after a burst that has added this much.
    pub fn take_due(&mut self, burst: ClusterNs) -> ClusterNs {
        // An older remainder would make one job read too long.
        let is_job = burst >= DUE && self.owed < burst + DUE;
        if self.owed < DUE { ClusterNs::ZERO } else { self.take(if is_job { burst } else { self.owed }) }
    }

    /// Takes what has been written off, if it is time to count that as CPU time.
    pub fn take_off_clock(&mut self) -> ClusterNs {
        if self.off_clock >= DUE_OFF_CLOCK { core::mem::take(&mut self.off_clock) } else { ClusterNs::ZERO }
    }

    /// Takes the charge for a burst so far, on several hosts. Its end pays any rest.
    pub fn take_to_grid(&mut self, now: ClusterNs) -> ClusterNs {
        let rest_ns = if self.owed.0 >= GRID_NS { (now + self.owed).0 % GRID_NS } else { 0 };
        self.take(self.owed - ClusterNs(rest_ns))
    }
}
