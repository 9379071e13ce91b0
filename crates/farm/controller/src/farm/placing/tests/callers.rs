//! Callers' requests, on a farm whose hosts differ or whose store is slow.

use super::*;
use crate::farm::state::Presence;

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

/// Lets this long pass on a paused clock, in which each knock at a host finds the same.
async fn count_silence(leader: &Arc<Leader>, host: &str, found: Presence, seconds: u64) {
    leader.farm().hosts.get_mut(host).unwrap().note_knock(found);
    tokio::time::pause();
    let _ = tokio::time::timeout(Duration::from_secs(seconds), Hosts::of(leader).keep_watching_leases()).await;
    tokio::time::resume();
}

#[tokio::test]
async fn what_a_request_costs_in_a_cut_from_the_only_host_depends_on_what_a_knock_finds() {
    for (found, only_reads, lives) in [
        (Presence::Answers, false, true),
        (Presence::Unreachable, true, true),
        (Presence::Unreachable, false, false),
        (Presence::Stalled, true, false),
        (Presence::Gone, true, false),
    ] {
        let work = async |leader: &Arc<Leader>| {
            let id = start(leader, &mut FakeAgent::join(leader, "only"), 0).await;
            let _request = if only_reads { &leader.onlookers } else { &leader.askers }.enter(Some(id));
            count_silence(leader, "only", found, 60).await;
            FakeAgent::join_as(leader, FakeAgent::describe("only"), vec![(id, PartState::Paused)]).unwrap();
            leader.farm().clusters.get(&id).is_some_and(Cluster::is_paused)
        };
        assert_eq!(Stores::new().term(usize::MAX, work).await, Some(lives), "{found:?} {only_reads}");
    }
}

#[tokio::test]
async fn a_closed_link_shortens_the_lease_only_of_an_agent_that_has_gone_and_a_drain_waits_for_any_other() {
    for found in [Presence::Answers, Presence::Unreachable, Presence::Gone] {
        let work = async |leader: &Arc<Leader>| {
            let mut only = FakeAgent::join(leader, "only");
            start(leader, &mut only, 0).await;
            only.hang_up();
            count_silence(leader, "only", found, 9).await;
            let is_lost_early = leader.farm().hosts["only"].record.lost_at_s.is_some();
            count_silence(leader, "only", found, 3).await;
            let host = Hosts::of(leader).drain("only", true).unwrap();
            assert_eq!((host.state, host.unmoved), (lockstep_api::HostState::Lost, 0));
            [is_lost_early, host.clusters == 0]
        };
        assert_eq!(Stores::new().term(usize::MAX, work).await, Some([found == Presence::Gone; 2]), "{found:?}");
    }
}

/// Serves the API, and gives a client of it.
fn client_of(leader: &Leader) -> lockstep_api::Client {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(crate::http::serve(listener, leader.controller.clone()));
    lockstep_api::Client::new(&url, "token").unwrap()
}

#[tokio::test]
async fn a_holds_renewal_waits_for_no_commit() {
    let stores = Stores::new();
    let id = placing(&stores, async |leader| start(leader, &mut FakeAgent::join(leader, "a"), 0).await).await;
    let renew = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join_as(leader, FakeAgent::describe("a"), vec![(id, PartState::Paused)]).unwrap();
        leader.controller.role.send_replace(crate::Role::Leading(leader.clone()));
        let request = client_of(leader).request(hyper::Method::PUT, &["clusters", &id.to_string(), "holds", "7"]);
        let request = request.header("prefer", "return=minimal").json(&serde_json::json!({"lease_ms": 400}));
        let serve = async {
            let call = agent.next_call().await;
            agent.answer(&call, Ok(Answer::Lease { lease: 7, clock_ns: 1 }));
        };
        assert_eq!(tokio::join!(request.timeout(Duration::from_secs(60)).send(), serve).0.unwrap().status(), 204);
    };
    stores.stalled_term(renew).await;
}

#[tokio::test]
async fn a_new_token_waits_until_somebody_leads() {
    let work = async |leader: &Arc<Leader>| {
        let (controller, client) = (&leader.controller, client_of(leader));
        controller
            .role
            .send_replace(crate::Role::Refusing { why: ErrorKind::Unavailable.because("restoring"), farm: None });
        let lead = async {
            until(|| controller.last_request.lock().is_some()).await;
            controller.role.send_replace(crate::Role::Leading(leader.clone()));
        };
        let grant =
            lockstep_api::team::Grant { team: "red".parse().unwrap(), can: [lockstep_api::team::Right::Read].into() };
        tokio::join!(client.create_token(&grant), lead).0.map(|_| leader.tokens().len())
    };
    assert_eq!(Stores::new().term(usize::MAX, work).await, Some(Ok(1)));
}

#[tokio::test]
async fn a_batch_that_is_named_by_dots_is_bad_input() {
    let work = async |leader: &Arc<Leader>| {
        leader.controller.role.send_replace(crate::Role::Leading(leader.clone()));
        let submission = lockstep_api::Submission { episodes: vec![episode(PLAIN)], repeat: 1, ..<_>::default() };
        for id in [".", ".."] {
            assert_eq!(client_of(leader).submit(id, &submission).await.unwrap_err().kind, ErrorKind::BadInput);
        }
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}

#[tokio::test]
async fn a_reader_is_told_at_once_that_the_only_host_is_lost_and_out_of_reach() {
    let work = async |leader: &Arc<Leader>| {
        let id = start(leader, &mut FakeAgent::join(leader, "only"), 0).await;
        count_silence(leader, "only", Presence::Unreachable, 11).await;
        crate::farm::Inspector::of(leader).status(id).await.unwrap_err().kind
    };
    assert_eq!(Stores::new().term(usize::MAX, work).await, Some(ErrorKind::Conflict));
}

#[tokio::test]
async fn a_client_waits_for_the_only_host_to_come_back_unless_it_prefers_not_to() {
    let work = async |leader: &Arc<Leader>| {
        let id = start(leader, &mut FakeAgent::join(leader, "only"), 0).await;
        count_silence(leader, "only", Presence::Unreachable, 11).await;
        leader.controller.role.send_replace(crate::Role::Leading(leader.clone()));
        let client = client_of(leader);
        let plain = client.request(hyper::Method::GET, &["clusters", &id.to_string()]).send().await.unwrap();
        (plain.status().as_u16(), client.status_within_reach(id).await.unwrap_err().kind)
    };
    assert_eq!(Stores::new().term(usize::MAX, work).await, Some((503, ErrorKind::Conflict)));
}
