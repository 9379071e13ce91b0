//! Planted bugs, and changes that keep them. A retry must not take those for fixes, and must still confirm true ones.

use super::*;
use lockstep_api::{Conclusion, Retried};
use lockstep_episode::{ForkPoint, derive_seed};
use lockstep_record::{
    MemberRecord,
    output::{Line, Stream},
    signs::{Focus, Signs},
};
use lockstep_search::failure;
use oorandom::Rand64;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    /// The primary must not lose power in its one snapshot, which takes 3 s.
    Snapshot,
    /// The same of a checkpoint, which each node makes every 7 s.
    Checkpoint,
    /// The same of 30 s of which its log says nothing.
    Silent,
    /// The three nodes must not lose power together.
    Memory,
}

#[derive(Clone, Copy, Debug)]
struct Program {
    bug: Bug,
    is_mended: bool,
    /// The bug shows under one seed in so many.
    rarity: u64,
    work_ns: u64,
    /// Whether the primary says that it is.
    tells_role: bool,
    extra_lines: u64,
    /// The primary's work comes this much later.
    late_ns: u64,
    draws: u64,
    /// A test that fails whatever the faults, under one seed in so many.
    others: &'static [(&'static str, u64)],
}

const PROGRAM: Program = Program {
    bug: Bug::Snapshot,
    is_mended: false,
    rarity: 1,
    work_ns: 70 * SECOND,
    tells_role: true,
    extra_lines: 0,
    late_ns: 0,
    draws: 0,
    others: &[],
};
const END_NS: u64 = 200 * SECOND;

impl Program {
    fn run(self, episode: &Episode, focus: Focus) -> Record {
        let seed = episode.as_branch.iter().fold(episode.seed.unwrap(), |seed, fork| fork.next_seed(seed));
        let (mut lines, mut weak_ns) = (Vec::new(), Vec::new());
        for node in 0..3 {
            let role = if node == 0 && self.tells_role { "leading" } else { "following" };
            let work_ns = self.work_ns + if node == 0 { self.late_ns } else { 0 };
            lines.push((0, node, role.to_owned()));
            lines.extend((0..self.extra_lines).map(|nth| (nth, node, format!("applied entry {}", 1000 + nth))));
            lines.extend(
                (1..200)
                    .map(|nth| (nth * SECOND, node, format!("applied entry {nth}")))
                    .filter(|_| self.bug != Bug::Memory),
            );
            let (starts_ns, lasts_ns) = match self.bug {
                Bug::Checkpoint => {
                    ((work_ns % (7 * SECOND)..END_NS).step_by(7 * SECOND as usize).collect(), 2 * SECOND)
                }
                Bug::Silent => (vec![self.work_ns], 30 * SECOND),
                _ => (vec![work_ns], 3 * SECOND),
            };
            for at_ns in starts_ns {
                lines.extend((self.bug != Bug::Silent).then(|| (at_ns, node, "writing".to_owned())));
                weak_ns.extend((node == 0).then_some(at_ns..at_ns + lasts_ns));
            }
        }
        let hit_ns = |node| episode.faults.iter().find(|it| it.action.member() == Some(node)).map(|it| it.at_ns);
        let is_met = hit_ns(0).is_some_and(|at_ns| match self.bug {
            Bug::Memory => [hit_ns(1), hit_ns(2)] == [Some(at_ns); 2],
            _ => weak_ns.iter().any(|weak_ns| weak_ns.contains(&at_ns)),
        });
        let is_lost =
            is_met && !self.is_mended && derive_seed(seed, &self.draws.to_string()).is_multiple_of(self.rarity);
        let others = self.others.iter().filter(|(_, rarity)| derive_seed(seed, "flaky").is_multiple_of(*rarity));
        let failed = Vec::from_iter(others.map(|(test, _)| *test).chain(is_lost.then_some("TestWrites")));
        lines.extend(failed.iter().map(|test| (END_NS, 3, format!("--- FAIL: {test} (0.00s)"))));
        lines.sort();
        let faults_ns = Vec::from_iter(episode.faults.iter().map(|fault| fault.at_ns));
        let member = |(index, name): (u16, String)| {
            let own = lines.iter().filter(|line| line.1 == index);
            let own =
                own.map(|(at_ns, _, text)| Line { at_ns: *at_ns, stream: Stream::Stdout, text: text.clone().into() });
            let signs = Some(Signs::read_with(|| own.clone(), &faults_ns, END_NS, focus));
            MemberRecord {
                index,
                name,
                exit_code: (index == 3).then_some((!failed.is_empty()).into()),
                signs,
                ..MemberRecord::default()
            }
        };
        Record {
            outcome: Some(if failed.is_empty() { Outcome::Pass } else { Outcome::Fail }),
            culprit: failed.first().map(|_| "driver".to_owned()),
            clock_ns: END_NS,
            members: (0..).zip(episode.member_names()).map(member).collect(),
            ..Record::default()
        }
    }

    /// Retries a branch of a shared boot that lost a write. `test` is the one that a finding names.
    fn retry(self, new: Self, sweep: &str, test: Option<&str>) -> Retried {
        let mut old = episode("");
        let (line, after_ns) = match self.bug {
            Bug::Memory => ("restart = 'node'", SECOND),
            Bug::Silent => ("restart = 'node0'", 25 * SECOND),
            _ => ("restart = 'node0'", 1500 * MILLISECOND),
        };
        old.faults =
            old.parse_fault(line).unwrap().into_iter().map(|it| Fault::new(self.work_ns + after_ns, it)).collect();
        let fails = |seed| {
            old.as_branch = vec![ForkPoint {
                at_ns: SECOND,
                name: "b".into(),
                after_faults: 0,
                unnamed: false,
                seed: Some(seed),
                draws: None,
            }];
            Some(self.run(&old, Focus::Faults))
                .filter(|it| failure::all(it).iter().any(|it| it.message == "TestWrites"))
        };
        let record = (0..1000).find_map(fails).unwrap();
        let failure = failure::all(&record).into_iter().find(|it| it.test.as_deref() == test);
        let file = Episode {
            limit_ns: old.limit_ns + 1,
            ..episode(&format!("faults = 1\ngap = ['1s', '1s']\nlasting = ['1s', '1s']\n{sweep}"))
        };
        let mut farm = Farm::new(file.clone(), Goal::Retry, 100_000, 1);
        farm.search = farm.search.retrying(
            &old,
            &file,
            &RetrySettings { plan: Some(WholePlan::of(&old)), record, failure, runs: None },
        );
        let run = |it: &Episode| if it.limit_ns == file.limit_ns { new } else { self }.run(it, Focus::Cues(&it.cues));
        while farm.step(run) {
            if farm.runs.is_multiple_of(41) {
                farm.change_leader();
            }
        }
        farm.status().retry.unwrap()
    }
}

fn planted() -> impl Iterator<Item = (Program, Rand64)> {
    let bugs = [Bug::Snapshot, Bug::Checkpoint, Bug::Silent, Bug::Memory].into_iter().cycle();
    (0..12).zip(bugs).map(|(seed, bug)| {
        let mut random = Rand64::new(seed);
        let (rarity, work_ns) = (random.rand_range(1..4), random.rand_range(60 * SECOND..100 * SECOND));
        (Program { bug, rarity, work_ns, tells_role: seed < 8, ..PROGRAM }, random)
    })
}

#[test]
fn no_change_that_keeps_a_bug_is_taken_for_a_fix() {
    for (old, mut random) in planted() {
        for new in [
            Program { extra_lines: random.rand_range(1..40), ..old },
            Program { late_ns: random.rand_range(2 * SECOND..4 * SECOND), ..old },
            Program { late_ns: random.rand_range(6 * SECOND..40 * SECOND), ..old },
            Program { draws: 1, ..old },
            Program { others: &[("TestBanner", 2)], ..old },
        ] {
            // The old programs fail so often that any `fixed` would state a luck of next to nothing.
            let retried = old.retry(new, "", None);
            assert!(retried.conclusion != Conclusion::Fixed && retried.before.failed >= 5, "{new:?} {retried:?}");
            assert!(new.late_ns > 5 * SECOND || retried.conclusion == Conclusion::StillFails, "{new:?} {retried:?}");
            assert!(old.rarity == 1 || retried.before.passed > 0, "its runs had one chance");
        }
    }
}

#[test]
fn true_fixes_are_confirmed_though_they_change_logs_times_and_draws() {
    for (old, mut random) in planted() {
        let (extra_lines, late_ns) = (random.rand_range(0..40), random.rand_range(0..4 * SECOND));
        let retried = old.retry(Program { is_mended: true, extra_lines, late_ns, draws: 1, ..old }, "", None);
        assert_eq!(retried.conclusion, Conclusion::Fixed, "{old:?} {retried:?}");
    }
}

#[test]
fn a_fix_is_confirmed_beside_a_test_that_fails_before_and_after() {
    let old = Program { others: &[("TestBanner", 1)], ..PROGRAM };
    for sweep in ["", "mute = ['TestBanner']"] {
        assert_eq!(
            old.retry(Program { is_mended: true, ..old }, sweep, Some("TestWrites")).conclusion,
            Conclusion::Fixed
        );
    }
}

#[test]
fn a_muted_failure_that_never_came_beside_it_may_hide_it() {
    let new = Program { is_mended: true, others: &[("TestBanner", 1)], ..PROGRAM };
    assert_eq!(PROGRAM.retry(new, "mute = ['TestBanner']", None).conclusion, Conclusion::NoVerdict);
}

#[test]
fn a_regression_shows_behind_a_flaky_test() {
    let old = Program { others: &[("TestBanner", 3)], ..PROGRAM };
    let new = Program { is_mended: true, others: &[("TestBanner", 3), ("TestLeaders", 3)], ..old };
    assert_eq!(Program { rarity: 2, ..old }.retry(new, "", Some("TestWrites")).conclusion, Conclusion::FailsOtherwise);
}

#[test]
fn the_fix_of_another_test_of_its_run_is_no_fix() {
    let old = Program { others: &[("TestBanner", 1)], ..PROGRAM };
    for (sweep, test) in [("mute = ['TestWrites']", Some("TestWrites")), ("", None)] {
        let Retried { conclusion, failure, .. } = old.retry(PROGRAM, sweep, test);
        assert_eq!((conclusion, &*failure.message), (Conclusion::StillFails, "TestWrites"));
    }
}

#[test]
fn a_parents_line_beside_a_known_subtest_shows_no_fix() {
    let file = Episode { mute: vec!["slow".into()], ..episode("") };
    let old = Episode { limit_ns: file.limit_ns + 1, ..file.clone() };
    let run = |episode: &Episode| {
        let said = [
            "--- FAIL: TestA (0s)",
            "    a_test.go:3: lost",
            "    --- FAIL: TestA/b (0s)",
            "        a_test.go:5: slow",
            "    --- FAIL: TestA/mended (0s)",
        ];
        let lines = || {
            said.iter().take(if episode.limit_ns == file.limit_ns { 4 } else { 5 }).map(|text| Line {
                at_ns: 0,
                stream: Stream::Stdout,
                text: (*text).into(),
            })
        };
        let mut record = Program { others: &[("TestA", 1)], ..PROGRAM }.run(episode, Focus::Faults);
        record.members[3].signs = Some(Signs::read(lines, &[], 0));
        record
    };
    let mut farm = Farm::new(file.clone(), Goal::Retry, 1000, 1);
    farm.search = farm.search.retrying(
        &old,
        &file,
        &RetrySettings { plan: Some(WholePlan::of(&old)), record: run(&old), failure: None, runs: Some(6) },
    );
    assert_eq!(farm.finish(run).retry.unwrap().conclusion, Conclusion::NoVerdict);
}
