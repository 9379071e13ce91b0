//! A retry agrees with a run of the file, though its failure lacked some of the file's faults.

use super::*;
use lockstep_api::Conclusion::{self, Fixed, StillFails};
use lockstep_episode::Branch;
use lockstep_record::MemberRecord;

/// Freezes and thaws by turns.
pub fn freezes(member: u16, seconds: &[u64], drawn: bool) -> Vec<Fault> {
    let actions = [Action::Freeze { member }, Action::Thaw { member }].into_iter().cycle();
    seconds.iter().zip(actions).map(|(at, it)| Fault { drawn, ..Fault::new(at * SECOND, it) }).collect()
}

/// A run ends once some member or other has been frozen for its driver's patience.
pub fn run(episode: &Episode, patience_seconds: u64) -> Record {
    let member = |(index, name)| MemberRecord { index, name, ..MemberRecord::default() };
    let members = (0..).zip(episode.member_names()).map(member).collect();
    let mut record = Record { outcome: Some(Outcome::Pass), clock_ns: 200 * SECOND, members, ..Record::default() };
    let (mut frozen, mut since_ns) = (std::collections::BTreeSet::new(), 0);
    for fault in episode.faults.iter().chain(&freezes(0, &[200], false)) {
        if frozen.is_empty() {
            since_ns = fault.at_ns;
        } else if fault.at_ns >= since_ns + patience_seconds * SECOND {
            record.clock_ns = since_ns + patience_seconds * SECOND;
            record.end(Cause::Exited, "lost");
            break;
        }
        match fault.action {
            Action::Freeze { member } => frozen.insert(member),
            _ => frozen.remove(&fault.action.member().unwrap()),
        };
    }
    record
}

/// The old programs had a patience of 5 s, and failed with these faults.
fn retry(file: &Episode, faults: Vec<Fault>, patience_seconds: u64) -> Conclusion {
    retry_shrunk(file, faults.clone(), faults, patience_seconds)
}

/// The same, if a shrink has left those of a whole plan.
fn retry_shrunk(file: &Episode, faults: Vec<Fault>, whole: Vec<Fault>, patience_seconds: u64) -> Conclusion {
    let (sweeps, branches) = Default::default();
    let mut old = Episode { faults, sweeps, branches, limit_ns: file.limit_ns - 1, ..file.clone() };
    let mut whole = Episode { faults: whole, ..old.clone() };
    [&mut old, &mut whole].into_iter().for_each(|it| it.faults.sort_by_key(|fault| fault.at_ns));
    let mut farm = Farm::new(file.clone(), Goal::Retry, 100_000, 1);
    farm.search = farm.search.retrying(
        &old,
        file,
        &RetrySettings { plan: Some(WholePlan::of(&whole)), record: run(&old, 5), failure: None, runs: None },
    );
    let status = farm.finish(|it| run(it, if it.limit_ns == file.limit_ns { patience_seconds } else { 5 }));
    status.retry.unwrap().conclusion
}

fn swept(rules: &str, written: &[u64]) -> Episode {
    let file = episode(&format!("actions = ['freeze']\n{rules}"));
    Episode { faults: freezes(0, written, false), branches: Vec::new(), ..file }
}

#[test]
fn the_files_faults_come_though_a_drawn_one_failed_before_them() {
    let file = swept("faults = 1\nlasting = ['7s', '8s']", &[25, 55]);
    let faults = [file.faults.clone(), freezes(1, &[5, 12], true)].concat();
    assert_eq!([12, 40].map(|patience| retry(&file, faults.clone(), patience)), [StillFails, Fixed]);
}

#[test]
fn drawn_faults_come_though_one_of_the_files_failed_before_them() {
    let file = swept("faults = 1\ngap = ['20s', '30s']\nlasting = ['20s', '30s']", &[2, 10]);
    let faults = [file.faults.clone(), freezes(1, &[30, 55], true)].concat();
    assert_eq!([12, 40].map(|patience| retry(&file, faults.clone(), patience)), [StillFails, Fixed]);
}

#[test]
fn a_drawn_fault_runs_into_one_of_the_files_that_a_shrink_has_dropped() {
    let file = swept("faults = 1\ngap = ['10s', '10s']\nlasting = ['28s', '30s']", &[38, 49]);
    let (shrunk, whole) = (freezes(1, &[13, 19], true), [file.faults.clone(), freezes(1, &[10, 38], true)].concat());
    assert_eq!(
        [34, 45].map(|patience| retry_shrunk(&file, shrunk.clone(), whole.clone(), patience)),
        [StillFails, Fixed]
    );
}

#[test]
fn a_failure_before_the_fork_is_not_fixed_while_a_branch_has_it() {
    // An active fault, one that is yet to come, one that the base run undoes too late, and one that a shrink has moved.
    for (trunk, failed) in [(&[10][..], &[10][..]), (&[1, 9, 10], &[1, 9, 10]), (&[10, 90], &[10, 90]), (&[10], &[1])] {
        let branch = |(name, seconds): (&str, u64)| {
            let faults = vec![Fault::new(seconds * SECOND, Action::Thaw { member: 0 })];
            Branch { name: name.into(), faults, trunk: 0 }
        };
        let branches = [("quick", 21), ("slow", 25)].map(branch).into();
        let file = Episode { fork_at_ns: Some(20 * SECOND), branches, sweeps: Vec::new(), ..swept("", trunk) };
        assert_eq!(retry(&file, freezes(0, failed, false), 13), StillFails, "{trunk:?} {failed:?}");
    }
}

#[test]
fn a_branchs_own_fault_comes_though_the_trunk_failed_before_the_fork() {
    let branch =
        |(name, seconds): (&str, &[u64])| Branch { name: name.into(), faults: freezes(1, seconds, false), trunk: 0 };
    let branches = [("calm", &[][..]), ("long", &[30, 60])].map(branch).into();
    let file = Episode { fork_at_ns: Some(20 * SECOND), branches, sweeps: Vec::new(), ..swept("", &[1, 9]) };
    assert_eq!([12, 40].map(|patience| retry(&file, file.faults.clone(), patience)), [StillFails, Fixed]);
}

#[test]
fn a_mild_branch_does_not_answer_for_the_last_of_many() {
    let branch = |seconds: u64| {
        let faults = vec![Fault::new(seconds * SECOND, Action::Thaw { member: 0 })];
        Branch { name: format!("thaw-{seconds}"), faults, trunk: 0 }
    };
    let branches = (21..=60).map(branch).collect();
    let file = Episode { fork_at_ns: Some(20 * SECOND), branches, sweeps: Vec::new(), ..swept("", &[10]) };
    assert_eq!(retry(&file, file.faults.clone(), 49), StillFails);
}
