//! Moving a cluster to other hosts: a two-phase commit, whose decision is the cluster's record in the store.
//!
//! | step | if anything fails here, or the leader changes |
//! |---|---|
//! | The new hosts prepare their parts. | Nothing has changed. |
//! | Calls wait at a [`Gate`]. Every part is fenced at one reading. | The old parts go on. |
//! | Each new host restores a snapshot that the leader relays, and fences that too. | The old parts go on. |
//! | The record names the new hosts and a new [`Placement`]. | The record decides. |
//! | Once that is durable, agents are told the placement, and the parts that it has go on. | The next leader tells them. |

use super::launch::unexpected;
use crate::farm::{
    leader::Leader,
    state::{Cluster, Gate},
    streams,
};
use futures_util::future::{join_all, try_join_all};
use lockstep_api::{
    ByteStream, ClusterId, Error, ErrorKind, Result,
    link::{Agent, Answer, Command, LaunchSpec, Request, Target, ToAgent},
    moving::{Move, Placement, Step},
};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const STOP_LEASE_MS: u64 = 10_000;
/// A part that is still answering the last calls is asked again this often.
const FENCE_TRIES: usize = 5;
const FENCE_GAP: Duration = Duration::from_millis(10);
const RETRY_GAP: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 5;

/// One try at a move.
pub struct Mover {
    leader: Arc<Leader>,
    id: ClusterId,
    old_hosts: Vec<String>,
    from: Placement,
    attempt: Move,
}

impl Mover {
    /// `agents` has one for each part, which is its present one for a part that stays.
    pub fn start(leader: &Arc<Leader>, id: ClusterId, cluster: &mut Cluster, agents: Vec<Agent>) {
        let (attempt, from) = (Move { to: Placement(rand::random()), agents }, cluster.moves.placement);
        let mover = Self { leader: leader.clone(), id, old_hosts: cluster.hosts(), from, attempt };
        cluster.moves.targets = mover.arrivals().map(|(_, agent)| agent.name.clone()).collect();
        let gone = cluster.gone.clone();
        leader.spawn(async move {
            let moved = gone.run_until_cancelled(mover.run()).await;
            mover.finish(moved.unwrap_or_else(|| Err(ErrorKind::Conflict.because("the cluster has ended")))).await;
        });
    }

    /// The parts that change hosts, with their new agents.
    fn arrivals(&self) -> impl Iterator<Item = (usize, &Agent)> {
        self.attempt.agents.iter().enumerate().filter(|(part, agent)| agent.name != self.old_hosts[*part])
    }

    fn call<R: Into<Request>>(&self, host: &str, request: R) -> impl Future<Output = Result<Answer>> + use<R> {
        self.leader.farm().call_host(host, self.id, request.into())
    }

    async fn call_old_parts(&self, request: impl Into<Request>) -> Result<()> {
        let request = request.into();
        try_join_all(self.old_hosts.iter().map(|host| self.call(host, request.clone()))).await.map(drop)
    }

    fn modify(&self, change: impl FnOnce(&mut Cluster)) {
        self.leader.farm().clusters.modify(self.id, change);
    }

    async fn run(&self) -> Result<()> {
        try_join_all(self.arrivals().map(|(part, agent)| self.prepare(part, agent))).await?;
        self.close_gate()?;
        self.call_old_parts(Step::AwaitStreams).await?;
        self.fence().await?;
        self.modify(|cluster| cluster.moves.failures += 1);
        let arrive = |(_, agent)| self.ask_target(agent, Step::Arrive(self.attempt.clone()).into());
        join_all(self.arrivals().map(arrive)).await.into_iter().collect::<Result<()>>()?;
        self.commit()
    }

    async fn prepare(&self, part: usize, agent: &Agent) -> Result<()> {
        let Answer::Spec(spec) = self.call(&self.old_hosts[part], Step::Describe).await? else {
            return Err(unexpected());
        };
        let spec = LaunchSpec { agents: self.attempt.agents.clone(), ..*spec };
        self.ask_target(agent, Request::Prepare(Box::new(spec))).await
    }

    async fn ask_target(&self, agent: &Agent, request: Request) -> Result<()> {
        self.call(&agent.name, request).await.map(drop).map_err(|error| {
            if error.kind == ErrorKind::BadInput {
                self.modify(|cluster| cluster.moves.unfit.push(agent.clone()));
            }
            error.kind.because(format!("it could not go to host {}: {error}", agent.name))
        })
    }

    fn close_gate(&self) -> Result<()> {
        let farm = &mut *self.leader.farm();
        if farm.clusters.on(&self.old_hosts[0]).any(|(_, copy)| copy.source == Some(self.id) && copy.is_preparing()) {
            return Err(ErrorKind::Conflict.because("it is being forked"));
        }
        farm.clusters.modify(self.id, |cluster| cluster.moves.gate = Some(Gate::new(self.attempt.to)));
        Ok(())
    }

    async fn fence(&self) -> Result<()> {
        self.modify(|cluster| cluster.moves.gate.iter_mut().for_each(|gate| gate.is_shut = true));
        let first = &self.old_hosts[0];
        let Answer::Lease { lease, .. } = self.call(first, Command::ForkStop { lease_ms: STOP_LEASE_MS }).await? else {
            return Err(unexpected());
        };
        let fenced = async {
            // A fenced part sends nothing more, so all must have reached the stop first.
            self.call_old_parts(Command::StatusAt { lease }).await?;
            try_join_all((0..self.old_hosts.len()).map(|part| self.fence_part(part, lease))).await.map(drop)
        };
        fenced.await.inspect_err(|_| drop(self.call(first, Command::Release { lease })))
    }

    async fn fence_part(&self, part: usize, lease: u64) -> Result<()> {
        let (step, mut tries) = (Step::Fence { lease, from: self.from, attempt: self.attempt.clone() }, 1..FENCE_TRIES);
        let fenced = loop {
            match self.call(&self.old_hosts[part], step.clone()).await {
                Ok(Answer::Fenced(fenced)) => break fenced,
                Err(Error { kind: ErrorKind::Conflict, .. }) if tries.next().is_some() => sleep(FENCE_GAP).await,
                other => return other.and(Err(unexpected())),
            }
        };
        self.modify(|cluster| {
            if let (0, Some(gate)) = (part, &mut cluster.moves.gate) {
                gate.note_fenced(fenced);
            }
        });
        Ok(())
    }

    fn commit(&self) -> Result<()> {
        let farm = &mut *self.leader.farm();
        // One that is being drained may have been told already that it is empty.
        let is_open =
            |agent: &Agent| farm.hosts.get(&agent.name).is_some_and(|it| it.is_open() && it.record.agent == *agent);
        if let Some((_, agent)) = self.arrivals().find(|(_, agent)| !is_open(agent)) {
            return Err(ErrorKind::Conflict.because(format!("host {} takes no more work", agent.name)));
        }
        if !farm.cluster(self.id)?.can_move() {
            return Err(ErrorKind::Conflict.because("the cluster is ending"));
        }
        farm.clusters.change_hosts(self.id, self.attempt.agents.iter().map(|agent| agent.name.clone()));
        farm.warmth.forget(self.id);
        farm.clusters.modify(self.id, |cluster| {
            (cluster.moves.placement, cluster.kin, cluster.is_copy) = (self.attempt.to, None, false);
            std::mem::take(&mut cluster.moves.next).cancel();
            if cluster.recorded.is_some() {
                self.leader.journal.write(cluster.save(self.id));
            }
        });
        Ok(())
    }

    async fn finish(&self, moved: Result<()>) {
        let Self { leader, id, .. } = self;
        if moved.is_ok() && leader.journal.durable().await.is_err() {
            return;
        }
        {
            let farm = &mut *leader.farm();
            if let Some(gate) = farm.clusters.get_mut(id).and_then(|cluster| cluster.moves.gate.take()) {
                gate.open(|part, request| farm.call_host(&farm.clusters[id].parts[part].host, *id, request));
            }
            leader.ask_to_end_once_durable(farm, *id);
        }
        leader.controller.metrics.moves.inc_by(moved.is_ok().into());
        match &moved {
            Ok(()) => self.arrivals().for_each(|(part, agent)| {
                tracing::info!(cluster = %id, from = self.old_hosts[part], to = agent.name, "cluster moved");
                leader.farm().tell(&self.old_hosts[part], ToAgent::Remove(*id));
            }),
            Err(error) => {
                tracing::debug!(cluster = %id, %error, "a cluster has not moved");
                join_all(self.arrivals().map(|(_, agent)| self.call(&agent.name, Request::Remove))).await;
            }
        }
        self.modify(|Cluster { moves, .. }| {
            moves.targets.clear();
            moves.failures *= u32::from(moved.is_err());
            let gap = RETRY_GAP * (1 << moves.failures.saturating_sub(1).min(MOST_DOUBLINGS));
            moves.is_stuck = moved.as_ref().is_err_and(|error| error.kind != ErrorKind::Conflict || moves.failures > 1);
            moves.setback = moved.err().map(|error| (error.message, Instant::now() + gap));
        });
        leader.may_move.notify_one();
        leader.replan.notify_one();
    }
}

impl Leader {
    /// A cluster's placement once this try has been decided, if it is on hosts.
    pub async fn placement_after(&self, id: ClusterId, attempt: Placement) -> Result<Option<Placement>> {
        let opened = self.farm().gate(id).filter(|gate| gate.to == attempt).map(Gate::opened);
        if let Some(opened) = opened {
            opened.cancelled().await;
        }
        self.check_not_stranded(id)?;
        let placement = self.farm().clusters.get(&id).map(|cluster| cluster.moves.placement);
        self.journal.can_answer().await.map(|()| placement)
    }

    /// A fenced part, on its way to its new host.
    pub async fn departure(self: &Arc<Self>, id: ClusterId, attempt: Placement, part: usize) -> Result<ByteStream> {
        let call = |request| {
            let farm = self.farm();
            let old = farm.gate(id).filter(|gate| gate.to == attempt).and_then(|_| farm.clusters[&id].parts.get(part));
            let call = old.map(|old| farm.call_host(&old.host, id, request));
            async { call.ok_or_else(|| ErrorKind::Conflict.because("the move has been given up"))?.await }
        };
        streams::open_by(self, Target::Departure, call).await.map(streams::bytes_of)
    }
}
