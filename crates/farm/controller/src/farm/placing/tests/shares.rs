//! Teams on one host of four cores.

use super::*;
use crate::farm::placing::{keep_placing, turns::hold_round};
use lockstep_api::{Canceller, Owner, Team, team::Share};

fn team(name: &str) -> Team {
    name.parse().unwrap()
}

fn running(leader: &Arc<Leader>, batch: &str) -> u64 {
    Batches::of(leader).describe(batch).unwrap().running
}

#[tokio::test]
async fn cores_go_by_weight_and_then_by_priority_under_a_later_leader_too() {
    let stores = Stores::new();
    let queue = async |leader: &Arc<Leader>| {
        leader.set_share(&team("heavy"), Share { weight: 3, max_cores: None }).unwrap();
        for nth in 0..20 {
            let (episodes, priority) = (vec![episode(PLAIN)], Some(nth));
            let submission = Submission { episodes, repeat: 9, priority, ..Submission::default() };
            Batches::of(leader).submit(&format!("b{nth}@split"), submission).await.unwrap();
        }
        submit(leader, "b@heavy", &[PLAIN; 9], None).await;
    };
    placing(&stores, queue).await;
    let place = async |leader: &Arc<Leader>| {
        let _agent = FakeAgent::join(leader, "a");
        hold_round(leader, &mut leader.farm());
        ["b@heavy", "b19@split"].map(|batch| running(leader, batch))
    };
    assert_eq!(placing(&stores, place).await, [3, 1]);
}

/// Four batches of one team each run a branch, and then another team's comes.
async fn fill_with_branches(leader: &Arc<Leader>) -> (FakeAgent, [String; 4], Vec<ClusterId>) {
    let (mut agent, mut branches) = (FakeAgent::join(leader, "a"), Vec::new());
    let batches = [0, 1, 2, 3].map(|nth| format!("b{nth}@split"));
    let fill = async {
        for batch in &batches {
            submit(leader, batch, &[&forking(&[1; 3])], Some(1)).await;
            let trunk = pause_trunk(&mut agent).await;
            branches.extend(serve_fork(&mut agent, SECOND_NS, SECOND_NS).await);
            until(|| leader.farm().replica(trunk).unwrap().activity == Activity::Idle).await;
        }
    };
    // No round comes after that but those that the test holds.
    tokio::select! { never = keep_placing(leader) => match never {}, () = fill => {} }
    submit(leader, "b@other", &[PLAIN; 9], None).await;
    (agent, batches, branches)
}

#[tokio::test]
async fn cores_that_branches_free_one_by_one_are_shared_out_equally() {
    let work = async |leader: &Arc<Leader>| {
        let (agent, batches, branches) = fill_with_branches(leader).await;
        for ((branch, batch), due) in branches.into_iter().zip(&batches).zip([[3, 1], [2, 2], [2, 2], [2, 2]]) {
            agent.end(branch, passed(SECOND_NS));
            until(|| leader.farm().batches[batch].kept() == 1).await;
            hold_round(leader, &mut leader.farm());
            assert_eq!([batches.iter().map(|batch| running(leader, batch)).sum(), running(leader, "b@other")], due);
        }
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}

#[tokio::test]
async fn a_team_with_a_trunk_in_each_of_many_batches_still_gives_up_cores() {
    let work = async |leader: &Arc<Leader>| {
        let (agent, batches, branches) = fill_with_branches(leader).await;
        branches.into_iter().for_each(|branch| agent.end(branch, passed(SECOND_NS)));
        until(|| batches.iter().all(|batch| leader.farm().batches[batch].kept() == 1)).await;
        hold_round(leader, &mut leader.farm());
        assert_eq!([batches.iter().map(|batch| running(leader, batch)).sum(), running(leader, "b@other")], [2, 2]);
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}

#[tokio::test]
async fn a_batch_runs_only_while_its_own_team_renews_its_owner() {
    let stores = Stores::new();
    let queue = async |leader: &Arc<Leader>| {
        let owner = Some(Owner { name: "job".to_owned(), lease_ms: 3000 });
        let submission = Submission { episodes: vec![episode(PLAIN)], repeat: 1, owner, ..Submission::default() };
        Batches::of(leader).submit("b@own", submission).await.unwrap();
    };
    placing(&stores, queue).await;
    let age = async |leader: &Arc<Leader>| {
        ["own", "other"].map(|renewer| {
            for _ in 0..5 {
                leader.renew_owner("job", &team(renewer));
                (0..3).for_each(|_| Batches::of(leader).age_leases(&mut leader.farm(), Duration::from_secs(1)));
            }
            Batches::of(leader).describe("b@own").map(|batch| (batch.state, batch.cancelled_by)).unwrap()
        })
    };
    let expected = [(BatchState::Running, None), (BatchState::Cancelled, Some(Canceller::Owner))];
    assert_eq!(placing(&stores, age).await, expected);
}

#[tokio::test]
async fn branches_that_find_their_host_full_keep_the_room_that_comes_next() {
    let work = async |leader: &Arc<Leader>| {
        let mut agent = FakeAgent::join(leader, "a");
        submit(leader, "b", &[&forking(&[1; 20])], None).await;
        pause_trunk(&mut agent).await;
        assert_eq!(serve_fork(&mut agent, SECOND_NS, SECOND_NS).await.len(), 4);
        let farm = &mut *leader.farm();
        hold_round(leader, farm);
        assert!(farm.plan.room.is_all_kept());
    };
    placing(&Stores::new(), work).await;
}
