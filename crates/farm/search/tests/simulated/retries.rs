//! Retries of a failure that needs three faults, each within 200 ms of a line whose time and member the seed chooses.

use super::*;
use lockstep_api::{Conclusion, Retried};
use lockstep_record::{
    IdleFault,
    output::{Line, Stream},
    signs::Signs,
};

const BROKEN: Ladder = Ladder { depth: 3, distractions: 0, ..PLAIN };
const MENDED: Ladder = Ladder { depth: 7, ..BROKEN };

/// The new programs are those of the episode with the later limit. The leader changes now and then.
fn retry(old: impl Fn(&Episode) -> Record, new: impl Fn(&Episode) -> Record) -> Retried {
    let retried = retry_for(Some(20), old, new);
    assert_eq!([retried.before.runs(), retried.after.runs()], [20, 20]);
    retried
}

fn retry_for(runs: Option<u32>, old: impl Fn(&Episode) -> Record, new: impl Fn(&Episode) -> Record) -> Retried {
    let mut search = Farm::new(episode(SWEEP), Goal::First, 10_000, 1);
    let cluster = search.finish(|episode| BROKEN.run(episode)).findings[0].cluster;
    let failed = &search.kept[&cluster];
    let settings = RetrySettings { plan: Some(WholePlan::of(failed)), failure: None, record: BROKEN.run(failed), runs };
    let mended = Episode { limit_ns: failed.limit_ns + 1, ..episode(SWEEP) };
    let mut farm = Farm::new(mended.clone(), Goal::Retry, 10_000, 1);
    farm.search = farm.search.retrying(failed, &mended, &settings);
    while farm.step(|episode| if episode.limit_ns == mended.limit_ns { new(episode) } else { old(episode) }) {
        if farm.runs.is_multiple_of(17) {
            farm.change_leader();
        }
    }
    farm.status().retry.unwrap()
}

/// The same bug, in programs whose chores come at other times.
fn shifted(episode: &Episode) -> Record {
    BROKEN.run(&Episode { seed: episode.seed.map(|seed| !seed), ..episode.clone() })
}

#[test]
fn faults_find_their_moments_at_other_times_and_on_other_members() {
    let retried = retry(|episode| BROKEN.run(episode), shifted);
    assert!(retried.before.failed >= 18 && retried.after.failed >= 18, "{retried:?}");
    assert_eq!(retried.conclusion, Conclusion::StillFails);
}

#[test]
fn a_fix_is_shown_only_if_the_old_programs_fail_and_the_new_ones_pass() {
    let (broken, mended) = (|episode: &Episode| BROKEN.run(episode), |episode: &Episode| MENDED.run(episode));
    let ends_as = |outcome| move |episode: &Episode| Record { outcome: Some(outcome), ..mended(episode) };
    assert_eq!(retry(broken, mended).conclusion, Conclusion::Fixed);
    assert_eq!(retry(mended, mended).conclusion, Conclusion::TooSeldom);
    assert_eq!(retry(broken, ends_as(Outcome::Timeout)).conclusion, Conclusion::FailsOtherwise);
    assert_eq!(retry(broken, ends_as(Outcome::Incomplete)).conclusion, Conclusion::NoVerdict);
    let ends_at_once = |episode: &Episode| Record { clock_ns: SECOND, ..mended(episode) };
    assert_eq!(retry(broken, ends_at_once).conclusion, Conclusion::NoVerdict);
}

#[test]
fn with_no_count_of_runs_it_goes_on_until_a_rare_failure_can_tell() {
    let one_in = |seeds| {
        let seldom = |it: &Episode| if it.seed.unwrap().is_multiple_of(seeds) { BROKEN } else { MENDED }.run(it);
        retry_for(None, seldom, |episode| MENDED.run(episode))
    };
    let Retried { before, conclusion, .. } = one_in(7);
    assert!(conclusion == Conclusion::Fixed && before.failed >= 5 && before.runs() == 30, "{before:?}");
    let Retried { before, conclusion, .. } = one_in(14);
    assert!(conclusion == Conclusion::Fixed && before.failed == 5 && (31..300).contains(&before.runs()), "{before:?}");
}

#[test]
fn no_fix_is_shown_by_runs_that_missed_a_fault_or_its_line() {
    let with = |change: fn(&Episode, &mut Record)| {
        let changed = |episode: &Episode| {
            let mut record = MENDED.run(episode);
            change(episode, &mut record);
            record
        };
        retry(|episode| BROKEN.run(episode), changed).conclusion
    };
    let ends_before_the_last_undoing = with(|episode, record| {
        if let [_, _, _, _, last, _] = &episode.faults[..] {
            record.clock_ns = last.at_ns;
        }
    });
    let finds_nothing_to_hit = with(|episode, record| {
        for Fault { at_ns, action, .. } in episode.faults.iter().take(1) {
            let idle = IdleFault { at_ns: *at_ns, action: action.name().to_owned() };
            record.members[usize::from(action.member().unwrap_or(0))].idle_faults.push(idle);
        }
    });
    let words_one_line_otherwise = with(|_, record| {
        let lines = record.members.iter_mut().flat_map(|member| &mut member.signs.as_mut().unwrap().lines);
        lines
            .filter(|line| line.shape == lockstep_record::signs::shape("began copying"))
            .for_each(|line| line.shape = 1);
    });
    assert_eq!(
        [ends_before_the_last_undoing, finds_nothing_to_hit, words_one_line_otherwise],
        [Conclusion::NoVerdict; 3]
    );
}

#[test]
fn a_run_that_fails_for_want_of_its_later_faults_is_no_failure() {
    for cause in [Cause::Limit, Cause::Killed] {
        let needs_all = |episode: &Episode| {
            let mut record = MENDED.run(episode);
            if (1..6).contains(&episode.faults.len()) {
                record.end(cause, "it was left down");
            }
            record
        };
        assert_eq!(retry(|episode| BROKEN.run(episode), needs_all).conclusion, Conclusion::Fixed);
    }
}

#[test]
fn no_fault_comes_forward_to_hide_a_failure() {
    let mut old = episode("");
    let restart = old.parse_fault("restart = 'node0'").unwrap().remove(0);
    let restarts_ns = [2300, 10_600].map(|ms| ms * MILLISECOND);
    old.faults = restarts_ns.map(|at_ns| Fault::new(at_ns, restart.clone())).into();
    let new = Episode { limit_ns: old.limit_ns + 1, ..episode("") };
    // The old programs fail at the second restart, and the new ones 3 s after the first unless the second has come by then.
    let run = |episode: &Episode| {
        let faults_ns = Vec::from_iter(episode.faults.iter().map(|fault| fault.at_ns));
        let failed_ns = if episode.limit_ns == old.limit_ns {
            faults_ns.get(1).map(|at_ns| at_ns + 1)
        } else {
            let due_ns = faults_ns.first().map(|at_ns| at_ns + 3 * SECOND);
            due_ns.filter(|due_ns| faults_ns.get(1).is_none_or(|at_ns| at_ns > due_ns))
        };
        let clock_ns = failed_ns.unwrap_or(20 * SECOND);
        let beat = |nth| Line { at_ns: nth * SECOND, stream: Stream::Stdout, text: "working".to_owned().into() };
        let mut record = Record { clock_ns, ..MENDED.run(episode) };
        record.members.iter_mut().for_each(|member| member.signs = None);
        record.members[3].signs = Some(Signs::read(|| (0..=clock_ns / SECOND).map(beat), &faults_ns, clock_ns));
        if failed_ns.is_some() {
            record.end(Cause::Exited, "bad state");
        }
        record
    };
    let mut farm = Farm::new(new.clone(), Goal::Retry, 10_000, 1);
    farm.search = farm.search.retrying(
        &old,
        &new,
        &RetrySettings { plan: Some(WholePlan::of(&old)), failure: None, record: run(&old), runs: Some(6) },
    );
    let Retried { before, after, conclusion, .. } = farm.finish(run).retry.unwrap();
    assert_eq!((before.failed, after.failed, conclusion), (6, 6, Conclusion::StillFails));
}

#[test]
fn the_loss_of_a_zone_follows_the_leader_as_a_whole() {
    let mut old = episode("");
    old.members[3].table = "node".to_owned();
    old.members.iter_mut().zip(["a", "b", "a", "b"]).for_each(|(member, zone)| member.zone = Some(zone.into()));
    let new = Episode { limit_ns: old.limit_ns + 1, ..old.clone() };
    old.faults = [1, 3].map(|member| Fault::new(2 * SECOND, Action::Restart { member, lose_unsynced: None })).into();
    // The old programs keep their second copy in the leader's zone, and the new ones in the other.
    let run = |episode: &Episode| {
        let leader = (episode.seed.unwrap() % 4) as u16;
        let copies = [leader, leader ^ if episode.limit_ns == old.limit_ns { 2 } else { 1 }];
        let mut record = MENDED.run(episode);
        for member in &mut record.members {
            let line = (member.index == leader).then(|| Line {
                at_ns: SECOND,
                stream: Stream::Stdout,
                text: "leading".into(),
            });
            member.signs = Some(Signs::read(|| line.clone().into_iter(), &[], SECOND));
        }
        if copies.iter().all(|copy| episode.faults.iter().any(|fault| fault.action.member() == Some(*copy))) {
            record.end(Cause::Exited, "both copies are gone");
        }
        record
    };
    let mut farm = Farm::new(new.clone(), Goal::Retry, 10_000, 1);
    farm.search = farm.search.retrying(
        &old,
        &new,
        &RetrySettings { plan: Some(WholePlan::of(&old)), record: run(&old), failure: None, runs: Some(20) },
    );
    let Retried { before, conclusion, .. } = farm.finish(run).retry.unwrap();
    assert_eq!((before.failed, conclusion), (20, Conclusion::Fixed));
}

#[test]
fn a_fault_that_now_and_then_does_nothing_before_and_after_hides_no_fix() {
    let missing = |ladder: Ladder, one_in: u64| {
        move |episode: &Episode| {
            let misses = episode.seed.unwrap().is_multiple_of(one_in);
            let mut record = if misses { MENDED } else { ladder }.run(episode);
            for Fault { at_ns, action, .. } in episode.faults.iter().take(misses.into()) {
                let idle = IdleFault { at_ns: *at_ns, action: action.name().to_owned() };
                record.members[usize::from(action.member().unwrap_or(0))].idle_faults.push(idle);
            }
            record
        }
    };
    for (before, after, conclusion) in
        [(4, 4, Conclusion::Fixed), (4, 1, Conclusion::NoVerdict), (u64::MAX, 4, Conclusion::NoVerdict)]
    {
        assert_eq!(retry(missing(BROKEN, before), missing(MENDED, after)).conclusion, conclusion);
    }
}

#[test]
fn a_retry_whose_new_programs_have_yet_to_end_does_not_blame_the_old() {
    let old = Episode { sweeps: Vec::new(), branches: Vec::new(), ..episode("") };
    let new = Episode { limit_ns: old.limit_ns + 1, ..old.clone() };
    let mut record = MENDED.run(&old);
    record.end(Cause::Exited, "lost");
    for (runs, at_last) in [(1, Conclusion::TooSeldom), (5, Conclusion::Fixed)] {
        let settings =
            RetrySettings { plan: Some(WholePlan::of(&old)), failure: None, record: record.clone(), runs: Some(runs) };
        let mut search = Farm::new(new.clone(), Goal::Retry, 100, 1).search.retrying(&old, &new, &settings);
        let jobs = Vec::from_iter(std::iter::from_fn(|| search.next(Duration::ZERO)));
        for (number, _) in jobs.iter().filter(|(_, job)| job.episode.limit_ns == old.limit_ns) {
            search.hear(Duration::ZERO, *number, None, ClusterId((*number).into()), &record);
        }
        let retried = search.status(Duration::from_secs(100)).retry.unwrap();
        assert_eq!((retried.before.failed, retried.after.runs(), retried.conclusion), (runs, 0, Conclusion::NoVerdict));
        assert!(lockstep_search::summary::conclusion(&retried).contains("raise --for"));
        let mut farm = Farm { search, ..Farm::new(new.clone(), Goal::Retry, 100, 1) };
        farm.change_leader();
        let status = farm.finish(|it| MENDED.run(it));
        assert_eq!(status.retry.unwrap().conclusion, at_last);
    }
}
