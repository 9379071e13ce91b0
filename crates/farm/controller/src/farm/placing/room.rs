//! Where a cluster goes. It reads no clock and does no I/O.
//!
//! A warped cluster is always busy and a cluster in real time mostly is not, so room is counted in measured cores and
//! bytes. Cores are freed as clusters end, which is all that it takes for a slow host to get less work.

use super::{
    demands::Size,
    refusal::{Refusal, Resource},
};
use std::collections::{HashMap, HashSet};

/// How far past its cores a machine may be filled, so that measuring noise does not leave a core empty.
const SPARE_CORES: f64 = 0.3;
/// The share of a machine's memory that is never promised.
const RESERVED_MEMORY: f64 = 0.1;

/// What a cluster, or a part of one, is expected to use.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    pub cores: f64,
    pub memory_bytes: u64,
    pub processes: u64,
    pub members: usize,
    /// For a trunk, the memory of one branch. A machine keeps that free once, for all its trunks, so they cannot fill it.
    pub branch_bytes: u64,
}

impl Demand {
    pub fn share(self, parts: usize) -> Self {
        Self {
            cores: self.cores / parts as f64,
            memory_bytes: self.memory_bytes / parts as u64,
            processes: self.processes.div_ceil(parts as u64),
            members: self.members.div_ceil(parts),
            branch_bytes: self.branch_bytes / parts as u64,
        }
    }

    /// A share of it, with no room to grow.
    fn least_share(self, size: Size, parts: usize) -> Self {
        Self { memory_bytes: self.memory_bytes.min(size.seen_bytes), branch_bytes: 0, ..self }.share(parts)
    }

    /// The same, but at least as large as something that has been measured.
    pub fn at_least(self, size: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.max(size.memory_bytes),
            processes: self.processes.max(size.processes),
            ..self
        }
    }

    /// The most descriptors that an agent keeps open for a part.
    fn descriptors(self) -> u64 {
        8 + 6 * self.members as u64
    }
}

/// An agent, and the machine that it may share with others.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    pub machine: u64,
    pub cores: usize,
    pub memory_bytes: u64,
    pub available_bytes: u64,
    /// How many descriptors it can spare for parts.
    pub descriptors: u64,
    pub available_processes: u64,
    /// The most processes that a part and all its copies may have together.
    pub group_processes: u64,
    /// How many parts it is trusted with, after a shortage. At zero it takes no work from the queue, even if it is empty.
    pub most_parts: usize,
    /// It may be given new work.
    pub open: bool,
    /// It is open, or may soon be again.
    pub expected: bool,
}

impl Offer {
    /// The most that it would promise if it were empty.
    fn usable_bytes(&self) -> u64 {
        (self.memory_bytes as f64 * (1.0 - RESERVED_MEMORY)) as u64
    }

    fn could_hold(&self, part: Demand) -> bool {
        part.memory_bytes <= self.usable_bytes() && part.descriptors() <= self.descriptors
    }
}

#[derive(Clone, Debug, Default)]
struct Machine {
    used: Demand,
    parts: usize,
    /// What its hosts' own figures show as taken, and is not counted here.
    given_back: Demand,
}

/// What some of the farm's clusters take.
#[derive(Clone)]
struct Tally {
    machines: Vec<Machine>,
    /// What each host's parts have open.
    descriptors: Vec<u64>,
    parts: Vec<usize>,
}

impl Tally {
    fn add(&mut self, host: usize, machine: usize, part: Demand) {
        let machine = &mut self.machines[machine];
        machine.used.cores += part.cores;
        machine.used.memory_bytes += part.memory_bytes;
        machine.used.processes += part.processes;
        machine.used.branch_bytes = machine.used.branch_bytes.max(part.branch_bytes);
        machine.parts += 1;
        self.parts[host] += 1;
        self.descriptors[host] += part.descriptors();
    }
}

/// When a branch is forked on a host that seems to have no room for it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// Its batch has nothing else at work.
    Always,
    /// Nothing is at work there, so no room would ever come.
    IfStuck,
}

/// The room on every host, for one round of placing. Hosts go by their index.
pub struct Room {
    offers: Vec<Offer>,
    machine_of: Vec<usize>,
    now: Tally,
    /// What will be left when the queue's clusters have ended.
    lasting: Tally,
    /// The machines whose room is kept for a cluster that found none.
    kept: HashSet<usize>,
}

impl Room {
    pub fn new(offers: Vec<Offer>) -> Self {
        let mut indexes = HashMap::new();
        let mut index_of = |offer: &Offer| {
            let next = indexes.len();
            *indexes.entry(offer.machine).or_insert(next)
        };
        let machine_of = offers.iter().map(&mut index_of).collect();
        let machines = vec![Machine::default(); indexes.len()];
        let now = Tally { machines, descriptors: vec![0; offers.len()], parts: vec![0; offers.len()] };
        Self { offers, machine_of, lasting: now.clone(), now, kept: HashSet::new() }
    }

    /// Lets every host take this many busy clusters more than it has cores.
    pub fn overbook(&mut self, clusters: usize) {
        self.offers.iter_mut().for_each(|offer| offer.cores += clusters);
    }

    /// Counts a part. Its memory and processes are only those which the host's own figures do not show yet.
    pub fn charge(&mut self, host: usize, part: Demand) {
        self.now.add(host, self.machine_of[host], part);
    }

    /// Notes that a part which was charged may never end, as one of a caller's cluster.
    pub fn note_lasting(&mut self, host: usize, part: Demand) {
        self.lasting.add(host, self.machine_of[host], part);
    }

    /// Notes that one will end, and what the host's own figures show of it.
    pub fn note_passing(&mut self, host: usize, memory_bytes: u64, processes: u64) {
        let given_back = &mut self.lasting.machines[self.machine_of[host]].given_back;
        given_back.memory_bytes += memory_bytes;
        given_back.processes += processes;
    }

    /// How many more such parts a host has the descriptors for.
    pub fn most_parts(&self, host: usize, part: Demand) -> u64 {
        self.offers[host].descriptors.saturating_sub(self.now.descriptors[host]) / part.descriptors()
    }

    /// The fewest hosts that could hold a cluster, or one if the farm has too few machines to help. Hosts that are
    /// away count only for one that has already failed without them.
    pub fn hosts_needed(&self, size: Size, members: usize) -> usize {
        if size.wanted_bytes == 0 {
            return 1;
        }
        let counted = || self.offers.iter().filter(|offer| offer.open || offer.expected && size.outgrown_bytes > 0);
        let needed = size.wanted_bytes.div_ceil(counted().map(Offer::usable_bytes).max().unwrap_or(u64::MAX).max(1));
        let machines: HashSet<_> = counted().map(|offer| offer.machine).collect();
        (needed as usize).min(members).min(machines.len()).max(1)
    }

    fn is_larger(&self, host: usize, size: Size, spread: usize) -> bool {
        self.offers[host].expected && self.offers[host].usable_bytes() > size.outgrown_bytes / spread as u64
    }

    /// Whether this many hosts can have more memory than a cluster has outgrown.
    pub fn has_larger(&self, size: Size, spread: usize) -> bool {
        (0..self.offers.len()).filter(|host| self.is_larger(*host, size, spread)).count() >= spread
    }

    /// What other programs and callers' clusters leave of a host's memory.
    pub fn left_bytes(&self, host: usize) -> u64 {
        self.offers[host].available_bytes + self.lasting.machines[self.machine_of[host]].given_back.memory_bytes
    }

    pub fn would_starve(&self, host: usize, starved_bytes: u64) -> bool {
        self.left_bytes(host) < starved_bytes
    }

    /// What a host has too little of for one more part, if anything.
    fn lack(&self, tally: &Tally, host: usize, part: Demand, is_branch: bool) -> Option<Resource> {
        let (offer, Machine { used, given_back, .. }) = (&self.offers[host], &tally.machines[self.machine_of[host]]);
        let for_a_branch = if is_branch { 0 } else { used.branch_bytes.max(part.branch_bytes) };
        let reserved = offer.memory_bytes - offer.usable_bytes() + for_a_branch;
        let works = part.cores > 0.0;
        if used.memory_bytes + part.memory_bytes + reserved > offer.available_bytes + given_back.memory_bytes {
            Some(Resource::Memory)
        } else if tally.descriptors[host] + part.descriptors() > offer.descriptors {
            Some(Resource::Descriptors)
        } else if works
            && used.processes + part.processes > offer.available_processes.saturating_add(given_back.processes)
        {
            Some(Resource::Processes)
        } else {
            (works && used.cores + part.cores > offer.cores as f64 + SPARE_CORES).then_some(Resource::Cores)
        }
    }

    fn has_room(&self, host: usize, part: Demand, is_branch: bool) -> bool {
        let is_trusted = part.cores == 0.0 || self.now.parts[host] < self.offers[host].most_parts;
        is_trusted && self.lack(&self.now, host, part, is_branch).is_none()
    }

    /// What a host would still lack for a part when the queue's clusters have ended.
    fn lasting_lack(&self, host: usize, part: Demand) -> Option<Resource> {
        self.lack(&self.lasting, host, part, false).filter(|_| self.lasting.machines[self.machine_of[host]].parts > 0)
    }

    fn is_resting(&self, host: usize, part: Demand) -> bool {
        part.cores > 0.0 && self.offers[host].most_parts == 0
    }

    fn is_kept(&self, host: usize) -> bool {
        self.kept.contains(&self.machine_of[host])
    }

    /// Whether nothing more can boot in this round.
    pub fn is_all_kept(&self) -> bool {
        !self.kept.is_empty() && (0..self.offers.len()).all(|host| self.is_kept(host) || !self.offers[host].open)
    }

    /// Whether a part and its copies may have this many processes. A quarter is left for those that come and go.
    pub fn fits_in_group(&self, host: usize, processes: u64) -> bool {
        processes <= self.offers[host].group_processes / 4 * 3
    }

    /// Takes room on these very hosts, for a fork, if all of them have it. Paused trunks may be what fills a machine
    /// whose room is kept, and only their own branches can use them up.
    pub fn take_on(&mut self, hosts: &[usize], demand: Demand, urgency: Urgency) -> bool {
        let part = demand.share(hosts.len());
        let may = |host: usize| {
            urgency == Urgency::Always
                || self.now.machines[self.machine_of[host]].used.cores == 0.0
                || !self.is_kept(host) && self.has_room(host, part, true)
        };
        let fits = hosts.iter().all(|host| !self.is_resting(*host, part) && may(*host));
        if fits {
            hosts.iter().for_each(|host| self.charge(*host, part));
        }
        fits
    }

    /// The open hosts that a cluster is to wait for. One that is too small is among them only if too few are not.
    fn suitable(
        &self,
        part: Demand,
        (size, spread): (Size, usize),
        allowed: impl Fn(usize) -> bool,
    ) -> Result<Vec<usize>, Refusal> {
        let mut hosts: Vec<_> = (0..self.offers.len()).filter(|host| allowed(*host)).collect();
        let narrow = |hosts: &mut Vec<usize>, is_better: &dyn Fn(usize) -> bool| {
            if hosts.iter().filter(|host| is_better(**host)).count() >= spread {
                hosts.retain(|host| is_better(*host));
            }
        };
        narrow(&mut hosts, &|host| self.is_larger(host, size, spread));
        hosts.retain(|host| self.offers[*host].open);
        narrow(&mut hosts, &|host| self.offers[host].could_hold(part));
        if hosts.len() < spread {
            return Err(Refusal::TooFewHosts(spread));
        }
        hosts.retain(|host| !self.would_starve(*host, size.starved_bytes));
        if hosts.len() < spread { Err(Refusal::Starved) } else { Ok(hosts) }
    }

    /// Whether a host is open, and large enough for a part.
    pub fn suits(&self, host: usize, demand: Demand, (size, spread): (Size, usize)) -> bool {
        self.offers[host].open
            && self.is_larger(host, size, spread)
            && self.offers[host].could_hold(demand.share(spread))
    }

    fn is_roomy(&self, host: usize, part: Demand) -> bool {
        self.now.machines[self.machine_of[host]].parts == 0 || self.has_room(host, part, false)
    }

    /// Whether a host has room for a part just now. An empty machine takes one of any size, and one that has only
    /// callers' clusters asks for no room to grow.
    pub fn takes(&self, host: usize, demand: Demand, (size, spread): (Size, usize)) -> bool {
        let (part, least, machine) = (demand.share(spread), demand.least_share(size, spread), self.machine_of[host]);
        let is_idle = self.now.machines[machine].parts == self.lasting.machines[machine].parts;
        !self.is_resting(host, part)
            && !self.is_kept(host)
            && !self.would_starve(host, size.starved_bytes)
            && (self.is_roomy(host, part) || is_idle && self.has_room(host, least, false))
    }

    /// Takes room on the `spread` least loaded hosts that are `allowed`.
    pub fn take(
        &mut self,
        demand: Demand,
        (size, spread): (Size, usize),
        allowed: impl Fn(usize) -> bool,
    ) -> Result<Vec<usize>, Refusal> {
        let (part, least) = (demand.share(spread), demand.least_share(size, spread));
        let suitable = self.suitable(part, (size, spread), allowed)?;
        let machine = |host: usize| &self.now.machines[self.machine_of[host]];
        let takes = |host: &usize| self.takes(*host, demand, (size, spread));
        let mut hosts: Vec<_> = suitable.iter().copied().filter(takes).collect();
        if hosts.len() < spread {
            let lacks: Vec<_> = suitable.iter().filter_map(|host| self.lasting_lack(*host, least)).collect();
            return Err(if suitable.len() - lacks.len() >= spread { Refusal::Full } else { Refusal::Lacks(lacks[0]) });
        }
        let load = |host: &usize| {
            let offer = &self.offers[*host];
            let may_be_outgrown = offer.usable_bytes() < size.feared_bytes / spread as u64;
            let share = machine(*host).used.cores / offer.cores as f64;
            let lot = size.lot(host);
            (
                !self.is_roomy(*host, part),
                may_be_outgrown,
                lot,
                (share * 1000.0) as u64,
                self.now.descriptors[*host],
                *host,
            )
        };
        hosts.select_nth_unstable_by_key(spread - 1, load);
        hosts.truncate(spread);
        hosts.sort_unstable_by_key(load);
        hosts.iter().for_each(|host| self.charge(*host, part));
        Ok(hosts)
    }

    /// Keeps the room that comes next for a cluster that found the farm full, or a wide one would never get its turn.
    pub fn keep(&mut self, demand: Demand, (size, spread): (Size, usize), allowed: impl Fn(usize) -> bool) {
        let part = demand.share(spread);
        let mut hosts = self.suitable(part, (size, spread), allowed).unwrap_or_default();
        hosts.retain(|host| self.lasting_lack(*host, demand.least_share(size, spread)).is_none());
        self.kept.extend(hosts.iter().map(|host| self.machine_of[*host]));
    }
}

#[cfg(test)]
mod tests;
