//! Which cores a shard's thread and its members run on.

mod dealer;
mod lanes;
mod urgency;

pub(super) use lanes::Work;

use super::{Mailbox, real_ns, turns::Slot};
use crate::{
    Host,
    cores::{self, BorrowedCore, CoreClaim, Survey},
    hooks,
};
use dealer::Dealer;
use lanes::{Advice, Lanes};
use lockstep_api::link::CpuTime;
use lockstep_device::MAX_LANES;
use lockstep_episode::{Computing, Episode};
use std::{
    io, mem,
    sync::Arc,
    time::{Duration, Instant},
};
use urgency::Urgency;

/// A hand-off takes less than this. Hand-offs that took this much more waited for the core.
const HANDOFF_NS: u64 = 10_000;
const SLOW_HANDOFF_NS: u64 = 200_000;
/// How often a shard asks whether another wants a core that it has borrowed.
const ASK_EVERY_NS: u64 = 2_000_000;
/// A shard adds to the host's count of CPU time in steps of this much.
const COUNT_EVERY_NS: u64 = 20_000_000;
/// On claimed cores a tick ends no window for this long. Ticks come as many times as often as there are lanes.
const CLAIMED_WINDOW_NS: u64 = 4_000_000;

pub struct Seating {
    host: Host,
    mailbox: Arc<Mailbox>,
    /// The core of the shard's thread, and of its first lane.
    pub home: usize,
    pub urgency: Urgency,
    /// Given up while the cluster is paused.
    claim: Option<CoreClaim>,
    waited_ns: u64,
    /// What the host has not been told of yet.
    cpu_time: CpuTime,
    /// How long the shard had been idle at the last review.
    idle: Duration,
    /// Only free computing borrows cores. Charges and the budgets for splits are measured, so they would depend on the host's idle cores.
    computing: Computing,
    lanes: Lanes,
    /// The cores of the other lanes.
    borrowed: Vec<BorrowedCore>,
    /// How many cores it is to have whenever it runs. With more than one, the dealer gives the lanes, and it borrows none.
    pub own_cores: usize,
    dealer: Dealer,
    /// The cores of the dealer's other lanes. They too are given up while the cluster is paused.
    claimed: Vec<CoreClaim>,
    asked_real_ns: u64,
    survey: Survey,
}

impl Drop for Seating {
    fn drop(&mut self) {
        self.count_cpu_time();
    }
}

impl Seating {
    pub fn new(host: &Host, mailbox: &Arc<Mailbox>, episode: &Episode) -> Self {
        let claim = CoreClaim::take(&host.0.cores);
        Self {
            host: host.clone(),
            mailbox: mailbox.clone(),
            home: claim.core,
            urgency: Urgency::default(),
            claim: Some(claim),
            waited_ns: 0,
            cpu_time: CpuTime::default(),
            idle: Duration::ZERO,
            computing: episode.computing,
            lanes: Lanes::default(),
            borrowed: Vec::new(),
            own_cores: hooks::claimed_cores().unwrap_or(episode.claimed_cores()).min(host.0.quota).min(MAX_LANES),
            dealer: Dealer::default(),
            claimed: Vec::new(),
            asked_real_ns: 0,
            survey: Survey::default(),
        }
    }

    pub fn lane(&self, slot: usize) -> usize {
        hooks::lane(slot).unwrap_or_else(|| self.own_lane(slot))
    }

    fn own_lane(&self, slot: usize) -> usize {
        self.dealer.lane(slot).unwrap_or_else(|| self.lanes.of(slot))
    }

    pub fn claimed_cores(&self) -> impl Iterator<Item = usize> {
        self.claim.iter().chain(&self.claimed).map(|claim| claim.core)
    }

    pub fn has_lanes(&self) -> bool {
        self.lanes.are_several() || self.is_dealt()
    }

    fn is_dealt(&self) -> bool {
        self.dealer.lane(0).is_some()
    }

    /// For how long ticks end no window, if they would not for `own_ns` in one lane. Borrowed cores may be wanted back at any.
    pub fn unattended_ns(&self, own_ns: u64) -> u64 {
        if self.is_dealt() {
            own_ns.max(CLAIMED_WINDOW_NS)
        } else if self.has_lanes() || hooks::lane(0).is_some() {
            0
        } else {
            own_ns
        }
    }

    /// Moves the calling thread to the shard's core.
    pub fn sit(&self) -> io::Result<()> {
        Ok(rustix::thread::sched_setaffinity(None, &cores::set_of(&[self.home]))?)
    }

    pub fn resume(&mut self, slots: &[Slot]) -> io::Result<()> {
        self.claim.get_or_insert_with(|| CoreClaim::take(&self.host.0.cores));
        self.follow_claim(slots)?;
        hooks::unpin_lanes(&self.host.0.cores, |cores| {
            slots.iter().try_for_each(|slot| slot.guest.processes.pin(cores))
        })
    }

    /// A shard of a spread cluster is often idle, so its core counts as free until its members run again.
    /// It wakes on the same one, since its members would have to follow it in the middle of a pause.
    pub fn before_sleep(&mut self) -> io::Result<()> {
        self.claim.iter_mut().for_each(CoreClaim::release);
        self.urgency.note_wait()
    }

    pub fn before_window(&mut self, slots: &[Slot], real_ns: u64) -> io::Result<()> {
        self.urgency.hurry(slots)?;
        if let Some(claim) = &mut self.claim {
            claim.renew(&self.host.0.cores, real_ns);
        }
        self.follow_claim(slots)?;
        let count = self.own_cores.min(slots.len());
        if count > 1 && !self.is_dealt() { self.deal(slots, count) } else { Ok(()) }
    }

    fn deal(&mut self, slots: &[Slot], count: usize) -> io::Result<()> {
        while self.claimed.len() + 1 < count {
            let is_new = |core: &usize| *core != self.home && self.claimed.iter().all(|claim| claim.core != *core);
            let others = Vec::from_iter(self.host.0.cores.iter().copied().filter(is_new));
            self.claimed.push(CoreClaim::take(&others));
        }
        self.dealer.deal(slots.len(), count);
        self.pin(slots, (0..slots.len()).filter(|slot| self.own_lane(*slot) != 0))
    }

    /// Comes once in each `period_ns` of real time.
    pub fn review(&mut self, slots: &[Slot], is_paused: bool, period_ns: u64) -> io::Result<()> {
        let contended = mem::take(&mut self.waited_ns) > period_ns / 10;
        let idle = self.mailbox.gauges.idle();
        let has_rested = idle > mem::replace(&mut self.idle, idle) + Duration::from_nanos(period_ns / 20);
        let is_over = has_rested && self.lanes.note_rest() || real_ns() > self.asked_real_ns + period_ns;
        if is_paused || is_over && !self.is_dealt() {
            self.give_back(slots)?;
        }
        self.urgency.review()?;
        self.claim.take_if(|_| is_paused);
        self.claimed.retain(|_| !is_paused);
        if let Some(claim) = &mut self.claim {
            claim.rebalance(&self.host.0.cores, contended);
        }
        self.follow_claim(slots)
    }

    fn follow_claim(&mut self, slots: &[Slot]) -> io::Result<()> {
        let Some(claim) = self.claim.as_ref().filter(|claim| claim.core != self.home) else { return Ok(()) };
        self.home = claim.core;
        self.lanes.gather();
        self.dealer.gather();
        self.borrowed.clear();
        self.claimed.clear();
        self.pin(slots, 0..slots.len())?;
        self.sit()
    }

    /// A window has taken `took_ns` of real time.
    pub fn after_window(&mut self, slots: &[Slot], works: &[Work], took_ns: u64) -> io::Result<()> {
        let needed_ns = |work: &Work| work.turns.saturating_mul(HANDOFF_NS).saturating_add(work.used_ns);
        let waited_ns = works.iter().map(needed_ns).fold(took_ns, u64::saturating_sub);
        self.cpu_time.wanted_ns += took_ns;
        self.cpu_time.had_ns += took_ns - waited_ns;
        if self.cpu_time.wanted_ns >= COUNT_EVERY_NS {
            self.count_cpu_time();
        }
        if waited_ns > SLOW_HANDOFF_NS && !self.has_lanes() {
            self.waited_ns += waited_ns;
        }
        if self.is_dealt() {
            let moved = self.dealer.note_window(works, took_ns);
            return self.pin(slots, moved);
        }
        match self.lanes.judge(works, took_ns) {
            Advice::Gather if hooks::own_cores().is_none() => self.give_back(slots),
            _ if self.is_borrowed_core_wanted() => self.give_back(slots),
            Advice::Spread(count) if self.may_borrow() => self.spread(slots, count),
            _ => Ok(()),
        }
    }

    fn count_cpu_time(&mut self) {
        let CpuTime { wanted_ns, had_ns } = mem::take(&mut self.cpu_time);
        let (wanted_ns, all) = (wanted_ns + hooks::starve(wanted_ns), &mut *self.host.0.cpu_time.lock());
        (all.wanted_ns, all.had_ns) = (all.wanted_ns + wanted_ns, all.had_ns + had_ns);
    }

    /// Idle cores go to the shards that other episodes wait for, if there are any.
    fn may_borrow(&self) -> bool {
        self.computing == Computing::Free
            && self.host.0.lends_cores
            && (self.mailbox.awaited.count() > 0 || self.host.0.awaited.count() == 0)
    }

    fn is_borrowed_core_wanted(&mut self) -> bool {
        if self.borrowed.is_empty() || real_ns() < self.asked_real_ns + ASK_EVERY_NS {
            return false;
        }
        self.asked_real_ns = real_ns();
        !self.may_borrow() || self.borrowed.iter().any(BorrowedCore::is_wanted)
    }

    fn spread(&mut self, slots: &[Slot], count: usize) -> io::Result<()> {
        let (began_ns, wanted) = (real_ns(), count.min(MAX_LANES).min(self.host.0.cores.len()) - 1);
        if self.borrowed.len() < wanted {
            let Some(idle) = self.survey.idle_cores(&self.host.0.cores) else { return Ok(()) };
            // Awaited shards start together, and the first to look must leave some for the rest.
            let more = (wanted - self.borrowed.len()).min(idle.len().div_ceil(self.host.0.awaited.count().max(1)));
            let others = idle.into_iter().filter(|core| *core != self.home);
            self.borrowed.extend(others.filter_map(BorrowedCore::take).take(more));
            self.asked_real_ns = began_ns;
        }
        let moved = self.lanes.spread(self.borrowed.len() + 1);
        if moved.is_empty() {
            self.lanes.put_off();
        }
        self.pin(slots, moved)?;
        self.lanes.note_cost(real_ns() - began_ns);
        Ok(())
    }

    /// Brings every member back to the shard's own core, until the next window at least.
    pub fn give_back(&mut self, slots: &[Slot]) -> io::Result<()> {
        let dealt = self.dealer.gather();
        self.pin(slots, dealt)?;
        if self.borrowed.is_empty() {
            return Ok(());
        }
        let moved = self.lanes.gather();
        self.pin(slots, moved)?;
        self.borrowed.clear();
        // The last look would count this shard's own use of them.
        self.survey = Survey::default();
        Ok(())
    }

    fn pin(&self, slots: &[Slot], moved: impl IntoIterator<Item = usize>) -> io::Result<()> {
        let mut parked = None;
        moved.into_iter().try_for_each(|slot| {
            let other = |nth: usize| self.claimed.get(nth).map_or_else(|| self.borrowed[nth].core, |claim| claim.core);
            let core = self.own_lane(slot).checked_sub(1).map_or(self.home, other);
            slots[slot].guest.processes.pin_since(&[core], *parked.get_or_insert_with(Instant::now))
        })
    }
}
