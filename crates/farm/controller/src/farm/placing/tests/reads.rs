//! What clients read of batches while commits are under way.

use super::*;
use crate::objects::Ending;
use crate::principal::Principal;

#[tokio::test]
async fn a_batch_reads_as_the_store_has_it_before_and_after_each_commit() {
    let work = async |leader: &Arc<Leader>| {
        let (_agent, batches) = (FakeAgent::join(leader, "a"), Batches::of(leader));
        submit(leader, BATCH, &[PLAIN; 6], None).await;
        leader.journal.durable().await.unwrap();
        let place = || _ = crate::farm::placing::turns::hold_round(leader, &mut leader.farm());
        let end_one = || {
            let farm = &mut *leader.farm();
            leader.keep_ending(farm, farm.clusters_of(BATCH)[0], &Ending { term: 1, record: passed(1) });
        };
        let steps: [&[&dyn Fn()]; 4] = [
            &[&place],
            &[&end_one, &end_one, &place, &end_one],
            &[&end_one, &end_one, &end_one],
            &[&|| batches.remove(BATCH).unwrap()],
        ];
        // The store shares this task, so it commits nothing until there is a wait.
        for changes in steps {
            let before = batches.describe(BATCH).unwrap();
            changes.iter().for_each(|change| change());
            let after = batches.describe(BATCH);
            assert_ne!(after.as_ref(), Ok(&before));
            assert_eq!(batches.list(&Principal::operator(), None, 9), Ok(vec![before]));
            match after {
                // This is how a stream of verdicts ends.
                Ok(_) => assert_eq!(Verdicts::of(leader).read(BATCH, 6).await, Ok(Vec::new())),
                Err(_) => leader.journal.durable().await.unwrap(),
            }
            assert_eq!(batches.describe_committed(BATCH), after);
        }
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}

#[tokio::test]
async fn pages_of_batches_go_from_the_oldest_on() {
    let work = async |leader: &Arc<Leader>| {
        for id in ["d", "b", "c", "a"] {
            submit(leader, id, &[PLAIN], None).await;
        }
        Batches::of(leader).remove("b").unwrap();
        leader.journal.durable().await.unwrap();
        let page = |after, limit| {
            Batches::of(leader)
                .list(&Principal::operator(), after, limit)
                .map(|page| String::from_iter(page.into_iter().map(|batch| batch.id)))
        };
        assert_eq!([page(None, 2), page(Some("c"), 2), page(Some("a"), 2)].map(Result::unwrap), ["dc", "a", ""]);
        assert_eq!(page(Some("e"), 2).unwrap_err().kind, ErrorKind::NotFound);
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}
