//! Searches of a simulated cluster, driven as a farm would drive them.

mod accounts;
mod bursts;
mod evidence;
mod files;
mod finishing;
mod ladder;
mod origins;
mod planted;
mod retries;
mod sequential;
mod spells;
mod twins;
mod written;

use ladder::{Ladder, Log, MILLISECOND, SECOND, episode};
use lockstep_api::{ClusterId, Goal, RetrySettings, SearchSettings, SearchStatus, WholePlan};
use lockstep_episode::{Action, Episode, Fault};
use lockstep_record::{Cause, Outcome, Record};
use lockstep_search::{Job, Search};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

const SWEEP: &str = "faults = 8\nlasting = ['1s', '10s']";
const PLAIN: Ladder = Ladder { depth: 4, log: Log::Words, distractions: 30 };

/// Runs a few branches at once. Each takes a second.
struct Farm {
    search: Search,
    waiting: VecDeque<(u32, Option<u32>, Episode)>,
    kept: BTreeMap<ClusterId, Episode>,
    runs: u64,
}

impl Farm {
    fn new(episode: Episode, goal: Goal, runs: u64, seed: u64) -> Self {
        let search = Search::new(episode, SearchSettings::new(goal, runs * SECOND), seed);
        Self { search, waiting: VecDeque::new(), kept: BTreeMap::new(), runs: 0 }
    }

    /// Says whether the search goes on.
    fn step(&mut self, mut run: impl FnMut(&Episode) -> Record) -> bool {
        let elapsed = Duration::from_secs(self.runs);
        while self.waiting.len() < 4
            && let Some((number, job)) = self.search.next(elapsed)
        {
            self.accept(number, job);
        }
        if self.search.is_done(elapsed) {
            self.waiting.retain(|(job, branch, _)| self.search.wants(elapsed, *job, *branch));
            if self.waiting.is_empty() {
                return false;
            }
        }
        let (job, branch, episode) = self.waiting.pop_front().expect("a search that is not done has a job");
        self.runs += 1;
        if self.search.hear(elapsed, job, branch, ClusterId(self.runs), &run(&episode)) {
            self.kept.insert(ClusterId(self.runs), episode);
        }
        for cluster in self.search.take_released() {
            self.kept.remove(&cluster).unwrap();
        }
        true
    }

    fn accept(&mut self, number: u32, Job { episode, follow }: Job) {
        episode.validate().unwrap();
        if let Some(follow) = follow {
            let past = |episode: &Episode| {
                let faults = episode.faults.iter().filter(|fault| fault.at_ns < follow.until_ns).cloned();
                let forks = episode.as_branch.iter().filter(|fork| fork.at_ns < follow.until_ns).cloned();
                (episode.seed, Vec::from_iter(faults), Vec::from_iter(forks))
            };
            assert_eq!(past(&episode), past(&self.kept[&follow.cluster]), "it cannot follow that recording");
        }
        let branches =
            (0..).zip(&episode.branches).map(|(nth, branch)| (number, Some(nth), episode.only_branch(branch)));
        self.waiting.extend(branches);
        if episode.branches.is_empty() {
            self.waiting.push_back((number, None, episode));
        }
    }

    fn change_leader(&mut self) {
        self.search = serde_json::from_slice(&serde_json::to_vec(&self.search).unwrap()).unwrap();
        self.search.restart();
        self.waiting.clear();
    }

    fn finish(&mut self, mut run: impl FnMut(&Episode) -> Record) -> SearchStatus {
        while self.step(&mut run) {}
        self.status()
    }

    fn status(&self) -> SearchStatus {
        self.search.status(Duration::from_secs(self.runs))
    }
}

#[test]
fn a_deep_bug_is_found_and_shrunk_to_its_depth() {
    for log in [Log::Words, Log::Numbers, Log::Once] {
        let (ladder, mut farm) = (Ladder { log, ..PLAIN }, Farm::new(episode(SWEEP), Goal::First, 10_000, 1));
        let [finding] = &farm.finish(|episode| ladder.run(episode)).findings[..] else { panic!("{log:?}") };
        assert_eq!((finding.faults, finding.shrunk), (4, true));
        assert!(finding.failure.message.starts_with("lost write"));
        let faults = &farm.kept[&finding.cluster].faults;
        assert!(faults.chunks(2).all(|pair| pair[1].at_ns - pair[0].at_ns <= 2 * MILLISECOND), "{faults:?}");
    }
}

#[test]
fn failures_that_differ_only_in_numbers_are_one() {
    let ladder = Ladder { depth: 1, ..PLAIN };
    let status = Farm::new(episode(SWEEP), Goal::All, 500, 1).finish(|episode| {
        let mut record = ladder.run(episode);
        if (record.clock_ns / (5 * SECOND)).is_multiple_of(2) {
            record.members[3].exit_code = Some(2);
        }
        record
    });
    assert_eq!(status.findings.len(), 2);
    assert!(status.findings.iter().all(|finding| finding.count > 1 && finding.faults == 1));
}

#[test]
fn every_branch_keeps_the_sweeps_rules() {
    let sweep = "faults = 5\noverlap = 2\ngap = ['2s', '9s']\nlasting = ['3s', '8s']\nmembers = ['node0', 'node2']";
    let base = Episode { fork_at_ns: Some(20 * SECOND), ..episode(sweep) };
    let status = Farm::new(base, Goal::All, 1500, 1).finish(|episode| {
        let mut in_force = Vec::<&Fault>::new();
        for fault in &episode.faults {
            assert!((22 * SECOND..=105 * SECOND).contains(&fault.at_ns));
            assert!(fault.action.members().iter().all(|member| [0, 2].contains(member)));
            if let Some(start) = in_force.extract_if(.., |start| fault.action.undoes(&start.action, 0)).next() {
                assert!((3 * SECOND..=8 * SECOND).contains(&(fault.at_ns - start.at_ns)));
            } else {
                assert!(in_force.len() < 2 && !in_force.iter().any(|start| start.action.clashes_with(&fault.action)));
                in_force.push(fault);
            }
        }
        assert!(in_force.is_empty() && episode.faults.len() <= 10);
        Ladder { depth: 6, ..PLAIN }.run(episode)
    });
    assert!(status.states > 1);
}

#[test]
fn a_search_goes_on_from_its_stored_state() {
    let mut farm = Farm::new(episode(SWEEP), Goal::First, 20_000, 1);
    while farm.step(|episode| PLAIN.run(episode)) {
        if farm.runs.is_multiple_of(101) {
            farm.change_leader();
        }
    }
    assert!(matches!(&farm.status().findings[..], [finding] if finding.faults == 4 && finding.shrunk));
}

#[test]
fn endless_novelty_takes_bounded_room() {
    let (mut farm, mut shapes) = (Farm::new(episode(SWEEP), Goal::All, 600, 1), 0..);
    let status = farm.finish(|episode| {
        let mut record = Ladder { depth: 6, ..PLAIN }.run(episode);
        let lines = record.members.iter_mut().flat_map(|member| &mut member.signs.as_mut().unwrap().lines);
        lines.zip(&mut shapes).for_each(|(line, shape)| line.shape = shape);
        record
    });
    assert!(shapes.start > 40_000 && status.signs <= 20_000 && farm.kept.len() <= 202, "{status:?} {shapes:?}");
}

/// It fails if node0 is frozen for 2 s or more, and node1 is killed at any time.
fn needs_two_faults(episode: &Episode) -> Record {
    let time_of = |wanted: Action| episode.faults.iter().find(|fault| fault.action == wanted).map(|fault| fault.at_ns);
    let frozen_ns =
        time_of(Action::Freeze { member: 0 }).zip(time_of(Action::Thaw { member: 0 })).map(|(from, to)| to - from);
    let fails = frozen_ns >= Some(2 * SECOND) && time_of(Action::Kill { member: 1, lose_unsynced: None }).is_some();
    Record {
        outcome: Some(if fails { Outcome::Fail } else { Outcome::Pass }),
        clock_ns: 900 * SECOND,
        ..Record::default()
    }
}

fn many_faults() -> Episode {
    let mut episode = episode("");
    let mut lines = ["partition = [['node0'], ['node2']]", "heal = true"].repeat(50);
    lines.splice(20..20, ["freeze = 'node0'", "thaw = 'node0'"]);
    lines.splice(70..70, ["kill = 'node1'", "restart = 'node1'"]);
    let fault = |(nth, line): (u64, _)| Fault::new(nth * 10 * SECOND, episode.parse_fault(line).unwrap().remove(0));
    episode.faults = (0..).zip(lines).map(fault).collect();
    episode
}

#[test]
fn shrinking_leaves_the_fewest_and_shortest_faults() {
    let mut farm = Farm::new(many_faults(), Goal::Shrink, 1000, 1);
    let status = farm.finish(needs_two_faults);
    let [freeze, thaw, kill, restart] = &farm.kept[&status.findings[0].cluster].faults[..] else { panic!() };
    assert!((2 * SECOND..2300 * MILLISECOND).contains(&(thaw.at_ns - freeze.at_ns)));
    assert_eq!(restart.at_ns - kill.at_ns, MILLISECOND);
    assert!(status.shrink_runs < 100, "{status:?}");
}

#[test]
fn shrinking_a_timeout_leaves_no_fault_without_the_heal_that_ended_it() {
    let mut episode = episode("");
    let lines = ["partition = [['node0'], ['node1']]", "partition = [['node0'], ['node2']]", "heal = true"];
    let [first, second, heal] = lines.map(|line| episode.parse_fault(line).unwrap().remove(0));
    episode.faults =
        (1..).zip([&first, &second, &heal]).map(|(nth, it)| Fault::new(nth * SECOND, it.clone())).collect();
    let mut farm = Farm::new(episode, Goal::Shrink, 1000, 1);
    // The bug needs the second partition.
    let status = farm.finish(|episode| {
        let actions = Vec::from_iter(episode.faults.iter().map(|fault| &fault.action));
        let hangs = actions.contains(&&second) || actions.last().is_some_and(|last| **last != heal);
        let outcome = Some(if hangs { Outcome::Timeout } else { Outcome::Pass });
        Record { outcome, clock_ns: 900 * SECOND, ..Record::default() }
    });
    let left = farm.kept[&status.findings[0].cluster].faults.iter().map(|fault| &fault.action);
    assert_eq!(Vec::from_iter(left), [&second, &heal]);
}

#[test]
fn a_try_that_the_farm_lost_is_made_again() {
    let lost = Record { outcome: Some(Outcome::ClusterFailed), ..Record::default() };
    let mut seen = BTreeMap::new();
    let status = Farm::new(many_faults(), Goal::Shrink, 5000, 1).finish(|episode| {
        let times = seen.entry(format!("{:?}", episode.faults)).and_modify(|times| *times += 1).or_insert(1);
        if *times <= 3 { lost.clone() } else { needs_two_faults(episode) }
    });
    assert_eq!(status.findings[0].faults, 2);
}

#[test]
fn another_failure_is_no_smaller_form_of_the_first() {
    let status = Farm::new(many_faults(), Goal::Shrink, 1000, 1).finish(|episode| match needs_two_faults(episode) {
        record if record.outcome == Some(Outcome::Fail) => record,
        record => Record { outcome: Some(Outcome::Fail), reason: Some("something else".to_owned()), ..record },
    });
    assert_eq!(status.findings[0].faults, 2);
}

#[test]
fn an_episode_that_the_farm_cannot_run_ends_the_search() {
    let lost =
        Record { outcome: Some(Outcome::ClusterFailed), reason: Some("no program".to_owned()), ..Record::default() };
    let status = Farm::new(episode(SWEEP), Goal::All, 1000, 1).finish(|_| lost.clone());
    assert_eq!((status.lost_runs, status.last_loss), (16, lost.reason));
}

#[test]
fn shrinking_never_gives_up_a_run_that_replays() {
    let status = Farm::new(many_faults(), Goal::Shrink, 5000, 1).finish(|episode| {
        let is_partitioned = episode.faults.iter().any(|fault| fault.action == Action::Heal);
        Record { not_replayable: (!is_partitioned).then(|| "it spun".to_owned()), ..needs_two_faults(episode) }
    });
    assert_eq!(status.findings[0].faults, 3);
}

#[test]
fn a_shrink_accepts_only_the_failure_that_it_was_given() {
    let failed = many_faults();
    for (reason, findings) in [("lost a write", 1), ("bad settings", 0)] {
        let mut farm = Farm::new(failed.clone(), Goal::Shrink, 1000, 1);
        let settings = RetrySettings {
            plan: None,
            failure: None,
            record: Record::failed(Cause::Exited, "lost a write"),
            runs: None,
        };
        farm.search = farm.search.retrying(&failed, &failed, &settings);
        assert_eq!(farm.finish(|_| Record::failed(Cause::Exited, reason)).findings.len(), findings);
    }
}

#[test]
fn a_failure_that_only_a_try_shows_is_a_finding() {
    let status = Farm::new(episode("faults = 1\nactions = ['freeze']"), Goal::All, 100, 1).finish(|episode| {
        let ends = |reason| Record { clock_ns: 900 * SECOND, ..Record::failed(Cause::Exited, reason) };
        match &episode.faults[..] {
            [freeze, thaw] if thaw.at_ns - freeze.at_ns < SECOND => ends("it woke too soon"),
            [_, _] => ends("it slept"),
            _ => needs_two_faults(episode),
        }
    });
    let found = Vec::from_iter(status.findings.iter().map(|finding| (&*finding.failure.reason, finding.count > 0)));
    assert_eq!(found, [("it slept", true), ("it woke too soon", false)]);
}

#[test]
fn the_state_of_a_shrink_grows_only_in_proportion_to_its_faults() {
    let step =
        |nth| Fault::new(nth * SECOND, Action::Clock(lockstep_episode::Clock { ahead_ns: 1, ..Default::default() }));
    let episode = Episode { faults: (1..=200).map(step).collect(), ..episode("") };
    let (mut farm, mut most_bytes) = (Farm::new(episode, Goal::Shrink, 500, 1), 0);
    while farm.step(|episode| {
        let outcome = Some(if episode.faults.len() == 200 { Outcome::Fail } else { Outcome::Pass });
        Record { outcome, clock_ns: 900 * SECOND, ..Record::default() }
    }) {
        most_bytes = most_bytes.max(serde_json::to_vec(&farm.search).unwrap().len());
    }
    assert!(most_bytes < 200 * 1000, "{most_bytes}");
}

#[test]
fn no_try_has_a_fault_before_the_fork() {
    // The second fault matters only in that it follows a line, which the boot prints too.
    let base =
        Episode { fork_at_ns: Some(60 * SECOND), ..episode("faults = 2\nactions = ['freeze']\nmembers = ['node0']") };
    let status = Farm::new(base, Goal::First, 100, 1).finish(|episode| {
        assert!(episode.faults.iter().all(|fault| fault.at_ns >= 60 * SECOND), "{:?}", episode.faults);
        let mut record = Ladder { depth: 7, ..PLAIN }.run(episode);
        let cue_ns = episode.faults.get(2).map_or(SECOND, |second| second.at_ns - 1);
        let line = lockstep_record::signs::Sign { at_ns: cue_ns, quiet_ns: 0, shape: 1, numbers: Vec::new() };
        record.members[0].signs.as_mut().unwrap().lines = vec![line];
        Record { outcome: Some(if episode.faults.len() == 4 { Outcome::Fail } else { Outcome::Pass }), ..record }
    });
    assert!(status.findings[0].shrunk);
}

#[test]
fn a_shrink_goes_on_without_a_recording_that_hosts_refuse() {
    let mut farm = Farm::new(many_faults(), Goal::Shrink, 1000, 1);
    farm.step(needs_two_faults);
    let (number, job) = farm.search.next(Duration::ZERO).unwrap();
    assert!(job.follow.is_some());
    farm.search.hear(
        Duration::ZERO,
        number,
        None,
        ClusterId(9),
        &Record::failed(Cause::Unfit, "another version made it"),
    );
    assert!(farm.search.next(Duration::ZERO).unwrap().1.follow.is_none());
}

#[test]
fn a_finding_whose_results_are_lost_is_run_again_long_after_the_time_is_up() {
    let (ladder, passing) = (Ladder { depth: 1, ..PLAIN }, Ladder { depth: 99, ..PLAIN });
    for (is_retry, passes) in [(false, 3), (true, 3), (false, u64::MAX)] {
        let mut farm = Farm::new(episode(SWEEP), Goal::First, 500, 1);
        let mut before = farm.finish(|episode| ladder.run(episode));
        if is_retry {
            let failed = farm.kept[&before.findings[0].cluster].clone();
            let settings = RetrySettings {
                plan: Some(WholePlan::of(&failed)),
                failure: None,
                record: ladder.run(&failed),
                runs: Some(2),
            };
            farm = Farm::new(episode(SWEEP), Goal::Retry, 500, 1);
            farm.search = farm.search.retrying(&failed, &episode(SWEEP), &settings);
            before = farm.finish(|episode| ladder.run(episode));
        }
        let (lost, mut runs) = (before.findings[0].cluster, 0);
        let faults = farm.kept[&lost].faults.clone();
        farm.change_leader();
        farm.runs = 5000;
        farm.search.recover(Duration::from_secs(farm.runs), &[lost]);
        let mut after = farm.finish(|episode| {
            assert_eq!(episode.faults, faults);
            runs += 1;
            if runs > passes { ladder } else { passing }.run(episode)
        });
        let cluster = std::mem::replace(&mut after.findings[0].cluster, lost);
        assert_eq!((runs, cluster == lost), if passes == 3 { (4, false) } else { (20, true) });
        assert!(farm.kept.contains_key(&cluster));
        assert_eq!(SearchStatus { seconds: before.seconds, ..after }, before);
    }
}

#[test]
fn the_ids_of_its_clusters_do_not_steer_a_search() {
    let faults = |id_of: fn(u64) -> u64| {
        let (mut farm, mut faults) = (Farm::new(episode(SWEEP), Goal::All, 1, 1), Vec::new());
        while faults.len() < 100 {
            let (number, job) = farm.search.next(Duration::ZERO).unwrap();
            farm.accept(number, Job { follow: None, ..job });
            for (job, branch, episode) in farm.waiting.drain(..) {
                farm.search.hear(
                    Duration::ZERO,
                    job,
                    branch,
                    ClusterId(id_of(faults.len() as u64)),
                    &PLAIN.run(&episode),
                );
                faults.push(episode.faults);
            }
        }
        faults
    };
    assert!(faults(|nth| nth) == faults(|nth| !nth));
}
