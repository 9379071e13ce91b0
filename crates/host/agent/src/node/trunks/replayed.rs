//! Base runs along recordings, for the runs of a search, which each follow an earlier run for a while.
//!
//! Such a run starts as a copy of the latest base run that has had its past, and follows its recording from there. Only a
//! run that was itself following is kept so: one that measures may be in the middle of a burst whose end is not yet known.

use super::{
    Boot, Paused, Trunk,
    launch::LEAST_COST,
    stored::{Restored, is_storable},
    storing::Unstored,
    worth::is_worth_storing,
};
use crate::{
    Command, Part, PartSpec, State,
    node::{Node, parts::ForkLineage},
};
use lockstep_api::{ClusterId, link::Prefix};
use lockstep_episode::{Episode, Fault, ForkPoint, PrefixKey};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// Nothing tells an agent that a search has ended, so its base runs go once they have been left alone for this long.
const MAX_IDLE: Duration = Duration::from_secs(300);
/// No base run is made so soon after another.
const LEAST_GAP_NS: u64 = 500_000_000;
const WATCH_GAP: Duration = Duration::from_millis(200);

/// An episode up to a cluster time. What its members measured is for the shard to compare.
#[derive(PartialEq, serde::Serialize)]
pub struct Past {
    at_ns: u64,
    faults: Vec<Fault>,
    forks: Vec<ForkPoint>,
}

impl Past {
    pub(super) fn digest(&self) -> [u8; 32] {
        blake3::hash(&serde_json::to_vec(self).expect("it is plain data")).into()
    }

    pub(super) fn of(episode: &Episode, at_ns: u64) -> Self {
        let faults = episode.faults.iter().filter(|fault| fault.at_ns <= at_ns).cloned().collect();
        Self { at_ns, faults, forks: episode.as_branch.iter().filter(|fork| fork.at_ns <= at_ns).cloned().collect() }
    }
}

/// Where a launch stops following its recording, or pauses.
pub(super) fn leaves_ns(spec: &PartSpec) -> Option<u64> {
    let replay = spec.replay.as_ref()?;
    Some(replay.until_ns.unwrap_or(replay.recording.clock_ns()).min(spec.until_ns.unwrap_or(u64::MAX)))
}

impl Node {
    /// The shard that a launch asks for, already running and well on its way, unless it is to start from the boot.
    pub(super) async fn copy_along_recording(
        self: &Arc<Self>,
        id: ClusterId,
        key: PrefixKey,
        stops_ns: [u64; 2],
        spec: &PartSpec,
    ) -> Option<Part> {
        let (leaves_ns, lineage) = (leaves_ns(spec)?, self.state.lock().preparing(id).ok()?.lineage.clone());
        let keep = |at_ns, paused: &Arc<Paused>, memory_bytes, cost| {
            let (past, boot) = (Some(Past::of(&spec.episode, at_ns)), Boot::serving(id, spec.epoch_ns, u32::MAX));
            self.state.lock().trunks.retain(|trunk| trunk.key != key || trunk.past != past);
            let (expires, paused) = (Instant::now() + MAX_IDLE, paused.clone());
            self.keep(Trunk { key, boot, takers: None, memory_bytes, cost, expires, past, paused });
            self.report_load();
        };
        let next_ns = |latest: &Option<(u64, _)>| latest.as_ref().map_or(0, |(from_ns, _)| *from_ns) + LEAST_GAP_NS;
        let (mut latest, own) = (self.latest_trunk(key, &spec.episode, leaves_ns), self.spec_of_trunk(spec));
        if let Some(Restored { part, label, .. }) =
            self.restore_along(key, next_ns(&latest)..leaves_ns, &lineage.team, &own).await
        {
            let paused = Arc::new(Paused { part, folder: own.folder, lineage: lineage.clone() });
            keep(label.at_ns, &paused, label.memory_bytes, label.cost);
            latest = Some((label.at_ns, paused));
        }
        latest = latest.or_else(|| Some((0, self.stage_on_the_way(lineage.prefix.as_ref()?, spec)?)));
        if latest.is_none() {
            latest = self.borrowed_trunk(key, spec, &lineage).await;
        }
        for at_ns in stops_ns {
            if !(next_ns(&latest)..leaves_ns).contains(&at_ns) {
                continue;
            }
            let since = Instant::now();
            let paused = self.replay_until(id, latest.map(|(_, from)| from), at_ns, spec, lineage.clone()).await?;
            latest = Some((at_ns, paused.clone()));
            let Some(memory_bytes) = self.size_to_keep(&paused.part) else { continue };
            let cost = since.elapsed();
            keep(at_ns, &paused, memory_bytes, cost);
            let is_dear = cost >= LEAST_COST && is_worth_storing(&paused.part, cost);
            if lineage.has_other_hosts && is_dear && is_storable(spec) {
                let (past, boot) = (Some(Past::of(&spec.episode, at_ns)), Boot::serving(ClusterId::random(), 0, 0));
                self.store_trunk(Unstored { key, at_ns, past, boot, memory_bytes, cost, paused }).await;
            }
        }
        self.go_on_from(&latest?.1, spec).await
    }

    /// A kept stage of the boot that a launch follows. A copy is refused unless the recording does begin as that ran.
    fn stage_on_the_way(&self, prefix: &Prefix, spec: &PartSpec) -> Option<Arc<Paused>> {
        let key = prefix.points.last().filter(|point| point.steps.is_some())?.key;
        let is_it = |trunk: &&Trunk| trunk.key == key && trunk.boot.epoch_ns == spec.epoch_ns;
        Some(self.state.lock().trunks.iter().find(is_it)?.paused.clone())
    }

    /// The base run at `fork_at` of the boot that a launch follows, with that time. `own_key` is that of the launch's
    /// recordings.
    async fn borrowed_trunk(
        &self,
        own_key: PrefixKey,
        spec: &PartSpec,
        lineage: &Arc<ForkLineage>,
    ) -> Option<(u64, Arc<Paused>)> {
        let prefix = lineage.prefix.as_ref()?;
        let (origin, point) = (prefix.origin?, prefix.points.last().filter(|it| it.at_ns > 0 && it.steps.is_none())?);
        let is_it = |it: &&Trunk| [point.key, own_key].contains(&it.key) && it.boot.id == origin && it.past.is_none();
        if let Some(trunk) = self.state.lock().trunks.iter().find(is_it) {
            return Some((point.at_ns, trunk.paused.clone()));
        }
        let mut own = self.spec_of_trunk(spec);
        // It serves every branch of its boot, so it must not take this launch's fork as it pauses at that very time.
        own.episode.as_branch.retain(|fork| fork.at_ns < point.at_ns);
        let Restored { part, label, .. } = self.restore_head(point.key, origin, &own).await?;
        let paused = Arc::new(Paused { part, folder: own.folder, lineage: lineage.clone() });
        // It now follows a recording, so it must not be under the key by which other episodes look for it.
        self.keep(Trunk {
            key: own_key,
            boot: Boot::serving(origin, spec.epoch_ns, u32::MAX),
            takers: None,
            memory_bytes: label.memory_bytes,
            cost: label.cost,
            expires: Instant::now() + MAX_IDLE,
            past: None,
            paused: paused.clone(),
        });
        Some((point.at_ns, paused))
    }

    /// The last one before a time that has had an episode's past. Those on the way to it count as used too.
    fn latest_trunk(&self, key: PrefixKey, episode: &Episode, before_ns: u64) -> Option<(u64, Arc<Paused>)> {
        let trunks = &mut self.state.lock().trunks;
        let is_on_the_way = |past: &Past| past.at_ns < before_ns && *past == Past::of(episode, past.at_ns);
        let serves = |trunk: &mut Trunk| trunk.key == key && trunk.past.as_ref().is_some_and(is_on_the_way);
        let mut serving = Vec::from_iter(trunks.extract_if(.., serves));
        serving.iter_mut().for_each(|trunk| trunk.expires = Instant::now() + MAX_IDLE);
        let places = serving.iter().filter_map(|trunk| Some((trunk.past.as_ref()?.at_ns, trunk.paused.clone())));
        let latest = places.max_by_key(|(at_ns, _)| *at_ns);
        trunks.extend(serving);
        latest
    }

    async fn go_on_from(&self, paused: &Arc<Paused>, spec: &PartSpec) -> Option<Part> {
        let copy = self.copy_or_drop(paused, spec).await.ok()?;
        // If it has ended, its record says why.
        let _ = copy.command(Command::Resume { until_ns: spec.until_ns }).await;
        Some(copy)
    }

    /// Runs a cluster's episode up to a time in a shard of its own, for as long as that cluster waits for its launch.
    async fn replay_until(
        &self,
        cluster: ClusterId,
        from: Option<Arc<Paused>>,
        at_ns: u64,
        spec: &PartSpec,
        lineage: Arc<ForkLineage>,
    ) -> Option<Arc<Paused>> {
        let spec = PartSpec { until_ns: Some(at_ns), ..self.spec_of_trunk(spec) };
        let copy = match from {
            Some(from) => self.go_on_from(&from, &spec).await,
            None => None,
        };
        let folder = spec.folder.clone();
        let paused = Paused { part: copy.or_else(|| self.host.start(spec).ok())?, folder, lineage };
        let mut states = paused.part.state();
        while self.state.lock().preparing(cluster).is_ok() {
            let stopped = tokio::time::timeout(WATCH_GAP, states.wait_for(|state| *state != State::Running));
            if let Ok(state) = stopped.await {
                let is_there = *state.ok()? == State::Paused { clock_ns: at_ns };
                return is_there.then(|| Arc::new(paused));
            }
        }
        None
    }
}
