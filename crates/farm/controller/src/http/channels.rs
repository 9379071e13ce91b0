//! A client's WebSocket to a command or a port in a member. While it is open, it holds the cluster.

use super::{Failure, Leading, Reply, agents::lean, callers::Caller, clusters::Id};
use crate::farm::{
    Inspector, Steering,
    streams::{next_frame, open_in_member, unknown_member},
};
use axum::{
    Extension, Router,
    extract::{
        Path, Query, WebSocketUpgrade,
        ws::{Message, WebSocket},
    },
    response::Response,
    routing::get,
};
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt, stream};
use lockstep_api::{
    link::Target,
    socket::{Frame, cut_notice, with_beats},
};
use serde::Deserialize;
use std::{
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(exec_command)).routes(routes!(connect_to_port))
}

pub fn forwarders_routes() -> Router {
    Router::new().route("/v1/clusters/{id}/members/{member}/ports", get(check_ports))
}

#[derive(Deserialize)]
struct Until {
    until_end: bool,
}

/// All that `forward` must know if its token may not read: that a member exists, and when its cluster has ended.
async fn check_ports(
    Extension(leader): Leading,
    Id(id): Id,
    Path(MemberPath { member }): Path<MemberPath>,
    Query(Until { until_end }): Query<Until>,
) -> Reply<()> {
    let members = Inspector::of(&leader).member_names(id).await?;
    if !members.contains(&member) {
        Err(unknown_member(&member, &members))?;
    } else if until_end {
        Inspector::of(&leader).wait(id).await?;
    }
    Ok(())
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
    /// Report the exit as it happens, and any truncation of the output, in separate messages. Otherwise a truncation is
    /// reported on standard error.
    #[serde(default)]
    exit_first: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct PortQuery {
    /// When the server ends its direction, say so and go on taking input. Otherwise that ends the connection.
    #[serde(default)]
    half_close: bool,
    /// A paused cluster runs until this hold ends, and no longer, though the connection's end may take a while to show.
    hold: Option<u64>,
}

/// Run a command in a member, under a hold
#[utoipa::path(get, path = "/v1/clusters/{id}/members/{member}/exec", params(Id, MemberPath, Command),
    responses((status = 101, description = "A WebSocket of input, output and the exit code"), Failure))]
async fn exec_command(
    Extension(leader): Leading,
    Id(id): Id,
    Path(path): Path<MemberPath>,
    axum_extra::extract::Query(command): axum_extra::extract::Query<Command>,
    peer: Caller,
    upgrade: WebSocketUpgrade,
) -> Reply<Response> {
    Steering::of(&leader).check_enterable(id)?;
    leader.hear_from_hosts_of(id).await?;
    let Command { arg: command, exit_first } = command;
    let agent = open_in_member(&leader, id, &path.member, |member| Target::Exec { member, command }).await?;
    Ok(lean(upgrade).on_upgrade(move |caller| splice(caller, peer, agent, Kind::Command { exit_first })))
}

/// Connect to a member's TCP port, under a hold
#[utoipa::path(get, path = "/v1/clusters/{id}/members/{member}/ports/{port}", params(Id, PortPath, PortQuery),
    responses((status = 101, description = "A WebSocket of the connection's bytes"), Failure))]
async fn connect_to_port(
    Extension(leader): Leading,
    Id(id): Id,
    Path(path): Path<PortPath>,
    Query(query): Query<PortQuery>,
    peer: Caller,
    upgrade: WebSocketUpgrade,
) -> Reply<Response> {
    Steering::of(&leader).check_enterable(id)?;
    if let Some(hold) = query.hold {
        Inspector::of(&leader).within_reach(id).await?;
        Steering::of(&leader).run_for(id, hold).await?;
    }
    let target = |member| Target::Port { member, port: path.port, in_hold: query.hold.is_some() };
    let agent = open_in_member(&leader, id, &path.member, target).await?;
    Ok(lean(upgrade).on_upgrade(move |caller| splice(caller, peer, agent, Kind::Port { half_close: query.half_close })))
}

/// What a socket leads to, and which messages its client has asked for.
#[derive(Clone, Copy)]
enum Kind {
    Command { exit_first: bool },
    Port { half_close: bool },
}

impl Kind {
    fn for_caller(self, frame: Frame) -> Option<Frame> {
        match (self, frame) {
            (Self::Port { half_close: false }, Frame::OutputEnd) => Some(Frame::Exit(0)),
            (Self::Command { exit_first: false }, Frame::Exited(_)) => None,
            (Self::Command { exit_first: false }, Frame::Cut(why)) => {
                Some(Frame::Errors((cut_notice(&why) + "\n").into()))
            }
            (_, frame) => Some(frame),
        }
    }
}

/// Joins a client's WebSocket to a member's, until the client has gone or its token is revoked.
async fn splice(caller: WebSocket, peer: Caller, agent: WebSocket, kind: Kind) {
    let ((mut to_caller, mut from_caller), (mut to_agent, from_agent)) = (caller.split(), agent.split());
    let is_backed_up = AtomicBool::new(false);
    // The agent starts a command only now, so a request that was refused has run nothing.
    let _ = to_agent.send(Message::Ping(Bytes::new())).await;
    let output = async {
        let frames = stream::unfold(Some(from_agent), move |from_agent| async move {
            let mut from_agent = from_agent?;
            let frame = loop {
                if let Some(frame) = kind.for_caller(next_frame(&mut from_agent).await.unwrap_or_else(Frame::Failed)) {
                    break frame;
                }
            };
            let rest = (!frame.is_last()).then_some(from_agent);
            Some((frame, rest))
        });
        let mut frames = pin!(with_beats(frames.boxed()));
        while let Some(frame) = frames.next().await {
            match frame {
                Some(frame) => to_caller.send(Message::Binary(frame.encode())).await?,
                // The client's going waits behind its input, and so only a write can show it.
                None if is_backed_up.load(Relaxed) => to_caller.send(Message::Ping(Bytes::new())).await?,
                None => {}
            }
        }
        to_caller.close().await
    };
    // Input that the agent no longer takes must not cut off the output that it has sent.
    let input = async {
        let mut messages = pin!(with_beats(&mut from_caller));
        loop {
            let message = match messages.next().await {
                Some(Some(Ok(message @ Message::Binary(_)))) => message,
                // A connection that is closed in order ends, and one whose client is cut off is reset.
                Some(Some(Ok(Message::Close(_)))) if matches!(kind, Kind::Port { .. }) => {
                    Message::Binary(Frame::InputEnd.encode())
                }
                Some(None | Some(Ok(_))) => Message::Ping(Bytes::new()),
                None | Some(Some(Err(_))) => return,
            };
            is_backed_up.store(true, Relaxed);
            let _ = to_agent.send(message).await;
            is_backed_up.store(false, Relaxed);
        }
    };
    let mut vanished = pin!(peer.revoked.run_until_cancelled(peer.vanished()));
    tokio::select! {
        sent = output => if sent.is_err() { return },
        () = input => return,
        _ = &mut vanished => return,
    }
    drop(to_agent);
    // Closing while the client still sends would reset the connection, and lose the output that it has yet to read.
    tokio::select! {
        () = async { while let Some(Ok(_)) = from_caller.next().await {} } => {}
        _ = vanished => {}
    }
}
