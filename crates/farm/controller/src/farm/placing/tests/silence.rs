//! What a leader does when hosts and owners become unreachable, in virtual time.

use super::{callers::client_of, *};
use lockstep_api::{HostState, Owner};
use lockstep_liveness::Event;
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

/// Lets time pass, in which only these agents report, until something is so. It gives the seconds that took, if under `most_s`.
async fn seconds_until(
    leader: &Arc<Leader>,
    heard: &[&FakeAgent],
    most_s: u64,
    is_so: impl Fn() -> bool,
) -> Option<u64> {
    tokio::time::pause();
    let began = Instant::now();
    let watch = async {
        while !is_so() && began.elapsed().as_secs() < most_s {
            heard.iter().for_each(|agent| agent.report_disk(1 << 30));
            sleep(SECOND).await;
        }
    };
    tokio::select! {
        never = Hosts::of(leader).keep_watching_leases() => match never {},
        never = leader.keep_watching_owners() => match never {},
        never = leader.keep_storing_reach() => match never {},
        () = watch => {}
    }
    let seconds = began.elapsed().as_secs();
    tokio::time::resume();
    is_so().then_some(seconds)
}

async fn pass(leader: &Arc<Leader>, heard: &[&FakeAgent], seconds: u64) {
    seconds_until(leader, heard, seconds, || false).await;
}

fn lives(leader: &Leader, id: ClusterId) -> bool {
    leader.farm().clusters.get(&id).is_some_and(Cluster::is_paused)
}

fn knock(leader: &Leader, host: &str, is_refused: bool) {
    leader.farm().hosts.get_mut(host).unwrap().liveness.take(Event::Knocked { is_refused });
}

#[tokio::test]
async fn each_cluster_on_a_silent_host_fails_after_its_own_patience_whoever_else_is_heard() {
    for (others, heard) in [(0, 0), (1, 0), (1, 1), (3, 1), (3, 3)] {
        let work = async |leader: &Arc<Leader>| {
            let mut holder = FakeAgent::join(leader, "holder");
            let mut ids = Vec::new();
            for keys in ["patience = '10s'", "", "patience = '1h'"] {
                let id = start(leader, &mut holder, 0).await;
                leader.farm().clusters.modify(id, |it| it.episode = Arc::new(episode(&format!("{keys}\n{PLAIN}"))));
                ids.push(id);
            }
            let others = Vec::from_iter((0..others).map(|nth| FakeAgent::join(leader, &format!("other{nth}"))));
            let (heard, mut passed_s, mut failed_s) = (Vec::from_iter(&others[..heard]), 0, Vec::new());
            for id in ids {
                passed_s += seconds_until(leader, &heard, 4000, || !lives(leader, id)).await.unwrap();
                failed_s.push(passed_s);
                assert_eq!(leader.farm().hosts["holder"].state(), HostState::Lost);
            }
            failed_s
        };
        let failed_s = Stores::new().term(usize::MAX, work).await.unwrap();
        assert!(matches!(failed_s[..], [10..12, 600..610, 3600..3630]), "{others} {heard}: {failed_s:?}");
    }
}

#[tokio::test]
async fn a_cluster_that_waits_holds_back_neither_its_hosts_episodes_nor_the_loss_of_a_dead_host() {
    placing(&Stores::new(), async |leader| {
        let mut holder = FakeAgent::join(leader, "holder");
        let kept = start(leader, &mut holder, 0).await;
        submit(leader, BATCH, &[PLAIN], None).await;
        holder.launch().await;
        Hosts::of(leader).drain("holder", true).unwrap();
        let mut killed = FakeAgent::join(leader, "killed");
        let lost = start(leader, &mut killed, 0).await;
        let local = FakeAgent::join(leader, "local");
        killed.hang_up();
        knock(leader, "killed", true);
        pass(leader, &[&local], 12).await;
        assert!(lives(leader, kept) && !lives(leader, lost));
        let is_awaited = |cluster: &Cluster| cluster.part_on("holder").is_some_and(|part| !part.is_over());
        assert_eq!(leader.farm().clusters.values().filter(|cluster| is_awaited(cluster)).count(), 1);
    })
    .await;
}

#[tokio::test]
async fn a_lost_host_brings_its_cluster_back_whatever_was_asked_unless_its_agent_is_another() {
    for (incarnation, lives_on) in [(1, true), (2, false)] {
        let work = async |leader: &Arc<Leader>| {
            let mut only = FakeAgent::join(leader, "only");
            let id = start(leader, &mut only, 0).await;
            only.hang_up();
            knock(leader, "only", false);
            let waiting = leader.while_within_reach(id, Inspector::of(leader).wait(id));
            let (steering, hold) =
                (Steering::of(leader), lockstep_api::HoldRequest { lease_ms: 9, run: true, yields: false });
            let (waited, faulted, ()) = tokio::join!(waiting, steering.fault(id, "heal = true"), pass(leader, &[], 60));
            let refusals = [
                waited.err(),
                faulted.err(),
                Inspector::of(leader).status(id).await.err(),
                steering.pause(id).await.err(),
                steering.resume(id, Some(9)).await.err(),
                steering.hold(id, hold).await.err(),
                steering.fork(id, ForkRequest { count: 1, paused: true, owner: None }, false).await.err(),
            ];
            assert!(refusals.iter().all(|it| it.as_ref().is_some_and(|it| it.is_of_silent_host())), "{refusals:?}");
            pass(leader, &[], 500).await;
            let agent = lockstep_api::link::Agent { incarnation, ..FakeAgent::describe("only") };
            FakeAgent::join_as(leader, agent, vec![(id, PartState::Paused)]).unwrap();
            lives(leader, id)
        };
        assert_eq!(Stores::new().term(usize::MAX, work).await, Some(lives_on));
    }
}

#[tokio::test]
async fn a_closed_link_shortens_the_lease_only_of_an_agent_that_has_gone_and_a_drain_waits_for_any_other() {
    for is_refused in [false, true] {
        let work = async |leader: &Arc<Leader>| {
            let mut only = FakeAgent::join(leader, "only");
            start(leader, &mut only, 0).await;
            only.hang_up();
            knock(leader, "only", is_refused);
            pass(leader, &[], 9).await;
            let is_lost_early = leader.farm().hosts["only"].record.lost_at_s.is_some();
            pass(leader, &[], 3).await;
            let host = Hosts::of(leader).drain("only", true).unwrap();
            assert_eq!((host.state, host.unmoved), (HostState::Lost, 0));
            [is_lost_early, host.clusters == 0]
        };
        assert_eq!(Stores::new().term(usize::MAX, work).await, Some([is_refused; 2]));
    }
}

#[tokio::test]
async fn a_client_waits_for_a_lost_host_to_come_back_unless_it_prefers_not_to() {
    let work = async |leader: &Arc<Leader>| {
        let id = start(leader, &mut FakeAgent::join(leader, "only"), 0).await;
        pass(leader, &[], 11).await;
        leader.controller.role.send_replace(crate::Role::Leading(leader.clone()));
        let client = client_of(leader);
        let plain = client.request(hyper::Method::GET, &["clusters", &id.to_string()]).send().await.unwrap();
        (plain.status().as_u16(), client.status_within_reach(id).await.unwrap_err().kind)
    };
    assert_eq!(Stores::new().term(usize::MAX, work).await, Some((503, ErrorKind::Conflict)));
}

#[tokio::test]
async fn an_owners_lease_stands_still_for_ten_minutes_while_most_hosts_are_silent_and_not_dead() {
    // Of the hosts besides the holder, so many are heard, unreachable and dead.
    for (hears_holder, [heard, silent, dead], stands_still) in [
        (true, [0, 0, 0], false),
        (true, [1, 1, 0], false),
        (true, [0, 0, 2], false),
        (true, [0, 1, 0], true),
        (true, [1, 2, 1], true),
        (false, [0, 0, 0], true),
    ] {
        let work = async |leader: &Arc<Leader>| {
            let mut holder = FakeAgent::join(leader, "holder");
            let id = start(leader, &mut holder, 0).await;
            leader
                .farm()
                .clusters
                .modify(id, |it| it.episode = Arc::new(episode(&format!("patience = '1h'\n{PLAIN}"))));
            leader.farm().lease(id, Some(Owner { name: "me".to_owned(), lease_ms: 30_000 }));
            let join = |kind: &str, nth| FakeAgent::join(leader, &format!("{kind}{nth}"));
            let heard = Vec::from_iter((0..heard).map(|nth| join("heard", nth)));
            (0..silent).for_each(|nth| drop(join("silent", nth)));
            for nth in 0..dead {
                join("dead", nth).hang_up();
                knock(leader, &format!("dead{nth}"), true);
            }
            let heard = Vec::from_iter(heard.iter().chain(hears_holder.then_some(&holder)));
            seconds_until(leader, &heard, 1000, || !lives(leader, id)).await.unwrap()
        };
        let removed_s = Stores::new().term(usize::MAX, work).await.unwrap();
        assert!(
            matches!((stands_still, removed_s), (false, 30..36) | (true, 627..640)),
            "{heard} {silent} {dead}: {removed_s}"
        );
    }
}

#[tokio::test]
async fn a_leader_stores_how_many_agents_reach_it() {
    let stores = Stores::new();
    stores.state.write().leader =
        Some(lockstep_state::Candidate { url: String::new(), lock: 1, home: None, renews: true });
    let work = async |leader: &Arc<Leader>| {
        let agents = ["a", "b", "c"].map(|name| FakeAgent::join(leader, name));
        for heard in [3, 1, 0] {
            let is_stored = || crate::farm::stored_reach(&stores.state.read()) == Some(heard);
            assert!(seconds_until(leader, &Vec::from_iter(&agents[..heard]), 5, is_stored).await.is_some(), "{heard}");
        }
    };
    stores.term(usize::MAX, work).await.unwrap();
}
