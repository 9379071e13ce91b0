//! A store that has more than the one from which its log was begun, and a copy in memory that has less than its log.

use super::*;

impl Stores {
    /// Loses the log after `b`, and begins another from a backup that has only `a`. It gives both backups.
    async fn begun_from_the_earlier_backup() -> (Self, [Backup; 2]) {
        let stores = Self::new();
        let [_, earlier] = stores.two_commits().await;
        let later = stores.backup().await;
        stores.rename("log", "lost");
        stores.restore(&earlier).await;
        assert_eq!(stores.all_values().await.unwrap(), ["a"]);
        (stores, [earlier, later])
    }
}

#[tokio::test]
async fn a_later_backup_replaces_the_idle_log_of_an_earlier_one() {
    for is_emptied in [false, true] {
        let (stores, [earlier, later]) = Stores::begun_from_the_earlier_backup().await;
        let mistaken = stores.backup().await;
        if is_emptied {
            stores.restore(&(None, Vec::new())).await;
            stores.term(true, async |_| Ok(())).await.unwrap();
        }
        stores.restore(&later).await;
        let head = later.0.as_ref().map(|head| serde_json::from_slice(head).unwrap());
        assert!(preview(&stores.store, head, &stores.objects).await.is_err());
        assert_eq!(stores.all_values().await.unwrap(), ["a", "b"]);
        stores.term(false, accept).await.unwrap();
        for backup in [earlier, mistaken, later, (None, Vec::new())] {
            stores.restore(&backup).await;
            assert_eq!(stores.term(true, async |journal| Ok(stores.values(journal).await?.len())).await, Ok(3));
        }
    }
}

#[tokio::test]
async fn a_later_backup_and_work_on_an_earlier_one_make_two_histories() {
    for is_trimmed in [false, true] {
        let (stores, [_, later]) = Stores::begun_from_the_earlier_backup().await;
        stores.term(false, accept).await.unwrap();
        stores.term(is_trimmed, async |_| Ok(())).await.unwrap();
        let (worked, has) =
            (stores.backup().await, async |key| stores.store.get::<usize>(key).await.unwrap().is_some());
        stores.restore(&later).await;
        assert!(stores.all_values().await.unwrap_err().message.contains("Two histories"));
        assert!(has("k/b").await && !has("k/new").await);

        // So it is the other way round, though the log is idle then.
        stores.rename("log", "deleted");
        assert_eq!(stores.all_values().await.unwrap(), ["a", "b"]);
        stores.restore(&worked).await;
        assert!(stores.all_values().await.unwrap_err().message.contains("Two histories"));
        assert!(!has("k/b").await && has("k/new").await);
    }
}

#[tokio::test]
async fn a_later_backup_from_before_an_upgrade_is_kept_though_the_objects_mark_is_not_put_back() {
    for (count, takes_work) in itertools::iproduct!([3, 4], [false, true]) {
        let stores = Stores::new();
        stores.restore_earlier_release("before", count, 0).await;
        let (head, mut later) = stores.backup().await;
        later.extend([Write::put("batch/later".to_owned(), &()), Write::put("k/later".to_owned(), &1)]);
        stores.restore_earlier_release("before", 3, 0).await;
        stores.term(false, async |journal| if takes_work { accept(journal).await } else { Ok(()) }).await.unwrap();
        stores.objects.put_mark(br#"{"farm":5,"sweeps":5,"format":4}"#.to_vec()).await.unwrap();
        stores.restore(&(head, later)).await;
        match stores.all_values().await {
            Ok(values) => assert!(!takes_work && values == ["before", "later"], "{values:?}"),
            Err(error) => assert!(takes_work && error.message.contains("Two histories"), "{error}"),
        }
    }
}

#[tokio::test]
async fn a_backup_from_just_before_an_upgrade_catches_up() {
    let stores = Stores::undone_upgrade("just before", 3).await;
    stores.objects.put_mark(br#"{"farm":5,"sweeps":4,"format":4}"#.to_vec()).await.unwrap();
    assert_eq!(stores.all_values().await.unwrap(), ["before", "new"]);
}

#[tokio::test]
async fn a_copy_is_not_current_once_the_entries_that_it_lacks_are_trimmed() {
    let stores = Stores::new();
    let work = async |journal: &Appender| {
        let copy = stores.preview().await;
        put(journal, "a", 1).await?;
        put(journal, "b", 2).await.map(|()| copy)
    };
    let copy = stores.term(false, work).await.unwrap();
    stores.term(true, async |_| Ok(())).await.unwrap();
    assert_eq!(copy.is_current(&stores.objects).await, Ok(false));
    assert_eq!(stores.preview().await.is_current(&stores.objects).await, Ok(true));
}

impl Stores {
    /// A backup that the earlier release made at this term and commit, with these clusters.
    async fn before_upgrade(&self, (term, commits): (u64, u64), ended: &[&str]) -> Backup {
        self.restore_earlier_release("before", 3, 0).await;
        let (_, mut puts) = self.backup().await;
        puts.extend(ended.iter().map(|id| Write::put(format!("ended/{id}"), &0)));
        let head = serde_json::json!({"format": 3, "leader": "old", "term": term, "process": 1, "commits": commits});
        (Some(head.to_string().into()), puts)
    }

    /// Upgrades one backup, and then puts back only the store from another. It gives the clusters that are left.
    async fn upgrade_and_restore(&self, [upgraded, restored]: [&Backup; 2], takes_work: bool) -> Result<usize> {
        self.restore(upgraded).await;
        // The first leader gets no further than its head.
        campaign(&self.store, "leader", 1, |_| {}).await?;
        self.term(false, async |journal| if takes_work { accept(journal).await } else { Ok(()) }).await?;
        self.objects.put_mark(br#"{"farm":5,"sweeps":4,"format":4}"#.to_vec()).await?;
        self.restore(restored).await;
        let head = restored.0.as_ref().map(|head| serde_json::from_slice(head).unwrap());
        let shown = preview(&self.store, head, &self.objects).await;
        self.all_values().await?;
        let ended = self.store.all::<u64>("ended/").await?;
        if let Ok((copy, _)) = shown {
            assert_eq!(copy.all("ended/").await?, ended);
        }
        Ok(ended.len())
    }
}

#[tokio::test]
async fn a_cluster_that_was_removed_between_a_backup_and_an_upgrade_stays_removed() {
    for (backed_up_at, takes_work) in itertools::iproduct!([(7, 8), (6, 500)], [false, true]) {
        let stores = Stores::new();
        let (backup, last) =
            (stores.before_upgrade(backed_up_at, &["2"]).await, stores.before_upgrade((7, 9), &[]).await);
        assert_eq!(stores.upgrade_and_restore([&last, &backup], takes_work).await, Ok(1));
    }
}

#[tokio::test]
async fn a_removal_is_kept_if_the_backup_from_before_it_was_upgraded_first() {
    let stores = Stores::new();
    let (backup, last) = (stores.before_upgrade((7, 8), &["2"]).await, stores.before_upgrade((7, 9), &[]).await);
    assert_eq!(stores.upgrade_and_restore([&backup, &last], false).await, Ok(1));
}

#[tokio::test]
async fn a_backup_catches_up_with_a_log_whose_beginning_has_no_commit_noted() {
    let stores = Stores::new();
    let (backup, mut last) = (stores.before_upgrade((7, 8), &["2"]).await, stores.before_upgrade((7, 9), &[]).await);
    last.0 = Some(br#"{"format":4,"leader":"old","term":8,"process":1,"commits":0}"#.to_vec());
    assert_eq!(stores.upgrade_and_restore([&last, &backup], true).await, Ok(1));
}

#[tokio::test]
async fn a_backup_from_before_an_upgrades_first_claim_catches_up() {
    for (is_retried, takes_work) in itertools::iproduct!([false, true], [false, true]) {
        let stores = Stores::new();
        stores.restore_earlier_release("before", 3, 0).await;
        let (journal, writer) = campaign(&stores.store, "leader", 1, |_| {}).await.unwrap();
        let (log, mut logged) = (stores.objects.log(stores.store.name(), 5), Logged { log: 5, ..Logged::default() });
        tokio::select! {
            Err(error) = writer.run(&stores.store) => panic!("{error}"),
            claimed = claim_next(&log, &mut logged, &journal) => drop(claimed.unwrap()),
        }
        let backup = stores.backup().await;
        if is_retried {
            stores.rename("log", "unwritten");
        }
        stores.term(false, async |journal| if takes_work { accept(journal).await } else { Ok(()) }).await.unwrap();
        stores.restore(&backup).await;
        assert_eq!(stores.all_values().await.unwrap(), ["before", "new"][..=takes_work.into()]);
    }
}

#[tokio::test]
async fn a_later_backup_replaces_a_log_only_if_what_it_lacks_was_deleted() {
    for (has_stored, is_deleted) in [(true, true), (true, false), (false, true)] {
        let stores = Stores::new();
        let (mut upgraded, later) =
            (stores.before_upgrade((7, 8), &[]).await, stores.before_upgrade((7, 9), &["2"]).await);
        upgraded.1.push(Write::put("batch/kept".to_owned(), &serde_json::json!({"submitted_at_ns": 1})));
        upgraded.1.extend(has_stored.then(|| Write::put("chunk/kept/0".to_owned(), &"digest")));
        if !is_deleted {
            let folder = stores.folder.path().join("v1/batches/kept-1");
            std::fs::create_dir_all(&folder).and_then(|()| std::fs::write(folder.join("digest"), "")).unwrap();
        }
        match stores.upgrade_and_restore([&upgraded, &later], false).await {
            Ok(clusters) => assert!(has_stored && is_deleted && clusters == 2),
            Err(error) => assert!(!(has_stored && is_deleted) && error.message.contains("Two histories"), "{error}"),
        }
    }
}

#[tokio::test]
async fn a_backup_with_its_own_mark_replaces_a_log_only_if_what_it_lacks_was_deleted() {
    for is_deleted in [false, true] {
        let stores = Stores::new();
        let mut upgraded = stores.before_upgrade((7, 8), &[]).await;
        upgraded.1.push(Write::put("batch/kept".to_owned(), &serde_json::json!({"submitted_at_ns": 1})));
        upgraded.1.push(Write::put("chunk/kept/0".to_owned(), &"digest"));
        if !is_deleted {
            let folder = stores.folder.path().join("v1/batches/kept-1");
            std::fs::create_dir_all(&folder).and_then(|()| std::fs::write(folder.join("digest"), "")).unwrap();
        }
        stores.restore(&upgraded).await;
        stores.all_values().await.unwrap();
        stores.restore_earlier_release("since", 4, 0).await;
        match stores.all_values().await {
            Ok(values) => assert!(is_deleted && values == ["since"], "{values:?}"),
            Err(error) => assert!(!is_deleted && error.message.contains("Two histories"), "{error}"),
        }
    }
}

#[tokio::test]
async fn a_later_backup_replaces_a_log_only_if_it_has_gone_on_with_the_same_batches() {
    use serde_json::json;
    let batch = |record: serde_json::Value, chunk: &str| {
        [Write::put("batch/nightly".to_owned(), &record), Write::put("chunk/nightly/0".to_owned(), &chunk)]
    };
    let (running, ended) = (json!({"submitted_at_ns": 1}), json!({"submitted_at_ns": 1, "ended_at_s": 5}));
    let (removed, namesake) =
        (json!({"submitted_at_ns": 1, "ended_at_s": 5, "removed": true}), json!({"submitted_at_ns": 2}));
    for (logged, stored, chunk, is_deleted, goes_on) in [
        (&running, &ended, "one", false, true),
        (&ended, &removed, "one", false, true),
        (&ended, &namesake, "other", true, true),
        (&ended, &namesake, "other", false, false),
        (&ended, &ended, "other", false, false),
        (&ended, &running, "one", false, false),
        (&removed, &ended, "one", false, false),
    ] {
        let stores = Stores::new();
        let (mut upgraded, mut later) =
            (stores.before_upgrade((7, 8), &[]).await, stores.before_upgrade((7, 9), &["2"]).await);
        upgraded.1.extend(batch(logged.clone(), "one"));
        later.1.extend(batch(stored.clone(), chunk));
        if !is_deleted {
            let folder = stores.folder.path().join("v1/batches/nightly-1");
            std::fs::create_dir_all(&folder).and_then(|()| std::fs::write(folder.join("one"), "")).unwrap();
        }
        match stores.upgrade_and_restore([&upgraded, &later], false).await {
            Ok(clusters) => assert!(goes_on && clusters == 2, "{logged} {stored} {chunk}"),
            Err(error) => assert!(!goes_on && error.message.contains("Two histories"), "{logged} {stored}: {error}"),
        }
    }
}

#[tokio::test]
async fn a_later_backups_batch_is_not_given_up_for_another_of_its_name() {
    let stores = Stores::new();
    let (mut upgraded, mut later) =
        (stores.before_upgrade((7, 8), &[]).await, stores.before_upgrade((7, 9), &[]).await);
    for (backup, stamp) in [(&mut upgraded, 1), (&mut later, 2)] {
        backup.1.push(Write::put("batch/nightly".to_owned(), &serde_json::json!({"submitted_at_ns": stamp})));
    }
    let error = stores.upgrade_and_restore([&upgraded, &later], true).await.unwrap_err();
    assert!(error.message.contains("Two histories"), "{error}");
}

#[tokio::test]
async fn a_store_with_its_own_mark_and_more_work_replaces_a_log_only_if_it_is_no_earlier_backup() {
    for (left_at, is_earlier) in [((7, 8), true), ((6, 500), true), ((8, 1), false)] {
        let stores = Stores::new();
        let (store, last) = (stores.before_upgrade(left_at, &["2"]).await, stores.before_upgrade((7, 9), &[]).await);
        stores.restore(&last).await;
        stores.all_values().await.unwrap();
        stores.restore_earlier_release("before", 3, 0).await;
        stores.restore(&store).await;
        // Asking again changes nothing.
        for _ in 0..2 {
            match stores.all_values().await {
                Ok(_) => assert!(!is_earlier && stores.store.get::<u64>("ended/2").await == Ok(Some(0))),
                Err(error) => assert!(is_earlier && error.message.contains("Two histories"), "{error}"),
            }
        }
    }
}
