//! The list of the trunks that are stored as snapshots, and the rules on how long and how often each may serve.
//!
//! A farm's leader keeps one, and so does each user's shelf. A snapshot is listed before it is written, so one that is not listed is garbage.

use crate::{ClusterId, Space};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A branch has its trunk's date, and programs may hold that against their files, such as certificates.
pub const MAX_AGE: Duration = Duration::from_secs(12 * 3600);
/// A snapshot that is not whole by then has lost its writer.
const MAX_WRITING_S: u64 = 600;
/// Controllers' dates may differ by this much.
const MAX_SKEW_S: u64 = 600;
/// Each host of a large farm boots its own trunk, and mostly uses that up by itself.
const MAX_ALIKE: usize = 4;
/// Snapshots take no more than this share of the room that their disk would have without them.
const DISK_SHARE: u64 = 4;

/// What a snapshot is of. Its seal covers this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub id: ClusterId,
    /// A digest of its prefix's key, the build and the kind of CPU.
    pub key: [u8; 32],
    pub at_ns: u64,
    /// A digest of what else tells it from others with that key.
    pub past: [u8; 32],
    /// The date that it booted with.
    pub epoch_ns: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredTrunk {
    pub label: Label,
    /// How many more branches may grow from it, on all hosts together.
    pub left: u32,
    /// The real time that it took to get there.
    pub cost: Duration,
    /// Set once it is whole.
    pub bytes: Option<u64>,
    listed_s: u64,
    used_s: u64,
}

/// The answer to each is the trunks that it concerns, as they are afterwards. None means no.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    List {
        key: [u8; 32],
    },
    /// Asks whether a snapshot is worth writing.
    Offer {
        label: Label,
        cost: Duration,
    },
    Finish {
        id: ClusterId,
        bytes: u64,
        left: u32,
    },
    Claim {
        id: ClusterId,
        branches: u32,
    },
    Forget {
        id: ClusterId,
    },
}

#[derive(Clone, Copy)]
pub struct Caps {
    pub trunks: usize,
    pub bytes: u64,
    /// The disk that has the snapshots, if it is one.
    pub space: Option<Space>,
}

/// The one that was used longest ago comes first.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Catalog(Vec<StoredTrunk>);

impl FromIterator<StoredTrunk> for Catalog {
    fn from_iter<I: IntoIterator<Item = StoredTrunk>>(trunks: I) -> Self {
        let mut trunks = Vec::from_iter(trunks);
        trunks.sort_by_key(|trunk| trunk.used_s);
        Self(trunks)
    }
}

impl StoredTrunk {
    fn is_current(&self, now_s: u64) -> bool {
        let life_s = if self.bytes.is_some() { MAX_AGE.as_secs() } else { MAX_WRITING_S };
        (self.listed_s.saturating_sub(MAX_SKEW_S)..self.listed_s.saturating_add(life_s)).contains(&now_s)
    }
}

impl Catalog {
    pub fn has(&self, id: ClusterId) -> bool {
        self.0.iter().any(|trunk| trunk.label.id == id)
    }

    /// Its keeper calls [`trim`](Self::trim) afterwards.
    pub fn answer(&mut self, request: Request, now_s: u64) -> Vec<StoredTrunk> {
        let current = self.0.iter().filter(|trunk| trunk.is_current(now_s));
        match request {
            Request::List { key } => current.filter(|trunk| trunk.label.key == key).copied().collect(),
            Request::Offer { label, cost } => {
                let is_alike = |other: &&StoredTrunk| (other.label.key, other.label.at_ns) == (label.key, label.at_ns);
                let mut alike = current.filter(is_alike);
                let unspent = alike.clone().filter(|trunk| trunk.left > 0 || trunk.bytes.is_none()).count();
                if unspent >= MAX_ALIKE || alike.any(|trunk| trunk.label.past == label.past && trunk.bytes.is_none()) {
                    return Vec::new();
                }
                let new = StoredTrunk { label, left: 0, cost, bytes: None, listed_s: now_s, used_s: now_s };
                self.0.push(new);
                vec![new]
            }
            Request::Finish { id, bytes, left } => self.change(id, now_s, |trunk| {
                trunk.bytes.is_none().then_some(StoredTrunk { bytes: Some(bytes), left, ..trunk })
            }),
            Request::Claim { id, branches } => self.change(id, now_s, |trunk| {
                trunk.bytes.and(trunk.left.checked_sub(branches)).map(|left| StoredTrunk { left, ..trunk })
            }),
            Request::Forget { id } => self.change(id, now_s, |trunk| Some(StoredTrunk { listed_s: 0, ..trunk })),
        }
    }

    fn change(
        &mut self,
        id: ClusterId,
        now_s: u64,
        change: impl FnOnce(StoredTrunk) -> Option<StoredTrunk>,
    ) -> Vec<StoredTrunk> {
        let place = self.0.iter().position(|trunk| trunk.label.id == id && trunk.is_current(now_s));
        let changed = place.and_then(|place| {
            let changed = StoredTrunk { used_s: now_s, ..change(self.0[place])? };
            self.0.remove(place);
            self.0.push(changed);
            Some(changed)
        });
        Vec::from_iter(changed)
    }

    /// Drops those that are too old and those that are over the caps, and names them.
    pub fn trim(&mut self, caps: Caps, now_s: u64) -> Vec<ClusterId> {
        let held_bytes = self.0.iter().flat_map(|trunk| trunk.bytes).fold(0, u64::saturating_add);
        let share_bytes = caps.space.map(|space| space.free_bytes.saturating_add(held_bytes) / DISK_SHARE);
        let (mut trunks, mut bytes) = (caps.trunks, caps.bytes.min(share_bytes.unwrap_or(u64::MAX)));
        let mut stays = |trunk: &StoredTrunk| {
            (trunks, bytes) = (trunks.checked_sub(1)?, bytes.checked_sub(trunk.bytes.unwrap_or(0))?);
            Some(())
        };
        self.0.reverse();
        let dropped = self.0.extract_if(.., |trunk| !trunk.is_current(now_s) || stays(trunk).is_none());
        let dropped = dropped.map(|trunk| trunk.label.id).collect();
        self.0.reverse();
        dropped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: [u8; 32] = [1; 32];
    const NOON_S: u64 = 1_800_000_000;
    const ROOMY: Caps = Caps { trunks: 100, bytes: 1000, space: None };

    fn offer(catalog: &mut Catalog, id: u8) -> bool {
        let label = Label { id: ClusterId(id.into()), key: KEY, at_ns: 0, past: [id; 32], epoch_ns: 0 };
        !catalog.answer(Request::Offer { label, cost: Duration::ZERO }, NOON_S).is_empty()
    }

    fn stored(sizes: &[u64]) -> Catalog {
        let mut catalog = Catalog::default();
        for (id, &bytes) in (0..).zip(sizes) {
            offer(&mut catalog, id);
            catalog.answer(Request::Finish { id: ClusterId(id.into()), bytes, left: 30 }, NOON_S);
        }
        catalog
    }

    fn claim(catalog: &mut Catalog, id: u64, branches: u32, now_s: u64) -> bool {
        !catalog.answer(Request::Claim { id: ClusterId(id), branches }, now_s).is_empty()
    }

    #[test]
    fn a_trunk_serves_its_branches_once_however_often_it_is_finished() {
        let catalog = &mut stored(&[1]);
        assert_eq!([20, 11, 10, 1, 0].map(|n| claim(catalog, 0, n, NOON_S)), [true, false, true, false, true]);
        catalog.answer(Request::Finish { id: ClusterId(0), bytes: 1, left: 30 }, NOON_S);
        assert!(!claim(catalog, 0, 1, NOON_S));
    }

    #[test]
    fn using_a_trunk_does_not_lengthen_its_life_and_one_from_the_future_has_none() {
        let (catalog, end_s) = (&mut stored(&[1]), NOON_S + MAX_AGE.as_secs());
        assert_eq!([end_s - 1, end_s, NOON_S - 3600].map(|now_s| claim(catalog, 0, 1, now_s)), [true, false, false]);
        assert_eq!(catalog.trim(ROOMY, end_s), [ClusterId(0)]);
    }

    #[test]
    fn an_unfinished_snapshot_serves_nobody_and_soon_goes() {
        let catalog = &mut Catalog::default();
        assert!(offer(catalog, 0) && !offer(catalog, 0) && !claim(catalog, 0, 0, NOON_S));
        assert_eq!([0, MAX_WRITING_S].map(|later_s| catalog.trim(ROOMY, NOON_S + later_s).len()), [0, 1]);
    }

    #[test]
    fn more_boots_of_one_prefix_are_stored_only_as_others_are_used_up() {
        let catalog = &mut stored(&[1; MAX_ALIKE]);
        assert!(!offer(catalog, 9) && claim(catalog, 0, 30, NOON_S) && offer(catalog, 9));
    }

    #[test]
    fn the_longest_unused_make_room_but_not_for_one_that_can_never_fit() {
        let catalog = &mut stored(&[400, 400, 400, 2000]);
        claim(catalog, 0, 1, NOON_S);
        assert_eq!(catalog.trim(ROOMY, NOON_S), [3, 1].map(ClusterId));
        let space = Some(Space { total_bytes: 9000, free_bytes: 800 });
        assert_eq!(catalog.trim(Caps { space, ..ROOMY }, NOON_S), [ClusterId(2)]);
    }
}
