//! Keeps whoever shares a shard's core from holding up a spread cluster.
//!
//! The host shares a core out in slices that end at its ticks, up to 4 ms apart. So each hand-off to or from a member could
//! wait that long for another cluster's guest. Once it waits for a peer, a shard's thread is therefore *urgent*: it
//! takes the core when woken. It stops being so for any work that could take long.

use crate::part::turns::Slot;
use lockstep_device::ClusterPage;
use std::{io, mem, time::Duration};

/// How long a neighbour keeps a member from starting, and how often it may do so before the shard gives up.
const NUDGE_AFTER: Duration = Duration::from_micros(150);
const MOST_NUDGES: usize = 8;

#[derive(Default)]
pub struct Urgency {
    is_urgent: bool,
    has_waited: bool,
    /// How many members have been given short time slices.
    hurried: usize,
}

impl Urgency {
    pub fn note_wait(&mut self) -> io::Result<()> {
        self.has_waited = true;
        self.set(true)
    }

    pub fn relax(&mut self) -> io::Result<()> {
        self.set(false)
    }

    /// A shard that has waited for no peer since the last review only takes more than its share.
    pub(super) fn review(&mut self) -> io::Result<()> {
        if mem::take(&mut self.has_waited) { Ok(()) } else { self.relax() }
    }

    /// Puts members that have booted ahead of those that are booting, and of other programs, in the queue for a core.
    pub(super) fn hurry(&mut self, slots: &[Slot]) -> io::Result<()> {
        let booted = || slots.iter().filter(|slot| slot.guest.has_run());
        if !self.is_urgent || mem::replace(&mut self.hurried, booted().count()) == self.hurried {
            return Ok(());
        }
        booted().try_for_each(|slot| slot.guest.processes.shorten_time_slices())
    }

    fn set(&mut self, is_urgent: bool) -> io::Result<()> {
        if mem::replace(&mut self.is_urgent, is_urgent) == is_urgent {
            return Ok(());
        }
        lockstep_sandbox::set_preempting(is_urgent)
    }

    /// Waits until a member that has been woken runs, or has rung. Each time that this thread wakes, the host chooses anew
    /// between that member and a neighbour, which by then has had more than its share.
    pub fn nudge(&self, page: &ClusterPage, rings: u32) {
        for _ in 0..MOST_NUDGES {
            if !self.is_urgent || page.window.tally().began_host_ns != 0 || page.agent.rings() != rings {
                return;
            }
            page.agent.wait(rings, Some(NUDGE_AFTER));
        }
    }
}
