//! Findings whose results are lost, as from a backup that was copied while they were made. They are run again.

use crate::{
    Purpose, Search, failure,
    run::{Job, Plan, Run},
    shrink::Failed,
};
use lockstep_api::ClusterId;
use lockstep_record::Record;
use std::time::Duration;

/// There is no recording to follow, so a run may well pass.
const TRIES: u32 = 20;
/// However short the search, it waits this long for them.
const LEAST_TIME: Duration = Duration::from_secs(600);

pub struct Lost {
    /// Its position among the findings.
    finding: usize,
    cluster: ClusterId,
    tries: u32,
    is_under_way: bool,
    until: Duration,
}

impl Search {
    /// Has the findings that point to these runs run again, even if it is otherwise done.
    pub fn recover(&mut self, elapsed: Duration, runs: &[ClusterId]) {
        let until = elapsed.saturating_add(self.time().max(LEAST_TIME));
        let findings = self.status(elapsed).findings.into_iter().map(|finding| finding.cluster).enumerate();
        let lost = findings.filter(|(finding, cluster)| runs.contains(cluster) && self.recipe(*finding).is_some());
        self.lost =
            lost.map(|(finding, cluster)| Lost { finding, cluster, tries: 0, is_under_way: false, until }).collect();
    }

    pub(crate) fn recovers(&self, elapsed: Duration) -> bool {
        self.lost.iter().any(|lost| elapsed < lost.until)
    }

    fn recipe(&self, finding: usize) -> Option<(Job, Plan)> {
        if let Some(retry) = &self.retry {
            return retry.recipe(finding);
        }
        let plan = self.found[finding].shrinker.best().run.plan.clone();
        Some((Job { episode: plan.alone(&self.base), follow: None }, plan))
    }

    pub(crate) fn next_lost(&mut self, elapsed: Duration) -> Option<(Purpose, Job, Vec<Plan>)> {
        let lost = self.lost.iter_mut().find(|lost| !lost.is_under_way && elapsed < lost.until)?;
        (lost.is_under_way, lost.tries) = (true, lost.tries + 1);
        let finding = lost.finding;
        self.recipe(finding).map(|(job, plan)| (Purpose::Recover { finding }, job, vec![plan]))
    }

    /// Says whether the run has taken the place of the one that is lost.
    pub(crate) fn hear_of_lost(&mut self, elapsed: Duration, finding: usize, run: Run, record: &Record) -> bool {
        let Some(lost) = self.lost.extract_if(.., |lost| lost.finding == finding).next() else { return false };
        let known = self.status(elapsed).findings.swap_remove(finding);
        // A smaller one has done that.
        if known.cluster != lost.cluster {
            return false;
        }
        let Some(failure) = failure::all(record).into_iter().find(|own| failure::same(&self.base, own, &known.failure))
        else {
            self.lost.extend((lost.tries < TRIES).then_some(Lost { is_under_way: false, ..lost }));
            return false;
        };
        match &mut self.retry {
            Some(retry) => retry.replace(finding, run.cluster, failure),
            None => self.found[finding].shrinker.replace(&self.base, Failed::new(run, failure, record)),
        }
        true
    }
}
