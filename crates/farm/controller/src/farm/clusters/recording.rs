//! Storing a cluster's recording, for others to follow.

use super::launch::unexpected;
use crate::farm::{
    leader::Leader,
    streams::{UNPACKINGS, from_agents, unpacked},
};
use futures_util::{StreamExt, stream};
use lockstep_api::{ClusterId, ErrorKind, Result, link::Target};
use lockstep_episode::{Episode, Follow, Source};
use lockstep_packing::{results, upload};
use lockstep_record::recording::{FOLDER, is_of};
use std::sync::Arc;

/// Whom a recording is stored for.
#[derive(PartialEq)]
pub enum Keeper {
    Caller,
    /// The farm may delete its own at once, so a mark keeps their digests apart from any that a client relies on.
    Farm,
}

impl Leader {
    /// Stores the recording of a cluster that is paused or has a verdict, and gives it with the episode as it ran.
    pub(in crate::farm) async fn upload_recording(self: &Arc<Self>, id: ClusterId) -> Result<(Source, Episode)> {
        let mut ran = self.keep_recording(id, Keeper::Farm).await?;
        Ok((ran.follow.take().ok_or_else(unexpected)?.recording, ran))
    }

    /// Stores the recording of a cluster that is paused or has a verdict, and gives the episode that replays it.
    pub async fn keep_recording(self: &Arc<Self>, id: ClusterId, keeper: Keeper) -> Result<Episode> {
        let _turn = if keeper == Keeper::Caller { UNPACKINGS.acquire().await.ok() } else { None };
        let archives = match from_agents(self, id, usize::MAX, Target::Recording).await? {
            Some(parts) => stream::iter(parts).flatten().boxed(),
            None => self.objects().read_contents(self.objects().output(id).await?.archives),
        };
        let folder = unpacked(archives).await?;
        let is_own = || is_of(&folder.path().join(FOLDER), self.controller.config.version);
        if keeper == Keeper::Farm && matches!(is_own(), Ok(false)) {
            return Err(ErrorKind::NotFound.because(format!("cluster {id} has no recording of this version")));
        }
        let pack = move || {
            let recording = folder.path().join(FOLDER);
            if keeper == Keeper::Farm {
                std::fs::create_dir(recording.join("farm"))?;
            }
            Ok((results::read_episode(folder.path())?, upload::pack(&recording)?))
        };
        let packed: Result<_> = tokio::task::spawn_blocking(pack).await?;
        let (episode, (file, digest)) =
            packed.map_err(|_| ErrorKind::Conflict.because(format!("cluster {id} left no recording")))?;
        self.objects().put_file(&digest, upload::body_of(file)).await?;
        Ok(Episode { follow: Some(Follow { recording: Source::Stored(digest), until_ns: None }), ..episode })
    }
}
