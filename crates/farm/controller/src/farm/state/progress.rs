//! What a batch's clusters show of how long its episodes take. None of it is stored, and a new leader learns it again.

use super::cluster::{Cluster, Standing};
use lockstep_api::{ClusterId, Outcome, Record, link::PartState};
use lockstep_episode::{Episode, Heft};
use lockstep_placing::Paces;
use std::{collections::HashMap, ops::Range, time::Instant};

#[derive(Default)]
pub struct Progress {
    paces: Paces<String, Heft>,
    /// Each cluster's clock at the last look.
    clocks_ns: HashMap<ClusterId, u64>,
    looked: Option<Instant>,
    /// For each heft, the clock of the last cluster when it was first seen.
    starts_ns: HashMap<Heft, u64>,
    /// That of the last episode to pass.
    end_ns: Option<u64>,
}

/// Says how long a batch's episodes have left.
pub struct Pacing<'a> {
    progress: &'a Progress,
    end_ns: u64,
    /// An episode has passed, and none is far beyond where it did.
    pub knows_end: bool,
}

fn in_seconds(clock_ns: Range<u64>) -> Range<f64> {
    clock_ns.start as f64 / 1e9..clock_ns.end as f64 / 1e9
}

impl Progress {
    pub fn hear_end(&mut self, record: &Record) {
        if record.outcome == Some(Outcome::Pass) {
            self.end_ns = Some(record.clock_ns);
        }
    }

    /// Takes in where the clusters of one shard are now.
    pub fn look<'a>(&mut self, clusters: impl Iterator<Item = (ClusterId, &'a Cluster)>, now: Instant) {
        let seconds = self.looked.replace(now).map_or(0.0, |then| (now - then).as_secs_f64());
        self.paces.age(seconds);
        let before = std::mem::take(&mut self.clocks_ns);
        // A copy's clock reads zero at first.
        for (id, cluster) in clusters.filter(|(_, cluster)| cluster.parts[0].load.clock_ns > 0) {
            let (part, class) = (&cluster.parts[0], cluster.episode.heft());
            self.clocks_ns.insert(id, part.load.clock_ns);
            let Some(before_ns) = before.get(&id) else {
                self.starts_ns.insert(class, part.load.clock_ns);
                continue;
            };
            let has_core = part.standing == Standing::Held(PartState::Running) && cluster.moves.gate.is_none();
            let real = if has_core { seconds } else { 0.0 };
            self.paces.note(&part.host, class, real, in_seconds(*before_ns..part.load.clock_ns));
        }
    }

    pub fn pacing(&self) -> Pacing<'_> {
        let furthest_ns = self.clocks_ns.values().copied().max().unwrap_or(0);
        let usual_ns = self.end_ns.filter(|end_ns| furthest_ns < end_ns.saturating_add(end_ns / 4));
        // Limits are mostly generous, so with no other guide the furthest is taken to be halfway.
        let end_ns = usual_ns.unwrap_or(furthest_ns.saturating_mul(2));
        Pacing { progress: self, end_ns, knows_end: usual_ns.is_some() }
    }
}

impl Pacing<'_> {
    /// On a host of usual speed, for an episode at this clock. At zero it has yet to start.
    pub fn seconds_left(&self, episode: &Episode, clock_ns: u64) -> f64 {
        let (class, starts_ns) = (episode.heft(), &self.progress.starts_ns);
        let start_ns = || starts_ns.get(&class).or(starts_ns.values().min()).copied().unwrap_or(0);
        let from_ns = if clock_ns > 0 { clock_ns } else { start_ns() };
        self.progress.paces.seconds(class, in_seconds(from_ns..self.end_ns.min(episode.limit_ns)))
    }

    pub fn slowness(&self, host: &String) -> f64 {
        self.progress.paces.slowness(host)
    }
}
