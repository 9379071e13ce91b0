//! This host's share in moving a cluster. A part that has been fenced does nothing until the store has decided its fate.

use super::{
    Node,
    parts::{ended, peer},
};
use crate::{
    Command, RestoreAs,
    capture::CORE_EXTENSION,
    hooks,
    part::{Fence, Remainder, Role},
};
use lockstep_api::{
    ByteStream, ClusterId, ErrorKind, Result,
    link::{self, Answer, LaunchSpec},
    moving::{Move, Placement, Step},
    pipe::pipe,
    upload,
};
use std::{
    fs::{self, File},
    io,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};
use tempfile::TempDir;

const SNAPSHOT_FILE: &str = "snapshot";
const REMAINDER_FILE: &str = "remainder";
const RETRY_GAP: Duration = Duration::from_millis(200);
/// New requests wait meanwhile.
const STREAM_PATIENCE: Duration = Duration::from_millis(250);
const STREAM_CHECK_GAP: Duration = Duration::from_millis(5);

fn link_core_files(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.path().extension().is_some_and(|extension| extension == CORE_EXTENSION) {
            fs::hard_link(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}

impl Node {
    pub(super) async fn take_step(self: &Arc<Self>, id: ClusterId, step: Step) -> Result<Answer> {
        match step {
            Step::Describe => self.spec_of(id).map(|spec| Answer::Spec(Box::new(spec))),
            Step::AwaitStreams => self.await_streams(id).await.map(|()| Answer::Done),
            Step::Fence { lease, from, attempt } => self.fence(id, lease, from, attempt).await,
            Step::Arrive(attempt) => self.arrive(id, attempt).await.map(|()| Answer::Done),
        }
    }

    /// The next agent deletes it, if this one is killed.
    fn scratch_folder(&self) -> io::Result<TempDir> {
        TempDir::new_in(self.data.work.join(super::data::TREES))
    }

    fn check_no_streams(&self, id: ClusterId) -> Result<()> {
        match self.state.lock().parts.get(&id).is_some_and(|held| !held.streams.is_empty()) {
            true => Err(ErrorKind::Conflict.because("a caller's command, connection or download is open")),
            false => Ok(()),
        }
    }

    async fn await_streams(&self, id: ClusterId) -> Result<()> {
        let began = Instant::now();
        while self.check_no_streams(id).is_err() && began.elapsed() < STREAM_PATIENCE {
            tokio::time::sleep(STREAM_CHECK_GAP).await;
        }
        self.check_no_streams(id)
    }

    fn spec_of(&self, id: ClusterId) -> Result<LaunchSpec> {
        let mut spec: LaunchSpec = link::decode(&self.part(id)?.1.spec)?;
        let state = self.state.lock();
        let held = state.parts.get(&id).ok_or_else(ended)?;
        // Its new host would take the next of those points for its fork.
        if held.is_trunk && held.ties.has_points_ahead() {
            return Err(ErrorKind::Conflict.because("it is on its way to a trunk that this host will keep"));
        }
        if held.is_copy {
            spec.episode.stop_following();
        }
        Ok(LaunchSpec { prefix: None, until_ns: spec.until_ns.filter(|_| held.is_trunk), ..spec })
    }

    async fn fence(self: &Arc<Self>, id: ClusterId, fork_stop: u64, from: Placement, attempt: Move) -> Result<Answer> {
        self.check_no_streams(id)?;
        let (fence, fenced) = self.part(id)?.0.fence(Role::Old { fork_stop }).await?;
        self.await_decision(id, fence, Some(from), attempt);
        hooks::move_step("fenced").await;
        Ok(Answer::Fenced(fenced))
    }

    /// `from` is the placement under which the part has run. One that neither placement has stays fenced until it is removed.
    fn await_decision(
        self: &Arc<Self>,
        id: ClusterId,
        fence: Fence,
        from: Option<Placement>,
        Move { to, agents }: Move,
    ) {
        self.state.lock().parts.entry(id).and_modify(|held| held.fence = Some(fence.clone()));
        let node = self.clone();
        tokio::spawn(async move {
            let placement = loop {
                match node.takeover().run_until_cancelled(node.client.placement_after(id, to)).await {
                    Some(Ok(placement)) => break placement,
                    _ => tokio::time::sleep(RETRY_GAP).await,
                }
            };
            if placement.is_some() && placement == from {
                fence.lift();
            } else if placement == Some(to) && agents.contains(&node.agent) {
                hooks::move_step("decided").await;
                fence.lift_among(format!("{id}-{:x}", to.0), agents.into_iter().map(peer).collect());
            }
        });
    }

    /// A fenced part, as a tar archive.
    pub(super) async fn departure(&self, id: ClusterId) -> Result<ByteStream> {
        let fence = self.state.lock().parts.get_mut(&id).and_then(|held| held.fence.take()).ok_or_else(ended)?;
        let (folder, _turn) = (self.scratch_folder()?, self.saves.acquire().await);
        let remainder = fence.save(File::create_new(folder.path().join(SNAPSHOT_FILE))?).await?;
        link_core_files(&self.folder(id), folder.path())?;
        hooks::move_step("saved").await;
        Ok(pipe(move || {
            fs::write(folder.path().join(REMAINDER_FILE), link::encode(&remainder))?;
            // The folder lasts for as long as its pieces do.
            Ok(upload::archive_of(folder.path().to_owned(), <_>::default(), |_| true)
                .inspect(move |_| _ = folder.path()))
        }))
    }

    async fn arrive(self: &Arc<Self>, id: ClusterId, attempt: Move) -> Result<()> {
        let (mut spec, folder) = (self.take_spec(id)?, self.scratch_folder()?);
        let archive = self.client.departure(id, attempt.to, spec.part).await?;
        upload::unpack_output(archive, folder.path().to_owned()).await?;
        let remainder: Remainder = link::decode(&tokio::fs::read(folder.path().join(REMAINDER_FILE)).await?)?;
        let role = Role::New { remainder, replay: spec.replay.take() };
        let runs_to_its_end = !spec.steered && spec.until_ns.is_none();
        let snapshot = File::open(folder.path().join(SNAPSHOT_FILE))?;
        let fence = self.restore(id, spec, snapshot, RestoreAs::Same, u64::MAX, async |part| {
            link_core_files(folder.path(), &self.folder(id))?;
            let (fence, _) = part.fence(role).await?;
            // Only its old host's time sharing can have paused it.
            if runs_to_its_end {
                tokio::spawn(async move { part.command(Command::Resume { until_ns: None }).await });
            }
            Ok(fence)
        });
        self.await_decision(id, fence.await?, None, attempt);
        hooks::move_step("restored").await;
        Ok(())
    }
}
