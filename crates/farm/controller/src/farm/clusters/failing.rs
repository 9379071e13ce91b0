//! Once a run has failed or timed out, that is its episode's verdict. A later mishap costs only files.
//!
//! The failure is kept apart from the shards' records, which a mishap replaces: first with the cluster's placement, and
//! then with the attempt's loss. A later attempt is made only for its files.

use crate::farm::{
    leader::Leader,
    state::{Cluster, Farm, Loss},
};
use lockstep_api::{ClusterId, Outcome, Record, link::Failed, word};

impl Leader {
    /// Takes in a host's word that a shard has failed. It may be of an attempt that has been given up since.
    pub(in crate::farm) fn note_failure(&self, farm: &mut Farm, host: &str, id: ClusterId, failed: Failed) {
        let Failed { failure, lookups } = failed;
        if let Some(cluster) = farm.clusters.get_mut(&id) {
            // These only repeat a run.
            let is_repeat = cluster.horizon_ns.is_some() || cluster.audit.is_some();
            if cluster.part_on(host).is_none() || is_repeat {
                return;
            }
            cluster.told_lookups.insert(host.to_owned(), lookups);
            if cluster.failure.is_none() {
                cluster.failure = Some(failure);
                if cluster.recorded.is_some() {
                    self.journal.write(cluster.save(id));
                }
            }
        } else if farm.health.why_closed(host).is_none() {
            for batch in
                Vec::from_iter(farm.batches.iter().filter(|(_, it)| it.queue.is_some()).map(|(id, _)| id.clone()))
            {
                let write = farm.queue_mut(&batch).and_then(|queue| queue.note_late_failure(&batch, id, &failure));
                write.into_iter().for_each(|write| self.journal.write([write]));
            }
        }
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
