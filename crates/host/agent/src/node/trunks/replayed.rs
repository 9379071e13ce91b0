//! Trunks along recordings, for the runs of a search, which each follow an earlier run for a while.
//!
//! Such a run starts as a copy of the latest trunk that has had its past, and follows its recording from there. Only a
//! run that was itself following is kept so: one that measures may be in the middle of a burst whose end is not yet known.

use super::{Boot, Paused, Trunk};
use crate::{
    Command, Part, PartSpec, State,
    node::{Node, parts::ForkLineage},
};
use lockstep_api::ClusterId;
use lockstep_episode::{Episode, Fault, ForkPoint, PrefixKey};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// Nothing tells an agent that a search has ended, so its trunks go once they have been left alone for this long.
const MAX_IDLE: Duration = Duration::from_secs(300);
/// No trunk is made so soon after another.
const LEAST_GAP_NS: u64 = 500_000_000;
const WATCH_GAP: Duration = Duration::from_millis(200);

/// An episode up to a cluster time. What its members measured is for the part to compare.
#[derive(PartialEq)]
pub struct Past {
    at_ns: u64,
    faults: Vec<Fault>,
    forks: Vec<ForkPoint>,
}

impl Past {
    fn of(episode: &Episode, at_ns: u64) -> Self {
        let faults = episode.faults.iter().filter(|fault| fault.at_ns <= at_ns).cloned().collect();
        Self { at_ns, faults, forks: episode.as_branch.iter().filter(|fork| fork.at_ns <= at_ns).cloned().collect() }
    }
}

impl Node {
    /// The part that a launch asks for, already running and well on its way, unless it is to start from the boot.
    pub(in crate::node) async fn copy_along_recording(
        &self,
        id: ClusterId,
        key: PrefixKey,
        stops_ns: [u64; 2],
        spec: &PartSpec,
    ) -> Option<Part> {
        let (replay, lineage) = (spec.replay.as_ref()?, self.state.lock().preparing(id).ok()?.lineage.clone());
        let leaves_ns = replay.until_ns.unwrap_or(replay.recording.clock_ns()).min(spec.until_ns.unwrap_or(u64::MAX));
        let mut latest = self.latest_trunk(key, &spec.episode, leaves_ns);
        for at_ns in stops_ns.into_iter().filter(|at_ns| *at_ns < leaves_ns) {
            if at_ns >= latest.as_ref().map_or(0, |(from_ns, _)| *from_ns) + LEAST_GAP_NS {
                let paused = self.replay_until(id, latest.map(|(_, from)| from), at_ns, spec, lineage.clone()).await?;
                if let Some(memory_bytes) = self.size_to_keep(&paused.part, &lineage) {
                    let past = Some(Past::of(&spec.episode, at_ns));
                    self.state.lock().trunks.retain(|trunk| trunk.key != key || trunk.past != past);
                    self.keep(Trunk {
                        key,
                        boot: Boot::serving(spec.epoch_ns, u32::MAX),
                        takers: None,
                        memory_bytes,
                        expires: Instant::now() + MAX_IDLE,
                        past,
                        paused: paused.clone(),
                    });
                    self.report_load();
                }
                latest = Some((at_ns, paused));
            }
        }
        self.go_on_from(&latest?.1, spec).await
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
        let copy = self.copy_or_drop(paused, spec).await?;
        // If it has ended, its record says why.
        let _ = copy.command(Command::Resume { until_ns: spec.until_ns }).await;
        Some(copy)
    }

    /// Runs a cluster's episode up to a time in a part of its own, for as long as that cluster waits for its launch.
    async fn replay_until(
        &self,
        cluster: ClusterId,
        from: Option<Arc<Paused>>,
        at_ns: u64,
        spec: &PartSpec,
        lineage: Arc<ForkLineage>,
    ) -> Option<Arc<Paused>> {
        let id = ClusterId::random();
        let spec = PartSpec { cluster: id.to_string(), folder: self.folder(id), until_ns: Some(at_ns), ..spec.clone() };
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
