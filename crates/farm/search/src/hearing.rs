//! Taking in how a run ended.

use crate::{
    Found, Overrun, Purpose, Search, failure,
    ledger::{Entry, Orphan},
    postponed::Postponed,
    run::{self, Run},
    shrink::{Bounds, Failed, Shrinker, Ticket},
};
use itertools::Itertools;
use lockstep_api::{ClusterId, DrawnFaults, FailureKind, Finding, Goal, NoVerdictKind, SignCount};
use lockstep_episode::Span;
use lockstep_record::{Outcome, Record};
use std::time::Duration;

const MAX_FINDINGS: usize = 50;
/// One hang may come after any of many lines. Past so many findings of a member, its hangs count as one of those.
const MAX_HANGS: usize = 5;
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
        let Some(Entry { purpose, ancestor, boot, mut plan }) = self.under_way.remove(job, branch) else {
            return false;
        };
        if ancestor.is_none() {
            self.adopt_boot(job, &mut plan, record);
        }
        let setup_ns = record.setup_ns.filter(|_| self.base.after_setup);
        let counted = setup_ns.map(|setup_ns| crate::setup::counted_from(setup_ns, record.clone()));
        let (record, watched) = (counted.as_ref().unwrap_or(record), self.watch.forget(cluster));
        let mut run = Run { setup_ns, ..Run::new(cluster, boot, plan.clone(), record) };
        if self.base.after_setup && setup_ns.is_none() {
            (run.plan.spans, run.plan.forks) = Default::default();
        }
        let lack = run::lack_of_verdict(&self.base, record);
        let could_not_follow = ancestor.is_some() && run::could_not_follow(record);
        if lack.is_none() {
            self.watch.hear_of_verdict(watched.age.max(Duration::from_nanos(record.wall_ns)));
        } else if lack == Some(NoVerdictKind::Lost) {
            self.status.lost_runs += 1;
            self.status.last_loss.clone_from(&record.reason);
            ancestor.into_iter().for_each(|ancestor| self.explorer.distrust(ancestor, could_not_follow));
        }
        if let Some(overrun) = self.overruns.extract_if(.., |overrun| overrun.job == Some(job)).next() {
            if could_not_follow {
                return self.kept.contains(&cluster);
            }
            self.tally.take_back(overrun.kind);
            self.status.branches -= 1;
        }
        let keep = match (purpose, lack) {
            (Purpose::Shrink { finding, ticket }, _) => self.hear_of_try(elapsed, finding, ticket, run, record),
            (Purpose::Recover { finding }, _) => self.hear_of_lost(elapsed, finding, run, record),
            (Purpose::Retry(ticket), Some(NoVerdictKind::CutOff)) if watched.is_cut_off && self.is_looking(elapsed) => {
                let had = self.watch.patience().unwrap_or_default().min(watched.age);
                self.postponed.push(Postponed { ticket, run, record: record.clone(), had });
                false
            }
            (Purpose::Retry(ticket), _) => self.retry.as_mut().is_some_and(|retry| {
                retry.hear(ticket, run, record, || self.tally.sift(record));
                retry.runs().any(|run| run == cluster)
            }),
            (Purpose::File { trunk }, _) => self.retry.as_mut().is_some_and(|retry| {
                retry.hear_of_file(trunk, branch, run, record);
                retry.runs().any(|run| run == cluster)
            }),
            (Purpose::Explore { sweep }, _) if could_not_follow => {
                self.orphans.push_back(Orphan { sweep, plan, follow: None });
                false
            }
            (Purpose::Confirm, _) => {
                self.status.branches += 1;
                self.tally.outcomes.lost += u64::from(lack == Some(NoVerdictKind::Lost));
                let is_wanted = |own: &_| self.wanted.as_ref().is_none_or(|it| failure::same(&self.base, it, own));
                let (failure, bounds) = (failure::all(record).into_iter().find(is_wanted), Bounds::of(&run.plan));
                self.status.other_failures += u64::from(failure.is_none() && !failure::all(record).is_empty());
                self.add_failures(&run, Vec::from_iter(failure), record, &bounds, elapsed)
            }
            (Purpose::Explore { sweep }, None) => self.hear_of_verdict(elapsed, sweep, run, record),
            (Purpose::Explore { sweep }, Some(lack)) => {
                let time = &mut self.tally.coverage.core_seconds;
                let took = watched.age.as_secs_f64().min(time.branches);
                (time.branches, time.no_verdict) = (time.branches - took, time.no_verdict + took);
                self.count_branch(&run, record);
                let reason = record.reason.as_deref().unwrap_or_default();
                if self.tally.mute(&lockstep_api::FailureKind::new(lockstep_record::Outcome::Incomplete, reason)) {
                    return self.kept.contains(&cluster);
                }
                let kind = self.tally.add(&self.base, lack, &run, record);
                let had = self.watch.patience().filter(|_| watched.is_cut_off && self.overruns.len() < MAX_OVERRUNS);
                let follow = had.and(run.follow_until(run.end_ns));
                self.overruns.extend(had.map(|had| Overrun { sweep, plan, follow, had, kind, job: None }));
                follow.is_some() || self.tally.runs().any(|run| run == cluster)
            }
        };
        if keep {
            self.kept.insert(cluster);
        }
        self.settle_postponed();
        self.kept.contains(&cluster)
    }

    /// A try that fails in a new way is a finding of its own.
    fn hear_of_try(&mut self, elapsed: Duration, finding: usize, ticket: Ticket, run: Run, record: &Record) -> bool {
        self.status.shrink_runs += 1;
        let new = self.tally.unmuted(record).find(|failure| self.finding_of(failure).is_none());
        let shrinker = &mut self.found[finding].shrinker;
        let (bounds, is_best) = (shrinker.bounds().clone(), shrinker.hear(&self.base, ticket, run.clone(), record));
        let Some(failure) = new else { return is_best };
        if self.has_room() {
            self.add_finding(Failed::new(run, failure, record), bounds, elapsed, 0);
            return true;
        }
        self.status.other_failed_tries += 1;
        is_best
    }

    fn count_branch(&mut self, run: &Run, record: &Record) {
        let met_fault = run.faults_that_acted(&self.base, record).next().is_some();
        let happened = Vec::from_iter(run.plan.spans[..run.faults_that_happened()].iter().flat_map(Span::starts));
        let mut own = DrawnFaults::default();
        crate::drawn::note(&mut own, &mut self.tally.reach, happened.iter(), &self.base, record);
        if let (Some(Outcome::Untried), Some(reason)) = (record.outcome, &record.reason) {
            self.tally.note_untried(&own, reason);
        }
        own.0.into_iter().for_each(|(kind, has_acted)| self.status.drawn_faults.note(kind, has_acted));
        self.status.branches += 1;
        self.status.branches_without_faults += u64::from(!met_fault);
        self.assertion_table.add(&record.assertions);
        for assertion in &record.assertions {
            assertion.clone().add_to(&mut self.assertions);
            self.assertions.truncate(MAX_ASSERTIONS);
        }
    }

    /// Hears of a branch that passed or failed, and says whether to keep it.
    fn hear_of_verdict(&mut self, elapsed: Duration, sweep: usize, run: Run, record: &Record) -> bool {
        self.count_branch(&run, record);
        self.tally.reach.note_outcome(record.outcome.unwrap_or(Outcome::Untried));
        self.tally.cover(&self.base, &run, record);
        self.tally.note_trees(&self.base, record);
        if matches!(record.outcome, Some(Outcome::Fail | Outcome::Timeout)) {
            self.explorer.edges.add_failure(record);
            let failures = failure::distinct(&self.base, self.tally.sift(record));
            self.tally.outcomes.failed += u64::from(!failures.is_empty());
            let run = run.with_faults_of(&self.base);
            return self.add_failures(&run, failures, record, &self.explorer.bounds(sweep), elapsed);
        }
        self.tally.add_pass(record, record.outcome == Some(Outcome::Pass));
        let is_state = self.explorer.hear(&self.base, sweep, run, record);
        if is_state {
            let (seconds, branches, signs) = (elapsed.as_secs_f64(), self.status.branches, self.explorer.signs());
            self.tally.note_signs(SignCount {
                seconds,
                branches,
                signs: signs as u64,
                edges: self.explorer.edges.count() as u64,
            });
        }
        is_state
    }

    /// Counts each failure of a run, and says whether to keep the run.
    fn add_failures(
        &mut self,
        run: &Run,
        failures: Vec<FailureKind>,
        record: &Record,
        bounds: &Bounds,
        elapsed: Duration,
    ) -> bool {
        let (mut keep, mut is_counted) = (false, failures.is_empty());
        for failure in failures {
            let known = self.finding_of(&failure);
            let failed = Failed::new(run.clone(), failure, record);
            is_counted |= known.is_some() || self.has_room();
            if let Some(found) = known.map(|place| &mut self.found[place]) {
                found.finding.count += 1;
                if found.shrinker.offer(&self.base, failed) {
                    (keep, found.finding.plan) = (true, Some(run.plan.whole(&self.base)));
                }
            } else if self.has_room() {
                self.add_finding(failed, bounds.clone(), elapsed, 1);
                keep = true;
            }
        }
        self.status.other_failures += u64::from(!is_counted);
        keep
    }

    fn finding_of(&self, failure: &FailureKind) -> Option<usize> {
        let known = || self.found.iter().map(|found| &found.finding.failure);
        let mut hangs = known()
            .positions(|it| it.outcome == Outcome::Timeout && failure::alike_in_any_build(&self.base, it, failure));
        known().position(|it| failure::alike(&self.base, it, failure)).or_else(|| hangs.nth(MAX_HANGS - 1))
    }

    fn has_room(&self) -> bool {
        self.found.len() < if self.settings.goal == Goal::All { MAX_FINDINGS } else { 1 }
    }

    /// `count` is how many branches have failed that way.
    fn add_finding(&mut self, failed: Failed, bounds: Bounds, elapsed: Duration, count: u64) {
        let (found_after_seconds, found_after_branches) = (elapsed.as_secs_f64(), self.status.branches);
        let first = failed.run.finding(&self.base, failed.failure.clone());
        // What a shrink is given may have been shrunk before, or have ended before its fork.
        let plan = if self.settings.goal == Goal::Shrink { self.given_plan.clone() } else { first.plan.clone() };
        let finding = Finding { found_after_seconds, found_after_branches, count, plan, ..first };
        self.found.push(Found { finding, shrinker: Shrinker::new(&self.base, failed, bounds) });
    }
}
