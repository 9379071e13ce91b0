//! Objects that are away, damaged, late or somebody else's.

use super::*;
use crate::principal::Principal;
use std::{fs, path::PathBuf};

pub(super) const SEARCH: Option<SearchSettings> = Some(SearchSettings::new(Goal::Shrink, u64::MAX / 4));

impl Stores {
    pub(super) async fn lead<T>(&self, work: impl AsyncFnOnce(&Arc<Leader>) -> T) -> T {
        let confirmed = async |leader: &Arc<Leader>| (work(leader).await, leader.journal.durable().await.unwrap()).0;
        self.term(usize::MAX, confirmed).await.unwrap()
    }

    pub(super) fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub(super) async fn backup(&self) -> Records {
        // The term's writer gets to commit what is queued.
        tokio::task::yield_now().await;
        tokio::task::yield_now().await;
        self.state.read().records.clone()
    }

    pub(super) async fn restore(&self, backup: &Records) {
        let mut state = self.state.write();
        (state.records, state.began_s) = (backup.clone(), crate::farm::date().as_secs() + 1);
    }

    /// Those of a farm that lasts, and so knows its folder.
    pub(super) async fn begun(self) -> Self {
        self.controller.config.objects.begin(0).await.unwrap();
        self.controller.config.objects.put_mark(lockstep_api::FarmId(1)).await.unwrap();
        self
    }

    /// Has every result look as if it was stored this much later.
    pub(super) fn postdate_results(&self, by: Duration) {
        for file in self.results().iter().flat_map(|id| self.path(&format!("v1/results/{id}")).read_dir().unwrap()) {
            fs::File::open(file.unwrap().path()).unwrap().set_modified(std::time::SystemTime::now() + by).unwrap();
        }
    }

    /// A link to itself stops even root.
    fn make_unreadable(&self, name: &str) {
        fs::rename(self.path(name), self.path("away")).unwrap();
        std::os::unix::fs::symlink(self.path(name), self.path(name)).unwrap();
    }
}

pub(super) async fn delete_strays(leader: &Arc<Leader>) {
    Sweeper::of(leader).delete_strays(u64::MAX).await.unwrap();
}

#[tokio::test]
async fn verdicts_are_not_packed_while_their_batchs_objects_are_away() {
    let stores = Stores::new().begun().await;
    let id = stores.lead(add_trunk).await;
    stores.lead(async |leader| end(leader, id).await).await;
    fs::rename(stores.path("v1"), stores.path("away")).unwrap();
    stores.lead(async |leader| drop(Verdicts::of(leader).pack(BATCH).await)).await;
    let _ = fs::remove_dir_all(stores.path("v1"));
    fs::rename(stores.path("away"), stores.path("v1")).unwrap();
    assert_eq!(stores.lead(clusters_of_verdicts).await, [id; 3]);
}

#[tokio::test]
async fn what_a_restored_state_does_not_name_stays_for_one_retention() {
    let mut stores = Stores::new();
    let week = Duration::from_secs(7 * 86_400);
    Arc::get_mut(&mut stores.controller).unwrap().config.retention = week;
    let backup = stores.backup().await;
    stores.lead(async |leader| end(leader, add_trunk(leader).await).await).await;
    stores.restore(&backup).await;
    for (later_s, results) in [(0, 1), (week.as_secs() + 10, 0)] {
        stores.state.write().began_s -= later_s;
        stores.lead(delete_strays).await;
        assert_eq!(stores.results().len(), results);
    }
}

#[tokio::test]
async fn an_unreadable_submission_strands_only_its_batch_and_only_for_so_long() {
    let stores = Stores::new();
    stores.lead(add_trunk).await;
    let digest = stores.lead(async |leader| leader.farm().batches[BATCH].record.submission.clone()).await;
    let name = format!("v1/files/{digest}");
    stores.make_unreadable(&name);
    let check = async |leader: &Arc<Leader>| {
        let waiting_for = || Batches::of(leader).describe(BATCH).unwrap().waiting_for;
        assert!(waiting_for().unwrap().contains("cannot be read"));
        fs::rename(stores.path("away"), stores.path(&name)).unwrap();
        Batches::of(leader).revive_all().await;
        assert_eq!(waiting_for(), None);
    };
    stores.lead(check).await;
}

#[tokio::test]
async fn an_unreadable_result_is_named_unless_nothing_can_be_read() {
    let stores = Stores::new().begun().await;
    let work = async |leader: &Arc<Leader>| {
        let id = add_trunk(leader).await;
        end(leader, id).await;
        stores.make_unreadable(&format!("v1/results/{id}/ending-1.sealed"));
        let lines = Verdicts::of(leader).read(BATCH, 0).await.unwrap();
        assert!(matches!(&lines[0], VerdictLine::Lost(lost) if lost.error.message.contains("cannot be read")));
        stores.make_unreadable("v1/mark");
        assert_eq!(Verdicts::of(leader).read(BATCH, 0).await.unwrap_err().kind, ErrorKind::Unavailable);
    };
    stores.lead(work).await;
}

#[tokio::test]
async fn an_altered_file_counts_as_missing_until_it_is_sent_again() {
    // The large one is found out only as it is fetched.
    for (bytes, is_fetched) in [(100, false), (17 << 20, true)] {
        let (stores, contents) = (Stores::new(), vec![1; bytes]);
        let digest = blake3::hash(&contents).to_string();
        let work = async |leader: &Arc<Leader>| {
            let send = || leader.objects().put_file(&digest, stream::iter([Ok(contents.clone().into())]).boxed());
            send().await.unwrap();
            fs::write(stores.path(&format!("v1/files/{digest}")), vec![2; bytes]).unwrap();
            if is_fetched {
                leader.objects().file(&digest).await.unwrap().count().await;
            }
            assert!(!leader.has_lasting_file(&digest).await.unwrap());
            assert!(leader.objects().missing_file(vec![digest.clone()]).await.unwrap().is_some());
            assert!(!leader.objects().is_file_back(&digest).await.unwrap());
            send().await.unwrap();
            assert!(leader.has_lasting_file(&digest).await.unwrap());
            assert!(leader.objects().is_file_back(&digest).await.unwrap());
        };
        stores.lead(work).await;
    }
}

#[tokio::test]
async fn a_late_write_to_a_deleted_batchs_folder_is_a_stray() {
    let stores = Stores::new();
    let work = async |leader: &Arc<Leader>| {
        add_trunk(leader).await;
        let folders = [leader.farm().batches[BATCH].folder(BATCH), "deleted-1".to_owned()];
        for folder in &folders {
            leader.objects().put_in_batch(folder, b"{}".into()).await.unwrap();
            let file = stores.path(&format!("v1/batches/{folder}")).read_dir().unwrap().next().unwrap().unwrap();
            // A file's date can lag the clock.
            fs::File::open(file.path()).unwrap().set_modified(std::time::SystemTime::now()).unwrap();
        }
        delete_strays(leader).await;
        assert_eq!(folders.map(|folder| stores.path(&format!("v1/batches/{folder}")).exists()), [true, false]);
    };
    stores.lead(work).await;
}

#[tokio::test]
async fn an_ended_clusters_uploads_are_in_use_for_as_long_as_its_results() {
    let (stores, digest) = (Stores::new(), "0".repeat(64));
    let is_in_use = async |leader: &Arc<Leader>| leader.farm().files_in_use().contains(&digest);
    let run = async |leader: &Arc<Leader>| {
        let id = add_callers(leader).await;
        let follow = lockstep_episode::Follow { recording: Source::Stored(digest.clone()), until_ns: None };
        leader.farm().clusters.get_mut(&id).unwrap().episode = Arc::new(Episode { follow: Some(follow), ..episode() });
        end(leader, id).await;
        assert!(is_in_use(leader).await);
        id
    };
    let id = stores.lead(run).await;
    assert!(stores.lead(is_in_use).await);
    stores
        .lead(async |leader| Steering::of(leader).remove(id).await.and(leader.journal.durable().await))
        .await
        .unwrap();
    assert!(!stores.lead(is_in_use).await);
}

#[tokio::test]
async fn a_task_that_panics_ends_the_term() {
    let work = async |leader: &Arc<Leader>| {
        leader.spawn(async { panic!("on purpose") });
        tokio::time::timeout(Duration::from_secs(60), leader.run()).await
    };
    assert!(Stores::new().lead(work).await.unwrap().unwrap_err().message.contains("panicked"));
}

#[tokio::test]
async fn a_farm_that_can_only_be_read_does_not_guess_the_state_of_a_live_cluster() {
    let stores = Stores::new();
    stores.lead(async |leader| add_callers(leader).await).await;
    let journal = Journal::read_only(stores.state.read().clone(), ErrorKind::StoreFull.because("it is full"));
    let reader = Leader::load(stores.controller.clone(), journal).await.unwrap();
    let states: Vec<_> =
        Inspector::of(&reader).list(&Principal::operator()).map(|cluster| cluster.unwrap().state).collect().await;
    assert_eq!(states, [lockstep_api::ClusterState::Unreadable]);
}

#[tokio::test]
async fn nothing_is_stored_in_an_empty_folder_that_stands_in_for_the_farms() {
    let stores = Stores::new().begun().await;
    let is_refused = async |leader: &Arc<Leader>| {
        leader.objects().put_value(&"new").await.is_err_and(|error| error.message.contains("has been moved"))
    };
    for (name, has_stand_in) in [("v1", false), ("state", false), ("state", true)] {
        fs::rename(stores.path(name), stores.path("away")).unwrap();
        has_stand_in.then(|| fs::create_dir(stores.path(name)).unwrap());
        assert!(stores.lead(is_refused).await && stores.path(name).exists() == has_stand_in);
        fs::rename(stores.path("away"), stores.path(name)).unwrap();
        assert!(!stores.lead(is_refused).await);
    }
}

#[tokio::test]
async fn a_write_that_is_under_way_makes_no_stand_in_for_a_folder_that_is_moved() {
    for (moved, bytes) in itertools::iproduct!(["objects", "objects/v1"], [1, 9 << 20]) {
        let mut stores = Stores::new();
        let (folder, away) = (stores.path(moved), stores.path("away"));
        let objects = Objects::in_folder(&stores.path("objects"), false).unwrap();
        Arc::get_mut(&mut stores.controller).unwrap().config.objects = objects;
        let work = async |leader: &Arc<Leader>| {
            leader.objects().begin(0).await.unwrap();
            let (from, to) = (folder.clone(), away.clone());
            let moving = stream::once(async { fs::rename(from, to).map(|()| vec![2].into()) });
            let body = stream::iter([Ok(vec![1; bytes].into())]).chain(moving).boxed();
            let error = leader
                .objects()
                .put_object(
                    &lockstep_api::Object::Part { cluster: ClusterId::random(), kind: Upload::Output, part: 0 },
                    body,
                    true,
                )
                .await
                .unwrap_err();
            assert!(error.message.contains("has been moved") && !folder.exists(), "{error}");
            fs::rename(&away, &folder).unwrap();
            leader.objects().put_value(&"new").await.unwrap();
        };
        stores.lead(work).await;
    }
}

#[tokio::test]
async fn a_large_submission_is_read_while_the_leader_does_other_work() {
    static READER: std::sync::OnceLock<std::thread::ThreadId> = std::sync::OnceLock::new();
    struct Witness;
    impl<'de> serde::Deserialize<'de> for Witness {
        fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
            READER.set(std::thread::current().id()).unwrap();
            <()>::deserialize(from).map(|()| Self)
        }
    }
    let stores = Stores::new();
    let objects = &stores.controller.config.objects;
    objects.value::<Witness>(&objects.put_value(&()).await.unwrap()).await.unwrap();
    assert_ne!(READER.get().unwrap(), &std::thread::current().id());
}

#[tokio::test]
async fn a_leader_deletes_the_drafts_of_trunks_from_before_its_term() {
    let stores = Stores::new();
    let draft = stores.folder.path().join("v1/snapshots/041760fc465aa60b.sealed#1");
    std::fs::create_dir_all(draft.parent().unwrap()).unwrap();
    std::fs::write(&draft, "half").unwrap();
    stores.lead(async |leader| leader.delete_unlisted_trunks().await.unwrap()).await;
    assert!(!draft.exists());
}
