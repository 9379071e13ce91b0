//! What the store keeps of batches and hosts.

use super::*;
use crate::farm::{Hosts, hosts::fake::FakeAgent};
use futures_util::FutureExt;
use lockstep_episode::Member;
use serde_json::{Value, json};

/// Its members are numbered, and yet of two tables.
fn submission(episodes: usize) -> Submission {
    let member = |name: &str| Member { verdict: true, table: name.to_owned(), ..Member::new(name, ["true"]) };
    let episodes = vec![Episode::new("e", vec![member("db0"), member("db1")]); episodes];
    Submission { episodes, repeat: 1, keep_warps: true, ..Submission::default() }
}

#[tokio::test]
async fn a_batchs_record_does_not_grow_with_episodes_of_one_name() {
    let stores = Stores::new();
    stores.lead(async |leader| Batches::of(leader).submit(BATCH, submission(2000)).await.unwrap()).await;
    assert!(stores.backup().await.values::<serde_json::Value>().unwrap().iter().all(|it| it.to_string().len() < 980));
    let batch = stores.lead(async |leader| Batches::of(leader).describe(BATCH).unwrap()).await;
    assert_eq!(batch.namesakes, Vec::from_iter(1..2000));
}

#[tokio::test]
async fn a_batch_of_an_earlier_release_is_described_whole_and_is_known_when_it_is_submitted_again() {
    let (stores, key) = (Stores::new(), format!("batch/{BATCH}"));
    let accept = async |leader: &Arc<Leader>| {
        Batches::of(leader).submit(BATCH, submission(2)).await.unwrap();
        Batches::of(leader).cancel(BATCH).await.unwrap();
        leader.journal.durable().await.unwrap();
        let (mut record, mut old): (Value, _) =
            (leader.store().get(&key).await.unwrap().unwrap(), json!(submission(2)));
        for episode in old["episodes"].as_array_mut().unwrap() {
            for member in episode["members"].as_array_mut().unwrap() {
                member.as_object_mut().unwrap().remove("table");
            }
        }
        record["submission"] = leader.objects().put_value(&old).await.unwrap().into();
        record.as_object_mut().unwrap().retain(|field, _| field != "keep_warps" && !field.starts_with("namesake"));
        leader.journal.write([Write::put(key.clone(), &record)]);
        leader.journal.durable().await.unwrap();
    };
    stores.lead(accept).await;
    let repeat = async |leader: &Arc<Leader>| {
        assert_eq!(Batches::of(leader).submit(BATCH, submission(3)).await.unwrap_err().kind, ErrorKind::Conflict);
        Batches::of(leader).submit(BATCH, submission(2)).await.unwrap()
    };
    let batch = stores.lead(repeat).await;
    assert_eq!((batch.queued, batch.keep_warps, batch.namesakes), (0, true, vec![1]));
}

#[tokio::test]
async fn a_host_that_is_long_gone_is_forgotten_unless_it_was_drained() {
    let mut stores = Stores::new();
    Arc::get_mut(&mut stores.controller).unwrap().config.retention = Duration::from_secs(1);
    let work = async |leader: &Arc<Leader>| {
        ["drained", "other"].map(|name| FakeAgent::join(leader, name)).into_iter().for_each(FakeAgent::hang_up);
        Hosts::of(leader).drain("drained", true).unwrap();
        leader.farm().hosts.iter_mut().for_each(|(_, host)| host.record.lost_at_s = Some(0));
        Sweeper::of(leader).sweep_once().await.unwrap();
        Vec::from_iter(leader.farm().hosts.keys().cloned())
    };
    assert_eq!(stores.lead(work).await, ["drained"]);
}

#[tokio::test(start_paused = true)]
async fn no_host_hears_of_a_cancel_or_a_removal_that_is_not_committed() {
    use lockstep_api::link::{Command, Request};
    for is_callers in [false, true] {
        let stores = Stores::new();
        let add =
            async |leader: &Arc<Leader>| if is_callers { add_callers(leader).await } else { add_trunk(leader).await };
        let id = stores.lead(add).await;
        let stop = async |leader: &Arc<Leader>| {
            let parts = vec![(id, PartState::Running)];
            let mut agent = FakeAgent::join_as(leader, FakeAgent::describe(HOST), parts).unwrap();
            let _ = match is_callers {
                true => Steering::of(leader).remove(id).now_or_never(),
                false => Batches::of(leader).cancel(BATCH).now_or_never().map(|it| it.map(drop)),
            };
            agent.report(id, PartState::Paused);
            tokio::time::timeout(Duration::from_secs(60), agent.next_call()).await.map(|call| call.request)
        };
        stores.stalled_term(async |leader| assert!(stop(leader).await.is_err())).await;
        let request = stores.lead(stop).await.unwrap();
        assert!(matches!(
            (is_callers, request),
            (true, Request::Remove) | (false, Request::Command(Command::CutOff { .. }))
        ));
    }
}

#[tokio::test]
async fn each_branch_that_gets_its_trunks_verdict_counts_as_an_episode() {
    let work = async |leader: &Arc<Leader>| {
        end(leader, add_trunk(leader).await).await;
        leader.controller.metrics.encode(&leader.gauges())
    };
    let metrics = Stores::new().lead(work).await;
    assert!(
        metrics.lines().any(|line| line.starts_with("lockstep_episodes_total") && line.ends_with(" 3")),
        "{metrics}"
    );
}

#[test]
fn a_lone_branchs_drawn_faults_compare_equal_to_an_earlier_releases() {
    let heal = lockstep_episode::Fault::new(1, lockstep_episode::Action::Heal);
    let [old, new] = [false, true].map(|drawn| {
        let mut lone = Episode { faults: vec![lockstep_episode::Fault { drawn, ..heal.clone() }], ..episode() };
        lone.forget_marks();
        lone
    });
    assert_eq!(old, new);
}
