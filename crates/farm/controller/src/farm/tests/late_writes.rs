//! Results that the object store takes in after they were deleted.

use super::{storage::delete_strays, *};
use std::{fs, path::PathBuf};

struct Results(Vec<(PathBuf, Vec<u8>)>);

impl Results {
    fn of(stores: &Stores, id: ClusterId) -> Self {
        let files = stores.folder.path().join(format!("v1/results/{id}")).read_dir().unwrap();
        Self(files.map(|file| file.unwrap().path()).map(|path| (path.clone(), fs::read(path).unwrap())).collect())
    }

    fn land(&self) {
        for (path, bytes) in &self.0 {
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap();
            // A file's date can lag the clock.
            fs::File::open(path).unwrap().set_modified(std::time::SystemTime::now()).unwrap();
        }
    }
}

async fn is_unknown_and_then_swept(stores: &Stores, id: ClusterId) {
    let check = async |leader: &Arc<Leader>| {
        assert_eq!(leader.check_not_removed(id).await.map_err(|error| error.kind), Err(ErrorKind::NotFound));
        assert!(stores.results().contains(&id));
        delete_strays(leader).await;
        assert!(!stores.results().contains(&id));
    };
    stores.term(usize::MAX, check).await.unwrap();
}

#[tokio::test]
async fn a_deleted_batchs_result_is_none_of_a_later_batch_of_its_name() {
    let stores = Stores::new();
    let work = async |leader: &Arc<Leader>| {
        let id = add_trunk(leader).await;
        end(leader, id).await;
        leader.check_not_removed(id).await.unwrap();
        let late = Results::of(&stores, id);
        Sweeper::of(leader).delete_batch(BATCH).await.unwrap();
        late.land();
        end(leader, add_trunk(leader).await).await;
        id
    };
    is_unknown_and_then_swept(&stores, stores.term(usize::MAX, work).await.unwrap()).await;
}

#[tokio::test]
async fn a_lost_attempt_does_not_come_back_with_the_ending_that_an_earlier_leader_began() {
    let stores = Stores::new();
    let begin = async |leader: &Arc<Leader>| {
        let id = add_trunk(leader).await;
        leader.journal.durable().await.unwrap();
        let status = leader.farm().clusters[&id].describe(id, &[]);
        (status, Verdicts::of(leader).stamp(BATCH).ok())
    };
    let (status, stamp) = stores.term(usize::MAX, begin).await.unwrap();
    let give_up = async |leader: &Arc<Leader>| {
        lose(leader, status.id);
        until(leader, |farm| farm.clusters.is_empty() && farm.discarded.is_empty()).await;
        leader.objects().put_ending(&status, stamp, &Record::default(), 1).await.unwrap();
        Results::of(&stores, status.id).land();
    };
    stores.term(usize::MAX, give_up).await.unwrap();
    is_unknown_and_then_swept(&stores, status.id).await;
    let delete = async |leader: &Arc<Leader>| {
        Sweeper::of(leader).delete_batch(BATCH).await.unwrap();
        leader.journal.durable().await.unwrap();
        assert!(leader.store().all::<()>("void/").await.unwrap().is_empty());
    };
    stores.term(usize::MAX, delete).await.unwrap();
}

/// As if the longest gap had passed this many times.
async fn delete_again(leader: &Leader, times: u32) {
    for nth in 1..=times {
        leader.delete_again(tokio::time::Instant::now() + Duration::from_secs(300) * nth).await.unwrap();
    }
    leader.journal.durable().await.unwrap();
}

#[tokio::test]
async fn what_lands_after_its_deletion_is_deleted_again_by_any_leader_and_nothing_else_is() {
    let stores = Stores::new();
    let work = async |leader: &Arc<Leader>| {
        let of_batch = add_trunk(leader).await;
        end(leader, of_batch).await;
        let folder = stores.path(&format!("v1/batches/{}", leader.farm().batches[BATCH].folder(BATCH)));
        let removed = add_callers(leader).await;
        let mut late = Results::of(&stores, of_batch);
        late.0.extend(Results::of(&stores, removed).0.into_iter().chain([(folder.join("chunk"), Vec::new())]));
        Sweeper::of(leader).delete_batch(BATCH).await.unwrap();
        Steering::of(leader).remove(removed).await.unwrap();
        until(leader, |farm| farm.discarded.is_empty()).await;

        let live = add_trunk(leader).await;
        end(leader, live).await;
        Verdicts::of(leader).pack(BATCH).await.unwrap();
        late.land();
        delete_again(leader, 1).await;
        assert_eq!((stores.results(), folder.exists()), ([live].into(), false));
        (late, live, folder)
    };
    let (late, live, folder) = stores.lead(work).await;
    late.land();
    let go_on = async |leader: &Arc<Leader>| {
        delete_again(leader, 4).await;
        assert_eq!((stores.results(), folder.exists()), ([live].into(), false));
        assert_eq!(clusters_of_verdicts(leader).await, [live; 3]);
        assert_eq!(leader.store().get("swept").await, Ok(Some(serde_json::json!({"deleted": []}))));
    };
    stores.lead(go_on).await;

    // As an earlier release leaves it.
    stores.restore(&[stores.backup().await, vec![Write::put("swept".to_owned(), &7)]].concat()).await;
    stores.lead(async |leader| delete_again(leader, 1).await).await;
}
