//! Starting a shard from a base run in the store. Whatever goes wrong, the launch can still boot.

use super::{Boot, LEASE_MS, periodic, replayed::Past};
use crate::{
    Command, Part, PartSpec, RestoreAs,
    node::{
        Node,
        load::CPU_KIND,
        parts::{ForkLineage, remove_folder},
    },
    replay::VERSION,
    snapshot::Snapshot,
};
use futures_util::future::try_join_all;
use lockstep_api::{
    ClusterId, ErrorKind, Result, Team,
    catalog::{self, Label, Request, StoredTrunk},
};
use lockstep_episode::{Episode, Member, PrefixKey, Source};
use std::{
    ops::Range,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

const WATCH_GAP: Duration = Duration::from_millis(50);
/// However cheap a base run is, its snapshot gets this long to be written, and again to be fetched.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
/// One more is tried after one that cannot be used.
const MAX_TRIES: usize = 2;

pub(super) fn key_here(key: PrefixKey) -> [u8; 32] {
    catalog::key_for(key, &VERSION, *CPU_KIND)
}

/// A temporary farm may read an image in place, and a key then names it only by its path.
pub(super) fn is_storable(spec: &PartSpec) -> bool {
    let mut sources = spec
        .submitted
        .iter()
        .flat_map(Member::machines)
        .flat_map(|it| it.files.iter().map(|file| &file.source).chain(&it.image));
    sources.all(|source| matches!(source, Source::Stored(_)))
}

/// A paused shard, and the base run that it came from.
pub(super) struct Restored {
    pub part: Part,
    pub label: Label,
    pub boot: Arc<Boot>,
}

impl Node {
    /// From a base run at a `fork_at` that has room for these branches, and did not boot before this date. It is before
    /// the limit, and no later than where a client's cluster is to pause.
    pub(super) async fn restore_prefix(
        &self,
        key: PrefixKey,
        (branches, earliest_ns): (u32, u64),
        preferred: Option<ClusterId>,
        spec: &PartSpec,
    ) -> Option<Restored> {
        let until_ns =
            spec.until_ns.filter(|_| spec.steered).unwrap_or(u64::MAX).min(spec.episode.limit_ns.saturating_sub(1));
        let serves = |label: &Label| label.past.is_none() && label.epoch_ns >= earliest_ns && label.at_ns <= until_ns;
        self.restore_latest(&[key], (branches, preferred), spec, RestoreAs::Continuation, serves).await
    }

    /// From the base run of the boot whose recording the launch follows.
    pub(super) async fn restore_head(&self, key: PrefixKey, boot: ClusterId, spec: &PartSpec) -> Option<Restored> {
        self.restore_latest(&[key], (0, None), spec, RestoreAs::Continuation, |label| label.boot == boot).await
    }

    /// From the last checkpoint of the earlier attempts of the same episode.
    pub(super) async fn restore_attempt(&self, lineage: &ForkLineage, spec: &PartSpec) -> Option<Restored> {
        let keys = periodic::keys_of(lineage.lost_attempts.iter().copied(), &lineage.team);
        self.restore_latest(&keys, (0, None), spec, RestoreAs::Attempt, |_| true).await
    }

    /// From a base run along the launch's recording, or a checkpoint of the recorded run, between these times.
    pub(super) async fn restore_along(
        &self,
        key: PrefixKey,
        times_ns: Range<u64>,
        team: &Team,
        spec: &PartSpec,
    ) -> Option<Restored> {
        let runs = spec.replay.iter().flat_map(|replay| replay.recording.checkpointed_runs());
        let keys = [vec![key], periodic::keys_of(runs.copied().map(ClusterId), team)].concat();
        let as_it_ran = LazyLock::new(|| Episode { members: spec.submitted.clone(), ..spec.episode.clone() });
        let past = |label: &Label| match label.key == key_here(key) {
            true => Some(Past::of(&spec.episode, label.at_ns).digest()),
            false => periodic::past_of(&as_it_ran, label.at_ns),
        };
        let serves = |it: &Label| times_ns.contains(&it.at_ns) && it.past.is_some() && it.past == past(it);
        self.restore_latest(&keys, (0, None), spec, RestoreAs::Continuation, serves).await
    }

    async fn restore_latest(
        &self,
        keys: &[PrefixKey],
        (branches, preferred): (u32, Option<ClusterId>),
        spec: &PartSpec,
        how: RestoreAs,
        serves: impl Fn(&Label) -> bool,
    ) -> Option<Restored> {
        let (keys, since, mut tried) = (is_storable(spec).then_some(keys)?, Instant::now(), Vec::new());
        while tried.len() < MAX_TRIES {
            let may_serve = |StoredTrunk { label, left, .. }: &StoredTrunk| {
                let has_room =
                    left.map_or(since.elapsed() < LEAST_PATIENCE.max(label.cost / 4), |left| left >= branches);
                has_room && label.memory_bytes <= self.trunk_bytes && !tried.contains(&label.id) && serves(label)
            };
            let lists = keys.iter().map(|key| self.store.ask(Request::List { key: key_here(*key) }));
            let listed = try_join_all(lists).await.ok()?.into_iter().flatten().filter(may_serve);
            let trunk = listed.max_by_key(|trunk| {
                (trunk.label.at_ns, trunk.bytes().is_some(), Some(trunk.label.boot) == preferred)
            })?;
            if trunk.bytes().is_none() {
                tokio::time::sleep(WATCH_GAP).await;
                continue;
            }
            let (label, boot) = (trunk.label, Boot::stored(&trunk.label));
            tried.push(label.id);
            if !boot.claim(&self.store, branches).await {
                continue;
            }
            let error = match self.restore_trunk(&trunk, spec, how).await {
                Ok(part) => {
                    tracing::info!(cluster = spec.cluster, label.at_ns, took = ?since.elapsed(), "a stored base run is restored");
                    return Some(Restored { part, label, boot });
                }
                Err(error) => error,
            };
            tracing::info!(%error, "a stored base run is not used");
            remove_folder(&spec.folder).await;
            if !matches!(error.kind, ErrorKind::Unavailable | ErrorKind::NoRoom | ErrorKind::DiskFull) {
                self.store.ask(Request::Discard { id: label.id }).await.ok()?;
            }
        }
        None
    }

    async fn restore_trunk(&self, trunk: &StoredTrunk, spec: &PartSpec, how: RestoreAs) -> Result<Part> {
        let slow = |_| ErrorKind::Unavailable.because("fetching it takes longer than its boot");
        let file = tokio::time::timeout(LEAST_PATIENCE.max(trunk.label.cost), self.store.get(trunk)).await;
        let (file, seal) = (file.map_err(slow)??, self.store.seal(&trunk.label));
        let (host, spec) = (self.host.clone(), spec.clone());
        let restore = move || host.restore(spec, &Snapshot::open(file, Some(&seal))?, how, LEASE_MS);
        let part = tokio::task::spawn_blocking(restore).await??;
        part.command(Command::Commit { resume: false }).await?;
        Ok(part)
    }
}
