//! What the next round is to look at: whatever has changed, and a few other batches in rotation.
//!
//! The rotation is for a batch that waits for the time to pass, or for something that is not its own to change.

use crate::source::Slot;
use lockstep_api::Team;
use lockstep_episode::Heft;
use lockstep_placing::{Served, Shares};
use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::Bound::{Excluded, Unbounded},
};

/// How many batches each round looks at for no reason of their own.
const ROTATED: usize = 8;

#[derive(Default)]
pub struct Agenda {
    /// The jobs whose replicas may need tending, each after its batch.
    pub jobs: BTreeSet<(String, Slot)>,
    pub batches: BTreeSet<String>,
    pub teams: BTreeSet<Team>,
    /// The batches that have a queue.
    live: BTreeSet<String>,
    last_rotated: String,
    had_open_host: bool,
    /// Those of them that have something to start.
    pub turns: Shares<String>,
    /// When any batch last got a run slot.
    pub served: Served,
    /// Base runs have lately been looked at, for one that must give way.
    pub is_making_way: bool,
    pub last_wave: Option<LastWave>,
}

/// The clusters that a batch which is near its end may have beyond the cores.
pub struct LastWave {
    pub batch: String,
    /// How many more episodes may start on some hosts. They are counted, since one that waits for its turn seems to need no core.
    pub starts: HashMap<String, usize>,
    /// If set, those run slots are only for episodes that exceed one of these. They may have to wait for a snapshot.
    pub overtakers: Option<HashSet<Heft>>,
}

impl Agenda {
    pub fn add_job(&mut self, batch: &str, slot: Slot) {
        self.add(batch, Some(slot));
    }

    pub fn add(&mut self, batch: &str, job: Option<Slot>) {
        self.jobs.extend(job.map(|slot| (batch.to_owned(), slot.root())));
        self.batches.insert(batch.to_owned());
    }

    pub fn note_live(&mut self, batch: &str, is_live: bool) {
        if !is_live {
            self.live.remove(batch);
        } else if !self.live.contains(batch) {
            self.live.insert(batch.to_owned());
        }
    }

    /// With no host, every batch stands aside. The few that came back first would take all the hosts that then join.
    pub fn rotate(&mut self, has_open_host: bool) {
        let has_opened = !std::mem::replace(&mut self.had_open_host, has_open_host) && has_open_host;
        let count = if has_opened { self.live.len() } else { ROTATED.min(self.live.len()) };
        let later = self.live.range::<String, _>((Excluded(&self.last_rotated), Unbounded));
        for batch in later.chain(&self.live).take(count) {
            self.batches.insert(batch.clone());
            self.last_rotated.clone_from(batch);
        }
    }

    /// Whether one round leaves some batches out.
    pub fn needs_rotation(&self) -> bool {
        self.live.len() > ROTATED
    }
}
