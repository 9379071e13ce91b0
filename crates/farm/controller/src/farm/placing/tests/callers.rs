//! Clients' requests, on a farm whose hosts differ or whose store is slow.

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

/// Serves the API, and gives a client of it.
pub(super) fn client_of(leader: &Leader) -> lockstep_client::Client {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(crate::http::serve(listener, leader.controller.clone()));
    lockstep_client::Client::new(&url, "token").unwrap()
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
        // An agent's requests are noted as they arrive.
        let (controller, url) = (&leader.controller, client_of(leader).servers()[0].to_string());
        let client = lockstep_client::Client::for_agent(&url, "token", "noted").unwrap();
        controller
            .role
            .send_replace(crate::Role::Refusing { why: ErrorKind::Unavailable.because("restoring"), farm: None });
        let lead = async {
            until(|| controller.petitioners.lock().count(Duration::ZERO) > 0).await;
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
