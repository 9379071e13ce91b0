//! Handing in what shards leave, and sending whatever is too large for the link. A slow store may take any time over it.

use super::{Node, streams};
use crate::part::RESULTS_FOLDER;
use futures_util::{FutureExt, StreamExt, TryStreamExt, future::OptionFuture, stream};
use lockstep_api::{
    ByteStream, ClusterId, ErrorKind, KeepPasses, Object, Result,
    link::{self, MAX_INLINE_OUTPUT_BYTES, Upload},
};
use lockstep_client::Movement;
use std::{path::Path, time::Duration};
use tokio::{sync::OwnedSemaphorePermit, task::spawn_blocking, time::sleep};
use tokio_util::bytes::Bytes;
use walkdir::WalkDir;

/// The leader holds inline outputs in memory until they are stored, so each host may have only so much there.
pub(super) const INLINE_BUDGET_BYTES: usize = 512 << 10;
/// S3 must be told a body's size. One that is larger than this is made twice, and first only measured.
const MOST_BYTES_HELD: u64 = 4 << 20;
/// Results up to this size are still handed in at the end of a notice. Each file counts as the second more.
const MOST_LATE_BYTES: u64 = 4 << 20;
const FILE_COST_BYTES: u64 = 4 << 10;
/// An upload that does not move for this long starts again, with twice the patience.
const FIRST_PATIENCE: Duration = Duration::from_secs(120);
const FIRST_RETRY_GAP: Duration = Duration::from_millis(250);
const LONGEST_RETRY_GAP: Duration = Duration::from_secs(2);
/// A proxy that fails this often, while the link through it works, may never pass the upload on.
const MOST_PROXY_ERRORS: u32 = 8;

pub(super) enum Destination<'a> {
    /// A path of the leader's.
    Parcel(&'a [&'a str]),
    /// An object, and its size.
    Store(&'a Object, u64),
    /// A shard's files, and whether its cluster is a batch's, and so can run again.
    Results(&'a Object, bool),
}

impl Node {
    fn kept(&self, id: ClusterId) -> KeepPasses {
        self.state.lock().parts.get(&id).map(|held| held.kept).unwrap_or_default()
    }

    /// An ended shard's output, compressed, if it can travel with the record. The permit must last as long as the shard.
    pub(super) async fn inline_output(&self, id: ClusterId) -> Option<(Bytes, OwnedSemaphorePermit)> {
        let (stay, kept) = (self.stay(id).ok()?, self.kept(id));
        let pack = move || {
            let mut archive = std::io::Cursor::new(vec![0; MAX_INLINE_OUTPUT_BYTES].into_boxed_slice());
            streams::write_output(&stay.folder, kept, &mut archive).ok()?;
            Some(link::compress_output(&archive.get_ref()[..archive.position() as usize]))
        };
        let output = spawn_blocking(pack).await.ok()??;
        let room = self.inline_budget.clone().try_acquire_many_owned(output.len() as u32).ok()?;
        Some((output, room))
    }

    pub(super) async fn hand_in(&self, cluster: ClusterId, part: u16, kind: Upload) -> Result<()> {
        let (stay, kept) = (self.stay(cluster)?, self.kept(cluster));
        let body = || match kind {
            Upload::Output => streams::output(stay.folder.clone(), kept),
            Upload::Warps => streams::warps(&stay.folder),
        };
        let can_be_remade = self.part(cluster).is_ok_and(|(_, lineage)| !lineage.steered);
        let object = Object::Part { cluster, kind, part };
        let to = || Destination::Results(&object, can_be_remade);
        tokio::select! {
            handed_in = crate::hooks::move_step(kind.as_str()).then(|()| self.upload(to(), body)) => return handed_in,
            true = self.are_results_too_late(&stay.folder), if kind == Upload::Output && !can_be_remade => {}
        }
        self.upload(to(), || streams::output_without_results(stay.folder.clone())).await?;
        Err(ErrorKind::Unavailable
            .because("its `results` are left out, since the agent's notice was too short for them"))
    }

    /// Waits until the agent's notice is nearly over, and says whether a shard's results would take the output's time.
    async fn are_results_too_late(&self, folder: &Path) -> bool {
        self.last_call.cancelled().await;
        let files = WalkDir::new(folder.join(RESULTS_FOLDER)).into_iter().flatten();
        let mut sizes = files.filter_map(|file| file.metadata().ok()).map(|file| file.len() + FILE_COST_BYTES);
        let is_large = move || sizes.try_fold(MOST_LATE_BYTES, u64::checked_sub).is_none();
        spawn_blocking(is_large).await.unwrap_or(true)
    }

    /// Puts an object in the object store, however long that takes. `body` gives the same `bytes` each time.
    pub async fn store(&self, object: &Object, bytes: u64, body: impl Fn() -> ByteStream) -> Result<()> {
        self.upload(Destination::Store(object, bytes), body).await
    }

    async fn try_upload(&self, to: &Destination<'_>, body: impl Fn() -> ByteStream) -> Result<()> {
        let object = match *to {
            Destination::Parcel(path) => return self.client.put_stream(path, body()).await,
            Destination::Store(object, bytes) => return self.client.put_object(object, bytes, body).await,
            Destination::Results(object, _) => object,
        };
        let (mut measured, mut bytes, mut held) = (body(), 0, Some(Vec::new()));
        while let Some(chunk) = measured.try_next().await? {
            bytes += chunk.len() as u64;
            held = held.filter(|_| bytes <= MOST_BYTES_HELD);
            held.iter_mut().for_each(|held| held.push(chunk.clone()));
        }
        let body = || held.clone().map_or_else(&body, |held| stream::iter(held).map(Ok).boxed());
        self.client.put_object(object, bytes, body).await
    }

    /// Keeps trying while the farm or its store is out of reach, since nothing else has a copy, and logs each new reason.
    /// Each try at a hand-in takes a turn of its own, so that what cannot be stored holds up nothing else.
    pub(super) async fn upload(&self, to: Destination<'_>, body: impl Fn() -> ByteStream) -> Result<()> {
        let (mut patience, mut gap, mut last_reason) = (FIRST_PATIENCE, FIRST_RETRY_GAP, String::new());
        let (may_give_up, mut proxy_errors) = (matches!(to, Destination::Results(_, true)), 0);
        let name = match to {
            Destination::Parcel(path) => path.join("/"),
            Destination::Store(object, _) | Destination::Results(object, _) => object.key(),
        };
        loop {
            let turn = OptionFuture::from(matches!(to, Destination::Results(..)).then(|| self.uploads.acquire())).await;
            let (takeover, movement) = (self.takeover(), Movement::default());
            let reason = tokio::select! {
                sent = self.try_upload(&to, || movement.watch(body())) => match sent {
                    Err(error) if error.kind == ErrorKind::Unavailable => {
                        proxy_errors += u32::from(error.is_from_proxy() && self.state.lock().outbox.is_some());
                        if may_give_up && proxy_errors == MOST_PROXY_ERRORS {
                            return Err(error);
                        }
                        error.message
                    }
                    sent => return sent,
                },
                () = takeover.cancelled() => "another controller leads".to_owned(),
                () = movement.stalled(patience) => {
                    patience *= 2;
                    format!("it has not moved for {:?}", patience / 2)
                }
            };
            drop(turn);
            if reason != last_reason {
                tracing::warn!(upload = name, reason, "an upload starts again");
            }
            sleep(gap).await;
            (gap, last_reason) = (LONGEST_RETRY_GAP.min(gap * 2), reason);
        }
    }
}
