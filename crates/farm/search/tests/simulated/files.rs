//! Retries of random files with base runs, branches, sweeps and shrinks. A run of the new file is the judge.

use super::{origins::freezes, *};
use lockstep_api::{Conclusion, Retried};
use lockstep_episode::{Branch, Programs, parse};
use oorandom::Rand64;

/// Its driver gives up once some member or other has been frozen for so long.
#[derive(Clone, Copy, Debug)]
struct Program {
    patience: u64,
    /// Another bug: it fails as it recovers from a freeze of this many seconds.
    recovers_within: u64,
    /// It is not ready for a freeze of node1 until then.
    ready_ns: u64,
}

const OLD: Program = Program { patience: 5, recovers_within: 1000, ready_ns: 0 };
const SWEEP_SECONDS: u64 = 30;

impl Program {
    fn run(self, episode: &Episode) -> Record {
        let (mut record, strict) = (origins::run(episode, self.patience), origins::run(episode, self.recovers_within));
        if episode.faults.iter().any(|it| it.action == Action::Freeze { member: 1 } && it.at_ns < self.ready_ns) {
            record.end(Cause::Exited, "lost");
        } else if record.reason.is_none() && strict.reason.is_some() {
            record.end(Cause::Exited, "bad recovery");
        }
        record
    }

    /// Why each failed branch of a file fails.
    fn failures(self, file: &Episode) -> Vec<String> {
        branches(file).iter().filter_map(|branch| self.run(branch).reason).collect()
    }
}

fn branches(file: &Episode) -> Vec<Episode> {
    let whole = file.branches.is_empty().then(|| file.clone());
    file.branches.iter().map(|branch| file.only_branch(branch)).chain(whole).collect()
}

/// A base run that may leave a fault for its branches to undo, and up to 40 written branches or a sweep or both.
fn draw_file(seed: u64, random: &mut Rand64) -> Episode {
    let mut below = |most: u64| random.rand_range(0..most);
    let (has_sweep, is_standing) = [(true, false), (false, true), (false, false)][below(3) as usize];
    let (fork, gap) = (15 + below(10), 1 + below(30));
    let sweep = format!(
        "[[sweep]]\ncount = {}\ntrunks = {}\nfaults = 1\nactions = ['freeze']\nmembers = ['node1']\n\
         gap = ['{gap}s', '{}s']\nlasting = ['2s', '{SWEEP_SECONDS}s']",
        2 + below(4),
        1 + below(2),
        gap + 20,
    );
    let text = format!(
        "seed = {seed}\nfork_at = '{fork}s'\n[[member]]\nname = 'node'\ncount = 3\ncommand = ['node']\n\
         [[member]]\nname = 'driver'\ncommand = ['driver']\nverdict = true\n{}",
        if has_sweep { &sweep } else { "" }
    );
    let mut file = parse(&text, "drawn.toml".as_ref(), Programs::OnTheFarm).unwrap();
    let trunk = [1, 3 + below(8)].into_iter().chain(is_standing.then(|| 11 + below(4)));
    file.faults = freezes(0, &Vec::from_iter(trunk), false);
    for nth in 0..[0, 1, 3, 40][below(4) as usize].max(is_standing.into()) {
        let (thawed, frozen) = (fork + 1 + below(20), fork + 25 + below(20));
        let thaw = is_standing.then(|| Fault::new(thawed * SECOND, Action::Thaw { member: 0 }));
        let own = freezes(2, &[frozen, frozen + 1 + below(30)][..2 * below(2) as usize], false);
        file.branches.push(Branch { name: format!("b{nth}"), faults: thaw.into_iter().chain(own).collect(), trunk: 0 });
    }
    file
}

/// A failed branch, and what its folder has.
struct Failed {
    whole: Episode,
    ran: Episode,
    plan: Option<WholePlan>,
}

impl Failed {
    fn draw(file: &Episode, random: &mut Rand64) -> Option<Self> {
        let mut failed = Vec::from_iter(branches(file).into_iter().filter(|it| OLD.run(it).reason.is_some()));
        let place = random.rand_u64().checked_rem(failed.len() as u64)?;
        let whole = Episode { limit_ns: file.limit_ns - 1, ..failed.swap_remove(place as usize) };
        let (sweeps, branches, as_branch, fork_at_ns) = Default::default();
        let trunk = Episode { faults: file.faults.clone(), sweeps, branches, as_branch, fork_at_ns, ..whole.clone() };
        let ran = if Some(OLD.run(&whole).clock_ns) < file.fork_at_ns { trunk } else { whole.clone() };
        let failed = Self { plan: Some(WholePlan::of(&whole)), whole, ran };
        Some(if random.rand_float() < 0.5 { failed.shrunk() } else { failed })
    }

    fn settings(&self) -> RetrySettings {
        RetrySettings { record: OLD.run(&self.ran), failure: None, runs: Some(4), plan: self.plan.clone() }
    }

    fn shrunk(self) -> Self {
        let mut farm = Farm::new(self.ran.clone(), Goal::Shrink, 1000, 1);
        farm.search = farm.search.retrying(&self.ran, &self.ran, &self.settings());
        let finding = farm.finish(|it| OLD.run(it)).findings.remove(0);
        Self { ran: farm.kept[&finding.cluster].clone(), plan: finding.plan, ..self }
    }

    fn retry(&self, file: &Episode, new: Program) -> Retried {
        let mut farm = Farm::new(file.clone(), Goal::Retry, 100_000, 1);
        farm.search = farm.search.retrying(&self.ran, file, &self.settings());
        while farm.step(|it| if it.limit_ns == file.limit_ns { new } else { OLD }.run(it)) {
            if farm.runs.is_multiple_of(29) {
                farm.change_leader();
            }
        }
        farm.status().retry.unwrap()
    }
}

fn drawn() -> impl Iterator<Item = (Episode, Failed, Rand64)> {
    (0..150).filter_map(|seed| {
        let mut random = Rand64::new(seed.into());
        let file = draw_file(seed, &mut random);
        Failed::draw(&file, &mut random).map(|failed| (file, failed, random))
    })
}

#[test]
fn fixed_means_that_the_file_does_not_fail_that_way_and_that_the_whole_plan_passes() {
    let mut counts = [0; 2];
    for (file, failed, mut random) in drawn() {
        let new = Program { patience: random.rand_range(6..50), recovers_within: random.rand_range(6..80), ..OLD };
        let is_fixed = failed.retry(&file, new).conclusion == Conclusion::Fixed;
        let fails = new.failures(&file).contains(&"lost".to_owned()) || new.run(&failed.whole).reason.is_some();
        assert!(!(is_fixed && fails), "{new:?}\n{}\n{}", file.to_toml(), failed.ran.to_toml());
        counts[usize::from(is_fixed)] += 1;
    }
    assert!(counts.iter().all(|count| *count >= 30), "{counts:?}");
}

/// It fails in the bug's words under a fault that is never undone, or that comes before its sweep's `gap`.
#[test]
fn a_twin_that_passes_every_plan_of_its_file_is_fixed() {
    for (file, failed, _) in drawn() {
        let gap_ns = file.sweeps.first().map_or(0, |sweep| sweep.gap_ns()[0]);
        let twin = Program { patience: 2 * SWEEP_SECONDS, ready_ns: file.fork_at_ns.unwrap() + gap_ns, ..OLD };
        assert!(twin.failures(&file).is_empty());
        let retried = failed.retry(&file, twin);
        assert_eq!(retried.conclusion, Conclusion::Fixed, "{retried:?}\n{}\n{}", file.to_toml(), failed.ran.to_toml());
        assert_eq!(retried.file.passed as usize, branches(&file).len());
    }
}

#[test]
fn results_with_no_whole_plan_can_still_fail_but_show_no_fix() {
    for (file, failed, _) in drawn().filter(|(file, ..)| !file.sweeps.is_empty()).take(10) {
        let failed = Failed { plan: None, ..failed };
        assert_eq!(failed.retry(&file, OLD).conclusion, Conclusion::StillFails);
        let Retried { conclusion, after, .. } = failed.retry(&file, Program { patience: 2 * SWEEP_SECONDS, ..OLD });
        assert!(conclusion == Conclusion::NoVerdict && after.no_verdict_reason.unwrap().contains("plan.json"));
    }
}

#[test]
fn a_finding_of_a_search_keeps_the_plan_that_it_was_shrunk_from() {
    let mut farm =
        Farm::new(episode("actions = ['freeze']\nfaults = 1\nlasting = ['20s', '30s']"), Goal::First, 100, 1);
    let finding = farm.finish(|it| Program { patience: 1000, recovers_within: 5, ..OLD }.run(it)).findings.remove(0);
    let first_seconds = |faults: &[Fault]| {
        let thaw = faults.iter().find(|it| it.action.undoes(&faults[0].action, 0)).unwrap();
        (thaw.at_ns - faults[0].at_ns) / SECOND
    };
    let lengths = [&farm.kept[&finding.cluster].faults, &finding.plan.unwrap().faults].map(|it| first_seconds(it));
    assert!(matches!(lengths, [5, 20..=30]), "{lengths:?}");
}

#[test]
fn a_branch_of_the_file_that_is_lost_leaves_no_verdict() {
    let (file, failed, _) = drawn().find(|(file, ..)| file.branches.len() > 40).unwrap();
    let mut farm = Farm::new(file.clone(), Goal::Retry, 100_000, 1);
    farm.search = farm.search.retrying(&failed.ran, &file, &failed.settings());
    let status = farm.finish(|it| match () {
        () if it.name.ends_with(".b39") => Record { outcome: Some(Outcome::ClusterFailed), ..Record::default() },
        () if it.limit_ns == file.limit_ns => Program { patience: 2 * SWEEP_SECONDS, ..OLD }.run(it),
        () => OLD.run(it),
    });
    let Retried { conclusion, after, file, .. } = status.retry.unwrap();
    assert_eq!((conclusion, after.passed, file.no_verdict), (Conclusion::NoVerdict, 4, 1));
}
