//! Retries of a program that prints nothing, and whose bug is open only after a piece of its work.

use super::*;
use lockstep_api::Conclusion;
use lockstep_record::MemberRecord;

const MILLISECOND: u64 = SECOND / 1000;

/// The old programs do that work at 60 s and the new at `new_ns`, and the bug is then open for `open_ns`.
fn retry(new_ns: u64, open_ns: u64) -> Conclusion {
    let new = Episode { sweeps: Vec::new(), branches: Vec::new(), fork_at_ns: None, ..episode("") };
    let faults = vec![Fault::new(60 * SECOND, Action::Restart { member: 3, lose_unsynced: None })];
    let old = Episode { faults, limit_ns: new.limit_ns - 1, ..new.clone() };
    let run = |episode: &Episode| {
        let member = |(index, name)| MemberRecord { index, name, ..MemberRecord::default() };
        let members = (0..).zip(episode.member_names()).map(member).collect();
        let mut record = Record { outcome: Some(Outcome::Pass), clock_ns: 200 * SECOND, members, ..Record::default() };
        let (work_ns, open_ns) =
            if episode.limit_ns == new.limit_ns { (new_ns, open_ns) } else { (60 * SECOND, SECOND) };
        let restart_ns = episode.faults.first().map_or(u64::MAX, |fault| fault.at_ns);
        // Its boot and its heartbeats, and that work unless a restart has come first.
        let beats = (0..200).map(|second| (second * SECOND, if second < 3 { 200 } else { 1 }));
        for (at_ns, ms) in beats.chain((work_ns <= restart_ns).then_some((work_ns, 5))) {
            record.timeline.add_busy(3, at_ns..at_ns + ms * MILLISECOND, ms * MILLISECOND);
        }
        if (work_ns..work_ns + open_ns).contains(&restart_ns) {
            record.end(Cause::Exited, "torn");
        }
        record
    };
    let mut farm = Farm::new(new.clone(), Goal::Retry, 100_000, 1);
    farm.search = farm.search.retrying(
        &old,
        &new,
        &RetrySettings { plan: Some(WholePlan::of(&old)), record: run(&old), failure: None, runs: Some(4) },
    );
    while farm.step(run) {
        if farm.runs.is_multiple_of(7) {
            farm.change_leader();
        }
    }
    farm.status().retry.unwrap().conclusion
}

#[test]
fn a_brief_bug_that_moves_with_no_line_is_found_by_its_work() {
    for ms in (10_000..145_000).step_by(7_919) {
        assert_eq!(retry(ms * MILLISECOND, 150 * MILLISECOND), Conclusion::StillFails, "{ms}");
        assert_eq!(retry(ms * MILLISECOND, 0), Conclusion::Fixed, "{ms}");
    }
}
