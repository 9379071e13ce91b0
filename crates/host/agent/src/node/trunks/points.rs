//! Leads a part past the points at which later episodes start, and leaves a trunk at each.
//!
//! The agent does this by itself, so a part never stays paused for a controller that has gone.

use super::Boot;
use crate::{
    Command, Part, PartSpec, State,
    node::{Node, parts::ended, time_sharing::Turn},
};
use lockstep_api::{ClusterId, Result};
use lockstep_episode::{PrefixKey, SharedPoint};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::watch;

/// For each point that a part has behind it, whether a trunk is there. It closes once the part goes its own way.
pub type Passed = watch::Receiver<Vec<(PrefixKey, Result<()>)>>;

/// What a part has still to do for others.
pub struct Route {
    pub cluster: ClusterId,
    pub spec: PartSpec,
    pub boot: Arc<Boot>,
    pub points: Vec<SharedPoint>,
    /// Where it starts, if it is a copy of a trunk.
    pub from_ns: Option<u64>,
    /// The real time that this trunk has saved it.
    pub saved: Duration,
    /// Others wait for it, so it joins the run queue only at the end.
    pub turn: Option<Turn>,
}

impl Route {
    fn ahead(&self) -> impl Iterator<Item = SharedPoint> {
        self.points.iter().copied().filter(|point| Some(point.at_ns) > self.from_ns && point.is_wanted())
    }

    /// What a part that boots is started with.
    pub fn first_spec(&self) -> PartSpec {
        PartSpec { until_ns: self.ahead().next().map(|point| point.at_ns).or(self.spec.until_ns), ..self.spec.clone() }
    }

    pub fn follow(self, node: Arc<Node>, part: Part) -> Passed {
        let behind = self.points.iter().filter(|point| Some(point.at_ns) <= self.from_ns);
        let (tell, passed) = watch::channel(Vec::from_iter(behind.map(|point| (point.key, Ok(())))));
        tokio::spawn(async move {
            let (since, mut goal_ns) = (Instant::now(), self.from_ns.or_else(|| self.first_spec().until_ns));
            let mut head_for = async |until_ns| {
                if std::mem::replace(&mut goal_ns, until_ns) != until_ns {
                    // If it has ended, its record says why.
                    let _ = part.command(Command::Resume { until_ns }).await;
                }
            };
            for point in Vec::from_iter(self.ahead()) {
                let _favoured = node.host.favour(&part);
                head_for(Some(point.at_ns)).await;
                let there = State::Paused { clock_ns: point.at_ns };
                if !part.state().wait_for(|state| *state != State::Running).await.is_ok_and(|state| *state == there) {
                    break;
                }
                let kept =
                    node.keep_trunk(self.cluster, point, &self.spec, (&self.boot, self.saved + since.elapsed())).await;
                node.report_load();
                tell.send_modify(|passed| passed.push((point.key, kept)));
            }
            head_for(self.spec.until_ns).await;
            node.state.lock().parts.entry(self.cluster).and_modify(|held| held.turn = self.turn);
        });
        passed
    }
}

impl Node {
    fn passed(&self, id: ClusterId) -> Option<Passed> {
        self.state.lock().parts.get(&id)?.ties.passed.clone()
    }

    /// The error says why a part has left no trunk at a point.
    pub(in crate::node) async fn await_trunk(&self, id: ClusterId, key: PrefixKey) -> Result<()> {
        let find = |all: &Vec<(_, Result<()>)>| all.iter().find(|(own, _)| *own == key).map(|(_, kept)| kept.clone());
        let mut passed = self.passed(id).ok_or_else(ended)?;
        passed.wait_for(|all| find(all).is_some()).await.ok().and_then(|all| find(&all)).ok_or_else(ended)?
    }

    /// After this, a part pauses only where it was asked to.
    pub(in crate::node) async fn await_own_way(&self, id: ClusterId) {
        if let Some(mut passed) = self.passed(id) {
            let _ = passed.wait_for(|_| false).await;
        }
    }
}
