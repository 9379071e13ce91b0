//! Answers the controller's requests.

use super::{Node, parts::ended};
use crate::{Command, MemberState, MemberStatus, Part, Reply, State};
use futures_util::{FutureExt, TryFutureExt, future::BoxFuture};
use lockstep_api::{
    self as api, ClusterId, Result,
    link::{Answer, PartMember, PartStatus, Request},
};
use std::sync::Arc;

impl Node {
    /// Whatever changes the set of parts does so before this returns, and so in the order of the link.
    pub(super) fn call(self: &Arc<Self>, id: ClusterId, request: Request) -> BoxFuture<'static, Result<Answer>> {
        let (node, done) = (self.clone(), |()| Answer::Done);
        let command = match request {
            Request::Prepare(order) => return self.prepare(id, *order).map_ok(done).boxed(),
            Request::Launch => return std::future::ready(self.launch(id).map(done)).boxed(),
            Request::Remove => return self.remove(id).map(done).map(Ok).boxed(),
            Request::Fork { lease, copies, lease_ms } => {
                return async move { node.fork(id, lease, copies, lease_ms).await.map(done) }.boxed();
            }
            Request::Open { stream, target } => {
                return async move { node.open(id, stream, target).await.map(done) }.boxed();
            }
            Request::Settle => return async move { settle(&node.part(id)?.0).await.map(done) }.boxed(),
            Request::Commit { resume } => {
                return async move {
                    let (part, _) = node.part(id)?;
                    let committed = run(&part, Command::Commit).await?;
                    if resume {
                        // It fails only if the copy has ended, as a branch may at once. That is reported as any end is.
                        let _ = part.command(Command::Resume { until_ns: None }).await;
                    }
                    Ok(committed)
                }
                .boxed();
            }
            Request::Pause => Command::Pause,
            Request::Resume { until_ns } => Command::Resume { until_ns },
            Request::Fault(action) => Command::Fault(action),
            Request::Hold { lease_ms } => Command::Hold { lease_ms },
            Request::Stop { lease_ms } => Command::BeginFork { lease_ms },
            Request::Renew { lease, lease_ms } => Command::Renew { lease, lease_ms },
            Request::Release { lease } => Command::Release { lease },
            Request::Status => Command::Status,
            Request::StatusAt { lease } => Command::StatusAt { lease },
            Request::Record => Command::Record,
        };
        async move { run(&node.part(id)?.0, command).await }.boxed()
    }
}

async fn settle(part: &Part) -> Result<()> {
    match part.state().wait_for(|state| *state != State::Running).await.as_deref() {
        Ok(State::Paused { .. }) => Ok(()),
        _ => Err(ended()),
    }
}

async fn run(part: &Part, command: Command) -> Result<Answer> {
    Ok(match part.command(command).await? {
        Reply::At { clock_ns } => Answer::At { clock_ns },
        Reply::Lease { lease, clock_ns } => Answer::Lease { lease, clock_ns },
        Reply::Record(record) => Answer::Record(record),
        Reply::Status(status) => {
            let paused = match *part.state().borrow() {
                State::Running => false,
                State::Paused { clock_ns } => clock_ns == status.clock_ns,
                State::Ended(_) => return Err(ended()),
            };
            let members = status.members.iter().map(member).collect();
            Answer::Status(PartStatus {
                paused,
                clock_ns: status.clock_ns,
                warps: status.warps,
                offset_ns: status.offset_ns,
                members,
            })
        }
    })
}

fn member(&MemberStatus { index, state, offset_ns, exit_code, .. }: &MemberStatus) -> PartMember {
    let state = match state {
        MemberState::Waiting => api::MemberState::Waiting,
        MemberState::Running => api::MemberState::Running,
        MemberState::Frozen => api::MemberState::Frozen,
        MemberState::Off => api::MemberState::Off,
    };
    PartMember { index, state, offset_ns, exit_code }
}
