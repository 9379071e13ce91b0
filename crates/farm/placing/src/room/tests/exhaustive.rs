//! Compares the index's answers with those from a look at every host, on seeded farms of unlike hosts.

use super::{super::index::load, *};
use oorandom::Rand32;

fn pick<T: Copy>(dice: &mut Rand32, choices: &[T]) -> T {
    choices[dice.rand_range(0..choices.len() as u32) as usize]
}

fn any_demand(dice: &mut Rand32) -> Demand {
    Demand {
        claimed_cores: 1,
        cores: pick(dice, &[0.0, 0.1, 0.3, 1.0, 1.0]),
        memory_bytes: pick(dice, &[0, 1, 1, 8, 30, 200]) * GIB,
        processes: pick(dice, &[2, 30]),
        members: pick(dice, &[1, 4, 20]),
        branch_bytes: pick(dice, &[0, 0, 5]) * GIB,
    }
}

fn any_size(dice: &mut Rand32) -> Size {
    let [outgrown_bytes, feared_bytes, starved_bytes] = [(); 3].map(|()| pick(dice, &[0, 0, 0, 0, 20, 150]) * GIB);
    let (seen_bytes, shuffle) = (pick(dice, &[GIB, u64::MAX]), pick(dice, &[0, 0, 0, 7]));
    Size { outgrown_bytes, feared_bytes, starved_bytes, seen_bytes, shuffle, wanted_bytes: 0 }
}

fn any_host(dice: &mut Rand32, machine: u64) -> (Offer, Usage) {
    let (memory_bytes, open) = (pick(dice, &[10, 100, 100]) * GIB, pick(dice, &[true, true, true, false]));
    let offer = Offer {
        memory_bytes,
        available_bytes: memory_bytes / pick(dice, &[1, 1, 3]),
        descriptors: pick(dice, &[100, 20_000, 20_000]),
        available_processes: pick(dice, &[35, 30_000]),
        most_parts: pick(dice, &[0, 2, usize::MAX, usize::MAX]),
        open,
        expected: open || pick(dice, &[true, false]),
        ..offer(pick(dice, &[machine, machine, machine, 0]), pick(dice, &[1, 2, 8]))
    };
    let mut usage = Usage::default();
    for _ in 0..pick(dice, &[0, 1, 3]) {
        let part = any_demand(dice);
        usage.charge(part);
        if pick(dice, &[true, false, false]) { usage.note_lasting(part) } else { usage.note_passing(GIB, 2) }
    }
    (offer, usage)
}

/// The hosts that a cluster gets, and those that are kept for it if the farm is full.
fn expected(
    room: &Room,
    demand: Demand,
    shape: (Size, usize),
    allowed: Allowed,
) -> (Result<Vec<usize>, Refusal>, Vec<usize>) {
    let ((size, spread), all) = (shape, &room.hosts);
    let (part, least) = (demand.share(spread), demand.least_share(size, spread));
    let mut hosts = Vec::from_iter((0..all.len()).filter(|host| allowed.is_none_or(|allowed| allowed(*host))));
    let narrow = |hosts: &mut Vec<usize>, is_better: &dyn Fn(&Host) -> bool| {
        if hosts.iter().filter(|host| is_better(&all[**host])).count() >= spread {
            hosts.retain(|host| is_better(&all[*host]));
        }
    };
    narrow(&mut hosts, &|host| host.is_larger(shape));
    hosts.retain(|host| all[*host].offer.open);
    narrow(&mut hosts, &|host| host.offer.could_hold(part));
    let open = hosts.len();
    hosts.retain(|host| !room.would_starve(*host, size.starved_bytes));
    let mut takers = Vec::from_iter(hosts.iter().copied().filter(|host| room.takes(*host, demand, shape)));
    takers.sort_by_key(|number| {
        let host = &all[*number];
        let may_be_outgrown = host.offer.usable_bytes() < size.feared_bytes / spread as u64;
        (!host.is_roomy(part), may_be_outgrown, size.lot(number), load(*number, host))
    });
    let (fed, lack) = (hosts.len(), hosts.iter().find_map(|host| all[*host].lasting_lack(least)));
    hosts.retain(|host| all[*host].lasting_lack(least).is_none());
    let taken = match takers.get(..spread) {
        Some(taken) => Ok(taken.to_vec()),
        None if open < spread => Err(Refusal::TooFewHosts(spread)),
        None if fed < spread => Err(Refusal::Starved),
        None if hosts.len() < spread => Err(Refusal::Lacks(lack.unwrap())),
        None => Err(Refusal::Full),
    };
    (taken, hosts)
}

#[test]
fn a_room_that_is_kept_up_to_date_equals_a_fresh_one_and_chooses_as_a_look_at_every_host_would() {
    let mut outcomes = HashSet::new();
    for seed in 0..500 {
        let dice = &mut Rand32::new(seed);
        let mut hosts = Vec::from_iter((0..pick(dice, &[1, 2, 3, 7, 20])).map(|machine| any_host(dice, machine)));
        let mut room = Room::new(hosts.clone());
        for _round in 0..20 {
            let mut kept = HashSet::new();
            for _turn in 0..8 {
                let (demand, shape, mask) =
                    (any_demand(dice), (any_size(dice), pick(dice, &[1, 1, 2, 3])), dice.rand_u32());
                let is_allowed = |host: usize| mask >> host & 1 == 1;
                let allowed: Allowed = pick(dice, &[None, None, Some(&is_allowed)]);
                let (taken, serving) = expected(&room, demand, shape, allowed);
                assert_eq!(room.take(demand, shape, allowed), taken, "seed {seed}");
                if taken == Err(Refusal::Full) {
                    room.keep(demand, shape, allowed);
                    kept.extend(serving.into_iter().map(|host| hosts[host].0.machine));
                }
                let is_kept = |(offer, _): &(Offer, Usage)| kept.contains(&offer.machine);
                assert!((0..hosts.len()).all(|host| room.is_kept(host) == is_kept(&hosts[host])), "seed {seed}");
                let is_all_kept = !kept.is_empty() && hosts.iter().all(|host| !host.0.open || is_kept(host));
                assert_eq!(room.is_all_kept(), is_all_kept, "seed {seed}");
                outcomes.insert(taken.err().as_ref().map(std::mem::discriminant));
            }
            room.end_round();
            let host = dice.rand_range(0..hosts.len() as u32) as usize;
            hosts[host] = any_host(dice, host as u64);
            room.set(host, hosts[host].0, hosts[host].1);
            assert_eq!(room, Room::new(hosts.clone()), "seed {seed}");
        }
    }
    assert_eq!(outcomes.len(), 5, "some kind of refusal never came up");
}
