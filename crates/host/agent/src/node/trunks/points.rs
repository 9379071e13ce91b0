//! Leads a shard past the points at which later episodes start, and leaves a base run at each.
//!
//! The agent does this by itself, so a shard never stays paused for a controller that has gone.

use super::{Boot, LEASE_MS};
use crate::{
    Answer, Command, Error, Part, PartSpec, State,
    node::{Node, parts::ended, time_sharing::Turn},
};
use futures_util::{FutureExt, future::BoxFuture};
use lockstep_api::{ClusterId, Result};
use lockstep_episode::{PrefixKey, SharedPoint};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::watch;

/// For each point that a shard has behind it, whether a base run is there. It closes once the shard goes its own way.
pub type Passed = watch::Receiver<Vec<(PrefixKey, Result<()>)>>;

/// What a shard has still to do for others.
pub struct Route {
    pub cluster: ClusterId,
    pub spec: PartSpec,
    pub boot: Arc<Boot>,
    pub points: Vec<SharedPoint>,
    /// Where it starts, if it is a copy of a base run.
    pub from_ns: Option<u64>,
    /// The real time that this base run has saved it.
    pub saved: Duration,
    /// Others wait for it, so it joins the run queue only at the end.
    pub turn: Option<Turn>,
    /// A shard does not pause at a stage, and only stands still there. These are those stops, in order.
    pub stages: Vec<(SharedPoint, BoxFuture<'static, Result<Answer, Error>>)>,
}

impl Route {
    fn ahead(&self) -> impl Iterator<Item = SharedPoint> {
        self.points.iter().copied().filter(|point| Some(point.at_ns) > self.from_ns && point.is_wanted())
    }

    fn pauses(&self) -> impl Iterator<Item = SharedPoint> {
        self.ahead().filter(|point| point.steps.is_none())
    }

    /// The shard must not be running yet.
    pub fn book_stages(&mut self, part: &Part) {
        let stages = self.ahead().filter(|point| point.steps.is_some());
        self.stages = stages.map(|point| (point, part.fork_stop_at(point, LEASE_MS).boxed())).collect();
    }

    /// What a shard that boots is started with.
    pub fn first_spec(&self) -> PartSpec {
        PartSpec { until_ns: self.pauses().next().map(|point| point.at_ns).or(self.spec.until_ns), ..self.spec.clone() }
    }

    pub fn follow(mut self, node: Arc<Node>, part: Part) -> Passed {
        let behind = self.points.iter().filter(|point| Some(point.at_ns) <= self.from_ns);
        let (tell, passed) = watch::channel(Vec::from_iter(behind.map(|point| (point.key, Ok(())))));
        let (pauses, stages) = (Vec::from_iter(self.pauses()), std::mem::take(&mut self.stages));
        // A copy is paused, and has no goal.
        let (since, mut goal_ns) = (Instant::now(), self.from_ns.is_none().then(|| self.first_spec().until_ns));
        let Self { cluster, spec, boot, saved, turn, .. } = self;
        tokio::spawn(async move {
            let mut head_for = async |until_ns| {
                if goal_ns.replace(until_ns) != Some(until_ns) {
                    // If it has ended, its record says why.
                    let _ = part.command(Command::Resume { until_ns }).await;
                }
            };
            let keep = async |point: SharedPoint| {
                let kept = node.keep_trunk(cluster, point, &spec, (&boot, saved + since.elapsed())).await;
                node.report_load();
                tell.send_modify(|passed| passed.push((point.key, kept)));
            };
            for point in pauses {
                let _favoured = node.host.favour(&part);
                head_for(Some(point.at_ns)).await;
                let there = State::Paused { clock_ns: point.at_ns };
                if !part.state().wait_for(|state| *state != State::Running).await.is_ok_and(|state| *state == there) {
                    break;
                }
                keep(point).await;
            }
            head_for(spec.until_ns).await;
            for (point, stop) in stages {
                let (_favoured, mut states) = (node.host.favour(&part), part.state());
                // Another member may complete set-up sooner, and a base run then waits there for its branches.
                let has_stopped = async { drop(states.wait_for(|state| *state != State::Running).await) };
                let stopped = tokio::select! { biased; stopped = stop => stopped.ok(), () = has_stopped => None };
                let Some(Answer::Lease { lease, clock_ns }) = stopped else { break };
                keep(SharedPoint { at_ns: clock_ns, ..point }).await;
                let _ = part.command(Command::Release { lease }).await;
            }
            node.state.lock().parts.entry(cluster).and_modify(|held| held.turn = turn);
        });
        passed
    }
}

impl Node {
    fn passed(&self, id: ClusterId) -> Option<Passed> {
        self.state.lock().parts.get(&id)?.ties.passed.clone()
    }

    /// The error says why a shard has left no base run at a point.
    pub(in crate::node) async fn await_trunk(&self, id: ClusterId, key: PrefixKey) -> Result<()> {
        let find = |all: &Vec<(_, Result<()>)>| all.iter().find(|(own, _)| *own == key).map(|(_, kept)| kept.clone());
        let mut passed = self.passed(id).ok_or_else(ended)?;
        passed.wait_for(|all| find(all).is_some()).await.ok().and_then(|all| find(&all)).ok_or_else(ended)?
    }

    /// After this, a shard pauses only where it was asked to.
    pub(in crate::node) async fn await_own_way(&self, id: ClusterId) {
        if let Some(mut passed) = self.passed(id) {
            let _ = passed.wait_for(|_| false).await;
        }
    }
}
