//! Orders for a cluster that is still starting.

use super::*;
use crate::farm::hosts::fake::FakeAgent;
use lockstep_api::{
    HoldRequest,
    link::{Answer, Command, Request},
};

#[tokio::test]
async fn an_order_waits_until_its_clusters_host_has_it() {
    for order in ["pause", "resume", "fault", "hold"] {
        let work = async |leader: &Arc<Leader>| {
            let (mut agent, steering) = (FakeAgent::join(leader, HOST), Steering::of(leader));
            let id = add_callers(leader).await;
            let give = async {
                match order {
                    "pause" => steering.pause(id).await.map(drop),
                    "resume" => steering.resume(id, None).await.map(drop),
                    "fault" => steering.fault(id, "kill = 'm'").await.map(drop),
                    _ => steering.hold(id, HoldRequest { lease_ms: 1000, run: false, yields: false }).await.map(drop),
                }
            };
            let serve = async {
                let early = agent.next_call().await;
                agent.answer(&early, Err(ErrorKind::Conflict.because("the cluster has ended")));
                agent.report(id, PartState::Running);
                loop {
                    let call = agent.next_call().await;
                    if !matches!(call.request, Request::Command(Command::Status)) {
                        return;
                    }
                    agent.answer(&call, Ok(Answer::Done));
                }
            };
            tokio::select! {
                answer = give => panic!("{order} never reached the cluster: {answer:?}"),
                () = serve => {}
            }
        };
        Stores::new().lead(work).await;
    }
}
