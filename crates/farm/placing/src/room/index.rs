//! Finds open hosts in the order of their load, without looking at those that cannot serve.
//!
//! It is a segment tree. Each node has bounds on all the hosts below it, so a search skips whole nodes.

use super::host::{Host, SPARE_CORES};
use crate::{Demand, count_step};
use std::{cmp::Reverse, collections::BinaryHeap};

/// Rounding must not hide a host that has just enough.
const ROUNDING_CORES: f64 = 1e-6;

/// The share of its machine's cores that is in use, its open descriptors, and its number.
pub type Load = (u64, u64, usize);

const FULL: u64 = 1000;

/// An ephemeral host counts as just full while it has a free core. So such hosts come after the others, and fill one by
/// one. Only clients' clusters, which need no core to be placed, spread over them.
pub fn load(number: usize, host: &Host) -> Load {
    let share = (host.machine.now.used.cores / host.offer.cores as f64 * FULL as f64) as u64;
    match host.offer.ephemeral {
        true if host.has_free_core() => (FULL, host.own.lasting.descriptors, number),
        true => (share.max(FULL + 1), host.own.now.descriptors, number),
        false => (share, host.own.now.descriptors, number),
    }
}

/// What holds for some open hosts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bounds {
    least_load: Load,
    /// The most that any has free, in the order of [`needs`].
    free: [f64; 4],
    pub most_usable_bytes: u64,
    pub least_usable_bytes: u64,
    pub least_left_bytes: u64,
    pub least_descriptors: u64,
    /// Some have clients' clusters on their machine.
    pub has_lasting: bool,
}

/// A shard that does no work is not held back for processes.
fn needs(part: Demand) -> [f64; 4] {
    let processes = if part.cores > 0.0 { part.processes } else { 0 };
    [part.cores, part.memory_bytes as f64, part.descriptors() as f64, processes as f64]
}

impl Bounds {
    fn of(number: usize, host: &Host) -> Self {
        let (offer, used) = (&host.offer, host.machine.now.used);
        let cores = (offer.cores as f64 + SPARE_CORES + ROUNDING_CORES - used.cores).max(0.0);
        let reserved_bytes = offer.memory_bytes - offer.usable_bytes() + used.branch_bytes;
        let free = [
            if host.is_trusted_with_more() { cores } else { 0.0 },
            offer.available_bytes.saturating_sub(used.memory_bytes + reserved_bytes) as f64,
            offer.descriptors.saturating_sub(host.own.now.descriptors) as f64,
            offer.available_processes.saturating_sub(used.processes) as f64,
        ];
        Self {
            least_load: load(number, host),
            free: if host.is_idle() { [f64::INFINITY; 4] } else { free },
            most_usable_bytes: offer.usable_bytes(),
            least_usable_bytes: if offer.expected { offer.usable_bytes() } else { 0 },
            least_left_bytes: host.left_bytes(),
            least_descriptors: offer.descriptors,
            has_lasting: host.machine.lasting.parts > 0,
        }
    }

    fn merge(self, other: Self) -> Self {
        Self {
            least_load: self.least_load.min(other.least_load),
            free: std::array::from_fn(|nth| self.free[nth].max(other.free[nth])),
            most_usable_bytes: self.most_usable_bytes.max(other.most_usable_bytes),
            least_usable_bytes: self.least_usable_bytes.min(other.least_usable_bytes),
            least_left_bytes: self.least_left_bytes.min(other.least_left_bytes),
            least_descriptors: self.least_descriptors.min(other.least_descriptors),
            has_lasting: self.has_lasting || other.has_lasting,
        }
    }

    pub fn has_cores(&self, cores: f64) -> bool {
        cores <= self.free[0]
    }

    /// If not, none of them has room for it.
    pub fn may_take(&self, part: Demand) -> bool {
        needs(part).into_iter().zip(self.free).all(|(needed, free)| needed <= free)
    }
}

/// Node 1 is the root, and `n` has the children `2n` and `2n + 1`. The second half are the hosts.
#[derive(Debug, Default, PartialEq)]
pub struct Index(Vec<Option<Bounds>>);

impl Index {
    pub fn new(hosts: usize) -> Self {
        Self(vec![None; 2 * hosts])
    }

    pub fn set(&mut self, number: usize, host: &Host) {
        let (mut node, mut bounds) = (self.0.len() / 2 + number, host.offer.open.then(|| Bounds::of(number, host)));
        while node > 0 && self.0[node] != bounds {
            count_step();
            self.0[node] = bounds;
            bounds = bounds.into_iter().chain(self.0[node ^ 1]).reduce(Bounds::merge);
            node /= 2;
        }
    }

    /// Of all open hosts.
    pub fn bounds(&self) -> Option<&Bounds> {
        self.0.get(1)?.as_ref()
    }

    /// The hosts whose bounds pass a test, the least loaded first. What a host passes, any group with it must pass.
    pub fn find(&self, test: impl Fn(&Bounds) -> bool) -> impl Iterator<Item = usize> {
        let entry = move |node: usize| {
            count_step();
            self.0.get(node)?.as_ref().filter(|bounds| test(bounds)).map(|bounds| Reverse((bounds.least_load, node)))
        };
        let mut nodes = BinaryHeap::from_iter(entry(1));
        std::iter::from_fn(move || {
            loop {
                let Reverse((_, node)) = nodes.pop()?;
                if let Some(host) = node.checked_sub(self.0.len() / 2) {
                    return Some(host);
                }
                nodes.extend([2 * node, 2 * node + 1].into_iter().filter_map(&entry));
            }
        })
    }
}
