//! Hosts that live, and lack a file, are slow or are stuck.

use super::*;
use crate::farm::{hosts::stuck::Waits, tests::add_callers};
use lockstep_api::{DrainRequest, HostState};
use lockstep_record::{Lookup, Lookups, Resumed};
use rand::{Rng, SeedableRng, rngs::StdRng};

const SEQ: &str = "/usr/bin/seq";
const SPEED: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sickness {
    None,
    /// Its runs fail, or skip their checks and pass.
    Lacks(Outcome),
    Slow,
}

fn state_of(leader: &Leader, host: &str) -> HostState {
    leader.farm().hosts[host].state()
}

/// The first is the one that may be sick.
fn join_all(leader: &Arc<Leader>, hosts: usize, sickness: Sickness) -> Vec<FakeAgent> {
    let mut agents = Vec::from_iter((0..hosts).map(|nth| FakeAgent::join(leader, &format!("h{nth}"))));
    for (nth, agent) in agents.iter_mut().enumerate() {
        agent.files.extend((nth > 0 || !matches!(sickness, Sickness::Lacks(_))).then(|| SEQ.to_owned()));
        agent.report_health(if nth == 0 && sickness == Sickness::Slow { SPEED / 5 } else { SPEED << (nth % 2) }, false);
    }
    leader.judge_speeds(&mut leader.farm());
    agents
}

/// A run that has looked for `seq`, and for a file that no host has.
fn ran(agent: &FakeAgent, outcome: Outcome, reason: &str) -> Record {
    let lookup = |path| if agent.files.iter().any(|own| own == path) { Lookup::Found } else { Lookup::Absent };
    let lookups = Lookups::new(["/usr/local/bin/seq", SEQ].map(|path| (path.as_bytes(), lookup(path))));
    Record { outcome: Some(outcome), reason: Some(reason.to_owned()), lookups, ..Record::default() }
}

/// Serves until the batch has so many verdicts.
async fn play(
    leader: &Leader,
    agents: &mut [FakeAgent],
    verdicts: u64,
    mut run: impl FnMut(usize, &FakeAgent) -> Record,
) {
    while leader.farm().batches[BATCH].kept() < verdicts {
        for (nth, agent) in agents.iter_mut().enumerate() {
            agent.serve(|_| None).inspect(|id| agent.end(*id, run(nth, agent)));
        }
        tokio::task::yield_now().await;
    }
}

/// Each run draws anew, so one that is repeated for its failure would most likely pass.
#[tokio::test]
async fn a_failure_of_one_run_in_twenty_is_reported_at_that_rate_whatever_one_host_does() {
    const RUNS: u32 = 400;
    for sickness in [Sickness::None, Sickness::Lacks(Outcome::Fail), Sickness::Lacks(Outcome::Pass), Sickness::Slow] {
        let (stores, rng, mut planted) = (Stores::new(), &mut StdRng::seed_from_u64(1), Vec::new());
        let mut run = |host: usize, agent: &FakeAgent| match sickness {
            Sickness::Lacks(outcome) if host == 0 => ran(agent, outcome, "wrong"),
            Sickness::Slow if host == 0 => ran(agent, Outcome::Fail, "wrong"),
            _ => {
                planted.push(rng.random_ratio(1, 20));
                ran(agent, if planted[planted.len() - 1] { Outcome::Fail } else { Outcome::Pass }, "right")
            }
        };
        let work = async |leader: &Arc<Leader>| {
            let mut agents = join_all(leader, 12, sickness);
            let submission = Submission { episodes: vec![episode(PLAIN)], repeat: RUNS, ..Submission::default() };
            Batches::of(leader).submit(BATCH, submission).await.unwrap();
            play(leader, &mut agents, RUNS.into(), &mut run).await;
            let closed = Hosts::of(leader).list().into_iter().filter(|host| host.state == HostState::Closed);
            (reports(leader).await, Vec::from_iter(closed.map(|host| host.name)))
        };
        let (reports, closed) = placing(&stores, work).await;
        assert_eq!(closed, Vec::from_iter((sickness != Sickness::None).then_some("h0")));
        assert!(reports.iter().all(|it| it.reason.as_deref() == Some("right") && it.host_notices.is_empty()));
        // No run on a healthy host was repeated.
        let failed = reports.iter().filter(|report| report.outcome == Outcome::Fail).count();
        assert_eq!((reports.len(), failed), (planted.len(), planted.iter().filter(|it| **it).count()), "{sickness:?}");
        assert!(reports.len() == RUNS as usize && (10..=30).contains(&failed));
        if let Sickness::Lacks(outcome) = sickness {
            let why = "host h0 lacks /usr/bin/seq, unlike 11 of the 12 hosts; the outcome there was";
            let kept = format!("{why} {}: wrong", lockstep_api::word(outcome));
            assert!(reports.iter().any(|report| report.retries == [kept.clone()] && !report.flaky));
        }
    }
}

#[tokio::test]
async fn a_verdict_stands_while_nobody_can_know_and_gets_a_notice_once_its_host_is_found_out() {
    let stores = Stores::new();
    let of_two = async |leader: &Arc<Leader>| {
        let mut agents = join_all(leader, 2, Sickness::Lacks(Outcome::Fail));
        submit(leader, BATCH, &[PLAIN], None).await;
        play(leader, &mut agents, 1, |_, agent| ran(agent, Outcome::Fail, "wrong")).await;
        assert!(Hosts::of(leader).list()[0].doubt.is_some() && state_of(leader, "h0") == HostState::Up);
        reports(leader).await.remove(0)
    };
    let first = placing(&stores, of_two).await;
    assert!(first.attempts == 1 && first.host_notices[0].contains("cannot tell which is right"), "{first:?}");

    let serve_until = async |leader: &Arc<Leader>, agents: &mut [FakeAgent], state| {
        let serve = async {
            while state_of(leader, "h0") != state {
                for agent in &mut *agents {
                    agent.serve(|_| None).inspect(|id| agent.end(*id, ran(agent, Outcome::Pass, "")));
                }
                tokio::task::yield_now().await;
            }
        };
        tokio::select! { never = leader.keep_judging_hosts() => match never {}, () = serve => {} }
    };
    let of_three = async |leader: &Arc<Leader>| {
        let mut agents = join_all(leader, 3, Sickness::Lacks(Outcome::Fail));
        submit(leader, "later", &[PLAIN], None).await;
        serve_until(leader, &mut agents, HostState::Closed).await;
    };
    placing(&stores, of_three).await;
    let successor = async |leader: &Arc<Leader>| {
        let mut agents = join_all(leader, 3, Sickness::Lacks(Outcome::Fail));
        assert_eq!(state_of(leader, "h0"), HostState::Closed);
        agents[0].files.push(SEQ.to_owned());
        serve_until(leader, &mut agents, HostState::Up).await;
        reports(leader).await.remove(0)
    };
    let mut last = placing(&stores, successor).await;
    assert!(last.host_notices.pop().unwrap().starts_with("host h0 was closed after this verdict, since it lacks"));
    assert_eq!(last, first);
}

#[tokio::test]
async fn a_new_leader_waits_for_the_hosts_that_could_confirm_a_file() {
    let stores = Stores::new();
    let start = async |leader: &Arc<Leader>| {
        let mut agents = join_all(leader, 3, Sickness::Lacks(Outcome::Fail));
        submit(leader, BATCH, &[PLAIN], None).await;
        agents[0].launch().await
    };
    let id = placing(&stores, start).await;
    let finish = async |leader: &Arc<Leader>| {
        let sick = FakeAgent::join_as(leader, FakeAgent::describe("h0"), vec![(id, PartState::Running)]).unwrap();
        sick.end(id, ran(&sick, Outcome::Fail, "wrong"));
        for _ in 0..100 {
            tokio::task::yield_now().await;
        }
        let mut agents = vec![sick, FakeAgent::join(leader, "h1"), FakeAgent::join(leader, "h2")];
        agents[1..].iter_mut().for_each(|agent| agent.files.push(SEQ.to_owned()));
        play(leader, &mut agents, 1, |_, agent| ran(agent, Outcome::Pass, "right")).await;
        reports(leader).await.remove(0)
    };
    let report = placing(&stores, finish).await;
    assert!(report.outcome == Outcome::Pass && report.retries[0].contains("h0 lacks"), "{report:?}");
}

#[tokio::test]
async fn a_failure_that_looked_for_a_missing_file_is_not_hidden_by_a_pass_that_never_does() {
    let work = async |leader: &Arc<Leader>| {
        let mut agents = join_all(leader, 3, Sickness::Lacks(Outcome::Fail));
        submit(leader, BATCH, &[PLAIN], None).await;
        play(leader, &mut agents, 1, |host, it| if host == 0 { ran(it, Outcome::Fail, "real") } else { passed(0) })
            .await;
        reports(leader).await.remove(0)
    };
    let Report { outcome, reason, retries, .. } = placing(&Stores::new(), work).await;
    assert!(outcome == Outcome::Incomplete && reason.unwrap().ends_with("the failure may be real"));
    assert!(retries[0].ends_with("fail: real"));
}

#[tokio::test]
async fn a_miss_voids_a_run_on_a_host_that_stays_open_until_every_host_has_had_one() {
    for (lacking, outcome, notices) in [(2, Outcome::Pass, 0), (3, Outcome::Fail, 1)] {
        let paths = ["/usr/0", "/usr/1", "/usr/2"];
        let work = async |leader: &Arc<Leader>| {
            let mut agents = join_all(leader, 3, Sickness::None);
            for (host, agent) in agents.iter_mut().enumerate() {
                agent
                    .files
                    .extend((0..3).filter(|nth| *nth != host || host >= lacking).map(|nth| paths[nth].to_owned()));
            }
            submit(leader, BATCH, &[PLAIN], None).await;
            let run = |host: usize, _: &FakeAgent| {
                let lookup = |nth| if nth == host && host < lacking { Lookup::Absent } else { Lookup::Found };
                let lookups = Lookups::new((0..3).map(|nth| (paths[nth].as_bytes(), lookup(nth))));
                Record {
                    outcome: Some(if host < lacking { Outcome::Fail } else { Outcome::Pass }),
                    lookups,
                    ..passed(0)
                }
            };
            play(leader, &mut agents, 1, run).await;
            reports(leader).await.remove(0)
        };
        let report = placing(&Stores::new(), work).await;
        assert!(
            report.outcome == outcome && report.host_notices.len() == notices && report.attempts >= 3,
            "{report:?}"
        );
    }
}

#[tokio::test]
async fn a_run_that_went_on_from_a_checkpoint_is_judged_by_its_earlier_hosts_too() {
    for (is_resumed, is_closed_in_time) in itertools::iproduct!([true, false], [true, false]) {
        let work = async |leader: &Arc<Leader>| {
            let mut first = FakeAgent::join(leader, "h0");
            submit(leader, BATCH, &[PLAIN], None).await;
            first.launch().await;
            Hosts::of(leader).drain("h0", true).unwrap();
            first.hang_up();
            let reborn = lockstep_api::link::Agent { incarnation: 2, ..FakeAgent::describe("h0") };
            let mut agents =
                vec![FakeAgent::join_as(leader, reborn, Vec::new()).unwrap(), FakeAgent::join(leader, "h1")];
            let second = agents[1].launch().await;
            agents.push(FakeAgent::join(leader, "h2"));
            let close = |agents: &[FakeAgent]| {
                agents.iter().zip([SPEED / 5, SPEED, SPEED]).for_each(|(it, speed)| it.report_health(speed, false));
                leader.judge_speeds(&mut leader.farm());
            };
            is_closed_in_time.then(|| close(&agents));
            let resumed = is_resumed.then_some(Resumed { at_ns: 1, wall_ns: 1 });
            agents[1].end(second, Record { resumed, ..passed(0) });
            play(leader, &mut agents, 1, |_, _| passed(0)).await;
            close(&agents);
            reports(leader).await.remove(0)
        };
        let report = placing(&Stores::new(), work).await;
        assert_eq!(report.attempts, 2 + u32::from(is_resumed && is_closed_in_time), "{report:?}");
        assert_eq!(report.host_notices.len(), usize::from(is_resumed && !is_closed_in_time), "{report:?}");
    }
}

fn free_stuck_for(leader: &Arc<Leader>, waits: &mut Waits, seconds: u32) {
    (0..seconds).for_each(|_| Hosts::of(leader).free_stuck_clusters(&mut leader.farm(), waits));
}

#[tokio::test]
async fn an_episode_leaves_a_stalled_disk_once_another_host_is_open_and_its_late_verdict_is_not_heard() {
    let work = async |leader: &Arc<Leader>| {
        let mut stalled = FakeAgent::join(leader, "stalled");
        submit(leader, BATCH, &[PLAIN], None).await;
        let first = stalled.launch().await;
        stalled.report_health(SPEED, true);
        free_stuck_for(leader, &mut Waits::new(), 100);
        assert!(state_of(leader, "stalled") == HostState::Closed && leader.farm().clusters[&first].loss.is_none());

        let mut sound = FakeAgent::join(leader, "sound");
        free_stuck_for(leader, &mut Waits::new(), 1);
        let second = sound.launch().await;
        stalled.report_health(SPEED, false);
        stalled.end(first, Record::failed(Cause::Exited, "late"));
        assert_eq!(stalled.next_removal().await, first);
        sound.end(second, passed(0));
        reports(leader).await
    };
    let [report] = &placing(&Stores::new(), work).await[..] else { panic!("it has two verdicts") };
    assert!(report.outcome == Outcome::Pass && report.retries == ["host stalled is stuck: its disk has stalled"]);
}

#[tokio::test]
async fn a_cancel_a_limit_and_a_deadline_hold_on_a_host_that_ends_nothing() {
    for (order, has_stalled) in itertools::iproduct!(["cancel", "limit", "deadline"], [true, false]) {
        let work = async |leader: &Arc<Leader>| {
            let (mut agent, waits) = (FakeAgent::join(leader, crate::farm::tests::HOST), &mut Waits::new());
            let id = if order == "deadline" {
                add_callers(leader).await
            } else {
                submit(leader, BATCH, &[PLAIN], None).await;
                agent.launch().await
            };
            agent.report(id, PartState::Running);
            match order {
                "cancel" => drop(futures_util::FutureExt::now_or_never(Batches::of(leader).cancel(BATCH))),
                "limit" => agent.report_overdue(id),
                _ => {
                    let drain = DrainRequest { drain: true, deadline_ms: Some(0) };
                    Hosts::of(leader).set_drain(crate::farm::tests::HOST, drain).unwrap();
                    let failed = until(|| leader.farm().clusters[&id].loss.is_some());
                    tokio::select! { never = leader.keep_draining() => match never {}, () = failed => {} }
                }
            }
            until(|| order != "cancel" || leader.farm().clusters[&id].cut_off.is_some()).await;
            agent.report_health(SPEED, has_stalled);
            free_stuck_for(leader, waits, if has_stalled { 0 } else { 60 });
            assert!(!leader.farm().clusters[&id].life.is_closing());
            free_stuck_for(leader, waits, 1);
            until(|| !leader.farm().clusters.contains_key(&id)).await;
            assert_eq!(agent.next_removal().await, id);
            if order == "cancel" {
                assert_eq!(reports(leader).await[0].outcome, Outcome::Incomplete);
            }
        };
        placing(&Stores::new(), work).await;
    }
}

#[tokio::test]
async fn nothing_more_grows_from_stored_trunks_once_a_host_is_found_to_be_slow() {
    use lockstep_api::catalog::{Label, Request};
    let (id, cost) = (ClusterId(1), Duration::ZERO);
    let label = Label { id, key: [0; 32], at_ns: 1, past: None, boot: id, epoch_ns: 0, memory_bytes: 1, cost };
    let serves = async |leader: &Arc<Leader>| {
        !leader.ask_catalog(Request::Claim { boot: id, branches: 1 }).await.unwrap().is_empty()
    };
    let (stores, work) = (Stores::new(), async |leader: &Arc<Leader>| {
        let agents = join_all(leader, 3, Sickness::None);
        leader.ask_catalog(Request::Offer { label, age: Duration::ZERO }).await.unwrap();
        leader.ask_catalog(Request::Finish { id, bytes: 1, left: 50 }).await.unwrap();
        assert!(serves(leader).await);
        agents[0].report_health(SPEED / 5, false);
        leader.judge_speeds(&mut leader.farm());
        serves(leader).await
    });
    assert!(!placing(&stores, work).await && !placing(&stores, serves).await);
}
