//! This host's share in moving a cluster. A shard that has been fenced does nothing until the store has decided its fate.

use super::{
    Node,
    parts::{ended, peer},
    stay::Stay,
    ways::{self, Deadline, Way},
};
use crate::{
    Command, RestoreAs,
    capture::CORE_EXTENSION,
    hooks,
    part::{Fence, Remainder, Role},
    room::sparing,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{
    ByteStream, ClusterId, ErrorKind, Result,
    link::{self, Agent, Answer, LaunchSpec, ToController},
    moving::{Event, Fate, Move, Placement, Recorded, Step},
    pipe::pipe,
};
use lockstep_packing::{saved, upload};
use rustix::fs::{MemfdFlags, memfd_create};
use std::{
    fs::{self, File},
    io,
    path::Path,
    sync::Arc,
    time::Duration,
};
use tempfile::TempDir;
use tokio::{
    net::TcpStream,
    time::{Instant, sleep, timeout},
};
use tokio_util::bytes::Bytes;

const SNAPSHOT_FILE: &str = "snapshot";
const REMAINDER_FILE: &str = "remainder";
/// Says where the snapshot can be fetched, and its size.
const OFFER_FILE: &str = "offer";
const RETRY_GAP: Duration = Duration::from_millis(200);
/// A cluster stands still while it waits for a request to the leader, so one that brings nothing for this long is given up.
const STALL: Duration = Duration::from_secs(5);

/// A shard that is fenced for one try at a move.
pub struct Departure {
    to: Placement,
    fence: Fence,
    /// Its new host may read this until the move is decided.
    snapshot: Option<Arc<File>>,
    /// Until it has been sent.
    remainder: Option<Remainder>,
}

fn is_core_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == CORE_EXTENSION)
}

fn link_core_files(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if is_core_file(&entry.path()) {
            fs::hard_link(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}

async fn unless_stalled<T>(patience: Duration, next: impl Future<Output = T>) -> Result<T> {
    let stalled = |_| ErrorKind::Unavailable.because(format!("none of its snapshot came for {patience:?}"));
    timeout(patience, next).await.map_err(stalled)
}

async fn reach(Agent { name, address, .. }: &Agent) -> Result<()> {
    let dial = async { timeout(link::SILENCE, TcpStream::connect(address)).await? };
    dial.await
        .map(drop)
        .map_err(|error| ErrorKind::Unavailable.because(format!("host {name} is out of reach: {error}")))
}

impl Node {
    pub(super) async fn take_step(self: &Arc<Self>, id: ClusterId, step: Step) -> Result<Answer> {
        match step {
            Step::Describe => return self.spec_of(id).map(|spec| Answer::Spec(Box::new(spec))),
            Step::Reach(peer) => reach(&peer).await?,
            Step::AwaitStreams => self.await_streams(id).await?,
            Step::CutStreams => self.cut_streams(id).await?,
            Step::Fence { lease, attempt } => return self.fence(id, lease, attempt).await,
            Step::Pack => self.pack(id).await?,
            Step::Arrive { attempt, failures, left_ms } => {
                let by = left_ms.and_then(|ms| Instant::now().checked_add(Duration::from_millis(ms)));
                self.arrive(id, attempt, STALL * (failures + 1), Deadline { by, may_give_up: failures == 0 }).await?
            }
        }
        Ok(Answer::Done)
    }

    fn note_move(&self, stay: &Stay, event: Event) {
        let mut state = self.state.lock();
        if let Some(held) = state.parts.get_mut(&stay.id).filter(|_| !stay.over.is_cancelled()) {
            held.standing.take(event);
        }
    }

    fn spec_of(&self, id: ClusterId) -> Result<LaunchSpec> {
        let mut spec: LaunchSpec = link::decode(&self.part(id)?.1.spec)?;
        let state = self.state.lock();
        let held = state.parts.get(&id).ok_or_else(ended)?;
        // Its new host would take the next of those points for its fork.
        if held.is_trunk && held.ties.has_points_ahead() {
            return Err(ErrorKind::Conflict.because("it is on its way to a base run that this host will cache"));
        }
        if held.is_copy {
            spec.episode.stop_following();
        }
        Ok(LaunchSpec { prefix: None, until_ns: spec.until_ns.filter(|_| held.is_trunk), ..spec })
    }

    async fn fence(self: &Arc<Self>, id: ClusterId, fork_stop: u64, attempt: Move) -> Result<Answer> {
        self.check_no_streams(id)?;
        let (stay, part) = (self.stay(id)?, self.part(id)?.0);
        // Any other stop would bar the move, whose own keeps the shard just as still.
        let brief_stop = self.state.lock().parts.get(&id).map(|held| held.brief_stop.clone());
        brief_stop.unwrap_or_default().end(&part).await;
        let (fence, fenced) = part.fence(Role::Old { fork_stop }).await?;
        let departure = Some(Departure { to: attempt.id.to, fence: fence.clone(), snapshot: None, remainder: None });
        self.state.lock().parts.entry(id).and_modify(|held| held.departure = departure);
        self.note_move(&stay, Event::Fenced { attempt: attempt.id, is_kept: attempt.agents.contains(&self.agent) });
        self.await_decision(&stay, fence, attempt);
        hooks::move_step("fenced").await;
        Ok(Answer::Fenced(fenced))
    }

    fn await_decision(self: &Arc<Self>, stay: &Stay, fence: Fence, Move { id: attempt, agents }: Move) {
        let (node, id, to) = (self.clone(), stay.id, attempt.to);
        // Its peers may hear of the decision, and dial, long before it does.
        let name = format!("{id}-{:x}", to.0).into();
        self.host.0.network.iter().for_each(|network| network.reserve(&name));
        tokio::spawn(stay.over.clone().run_until_cancelled_owned(async move {
            let recorded = node.placement_after(id, to).await;
            if recorded.placement == Some(to) && agents.contains(&node.agent) {
                hooks::move_step("decided").await;
            }
            let state = &mut *node.state.lock();
            let Some(held) = state.parts.get_mut(&id) else { return };
            held.departure.take_if(|it| it.to == to);
            match held.standing.take(Event::Heard(attempt, recorded)) {
                Some(Fate::Stay) => fence.lift(),
                Some(Fate::Move) => fence.lift_among(name, agents.into_iter().map(peer).collect()),
                Some(Fate::Drop) => {
                    tokio::spawn(state.remove(id));
                    state.outbox.iter().for_each(|outbox| drop(outbox.send(ToController::Dropped(id))));
                }
                None => {}
            }
        }));
    }

    /// A slow store looks like a stall, so each request that is given up is followed by a more patient one.
    async fn placement_after(&self, id: ClusterId, to: Placement) -> Recorded {
        let mut patience = STALL;
        loop {
            match timeout(patience, self.takeover().run_until_cancelled(self.client.placement_after(id, to))).await {
                Ok(Some(Ok(recorded))) => return recorded,
                Ok(_) => sleep(RETRY_GAP).await,
                Err(_) => patience += STALL,
            }
        }
    }

    fn with_departure<T>(&self, id: ClusterId, work: impl FnOnce(&mut Departure) -> Option<T>) -> Result<T> {
        let done = self.state.lock().parts.get_mut(&id).and_then(|held| work(held.departure.as_mut()?));
        done.ok_or_else(|| ErrorKind::Conflict.because("the move has been given up"))
    }

    async fn pack(&self, id: ClusterId) -> Result<()> {
        let (to, fence) = self.with_departure(id, |it| Some((it.to, it.fence.clone())))?;
        let _turn = self.saves.acquire().await;
        let save = async |file: io::Result<File>| {
            let file = file?;
            fence.save(file.try_clone()?).await.map(|remainder| (file, remainder))
        };
        let (snapshot, remainder) = match save(tempfile::tempfile_in(&self.data.work)).await {
            // A disk that is full or failing may be the very reason for the drain.
            Err(crate::Error::Host(_)) => {
                save(memfd_create(SNAPSHOT_FILE, MemfdFlags::CLOEXEC).map(File::from).map_err(Into::into)).await
            }
            packed => packed,
        }?;
        hooks::move_step("saved").await;
        self.with_departure(id, |it| {
            (it.to == to).then(|| (it.snapshot, it.remainder) = (Some(snapshot.into()), Some(remainder)))
        })
    }

    /// A shard that has been packed, as tar archives. The first request gets all but the snapshot, which is only offered.
    /// A host that cannot fetch that from here asks again.
    pub(super) fn departure(&self, id: ClusterId) -> Result<ByteStream> {
        let (snapshot, remainder) = self.with_departure(id, |it| Some((it.snapshot.clone()?, it.remainder.take())))?;
        let (stay, bytes) = (self.stay(id)?, snapshot.metadata()?.len());
        let Some(remainder) = remainder else {
            return Ok(saved::archive(saved::entry(
                Path::new(SNAPSHOT_FILE),
                bytes,
                upload::body_of(snapshot.try_clone()?),
            )));
        };
        let is_wanted = |name: &Path| name.as_os_str().is_empty() || is_core_file(name);
        let cores = pipe(move || Ok(upload::archive_of(stay.folder.clone(), <_>::default(), is_wanted)));
        let entry =
            |name, bytes: Bytes| saved::entry(Path::new(name), bytes.len() as u64, stream::iter([Ok(bytes)]).boxed());
        let offer = entry(OFFER_FILE, link::encode(&(self.swarm.offer(&snapshot), bytes)));
        Ok(cores.chain(saved::archive(entry(REMAINDER_FILE, link::encode(&remainder)).chain(offer).boxed())).boxed())
    }

    /// The next agent deletes the folder, if this one is killed.
    async fn fetch_departure(
        &self,
        id: ClusterId,
        to: Placement,
        part: u16,
        patience: Duration,
        deadline: Deadline,
    ) -> Result<TempDir> {
        let new_folder = || TempDir::new_in(self.data.work.join(super::data::TREES));
        let (folder, other) = (new_folder()?, new_folder()?);
        let through_leader = async |folder: &Path| {
            let archives = unless_stalled(patience, self.client.departure(id, to, part)).await??;
            let archives = stream::try_unfold(archives, move |mut rest| async move {
                Ok(unless_stalled(patience, rest.try_next()).await??.map(|chunk| (chunk, rest)))
            });
            upload::unpack_output(sparing(folder, archives.fuse().boxed())?, folder.to_owned()).await
        };
        through_leader(folder.path()).await?;
        let (spool, bytes) = link::decode(&tokio::fs::read(folder.path().join(OFFER_FILE)).await?)?;
        let [snapshot, relayed] = [&folder, &other].map(|folder| folder.path().join(SNAPSHOT_FILE));
        let direct = self.swarm.take_whole(spool, bytes, File::create(&snapshot)?);
        let arrived =
            |way| fs::metadata(if way == Way::Direct { &snapshot } else { &relayed }).map_or(0, |it| it.len());
        if ways::fetch(bytes, deadline, direct, through_leader(other.path()), arrived).await? == Way::Relayed {
            fs::rename(relayed, snapshot)?;
        }
        Ok(folder)
    }

    async fn arrive(
        self: &Arc<Self>,
        id: ClusterId,
        attempt: Move,
        patience: Duration,
        deadline: Deadline,
    ) -> Result<()> {
        let (stay, mut spec) = self.take_spec(id)?;
        self.note_move(&stay, Event::Arrived(attempt.id));
        let folder = self.fetch_departure(id, attempt.id.to, spec.part, patience, deadline).await?;
        let remainder: Remainder = link::decode(&tokio::fs::read(folder.path().join(REMAINDER_FILE)).await?)?;
        let role = Role::New { remainder, replay: spec.replay.take() };
        let runs_to_its_end = !spec.steered && spec.until_ns.is_none();
        let snapshot = File::open(folder.path().join(SNAPSHOT_FILE))?;
        let fence = self.restore(&stay, spec, snapshot, RestoreAs::Same, u64::MAX, async |part| {
            link_core_files(folder.path(), &stay.folder)?;
            let (fence, _) = part.fence(role).await?;
            // Only its old host's time sharing can have paused it.
            if runs_to_its_end {
                tokio::spawn(async move { part.command(Command::Resume { until_ns: None }).await });
            }
            Ok(fence)
        });
        self.await_decision(&stay, fence.await?, attempt);
        // Once the move is over, the leader goes by this host's own figures.
        self.report_load();
        hooks::move_step("restored").await;
        Ok(())
    }
}
