//! Explores every order of events in small clusters, and random orders in larger ones.

mod world;

use lockstep_device::NEVER;
use proptest::prelude::*;
use stateright::{Checker, HasDiscoveries, Model, Property};
use world::{Act, BASE_NS, Budget, LATE_PACKET, Scenario, World};

const PROMISES: &str = "every promise is kept";
const PROGRESS: &str = "only a crash keeps the cluster from its end";
const PACKETS: &str = "no packet is late";
const WARPS: &str = "it warps";
const ROUNDS: &str = "it has rounds";
const ERRANDS: &str = "it has errands";
const OVERTAKES: &str = "a call overtakes an errand";

fn is_stuck(world: &World) -> bool {
    let mut acts = Vec::new();
    world.acts(&mut acts);
    acts.is_empty() && !world.finished() && !world.crashed && world.broken.is_none()
}

impl Model for Scenario {
    type State = World;
    type Action = Act;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, acts: &mut Vec<Act>) {
        world.acts(acts);
    }

    fn next_state(&self, world: &World, act: Act) -> Option<World> {
        let mut world = world.clone();
        world.apply(act);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES, |_, world: &World| world.broken.is_none()),
            Property::always(PROGRESS, |_, world| !is_stuck(world)),
            Property::always(PACKETS, |_, world: &World| world.broken != Some(LATE_PACKET)),
            Property::sometimes(WARPS, |_, world: &World| !world.warps.is_empty()),
            Property::sometimes(ROUNDS, |_, world: &World| world.has_had_round()),
            Property::sometimes(ERRANDS, |_, world: &World| world.has_had_errand),
            Property::sometimes(OVERTAKES, |_, world: &World| world.has_overtaken_errand()),
        ]
    }
}

/// Explores until one of these properties fails, or to the end. Returns the failure and the acts that lead to it.
fn explore(scenario: Scenario, properties: &[&'static str]) -> Result<(), String> {
    let until = HasDiscoveries::AnyOf(properties.iter().copied().collect());
    let checker = scenario.clone().checker().threads(2).finish_when(until).spawn_bfs().join();
    println!("{} states: {scenario:?}", checker.unique_state_count());
    if let Some(path) = properties.iter().find_map(|property| checker.discovery(property)) {
        return Err(format!("{}, after {:?}", path.last_state().broken.unwrap_or("stuck"), path.into_actions()));
    }
    assert_eq!(checker.discovery(WARPS).is_some(), scenario.warps);
    assert_eq!(checker.discovery(ROUNDS).is_some(), scenario.warps && scenario.rounds);
    assert_eq!(checker.discovery(ERRANDS).is_some(), scenario.budget.acks > 0);
    Ok(())
}

fn scenario(timers_ns: &[u64], end_ns: u64, budget: Budget) -> Scenario {
    let timers_ns = timers_ns.to_vec();
    Scenario { warps: true, rounds: true, timers_ns, end_ns, latency_ns: BASE_NS, lookahead_ns: BASE_NS, budget }
}

fn check(scenario: Scenario) {
    explore(scenario, &[PROMISES, PROGRESS]).unwrap();
}

fn packet_race() -> Scenario {
    scenario(&[2, 0, 3], 14, Budget { packets: 4, timers: 1, ..Budget::default() })
}

#[test]
fn delayed_packets_among_three_hosts() {
    for rounds in [false, true] {
        check(Scenario { rounds, ..packet_race() });
    }
}

#[test]
fn with_too_much_lookahead_a_packet_is_late() {
    let failure = explore(Scenario { lookahead_ns: BASE_NS + 1, ..packet_race() }, &[PACKETS]).unwrap_err();
    assert!(failure.starts_with(LATE_PACKET), "{failure}");
}

#[test]
fn slow_links_with_little_and_much_lookahead() {
    for lookahead_ns in [BASE_NS, 7] {
        let budget = Budget { packets: 3, timers: 1, charges: 1, ..Budget::default() };
        check(Scenario { rounds: false, latency_ns: 7, lookahead_ns, ..scenario(&[1, 4, 9], 24, budget) });
    }
}

#[test]
fn slow_links_in_rounds() {
    for lookahead_ns in [BASE_NS, 7] {
        let budget = Budget { packets: 2, charges: 1, ..Budget::default() };
        check(Scenario { latency_ns: 7, lookahead_ns, ..scenario(&[1, 2, 9], 20, budget) });
    }
}

#[test]
fn timers_loans_and_charges() {
    check(scenario(&[3, 9], 26, Budget { packets: 3, timers: 3, charges: 2, ..Budget::default() }));
}

#[test]
fn the_token_travels_among_three_hosts() {
    let budget = Budget { packets: 2, timers: 3, charges: 1, ..Budget::default() };
    check(Scenario { rounds: false, ..scenario(&[12, 3, 7], 22, budget) });
    check(scenario(&[12, 3, 7], 22, Budget { timers: 2, charges: 0, ..budget }));
}

#[test]
fn a_crash_at_every_step() {
    check(scenario(&[NEVER, 3, 7], 14, Budget { packets: 2, timers: 1, crashes: 1, ..Budget::default() }));
}

#[test]
fn holds_flushes_and_outside_input() {
    check(scenario(&[3, 7], 13, Budget { packets: 1, holds: 1, flushes: 1, inputs: 1, ..Budget::default() }));
}

#[test]
fn stops_asked_for_at_any_moment() {
    check(scenario(&[NEVER, 3, 4], 12, Budget { packets: 2, stops: 1, guest_stops: 1, ..Budget::default() }));
}

#[test]
fn callers_stops_keep_their_order() {
    for rounds in [false, true] {
        let budget = Budget { stops: 2, pauses: rounds, ..Budget::default() };
        check(Scenario { rounds, latency_ns: 7, lookahead_ns: 7, ..scenario(&[3, 4], 20, budget) });
    }
}

#[test]
fn quiet_acknowledgements_among_three_hosts() {
    check(scenario(&[0, 1, 7], 16, Budget { packets: 1, acks: 2, timers: 1, ..Budget::default() }));
}

#[test]
fn an_errand_beside_holds_input_and_stops() {
    for budget in [
        Budget { holds: 1, ..Budget::default() },
        Budget { inputs: 1, ..Budget::default() },
        Budget { stops: 1, crashes: 1, ..Budget::default() },
        Budget { stops: 1, pauses: true, ..Budget::default() },
    ] {
        check(scenario(&[0, 1], 14, Budget { acks: 1, timers: 1, ..budget }));
    }
}

#[test]
fn the_token_leaves_during_an_errand() {
    for budget in [Budget { packets: 1, ..Budget::default() }, Budget { shares: 1, ..Budget::default() }] {
        let scenario = scenario(&[0, 1, 9], 13, Budget { acks: 1, timers: 1, ..budget });
        check(scenario.clone());
        assert!(
            scenario
                .checker()
                .finish_when(HasDiscoveries::AnyOf([OVERTAKES].into()))
                .spawn_bfs()
                .join()
                .discovery(OVERTAKES)
                .is_some()
        );
    }
}

#[test]
fn the_stock_clock() {
    let budget = Budget { packets: 2, charges: 1, stops: 1, ..Budget::default() };
    check(Scenario { warps: false, ..scenario(&[4, 3, 5], 10, budget) });
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, ..ProptestConfig::default() })]

    #[test]
    fn long_random_runs_keep_every_promise(
        timers_ns in prop::collection::vec(0..20u64, 1..7),
        warps in prop::bool::weighted(0.8),
        rounds in prop::bool::weighted(0.7),
        (latency_ns, lookahead_ns) in prop::sample::select(&[(BASE_NS, BASE_NS), (7, BASE_NS), (7, 5)][..]),
        mut random: u64,
    ) {
        let budget =
            Budget { packets: 60, acks: 40, timers: 40, charges: 20, flushes: 4, guest_stops: 4, holds: 4, inputs: 4, stops: 4, pauses: random.is_multiple_of(2), shares: 4, crashes: 0 };
        let mut world = World::new(&Scenario { warps, rounds, latency_ns, lookahead_ns, ..scenario(&timers_ns, 120, budget) });
        let mut acts = Vec::new();
        for _ in 0..100_000 {
            acts.clear();
            world.acts(&mut acts);
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            // Outside clients are always able to act, and would otherwise all do so at the start.
            if !(random >> 20).is_multiple_of(64) && acts.iter().any(|act| !matches!(act, Act::Hold(_) | Act::Input(_) | Act::AskStop(_))) {
                acts.retain(|act| !matches!(act, Act::Hold(_) | Act::Input(_) | Act::AskStop(_)));
            }
            let Some(pick) = ((random >> 33) as usize).checked_rem(acts.len()) else { break };
            world.apply(acts[pick]);
        }
        prop_assert_eq!(world.broken, None);
        prop_assert!(world.finished() && acts.is_empty(), "{world:#?}");
    }
}
