//! What a retry may conclude of programs whose output shows nothing.

use super::*;
use lockstep_api::{Conclusion, Retried};
use lockstep_episode::{Branch, derive_seed};
use lockstep_record::MemberRecord;

/// `fails` gets whether the programs are the new ones, a draw below 100, and the seconds of the restarts so far.
fn retry(seed: u64, seconds: &[u64], fails: impl Fn(bool, u64, &[u64]) -> Option<&'static str>) -> Retried {
    let mut old = Episode { sweeps: Vec::new(), branches: Vec::new(), mute: vec!["known".into()], ..episode("") };
    let (new, restart) =
        (Episode { limit_ns: old.limit_ns + 1, ..old.clone() }, Action::Restart { member: 3, lose_unsynced: None });
    old.faults = seconds.iter().map(|at| Fault::new(at * SECOND, restart.clone())).collect();
    retry_between(&old, &new, seed, fails)
}

/// The two differ in their limits.
fn retry_between(
    old: &Episode,
    new: &Episode,
    seed: u64,
    fails: impl Fn(bool, u64, &[u64]) -> Option<&'static str>,
) -> Retried {
    retry_shrunk(old, old, new, seed, fails)
}

/// The same of a failure that was shrunk from `whole`.
fn retry_shrunk(
    old: &Episode,
    whole: &Episode,
    new: &Episode,
    seed: u64,
    fails: impl Fn(bool, u64, &[u64]) -> Option<&'static str>,
) -> Retried {
    let run = |episode: &Episode| {
        let member = |(index, name)| MemberRecord { index, name, ..MemberRecord::default() };
        let members = (0..).zip(episode.member_names()).map(member).collect();
        let mut record = Record { outcome: Some(Outcome::Pass), clock_ns: 200 * SECOND, members, ..Record::default() };
        let seconds = Vec::from_iter(episode.faults.iter().map(|fault| fault.at_ns / SECOND));
        // The file's own run may have no fault, and a bug that needs one does not show then.
        if (old.faults.is_empty() || !seconds.is_empty())
            && let Some(reason) =
                fails(episode.limit_ns == new.limit_ns, derive_seed(episode.seed.unwrap(), "") % 100, &seconds)
        {
            record.end(Cause::Exited, reason);
        }
        record
    };
    let mut seeded = (seed << 16..).map(|seed| Episode { seed: Some(seed), ..old.clone() });
    let old = seeded.find(|it| run(it).reason.as_deref() == Some("lost")).unwrap();
    let mut farm = Farm::new(new.clone(), Goal::Retry, 100_000, 1);
    farm.search = farm.search.retrying(
        &old,
        new,
        &RetrySettings { plan: Some(WholePlan::of(whole)), record: run(&old), failure: None, runs: None },
    );
    while farm.step(run) {
        if farm.runs.is_multiple_of(97) {
            farm.change_leader();
        }
    }
    farm.status().retry.unwrap()
}

#[test]
fn a_bug_that_moves_with_no_line_is_found_wherever_it_goes() {
    for from in [3, 31, 100, 127, 140] {
        let fails = |is_new, _, seconds: &[u64]| {
            let from = if is_new { from } else { 60 };
            (from..from + 5).contains(&seconds[0]).then_some("lost")
        };
        assert_eq!(retry(0, &[62], fails).conclusion, Conclusion::StillFails, "{from}");
    }
    let recovers_later = |is_new, _, seconds: &[u64]| {
        if is_new { 70..80 } else { 5..15 }.contains(&(seconds[1] - seconds[0])).then_some("lost")
    };
    assert_eq!(retry(0, &[20, 30], recovers_later).conclusion, Conclusion::StillFails);
}

#[test]
fn a_time_at_which_no_program_survives_a_fault_spoils_no_fix() {
    let fails = |is_new: bool, _, seconds: &[u64]| match seconds[0] {
        ..20 => Some("not set up"),
        60..65 if !is_new => Some("lost"),
        170.. => Some("lost"),
        _ => None,
    };
    assert_eq!(retry(0, &[62], fails).conclusion, Conclusion::Fixed);
}

#[test]
fn a_known_failure_in_the_bugs_place_is_no_fix_but_one_beside_it_hides_none() {
    for (bug, flaky) in [(40, 0), (15, 0), (15, 25)] {
        let count_fixed = |is_hidden: bool| {
            let fails = |is_new: bool, draw, _: &[u64]| match draw < bug {
                true if !is_new => Some("lost"),
                is_met => (is_met && is_hidden || draw >= 100 - flaky).then_some("known"),
            };
            (0..20).filter(|seed| retry(*seed, &[], fails).conclusion == Conclusion::Fixed).count()
        };
        let fixed = [true, false].map(count_fixed);
        assert!(fixed[0] <= 2 && fixed[1] >= 17, "{bug} {flaky}: {fixed:?}");
    }
}

#[test]
fn half_a_fix_is_none() {
    let fails =
        |is_new, _, seconds: &[u64]| (if is_new { 90 } else { 60 }..120).contains(&seconds[0]).then_some("lost");
    assert_eq!(retry(0, &[62], fails).conclusion, Conclusion::NoVerdict);
}

#[test]
fn a_last_check_at_another_time_spoils_no_fix() {
    let fails =
        |is_new, _, seconds: &[u64]| if is_new { 180..200 } else { 60..65 }.contains(&seconds[0]).then_some("lost");
    assert_eq!(retry(0, &[62], fails).conclusion, Conclusion::Fixed);
}

#[test]
fn a_bug_that_moves_into_the_last_quarter_is_no_last_check() {
    for from in [151, 165, 180, 190] {
        let fails = |is_new, _, seconds: &[u64]| {
            if is_new { from..from + 5 } else { 60..65 }.contains(&seconds[0]).then_some("lost")
        };
        assert_eq!(retry(0, &[62], fails).conclusion, Conclusion::NoVerdict, "{from}");
    }
}

#[test]
fn an_earlier_time_at_which_both_fail_is_a_set_up_only_if_it_reaches_the_start() {
    for (from, conclusion) in [(0, Conclusion::Fixed), (20, Conclusion::NoVerdict)] {
        let fails = |is_new: bool, _, seconds: &[u64]| {
            ((from..30).contains(&seconds[0]) || !is_new && seconds[0] == 62).then_some("lost")
        };
        assert_eq!(retry(0, &[62], fails).conclusion, conclusion, "{from}");
    }
}

#[test]
fn a_written_fault_is_not_given_the_length_of_another() {
    let with_freezes = |seconds: &[u64], limit_ns| {
        let actions = [Action::Freeze { member: 0 }, Action::Thaw { member: 0 }].into_iter().cycle();
        let faults = seconds.iter().zip(actions).map(|(at, it)| Fault::new(at * SECOND, it)).collect();
        Episode { faults, limit_ns, sweeps: Vec::new(), branches: Vec::new(), ..episode("") }
    };
    let (old, new) = (with_freezes(&[10, 12], 300 * SECOND), with_freezes(&[10, 14, 55, 85], 301 * SECOND));
    let fails =
        |is_new, _, seconds: &[u64]| (seconds.get(1)? - seconds[0] >= if is_new { 10 } else { 2 }).then_some("lost");
    assert_eq!(retry_between(&old, &new, 0, fails).conclusion, Conclusion::Fixed);
}

#[test]
fn a_longer_time_out_is_a_fix_only_if_no_fault_may_last_so_long() {
    let swept =
        Episode { branches: Vec::new(), ..episode("actions = ['freeze']\nfaults = 2\nlasting = ['1s', '15s']") };
    let plain = Episode { sweeps: Vec::new(), ..swept.clone() };
    let freezes = |seconds: [u64; 4], drawn| {
        let actions = [Action::Freeze { member: 0 }, Action::Thaw { member: 0 }].into_iter().cycle();
        Vec::from_iter(seconds.into_iter().zip(actions).map(|(at, it)| Fault { drawn, ..Fault::new(at * SECOND, it) }))
    };
    let written = Episode { faults: freezes([30, 45, 47, 62], false), ..plain.clone() };
    for (new, drawn) in [(swept, true), (written, false)] {
        let old = Episode { faults: freezes([30, 35, 37, 42], drawn), limit_ns: new.limit_ns - 1, ..plain.clone() };
        for (time_out, conclusion) in
            [(7, Conclusion::StillFails), (15, Conclusion::StillFails), (16, Conclusion::Fixed)]
        {
            let fails = |is_new, _, seconds: &[u64]| {
                seconds.chunks(2).all(|it| it[1] - it[0] >= if is_new { time_out } else { 5 }).then_some("lost")
            };
            assert_eq!(retry_between(&old, &new, 0, fails).conclusion, conclusion, "{drawn} {time_out}");
        }
    }
}

#[test]
fn no_plan_mixes_the_rules_of_two_sweeps() {
    let sweeps = "faults = 2\noverlap = 2\nlasting = ['1s', '4s']\n[[sweep]]\nname = 'outage'\ncount = 1\nfaults = 2";
    let new = Episode { branches: Vec::new(), ..episode(sweeps) };
    let freezes = (0..2).map(|member| Fault::drawn(5 * SECOND, Action::Freeze { member }));
    let faults = freezes.chain((0..2).map(|member| Fault::drawn(7 * SECOND, Action::Thaw { member }))).collect();
    let old = Episode { faults, sweeps: Vec::new(), limit_ns: new.limit_ns - 1, ..new.clone() };
    let fails =
        |is_new, _, seconds: &[u64]| (seconds.get(2)? - seconds[1] >= if is_new { 10 } else { 2 }).then_some("lost");
    assert_eq!(retry_between(&old, &new, 0, fails).conclusion, Conclusion::Fixed);
}

#[test]
fn a_trunks_faults_come_with_the_branch_that_undoes_them_whatever_its_name() {
    let thaw = |seconds| Fault::new(seconds * SECOND, Action::Thaw { member: 0 });
    let branch = |name: &str, seconds| Branch { name: name.into(), faults: vec![thaw(seconds)], trunk: 0 };
    let faults = vec![Fault::new(10 * SECOND, Action::Freeze { member: 0 })];
    let file = Episode { faults, fork_at_ns: Some(11 * SECOND), sweeps: Vec::new(), ..episode("") };
    for name in ["back", "renamed"] {
        let new = Episode { branches: vec![branch(name, 30)], ..file.clone() };
        // As the file has it, and as a shrink leaves it.
        for (thawed, time_out, conclusion) in
            [(30, 40, Conclusion::Fixed), (15, 40, Conclusion::Fixed), (15, 9, Conclusion::StillFails)]
        {
            let old = Episode { limit_ns: new.limit_ns - 1, ..file.only_branch(&branch("back", thawed)) };
            let fails = |is_new, _, seconds: &[u64]| {
                (seconds.get(1).unwrap_or(&200) - seconds.first()? >= if is_new { time_out } else { 5 })
                    .then_some("lost")
            };
            assert_eq!(retry_between(&old, &new, 0, fails).conclusion, conclusion, "{name} {thawed} {time_out}");
        }
    }
}

#[test]
fn a_trunks_faults_come_alone_too_where_a_sweep_or_a_search_has_them_so() {
    let thaw = |seconds| Fault::new(seconds * SECOND, Action::Thaw { member: 0 });
    let freeze = Fault::new(10 * SECOND, Action::Freeze { member: 0 });
    let branches = vec![Branch { name: "quick".into(), faults: vec![thaw(13)], trunk: 0 }];
    let swept =
        Episode { faults: vec![freeze.clone(), thaw(50)], fork_at_ns: Some(11 * SECOND), branches, ..episode("") };
    for (name, new) in [("sweep-0", swept.clone()), ("search-7", Episode { sweeps: Vec::new(), ..swept })] {
        let drawn = new.only_branch(&Branch { name: name.into(), faults: Vec::new(), trunk: 0 });
        let old = Episode { faults: vec![freeze.clone(), thaw(15)], limit_ns: new.limit_ns - 1, ..drawn.clone() };
        let fails = |is_new, _, seconds: &[u64]| {
            (seconds.get(1)? - seconds[0] >= if is_new { 20 } else { 5 }).then_some("lost")
        };
        assert_eq!(retry_shrunk(&old, &drawn, &new, 0, fails).conclusion, Conclusion::StillFails, "{name}");
    }
}

#[test]
fn a_fix_says_where_a_bug_could_still_be() {
    let tried = std::cell::RefCell::new(Vec::new());
    let retried = retry(0, &[62], |is_new, _, seconds| {
        tried.borrow_mut().extend(seconds.first().filter(|_| is_new));
        (*seconds.first()? < 20 || !is_new && seconds[0] == 62).then_some("lost")
    });
    let [from, until] = retried.untried_ns.unwrap().map(|at_ns| at_ns / SECOND);
    // Every time before 20 s fails.
    assert_eq!(
        (retried.conclusion, from, until),
        (Conclusion::Fixed, 0, tried.take().into_iter().filter(|at| *at >= 20).min().unwrap())
    );
    assert!(retried.early_failures_ns.len() > 3 && retried.early_failures_ns.iter().all(|at_ns| *at_ns < 20 * SECOND));
    let status = SearchStatus { retry: Some(retried), ..SearchStatus::default() };
    let said = lockstep_search::summary::remarks(&status).join("\n");
    assert!(
        said.contains("both programs fail that way if the faults begin at") && said.contains("widest gap"),
        "{said}"
    );
}
