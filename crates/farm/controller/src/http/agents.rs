//! The paths that only agents use.

use super::{Leading, Reply, body_stream, files::FilePath, parcels::Desk};
use crate::{
    farm::{Hosts, Leader, Link},
    identity,
    journal::Journal,
};
use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{
        Path, Query, WebSocketUpgrade,
        ws::{Message, WebSocket},
    },
    http::Uri,
    response::Response,
    routing::{get, put},
};
use futures_util::{SinkExt, StreamExt};
use lockstep_api::{
    ClusterId, ErrorKind, Position, catalog,
    link::{self, ToAgent, ToController, Upload},
    swarm::{self, Progress, Transfer},
};
use std::{
    sync::{Arc, LazyLock},
    task::Poll,
    time::{Duration, Instant},
};

/// With fewer hosts, passing chunks round would only add a copy.
const LEAST_SWARM: usize = 3;
/// How often an agent that waits for a source looks again.
const SWARM_GAP: Duration = Duration::from_millis(15);

static INCARNATION: LazyLock<u64> = LazyLock::new(rand::random);

pub fn routes() -> Router {
    Router::new()
        .route("/v1/link/{version}", get(connect))
        .route("/v1/link/trunks", axum::routing::post(ask_catalog))
        .route("/v1/link/streams/{stream}", get(dial_back))
        .route("/v1/link/results/{cluster}/{part}/{kind}", put(hand_in))
        .route("/v1/link/files/{digest}", get(size_if_shared).post(next_transfer))
        .route("/v1/link/files/{digest}/{start}/{end}", get(part_of_file))
}

pub fn is_theirs(uri: &Uri) -> bool {
    uri.path().starts_with("/v1/link/")
}

/// The default read buffer is 128 KiB for each of a thousand agents, and is zeroed before each read.
pub fn lean(upgrade: WebSocketUpgrade) -> WebSocketUpgrade {
    upgrade.read_buffer_size(16 << 10).max_frame_size(64 << 20)
}

#[derive(serde::Deserialize)]
struct Witness {
    /// The last [`Position`] that the agent was told of, in JSON.
    seen: Option<String>,
}

async fn connect(
    Extension(leader): Leading,
    Path(version): Path<u32>,
    Query(witness): Query<Witness>,
    upgrade: WebSocketUpgrade,
) -> Reply<Response> {
    if version != link::VERSION {
        let ours = link::VERSION;
        Err(ErrorKind::BadInput.because(format!("the agent speaks version {version}, and the controller {ours}")))?;
    }
    let seen = serde_json::from_str(witness.seen.as_deref().unwrap_or("null"))?;
    Ok(lean(upgrade).on_upgrade(move |socket| serve_link(leader, socket, seen)))
}

async fn serve_link(leader: Arc<Leader>, socket: WebSocket, seen: Option<Position>) {
    let (mut sink, mut stream) = socket.split();
    let mut next = async || loop {
        if let Message::Binary(bytes) =
            stream.next().await?.inspect_err(|error| tracing::warn!(%error, "link broke")).ok()?
        {
            return link::decode::<ToController>(&bytes)
                .inspect_err(|error| tracing::warn!(%error, "link closed"))
                .ok();
        }
    };
    let Ok(Some(ToController::Hello { agent, load, parts, moved, failed })) =
        tokio::time::timeout(link::SILENCE, next()).await
    else {
        return;
    };
    if let Some(seen) = seen.filter(|_| leader.lasts())
        && hear_position(&leader.journal, &agent.name, seen).await.is_err()
    {
        return leader.deposed.cancel();
    }
    seen.into_iter().for_each(|seen| leader.revoke_doubted_tokens(seen));
    let (link, mut outbox) = Link::new(agent.name.clone(), leader.deposed.child_token());
    let desk = Desk::open(link.clone());
    link.send(ToAgent::Welcome { controller: *INCARNATION, link: desk.number });
    Hosts::of(&leader).hear_failures(&agent.name, failed);
    if let Err(error) = Hosts::of(&leader).admit(&link, *agent, load, parts, &moved) {
        let _ = sink.send(Message::Binary(link::encode(&ToAgent::Refused(error.message)))).await;
        return;
    }
    let messages = futures_util::stream::poll_fn(|context| outbox.poll_recv(context));
    let send = messages.map(|message| Ok(Message::Binary(desk.encode(&message)))).forward(sink);
    let receive = async {
        while let Some(message) = next().await {
            if let ToController::Answer { call, .. } = message {
                desk.forget(call);
            }
            Hosts::of(&leader).post(&link, message);
        }
    };
    tokio::select! {
        _ = send => {}
        () = receive => {}
        () = keep_telling(&leader, &link), if leader.lasts() => {}
        () = link.closed.cancelled() => {}
    }
    Hosts::of(&leader).post_hang_up(&link);
}

async fn keep_telling(leader: &Leader, link: &Link) {
    // The agent forgets what it has seen, so whatever was revoked on its word must be stored first.
    if leader.journal.durable().await.is_err() {
        return;
    }
    let mut told = None;
    loop {
        let position = leader.journal.state().position();
        if told.replace(position) != Some(position) {
            link.send(ToAgent::Stored(position));
        }
        tokio::time::sleep(link::HEARTBEAT).await;
    }
}

async fn dial_back(Extension(leader): Leading, Path(stream): Path<u64>, upgrade: WebSocketUpgrade) -> Reply<Response> {
    let caller = leader.streams.lock().remove(&stream);
    let caller = caller.ok_or_else(|| ErrorKind::NotFound.because("the stream's client has disconnected"))?;
    Ok(lean(upgrade).on_upgrade(async |socket| drop(caller.send(socket))))
}

async fn hand_in(
    Extension(leader): Leading,
    Path((id, part, kind)): Path<(ClusterId, u16, Upload)>,
    body: Body,
) -> Reply<()> {
    Ok(leader.hand_in(id, part, kind, body_stream(body)).await?)
}

async fn ask_catalog(
    Extension(leader): Leading,
    Json(request): Json<catalog::Request>,
) -> Reply<Json<Vec<catalog::StoredTrunk>>> {
    Ok(Json(leader.ask_catalog(request).await?))
}

/// The size of an upload, if agents should get it from each other.
async fn size_if_shared(Extension(leader): Leading, Path(path): Path<FilePath>) -> Reply<Json<Option<u64>>> {
    if Hosts::of(&leader).count() < LEAST_SWARM {
        return Ok(Json(None));
    }
    let bytes = leader.objects().file_bytes(path.digest()?).await?;
    Ok(Json((swarm::chunks(bytes).len() > 1).then_some(bytes)))
}

async fn next_transfer(
    Extension(leader): Leading,
    Path(digest): Path<String>,
    Json(progress): Json<Progress>,
) -> Json<Option<Transfer>> {
    if progress.is_only_with_peers && Hosts::of(&leader).count() < LEAST_SWARM {
        return Json(None);
    }
    leader.swarms.lock().hear(&digest, &progress, Instant::now());
    loop {
        if let Poll::Ready(transfer) = leader.swarms.lock().next(&digest, &progress, Instant::now()) {
            return Json(transfer);
        }
        tokio::time::sleep(SWARM_GAP).await;
    }
}

async fn part_of_file(
    Extension(leader): Leading,
    Path((digest, start, end)): Path<(String, u64, u64)>,
) -> Reply<bytes::Bytes> {
    Ok(leader.objects().part_of_file(FilePath { digest }.digest()?, start..end).await?)
}

/// Halts the farm if an agent has seen what the store lacks. The commit fails if that is only a later leader's.
async fn hear_position(journal: &Journal, host: &str, seen: Position) -> lockstep_api::Result<()> {
    let checked = identity::check_against(&journal.state(), seen, &format!("to host {host}"));
    if let Err(error) = &checked {
        let farm = Some(seen.farm).filter(|farm| *farm != journal.state().farm);
        journal
            .write([identity::Halt { why: error.message.clone(), farm, is_partial: false, seen: Some(seen) }.begin()]);
        journal.durable().await?;
    }
    checked
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[tokio::test]
    async fn an_agent_is_told_no_position_while_what_its_joining_changed_is_not_stored() {
        let tell = async |leader: &Arc<Leader>| {
            let (link, mut outbox) = Link::new("a".to_owned(), <_>::default());
            leader.journal.write(identity::revoke("doubted"));
            assert!(keep_telling(leader, &link).now_or_never().is_none() && outbox.try_recv().is_err());
        };
        crate::farm::tests::Stores::new().stalled_term(tell).await;
    }
}
