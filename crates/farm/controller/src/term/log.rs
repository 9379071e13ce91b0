//! The second copy of a shared store, which is what makes a commit final.
//!
//! etcd forgets commits when a member votes on an old or empty disk, and may then even give the lead back to a deposed
//! controller. So each change is first an entry of a log in the object store, where a number can be taken only once,
//! and then goes to the store. A term begins by *claiming* the next number, which is the one that its predecessor needs,
//! and by giving the store all that it lacks. Whatever a store goes back to is then a beginning of the one log.

use super::{Change, Journal, LEASE, deposed};
use crate::{
    Objects, Store,
    objects::{Changes, Listing, LogObjects},
    store::{Logged, MARK, Write},
};
use futures_util::{FutureExt, StreamExt, TryStreamExt, future, stream};
use lockstep_api::{ErrorKind, Result};
use serde::Deserialize;
use std::{convert::Infallible, time::Duration};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep},
};

/// The store is at most two entries behind, and a successor must replay those.
const MAX_CHANGES: usize = 1000;
const ENTRIES_AT_ONCE: usize = 16;
const SNAPSHOT_GAP: Duration = Duration::from_secs(10);
/// A large store gets this many times as long between snapshots as one takes.
const SNAPSHOT_REST: u32 = 20;

pub struct Log<'a> {
    objects: LogObjects<'a>,
    id: u64,
    /// The store as this term has written it.
    store: Store,
    to_store: Journal,
    claim: u64,
}

/// The identity that the sweeper has given a store since before there were logs.
#[derive(Deserialize)]
struct Mark {
    farm: u64,
}

impl Listing {
    fn last(&self) -> u64 {
        self.entries.keys().last().max(self.snapshots.last()).copied().unwrap_or(0)
    }

    fn has_claim_after(&self, entry: u64) -> bool {
        self.entries.range(entry + 1..).any(|(_, is_claim)| *is_claim)
    }

    fn has_all_after(&self, entry: u64) -> bool {
        (entry + 1..=self.last()).all(|number| self.entries.contains_key(&number))
    }

    /// Whether no term has got beyond its claim.
    fn is_unbegun(&self) -> bool {
        self.entries.values().all(|is_claim| *is_claim)
            && self.entries.keys().next().is_none_or(|first| self.has_all_after(*first))
    }
}

impl<'a> Log<'a> {
    /// Fences every earlier term, and brings the store up to date.
    pub async fn open(store: &Store, objects: &'a Objects, to_store: Journal) -> Result<Self> {
        let (store, logged) = (to_store.view(store), to_store.head().and_then(|head| head.logged));
        let logged = match logged {
            Some(logged) => logged,
            None => Logged { log: Self::identify(&store, objects).await?, entry: 0 },
        };
        let objects = objects.log(store.name(), logged.log);
        let before = objects.list_own().await?;
        // A claim's number is its term's, so a new log goes on from the terms that the store has had.
        let mut claim =
            Some(before.last().max(logged.entry)).filter(|last| *last > 0).map_or(to_store.term, |it| it + 1);
        while !objects.claim(claim).await? {
            claim += 1;
        }
        let mut listing = objects.list_own().await?;
        if listing.last() != claim {
            return Err(deposed());
        }
        let log = Self { objects, id: logged.log, store, to_store, claim };
        log.catch_up(logged.entry, &listing).await?;
        if !listing.snapshots.last().is_some_and(|snapshot| listing.has_all_after(*snapshot)) {
            log.begin().await?;
        }
        // The store did not know of the last leader, so that one's lease has not been waited out.
        listing.entries.remove(&claim);
        if log.store.is_shared() && listing.has_claim_after(logged.entry) {
            sleep(LEASE).await;
        }
        Ok(log)
    }

    /// The log of a store that names none, as it is empty or of an earlier format.
    async fn identify(store: &Store, objects: &Objects) -> Result<u64> {
        Ok(match store.get::<Mark>(MARK).await? {
            Some(mark) => mark.farm,
            // Format 1 had no mark.
            None if !store.contents().await?.is_empty() => 0,
            None => objects.latest_log(store.name()).await?.unwrap_or_else(rand::random),
        })
    }

    /// Replays what follows the entry that the store has. If that is cut short, the next term does it all again.
    async fn catch_up(&self, has: u64, listing: &Listing) -> Result<()> {
        let snapshot = listing.snapshots.last().copied().filter(|snapshot| *snapshot > has);
        let from = snapshot.unwrap_or(has);
        let is_whole = if from == 0 { listing.is_unbegun() } else { listing.has_all_after(from) };
        if !is_whole {
            let why = format!("the store is behind the log in the object store, which lacks entries after {from}");
            return Err(ErrorKind::Damaged.because(why));
        }
        self.to_store.note(Logged { log: self.id, entry: has });
        if let Some(snapshot) = snapshot {
            tracing::warn!("the store has gone back, and is restored from the object store");
            self.forward(self.objects.snapshot(snapshot).await?);
        }
        let later = listing.entries.range(from + 1..).filter_map(|(number, is_claim)| (!is_claim).then_some(*number));
        let later: Vec<_> = later.collect();
        let mut entries = stream::iter(later).map(|number| self.objects.entry(number)).buffered(ENTRIES_AT_ONCE);
        while let Some(changes) = entries.try_next().await? {
            self.forward(changes);
        }
        self.to_store.note(Logged { log: self.id, entry: self.claim });
        self.to_store.durable().await
    }

    /// Makes the log whole from here on, when it is new or has lost objects.
    async fn begin(&self) -> Result<()> {
        if self.objects.claim(self.claim).await? {
            let why = "the object store ignores `If-None-Match`, without which controllers cannot share it";
            return Err(ErrorKind::BadInput.because(why));
        }
        self.snapshot(self.claim).await
    }

    fn forward(&self, changes: Changes) {
        changes.into_iter().for_each(|writes| self.to_store.write(writes));
    }

    /// The store must have this entry. What the snapshot catches of later ones is made whole when they are replayed.
    async fn snapshot(&self, entry: u64) -> Result<()> {
        let puts = self.store.contents().await?.into_iter().map(|put| vec![put]);
        self.objects.put_snapshot(entry, &[Write::delete_all().to_vec()].into_iter().chain(puts).collect()).await?;
        self.objects.trim(entry).await
    }

    /// The term's journal, and the work behind it, which returns when the term is over.
    pub fn into_journal(self) -> (Journal, impl Future<Output = Result<Infallible>>) {
        let ((changes, taken), began) = (mpsc::unbounded_channel(), self.to_store.last_renewal.clone());
        // The lease begins with the first renewal after the claim has been seen to stand.
        let (renewed, last_renewal) = watch::channel(None);
        let (head, last_renewal) = (self.to_store.head.clone(), began.is_some().then_some(last_renewal));
        let term = self.claim;
        let work = async move {
            tokio::select! {
                ended = self.keep_appending(taken) => ended,
                ended = self.keep_renewing(began, renewed) => ended,
                never = self.keep_trimming() => Ok(never),
            }
        };
        (Journal { term, changes, head, last_renewal, refusal: None }, work)
    }

    async fn keep_appending(&self, mut taken: mpsc::UnboundedReceiver<Change>) -> Result<Infallible> {
        let (mut entry, mut stored) = (self.claim, future::ready(Ok(())).boxed());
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
                entry += 1;
                if !self.objects.append(entry, &changes).await? {
                    return Err(deposed());
                }
                self.forward(changes);
                self.to_store.note(Logged { log: self.id, entry });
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
        committed: Option<watch::Receiver<Option<Instant>>>,
        renewed: watch::Sender<Option<Instant>>,
    ) -> Result<Infallible> {
        let Some(mut committed) = committed else { return future::pending().await };
        loop {
            let began = *committed.borrow_and_update();
            let has_lapsed = renewed.borrow().is_none_or(|before| before.elapsed() >= LEASE);
            if has_lapsed && self.objects.list().await?.has_claim_after(self.claim) {
                return Err(deposed());
            }
            renewed.send_replace(began);
            committed.changed().await.map_err(|_| deposed())?;
        }
    }

    async fn keep_trimming(&self) -> Infallible {
        let (mut last, mut gap) = (self.claim, SNAPSHOT_GAP);
        loop {
            sleep(gap).await;
            let (began, logged) = (Instant::now(), self.to_store.head().and_then(|head| head.logged));
            let Some(Logged { entry, .. }) = logged.filter(|logged| logged.entry > last) else { continue };
            match self.snapshot(entry).await {
                Ok(()) => last = entry,
                Err(error) => tracing::warn!(%error, "cannot store a snapshot"),
            }
            gap = SNAPSHOT_GAP.max(began.elapsed() * SNAPSHOT_REST);
        }
    }
}

#[cfg(test)]
mod tests;
