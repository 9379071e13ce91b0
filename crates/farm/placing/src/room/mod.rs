//! Where a cluster goes.
//!
//! A warped cluster is always busy and a cluster in real time mostly is not, so room is counted in measured cores and
//! bytes. Cores are freed as clusters end, which is all that it takes for a slow host to get less work.

mod choosing;
mod host;
mod index;
mod passing;
#[cfg(test)]
pub(crate) mod tests;

pub use choosing::Allowed;
pub use host::{Offer, Usage};
pub use passing::Hindrance;

use crate::{Demand, Resource, Size, count_step};
use host::Host;
use index::Index;
use std::collections::{HashMap, HashSet};

/// The most shards that may be starting or handing in their results. Short episodes would otherwise bury the leader.
pub const MOST_IN_TRANSIT: usize = 2048;

/// When a branch is forked on a host that seems to have no room for it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// It is no branch, but a shard that is moving there already.
    Always,
    /// Its batch has nothing else at work, so it needs only a core that no earlier claim can use.
    IfCoreIsFree,
    /// Nothing is at work there, so no room would ever come.
    IfStuck,
}

impl Urgency {
    /// For a branch whose batch has this many clusters at work.
    pub fn beside(running: usize) -> Self {
        if running == 0 { Self::IfCoreIsFree } else { Self::IfStuck }
    }
}

/// The shard that room is kept for.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Keeper {
    part: Demand,
    is_branch: bool,
    wait: Option<passing::Wait>,
}

/// The room on every host. Hosts go by their number, which also breaks ties.
///
/// What is taken or kept lasts until the round ends. By the next, a cluster that was started counts in its hosts' usage.
#[derive(Debug, Default, PartialEq)]
pub struct Room {
    hosts: Vec<Host>,
    /// Each machine's hosts.
    machines: HashMap<u64, Vec<usize>>,
    index: Index,
    in_transit: usize,
    /// How the hosts that this round has changed were before it.
    before: HashMap<usize, (Offer, Usage)>,
    /// The machines whose room is kept for a cluster that found none.
    kept: HashMap<u64, Keeper>,
    /// So is that of every machine that has an open host.
    all_kept: Option<Keeper>,
    /// Whether later work may pass, for the kept machines that have been asked about.
    passable: HashMap<u64, bool>,
}

impl Room {
    pub fn new(hosts: impl IntoIterator<Item = (Offer, Usage)>) -> Self {
        let hosts = Vec::from_iter(hosts.into_iter().map(|(offer, own)| Host { offer, own, machine: own }));
        let mut room = Self { index: Index::new(hosts.len()), hosts, ..Self::default() };
        for (number, host) in room.hosts.iter().enumerate() {
            room.machines.entry(host.offer.machine).or_default().push(number);
            room.in_transit += host.own.in_transit;
        }
        Vec::from_iter(room.machines.keys().copied()).into_iter().for_each(|machine| room.sum_up(machine));
        room
    }

    fn host(&self, host: usize) -> &Host {
        count_step();
        &self.hosts[host]
    }

    pub fn get(&self, host: usize) -> (Offer, Usage) {
        (self.hosts[host].offer, self.hosts[host].own)
    }

    pub fn has_open_host(&self) -> bool {
        self.index.bounds().is_some()
    }

    /// The cores of the machines that take work, and how many of them are in use.
    pub fn cores(&self) -> (usize, f64) {
        let largest_open = |hosts: &Vec<usize>| {
            let open = hosts.iter().map(|host| &self.hosts[*host]).filter(|host| host.offer.open);
            open.max_by_key(|host| host.offer.cores)
        };
        self.machines.values().filter_map(largest_open).fold((0, 0.0), |(offered, busy), host| {
            (offered + host.offer.cores, busy + host.machine.now.used.cores.min(host.offer.cores as f64))
        })
    }

    /// How many more clusters the leader can start without falling behind.
    pub fn allowance(&self) -> usize {
        MOST_IN_TRANSIT.saturating_sub(self.in_transit)
    }

    /// Takes in how a host is now, between two rounds.
    pub fn set(&mut self, host: usize, offer: Offer, usage: Usage) {
        let (old, old_usage) = self.get(host);
        self.in_transit = self.in_transit + usage.in_transit - old_usage.in_transit;
        (self.hosts[host].offer, self.hosts[host].own) = (offer, usage);
        match old.machine == offer.machine {
            true => self.sum_up(offer.machine),
            false => *self = Self::new((0..self.hosts.len()).map(|host| self.get(host))),
        }
    }

    fn sum_up(&mut self, machine: u64) {
        let (hosts, mut sum) = (&self.machines[&machine], Usage::default());
        hosts.iter().for_each(|host| sum.add(&self.host(*host).own));
        for host in hosts {
            self.hosts[*host].machine = sum;
            self.index.set(*host, &self.hosts[*host]);
        }
    }

    fn change_for_round(&mut self, host: usize, change: impl FnOnce(&mut Offer, &mut Usage)) {
        let (mut offer, mut usage) = self.get(host);
        self.before.entry(host).or_insert((offer, usage));
        change(&mut offer, &mut usage);
        self.set(host, offer, usage);
    }

    fn charge(&mut self, hosts: &[usize], part: Demand) {
        hosts.iter().for_each(|host| self.change_for_round(*host, |_, usage| usage.charge(part)));
    }

    /// Lets a host take this many busy clusters more than it has cores, for the rest of the round.
    pub fn overbook(&mut self, host: usize, clusters: usize) {
        let cores = self.before.get(&host).map_or(self.hosts[host].offer.cores, |(offer, _)| offer.cores);
        self.change_for_round(host, |offer, _| offer.cores = cores + clusters);
    }

    /// Gives a host the cores for just this many more busy clusters, if it has fewer.
    pub fn overbook_for(&mut self, host: usize, clusters: usize) {
        self.overbook(host, 0);
        let Host { offer, machine, .. } = &self.hosts[host];
        let needed = (machine.now.used.cores - host::SPARE_CORES).ceil() as usize + clusters;
        self.overbook(host, if clusters > 0 { needed.saturating_sub(offer.cores) } else { 0 });
    }

    pub fn end_round(&mut self) {
        std::mem::take(&mut self.before).into_iter().for_each(|(host, (offer, usage))| self.set(host, offer, usage));
        (self.kept, self.all_kept, self.passable) = Default::default();
    }

    /// How many more such shards a host has the descriptors for.
    pub fn most_parts(&self, host: usize, part: Demand) -> u64 {
        let Host { offer, own, .. } = self.host(host);
        offer.descriptors.saturating_sub(own.now.descriptors) / part.descriptors()
    }

    /// The fewest hosts that could hold a cluster, or one if the farm has too few machines to help. Hosts that are
    /// away count only for one that has already failed without them.
    pub fn hosts_needed(&self, size: Size, members: usize) -> usize {
        if size.wanted_bytes == 0 {
            return 1;
        }
        let offers = || self.hosts.iter().map(|host| &host.offer);
        let counted = || offers().filter(|offer| offer.open || offer.expected && size.outgrown_bytes > 0);
        let needed = size.wanted_bytes.div_ceil(counted().map(Offer::usable_bytes).max().unwrap_or(u64::MAX).max(1));
        let machines: HashSet<_> = counted().map(|offer| offer.machine).collect();
        (needed as usize).min(members).min(machines.len()).max(1)
    }

    /// Whether this many hosts can have more memory than a cluster has outgrown.
    pub fn has_larger(&self, size: Size, spread: usize) -> bool {
        self.hosts.iter().filter(|host| host.is_larger((size, spread))).take(spread).count() == spread
    }

    /// What other programs and clients' clusters leave of a host's memory.
    pub fn left_bytes(&self, host: usize) -> u64 {
        self.host(host).left_bytes()
    }

    /// What a host has available, less its reserve and what its parts are yet to take.
    pub fn unpromised_bytes(&self, host: usize) -> u64 {
        let Host { offer, machine, .. } = self.host(host);
        offer.available_bytes.saturating_sub(offer.memory_bytes - offer.usable_bytes() + machine.now.used.memory_bytes)
    }

    pub fn would_starve(&self, host: usize, starved_bytes: u64) -> bool {
        self.left_bytes(host) < starved_bytes
    }

    fn keeper(&self, host: usize) -> Option<Keeper> {
        let machine = self.host(host).offer.machine;
        let is_open = |_: &Keeper| self.machines[&machine].iter().any(|host| self.host(*host).offer.open);
        self.kept.get(&machine).copied().or_else(|| self.all_kept.filter(is_open))
    }

    fn is_kept(&self, host: usize) -> bool {
        self.keeper(host).is_some() && self.passable.get(&self.hosts[host].offer.machine) != Some(&true)
    }

    /// Whether its room is kept for a cluster that lacks more than a core, and so what paused base runs may hold.
    pub fn is_crowded(&self, number: usize) -> bool {
        let host = self.host(number);
        self.keeper(number).is_some_and(|Keeper { part, is_branch, .. }| host.is_crowded(part, is_branch))
    }

    /// Keeps the room that comes next on these hosts. Whoever was first keeps what it has.
    fn keep_hosts(&mut self, hosts: &[usize], keeper: Keeper) {
        for host in hosts {
            self.kept.insert(self.hosts[*host].offer.machine, self.keeper(*host).unwrap_or(keeper));
        }
        let is_all = self.hosts.iter().all(|host| !host.offer.open || self.kept.contains_key(&host.offer.machine));
        self.all_kept = self.all_kept.or(is_all.then_some(keeper));
    }

    /// As [`Self::keep`], for a branch whose base run's hosts are full. It says whether it did, which needs room to be
    /// coming.
    pub fn keep_on(&mut self, hosts: &[usize], demand: Demand) -> bool {
        let part = demand.share(hosts.len());
        let keeps = hosts.iter().any(|host| !self.host(*host).has_room(part, true))
            && hosts.iter().all(|host| self.host(*host).lasting_lack(part).is_none());
        if keeps {
            self.keep_hosts(hosts, Keeper { part, is_branch: true, wait: None });
        }
        keeps
    }

    /// Whether nothing more can boot in this round, but for what [may pass](Self::may_be_passed).
    pub fn is_all_kept(&self) -> bool {
        self.all_kept.is_some()
    }

    /// Whether a shard and its copies may have this many processes. A quarter is left for those that come and go.
    pub fn fits_in_group(&self, host: usize, processes: u64) -> bool {
        processes <= self.host(host).offer.group_processes / 4 * 3
    }

    /// Takes room on these very hosts, for a fork, if all of them have it. Paused base runs may be what fills a machine
    /// whose room is kept, and only their own branches can use them up.
    pub fn take_on(&mut self, hosts: &[usize], demand: Demand, urgency: Urgency) -> bool {
        let part = demand.share(hosts.len());
        // It does not wait for the cores of clients' clusters, which may never end.
        let has_core = |host: &Host| {
            host.has_free_core() && part.claimed_cores <= 1 || host.lasting_lack(part) == Some(Resource::Cores)
        };
        let is_spare = |host: usize| has_core(self.host(host)) && (!self.is_kept(host) || self.is_crowded(host));
        let may = |host: usize| {
            urgency == Urgency::Always
                || urgency == Urgency::IfCoreIsFree && is_spare(host)
                || self.host(host).machine.now.used.cores == 0.0
                || !self.is_kept(host) && self.host(host).has_room(part, true)
        };
        let fits = hosts.iter().all(|host| !self.host(*host).is_resting(part) && may(*host));
        if fits {
            self.charge(hosts, part);
        }
        fits
    }

    /// Whether a host is open, and large enough for a shard.
    pub fn suits(&self, host: usize, demand: Demand, (size, spread): (Size, usize)) -> bool {
        let host = self.host(host);
        host.offer.open && host.is_larger((size, spread)) && host.offer.could_hold(demand.share(spread))
    }

    /// Whether a host has room for a shard just now, which is not kept for another.
    pub fn takes(&self, host: usize, demand: Demand, shape: (Size, usize)) -> bool {
        !self.is_kept(host) && self.has_room_for(host, demand, shape)
    }

    /// One that has only clients' clusters asks for no room to grow.
    fn has_room_for(&self, host: usize, demand: Demand, (size, spread): (Size, usize)) -> bool {
        let (part, least, own) = (demand.share(spread), demand.least_share(size, spread), self.host(host));
        !own.is_resting(part)
            && !self.would_starve(host, size.starved_bytes)
            && (own.is_roomy(part) || own.is_idle() && own.has_room(least, false))
    }
}
