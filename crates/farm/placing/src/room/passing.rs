//! When later work may use room that is kept for a cluster that waits.
//!
//! It may while clusters that came before the wait began are in the way, so that the room is of no use yet. Once those have
//! ended nothing more passes. So the wait is longer by one cluster's life at most.

use super::{Keeper, Room, Usage, host::Host};
use crate::{Demand, Resource, Size};
use std::time::Instant;

/// What a host's shards take: those that were there before this time and end by themselves, with clients', and the rest.
pub type Split<'a> = &'a dyn Fn(usize, Instant) -> [Usage; 2];

/// A wait during which others may pass.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Wait {
    pub since: Instant,
    pub spread: usize,
}

/// Why a cluster finds no room, though there are free cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// There is room, and it is kept for another.
    Kept,
    Lacks(Resource),
}

impl Hindrance {
    /// It names no other batch, which may be another team's.
    pub fn describe(self, episode: &str) -> String {
        match self {
            Self::Kept => "the free room is kept for an episode that needs more, and is ahead in the queue".to_owned(),
            Self::Lacks(resource) => format!("{episode} needs {} that running episodes hold", resource.name()),
        }
    }
}

impl Room {
    pub fn has_free_core(&self) -> bool {
        self.index.bounds().is_some_and(|all| all.has_cores(1.0))
    }

    /// Whether some work may yet pass those that room is kept for.
    pub fn may_be_passed(&self) -> bool {
        self.all_kept.iter().chain(self.kept.values()).any(|keeper| keeper.wait.is_some())
    }

    /// Whether a host would have no room for the keeper even if all that came during its wait had ended.
    fn is_in_the_way(&self, number: usize, part: Demand, since: Instant, split: Split) -> bool {
        let offer = self.host(number).offer;
        let mut host = Host { offer, own: Usage::default(), machine: Usage::default() };
        for &neighbour in &self.machines[&offer.machine] {
            let [earlier, later] = split(neighbour, since);
            let usage = earlier.once_ended(&later);
            host.machine.add(&usage);
            if neighbour == number {
                host.own = usage;
            }
        }
        !host.is_idle() && !host.is_roomy(part)
    }

    /// Lets later work have these hosts in this round, if they are kept for a cluster that could not use them yet.
    pub fn open_ways(&mut self, hosts: &[usize], split: Split) {
        for &host in hosts {
            let machine = self.host(host).offer.machine;
            let Some(keeper @ Keeper { part, wait: Some(Wait { since, spread }), .. }) = self.keeper(host) else {
                continue;
            };
            if self.passable.contains_key(&machine) {
                continue;
            }
            let is_clear = |host: &usize| {
                self.host(*host).offer.open
                    && self.keeper(*host) == Some(keeper)
                    && !self.is_in_the_way(*host, part, since, split)
            };
            // A spread cluster has no use for one host until it can have all.
            let is_passable = !self.machines[&machine].iter().any(is_clear)
                || spread > 1 && (0..self.hosts.len()).filter(is_clear).take(spread).count() < spread;
            self.passable.insert(machine, is_passable);
        }
    }

    /// The same for every host that may have room for such a shard.
    pub fn open_ways_for(&mut self, part: Demand, split: Split) {
        if self.may_be_passed() {
            self.open_ways(&Vec::from_iter(self.index.find(|hosts| hosts.may_take(part))), split);
        }
    }

    /// For a cluster that has found the farm [full](crate::Refusal::Full). There is none if it only waits for a core.
    pub fn hindrance(&self, demand: Demand, (size, spread): (Size, usize)) -> Option<Hindrance> {
        let part = demand.share(spread);
        let roomy = self.index.find(|hosts| hosts.may_take(part));
        let roomy = Vec::from_iter(roomy.filter(|host| self.has_room_for(*host, demand, (size, spread))).take(spread));
        if roomy.len() == spread {
            return roomy.iter().any(|host| self.is_kept(*host)).then_some(Hindrance::Kept);
        }
        let unfilled = self.index.find(|hosts| hosts.has_cores(1.0)).find(|host| !roomy.contains(host))?;
        self.host(unfilled).present_lack(part).map(Hindrance::Lacks)
    }
}
