use super::{control::FORK_STOPS_FROM, *};
use lockstep_episode::{Action, Episode, Follow, ForkPoint, Member, Partition, Source};
use lockstep_record::{Cause, FaultSource, Outcome, Record};

const KILL: Action = Action::Kill { member: 0, lose_unsynced: None };
const RESTART: Action = Action::Restart { member: 0, lose_unsynced: None };

const CRASH: Action = Action::Crash { member: 0 };
const RELAUNCH: Action = Action::Relaunch { member: 0 };

/// Member 0 gives the verdict, member 1 is a server, and member 2 may crash.
fn episode(faults: &[(u64, Action)]) -> Episode {
    let faults = faults.iter().cloned().map(|(at_ns, action)| Fault::new(at_ns, action)).collect();
    let judge = Member { verdict: true, ..Member::new("judge", ["true"]) };
    let frail = Member { may_crash: true, ..Member::new("frail", ["true"]) };
    Episode { faults, limit_ns: 100, ..Episode::new("test", vec![judge, Member::new("server", ["true"]), frail]) }
}

fn apply(world: &mut World, action: &Action, source: FaultSource, now_ns: u64) {
    if let Some(PowerLoss { slot, reboots: true }) = world.apply(&Fault::new(now_ns, action.clone()), source) {
        world.power_on(slot, now_ns);
    }
}

/// Does as a shard does at a stop, and returns the requests that took effect.
fn stop(world: &mut World, now_ns: u64, reason: StopReason) -> Vec<StopReason> {
    while let Some(lockstep_episode::Fault { action, .. }) = world.due_fault(now_ns) {
        apply(world, &action, FaultSource::Episode, now_ns);
    }
    world.control.submit(Asked { part: 0, ticket: 0, reason });
    let mut done = Vec::new();
    while let Some(Asked { reason, .. }) = world.next_request(now_ns) {
        if let StopReason::Fault(line, source) = &reason {
            line.actions.iter().for_each(|action| apply(world, action, *source, now_ns));
        }
        done.push(reason);
    }
    done
}

/// A member's command ends, and the cluster hears of it at once.
fn exit(world: &mut World, now_ns: u64, slot: usize, code: i32) -> Option<Outcome> {
    stop(world, now_ns, StopReason::Tick);
    let news = world.exited(slot, code, now_ns, false);
    stop(world, now_ns, news.unwrap_or(StopReason::Tick));
    outcome(world, now_ns)
}

fn world_of(episode: &Episode, until_ns: Option<u64>) -> World {
    let placement = vec![0; episode.members.len()];
    World::new(Plan::new(episode.clone(), Vec::new(), 0, &placement, 0, false), until_ns)
}

pub(super) fn world_with_faults(faults: &[(u64, Action)]) -> World {
    world_of(&episode(faults), None)
}

fn outcome(world: &World, now_ns: u64) -> Option<Outcome> {
    world.ending(now_ns).map(|ending| ending.outcome)
}

#[test]
fn a_restart_that_overtakes_an_exit_undoes_only_a_success_that_was_not_the_last() {
    for (again, optional) in [(RESTART, false), (RESTART, true), (RELAUNCH, true)] {
        let mut episode = episode(&[(10, again)]);
        episode.faults[0].optional = optional;
        let overtaken = |episode: &Episode, code| {
            let mut world = world_of(episode, None);
            let news = world.exited(0, code, 9, false).unwrap();
            stop(&mut world, 10, StopReason::Tick);
            stop(&mut world, 11, news);
            world
        };
        assert_eq!(outcome(&overtaken(&episode, 1), 11), Some(Outcome::Fail));
        let mut world = overtaken(&episode, 0);
        world.exited(0, 1, 11, false);
        let expected = if optional { Outcome::Pass } else { Outcome::Incomplete };
        assert_eq!(world.settle(world.ending(11).unwrap()).outcome, expected);

        episode.members[1].verdict = true;
        let mut world = overtaken(&episode, 0);
        assert_eq!([exit(&mut world, 15, 1, 0), outcome(&world, 100)], [None, Some(Outcome::Timeout)]);
        assert_eq!(exit(&mut world, 20, 0, 0), Some(Outcome::Pass));
    }
}

#[test]
fn a_member_that_fails_by_itself_fails_the_episode_unless_it_may_crash() {
    let mut world = world_with_faults(&[]);
    assert_eq!([exit(&mut world.clone(), 5, 1, 0), exit(&mut world, 5, 2, 139)], [None, None]);
    assert_eq!(world.members[2].record.notices[0].text, "its command exited with 139");
    assert_eq!(exit(&mut world.clone(), 6, 0, 0), Some(Outcome::Pass));
    exit(&mut world, 6, 1, 2);
    let reason = Some("server exited with 2".to_owned());
    assert_eq!(
        world.ending(6),
        Some(Ending { outcome: Outcome::Fail, cause: Some(Cause::Exited), reason, culprit: Some(1) })
    );
}

#[test]
fn a_cluster_with_no_verdict_member_runs_on_after_a_failure_and_ends_with_it() {
    let mut world =
        world_of(&Episode { limit_ns: 100, ..Episode::new("test", vec![Member::new("m", ["true"])]) }, None);
    assert_eq!([exit(&mut world, 5, 0, 1), outcome(&world, 100)], [None, Some(Outcome::Fail)]);
}

#[test]
fn a_failure_that_the_end_overtook_counts_unless_it_came_after_the_verdict() {
    for (failed_ns, expected) in [(9, Outcome::Fail), (11, Outcome::Pass)] {
        let mut world = world_with_faults(&[]);
        let news = world.exited(0, 0, 10, false).unwrap();
        world.exited(1, 1, failed_ns, false);
        stop(&mut world, 12, news);
        assert_eq!(world.settle(world.ending(12).unwrap()).outcome, expected);
    }
}

#[test]
fn a_pass_needs_every_planned_fault_but_not_an_undoing() {
    let mut episode = episode(&[(10, Action::Freeze { member: 1 }), (20, Action::Thaw { member: 1 })]);
    episode.faults[1].optional = true;
    let ends = [(5, 0), (5, 1), (15, 0)].map(|(at_ns, code)| exit(&mut world_of(&episode, None), at_ns, 0, code));
    assert_eq!(ends, [Outcome::Incomplete, Outcome::Fail, Outcome::Pass].map(Some));
}

#[test]
fn a_pass_needs_the_fork_whether_or_not_it_makes_a_copy() {
    let branch = Branch { name: "b".to_owned(), faults: Vec::new(), trunk: 0 };
    let trunk = Episode { fork_at_ns: Some(10), branches: vec![branch.clone()], ..episode(&[]) };
    let alone = trunk.only_branch(&branch);
    assert!(matches!(alone.as_branch[..], [ForkPoint { at_ns: 10, .. }]));
    let early = [&trunk, &alone].map(|episode| exit(&mut world_of(episode, None), 5, 0, 0));
    assert_eq!(early, [Some(Outcome::Incomplete); 2]);
    let late = [world_of(&trunk, None).fork(Some(&branch), "copy", 10), world_of(&alone, None)];
    assert_eq!(late.map(|mut world| exit(&mut world, 15, 0, 0)), [Some(Outcome::Pass); 2]);
}

#[test]
fn a_cut_off_is_incomplete_and_hides_no_failure() {
    for (code, expected) in [(0, Outcome::Incomplete), (1, Outcome::Fail)] {
        let mut world = world_with_faults(&[]);
        world.exited(1, code, 4, false);
        stop(&mut world, 5, StopReason::CutOff(Cause::Cancelled, "it was cancelled".to_owned()));
        assert_eq!(world.settle(world.ending(5).unwrap()).outcome, expected);
    }
}

#[test]
fn a_crash_is_no_failure_of_the_member_and_only_a_machine_that_is_on_can_relaunch() {
    let mut world = world_with_faults(&[(10, Action::Crash { member: 1 }), (10, CRASH), (20, RELAUNCH)]);
    assert_eq!([exit(&mut world, 10, 1, 137), exit(&mut world, 30, 0, 0)], [None, Some(Outcome::Pass)]);

    let mut world = world_with_faults(&[(10, KILL), (20, RELAUNCH)]);
    stop(&mut world, 20, StopReason::Tick);
    assert_eq!((world.members[0].power, outcome(&world, 20)), (Power::Off, Some(Outcome::Fail)));
    assert!(world.members[0].record.notices[0].text.contains("did nothing"));
}

#[test]
fn the_first_part_records_every_fault_and_who_asked_for_it() {
    let episode = episode(&[(10, Action::Freeze { member: 1 })]);
    let recorded = [0, 1].map(|part| {
        let mut world = World::new(Plan::new(episode.clone(), Vec::new(), part, &[0, 1, 0], 0, false), None);
        stop(&mut world, 10, StopReason::Fault(vec![Action::Heal].into(), FaultSource::Guest));
        world.events.into_iter().map(|event| (event.text, event.source.unwrap())).collect::<Vec<_>>()
    });
    let expected = [("freeze = \"server\"", FaultSource::Episode), ("heal = true", FaultSource::Guest)];
    assert_eq!(recorded, [expected.map(|(text, source)| (text.to_owned(), source)).to_vec(), Vec::new()]);
}

#[test]
fn a_member_killed_in_the_prefix_fails_only_the_branches_that_do_not_restart_it() {
    let mut episode = episode(&[(10, KILL)]);
    let restart = vec![Fault::new(30, RESTART)];
    episode.branches = [restart, Vec::new()].map(|faults| Branch { name: "b".to_owned(), faults, trunk: 0 }).into();
    let mut world = world_of(&episode, Some(20));
    stop(&mut world, 20, StopReason::Tick);
    assert!(world.control.paused && outcome(&world, 20).is_none());
    let outcomes = episode.branches.iter().map(|branch| outcome(&world.clone().fork(Some(branch), "copy", 20), 20));
    assert!(outcomes.eq([None, Some(Outcome::Fail)]));
}

#[test]
fn a_paused_cluster_runs_until_its_last_visitor_leaves_unless_a_caller_overrules_them() {
    let visit = |channel| StopReason::Visit { channel };
    let leave = |channel| StopReason::Leave { channel };
    let mut world = world_with_faults(&[]);
    let steps = [
        vec![(visit(1), false), (leave(1), false), (StopReason::Pause, true)],
        vec![(visit(2), false), (visit(3), false), (leave(2), false), (leave(3), true)],
        vec![(visit(4), false), (StopReason::Pause, true), (visit(5), false), (leave(5), true), (leave(4), true)],
        vec![(visit(6), false), (StopReason::Resume { until_ns: None }, false), (leave(6), false)],
    ];
    for (reason, paused) in steps.concat() {
        stop(&mut world, 5, reason.clone());
        assert_eq!(world.control.paused, paused, "after {reason:?}");
    }
}

#[test]
fn parts_that_fork_before_and_after_another_fork_stop_make_the_same_copy() {
    let mut world = world_with_faults(&[]);
    let copies = [StopReason::ForkStop, StopReason::ForkStop, StopReason::Pause].map(|reason| {
        stop(&mut world, 5, reason);
        format!("{:?}", world.clone().fork(None, "copy", 5).control)
    });
    assert!(copies.iter().all(|copy| *copy == copies[0]), "{copies:#?}");
}

#[test]
fn nothing_changes_while_any_fork_is_under_way() {
    let episode = episode(&[]);
    let mut world = world_of(&episode, None);
    let [first, second] = [1, 2].map(|nth| StopReason::EndForkStop { id: FORK_STOPS_FROM + nth });
    for reason in [
        StopReason::ForkStop,
        StopReason::Fault(vec![KILL].into(), FaultSource::Caller),
        StopReason::ForkStop,
        StopReason::Pause,
        first,
    ] {
        stop(&mut world, 5, reason);
    }
    assert!(!world.control.paused && outcome(&world, 5).is_none());
    assert_eq!(
        stop(&mut world.clone().fork(None, "copy", 5), 5, StopReason::Commit { resume: false }),
        [StopReason::Commit { resume: false }]
    );
    assert_eq!(
        stop(&mut world, 5, second.clone()),
        [second, StopReason::Fault(vec![KILL].into(), FaultSource::Caller), StopReason::Pause]
    );
}

/// How a cluster ends whose members are on these shards, if some exit and the stop comes before that is heard of. An exit is
/// a member, a code and a time.
fn overtaken(
    episode: &Episode,
    placement: [u16; 3],
    exits: &[(u16, i32, u64)],
    stop_ns: u64,
) -> (Outcome, Option<u16>) {
    let part = |part| {
        let mut world = World::new(Plan::new(episode.clone(), Vec::new(), part, &placement, 0, false), None);
        for &(member, code, at_ns) in exits {
            stop(&mut world, at_ns, StopReason::Tick);
            world.slot_of(member).into_iter().for_each(|slot| _ = world.exited(slot, code, at_ns, false));
        }
        stop(&mut world, stop_ns, StopReason::Tick);
        let pending = world.pending(&world.ending(stop_ns).unwrap());
        let Ending { outcome, cause, culprit, .. } = world.settle(world.ending(stop_ns).unwrap());
        let culprit = culprit.map(|index| world.plan.names[usize::from(index)].clone());
        let members = world.members.into_iter().map(|member| member.record).collect();
        Record { outcome: Some(outcome), cause, culprit, members, pending, ..Record::default() }
    };
    let Record { outcome, culprit, members, .. } = Record::merge((0..=*placement.iter().max().unwrap()).map(part));
    (outcome.unwrap(), members.iter().find(|member| Some(&member.name) == culprit.as_ref()).map(|member| member.index))
}

#[test]
fn an_exit_just_before_the_limit_or_a_kill_counts_on_any_placement() {
    let (mut two_judges, mut optional_kill) = (episode(&[]), episode(&[(50, KILL)]));
    (two_judges.members[1].verdict, optional_kill.faults[0].optional) = (true, true);
    for placement in [[0, 0, 0], [0, 1, 2], [2, 1, 0]] {
        let ends = |episode: &Episode, exits: &[u16], stop_ns: u64| {
            overtaken(
                episode,
                placement,
                &Vec::from_iter(exits.iter().map(|member| (*member, 0, stop_ns - 1))),
                stop_ns,
            )
        };
        assert_eq!(ends(&two_judges, &[0, 1], 100), (Outcome::Pass, None));
        assert_eq!(ends(&two_judges, &[0], 100), (Outcome::Timeout, Some(1)));
        assert_eq!(ends(&two_judges, &[], 100), (Outcome::Timeout, Some(0)));
        assert_eq!(ends(&optional_kill, &[0], 50), (Outcome::Pass, None));
        assert_eq!(ends(&optional_kill, &[], 50), (Outcome::Fail, Some(0)));
        assert_eq!(ends(&episode(&[(50, KILL)]), &[0], 50), (Outcome::Incomplete, None));
    }
}

#[test]
fn what_comes_between_the_last_exit_and_the_limit_counts_on_no_placement() {
    let mut two_judges = episode(&[(97, Action::Heal)]);
    two_judges.members[1].verdict = true;
    for placement in [[0, 0, 0], [0, 1, 2], [2, 1, 0]] {
        let ends = |episode: &Episode, exits: &[_]| overtaken(episode, placement, exits, 100);
        assert_eq!(ends(&episode(&[]), &[(0, 0, 98), (1, 3, 99)]), (Outcome::Pass, None));
        assert_eq!(ends(&episode(&[]), &[(1, 3, 98), (0, 0, 99)]), (Outcome::Fail, Some(1)));
        assert_eq!(ends(&two_judges, &[(0, 0, 96), (1, 0, 98)]), (Outcome::Pass, None));
        assert_eq!(ends(&two_judges, &[(0, 0, 95), (1, 0, 96)]), (Outcome::Incomplete, None));
        two_judges.faults.push(Fault { optional: true, ..Fault::new(99, RESTART) });
        assert_eq!(ends(&two_judges, &[(0, 0, 96), (1, 0, 98)]), (Outcome::Pass, None));
        assert_eq!(ends(&two_judges, &[(0, 0, 96), (1, 0, 99)]), (Outcome::Timeout, Some(0)));
        two_judges.faults.pop();
    }
}

#[test]
fn a_half_written_check_spoils_a_pass_only_if_its_writer_had_gone_or_stalled_by_then() {
    const DONE_NS: u64 = 5_000_000_000;
    let (before_ns, after_ns) = (DONE_NS - 1, DONE_NS + 1);
    for (written_ns, gone_ns, cause) in [
        (after_ns, after_ns, None),
        (before_ns, after_ns, None),
        (before_ns, before_ns, Some(Cause::Unchecked)),
        (DONE_NS / 2, after_ns, Some(Cause::Unchecked)),
    ] {
        let mut world = world_of(&Episode { limit_ns: 2 * DONE_NS, ..episode(&[]) }, None);
        world.hear_assertions(1, Writer { process: 1, thread: 2 }, written_ns, b"{\"antithesis_assert\": {");
        world.hear_writer_end(1, 1, gone_ns);
        exit(&mut world, DONE_NS, 0, 0);
        assert_eq!(world.settle(world.ending(after_ns).unwrap()).cause, cause, "{written_ns} {gone_ns}");
    }
}

#[test]
fn a_fault_that_came_after_the_last_exit_has_not_happened() {
    let mut world = world_with_faults(&[(10, Action::Freeze { member: 1 })]);
    let news = world.exited(0, 0, 9, false).unwrap();
    stop(&mut world, 11, news);
    assert_eq!(world.ending(11).unwrap().cause, Some(Cause::Early));
}

#[test]
fn a_check_that_was_never_read_is_worse_than_an_early_verdict() {
    let mut world = world_with_faults(&[(50, Action::Heal)]);
    world.hear_assertions(1, Writer { process: 1, thread: 1 }, 4, b"{\"antithesis_assert\": {");
    world.hear_writer_end(1, 1, 4);
    exit(&mut world, 5, 0, 0);
    assert_eq!(world.settle(world.ending(5).unwrap()).cause, Some(Cause::Unchecked));
}

#[test]
fn a_trunk_with_an_earlier_branchs_name_waits_for_its_own_branches_restarts() {
    let branch = |name: &str, faults| Branch { name: name.to_owned(), faults, trunk: 0 };
    let earlier = Episode { fork_at_ns: Some(5), ..episode(&[(10, KILL)]) }.only_branch(&branch("old", Vec::new()));
    let mut world =
        world_of(&Episode { branches: vec![branch("new", vec![Fault::new(30, RESTART)])], ..earlier }, None);
    stop(&mut world, 10, StopReason::Tick);
    assert_eq!((world.branch.as_deref(), outcome(&world, 10)), (Some("old"), None));
}

#[test]
fn a_run_that_has_become_one_branch_cannot_follow_anothers_recording() {
    let following = |name: &str| {
        let branch = Branch { name: name.to_owned(), faults: Vec::new(), trunk: 0 };
        let follow = Some(Follow { recording: Source::Local("recording".into()), until_ns: None });
        Episode { follow, ..Episode { fork_at_ns: Some(5), ..episode(&[]) }.only_branch(&branch) }
    };
    let mut world = world_of(&following("a"), None);
    assert_eq!(world.why_no_continuation(&following("b"), 4), None);
    stop(&mut world, 5, StopReason::Tick);
    assert_eq!(["a", "b"].map(|name| world.why_no_continuation(&following(name), 5).is_some()), [false, true]);
}

#[test]
fn every_fault_that_does_nothing_is_recorded_as_such() {
    let (freeze, thaw) = (Action::Freeze { member: 0 }, Action::Thaw { member: 0 });
    let partition = Action::Partition(Partition { sides: vec![vec![0], vec![1]], ..Partition::default() });
    let actions = [Action::Heal, partition, Action::Heal, thaw.clone(), freeze.clone(), freeze, thaw, KILL, KILL];
    let mut world = world_with_faults(&[]);
    world.serve_timers(0);
    (0..).zip(&actions).for_each(|(at_ns, action)| apply(&mut world, action, FaultSource::Episode, at_ns));
    let record = &world.members[0].record;
    let idle = Vec::from_iter(record.idle_faults.iter().map(|fault| (fault.at_ns, &*fault.action)));
    assert_eq!((idle, record.notices.len()), (vec![(0, "heal"), (3, "thaw"), (5, "freeze"), (8, "kill")], 4));
}

#[test]
fn a_world_that_was_saved_goes_on_as_its_source_does() {
    let lossy =
        serde_json::json!({ "link": { "from": 0, "to": 1, "latency_ns": 1000, "jitter_ns": 900_000, "loss": 0.3 } });
    let mut world = world_with_faults(&[(10, serde_json::from_value(lossy).unwrap()), (10, CRASH), (30, RELAUNCH)]);
    stop(&mut world, 10, StopReason::Tick);
    let saved = |world: &World| ciborium::Value::serialized(world).unwrap();
    let mut restored: World = saved(&world).deserialized().unwrap();
    for world in [&mut world, &mut restored] {
        stop(world, 30, StopReason::Tick);
    }
    assert_eq!((saved(&restored), &restored.events), (saved(&world), &world.events));
    assert!(world.events.len() >= 3, "{:?}", world.events);
}
