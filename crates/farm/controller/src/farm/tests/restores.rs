//! What a restore keeps of the store that it replaces.

use super::{
    faulty::{Fault, Faulty, Harm},
    interruptions::{Bucket, farm, grant, lead},
    *,
};
use crate::{
    backup::{back_up, restore},
    farm::{Hosts, hosts::fake::FakeAgent},
};
use itertools::Itertools;
use lockstep_api::{
    Cluster as Status, ClusterState,
    link::{Agent, ToController},
    moving::{self, Event, Fate, Placement, Register, Try},
};

async fn backup_of(store: &Bucket) -> Bucket {
    let backup = Bucket::default();
    back_up(&store.objects(), &backup.objects()).await.unwrap();
    backup
}

#[tokio::test(start_paused = true)]
async fn hosts_and_clusters_are_as_the_latest_backup_has_them_in_whatever_order_backups_are_restored() {
    let (store, _) = farm().await;
    let start = async |leader: &Arc<Leader>| {
        let _agent = FakeAgent::join(leader, HOST);
        Ok(add_callers(leader).await)
    };
    let (id, mut backups) = (lead(store.objects(), start).await.unwrap(), Vec::new());
    for (clock_ns, is_drained) in [(1, false), (2, true), (3, false)] {
        let go_on = async |leader: &Arc<Leader>| {
            let reading = Reached { clock_ns, ..Reached::default() };
            leader.note_reading(id, leader.farm().clusters.get_mut(&id).unwrap(), reading);
            Hosts::of(leader).drain(HOST, is_drained).map(drop)
        };
        lead(store.objects(), go_on).await.unwrap();
        backups.push(((clock_ns, is_drained), backup_of(&store).await));
    }
    for order in backups.iter().permutations(2) {
        let lost = Bucket::default();
        for (_, backup) in &order {
            restore(&lost.objects(), &backup.objects()).await.unwrap();
        }
        let read = async |leader: &Arc<Leader>| {
            let farm = leader.farm();
            Ok((farm.clusters[&id].reached.clock_ns, farm.hosts[HOST].record.draining))
        };
        assert_eq!(lead(lost.objects(), read).await.ok(), order.iter().map(|(had, _)| *had).max());
    }
}

const MOVED: Placement = Placement(1);

/// A client's cluster that has moved since a backup. It gives its id, and the farm restored with its store lost and whole.
async fn moved_and_restored(from: &[&str], to: &[&str]) -> (ClusterId, [Bucket; 2]) {
    let ((store, _), id) = (farm().await, ClusterId::random());
    let names = |hosts: &[&str]| Vec::from_iter(hosts.iter().map(|host| host.to_string()));
    let start = async |leader: &Arc<Leader>| {
        let _agents = ["a", "b", "c"].map(|name| FakeAgent::join(leader, name));
        let origin = Origin::Caller { episode: leader.objects().put_value(&episode()).await?, team: <_>::default() };
        let cluster = Cluster::new(origin, Arc::new(episode()), Kind::of(&episode()), names(from), Demand::default());
        leader.add_cluster(&mut leader.farm(), id, cluster);
        Ok(())
    };
    lead(store.objects(), start).await.unwrap();
    let backup = backup_of(&store).await;
    let commit = async |leader: &Arc<Leader>| {
        let farm = &mut *leader.farm();
        farm.clusters.change_hosts(id, names(to));
        let cluster = farm.clusters.get_mut(&id).unwrap();
        cluster.moves.register = Register::stored(MOVED);
        leader.journal.write(cluster.save(id));
        Ok(())
    };
    lead(store.objects(), commit).await.unwrap();
    let stores = [Bucket::default(), store];
    for store in &stores {
        restore(&store.objects(), &backup.objects()).await.unwrap();
    }
    (id, stores)
}

/// No host's lease is counted here, so a cluster that waited for one would never end.
async fn check_failed_for_the_restore(leader: &Arc<Leader>, id: ClusterId) -> lockstep_api::Result<()> {
    assert!(leader.farm().clusters.get(&id).is_none_or(|cluster| cluster.loss.is_some()));
    let ending = tokio::time::timeout(Duration::from_secs(2), Inspector::of(leader).wait(id));
    let Status { state, report, .. } = ending.await.expect("it ends at once")?;
    let reason = report.and_then(|report| report.reason).unwrap_or_default();
    assert!(state == ClusterState::Failed && reason.starts_with("the farm was restored"), "{state:?}: {reason}");
    Ok(())
}

/// The hosts that it has moved to join, and no other.
async fn check_moved(from: &[&str], to: &[&str], incarnation: u64) {
    let (id, [lost, whole]) = moved_and_restored(from, to).await;
    let join = |leader: &Arc<Leader>| {
        let join = |name: &&str| {
            let (agent, moved) = (Agent { incarnation, ..FakeAgent::describe(name) }, moving::Standing::Free(MOVED));
            FakeAgent::join_moved(leader, agent, vec![(id, PartState::Paused)], &[(id, moved)].into()).unwrap()
        };
        Vec::from_iter(to.iter().map(join))
    };
    let fails = async |leader: &Arc<Leader>| {
        for mut agent in join(leader) {
            assert_eq!(agent.next_removal().await, id);
        }
        check_failed_for_the_restore(leader, id).await
    };
    lead(lost.objects(), fails).await.unwrap();
    let lives = async |leader: &Arc<Leader>| {
        let _agents = join(leader);
        Ok(leader.farm().clusters.get(&id).filter(|cluster| cluster.is_paused()).map(Cluster::hosts))
    };
    if incarnation == 1 {
        assert_eq!(lead(whole.objects(), lives).await.unwrap().unwrap(), to);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_has_moved_since_the_backup_outlasts_a_restore_only_if_the_store_is_whole() {
    check_moved(&["a"], &["b"], 1).await;
    check_moved(&["a", "b"], &["c", "b"], 1).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_has_come_back_or_whose_parts_have_changed_places() {
    check_moved(&["a"], &["a"], 1).await;
    check_moved(&["a"], &["a"], 2).await;
    check_moved(&["a", "b"], &["b", "a"], 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_its_host_lacks_after_a_restore_fails_at_once() {
    let (id, [lost, _]) = moved_and_restored(&["a"], &["b"]).await;
    let work = async |leader: &Arc<Leader>| {
        let _agent = FakeAgent::join(leader, "a");
        check_failed_for_the_restore(leader, id).await
    };
    lead(lost.objects(), work).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_restored_farm_does_not_wake_the_part_that_a_forgotten_move_left_behind() {
    let attempt = Try { to: MOVED, epoch: 0 };
    for is_fenced_late in [false, true] {
        let (id, [lost, _]) = moved_and_restored(&["a"], &["b"]).await;
        let work = async |leader: &Arc<Leader>| {
            let mut standing = moving::Standing::default();
            standing.take(Event::Fenced { attempt, is_kept: false });
            let recorded = leader.placement_after(id, MOVED).await?;
            let mut old =
                FakeAgent::join_holding(leader, "a", id, if is_fenced_late { <_>::default() } else { standing });
            assert_eq!(standing.take(Event::Heard(attempt, recorded)), Some(Fate::Drop));
            if is_fenced_late {
                old.send(ToController::Dropped(id));
            }
            assert_eq!(old.next_removal().await, id);
            check_failed_for_the_restore(leader, id).await
        };
        lead(lost.objects(), work).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_move_that_both_hosts_await_leaves_no_part() {
    let (id, [lost, _]) = moved_and_restored(&["a"], &["b"]).await;
    let work = async |leader: &Arc<Leader>| {
        let (attempt, _first) = (Try { to: Placement(2), epoch: 0 }, FakeAgent::join(leader, "a"));
        for (host, from) in [("b", Some(MOVED)), ("c", None)] {
            let standing = moving::Standing::Fenced { attempt, from, is_kept: from.is_none() };
            assert_eq!(FakeAgent::join_holding(leader, host, id, standing).next_removal().await, id);
        }
        check_failed_for_the_restore(leader, id).await
    };
    lead(lost.objects(), work).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_later_leader_of_a_restored_farm_decides_that_epochs_moves_at_once() {
    let (id, [_, whole]) = moved_and_restored(&["a"], &["b"]).await;
    let epoch = lead(whole.objects(), async |leader| Ok(leader.farm().epoch)).await.unwrap();
    let work = async |leader: &Arc<Leader>| {
        let attempt = Try { to: Placement(2), epoch };
        let mut standing = moving::Standing::Fenced { attempt, from: Some(MOVED), is_kept: false };
        let (_agent, began) = (FakeAgent::join_holding(leader, "b", id, standing), tokio::time::Instant::now());
        let fate = standing.take(Event::Heard(attempt, leader.placement_after(id, attempt.to).await?));
        Ok((fate, began.elapsed().as_secs(), leader.farm().clusters[&id].is_paused()))
    };
    assert_eq!(lead(whole.objects(), work).await, Ok((Some(Fate::Stay), 0, true)));
}

#[tokio::test(start_paused = true)]
async fn a_drain_that_only_the_backup_has_goes_on_with_no_deadline() {
    let (store, _) = farm().await;
    let drain = async |leader: &Arc<Leader>| {
        let (_agent, deadline_ms) = (FakeAgent::join(leader, HOST), Some(0));
        add_callers(leader).await;
        Hosts::of(leader).set_drain(HOST, lockstep_api::DrainRequest { drain: true, deadline_ms })
    };
    lead(store.objects(), drain).await.unwrap();
    let lost = Bucket::default();
    restore(&lost.objects(), &backup_of(&store).await.objects()).await.unwrap();
    let read = async |leader: &Arc<Leader>| {
        let record = &leader.farm().hosts[HOST].record;
        Ok((record.draining, record.drain.time_left()))
    };
    assert_eq!(lead(lost.objects(), read).await, Ok((true, None)));
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_stalls_for_a_minute_before_its_halt_gives_up_nothing_that_was_confirmed_meanwhile() {
    let (whole, backup) = farm().await;
    for (is_at_backup, has_gone_on, stall_s) in itertools::iproduct!([false, true], [false, true], [30, 61]) {
        for request in 0.. {
            let store = whole.copy();
            let (fault, stalled) =
                (Fault { harm: Harm::Pause, is_applied: false, request }, if is_at_backup { &backup } else { &store });
            let view = Faulty::new(stalled.0.clone(), fault);
            let faulty = Objects::new(view.clone(), None);
            let (to, from) = if is_at_backup { (store.objects(), faulty) } else { (faulty, backup.objects()) };
            let mut restoring = std::pin::pin!(restore(&to, &from));
            let has_ended = view.stopped.run_until_cancelled(&mut restoring).await.is_some();
            if has_ended || crate::identity::Halt::of(&store.state().await.unwrap()).unwrap().is_some() {
                assert!(request > 2);
                break;
            }
            if has_gone_on {
                lead(store.objects(), async |leader| leader.create_token(grant("later"))).await.unwrap();
            }
            tokio::time::sleep(Duration::from_secs(stall_s)).await;
            view.woken.cancel();
            let restored = restoring.await.map(drop).map_err(|error| error.kind);
            let tokens = lead(store.objects(), async |leader| Ok(leader.tokens().len())).await.unwrap();
            match (stall_s, has_gone_on) {
                (61, true) => assert_eq!((restored, tokens), (Err(ErrorKind::Conflict), 3), "{fault:?}"),
                // One that stalled in its first look at the store cannot know that nothing has changed.
                (61, false) if !is_at_backup => assert_eq!(tokens, 2),
                _ => assert_eq!((restored, tokens), (Ok(()), 2), "{fault:?}"),
            }
        }
    }
}
