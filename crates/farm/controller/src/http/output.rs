//! Streams into and out of a cluster. A live shard's come from its agent, and an ended cluster's from the object store.

use super::{Failure, JSON_LINES, Leading, Reply, clusters::Id, cut_by, leader_changed, streamed, transfers::Routes};
use crate::{
    farm::{
        Inspector, Leader,
        streams::{SharedOutput, from_agents, unknown_member},
    },
    objects::Contents,
};
use axum::{Extension, extract::Query, http::HeaderMap, response::Response};
use bytes::Bytes;
use futures_util::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream, TryReadyChunksError},
};
use lockstep_api::{
    ByteStream, ClusterId, ErrorKind, GivenLines, LOSS_ALLOWED_HEADER, LOST_MEMBERS_HEADER, LogLine, LogQuery, Result,
    WarpRecord,
    link::{HEARTBEAT, Target},
    pipe,
};
use lockstep_client::json_lines;
use std::{collections::HashMap, io, sync::Arc};
use tokio_util::sync::CancellationToken;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(get_logs)).routes(routes!(get_warps)).routes(routes!(get_output))
}

fn lost_output(id: ClusterId, members: &[String]) -> lockstep_api::Error {
    ErrorKind::Damaged.because(format!("cluster {id} failed, and left no output of {}", members.join(", ")))
}

/// What members printed, a line at a time, merged in cluster time
///
/// If some members' output was lost with their host, the header `Lockstep-Lost-Members` says how many, and the stream
/// is cut off after the others' lines. It ends in good order if the request has the header `Lockstep-Loss-Allowed`.
#[utoipa::path(get, path = "/v1/clusters/{id}/logs", params(Id, LogQuery),
    responses((status = 200, body = LogLine, content_type = "application/x-ndjson"), Failure))]
async fn get_logs(
    Extension(leader): Leading,
    Id(id): Id,
    Query(query): Query<LogQuery>,
    headers: HeaderMap,
) -> Reply<Response> {
    let (moved, is_loss_allowed) = (leader.next_move(id), headers.contains_key(LOSS_ALLOWED_HEADER));
    let (lost, lines) = open_logs(leader.clone(), id, query.clone(), is_loss_allowed).await?;
    if !query.follow {
        return Ok(lacking(lost, streamed(JSON_LINES, lines)));
    }
    // It would hear of no later term's moves.
    let deposed = leader.deposed.clone();
    let reopen = move || (leader.next_move(id), open_logs(leader.clone(), id, query.clone(), false));
    let response = streamed(JSON_LINES, encoded(across_moves(moved, lines, reopen)));
    Ok(lacking(lost, cut_by(deposed, leader_changed, response)))
}

/// A followed log is opened again after each move, without the lines that it has given.
fn across_moves<F>(
    moved: CancellationToken,
    first: ByteStream,
    reopen: impl Fn() -> (CancellationToken, F) + Send + 'static,
) -> LogLines
where
    F: Future<Output = Result<(usize, ByteStream)>> + Send,
{
    let start = (moved, json_lines::<LogLine>(first), GivenLines::default(), reopen);
    let lines = stream::try_unfold(start, |(mut moved, mut lines, mut given, reopen)| async move {
        loop {
            // The old host's stream ends only after the move, as if the cluster had.
            let Some(line) = moved.run_until_cancelled(lines.try_next()).await.filter(|_| !moved.is_cancelled()) else {
                let (next_move, opening) = reopen();
                (moved, lines) = (next_move, json_lines(opening.await?.1));
                given.rewind();
                continue;
            };
            let Some(line) = line? else { return Ok(None) };
            if given.is_new(&line) {
                return Ok(Some((line, (moved, lines, given, reopen))));
            }
        }
    });
    lines.boxed()
}

fn encoded(lines: LogLines) -> ByteStream {
    let encode = |lines: Vec<LogLine>| {
        let mut bytes = Vec::new();
        lines.iter().try_for_each(|line| pipe::write_json_line(&mut bytes, line)).map(|()| Bytes::from(bytes))
    };
    let with_error = move |chunk| match chunk {
        Ok(lines) => stream::iter(vec![encode(lines)]),
        Err(TryReadyChunksError(lines, error)) => stream::iter(vec![encode(lines), Err(io::Error::from(error))]),
    };
    lines.try_ready_chunks(512).flat_map(with_error).boxed()
}

/// Gives the number of members whose output was lost, and the others' lines.
pub async fn open_logs(
    leader: Arc<Leader>,
    id: ClusterId,
    query: LogQuery,
    is_loss_allowed: bool,
) -> Result<(usize, ByteStream)> {
    let members = Inspector::of(&leader).member_names(id).await?;
    if let Some(name) = query.member.as_ref().filter(|name| !members.contains(name)) {
        Err(unknown_member(name, &members))?;
    }
    let mut lost = 0;
    let lines = match from_agents(&leader, id, usize::MAX, Target::Logs(query.clone())).await? {
        Some(mut parts) if parts.len() == 1 => parts.remove(0),
        Some(parts) => {
            let parts: Vec<_> = parts.into_iter().map(json_lines::<LogLine>).collect();
            encoded(if query.follow { stream::select_all(parts).boxed() } else { merge_in_time(parts, members) })
        }
        None => {
            let mut output = leader.objects().output(id).await?;
            output.lost.retain(|name| query.member.as_ref().is_none_or(|only| only == name));
            lost = output.lost.len();
            let loss = (lost > 0).then(|| lost_output(id, &output.lost));
            if let Some(loss) = loss.clone().filter(|_| query.member.is_some() || lost == members.len()) {
                Err(loss)?;
            }
            let mut unpacking = Box::pin(async move {
                let folder = SharedOutput::of(id, leader.objects().read_contents(output.archives)).await?;
                if query.members_in(folder.path(), members.clone()).is_empty() {
                    let outcome = Inspector::of(&leader).status(id).await?.report.map(|report| report.outcome);
                    lockstep_api::check_output_was_kept(folder.path(), members.clone(), outcome)?;
                }
                Result::<_>::Ok(pipe::in_turns(pipe::pipe(move || {
                    let log = query.log(folder.path(), query.members_in(folder.path(), members))?;
                    Ok(log.inspect(move |_| _ = &folder))
                })))
            });
            // Only a reply that has not begun can say why it fails, but a slow store may outlast its client's patience.
            let lines = match tokio::time::timeout(10 * HEARTBEAT, &mut unpacking).await {
                Ok(lines) => lines?,
                Err(_) => stream::once(async { io::Result::Ok(unpacking.await?) }).try_flatten().boxed(),
            };
            let cut = loss.filter(|_| !is_loss_allowed);
            lines.chain(stream::iter(cut.map(|loss| Err(loss.into())))).boxed()
        }
    };
    Ok((lost, lines))
}

fn lacking(members: usize, mut response: Response) -> Response {
    if members > 0 {
        response.headers_mut().insert(LOST_MEMBERS_HEADER, members.into());
    }
    response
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
async fn get_warps(Extension(leader): Leading, routes: Routes, Id(id): Id) -> Reply<Response> {
    if let Some(mut parts) = from_agents(&leader, id, 1, Target::Warps).await? {
        return Ok(streamed(JSON_LINES, parts.remove(0)));
    }
    let Some(log) = leader.objects().warps(id).await? else {
        let why = match leader.objects().status(id).await?.batch {
            Some(_) => "its batch did not ask to keep warp logs, or no host handed one in",
            None => "it was lost with the cluster's hosts",
        };
        return Err(ErrorKind::NotFound.because(format!("cluster {id} has no warp log: {why}")).into());
    };
    Ok(stored(&leader, routes, JSON_LINES, log).await)
}

async fn stored(leader: &Leader, routes: Routes, kind: &'static str, contents: Contents) -> Response {
    let elsewhere = routes.redirect(leader, contents.objects()).await;
    elsewhere.unwrap_or_else(|| streamed(kind, leader.objects().read_contents(contents)))
}

/// All of a cluster's files
///
/// The body is one tar archive after another, one for each host. GNU tar reads it with `--ignore-zeros`.
/// If it lacks members whose host was lost, the header `Lockstep-Lost-Members` says how many.
#[utoipa::path(get, path = "/v1/clusters/{id}/output", params(Id),
    responses((status = 200, content_type = "application/x-tar"), Failure))]
async fn get_output(Extension(leader): Leading, routes: Routes, Id(id): Id) -> Reply<Response> {
    let kind = "application/x-tar";
    if let Some(parts) = from_agents(&leader, id, usize::MAX, Target::Output).await? {
        return Ok(streamed(kind, stream::iter(parts).flatten().boxed()));
    }
    let output = leader.objects().output(id).await?;
    Ok(lacking(output.lost.len(), stored(&leader, routes, kind, output.archives).await))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_record::output::Stream;

    fn part(lines: &[(u64, &str)]) -> LogLines {
        let line = |&(at_ns, member): &(u64, &str)| {
            Ok(LogLine { at_ns, member: member.into(), stream: Stream::Stdout, text: String::new(), continues: false })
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
