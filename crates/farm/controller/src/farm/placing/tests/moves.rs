//! Finding room for a cluster that must leave its host.

use super::*;
use lockstep_api::moving::Step;

#[tokio::test]
async fn the_queue_leaves_the_room_that_a_moving_cluster_waits_for() {
    placing(&Stores::new(), async |leader| {
        let mut old = FakeAgent::join(leader, "old");
        let large = start(leader, &mut old, 0).await;
        leader.farm().clusters.modify(large, |cluster| cluster.parts[0].load.memory_bytes = MEMORY_BYTES / 2);
        let mut new = FakeAgent::join(leader, "new");
        new.report_memory(MEMORY_BYTES / 2);
        Hosts::of(leader).drain("old", true).unwrap();
        submit(leader, "first", &[PLAIN], None).await;
        let first = new.launch().await;
        leader.farm().clusters.modify(first, |cluster| cluster.parts[0].load.memory_bytes = MEMORY_BYTES / 2);

        let wait_for_room = async {
            until(|| leader.farm().plan.unplaced_part.is_some()).await;
            submit(leader, "small", &[&PLAIN.replace("'m'", "'small'")], None).await;
            super::super::turns::hold_round(leader, &mut leader.farm());
            assert_eq!(leader.farm().clusters_of("small"), []);

            new.report_memory(MEMORY_BYTES);
            assert!(matches!(old.next_call().await.request, Request::Move(Step::Describe)));
            new.launch().await;
        };
        tokio::select! { never = leader.keep_draining() => match never {}, () = wait_for_room => {} }
    })
    .await;
}
