//! Explores every order in which members can use their windows, in one lane and side by side, under the terms that the
//! protocol gives their hosts.
//!
//! The protocol's own model has one member a host, and adds clients, errands and crashes.

mod world;

use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model, Property, UniformChooser};
use world::{Act, BASE_NS, LATE_PACKET, MEMBERS, Scenario, World};

const PROMISES: &str = "every promise is kept";
const LOANS: &str = "a member warps";
const SIDE_BY_SIDE: &str = "members run side by side";

fn is_stuck(world: &World) -> bool {
    let mut acts = Vec::new();
    world.acts(&mut acts);
    acts.is_empty() && world.has_work()
}

impl Model for Scenario {
    type State = World;
    type Action = Act;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(*self)]
    }

    fn actions(&self, world: &World, acts: &mut Vec<Act>) {
        world.acts(acts);
    }

    fn next_state(&self, before: &World, act: Act) -> Option<World> {
        let mut world = before.clone();
        world.apply(act);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES, |_, world: &World| world.broken.is_none() && !is_stuck(world)),
            Property::sometimes(LOANS, |_, world: &World| world.has_used_loan),
            Property::sometimes(SIDE_BY_SIDE, |_, world: &World| world.ran_side_by_side),
        ]
    }
}

fn builder(scenario: Scenario) -> CheckerBuilder<Scenario> {
    scenario.checker().threads(2).finish_when(HasDiscoveries::AnyFailures)
}

fn judge(checker: impl Checker<Scenario>) -> Result<(), String> {
    let checker = checker.join();
    println!("{} states: {:?}", checker.unique_state_count(), checker.model());
    if let Some(path) = checker.discovery(PROMISES) {
        return Err(format!("{}, after {:?}", path.last_state().broken.unwrap_or("stuck"), path.into_actions()));
    }
    assert!(checker.discovery(LOANS).is_some() || checker.model().waits == 0);
    assert_eq!(checker.discovery(SIDE_BY_SIDE).is_some(), checker.model().lanes != [0; MEMBERS]);
    Ok(())
}

fn explore(scenario: Scenario) -> Result<(), String> {
    judge(builder(scenario).spawn_bfs())
}

fn race(lanes: [usize; MEMBERS]) -> Scenario {
    Scenario {
        timers_ns: [4, 5, 12],
        lanes,
        latency_ns: BASE_NS,
        lookahead_ns: BASE_NS,
        packets: 2,
        waits: 1,
        ..Scenario::default()
    }
}

#[test]
fn the_post_in_one_lane() {
    explore(race([0; 3])).unwrap();
}

#[test]
fn a_lane_for_each_member() {
    for (packets, waits) in [(2, 0), (1, 1)] {
        explore(Scenario { timers_ns: [4, 5, 6], packets, waits, ..race([0, 1, 2]) }).unwrap();
    }
}

#[test]
fn a_shared_lane_and_a_tick_at_any_moment() {
    explore(Scenario { packets: 1, ticks: 1, ..race([0, 1, 0]) }).unwrap();
}

#[test]
fn a_stop_among_the_members() {
    for stop_ns in [6, 11] {
        explore(Scenario { stop_ns: Some(stop_ns), packets: 1, ..race([0, 1, 0]) }).unwrap();
    }
}

#[test]
fn the_post_and_loans_beside_another_host() {
    for homes in [[0, 0, 1], [1, 0, 1]] {
        for (packets, waits) in [(2, 0), (1, 1), (0, 3)] {
            explore(Scenario { homes, packets, waits, timers_ns: [4, 5, 20], ..race([0; 3]) }).unwrap();
        }
    }
}

#[test]
fn a_loan_beside_a_flight_on_another_host() {
    explore(Scenario { homes: [0, 1, 1], timers_ns: [4, 6, 30], packets: 1, waits: 2, ..race([0; 3]) }).unwrap();
}

#[test]
fn lanes_beside_another_host() {
    explore(Scenario { homes: [0, 0, 1], packets: 1, timers_ns: [4, 5, 20], ..race([0, 1, 0]) }).unwrap();
}

#[test]
fn slow_links_with_little_and_much_lookahead() {
    for (homes, lanes) in [([0; 3], [0, 1, 0]), ([0, 0, 1], [0; 3])] {
        for lookahead_ns in [BASE_NS, 12] {
            explore(Scenario { homes, timers_ns: [4, 5, 14], latency_ns: 12, lookahead_ns, packets: 1, ..race(lanes) })
                .unwrap();
        }
    }
}

/// Links so slow that a warp fits before each packet's flight, and between two flights.
fn slow_post(lanes: [usize; MEMBERS]) -> Scenario {
    Scenario { timers_ns: [4, 5, 14], latency_ns: 12, posted_ns: 12, lookahead_ns: 12, ..race(lanes) }
}

/// The first two members are close to each other, and far from the third.
fn zones(lanes: [usize; MEMBERS]) -> Scenario {
    Scenario { zones: [1, 1, 0], lookahead_ns: BASE_NS, far_lookahead_ns: 12, timers_ns: [4, 5, 8], ..slow_post(lanes) }
}

#[test]
fn the_post_on_slow_links() {
    explore(Scenario { waits: 0, ..slow_post([0; 3]) }).unwrap();
    explore(Scenario { packets: 1, ..slow_post([0, 1, 2]) }).unwrap();
    explore(Scenario { packets: 1, homes: [0, 0, 1], ..slow_post([0; 3]) }).unwrap();
}

#[test]
fn a_stop_takes_back_the_packets_that_kernels_have_early() {
    for (stop_ns, stop_cuts) in [(13, true), (14, false), (15, true)] {
        explore(Scenario { stop_ns: Some(stop_ns), stop_cuts, packets: 1, ..slow_post([0, 1, 0]) }).unwrap();
    }
}

#[test]
fn zones_with_lookaheads_of_their_own() {
    explore(Scenario { waits: 0, ..zones([0; 3]) }).unwrap();
    explore(Scenario { packets: 1, ..zones([0, 1, 2]) }).unwrap();
}

#[test]
fn long_random_runs_on_slow_links() {
    for (homes, lanes) in [([0; 3], [0; 3]), ([0; 3], [0, 1, 2]), ([0, 1, 0], [0, 0, 1])] {
        for (short, stop_cuts) in [(slow_post(lanes), true), (zones(lanes), false)] {
            let scenario = Scenario { homes, stop_ns: Some(45), stop_cuts, packets: 30, waits: 30, ticks: 2, ..short };
            judge(builder(scenario).target_state_count(100_000).spawn_simulation(1, UniformChooser)).unwrap();
        }
    }
}

#[test]
fn with_too_much_lookahead_between_zones_a_letter_is_late() {
    let failure = explore(Scenario { latency_ns: 4, waits: 0, timers_ns: [4, 5, 9], ..zones([0, 1, 2]) }).unwrap_err();
    assert!(failure.starts_with(LATE_PACKET), "{failure}");
}

#[test]
fn long_random_runs() {
    for (homes, lanes) in
        [([0; 3], [0; 3]), ([0; 3], [0, 1, 0]), ([0; 3], [0, 1, 2]), ([0, 0, 1], [0, 1, 0]), ([0, 1, 2], [0; 3])]
    {
        let scenario = Scenario { homes, stop_ns: Some(25), packets: 30, waits: 30, ticks: 1, ..race(lanes) };
        judge(builder(scenario).target_state_count(300_000).spawn_simulation(1, UniformChooser)).unwrap();
    }
}

#[test]
fn with_too_much_lookahead_a_letter_is_late() {
    for lanes in [[0; 3], [0, 1, 2]] {
        let failure = explore(Scenario { lookahead_ns: BASE_NS + 1, ..race(lanes) }).unwrap_err();
        assert!(failure.starts_with(LATE_PACKET), "{failure}");
    }
}
