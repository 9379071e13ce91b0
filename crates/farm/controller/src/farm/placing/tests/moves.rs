//! A client's cluster lives for as long as any host could hold it.

use super::*;
use lockstep_api::{link::LaunchSpec, moving::Step};
use std::collections::HashMap;

#[tokio::test]
async fn the_queue_leaves_the_room_that_a_moving_cluster_waits_for() {
    placing(&Stores::new(), async |leader| {
        let mut old = FakeAgent::join(leader, "old");
        let large = start(leader, &mut old, 0).await;
        leader.farm().clusters.modify(large, |cluster| cluster.parts[0].load.memory_bytes = MEMORY_BYTES / 2);
        let mut new = FakeAgent::join(leader, "new");
        new.report_memory(MEMORY_BYTES / 2);
        Hosts::of(leader).drain("old", true).unwrap();
        submit(leader, "first", &[PLAIN], None).await;
        let first = new.launch().await;
        leader.farm().clusters.modify(first, |cluster| cluster.parts[0].load.memory_bytes = MEMORY_BYTES / 2);

        let wait_for_room = async {
            until(|| leader.farm().plan.unplaced_part.is_some()).await;
            submit(leader, "small", &[&PLAIN.replace("'m'", "'small'")], None).await;
            super::super::turns::hold_round(leader, &mut leader.farm());
            assert_eq!(leader.farm().clusters_of("small"), []);

            new.report_memory(MEMORY_BYTES);
            assert!(matches!(old.next_call().await.request, Request::Move(Step::Describe)));
            new.launch().await;
        };
        tokio::select! { never = leader.keep_draining() => match never {}, () = wait_for_room => {} }
    })
    .await;
}

async fn draining<T>(stores: &Stores, work: impl AsyncFnOnce(&Arc<Leader>) -> T) -> T {
    placing(stores, async |leader| {
        tokio::select! { never = leader.keep_draining() => match never {}, done = work(leader) => done }
    })
    .await
}

fn add_spread(leader: &Arc<Leader>, hosts: [&str; 2]) {
    let (episode, hosts) = (Arc::new(episode(PLAIN)), hosts.map(String::from).into());
    let (origin, kind) =
        (Origin::Caller { episode: String::new(), team: <_>::default() }, lockstep_placing::Kind::of(&episode));
    let mut cluster = Cluster::new(origin, episode, kind, hosts, kind.first_guess);
    cluster.parts.iter_mut().for_each(|part| part.standing = crate::farm::state::Standing::Held(PartState::Paused));
    leader.add_cluster(&mut leader.farm(), ClusterId(1), cluster);
}

fn drain_within(leader: &Arc<Leader>, deadline_ms: u32) {
    let request = lockstep_api::DrainRequest { drain: true, deadline_ms: Some(deadline_ms) };
    Hosts::of(leader).set_drain("old", request).unwrap();
}

/// Has the next try at a move begin, and gives the host that it goes to.
async fn next_target(leader: &Leader, old: &mut FakeAgent) -> String {
    let call = old.next_call().await;
    let (agents, part, epoch_ns, until_ns, keeping, steered, prefix, own_seed, head, has_other_hosts) = <_>::default();
    let episode = episode(PLAIN);
    let spec = LaunchSpec {
        episode,
        agents,
        part,
        epoch_ns,
        until_ns,
        keeping,
        steered,
        prefix,
        own_seed,
        head,
        lost_attempts: Vec::new(),
        team: Default::default(),
        has_other_hosts,
        search: None,
    };
    old.answer(&call, Ok(Answer::Spec(spec.into())));
    leader.farm().clusters[&call.cluster].moves.targets[0].clone()
}

#[tokio::test]
async fn a_host_on_which_a_move_has_failed_or_stalled_comes_after_the_others() {
    for stalls in [false, true] {
        draining(&Stores::new(), async |leader| {
            let mut old = FakeAgent::join(leader, "old");
            start(leader, &mut old, 0).await;
            let mut others = HashMap::from(["b", "c"].map(|name| (name.to_owned(), FakeAgent::join(leader, name))));
            tokio::time::pause();
            drain_within(leader, 60_000);
            let mut tried = Vec::new();
            for _ in 0..3 {
                tried.push(next_target(leader, &mut old).await);
                let target = others.get_mut(tried.last().unwrap()).unwrap();
                let call = target.next_call().await;
                if !stalls {
                    target.answer(&call, Err(ErrorKind::Internal.because("its disk is full")));
                }
            }
            tokio::time::resume();
            assert!(tried[0] != tried[1] && tried[0] == tried[2], "{tried:?}");
        })
        .await;
    }
}

#[tokio::test]
async fn the_next_leader_goes_on_counting_a_drains_deadline() {
    let stores = Stores::new();
    draining(&stores, async |leader| {
        start(leader, &mut FakeAgent::join(leader, "old"), 0).await;
        tokio::time::pause();
        drain_within(leader, 60_000);
        tokio::time::sleep(Duration::from_secs(40)).await;
        tokio::time::resume();
    })
    .await;
    let left = draining(&stores, async |leader| leader.farm().hosts["old"].record.drain.time_left()).await;
    assert!((19..=21).contains(&left.unwrap().as_secs()), "{left:?}");
}

#[tokio::test]
async fn a_removal_that_has_waited_for_the_store_spares_a_later_move_to_that_host() {
    for moves_there in [false, true] {
        placing(&Stores::new(), async |leader| {
            let id = start(leader, &mut FakeAgent::join(leader, "old"), 0).await;
            let mut new =
                FakeAgent::join_as(leader, FakeAgent::describe("new"), vec![(id, PartState::Paused)]).unwrap();
            leader.farm().clusters.modify(id, |it| it.moves.targets.extend(moves_there.then(|| "new".to_owned())));
            let stray = ClusterId::random();
            new.report(stray, PartState::Paused);
            let mut removed = vec![new.next_removal().await];
            leader.journal.durable().await.unwrap();
            new.report(stray, PartState::Paused);
            removed.push(new.next_removal().await);
            assert_eq!(removed.contains(&id), !moves_there);
        })
        .await;
    }
}

#[tokio::test]
async fn the_only_host_starts_no_branch_once_it_is_drained() {
    draining(&Stores::new(), async |leader| {
        let mut old = FakeAgent::join(leader, "old");
        submit(leader, BATCH, &[&forking(&[1; 3])], Some(1)).await;
        pause_trunk(&mut old).await;
        let copy = serve_fork(&mut old, SECOND_NS, SECOND_NS).await[0];
        Hosts::of(leader).drain("old", true).unwrap();
        old.end(copy, passed(1));
        tokio::select! {
            _ = old.next_call() => panic!("it is asked to fork"),
            () = until(|| leader.farm().clusters.is_empty()) => {}
        }
        assert_eq!(Batches::of(leader).describe(BATCH).unwrap().queued, 2);
    })
    .await;
}

#[tokio::test]
async fn of_two_drained_parts_the_one_with_a_deadline_takes_the_only_free_host() {
    draining(&Stores::new(), async |leader| {
        let [_patient, mut old, _free] = ["patient", "old", "free"].map(|name| FakeAgent::join(leader, name));
        add_spread(leader, ["patient", "old"]);
        Hosts::of(leader).drain("patient", true).unwrap();
        drain_within(leader, 600_000);
        assert_eq!(next_target(leader, &mut old).await, "free");
    })
    .await;
}

#[tokio::test]
async fn a_cluster_that_dies_with_its_agent_during_a_drain_counts_as_unmoved() {
    placing(&Stores::new(), async |leader| {
        let mut old = FakeAgent::join(leader, "old");
        start(leader, &mut old, 0).await;
        Hosts::of(leader).drain("old", true).unwrap();
        old.hang_up();
        let restarted = lockstep_api::link::Agent { incarnation: 2, ..FakeAgent::describe("old") };
        FakeAgent::join_as(leader, restarted, Vec::new()).unwrap();
        assert_eq!(Hosts::of(leader).list()[0].unmoved, 1);
    })
    .await;
}

#[tokio::test]
async fn a_silent_host_is_not_spared_once_another_agent_has_come_in_its_place() {
    for was_there_before in [false, true] {
        let work = async |leader: &Arc<Leader>| {
            let [mut holder, _other] = ["holder", "other"].map(|name| FakeAgent::join(leader, name));
            Hosts::of(leader).drain("other", true).unwrap();
            start(leader, &mut holder, 0).await;
            let namesake = lockstep_api::link::Agent { incarnation: 2, home: 2, ..FakeAgent::describe("holder") };
            let is_refused = || FakeAgent::join_as(leader, namesake.clone(), Vec::new()).is_err();
            if was_there_before {
                assert!(is_refused());
                holder.report_memory(MEMORY_BYTES);
            }
            tokio::time::pause();
            let began = tokio::time::Instant::now();
            let join = async {
                while is_refused() {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            };
            tokio::select! {
                never = Hosts::of(leader).keep_watching_leases() => match never {},
                () = join => tokio::time::resume(),
            }
            began.elapsed().as_secs()
        };
        let waited_s = Stores::new().term(usize::MAX, work).await.unwrap();
        assert!(matches!((was_there_before, waited_s), (false, 10..60) | (true, 600..)), "{waited_s}");
    }
}

#[tokio::test]
async fn a_paused_trunk_gives_way_to_a_callers_cluster_that_must_move() {
    draining(&Stores::new(), async |leader| {
        let mut old = FakeAgent::join(leader, "old");
        let large = start(leader, &mut old, 0).await;
        old.report_disk(0);
        let mut new = FakeAgent::join(leader, "new");
        submit(leader, BATCH, &[&forking(&[1; 3])], Some(1)).await;
        let trunk = pause_trunk(&mut new).await;
        serve_fork(&mut new, SECOND_NS, SECOND_NS).await;
        for id in [large, trunk] {
            leader.farm().clusters.modify(id, |cluster| cluster.parts[0].load.memory_bytes = MEMORY_BYTES / 2);
        }
        new.report_memory(MEMORY_BYTES / 2);
        Hosts::of(leader).drain("old", true).unwrap();
        assert_eq!(new.next_removal().await, trunk);
        new.report_memory(MEMORY_BYTES);
        assert_eq!(next_target(leader, &mut old).await, "new");
    })
    .await;
}

#[tokio::test]
async fn a_part_goes_to_a_host_that_cannot_reach_its_peer_only_as_its_last_hope() {
    draining(&Stores::new(), async |leader| {
        let [mut staying, mut old, mut new] = ["staying", "old", "new"].map(|name| FakeAgent::join(leader, name));
        add_spread(leader, ["staying", "old"]);
        tokio::time::pause();
        let began = tokio::time::Instant::now();
        drain_within(leader, 60_000);
        let refuse = async {
            loop {
                tokio::select! {
                    _ = next_target(leader, &mut old) => {}
                    call = new.next_call() => new.answer(&call, match &call.request {
                        Request::Move(Step::Reach(peer)) if peer.name == "staying" => Err(ErrorKind::Unavailable.because("cut")),
                        _ => Ok(Answer::Done),
                    }),
                }
            }
        };
        tokio::select! { () = refuse => {}, _ = staying.next_call() => {} }
        assert!((30..35).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
        tokio::time::resume();
    })
    .await;
}
