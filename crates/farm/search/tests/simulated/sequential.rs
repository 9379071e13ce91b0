//! When a retry stops, and how often it is then wrong.

use super::*;
use lockstep_api::{Conclusion, Retried};
use lockstep_episode::derive_seed;
use lockstep_record::MemberRecord;

/// The old programs and the new fail under so many seeds in a hundred, each with luck of its own. It also gives the
/// count of runs that was expected at each step.
fn retry(seed: u64, percents: [u64; 2], faults: &[Fault]) -> (Retried, Vec<u32>) {
    retry_with(None, seed, percents, faults)
}

fn retry_with(runs: Option<u32>, seed: u64, percents: [u64; 2], faults: &[Fault]) -> (Retried, Vec<u32>) {
    let mut old = Episode { sweeps: Vec::new(), branches: Vec::new(), faults: faults.into(), ..episode("") };
    let new = Episode { limit_ns: old.limit_ns + 1, seed: Some(!seed), faults: Vec::new(), ..old.clone() };
    let run = |episode: &Episode| {
        let member = |(index, name)| MemberRecord { index, name, ..MemberRecord::default() };
        let members = (0..).zip(episode.member_names()).map(member).collect();
        let mut record = Record { outcome: Some(Outcome::Pass), clock_ns: 200 * SECOND, members, ..Record::default() };
        let side = usize::from(episode.limit_ns == new.limit_ns);
        if derive_seed(episode.seed.unwrap(), ["old", "new"][side]) % 100 < percents[side] {
            record.end(Cause::Exited, "lost");
        }
        record
    };
    old.seed =
        (seed << 16..).map(Some).find(|seed| run(&Episode { seed: *seed, ..old.clone() }).reason.is_some()).unwrap();
    let settings = RetrySettings { plan: Some(WholePlan::of(&old)), record: run(&old), failure: None, runs };
    let (mut farm, mut expected) = (Farm::new(new.clone(), Goal::Retry, 100_000, 1), Vec::new());
    farm.search = farm.search.retrying(&old, &new, &settings);
    while farm.step(run) {
        expected.extend(farm.status().retry.map(|it| it.runs_ended + it.runs_left));
    }
    (farm.status().retry.unwrap(), expected)
}

#[test]
fn luck_passes_for_a_fix_less_than_one_time_in_twenty() {
    for percent in [5, 15, 30, 60] {
        let is_fixed = |seed: &u64| retry(*seed, [percent; 2], &[]).0.conclusion == Conclusion::Fixed;
        let fixed = (0..200).filter(is_fixed).count();
        println!("at {percent}%, {fixed} of 200 were called fixed");
        assert!(fixed <= 10, "{fixed} at {percent}%");
    }
}

/// A count of 30 leaves out no run, and with the same seeds it must come to the same conclusion.
#[test]
fn leaving_out_runs_changes_no_conclusion_however_rare_the_failure_has_become() {
    for percents in [[100, 1], [100, 5], [100, 20], [100, 50], [50, 2], [50, 10], [20, 2], [20, 10]] {
        let mut fixed = [0; 2];
        for seed in 0..100 {
            let [own, whole] = [None, Some(30)].map(|runs| retry_with(runs, seed, percents, &[]).0);
            let has_gone_on = whole.conclusion == Conclusion::TooSeldom && own.after.runs() > 30;
            assert!(has_gone_on || own.conclusion == whole.conclusion, "{percents:?} {seed}: {own:?} {whole:?}");
            assert!(own.conclusion != Conclusion::Fixed || own.after.passed >= 30, "{own:?}");
            fixed =
                [(fixed[0], own), (fixed[1], whole)].map(|(n, it)| n + u32::from(it.conclusion == Conclusion::Fixed));
        }
        println!("from {}% to {}%, fixed in {fixed:?} of 100", percents[0], percents[1]);
    }
}

#[test]
fn a_fix_takes_the_fewer_runs_the_oftener_the_old_programs_fail() {
    for (percent, mean_runs) in [(100, 5..=5), (80, 5..=8), (50, 7..=14), (10, 30..=60)] {
        let all = Vec::from_iter((0..20).map(|seed| retry(seed, [percent, 0], &[]).0));
        assert!(all.iter().all(|it| it.conclusion == Conclusion::Fixed && it.after.runs() == it.before.runs().max(30)));
        assert!(all.iter().all(|it| it.chance <= if it.before.runs() < 30 { 0.001 } else { 0.05 }));
        let mean = all.iter().map(|it| it.before.runs()).sum::<u32>() / 20;
        assert!(mean_runs.contains(&mean), "{mean} at {percent}%");
    }
}

#[test]
fn a_retry_tries_thirty_two_times_and_soon_knows_how_many_runs_it_takes() {
    let restart = Fault::new(62 * SECOND, Action::Restart { member: 3, lose_unsynced: None });
    let (retried, expected) = retry(0, [100, 0], &[restart]);
    let [from_ns, until_ns] = retried.untried_ns.unwrap();
    assert!(retried.conclusion == Conclusion::Fixed && until_ns - from_ns <= 150 * SECOND / 32 + 1, "{retried:?}");
    assert_eq!((retried.after.runs(), retried.runs_left), (30, 0));
    let is_near = |runs: &u32| runs.abs_diff(retried.runs_ended) <= retried.runs_ended / 4;
    assert!(expected[expected.len() / 3..].iter().all(is_near), "{expected:?}");
}
