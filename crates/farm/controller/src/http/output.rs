//! Streams into and out of a cluster. A live part's come from its agent, and an ended cluster's from the object store.

use super::{Failure, JSON_LINES, Leading, Reply, agents::lean, clusters::Id, streamed};
use crate::farm::{Inspector, Leader};
use axum::{
    Extension,
    extract::{
        Path, Query, WebSocketUpgrade,
        ws::{Message, WebSocket},
    },
    response::Response,
};
use bytes::Bytes;
use futures_util::{
    StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, BoxStream},
};
use lockstep_api::{
    ByteStream, ClusterId, ErrorKind, LogLine, LogQuery, Result, WarpRecord, json_lines,
    link::{Request, SILENCE, Target, part_of},
    pipe,
    socket::{Frame, broken},
    upload,
};
use serde::Deserialize;
use std::{collections::HashMap, sync::Arc};
use tokio::sync::oneshot;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(get_logs))
        .routes(routes!(get_warps))
        .routes(routes!(get_output))
        .routes(routes!(exec_command))
        .routes(routes!(connect_to_port))
}

/// Has a part's agent open a stream to this controller. Each has its own connection, so TCP does the flow control.
pub(super) async fn open(leader: &Arc<Leader>, id: ClusterId, part: usize, target: Target) -> Result<WebSocket> {
    let (stream, (sender, socket)) = (rand::random(), oneshot::channel());
    leader.streams.lock().insert(stream, sender);
    scopeguard::defer!(drop(leader.streams.lock().remove(&stream)));
    leader.call(id, part, Request::Open { stream, target }).await?;
    tokio::time::timeout(SILENCE, socket).await.map_err(broken)?.map_err(broken)
}

pub(super) fn bytes_of(socket: WebSocket) -> ByteStream {
    let chunks = stream::try_unfold(socket, async |mut socket| {
        loop {
            let message = socket.recv().await.ok_or_else(|| broken("the agent has gone"))?.map_err(broken)?;
            let Message::Binary(bytes) = message else { continue };
            return match Frame::decode(&bytes)? {
                Frame::Output(bytes) => Ok(Some((bytes, socket))),
                Frame::Failed(error) => Err(error.into()),
                _ => Ok(None),
            };
        }
    });
    chunks.fuse().boxed()
}

/// The streams of a cluster's first `most` parts, or `None` once the object store has its output.
pub(super) async fn from_agents(
    leader: &Arc<Leader>,
    id: ClusterId,
    most: usize,
    target: Target,
) -> Result<Option<Vec<ByteStream>>> {
    let Some(parts) = Inspector::of(leader).parts(id) else { return Ok(None) };
    match try_join_all((0..parts.min(most)).map(|part| open(leader, id, part, target.clone()))).await {
        Ok(sockets) => Ok(Some(sockets.into_iter().map(bytes_of).collect())),
        Err(_) if Inspector::of(leader).parts(id).is_none() => Ok(None),
        Err(error) => Err(error),
    }
}

pub(super) fn unknown_member(name: &str, members: &[String]) -> lockstep_api::Error {
    ErrorKind::NotFound.because(format!("no member is named {name:?}; the members are {}", members.join(", ")))
}

/// What members printed, a line at a time, merged in cluster time
#[utoipa::path(get, path = "/v1/clusters/{id}/logs", params(Id, LogQuery),
    responses((status = 200, body = LogLine, content_type = "application/x-ndjson"), Failure))]
async fn get_logs(Extension(leader): Leading, Id(id): Id, Query(query): Query<LogQuery>) -> Reply<Response> {
    let members = Inspector::of(&leader).member_names(id).await?;
    if let Some(name) = query.member.as_ref().filter(|name| !members.contains(name)) {
        Err(unknown_member(name, &members))?;
    }
    let lines = match from_agents(&leader, id, usize::MAX, Target::Logs(query.clone())).await? {
        Some(mut parts) if parts.len() == 1 => parts.remove(0),
        Some(parts) => {
            let parts: Vec<_> = parts.into_iter().map(json_lines::<LogLine>).collect();
            let lines = if query.follow { stream::select_all(parts).boxed() } else { merge_in_time(parts, members) };
            let encode = |lines: Vec<Result<LogLine>>| {
                let mut bytes = Vec::new();
                lines.into_iter().try_for_each(|line| pipe::write_json_line(&mut bytes, &line?))?;
                Ok(Bytes::from(bytes))
            };
            lines.ready_chunks(512).map(encode).boxed()
        }
        None => {
            let folder = tempfile::tempdir()?;
            upload::unpack_output(leader.objects().output(id).await?, folder.path().to_owned()).await?;
            pipe::pipe(move |into| query.write_log(folder.path(), &query.members_in(folder.path(), members), into))
        }
    };
    Ok(streamed(JSON_LINES, lines))
}

type LogLines = BoxStream<'static, Result<LogLine>>;

/// Lines of one nanosecond come in the order of `members`, as they do from one host and from the object store.
fn merge_in_time(parts: Vec<LogLines>, members: Vec<String>) -> LogLines {
    let places: Arc<HashMap<String, usize>> = Arc::new(members.into_iter().zip(0..).collect());
    let ranked = |lines: LogLines| {
        let places = places.clone();
        lines.map_ok(move |line| ((line.at_ns, places.get(&line.member).copied()), line))
    };
    let parts: Vec<_> = parts.into_iter().map(|lines| (ranked(lines).fuse(), None)).collect();
    let merged = stream::try_unfold(parts, async |mut parts| {
        for (lines, head) in parts.iter_mut().filter(|(_, head)| head.is_none()) {
            *head = lines.try_next().await?;
        }
        let heads = parts.iter_mut().map(|(_, head)| head).filter(|head| head.is_some());
        let earliest = heads.min_by_key(|head| head.as_ref().map(|(rank, _)| *rank)).and_then(Option::take);
        Ok(earliest.map(|(_, line)| (line, parts)))
    });
    merged.boxed()
}

/// The warp log, a record on each line
#[utoipa::path(get, path = "/v1/clusters/{id}/warps", params(Id),
    responses((status = 200, body = WarpRecord, content_type = "application/x-ndjson"), Failure))]
async fn get_warps(Extension(leader): Leading, Id(id): Id) -> Reply<Response> {
    let log = match from_agents(&leader, id, 1, Target::Warps).await? {
        Some(mut parts) => parts.pop(),
        None => leader.objects().warps(id).await?,
    };
    let Some(log) = log else {
        let why = match leader.objects().status(id).await?.batch {
            Some(_) => "its batch did not ask to keep warp logs",
            None => "it was lost with the cluster's hosts",
        };
        return Err(ErrorKind::NotFound.because(format!("cluster {id} has no warp log: {why}")).into());
    };
    Ok(streamed(JSON_LINES, log))
}

/// All of a cluster's files
///
/// The body is one tar archive after another, one for each host. GNU tar reads it with `--ignore-zeros`.
#[utoipa::path(get, path = "/v1/clusters/{id}/output", params(Id),
    responses((status = 200, content_type = "application/x-tar"), Failure))]
async fn get_output(Extension(leader): Leading, Id(id): Id) -> Reply<Response> {
    let archives = match from_agents(&leader, id, usize::MAX, Target::Output).await? {
        Some(parts) => stream::iter(parts).flatten().boxed(),
        None => leader.objects().output(id).await?,
    };
    Ok(streamed("application/x-tar", archives))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct MemberPath {
    member: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct PortPath {
    member: String,
    #[param(maximum = 65535)]
    port: u16,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Command {
    /// The program and its arguments.
    #[param(min_items = 1)]
    arg: Vec<String>,
}

/// Run a command in a member, under a hold
#[utoipa::path(get, path = "/v1/clusters/{id}/members/{member}/exec", params(Id, MemberPath, Command),
    responses((status = 101, description = "A WebSocket of input, output and the exit code"), Failure))]
async fn exec_command(
    Extension(leader): Leading,
    Id(id): Id,
    Path(path): Path<MemberPath>,
    axum_extra::extract::Query(command): axum_extra::extract::Query<Command>,
    upgrade: WebSocketUpgrade,
) -> Reply<Response> {
    splice(&leader, id, &path.member, upgrade, |member| Target::Exec { member, command: command.arg }).await
}

/// Connect to a member's TCP port, under a hold
#[utoipa::path(get, path = "/v1/clusters/{id}/members/{member}/ports/{port}", params(Id, PortPath),
    responses((status = 101, description = "A WebSocket of the connection's bytes"), Failure))]
async fn connect_to_port(
    Extension(leader): Leading,
    Id(id): Id,
    Path(path): Path<PortPath>,
    upgrade: WebSocketUpgrade,
) -> Reply<Response> {
    splice(&leader, id, &path.member, upgrade, |member| Target::Port { member, port: path.port }).await
}

/// Joins a caller's WebSocket to a member's, until either closes.
async fn splice(
    leader: &Arc<Leader>,
    id: ClusterId,
    member: &str,
    upgrade: WebSocketUpgrade,
    target: impl FnOnce(u16) -> Target,
) -> Reply<Response> {
    let (episode, parts) = Inspector::of(leader).live(id).await?;
    let index = episode.member_index(member).ok_or_else(|| unknown_member(member, &episode.member_names()))?;
    let (to_agent, from_agent) = open(leader, id, part_of(index.into(), parts), target(index)).await?.split();
    Ok(lean(upgrade).on_upgrade(async |caller| {
        let (to_caller, from_caller) = caller.split();
        let is_data = |message: &Message| std::future::ready(matches!(message, Message::Binary(_)));
        let output = from_agent.try_filter(is_data).forward(to_caller);
        // Input that the agent no longer takes must not cut off the output that it has sent.
        let input = async {
            let (mut from_caller, mut to_agent) = (from_caller.try_filter(is_data), to_agent);
            while let Some(Ok(message)) = from_caller.next().await {
                let _ = futures_util::SinkExt::send(&mut to_agent, message).await;
            }
        };
        tokio::select! {
            _ = output => {}
            () = input => {}
        }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_record::output::Stream;

    fn part(lines: &[(u64, &str)]) -> LogLines {
        let line = |&(at_ns, member): &(u64, &str)| {
            Ok(LogLine { at_ns, member: member.into(), stream: Stream::Stdout, text: String::new() })
        };
        stream::iter(lines.iter().map(line).collect::<Vec<_>>()).boxed()
    }

    #[tokio::test]
    async fn lines_of_one_nanosecond_are_in_the_order_of_members_and_not_of_hosts() {
        let parts = vec![part(&[(1, "app"), (2, "web"), (2, "app")]), part(&[(2, "db"), (2, "db"), (3, "db")])];
        let merged = merge_in_time(parts, ["web", "db", "app"].map(String::from).into());
        let merged: Vec<_> =
            merged.map_ok(|line| format!("{}@{}", line.member, line.at_ns)).try_collect().await.unwrap();
        assert_eq!(merged, ["app@1", "web@2", "db@2", "db@2", "app@2", "db@3"]);
    }
}
