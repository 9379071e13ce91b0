//! Every branch that begins is accounted for.

use super::*;
use lockstep_api::{NoVerdictKind, Outcomes};
use lockstep_episode::derive_seed;
use lockstep_record::{Assertion, AssertionKind, IdleFault};
use lockstep_search::Running;

const SOUND: Ladder = Ladder { depth: 7, ..PLAIN };

fn ended(outcome: Outcome, reason: &str) -> Record {
    Record { outcome: Some(outcome), reason: Some(reason.to_owned()), clock_ns: 200 * SECOND, ..Record::default() }
}

/// As an agent ends a run that has missed a random fault.
fn untried_if(has_missed: bool, mut record: Record) -> Record {
    if has_missed {
        record.end(Cause::Untried, "it missed a drawn fault");
    }
    record
}

fn kills(episode: &Episode) -> bool {
    episode.faults.iter().any(|fault| fault.action.name() == "kill")
}

#[test]
fn each_branch_is_counted_once_under_how_it_ended() {
    for seed in 0..10 {
        let mut expected = Outcomes::default();
        let mut farm = Farm::new(episode("faults = 1\nmute = ['known \\d+', 'never [seen]']"), Goal::All, 200, seed);
        let status = farm.finish(|episode| {
            let (count, record) = match derive_seed(seed, &episode.name) % 8 {
                0 => (&mut expected.muted, ended(Outcome::Fail, "the known 7 again")),
                1 => (&mut expected.incomplete, ended(Outcome::Incomplete, "a history is too hard to check")),
                2 => (&mut expected.untried, ended(Outcome::Incomplete, "the verdict came before the fault `x`")),
                3 => (&mut expected.lost, ended(Outcome::ClusterFailed, "its kernel died")),
                4 => (&mut expected.cut_off, ended(Outcome::Incomplete, "it reached its limit of 1s of real time")),
                _ => (&mut expected.passed, SOUND.run(episode)),
            };
            *count += 1;
            record
        });
        assert_eq!((status.outcomes, status.branches, status.shrink_runs), (expected, farm.runs, 0));
        assert_eq!(Vec::from_iter(status.muted.into_values()), [expected.muted, 0]);
        assert_eq!(status.no_verdict.iter().map(|kind| kind.count).sum::<u64>(), expected.without_verdict());
        assert!(
            status.findings.is_empty() && status.no_verdict.iter().all(|kind| farm.kept.contains_key(&kind.cluster))
        );
    }
}

#[test]
fn a_kind_of_branch_with_no_verdict_is_named_by_its_faults_and_is_no_coverage() {
    let status = Farm::new(episode(SWEEP), Goal::All, 300, 1).finish(|episode| {
        if kills(episode) { ended(Outcome::ClusterFailed, "its kernel died") } else { SOUND.run(episode) }
    });
    let [kind] = &status.no_verdict[..] else { panic!("{status:?}") };
    assert!(kind.kind == NoVerdictKind::Lost && kind.after == ["kill of node"], "{kind:?}");
    let faults = &status.coverage.faults;
    assert!(faults["kill"].values().eq(&[0; 3]) && faults["freeze"].values().all(|count| *count > 0), "{faults:?}");
    assert_eq!(status.coverage.signs.last().map(|last| last.signs), Some(status.signs));
}

/// Searches for 200 s with four run slots. Each branch takes as many seconds as it is given, unless it is cut off.
fn search_in_real_time(mut seconds_of: impl FnMut(u64, &Episode) -> u64) -> (SearchStatus, u64) {
    let mut farm = Farm::new(episode("faults = 1"), Goal::All, 200, 1);
    let (mut running, mut clusters) = (Vec::<(Running, Option<u32>, Episode, u64)>::new(), (0..).map(ClusterId));
    let mut cut_off = Vec::new();
    for now in 0.. {
        let (elapsed, search) = (Duration::from_secs(now), &mut farm.search);
        let overdue = search.watch(elapsed, &Vec::from_iter(running.iter().map(|(run, ..)| *run)));
        running.retain(|(run, branch, episode, end)| {
            let record = match overdue.iter().find(|(cluster, _)| *cluster == run.cluster) {
                _ if *end <= now => SOUND.run(episode),
                Some((cluster, why)) => {
                    cut_off.push(*cluster);
                    ended(Outcome::Incomplete, why)
                }
                None => return true,
            };
            if search.hear(elapsed, run.job, *branch, run.cluster, &record) {
                farm.kept.insert(run.cluster, episode.clone());
            }
            false
        });
        if search.is_done(elapsed) && !running.iter().any(|(run, ..)| search.awaits(elapsed, run.job)) {
            return (search.status(elapsed), now);
        }
        while running.len() < 4 && !farm.search.is_done(elapsed) {
            if let Some((job, branch, episode)) = farm.waiting.pop_front() {
                let run = Running { cluster: clusters.next().unwrap(), job, is_trunk: false, has_begun: true };
                let end = seconds_of(now, &episode).saturating_add(now);
                running.push((run, branch, episode, end));
            } else if let Some((number, job)) = farm.search.next(elapsed) {
                let is_again =
                    |cluster: &ClusterId| farm.kept.get(cluster).is_some_and(|it| it.faults == job.episode.faults);
                let was_cut_off = job.episode.branches.is_empty() && cut_off.iter().any(is_again);
                assert!(!was_cut_off || job.follow.is_some(), "another run with the same faults might not hang");
                farm.accept(number, job);
            } else {
                break;
            }
        }
    }
    unreachable!()
}

#[test]
fn branches_that_hang_are_cut_off_and_leave_room_for_others() {
    let mut hung = 0;
    let (status, seconds) = search_in_real_time(|_, episode| {
        hung += u64::from(kills(episode));
        if kills(episode) { u64::MAX } else { 1 }
    });
    assert_eq!((status.outcomes.cut_off, status.outcomes.running), (hung, 0));
    assert!(status.outcomes.passed > 40 && seconds <= 216, "{status:?} after {seconds} s");
    assert!(status.coverage.core_seconds.no_verdict > 4.0 * status.coverage.core_seconds.branches);
    assert_eq!(status.no_verdict[0].after, ["kill of node"]);
}

#[test]
fn a_branch_that_hangs_as_the_time_runs_out_is_waited_for() {
    let (status, _) = search_in_real_time(|now, _| if now == 199 { u64::MAX } else { 1 });
    assert_eq!(status.outcomes.cut_off, 4);
}

#[test]
fn branches_that_were_only_slow_are_run_again_once_that_shows() {
    let (status, _) = search_in_real_time(|_, episode| if kills(episode) { 25 } else { 1 });
    assert!(status.coverage.core_seconds.no_verdict > 0.0, "none was cut off");
    assert_eq!((status.outcomes.passed, status.outcomes.without_verdict()), (status.branches, 0));
    assert!(status.no_verdict.is_empty());
}

#[test]
fn the_branches_that_a_leader_had_under_way_are_run_again_though_the_time_to_look_is_over() {
    let mut farm = Farm::new(episode(SWEEP), Goal::All, 100, 1);
    while farm.runs < 100 {
        farm.step(|episode| SOUND.run(episode));
    }
    let faults = |episode: &Episode| format!("{:?}", (episode.seed, &episode.as_branch, &episode.faults));
    farm.waiting.pop_back();
    farm.waiting.iter().for_each(|(job, branch, _)| farm.search.begin(*job, *branch));
    let mut owed = Vec::from_iter(farm.waiting.iter().map(|(.., episode)| faults(episode)));
    farm.change_leader();
    assert!(!owed.is_empty() && farm.status().outcomes.running == owed.len() as u64);
    let status = farm.finish(|episode| {
        owed.retain(|own| *own != faults(episode));
        SOUND.run(episode)
    });
    assert_eq!((owed.len(), status.outcomes.without_verdict(), status.outcomes.dropped), (0, 0, 0));
}

#[test]
fn a_branch_or_a_boot_that_has_begun_is_owed_and_counts_until_it_is_heard_of() {
    let (over, long_over) = (Duration::from_secs(11), Duration::from_secs(999));
    for lost in [Some(3), None] {
        let search = &mut Farm::new(episode(SWEEP), Goal::All, 10, 1).search;
        let (job, _) = search.next(Duration::ZERO).unwrap();
        assert!(search.is_done(over) && !search.wants(over, job, Some(3)));
        search.begin(job, lost);
        search.watch(over, &[]);
        assert!(search.wants(over, job, Some(3)) && !search.wants(long_over, job, Some(3)));
        assert_eq!(search.status(long_over).outcomes.without_verdict(), 1);
        search.begin(job, Some(3));
        search.hear(over, job, Some(3), ClusterId(1), &SOUND.run(&episode("")));
        assert_eq!(search.status(long_over).outcomes.without_verdict(), 0);
    }
}

#[test]
fn a_run_that_was_lost_before_its_clock_moved_is_not_dropped() {
    let mut farm = Farm::new(episode(SWEEP), Goal::All, 200, 1);
    while farm.runs < 100 {
        farm.step(|episode| SOUND.run(episode));
    }
    let status = farm.finish(|_| Record::failed(Cause::LostHost, "its host died"));
    assert_eq!((status.outcomes.lost, status.outcomes.dropped), (farm.runs - 100, 0));
}

#[test]
fn a_branch_whose_state_cannot_be_reached_again_is_run_from_its_seed() {
    let mut farm = Farm::new(episode(SWEEP), Goal::All, 1000, 1);
    while farm.step(|episode| SOUND.run(episode)) && farm.runs < 50 {}
    let (elapsed, differed) = (Duration::ZERO, Record { differed: true, ..Record::failed(Cause::Differed, "it did") });
    let mut jobs = std::iter::from_fn(|| farm.search.next(elapsed));
    let (number, job) = jobs.find(|(_, job)| job.follow.is_some() && !job.episode.branches.is_empty()).unwrap();
    farm.search.hear(elapsed, number, Some(0), ClusterId(999), &differed);
    let (_, again) = farm.search.next(elapsed).unwrap();
    assert!(again.follow.is_none() && again.episode.faults == job.episode.only_branch(&job.episode.branches[0]).faults);
}

#[test]
fn a_branch_that_met_none_of_its_faults_has_not_passed() {
    let early = |episode: &Episode| Record { clock_ns: 1, cause: Some(Cause::Early), ..SOUND.run(episode) };
    let idle = |episode: &Episode| {
        let mut record = SOUND.run(episode);
        for Fault { at_ns, action, .. } in &episode.faults {
            let idle = IdleFault { at_ns: *at_ns, action: action.name().to_owned() };
            record.members[usize::from(action.member().unwrap_or(0))].idle_faults.push(idle);
        }
        record
    };
    for run in [&early as &dyn Fn(&Episode) -> Record, &idle] {
        let mut calm = 0;
        let status = Farm::new(episode(SWEEP), Goal::All, 50, 1).finish(|episode| {
            calm += u64::from(episode.faults.is_empty());
            untried_if(!episode.faults.is_empty(), run(episode))
        });
        assert_eq!((status.outcomes.passed, status.outcomes.untried), (calm, 50 - calm));
    }
}

#[test]
fn a_branch_is_muted_only_if_all_that_broke_in_it_is() {
    let broke = |first: &str, second: &str| {
        let mut record = Record::failed(Cause::Assertion, format_args!("driver broke the assertion {first:?}"));
        for message in [first, second].map(str::to_owned) {
            let (kind, first_reached_ns) = (AssertionKind::Always, Some(0));
            let assertion = Assertion {
                kind,
                message,
                location: None,
                first_reached_ns,
                first_true_ns: None,
                times_true: 0,
                times_false: 1,
                broken: true,
                muted_by: None,
            };
            assertion.add_to(&mut record.assertions);
        }
        let status = Farm::new(episode("mute = ['known']"), Goal::All, 20, 1).finish(|_| record.clone());
        Vec::from_iter(status.findings.into_iter().filter_map(|finding| finding.failure.assertion))
    };
    assert_eq!([broke("new", "known"), broke("known", "new")], [["new"]; 2]);
    assert!(broke("known one", "known other").is_empty());
}

#[test]
fn a_process_that_never_gets_a_signal_is_no_pass() {
    let sweep = "actions = ['signal', 'freeze']\nprocesses = ['node', 'nod']";
    let mut missed = 0;
    let status = Farm::new(episode(&format!("faults = 3\n{sweep}")), Goal::All, 100, 1).finish(|episode| {
        let mut record = SOUND.run(episode);
        for Fault { at_ns, action, .. } in &episode.faults {
            if let lockstep_episode::Action::Signal(to) = action
                && (to.process == "nod" || to.member > 0)
            {
                let idle = IdleFault { at_ns: *at_ns, action: action.name().to_owned() };
                record.members[usize::from(to.member)].idle_faults.push(idle);
            }
        }
        let has_missed = record.members.iter().any(|member| !member.idle_faults.is_empty());
        missed += u64::from(has_missed);
        untried_if(has_missed, record)
    });
    assert_eq!((status.outcomes.passed, status.outcomes.untried), (100 - missed, missed));
    assert!(status.drawn_faults.flaw(None).is_some_and(|flaw| flaw.starts_with("no random `signal nod` acted")));
    assert!(status.untested.is_some_and(|why| why.contains("in one of them, it missed a drawn fault")));
}

#[test]
fn a_zones_fault_counts_for_each_of_its_members() {
    let mut base = episode("faults = 1\nactions = ['freeze']");
    base.members.iter_mut().zip(["a", "b", "a"]).for_each(|(member, zone)| member.zone = Some(zone.into()));
    base.sweeps[0].by_zone = true;
    let status = Farm::new(base, Goal::All, 50, 1).finish(|episode| PLAIN.run(episode));
    let frozen = &status.coverage.faults["freeze"];
    assert!(frozen["node0"] > 0 && frozen["node2"] == frozen["node0"], "{frozen:?}");
}
