//! A change of leader changes no verdict, and costs no attempt.

use super::*;

const SETUP_NS: u64 = 5 * SECOND_NS;

/// One episode with two branches, in cluster time and in time from set-up.
fn twins() -> [String; 2] {
    let branches = "[[branch]]\nname = 'x'\n[[branch]]\nname = 'y'\n";
    ["5s", "setup_complete"].map(|fork_at| format!("fork_at = '{fork_at}'\n{PLAIN}{branches}"))
}

/// Gives the next leader a trunk that was on its way to its fork, and is now in this state.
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
