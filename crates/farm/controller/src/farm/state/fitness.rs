//! Which hosts can run an episode, as far as they have said. One that cannot may lack a program, or a recording's CPU.

use lockstep_api::link::encode;
use lockstep_episode::{Episode, Member};
use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

/// While an episode waits for a host that is away, the others are asked again this often.
const ASK_AGAIN: Duration = Duration::from_secs(60);

/// Of the hosts that have started an episode, it remembers only so many. Each is a write to the store.
const MOST_PROVEN: usize = 8;

/// What hosts have said of a batch's episodes. Those that need the same programs share that.
#[derive(Default)]
pub struct Fitnesses {
    /// For each submitted episode, the first that has the same needs.
    firsts: Vec<u32>,
    by_first: HashMap<u32, Fitness>,
}

impl Fitnesses {
    pub fn new(episodes: &[Episode]) -> Self {
        let mut seen = HashMap::new();
        let first = |(episode, file): (&Episode, u32)| {
            // Whether a recording can be followed depends on all of the episode.
            let needs = (
                Vec::from_iter(episode.members.iter().map(Member::needs)),
                episode.follow.as_ref().map(|_| file),
                episode.spread,
            );
            *seen.entry(blake3::hash(&encode(&needs))).or_insert(file)
        };
        Self { firsts: episodes.iter().zip(0..).map(first).collect(), by_first: HashMap::new() }
    }

    fn first(&self, file: u32) -> u32 {
        self.firsts.get(file as usize).copied().unwrap_or(file)
    }

    pub fn get(&self, file: u32) -> Option<&Fitness> {
        self.by_first.get(&self.first(file))
    }

    pub fn has_proven(&self, host: &str) -> bool {
        self.by_first.values().any(|fitness| fitness.is_proven(host))
    }

    pub fn of(&mut self, file: u32) -> &mut Fitness {
        self.by_first.entry(self.first(file)).or_default()
    }
}

/// Which shard of a cluster, and of how many. A host checks only its own shard's members.
type Share = (usize, usize);

#[derive(Default)]
pub struct Fitness {
    refused: HashMap<String, HashSet<Share>>,
    last_refusal: Option<Instant>,
    /// The hosts that have started it.
    proven: HashSet<String>,
}

impl Fitness {
    /// Takes in that one of a cluster's hosts has refused its shard.
    pub fn note_refusal(&mut self, hosts: &[String], host: &str) {
        let Some(part) = hosts.iter().position(|own| own == host) else { return };
        self.refused.entry(host.to_owned()).or_default().insert((part, hosts.len()));
        self.last_refusal = Some(Instant::now());
    }

    /// Gives those of these hosts that count as proven from now on.
    pub fn note_start<'a>(&mut self, hosts: &'a [String]) -> Vec<&'a String> {
        for (part, host) in hosts.iter().enumerate() {
            let Some(shares) = self.refused.get_mut(host) else { continue };
            shares.retain(|(refused, parts)| *parts == hosts.len() && *refused != part);
            if shares.is_empty() {
                self.refused.remove(host);
            }
        }
        hosts
            .iter()
            .filter(|host| self.proven.len() < MOST_PROVEN.max(hosts.len()) && self.proven.insert((*host).clone()))
            .collect()
    }

    /// Gives each shard one of these hosts that has not refused it, if there is a way.
    pub fn arrange(&self, hosts: &[&String], parts: usize) -> Option<Vec<String>> {
        let may =
            |host: usize, part: usize| !self.refused.get(hosts[host]).is_some_and(|own| own.contains(&(part, parts)));
        let mut part_on = vec![None; hosts.len()];
        (0..parts).all(|part| seat(part, &may, &mut part_on, &mut vec![false; hosts.len()])).then_some(())?;
        (0..parts).map(|part| Some(hosts[part_on.iter().position(|own| *own == Some(part))?].clone())).collect()
    }

    pub fn forget_old_refusals(&mut self) {
        if self.last_refusal.is_some_and(|at| at.elapsed() >= ASK_AGAIN) {
            self.refused.clear();
        }
    }

    pub fn has_refusals(&self) -> bool {
        !self.refused.is_empty()
    }

    pub fn has_refused(&self, host: &str) -> bool {
        self.refused.contains_key(host)
    }

    pub fn is_proven(&self, host: &str) -> bool {
        self.proven.contains(host)
    }
}

/// Finds a host for a shard, and moves other shards on if need be.
fn seat(part: usize, may: &dyn Fn(usize, usize) -> bool, part_on: &mut [Option<usize>], tried: &mut [bool]) -> bool {
    for host in 0..part_on.len() {
        if !tried[host] && may(host, part) {
            tried[host] = true;
            if part_on[host].is_none_or(|other| seat(other, may, part_on, tried)) {
                part_on[host] = Some(part);
                return true;
            }
        }
    }
    false
}
