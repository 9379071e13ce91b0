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
        leader.objects().put_ending(&status, stamp, &Record::default(), &<_>::default(), 1).await.unwrap();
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

#[tokio::test]
async fn results_that_land_after_their_deletion_go_under_any_leader_unless_a_restore_names_them() {
    let stores = Stores::new();
    let work = async |leader: &Arc<Leader>| {
        let of_batch = add_trunk(leader).await;
        end(leader, of_batch).await;
        let of_caller = add_callers(leader).await;
        end(leader, of_caller).await;
        let (backup, results) = (stores.backup().await, [of_batch, of_caller].map(|id| Results::of(&stores, id)));
        Steering::of(leader).remove(of_caller).await.unwrap();
        until(leader, |farm| farm.discarded.is_empty()).await;
        Sweeper::of(leader).delete_batch(BATCH).await.unwrap();
        assert_eq!(stores.results(), [].into());
        (backup, results, [of_batch, of_caller])
    };
    let (backup, results, ids) = stores.lead(work).await;
    let left_at = async |later_s: u64| {
        let date_s = crate::farm::date().as_secs() + later_s;
        results.iter().for_each(Results::land);
        stores.lead(async |leader| leader.repeat_deletions(date_s).await.unwrap()).await;
        stores.results()
    };
    assert_eq!([left_at(10).await, left_at(100).await], [[].into(), [].into()]);
    stores.restore(&backup).await;
    assert_eq!(left_at(1000).await, ids.into());
    assert_eq!(stores.lead(clusters_of_verdicts).await, [ids[0]; 3]);
}

#[tokio::test]
async fn a_late_write_is_deleted_again_wherever_its_batchs_deletion_was_cut_short() {
    for writes in 0.. {
        let stores = Stores::new();
        let finish = async |leader: &Arc<Leader>| {
            let id = add_trunk(leader).await;
            end(leader, id).await;
            Verdicts::of(leader).pack(BATCH).await.and(leader.journal.durable().await).unwrap();
            Results::of(&stores, id)
        };
        let late = stores.term(usize::MAX, finish).await.unwrap();
        let delete = async |leader: &Arc<Leader>| {
            Sweeper::of(leader).delete_batch(BATCH).await.and(leader.journal.durable().await).unwrap();
        };
        let is_whole = stores.term(writes, &delete).await.is_some();
        stores.term(usize::MAX, &delete).await.unwrap();
        late.land();
        let repeat = async |leader: &Arc<Leader>| leader.repeat_deletions(crate::farm::date().as_secs() + 10).await;
        stores.term(usize::MAX, repeat).await.unwrap().unwrap();
        assert_eq!(stores.results(), BTreeSet::new(), "after {writes} writes");
        if is_whole {
            break;
        }
    }
}
