//! Storing a base run's recording, so that other hosts can follow it.

use crate::farm::{
    clusters::inspector::Inspector,
    leader::Leader,
    state::{Open, Recording},
};
use lockstep_api::{ClusterId, ErrorKind, Result, link::HEARTBEAT};
use lockstep_episode::PlanNs;
use std::sync::Arc;

/// Stores the recording of a head that is paused or has ended.
pub fn take_recording(leader: &Arc<Leader>, batch: &str, open: &mut Open, head: ClusterId, until_ns: PlanNs) {
    let before = std::mem::replace(&mut open.recording, Recording::Taking);
    open.recorded = Some(head);
    let (task, batch, root) = (leader.clone(), batch.to_owned(), open.job.root);
    leader.spawn(async move {
        let take = async || -> Result<_> {
            let record = Inspector::of(&task).record(head).await?;
            Ok(match record.not_replayable {
                Some(reason) => {
                    tracing::info!(batch, reason, "a base run cannot be replayed, so its branches stay on its hosts");
                    Recording::Impossible
                }
                None => {
                    let (upload, ran) = task.upload_recording(head).await?;
                    let booted_as = record.boot.and_then(|name| name.parse().ok());
                    // The record has its own seed, which may not be the one that it booted with.
                    let boot = ran.seed.map(|seed| (seed, record.epoch_ns));
                    Recording::Stored { upload, until_ns, boot, forks: ran.as_branch, booted_as }
                }
            })
        };
        // Until it counts as in use, a search could delete it as its own twin.
        let _accepting = task.accepting.read().await;
        let recording = match take().await {
            Ok(recording) => recording,
            Err(error) if error.kind == ErrorKind::Unavailable => {
                tokio::time::sleep(HEARTBEAT).await;
                before
            }
            Err(error) => {
                tracing::warn!(batch, %error, "cannot store a base run's recording");
                Recording::Impossible
            }
        };
        let farm = &mut *task.farm();
        farm.agenda.add_job(&batch, root);
        // By now the name may be another batch's.
        let open = farm.queue_mut(&batch).and_then(|queue| queue.open_mut(root));
        if let Some(open) = open.filter(|open| open.recorded == Some(head)) {
            open.recording = recording;
            task.journal.write([open.save_recording(&batch)]);
        }
        task.replan.notify_one();
    });
}
