//! Finds what a store lacks of its log. It writes nothing.
//!
//! A log that seems lost may only be late, as behind a mount or in a copy that is under way. The farm goes on from the
//! store, and notes a [`Gap`]. If commits turn up there, they are the farm's true past: the store is restored from them,
//! unless it has taken work of its own meanwhile. Then there are two histories, and a person must choose.
//!
//! Snapshots list the gaps too, since the commits may also turn up in a store, such as a later backup. The same rule holds.

use super::upgrade;
use crate::{
    Objects, Store, farm,
    objects::{Changes, Listing, LogObjects, found},
    store::{Gap, Head, Logged, MARK, Moment, Run, Write},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{Error, ErrorKind, Result};

const ENTRIES_AT_ONCE: usize = 16;
const CLAIMS_NOTED: usize = 16;
const RUNS_NOTED: usize = 8;
const GAP_ENTRIES: u64 = 1 << 36;

/// Where a log is begun again, past every number that the one it replaces may have. That one may itself have been begun
/// again from the same backup, so the date decides: no log gains an entry each microsecond.
pub fn past_gap(entry: u64) -> u64 {
    Some(farm::date().as_micros() as u64).filter(|date_us| *date_us > entry).unwrap_or(entry + GAP_ENTRIES)
}

fn leave_out(gaps: &[Gap], entry: u64) -> Option<&Gap> {
    gaps.iter().find(|gap| gap.entries.as_ref().is_some_and(|numbers| numbers.contains(&entry)))
}

/// The entry from which on a history has only gone on without its log, and taken no work. What a store held before its
/// first log has no number, so that counts as work.
pub fn idle_since(gaps: &[Gap]) -> Option<u64> {
    gaps.iter().filter(|gap| !gap.has_work).filter_map(|gap| Some(gap.entries.as_ref()?.start - 1)).find(|it| *it > 0)
}

fn note_work(gaps: &mut [Gap], changes: &Changes) {
    let is_work = changes.iter().flatten().any(Write::is_work);
    gaps.iter_mut().for_each(|gap| gap.has_work |= is_work);
}

impl Logged {
    /// Goes on at a later number. Tries that got no further, as on a full disk, share one gap.
    pub(super) fn skip_to(&mut self, entry: u64) {
        let is_last = |gap: &mut Gap| gap.entries.as_ref().is_some_and(|it| it.end == self.entry + 1);
        let first = self.gaps.pop_if(is_last).and_then(|gap| gap.entries).map_or(self.entry + 1, |it| it.start);
        self.gaps.push(Gap { entries: Some(first..entry + 1), has_work: false });
        self.entry = entry;
    }

    pub(super) fn note_work(&mut self, changes: &Changes) {
        note_work(&mut self.gaps, changes);
    }

    /// Where a log with these gaps was begun again from an earlier copy of this store, if that is all that it has.
    /// It fails if each has work that the other lacks.
    fn outruns(&self, gaps: &[Gap]) -> Result<Option<u64>> {
        let reached = idle_since(&self.gaps).unwrap_or(self.entry);
        // An upgrade that has only skipped to its first number has made no commit there.
        let has_commit = !self.is_torn && leave_out(&self.gaps, reached).is_none();
        let Some(numbers) = leave_out(gaps, reached).filter(|_| has_commit).and_then(|gap| gap.entries.as_ref()) else {
            return Ok(None);
        };
        match idle_since(gaps) {
            Some(entry) if entry < reached && leave_out(&self.gaps, entry).is_none() => Ok(Some(numbers.end)),
            _ => Err(ErrorKind::Damaged.because(
                "the store has commits that the log in the object store was begun without, and the log has work that \
                 the store lacks; see `Two histories` in the manual",
            )),
        }
    }

    pub(super) fn note_commit(&mut self, number: u64, author: Option<u64>) {
        match self.runs.last_mut().filter(|run| run.author == author) {
            Some(run) => run.last = number,
            None => self.runs.push(Run { first: number, last: number, author }),
        }
        self.runs.drain(..self.runs.len().saturating_sub(RUNS_NOTED));
    }

    pub(super) fn last_author(&self) -> Option<u64> {
        self.runs.last()?.author
    }

    pub(super) fn note_claims(&mut self, listing: &Listing) {
        let noted = self.claims.last().map_or(self.entry, |last| self.entry.max(*last));
        self.claims.extend(listing.entries.range(noted + 1..).filter_map(|(number, is)| is.then_some(number)));
        self.claims.drain(..self.claims.len().saturating_sub(CLAIMS_NOTED));
    }
}

impl Listing {
    pub(super) fn last(&self) -> u64 {
        self.entries.keys().last().max(self.snapshots.last()).copied().unwrap_or(0)
    }

    pub(super) fn has_claim_after(&self, entry: u64) -> bool {
        self.entries.range(entry + 1..).any(|(_, is_claim)| *is_claim)
    }

    pub(super) fn has_all_after(&self, entry: u64) -> bool {
        (entry + 1..=self.last()).all(|number| self.entries.contains_key(&number))
    }

    /// Whether no term has got beyond its claim.
    fn is_unbegun(&self) -> bool {
        self.entries.values().all(|is_claim| *is_claim)
            && self.entries.keys().next().is_none_or(|first| self.has_all_after(*first))
    }

    /// The snapshot that a store needs, if any. It fails unless all that the store lacks is here.
    pub(super) fn start_for(&self, logged: &Logged) -> Result<Option<u64>> {
        let snapshot = self.snapshots.last().copied().filter(|snapshot| *snapshot > logged.entry || logged.is_torn);
        let from = snapshot.unwrap_or(logged.entry);
        if logged.is_torn && snapshot.is_none() {
            let why = "the store must be restored from the log in the object store, which has no snapshot";
            return Err(ErrorKind::Damaged.because(why));
        }
        let is_whole = if from == 0 { self.is_unbegun() } else { self.has_all_after(from) };
        let why = || format!("the store is behind the log in the object store, which lacks entries after {from}");
        if is_whole { Ok(snapshot) } else { Err(ErrorKind::Damaged.because(why())) }
    }
}

/// The place in a log of a store that names none, as it is empty or of an earlier format.
pub async fn identify(store: &Store, left_at: Option<Moment>, objects: &Objects) -> Result<Logged> {
    let start_of = |log| Logged { log, store: rand::random(), ..Logged::default() };
    if let Some(mark) = store.get::<upgrade::Mark>(MARK).await? {
        let entry = upgrade::place(store, &mark, left_at, objects).await?;
        return Ok(Logged { entry, ..start_of(mark.farm) });
    }
    // Format 1 had no mark.
    if !store.contents().await?.is_empty() {
        return Ok(start_of(0));
    }
    let is_first = objects.logs(store.name()).await?.is_empty();
    match log_to_join(store.name(), objects).await? {
        Some(log) => Ok(start_of(log)),
        None if is_first => {
            Ok(Logged { gaps: vec![Gap { entries: None, has_work: false }], ..start_of(rand::random()) })
        }
        None => Err(ErrorKind::BadInput.because(
            "etcd is empty, and the object store has the log of a farm with another token. Give a new farm its own \
             --objects or --etcd-prefix; to go on with that farm, start a controller with the token that it last had",
        )),
    }
}

/// A start on empty stores leaves a log with no work, which is no rival to one that has some.
async fn holds_work(log: &LogObjects<'_>) -> Result<bool> {
    match lacking(log, &log.list_own().await?, &Logged::default()).await {
        Err(error) if error.kind == ErrorKind::Damaged => Ok(true),
        all => all.map(|lack| lack.changes.iter().flatten().any(Write::holds_work)),
    }
}

async fn logs_with_work(name: &str, logs: &[u64], objects: &Objects) -> Result<Vec<u64>> {
    let mut found = Vec::new();
    for &log in logs {
        if holds_work(&objects.log(name, log)).await? {
            found.push(log);
        }
    }
    Ok(found)
}

/// The log for an empty store. Dates, which a copy changes, decide only among those that have nothing to lose.
async fn log_to_join(name: &str, objects: &Objects) -> Result<Option<u64>> {
    let own = objects.own_logs(name).await?;
    let with_work = if own.len() > 1 { logs_with_work(name, &own, objects).await? } else { Vec::new() };
    if let [one, other, ..] = with_work[..] {
        return Err(ErrorKind::Damaged.because(format!(
            "etcd is empty, and logs {one} and {other} in the object store both have work; see `Two histories` in the \
             manual"
        )));
    }
    Ok(with_work.first().or(own.first()).copied())
}

/// The log in which commits have turned up in a gap.
async fn filler(name: &str, own: u64, gap: &Gap, objects: &Objects) -> Result<Option<u64>> {
    let Some(numbers) = &gap.entries else {
        let mut others = objects.own_logs(name).await?;
        others.retain(|other| *other != own);
        let with_work = logs_with_work(name, &others, objects).await?;
        return Ok(with_work.first().or(others.first().filter(|_| !gap.has_work)).copied());
    };
    let Listing { entries, snapshots } = objects.log(name, own).list_own().await?;
    let has_entry = entries.range(numbers.clone()).any(|(_, is_claim)| !is_claim);
    Ok((has_entry || snapshots.range(numbers.clone()).next().is_some()).then_some(own))
}

/// Whether a store is yet to get work from its log, as after a commit to the log alone.
async fn lacks_work(log: &LogObjects<'_>, logged: &Logged) -> Result<bool> {
    match lacking(log, &log.list_own().await?, logged).await {
        Err(error) if error.kind == ErrorKind::Damaged => Ok(false),
        all => all.map(|lack| lack.changes.iter().flatten().any(Write::is_work)),
    }
}

/// The first of a store's gaps in which commits have turned up, and the log that has them.
pub async fn filled_gap(name: &str, logged: &Logged, objects: &Objects) -> Result<Option<(usize, u64)>> {
    for (index, gap) in logged.gaps.iter().enumerate() {
        let Some(log) = filler(name, logged.log, gap, objects).await? else { continue };
        if !gap.has_work && !lacks_work(&objects.log(name, logged.log), logged).await? {
            return Ok(Some((index, log)));
        }
        if let Some(log) = filler(name, logged.log, &Gap { has_work: true, ..gap.clone() }, objects).await? {
            return Err(ErrorKind::Damaged.because(format!(
                "log {log} in the object store has commits that the store lacks, and the farm took work while they \
                 were away; see `Two histories` in the manual"
            )));
        }
    }
    Ok(None)
}

fn copied_in(number: u64) -> Error {
    ErrorKind::Damaged.because(format!(
        "entry {number} was copied into the log after the farm had gone on without it; see `Two histories` in the manual"
    ))
}

/// Fails if a commit has been copied over one of the store's claims or commits, so that it has gone on without it.
/// What came late begins where a term did, so each term's first commit that is there shows it.
pub async fn check_passed(log: &LogObjects<'_>, listing: &Listing, logged: &Logged) -> Result<()> {
    let claims = logged.claims.iter().filter(|number| **number <= logged.entry).map(|number| (*number..=*number, None));
    let runs = logged.runs.iter().map(|run| (run.first..=run.last, Some(run.author)));
    for (numbers, author) in Vec::from_iter(claims.chain(runs)) {
        // A claim among them may be that of a controller that woke after they were trimmed.
        let Some((&number, _)) = listing.entries.range(numbers).find(|(_, is_claim)| !**is_claim) else { continue };
        match found(log.entry(number).await) {
            Ok(Some((_, lineage))) if Some(lineage.author) != author => return Err(copied_in(number)),
            Err(error) if error.kind != ErrorKind::Damaged => return Err(error),
            // It is the store's own, or a disk has spoilt it.
            _ => {}
        }
    }
    Ok(())
}

/// All that a store lacks.
pub struct Lack {
    pub changes: Changes,
    /// Whether they begin with a snapshot.
    pub is_torn: bool,
    /// The store's, once it has them.
    pub runs: Vec<Run>,
    /// Its gaps with numbers, if a snapshot gives it those of another store.
    pub gaps: Option<Vec<Gap>>,
    /// Where the part of the log begins that is only an earlier copy of the store. It must take none of the changes then.
    pub outrun_from: Option<u64>,
}

/// Reads and checks it.
pub async fn lacking(log: &LogObjects<'_>, listing: &Listing, logged: &Logged) -> Result<Lack> {
    let snapshot = listing.start_for(logged)?;
    check_passed(log, listing, logged).await?;
    let (mut changes, mut gaps) = match snapshot {
        Some(snapshot) => {
            let (puts, gaps) = log.snapshot(snapshot).await?;
            // This release may have more kinds of keys to delete than the one that made it.
            ([Write::delete_all()].into_iter().chain(puts.into_iter().skip(1)).collect(), gaps)
        }
        None => (Changes::new(), None),
    };
    let later = listing.entries.range(snapshot.unwrap_or(logged.entry) + 1..);
    let later: Vec<_> = later.filter_map(|(number, is_claim)| (!is_claim).then_some(*number)).collect();
    let read = |number| async move { log.entry(number).await.map(|entry| (number, entry)) };
    let mut entries = stream::iter(later).map(read).buffered(ENTRIES_AT_ONCE);
    let mut passed = if snapshot.is_some() { Logged::default() } else { logged.clone() };
    while let Some((number, (more, lineage))) = entries.try_next().await? {
        if lineage.after.zip(passed.last_author()).is_some_and(|(its, own)| its != own) {
            return Err(copied_in(number));
        }
        passed.note_commit(number, lineage.author);
        gaps.iter_mut().for_each(|gaps| note_work(gaps, &more));
        changes.extend(more);
    }
    let outrun_from = logged.outruns(gaps.as_deref().unwrap_or_default())?;
    Ok(Lack { changes, is_torn: snapshot.is_some(), runs: passed.runs, gaps, outrun_from })
}

/// A copy in memory of a store, with all that it lacks.
pub async fn caught_up(store: &Store, log: &LogObjects<'_>, listing: &Listing, logged: &Logged) -> Result<Store> {
    let mut writes = store.contents().await?;
    let lack = lacking(log, listing, logged).await?;
    if lack.outrun_from.is_some() {
        return Err(ErrorKind::Damaged.because("the log in the object store is of an earlier copy of the store"));
    }
    writes.extend(lack.changes.concat());
    let copy = Store::in_memory();
    copy.swap(None, &Head::default().to_bytes(), &writes).await?;
    Ok(copy)
}
