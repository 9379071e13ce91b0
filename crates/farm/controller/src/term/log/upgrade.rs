//! Weighs a store of a release that kept no log against the log that an earlier upgrade began.
//!
//! Such a store is a backup, which must catch up, unless that release has gone on from it and taken work.

use super::recovery::{caught_up, past_gap};
use crate::{
    Objects, Store, farm,
    objects::Beginning,
    store::{Logged, MARK, Moment, Write},
};
use lockstep_api::{ClusterId, ErrorKind, Result};
use serde::{Deserialize, de::IgnoredAny};
use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

/// What logs need of a store's mark.
#[derive(Deserialize)]
pub struct Mark {
    pub farm: u64,
    #[serde(default, rename = "sweeps")]
    count: u64,
    /// Of the leader that wrote it. Those that kept no log gave none.
    format: Option<u32>,
}

/// What tells a batch's record from that of another with its name, and from its own earlier ones.
#[derive(Deserialize)]
struct Batch {
    submitted_at_ns: u64,
    snapshot: Option<String>,
    ended_at_s: Option<u64>,
    #[serde(default)]
    removed: bool,
}

impl Batch {
    fn read(record: &str) -> Option<Self> {
        serde_json::from_str(record).ok()
    }
}

/// All keys and values but those that an idle leader changes.
type Work = BTreeSet<(String, String)>;

async fn work(store: &Store) -> Result<Work> {
    let record = |put| if let Write::Put(key, value) = put { Some((key, value)) } else { None };
    Ok(store.contents().await?.into_iter().filter(Write::holds_work).filter_map(record).collect())
}

/// A name may have been given to another batch since, or in another history.
fn identity((key, value): &(String, String)) -> (&String, Option<u64>) {
    (key, key.starts_with("batch/").then(|| Batch::read(value)).flatten().map(|batch| batch.submitted_at_ns))
}

/// The batches, and the clusters that have ended.
fn identities(work: &Work) -> BTreeSet<(&String, Option<u64>)> {
    work.iter().filter(|(key, _)| key.starts_with("batch/") || key.starts_with("ended/")).map(identity).collect()
}

/// Whether a batch that both have is no further on in the first, and has no other verdicts there.
fn shared_batches_go_on(from: &Work, to: &Work) -> bool {
    let values = BTreeMap::from_iter(to.iter().map(|(key, value)| (key, value)));
    let goes_on = |(key, record): &(String, String)| {
        let id = key.strip_prefix("batch/")?;
        let (earlier, later) = (Batch::read(record)?, Batch::read(values.get(key)?)?);
        let keeps = |folder: String| {
            let mut own = from.range((folder.clone(), String::new())..).take_while(|(key, _)| key.starts_with(&folder));
            own.all(|(key, value)| values.get(key).is_none_or(|other| *other == value))
        };
        (earlier.submitted_at_ns == later.submitted_at_ns).then(|| {
            earlier.ended_at_s.is_none_or(|date_s| later.ended_at_s == Some(date_s))
                && earlier.removed <= later.removed
                && farm::verdict_folders(id).into_iter().all(keeps)
        })
    };
    from.iter().filter_map(goes_on).all(|goes_on| goes_on)
}

fn digest(work: &Work) -> Result<[u8; 32]> {
    Ok(blake3::hash(&serde_json::to_vec(work)?).into())
}

pub async fn beginning(store: &Store, left_at: Option<Moment>) -> Result<Beginning> {
    let mark_count = store.get::<Mark>(MARK).await?.map_or(0, |mark| mark.count);
    Ok(Beginning { date_s: farm::date().as_secs(), mark_count, work: digest(&work(store).await?)?, left_at })
}

/// How a store lies to the one that a log began from, if that is known. No date shows it, since one may have been wrong.
fn order(mark: &Mark, left_at: Option<Moment>, first: Beginning) -> Option<Ordering> {
    match mark.count.cmp(&first.mark_count) {
        // That release raised its mark only every ten minutes.
        Ordering::Equal => Some(left_at?.cmp(&first.left_at?)),
        unequal => Some(unequal),
    }
}

/// Whether a batch of the log has left none of the objects that it stored. One that had stored none shows nothing.
async fn was_deleted(id: &str, record: &str, logged: &Store, objects: &Objects) -> Result<bool> {
    #[derive(Deserialize)]
    struct Verdict {
        cluster: ClusterId,
    }
    let Some(batch) = Batch::read(record) else { return Ok(false) };
    let [verdicts, chunks] = farm::verdict_folders(id);
    let (verdicts, chunks) = (logged.all::<Verdict>(&verdicts).await?, logged.all::<IgnoredAny>(&chunks).await?);
    if batch.removed || verdicts.is_empty() && chunks.is_empty() && batch.snapshot.is_none() {
        return Ok(batch.removed);
    }
    if let Some((_, last)) = verdicts.last()
        && objects.ending(last.cluster).await?.is_some()
    {
        return Ok(false);
    }
    Ok(!objects.has_batch(&farm::batch_folder(id, batch.submitted_at_ns)).await?)
}

/// Whether the objects show that each batch and ended cluster that only the log has was deleted. Order alone does not,
/// since a history that was given up for a backup has the same marks and terms as the one that went on.
async fn lacks_only_deleted(stored: &Work, logged: &Store, objects: &Objects) -> Result<bool> {
    let known = identities(stored);
    for (key, value) in work(logged).await?.iter().filter(|put| !known.contains(&identity(put))) {
        let is_left = match key.split_once('/') {
            Some(("batch", id)) => !was_deleted(id, value, logged, objects).await?,
            Some(("ended", id)) => match id.parse() {
                Ok(id) => objects.ending(id).await?.is_some(),
                Err(_) => false,
            },
            _ => false,
        };
        if is_left {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The entry that the store counts as having: none if it is to catch up, or one past a log that has nothing to give.
pub async fn place(store: &Store, mark: &Mark, left_at: Option<Moment>, objects: &Objects) -> Result<u64> {
    let log = objects.log(store.name(), mark.farm);
    let listing = log.list_own().await?;
    // An earlier release replaces the objects' mark as it leads, but so does a backup.
    let found = objects.mark().await?.and_then(|bytes| serde_json::from_slice::<Mark>(&bytes).ok());
    let is_backup = found.is_some_and(|found| found.farm == mark.farm && found.format.is_some());
    if listing.snapshots.is_empty() {
        return Ok(0);
    }
    let first = log.beginning().await?;
    let order = first.and_then(|first| order(mark, left_at, first));
    // The log may have begun from an earlier backup still.
    if is_backup && order.is_none_or(Ordering::is_lt) {
        return Ok(0);
    }
    let (stored, first_work) = (work(store).await?, first.map(|first| first.work));
    if first_work == Some(digest(&stored)?) {
        return Ok(0);
    }
    let copy = caught_up(store, &log, &listing, &Logged::default()).await?;
    let logged = work(&copy).await?;
    // What a store lacks that is surely no older than the log may have been deleted on purpose.
    // The earlier release may have gone on from an older backup, and so have higher terms without being later.
    let is_later = first.is_some_and(|first| mark.count > first.mark_count);
    let is_later_backup = is_backup && order.is_some_and(Ordering::is_gt);
    // A backup with the log's first mark has nothing to lose if the log knows of all its work.
    let is_known =
        if is_backup { identities(&stored).is_subset(&identities(&logged)) } else { stored.is_subset(&logged) };
    // One with an earlier commit may be a backup, whose further work was removed before the upgrade.
    let has_added = logged.is_subset(&stored)
        && left_at.zip(first.and_then(|it| it.left_at)).is_some_and(|(it, first)| it >= first);
    let goes_on = first_work == Some(digest(&logged)?) && (is_later || is_later_backup || has_added);
    if goes_on && shared_batches_go_on(&logged, &stored) && lacks_only_deleted(&stored, &copy, objects).await? {
        Ok(past_gap(listing.last()))
    } else if stored == logged || (!is_later && is_known) {
        Ok(0)
    } else {
        Err(ErrorKind::Damaged.because(
            "the log in the object store has work that the store lacks, and an earlier release may have taken work \
             without it; see `Two histories` in the manual",
        ))
    }
}
