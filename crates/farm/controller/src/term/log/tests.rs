use super::*;
use crate::{farm, store::MARK, term::campaign};
use proptest::{collection::vec, prelude::any, sample::Index};
use std::collections::BTreeMap;

mod later_copies;

struct Stores {
    store: Store,
    objects: Objects,
    folder: tempfile::TempDir,
}

/// All of a store, with its head.
type Backup = (Option<Vec<u8>>, Vec<Write>);

impl Stores {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self { store: Store::in_memory(), objects: Objects::in_folder(folder.path(), false).unwrap(), folder }
    }

    /// Does the work in a new term, unless that ends first.
    async fn term<T>(&self, snapshot: bool, work: impl AsyncFnOnce(&Appender) -> Result<T>) -> Result<T> {
        let (journal, writer) = campaign(&self.store, "leader", 1, |_| {}).await?;
        let lead = async {
            let log = Log::open(&self.store, &self.objects, journal).await?;
            if snapshot {
                log.snapshot(log.claim).await?;
            }
            let (journal, logging) = log.into_appender();
            tokio::select! { Err(error) = logging => Err(error), done = work(&journal) => done }
        };
        tokio::select! { Err(error) = writer.run(&self.store) => Err(error), done = lead => done }
    }

    async fn backup(&self) -> Backup {
        (self.store.head().await.unwrap(), self.store.contents().await.unwrap())
    }

    async fn restore(&self, (head, puts): &Backup) {
        let empty = crate::store::Head::default().to_bytes();
        let writes = [&Write::delete_all()[..], puts].concat();
        // A commit that a term had begun as it ended may land in between.
        let swap = async || {
            self.store.swap(self.store.head().await?.as_deref(), head.as_ref().unwrap_or(&empty), &writes).await
        };
        for _ in 0..10 {
            if swap().await.unwrap() {
                return;
            }
        }
        panic!("something is still writing");
    }

    async fn values(&self, journal: &Appender) -> Result<BTreeMap<String, usize>> {
        Ok(journal.view(&self.store).all("k/").await?.into_iter().collect())
    }
}

async fn put(journal: &Appender, name: &str, value: usize) -> Result<()> {
    journal.write([Write::put(format!("k/{name}"), &value)]);
    journal.durable().await
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(32))]
    #[test]
    fn a_store_may_go_back_to_any_earlier_state_between_any_two_terms(
        terms in vec((vec((0..4u8, any::<bool>()), 0..4), any::<bool>(), any::<Option<Index>>()), 1..7),
    ) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(async {
            let stores = Stores::new();
            let (mut backups, mut model, mut last_term) = (vec![stores.backup().await], BTreeMap::new(), 0);
            for (changes, snapshot, back) in terms {
                if let Some(back) = back {
                    stores.restore(back.get(&backups)).await;
                }
                let work = async |journal: &Appender| {
                    assert!(journal.term() > std::mem::replace(&mut last_term, journal.term()));
                    assert_eq!(stores.values(journal).await?, model);
                    for (key, deletes) in changes {
                        if deletes {
                            model.remove(&key.to_string());
                            journal.write([Write::Delete(format!("k/{key}"))]);
                        } else {
                            model.insert(key.to_string(), backups.len());
                            journal.write([Write::put(format!("k/{key}"), &backups.len())]);
                        }
                        journal.durable().await?;
                        backups.push(stores.backup().await);
                    }
                    Ok(())
                };
                stores.term(snapshot, work).await.unwrap();
            }
        });
    }
}

#[tokio::test]
async fn a_leader_whose_successor_is_forgotten_confirms_nothing() {
    let stores = Stores::new();
    let (journal, writer) = campaign(&stores.store, "old", 2, |_| {}).await.unwrap();
    let mut writing = Box::pin(writer.run(&stores.store));
    let log = tokio::select! { Err(error) = &mut writing => Err(error), log = Log::open(&stores.store, &stores.objects, journal) => log };
    let ((journal, logging), before) = (log.unwrap().into_appender(), stores.backup().await);
    stores.term(false, async |journal| put(journal, "verdict", 1).await).await.unwrap();
    stores.term(true, async |_| Ok(())).await.unwrap();

    stores.restore(&before).await;
    tokio::select! {
        Err(error) = writing => panic!("the store alone does not stop it, but: {error}"),
        Err(error) = logging => assert_eq!(error, superseded()),
        Ok(()) = put(&journal, "verdict", 2) => panic!("it was confirmed"),
    }
    assert_eq!(stores.term(false, async |journal| stores.values(journal).await).await.unwrap()["verdict"], 1);
}

#[tokio::test]
async fn a_leader_reads_nothing_from_a_store_that_has_gone_back() {
    let stores = Stores::new();
    let work = async |journal: &Appender| {
        let before = stores.backup().await;
        put(journal, "verdict", 1).await?;
        stores.restore(&before).await;
        Ok(stores.values(journal).await)
    };
    assert_eq!(stores.term(false, work).await.unwrap().unwrap_err().kind, ErrorKind::Unavailable);
}

#[tokio::test]
async fn a_lost_or_emptied_object_stops_only_a_store_that_lacks_it() {
    for name in ["entry-2", "snapshot-1"] {
        damaged(name, true).await;
        damaged(name, false).await;
    }
}

async fn damaged(name: &str, is_lost: bool) {
    let stores = Stores::new();
    let empty = stores.backup().await;
    let work = async |journal: &Appender| {
        let before = stores.backup().await;
        put(journal, "a", 1).await?;
        put(journal, "b", 2).await.map(|()| before)
    };
    let (before, after) = (stores.term(false, work).await.unwrap(), stores.backup().await);
    let log = stores.objects.own_logs(stores.store.name()).await.unwrap()[0];
    let path = stores.folder.path().join(format!("log/embedded/{log}/{name}.sealed"));
    if is_lost { std::fs::remove_file(path) } else { std::fs::write(path, "") }.unwrap();
    let before = if name.starts_with("snapshot") { empty } else { before };
    let count = async || stores.term(false, async |journal| Ok(stores.values(journal).await?.len())).await;
    stores.restore(&before).await;
    assert_eq!(count().await.unwrap_err().kind, ErrorKind::Damaged);
    stores.restore(&after).await;
    assert_eq!(count().await, Ok(2));
    // That term has replaced what a listing shows to be lost. The next snapshot replaces the rest.
    if !is_lost {
        stores.term(true, async |_| Ok(())).await.unwrap();
    }
    stores.restore(&before).await;
    assert_eq!(count().await, Ok(2));
}

#[tokio::test]
async fn an_emptied_store_finds_its_log_beside_a_stray_file() {
    let stores = Stores::new();
    let empty = stores.backup().await;
    stores.term(false, async |journal| put(journal, "a", 1).await).await.unwrap();
    let stray = std::fs::File::create(stores.folder.path().join("log/embedded/README")).unwrap();
    stray.set_modified(std::time::SystemTime::now() + Duration::from_secs(60)).unwrap();
    stores.restore(&empty).await;
    assert_eq!(stores.term(false, async |journal| stores.values(journal).await).await.unwrap()["a"], 1);
}

#[tokio::test]
async fn a_store_of_an_earlier_format_keeps_its_own_contents_and_terms() {
    let stores = Stores::new();
    stores.term(false, async |journal| put(journal, "another farm's", 1).await).await.unwrap();
    let head = br#"{"format":3,"leader":"old","term":70,"process":1,"commits":9}"#.to_vec();
    let mark = Write::put(MARK.to_owned(), &serde_json::json!({"farm": 5}));
    let old = (Some(head), vec![mark, Write::put("k/old".to_owned(), &1)]);
    stores.restore(&old).await;
    let work = async |journal: &Appender| {
        put(journal, "term", journal.term() as usize).await.map(|()| journal.term() as usize)
    };
    let term = stores.term(false, work).await.unwrap();
    assert!(term > 70);
    assert!(stores.term(false, async |journal| Ok(journal.term() as usize)).await.unwrap() > term);
    stores.restore(&old).await;
    let values = stores.term(false, async |journal| stores.values(journal).await).await.unwrap();
    assert_eq!(values, [("old".to_owned(), 1), ("term".to_owned(), term)].into());

    // The date is far past 70, so this shows that it is the store's own terms that it goes on from.
    let (stores, late) = (Stores::new(), 1u64 << 60);
    let head = format!(r#"{{"format":3,"leader":"old","term":{late},"process":1,"commits":9}}"#);
    stores.restore(&(Some(head.into()), old.1)).await;
    assert!(stores.term(false, async |journal| Ok(journal.term())).await.unwrap() > late);
}

#[tokio::test]
async fn files_that_only_look_like_the_logs_stop_nobody() {
    let stores = Stores::new();
    let empty = stores.backup().await;
    stores.term(false, async |journal| put(journal, "a", 1).await).await.unwrap();
    let log = stores.objects.own_logs(stores.store.name()).await.unwrap()[0];
    let folder = stores.folder.path().join(format!("log/embedded/{log}"));
    for name in ["snapshot-999", "snapshot-998.sealed", "entry-997.sealed.bak"] {
        std::fs::copy(folder.join("snapshot-1.sealed"), folder.join(name)).unwrap();
    }
    for backup in [stores.backup().await, empty] {
        stores.restore(&backup).await;
        assert_eq!(stores.term(false, async |journal| stores.values(journal).await).await.unwrap()["a"], 1);
    }
}

#[tokio::test]
async fn a_damaged_last_snapshot_is_not_taken_for_a_stray() {
    let stores = Stores::new();
    let work = async |journal: &Appender| {
        let before = stores.backup().await;
        put(journal, "a", 1).await.map(|()| before)
    };
    let before = stores.term(false, work).await.unwrap();
    let log = stores.objects.own_logs(stores.store.name()).await.unwrap()[0];
    std::fs::write(stores.folder.path().join(format!("log/embedded/{log}/snapshot-2.sealed")), "").unwrap();
    let log = stores.objects.log(stores.store.name(), log);
    log.trim(2, log.list().await.unwrap()).await.unwrap();
    stores.restore(&before).await;
    assert_eq!(stores.term(false, async |_| Ok(())).await.unwrap_err().kind, ErrorKind::Damaged);
}

impl Stores {
    fn rename(&self, from: &str, to: &str) {
        std::fs::rename(self.folder.path().join(from), self.folder.path().join(to)).unwrap();
    }

    async fn all_values(&self) -> Result<Vec<String>> {
        Ok(self.term(false, async |journal| self.values(journal).await).await?.into_keys().collect())
    }

    /// Commits `a` and then `b`, and gives the store as it was before each.
    async fn two_commits(&self) -> [Backup; 2] {
        let empty = self.backup().await;
        self.term(false, async |journal| put(journal, "a", 1).await).await.unwrap();
        let old = self.backup().await;
        self.term(false, async |journal| put(journal, "b", 2).await).await.unwrap();
        [empty, old]
    }

    /// A log comes back over the one that took its place, as a mount does, or beside it, as a copy does.
    fn bring_log_back(&self, is_mount: bool) {
        if is_mount {
            self.rename("log", "hidden");
        }
        let mut copy = std::process::Command::new("cp");
        assert!(copy.args(["-aT", "away", "log"]).current_dir(&self.folder).status().unwrap().success());
    }
}

async fn accept(journal: &Appender) -> Result<()> {
    journal.write([Write::put("batch/new".to_owned(), &()), Write::put("k/new".to_owned(), &0)]);
    journal.durable().await
}

#[tokio::test]
async fn an_old_or_empty_store_is_restored_from_a_log_that_comes_late() {
    for (backup, is_mount) in itertools::iproduct!(0..2, [false, true]) {
        let stores = Stores::new();
        stores.restore(&stores.two_commits().await[backup]).await;
        stores.rename("log", "away");
        let meanwhile = async |journal: &Appender| {
            put(journal, "housekeeping", 0).await.unwrap();
            stores.bring_log_back(is_mount);
            accept(journal).await
        };
        assert_eq!(stores.term(false, meanwhile).await.unwrap_err().kind, ErrorKind::Unavailable);
        stores.term(false, accept).await.unwrap();
        assert_eq!(stores.all_values().await.unwrap(), ["a", "b", "new"]);
    }
}

#[tokio::test]
async fn work_that_was_taken_without_the_log_is_never_overwritten() {
    for (backup, is_mount) in itertools::iproduct!(0..3, [false, true]) {
        let stores = Stores::new();
        if let Some(backup) = stores.two_commits().await.get(backup) {
            stores.restore(backup).await;
        }
        stores.rename("log", "away");
        stores.term(false, accept).await.unwrap();
        stores.bring_log_back(is_mount);
        match stores.all_values().await {
            Ok(values) => assert_eq!((backup, values), (2, ["a", "b", "new"].map(str::to_owned).into())),
            Err(error) => assert!(backup < 2 && error.message.contains("Two histories"), "{error}"),
        }
        assert_eq!(stores.store.get::<usize>("k/new").await, Ok(Some(0)));
    }
}

#[tokio::test]
async fn one_backup_that_goes_on_twice_without_its_log_makes_two_histories() {
    let stores = Stores::new();
    let [_, old] = stores.two_commits().await;
    stores.rename("log", "deleted");
    stores.restore(&old).await;
    stores.term(false, accept).await.unwrap();
    stores.rename("log", "away");
    stores.restore(&old).await;
    stores.term(false, accept).await.unwrap();
    stores.bring_log_back(false);
    assert!(stores.all_values().await.unwrap_err().message.contains("Two histories"));
}

#[tokio::test]
async fn a_damaged_log_leaves_the_store_as_it_was() {
    let stores = Stores::new();
    let [_, old] = stores.two_commits().await;
    stores.term(true, async |journal| put(journal, "c", 3).await).await.unwrap();
    let log = stores.objects.own_logs(stores.store.name()).await.unwrap()[0];
    std::fs::write(stores.folder.path().join(format!("log/embedded/{log}/entry-6.sealed")), "").unwrap();
    stores.restore(&old).await;
    // Any write at all would end this.
    let (journal, writer) = campaign(&stores.store, "leader", 1, |_| {}).await.unwrap();
    tokio::select! {
        biased;
        () = writer.run_for(&stores.store, 0) => panic!("it wrote"),
        log = Log::open(&stores.store, &stores.objects, journal) => assert_eq!(log.err().unwrap().kind, ErrorKind::Damaged),
    }
}

#[tokio::test]
async fn a_store_whose_restoring_was_cut_short_does_not_begin_a_log() {
    let stores = Stores::new();
    let [_, old] = stores.two_commits().await;
    stores.term(true, async |_| Ok(())).await.unwrap();
    stores.restore(&old).await;
    let (journal, writer) = campaign(&stores.store, "leader", 1, |_| {}).await.unwrap();
    tokio::select! {
        () = writer.run_for(&stores.store, 1) => {}
        _ = Log::open(&stores.store, &stores.objects, journal) => panic!("it was not cut short"),
    }
    stores.rename("log", "away");
    assert_eq!(stores.all_values().await.unwrap_err().kind, ErrorKind::Damaged);
    stores.rename("away", "log");
    assert_eq!(stores.all_values().await.unwrap(), ["a", "b"]);
}

impl Stores {
    /// Puts back both stores as a release with no log left them.
    async fn restore_earlier_release(&self, name: &str, count: u64, ended_at_s: u64) {
        let head = br#"{"format":3,"leader":"old","term":7,"process":1,"commits":9}"#;
        let mark = serde_json::json!({"version": 1, "farm": 5, "sweeps": count, "sure_since_s": 0});
        let puts = [
            (MARK.to_owned(), mark.clone()),
            (format!("k/{name}"), 1.into()),
            ("ended/1".to_owned(), ended_at_s.into()),
        ];
        self.restore(&(Some(head.to_vec()), puts.map(|(key, value)| Write::put(key, &value)).into())).await;
        self.objects.put_mark(mark.to_string().into()).await.unwrap();
    }
}

#[tokio::test]
async fn what_an_earlier_release_stored_after_an_undone_upgrade_is_kept() {
    for (count, ended_at_s) in [(4, 0), (4, u64::MAX)] {
        let stores = Stores::new();
        stores.restore_earlier_release("before", 3, 0).await;
        stores.all_values().await.unwrap();
        stores.restore_earlier_release("since", count, ended_at_s).await;
        assert_eq!(stores.all_values().await.unwrap(), ["since"]);
        stores.restore(&(None, Vec::new())).await;
        assert_eq!(stores.all_values().await.unwrap(), ["since"]);
    }
}

impl Stores {
    /// An upgrade that takes work, and then a store that the earlier release has left.
    async fn undone_upgrade(name: &str, count: u64) -> Self {
        let stores = Self::new();
        stores.restore_earlier_release("before", 3, 0).await;
        stores.term(false, accept).await.unwrap();
        stores.restore_earlier_release(name, count, 0).await;
        stores
    }
}

#[tokio::test]
async fn an_earlier_release_that_took_no_work_leaves_the_log_in_force() {
    assert_eq!(Stores::undone_upgrade("before", 4).await.all_values().await.unwrap(), ["before", "new"]);
}

#[tokio::test]
async fn work_on_both_sides_of_an_undone_upgrade_makes_two_histories() {
    for ((count, ended_at_s), has_label) in itertools::iproduct!([(2, 0), (4, 0), (2, u64::MAX)], [true, false]) {
        let stores = Stores::undone_upgrade("since", count).await;
        stores.restore_earlier_release("since", count, ended_at_s).await;
        if !has_label {
            stores.rename("log/embedded/5/label.sealed", "lost");
        }
        assert!(stores.all_values().await.unwrap_err().message.contains("Two histories"));
        assert_eq!(stores.store.get::<usize>("k/since").await, Ok(Some(1)));
        stores.restore(&(None, Vec::new())).await;
        assert_eq!(stores.all_values().await.unwrap(), ["before", "new"]);
    }
}

#[tokio::test]
async fn a_backup_from_long_before_an_upgrade_catches_up() {
    let stores = Stores::undone_upgrade("long before", 2).await;
    stores.objects.put_mark(br#"{"farm":5,"sweeps":4,"format":4}"#.to_vec()).await.unwrap();
    assert_eq!(stores.all_values().await.unwrap(), ["before", "new"]);

    // With the backup's own mark, only its contents show that it has nothing to lose.
    stores.restore_earlier_release("before", 2, 0).await;
    let (head, mut puts) = stores.backup().await;
    puts.push(Write::Delete("k/before".to_owned()));
    stores.restore(&(head, puts)).await;
    assert_eq!(stores.all_values().await.unwrap(), ["before", "new"]);
}

#[tokio::test]
async fn a_backup_from_before_an_upgrade_notices_a_log_that_comes_late() {
    for takes_work in [false, true] {
        let stores = Stores::undone_upgrade("before", 3).await;
        stores.rename("log", "away");
        stores.term(false, async |journal| if takes_work { accept(journal).await } else { Ok(()) }).await.unwrap();
        stores.bring_log_back(false);
        match stores.all_values().await {
            Ok(values) => assert!(!takes_work && values == ["before", "new"], "{values:?}"),
            Err(error) => assert!(takes_work && error.message.contains("Two histories"), "{error}"),
        }
    }
}

#[tokio::test]
async fn a_backup_from_before_an_upgrade_is_not_shown_while_the_objects_are_not_mounted() {
    let stores = Stores::undone_upgrade("before", 3).await;
    stores.rename("log", "away");
    stores.rename("v1", "away/v1");
    farm::expect_mount(&stores.store, &stores.objects).await.unwrap();
    let error = preview(&stores.store, None, &stores.objects).await.err().unwrap();
    assert!(error.message.contains("not mounted"), "{error}");
}

#[tokio::test]
async fn a_backup_from_before_an_upgrade_catches_up() {
    let stores = Stores::new();
    stores.restore_earlier_release("before", 3, 0).await;
    stores.term(false, async |journal| put(journal, "after", 1).await).await.unwrap();
    stores.restore_earlier_release("before", 3, 0).await;
    assert_eq!(stores.all_values().await.unwrap(), ["after", "before"]);
}

#[tokio::test]
async fn an_empty_store_takes_over_only_the_log_of_its_own_token() {
    let mut stores = Stores::new();
    let [empty, _] = stores.two_commits().await;
    stores.objects.set_log_owner("changed");
    stores.all_values().await.unwrap();
    stores.restore(&empty).await;
    stores.objects.set_log_owner("another farm's");
    assert_eq!(stores.all_values().await.unwrap_err().kind, ErrorKind::BadInput);
    stores.objects.set_log_owner("changed");
    assert_eq!(stores.all_values().await.unwrap(), ["a", "b"]);
}

#[tokio::test]
async fn a_store_that_cannot_be_written_is_not_shown_while_its_log_is_away() {
    let stores = Stores::new();
    let [_, old] = stores.two_commits().await;
    stores.restore(&old).await;
    stores.rename("log", "away");
    let head = old.0.map(|head| serde_json::from_slice(&head).unwrap());
    assert!(preview(&stores.store, head, &stores.objects).await.is_err());
}

#[tokio::test]
async fn an_idle_leader_notices_a_successor_on_another_store() {
    let (old, mut new) = (Stores::new(), Stores::new());
    new.objects = old.objects.clone();
    let idle = async |journal: &Appender| {
        accept(journal).await?;
        new.term(false, async |_| Ok(())).await?;
        sleep(Duration::from_secs(60)).await;
        Ok(())
    };
    assert_eq!(old.term(false, idle).await, Err(superseded()));
}

#[tokio::test]
async fn a_store_that_cannot_be_written_is_shown_with_all_that_its_log_has() {
    let stores = Stores::new();
    for backup in stores.two_commits().await {
        stores.restore(&backup).await;
        let head = backup.0.map(|head| serde_json::from_slice(&head).unwrap());
        let (shown, _) = preview(&stores.store, head, &stores.objects).await.unwrap();
        assert_eq!(shown.all::<usize>("k/").await.unwrap().len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_lease_has_lapsed_cannot_answer_though_it_has_nothing_to_commit() {
    let (renewed, last_renewal) = watch::channel(None);
    let journal = Appender { last_renewal: Some(last_renewal), ..Appender::read_only(deposed()) };
    let journal = journal.into_journal(&Store::in_memory());
    journal.durable().await.unwrap();
    tokio::time::timeout(LEASE, journal.can_answer()).await.unwrap_err();
    renewed.send_replace(Some(Renewal::now()));
    journal.can_answer().await.unwrap();
}

#[tokio::test]
async fn a_log_does_not_begin_without_its_label() {
    let stores = Stores::new();
    stores.restore_earlier_release("before", 3, 0).await;
    let label = stores.folder.path().join("log/embedded/5/label.sealed");
    std::fs::create_dir_all(&label).unwrap();
    assert_eq!(stores.all_values().await.unwrap_err().kind, ErrorKind::Unavailable);
    std::fs::remove_dir(label).unwrap();
    stores.all_values().await.unwrap();
    stores.restore_earlier_release("since", 4, 0).await;
    assert_eq!(stores.all_values().await.unwrap(), ["since"]);
}

impl Stores {
    async fn preview(&self) -> Preview {
        let head = self.store.head().await.unwrap().map(|head| serde_json::from_slice(&head).unwrap());
        preview(&self.store, head, &self.objects).await.unwrap().1
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_to_the_log_alone_reaches_the_next_leader_and_overtakes_no_other() {
    let (stores, put) = (Stores::new(), |name: &str| vec![vec![Write::put(format!("k/{name}"), &0)]]);
    stores.term(false, accept).await.unwrap();
    let (first, rival) = (stores.preview().await, stores.preview().await);
    assert!(first.may_commit && rival.is_current(&stores.objects).await.unwrap());
    assert_eq!(first.commit(&stores.objects, &put("first")).await, Ok(true));
    assert!(!rival.is_current(&stores.objects).await.unwrap());
    assert_eq!(rival.commit(&stores.objects, &put("rival")).await, Ok(false));

    let late = stores.preview().await;
    assert_eq!(stores.all_values().await.unwrap(), ["first", "new"]);
    assert_eq!(late.commit(&stores.objects, &put("late")).await, Ok(false));
}

#[tokio::test]
async fn a_log_that_turns_up_undoes_no_work_that_only_the_new_log_has() {
    for (backup, (is_replayed, is_mount)) in itertools::iproduct!(0..2, [(false, false), (true, false), (true, true)]) {
        let stores = Stores::new();
        let backups = stores.two_commits().await;
        stores.term(false, accept).await.unwrap();
        stores.restore(&backups[backup]).await;
        stores.rename("log", "away");
        stores.all_values().await.unwrap();
        let (preview, removal) = (stores.preview().await, vec![vec![Write::put("batch/old".to_owned(), &())]]);
        // The log that the later backup had would undo it, if it were mounted over the new one before a replay.
        assert_eq!(preview.may_commit, backup == 0);
        assert!(preview.commit(&stores.objects, &removal).await.unwrap());
        if is_replayed {
            stores.all_values().await.unwrap();
        }
        stores.bring_log_back(is_mount);
        assert!(stores.all_values().await.unwrap_err().message.contains("Two histories"));
    }
}

#[tokio::test]
async fn an_upgraded_store_takes_a_commit_to_its_log_alone_before_any_other_work() {
    let stores = Stores::new();
    stores.restore_earlier_release("before", 3, 0).await;
    stores.all_values().await.unwrap();
    assert!(stores.preview().await.may_commit);
}

#[tokio::test]
async fn an_empty_store_joins_the_only_log_with_work_whatever_its_date() {
    for takes_work in [false, true] {
        let stores = Stores::new();
        let [empty, _] = stores.two_commits().await;
        let own = stores.objects.own_logs(stores.store.name()).await.unwrap()[0];
        stores.rename("log", "away");
        stores.restore(&empty).await;
        stores.term(false, async |journal| if takes_work { accept(journal).await } else { Ok(()) }).await.unwrap();
        let other = stores.objects.own_logs(stores.store.name()).await.unwrap()[0];
        let snapshot = stores.entry_path(other, 1).with_file_name("snapshot-1.sealed");
        let later = std::time::SystemTime::now() + Duration::from_secs(60);
        std::fs::File::open(snapshot).unwrap().set_modified(later).unwrap();
        stores.bring_log_back(false);
        assert_eq!(stores.objects.own_logs(stores.store.name()).await.unwrap(), [other, own]);
        stores.restore(&empty).await;
        if takes_work {
            assert!(stores.all_values().await.unwrap_err().message.contains("Two histories"));
            stores.rename(&format!("log/embedded/{other}"), "deleted");
        }
        assert_eq!(stores.all_values().await.unwrap(), ["a", "b"]);
    }
}

#[tokio::test]
async fn no_date_in_a_backup_from_before_an_upgrade_discards_the_log() {
    for has_changed in [false, true] {
        let stores = Stores::new();
        stores.restore_earlier_release("before", 3, u64::MAX).await;
        let (head, backup) = stores.backup().await;
        let change = has_changed.then(|| Write::Delete("k/before".to_owned()));
        let later = backup.iter().cloned().chain([Write::put("k/later".to_owned(), &1)]).chain(change).collect();
        stores.restore(&(head, later)).await;
        stores.all_values().await.unwrap();
        stores.restore_earlier_release("before", 3, u64::MAX).await;
        if has_changed {
            // It looks just like a store that the earlier release has gone on from.
            assert!(stores.all_values().await.unwrap_err().message.contains("Two histories"));
            assert_eq!(stores.store.get::<usize>("k/before").await, Ok(Some(1)));
            stores.restore(&(None, Vec::new())).await;
        }
        assert_eq!(stores.all_values().await.unwrap(), ["before", "later"][has_changed.into()..]);
    }
}

#[tokio::test]
async fn work_on_an_older_backup_that_only_a_date_vouches_for_is_kept_for_a_person_to_choose() {
    let stores = Stores::new();
    stores.restore_earlier_release("before", 3, 0).await;
    stores.all_values().await.unwrap();
    stores.restore_earlier_release("since", 2, u64::MAX).await;
    assert!(stores.all_values().await.unwrap_err().message.contains("Two histories"));
    stores.rename("log", "deleted");
    assert_eq!(stores.all_values().await.unwrap(), ["since"]);
    stores.restore(&(None, Vec::new())).await;
    assert_eq!(stores.all_values().await.unwrap(), ["since"]);
}

#[tokio::test]
async fn keys_of_a_farm_with_a_longer_prefix_are_neither_counted_nor_restored() {
    let (stores, theirs) = (Stores::new(), |value: usize| vec![Write::put("staging/head".to_owned(), &value)]);
    stores.restore(&(None, theirs(1))).await;
    stores.two_commits().await;
    stores.restore(&(None, theirs(2))).await;
    assert_eq!(stores.all_values().await.unwrap(), ["a", "b"]);
    assert_eq!(stores.store.get::<usize>("staging/head").await, Ok(Some(2)));
}

#[tokio::test]
async fn a_start_on_empty_stores_keeps_no_backup_from_being_restored_unless_it_took_work() {
    for takes_work in [false, true] {
        let stores = Stores::new();
        stores.term(false, accept).await.unwrap();
        let backup = stores.backup().await;
        stores.rename("log", "lost");
        stores.restore(&(None, Vec::new())).await;
        let meanwhile = async |journal: &Appender| {
            journal.write([Write::put("host/a".to_owned(), &())]);
            if takes_work { accept(journal).await } else { journal.durable().await }
        };
        stores.term(false, meanwhile).await.unwrap();
        stores.restore(&backup).await;
        match stores.all_values().await {
            Ok(values) => assert!(!takes_work && values == ["new"], "{values:?}"),
            Err(error) => assert!(takes_work && error.message.contains("Two histories"), "{error}"),
        }
    }
}

#[tokio::test]
async fn a_change_that_etcd_would_refuse_stays_out_of_the_log() {
    let stores = Stores::new();
    let large = async |journal: &Appender| {
        put(journal, "a", 1).await?;
        journal.write([Write::Put("k/large".to_owned(), " ".repeat(1536 << 10) + "1")]);
        journal.durable().await
    };
    stores.term(false, large).await.unwrap_err();
    assert_eq!(stores.all_values().await.unwrap(), ["a"]);
}

impl Stores {
    fn entry_path(&self, log: u64, number: u64) -> std::path::PathBuf {
        self.folder.path().join(format!("log/embedded/{log}/entry-{number}.sealed"))
    }

    /// An old store, beside a copy of its log that is yet to bring the entries from this one on. `b` is in the fourth.
    async fn with_late_entries(first: u64) -> Self {
        let stores = Self::new();
        stores.restore(&stores.two_commits().await[1]).await;
        let log = stores.objects.own_logs(stores.store.name()).await.unwrap()[0];
        stores.rename("log", "away");
        stores.bring_log_back(false);
        (first..=4).for_each(|number| std::fs::remove_file(stores.entry_path(log, number)).unwrap());
        stores
    }
}

#[tokio::test]
async fn a_commit_that_is_copied_over_a_claim_makes_two_histories() {
    for keeps_new in [false, true] {
        let stores = Stores::with_late_entries(4).await;
        let meanwhile = async |journal: &Appender| {
            accept(journal).await?;
            stores.bring_log_back(false);
            sleep(Duration::from_secs(60)).await;
            Ok(())
        };
        assert!(stores.term(false, meanwhile).await.unwrap_err().message.contains("Two histories"));
        assert!(stores.all_values().await.unwrap_err().message.contains("Two histories"));
        stores.rename("log", "deleted");
        if !keeps_new {
            stores.rename("away", "log");
            stores.restore(&(None, Vec::new())).await;
        }
        assert_eq!(stores.all_values().await.unwrap(), ["a", if keeps_new { "new" } else { "b" }]);
    }
}

/// The first late entry is a claim, so the one that it overwrites looks as before.
#[tokio::test]
async fn a_commit_that_is_copied_over_another_is_noticed() {
    for (next_term_trims, keeps_new) in itertools::iproduct!([None, Some(false), Some(true)], [false, true]) {
        let stores = Stores::with_late_entries(3).await;
        stores.term(false, accept).await.unwrap();
        if let Some(trims) = next_term_trims {
            stores.term(trims, async |_| Ok(())).await.unwrap();
        }
        stores.bring_log_back(false);
        assert!(stores.all_values().await.unwrap_err().message.contains("Two histories"));
        stores.rename("log", "deleted");
        if !keeps_new {
            stores.rename("away", "log");
            stores.restore(&(None, Vec::new())).await;
        }
        assert_eq!(stores.all_values().await.unwrap(), ["a", if keeps_new { "new" } else { "b" }]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_nothing_to_write_notices_that_its_commit_was_copied_over() {
    let stores = Stores::with_late_entries(3).await;
    let log = stores.objects.own_logs(stores.store.name()).await.unwrap()[0];
    let meanwhile = async |journal: &Appender| {
        accept(journal).await?;
        while !stores.objects.log(stores.store.name(), log).list().await?.snapshots.iter().eq(&[4]) {
            sleep(SNAPSHOT_GAP).await;
        }
        stores.bring_log_back(false);
        sleep(3 * SNAPSHOT_GAP).await;
        Ok(())
    };
    assert!(stores.term(false, meanwhile).await.unwrap_err().message.contains("Two histories"));
}

/// The copy leaves the names that exist alone, and so adds only its last entries.
#[tokio::test]
async fn commits_of_another_history_are_not_replayed_after_the_stores_own() {
    for has_claim_between in [false, true] {
        let stores = Stores::new();
        stores.term(false, async |journal| put(journal, "a", 1).await).await.unwrap();
        let (old, log) = (stores.backup().await, stores.objects.own_logs(stores.store.name()).await.unwrap()[0]);
        let late = async |journal: &Appender| {
            put(journal, "b", 2).await?;
            if has_claim_between { Ok(()) } else { put(journal, "c", 3).await }
        };
        stores.term(false, late).await.unwrap();
        stores.term(false, async |journal| put(journal, "d", 4).await).await.unwrap();
        let take = |number| {
            let path = stores.entry_path(log, number);
            std::fs::read(&path).ok().inspect(|_| std::fs::remove_file(&path).unwrap()).map(|bytes| (path, bytes))
        };
        let away = Vec::from_iter((3..).map_while(take));
        stores.restore(&old).await;
        stores.term(false, accept).await.unwrap();
        away.iter().filter(|(path, _)| !path.exists()).for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
        assert!(stores.all_values().await.unwrap_err().message.contains("Two histories"));
    }
}

#[tokio::test]
async fn a_late_claim_in_the_place_of_a_trimmed_commit_stops_nothing() {
    let stores = Stores::new();
    stores.two_commits().await;
    stores.term(true, async |_| Ok(())).await.unwrap();
    let log = stores.objects.own_logs(stores.store.name()).await.unwrap()[0];
    assert!(stores.objects.log(stores.store.name(), log).claim(4).await.unwrap());
    assert_eq!(stores.all_values().await.unwrap(), ["a", "b"]);
}

#[tokio::test]
async fn an_emptied_claim_stops_no_store_that_has_passed_it() {
    let stores = Stores::new();
    stores.two_commits().await;
    let log = stores.objects.own_logs(stores.store.name()).await.unwrap()[0];
    std::fs::write(stores.entry_path(log, 3), "").unwrap();
    assert_eq!(stores.all_values().await.unwrap(), ["a", "b"]);
}

#[tokio::test]
async fn tries_at_a_log_that_cannot_be_begun_again_do_not_grow_the_head() {
    let stores = Stores::new();
    stores.two_commits().await;
    stores.rename("log", "away");
    // Nothing can be written now.
    stores.objects.expect_mark();
    for _ in 0..3 {
        assert_eq!(stores.all_values().await.unwrap_err().kind, ErrorKind::Unavailable);
    }
    let head: crate::store::Head = serde_json::from_slice(&stores.store.head().await.unwrap().unwrap()).unwrap();
    assert_eq!(head.logged.unwrap().gaps.iter().filter(|gap| gap.entries.is_some()).count(), 1);
    stores.objects.expect_nothing();
    assert_eq!(stores.all_values().await.unwrap(), ["a", "b"]);
}
