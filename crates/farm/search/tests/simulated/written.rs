//! A search and a retry keep what the user wrote, and a retry gives its runs the time that they need.

use super::{origins::freezes, *};
use lockstep_api::Conclusion;
use lockstep_search::Running;

const FROZEN: Action = Action::Freeze { member: 0 };

fn failing(reason: &str, seconds: u64, mut record: Record) -> Record {
    record.clock_ns = seconds * SECOND;
    record.end(Cause::Exited, reason);
    record
}

fn passing(episode: &Episode) -> Record {
    origins::run(episode, 1000)
}

/// A retry of a failure of `old`, in which the new programs have a longer limit.
fn retrying(old: &Episode, file: &Episode, record: Record) -> Farm {
    let mut farm = Farm::new(file.clone(), Goal::Retry, 100_000, 1);
    let settings = RetrySettings { plan: Some(WholePlan::of(old)), record, failure: None, runs: Some(6) };
    farm.search = farm.search.retrying(old, file, &settings);
    farm
}

fn old_and_new(faults: Vec<Fault>) -> [Episode; 2] {
    let (sweeps, branches) = Default::default();
    let new = Episode { faults, sweeps, branches, ..episode("") };
    [Episode { limit_ns: new.limit_ns - 1, ..new.clone() }, new]
}

#[test]
fn a_finding_has_the_files_faults_as_they_were_written() {
    for seed in 0..20 {
        let file = episode("faults = 4\nactions = ['freeze']\nmembers = ['node1', 'node2']\nlasting = ['2s', '9s']");
        let file = Episode { faults: freezes(0, &[20, 30, 150, 160], false), ..file };
        let mut farm = Farm::new(file.clone(), Goal::First, 1000, seed);
        // The test fails alike if its own fault never comes.
        let status = farm.finish(|episode| {
            assert_eq!(
                Vec::from_iter(episode.faults.iter().filter(|it| it.action.member() == Some(0)).cloned()),
                file.faults
            );
            let has_bug =
                episode.faults.iter().any(|it| it.action == Action::Freeze { member: 1 } && it.at_ns < 99 * SECOND);
            if has_bug { failing("no failover", 100, passing(episode)) } else { passing(episode) }
        });
        assert!(matches!(&status.findings[..], [it] if it.shrunk && it.faults == 2), "{status:?}");
    }
}

#[test]
fn a_true_fix_of_a_test_that_awaits_a_later_fault_is_fixed() {
    for earlier in [Vec::new(), freezes(1, &[2, 3], false)] {
        let [old, new] = old_and_new([earlier, freezes(0, &[20, 30], false)].concat());
        let run = |episode: &Episode| match episode.faults.iter().any(|it| it.action == FROZEN) {
            _ if episode.limit_ns == old.limit_ns => failing("the log is off", 5, passing(episode)),
            true => passing(episode),
            false => failing("it was never frozen", 40, passing(episode)),
        };
        let retried = retrying(&old, &new, run(&old)).finish(run).retry.unwrap();
        assert_eq!(retried.conclusion, Conclusion::Fixed, "{retried:?}");
    }
}

#[test]
fn both_sides_of_a_retry_have_the_new_date() {
    let [old, new] = old_and_new(freezes(0, &[20, 30], false));
    let [old, new] = [(old, 1), (new, 2)].map(|(it, date_ns)| Episode { date_ns: Some(date_ns), ..it });
    let status = retrying(&old, &new, origins::run(&old, 5)).finish(|episode| {
        assert_eq!(episode.date_ns, new.date_ns);
        origins::run(episode, if episode.limit_ns == old.limit_ns { 5 } else { 1000 })
    });
    assert_eq!(status.retry.unwrap().conclusion, Conclusion::Fixed);
}

#[test]
fn a_moved_fault_whose_run_has_no_verdict_shows_no_fix() {
    let [old, new] = old_and_new(freezes(0, &[20, 30], false));
    for cause in [Cause::RealLimit, Cause::Aborted] {
        let status = retrying(&old, &new, origins::run(&old, 5)).finish(|episode| {
            let mut record = origins::run(episode, if episode.limit_ns == old.limit_ns { 5 } else { 1000 });
            if episode.faults.iter().any(|it| it.action == FROZEN && it.at_ns > 100 * SECOND) {
                record.end(cause, "it was on its way to the failure");
            }
            record
        });
        assert_eq!(status.retry.unwrap().conclusion, Conclusion::NoVerdict, "{cause:?}");
    }
}

#[test]
fn a_retrys_runs_that_were_only_slow_are_made_again() {
    let [old, new] = old_and_new(freezes(0, &[20, 30], false));
    for (seconds, expected) in [(25, Conclusion::Fixed), (u64::MAX, Conclusion::NoVerdict)] {
        let (mut search, mut cut_off) = (retrying(&old, &new, origins::run(&old, 5)).search, 0);
        let (mut running, mut now) = (Vec::<(Running, Record, u64)>::new(), 0);
        while !search.is_done(Duration::from_secs(now)) {
            let elapsed = Duration::from_secs(now);
            while running.len() < 8
                && let Some((job, Job { episode, .. })) = search.next(elapsed)
            {
                let (patience, takes) = if episode.limit_ns == old.limit_ns { (5, 1) } else { (1000, seconds) };
                let run = Running { cluster: ClusterId(job.into()), job, is_trunk: false, has_begun: true };
                running.push((run, origins::run(&episode, patience), takes.saturating_add(now)));
            }
            let overdue = search.watch(elapsed, &Vec::from_iter(running.iter().map(|(run, ..)| *run)));
            for (run, record, end) in &mut running {
                if let Some((_, why)) = overdue.iter().find(|(cluster, _)| *cluster == run.cluster) {
                    record.end(Cause::Cancelled, why);
                    (*end, cut_off) = (now, cut_off + 1);
                }
            }
            for (run, record, _) in running.extract_if(.., |(.., end)| *end <= now) {
                search.hear(elapsed, run.job, None, run.cluster, &record);
            }
            now += 1;
        }
        let retried = search.status(Duration::from_secs(now)).retry.unwrap();
        assert!(retried.conclusion == expected && cut_off > 0 && now < 10_000, "{cut_off} {now} {retried:?}");
    }
}
