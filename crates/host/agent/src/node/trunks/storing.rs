//! Saving base runs to the store, one at a time, while their clusters run on.

use super::{Boot, LEASE_MS, Paused, fork_stop, replayed::Past, stored::key_here};
use crate::node::Node;
use lockstep_api::{
    ClusterId, ErrorKind, Result,
    catalog::{Label, Request},
};
use lockstep_episode::PrefixKey;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

/// Each holds its memory until it is saved. Further ones are not stored.
const MAX_WAITING: usize = 16;
const PATIENCE: Duration = Duration::from_secs(300);

pub struct Saves {
    waiting: Arc<Semaphore>,
    /// Cancelled once the last to be asked for is over, and so all are.
    last: Mutex<CancellationToken>,
    /// Held by the one [periodic](super::periodic) checkpoint that is being taken.
    pub(super) checkpoints: tokio::sync::Mutex<()>,
}

impl Default for Saves {
    fn default() -> Self {
        let last = CancellationToken::new();
        last.cancel();
        Self { waiting: Arc::new(Semaphore::new(MAX_WAITING)), last: last.into(), checkpoints: <_>::default() }
    }
}

impl Saves {
    /// Waits for those that have been asked for.
    pub(super) async fn finish(&self) {
        let last = self.last.lock().clone();
        last.cancelled().await;
    }
}

/// A base run that is to be stored.
pub(super) struct Unstored {
    pub key: PrefixKey,
    pub at_ns: u64,
    pub past: Option<Past>,
    pub boot: Arc<Boot>,
    pub memory_bytes: u64,
    pub cost: Duration,
    pub paused: Arc<Paused>,
}

impl Node {
    /// Returns once the catalog shows that it is on its way.
    pub(super) async fn store_trunk(self: &Arc<Self>, trunk: Unstored) {
        if let Err(error) = self.offer(trunk).await {
            tracing::info!(%error, "a base run is not stored");
        }
    }

    async fn offer(self: &Arc<Self>, trunk: Unstored) -> Result<()> {
        let Unstored { key, at_ns, past, boot, memory_bytes, cost, paused } = trunk;
        let (id, key, past) = (ClusterId::random(), key_here(key), past.as_ref().map(Past::digest));
        let label = Label { id, key, at_ns, past, boot: boot.id, epoch_ns: boot.epoch_ns, memory_bytes, cost };
        let busy = |_| ErrorKind::NoRoom.because("too many others wait to be saved");
        let held = (self.trunk_saves.waiting.clone().try_acquire_owned().map_err(busy)?, self.data.begin_saving()?);
        self.store.check_room(memory_bytes)?;
        if self.store.ask(Request::Offer { label, age: boot.since.elapsed() }).await?.is_empty() {
            return Ok(());
        }
        let (node, over) = (self.clone(), CancellationToken::new());
        let before = std::mem::replace(&mut *self.trunk_saves.last.lock(), over.clone());
        tokio::spawn(async move {
            let _held = (over.drop_guard(), held);
            before.cancelled().await;
            let saved = tokio::time::timeout(PATIENCE, node.save(paused, &label, &boot)).await;
            if let Err(error) = saved.unwrap_or_else(|late| Err(ErrorKind::Unavailable.because(late))) {
                tracing::info!(%error, "a base run is not stored");
                let _ = node.store.ask(Request::Discard { id }).await;
            }
        });
        Ok(())
    }

    async fn save(&self, paused: Arc<Paused>, label: &Label, boot: &Boot) -> Result<()> {
        let (draft, seal) = (self.store.draft(label.id)?, self.store.seal(label));
        let (file, part) = (draft.file.try_clone()?, &paused.part);
        fork_stop(part, |lease| part.save(lease, LEASE_MS, file, Some(seal))).await?.finish().await?;
        drop(paused);
        boot.hand_over(&self.store, label.id, self.store.put(label.id, draft).await?).await
    }
}
