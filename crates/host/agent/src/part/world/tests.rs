use super::{control::FORK_STOPS_FROM, *};
use lockstep_episode::{Action, Episode, Member};
use lockstep_record::Outcome;

const KILL: Action = Action::Kill { member: 0, lose_unsynced: None };
const RESTART: Action = Action::Restart { member: 0, lose_unsynced: None };

fn episode(faults: &[(u64, Action)]) -> Episode {
    let faults = faults.iter().cloned().map(|(at_ns, action)| Fault::new(at_ns, action)).collect();
    let judge = Member { verdict: true, ..Member::new("judge", ["true"]) };
    Episode { faults, limit_ns: 100, ..Episode::new("test", vec![judge]) }
}

/// Returns the requests that took effect.
fn stop(world: &mut World, now_ns: u64, reason: StopReason) -> Vec<StopReason> {
    while world.due_fault(now_ns).is_some() {}
    world.control.submit(Asked { part: 0, ticket: 0, reason });
    std::iter::from_fn(|| world.next_request(now_ns)).map(|asked| asked.reason).collect()
}

fn world_of(episode: &Episode, until_ns: Option<u64>) -> World {
    let placement = vec![0; episode.members.len()];
    World::new(Plan::new(episode.clone(), Vec::new(), 0, &placement, 0, false), until_ns)
}

fn outcome(world: &World, now_ns: u64) -> Option<Outcome> {
    world.ending(now_ns).map(|ending| ending.outcome)
}

#[test]
fn an_exit_that_a_restart_overtook_does_not_count() {
    let episode = episode(&[(10, RESTART)]);
    let mut world = world_of(&episode, None);
    stop(&mut world, 10, StopReason::Exited { member: 0, power_cycles: 0, code: 1 });
    assert_eq!(outcome(&world, 10), None);
    assert_eq!(outcome(&world, 100), Some(Outcome::Timeout));
    stop(&mut world, 20, StopReason::Exited { member: 0, power_cycles: 1, code: 0 });
    assert_eq!(outcome(&world, 20), Some(Outcome::Pass));
}

#[test]
fn a_member_killed_in_the_prefix_fails_only_the_branches_that_do_not_restart_it() {
    let mut episode = episode(&[(10, KILL)]);
    let restart = vec![Fault::new(30, RESTART)];
    episode.branches = [restart, Vec::new()].map(|faults| Branch { name: "b".to_owned(), faults, trunk: 0 }).into();
    let mut world = world_of(&episode, Some(20));
    stop(&mut world, 20, StopReason::Tick);
    assert!(world.control.paused && outcome(&world, 20).is_none());
    let outcomes = episode.branches.iter().map(|branch| outcome(&world.fork(Some(branch), "copy", 20), 20));
    assert!(outcomes.eq([None, Some(Outcome::Fail)]));
}

#[test]
fn a_paused_cluster_runs_until_its_last_visitor_leaves_unless_a_caller_overrules_them() {
    let visit = |channel| StopReason::Visit { channel };
    let leave = |channel| StopReason::Leave { channel };
    let mut world = world_of(&episode(&[]), None);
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
    let mut world = world_of(&episode(&[]), None);
    let copies = [StopReason::ForkStop, StopReason::ForkStop, StopReason::Pause].map(|reason| {
        stop(&mut world, 5, reason);
        format!("{:?}", world.fork(None, "copy", 5).control)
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
        StopReason::Fault { actions: vec![KILL], of_guest: false },
        StopReason::ForkStop,
        StopReason::Pause,
        first,
    ] {
        stop(&mut world, 5, reason);
    }
    assert!(!world.control.paused && outcome(&world, 5).is_none());
    assert_eq!(
        stop(&mut world.fork(None, "copy", 5), 5, StopReason::Commit { resume: false }),
        [StopReason::Commit { resume: false }]
    );
    assert_eq!(
        stop(&mut world, 5, second.clone()),
        [second, StopReason::Fault { actions: vec![KILL], of_guest: false }, StopReason::Pause]
    );
}
