//! Starting a cluster on its hosts, and asking things of its shards.

use crate::{
    budget::LAUNCHES,
    farm::{
        leader::Leader,
        state::{Cluster, Farm, Loss, Origin, out_of_reach},
        teams::uploads::not_uploaded,
    },
};
use futures_util::future::{join_all, try_join_all};
use lockstep_api::{
    self as api, ClusterId, Error, ErrorKind, Result,
    link::{self, Answer, Command, Keeping, LaunchSpec, MAX_INLINE_BYTES, PartStatus, Prefix, Request},
};
use lockstep_episode::{Episode, PrefixKey, SharedPoint, Source};
use std::{collections::BTreeSet, time::Duration};
use tokio_util::sync::CancellationToken;

const RETRY_GAP: Duration = Duration::from_millis(200);

/// What a base run may have in common with other episodes'. [`LaunchSpec`] says what each means.
#[derive(Clone, Default)]
pub struct Sharing {
    pub prefix: Option<Prefix>,
    pub own_seed: Option<u64>,
    pub head: Option<(PrefixKey, ClusterId)>,
}

/// The stored base runs that may serve a client's cluster. Its episode must not have been given a seed and date yet.
pub(super) fn prefix_until(episode: &Episode, until_ns: Option<u64>) -> Option<Prefix> {
    let stages = episode.stage_points(0);
    let points = match (&episode.follow, until_ns) {
        _ if !stages.is_empty() => stages,
        (Some(follow), Some(_)) => vec![SharedPoint::at(0, episode.boot_key(&follow.recording)?)],
        _ => vec![episode.point_until(until_ns?)?],
    };
    let stops_ns = episode.follow.as_ref().and(until_ns).map(|until_ns| [until_ns; 2]);
    Some(Prefix { points, branches: 1, stops_ns, origin: None, start: <_>::default() })
}

impl Farm {
    pub(in crate::farm) fn lost_attempts(&self, cluster: &Cluster) -> &[Loss] {
        let Origin::Batch { batch, slot } = &cluster.origin else { return &[] };
        let queue = self.batches.get(batch).and_then(|batch| batch.queue.as_ref());
        queue.and_then(|queue| queue.losses.get(slot)).map_or(&[], Vec::as_slice)
    }

    /// The lost attempts whose checkpoints a cluster may go on from. There are none if any of them, or its host, is in doubt.
    fn resumable_attempts(&self, cluster: &Cluster) -> Vec<ClusterId> {
        let is_plain =
            cluster.parts.len() == 1 && cluster.episode.branches.is_empty() && cluster.episode.follow.is_none();
        let is_search =
            cluster.batch().and_then(|id| self.batches.get(id)).is_some_and(|it| it.record.search.is_some());
        let losses = if is_plain && !is_search { self.lost_attempts(cluster) } else { &[] };
        let is_closed = |host: &String| self.health.why_closed(host).is_some();
        match losses.iter().any(|loss| loss.is_doubtful() || loss.hosts.iter().any(is_closed)) {
            true => Vec::new(),
            false => losses.iter().filter_map(|loss| loss.cluster).collect(),
        }
    }
}

pub fn unexpected() -> Error {
    ErrorKind::Internal.because("an agent gave the wrong kind of answer")
}

/// Compiles an episode's patterns of `mute` on a thread that may block, and under no lock.
pub async fn compiled_patterns(episode: Option<&Episode>) -> Result<lockstep_episode::HeldPatterns> {
    let Some(compile) = episode.and_then(lockstep_episode::HeldPatterns::of) else { return Ok(<_>::default()) };
    Ok(tokio::task::spawn_blocking(compile).await?)
}

impl Leader {
    /// Refuses episodes that could never start.
    pub(in crate::farm) async fn check_episodes(&self, episodes: &mut [Episode]) -> Result<()> {
        let (hosts, mut digests) = (self.farm().hosts.len(), BTreeSet::new());
        for episode in episodes {
            tokio::task::coop::consume_budget().await;
            let name = episode.name.clone();
            let refuse = |why: String| ErrorKind::BadInput.because(format!("episode {name:?}: {why}"));
            let _patterns = compiled_patterns(Some(episode)).await?;
            episode.validate().map_err(|invalid| refuse(format!("{}; {}", invalid.message, invalid.help)))?;
            if let Some(spread) = episode.spread.filter(|spread| hosts > 0 && usize::from(*spread) > hosts) {
                return Err(refuse(format!("it asks to be spread over {spread} hosts, and the farm has {hosts}")));
            }
            for source in episode.sources_mut() {
                match source {
                    _ if self.controller.config.shares_files => {}
                    Source::Stored(digest) if api::is_digest(digest) => drop(digests.insert(digest.clone())),
                    _ => return Err(refuse("its files must be uploaded, and named by digest".to_owned())),
                }
            }
        }
        let missing = self.objects().missing_file(Vec::from_iter(digests)).await?;
        missing.map_or(Ok(()), |digest| Err(not_uploaded(&digest)))
    }

    /// Prepares every shard, and only then starts them, so that none waits for a peer's download.
    /// A failure comes with the host that it happened on. A large episode is not copied until there is room for it.
    pub(in crate::farm) async fn launch(
        &self,
        id: ClusterId,
        outline: impl Fn() -> Episode,
        until_ns: Option<u64>,
        keeping: Keeping,
        sharing: Sharing,
    ) -> Result<(), (String, Error)> {
        self.launch_by(id, outline, until_ns, keeping, sharing, |_| Request::Launch).await
    }

    /// The same, with the request that starts each prepared shard.
    pub(super) async fn launch_by(
        &self,
        id: ClusterId,
        outline: impl Fn() -> Episode,
        until_ns: Option<u64>,
        keeping: Keeping,
        sharing: Sharing,
        start: impl Fn(usize) -> Request + Sync,
    ) -> Result<(), (String, Error)> {
        let (mut episode, mut _room) = (outline(), None);
        let bytes = link::encoded_bytes(&episode);
        if bytes > MAX_INLINE_BYTES {
            drop(episode);
            let parts = self.farm().cluster(id).map_or(0, |cluster| cluster.parts.len());
            _room = LAUNCHES.take(bytes * parts).await;
            episode = outline();
        }
        let (hosts, spec) = {
            let farm = self.farm();
            let cluster = farm.cluster(id).map_err(|error| (String::new(), error))?;
            let agents = cluster.parts.iter().map(|part| farm.hosts[&part.host].record.agent.clone()).collect();
            let epoch_ns = episode.date_ns.unwrap_or_default();
            let steered = matches!(cluster.origin, Origin::Caller { .. });
            let (Sharing { prefix, own_seed, head }, has_other_hosts) = (sharing, farm.hosts.len() > 1);
            let (prefix, head) =
                (prefix.filter(|_| cluster.parts.len() == 1), head.filter(|_| cluster.parts.len() == 1));
            (
                cluster.hosts(),
                LaunchSpec {
                    episode,
                    agents,
                    part: 0,
                    epoch_ns,
                    until_ns,
                    keeping,
                    steered,
                    prefix,
                    own_seed,
                    head,
                    lost_attempts: farm.resumable_attempts(cluster),
                    team: cluster.origin.team(),
                    has_other_hosts,
                    search: farm.search_of(cluster),
                },
            )
        };
        if let [host] = &hosts[..]
            && bytes < MAX_INLINE_BYTES / 2
            && matches!(start(0), Request::Launch)
        {
            return self
                .call_to_start(id, 0, || Request::Start(Box::new(spec.clone())))
                .await
                .map_err(|error| (host.clone(), error));
        }
        let prepare = |part: usize| Request::Prepare(Box::new(LaunchSpec { part: part as u16, ..spec.clone() }));
        let steps: [&(dyn Fn(usize) -> Request + Sync); 2] = [&prepare, &start];
        for step in steps {
            let answers = join_all((0..hosts.len()).map(|part| self.call_to_start(id, part, move || step(part)))).await;
            hosts.iter().zip(answers).try_for_each(|(host, answer)| answer.map_err(|error| (host.clone(), error)))?;
        }
        Ok(())
    }

    /// If the link is lost, it asks again on the next, for as long as the start [goes on](Cluster::start_goes_on).
    async fn call_to_start(&self, id: ClusterId, part: usize, request: impl Fn() -> Request) -> Result<()> {
        loop {
            let Err(error) = self.call(id, part, request()).await else { return Ok(()) };
            let is_of_link =
                |cluster: &Cluster| cluster.start_goes_on() && error == out_of_reach(&cluster.parts[part].host);
            let may_repeat = || self.farm().clusters.get(&id).is_some_and(is_of_link);
            if may_repeat() {
                tokio::time::sleep(RETRY_GAP).await;
            }
            if !may_repeat() {
                return Err(error);
            }
        }
    }

    /// Sends a request to one shard at once, or in its turn once the cluster has moved.
    pub fn call<R: Into<Request>>(
        &self,
        id: ClusterId,
        part: usize,
        request: R,
    ) -> impl Future<Output = Result<Answer>> + use<R> {
        self.farm().call_part(id, part, request.into())
    }

    /// Does something with the farm once a cluster is not in the middle of a move.
    pub(in crate::farm) async fn between_moves<T>(&self, id: ClusterId, work: impl FnOnce(&mut Farm) -> T) -> T {
        loop {
            let opened = {
                let farm = &mut *self.farm();
                let Some(gate) = farm.gate(id) else { return work(farm) };
                gate.opened()
            };
            opened.cancelled().await;
        }
    }

    /// It is cancelled as the cluster next changes hosts.
    pub fn next_move(&self, id: ClusterId) -> CancellationToken {
        self.farm().clusters.get(&id).map(|cluster| cluster.moves.next.clone()).unwrap_or_default()
    }

    /// Repeats a request to shard 0 for as long as its host is out of reach, and the cluster has not failed for that.
    pub(in crate::farm) async fn insist(&self, id: ClusterId, request: Request) -> Result<Answer> {
        loop {
            let moved = self.next_move(id);
            match self.call(id, 0, request.clone()).await {
                Err(_) if moved.is_cancelled() => {}
                Err(error) if error.kind == ErrorKind::Unavailable => tokio::time::sleep(RETRY_GAP).await,
                answer => return answer,
            }
        }
    }

    /// It fails if the cluster ends first.
    pub(in crate::farm) async fn await_pause(&self, id: ClusterId) -> Result<()> {
        self.insist(id, Request::Settle).await.map(drop)
    }

    /// Asks every shard at once. The caller keeps the cluster still, so their readings differ only if its lease ran out.
    pub(super) fn ask_statuses(
        &self,
        id: ClusterId,
        parts: usize,
        stop: Option<u64>,
    ) -> impl Future<Output = Result<Vec<PartStatus>>> + use<> {
        self.ask_each_part(id, parts, stop.map_or(Command::Status, |lease| Command::StatusAt { lease }))
    }

    /// What a cluster's status was as it paused, unless it has been resumed or has ended since.
    pub(super) async fn status_at_pause(&self, id: ClusterId) -> Result<api::Cluster> {
        let parts = self.farm().cluster(id)?.parts.len();
        let statuses = self.ask_each_part(id, parts, Command::StatusAtPause).await?;
        Ok(self.farm().cluster(id)?.describe_at(id, &statuses))
    }

    fn ask_each_part(
        &self,
        id: ClusterId,
        parts: usize,
        request: Command,
    ) -> impl Future<Output = Result<Vec<PartStatus>>> + use<> {
        let answers = try_join_all((0..parts).map(|part| self.call(id, part, request.clone())));
        async move {
            let status = |answer| if let Answer::Status(status) = answer { Ok(status) } else { Err(unexpected()) };
            let statuses: Vec<PartStatus> = answers.await?.into_iter().map(status).collect::<Result<_>>()?;
            match statuses.iter().all(|status| status.clock_ns == statuses[0].clock_ns) {
                true => Ok(statuses),
                false => Err(ErrorKind::Unavailable.because(format!("a host of cluster {id} stalled"))),
            }
        }
    }
}
