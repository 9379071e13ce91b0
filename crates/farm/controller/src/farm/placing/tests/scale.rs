//! Farms with more hosts and batches than a round looks at.

use super::*;
use crate::farm::{
    placing::turns::{Next, hold_round},
    state::Standing,
    state::USES,
};
use lockstep_api::link::Agent;

fn join(leader: &Arc<Leader>, machine: u64) -> FakeAgent {
    FakeAgent::join_as(leader, Agent { machine, ..FakeAgent::describe(&format!("h{machine}")) }, Vec::new()).unwrap()
}

/// How often the leader looks up a host, a batch or a cluster, to fill a run slot that has come free on a full farm.
async fn lookups_for_a_place(hosts: u64) -> u64 {
    let work = async |leader: &Arc<Leader>| {
        for nth in 0..5 * hosts {
            submit(leader, &format!("b{nth}"), &[PLAIN; 3], None).await;
        }
        let _agents = Vec::from_iter((0..hosts).map(|machine| join(leader, machine)));
        let farm = &mut *leader.farm();
        while hold_round(leader, farm) == Next::AtOnce {}
        hold_round(leader, farm);
        let (places, before) = (farm.clusters.len(), USES.get());
        let id = farm.clusters.on("h0").next().unwrap().0;
        leader.discard(farm, id, Vec::new());
        (0..2).for_each(|_| assert_ne!(hold_round(leader, farm), Next::AtOnce));
        let lookups = USES.get() - before;
        assert_eq!([places, farm.clusters.len()], [4 * hosts as usize; 2]);
        farm.check_plan();
        lookups
    };
    Stores::new().term(usize::MAX, work).await.unwrap()
}

#[tokio::test]
async fn filling_a_place_takes_no_more_work_on_a_larger_farm() {
    let (small, large) = (lookups_for_a_place(4).await, lookups_for_a_place(80).await);
    assert!(large <= small + small / 4, "{small} lookups, and then {large}");
}

#[tokio::test]
async fn batches_that_stand_aside_start_once_what_they_lack_has_come() {
    let work = async |leader: &Arc<Leader>| {
        const BATCHES: usize = 60;
        let _first = join(leader, 0);
        join(leader, 1).hang_up();
        for nth in 0..BATCHES {
            submit(leader, &format!("b{nth}"), &[&format!("spread = 2\n{PLAIN}count = 2")], None).await;
        }
        for nth in 0..BATCHES {
            waits_for(leader, &format!("b{nth}"), "needs 2 host(s)").await;
        }
        let _others = Vec::from_iter((1..40).map(|machine| join(leader, machine)));
        until(|| leader.farm().clusters.len() == BATCHES).await;
    };
    // No host reports anything, so only the rotation leads to further rounds.
    let work = async |leader: &Arc<Leader>| {
        tokio::select! {
            never = crate::farm::placing::keep_placing(leader) => match never {},
            done = tokio::time::timeout(Duration::from_secs(100), work(leader)) => done.expect("it hangs"),
        }
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}

#[tokio::test]
async fn all_batches_that_waited_for_a_first_host_share_the_hosts_that_come() {
    let work = async |leader: &Arc<Leader>| {
        const HOSTS: u64 = 20;
        let batches = Vec::from_iter((0..4 * HOSTS).map(|nth| format!("b{nth}")));
        for batch in &batches {
            submit(leader, batch, &[PLAIN; 8], None).await;
        }
        hold_round(leader, &mut leader.farm());
        let _agents = Vec::from_iter((0..HOSTS).map(|machine| join(leader, machine)));
        hold_round(leader, &mut leader.farm());
        let farm = leader.farm();
        let served = std::collections::BTreeSet::from_iter(farm.clusters.values().map(Cluster::batch));
        assert_eq!([farm.clusters.len(), served.len()], [batches.len(); 2]);
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}

#[tokio::test]
async fn nothing_starts_while_too_many_clusters_are_starting_or_ending_and_batches_say_so() {
    let work = async |leader: &Arc<Leader>| {
        let _agents = Vec::from_iter((0..128).map(|machine| join(leader, machine)));
        let episode = Arc::new(episode(PLAIN));
        let kind = lockstep_placing::Kind::of(&episode);
        for nth in 0..lockstep_placing::MOST_IN_TRANSIT as u64 {
            let (origin, host) =
                (Origin::Caller { episode: String::new(), team: <_>::default() }, format!("h{}", nth % 128));
            let mut cluster = Cluster::new(origin, episode.clone(), kind, vec![host], kind.first_guess);
            cluster.parts[0].standing =
                Standing::Held(if nth % 2 == 0 { PartState::Uploading } else { PartState::Preparing });
            leader.farm().clusters.insert(ClusterId(nth), cluster);
        }
        let _idle = join(leader, 128);
        submit(leader, BATCH, &[PLAIN], None).await;
        let progress = || {
            hold_round(leader, &mut leader.farm());
            let batch = Batches::of(leader).describe(BATCH).unwrap();
            (batch.running, batch.waiting_for.is_some_and(|why| why.contains("overloaded")))
        };
        assert_eq!(progress(), (0, true));
        leader.farm().clusters.remove(&ClusterId(0));
        assert_eq!(progress(), (1, false));
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}

#[tokio::test]
async fn a_start_that_is_stuck_on_its_host_holds_others_up_only_for_a_while() {
    placing(&Stores::new(), async |leader| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[PLAIN], None).await;
        agent.next_call().await;
        let in_transit = || lockstep_placing::MOST_IN_TRANSIT - leader.farm().plan().room.allowance();
        assert_eq!(in_transit(), 1);
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(31)).await;
        tokio::time::resume();
        assert_eq!(in_transit(), 0);
    })
    .await;
}
