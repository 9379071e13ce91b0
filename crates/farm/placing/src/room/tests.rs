use super::{host::SPARE_CORES, *};
use crate::{Refusal, Resource};

mod exhaustive;

const GIB: u64 = 1 << 30;
const BUSY: Demand =
    Demand { cores: 1.0, claimed_cores: 1, memory_bytes: GIB, processes: 10, members: 1, branch_bytes: 0 };
const ANY: Size =
    Size { seen_bytes: u64::MAX, wanted_bytes: 0, outgrown_bytes: 0, feared_bytes: 0, starved_bytes: 0, shuffle: 0 };

pub fn offer(machine: u64, cores: usize) -> Offer {
    Offer {
        machine,
        cores,
        memory_bytes: 100 * GIB,
        available_bytes: 100 * GIB,
        descriptors: 20_000,
        available_processes: 30_000,
        group_processes: 8192,
        most_parts: usize::MAX,
        open: true,
        expected: true,
        ephemeral: false,
    }
}

fn empty(offers: Vec<Offer>) -> Room {
    Room::new(offers.into_iter().map(|offer| (offer, Usage::default())))
}

fn wanting(gib: u64) -> Size {
    Size { wanted_bytes: gib * GIB, ..ANY }
}

fn fill(room: &mut Room, demand: Demand, spread: usize) -> Vec<Vec<usize>> {
    std::iter::from_fn(|| room.take(demand, (ANY, spread), None).ok()).collect()
}

#[test]
fn agents_on_one_machine_share_its_cores_evenly() {
    let placed = fill(&mut empty(vec![offer(7, 8); 4]), BUSY, 1).concat();
    assert_eq!(placed, [0, 1, 2, 3, 0, 1, 2, 3]);
}

#[test]
fn each_part_of_a_busy_spread_cluster_gets_a_core_and_those_of_paced_ones_share() {
    let fitting = |offers, cores| fill(&mut empty(offers), Demand { cores, ..BUSY }, 4).len();
    assert_eq!(fitting(vec![offer(7, 8); 4], 1.0), 2);
    assert_eq!([1.7, 1.0, 0.125].map(|cores| fitting((0..4).map(|nth| offer(nth, 5)).collect(), cores)), [5, 5, 42]);
}

#[test]
fn idle_clusters_are_limited_by_memory_or_descriptors() {
    let idle = Demand { cores: 0.001, ..BUSY };
    assert_eq!(fill(&mut empty(vec![offer(0, 1)]), idle, 1).len(), 90);
    assert_eq!(fill(&mut empty(vec![Offer { descriptors: 140, ..offer(0, 1) }]), idle, 1).len(), 10);
}

#[test]
fn processes_and_past_shortages_limit_a_host_too() {
    let fitting = |offer| fill(&mut empty(vec![offer]), BUSY, 1).len();
    assert_eq!(fitting(Offer { available_processes: 35, ..offer(0, 8) }), 3);
    assert_eq!([0, 2].map(|most_parts| fitting(Offer { most_parts, ..offer(0, 8) })), [0, 2]);
    assert!(!empty(vec![Offer { most_parts: 0, ..offer(0, 8) }]).take_on(&[0], BUSY, Urgency::Always));
}

#[test]
fn ephemeral_hosts_come_last_and_fill_one_by_one() {
    let offers = (0..4).map(|nth| Offer { ephemeral: nth < 2, ..offer(nth, 2) });
    assert_eq!(fill(&mut empty(offers.collect()), BUSY, 1).concat(), [2, 3, 2, 3, 0, 0, 1, 1]);
}

#[test]
fn closed_hosts_get_nothing() {
    let mut room = empty(vec![Offer { open: false, ..offer(0, 8) }, offer(1, 1)]);
    assert_eq!(room.take(BUSY, (ANY, 2), None), Err(Refusal::TooFewHosts(2)));
    assert_eq!(room.take(BUSY, (ANY, 1), None), Ok(vec![1]));
    assert_eq!(room.take(BUSY, (ANY, 1), None), Err(Refusal::Full));
}

#[test]
fn trunks_leave_room_for_one_branch() {
    let mut room = empty(vec![offer(0, 99)]);
    assert_eq!(fill(&mut room, Demand { memory_bytes: 20 * GIB, branch_bytes: 25 * GIB, ..BUSY }, 1).len(), 3);
    assert_eq!(fill(&mut room, BUSY, 1).len(), 5);
    let branch = Demand { memory_bytes: 25 * GIB, ..BUSY };
    assert_eq!([(); 2].map(|()| room.take_on(&[0], branch, Urgency::IfStuck)), [true, false]);
}

#[test]
fn a_machine_that_is_full_of_paused_trunks_forks_one_branch_at_a_time() {
    let mut room = empty(vec![Offer { available_bytes: GIB, ..offer(0, 8) }]);
    room.charge(&[0], Demand::default());
    room.keep(BUSY, (ANY, 1), None);
    assert_eq!([(); 2].map(|()| room.take_on(&[0], BUSY, Urgency::IfStuck)), [true, false]);
}

#[test]
fn a_cluster_that_has_outgrown_a_host_waits_for_a_larger_one() {
    let mut room = empty(vec![Offer { memory_bytes: 20 * GIB, ..offer(0, 8) }, offer(1, 1)]);
    let size = Size { outgrown_bytes: 20 * GIB, ..ANY };
    assert_eq!([(); 2].map(|()| room.take(BUSY, (size, 1), None)), [Ok(vec![1]), Err(Refusal::Full)]);
}

#[test]
fn a_cluster_is_spread_only_if_it_does_not_fit() {
    let room = empty((0..4).map(|machine| offer(machine, 8)).collect());
    assert_eq!([80, 100, 900].map(|gib| room.hosts_needed(wanting(gib), 8)), [1, 2, 4]);
    assert_eq!(empty(vec![offer(0, 8); 4]).hosts_needed(wanting(900), 8), 1);
}

#[test]
fn a_host_that_is_away_is_waited_for_only_by_a_cluster_that_has_outgrown_the_rest() {
    let mut room = empty(vec![offer(0, 8), Offer { open: false, ..offer(1, 8) }]);
    let outgrown = Size { outgrown_bytes: 100 * GIB, ..wanting(150) };
    assert_eq!([wanting(150), outgrown].map(|size| room.hosts_needed(size, 2)), [1, 2]);
    assert!(room.has_larger(outgrown, 2));
    assert_eq!(room.take(BUSY, (outgrown, 2), None), Err(Refusal::TooFewHosts(2)));
}

#[test]
fn an_empty_host_that_is_too_small_is_the_last_choice() {
    let small = Offer { memory_bytes: 10 * GIB, available_bytes: 10 * GIB, ..offer(0, 8) };
    let (large, capped) = (Demand { memory_bytes: 30 * GIB, ..BUSY }, Size { feared_bytes: 30 * GIB, ..ANY });
    let taken = |demand, size| {
        let mut room = empty(vec![small, offer(1, 1)]);
        [(); 2].map(|()| room.take(demand, (size, 1), None))
    };
    assert_eq!(taken(large, ANY), [Ok(vec![1]), Err(Refusal::Full)]);
    assert_eq!(taken(BUSY, capped), [Ok(vec![1]), Ok(vec![0])]);
    assert_eq!(empty(vec![small]).take(large, (ANY, 1), None), Ok(vec![0]));
}

#[test]
fn room_comes_only_from_the_queues_own_clusters() {
    let beside = |callers_gib: u64| {
        let mut room = empty(vec![Offer { available_bytes: 20 * GIB, ..offer(0, 8) }]);
        (0..2).for_each(|_| room.charge(&[0], Demand::default()));
        room.change_for_round(0, |_, usage| usage.note_lasting(Demand::default()));
        room.change_for_round(0, |_, usage| usage.note_passing((80 - callers_gib) * GIB, 0));
        room.take(Demand { memory_bytes: 50 * GIB, ..BUSY }, (ANY, 1), None)
    };
    assert_eq!([10, 70].map(beside), [Err(Refusal::Full), Err(Refusal::Lacks(Resource::Memory))]);
}

#[test]
fn beside_callers_clusters_alone_a_guess_keeps_no_cluster_out() {
    let mut room = empty(vec![Offer { available_bytes: 99 * GIB, ..offer(0, 8) }]);
    room.charge(&[0], Demand::default());
    room.change_for_round(0, |_, usage| usage.note_lasting(Demand::default()));
    let (guess, size) = (Demand { memory_bytes: 150 * GIB, ..BUSY }, Size { seen_bytes: GIB, ..ANY });
    assert_eq!([(); 2].map(|()| room.take(guess, (size, 1), None)), [Ok(vec![0]), Err(Refusal::Full)]);
}

#[test]
fn room_is_kept_only_on_hosts_that_could_serve() {
    let mut room = empty(vec![offer(0, 8), offer(1, 1)]);
    room.keep(BUSY, (ANY, 1), Some(&|host| host == 0));
    assert_eq!(fill(&mut room, BUSY, 1), [[1]]);
}

proptest::proptest! {
    #[test]
    fn no_machine_is_overfilled_and_hosts_are_distinct(
        cores in proptest::collection::vec(1..16usize, 4..20),
        busy in 0.05..1.0f64,
        spread in 1..=4usize,
    ) {
        let mut room = empty(cores.iter().zip(0..).map(|(cores, machine)| offer(machine, *cores)).collect());
        let placed = fill(&mut room, Demand { cores: busy, memory_bytes: 0, processes: 0, members: 4, ..BUSY }, spread);
        assert!(!placed.is_empty());
        assert!(placed.iter().all(|hosts| hosts.iter().collect::<HashSet<_>>().len() == spread));
        for (host, cores) in cores.iter().enumerate() {
            let parts = placed.iter().flatten().filter(|other| **other == host).count();
            assert!(parts as f64 * busy / spread as f64 <= *cores as f64 + SPARE_CORES + 1e-6);
        }
    }
}
