//! Retries of a sweep that tells its driver when the faults are over.

use super::*;
use lockstep_api::{Conclusion, Retried};
use lockstep_record::MemberRecord;

const TOLD: &str = "actions = ['freeze']\nfaults = 1\ngap = ['1s', '60s']\nlasting = ['2s', '9s']\n\
                    finish = { after = '5s', process = 'driver' }";

/// The driver checks when it is told to, or else at 200 s. By then the cluster must have had so long since each fault.
fn run(episode: &Episode, needs_ns: impl Fn(u64) -> u64) -> Record {
    let check_ns = episode.faults.iter().find(|fault| fault.is_finish()).map_or(200 * SECOND, |fault| fault.at_ns);
    let member = |(index, name)| MemberRecord { index, name, ..MemberRecord::default() };
    let members = (0..).zip(episode.member_names()).map(member).collect();
    let mut record = Record { outcome: Some(Outcome::Pass), clock_ns: check_ns + SECOND, members, ..Record::default() };
    let is_felt = |it: &Fault| it.drawn && (it.at_ns..it.at_ns + needs_ns(it.at_ns)).contains(&check_ns);
    if episode.faults.iter().any(is_felt) {
        record.end(Cause::Exited, "it has not recovered");
    }
    record
}

fn retry(new_needs_ns: impl Fn(u64) -> u64) -> Retried {
    let file = episode(TOLD);
    let old = file.only_branch(&file.branches[0]);
    let (new, broken) = (Episode { limit_ns: old.limit_ns + 1, ..file }, |it: &Episode| run(it, |_| 999 * SECOND));
    let settings = RetrySettings { plan: Some(WholePlan::of(&old)), record: broken(&old), failure: None, runs: None };
    let mut farm = Farm::new(new.clone(), Goal::Retry, 10_000, 1);
    farm.search = farm.search.retrying(&old, &new, &settings);
    farm.finish(|it| if it.limit_ns == new.limit_ns { run(it, &new_needs_ns) } else { broken(it) }).retry.unwrap()
}

#[test]
fn a_retry_moves_no_fault_into_the_checks_that_a_finish_sets_off() {
    let fixed = retry(|_| 4 * SECOND);
    assert_eq!(fixed.conclusion, Conclusion::Fixed, "{fixed:?}");
    assert_eq!(retry(|_| 6 * SECOND).conclusion, Conclusion::StillFails);
    // The bug has moved to the sweep's last seconds, by which the failure's own run was over.
    let late = retry(|at_ns| if at_ns > 60 * SECOND { 999 * SECOND } else { SECOND });
    assert_eq!(late.conclusion, Conclusion::StillFails);
}
