//! The farm's [catalog](lockstep_api::catalog) of stored base runs. Agents write and read the snapshots, and the leader
//! deletes them.

use super::{date, leader::Leader};
use crate::store::Write;
use lockstep_api::{
    ClusterId, ErrorKind, Object, Result,
    catalog::{Caps, Catalog, Request, StoredTrunk},
};
use std::{
    collections::HashSet,
    convert::Infallible,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

/// Another format would have another name.
pub const FOLDER: &str = "trunks-1/";
const CAPS: Caps = Caps { trunks: 4096, bytes: 64 << 30, space: None };
/// A disk that fills up gets the snapshots' room this soon.
const TRIM_GAP: Duration = Duration::from_secs(1);
/// A write may end after its snapshot has left the catalog, so the store is listed this often even if nothing has.
const LISTING_GAP: Duration = Duration::from_secs(600);

impl Leader {
    pub(super) async fn load_stored_trunks(&self) -> Result<()> {
        let all = self.store().all::<StoredTrunk>(FOLDER).await?;
        *self.catalog.lock() = all.into_iter().map(|(_, trunk)| trunk).collect();
        self.take_stock();
        Ok(())
    }

    /// A change is answered once it is durable, so that no later leader gives the same branches out again.
    pub async fn ask_catalog(&self, request: Request) -> Result<Vec<StoredTrunk>> {
        let tie = match request {
            Request::OfferCheckpoint { label, run } => match self.batch_stamp_of(run).await? {
                Some(stamp) => Some((label.id, stamp)),
                None => return Ok(Vec::new()),
            },
            _ => None,
        };
        let answer = {
            let catalog = &mut *self.catalog.lock();
            let answer = catalog.answer(request, date().as_secs());
            tie.into_iter().for_each(|(id, stamp)| catalog.tie_to_batch(id, stamp));
            if let Request::List { .. } = request {
                return Ok(answer);
            }
            self.write_trunks(catalog, answer.iter().map(|trunk| trunk.label.id));
            self.has_catalog_changed.fetch_or(!answer.is_empty(), Relaxed);
            answer
        };
        self.farm().warmth.stock.hear(&answer, Instant::now());
        self.replan.notify_one();
        self.journal.durable().await.map(|()| answer)
    }

    /// The run may have ended while its checkpoint was written.
    async fn batch_stamp_of(&self, run: ClusterId) -> Result<Option<u64>> {
        let running = {
            let farm = self.farm();
            farm.clusters.get(&run).map(|it| Some(farm.batches.get(it.batch()?)?.record.submitted_at_ns))
        };
        match running {
            Some(stamp) => Ok(stamp),
            None => match self.objects().belonging(run).await {
                Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
                belonging => Ok(belonging?.batch_stamp),
            },
        }
    }

    /// A checkpoint has all that its run had in memory, secrets too. The farm's lock comes first.
    fn drop_deleted_batches_checkpoints(&self) {
        let (farm, catalog) = (self.farm(), &mut *self.catalog.lock());
        if catalog.has_ties() {
            let kept = farm.batches.values().filter(|batch| !batch.record.removed);
            let stamps = HashSet::<_>::from_iter(kept.map(|batch| batch.record.submitted_at_ns));
            let dropped = catalog.drop_orphans(|stamp| stamps.contains(&stamp));
            self.write_trunks(catalog, dropped.into_iter());
        }
    }

    /// Tells placing of all that has left the catalog. The farm's lock comes first.
    fn take_stock(&self) {
        self.farm().warmth.stock.hear_all(self.catalog.lock().current(date().as_secs()), Instant::now());
    }

    /// Lets nothing more grow from any of them. That costs only boots.
    pub(super) fn distrust_stored_trunks(&self) {
        let catalog = &mut *self.catalog.lock();
        let boots = HashSet::<_>::from_iter(catalog.boots());
        let distrust = |boot| catalog.answer(Request::Distrust { boot }, date().as_secs());
        let changed = Vec::from_iter(boots.into_iter().flat_map(distrust));
        self.write_trunks(catalog, changed.iter().map(|trunk| trunk.label.id));
    }

    fn write_trunks(&self, catalog: &Catalog, ids: impl Iterator<Item = ClusterId>) {
        let write = |id| match (format!("{FOLDER}{id}"), catalog.get(id)) {
            (key, Some(trunk)) => Write::put(key, trunk),
            (key, None) => Write::Delete(key),
        };
        let writes = Vec::from_iter(ids.map(write));
        if !writes.is_empty() {
            self.journal.write(writes);
        }
    }

    /// Gives the snapshots that are left.
    fn trim_trunks(&self) -> HashSet<ClusterId> {
        let caps = Caps { space: self.objects().space(), ..CAPS };
        let catalog = &mut *self.catalog.lock();
        let changed = catalog.trim(caps, date().as_secs());
        changed.iter().for_each(|id| self.write_trunks(catalog, [*id].into_iter()));
        catalog.snapshots().collect()
    }

    pub(super) async fn keep_trimming_trunks(&self) -> Infallible {
        let (mut due, mut listed) = (tokio::time::Instant::now(), HashSet::new());
        loop {
            tokio::time::sleep(TRIM_GAP).await;
            let now = tokio::time::Instant::now();
            self.drop_deleted_batches_checkpoints();
            let before = std::mem::replace(&mut listed, self.trim_trunks());
            self.take_stock();
            // A snapshot may have come and gone since the last look.
            if self.has_catalog_changed.swap(false, Relaxed) || before != listed || now >= due {
                due = if self.delete_unlisted_trunks().await.is_ok() { now + LISTING_GAP } else { now };
            }
        }
    }

    pub(super) async fn delete_unlisted_trunks(&self) -> Result<()> {
        for object in self.objects().snapshots_from(&(0..u64::MAX)).await? {
            let Object::Snapshot(name) = &object else { continue };
            if name.parse().is_ok_and(|id| !self.catalog.lock().wants_snapshot(id)) {
                self.journal.still_leads().await?;
                self.objects().delete_object(&self.journal.lease(), &object).await?;
            }
        }
        // An earlier term's write leaves its draft if the controller was killed, or the folder was away.
        self.journal.still_leads().await?;
        self.objects().check_mounted().await?;
        self.objects()
            .delete_unfinished_snapshots(&self.journal.lease(), date().saturating_sub(self.since.elapsed()))
            .await
    }
}
