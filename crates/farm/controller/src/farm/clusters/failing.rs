//! Once a run has failed or timed out, that is its episode's verdict. A later mishap costs only files.
//!
//! The failure is kept apart from the shards' records, which a mishap replaces: first with the cluster's placement, and
//! then with the attempt's loss. A later attempt is made only for its files.

use crate::farm::{
    leader::Leader,
    state::{Batch, Cluster, Farm, Loss},
};
use lockstep_api::{ClusterId, Goal, Outcome, Record, link::Failed, word};
use lockstep_record::Failure;

/// One that is not void is enough to keep a search from passing.
const FIRST_FAILURES: usize = 8;

impl Leader {
    /// Takes in a host's word that a shard has failed. It may be of an attempt that has been given up since.
    pub(in crate::farm) fn note_failure(&self, farm: &mut Farm, host: &str, id: ClusterId, failed: Failed) {
        let Failed { failure, lookups, search } = failed;
        if let Some(cluster) = farm.clusters.get_mut(&id) {
            // These only repeat a run.
            let is_repeat = cluster.horizon_ns.is_some() || cluster.audit.is_some();
            if cluster.part_on(host).is_none() || is_repeat {
                return;
            }
            cluster.told_lookups.insert(host.to_owned(), lookups);
            if cluster.failure.is_none() {
                cluster.failure = Some(failure.clone());
                if cluster.recorded.is_some() {
                    self.journal.write(cluster.save(id));
                }
                let search = farm.search_of(&farm.clusters[&id]);
                self.note_for_search(farm, search, id, &failure);
            }
        } else if farm.health.why_closed(host).is_none() {
            self.note_for_search(farm, search, id, &failure);
            for batch in
                Vec::from_iter(farm.batches.iter().filter(|(_, it)| it.queue.is_some()).map(|(id, _)| id.clone()))
            {
                let write = farm.queue_mut(&batch).and_then(|queue| queue.note_late_failure(&batch, id, &failure));
                write.into_iter().for_each(|write| self.journal.write([write]));
            }
        }
    }

    /// A new leader runs a search's branches again from its last snapshot, and they may then pass.
    fn note_for_search(&self, farm: &mut Farm, search: Option<(String, u64)>, id: ClusterId, failure: &Failure) {
        let Some((name, stamp)) = search else { return };
        let is_wanted = |batch: &&mut Batch| {
            let known = &batch.record.first_failures;
            let is_news = known.len() < FIRST_FAILURES && known.iter().all(|(own, _)| *own != id);
            batch.record.submitted_at_ns == stamp && batch.queue.is_some() && is_news
        };
        let Some(batch) = farm.batches.get_mut(&name).filter(is_wanted) else { return };
        batch.record.first_failures.push((id, failure.reason[..failure.reason.floor_char_boundary(400)].to_owned()));
        self.journal.write([batch.save(&name)]);
    }

    /// Takes that back, for an attempt at this cluster's episode that has turned out to be void.
    pub(in crate::farm) fn void_for_search(&self, farm: &mut Farm, id: ClusterId, attempt: ClusterId) {
        let Some((name, _)) = farm.search_of(&farm.clusters[&id]) else { return };
        let Some(batch) = farm.batches.get_mut(&name) else { return };
        batch.record.first_failures.retain(|(own, _)| *own != attempt);
        self.journal.write([batch.save(&name)]);
    }
}

impl Farm {
    /// The name and the stamp of a cluster's batch, if that looks for failures. A shrink or a retry expects some.
    pub(super) fn search_of(&self, cluster: &Cluster) -> Option<(String, u64)> {
        let (name, batch) = self.batches.get_key_value(cluster.batch()?)?;
        matches!(batch.record.search?.goal, Goal::All | Goal::First)
            .then(|| (name.clone(), batch.record.submitted_at_ns))
    }
}

impl Cluster {
    /// Has the loss of this attempt carry its failure, unless the run itself is void.
    pub(super) fn bequeath_failure(&self, record: &Record, loss: &mut Loss) {
        if !loss.of_sick_host && !record.spoiled && !record.differed {
            loss.failure = self.failure.clone().or_else(|| record.failure());
        }
    }

    /// Makes the first failure of the episode's attempts its verdict, unless this last one has a failure with its files.
    pub(super) fn uphold_failure(&mut self, earlier: &[Loss], loss: Option<&Loss>, record: &mut Record) {
        if record.outcome.is_some_and(Outcome::is_failure) || record.differed {
            return;
        }
        let (outcome, why) = (word(record.outcome), record.reason.clone());
        let own = loss.map_or(self.failure.as_ref().filter(|_| record.forced), |loss| loss.failure.as_ref());
        let notice = if let Some(failure) = own {
            record.take_over(failure.clone());
            format!("the failure may lack files, since {}", why.unwrap_or_default())
        } else if let Some(failure) = earlier.iter().find_map(|loss| loss.failure.clone()) {
            record.take_over(failure);
            format!("the failure's files were lost. These are of a later attempt, whose outcome was {outcome}")
        } else {
            return;
        };
        self.host_notices.push(notice);
    }
}
