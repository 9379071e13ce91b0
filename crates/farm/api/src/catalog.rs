//! The list of the base runs that are stored as snapshots, and the rules on how long and how often each may serve.
//!
//! A farm's leader keeps one, and so does each user's local cache. A snapshot is listed before it is written, so one
//! that is not listed is garbage.

use crate::{ClusterId, Space};
use lockstep_episode::PrefixKey;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A branch has its base run's date, and programs may hold that against their files, such as certificates.
pub const MAX_AGE: Duration = Duration::from_secs(12 * 3600);
/// A long run's checkpoint serves only that run's own later attempts and replays, which keep its date anyway.
const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(7 * 86_400);
/// A snapshot that is not whole by then has lost its writer.
const MAX_WRITING_S: u64 = 600;
/// One with no branch left serves only runs that follow a recording, and nothing says when those are over.
const MAX_IDLE_S: u64 = 3600;
/// Controllers' dates may differ by this much.
const MAX_SKEW_S: u64 = 600;
/// A batch has no more boots of one prefix than this in store.
pub const MAX_ALIKE: usize = 64;
/// Snapshots take no more than this share of the room that their disk would have without them.
const DISK_SHARE: u64 = 4;

/// A [`Label`]'s key. Other builds, and other [kinds of CPU](crate::link::Load::cpu_kind), have base runs of their own.
pub fn key_for(prefix: PrefixKey, build: &str, cpu_kind: u64) -> [u8; 32] {
    blake3::hash(&crate::link::encode(&(prefix, build, cpu_kind))).into()
}

/// What a snapshot is of. Its seal covers this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub id: ClusterId,
    /// A digest of its prefix's key, the build and the kind of CPU.
    pub key: [u8; 32],
    pub at_ns: u64,
    /// If it lies along a recording, a digest of its faults and forks.
    pub past: Option<[u8; 32]>,
    /// The cluster that booted. All its base runs draw on one count of branches.
    pub boot: ClusterId,
    /// The date that it booted with.
    pub epoch_ns: u64,
    pub memory_bytes: u64,
    /// The real time that it saves.
    pub cost: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Snapshot {
    Writing,
    Whole {
        bytes: u64,
    },
    /// Agents may still keep the base run, so its count of branches stays.
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredTrunk {
    pub label: Label,
    pub snapshot: Snapshot,
    /// How many more branches may grow from its boot, on all hosts together. Until it is known, its agent keeps count.
    pub left: Option<u32>,
    booted_s: u64,
    used_s: u64,
    /// A checkpoint goes with the batch that was submitted at this date.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    batch_stamp: Option<u64>,
}

/// The answer to each is the base runs that it concerns, as they are afterwards. None means no.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The last used comes last.
    List {
        key: [u8; 32],
    },
    /// Asks whether a snapshot is worth writing. `age` is its boot's.
    Offer {
        label: Label,
        age: Duration,
    },
    /// The same for a checkpoint of this run. A leader refuses that of a batch that has been deleted.
    OfferCheckpoint {
        label: Label,
        run: ClusterId,
    },
    /// `left` counts only for its boot's first.
    Finish {
        id: ClusterId,
        bytes: u64,
        left: u32,
    },
    Claim {
        boot: ClusterId,
        branches: u32,
    },
    /// Drops a snapshot that cannot be used.
    Discard {
        id: ClusterId,
    },
    /// Nothing more may grow from this boot.
    Distrust {
        boot: ClusterId,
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

impl Label {
    /// Nothing else grows from a long run's checkpoint, so it stands for its own boot.
    fn is_checkpoint(&self) -> bool {
        self.boot == self.id && self.past.is_some()
    }
}

impl StoredTrunk {
    pub fn bytes(&self) -> Option<u64> {
        if let Snapshot::Whole { bytes } = self.snapshot { Some(bytes) } else { None }
    }

    fn is_current(&self, now_s: u64) -> bool {
        let idle_s = match (self.snapshot, self.left) {
            (Snapshot::Writing, _) => MAX_WRITING_S,
            (_, Some(1..)) => u64::MAX,
            (Snapshot::Whole { .. }, _) => MAX_IDLE_S,
            (Snapshot::Gone, _) => return false,
        };
        let age = if self.label.is_checkpoint() { MAX_CHECKPOINT_AGE } else { MAX_AGE };
        let end_s = self.booted_s.saturating_add(age.as_secs()).min(self.used_s.saturating_add(idle_s));
        (self.booted_s.saturating_sub(MAX_SKEW_S)..end_s).contains(&now_s)
    }
}

impl Catalog {
    pub fn get(&self, id: ClusterId) -> Option<&StoredTrunk> {
        self.0.iter().rfind(|trunk| trunk.label.id == id)
    }

    /// Those that are not too old, with or without a snapshot.
    pub fn current(&self, now_s: u64) -> impl Iterator<Item = &StoredTrunk> {
        self.0.iter().filter(move |trunk| trunk.is_current(now_s))
    }

    pub fn snapshots(&self) -> impl Iterator<Item = ClusterId> {
        self.0.iter().filter(|trunk| trunk.snapshot != Snapshot::Gone).map(|trunk| trunk.label.id)
    }

    pub fn boots(&self) -> impl Iterator<Item = ClusterId> {
        self.0.iter().map(|trunk| trunk.label.boot)
    }

    pub fn wants_snapshot(&self, id: ClusterId) -> bool {
        self.snapshots().any(|own| own == id)
    }

    /// Its keeper calls [`trim`](Self::trim) afterwards. Only a claim does more when it is repeated.
    pub fn answer(&mut self, request: Request, now_s: u64) -> Vec<StoredTrunk> {
        let mut current = self.0.iter().filter(|trunk| trunk.is_current(now_s));
        match request {
            Request::List { key } => {
                current.filter(|trunk| trunk.label.key == key && trunk.snapshot != Snapshot::Gone).copied().collect()
            }
            Request::Offer { label, age } => {
                let is_alike = |other: &&StoredTrunk| {
                    (other.label.key, other.label.at_ns, other.label.past) == (label.key, label.at_ns, label.past)
                        && other.snapshot != Snapshot::Gone
                        && (label.past.is_some() || other.left != Some(0) && other.label.epoch_ns >= label.epoch_ns)
                };
                let is_wanted = current.filter(is_alike).count() < label.past.map_or(MAX_ALIKE, |_| 1);
                let booted_s = now_s.saturating_sub(age.as_secs());
                let new = StoredTrunk {
                    label,
                    snapshot: Snapshot::Writing,
                    left: None,
                    booted_s,
                    used_s: now_s,
                    batch_stamp: None,
                };
                if is_wanted && self.get(label.id).is_none() {
                    self.0.push(new);
                }
                Vec::from_iter(self.get(label.id).copied())
            }
            Request::OfferCheckpoint { label, .. } => self.answer(Request::Offer { label, age: Duration::ZERO }, now_s),
            Request::Finish { id, bytes, left } => {
                let boot = self.get(id).map(|trunk| trunk.label.boot);
                let left = current.find_map(|it| it.left.filter(|_| Some(it.label.boot) == boot)).or(Some(left));
                self.change(now_s, |trunk| {
                    let whole = StoredTrunk { snapshot: Snapshot::Whole { bytes }, left, ..*trunk };
                    (trunk.label.id == id && trunk.snapshot != Snapshot::Gone).then_some(whole)
                })
            }
            Request::Claim { boot, branches } => self.change(now_s, |trunk| {
                let left = trunk.left.filter(|_| trunk.label.boot == boot)?.checked_sub(branches)?;
                Some(StoredTrunk { left: Some(left), ..*trunk })
            }),
            Request::Discard { id } => self.change(now_s, |trunk| {
                (trunk.label.id == id).then_some(StoredTrunk { snapshot: Snapshot::Gone, ..*trunk })
            }),
            Request::Distrust { boot } => self.change(now_s, |trunk| {
                (trunk.label.boot == boot).then_some(StoredTrunk { snapshot: Snapshot::Gone, left: None, ..*trunk })
            }),
        }
    }

    pub fn tie_to_batch(&mut self, id: ClusterId, stamp: u64) {
        self.0.iter_mut().filter(|trunk| trunk.label.id == id).for_each(|trunk| trunk.batch_stamp = Some(stamp));
    }

    /// Drops and names the checkpoints whose batches have gone.
    pub fn drop_orphans(&mut self, has_batch: impl Fn(u64) -> bool) -> Vec<ClusterId> {
        let is_orphan = |trunk: &mut StoredTrunk| trunk.batch_stamp.is_some_and(|stamp| !has_batch(stamp));
        self.0.extract_if(.., is_orphan).map(|trunk| trunk.label.id).collect()
    }

    /// Whether any goes with a batch.
    pub fn has_ties(&self) -> bool {
        self.0.iter().any(|trunk| trunk.batch_stamp.is_some())
    }

    fn change(&mut self, now_s: u64, change: impl Fn(&StoredTrunk) -> Option<StoredTrunk>) -> Vec<StoredTrunk> {
        let old = self.0.extract_if(.., |trunk| change(trunk).is_some() && trunk.is_current(now_s));
        let new = Vec::from_iter(old.filter_map(|trunk| Some(StoredTrunk { used_s: now_s, ..change(&trunk)? })));
        self.0.extend(&new);
        new
    }

    /// Drops what is too old or over the caps, and names the base runs that have changed or gone.
    pub fn trim(&mut self, caps: Caps, now_s: u64) -> Vec<ClusterId> {
        let mut changed = Vec::from_iter(self.0.extract_if(.., |trunk| !trunk.is_current(now_s)));
        changed.extend(self.0.drain(..self.0.len().saturating_sub(caps.trunks)));
        let held_bytes = self.0.iter().flat_map(StoredTrunk::bytes).fold(0, u64::saturating_add);
        let share_bytes = caps.space.map(|space| space.free_bytes.saturating_add(held_bytes) / DISK_SHARE);
        let mut room_bytes = caps.bytes.min(share_bytes.unwrap_or(u64::MAX));
        for trunk in self.0.iter_mut().rev() {
            match room_bytes.checked_sub(trunk.bytes().unwrap_or(0)) {
                Some(rest_bytes) => room_bytes = rest_bytes,
                None => {
                    trunk.snapshot = Snapshot::Gone;
                    changed.push(*trunk);
                }
            }
        }
        changed.into_iter().map(|trunk| trunk.label.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON_S: u64 = 1_800_000_000;
    const ROOMY: Caps = Caps { trunks: 100, bytes: 1000, space: None };

    fn offer(catalog: &mut Catalog, id: u64, boot: u64) -> bool {
        let (key, at_ns, past, epoch_ns, memory_bytes, cost) = Default::default();
        let label = Label { id: ClusterId(id), key, at_ns, past, boot: ClusterId(boot), epoch_ns, memory_bytes, cost };
        !catalog.answer(Request::Offer { label, age: Duration::ZERO }, NOON_S).is_empty()
    }

    fn store(catalog: &mut Catalog, id: u64, boot: u64, bytes: u64) {
        offer(catalog, id, boot);
        catalog.answer(Request::Finish { id: ClusterId(id), bytes, left: 30 }, NOON_S);
    }

    fn stored(sizes: &[u64]) -> Catalog {
        let mut catalog = Catalog::default();
        (0..).zip(sizes).for_each(|(id, bytes)| store(&mut catalog, id, id, *bytes));
        catalog
    }

    fn claim(catalog: &mut Catalog, boot: u64, branches: u32, now_s: u64) -> bool {
        !catalog.answer(Request::Claim { boot: ClusterId(boot), branches }, now_s).is_empty()
    }

    #[test]
    fn a_boot_serves_its_branches_once_however_many_trunks_it_leaves_and_loses() {
        let catalog = &mut stored(&[1]);
        assert!(claim(catalog, 0, 20, NOON_S));
        [0, 1].into_iter().for_each(|id| store(catalog, id, 0, 2000));
        catalog.trim(ROOMY, NOON_S);
        assert_eq!([11, 10, 1].map(|count| claim(catalog, 0, count, NOON_S)), [false, true, false]);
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
        assert!(offer(catalog, 0, 0) && offer(catalog, 0, 0) && !claim(catalog, 0, 0, NOON_S));
        assert_eq!([0, MAX_WRITING_S].map(|later_s| catalog.trim(ROOMY, NOON_S + later_s).len()), [0, 1]);
    }

    #[test]
    fn more_boots_of_one_prefix_are_stored_only_as_others_are_used_up() {
        let catalog = &mut stored(&[1; MAX_ALIKE]);
        assert!(!offer(catalog, 99, 99) && claim(catalog, 0, 30, NOON_S) && offer(catalog, 99, 99));
    }

    #[test]
    fn the_longest_unused_make_room_but_not_for_one_that_can_never_fit() {
        let catalog = &mut stored(&[400, 400, 400, 2000]);
        claim(catalog, 0, 1, NOON_S);
        assert_eq!(catalog.trim(ROOMY, NOON_S), [3, 1].map(ClusterId));
        let space = Some(Space { total_bytes: 9000, free_bytes: 800 });
        assert_eq!(catalog.trim(Caps { space, ..ROOMY }, NOON_S), [ClusterId(2)]);
        assert_eq!([0, 1].map(|id| catalog.wants_snapshot(ClusterId(id))), [true, false]);
    }
}
