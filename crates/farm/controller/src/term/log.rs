//! The second copy of a shared store, which is what makes a commit final.
//!
//! etcd forgets commits when a member votes on an old or empty disk, and may then even give the lead back to a deposed
//! controller. So each change is first an entry of a log in the object store, where a number can be taken only once,
//! and then goes to the store. A term begins by *claiming* the next number, which is the one that its predecessor needs,
//! and by giving the store all that it lacks. Whatever a store goes back to is then a beginning of the one log.

mod preview;
mod recovery;
mod upgrade;

pub use preview::{Preview, preview};

use super::{Appender, Change, LEASE, Renewal, deposed};
use crate::{
    Objects, Store,
    objects::{Changes, Lineage, Listing, LogObjects},
    store::{Logged, Write},
};
use futures_util::{FutureExt, future};
use lockstep_api::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use recovery::{Lack, check_passed, filled_gap, identify, lacking, past_gap};
use std::{convert::Infallible, time::Duration};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, timeout},
};

/// The store is at most two entries behind, and a successor must replay those.
const MAX_CHANGES: usize = 1000;
/// etcd takes 1.5 MiB by default. Each leader must replay what is logged, so one larger change would stop them all.
const MAX_CHANGE_BYTES: usize = 1400 << 10;
/// Well within the lease that a successor on another etcd waits out.
const WATCH_GAP: Duration = Duration::from_secs(1);
const SNAPSHOT_GAP: Duration = Duration::from_secs(10);
/// A large store gets this many times as long between snapshots as one takes.
const SNAPSHOT_REST: u32 = 20;

pub struct Log<'a> {
    all_objects: &'a Objects,
    objects: LogObjects<'a>,
    /// As of the last entry that has been made.
    logged: Mutex<Logged>,
    /// The store as this term has written it.
    store: Store,
    to_store: Appender,
    claim: u64,
}

/// The end of a term whose store does not know that it is over.
fn superseded() -> Error {
    ErrorKind::Conflict.because("a later leader has taken over the log")
}

/// Takes the next number of a log, or begins that again if it is behind the store. The listing ends with the claim.
async fn claim_next(objects: &LogObjects<'_>, logged: &mut Logged, to_store: &Appender) -> Result<(u64, Listing)> {
    let mut before = objects.list_own().await?;
    if before.start_for(logged).is_err() {
        // The last leader may have been trimming it. If not, a claim could take the number of an entry that is late.
        before = objects.list_own().await?;
        before.start_for(logged)?;
    }
    // A store of an earlier format may be a backup, and have been upgraded before.
    let is_upgrade = logged.entry == 0 && logged.gaps.is_empty() && before.snapshots.is_empty();
    if (before.last() < logged.entry || is_upgrade) && !logged.is_torn {
        logged.skip_to(past_gap(logged.entry.max(before.last()).max(to_store.term)));
        to_store.note(logged.clone());
        to_store.durable().await?;
    }
    // A claim's number is its term's, so a new log goes on from the terms that the store has had.
    let last = if logged.is_torn { before.last() } else { before.last().max(logged.entry) };
    let mut claim = if last > 0 { last + 1 } else { to_store.term };
    while !objects.claim(claim).await? {
        claim += 1;
    }
    let listing = objects.list_own().await?;
    if listing.last() != claim {
        return Err(deposed());
    }
    Ok((claim, listing))
}

impl<'a> Log<'a> {
    /// Fences every earlier term, and brings the store up to date.
    pub async fn open(store: &Store, all_objects: &'a Objects, to_store: Appender) -> Result<Self> {
        let (store, logged) = (to_store.view(store), to_store.head().and_then(|head| head.logged));
        let left_at = to_store.head().and_then(|head| head.left_at());
        let mut logged = match logged {
            Some(logged) => logged,
            None => identify(&store, left_at, all_objects).await?,
        };
        if let Some((index, log)) = filled_gap(store.name(), &logged, all_objects).await? {
            let first = logged.gaps[index].entries.as_ref().map_or(0, |numbers| numbers.end);
            all_objects.log(store.name(), logged.log).delete(first..).await?;
            logged.gaps.truncate(index);
            logged = Logged { log, entry: 0, is_torn: true, claims: Vec::new(), runs: Vec::new(), ..logged };
        }
        let objects = all_objects.log(store.name(), logged.log);
        // Nothing is written until all has been read, so that a store is left as it was if the log is damaged.
        let (claim, mut listing, Lack { changes, is_torn, runs, gaps, .. }) = loop {
            let (claim, listing) = claim_next(&objects, &mut logged, &to_store).await?;
            let lack = lacking(&objects, &listing, &logged).await?;
            let Some(first) = lack.outrun_from else { break (claim, listing, lack) };
            tracing::warn!("the log was begun from an earlier copy of the store, and is begun again from this one");
            // Its leader must see the claim before that goes.
            if store.is_shared() {
                sleep(LEASE).await;
            }
            if objects.list_own().await?.last() != claim {
                return Err(deposed());
            }
            objects.delete(first..).await?;
        };
        logged.note_claims(&listing);
        logged.note_work(&changes);
        if let Some(gaps) = gaps {
            logged.gaps.retain(|gap| gap.entries.is_none());
            logged.gaps.extend(gaps);
        }
        let caught_up = Logged { entry: claim, is_torn: false, runs, ..logged.clone() };
        let log = Self { all_objects, objects, logged: Mutex::new(caught_up.clone()), store, to_store, claim };
        if is_torn {
            tracing::warn!("the store has gone back, and is restored from the object store");
        }
        // If this is cut short, the next term does it all again.
        log.to_store.note(Logged { is_torn, ..logged.clone() });
        log.forward(changes);
        log.to_store.note(caught_up);
        log.to_store.durable().await?;
        // The log is new, or has lost objects.
        let begins = !listing.snapshots.last().is_some_and(|snapshot| listing.has_all_after(*snapshot));
        if begins {
            // Once there is a snapshot, no later term notes the beginning.
            let left_at = log.to_store.head().and_then(|head| head.left_at());
            log.objects.relabel(Some(upgrade::beginning(&log.store, left_at).await?)).await?;
            log.snapshot(claim).await?;
        } else {
            log.relabel().await;
        }
        // The store did not know of the last leader, so that one's lease has not been waited out.
        listing.entries.remove(&claim);
        if log.store.is_shared() && listing.has_claim_after(logged.entry) {
            sleep(LEASE).await;
        }
        Ok(log)
    }

    /// Says whether the log is now this token's. A full disk must not keep a leader from deleting.
    async fn relabel(&self) -> bool {
        self.objects.relabel(None).await.inspect_err(|error| tracing::warn!(%error, "cannot label the log")).is_ok()
    }

    /// Fails if commits that the store lacks have turned up.
    async fn check_gaps(&self) -> Result<()> {
        let logged = self.logged.lock().clone();
        let found = || ErrorKind::Unavailable.because("the log that seemed lost is back");
        filled_gap(self.store.name(), &logged, self.all_objects).await?.map_or(Ok(()), |_| Err(found()))
    }

    /// Gives the listing in which it has found nothing of another history.
    async fn check_passed(&self) -> Result<Listing> {
        let logged = self.logged.lock().clone();
        let listing = self.objects.list().await?;
        check_passed(&self.objects, &listing, &logged).await.map(|()| listing)
    }

    /// Whether the store could still be restored from a log that turns up.
    fn awaits_work(&self) -> bool {
        self.logged.lock().gaps.iter().any(|gap| !gap.has_work)
    }

    fn forward(&self, changes: Changes) {
        changes.into_iter().for_each(|writes| self.to_store.write(writes));
    }

    /// The store must have this entry. What the snapshot catches of later ones is made whole when they are replayed.
    async fn snapshot(&self, entry: u64) -> Result<()> {
        tokio::try_join!(self.check_gaps(), self.check_passed())?;
        let puts = self.store.contents().await?.into_iter().map(|put| vec![put]);
        let gaps = self.logged.lock().gaps.iter().filter(|gap| gap.entries.is_some()).cloned().collect();
        self.objects.put_snapshot(entry, &[Write::delete_all()].into_iter().chain(puts).collect(), gaps).await?;
        self.objects.trim(entry, self.check_passed().await?).await
    }

    /// The term's appender, and the work behind it, which returns when the term is over.
    pub fn into_appender(self) -> (Appender, impl Future<Output = Result<Infallible>>) {
        let ((changes, taken), began) = (mpsc::unbounded_channel(), self.to_store.last_renewal.clone());
        // The lease begins with the first renewal after the claim has been seen to stand.
        let (renewed, last_renewal) = watch::channel(None);
        let (head, last_renewal) = (self.to_store.head.clone(), began.is_some().then_some(last_renewal));
        let term = self.claim;
        let work = async move {
            tokio::select! {
                ended = self.keep_appending(taken) => ended,
                ended = self.keep_renewing(began, renewed) => ended,
                ended = self.keep_watching() => ended,
                ended = self.keep_trimming() => ended,
            }
        };
        (Appender { term, changes, head, last_renewal, refusal: None }, work)
    }

    async fn keep_appending(&self, mut taken: mpsc::UnboundedReceiver<Change>) -> Result<Infallible> {
        let (mut entry, mut stored) = (self.claim, future::ready(Ok(())).boxed());
        let author = Some(rand::random());
        loop {
            let (mut all, mut changes, mut barriers) = (Vec::new(), Changes::new(), Vec::new());
            if taken.recv_many(&mut all, MAX_CHANGES).await == 0 {
                return Err(super::stopped());
            }
            for change in all {
                match change {
                    Change::Writes(writes) => changes.extend(Some(writes).filter(|writes| !writes.is_empty())),
                    other => barriers.push(other),
                }
            }
            let is_entry = !changes.is_empty();
            if is_entry {
                debug_assert!(changes.iter().flatten().all(Write::is_own), "a snapshot would lack one of {changes:?}");
                if changes.iter().any(|writes| writes.iter().map(Write::bytes).sum::<usize>() > MAX_CHANGE_BYTES) {
                    return Err(ErrorKind::Internal.because("a change is too large for etcd"));
                }
                if self.awaits_work() && changes.iter().flatten().any(Write::is_work) {
                    self.check_gaps().await?;
                }
                entry += 1;
                let lineage = Lineage { author, after: self.logged.lock().last_author() };
                if !self.objects.append(entry, &changes, lineage).await? {
                    // Or else it has met its own write, whose answer was lost.
                    return Err(if self.objects.is_claim(entry).await? == Some(true) {
                        superseded()
                    } else {
                        deposed()
                    });
                }
                let mut logged = self.logged.lock();
                logged.entry = entry;
                logged.note_commit(entry, author);
                logged.note_work(&changes);
                self.forward(changes);
                self.to_store.note(logged.clone());
            }
            barriers.into_iter().for_each(|barrier| drop(self.to_store.changes.send(barrier)));
            if is_entry {
                std::mem::replace(&mut stored, self.to_store.durable().boxed()).await?;
            }
        }
    }

    /// After a lapse, a commit does not prove the lead: the store may have forgotten a whole term that came between.
    async fn keep_renewing(
        &self,
        committed: Option<watch::Receiver<Option<Renewal>>>,
        renewed: watch::Sender<Option<Renewal>>,
    ) -> Result<Infallible> {
        let Some(mut committed) = committed else { return future::pending().await };
        loop {
            let began = *committed.borrow_and_update();
            let has_lapsed = renewed.borrow().is_none_or(Renewal::has_lapsed);
            if has_lapsed && self.objects.list().await?.has_claim_after(self.claim) {
                return Err(superseded());
            }
            renewed.send_replace(began);
            committed.changed().await.map_err(|_| deposed())?;
        }
    }

    /// A leader with nothing to write would not notice that the log has been replaced, or has a leader on another etcd.
    /// It goes on while it cannot look, since the store's lease is proof enough against all others.
    async fn keep_watching(&self) -> Result<Infallible> {
        loop {
            sleep(WATCH_GAP).await;
            let Logged { entry, .. } = *self.logged.lock();
            match tokio::join!(self.objects.is_claim(self.claim), self.objects.is_claim(entry + 1)) {
                (Ok(None), _) => return Err(ErrorKind::Unavailable.because("its claim has gone from the log")),
                (_, Ok(Some(true))) => return Err(superseded()),
                (Ok(Some(is_claim)), _) => {
                    if !is_claim {
                        self.check_passed().await?;
                    }
                    if self.awaits_work() {
                        self.check_gaps().await?;
                    }
                }
                _ => {}
            }
        }
    }

    async fn keep_trimming(&self) -> Result<Infallible> {
        let (mut last, mut gap, mut is_labelled) = (self.claim, SNAPSHOT_GAP, false);
        loop {
            let _ = timeout(gap, self.all_objects.reserve_spent()).await;
            is_labelled = is_labelled || self.relabel().await;
            let (began, logged) = (Instant::now(), self.to_store.head().and_then(|head| head.logged));
            let Some(Logged { entry, .. }) = logged.filter(|logged| logged.entry > last) else {
                match self.check_passed().await {
                    Err(error) if error.kind == ErrorKind::Damaged => return Err(error),
                    _ => continue,
                }
            };
            let (stored, took) = (self.snapshot(entry).await, began.elapsed());
            match stored {
                Ok(()) => last = entry,
                Err(error) if error.kind == ErrorKind::Damaged => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "cannot store a snapshot");
                    sleep(WATCH_GAP).await;
                }
            }
            gap = SNAPSHOT_GAP.max(took * SNAPSHOT_REST);
        }
    }
}

#[cfg(test)]
mod tests;
