//! Where and when an episode is tried again.

use super::*;
use lockstep_api::Error;
use std::time::Instant;

const SPREAD: &str = "spread = 2\n[[member]]\nname = 'm'\ncount = 2\nverdict = true\ncommand = ['true']\n";

/// Plays hosts until the batch has ended. `refusal` goes by host and shard, and `ending` by a cluster's hosts.
async fn play(
    leader: &Arc<Leader>,
    names: &[&str],
    text: &str,
    refusal: impl Fn(&str, u16) -> Option<Error>,
    ending: impl Fn(&[String]) -> Record,
) -> Report {
    let mut agents = Vec::from_iter(names.iter().map(|name| (*name, FakeAgent::join(leader, name))));
    submit(leader, BATCH, &[text], None).await;
    while leader.farm().batches[BATCH].record.ended_at_s.is_none() {
        for (name, agent) in &mut agents {
            if let Some(id) = agent.serve(|part| refusal(name, part)) {
                let hosts = leader.farm().clusters[&id].hosts();
                agent.end(id, ending(&hosts));
            }
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    reports(leader).await.remove(0)
}

#[tokio::test]
async fn a_spread_episode_finds_the_hosts_that_reach_each_other() {
    let ending = |hosts: &[String]| match hosts.iter().any(|host| host == "a") {
        true => Record::failed(Cause::LostPeer, "the link is cut"),
        false => passed(1),
    };
    let work = async |leader: &Arc<Leader>| play(leader, &["a", "b", "c"], SPREAD, |_, _| None, ending).await;
    assert_eq!(placing(&Stores::new(), work).await.outcome, Outcome::Pass);
}

#[tokio::test]
async fn it_finds_them_too_if_only_one_host_can_run_its_first_part() {
    for cut in ["a", "b"] {
        let ending = |hosts: &[String]| match hosts.iter().any(|host| host == cut) {
            true => Record::failed(Cause::LostPeer, "the link is cut"),
            false => passed(1),
        };
        let refusal = |host: &str, part| (part == 0 && host != "c").then(|| ErrorKind::BadInput.because("no"));
        let work = async |leader: &Arc<Leader>| play(leader, &["a", "b", "c"], SPREAD, refusal, ending).await;
        assert_eq!(placing(&Stores::new(), work).await.outcome, Outcome::Pass);
    }
}

#[tokio::test]
async fn an_episode_leaves_a_host_that_cannot_download() {
    let refusal = |host: &str, _| (host == "a").then(|| ErrorKind::Unavailable.because("no download"));
    let work = async |leader: &Arc<Leader>| play(leader, &["a", "b"], PLAIN, refusal, |_| passed(1)).await;
    assert_eq!(placing(&Stores::new(), work).await.outcome, Outcome::Pass);
}

#[tokio::test]
async fn a_spread_episode_is_bad_input_only_if_every_host_refuses_one_part() {
    for (special, fit) in [0, 1].into_iter().flat_map(|part| ["a", "b", "c", "none"].map(|host| (part, host))) {
        let refusal = |host: &str, part| (part == special && host != fit).then(|| ErrorKind::BadInput.because("no"));
        let work = async |leader: &Arc<Leader>| play(leader, &["a", "b", "c"], SPREAD, refusal, |_| passed(1)).await;
        let report = placing(&Stores::new(), work).await;
        assert_eq!(
            (report.outcome == Outcome::Pass, report.bad_input),
            (fit != "none", fit == "none"),
            "{special} {fit}"
        );
    }
}

#[tokio::test]
async fn a_new_leader_waits_for_a_host_that_has_run_an_episode_however_long_it_is_lost() {
    let stores = Stores::new();
    let begin = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "new");
        submit(leader, BATCH, &[PLAIN], None).await;
        let id = agent.launch().await;
        until(|| leader.farm().queue_mut(BATCH).unwrap().fitness.of(0).is_proven("new")).await;
        Hosts::of(leader).drain("new", true).unwrap();
        agent.end(id, Record::failed(Cause::HostFault, "its host is going down"));
    };
    placing(&stores, begin).await;
    let finish = async |leader: &Arc<Leader>| {
        leader
            .farm()
            .hosts
            .iter_mut()
            .for_each(|(_, host)| (host.record.lost_at_s, host.record.given_up) = (Some(0), true));
        FakeAgent::join(leader, "old").refuse(ErrorKind::BadInput.because("no such program")).await;
        waits_for(leader, BATCH, "host new, which is lost").await;
        let mut agent = FakeAgent::join(leader, "new");
        Hosts::of(leader).drain("new", false).unwrap();
        let id = agent.launch().await;
        agent.end(id, passed(1));
        assert_eq!(reports(leader).await[0].outcome, Outcome::Pass);
        leader.journal.durable().await.unwrap();
        assert!(leader.store().all::<serde_json::Value>("proven/").await.unwrap().is_empty());
    };
    placing(&stores, finish).await;
}

#[tokio::test]
async fn a_trunk_that_leaves_the_only_host_little_disk_is_forked_until_a_branch_is_lost() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[&forking(&[1, 1, 1])], None).await;
        let trunk = agent.launch().await;
        agent.report_disk(20 << 20);
        let settle = agent.next_call().await;
        agent.report(trunk, PartState::Paused);
        agent.answer(&settle, Ok(Answer::Done));
        for record in [passed(1), Record::failed(Cause::Shortage, "the disk is full")] {
            let copies = serve_fork(&mut agent, SECOND_NS, SECOND_NS).await;
            assert_eq!(copies.len(), 1);
            agent.end(copies[0], record);
        }
        until(|| leader.farm().clusters.is_empty()).await;
        waits_for(leader, BATCH, "free disk").await;
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_trunk_that_leaves_the_only_host_no_disk_is_given_up() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[&forking(&[1, 1])], Some(1)).await;
        let trunk = pause_trunk(&mut agent).await;
        let copy = serve_fork(&mut agent, SECOND_NS, SECOND_NS).await[0];
        agent.report_disk(0);
        agent.end(copy, passed(1));
        until(|| leader.farm().clusters[&trunk].loss.is_some()).await;
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_starved_branch_holds_up_neither_its_siblings_nor_its_kind() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        agent.report_memory(MEMORY_BYTES / 3);
        submit(leader, "large", &[&forking(&[1, 1, 1])], Some(1)).await;
        pause_trunk(&mut agent).await;
        for (branch, record) in (0..).zip([Record::failed(Cause::Outgrown, "it was shed"), passed(1), passed(1)]) {
            let copy = serve_fork(&mut agent, SECOND_NS, SECOND_NS).await[0];
            let origin = leader.farm().clusters[&copy].origin.clone();
            assert!(matches!(origin, Origin::Batch { slot, .. } if slot.branch == Some(branch)), "{origin:?}");
            agent.end(copy, record);
            if branch == 0 {
                let lapse = Instant::now() + Duration::from_secs(5);
                let farm = &mut *leader.farm();
                let open = farm.queue_mut("large").unwrap().open_mut(ROOT).unwrap();
                assert_eq!(open.starved_bytes(Some(0), lapse), 0, "it is tried again in the end");
            }
        }
        waits_for(leader, "large", "other programs").await;
        submit(leader, BATCH, &[PLAIN], None).await;
        let id = agent.launch().await;
        assert_eq!(leader.farm().clusters[&id].batch(), Some(BATCH));
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_shortage_beside_another_agents_work_on_one_machine_is_not_the_episodes_own() {
    let work = async |leader: &Arc<Leader>| {
        let mut first = FakeAgent::join(leader, "a");
        let twin = lockstep_api::link::Agent { name: "b".into(), home: 0, ..FakeAgent::describe("a") };
        let mut second = FakeAgent::join_as(leader, twin, Vec::new()).unwrap();
        submit(leader, BATCH, &[PLAIN, &format!("name = 'other'\n{PLAIN}")], None).await;
        let (id, _) = tokio::join!(first.launch(), second.launch());
        first.end(id, Record::failed(Cause::Outgrown, "it was shed"));
        assert!(leader.farm().queue_mut(BATCH).unwrap().retries(ROOT)[0].of_host);
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn starving_uses_up_attempts_only_if_the_host_could_not_hold_the_caps() {
    for (count, counts) in [(1, false), (101, true)] {
        let work = async |leader: &Arc<Leader>| {
            let mut agent = FakeAgent::join(leader, "a");
            agent.report_memory(MEMORY_BYTES / 3);
            submit(leader, BATCH, &[&format!("{PLAIN}count = {count}\nmemory = '1GiB'")], None).await;
            let id = agent.launch().await;
            agent.end(id, Record::failed(Cause::Outgrown, "it was shed"));
            let loss = leader.farm().queue_mut(BATCH).unwrap().retries(ROOT).remove(0);
            assert_eq!((loss.of_host, loss.counts()), (true, counts));
        };
        placing(&Stores::new(), work).await;
    }
}

#[tokio::test]
async fn an_episode_that_only_one_host_can_lead_does_not_wait_for_a_full_host_beside_an_idle_one() {
    let work = async |leader: &Arc<Leader>| {
        let mut agents = ["a", "b", "c"].map(|name| FakeAgent::join(leader, name));
        for host in ["b", "c"] {
            Hosts::of(leader).drain(host, true).unwrap();
        }
        submit(leader, "long", &[PLAIN; 4], None).await;
        until(|| leader.farm().clusters.len() == 4).await;
        submit(leader, BATCH, &[SPREAD], None).await;
        for host in ["a", "b"] {
            let mut farm = leader.farm();
            let fitness = farm.queue_mut(BATCH).unwrap().fitness.of(0);
            fitness.note_refusal(&[host.to_owned(), "c".to_owned()], host);
        }
        for host in ["b", "c"] {
            Hosts::of(leader).drain(host, false).unwrap();
        }
        let id = agents[2].next_call().await.cluster;
        assert_eq!(leader.farm().clusters[&id].hosts(), ["c", "b"]);
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn the_wait_for_a_lost_host_goes_by_time_that_has_passed_and_not_by_dates() {
    for lost_at_s in [0, u64::MAX / 2] {
        let stores = Stores::new();
        let lose = async |leader: &Arc<Leader>| {
            let _agent = FakeAgent::join(leader, "new");
            leader.farm().hosts.get_mut("new").unwrap().record.lost_at_s = Some(lost_at_s);
            assert!(leader.farm().hosts["new"].is_expected());
            leader
                .farm()
                .hosts
                .get_mut("new")
                .unwrap()
                .liveness
                .take(lockstep_liveness::Event::Passed(Duration::from_secs(610)));
            tokio::select! {
                () = until(|| !leader.farm().hosts["new"].is_expected()) => {}
                never = Hosts::of(leader).keep_watching_leases() => match never {},
            }
            leader.journal.durable().await.unwrap();
        };
        placing(&stores, lose).await;
        placing(&stores, async |leader: &Arc<Leader>| assert!(!leader.farm().hosts["new"].is_expected())).await;
    }
}

#[tokio::test]
async fn a_proxys_error_counts_as_an_attempt_while_the_controller_and_its_store_work() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[PLAIN], None).await;
        agent.refuse(ErrorKind::Unavailable.because("the store is down")).await;
        agent.refuse(lockstep_api::Error::from_proxy("502 Bad Gateway")).await;
        agent.launch().await;
        let losses = leader.farm().queue_mut(BATCH).unwrap().retries(ROOT);
        assert!(
            matches!(&losses[..], [loss] if loss.counts() && loss.of_host && loss.reason.contains("502")),
            "{losses:?}"
        );
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_hand_in_that_its_agent_breaks_off_does_not_hide_what_the_batch_waits_for() {
    use futures_util::{StreamExt, stream};
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[PLAIN], None).await;
        let (id, body) = (agent.launch().await, stream::iter([Err(ErrorKind::Unavailable.because("it broke").into())]));
        leader.hand_in(id, 0, lockstep_api::link::Upload::Output, body.boxed()).await.unwrap_err();
        assert_eq!(Batches::of(leader).describe(BATCH).unwrap().waiting_for, None);
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_start_whose_link_is_lost_goes_on_and_costs_no_attempt() {
    for has_arrived in [false, true] {
        let work = async |leader: &Arc<Leader>| {
            let mut agent = FakeAgent::join(leader, "a");
            submit(leader, BATCH, &[PLAIN], None).await;
            let id = agent.next_call().await.cluster;
            agent.hang_up();
            let held = Vec::from_iter(has_arrived.then_some((id, PartState::Preparing)));
            let mut agent = FakeAgent::join_as(leader, FakeAgent::describe("a"), held).unwrap();
            assert_eq!(agent.launch().await, id);
            agent.end(id, passed(1));
            reports(leader).await.remove(0)
        };
        assert_eq!(placing(&Stores::new(), work).await.attempts, 1);
    }
}

#[tokio::test]
async fn each_host_is_asked_once_for_a_program_that_many_episodes_lack() {
    const HOSTS: usize = 12;
    const FILES: usize = 10;
    let work = async |leader: &Arc<Leader>| {
        let mut agents = Vec::from_iter(('a'..).take(HOSTS).map(|name| FakeAgent::join(leader, &name.to_string())));
        let texts = Vec::from_iter((0..FILES).map(|nth| PLAIN.replace("'true'", &format!("'missing', '{nth}'"))));
        submit(leader, BATCH, &Vec::from_iter(texts.iter().map(String::as_str)), None).await;
        let tries = std::cell::Cell::new(0);
        let refusal = |_| {
            tries.update(|tries| tries + 1);
            Some(ErrorKind::BadInput.because("no such program"))
        };
        while leader.farm().batches[BATCH].record.ended_at_s.is_none() {
            agents.iter_mut().for_each(|agent| _ = agent.serve(refusal));
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(reports(leader).await.iter().filter(|report| report.bad_input).count(), FILES);
        tries.get()
    };
    // An episode may have been placed before a refusal was known, and its last try gives it its verdict.
    let tries = placing(&Stores::new(), work).await;
    assert!((HOSTS..=HOSTS + 2 * FILES).contains(&tries), "{tries}");
}

#[tokio::test]
async fn no_branch_is_forked_from_a_trunk_that_has_gone_past_its_time() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[&forking(&[1, 2])], Some(1)).await;
        pause_trunk(&mut agent).await;
        assert_eq!(serve_fork(&mut agent, 2 * SECOND_NS, 2 * SECOND_NS).await, []);
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_fork_that_has_failed_slowly_gets_longer_leases() {
    placing(&Stores::new(), async |leader| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[&forking(&[1, 1])], Some(1)).await;
        let (trunk, mut leases_ms) = (pause_trunk(&mut agent).await, Vec::new());
        for _ in 0..2 {
            let call = agent.next_call().await;
            let Request::Command(Command::ForkStop { lease_ms }) = call.request else { panic!("it does not fork") };
            leases_ms.push(lease_ms);
            tokio::time::sleep(Duration::from_millis(50)).await;
            agent.answer(&call, Err(ErrorKind::Conflict.because("the lease has run out")));
            let copy = leader.farm().clusters.keys().copied().find(|id| *id != trunk).unwrap();
            agent.end(copy, Record::failed(Cause::Uncommitted, "it was not committed"));
        }
        assert!(leases_ms[1] >= leases_ms[0] + 50, "{leases_ms:?}");
    })
    .await;
}
