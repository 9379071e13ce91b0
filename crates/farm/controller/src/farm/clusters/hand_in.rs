//! What shards hand in when they end, if it is too large to come with their records.

use crate::farm::{
    leader::Leader,
    state::{Cluster, Life, Standing},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{ByteStream, ClusterId, Error, ErrorKind, Object, Result, link::Upload, object::URL_LIFE};
use std::{sync::Arc, time::Duration};
use tokio_util::sync::CancellationToken;

/// Most late writes were under way already. The last may begin as its URL expires, and take a while.
const DELETION_GAPS: [Duration; 4] =
    [Duration::from_secs(2), Duration::from_secs(10), URL_LIFE, Duration::from_secs(600)];

fn is_over(id: ClusterId, part: u16) -> Error {
    ErrorKind::Conflict.because(format!("part {part} of {id} is over"))
}

impl Leader {
    /// Wraps a write for a shard, unless that is no longer of a current attempt.
    fn admit<F: Future<Output = Result<()>>, W: FnOnce(&mut Cluster) -> F>(
        &self,
        id: ClusterId,
        part: u16,
        kind: Upload,
        write: W,
    ) -> Result<impl Future<Output = Result<()>> + use<F, W>> {
        // Its agent keeps the output, and tries again.
        self.check_not_stranded(id).map_err(|error| ErrorKind::Unavailable.because(error))?;
        let mut farm = self.farm();
        let cluster = farm.clusters.get_mut(&id).ok_or_else(|| is_over(id, part))?;
        cluster
            .parts
            .get(usize::from(part))
            .filter(|part| {
                !part.is_over() || cluster.life == Life::Wanted || cluster.inherited && part.standing != Standing::Lost
            })
            .ok_or_else(|| is_over(id, part))?;
        if kind == Upload::Output {
            cluster.life.reach(Life::HandingIn);
        }
        let write = write(cluster);
        Ok(self.store_results(id, cluster, write))
    }

    /// An agent takes a conflict as final, so it hears of one only once no later leader can think otherwise.
    async fn settled(&self, storing: Result<impl Future<Output = Result<()>>>) -> Result<()> {
        let stored = async { storing?.await }.await;
        if stored.as_ref().is_err_and(|error| error.kind == ErrorKind::Conflict) {
            self.journal.can_answer().await?;
        }
        stored
    }

    /// Lets a shard write by another route.
    pub async fn expect_hand_in(&self, id: ClusterId, part: u16, kind: Upload) -> Result<()> {
        let admitted = self.admit(id, part, kind, |cluster| {
            cluster.may_write_late = true;
            async { Ok(()) }
        });
        self.settled(admitted).await
    }

    /// Stores what a shard hands in. It runs to its end even if the agent hangs up, so that it leaves nothing half made.
    pub async fn hand_in(&self, id: ClusterId, part: u16, kind: Upload, body: ByteStream) -> Result<()> {
        let (objects, broken) = (self.objects().clone(), CancellationToken::new());
        let body = body.inspect_err({
            let broken = broken.clone();
            move |_| broken.cancel()
        });
        let storing = self.admit(id, part, kind, move |cluster| {
            let body = stream::try_unfold((body, cluster.gone.clone()), move |(mut body, gone)| async move {
                let chunk = gone.run_until_cancelled(body.try_next()).await.ok_or_else(|| is_over(id, part))??;
                Ok(chunk.map(|chunk| (chunk, (body, gone))))
            });
            let (object, is_batchs) = (Object::Part { cluster: id, kind, part }, cluster.batch().is_some());
            async move { objects.put_object(&object, body.boxed(), is_batchs).await }
        });
        let is_refused = storing.is_err();
        let stored = self.settled(storing.map(async |storing| tokio::spawn(storing).await?)).await;
        // One that was refused, or that its agent broke off, says nothing of the store.
        if broken.is_cancelled() || is_refused { stored } else { self.note_storing(id, stored) }
    }

    /// Has a cluster's batch say why its results wait, if they do.
    pub fn note_storing(&self, id: ClusterId, stored: Result<()>) -> Result<()> {
        let farm = &mut *self.farm();
        let batch = farm.clusters.get(&id).and_then(Cluster::batch).map(str::to_owned);
        if let Some(queue) = batch.and_then(|batch| farm.queue_mut(&batch)) {
            let refusal = stored.as_ref().err().filter(|error| error.kind == ErrorKind::Unavailable);
            queue.unstored = refusal.map(|error| format!("its results are not yet stored, since {error}"));
        }
        stored
    }

    /// The leader cannot stop a write that goes by another route, so a discarded cluster's results are deleted again.
    /// If it stops leading first, they are strays.
    pub(super) fn delete_late_writes(self: &Arc<Self>, id: ClusterId, cluster: &Cluster) {
        if !cluster.inherited && !cluster.may_write_late {
            return;
        }
        let leader = self.clone();
        self.spawn(async move {
            for gap in DELETION_GAPS {
                tokio::time::sleep(gap).await;
                if leader.journal.durable().await.is_ok() {
                    let _ = leader.objects().delete_results(&leader.journal.lease(), vec![id]).await;
                }
            }
        });
    }
}
