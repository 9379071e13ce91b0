//! A search has all its time, however long the farm runs none of it.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_searchs_time_stands_still_while_it_has_no_host_and_under_the_next_leader_too() {
    let (store, _) = interruptions::farm().await;
    let seconds_after_a_wait = async |leader: &Arc<Leader>| {
        for _ in 0..3 {
            Searches::of(leader).save("hunt").await?;
            tokio::time::sleep(Duration::from_secs(60)).await;
        }
        Searches::of(leader).save("hunt").await?;
        assert!(leader.farm().batches["hunt"].running_queue().is_some());
        Ok(Searches::of(leader).status("hunt").await?.seconds)
    };
    let begin = async |leader: &Arc<Leader>| {
        let search = Some(SearchSettings::new(Goal::Shrink, 10_000_000_000));
        let submission = Submission { episodes: vec![episode()], repeat: 1, search, ..Submission::default() };
        Batches::of(leader).submit("hunt", submission).await?;
        seconds_after_a_wait(leader).await
    };
    let first = interruptions::lead(store.objects(), begin).await.unwrap();
    let second = interruptions::lead(store.objects(), seconds_after_a_wait).await.unwrap();
    assert!(first < 1.0 && (first..2.0).contains(&second), "{first} s, and then {second} s");
}
