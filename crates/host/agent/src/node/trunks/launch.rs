//! Where a launch's shard starts from, and which base runs it leaves on its way.

use super::{
    Boot, NextCheckpoint, Passed, Route,
    checkpoints::{Checkpoints, on_the_way},
    dated,
    replayed::leaves_ns,
    stored::Restored,
};
use crate::{
    Command, Part, PartSpec,
    node::{Node, parts::ForkLineage, time_sharing::Turn},
};
use lockstep_api::{ClusterId, Result, link::Prefix};
use lockstep_episode::SharedPoint;
use std::{sync::Arc, time::Duration};

/// Where no `fork_at` asks for a base run, one is stored only if it saves this much real time.
pub(super) const LEAST_COST: Duration = Duration::from_secs(2);

/// A shard that is about to run.
pub struct Launch {
    node: Arc<Node>,
    id: ClusterId,
    lineage: Arc<ForkLineage>,
    pub spec: PartSpec,
    /// Set if it need not boot.
    pub copy: Option<Part>,
    /// Those that it is to be led past, and the time of its copy.
    points: Option<(Vec<SharedPoint>, Option<u64>)>,
    /// The real time that this copy has saved it.
    saved: Duration,
    checkpoints: Option<Checkpoints>,
    ties: Ties,
}

/// What a running shard has to do with base runs.
#[derive(Default)]
pub struct Ties {
    pub boot: Option<Arc<Boot>>,
    pub passed: Option<Passed>,
    pub next_checkpoint: Option<NextCheckpoint>,
    /// It shares a cached base run's memory.
    pub is_copy: bool,
}

impl Ties {
    pub fn has_points_ahead(&self) -> bool {
        self.passed.as_ref().is_some_and(|passed| passed.has_changed().is_ok())
    }
}

impl Launch {
    pub async fn new(node: &Arc<Node>, id: ClusterId, lineage: Arc<ForkLineage>, spec: PartSpec) -> Self {
        let (copy, points, saved, checkpoints, ties) = Default::default();
        let mut new =
            Self { node: node.clone(), id, lineage: lineage.clone(), spec, copy, points, saved, checkpoints, ties };
        if let Some(restored) = node.restore_attempt(&lineage, &new.spec).await {
            new.go_on_from(Some(restored)).await;
        } else if let Some((key, boot)) = lineage.head {
            new.go_on_from(node.restore_head(key, boot, &new.spec).await).await;
        } else if let Some((prefix, &point)) = lineage.prefix.as_ref().and_then(|it| Some((it, it.points.first()?))) {
            match (prefix.stops_ns, lineage.steered) {
                (None, false) => new.share_prefix(prefix).await,
                (None, true) => new.start_for_caller(&prefix.points).await,
                (Some(stops_ns), false) => new.search(point, stops_ns).await,
                (Some(_), true) => new.replay_for_caller(point).await,
            }
        }
        new
    }

    async fn share_prefix(&mut self, prefix: &Prefix) {
        let (copy, source) = self.node.copy_trunk(prefix, &self.spec, &self.lineage).await.unzip();
        let (from, boot) = source.unzip();
        let (from_ns, saved) = from.unzip();
        (self.copy, self.points) = (copy, Some((prefix.points.clone(), from_ns)));
        self.saved = saved.unwrap_or_default();
        self.ties.boot = boot.or_else(|| Some(Boot::new(self.id, self.spec.epoch_ns, prefix.branches)));
        self.ties.is_copy = from_ns.is_some();
    }

    /// A client's cluster leaves nothing in memory, so removing it frees all that it took.
    async fn start_for_caller(&mut self, points: &[SharedPoint]) {
        let (mut restored, mut ahead) = (None, Vec::new());
        for &point in points.iter().rev() {
            let wanted = (1, dated::earliest_boot_ns(&self.spec, point).await);
            restored = self.node.restore_prefix(point.key, wanted, None, &self.spec).await;
            if restored.is_some() {
                break;
            }
            ahead.insert(0, point);
        }
        if let Some(SharedPoint { at_ns, steps, .. }) = ahead.first() {
            let is_asked_for = steps.is_some() || self.spec.episode.fork_at_ns == Some(*at_ns);
            let least_cost = if is_asked_for { Duration::ZERO } else { LEAST_COST };
            let (boot, saved) = restored.as_ref().map(|it| (it.boot.clone(), it.label.cost)).unzip();
            self.ties.boot = boot.or_else(|| Some(Boot::new(self.id, self.spec.epoch_ns, 1)));
            let (boot, saved) = (self.ties.boot.clone(), saved.unwrap_or_default());
            self.checkpoints = Some(Checkpoints { points: ahead, boot, least_cost, saved });
        }
        self.go_on_from(restored).await;
    }

    async fn replay_for_caller(&mut self, SharedPoint { key, .. }: SharedPoint) {
        let Some(leaves_ns) = leaves_ns(&self.spec) else { return };
        let restored = self.node.restore_along(key, 0..leaves_ns, &self.lineage.team, &self.spec).await;
        let times_ns = on_the_way(restored.as_ref().map_or(0, |it| it.label.at_ns), leaves_ns);
        self.checkpoints = Some(Checkpoints::along_recording(key, times_ns));
        self.go_on_from(restored).await;
    }

    async fn search(&mut self, SharedPoint { key, .. }: SharedPoint, stops_ns: [u64; 2]) {
        match self.spec.replay {
            Some(_) => self.copy = self.node.copy_along_recording(self.id, key, stops_ns, &self.spec).await,
            None => self.checkpoints = Some(Checkpoints::along_recording(key, vec![stops_ns[0]])),
        }
    }

    async fn go_on_from(&mut self, restored: Option<Restored>) {
        let Some(Restored { part, boot, .. }) = restored else { return };
        self.book_checkpoints(&part);
        // If it has ended, its record says why.
        let _ = part.command(Command::Resume { until_ns: self.spec.until_ns }).await;
        (self.copy, self.ties.boot) = (Some(part), Some(boot));
    }

    fn book_checkpoints(&mut self, part: &Part) {
        let book = |it: Checkpoints| it.book(self.node.clone(), part.clone(), self.spec.clone(), self.lineage.clone());
        self.ties.next_checkpoint = self.checkpoints.take().map(book);
    }

    /// A shard that others wait for takes its `turn`, and gives that back at its last point.
    pub fn go(mut self, turn: &mut Option<Turn>) -> Result<(Part, Ties)> {
        let host = self.node.host.clone();
        let part = match (self.points.take().zip(self.ties.boot.clone()), self.copy.take()) {
            (Some(((points, from_ns), boot)), copy) => {
                let mut route = Route {
                    cluster: self.id,
                    spec: self.spec,
                    boot,
                    points,
                    from_ns,
                    saved: self.saved,
                    turn: turn.take(),
                    stages: Vec::new(),
                };
                let part = match copy {
                    Some(copy) => {
                        route.book_stages(&copy);
                        copy
                    }
                    None => host.start_after(route.first_spec(), |part| route.book_stages(part))?,
                };
                self.ties.passed = Some(route.follow(self.node, part.clone()));
                part
            }
            (None, Some(copy)) => copy,
            (None, None) if self.checkpoints.is_none() => host.start(self.spec)?,
            (None, None) => host.start_after(self.spec.clone(), |part| self.book_checkpoints(part))?,
        };
        Ok((part, self.ties))
    }
}
