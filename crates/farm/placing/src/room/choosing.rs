//! Choosing a cluster's hosts, or saying why there are none.

use super::{Keeper, Room, index, passing::Wait};
use crate::{Demand, Refusal, Size};
use std::time::Instant;

/// The hosts that a cluster may have, if not all. Keeping room for such a one takes a look at every host.
pub type Allowed<'a> = Option<&'a dyn Fn(usize) -> bool>;

/// The hosts that a cluster is to wait for. One that is too small is among them only if too few are not.
struct Suitable<'a> {
    room: &'a Room,
    allowed: Allowed<'a>,
    part: Demand,
    shape: (Size, usize),
    must_be_larger: bool,
    must_hold: bool,
}

impl<'a> Suitable<'a> {
    fn new(room: &'a Room, demand: Demand, (size, spread): (Size, usize), allowed: Allowed<'a>) -> Self {
        let part = demand.share(spread);
        let mut suitable = Self { room, allowed, part, shape: (size, spread), must_be_larger: false, must_hold: false };
        let all = || (0..room.hosts.len()).filter(|host| allowed.is_none_or(|allowed| allowed(*host)));
        suitable.must_be_larger = has(spread, all().filter(|host| room.host(*host).is_larger((size, spread))));
        suitable.must_hold = part.memory_bytes <= room.most_usable_bytes()
            && has(spread, suitable.open().filter(|host| room.host(*host).offer.could_hold(part)));
        suitable
    }

    fn is_open(&self, number: usize) -> bool {
        let host = self.room.host(number);
        host.offer.open
            && (!self.must_be_larger || host.is_larger(self.shape))
            && (!self.must_hold || host.offer.could_hold(self.part))
            && self.allowed.is_none_or(|allowed| allowed(number))
    }

    fn open(&self) -> impl Iterator<Item = usize> {
        (0..self.room.hosts.len()).filter(|host| self.is_open(*host))
    }

    fn is_fed(&self, host: usize) -> bool {
        !self.room.would_starve(host, self.shape.0.starved_bytes)
    }

    fn fed(&self) -> impl Iterator<Item = usize> {
        self.open().filter(|host| self.is_fed(*host))
    }

    /// Whether a host will have room for this much once the queue's clusters have ended.
    fn will_serve(&self, host: usize, least: Demand) -> bool {
        self.is_open(host) && self.is_fed(host) && self.room.host(host).lasting_lack(least).is_none()
    }

    /// If not, every one of these hosts that is allowed will serve.
    fn is_doubtful(&self, hosts: &index::Bounds) -> bool {
        let ((size, spread), part) = (self.shape, self.part);
        let may_not_hold = hosts.least_usable_bytes < part.memory_bytes
            || hosts.least_descriptors < part.descriptors()
            || part.claimed_cores > 1;
        hosts.has_lasting
            || hosts.least_left_bytes < size.starved_bytes
            || self.must_be_larger && hosts.least_usable_bytes <= size.outgrown_bytes / spread as u64
            || self.must_hold && may_not_hold
    }
}

fn has(count: usize, hosts: impl Iterator<Item = usize>) -> bool {
    hosts.take(count).count() == count
}

impl Room {
    fn most_usable_bytes(&self) -> u64 {
        self.index.bounds().map_or(0, |all| all.most_usable_bytes)
    }

    /// Takes room on the `spread` least loaded hosts that have it, if there are so many.
    pub fn try_take(&mut self, demand: Demand, (size, spread): (Size, usize), allowed: Allowed) -> Option<Vec<usize>> {
        let (part, shape, most_bytes) = (demand.share(spread), (size, spread), self.most_usable_bytes());
        let feared_bytes = size.feared_bytes / spread as u64;
        let may_be_outgrown = |host: usize| self.host(host).offer.usable_bytes() < feared_bytes;
        // No host that is more loaded comes before such a one.
        let is_ideal = |number: usize| {
            let host = self.host(number);
            size.shuffle == 0
                && host.is_roomy(part)
                && host.is_larger(shape)
                && (host.offer.could_hold(part) || most_bytes < part.memory_bytes)
                && (!may_be_outgrown(number) || most_bytes < feared_bytes)
        };
        let (mut hosts, mut ideal) = (Vec::new(), 0);
        for host in self.index.find(|hosts| hosts.may_take(part)) {
            if self.takes(host, demand, shape) && allowed.is_none_or(|allowed| allowed(host)) {
                hosts.push(host);
                ideal += usize::from(is_ideal(host));
                if ideal == spread {
                    break;
                }
            }
        }
        if !hosts.iter().all(|host| self.suits(*host, demand, shape)) {
            let suitable = Suitable::new(self, demand, shape, allowed);
            hosts.retain(|host| suitable.is_open(*host));
        }
        // The order of loads remains among equals.
        hosts.sort_by_cached_key(|host| (!self.host(*host).is_roomy(part), may_be_outgrown(*host), size.lot(host)));
        let hosts = hosts.get(..spread)?.to_vec();
        self.charge(&hosts, part);
        Some(hosts)
    }

    /// The same, or says why not.
    pub fn take(&mut self, demand: Demand, shape: (Size, usize), allowed: Allowed) -> Result<Vec<usize>, Refusal> {
        self.try_take(demand, shape, allowed).ok_or_else(|| self.refusal(demand, shape, allowed))
    }

    fn refusal(&self, demand: Demand, (size, spread): (Size, usize), allowed: Allowed) -> Refusal {
        let (suitable, least) =
            (Suitable::new(self, demand, (size, spread), allowed), demand.least_share(size, spread));
        let lack = |host: usize| self.host(host).lasting_lack(least);
        if !has(spread, suitable.open()) {
            Refusal::TooFewHosts(spread)
        } else if !has(spread, suitable.fed()) {
            Refusal::Starved
        } else if has(spread, suitable.fed().filter(|host| lack(*host).is_none())) {
            Refusal::Full
        } else {
            suitable.fed().find_map(lack).map_or(Refusal::Full, Refusal::Lacks)
        }
    }

    /// Keeps the room that comes next for a cluster that found the farm full, or a wide one would never get its turn.
    pub fn keep(&mut self, demand: Demand, shape: (Size, usize), allowed: Allowed) {
        self.keep_since(None, demand, shape, allowed);
    }

    /// The same. If it says since when it has waited, later work [may pass it](Self::open_ways) on cores that are free.
    pub fn keep_since(
        &mut self,
        since: Option<Instant>,
        demand: Demand,
        (size, spread): (Size, usize),
        allowed: Allowed,
    ) {
        if self.is_all_kept() {
            return;
        }
        let wait = since.filter(|_| self.has_free_core()).map(|since| Wait { since, spread });
        let (suitable, least) =
            (Suitable::new(self, demand, (size, spread), allowed), demand.least_share(size, spread));
        let will_serve = |host: usize| suitable.will_serve(host, least);
        let keeper = Keeper { part: demand.share(spread), is_branch: false, wait };
        if allowed.is_none() && self.index.find(|hosts| suitable.is_doubtful(hosts)).all(will_serve) {
            self.all_kept.get_or_insert(keeper);
            return;
        }
        self.keep_hosts(&Vec::from_iter((0..self.hosts.len()).filter(|host| will_serve(*host))), keeper);
    }
}
