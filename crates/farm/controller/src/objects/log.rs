//! The objects of a farm's log: numbered entries, and snapshots of the store.

use super::{Objects, check_version, damage::status, failed, found, label::LABEL, not_stored, seal, unreadable};
use crate::{
    Store,
    store::{Gap, Write},
};
use bytes::Bytes;
use futures_util::{FutureExt, TryFutureExt, TryStreamExt, future};
use hyper::StatusCode;
use itertools::Itertools;
use lockstep_api::{Error, ErrorKind, Result};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, path::Path};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind::{QuotaExceeded, StorageFull},
    ops::RangeBounds,
};

const VERSION: u32 = 1;
const ENTRY: &str = "entry";
const PROBE: &str = "log/probe";
/// They run side by side, and each has few writers, since some servers make each loser wait seconds longer than the last.
const RACES: usize = 16;
const RACERS: usize = 2;
const SNAPSHOT: &str = "snapshot";
/// A listing tells a claim by its size, which is neither that of another entry nor of one that a disk has emptied.
const CLAIM: &[u8] = b"claim";

/// Lists of writes, in order. Those of one list land together.
pub type Changes = Vec<Vec<Write>>;

#[derive(Serialize, Deserialize)]
struct Stored<T> {
    version: u32,
    changes: T,
    #[serde(default)]
    lineage: Lineage,
    /// The numbers that a snapshot's history has left out. An entry has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    gaps: Option<Vec<Gap>>,
}

/// What tells a commit from one of another history that has its number.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// Random for each term.
    pub author: Option<u64>,
    /// That of the commit before, if it is known.
    pub after: Option<u64>,
}

#[derive(Default)]
pub struct Listing {
    /// For each entry, whether it is a claim.
    pub entries: BTreeMap<u64, bool>,
    /// For each snapshot, the last entry that it surely has.
    pub snapshots: BTreeSet<u64>,
}

pub struct LogObjects<'a> {
    pub(super) objects: &'a Objects,
    pub(super) folder: Path,
}

fn unfit(flaw: &str) -> Error {
    ErrorKind::BadInput.because(format!("the object store {flaw}, so controllers cannot share it"))
}

impl Objects {
    pub(crate) fn log(&self, farm: &str, log: u64) -> LogObjects<'_> {
        self.folder.iter().for_each(|folder| folder.want_reserve());
        LogObjects { objects: self, folder: Path::from_iter(["log", farm, &log.to_string()]) }
    }

    /// The logs of this name that have more than claims, with the one that was last written to first.
    pub(crate) async fn logs(&self, farm: &str) -> Result<Vec<u64>> {
        let mut objects = self.list(&Path::from_iter(["log", farm])).await?;
        objects.retain(|object| object.size != CLAIM.len() as u64 && object.location.filename() != Some(LABEL));
        let logs = objects
            .into_iter()
            .filter_map(|object| Some((object.last_modified, object.location.parts().nth(2)?.as_ref().parse().ok()?)));
        Ok(logs.sorted().rev().map(|(_, log)| log).unique().collect())
    }

    /// Those of them that are no other farm's.
    pub(crate) async fn own_logs(&self, farm: &str) -> Result<Vec<u64>> {
        let mut own = Vec::new();
        for log in self.logs(farm).await? {
            if !self.log(farm, log).is_foreign().await? {
                own.push(log);
            }
        }
        Ok(own)
    }

    /// Fails unless a log can be written.
    pub(crate) async fn probe_log(&self) -> Result<()> {
        let path = PROBE.into();
        let create = || self.create(&path, CLAIM.to_vec());
        if create().await? && create().await? {
            return Err(unfit("ignores `If-None-Match`"));
        }
        // A folder's entries are made by one system call.
        if self.folder.is_none() {
            // A candidate stops probing once another leads, and the race must still delete its object.
            let race = |_| tokio::spawn(self.clone().race()).map(|raced| raced?);
            self.has_raced.get_or_try_init(|| future::try_join_all((0..RACES).map(race)).map_ok(drop)).await?;
        }
        Ok(())
    }

    /// Some servers look for the name and then write it, and so refuse only a writer that comes after another has ended.
    async fn race(self) -> Result<()> {
        let path = Path::from(format!("{PROBE}-{}", lockstep_api::random_name()));
        let results = future::join_all((0..RACERS).map(|_| self.create(&path, CLAIM.to_vec()))).await;
        let deleted = self.delete(&path).await;
        if results.iter().filter(|result| **result == Ok(true)).count() > 1 {
            return Err(unfit("lets several writers win one `If-None-Match`"));
        }
        // A loser may be told only that it clashed.
        if results.contains(&Ok(true)) { deleted } else { results.into_iter().try_for_each(|result| result.map(drop)) }
    }

    /// Fails if a folder has no room to begin a log of this store. An earlier release can still use it then.
    pub(crate) async fn check_room_for_log(&self, store: &Store) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        if !folder.has_had_reserve().await {
            folder.size_reserve(serde_json::to_vec(&store.contents().await?)?.len());
            folder.make_reserve().await.map_err(not_stored)?;
        }
        Ok(())
    }

    /// Returns once a log has found its disk full.
    pub(crate) async fn reserve_spent(&self) {
        match &self.folder {
            Some(folder) => folder.spent.notified().await,
            None => std::future::pending().await,
        }
    }

    async fn create(&self, path: &Path, bytes: Vec<u8>) -> Result<bool> {
        self.put_in_log(path, bytes, PutMode::Create).await
    }

    pub(super) async fn put_in_log(&self, path: &Path, bytes: Vec<u8>, mode: PutMode) -> Result<bool> {
        self.check_mounted().await?;
        let bytes = Bytes::from(bytes);
        let Some(folder) = &self.folder else { return self.put_in_s3(path, bytes, mode).await.map_err(not_stored) };
        loop {
            let written = folder.put(path.as_ref(), bytes.clone(), mode != PutMode::Create).await;
            let is_full = written.as_ref().is_err_and(|error| matches!(error.kind(), StorageFull | QuotaExceeded));
            if !(is_full && folder.spend_reserve().await) {
                return self.settle(written).await;
            }
        }
    }

    /// Gives `false` only if the name is taken, since a number that is passed over would be a hole in the log.
    async fn put_in_s3(&self, path: &Path, bytes: Bytes, mode: PutMode) -> object_store::Result<bool> {
        let Err(error) = self.store.put_opts(path, bytes.into(), mode.into()).await else { return Ok(true) };
        match &error {
            // The library says the same of a write that kept clashing with another, though neither may have landed.
            _ if status(&error) == Some(StatusCode::CONFLICT) && self.store.head(path).await.is_err() => Err(error),
            object_store::Error::AlreadyExists { .. } => Ok(false),
            _ => Err(error),
        }
    }
}

impl LogObjects<'_> {
    fn path(&self, kind: &str, number: u64) -> Path {
        self.folder.clone().join(format!("{kind}-{number}.{}", seal::EXTENSION))
    }

    pub async fn list(&self) -> Result<Listing> {
        let mut listing = Listing::default();
        for object in self.objects.list(&self.folder).await? {
            let name = object.location.filename().and_then(|name| name.split('.').next()?.split_once('-'));
            let name = name.and_then(|(kind, number)| Some((kind, number.parse().ok()?)));
            match name.filter(|(kind, number)| self.path(kind, *number) == object.location) {
                Some((ENTRY, number)) => drop(listing.entries.insert(number, object.size == CLAIM.len() as u64)),
                Some((SNAPSHOT, number)) => drop(listing.snapshots.insert(number)),
                _ => {}
            }
        }
        Ok(listing)
    }

    /// The same, without the snapshots that are not this log's. Its own follow an entry that stays as long as they do.
    pub async fn list_own(&self) -> Result<Listing> {
        let mut listing = self.list().await?;
        let doubtful = listing.snapshots.iter().copied().filter(|number| !listing.entries.contains_key(number));
        for number in Vec::from_iter(doubtful) {
            match found(self.snapshot(number).await) {
                Err(error) if error.kind != ErrorKind::Damaged => return Err(error),
                Ok(Some(_)) => {}
                _ => drop(listing.snapshots.remove(&number)),
            }
        }
        Ok(listing)
    }

    /// Makes an entry with no changes, unless the number is taken.
    pub async fn claim(&self, number: u64) -> Result<bool> {
        self.objects.create(&self.path(ENTRY, number), CLAIM.to_vec()).await
    }

    /// Whether an entry is a claim, if it is there.
    pub async fn is_claim(&self, number: u64) -> Result<Option<bool>> {
        let object = found(self.objects.store.head(&self.path(ENTRY, number)).await.map_err(failed))?;
        Ok(object.map(|object| object.size == CLAIM.len() as u64))
    }

    /// Makes an entry, unless the number is taken.
    pub async fn append(&self, number: u64, changes: &Changes, lineage: Lineage) -> Result<bool> {
        let (path, stored) = (self.path(ENTRY, number), Stored { version: VERSION, changes, lineage, gaps: None });
        self.objects.create(&path, seal::sealed(&path, serde_json::to_vec(&stored)?)).await
    }

    pub async fn put_snapshot(&self, number: u64, changes: &Changes, gaps: Vec<Gap>) -> Result<()> {
        let path = self.path(SNAPSHOT, number);
        let stored = Stored { version: VERSION, changes, lineage: Lineage::default(), gaps: Some(gaps) };
        let bytes = seal::sealed(&path, serde_json::to_vec(&stored)?);
        self.objects.folder.iter().for_each(|folder| folder.size_reserve(bytes.len()));
        self.objects.put_in_log(&path, bytes, PutMode::Overwrite).await.map(drop)
    }

    async fn read(&self, path: Path) -> Result<Stored<Changes>> {
        let bytes: Vec<u8> =
            self.objects.patient().read_checked(path.clone()).await?.map_ok(Vec::from).try_concat().await?;
        let stored: Stored<&serde_json::value::RawValue> =
            serde_json::from_slice(&bytes).map_err(|error| unreadable(&path, error))?;
        check_version(path.as_ref(), stored.version, VERSION)?;
        let changes = serde_json::from_str(stored.changes.get()).map_err(|error| unreadable(&path, error))?;
        Ok(Stored { version: stored.version, changes, lineage: stored.lineage, gaps: stored.gaps })
    }

    pub async fn entry(&self, number: u64) -> Result<(Changes, Lineage)> {
        self.read(self.path(ENTRY, number)).await.map(|entry| (entry.changes, entry.lineage))
    }

    pub async fn snapshot(&self, number: u64) -> Result<(Changes, Option<Vec<Gap>>)> {
        self.read(self.path(SNAPSHOT, number)).await.map(|snapshot| (snapshot.changes, snapshot.gaps))
    }

    /// Deletes a history that is given up.
    pub async fn delete(&self, numbers: impl RangeBounds<u64> + Clone) -> Result<()> {
        let Listing { entries, snapshots } = self.list().await?;
        let entries = entries.range(numbers.clone()).map(|(number, _)| self.path(ENTRY, *number));
        let paths = entries.chain(snapshots.range(numbers).map(|number| self.path(SNAPSHOT, *number))).collect();
        self.objects.delete_all(paths).await
    }

    /// Deletes what a snapshot replaces. Claims stay, since a leader that was paused may wake at any time.
    pub async fn trim(&self, snapshot: u64, Listing { entries, snapshots }: Listing) -> Result<()> {
        let entries = entries.range(..snapshot).filter(|(_, is_claim)| !**is_claim).map(|(number, _)| (ENTRY, number));
        let old = entries.chain(snapshots.range(..snapshot).map(|number| (SNAPSHOT, number)));
        let paths: Vec<_> = old.map(|(kind, number)| self.path(kind, *number)).collect();
        self.objects.delete_all(paths).await?;
        // The reserve gets back what it can, or entries would take the next snapshot's room.
        let _ = self.objects.check_writable().await;
        Ok(())
    }
}
