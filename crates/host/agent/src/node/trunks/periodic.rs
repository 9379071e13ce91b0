//! Checkpoints of a batch's long runs: journal/long-runs.md.
//!
//! They are stored under the id of the cluster that ran. A recording names those ids, and so does the leader for the
//! next attempt of a lost run. So nothing starts from a checkpoint only because it looks alike.

use super::{LEASE_MS, Store, replayed::Past, stored::key_here, worth::is_worth_storing};
use crate::{Answer, Command, Part, State, node::Node};
use lockstep_api::{
    ClusterId, Result, Team,
    catalog::{Label, Request},
    link::Keeping,
};
use lockstep_episode::{Episode, PrefixKey};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::sync::watch;

/// Only the checkpoints of this many of a run's last attempts are looked for.
const MAX_RUNS: usize = 8;

/// Anybody can write a run's id into a recording, so the key is its team's own.
fn key_of(run: ClusterId, team: &Team) -> PrefixKey {
    let mut key = PrefixKey(blake3::derive_key("lockstep 2027-01 checkpoints of a run", &run.0.to_le_bytes()));
    team.claim(&mut key);
    key
}

pub(super) fn keys_of(runs: impl DoubleEndedIterator<Item = ClusterId>, team: &Team) -> Vec<PrefixKey> {
    runs.rev().take(MAX_RUNS).map(|run| key_of(run, team)).collect()
}

/// A digest of an episode up to a time. A run and its replay have the same, unless somebody has edited the results.
pub(super) fn past_of(as_it_ran: &Episode, at_ns: u64) -> Option<[u8; 32]> {
    let episode = Episode { real_limit_ns: None, spread: None, ..as_it_ran.clone() };
    Some(episode.boot_key(Past::of(as_it_ran, at_ns))?.0)
}

/// Waits until a shard has run for this long, apart from its pauses. It gives false if the shard has ended.
async fn has_run_for(states: &mut watch::Receiver<State>, mut left: Duration) -> bool {
    while states.wait_for(|state| *state == State::Running).await.is_ok() {
        let since = Instant::now();
        match tokio::time::timeout(left, states.wait_for(|state| *state != State::Running)).await {
            Err(_) => return true,
            Ok(Ok(_)) => left = left.saturating_sub(since.elapsed()),
            Ok(Err(_)) => break,
        }
    }
    false
}

impl Node {
    /// It lasts as long as the shard. A temporary farm takes none, since no later attempt or paused replay could use them.
    pub(in crate::node) async fn keep_taking_checkpoints(
        self: Arc<Self>,
        id: ClusterId,
        mut states: watch::Receiver<State>,
    ) {
        let gap = self.checkpoint_gap;
        if gap.is_zero() || self.trunk_bytes == 0 || matches!(self.store, Store::Shelf(_)) {
            return;
        }
        while has_run_for(&mut states, gap).await {
            // Each takes as much memory again as its shard, and a batch's runs all come due together.
            let _turn = self.trunk_saves.checkpoints.lock().await;
            if let Some((part, team)) = self.part_for_checkpoint(id).filter(|(part, _)| is_worth_storing(part, gap))
                && let Err(error) = self.take_checkpoint(id, &team, &part).await
            {
                tracing::info!(cluster = %id, %error, "a checkpoint is not stored");
            }
        }
    }

    /// Only one that runs by itself to a batch's verdict, on this host alone, takes them.
    fn part_for_checkpoint(&self, id: ClusterId) -> Option<(Part, Team)> {
        let state = self.state.lock();
        let held = state.parts.get(&id).filter(|held| !held.is_trunk && !held.ties.has_points_ahead())?;
        let lineage = &held.lineage;
        let takes_them = !lineage.steered && lineage.parts == 1 && lineage.keeping != Keeping::Failures;
        held.part.clone().zip(takes_them.then(|| lineage.team.clone()))
    }

    /// The shard stands still only while its guests fork, and never for the store.
    async fn take_checkpoint(&self, run: ClusterId, team: &Team, part: &Part) -> Result<()> {
        let (id, memory_bytes) = (ClusterId::random(), part.gauges().memory_bytes.load(Relaxed));
        self.store.check_room(memory_bytes)?;
        let draft = self.store.draft(id)?;
        let Answer::Lease { lease, clock_ns: at_ns } = part.command(Command::ForkStop { lease_ms: LEASE_MS }).await?
        else {
            return Err(crate::Error::LeaseLost.into());
        };
        let begin = async {
            let episode = part.note_checkpoint(run.0).await?;
            let (key, past, cost) = (key_here(key_of(run, team)), past_of(&episode, at_ns), self.checkpoint_gap);
            let epoch_ns = episode.date_ns.unwrap_or_default();
            let label = Label { id, key, at_ns, past, boot: id, epoch_ns, memory_bytes, cost };
            let saving = part.save(lease, LEASE_MS, draft.file.try_clone()?, Some(self.store.seal(&label))).await?;
            Ok::<_, crate::Error>((label, saving))
        };
        let begun = begin.await;
        part.command(Command::Release { lease }).await?;
        let (label, saving) = begun?;
        saving.finish().await?;
        if !self.store.ask(Request::OfferCheckpoint { label, run }).await?.is_empty() {
            let bytes = self.store.put(id, draft).await?;
            self.store.ask(Request::Finish { id, bytes, left: 1 }).await?;
            tracing::info!(cluster = %run, at_ns, bytes, "a checkpoint is stored");
        }
        Ok(())
    }
}
