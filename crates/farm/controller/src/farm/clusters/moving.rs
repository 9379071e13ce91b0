//! Moving a cluster to other hosts: a two-phase commit, whose decision is the cluster's record in the store.
//!
//! | step | if anything fails here, or the leader changes |
//! |---|---|
//! | The new hosts prepare their shards, and each new pair of hosts is seen to connect. | Nothing has changed. |
//! | Calls wait at a [`Gate`]. Every shard is fenced at one reading. | The old shards go on. |
//! | Each old host takes a snapshot. Each new one fetches and restores it, and fences that too. | The old shards go on. |
//! | The record names the new hosts and a new [`Placement`]. | The record decides. |
//! | Once that is durable, agents are told the placement, and the shards that it has go on. | The next leader tells them. |
//!
//! The cluster's [`Register`](lockstep_api::moving::Register) decides what they are told.

use super::launch::unexpected;
use crate::farm::{
    leader::Leader,
    state::{Cluster, Drain, Gate},
    streams,
};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all};
use itertools::Itertools;
use lockstep_api::{
    ByteStream, ClusterId, Error, ErrorKind, Result,
    link::{Agent, Answer, Command, LaunchSpec, Request, Target, ToAgent},
    moving::{Change, Move, Placement, Recorded, Step, Try},
};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// A try that is cut short holds the next one up for this long. A cluster that was slow to fence gets more.
const STOP_LEASE_MS: u64 = 2000;
/// A shard that is still answering the last calls is asked again this often.
const FENCE_TRIES: usize = 5;
const FENCE_GAP: Duration = Duration::from_millis(10);
const RETRY_GAP: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 5;

/// One try at a move.
pub struct Mover {
    leader: Arc<Leader>,
    id: ClusterId,
    old_hosts: Vec<String>,
    attempt: Move,
    give_up: CancellationToken,
}

impl Mover {
    /// `agents` has one for each shard, which is its present one for a shard that stays.
    pub fn start(leader: &Arc<Leader>, id: ClusterId, cluster: &mut Cluster, agents: Vec<Agent>, epoch: u64) {
        let attempt = Move { id: Try { to: Placement(rand::random()), epoch }, agents };
        cluster.moves.register.take(Change::Begin(attempt.id));
        cluster.moves.give_up = CancellationToken::new();
        let give_up = cluster.moves.give_up.clone();
        let mover = Self { leader: leader.clone(), id, old_hosts: cluster.hosts(), attempt, give_up };
        cluster.moves.targets = mover.arrivals().map(|(_, agent)| agent.name.clone()).collect();
        let gone = cluster.gone.clone();
        leader.spawn(async move {
            let moved = gone.run_until_cancelled(mover.run()).await;
            mover.finish(moved.unwrap_or_else(|| Err(ErrorKind::Conflict.because("the cluster has ended")))).await;
        });
    }

    /// The shards that change hosts, with their new agents.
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

    fn drains(&self) -> Vec<Drain> {
        let farm = self.leader.farm();
        self.old_hosts.iter().filter_map(|name| Some(farm.hosts.get(name)?.record.drain.clone())).collect()
    }

    fn time_left(&self) -> Duration {
        self.drains().iter().filter_map(Drain::time_left).min().unwrap_or(Duration::MAX)
    }

    /// Has the new hosts forget what this try or an earlier one has left there.
    fn clear_targets(&self) {
        self.arrivals().for_each(|(_, agent)| self.leader.farm().tell(&agent.name, ToAgent::Remove(self.id)));
    }

    async fn unless_given_up<T>(&self, steps: impl Future<Output = Result<T>>) -> Result<T> {
        let why = "its drain was undone, or its new host takes no more work";
        self.give_up.run_until_cancelled(steps).await.ok_or_else(|| ErrorKind::Conflict.because(why))?
    }

    async fn run(&self) -> Result<()> {
        self.clear_targets();
        self.unless_given_up(try_join_all(self.arrivals().map(|(part, agent)| self.prepare(part, agent)))).await?;
        self.unless_given_up(self.check_pairs()).await?;
        self.close_gate()?;
        let is_pressing = self.drains().iter().any(Drain::is_pressing);
        self.call_old_parts(if is_pressing { Step::CutStreams } else { Step::AwaitStreams }).await?;
        self.fence().await?;
        let failures = self.leader.farm().cluster(self.id)?.moves.failures;
        self.modify(|cluster| cluster.moves.failures += 1);
        let transfers = self.arrivals().map(|(part, agent)| self.transfer(part, agent, failures));
        self.unless_given_up(try_join_all(transfers)).await?;
        self.commit()
    }

    async fn prepare(&self, part: usize, agent: &Agent) -> Result<()> {
        let Answer::Spec(spec) = self.call(&self.old_hosts[part], Step::Describe).await? else {
            return Err(unexpected());
        };
        let spec = LaunchSpec { agents: self.attempt.agents.clone(), ..*spec };
        // The host goes on fetching its files, so a later try there has lost nothing.
        let patience = (self.time_left() / 3).max(RETRY_GAP);
        timeout(patience, self.ask_target(agent, Request::Prepare(Box::new(spec)))).await.unwrap_or_else(|_| {
            Err(self.blame(agent, ErrorKind::Conflict.because("it is still fetching the cluster's files")))
        })
    }

    /// The later shard of each pair is the one that will dial.
    async fn check_pairs(&self) -> Result<()> {
        let is_new = |name: &String| !self.old_hosts.contains(name);
        // A moved cluster outlasts a short network partition, which is its last hope if time is short and only these
        // hosts have room.
        let shunned = self.leader.farm().cluster(self.id)?.moves.shunned.clone();
        if !shunned.is_empty() && shunned.iter().all(is_new) && self.drains().iter().any(Drain::is_pressing) {
            return Ok(());
        }
        let pairs = self.attempt.agents.iter().array_combinations();
        let checks = Vec::from_iter(pairs.filter_map(|[earlier, later]| {
            let new = [later, earlier].into_iter().find(|agent| is_new(&agent.name))?;
            let from = |error: Error| error.kind.because(format!("from host {}, {error}", later.name));
            Some(
                self.call(&later.name, Step::Reach(earlier.clone())).map_err(move |error| self.blame(new, from(error))),
            )
        }));
        try_join_all(checks).await.map(drop)
    }

    async fn transfer(&self, part: usize, agent: &Agent, failures: u32) -> Result<()> {
        self.call(&self.old_hosts[part], Step::Pack).await?;
        let left_ms = self.time_left().as_millis().try_into().ok();
        self.ask_target(agent, Step::Arrive { attempt: self.attempt.clone(), failures, left_ms }.into()).await
    }

    async fn ask_target(&self, agent: &Agent, request: Request) -> Result<()> {
        self.call(&agent.name, request).await.map(drop).map_err(|error| self.blame(agent, error))
    }

    /// Has the next try go to another host.
    fn blame(&self, agent: &Agent, error: Error) -> Error {
        self.modify(|Cluster { moves, .. }| {
            moves.unfit.extend((error.kind == ErrorKind::BadInput).then(|| agent.clone()));
            moves.shunned.retain(|name| *name != agent.name);
            moves.shunned.push(agent.name.clone());
        });
        error.kind.because(format!("it could not go to host {}: {error}", agent.name))
    }

    fn close_gate(&self) -> Result<()> {
        let farm = &mut *self.leader.farm();
        if farm.clusters.on(&self.old_hosts[0]).any(|(_, copy)| copy.source == Some(self.id) && copy.is_preparing()) {
            return Err(ErrorKind::Conflict.because("it is being forked"));
        }
        farm.clusters.modify(self.id, |cluster| cluster.moves.gate = Some(Gate::new(self.attempt.id.to)));
        Ok(())
    }

    async fn fence(&self) -> Result<()> {
        self.modify(|cluster| cluster.moves.gate.iter_mut().for_each(|gate| gate.is_shut = true));
        let first = &self.old_hosts[0];
        let lease_ms = STOP_LEASE_MS + 2 * self.leader.farm().cluster(self.id)?.moves.last_fence.as_millis() as u64;
        let began = Instant::now();
        scopeguard::defer!(self.modify(|cluster| cluster.moves.last_fence = began.elapsed()));
        let Answer::Lease { lease, .. } = self.call(first, Command::ForkStop { lease_ms }).await? else {
            return Err(unexpected());
        };
        let fenced = async {
            // A fenced shard sends nothing more, so all must have reached the stop first.
            self.call_old_parts(Command::StatusAt { lease }).await?;
            try_join_all((0..self.old_hosts.len()).map(|part| self.fence_part(part, lease))).await.map(drop)
        };
        fenced.await.inspect_err(|_| drop(self.call(first, Command::Release { lease })))
    }

    async fn fence_part(&self, part: usize, lease: u64) -> Result<()> {
        let (step, mut tries) = (Step::Fence { lease, attempt: self.attempt.clone() }, 1..FENCE_TRIES);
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
            cluster.moves.register.take(Change::Commit);
            (cluster.kin, cluster.is_copy) = (None, false);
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
            farm.clusters.modify(*id, |cluster| cluster.moves.register.take(Change::GiveUp));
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
                self.clear_targets();
            }
        }
        // No pause may use up the time in which another host could be tried.
        let longest_gap = (self.time_left() / 10).max(RETRY_GAP / 10);
        self.modify(|Cluster { moves, .. }| {
            moves.targets.clear();
            moves.failures *= u32::from(moved.is_err());
            let gap = longest_gap.min(RETRY_GAP * (1 << moves.failures.saturating_sub(1).min(MOST_DOUBLINGS)));
            moves.is_stuck = moved.as_ref().is_err_and(|error| error.kind != ErrorKind::Conflict || moves.failures > 1);
            moves.setback = moved.err().map(|error| (error.message, Instant::now() + gap));
        });
        leader.may_move.notify_one();
        leader.replan.notify_one();
    }
}

impl Leader {
    /// What the store says of a cluster, once the try at this placement is open no longer.
    pub async fn placement_after(&self, id: ClusterId, to: Placement) -> Result<Recorded> {
        let opened = self.farm().gate(id).filter(|gate| gate.to == to).map(Gate::opened);
        if let Some(opened) = opened {
            opened.cancelled().await;
        }
        self.check_not_stranded(id)?;
        let recorded = {
            let farm = self.farm();
            let unknown = Some(Recorded { epoch: farm.epoch, placement: None });
            farm.clusters.get(&id).map_or(unknown, |cluster| cluster.moves.register.answer(farm.epoch, to))
        };
        self.journal.can_answer().await?;
        recorded.ok_or_else(|| ErrorKind::Unavailable.because("the move is still under way"))
    }

    /// A fenced shard, on its way to its new host.
    pub async fn departure(self: &Arc<Self>, id: ClusterId, attempt: Placement, part: usize) -> Result<ByteStream> {
        let call = |request| {
            let farm = self.farm();
            let old = farm.gate(id).filter(|gate| gate.to == attempt).and_then(|_| farm.clusters[&id].parts.get(part));
            let call = old.map(|old| farm.call_host(&old.host, id, request));
            async { call.ok_or_else(|| ErrorKind::Conflict.because("the move has been given up"))?.await }
        };
        let departure = streams::open_by(self, lockstep_api::Team::OPERATOR, Target::Departure, call).await?;
        let carried = self.objects().carried.clone();
        Ok(streams::bytes_of(departure).inspect_ok(move |bytes| _ = carried.inc_by(bytes.len() as u64)).boxed())
    }
}
