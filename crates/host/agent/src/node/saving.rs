//! Saving a shard for a client, and making a prepared shard from a snapshot.

use super::{Node, stay::Stay, streams};
use crate::{
    Command, Part, PartSpec, RestoreAs,
    room::{lend, sparing},
    snapshot::Snapshot,
};
use futures_util::{StreamExt, TryStreamExt};
use lockstep_api::{ByteStream, ClusterId, ErrorKind, Result, Team};
use lockstep_packing::{
    saved::{self, SNAPSHOTS_FOLDER},
    upload,
};
use std::{fs::File, path::Path, sync::Arc};
use tokio::io::{AsyncSeekExt, AsyncWriteExt};

impl Node {
    /// A file with no name, at its start.
    async fn spooled(&self, bytes: ByteStream) -> Result<File> {
        let mut bytes = sparing(&self.data.work, bytes)?;
        let mut file = tokio::fs::File::from_std(tempfile::tempfile_in(&self.data.work)?);
        while let Some(chunk) = bytes.try_next().await? {
            file.write_all(&chunk).await?;
        }
        file.flush().await?;
        file.rewind().await?;
        Ok(file.into_std().await)
    }

    /// A paused shard's files and its snapshot, as two tar archives.
    pub(super) async fn saved(&self, id: ClusterId, team: &Team, lease: u64, lease_ms: u64) -> Result<ByteStream> {
        let ((part, lineage), snapshot) = (self.part(id)?, tempfile::tempfile_in(&self.data.work)?);
        part.command(Command::SaveRecording).await?;
        // The save is refused if the lease has run out, so these are of the same moment.
        let output =
            self.spooled(streams::output(self.stay(id)?.folder.clone(), lockstep_api::KeepPasses::All)).await?;
        part.save(lease, lease_ms, snapshot.try_clone()?, None).await?.finish().await?;
        let (digest, snapshot) = tokio::task::spawn_blocking(|| (upload::digest_of(&snapshot), snapshot)).await?;
        let (name, bytes) = (format!("{SNAPSHOTS_FOLDER}/{}/{}", lineage.part, digest?), snapshot.metadata()?.len());
        let [output, snapshot] = lend(team, [output, snapshot])?;
        Ok(output.chain(saved::archive(saved::entry(Path::new(&name), bytes, snapshot))).boxed())
    }

    /// The shard has no prefix, so what a client sent never becomes a cached base run.
    pub(super) async fn restore_upload(self: &Arc<Self>, id: ClusterId, digest: &str, lease_ms: u64) -> Result<()> {
        let (stay, spec) = self.take_spec(id)?;
        let file = self.spooled(upload::checked(digest, self.client.download(&["files", digest], &()).await?)).await?;
        self.restore(&stay, spec, file, RestoreAs::Copy, lease_ms, async |_| Ok(())).await
    }

    /// The controller hears of the shard only after `finish`. [`ErrorKind::BadInput`] means that this host can never run it.
    pub(super) async fn restore<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        stay: &Stay,
        spec: PartSpec,
        file: File,
        how: RestoreAs,
        lease_ms: u64,
        finish: impl FnOnce(Part) -> F,
    ) -> Result<T> {
        self.state.lock().still_preparing(stay)?;
        let host = self.host.clone();
        let restore = move || host.restore(spec, &Snapshot::open(file, None)?, how, lease_ms);
        let restored = tokio::task::spawn_blocking(restore).await?;
        // The leader counts idle base runs' memory as available, so it would choose this host again.
        while matches!(restored, Err(crate::Error::NoRoom { .. })) && self.make_room().await {}
        let part = restored.map_err(|error| match error {
            crate::Error::Refused(why) => ErrorKind::BadInput.because(why),
            error => error.into(),
        })?;
        let adopted = finish(part.clone()).await.and_then(|done| {
            let state = &mut *self.state.lock();
            state.still_preparing(stay)?;
            self.adopt(state, stay.id, part.clone());
            Ok(done)
        });
        if adopted.is_err() {
            part.remove().await;
        }
        adopted
    }
}
