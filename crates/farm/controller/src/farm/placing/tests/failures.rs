//! A failure that the leader has heard of is its episode's verdict.

use super::*;
use crate::farm::{hosts::stuck::Waits, state::ClusterRecord};
use futures_util::FutureExt;
use lockstep_api::{
    HostState,
    link::{Agent, Failed},
};
use lockstep_record::{Failure, Lookup, Lookups};

const TOOL: &str = "/usr/bin/tool";

fn failed() -> Record {
    Record::failed(Cause::Exited, "m exited with 1")
}

fn restart(leader: &Arc<Leader>, agent: FakeAgent, name: &str) -> FakeAgent {
    agent.hang_up();
    FakeAgent::join_as(leader, Agent { incarnation: 2, ..FakeAgent::describe(name) }, Vec::new()).unwrap()
}

/// Ends every cluster that starts from now on so, and gives the batch's reports.
async fn finish(leader: &Arc<Leader>, agents: &mut [FakeAgent], record: Record) -> Vec<Report> {
    while leader.farm().batches[BATCH].record.ended_at_s.is_none() {
        for agent in &mut *agents {
            agent.serve(|_| None).inspect(|id| agent.end(*id, record.clone()));
        }
        tokio::task::yield_now().await;
    }
    reports(leader).await
}

#[track_caller]
fn assert_failed(report: &Report, attempts: u32) {
    assert_eq!((report.outcome, &report.reason, report.attempts), (Outcome::Fail, &failed().reason, attempts));
}

#[tokio::test]
async fn nothing_that_a_later_attempt_comes_to_replaces_it() {
    let cut_off = Record::failed(Cause::RealLimit, "it took too long");
    for (later, attempts) in [(passed(0), 2), (cut_off, 2), (Record::failed(Cause::Broken, "its kernel died"), 5)] {
        let work = async |leader: &Arc<Leader>| {
            let mut agent = FakeAgent::join(leader, "a");
            submit(leader, BATCH, &[PLAIN], None).await;
            let id = agent.launch().await;
            agent.tell_failure(id, &failed());
            let agents = &mut [restart(leader, agent, "a"), FakeAgent::join(leader, "b")];
            finish(leader, agents, later.clone()).await
        };
        assert_failed(&placing(&Stores::new(), work).await[0], attempts);
    }
}

#[tokio::test]
async fn it_counts_though_its_attempt_was_given_up_for_a_stalled_disk_before_or_after_the_news() {
    for is_late in [false, true] {
        let work = async |leader: &Arc<Leader>| {
            let mut stalled = FakeAgent::join(leader, "stalled");
            submit(leader, BATCH, &[PLAIN], None).await;
            let (id, other) = (stalled.launch().await, FakeAgent::join(leader, "other"));
            (!is_late).then(|| stalled.tell_failure(id, &failed()));
            stalled.report_health(0, true);
            Hosts::of(leader).free_stuck_clusters(&mut leader.farm(), &mut Waits::new());
            until(|| !leader.farm().clusters.contains_key(&id)).await;
            is_late.then(|| stalled.tell_failure(id, &failed()));
            finish(leader, &mut [other], passed(0)).await
        };
        assert_failed(&placing(&Stores::new(), work).await[0], 2);
    }
}

#[tokio::test]
async fn one_shards_failure_outlives_another_shard_unless_that_ones_files_were_altered() {
    for spoiled in [false, true] {
        let work = async |leader: &Arc<Leader>| {
            let mut agents = ["a", "b"].map(|name| FakeAgent::join(leader, name));
            submit(leader, BATCH, &[&format!("spread = 2\n{PLAIN}count = 2\n")], None).await;
            let [a, b] = &mut agents;
            let (id, _) = tokio::join!(a.launch(), b.launch());
            a.tell_failure(id, &failed());
            a.end(id, failed());
            b.end(id, Record { spoiled, ..Record::failed(Cause::HostFault, "its disk failed") });
            finish(leader, &mut agents, passed(0)).await
        };
        let report = &placing(&Stores::new(), work).await[0];
        assert_eq!((report.outcome, report.attempts), (if spoiled { Outcome::Pass } else { Outcome::Fail }, 2));
    }
}

#[tokio::test]
async fn it_stands_though_its_host_is_closed_for_a_file_that_it_never_used() {
    let work = async |leader: &Arc<Leader>| {
        let mut agents = vec![FakeAgent::join(leader, "a")];
        submit(leader, BATCH, &[PLAIN], None).await;
        let id = agents[0].launch().await;
        agents[0].tell_failure(id, &failed());
        submit(leader, "other", &[PLAIN], None).await;
        let other = agents[0].launch().await;
        agents.extend(["b", "c"].map(|name| FakeAgent::join(leader, name)));
        agents[1..].iter_mut().for_each(|agent| agent.files.push(TOOL.to_owned()));
        agents[0].end(other, Record { lookups: Lookups::new([(TOOL.as_bytes(), Lookup::Absent)]), ..failed() });
        while leader.farm().hosts["a"].state() != HostState::Closed {
            agents.iter_mut().for_each(|agent| _ = agent.serve(|_| None));
            tokio::task::yield_now().await;
        }
        agents[0].end(id, failed());
        finish(leader, &mut agents, passed(0)).await
    };
    assert_failed(&placing(&Stores::new(), work).await[0], 1);
}

#[tokio::test]
async fn it_is_void_if_the_run_missed_a_file_though_its_record_never_comes() {
    let work = async |leader: &Arc<Leader>| {
        let mut sick = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[PLAIN], None).await;
        let (id, lookups) = (sick.launch().await, |lookup| Lookups::new([(TOOL.as_bytes(), lookup)]));
        let [mut b, mut c] = ["b", "c"].map(|name| FakeAgent::join(leader, name));
        [&mut b, &mut c].into_iter().for_each(|agent| agent.files.push(TOOL.to_owned()));
        sick.tell_failure(id, &Record { lookups: lookups(Lookup::Absent), ..failed() });
        let agents = &mut [restart(leader, sick, "a"), b, c];
        finish(leader, agents, Record { lookups: lookups(Lookup::Found), ..passed(0) }).await
    };
    let report = &placing(&Stores::new(), work).await[0];
    assert!(report.outcome == Outcome::Pass && report.retries[0].contains("a lacks"), "{report:?}");
}

#[tokio::test]
async fn one_that_comes_without_its_lookups_is_judged_by_the_files_that_it_missed() {
    for (missed, outcome) in [(TOOL, Outcome::Pass), ("/usr/bin/nowhere", Outcome::Fail)] {
        let work = async |leader: &Arc<Leader>| {
            let mut sick = FakeAgent::join(leader, "a");
            submit(leader, BATCH, &[PLAIN], None).await;
            let failure = Failure { missed: vec![missed.to_owned()], ..failed().failure().unwrap() };
            let left = vec![(sick.launch().await, Failed::new(failure, Lookups::default()))];
            let [mut b, mut c] = ["b", "c"].map(|name| FakeAgent::join(leader, name));
            [&mut b, &mut c].into_iter().for_each(|agent| agent.files.push(TOOL.to_owned()));
            Hosts::of(leader).hear_failures("a", left);
            let later = Record { lookups: Lookups::new([(TOOL.as_bytes(), Lookup::Found)]), ..passed(0) };
            finish(leader, &mut [restart(leader, sick, "a"), b, c], later).await
        };
        assert_eq!(placing(&Stores::new(), work).await[0].outcome, outcome);
    }
}

#[tokio::test]
async fn nothing_starts_that_the_next_leader_would_not_know_of() {
    let stores = Stores::new();
    placing(&stores, async |leader| submit(leader, BATCH, &[PLAIN], None).await).await;
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        let placed = async {
            until(|| leader.farm().clusters.values().next().is_some()).await;
            for _ in 0..100 {
                tokio::task::yield_now().await;
            }
        };
        tokio::select! { never = crate::farm::placing::keep_placing(leader) => match never {}, () = placed => {} }
        assert!(agent.next_call().now_or_never().is_none());
    };
    stores.stalled_term(work).await;
}

#[test]
fn the_flags_that_38a5cfa4_stored_still_bar_a_pass() {
    let loss = r#"{"reason":"lost","of_host":true,"bad_input":false,"had_failed":true}"#;
    let cluster = r#"{"origin":{"Caller":{"episode":"e"}},"hosts":[],"source":null,"owner":null,"has_failed":true}"#;
    let stored = [
        serde_json::from_str::<Loss>(loss).unwrap().failure,
        serde_json::from_str::<ClusterRecord>(cluster).unwrap().failure,
    ];
    assert!(stored.iter().all(|failure| failure.as_ref().is_some_and(|it| !it.cause.outcome().is_clean())));
}
