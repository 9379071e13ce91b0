//! A change of leader changes no verdict, and costs no attempt.

use super::*;
use lockstep_api::link::compress_output;
use std::collections::HashMap;

const SETUP_NS: u64 = 5 * SECOND_NS;

/// One episode with two branches, in cluster time and in time from set-up.
fn twins() -> [String; 2] {
    let branches = "[[branch]]\nname = 'x'\n[[branch]]\nname = 'y'\n";
    ["5s", "setup_complete"].map(|fork_at| format!("fork_at = '{fork_at}'\n{PLAIN}{branches}"))
}

/// Gives the next leader a base run that was on its way to its fork, and is now in this state.
async fn with_inherited_trunk<T>(
    text: &str,
    state: PartState,
    work: impl AsyncFnOnce(&Arc<Leader>, FakeAgent, ClusterId) -> T,
) -> T {
    let stores = Stores::new();
    let begin = async |leader: &Arc<Leader>| {
        submit(leader, BATCH, &[text], None).await;
        FakeAgent::join(leader, "a").launch().await
    };
    let id = placing(&stores, begin).await;
    let join = |leader: &_| FakeAgent::join_as(leader, FakeAgent::describe("a"), vec![(id, state)]).unwrap();
    placing(&stores, async |leader| work(leader, join(leader), id).await).await
}

#[tokio::test]
async fn an_inherited_trunk_that_ends_during_its_set_up_gives_its_verdict() {
    for text in twins() {
        for (is_cancelled, expected) in [(false, &[Outcome::Fail; 2][..]), (true, &[Outcome::Incomplete])] {
            let outcomes = with_inherited_trunk(&text, PartState::Running, async |leader, mut agent, id| {
                let ending = if is_cancelled {
                    let _ = futures_util::poll!(std::pin::pin!(Batches::of(leader).cancel(BATCH)));
                    Record::failed(Cause::Cancelled, crate::farm::state::CANCELLED)
                } else {
                    Record::failed(Cause::Exited, "m exited with 7")
                };
                agent.end(id, Record { clock_ns: SECOND_NS, ..ending });
                tokio::select! {
                    reports = reports(leader) => Vec::from_iter(reports.iter().map(|report| report.outcome)),
                    _ = agent.launch() => panic!("the trunk boots again"),
                }
            });
            assert_eq!(outcomes.await, expected, "{text}");
        }
    }
}

#[tokio::test]
async fn an_inherited_trunk_is_forked_where_it_stands_unless_an_old_order_has_moved_it_on() {
    for (text, is_moved_on) in twins().iter().flat_map(|text| [(text, false), (text, true)]) {
        let is_forked = with_inherited_trunk(text, PartState::Paused, async |_, mut agent, _| {
            loop {
                let call = agent.next_call().await;
                let answer = match &call.request {
                    Request::Settle => Answer::Done,
                    Request::Command(Command::Status) => status(SETUP_NS),
                    Request::Command(Command::Record) => {
                        Answer::Record(Record { clock_ns: SETUP_NS, setup_ns: Some(SETUP_NS), ..<_>::default() }.into())
                    }
                    Request::Command(Command::ForkStop { .. }) => {
                        Answer::Lease { lease: 1, clock_ns: SETUP_NS + u64::from(is_moved_on) }
                    }
                    request => return matches!(request, Request::Fork { .. }),
                };
                agent.answer(&call, Ok(answer));
            }
        });
        assert_eq!(is_forked.await, !is_moved_on, "{text}");
    }
}

#[tokio::test]
async fn a_start_that_a_change_of_leader_cuts_short_does_not_count_against_its_episode() {
    with_inherited_trunk(PLAIN, PartState::Preparing, async |leader, mut agent, _| {
        agent.launch().await;
        let losses = leader.farm().queue_mut(BATCH).unwrap().retries(ROOT);
        assert!(matches!(&losses[..], [loss] if !loss.counts() && loss.reason.contains("leader")), "{losses:?}");
    })
    .await;
}

#[tokio::test]
async fn a_fork_that_a_broken_link_cuts_short_is_no_attempt() {
    placing(&Stores::new(), async |leader| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, BATCH, &[&forking(&[1])], None).await;
        let parts = vec![(pause_trunk(&mut agent).await, PartState::Paused)];
        agent.next_call().await;
        FakeAgent::join_as(leader, FakeAgent::describe("a"), parts).unwrap();
        assert_eq!(leader.farm().clusters.len(), 1);
        assert!(leader.farm().queue_mut(BATCH).unwrap().retries(Slot { branch: Some(0), ..ROOT }).is_empty());
    })
    .await;
}

/// What a host holds, whoever leads. Its base runs fail during their set-up if they are doomed, and its branches pass.
#[derive(Default)]
struct Holder {
    parts: HashMap<ClusterId, PartState>,
    is_doomed: bool,
    boots: usize,
}

impl Holder {
    async fn serve(&mut self, leader: &Arc<Leader>) -> Infallible {
        let mut agent =
            FakeAgent::join_as(leader, FakeAgent::describe("a"), Vec::from_iter(self.parts.clone())).unwrap();
        let set_up = Record { clock_ns: SETUP_NS, setup_ns: Some(SETUP_NS), ..<_>::default() };
        let ended = |record: Record| PartState::Ended(record.into(), Some(compress_output(&[0; 1024])));
        loop {
            let call = agent.next_call().await;
            let (answer, state) = match call.request {
                Request::Start(_) => {
                    self.boots += 1;
                    (Ok(Answer::Done), Some(PartState::Running))
                }
                Request::Settle if self.is_doomed => {
                    let failed = Record { clock_ns: SECOND_NS, ..Record::failed(Cause::Exited, "m exited with 7") };
                    (Err(ErrorKind::Conflict.because("it has ended")), Some(ended(failed)))
                }
                Request::Settle => (Ok(Answer::Done), Some(PartState::Paused)),
                Request::Command(Command::Record) => (Ok(Answer::Record(set_up.clone().into())), None),
                Request::Command(Command::ForkStop { .. }) => {
                    (Ok(Answer::Lease { lease: 1, clock_ns: SETUP_NS }), None)
                }
                Request::Command(Command::Commit { .. }) => {
                    (Ok(Answer::Done), Some(ended(Record { outcome: Some(Outcome::Pass), ..set_up.clone() })))
                }
                _ => (Ok(status(SETUP_NS)), None),
            };
            if let Some(state) = state {
                self.parts.insert(call.cluster, state.clone());
                agent.report(call.cluster, state);
            }
            agent.answer(&call, answer);
        }
    }

    async fn finish(&mut self, leader: &Arc<Leader>) -> Vec<Report> {
        tokio::select! {
            never = super::super::keep_placing(leader) => match never {},
            never = self.serve(leader) => match never {},
            reports = reports(leader) => reports,
        }
    }
}

#[tokio::test]
async fn twins_get_the_same_verdicts_from_the_same_boot_at_whichever_commit_the_leader_changes() {
    for (text, is_doomed) in twins().iter().flat_map(|text| [(text, false), (text, true)]) {
        let mut trunks_inherited = 0;
        for writes in 0.. {
            let (stores, mut holder) = (Stores::new(), Holder { is_doomed, ..<_>::default() });
            placing(&stores, async |leader| submit(leader, BATCH, &[text], None).await).await;
            let begin = async |leader: &Arc<Leader>| {
                holder.finish(leader).await;
                leader.journal.durable().await.unwrap();
            };
            let (is_whole, boots) = (stores.term(writes, begin).await.is_some(), holder.boots);
            let finish = async |leader: &Arc<Leader>| {
                let has_only_trunk = leader.farm().clusters.values().map(Cluster::is_trunk).eq([true]);
                (has_only_trunk && boots > 0, holder.finish(leader).await)
            };
            let (has_only_trunk, reports) = placing(&stores, finish).await;
            let expected = (if is_doomed { Outcome::Fail } else { Outcome::Pass }, false);
            assert!(reports.iter().map(|it| (it.outcome, it.flaky)).eq([expected; 2]), "{text}{writes}: {reports:?}");
            if has_only_trunk {
                assert_eq!((holder.boots, reports[0].attempts, reports[1].attempts), (1, 1, 1), "{text}{writes}");
                trunks_inherited += 1;
            }
            if is_whole {
                break;
            }
        }
        assert!(trunks_inherited > 0);
    }
}

#[tokio::test]
async fn the_copies_that_a_later_leader_keeps_await_their_claim() {
    for writes in 0.. {
        let stores = Stores::new();
        let id = placing(&stores, async |leader| start(leader, &mut FakeAgent::join(leader, "a"), 0).await).await;
        let fork = async |leader: &Arc<Leader>| {
            let agent = FakeAgent::join_as(leader, FakeAgent::describe("a"), vec![(id, PartState::Paused)]);
            let (mut agent, request) = (agent.unwrap(), ForkRequest { count: 2, paused: true, owner: None });
            tokio::join!(Steering::of(leader).fork(id, request, true), serve_fork(&mut agent, 0, 0)).0.unwrap()
        };
        let is_whole = stores.term(writes, fork).await.is_some();
        let count = |farm: &crate::farm::state::Farm| (farm.clusters.len() - 1, farm.unclaimed.len());
        let (copies, unclaimed) = placing(&stores, async |leader| count(&leader.farm())).await;
        assert_eq!(copies, unclaimed, "after {writes} writes");
        if is_whole {
            return assert_eq!(copies, 2);
        }
    }
}

#[tokio::test]
async fn output_is_refused_only_for_a_reason_that_the_next_leader_will_know() {
    let stores = Stores::new();
    let id = placing(&stores, async |leader| start(leader, &mut FakeAgent::join(leader, "a"), 0).await).await;
    let answer = async |leader: &Arc<Leader>, patience| {
        leader.discard(&mut leader.farm(), id, Vec::new());
        let asked = leader.expect_hand_in(id, 0, lockstep_api::link::Upload::Output);
        Some(tokio::time::timeout(patience, asked).await.ok()?.unwrap_err().kind)
    };
    stores.stalled_term(async |leader| assert_eq!(answer(leader, Duration::from_millis(50)).await, None)).await;
    assert_eq!(placing(&stores, async |leader| answer(leader, Duration::MAX).await).await, Some(ErrorKind::Conflict));
}
