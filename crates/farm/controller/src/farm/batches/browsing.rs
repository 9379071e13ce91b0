//! What the page asks of batches, beyond what the API does.

use super::Batches;
use crate::{farm::state::Batch, principal::Principal};
use itertools::Itertools;
use lockstep_api::{self as api, BatchState, Team};
use lockstep_page::batches::{List, matches};
use std::ops::Range;

/// Which batches are wanted.
#[derive(Clone, Copy, Default)]
pub struct Choice<'a> {
    /// As people type them.
    pub words: &'a str,
    pub is_running: Option<bool>,
    pub is_search: Option<bool>,
}

impl Batches<'_> {
    /// Those at these places, counted from the newest.
    pub fn newest(self, who: &Principal, choice: Choice, places: Range<usize>) -> List {
        let farm = self.leader.farm();
        let is_chosen = |(key, Batch { record, .. }): &(&String, &Batch)| {
            !record.removed
                && choice.is_running.is_none_or(|wanted| wanted == (record.state == BatchState::Running))
                && choice.is_search.is_none_or(|wanted| wanted == record.search.is_some())
                && (who.sees_all() || who.sees(&Team::of_batch(key)))
                && matches(choice.words, key, record.state, &record.labels)
        };
        let most = places.end.min(farm.batches.len()) + 1;
        let newest = farm.batches.iter().filter(is_chosen).k_largest_by_key(most, |(_, it)| it.record.submitted_at_ns);
        let has_more = newest.len() > places.end;
        let page = newest.take(places.end).skip(places.start);
        List {
            batches: page.filter_map(|(key, batch)| Some(farm.explain_wait(batch.describe_committed(key)?))).collect(),
            has_more,
        }
    }

    pub fn explain_wait(self, batch: api::Batch) -> api::Batch {
        if batch.queued > 0 { self.leader.farm().explain_wait(batch) } else { batch }
    }

    /// Those of a batch's clusters that have been on hosts for longest.
    pub fn oldest_clusters(self, id: &str, most: usize) -> Vec<api::Cluster> {
        let farm = self.leader.farm();
        let running = farm.clusters.of(id).filter(|(_, cluster)| !cluster.is_paused());
        running.k_smallest_by_key(most, |(_, cluster)| cluster.placed).map(|(id, it)| it.describe(id, &[])).collect()
    }
}

impl crate::farm::state::Farm {
    /// Adds what its queue waits behind just now, which is not stored. Its id must be the farm's own key.
    pub fn explain_wait(&self, batch: api::Batch) -> api::Batch {
        let is_unexplained = batch.state == BatchState::Running && batch.queued > 0 && batch.waiting_for.is_none();
        api::Batch { behind: is_unexplained.then(|| self.what_is_ahead(&batch.id)).flatten(), ..batch }
    }

    fn what_is_ahead(&self, id: &str) -> Option<String> {
        let queue = self.batches.get(id)?.queue.as_ref()?;
        let (jobs, held) = (queue.jobs, self.plan.running.count(id));
        if held >= jobs {
            return Some(format!("its --jobs allows {jobs} at once"));
        }
        let is_shut_out = held == 0 && !self.clusters.is_empty();
        let no_open_host = || {
            let host = self
                .hosts
                .values()
                .min_by_key(|host| (!host.is_open(), !host.can_work()))
                .filter(|host| !host.is_open())?;
            Some(format!("no host takes new work, such as {}", host.why_closed()))
        };
        self.why_capped(&Team::of_batch(id), 1)
            .or_else(no_open_host)
            .or_else(|| queue.hindrance.clone())
            .or_else(|| is_shut_out.then(|| "the farm is busy with other work".into()))
    }
}
