//! Answers the controller's requests.

use super::{Node, parcels::Line, parts::ended};
use crate::{Part, State};
use futures_util::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, Shared, ok, ready},
};
use lockstep_api::{
    ClusterId, ErrorKind, Result,
    link::{Answer, Command, Request},
};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// The repeat of an older one is told that its hold was lost.
const MOST_RELEASES: usize = 4096;

/// The latest numbered releases of holds, by cluster, lease and order, with the readings that they gave. The newest is first.
pub(super) type Releases = VecDeque<((ClusterId, u64, u64), Shared<BoxFuture<'static, Result<u64>>>)>;

#[derive(Clone, Copy)]
enum Step {
    Prepare,
    Launch,
}

impl Node {
    /// Whatever changes the set of shards does so before this returns, and so in the order of the link.
    pub(super) fn call(self: &Arc<Self>, id: ClusterId, request: Request) -> BoxFuture<'static, Result<Answer>> {
        let (node, done) = (self.clone(), |()| Answer::Done);
        match request {
            Request::AwaitTrunk(key) => async move { node.await_trunk(id, key).await.map(done) }.boxed(),
            Request::Prepare(spec) => self.once(id, Step::Prepare, || self.prepare(id, ok(*spec))),
            Request::Launch => self.once(id, Step::Launch, || async move { node.launch(id).await }),
            Request::Start(spec) => self.once(id, Step::Launch, || {
                self.prepare(id, ok(*spec)).and_then(move |()| async move { node.launch(id).await })
            }),
            Request::Remove => self.remove(id).map(done).map(Ok).boxed(),
            Request::Fork { lease, copies, lease_ms } => {
                async move { node.fork(id, lease, copies, lease_ms).await.map(done) }.boxed()
            }
            Request::Open { stream, team, target } => {
                async move { node.open(id, stream, &team, target).await.map(done) }.boxed()
            }
            Request::Restore { digest, lease_ms } => {
                async move { node.restore_upload(id, &digest, lease_ms).await.map(done) }.boxed()
            }
            Request::Move(step) => async move { node.take_step(id, step).await }.boxed(),
            Request::HandIn => async move { node.hand_in_on_request(id).await.map(done) }.boxed(),
            Request::HandInLeft { part, record } => ready(self.hand_in_left(id, part, record).map(done)).boxed(),
            Request::LookFor(paths) => async move {
                let look = move || {
                    let base = node.host.0.digests.view()?;
                    Ok(paths.iter().map(|path| base.shows(path.as_ref()).ok()).collect())
                };
                tokio::task::spawn_blocking(look).await?.map(Answer::Found)
            }
            .boxed(),
            Request::Fetch(mut episode) => async move {
                let members = Vec::from_iter(0..episode.members.len());
                node.fetch_files(&mut episode, &members).await.map(drop).map(done)
            }
            .boxed(),
            Request::Settle => async move {
                node.await_own_way(id).await;
                let (part, _) = node.part(id)?;
                settle(&part).await?;
                node.await_checkpoints(id, &part).await;
                Ok(Answer::Done)
            }
            .boxed(),
            Request::ReleaseOnce { order, lease } => self.release_once(id, order, lease),
            Request::Command(command) => async move { Ok(node.part(id)?.0.command(command).await?) }.boxed(),
        }
    }

    /// The same, for a request that has yet to be fetched.
    pub(super) fn call_by_parcel(
        self: &Arc<Self>,
        line: &Line,
        call: u64,
        id: ClusterId,
        prepares: bool,
    ) -> BoxFuture<'static, Result<Answer>> {
        let (node, line) = (self.clone(), line.clone());
        if !prepares {
            return async move { node.call(id, node.fetch_parcel(&line, call).await?).await }.boxed();
        }
        let spec = async move {
            match node.fetch_parcel(&line, call).await? {
                Request::Prepare(spec) => Ok(*spec),
                _ => Err(ErrorKind::Internal.because("the parcel prepares no part")),
            }
        };
        self.once(id, Step::Prepare, || self.prepare(id, spec))
    }

    /// Grants a fork stop that runs out with the link that has asked for it, since its release may be lost with that.
    pub(super) async fn stop_while_linked(
        self: Arc<Self>,
        id: ClusterId,
        lease_ms: u64,
        unlinked: CancellationToken,
    ) -> Result<Answer> {
        let (part, over) = (self.part(id)?.0, self.stay(id)?.over.clone());
        let answer = part.command(Command::ForkStop { lease_ms }).await?;
        if let Answer::Lease { lease, .. } = answer {
            tokio::spawn(over.run_until_cancelled_owned(async move {
                if timeout(Duration::from_millis(lease_ms), unlinked.cancelled()).await.is_ok() {
                    let _ = part.command(Command::Release { lease }).await;
                }
            }));
        }
        Ok(answer)
    }

    /// Ends a hold, or gives the answer of an earlier try of this order, which may still be on its way.
    fn release_once(self: &Arc<Self>, id: ClusterId, order: u64, lease: u64) -> BoxFuture<'static, Result<Answer>> {
        let (node, key, releases) = (self.clone(), (id, lease, order), &mut self.state.lock().releases);
        let earlier = releases.iter().find(|(known, _)| *known == key).map(|(_, release)| release.clone());
        let release = earlier.unwrap_or_else(|| {
            let release = async move {
                match node.part(id)?.0.command(Command::Release { lease }).await? {
                    Answer::At { clock_ns } => Ok(clock_ns),
                    _ => Err(ErrorKind::Internal.because("a release got the wrong kind of answer")),
                }
            };
            let release = release.boxed().shared();
            releases.push_front((key, release.clone()));
            releases.truncate(MOST_RELEASES);
            release
        });
        release.map_ok(|clock_ns| Answer::At { clock_ns }).boxed()
    }

    /// Takes a step of a shard's start, or gives the answer of one that was asked for on an earlier link.
    fn once<F>(&self, id: ClusterId, step: Step, take: impl FnOnce() -> F) -> BoxFuture<'static, Result<Answer>>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let earlier = self.state.lock().parts.get(&id).and_then(|held| held.steps[step as usize].clone());
        let taken = earlier.unwrap_or_else(|| take().boxed().shared());
        if let Some(held) = self.state.lock().parts.get_mut(&id) {
            held.steps[step as usize] = Some(taken.clone());
        }
        taken.map_ok(|()| Answer::Done).boxed()
    }
}

/// A pause may be over before it is seen, if a client's connection runs the cluster again.
async fn settle(part: &Part) -> Result<()> {
    let (mut state, mut rests) = (part.state(), part.rests());
    tokio::select! {
        biased;
        state = state.wait_for(|state| *state != State::Running) => match state.as_deref() {
            Ok(State::Paused { .. }) => Ok(()),
            _ => Err(ended()),
        },
        Ok(_) = rests.wait_for(|rests| *rests) => Ok(()),
    }
}
