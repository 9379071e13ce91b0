//! What one host offers, what its shards use, and whether that leaves room for another.

use crate::{Demand, Resource, Size};

/// How far past its cores a machine may be filled, so that measuring noise does not leave a core empty.
pub const SPARE_CORES: f64 = 0.3;
/// The share of a machine's memory that is never promised.
const RESERVED_MEMORY: f64 = 0.1;
/// A host counts for no more shards in transit than this, so a few whose files or results are stuck hold up no other.
const MOST_IN_TRANSIT: usize = 16;

/// An agent, and the machine that it may share with others.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Offer {
    pub machine: u64,
    pub cores: usize,
    pub memory_bytes: u64,
    pub available_bytes: u64,
    /// How many descriptors it can spare for shards.
    pub descriptors: u64,
    pub available_processes: u64,
    /// The most processes that a shard and all its copies may have together.
    pub group_processes: u64,
    /// How many shards it is trusted with, after a shortage. At zero it takes no work from the queue, even if it is empty.
    pub most_parts: usize,
    /// It may be given new work.
    pub open: bool,
    /// It is open, or may soon be again.
    pub expected: bool,
    /// It is to fall empty when the others have room, so that it can leave.
    pub ephemeral: bool,
}

impl Offer {
    /// The most that it would promise if it were empty.
    pub(super) fn usable_bytes(&self) -> u64 {
        (self.memory_bytes as f64 * (1.0 - RESERVED_MEMORY)) as u64
    }

    pub(super) fn could_hold(&self, part: Demand) -> bool {
        part.memory_bytes <= self.usable_bytes()
            && part.descriptors() <= self.descriptors
            && part.claimed_cores <= self.cores.max(1)
    }
}

/// What some shards take.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tally {
    pub used: Demand,
    pub parts: usize,
    pub descriptors: u64,
    /// What the hosts' own figures show as taken, and is not counted here.
    pub given_back: Demand,
}

impl Tally {
    fn of(part: Demand) -> Self {
        Self { used: part, parts: 1, descriptors: part.descriptors(), ..Self::default() }
    }

    fn add(&mut self, other: Self) {
        for (own, other) in [(&mut self.used, other.used), (&mut self.given_back, other.given_back)] {
            own.cores += other.cores;
            own.memory_bytes += other.memory_bytes;
            own.processes += other.processes;
            own.branch_bytes = own.branch_bytes.max(other.branch_bytes);
        }
        self.parts += other.parts;
        self.descriptors += other.descriptors;
    }
}

/// What the shards on a host take, or those on a machine.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    pub(super) now: Tally,
    /// What will be left when the queue's clusters have ended.
    pub(super) lasting: Tally,
    pub(super) in_transit: usize,
}

impl Usage {
    /// Counts a shard. Its memory and processes are only those which the host's own figures do not show yet.
    pub fn charge(&mut self, part: Demand) {
        self.now.add(Tally::of(part));
    }

    /// Notes that a shard which was charged may never end, as one of a client's cluster.
    pub fn note_lasting(&mut self, part: Demand) {
        self.lasting.add(Tally::of(part));
    }

    /// Notes that one will end, and what the host's own figures show of it.
    pub fn note_passing(&mut self, memory_bytes: u64, processes: u64) {
        self.lasting.given_back.memory_bytes += memory_bytes;
        self.lasting.given_back.processes += processes;
    }

    /// Notes that one is starting or handing in its results, which is work for the leader.
    pub fn note_in_transit(&mut self) {
        self.in_transit = MOST_IN_TRANSIT.min(self.in_transit + 1);
    }

    /// The same shards, on a host whose figures still show these others that have ended.
    pub(super) fn once_ended(mut self, others: &Self) -> Self {
        self.now.given_back = others.lasting.given_back;
        self
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.now.add(other.now);
        self.lasting.add(other.lasting);
    }
}

/// Of one host's shards.
impl<'a> std::iter::Sum<&'a Self> for Usage {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        for part in parts {
            sum.add(part);
            sum.in_transit = MOST_IN_TRANSIT.min(sum.in_transit + part.in_transit);
        }
        sum
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    pub offer: Offer,
    /// Its own shards, and those that it has been given in this round.
    pub own: Usage,
    /// The same for all hosts of its machine.
    pub machine: Usage,
}

impl Host {
    pub fn is_larger(&self, (size, spread): (Size, usize)) -> bool {
        self.offer.expected && self.offer.usable_bytes() > size.outgrown_bytes / spread as u64
    }

    /// What other programs and clients' clusters leave of its memory.
    pub fn left_bytes(&self) -> u64 {
        self.offer.available_bytes + self.machine.lasting.given_back.memory_bytes
    }

    /// Whether its machine has nothing from the queue.
    pub fn is_idle(&self) -> bool {
        self.machine.now.parts == self.machine.lasting.parts
    }

    pub fn has_free_core(&self) -> bool {
        self.machine.now.used.cores + 1.0 <= self.offer.cores as f64 + SPARE_CORES
    }

    pub fn is_trusted_with_more(&self) -> bool {
        self.own.now.parts < self.offer.most_parts
    }

    pub fn is_resting(&self, part: Demand) -> bool {
        part.cores > 0.0 && self.offer.most_parts == 0
    }

    /// What it has too little of for one more shard, if anything.
    fn lack(&self, tally: fn(&Usage) -> &Tally, part: Demand, is_branch: bool) -> Option<Resource> {
        let (offer, Tally { used, given_back, .. }) = (&self.offer, tally(&self.machine));
        let for_a_branch = if is_branch { 0 } else { used.branch_bytes.max(part.branch_bytes) };
        let reserved = offer.memory_bytes - offer.usable_bytes() + for_a_branch;
        let works = part.cores > 0.0;
        if used.memory_bytes + part.memory_bytes + reserved > offer.available_bytes + given_back.memory_bytes {
            Some(Resource::Memory)
        } else if tally(&self.own).descriptors + part.descriptors() > offer.descriptors {
            Some(Resource::Descriptors)
        } else if works
            && used.processes + part.processes > offer.available_processes.saturating_add(given_back.processes)
        {
            Some(Resource::Processes)
        } else {
            (works && used.cores + part.cores.min(offer.cores.max(1) as f64) > offer.cores as f64 + SPARE_CORES)
                .then_some(Resource::Cores)
        }
    }

    pub fn has_room(&self, part: Demand, is_branch: bool) -> bool {
        (part.cores == 0.0 || self.is_trusted_with_more()) && self.lack(|usage| &usage.now, part, is_branch).is_none()
    }

    /// Whether it would have no room even with cores to spare.
    pub fn is_crowded(&self, part: Demand, is_branch: bool) -> bool {
        let lack = self.lack(|usage| &usage.now, part, is_branch);
        !self.is_trusted_with_more() || lack.is_some_and(|lack| lack != Resource::Cores)
    }

    pub fn present_lack(&self, part: Demand) -> Option<Resource> {
        self.lack(|usage| &usage.now, part, false)
    }

    /// An empty machine has room for a shard of any size.
    pub fn is_roomy(&self, part: Demand) -> bool {
        self.machine.now.parts == 0 || self.has_room(part, false)
    }

    /// What it would still lack for a shard when the queue's clusters have ended.
    pub fn lasting_lack(&self, part: Demand) -> Option<Resource> {
        self.lack(|usage| &usage.lasting, part, false).filter(|_| self.machine.lasting.parts > 0)
    }
}
