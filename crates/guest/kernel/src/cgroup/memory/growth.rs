//! Finding out who has taken a group past a limit. None of this leaves a trace, and a replay does none of it.
//!
//! Programs take private pages without the kernel's knowledge. So a group is looked at before each call, and whenever another
//! process is about to run. Between two looks only one process has run, so all growth is its own.
//!
//! Measuring takes host calls, and is left out while too little time has passed for a limit to have been reached.
//! That saves work, and never changes what is found.

use super::{Cgroup, limited_groups};
use crate::{
    cgroup, machine,
    mm::Precision,
    prelude::*,
    process::{self, Process},
    sched::{self, Task},
    system,
};
use core::cell::LazyCell;
use lockstep_device::layout::MOST_BYTES_PER_NS;
use lockstep_platform::{meter, timer};

/// The host's tick ends a lap before it has had this much CPU time, so the clock need not be read to know that.
const LONGEST_LAP_NS: u64 = 25_000_000;
/// With more room than this, measuring early costs less than reading the host's clock at each call.
const AMPLE_NS: u64 = LONGEST_LAP_NS * 3 / 2;
/// A burst that takes no time may use this much beyond twice the member's memory. The agent allows three times as much.
const FAR_PAST_BYTES: u64 = 64 << 20;

/// A thread's [`Leeway`] allows for this much more in the member's buffers, which change too often to end it.
const BUFFERS_SLACK_BYTES: u64 = 8 << 20;

/// It rises with every change that could bring a group nearer to a limit, other than private pages and buffers.
static EPOCH: Global<Cell<u64>> = Global::new(Cell::new(0));

/// Reading the host's clock is a host call, so a thread's groups share one.
pub(super) type HostTime = LazyCell<u64>;

pub(super) fn host_time() -> HostTime {
    HostTime::new(meter::host_now_ns)
}

#[derive(Clone, Copy)]
struct Measurement {
    /// The most that the group had beside what the kernel keeps count of.
    bytes: u64,
    /// When, by the member's CPU time and by the host's clock.
    used_ns: u64,
    host_ns: u64,
}

#[derive(Default)]
pub(super) struct Growth {
    last: Cell<Option<Measurement>>,
    /// What it used at the last look, if that was past a limit.
    seen_bytes: Cell<u64>,
    /// Which processes have taken how much past `memory.max`, earliest first. Linux would not yet have given them that.
    excess: RefCell<VecDeque<(u32, u64)>>,
}

/// For how long all of a thread's groups are surely within their limits. Most of its calls then need not visit them.
#[derive(Clone, Copy, Default)]
pub struct Leeway {
    epoch: u64,
    /// By the member's CPU time.
    until_ns: u64,
    most_buffered_bytes: u64,
}

impl Leeway {
    #[inline]
    pub(super) fn holds(thread: &Thread) -> bool {
        let Self { epoch, until_ns, most_buffered_bytes } = thread.memory_leeway.get();
        sched::used_ns() < until_ns
            && epoch == EPOCH.get()
            && system::buffered_bytes() as u64 <= most_buffered_bytes
            && !timer::has_ticked()
            && !sched::is_following()
    }

    /// Works it out from the groups' last measurements.
    pub(super) fn renew(thread: &Thread) {
        let sooner = |until_ns: u64, group: Rc<Cgroup>| {
            let (last, room_ns) = group.room_ns(group.lowest_limit()?.checked_sub(BUFFERS_SLACK_BYTES)?)?;
            Some(until_ns.min(last.used_ns + room_ns.checked_sub(LONGEST_LAP_NS)?))
        };
        let until_ns = limited_groups(thread.task.cgroup.borrow().clone()).try_fold(u64::MAX, sooner).unwrap_or(0);
        let most_buffered_bytes = system::buffered_bytes() as u64 + BUFFERS_SLACK_BYTES;
        thread.memory_leeway.set(Self { epoch: EPOCH.get(), until_ns, most_buffered_bytes });
    }

    /// Call it when a group has been charged, or its limits or its processes have changed.
    pub(super) fn end_all() {
        EPOCH.update(|epoch| epoch + 1);
    }
}

impl Growth {
    /// The size that a process had when the limit was reached. A copy of a page that it shared takes memory and adds no size.
    /// Nothing says in which order it took copies and new pages, so the new ones count as the later.
    pub fn size_at_limit(&self, process: &Process) -> usize {
        let later: u64 = self.excess.borrow().iter().filter(|(pid, _)| *pid == process.pid).map(|it| it.1).sum();
        let new_bytes = || process.space().map_or(0, |space| space.new_private_bytes());
        process.used_bytes() - if later > 0 { new_bytes().min(later as usize) } else { 0 }
    }

    /// What the dead had taken has gone with them. Whatever else has been freed goes to those who asked first.
    fn keep_excess(&self, most_bytes: u64) {
        let mut excess = self.excess.borrow_mut();
        excess.retain(|(pid, _)| process::find(*pid).is_some_and(|it| it.is_alive()));
        let mut left_bytes = most_bytes;
        for (_, bytes) in excess.iter_mut().rev() {
            *bytes = left_bytes.min(*bytes);
            left_bytes -= *bytes;
        }
        excess.retain(|(_, bytes)| *bytes > 0);
    }
}

impl Cgroup {
    /// Gives what it uses, unless that and `more_bytes` are surely within its limits. The figure is exact if they are not.
    #[inline]
    pub(super) fn look(self: &Rc<Self>, grower: Option<&Thread>, more_bytes: u64, host_ns: &HostTime) -> Option<u64> {
        let limit = self.lowest_limit()?.saturating_sub(more_bytes);
        if self.is_surely_within(limit, host_ns) {
            self.memory.growth.seen_bytes.set(0);
            return None;
        }
        Some(self.measure_growth(grower, limit))
    }

    /// Its last measurement, and the least time in which it could go from there to a limit.
    #[inline]
    fn room_ns(&self, limit: u64) -> Option<(Measurement, u64)> {
        let last = self.memory.growth.last.get()?;
        Some((last, limit.checked_sub(last.bytes + self.kept_bytes())? / MOST_BYTES_PER_NS))
    }

    #[inline]
    fn is_surely_within(&self, limit: u64, host_ns: &HostTime) -> bool {
        let Some((last, room_ns)) = self.room_ns(limit) else { return false };
        if room_ns > LONGEST_LAP_NS && timer::has_ticked() {
            meter::lap();
            sched::book_laps();
        }
        sched::used_ns() + LONGEST_LAP_NS < last.used_ns + room_ns
            || room_ns < AMPLE_NS && **host_ns < last.host_ns + room_ns
    }

    #[cold]
    fn measure_growth(self: &Rc<Self>, grower: Option<&Thread>, limit: u64) -> u64 {
        let (growth, settings, measured) = (&self.memory.growth, self.shown_memory_settings(), Cell::new(0));
        let used = sched::off_the_clock(|| {
            let doomed_bytes = self.doomed_bytes();
            Precision::exact_past(limit, |precision| {
                measured.set(self.measured_bytes(precision));
                // To measure may have found pages of loose shared memory.
                measured.get() + self.kept_bytes() - doomed_bytes
            })
        });
        let (used_ns, host_ns) = (sched::used_ns(), meter::lap_began_ns());
        growth.last.set(Some(Measurement { bytes: measured.get(), used_ns, host_ns }));
        let before = growth.seen_bytes.replace(used);
        let max = settings.max.unwrap_or(u64::MAX);
        growth.keep_excess(before.min(used).saturating_sub(max));
        if let Some(thread) = grower {
            if let grown_bytes @ 1.. = used.saturating_sub(before.max(max)) {
                growth.excess.borrow_mut().push_back((thread.process.pid, grown_bytes));
            }
            if let Some(high) = settings.high {
                thread.memory_delay.note_growth(self, high, before.max(high)..used.min(max));
            }
        }
        used
    }

    /// Call it when its limits or its processes have changed. What it holds now is nobody's growth.
    pub(in crate::cgroup) fn look_afresh(self: &Rc<Self>) {
        self.forget_measurement();
        if !sched::is_following() {
            self.look(None, 0, &host_time());
        }
    }

    pub(in crate::cgroup) fn forget_measurement(&self) {
        self.memory.growth.last.set(None);
        Leeway::end_all();
    }
}

/// Call it when a task of another address space is about to run after this one.
#[inline]
pub fn note_switch(from: &Task) {
    if !sched::is_following()
        && let Some(thread) = from.owner::<Thread>()
        && !Leeway::holds(&thread)
    {
        let host_ns = host_time();
        limited_groups(thread.task.cgroup.borrow().clone()).for_each(|it| _ = it.look(Some(&thread), 0, &host_ns));
    }
}

/// Whether the running thread's burst must be stopped for the host's sake, though it takes no time.
pub fn is_far_past_cap(thread: &Thread) -> bool {
    let used = || cgroup::root().look(Some(thread), 0, &host_time());
    !sched::is_following() && used().is_some_and(|used| used > 2 * machine::boot().memory_bytes + FAR_PAST_BYTES)
}
