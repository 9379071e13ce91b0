//! Starting a client's cluster from the snapshots that it has uploaded.

use crate::farm::leader::Leader;
use lockstep_api::{
    ClusterId, Error, ErrorKind, Result,
    link::{Command, Keeping, Request},
};
use lockstep_episode::Episode;
use lockstep_packing::upload::is_digest;

/// One shard may take this much longer than another.
const LEASE_MS: u64 = 600_000;

impl Leader {
    /// Has the episode ask for a host for each snapshot.
    pub(super) async fn check_snapshots(&self, episode: &mut Episode, snapshots: &[String]) -> Result<()> {
        if snapshots.len() > episode.members.len() || !snapshots.iter().all(|digest| is_digest(digest)) {
            return Err(ErrorKind::BadInput.because("`snapshots` must be as `PUT /v1/snapshots` gave them"));
        }
        episode.spread = Some(snapshots.len() as u16);
        let missing = self.objects().missing_file(snapshots.to_vec()).await?;
        missing.map_or(Ok(()), |digest| {
            Err(ErrorKind::BadInput.because(format!("the snapshot {digest} has not been uploaded")))
        })
    }

    /// A failure comes with the host that it happened on.
    pub(super) async fn restore(
        &self,
        id: ClusterId,
        episode: &Episode,
        snapshots: &[String],
        until_ns: Option<u64>,
    ) -> Result<(), (String, Error)> {
        let restore = |part: usize| Request::Restore { digest: snapshots[part].clone(), lease_ms: LEASE_MS };
        self.launch_by(
            id,
            || episode.outline(),
            None,
            Keeping::OutputAndWarps(<_>::default()),
            Default::default(),
            restore,
        )
        .await?;
        let resume = until_ns.map(|_| Command::Resume { until_ns });
        for command in [Command::Commit { resume: false }].into_iter().chain(resume) {
            self.call(id, 0, command).await.map_err(|error| (String::new(), error))?;
        }
        Ok(())
    }
}
