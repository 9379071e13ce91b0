//! Format 4 kept each commit twice: first in a log among the objects, and then in etcd. This finds what the two add up to.
//!
//! A farm whose log was away went on from etcd, and noted a *gap*. If commits have turned up in one, there are two
//! histories, and a person must choose.

use super::{StoresMark, store::MARK};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{Error, ErrorKind, Result};
use lockstep_state::{LEASE, Records};
use lockstep_store::{Gap, Objects, OldListing, OldLog, found, identity::holds_work};
use serde::Deserialize;

const ENTRIES_AT_ONCE: usize = 16;

/// How much of which log etcd holds.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Logged {
    log: u64,
    /// It has this entry and all before it.
    entry: u64,
    /// A snapshot was being restored, so it is in no state that the farm ever had.
    is_torn: bool,
    gaps: Vec<Gap>,
    /// The latest claims and commits that it has passed.
    claims: Vec<u64>,
    runs: Vec<Run>,
}

/// The entries that one term has made.
#[derive(Deserialize)]
struct Run {
    first: u64,
    last: u64,
    author: Option<u64>,
}

pub struct Whole {
    pub records: Records,
    log: Option<u64>,
    /// The last number that the log or etcd has used.
    pub last: u64,
    /// A leader that etcd does not know of may be running.
    has_stranger: bool,
}

pub struct History<'a> {
    pub objects: &'a Objects,
    /// etcd's prefix.
    pub name: &'a str,
    pub owner: &'a str,
}

fn two_histories(sign: impl std::fmt::Display) -> Error {
    ErrorKind::Damaged.because(format!(
        "the farm cannot be imported, since {sign}. To import what etcd has, move `log/` out of the object store. To \
         import what the log has, start on an empty etcd"
    ))
}

impl History<'_> {
    fn log(&self, log: u64) -> OldLog<'_> {
        self.objects.old_log(self.name, log)
    }

    /// Takes what etcd has.
    pub async fn read(&self, stored: Records, logged: Option<&Logged>) -> Result<Whole> {
        if let Some(logged) = logged {
            // etcd began empty, so any other log may be its true past.
            if logged.gaps.iter().any(|gap| gap.entries.is_none()) && self.has_work_beside(logged.log).await? {
                return Err(two_histories("another log has work that etcd lacks"));
            }
            return self.catch_up(stored, logged).await;
        } else if stored.is_empty() {
            return self.join().await;
        }
        // A release with no log has left it. Its first log would have been named by its mark.
        let log = stored.get::<StoresMark>(MARK)?.map_or(0, |mark| mark.farm.0);
        let listing = self.log(log).list().await?;
        if !listing.snapshots.is_empty() || self.has_work_beside(log).await? {
            return Err(two_histories(
                "etcd is from before the log began, and each may have work that the other lacks",
            ));
        }
        Ok(Whole { records: stored, log: Some(log), last: listing.last(), has_stranger: false })
    }

    /// What each log of this token has, but for one.
    async fn whole_logs(&self, but: Option<u64>) -> Result<Vec<Whole>> {
        let mut all = Vec::new();
        for log in self.objects.old_logs(self.name).await? {
            if Some(log) != but && self.log(log).owner().await?.is_none_or(|owner| owner == self.owner) {
                all.push(self.catch_up(Records::default(), &Logged { log, ..Logged::default() }).await?);
            }
        }
        Ok(all)
    }

    async fn has_work_beside(&self, log: u64) -> Result<bool> {
        Ok(self.whole_logs(Some(log)).await?.iter().any(|other| holds_work(&other.records)))
    }

    /// An empty etcd gets the only log that has work.
    async fn join(&self) -> Result<Whole> {
        let mut logs = self.whole_logs(None).await?;
        logs.sort_by_key(|log| !holds_work(&log.records));
        if let [Whole { log: Some(one), .. }, Whole { log: Some(other), records, .. }, ..] = &logs[..]
            && holds_work(records)
        {
            let why =
                format!("etcd is empty, and logs {one} and {other} under `log/` in the object store both have work");
            return Err(ErrorKind::Damaged.because(format!("{why}. Move away the one that is not to be imported")));
        } else if logs.is_empty() && !self.objects.old_logs(self.name).await?.is_empty() {
            return Err(ErrorKind::BadInput.because(
                "etcd is empty, and the object store has the log of a farm with another token. Give a new farm its own \
                 --objects; to import that farm, start a controller with the token that it last had",
            ));
        }
        let nothing = Whole { records: Records::default(), log: None, last: 0, has_stranger: false };
        Ok(logs.into_iter().next().unwrap_or(nothing))
    }

    async fn catch_up(&self, mut records: Records, logged: &Logged) -> Result<Whole> {
        let log = self.log(logged.log);
        let listing = log.list().await?;
        check_nothing_was_passed_over(&log, &listing, logged).await?;
        let (mut from, mut author) = (logged.entry, logged.runs.last().and_then(|run| run.author));
        match listing.snapshots.last().filter(|snapshot| **snapshot > from || logged.is_torn) {
            Some(&number) => {
                let snapshot = log.snapshot(number).await?;
                let leaves_out = |gaps: &[Gap]| gaps.iter().flat_map(|gap| &gap.entries).any(|it| it.contains(&from));
                if !logged.is_torn && leaves_out(&snapshot.gaps) && !leaves_out(&logged.gaps) {
                    return Err(two_histories("etcd has commits that the log was begun without"));
                }
                (from, author, records) = (number, None, Records::default());
                records.apply(snapshot.changes.into_iter().flatten());
            }
            None if logged.is_torn => {
                let why = "etcd was being restored from the log in the object store, which now has no snapshot";
                return Err(ErrorKind::Damaged.because(why));
            }
            // A log's first claim may have any number.
            None if from == 0 && listing.commits(..).next().is_none() => from = listing.last(),
            None => {}
        }
        if !(from + 1..=listing.last()).all(|number| listing.entries.contains_key(&number)) {
            return Err(two_histories(format!("etcd is behind the log, which lacks entries after {from}")));
        }
        let later = stream::iter(Vec::from_iter(listing.commits(from + 1..)));
        let mut entries = later.map(|number| log.entry(number)).buffered(ENTRIES_AT_ONCE);
        while let Some(entry) = entries.try_next().await? {
            if entry.lineage.after.zip(author).is_some_and(|(its, own)| its != own) {
                return Err(two_histories("the log goes on from commits that etcd lacks"));
            }
            author = entry.lineage.author;
            records.apply(entry.changes.into_iter().flatten());
        }
        let has_stranger = listing.entries.range(logged.entry + 1..).any(|(_, is_claim)| *is_claim);
        let last = listing.last().max(if logged.is_torn { 0 } else { logged.entry });
        Ok(Whole { records, log: Some(logged.log), last, has_stranger })
    }

    /// Ends the log, or an earlier release on an empty or older etcd would lead from it. Gives all that it had by then.
    pub async fn end(&self, stored: &Records, logged: Option<&Logged>) -> Result<Whole> {
        loop {
            let whole = self.read(stored.clone(), logged).await?;
            let Some(log) = whole.log else { return Ok(whole) };
            if self.log(log).end_after(whole.last).await? {
                if whole.has_stranger {
                    tokio::time::sleep(LEASE).await;
                }
                return Ok(whole);
            }
        }
    }
}

/// Fails if the log has a commit in one of etcd's gaps, or in the place of one of its claims or commits.
async fn check_nothing_was_passed_over(log: &OldLog<'_>, listing: &OldListing, logged: &Logged) -> Result<()> {
    let passed_over = || Err(two_histories("the log has commits that etcd went on without"));
    for numbers in logged.gaps.iter().filter_map(|gap| gap.entries.clone()) {
        if listing.commits(numbers.clone()).next().is_some() || listing.snapshots.range(numbers).next().is_some() {
            return passed_over();
        }
    }
    let claims = logged.claims.iter().filter(|number| **number <= logged.entry).map(|number| (*number..=*number, None));
    let runs = logged.runs.iter().map(|run| (run.first..=run.last, Some(run.author)));
    for (numbers, author) in Vec::from_iter(claims.chain(runs)) {
        let Some(number) = listing.commits(numbers).next() else { continue };
        match found(log.entry(number).await) {
            Ok(Some(entry)) if Some(entry.lineage.author) != author => return passed_over(),
            Err(error) if error.kind != ErrorKind::Damaged => return Err(error),
            // It is etcd's own, or a disk has spoilt it.
            _ => {}
        }
    }
    Ok(())
}
