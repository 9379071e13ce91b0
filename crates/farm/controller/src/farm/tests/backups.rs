//! Stores and objects that are put back from copies.

use super::{
    storage::{SEARCH, delete_strays},
    *,
};
use lockstep_api::{BatchState, Cause};
use lockstep_episode::{Action, Fault};
use std::{fs, path::PathBuf};

impl Stores {
    /// The search's snapshots, and its spares by their terms.
    fn snapshots(&self) -> (Vec<PathBuf>, Vec<PathBuf>) {
        let folder = self.path("v1/batches").read_dir().unwrap().next().unwrap().unwrap().path();
        let paths = BTreeSet::from_iter(folder.read_dir().unwrap().map(|file| file.unwrap().path()));
        paths.into_iter().partition(|path| path.extension().is_none())
    }

    /// Leaves what a copy gets if each snapshot goes between its listing and its reading.
    fn keep_only_spares(&self) -> Vec<PathBuf> {
        let (snapshots, spares) = self.snapshots();
        snapshots.iter().for_each(|path| fs::remove_file(path).unwrap());
        spares
    }

    /// Begins a search, and has it find a failure in a later term. It gives the store from between the two.
    async fn search_and_find(&self, ends: bool) -> (Records, ClusterId) {
        let begin = async |leader: &Arc<Leader>| {
            // So that there is something to shrink.
            let faults = vec![Fault::new(5_000_000_000, Action::Heal)];
            add_job_of(leader, Episode { faults, ..episode() }, SEARCH).await;
            Searches::of(leader).save(BATCH).await.unwrap();
        };
        self.lead(begin).await;
        let cold = self.backup().await;
        let find = async |leader: &Arc<Leader>| {
            let id = fail_next_job(leader).await;
            if ends {
                tokio::join!(biased; Batches::of(leader).cancel(BATCH), Searches::of(leader).save(BATCH)).0.unwrap();
            }
            Searches::of(leader).save(BATCH).await.unwrap();
            assert_eq!(leader.farm().batches[BATCH].queue.is_none(), ends);
            id
        };
        (cold, self.lead(find).await)
    }
}

async fn fail_next_job(leader: &Arc<Leader>) -> ClusterId {
    let (id, slot) = (ClusterId::random(), leader.farm().queue_mut(BATCH).unwrap().open_next().unwrap());
    leader
        .farm()
        .queue_mut(BATCH)
        .unwrap()
        .open_mut(slot)
        .unwrap()
        .replicas
        .push(Replica::heading_for(id, lockstep_episode::PlanNs(1)));
    add(leader, id, Origin::Batch { batch: BATCH.to_owned(), slot }).await;
    end(leader, id).await;
    id
}

/// `None` if the search cannot go on.
async fn findings(leader: &Arc<Leader>) -> Option<Vec<ClusterId>> {
    if leader.farm().batches[BATCH].is_stranded() {
        return None;
    }
    Some(Searches::of(leader).status(BATCH).await.unwrap().runs().collect())
}

#[tokio::test]
async fn a_search_goes_on_from_its_latest_snapshot_and_from_no_earlier_one() {
    for (is_cold, has_snapshots) in itertools::iproduct!([false, true], [false, true]) {
        let stores = Stores::new();
        let (cold, found) = stores.search_and_find(false).await;
        if is_cold {
            stores.restore(&cold).await;
        }
        if !has_snapshots {
            stores.keep_only_spares();
        }
        assert_eq!(stores.lead(findings).await, Some(vec![found]));
    }
}

#[tokio::test]
async fn a_spare_that_is_damaged_or_early_stands_in_for_no_snapshot() {
    let stores = Stores::new();
    let (_, found) = stores.search_and_find(false).await;
    let (snapshots, spares) = stores.snapshots();
    let (last, whole) = (&spares[1], fs::read_to_string(&spares[1]).unwrap());
    fs::write(last, whole.replacen("\"count\":1", "\"count\":2", 1)).unwrap();
    assert_eq!(stores.lead(findings).await, Some(vec![found]));

    let has_finding = |path: &&PathBuf| fs::read_to_string(path).unwrap().contains(&found.to_string());
    fs::remove_file(snapshots.iter().find(has_finding).unwrap()).unwrap();
    assert_eq!(stores.lead(findings).await, None);
    fs::remove_file(last).unwrap();
    assert_eq!(stores.lead(findings).await, None);
    fs::write(last, whole).unwrap();
    assert_eq!(stores.lead(findings).await, Some(vec![found]));
}

#[tokio::test]
async fn a_deposed_leader_does_not_set_the_spare_back() {
    let stores = Stores::new();
    let (_, found) = stores.search_and_find(false).await;
    let mut snapshots = stores.snapshots().0.into_iter().map(|path| fs::read_to_string(path).unwrap());
    let early = snapshots.find(|json| !json.contains(&found.to_string())).unwrap().into();
    let folder = stores.lead(async |leader| leader.farm().batches[BATCH].folder(BATCH)).await;
    stores.controller.config.objects.put_snapshot(&folder, 1, early).await.unwrap();
    stores.keep_only_spares();
    assert_eq!(stores.lead(findings).await, Some(vec![found]));
}

#[tokio::test]
async fn a_finding_whose_results_a_copy_lacks_is_run_again() {
    for (has_ended, lacks) in itertools::iproduct!([false, true], ["", "output", "ending"]) {
        let stores = Stores::new();
        let (cold, found) = stores.search_and_find(has_ended).await;
        stores.restore(&cold).await;
        stores.keep_only_spares();
        for file in stores.path(&format!("v1/results/{found}")).read_dir().unwrap().map(Result::unwrap) {
            if file.file_name().to_str().unwrap().starts_with(lacks) {
                fs::remove_file(file.path()).unwrap();
            }
        }
        // The first leader gets only as far as a snapshot.
        stores.lead(async |leader| Searches::of(leader).save(BATCH).await.unwrap()).await;
        let recover = async |leader: &Arc<Leader>| {
            let again = fail_next_job(leader).await;
            Searches::of(leader).save(BATCH).await.unwrap();
            assert_eq!(findings(leader).await, Some(vec![again]));
            assert!(Searches::of(leader).kept_runs(BATCH).await.unwrap().contains(&again));
            assert_eq!(Searches::of(leader).status(BATCH).await.unwrap().findings[0].count, 1);
            assert_eq!(leader.farm().batches[BATCH].queue.is_none(), has_ended);
        };
        stores.lead(recover).await;
    }
}

#[tokio::test]
async fn a_restore_deletes_no_result_that_its_backup_lacks() {
    for kind in ["verdict", "finding", "cluster"] {
        let stores = Stores::new();
        let work = async |leader: &Arc<Leader>| {
            let first = add_first_job(leader, SEARCH.filter(|_| kind == "finding")).await;
            let mut backup = stores.backup().await;
            backup.apply([Write::delete_under("cluster/")]);
            end(leader, first).await;
            match kind {
                "verdict" => drop(clusters_of_verdicts(leader).await),
                "finding" => Searches::of(leader).save(BATCH).await.unwrap(),
                _ => end(leader, add_callers(leader).await).await,
            }
            backup
        };
        let backup = stores.lead(work).await;
        let results = stores.results();
        stores.restore(&backup).await;
        let _ = fs::remove_dir_all(stores.path("v1/batches"));
        stores.postdate_results(Duration::ZERO);
        stores.lead(delete_strays).await;
        assert_eq!(stores.results(), results, "{kind}");
    }
}

#[tokio::test]
async fn a_copy_of_the_store_from_within_a_fork_keeps_its_copies_only_if_one_has_ended() {
    for (has_ended, is_mounted_late) in [(true, false), (false, false), (true, true), (false, true)] {
        let stores = Stores::new().begun().await;
        let fork = async |leader: &Arc<Leader>| {
            storage::delete_strays(leader).await;
            let copies = [add_callers(leader).await, add_callers(leader).await];
            leader.journal.write([crate::store::Write::put(format!("fork/{}", copies[0]), &copies)]);
            leader.journal.durable().await.unwrap();
            if has_ended {
                let status = leader.farm().clusters[&copies[1]].describe(copies[1], &[]);
                leader.objects().put_ending(&status, None, &Record::default(), &<_>::default(), 1).await.unwrap();
            }
            copies
        };
        let copies = stores.term(usize::MAX, fork).await.unwrap();
        if is_mounted_late {
            std::fs::rename(stores.path("v1"), stores.path("away")).unwrap();
        }
        let kept = async |leader: &Arc<Leader>| {
            if is_mounted_late {
                leader.revive_clusters().await;
                assert_eq!(leader.farm().stranded.len(), 2);
                std::fs::rename(stores.path("away"), stores.path("v1")).unwrap();
                leader.revive_clusters().await;
            }
            assert!(leader.farm().stranded.is_empty());
            copies.map(|copy| leader.farm().clusters.contains_key(&copy))
        };
        assert_eq!(stores.term(usize::MAX, kept).await.unwrap(), [has_ended; 2]);
    }
}

#[tokio::test]
async fn an_ending_that_an_earlier_backup_added_does_not_replace_a_confirmed_one() {
    let stores = Stores::new();
    let id = stores.lead(async |leader| add_callers(leader).await).await;
    let earlier = stores.backup().await;
    stores.lead(async |leader| end(leader, id).await).await;
    let later = stores.backup().await;
    let outcomes = async |leader: &Arc<Leader>| {
        let (status, record) = (leader.objects().status(id).await.unwrap(), leader.objects().record(id).await.unwrap());
        [status.report.unwrap().outcome, record.outcome.unwrap()]
    };

    let (results, away) = (stores.path(&format!("v1/results/{id}")), stores.path("away"));
    fs::rename(&results, &away).unwrap();
    stores.restore(&earlier).await;
    let give_up = async |leader: &Arc<Leader>| {
        lose(leader, id);
        until(leader, |farm| farm.clusters.is_empty()).await;
        outcomes(leader).await
    };
    assert_eq!(stores.lead(give_up).await, [Outcome::ClusterFailed; 2]);

    for file in away.read_dir().unwrap().map(Result::unwrap) {
        fs::rename(file.path(), results.join(file.file_name())).unwrap();
    }
    stores.restore(&later).await;
    assert_eq!(stores.lead(outcomes).await, [Outcome::Fail; 2]);
    let remove = async |leader: &Arc<Leader>| {
        Steering::of(leader).remove(id).await.unwrap();
        until(leader, |farm| farm.discarded.is_empty()).await;
        assert_eq!(leader.store().all::<u64>("ending/").await, Ok(Vec::new()));
    };
    stores.lead(remove).await;
}

#[tokio::test]
async fn a_failure_does_not_hide_an_ending_that_an_earlier_release_did_not_name() {
    for (is_outlived, outcome) in [(false, Outcome::Fail), (true, Outcome::ClusterFailed)] {
        let stores = Stores::new();
        let id = stores.lead(async |leader| add_callers(leader).await).await;
        let earlier = stores.backup().await;
        stores.lead(async |leader| end(leader, id).await).await;
        let mut later = stores.backup().await;
        later.apply([Write::delete_under("ending/")]);

        let (results, away) = (stores.path(&format!("v1/results/{id}")), stores.path("away"));
        fs::rename(&results, &away).unwrap();
        stores.restore(&earlier).await;
        let give_up = async |leader: &Arc<Leader>| {
            leader.farm().clusters.get_mut(&id).unwrap().reached.clock_ns = is_outlived.into();
            lose(leader, id);
            until(leader, |farm| farm.clusters.is_empty()).await;
        };
        stores.lead(give_up).await;
        for file in away.read_dir().unwrap().map(Result::unwrap) {
            fs::rename(file.path(), results.join(file.file_name())).unwrap();
        }
        stores.restore(&later).await;
        let outcomes = async |leader: &Arc<Leader>| {
            let (status, record) = tokio::try_join!(leader.objects().status(id), leader.objects().record(id)).unwrap();
            [status.report.unwrap().outcome, record.outcome.unwrap()]
        };
        assert_eq!(stores.lead(outcomes).await, [outcome; 2]);
    }
}

#[tokio::test]
async fn a_copy_of_the_store_keeps_later_verdicts_though_the_objects_come_late() {
    for (has_ended, is_cancelled) in itertools::iproduct!([true, false], [false, true]) {
        let stores = Stores::new().begun().await;
        let id = stores.lead(add_trunk).await;
        let backup = stores.backup().await;
        let finish = async |leader: &Arc<Leader>| {
            delete_strays(leader).await;
            if has_ended {
                end(leader, id).await;
            }
            clusters_of_verdicts(leader).await
        };
        let confirmed = stores.lead(finish).await;
        assert_eq!(confirmed.contains(&id), has_ended);
        stores.restore(&backup).await;
        fs::rename(stores.path("v1"), stores.path("away")).unwrap();
        let mount = async |leader: &Arc<Leader>| {
            assert!(leader.farm().batches[BATCH].is_stranded());
            fs::rename(stores.path("away"), stores.path("v1")).unwrap();
            if is_cancelled {
                Batches::of(leader).cancel(BATCH).await.unwrap();
            }
            Batches::of(leader).revive_all().await;
            until(leader, |farm| farm.orphans.is_empty() && farm.discarded.is_empty()).await;
            assert!(leader.store().all::<serde::de::IgnoredAny>("cluster/").await.unwrap().is_empty());
            clusters_of_verdicts(leader).await
        };
        assert_eq!(stores.lead(mount).await, if is_cancelled { Vec::new() } else { confirmed });
        assert_eq!(stores.results().contains(&id), has_ended);
    }
}

/// Cancels the batch, and has its only cluster end as its host would then report.
async fn cancel_running(leader: &Arc<Leader>, id: ClusterId) {
    leader.farm().clusters.get_mut(&id).unwrap().parts[0].standing = Standing::Held(PartState::Running);
    let stop = async {
        let mut record = Record::default();
        record.end(Cause::Cancelled, leader.farm().clusters[&id].cut_off.clone().unwrap());
        leader.part_changed(&mut leader.farm(), HOST, id, PartState::Ended(Box::new(record), None));
        until(leader, |farm| farm.clusters.is_empty()).await;
    };
    tokio::join!(biased; Batches::of(leader).cancel(BATCH), stop).0.unwrap();
}

#[tokio::test]
async fn an_ending_that_an_earlier_backup_added_does_not_replace_that_of_a_verdict() {
    for is_packed in [false, true] {
        let stores = Stores::new();
        let id = stores.lead(add_trunk).await;
        let earlier = stores.backup().await;
        let finish = async |leader: &Arc<Leader>| {
            end(leader, id).await;
            if is_packed {
                Verdicts::of(leader).pack(BATCH).await.and(leader.journal.durable().await).unwrap();
            }
        };
        stores.lead(finish).await;
        let later = stores.backup().await;
        let outcomes = async |leader: &Arc<Leader>| {
            leader.check_not_removed(id).await.unwrap();
            let (status, record) = tokio::try_join!(leader.objects().status(id), leader.objects().record(id)).unwrap();
            [status.report.unwrap().outcome, record.outcome.unwrap()]
        };

        let (results, away) = (stores.path(&format!("v1/results/{id}")), stores.path("away"));
        fs::rename(&results, &away).unwrap();
        stores.restore(&earlier).await;
        stores.lead(async |leader| cancel_running(leader, id).await).await;
        let mistaken = stores.backup().await;
        for file in away.read_dir().unwrap().map(Result::unwrap) {
            fs::rename(file.path(), results.join(file.file_name())).unwrap();
        }
        for (backup, outcome) in [(later, Outcome::Fail), (mistaken, Outcome::Incomplete)] {
            stores.restore(&backup).await;
            assert_eq!(stores.lead(outcomes).await, [outcome; 2]);
        }
    }
}

#[tokio::test]
async fn a_copy_of_the_store_from_before_a_cancel_runs_the_branches_that_got_no_verdict() {
    let stores = Stores::new();
    let id = stores.lead(add_trunk).await;
    let backup = stores.backup().await;
    let cancel = async |leader: &Arc<Leader>| {
        cancel_running(leader, id).await;
        Verdicts::of(leader).read(BATCH, 0).await.unwrap()
    };
    let confirmed = stores.lead(cancel).await;
    assert_eq!(confirmed.len(), 1);
    stores.restore(&backup).await;
    let go_on = async |leader: &Arc<Leader>| {
        lose(leader, id);
        until(leader, |farm| farm.clusters.is_empty()).await;
    };
    stores.lead(go_on).await;
    let check = async |leader: &Arc<Leader>| {
        let batch = Batches::of(leader).describe(BATCH).unwrap();
        assert_eq!((batch.state, batch.incomplete, batch.queued), (BatchState::Running, 1, 2));
        assert_eq!(Verdicts::of(leader).read(BATCH, 0).await.unwrap(), confirmed);
    };
    stores.lead(check).await;
}

#[tokio::test]
async fn a_search_that_a_later_copy_of_the_store_saw_to_its_end_ends_as_it_did_there() {
    for (is_cancelled, is_earlier_release) in itertools::iproduct!([true, false], [false, true]) {
        let stores = Stores::new();
        let judge = lockstep_episode::Member { verdict: true, ..lockstep_episode::Member::new("judge", ["true"]) };
        let episode = Episode::new("e", vec![lockstep_episode::Member::new("m", ["true"]), judge]);
        let search = SearchSettings::new(Goal::All, if is_cancelled { u64::MAX / 4 } else { 1 });
        let submission = serde_json::json!({"episodes": [episode], "repeat": 1, "search": search});
        let submission = serde_json::from_value(submission).unwrap();
        stores.lead(async |leader| Batches::of(leader).submit(BATCH, submission).await.unwrap()).await;
        let backup = stores.backup().await;
        let save = async |leader: &Arc<Leader>| {
            Searches::of(leader).save(BATCH).await.unwrap();
            Batches::of(leader).describe(BATCH).unwrap().state
        };
        let cancel =
            async |leader: &Arc<Leader>| tokio::join!(biased; Batches::of(leader).cancel(BATCH), save(leader)).1;
        let state = if is_cancelled { stores.lead(cancel).await } else { stores.lead(save).await };
        assert_eq!(state, if is_cancelled { BatchState::Cancelled } else { BatchState::Finished });
        if is_earlier_release {
            let (snapshots, spares) = stores.snapshots();
            let last: serde_json::Value = serde_json::from_slice(&fs::read(&snapshots[0]).unwrap()).unwrap();
            let last =
                serde_json::json!({"version": 1, "status": last["status"], "elapsed": last["elapsed"]}).to_string();
            snapshots.iter().chain(&spares).for_each(|path| fs::remove_file(path).unwrap());
            fs::write(snapshots[0].with_file_name(blake3::hash(last.as_bytes()).to_string()), last).unwrap();
        }
        // The second goes on from what the first has stored.
        for _ in 0..2 {
            stores.restore(&backup).await;
            assert_eq!(stores.lead(save).await, state);
        }
    }
}

#[tokio::test]
async fn what_an_earlier_backup_stored_of_a_search_does_not_replace_a_later_ones_findings() {
    for (has_snapshots, terms) in itertools::iproduct!([true, false], [1, 3]) {
        let stores = Stores::new();
        let (earlier, found) = stores.search_and_find(false).await;
        let later = stores.backup().await;
        let (snapshots, spares) = stores.snapshots();
        let has_finding = |path: &PathBuf| fs::read_to_string(path).unwrap().contains(&found.to_string());
        let take = |path: PathBuf| (fs::read(&path).unwrap(), fs::remove_file(&path).map(|()| path).unwrap());
        let away = Vec::from_iter(snapshots.into_iter().chain(spares).filter(has_finding).map(take));
        stores.restore(&earlier).await;
        for _ in 0..terms {
            stores.lead(async |leader| Searches::of(leader).save(BATCH).await.unwrap()).await;
        }
        stores.restore(&later).await;
        assert_eq!(stores.lead(findings).await, None);
        for (bytes, path) in away.iter().filter(|(_, path)| has_snapshots || path.extension().is_some()) {
            fs::write(path, bytes).unwrap();
        }
        assert_eq!(stores.lead(findings).await, Some(vec![found]));
    }
}

#[tokio::test]
async fn output_that_a_backup_lacks_is_handed_in_again_or_its_episode_runs_again() {
    use crate::farm::hosts::fake::FakeAgent;
    use lockstep_api::link::{Answer, Request};
    for (is_callers, is_on_host) in itertools::iproduct!([false, true], [true, false]) {
        let stores = Stores::new();
        let add =
            async |leader: &Arc<Leader>| if is_callers { add_callers(leader).await } else { add_trunk(leader).await };
        let id = stores.lead(add).await;
        fs::remove_dir_all(stores.path(&format!("v1/results/{id}"))).unwrap();
        let hear = async |leader: &Arc<Leader>| {
            let ended = PartState::Ended(Box::new(Record { outcome: Some(Outcome::Fail), ..Record::default() }), None);
            let mut agent = FakeAgent::join_as(leader, FakeAgent::describe(HOST), vec![(id, ended)]).unwrap();
            let serve = async {
                let call = agent.next_call().await;
                assert!(matches!(call.request, Request::HandIn));
                let answer = match is_on_host {
                    true => leader.hand_in(id, 0, Upload::Output, stream::iter([Ok("again".into())]).boxed()).await,
                    false => Err(ErrorKind::Conflict.because("it is gone")),
                };
                agent.answer(&call, answer.map(|()| Answer::Done));
                std::future::pending().await
            };
            tokio::select! { () = serve => {}, () = until(leader, |farm| farm.clusters.is_empty()) => {} }
            if is_on_host {
                assert_eq!(leader.objects().lacking_results(vec![id]).await, Ok(Vec::new()));
            }
            if is_callers {
                assert_eq!(leader.objects().record(id).await.unwrap().outcome, Some(Outcome::Fail));
            } else {
                let batch = Batches::of(leader).describe(BATCH).unwrap();
                assert_eq!((batch.failed, batch.queued), if is_on_host { (3, 0) } else { (0, 3) });
            }
        };
        stores.lead(hear).await;
    }
}

#[tokio::test]
async fn what_was_removed_during_a_backup_is_not_restored_and_leaves_no_results() {
    let stores = Stores::new();
    stores.lead(async |leader| end(leader, add_trunk(leader).await).await).await;
    stores.lead(async |leader| end(leader, add_callers(leader).await).await).await;
    let mut backup = stores.backup().await;
    crate::farm::drop_deleted(&mut backup, &Records::default()).unwrap();
    stores.restore(&backup).await;
    let sweep = async |leader: &Arc<Leader>| {
        assert_eq!(Batches::of(leader).describe(BATCH).unwrap_err().kind, ErrorKind::NotFound);
        Sweeper::of(leader).sweep_once().await.unwrap();
        until(leader, |farm| farm.discarded.is_empty()).await;
    };
    stores.lead(sweep).await;
    assert_eq!(stores.results(), [].into());
}

#[tokio::test]
async fn a_warp_log_that_the_store_lacks_is_handed_in_again() {
    use crate::farm::hosts::fake::FakeAgent;
    for (is_callers, keep_warps) in [(true, true), (false, true), (false, false)] {
        let stores = Stores::new();
        let add =
            async |leader: &Arc<Leader>| if is_callers { add_callers(leader).await } else { add_trunk(leader).await };
        let id = stores.lead(add).await;
        let is_asked = async |leader: &Arc<Leader>| {
            leader.farm().batches.get_mut(BATCH).into_iter().for_each(|batch| batch.record.keep_warps = keep_warps);
            let ended = PartState::Ended(Box::new(Record { outcome: Some(Outcome::Fail), ..Record::default() }), None);
            let mut agent = FakeAgent::join_as(leader, FakeAgent::describe(HOST), vec![(id, ended)]).unwrap();
            tokio::select! {
                call = agent.next_call() => matches!(call.request, lockstep_api::link::Request::HandIn),
                () = until(leader, |farm| farm.clusters.is_empty()) => false,
            }
        };
        assert_eq!(stores.lead(is_asked).await, keep_warps);
    }
}

#[tokio::test]
async fn a_search_that_has_ended_is_read_from_its_spare() {
    let stores = Stores::new();
    let (_, found) = stores.search_and_find(true).await;
    stores.keep_only_spares();
    assert_eq!(stores.lead(findings).await, Some(vec![found]));
}

#[tokio::test]
async fn a_backup_misses_the_output_that_a_failed_cluster_handed_in() {
    let stores = Stores::new();
    let fail = async |leader: &Arc<Leader>| {
        let id = add_callers(leader).await;
        lose(leader, id);
        until(leader, |farm| farm.clusters.is_empty()).await;
        id
    };
    let (id, records) = (stores.lead(fail).await, stores.backup().await);
    let objects = &stores.controller.config.objects;
    let lacking = async || Vec::from_iter(crate::farm::lacking(&records, objects, &[].into()).await.unwrap().lines);
    assert_eq!(lacking().await, [""; 0]);
    fs::remove_file(stores.path(&format!("v1/results/{id}/output-0.sealed"))).unwrap();
    assert!(lacking().await.concat().contains(&id.to_string()));
}

#[tokio::test]
async fn a_search_that_ended_under_an_earlier_release_gets_its_conclusion() {
    let stores = Stores::new();
    stores.search_and_find(true).await;
    let work = async |leader: &Arc<Leader>| {
        let stored = leader.farm().batches.get_mut(BATCH).unwrap().record.conclusion.take().unwrap();
        Batches::of(leader).complete(BATCH).await.unwrap();
        assert_eq!(Batches::of(leader).describe(BATCH).unwrap().conclusion, Some(stored));
    };
    stores.lead(work).await;
}
