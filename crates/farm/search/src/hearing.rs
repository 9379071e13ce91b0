//! Taking in how a run ended.

use crate::{
    Found, Overrun, Purpose, Search, UnderWay, failure,
    run::{self, Run},
    shrink::{Failed, Shrinker},
};
use lockstep_api::{ClusterId, Finding, Goal, NoVerdictKind, SignCount};
use lockstep_record::Record;
use std::time::Duration;

const MAX_FINDINGS: usize = 50;
const MAX_ASSERTIONS: usize = 10_000;
const MAX_OVERRUNS: usize = 100;

impl Search {
    /// Hears how one run of a job ended, and says whether to keep its results.
    pub fn hear(
        &mut self,
        elapsed: Duration,
        job: u32,
        branch: Option<u32>,
        cluster: ClusterId,
        record: &Record,
    ) -> bool {
        let Some(under_way) = self.under_way.get_mut(&job) else { return false };
        let Some(plan) = under_way.plans.remove(&branch.unwrap_or(0)) else { return false };
        let UnderWay { purpose, ancestor, boot, .. } = *under_way;
        if under_way.plans.is_empty() {
            self.under_way.remove(&job);
        }
        let (run, watched) = (Run::new(cluster, boot, plan.clone(), record), self.watch.forget(cluster));
        let lack = run::lack_of_verdict(record, &self.base.faults);
        if lack.is_none() {
            self.watch.hear_of_verdict(watched.age.max(Duration::from_nanos(record.wall_ns)));
        } else if lack == Some(NoVerdictKind::Lost) {
            self.status.lost_runs += 1;
            self.status.last_loss.clone_from(&record.reason);
            ancestor.into_iter().for_each(|ancestor| self.explorer.distrust(ancestor, record.differed));
        }
        if let Some(overrun) = self.overruns.extract_if(.., |overrun| overrun.job == Some(job)).next() {
            self.tally.take_back(overrun.kind);
            self.status.branches -= 1;
        }
        let keep = match (purpose, lack) {
            (Purpose::Shrink { finding, ticket }, _) => {
                self.status.shrink_runs += 1;
                self.found[finding].shrinker.hear(&self.base, ticket, run, record)
            }
            (Purpose::Retry { trial }, _) => self.retry.as_mut().is_some_and(|retry| {
                retry.hear(trial, run, record, |failure| self.tally.mute(&failure::messages(failure)));
                retry.runs().any(|run| run == cluster)
            }),
            _ if ancestor.is_some() && run::could_not_follow(record) => {
                self.tally.outcomes.dropped += 1;
                false
            }
            (Purpose::Confirm, _) => {
                self.status.branches += 1;
                self.tally.outcomes.lost += u64::from(lack == Some(NoVerdictKind::Lost));
                Failed::of(run, record).is_some_and(|failed| self.add_failure(failed, elapsed))
            }
            (Purpose::Explore { sweep }, None) => self.hear_of_verdict(elapsed, sweep, run, record),
            (Purpose::Explore { sweep }, Some(lack)) => {
                let time = &mut self.tally.coverage.core_seconds;
                let took = watched.age.as_secs_f64().min(time.branches);
                (time.branches, time.no_verdict) = (time.branches - took, time.no_verdict + took);
                self.count_branch(&run, record);
                if self.tally.mute(&[record.reason.as_deref().unwrap_or_default()]) {
                    return self.kept.contains(&cluster);
                }
                let kind = self.tally.add(&self.base, lack, &run, record);
                let had = self.watch.patience().filter(|_| watched.is_cut_off && self.overruns.len() < MAX_OVERRUNS);
                self.overruns.extend(had.map(|had| Overrun { sweep, plan, had, kind, job: None }));
                self.tally.runs().any(|run| run == cluster)
            }
        };
        if keep {
            self.kept.insert(cluster);
        }
        self.kept.contains(&cluster)
    }

    fn count_branch(&mut self, run: &Run, record: &Record) {
        self.status.branches += 1;
        self.status.branches_without_faults += u64::from(run.faults_that_acted(record).next().is_none());
        for assertion in &record.assertions {
            assertion.clone().add_to(&mut self.assertions);
            self.assertions.truncate(MAX_ASSERTIONS);
        }
    }

    /// Hears of a branch that passed or failed, and says whether to keep it.
    fn hear_of_verdict(&mut self, elapsed: Duration, sweep: usize, run: Run, record: &Record) -> bool {
        self.count_branch(&run, record);
        self.tally.cover(&self.base, &run, record);
        if let Some(failed) = Failed::of(run.clone().with_faults_of(&self.base), record) {
            let is_muted = self.tally.mute(&failure::messages(&failed.failure));
            self.tally.outcomes.failed += u64::from(!is_muted);
            return !is_muted && self.add_failure(failed, elapsed);
        }
        self.tally.outcomes.passed += 1;
        let is_state = self.explorer.hear(sweep, run, record);
        if is_state {
            let (seconds, branches, signs) = (elapsed.as_secs_f64(), self.status.branches, self.explorer.signs());
            self.tally.note_signs(SignCount { seconds, branches, signs: signs as u64 });
        }
        is_state
    }

    fn add_failure(&mut self, failed: Failed, elapsed: Duration) -> bool {
        let Failed { run, failure, .. } = &failed;
        if let Some(found) = self.found.iter_mut().find(|found| failure::alike(&found.finding.failure, failure)) {
            found.finding.count += 1;
            return found.shrinker.offer(&self.base, failed);
        }
        if self.found.len() >= if self.settings.goal == Goal::All { MAX_FINDINGS } else { 1 } {
            self.status.other_failures += 1;
            return false;
        }
        let (found_after_seconds, found_after_branches) = (elapsed.as_secs_f64(), self.status.branches);
        let finding = Finding { found_after_seconds, found_after_branches, ..run.finding(failure.clone()) };
        self.found.push(Found { finding, shrinker: Shrinker::new(&self.base, failed) });
        true
    }
}
