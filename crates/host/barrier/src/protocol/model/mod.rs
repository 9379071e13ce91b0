//! Explores every order of events in small clusters, and random orders in larger ones.

mod world;

use crate::Mode;
use lockstep_device::NEVER;
use proptest::{prelude::*, test_runner::RngSeed};
use stateright::{Checker, HasDiscoveries, Model, Property};
use world::{Act, Budget, PASSED_A_PACKET, Scenario, World};

const PROMISES: &str = "every promise is kept";
const PROGRESS: &str = "only a crash keeps the cluster from its end";
const PACKETS: &str = "no warp passes a packet";
const WARPS: &str = "it warps";

fn is_stuck(world: &World) -> bool {
    let mut acts = Vec::new();
    world.acts(&mut acts);
    acts.is_empty() && !world.finished() && !world.crashed() && world.broken.is_none()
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
            Property::always(PACKETS, |_, world: &World| world.broken != Some(PASSED_A_PACKET)),
            Property::sometimes(WARPS, |_, world: &World| !world.warps.is_empty()),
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
    assert_eq!(checker.discovery(WARPS).is_some(), scenario.mode != Mode::Off);
    Ok(())
}

fn scenario(deadlines_ns: &[u64], end_ns: u64, budget: Budget) -> Scenario {
    let deadlines_ns = deadlines_ns.to_vec();
    Scenario { mode: Mode::Jump, deadlines_ns, end_ns, budget, counts_packets: true }
}

fn check(scenario: Scenario) {
    explore(scenario, &[PROMISES, PROGRESS]).unwrap();
}

fn packet_race() -> Scenario {
    scenario(&[NEVER, 0, 6], 9, Budget { packets: 4, timers: 1, ..Budget::default() })
}

#[test]
fn delayed_packets_among_three_hosts() {
    check(packet_race());
}

#[test]
fn without_the_counts_a_warp_passes_a_packet() {
    let failure = explore(Scenario { counts_packets: false, ..packet_race() }, &[PACKETS]).unwrap_err();
    assert!(failure.starts_with(PASSED_A_PACKET), "{failure}");
}

#[test]
fn timers_loans_and_slow_hosts() {
    check(scenario(&[3, 9], 16, Budget { packets: 2, timers: 3, bursts: 1, delays: 1, ..Budget::default() }));
}

#[test]
fn the_token_travels_among_three_hosts() {
    check(scenario(&[9, 3, 6], 11, Budget { packets: 1, timers: 2, bursts: 1, ..Budget::default() }));
}

#[test]
fn a_crash_at_every_step() {
    check(scenario(&[NEVER, 3, 7], 10, Budget { packets: 2, crashes: 1, ..Budget::default() }));
}

#[test]
fn holds_and_flushes() {
    check(scenario(&[3, 6], 8, Budget { packets: 2, holds: 1, flushes: 1, ..Budget::default() }));
}

#[test]
fn stops_asked_for_at_any_moment() {
    check(scenario(&[NEVER, 3, 6], 9, Budget { packets: 1, stops: 1, ..Budget::default() }));
}

#[test]
fn slack_and_off() {
    for mode in [Mode::Slack { late_ns: 2 }, Mode::Off] {
        check(Scenario { mode, ..scenario(&[4, 3, 5], 8, Budget { packets: 2, delays: 1, ..Budget::default() }) });
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn long_random_runs_keep_every_promise(
        deadlines_ns in prop::collection::vec(0..20u64, 1..7),
        mode in prop::sample::select(&[Mode::Jump, Mode::Jump, Mode::Slack { late_ns: 2 }, Mode::Off][..]),
        mut random: u64,
    ) {
        let budget = Budget { packets: 60, timers: 40, bursts: 20, holds: 4, flushes: 4, stops: 4, crashes: 0, delays: 30 };
        let mut world = World::new(&Scenario { mode, ..scenario(&deadlines_ns, 80, budget) });
        let mut acts = Vec::new();
        for _ in 0..100_000 {
            acts.clear();
            world.acts(&mut acts);
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            // Outside callers are always able to act, and would otherwise all do so at the start.
            if !(random >> 20).is_multiple_of(64) && acts.iter().any(|act| !matches!(act, Act::Hold(_) | Act::AskStop(_))) {
                acts.retain(|act| !matches!(act, Act::Hold(_) | Act::AskStop(_)));
            }
            let Some(pick) = ((random >> 33) as usize).checked_rem(acts.len()) else { break };
            world.apply(acts[pick]);
        }
        prop_assert_eq!(world.broken, None);
        prop_assert!(world.finished() && acts.is_empty(), "{world:#?}");
    }
}
