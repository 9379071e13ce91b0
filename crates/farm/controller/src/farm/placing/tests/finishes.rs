//! The early starts and the moves that end a batch never ask more of a host than it has, nor wait for one that is stuck.

use super::{super::finishing::look, *};
use crate::farm::{
    clusters::moving::Mover,
    state::{Farm, Standing},
};
use lockstep_api::link::PartLoad;
use lockstep_placing::{Demand, Kind};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::time::Instant;

const HOSTS: [&str; 5] = ["a", "b", "c", "d", "e"];
const END_NS: u64 = 1000 * SECOND_NS;
const GIB: u64 = 1 << 30;

fn add_running(leader: &Arc<Leader>, id: ClusterId, origin: Origin, host: &str, load: PartLoad) {
    let episode = Arc::new(episode(&format!("limit = '1h'\n{PLAIN}")));
    let mut cluster = Cluster::new(origin, episode.clone(), Kind::of(&episode), vec![host.into()], Demand::default());
    (cluster.parts[0].standing, cluster.parts[0].load) = (Standing::Held(PartState::Running), load);
    cluster.placed = Instant::now() - Duration::from_secs(10);
    leader.add_cluster(&mut leader.farm(), id, cluster);
}

/// Some hosts have no work and some far too much. Clusters differ a hundredfold, and some share most of what they have.
async fn near_its_end(leader: &Arc<Leader>, random: &mut StdRng) -> [FakeAgent; HOSTS.len()] {
    let agents = HOSTS.map(|name| FakeAgent::join(leader, name));
    submit(leader, BATCH, &vec![PLAIN; random.random_range(1..4)], None).await;
    let queue = |farm: &mut Farm| {
        let queue = farm.queue_mut(BATCH).unwrap();
        queue.open_next();
        queue.progress.hear_end(&passed(END_NS));
    };
    queue(&mut leader.farm());
    let mut jobs = 100..;
    for (host, agent) in HOSTS.into_iter().zip(&agents) {
        let mut left_bytes = MEMORY_BYTES;
        for job in jobs.by_ref().take([0, 2, 8, 12][random.random_range(0..4)]) {
            let [memory_bytes, frozen_bytes] =
                [[GIB / 25, GIB, 4 * GIB], [0, 0, 8 * GIB]].map(|sizes| sizes[random.random_range(0..3)]);
            let clock_ns = random.random_range(1..END_NS);
            let load = PartLoad { busy_cores: Some(1.0), memory_bytes, frozen_bytes, clock_ns, ..PartLoad::default() };
            let origin = Origin::Batch { batch: BATCH.into(), slot: Slot { job, ..ROOT } };
            add_running(leader, ClusterId(job.into()), origin, host, load);
            left_bytes -= memory_bytes;
        }
        agent.report_memory(random.random_range(0..=left_bytes));
    }
    agents
}

/// Those that leave it, and those that come to it.
fn moves_of<'a>(farm: &'a Farm, host: &str) -> Vec<&'a Cluster> {
    let is_moving = |it: &&Cluster| it.moves.targets.iter().any(|to| to == host || it.parts[0].host == host);
    farm.clusters.values().filter(is_moving).collect()
}

fn starts_of(farm: &Farm, host: &str) -> usize {
    farm.agenda.last_wave.as_ref().and_then(|wave| wave.starts.get(host).copied()).unwrap_or(0)
}

#[tokio::test]
async fn a_host_keeps_its_reserve_if_all_its_moves_peak_at_once() {
    let (mut moves, mut starts) = (0, 0);
    for seed in 0..100 {
        let work = async |leader: &Arc<Leader>| {
            let _agents = near_its_end(leader, &mut StdRng::seed_from_u64(seed)).await;
            let farm = &mut *leader.farm();
            // No move ends meanwhile, and no host's figures show one yet.
            for _ in 0..3 {
                look(leader, farm);
                for host in HOSTS {
                    // A save copies all of a cluster, and a restore has its private pages twice.
                    let peak = |it: &&Cluster| {
                        let PartLoad { memory_bytes, frozen_bytes, .. } = it.parts[0].load;
                        frozen_bytes + memory_bytes * if it.parts[0].host == host { 1 } else { 2 }
                    };
                    let (own, available) = (moves_of(farm, host), farm.hosts[host].load.available_memory_bytes);
                    let needed = own.iter().map(peak).sum::<u64>() + MEMORY_BYTES / 10;
                    assert!(own.is_empty() || needed <= available, "seed {seed}: {host} needs {needed} of {available}");
                    assert!(own.is_empty() || starts_of(farm, host) == 0, "seed {seed}: {host} has starts and moves");
                    (moves, starts) = (moves + own.len(), starts + starts_of(farm, host));
                }
            }
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }
    assert!(moves > 500 && starts > 50, "{moves} moves and {starts} starts");
}

#[tokio::test]
async fn a_host_that_holds_or_awaits_a_clients_cluster_is_left_out() {
    for seed in 0..40 {
        let work = async |leader: &Arc<Leader>| {
            let _agents = near_its_end(leader, &mut StdRng::seed_from_u64(seed)).await;
            let origin = Origin::Caller { episode: String::new(), team: <_>::default() };
            add_running(leader, ClusterId(1), origin, "a", PartLoad::default());
            let (farm, is_moving) = (&mut *leader.farm(), seed % 2 == 1);
            farm.clusters.modify(ClusterId(1), |it| it.moves.targets.extend(is_moving.then(|| "b".to_owned())));
            look(leader, farm);
            for host in &HOSTS[..=usize::from(is_moving)] {
                let moves = moves_of(farm, host).into_iter().filter(|it| it.batch().is_some()).count();
                assert_eq!((moves, starts_of(farm, host)), (0, 0), "seed {seed}: {host}");
            }
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }
}

#[tokio::test]
async fn a_host_whose_clusters_could_not_grow_by_half_gets_no_more() {
    for seed in 0..40 {
        let work = async |leader: &Arc<Leader>| {
            let agents = near_its_end(leader, &mut StdRng::seed_from_u64(seed)).await;
            let held: u64 = leader.farm().clusters.on("a").map(|(_, it)| it.size().memory_bytes).sum();
            agents[0].report_memory((held / 2).saturating_sub(1));
            let farm = &mut *leader.farm();
            look(leader, farm);
            let arrivals = moves_of(farm, "a").into_iter().filter(|it| it.parts[0].host != "a").count();
            assert!(held == 0 || (arrivals, starts_of(farm, "a")) == (0, 0), "seed {seed}");
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }
}

#[tokio::test]
async fn a_move_is_given_up_once_its_new_hosts_disk_has_stalled() {
    let work = async |leader: &Arc<Leader>| {
        let [_old, new] = ["old", "new"].map(|name| FakeAgent::join(leader, name));
        let (id, agents) = (ClusterId(1), vec![FakeAgent::describe("new")]);
        add_running(leader, id, Origin::Batch { batch: BATCH.into(), slot: ROOT }, "old", PartLoad::default());
        let epoch = leader.farm().epoch;
        leader.farm().clusters.modify(id, |cluster| Mover::start(leader, id, cluster, agents, epoch));
        for has_stalled in [false, true] {
            new.report_health(0, has_stalled);
            let farm = &mut *leader.farm();
            Hosts::of(leader).free_stuck_clusters(farm, &mut <_>::default());
            assert_eq!(farm.clusters[&id].moves.give_up.is_cancelled(), has_stalled);
        }
        until(|| leader.farm().clusters[&id].moves.targets.is_empty()).await;
        assert!(leader.farm().clusters[&id].can_move());
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}
