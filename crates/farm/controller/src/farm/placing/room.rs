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

    pub fn would_starve(&self, host: usize, size: Size) -> bool {
        self.left_bytes(host) < size.starved_bytes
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
        hosts.retain(|host| !self.would_starve(*host, size));
        if hosts.len() < spread { Err(Refusal::Starved) } else { Ok(hosts) }
    }

    /// Takes room on the `spread` least loaded hosts that are `allowed`. An empty machine takes a part of any size.
    pub fn take(
        &mut self,
        demand: Demand,
        (size, spread): (Size, usize),
        allowed: impl Fn(usize) -> bool,
    ) -> Result<Vec<usize>, Refusal> {
        let part = demand.share(spread);
        let suitable = self.suitable(part, (size, spread), allowed)?;
        let machine = |host: usize| &self.now.machines[self.machine_of[host]];
        let takes = |host: &usize| {
            !self.is_resting(*host, part)
                && !self.is_kept(*host)
                && (machine(*host).parts == 0 || self.has_room(*host, part, false))
        };
        let mut hosts: Vec<_> = suitable.iter().copied().filter(takes).collect();
        if hosts.len() < spread {
            let lacks: Vec<_> = suitable.iter().filter_map(|host| self.lasting_lack(*host, part)).collect();
            return Err(if suitable.len() - lacks.len() >= spread { Refusal::Full } else { Refusal::Lacks(lacks[0]) });
        }
        let load = |host: &usize| {
            let offer = &self.offers[*host];
            let may_be_outgrown = offer.usable_bytes() < size.feared_bytes / spread as u64;
            let share = machine(*host).used.cores / offer.cores as f64;
            (may_be_outgrown, (share * 1000.0) as u64, self.now.descriptors[*host], *host)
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
        hosts.retain(|host| self.lasting_lack(*host, part).is_none());
        self.kept.extend(hosts.iter().map(|host| self.machine_of[*host]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;
    const BUSY: Demand = Demand { cores: 1.0, memory_bytes: GIB, processes: 10, members: 1, branch_bytes: 0 };
    const ANY: Size = Size { wanted_bytes: 0, outgrown_bytes: 0, feared_bytes: 0, starved_bytes: 0 };

    fn offer(machine: u64, cores: usize) -> Offer {
        Offer {
            machine,
            cores,
            memory_bytes: 100 * GIB,
            available_bytes: 100 * GIB,
            descriptors: 20_000,
            available_processes: 30_000,
            group_processes: 8192,
            most_parts: usize::MAX,
            open: true,
            expected: true,
        }
    }

    fn wanting(gib: u64) -> Size {
        Size { wanted_bytes: gib * GIB, ..ANY }
    }

    fn fill(room: &mut Room, demand: Demand, spread: usize) -> Vec<Vec<usize>> {
        std::iter::from_fn(|| room.take(demand, (ANY, spread), |_| true).ok()).collect()
    }

    #[test]
    fn agents_on_one_machine_share_its_cores_evenly() {
        let placed = fill(&mut Room::new(vec![offer(7, 8); 4]), BUSY, 1).concat();
        assert_eq!(placed, [0, 1, 2, 3, 0, 1, 2, 3]);
    }

    #[test]
    fn idle_clusters_are_limited_by_memory_or_descriptors() {
        let idle = Demand { cores: 0.001, ..BUSY };
        assert_eq!(fill(&mut Room::new(vec![offer(0, 1)]), idle, 1).len(), 90);
        assert_eq!(fill(&mut Room::new(vec![Offer { descriptors: 140, ..offer(0, 1) }]), idle, 1).len(), 10);
    }

    #[test]
    fn processes_and_past_shortages_limit_a_host_too() {
        let fitting = |offer| fill(&mut Room::new(vec![offer]), BUSY, 1).len();
        assert_eq!(fitting(Offer { available_processes: 35, ..offer(0, 8) }), 3);
        assert_eq!([0, 2].map(|most_parts| fitting(Offer { most_parts, ..offer(0, 8) })), [0, 2]);
        assert!(!Room::new(vec![Offer { most_parts: 0, ..offer(0, 8) }]).take_on(&[0], BUSY, Urgency::Always));
    }

    #[test]
    fn closed_hosts_get_nothing() {
        let mut room = Room::new(vec![Offer { open: false, ..offer(0, 8) }, offer(1, 1)]);
        assert_eq!(room.take(BUSY, (ANY, 2), |_| true), Err(Refusal::TooFewHosts(2)));
        assert_eq!(room.take(BUSY, (ANY, 1), |_| true), Ok(vec![1]));
        assert_eq!(room.take(BUSY, (ANY, 1), |_| true), Err(Refusal::Full));
    }

    #[test]
    fn trunks_leave_room_for_one_branch() {
        let mut room = Room::new(vec![offer(0, 99)]);
        assert_eq!(fill(&mut room, Demand { memory_bytes: 20 * GIB, branch_bytes: 25 * GIB, ..BUSY }, 1).len(), 3);
        assert_eq!(fill(&mut room, BUSY, 1).len(), 5);
        let branch = Demand { memory_bytes: 25 * GIB, ..BUSY };
        assert_eq!([(); 2].map(|()| room.take_on(&[0], branch, Urgency::IfStuck)), [true, false]);
    }

    #[test]
    fn a_machine_that_is_full_of_paused_trunks_forks_one_branch_at_a_time() {
        let mut room = Room::new(vec![Offer { available_bytes: GIB, ..offer(0, 8) }]);
        room.charge(0, Demand::default());
        room.keep(BUSY, (ANY, 1), |_| true);
        assert_eq!([(); 2].map(|()| room.take_on(&[0], BUSY, Urgency::IfStuck)), [true, false]);
    }

    #[test]
    fn a_cluster_that_has_outgrown_a_host_waits_for_a_larger_one() {
        let mut room = Room::new(vec![Offer { memory_bytes: 20 * GIB, ..offer(0, 8) }, offer(1, 1)]);
        let size = Size { outgrown_bytes: 20 * GIB, ..ANY };
        assert_eq!([(); 2].map(|()| room.take(BUSY, (size, 1), |_| true)), [Ok(vec![1]), Err(Refusal::Full)]);
    }

    #[test]
    fn a_cluster_is_spread_only_if_it_does_not_fit() {
        let room = Room::new((0..4).map(|machine| offer(machine, 8)).collect());
        assert_eq!([80, 100, 900].map(|gib| room.hosts_needed(wanting(gib), 8)), [1, 2, 4]);
        assert_eq!(Room::new(vec![offer(0, 8); 4]).hosts_needed(wanting(900), 8), 1);
    }

    #[test]
    fn a_host_that_is_away_is_waited_for_only_by_a_cluster_that_has_outgrown_the_rest() {
        let mut room = Room::new(vec![offer(0, 8), Offer { open: false, ..offer(1, 8) }]);
        let outgrown = Size { outgrown_bytes: 100 * GIB, ..wanting(150) };
        assert_eq!([wanting(150), outgrown].map(|size| room.hosts_needed(size, 2)), [1, 2]);
        assert!(room.has_larger(outgrown, 2));
        assert_eq!(room.take(BUSY, (outgrown, 2), |_| true), Err(Refusal::TooFewHosts(2)));
    }

    #[test]
    fn an_empty_host_that_is_too_small_is_the_last_choice() {
        let small = Offer { memory_bytes: 10 * GIB, available_bytes: 10 * GIB, ..offer(0, 8) };
        let (large, capped) = (Demand { memory_bytes: 30 * GIB, ..BUSY }, Size { feared_bytes: 30 * GIB, ..ANY });
        let taken = |demand, size| {
            let mut room = Room::new(vec![small, offer(1, 1)]);
            [(); 2].map(|()| room.take(demand, (size, 1), |_| true))
        };
        assert_eq!(taken(large, ANY), [Ok(vec![1]), Err(Refusal::Full)]);
        assert_eq!(taken(BUSY, capped), [Ok(vec![1]), Ok(vec![0])]);
        assert_eq!(Room::new(vec![small]).take(large, (ANY, 1), |_| true), Ok(vec![0]));
    }

    #[test]
    fn room_comes_only_from_the_queues_own_clusters() {
        let beside = |callers_gib: u64| {
            let mut room = Room::new(vec![Offer { available_bytes: 20 * GIB, ..offer(0, 8) }]);
            (0..2).for_each(|_| room.charge(0, Demand::default()));
            room.note_lasting(0, Demand::default());
            room.note_passing(0, (80 - callers_gib) * GIB, 0);
            room.take(Demand { memory_bytes: 50 * GIB, ..BUSY }, (ANY, 1), |_| true)
        };
        assert_eq!([10, 70].map(beside), [Err(Refusal::Full), Err(Refusal::Lacks(Resource::Memory))]);
    }

    #[test]
    fn room_is_kept_only_on_hosts_that_could_serve() {
        let mut room = Room::new(vec![offer(0, 8), offer(1, 1)]);
        room.keep(BUSY, (ANY, 1), |host| host == 0);
        assert_eq!(fill(&mut room, BUSY, 1), [[1]]);
    }

    proptest::proptest! {
        #[test]
        fn no_machine_is_overfilled_and_hosts_are_distinct(
            cores in proptest::collection::vec(1..16usize, 4..20),
            busy in 0.05..1.0f64,
            spread in 1..=4usize,
        ) {
            let mut room = Room::new(cores.iter().zip(0..).map(|(cores, machine)| offer(machine, *cores)).collect());
            let placed = fill(&mut room, Demand { cores: busy, memory_bytes: 0, processes: 0, members: 4, ..BUSY }, spread);
            assert!(!placed.is_empty());
            assert!(placed.iter().all(|hosts| hosts.iter().collect::<HashSet<_>>().len() == spread));
            for (host, cores) in cores.iter().enumerate() {
                let parts = placed.iter().flatten().filter(|other| **other == host).count();
                assert!(parts as f64 * busy / spread as f64 <= *cores as f64 + SPARE_CORES + 1e-6);
            }
        }
    }
}
