//! Callers' requests, on a farm whose hosts differ or whose store is slow.

use super::*;

#[tokio::test]
async fn a_start_is_bad_input_only_once_every_host_has_refused_it() {
    let (program, build) = ("`m` cannot run `true`", "it was saved by another build");
    for (refusals, why, is_drained, error) in [
        (1, program, false, None),
        (1, program, true, Some(ErrorKind::NoRoom)),
        (2, program, false, Some(ErrorKind::BadInput)),
        (1, build, true, Some(ErrorKind::BadInput)),
    ] {
        placing(&Stores::new(), async |leader| {
            let [mut one, mut other] = ["one", "other"].map(|name| FakeAgent::join(leader, name));
            Hosts::of(leader).drain("other", is_drained).unwrap();
            let serve = async {
                for nth in 0.. {
                    let (call, agent) = tokio::select! { call = one.next_call() => (call, &one), call = other.next_call() => (call, &other) };
                    let answer = match call.request {
                        _ if nth < refusals => Err(ErrorKind::BadInput.because(why)),
                        Request::Command(_) => Ok(status(0)),
                        _ => Ok(Answer::Done),
                    };
                    agent.answer(&call, answer);
                }
            };
            let request = serde_json::from_value(serde_json::json!({"episode": episode(PLAIN)})).unwrap();
            tokio::select! {
                () = serve => unreachable!(),
                started = Steering::of(leader).start(request, <_>::default(), false) => assert_eq!(started.err().map(|it| it.kind), error),
            }
        })
        .await;
    }
}

#[tokio::test]
async fn a_hold_is_kept_while_its_grant_waits_for_the_store() {
    let stores = Stores::new();
    let id = placing(&stores, async |leader| start(leader, &mut FakeAgent::join(leader, "a"), 0).await).await;
    let hold = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join_as(leader, FakeAgent::describe("a"), vec![(id, PartState::Paused)]).unwrap();
        let serve = async {
            let call = agent.next_call().await;
            agent.answer(&call, Ok(Answer::Lease { lease: 7, clock_ns: 1 }));
            for _ in 0..2 {
                assert!(matches!(agent.next_call().await.request, Request::Command(Command::Renew { lease: 7, .. })));
            }
        };
        let request = lockstep_api::HoldRequest { lease_ms: 400, run: false, yields: false };
        tokio::select! { () = serve => {}, held = Steering::of(leader).hold(id, request) => panic!("{held:?}") }
    };
    stores.stalled_term(hold).await;
}

#[tokio::test]
async fn a_request_in_a_cut_from_the_only_host_costs_no_other_cluster() {
    let work = async |leader: &Arc<Leader>| {
        let mut only = FakeAgent::join(leader, "only");
        let ids = [start(leader, &mut only, 0).await, start(leader, &mut only, 0).await];
        only.hang_up();
        let lose = async {
            while leader.farm().limbo.is_empty() {
                leader.controller.note_request();
                tokio::time::sleep(Duration::from_millis(100)).await;
                assert!(leader.farm().clusters[&ids[1]].loss.is_none());
            }
        };
        tokio::time::pause();
        let lasting =
            async { tokio::join!(Hosts::of(leader).keep_watching_leases(), leader.doubt_caller(Some(ids[0]))) };
        tokio::select! { _ = lasting => {}, () = lose => tokio::time::resume() }
        FakeAgent::join_as(leader, FakeAgent::describe("only"), ids.map(|id| (id, PartState::Paused)).into()).unwrap();
        ids.map(|id| leader.farm().clusters.get(&id).is_some_and(Cluster::is_paused))
    };
    assert_eq!(Stores::new().term(usize::MAX, work).await, Some([false, true]));
}
