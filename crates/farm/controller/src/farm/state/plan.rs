//! The room that the farm's clusters leave, with hosts by their names.

use super::table::Groups;
use indexmap::IndexSet;
use lockstep_api::{ClusterId, Team};
use lockstep_episode::Episode;
use lockstep_placing::{Demand, Hindrance, Refusal, Room, Size, Urgency, Usage};
use std::time::Instant;

/// The hosts that a cluster may have, if not all.
pub type Allowed<'a> = Option<&'a dyn Fn(&str) -> bool>;

/// What is learnt of a kind bears on every host. It reaches this many in each round, and any other with its next report.
const CAUGHT_UP_AT_ONCE: usize = 4;

/// The hosts that have not been counted since something was learnt of a kind.
#[derive(Default)]
pub struct Backlog {
    revision: u64,
    pub hosts: usize,
    last: usize,
}

impl Backlog {
    pub fn take(&mut self, revision: u64, all_hosts: usize) -> impl Iterator<Item = usize> {
        let is_news = std::mem::replace(&mut self.revision, revision) != revision;
        let behind = if is_news { all_hosts } else { self.hosts.min(all_hosts) };
        self.hosts = behind.saturating_sub(CAUGHT_UP_AT_ONCE);
        (self.hosts..behind).map(move |_| {
            self.last = (self.last + 1) % all_hosts;
            self.last
        })
    }
}

/// A shard as it was last counted.
pub struct Counted {
    pub cluster: ClusterId,
    pub is_trunk: bool,
    /// Unless it is a client's.
    pub placed: Option<Instant>,
    pub usage: Usage,
}

/// As [`Room::open_ways`] wants it. A base run is not among the earlier shards, since work that passes could keep it there.
fn split(parts: &[Counted], since: Instant) -> [Usage; 2] {
    let is_earlier = |part: &Counted| part.placed.is_none_or(|placed| placed < since && !part.is_trunk);
    [true, false].map(|wanted| parts.iter().filter(|part| is_earlier(part) == wanted).map(|part| &part.usage).sum())
}

#[derive(Default)]
pub struct Plan {
    pub room: Room,
    /// The room's hosts, in order.
    pub names: IndexSet<String, ahash::RandomState>,
    /// Those of each host, in the order of their clusters' ids.
    pub parts: Vec<Vec<Counted>>,
    /// The clusters that each batch has at work.
    pub running: Groups,
    /// The same clusters, by their teams.
    pub running_by_team: Groups,
    pub backlog: Backlog,
    /// The first moving shard that has found no room.
    pub unplaced_part: Option<MovingPart>,
    /// The hosts whose room the last round kept for a client's cluster that must move.
    pub kept_for_caller: Vec<usize>,
}

pub struct MovingPart {
    pub demand: Demand,
    /// The hosts that it cannot go to.
    pub excluded: Vec<String>,
    pub is_callers: bool,
}

impl Plan {
    pub fn index(&self, host: &str) -> Option<usize> {
        self.names.get_index_of(host)
    }

    /// Says whether that is a change.
    pub fn set_running(&mut self, batch: &str, id: ClusterId, is_running: bool) -> bool {
        self.running.set(batch, id, is_running)
            && self.running_by_team.set(Team::of_batch(batch).as_str(), id, is_running)
    }

    fn names_of(&self, hosts: Vec<usize>) -> Vec<String> {
        hosts.into_iter().map(|host| self.names[host].clone()).collect()
    }

    /// Whether a base run and a branch of it would fit among kin that have this many processes.
    pub fn has_room_among(&self, processes: u64, host: &str, demand: Demand) -> bool {
        self.index(host).is_some_and(|host| self.room.fits_in_group(host, processes + 2 * demand.processes))
    }

    /// Takes room beside kin that have this many processes, if all of their hosts have it.
    pub fn take_beside(&mut self, processes: u64, hosts: &[String], demand: Demand, urgency: Urgency) -> bool {
        let processes = if urgency == Urgency::IfStuck { processes + demand.processes } else { 0 };
        let Some(hosts) = self.group_hosts(processes, hosts) else { return false };
        self.room.open_ways(&hosts, &|host, since| split(&self.parts[host], since));
        self.room.take_on(&hosts, demand, urgency)
    }

    /// Lets a cluster have the room that is kept for one that cannot use it yet.
    pub fn open_ways(&mut self, episode: &Episode, demand: Demand, size: Size) {
        let part = demand.share(self.spread(episode, size));
        self.room.open_ways_for(part, &|host, since| split(&self.parts[host], since));
    }

    pub fn hindrance(&self, episode: &Episode, demand: Demand, size: Size) -> Option<Hindrance> {
        self.room.hindrance(demand, (size, self.spread(episode, size)))
    }

    /// Keeps what comes next of that room, and says whether it did.
    pub fn keep_beside(&mut self, processes: u64, hosts: &[String], demand: Demand) -> bool {
        self.group_hosts(processes + demand.processes, hosts).is_some_and(|hosts| self.room.keep_on(&hosts, demand))
    }

    /// These hosts' numbers, if a cluster and its copies may have so many processes on them.
    fn group_hosts(&self, processes: u64, hosts: &[String]) -> Option<Vec<usize>> {
        let fits = |host: &usize| self.room.fits_in_group(*host, processes / hosts.len() as u64);
        hosts.iter().map(|host| self.index(host).filter(fits)).collect()
    }

    /// How many copies of a cluster its hosts have the descriptors for, and the host that has the fewest.
    pub fn most_copies<'a>(&self, hosts: &'a [String], copy: Demand) -> (u64, &'a str) {
        let most = |host: &'a String| Some((self.room.most_parts(self.index(host)?, copy.share(hosts.len())), &**host));
        hosts.iter().filter_map(most).min().unwrap_or((u64::MAX, ""))
    }

    pub fn overbook_for(&mut self, host: &str, clusters: usize) {
        self.index(host).inspect(|host| self.room.overbook_for(*host, clusters));
    }

    pub fn left_bytes(&self, host: &str) -> Option<u64> {
        Some(self.room.left_bytes(self.index(host)?))
    }

    pub fn unpromised_bytes(&self, host: &str) -> u64 {
        self.index(host).map_or(0, |host| self.room.unpromised_bytes(host))
    }

    pub fn would_starve(&self, host: &str, starved_bytes: u64) -> bool {
        self.index(host).is_some_and(|host| self.room.would_starve(host, starved_bytes))
    }

    pub fn spread(&self, episode: &Episode, size: Size) -> usize {
        episode.spread.map_or_else(|| self.room.hosts_needed(size, episode.members.len()), usize::from)
    }

    /// Whether a cluster's next attempt can have more memory than it has outgrown.
    pub fn has_more_for(&self, episode: &Episode, size: Size) -> bool {
        self.room.has_larger(size, self.spread(episode, size))
    }

    /// Whether a host has room just now for a shard of a cluster, and is not too small for it.
    pub fn takes(&self, host: &str, episode: &Episode, demand: Demand, size: Size) -> bool {
        let shape = (size, self.spread(episode, size));
        self.index(host)
            .is_some_and(|host| self.room.takes(host, demand, shape) && self.room.suits(host, demand, shape))
    }

    /// Chooses hosts. `size` decides whether a cluster that did not ask to be spread must be.
    pub fn place(&mut self, episode: &Episode, demand: Demand, size: Size) -> Result<Vec<String>, Refusal> {
        self.room.take(demand, (size, self.spread(episode, size)), None).map(|hosts| self.names_of(hosts))
    }

    /// The same among some hosts, for a cluster that will not wait for them.
    pub fn try_place(
        &mut self,
        episode: &Episode,
        demand: Demand,
        size: Size,
        allowed: impl Fn(&str) -> bool,
    ) -> Option<Vec<String>> {
        self.open_ways(episode, demand, size);
        let shape = (size, self.spread(episode, size));
        self.room.try_take(demand, shape, Some(&|host| allowed(&self.names[host]))).map(|hosts| self.names_of(hosts))
    }

    /// The same for a cluster that is to have one host.
    pub fn try_place_alone(&mut self, demand: Demand, size: Size, allowed: impl Fn(&str) -> bool) -> Option<String> {
        let hosts = self.room.try_take(demand, (size, 1), Some(&|host| allowed(&self.names[host])))?;
        self.names_of(hosts).pop()
    }

    /// Chooses a host for a shard that is moving. It cannot wait for a core, so if none is free, one is drawn by lot.
    /// Those that are `shunned` come after all others, in that order.
    pub fn place_part(&mut self, part: MovingPart, shunned: &[String]) -> Option<String> {
        let MovingPart { demand, ref excluded, .. } = part;
        let size = Size { seen_bytes: demand.memory_bytes, ..Size::default() };
        let wishes = [(demand, size), (Demand { cores: 0.0, ..demand }, Size { shuffle: rand::random(), ..size })];
        let hosts = (0..=shunned.len()).find_map(|pardoned| {
            let allowed = |host: usize| excluded.iter().chain(&shunned[pardoned..]).all(|it| *it != self.names[host]);
            wishes.into_iter().find_map(|(demand, size)| self.room.try_take(demand, (size, 1), Some(&allowed)))
        });
        if hosts.is_none() {
            self.unplaced_part.get_or_insert(MovingPart { demand: wishes[1].0, ..part });
        }
        self.names_of(hosts?).pop()
    }

    /// Comes first in a round, or a long queue would take all the room that a moving shard waits for.
    pub fn keep_room_for_move(&mut self) {
        self.kept_for_caller.clear();
        let Some(MovingPart { demand, excluded, is_callers }) = &self.unplaced_part else { return };
        let size = Size { seen_bytes: demand.memory_bytes, ..Size::default() };
        let allowed = |host: usize| !excluded.contains(&self.names[host]);
        self.room.keep(*demand, (size, 1), Some(&allowed));
        if *is_callers {
            self.kept_for_caller
                .extend((0..self.names.len()).filter(|host| allowed(*host) && self.room.is_crowded(*host)));
        }
    }

    /// If the farm is full, later clusters of this round leave the room that this one has waited for `since` then.
    pub fn place_or_keep(
        &mut self,
        since: Instant,
        episode: &Episode,
        demand: Demand,
        size: Size,
        allowed: Allowed,
    ) -> Result<Vec<String>, Refusal> {
        let shape = (size, self.spread(episode, size));
        let by_number = allowed.map(|allowed| |host: usize| allowed(&self.names[host]));
        let allowed = by_number.as_ref().map(|allowed| allowed as _);
        let taken = self.room.take(demand, shape, allowed);
        if taken == Err(Refusal::Full) {
            self.room.keep_since(Some(since), demand, shape, allowed);
        }
        taken.map(|hosts| self.names_of(hosts))
    }
}
