//! Objects that are away, damaged, late or somebody else's.

use super::*;
use std::{fs, path::PathBuf};

pub(super) const SEARCH: Option<SearchSettings> = Some(SearchSettings { goal: Goal::Shrink, for_ns: u64::MAX / 4 });

impl Stores {
    pub(super) async fn lead<T>(&self, work: impl AsyncFnOnce(&Arc<Leader>) -> T) -> T {
        self.term(usize::MAX, work).await.unwrap()
    }

    pub(super) fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub(super) async fn backup(&self) -> Vec<Write> {
        self.controller.config.store.contents().await.unwrap()
    }

    pub(super) async fn restore(&self, backup: &[Write]) {
        let store = &self.controller.config.store;
        // The last term may have ended with a write on its way. It lands before this or never, as if its process had stopped.
        term::campaign(store, "leader", rand::random(), |_| {}).await.unwrap();
        let (head, writes) = (store.head().await.unwrap().unwrap(), [&Write::delete_all()[..], backup].concat());
        assert!(store.swap(Some(&head), &head, &writes).await.unwrap());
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
    let stores = Stores::new();
    let id = stores.lead(add_trunk).await;
    stores.lead(async |leader| end(leader, id).await).await;
    fs::rename(stores.path("v1"), stores.path("away")).unwrap();
    stores.lead(async |leader| drop(Verdicts::of(leader).pack(BATCH).await)).await;
    let _ = fs::remove_dir_all(stores.path("v1"));
    fs::rename(stores.path("away"), stores.path("v1")).unwrap();
    assert_eq!(stores.lead(clusters_of_verdicts).await, [id; 3]);
}

#[tokio::test]
async fn what_another_farm_stores_between_its_marks_is_no_stray() {
    let (first, mut second) = (Stores::new(), Stores::new());
    Arc::get_mut(&mut second.controller).unwrap().config.objects = first.controller.config.objects.clone();
    first.lead(async |leader| end(leader, add_trunk(leader).await).await).await;
    first.lead(delete_strays).await;
    first.postdate_results(Duration::from_secs(600));
    for _ in 0..2 {
        second.lead(delete_strays).await;
    }
    assert_eq!(first.results().len(), 1);
}

#[tokio::test]
async fn a_copy_of_the_store_from_just_before_a_batch_is_noticed() {
    let stores = Stores::new();
    let work = async |leader: &Arc<Leader>| {
        delete_strays(leader).await;
        let backup = stores.backup().await;
        end(leader, add_trunk(leader).await).await;
        backup
    };
    stores.restore(&stores.lead(work).await).await;
    stores.lead(delete_strays).await;
    assert_eq!(stores.results().len(), 1);
}

#[tokio::test]
async fn a_copy_of_the_store_is_noticed_though_its_mark_is_put_back_too() {
    let stores = Stores::new();
    stores.lead(delete_strays).await;
    let (backup, mark) = (stores.backup().await, fs::read(stores.path("v1/mark")).unwrap());
    stores.lead(async |leader| end(leader, add_trunk(leader).await).await).await;
    stores.restore(&backup).await;
    fs::write(stores.path("v1/mark"), mark).unwrap();
    stores.lead(delete_strays).await;
    assert_eq!(stores.results().len(), 1);
}

#[tokio::test]
async fn an_earlier_releases_store_waits_for_the_folder_that_it_has_marked() {
    let stores = Stores::new();
    let mark = serde_json::json!({"version": 1, "farm": 5, "sweeps": 3, "sure_since_s": 0});
    stores.lead(async |_| ()).await;
    stores.restore(&[Write::put("mark".to_owned(), &mark)]).await;
    let work = async |leader: &Arc<Leader>| {
        assert!(leader.objects().put_value(&"early").await.unwrap_err().message.contains("is not mounted"));
        fs::create_dir_all(stores.path("v1")).unwrap();
        fs::write(stores.path("v1/mark"), mark.to_string()).unwrap();
        leader.objects().put_value(&"late").await.unwrap();
    };
    stores.lead(work).await;
}

#[tokio::test]
async fn a_copy_of_the_store_from_just_before_a_result_is_noticed() {
    let stores = Stores::new();
    let work = async |leader: &Arc<Leader>| {
        delete_strays(leader).await;
        let (backup, mark) = (stores.backup().await, leader.objects().mark().await.unwrap());
        let confirm = async {
            end(leader, add_callers(leader).await).await;
            while leader.objects().mark().await.unwrap() == mark {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! { never = leader.keep_marking() => match never {}, () = confirm => backup }
    };
    stores.restore(&stores.lead(work).await).await;
    stores.lead(delete_strays).await;
    assert_eq!(stores.results().len(), 1);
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
    let stores = Stores::new();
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
    let journal = term::Appender::read_only(ErrorKind::StoreFull.because("it is full"));
    let reader = stores.load(journal).await.unwrap();
    let states: Vec<_> = Inspector::of(&reader).list().map(|cluster| cluster.unwrap().state).collect().await;
    assert_eq!(states, [lockstep_api::ClusterState::Unreadable]);
}

#[tokio::test]
async fn nothing_is_stored_in_an_empty_folder_that_stands_in_for_the_farms() {
    let (stores, mut elsewhere) = (Stores::new(), Stores::new());
    stores.lead(add_trunk).await;
    Arc::get_mut(&mut elsewhere.controller).unwrap().config.store = stores.controller.config.store.as_of(None);
    let is_refused = async |leader: &Arc<Leader>| {
        leader.outdate_copies().await;
        leader.objects().put_value(&"new").await.is_err_and(|error| error.message.contains("make the empty file"))
    };
    assert!(elsewhere.lead(is_refused).await);
    fs::rename(stores.path("v1"), stores.path("away")).unwrap();
    assert!(stores.lead(is_refused).await && !stores.path("v1").exists());
    fs::rename(stores.path("away"), stores.path("v1")).unwrap();
    assert!(!stores.lead(is_refused).await);
}

#[tokio::test]
async fn a_write_that_is_under_way_makes_no_stand_in_for_a_folder_that_is_moved() {
    for (moved, bytes) in itertools::iproduct!(["objects", "objects/v1"], [1, 9 << 20]) {
        let mut stores = Stores::new();
        let (folder, away) = (stores.path(moved), stores.path("away"));
        let objects = Objects::in_folder(&stores.path("objects"), false).unwrap();
        Arc::get_mut(&mut stores.controller).unwrap().config.objects = objects;
        let work = async |leader: &Arc<Leader>| {
            leader.outdate_copies().await;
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

impl Stores {
    async fn edit_mark(&self, edit: impl FnOnce(&mut serde_json::Value)) {
        let mut mark = self.controller.config.store.get("mark").await.unwrap().unwrap();
        edit(&mut mark);
        self.restore(&[Write::put("mark".to_owned(), &mark)]).await;
    }

    /// As if the last leader had had the folder on another mount.
    async fn move_folder(&self) {
        self.edit_mark(|mark| {
            mark["origins"].as_object_mut().unwrap().values_mut().for_each(|origin| *origin = "/elsewhere".into());
        })
        .await;
    }

    async fn store_something(&self) -> lockstep_api::Result<String> {
        self.lead(async |leader| leader.raise_mark().await.and(leader.objects().put_value(&1).await)).await
    }
}

#[tokio::test]
async fn a_folder_on_another_mount_is_the_farms_unless_it_is_an_old_copy() {
    let stores = Stores::new();
    let read_marks = || ["v1/mark", "marks/last"].map(|name| (stores.path(name), fs::read(stores.path(name)).unwrap()));
    let put_back = |marks: &[(PathBuf, Vec<u8>)]| marks.iter().for_each(|(path, it)| fs::write(path, it).unwrap());

    // A full disk has missed some raises before it is copied.
    stores.store_something().await.unwrap();
    let old = read_marks();
    for _ in 0..2 {
        stores.store_something().await.unwrap();
        put_back(&old);
    }
    stores.move_folder().await;
    stores.store_something().await.unwrap();

    put_back(&old);
    stores.move_folder().await;
    let refusal = stores.store_something().await.unwrap_err().message;
    assert!(refusal.contains("holds an old copy") && refusal.ends_with("v1/mark"), "{refusal}");
    assert_eq!(read_marks(), old);
    fs::write(stores.path("v1/mark"), "").unwrap();
    stores.store_something().await.unwrap();
}

#[tokio::test]
async fn a_folder_with_no_last_mark_is_a_restored_backup_unless_it_is_of_an_earlier_release_or_mount() {
    for (is_earlier_release, is_earlier_mount, arrived_at_ms) in
        itertools::iproduct!([false, true], [false, true], [1, u64::MAX])
    {
        let stores = Stores::new();
        stores.store_something().await.unwrap();
        stores.move_folder().await;
        stores.store_something().await.unwrap();
        let mut old: serde_json::Value = serde_json::from_slice(&fs::read(stores.path("v1/mark")).unwrap()).unwrap();
        if is_earlier_release {
            old = serde_json::json!({"version": 1, "farm": old["farm"], "sweeps": old["sweeps"], "sure_since_s": 0});
        }
        if is_earlier_mount {
            stores.move_folder().await;
        }
        stores.store_something().await.unwrap();
        stores.store_something().await.unwrap();
        fs::write(stores.path("v1/mark"), old.to_string()).unwrap();
        fs::remove_dir_all(stores.path("marks")).unwrap();
        stores.move_folder().await;
        // An earlier build went by this date, which may be wrong either way.
        stores.edit_mark(|mark| mark["arrived_at_ms"] = arrived_at_ms.into()).await;
        if is_earlier_release || is_earlier_mount {
            assert!(stores.store_something().await.unwrap_err().message.contains("holds an old copy"));
            assert_eq!(fs::read_to_string(stores.path("v1/mark")).unwrap(), old.to_string());
            fs::write(stores.path("v1/mark"), "").unwrap();
        }
        stores.store_something().await.unwrap();
    }
}

#[tokio::test]
async fn a_backup_that_filled_a_new_disk_is_an_old_copy_beneath_it() {
    let stores = Stores::new();
    stores.store_something().await.unwrap();
    let backup = fs::read(stores.path("v1/mark")).unwrap();
    let restore = || fs::remove_dir_all(stores.path("marks")).and(fs::write(stores.path("v1/mark"), &backup)).unwrap();
    restore();
    stores.store_something().await.unwrap();
    stores.store_something().await.unwrap();
    restore();
    stores.move_folder().await;
    assert!(stores.store_something().await.unwrap_err().message.contains("holds an old copy"));
}
