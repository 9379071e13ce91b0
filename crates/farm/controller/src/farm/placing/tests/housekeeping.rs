//! Queued work outlasts housekeeping.

use super::*;
use crate::farm::sweeper::Sweeper;

#[tokio::test]
async fn the_removal_of_a_trunk_ends_its_branches_only_while_it_runs_for_them() {
    for (is_paused, expected) in [(true, (0, 3)), (false, (4, 0))] {
        let batch = placing(&Stores::new(), async |leader| {
            let mut agent = FakeAgent::join(leader, "a");
            submit(leader, BATCH, &[&forking(&[1; 4])], Some(1)).await;
            let trunk = if is_paused { pause_trunk(&mut agent).await } else { agent.launch().await };
            if is_paused {
                serve_fork(&mut agent, SECOND_NS, SECOND_NS).await;
            }
            let obey = async {
                while !matches!(agent.next_call().await.request, Request::Command(Command::CutOff { .. })) {}
                agent.end(trunk, Record::failed(Cause::Cancelled, "it was removed"));
                std::future::pending().await
            };
            tokio::select! { removed = Steering::of(leader).remove(trunk) => removed.unwrap(), () = obey => {} }
            Batches::of(leader).describe(BATCH).unwrap()
        })
        .await;
        assert_eq!((batch.incomplete, batch.queued), expected);
    }
}

#[tokio::test]
async fn retention_keeps_a_host_for_as_long_as_a_batch_would_wait_for_it() {
    placing(&Stores::new(), async |leader| {
        submit(leader, BATCH, &[PLAIN; 2], Some(1)).await;
        let mut proven = FakeAgent::join(leader, "proven");
        let first = proven.launch().await;
        until(|| leader.farm().queue_mut(BATCH).unwrap().fitness.has_proven("proven")).await;
        proven.end(first, passed(1));
        proven.hang_up();
        ["awaited", "given-up"].into_iter().for_each(|name| FakeAgent::join(leader, name).hang_up());
        for (name, host) in leader.farm().hosts.iter_mut() {
            (host.record.lost_at_s, host.record.given_up) = (Some(0), name != "awaited");
        }
        until(|| leader.farm().clusters.is_empty()).await;
        let kept = async || {
            Sweeper::of(leader).with_retention(Duration::from_secs(60)).sweep_once().await.unwrap();
            Vec::from_iter(leader.farm().hosts.keys().cloned())
        };
        assert_eq!(kept().await, ["awaited", "proven"]);
        Batches::of(leader).cancel(BATCH).await.unwrap();
        assert!(kept().await.is_empty());
    })
    .await;
}

#[tokio::test]
async fn retention_forgets_a_host_that_has_left_and_keeps_one_that_was_drained() {
    placing(&Stores::new(), async |leader| {
        ["left", "drained"].into_iter().for_each(|name| FakeAgent::join(leader, name).hang_up());
        Hosts::of(leader).drain("drained", true).unwrap();
        for name in ["left", "drained"] {
            let leaving = lockstep_api::moving::Leaving { incarnation: 1, deadline_ms: 1000 };
            leader.let_leave(name, leaving).await.unwrap();
        }
        for (_, host) in leader.farm().hosts.iter_mut() {
            assert!(host.record.draining);
            (host.record.lost_at_s, host.record.given_up) = (Some(0), true);
        }
        Sweeper::of(leader).with_retention(Duration::from_secs(60)).sweep_once().await.unwrap();
        assert_eq!(Vec::from_iter(leader.farm().hosts.keys().cloned()), ["drained"]);
    })
    .await;
}

#[tokio::test]
async fn a_trunk_is_not_removed_before_its_host_has_told_a_new_leader_of_its_state() {
    let stores = Stores::new();
    let begin = async |leader: &Arc<Leader>| {
        submit(leader, BATCH, &[&forking(&[1; 4])], Some(1)).await;
        pause_trunk(&mut FakeAgent::join(leader, "a")).await
    };
    let trunk = placing(&stores, begin).await;
    placing(&stores, async |leader| {
        let removed = futures_util::FutureExt::now_or_never(Steering::of(leader).remove(trunk));
        assert_eq!(removed.unwrap().unwrap_err().kind, ErrorKind::Unavailable);
        assert_eq!(leader.farm().cluster(trunk).unwrap().cut_off, None);
    })
    .await;
}

#[tokio::test]
async fn a_cancel_that_finds_nothing_left_to_stop_makes_no_pass_of_an_untried_sweep() {
    let batch = placing(&Stores::new(), async |leader| {
        let mut agent = FakeAgent::join(leader, "a");
        let sweep = "[[member]]\nname = 'db'\ncommand = ['true']\n[[sweep]]\ncount = 1\nactions = ['freeze']";
        submit(leader, BATCH, &[&format!("fork_at = '1s'\n{PLAIN}{sweep}")], None).await;
        pause_trunk(&mut agent).await;
        let branch = serve_fork(&mut agent, SECOND_NS, SECOND_NS).await[0];
        let _ = futures_util::poll!(std::pin::pin!(Batches::of(leader).cancel(BATCH)));
        agent.end(branch, Record { outcome: Some(Outcome::Untried), ..passed(2 * SECOND_NS) });
        reports(leader).await;
        Batches::of(leader).describe(BATCH).unwrap()
    })
    .await;
    assert_eq!((batch.state, batch.untried), (BatchState::Cancelled, 1));
    assert_eq!(batch.conclusion.unwrap().result, lockstep_api::BatchResult::Incomplete);
}

#[tokio::test]
async fn a_late_recording_is_not_given_to_a_new_batch_of_the_same_name() {
    placing(&Stores::new(), async |leader| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[&forking(&[1])], None).await;
        agent.launch().await;
        let job = crate::source::Job {
            root: ROOT,
            episode: episode(PLAIN).into(),
            file: 0,
            seed: 0,
            date_ns: 0,
            branches: Vec::new(),
            rank: 0,
            points: Vec::new(),
            stops_ns: None,
            ancestor: None,
        };
        let mut of_deleted_batch = crate::farm::state::Open::new(job);
        let holding_it_up = leader.accepting.write().await;
        crate::farm::batches::recording::take_recording(leader, BATCH, &mut of_deleted_batch, ClusterId(1), PlanNs(1));
        tokio::time::pause();
        tokio::time::sleep(Duration::from_millis(1)).await;
        tokio::time::resume();
        drop(holding_it_up);
        drop(leader.accepting.write().await);
        assert_eq!(leader.farm().queue_mut(BATCH).unwrap().open_mut(ROOT).unwrap().recording, Recording::None);
    })
    .await;
}
