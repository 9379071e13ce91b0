//! Streams from the shards of a live cluster.

use super::{clusters::inspector::Inspector, leader::Leader};
use axum::extract::ws::{Message, WebSocket};
use futures_util::{Stream, StreamExt, future::try_join_all, stream};
use lockstep_api::{
    ByteStream, ClusterId, ErrorKind, Result, Team,
    link::{Answer, Request, SILENCE, Target, part_of},
    socket::{Frame, broken, unless_silent},
};
use lockstep_packing::upload;
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};
use tempfile::TempDir;
use tokio::sync::{OnceCell, Semaphore, oneshot};

/// Turns at unpacking output for clients. Each lasts as long as the store or an agent takes, whatever its client does.
pub(super) static UNPACKINGS: Semaphore = Semaphore::const_new(32);

/// Has a shard's agent open a stream to this controller. Each has its own connection, so TCP does the flow control.
async fn open(leader: &Arc<Leader>, id: ClusterId, part: usize, target: Target) -> Result<WebSocket> {
    let team = leader.farm().team_of(id).unwrap_or_default();
    Inspector::of(leader)
        .once_started(id, || open_by(leader, team.clone(), target.clone(), |request| leader.call(id, part, request)))
        .await
}

/// The same, for the shard that `call` reaches.
pub(super) async fn open_by<F: Future<Output = Result<Answer>>>(
    leader: &Leader,
    team: Team,
    target: Target,
    call: impl FnOnce(Request) -> F,
) -> Result<WebSocket> {
    let (stream, (sender, socket)) = (rand::random(), oneshot::channel());
    leader.streams.lock().insert(stream, sender);
    scopeguard::defer!(drop(leader.streams.lock().remove(&stream)));
    call(Request::Open { stream, team, target }).await?;
    tokio::time::timeout(SILENCE, socket).await.map_err(broken)?.map_err(broken)
}

/// The same, for the shard that has this member.
pub async fn open_in_member(
    leader: &Arc<Leader>,
    id: ClusterId,
    name: &str,
    target: impl FnOnce(u16) -> Target,
) -> Result<WebSocket> {
    let (episode, parts) = Inspector::of(leader).within_reach(id).await?;
    let member = episode.member_index(name).ok_or_else(|| unknown_member(name, &episode.member_names()))?;
    open(leader, id, part_of(member.into(), parts), target(member)).await
}

pub async fn next_frame(from_agent: &mut (impl Stream<Item = Result<Message, axum::Error>> + Unpin)) -> Result<Frame> {
    loop {
        if let Message::Binary(bytes) = unless_silent(from_agent, "the cluster's host").await? {
            return Frame::decode(&bytes);
        }
    }
}

pub fn bytes_of(socket: WebSocket) -> ByteStream {
    let chunks = stream::try_unfold(socket, async |mut socket| match next_frame(&mut socket).await? {
        Frame::Output(bytes) => Ok(Some((bytes, socket))),
        Frame::Failed(error) => Err(error.into()),
        _ => Ok(None),
    });
    chunks.fuse().boxed()
}

/// The streams of a cluster's first `most` shards, or `None` once the object store has its output.
pub async fn from_agents(
    leader: &Arc<Leader>,
    id: ClusterId,
    most: usize,
    target: Target,
) -> Result<Option<Vec<ByteStream>>> {
    leader.await_hosts_of(id).await?;
    let Some(parts) = Inspector::of(leader).parts(id) else { return Ok(None) };
    match try_join_all((0..parts.min(most)).map(|part| open(leader, id, part, target.clone()))).await {
        Ok(sockets) => Ok(Some(sockets.into_iter().map(bytes_of).collect())),
        Err(_) if Inspector::of(leader).parts(id).is_none() => Ok(None),
        // Only a recording has other conflicts than its shard's end.
        Err(error) if error.kind == ErrorKind::Conflict && !matches!(target, Target::Recording) => {
            Inspector::of(leader).await_storing(id).await.map(|()| None)
        }
        Err(error) => Err(error),
    }
}

pub fn unknown_member(name: &str, members: &[String]) -> lockstep_api::Error {
    ErrorKind::NotFound.because(format!("no member is named {name:?}; the members are {}", members.join(", ")))
}

/// An ended cluster's output in a temporary folder, which all who read it at one time share.
pub struct SharedOutput(Arc<OnceCell<TempDir>>);

impl SharedOutput {
    pub async fn of(id: ClusterId, archives: ByteStream) -> Result<Self> {
        static ALL: parking_lot::Mutex<BTreeMap<ClusterId, Weak<OnceCell<TempDir>>>> =
            parking_lot::Mutex::new(BTreeMap::new());
        let folder = {
            let mut all = ALL.lock();
            all.retain(|_, folder| folder.strong_count() > 0);
            let folder = all.get(&id).and_then(Weak::upgrade).unwrap_or_default();
            all.insert(id, Arc::downgrade(&folder));
            folder
        };
        let unpack = || async {
            let turn = UNPACKINGS.acquire().await;
            // A task of its own deletes the folder only once nothing writes to it.
            tokio::spawn(async move { (unpacked(archives).await, drop(turn)).0 }).await?
        };
        folder.get_or_try_init(unpack).await?;
        Ok(Self(folder))
    }

    pub fn path(&self) -> &std::path::Path {
        self.0.get().expect("it was unpacked as it was made").path()
    }
}

/// A cluster's output, in a temporary folder.
pub(super) async fn unpacked(archives: ByteStream) -> Result<TempDir> {
    let unpack = async {
        let folder =
            lockstep_packing::private::temporary_folder().map_err(|error| ErrorKind::Internal.because(error))?;
        upload::unpack_output(archives, folder.path().to_owned()).await.map(|()| folder)
    };
    unpack.await.map_err(|error| match error.kind {
        ErrorKind::Internal | ErrorKind::DiskFull => {
            let folder = tempfile::env::temp_dir();
            error
                .kind
                .because(format!("the controller cannot unpack output in its TMPDIR, {}: {error}", folder.display()))
        }
        _ => error,
    })
}
