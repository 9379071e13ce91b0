//! What the catalog of stored base runs holds, as placing counts it: less the branches of launches that have yet to
//! claim theirs.

use lockstep_api::{
    ClusterId,
    catalog::{Snapshot, StoredTrunk},
};
use lockstep_episode::limits::BRANCHES_PER_TRUNK;
use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

/// A snapshot is awaited for half as long as its boot took, and at least this long.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Stock {
    /// By their labels' keys, and then by their ids.
    trunks: HashMap<[u8; 32], HashMap<ClusterId, Stocked>>,
    /// For each of their boots, the branches that may still be placed. That only ever falls.
    left: HashMap<ClusterId, u32>,
}

#[derive(Clone, Copy)]
struct Stocked {
    boot: ClusterId,
    snapshot: Snapshot,
    awaited_until: Instant,
}

impl Stock {
    /// Takes in these base runs as they now are.
    pub fn hear<'a>(&mut self, trunks: impl IntoIterator<Item = &'a StoredTrunk>, now: Instant) {
        for &StoredTrunk { label, snapshot, left, .. } in trunks.into_iter().filter(|trunk| trunk.label.past.is_none())
        {
            let new = Stocked { boot: label.boot, snapshot, awaited_until: now + LEAST_PATIENCE.max(label.cost / 2) };
            self.trunks.entry(label.key).or_default().entry(label.id).or_insert(new).snapshot = snapshot;
            let own = self.left.entry(label.boot).or_insert(BRANCHES_PER_TRUNK - 1);
            *own = left.map_or(*own, |left| left.min(*own));
        }
    }

    /// The same, for all that there are.
    pub fn hear_all<'a>(&mut self, trunks: impl IntoIterator<Item = &'a StoredTrunk>, now: Instant) {
        let trunks: HashMap<_, _> = trunks.into_iter().map(|trunk| (trunk.label.id, trunk)).collect();
        self.trunks.values_mut().for_each(|alike| alike.retain(|id, _| trunks.contains_key(id)));
        self.trunks.retain(|_, alike| !alike.is_empty());
        let boots = self.trunks.values().flat_map(HashMap::values).map(|trunk| trunk.boot);
        self.left = boots.map(|boot| (boot, self.left[&boot])).collect();
        self.hear(trunks.into_values(), now);
    }

    /// What a boot has left, if its host says so much.
    pub fn left(&self, boot: ClusterId, said: u32) -> u32 {
        self.left.get(&boot).map_or(said, |left| said.min(*left))
    }

    /// Gives what is left then.
    pub fn take(&mut self, boot: ClusterId, said: u32, branches: u32) -> u32 {
        let left = self.left(boot, said).saturating_sub(branches);
        self.left.entry(boot).and_modify(|own| *own = left);
        left
    }

    /// The boots whose base runs of this key any host can have, each with what it has left and whether that is so yet.
    pub fn boots(&self, key: &[u8; 32], now: Instant) -> HashMap<ClusterId, (u32, bool)> {
        let serves = |trunk: &Stocked| match trunk.snapshot {
            Snapshot::Whole { .. } => Some(true),
            Snapshot::Writing if now < trunk.awaited_until => Some(false),
            _ => None,
        };
        let alike = self.trunks.get(key).into_iter().flat_map(HashMap::values);
        alike.filter_map(|trunk| Some((trunk.boot, (self.left[&trunk.boot], serves(trunk)?)))).collect()
    }
}
