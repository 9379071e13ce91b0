//! Plays agents against a leader that places batches.

mod callers;
mod failures;
mod finishes;
mod housekeeping;
mod inherited;
mod moves;
mod reads;
mod retries;
mod scale;
mod shares;
mod sick_hosts;
mod silence;

use crate::principal::Principal;
use crate::{
    farm::{
        batches::{Batches, verdicts::Verdicts},
        clusters::{inspector::Inspector, steering::Steering},
        hosts::{
            Hosts,
            fake::{FakeAgent, MEMORY_BYTES},
        },
        leader::Leader,
        state::{Activity, Cluster, Loss, Origin, Recording, Replica},
        tests::{BATCH, Stores},
    },
    source::Slot,
};
use futures_util::TryStreamExt;
use lockstep_api::{
    BatchState, Cause, ClusterId, ClusterState, ErrorKind, ForkRequest, Outcome, Record, Report, StartRequest,
    Submission, VerdictLine,
    link::{Answer, Command, PartState, PartStatus, Request},
};
use lockstep_episode::{Episode, PlanNs, Programs, Source};
use std::{convert::Infallible, sync::Arc, time::Duration};

const PLAIN: &str = "[[member]]\nname = 'm'\nverdict = true\ncommand = ['true']\n";
const SECOND_NS: u64 = 1_000_000_000;
const ROOT: Slot = Slot { job: 0, trunk: 0, branch: None };

fn episode(text: &str) -> Episode {
    lockstep_episode::parse(text, "e.toml".as_ref(), Programs::OnTheFarm).unwrap()
}

/// Its branches fork at these seconds.
fn forking(seconds: &[u64]) -> String {
    let branch = |(nth, at)| format!("[[branch]]\nname = 'b{nth}'\nfault = [{{ at = '{at}s', heal = true }}]\n");
    PLAIN.to_owned() + &seconds.iter().enumerate().map(branch).collect::<String>()
}

fn passed(clock_ns: u64) -> Record {
    Record { outcome: Some(Outcome::Pass), clock_ns, ..Record::default() }
}

async fn submit(leader: &Arc<Leader>, batch: &str, texts: &[&str], jobs: Option<u32>) {
    let episodes = texts.iter().map(|text| episode(text)).collect();
    let submission = Submission { episodes, repeat: 1, jobs, fresh: true, ..Submission::default() };
    Batches::of(leader).submit(batch, submission).await.unwrap();
}

/// Lets hosts' rests after a shortage pass at once, while their leases never run out.
async fn keep_resting(leader: &Leader) -> Infallible {
    loop {
        tokio::time::sleep(Duration::from_millis(10)).await;
        FakeAgent::rest_all(leader);
    }
}

/// A term in which the leader places what is queued.
async fn placing<T>(stores: &Stores, work: impl AsyncFnOnce(&Arc<Leader>) -> T) -> T {
    let work = async |leader: &Arc<Leader>| {
        let done = tokio::select! {
            never = super::keep_placing(leader) => match never {},
            never = keep_resting(leader) => match never {},
            done = tokio::time::timeout(Duration::from_secs(100), work(leader)) => done.expect("it hangs"),
        };
        leader.journal.durable().await.unwrap();
        done
    };
    stores.term(usize::MAX, work).await.unwrap()
}

async fn until(done: impl Fn() -> bool) {
    while !done() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn waits_for(leader: &Arc<Leader>, batch: &str, words: &str) {
    until(|| Batches::of(leader).describe(batch).unwrap().waiting_for.is_some_and(|why| why.contains(words))).await;
}

async fn reports(leader: &Arc<Leader>) -> Vec<Report> {
    until(|| leader.farm().batches[BATCH].record.ended_at_s.is_some()).await;
    let report = |line| match line {
        VerdictLine::Intact(verdict) => verdict.report,
        VerdictLine::Lost(lost) => panic!("{}", lost.error),
    };
    Verdicts::of(leader).read(BATCH, 0).await.unwrap().into_iter().map(report).collect()
}

fn status(clock_ns: u64) -> Answer {
    Answer::Status(PartStatus {
        paused: true,
        clock_ns,
        warps: 0,
        offset_ns: 0,
        members: Vec::new(),
        checked_only_to_ns: None,
    })
}

async fn start(leader: &Arc<Leader>, agent: &mut FakeAgent, clock_ns: u64) -> ClusterId {
    let request =
        StartRequest { episode: episode(PLAIN), snapshots: Vec::new(), until_ns: None, owner: None, fresh: false };
    let serve = async {
        let id = agent.launch().await;
        let call = agent.next_call().await;
        agent.answer(&call, Ok(status(clock_ns)));
        agent.report(id, PartState::Paused);
    };
    tokio::join!(Steering::of(leader).start(request, <_>::default(), false), serve).0.unwrap().id
}

/// Boots a base run, and has it pause at its first fork.
async fn pause_trunk(agent: &mut FakeAgent) -> ClusterId {
    let trunk = agent.launch().await;
    let settle = agent.next_call().await;
    agent.report(trunk, PartState::Paused);
    agent.answer(&settle, Ok(Answer::Done));
    trunk
}

/// Serves a fork that stops its source at one reading and finds it at another, and gives the copies.
async fn serve_fork(agent: &mut FakeAgent, stopped_ns: u64, found_ns: u64) -> Vec<ClusterId> {
    let mut made = Vec::new();
    loop {
        let call = agent.next_call().await;
        let answer = match &call.request {
            Request::Command(Command::ForkStop { .. }) => Answer::Lease { lease: 1, clock_ns: stopped_ns },
            Request::Command(Command::StatusAt { .. }) => status(found_ns),
            Request::Command(Command::Commit { .. }) => {
                agent.report(call.cluster, PartState::Running);
                made.push(call.cluster);
                Answer::Done
            }
            Request::Command(Command::Release { .. }) => return made,
            _ => Answer::Done,
        };
        agent.answer(&call, Ok(answer));
    }
}

#[tokio::test]
async fn no_number_of_broken_links_or_outages_uses_up_an_episodes_attempts() {
    let work = async |leader: &Arc<Leader>| {
        submit(leader, BATCH, &[PLAIN], None).await;
        let farm = &mut *leader.farm();
        let queue = farm.queue_mut(BATCH).unwrap();
        queue.open_next();
        let mut is_requeued = |cause| queue.requeue(BATCH, ROOT, Loss::new(cause, String::new())).is_some();
        for cause in [Cause::LostPeer, Cause::Outage, Cause::Aborted, Cause::Uncommitted, Cause::Unfit] {
            assert!((0..100).all(|_| is_requeued(cause)), "{cause:?}");
        }
        assert_eq!((1..).find(|_| !is_requeued(Cause::LostHost)), Some(30));
        assert_eq!(queue.retries(ROOT).len(), 40);
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}

#[tokio::test]
async fn a_batch_waits_out_the_farms_trouble_and_says_why() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[PLAIN], None).await;
        agent.refuse(ErrorKind::Unavailable.because("the store is down")).await;
        agent.refuse(ErrorKind::NotFound.because("a file is away")).await;
        let mut attempts = 2;
        loop {
            tokio::select! {
                id = agent.launch() => agent.end(id, Record::failed(Cause::LostPeer, "the link is cut")),
                () = waits_for(leader, BATCH, "the link is cut") => break,
            }
            attempts += 1;
        }
        let id = agent.launch().await;
        agent.end(id, passed(1));
        let report = reports(leader).await.remove(0);
        assert_eq!((report.outcome, report.attempts, report.flaky), (Outcome::Pass, attempts, false));
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn what_a_dead_leader_aborted_is_not_the_episodes_failure() {
    let stores = Stores::new();
    let begin = async |leader: &Arc<Leader>| {
        submit(leader, BATCH, &[PLAIN], None).await;
        FakeAgent::join(leader, "a").launch().await
    };
    let id = placing(&stores, begin).await;
    let finish = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join_as(leader, FakeAgent::describe("a"), vec![(id, PartState::Running)]).unwrap();
        agent.end(id, Record::failed(Cause::Aborted, "the cluster was removed"));
        let id = agent.launch().await;
        agent.end(id, passed(1));
        reports(leader).await.remove(0)
    };
    let report = placing(&stores, finish).await;
    assert_eq!((report.attempts, report.flaky), (2, false));
}

#[tokio::test]
async fn an_episode_waits_for_a_host_that_has_not_refused_it_and_holds_no_other_up() {
    let work = async |leader: &Arc<Leader>| {
        let mut old = FakeAgent::join(leader, "old");
        FakeAgent::join(leader, "new").hang_up();
        let other = format!("name = 'other'\n{}", PLAIN.replace("'true'", "'echo'"));
        submit(leader, BATCH, &[PLAIN, &other], Some(1)).await;
        old.refuse(ErrorKind::BadInput.because("no such program")).await;
        let other = old.launch().await;
        old.end(other, passed(1));
        waits_for(leader, BATCH, "host new, which is silent").await;
        let mut new = FakeAgent::join(leader, "new");
        let id = new.launch().await;
        new.end(id, passed(1));
        let outcomes = Vec::from_iter(reports(leader).await.into_iter().map(|it| (it.name, it.outcome)));
        assert_eq!(outcomes, [("other".to_owned(), Outcome::Pass), ("e".to_owned(), Outcome::Pass)]);
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_batch_that_cannot_fit_beside_a_callers_cluster_says_so_and_lets_others_pass() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        let held = start(leader, &mut agent, 0).await;
        submit(leader, "large", &[&format!("{PLAIN}count = 165")], None).await;
        waits_for(leader, "large", "open files").await;
        submit(leader, BATCH, &[PLAIN], None).await;
        let id = agent.launch().await;
        agent.end(id, passed(1));
        assert_eq!(reports(leader).await[0].outcome, Outcome::Pass);
        leader.discard(&mut leader.farm(), held, Vec::new());
        let id = agent.launch().await;
        assert_eq!(leader.farm().clusters[&id].batch(), Some("large"));
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn an_episode_waits_for_memory_that_other_programs_hold() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[PLAIN], None).await;
        let id = agent.launch().await;
        agent.report_memory(MEMORY_BYTES / 3);
        agent.end(id, Record::failed(Cause::Outgrown, "it was shed"));
        waits_for(leader, BATCH, "other programs").await;
        agent.report_memory(MEMORY_BYTES);
        let id = agent.launch().await;
        agent.end(id, passed(1));
        let report = reports(leader).await.remove(0);
        assert_eq!((report.outcome, report.attempts, report.flaky), (Outcome::Pass, 2, false));
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_cluster_that_is_killed_on_a_small_host_before_it_is_measured_waits_for_a_large_one() {
    let work = async |leader: &Arc<Leader>| {
        FakeAgent::join(leader, "large").hang_up();
        let small = lockstep_api::link::Agent { memory_bytes: 150 << 20, ..FakeAgent::describe("small") };
        let mut small = FakeAgent::join_as(leader, small, Vec::new()).unwrap();
        submit(leader, BATCH, &[&format!("{PLAIN}memory = '400MiB'")], None).await;
        let id = small.launch().await;
        small.end(id, Record::failed(Cause::OutOfMemory, "it was killed"));
        waits_for(leader, BATCH, "host large").await;
        let mut large = FakeAgent::join(leader, "large");
        let id = large.launch().await;
        large.end(id, passed(1));
        let report = reports(leader).await.remove(0);
        assert_eq!((report.outcome, report.flaky), (Outcome::Pass, false));
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_fork_that_fits_at_the_second_try_is_not_flaky() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[&forking(&[1, 1])], Some(1)).await;
        pause_trunk(&mut agent).await;
        agent.refuse(ErrorKind::NoRoom.because("too little is free")).await;
        for _ in 0..2 {
            let copy = serve_fork(&mut agent, SECOND_NS, SECOND_NS).await[0];
            agent.end(copy, passed(1));
        }
        let report = reports(leader).await.remove(0);
        assert_eq!((report.attempts, report.flaky), (2, false));
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_shortage_that_no_other_host_could_mend_does_not_keep_a_kind_from_its_host() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        start(leader, &mut agent, 0).await;
        submit(leader, BATCH, &[PLAIN], None).await;
        for record in [Record::failed(Cause::Outgrown, "it was shed"), passed(1)] {
            let id = agent.launch().await;
            agent.end(id, record);
        }
        assert_eq!(reports(leader).await[0].outcome, Outcome::Pass);
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_branch_that_gets_its_trunks_verdict_keeps_its_own_lost_attempts() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[&forking(&[1])], None).await;
        pause_trunk(&mut agent).await;
        let copy = serve_fork(&mut agent, SECOND_NS, SECOND_NS).await[0];
        until(|| leader.farm().clusters.len() == 1).await;
        agent.end(copy, Record::failed(Cause::Broken, "its kernel hit a bug"));
        let trunk = agent.launch().await;
        agent.end(trunk, Record::failed(Cause::Cancelled, "it was removed"));
        let report = reports(leader).await.remove(0);
        assert_eq!((report.attempts, report.retries), (2, vec!["its kernel hit a bug".to_owned()]));
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_fork_or_a_start_whose_caller_goes_while_the_store_stalls_leaves_nothing() {
    let stores = Stores::new();
    let id = placing(&stores, async |leader| start(leader, &mut FakeAgent::join(leader, "a"), 7).await).await;
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join_as(leader, FakeAgent::describe("a"), vec![(id, PartState::Paused)]).unwrap();
        let fork = Steering::of(leader).fork(id, ForkRequest { count: 3, paused: true, owner: None }, false);
        let stall = Duration::from_millis(200);
        let (forked, _) = tokio::join!(tokio::time::timeout(stall, fork), serve_fork(&mut agent, 7, 7));
        assert!(forked.is_err() && tokio::time::timeout(stall, start(leader, &mut agent, 0)).await.is_err());
        assert_eq!(leader.farm().clusters.len(), 1);
    };
    stores.stalled_term(work).await;
}

#[tokio::test]
async fn a_copy_counts_against_the_jobs_of_its_batch_while_it_is_still_paused() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[&forking(&[1, 1])], Some(1)).await;
        let trunk = pause_trunk(&mut agent).await;
        agent.next_call().await;
        let copy = leader.farm().clusters.keys().copied().find(|id| *id != trunk).unwrap();
        agent.report(copy, PartState::Paused);
        assert_eq!(leader.farm().plan().running.count(BATCH), 1);
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_trunk_leaves_a_host_that_is_drained_or_has_no_disk_once_another_can_take_it() {
    for is_drained in [true, false] {
        let work = async |leader: &Arc<Leader>| {
            let mut first = FakeAgent::join(leader, "a");
            submit(leader, BATCH, &[&forking(&[1, 1])], Some(1)).await;
            let trunk = pause_trunk(&mut first).await;
            let copy = serve_fork(&mut first, SECOND_NS, SECOND_NS).await[0];
            let mut second = FakeAgent::join(leader, "b");
            match is_drained {
                true => drop(Hosts::of(leader).drain("a", true)),
                false => first.report_disk(0),
            }
            first.end(copy, passed(1));
            leader.farm().clusters.modify(trunk, |trunk| trunk.moves.is_stuck = is_drained);
            leader.replan.notify_one();
            until(|| leader.farm().clusters.get(&trunk).is_none_or(|trunk| trunk.loss.is_some())).await;
            first.end(trunk, Record::failed(Cause::Aborted, ""));
            pause_trunk(&mut second).await;
            let copy = serve_fork(&mut second, SECOND_NS, SECOND_NS).await[0];
            second.end(copy, passed(1));
            assert!(reports(leader).await.iter().map(|report| &report.hosts["m"]).eq(["a", "b"]));
        };
        placing(&Stores::new(), work).await;
    }
}

/// Leaves a replica on host `a` that has been sent past the branch at 1 s, to the one at 60 s.
async fn leave_replica(stores: &Stores, horizon_ns: Option<u64>) -> ClusterId {
    let (id, text) = (ClusterId::random(), forking(&[1, 60]));
    let horizon_ns = horizon_ns.map(PlanNs);
    let work = async |leader: &Arc<Leader>| {
        FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[&text], None).await;
        {
            let farm = &mut *leader.farm();
            let queue = farm.queue_mut(BATCH).unwrap();
            let open = queue.open_next().and_then(|root| queue.open_mut(root)).unwrap();
            if let Some(until_ns) = horizon_ns {
                open.recording = Recording::Stored {
                    booted_as: None,
                    upload: Source::Stored("0".repeat(64)),
                    until_ns,
                    boot: None,
                    forks: Vec::new(),
                };
                leader.journal.write([open.save_recording(BATCH)]);
            }
            let (origin, kind) = (Origin::Batch { batch: BATCH.to_owned(), slot: ROOT }, open.kind);
            let mut replica = Cluster::new(origin, open.job.episode.clone(), kind, vec!["a".into()], kind.first_guess);
            replica.horizon_ns = horizon_ns;
            leader.add_cluster(farm, id, replica);
        }
        leader.journal.durable().await.unwrap();
    };
    stores.term(usize::MAX, work).await.unwrap();
    id
}

#[tokio::test]
async fn an_inherited_trunk_gives_its_verdict_only_to_branches_that_fork_after_its_end() {
    // One that follows a recording gives none.
    for (horizon_ns, verdicts) in [(None, 1), (Some(60 * SECOND_NS), 0)] {
        let stores = Stores::new();
        let id = leave_replica(&stores, horizon_ns).await;
        let work = async |leader: &Arc<Leader>| {
            let agent = FakeAgent::join_as(leader, FakeAgent::describe("a"), vec![(id, PartState::Running)]).unwrap();
            until(|| leader.farm().replica(id).is_some_and(|it: &Replica| it.activity != Activity::Unknown)).await;
            agent.end(id, passed(6 * SECOND_NS));
            until(|| !leader.farm().clusters.contains_key(&id)).await;
            Batches::of(leader).describe(BATCH).unwrap()
        };
        let batch = placing(&stores, work).await;
        assert_eq!((batch.state, batch.incomplete, batch.queued), (BatchState::Running, verdicts, 2 - verdicts));
    }
}

#[tokio::test]
async fn an_agent_from_another_folder_does_not_take_a_name_from_one_that_has_yet_to_find_the_leader() {
    let stores = Stores::new();
    let id = placing(&stores, async |leader| start(leader, &mut FakeAgent::join(leader, "a"), 0).await).await;
    let work = async |leader: &Arc<Leader>| {
        let restarted = lockstep_api::link::Agent { incarnation: 2, ..FakeAgent::describe("a") };
        let twin = lockstep_api::link::Agent { home: 0, ..restarted.clone() };
        assert!(FakeAgent::join_as(leader, twin, Vec::new()).is_err());
        assert!(leader.farm().clusters[&id].loss.is_none());
        assert!(FakeAgent::join_as(leader, restarted, Vec::new()).is_ok());
    };
    placing(&stores, work).await;
}

#[tokio::test]
async fn an_ending_that_a_cluster_has_outlived_is_not_adopted() {
    let stores = Stores::new();
    let begin = async |leader: &Arc<Leader>| {
        let id = start(leader, &mut FakeAgent::join(leader, "a"), 500).await;
        let status = leader.farm().clusters[&id].describe(id, &[]);
        let stale = Record { clock_ns: 10, ..Record::failed(Cause::LostHost, "stale") };
        leader
            .objects()
            .put_ending(&lockstep_api::Cluster { clock_ns: 10, ..status }, None, &stale, &<_>::default(), 0)
            .await
            .unwrap();
        id
    };
    let id = placing(&stores, begin).await;
    let fail = async |leader: &Arc<Leader>| {
        FakeAgent::join(leader, "a");
        Inspector::of(leader).wait(id).await.unwrap()
    };
    assert_eq!(placing(&stores, fail).await.clock_ns, 500);
}

#[tokio::test]
async fn a_fork_keeps_all_of_its_copies_or_none_wherever_its_leader_stops() {
    for writes in 0.. {
        let stores = Stores::new();
        let id = placing(&stores, async |leader| start(leader, &mut FakeAgent::join(leader, "a"), 7).await).await;
        let fork = async |leader: &Arc<Leader>| {
            let parts = vec![(id, PartState::Paused)];
            let mut agent = FakeAgent::join_as(leader, FakeAgent::describe("a"), parts).unwrap();
            let fork = Steering::of(leader).fork(id, ForkRequest { count: 3, paused: true, owner: None }, false);
            tokio::join!(fork, serve_fork(&mut agent, 7, 7)).0.unwrap();
            leader.journal.durable().await.unwrap();
        };
        let is_whole = stores.term(writes, fork).await.is_some();
        let kept = placing(&stores, async |leader| leader.farm().clusters.len() - 1).await;
        assert!(kept == 3 || kept == 0 && !is_whole, "{kept} copies after {writes} writes");
        if is_whole {
            return assert!(writes > 3);
        }
    }
}

#[tokio::test]
async fn a_fork_fails_if_its_source_went_on_before_it_was_read() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        let id = start(leader, &mut agent, 0).await;
        let fork = Steering::of(leader).fork(id, ForkRequest { count: 1, paused: true, owner: None }, false);
        assert!(tokio::join!(fork, serve_fork(&mut agent, 7, 9)).0.is_err());
        assert_eq!(leader.farm().clusters.len(), 1);
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_list_has_a_cluster_whose_results_are_lost() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        let id = start(leader, &mut agent, 0).await;
        agent.end(id, passed(1));
        Inspector::of(leader).wait(id).await.unwrap();
        leader.objects().delete_results(&leader.journal.lease(), vec![id]).await.unwrap();
        let listed = Inspector::of(leader).list(&Principal::operator()).try_collect::<Vec<_>>().await.unwrap();
        assert!(listed.iter().map(|cluster| (cluster.id, cluster.state)).eq([(id, ClusterState::Unreadable)]));
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_small_batch_gets_its_turn_among_more_batches_than_places() {
    let work = async |leader: &Arc<Leader>| {
        const LARGE: usize = 40;
        for nth in 0..LARGE {
            submit(leader, &format!("large{nth}"), &[PLAIN; 5], None).await;
        }
        submit(leader, "small", &[PLAIN], None).await;
        let mut agent = FakeAgent::join(leader, "a");
        for _ in 0..=LARGE {
            let id = agent.launch().await;
            if leader.farm().clusters[&id].batch().is_some_and(|batch| batch == "small") {
                return;
            }
            agent.end(id, passed(0));
        }
        panic!("a batch has had two turns before the small one has had any");
    };
    placing(&Stores::new(), work).await;
}

#[tokio::test]
async fn a_stream_of_new_batches_does_not_starve_an_old_one() {
    let work = async |leader: &Arc<Leader>| {
        const WAITING: usize = 20;
        submit(leader, "old", &[PLAIN; 50], None).await;
        for nth in 0..WAITING {
            submit(leader, &format!("first{nth}"), &[PLAIN], None).await;
        }
        let (mut agent, mut turns) = (FakeAgent::join(leader, "a"), 0);
        for nth in 0..3 * WAITING {
            let id = agent.launch().await;
            if leader.farm().clusters[&id].batch().is_some_and(|batch| batch == "old") {
                turns += 1;
            } else {
                submit(leader, &format!("next{nth}"), &[PLAIN], None).await;
            }
            agent.end(id, passed(0));
        }
        assert!(turns >= 2, "{turns}");
    };
    placing(&Stores::new(), work).await;
}
