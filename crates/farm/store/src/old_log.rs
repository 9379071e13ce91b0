//! The objects of format 4's log, which only the import reads: `log/<etcd prefix>/<log>/{entry,snapshot}-<number>.sealed`.

use super::{Objects, found, seal, unreadable};
use futures_util::TryStreamExt;
use itertools::Itertools;
use lockstep_api::{ErrorKind, Result};
use lockstep_state::Write;
use object_store::{ObjectMeta, path::Path};
use serde::Deserialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeBounds},
};

const ENTRY: &str = "entry";
const SNAPSHOT: &str = "snapshot";
const LABEL: &str = "label.sealed";
/// A listing tells these two by their sizes, which no commit has.
const CLAIM: &[u8] = b"claim";
/// No release that wrote such logs gets past an entry of this version.
const END: &[u8] = br#"{"version":5,"changes":[]}"#;

/// Where commits may yet turn up, since a farm went on without its log.
#[derive(Deserialize)]
pub struct Gap {
    /// The numbers that it left out, unless it began on an empty etcd.
    pub entries: Option<Range<u64>>,
}

#[derive(Deserialize)]
pub struct Stored {
    pub changes: Vec<Vec<Write>>,
    #[serde(default)]
    pub lineage: Lineage,
    #[serde(default)]
    pub gaps: Vec<Gap>,
}

#[derive(Default, Deserialize)]
pub struct Lineage {
    /// Random for each term.
    pub author: Option<u64>,
    /// That of the commit before, if it is known.
    pub after: Option<u64>,
}

#[derive(Default)]
pub struct OldListing {
    /// For each entry, whether it only claims or ends the log.
    pub entries: BTreeMap<u64, bool>,
    pub snapshots: BTreeSet<u64>,
}

impl OldListing {
    pub fn last(&self) -> u64 {
        self.entries.keys().last().max(self.snapshots.last()).copied().unwrap_or(0)
    }

    pub fn commits(&self, numbers: impl RangeBounds<u64>) -> impl Iterator<Item = u64> {
        self.entries.range(numbers).filter_map(|(number, is_claim)| (!is_claim).then_some(*number))
    }
}

pub struct OldLog<'a> {
    objects: &'a Objects,
    folder: Path,
}

fn is_claim(object: &ObjectMeta) -> bool {
    [CLAIM.len(), END.len() + lockstep_api::seal::SEAL_BYTES].contains(&(object.size as usize))
}

impl Objects {
    pub fn old_log(&self, name: &str, log: u64) -> OldLog<'_> {
        OldLog { objects: self, folder: Path::from_iter(["log", name, &log.to_string()]) }
    }

    /// The logs of this name that have more than claims, with the one that was last written to first.
    pub async fn old_logs(&self, name: &str) -> Result<Vec<u64>> {
        let mut objects = self.list(&Path::from_iter(["log", name])).await?;
        objects.retain(|object| !is_claim(object) && object.location.filename() != Some(LABEL));
        let logs = objects
            .into_iter()
            .filter_map(|object| Some((object.last_modified, object.location.parts().nth(2)?.as_ref().parse().ok()?)));
        Ok(logs.sorted().rev().map(|(_, log)| log).unique().collect())
    }

    pub async fn drop_old_reserve(&self) {
        if let Some(folder) = &self.folder {
            let _ = tokio::fs::remove_dir_all(folder.path.join("log/reserve")).await;
        }
    }
}

impl OldLog<'_> {
    fn path(&self, kind: &str, number: u64) -> Path {
        self.folder.clone().join(format!("{kind}-{number}.{}", seal::EXTENSION))
    }

    pub async fn list(&self) -> Result<OldListing> {
        let mut listing = OldListing::default();
        for object in self.objects.list(&self.folder).await? {
            let name = object.location.filename().and_then(|name| name.split('.').next()?.split_once('-'));
            let name = name.and_then(|(kind, number)| Some((kind, number.parse().ok()?)));
            match name.filter(|(kind, number)| self.path(kind, *number) == object.location) {
                Some((ENTRY, number)) => drop(listing.entries.insert(number, is_claim(&object))),
                Some((SNAPSHOT, number)) => drop(listing.snapshots.insert(number)),
                _ => {}
            }
        }
        // The log's own snapshots follow an entry that stayed as long as they did. Another file may only look like one.
        for number in Vec::from_iter(listing.snapshots.iter().copied().filter(|it| !listing.entries.contains_key(it))) {
            match found(self.snapshot(number).await) {
                Err(error) if error.kind != ErrorKind::Damaged => return Err(error),
                Ok(Some(_)) => {}
                _ => drop(listing.snapshots.remove(&number)),
            }
        }
        Ok(listing)
    }

    /// It was derived from the token of the log's last leader.
    pub async fn owner(&self) -> Result<Option<String>> {
        #[derive(Deserialize)]
        struct Label {
            owner: String,
        }
        let label: Option<Label> = self.objects.patient().read_if_whole(self.folder.clone().join(LABEL)).await?;
        Ok(label.map(|label| label.owner))
    }

    async fn read(&self, path: Path) -> Result<Stored> {
        let body = self.objects.patient().read_checked(path.clone()).await?;
        serde_json::from_slice(&body.map_ok(Vec::from).try_concat().await?).map_err(|error| unreadable(&path, error))
    }

    pub async fn entry(&self, number: u64) -> Result<Stored> {
        self.read(self.path(ENTRY, number)).await
    }

    pub async fn snapshot(&self, number: u64) -> Result<Stored> {
        self.read(self.path(SNAPSHOT, number)).await
    }

    /// Gives `false` if the log has moved on. A leader that is running looks only for claims, so one comes first.
    pub async fn end_after(&self, last: u64) -> Result<bool> {
        let (claim, end) = (self.path(ENTRY, last + 1), self.path(ENTRY, last + 2));
        Ok(self.objects.create(&claim, CLAIM.into()).await?
            // The number may have been free only because it was trimmed.
            && self.list().await?.last() == last + 1
            && self.objects.create(&end, seal::sealed(&end, END.to_vec()).into()).await?)
    }
}
