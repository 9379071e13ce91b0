//! Kills, pauses and fails a restore, a backup and a deletion at each of their requests, and runs them again.

use super::{
    faulty::{Fault, Faulty, Harm},
    *,
};
use crate::{
    backup::{back_up, restore, restore_as_it_is},
    identity::Halt,
};
use lockstep_api::{
    FarmId, Result,
    team::{Grant, Right},
};
use lockstep_state::{Follower, REVOCATIONS};
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};
use std::{collections::BTreeMap, pin::pin};

#[derive(Clone, Default)]
pub(super) struct Bucket(pub Arc<InMemory>);

impl Bucket {
    pub fn objects(&self) -> Objects {
        Objects::new(self.0.clone(), None)
    }

    pub fn copy(&self) -> Self {
        Self(self.0.fork().into())
    }

    pub async fn state(&self) -> Option<State> {
        Follower::new(self.objects().state()).look().await.ok()?.cloned()
    }

    async fn under(&self, folder: &str) -> BTreeMap<String, bytes::Bytes> {
        let read = async |object: object_store::ObjectMeta| {
            Ok((object.location.to_string(), self.0.get(&object.location).await?.bytes().await?))
        };
        self.0.list(Some(&folder.into())).and_then(read).try_collect().await.unwrap()
    }

    /// The lists of what to delete once more are left out, since their keys are random.
    async fn contents(&self) -> (Option<Records>, BTreeMap<String, bytes::Bytes>) {
        let mut records = self.state().await.map(|state| state.records);
        records.iter_mut().for_each(|records| records.apply([Write::delete_under("deleted/")]));
        (records, self.under("v1").await)
    }
}

/// Does the work as the leader of the log among these objects.
pub(super) async fn lead<T>(objects: Objects, work: impl AsyncFnOnce(&Arc<Leader>) -> Result<T>) -> Result<T> {
    let (mut follower, stores) = (Follower::new(objects.state()), Stores::on(objects, tempfile::tempdir()?));
    let candidate = Candidate { url: "here".to_owned(), lock: rand::random(), home: None, renews: false };
    follower.look().await?;
    let (appender, writer) = follower.claim(candidate, Vec::new()).await?.ok_or(ErrorKind::Conflict.because("late"))?;
    let serve = async {
        appender.still_leads().await?;
        let leader = Leader::load(stores.controller, Journal::new(appender)).await?;
        let _deposed = leader.deposed.clone().drop_guard();
        let done = work(&leader).await?;
        leader.journal.durable().await.map(|()| done)
    };
    // One that wakes may go on with its work before it finds that it is deposed.
    tokio::select! { biased; done = serve => done, Err(error) = writer.run() => Err(error) }
}

pub(super) fn grant(team: &str) -> Grant {
    Grant { team: team.parse().unwrap(), can: [Right::Read].into() }
}

/// A farm with a batch and two tokens, and its backup.
pub(super) async fn farm() -> (Bucket, Bucket) {
    let (store, backup) = <(Bucket, Bucket)>::default();
    Follower::new(store.objects().state()).begin(State::new(FarmId(1), 0, Records::default(), 0)).await.unwrap();
    let work = async |leader: &Arc<Leader>| {
        end(leader, add_trunk(leader).await).await;
        for team in ["a", "b"] {
            leader.create_token(grant(team))?;
        }
        Verdicts::of(leader).pack(BATCH).await
    };
    lead(store.objects(), work).await.unwrap();
    assert!(back_up(&store.objects(), &backup.objects()).await.unwrap().unreadable.is_empty());
    (store, backup)
}

async fn delete(objects: Objects) -> Result<()> {
    lead(objects, async |leader| Sweeper::of(leader).delete_batch(BATCH).await).await
}

/// Gives each fault to `case`, which says whether there was such a request.
async fn at_each_request(case: impl AsyncFn(Fault) -> bool) {
    let faults =
        itertools::iproduct!([Harm::Kill, Harm::Pause, Harm::Fail], [false, true]).chain([(Harm::Repeat, true)]);
    for (harm, is_applied) in faults {
        for request in 0.. {
            let fault = Fault { harm, is_applied, request };
            println!("{fault:?}");
            if !Box::pin(case(fault)).await {
                assert!(request > 5);
                break;
            }
        }
    }
}

async fn check_restores(store: Bucket, restore: impl AsyncFn(Objects) -> Result<()>) {
    let undisturbed = store.copy();
    restore(undisturbed.objects()).await.unwrap();
    let (before, expected) = (store.contents().await, undisturbed.contents().await);
    at_each_request(async |fault| {
        let store = store.copy();
        let view = Faulty::new(store.0.clone(), fault);
        let mut first = pin!(restore(Objects::new(view.clone(), None)));
        let ended = view.stopped.run_until_cancelled(&mut first).await;
        assert!(fault.harm != Harm::Repeat || ended == Some(Ok(())), "{ended:?}");
        if let Some(Err(_)) = ended {
            let serves = store.state().await.is_some_and(|state| Halt::of(&state).unwrap().is_none());
            assert!(!serves || store.contents().await == before, "it has failed, and yet has changed the farm");
        }
        if ended != Some(Ok(())) {
            restore(store.objects()).await.unwrap();
        }
        assert_eq!(store.contents().await, expected);
        // One that has not yet halted the farm comes after the other, and is meant to set the farm back.
        if ended.is_none() && fault.harm == Harm::Pause && view.has_claimed() {
            lead(store.objects(), async |leader| leader.create_token(grant("later"))).await.unwrap();
            let later = store.contents().await;
            view.woken.cancel();
            drop(first.await);
            assert_eq!(store.contents().await, later);
        }
        view.has_struck()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_over_a_farm_that_has_moved_on_happens_once_and_whole() {
    let (store, backup) = farm().await;
    delete(store.objects()).await.unwrap();
    lead(store.objects(), async |leader| leader.revoke_token(&leader.tokens()[0].id)).await.unwrap();
    let restore = async |objects| restore(&objects, &backup.objects()).await.map(drop);
    check_restores(store.clone(), &restore).await;
    restore(store.objects()).await.unwrap();
    let records = store.state().await.unwrap().records;
    assert_eq!(["batch/", "tokens-1/", REVOCATIONS].map(|folder| records.names(folder).count()), [1; 3]);
    assert_eq!(store.under("v1").await, backup.under("v1").await);
}

#[tokio::test(start_paused = true)]
async fn so_does_one_into_an_empty_store() {
    let (_, backup) = farm().await;
    check_restores(Bucket::default(), async |objects| restore(&objects, &backup.objects()).await.map(drop)).await;
}

#[tokio::test(start_paused = true)]
async fn and_one_of_a_store_as_it_is() {
    for is_damaged in [false, true] {
        let (store, _) = farm().await;
        if is_damaged {
            let last = store.under("state").await.into_keys().rfind(|name| name.contains("entry-")).unwrap();
            store.0.put(&last.into(), "spoilt".into()).await.unwrap();
            assert!(store.state().await.is_none());
        }
        check_restores(store, async |objects| restore_as_it_is(&objects).await.map(drop)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_whole_or_is_none() {
    let (store, expected) = farm().await;
    for is_at_source in [true, false] {
        at_each_request(async |fault| {
            let backup = Bucket::default();
            let view = Faulty::new(if is_at_source { &store } else { &backup }.0.clone(), fault);
            let faulty = Objects::new(view.clone(), None);
            let (from, to) = if is_at_source { (faulty, backup.objects()) } else { (store.objects(), faulty) };
            let mut first = pin!(back_up(&from, &to));
            let ended = view.stopped.run_until_cancelled(&mut first).await;
            if backup.objects().whole("backup").await.unwrap().is_none() {
                assert!(!matches!(ended, Some(Ok(_))));
                back_up(&store.objects(), &backup.objects()).await.unwrap();
            }
            if ended.is_none() && fault.harm == Harm::Pause {
                view.woken.cancel();
                drop(first.await);
            }
            assert_eq!(backup.under("").await, expected.under("").await);
            view.has_struck()
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_what_its_stores_listing_leaves_out() {
    let ((store, expected), backup) = (farm().await, Bucket::default());
    let view = Faulty::new(store.0.clone(), Fault { harm: Harm::EndEarly, is_applied: true, request: 0 });
    assert_eq!(back_up(&Objects::new(view, None), &backup.objects()).await.unwrap().unreadable, [""; 0]);
    assert_eq!(backup.under("").await, expected.under("").await);
}

#[tokio::test(start_paused = true)]
async fn a_restore_names_what_its_backup_lacked_unless_the_store_has_that() {
    let ((whole, _), backup) = (farm().await, Bucket::default());
    let store = whole.copy();
    store.0.delete(&store.under("v1/results").await.into_keys().next().unwrap().into()).await.unwrap();
    let lacking = back_up(&store.objects(), &backup.objects()).await.unwrap().unreadable;
    assert_eq!(lacking.len(), 1);
    assert_eq!(restore(&Bucket::default().objects(), &backup.objects()).await.unwrap().unreadable, lacking);
    assert_eq!(restore(&whole.objects(), &backup.objects()).await.unwrap().unreadable, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_ends_the_sessions_from_before_it_and_no_later_ones() {
    let ((store, backup), before) = (farm().await, crate::farm::date() - Duration::from_secs(60));
    let are_ended = async |store: &Bucket| {
        let later = crate::farm::date() + Duration::from_secs(60);
        lead(store.objects(), async |leader| Ok([before, later].map(|began| leader.has_restored_since(began)))).await
    };
    assert_eq!(are_ended(&store).await, Ok([false, false]));
    let empty = Bucket::default();
    restore(&empty.objects(), &backup.objects()).await.unwrap();
    assert_eq!(are_ended(&empty).await, Ok([true, false]));
}

#[tokio::test(start_paused = true)]
async fn a_deletion_is_finished_by_the_next_leader_and_takes_nothing_that_is_restored() {
    let (whole, backup) = farm().await;
    let undisturbed = whole.copy();
    delete(undisturbed.objects()).await.unwrap();
    assert!(undisturbed.under("v1").await.keys().all(|name| name.starts_with("v1/files/")));
    at_each_request(async |fault| {
        let store = whole.copy();
        let view = Faulty::new(store.0.clone(), fault);
        let mut first = pin!(delete(Objects::new(view.clone(), None)));
        let ended = view.stopped.run_until_cancelled(&mut first).await;
        delete(store.objects()).await.unwrap();
        assert_eq!(store.contents().await, undisturbed.contents().await);
        // No lease can call back a request that is on its way.
        if ended.is_none() && fault.harm == Harm::Pause && fault.is_applied && view.has_claimed() {
            restore(&store.objects(), &backup.objects()).await.unwrap();
            view.woken.cancel();
            drop(first.await);
            assert_eq!(store.contents().await, whole.contents().await);
        }
        view.has_struck()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_undone_costs_no_token() {
    let ((store, earlier), later) = (farm().await, Bucket::default());
    lead(store.objects(), async |leader| leader.create_token(grant("c"))).await.unwrap();
    back_up(&store.objects(), &later.objects()).await.unwrap();
    for (backup, tokens) in [(earlier, 2), (later, 3)] {
        restore(&store.objects(), &backup.objects()).await.unwrap();
        assert_eq!(lead(store.objects(), async |leader| Ok(leader.tokens().len())).await, Ok(tokens));
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_stays_revoked_whenever_in_a_restore_that_was_confirmed() {
    let (whole, backup) = farm().await;
    for request in 0.. {
        let store = whole.copy();
        let view = Faulty::new(store.0.clone(), Fault { harm: Harm::Pause, is_applied: true, request });
        let (objects, from) = (Objects::new(view.clone(), None), backup.objects());
        let mut restoring = pin!(restore(&objects, &from));
        assert!(view.stopped.run_until_cancelled(&mut restoring).await.is_none());
        if view.has_claimed() {
            return;
        }
        let revoked = lead(store.objects(), async |leader| leader.revoke_token(&leader.tokens()[0].id)).await.unwrap();
        view.woken.cancel();
        restoring.await.unwrap();
        let tokens = lead(store.objects(), async |leader| Ok(leader.tokens())).await.unwrap();
        assert!(tokens.len() == 1 && tokens[0].id != revoked.id);
    }
}

#[tokio::test]
async fn a_removed_batchs_name_is_free_before_its_results_have_gone() {
    let stores = Stores::new();
    let work = async |leader: &Arc<Leader>| {
        end(leader, add_trunk(leader).await).await;
        Batches::of(leader).remove(BATCH).unwrap();
        let id = add_trunk(leader).await;
        end(leader, id).await;
        id
    };
    let id = stores.lead(work).await;
    assert_eq!(stores.results().len(), 2);
    stores.lead(async |leader| Sweeper::of(leader).sweep_once().await.unwrap()).await;
    assert_eq!((stores.results(), stores.lead(clusters_of_verdicts).await), ([id].into(), vec![id; 3]));
}

#[tokio::test(start_paused = true)]
async fn only_its_backup_ends_a_restore_into_an_empty_store() {
    let (store, (_, backup)) = (Bucket::default().objects(), farm().await);
    assert!(tokio::time::timeout(Duration::from_secs(1), restore(&store, &backup.objects())).await.is_err());
    assert!(restore_as_it_is(&store).await.is_err_and(|error| error.message.contains("with its backup")));
}

#[tokio::test(start_paused = true)]
async fn a_lost_logs_late_write_stops_no_restore() {
    let (lost, backup) = farm().await;
    restore_as_it_is(&lost.objects()).await.unwrap();
    let first = lost.under("state").await;
    lead(lost.objects(), async |leader| leader.create_token(grant("late"))).await.unwrap();
    let later = lost.under("state").await;
    for kind in ["entry-", "snapshot-"] {
        let (name, bytes) = later.iter().rfind(|(name, _)| name.contains(kind)).unwrap();
        assert!(!first.contains_key(name));
        for request in 0.. {
            println!("{name} lands before request {request}");
            let store = Bucket::default();
            let view = Faulty::new(store.0.clone(), Fault { harm: Harm::Pause, is_applied: false, request });
            let (objects, from) = (Objects::new(view.clone(), None), backup.objects());
            let mut restoring = pin!(restore(&objects, &from));
            let ended = view.stopped.run_until_cancelled(&mut restoring).await;
            store.0.put(&name.as_str().into(), bytes.clone().into()).await.unwrap();
            view.woken.cancel();
            if let Some(ended) = ended { ended } else { restoring.await }.unwrap();
            assert!(Halt::of(&store.state().await.unwrap()).unwrap().is_none());
            assert_eq!(lead(store.objects(), async |leader| Ok(leader.tokens().len())).await, Ok(2));
            if !view.has_struck() {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_with_the_next_number_or_from_after_the_restores_date() {
    let (lost, backup) = farm().await;
    let (name, bytes) = lost.under("state").await.into_iter().rfind(|(name, _)| name.contains("entry-")).unwrap();
    let entry: serde_json::Value = lockstep_state::unseal(&name["state/".len()..], &bytes).unwrap();
    for number in [1_000_002, u64::MAX / 2] {
        let (store, farm) = (Bucket::default(), name.rsplit('-').next().unwrap());
        let land = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let name = format!("entry-{number:020}-{farm}");
            store.0.put(&format!("state/{name}").into(), lockstep_state::seal(&name, &entry).into()).await.unwrap()
        };
        let (objects, from) = (store.objects(), backup.objects());
        tokio::join!(restore(&objects, &from), land).0.unwrap();
        assert_eq!(lead(objects, async |leader| Ok(leader.tokens().len())).await, Ok(2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_lands_late_takes_nothing_that_is_restored() {
    let (store, backup) = farm().await;
    delete(store.objects()).await.unwrap();
    let land = async {
        tokio::time::sleep(Duration::from_secs(29)).await;
        for name in backup.under("v1/results").await.into_keys() {
            store.0.delete(&name.into()).await.unwrap();
        }
    };
    let (objects, from) = (store.objects(), backup.objects());
    tokio::join!(restore(&objects, &from), land).0.unwrap();
    assert_eq!(store.under("v1").await, backup.under("v1").await);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_says_that_it_changed_nothing_leaves_a_damaged_log_to_be_mended() {
    let (whole, backup) = farm().await;
    lead(whole.objects(), async |leader| leader.create_token(grant("last"))).await.unwrap();
    let (name, bytes) = whole.under("state").await.into_iter().rfind(|(name, _)| name.contains("entry-")).unwrap();
    let mut undone = 0;
    for request in 0.. {
        let store = whole.copy();
        store.0.put(&name.as_str().into(), "spoilt".into()).await.unwrap();
        let view = Faulty::new(store.0.clone(), Fault { harm: Harm::Fail, is_applied: false, request });
        let ended = restore(&Objects::new(view.clone(), None), &backup.objects()).await;
        if ended.is_err_and(|error| error.message.contains("changed nothing")) {
            store.0.put(&name.as_str().into(), bytes.clone().into()).await.unwrap();
            assert_eq!(store.contents().await, whole.contents().await);
            undone += 1;
        } else if !view.has_struck() {
            return assert!(undone > 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bit_that_is_flipped_on_its_way_condemns_no_object() {
    let (store, expected) = farm().await;
    let id = store.under("v1/results").await.into_keys().next().unwrap().split('/').nth(2).unwrap().parse().unwrap();
    for is_applied in [false, true] {
        for request in 0.. {
            let view = Faulty::new(store.0.clone(), Fault { harm: Harm::Flip, is_applied, request });
            let (objects, backup) = (Objects::new(view.clone(), None), Bucket::default());
            assert_eq!(lockstep_state::salvage(&*objects.state()).await, Ok(store.state().await));
            assert_eq!(back_up(&objects, &backup.objects()).await.unwrap().unreadable, [""; 0]);
            assert_eq!(backup.under("").await, expected.under("").await);
            objects.status(id).await.unwrap();
            if !view.has_struck() {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_session_stays_signed_out_over_a_restore() {
    let ((store, backup), shown) = (farm().await, crate::credentials::Shown::Operators);
    lead(store.objects(), async |leader| leader.sign_out(&shown, 7).await).await.unwrap();
    restore(&store.objects(), &backup.objects()).await.unwrap();
    for (session, is_out) in [(7, true), (8, false)] {
        assert_eq!(
            lead(store.objects(), async |leader| leader.has_signed_out(&shown, session).await).await,
            Ok(is_out)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_whose_claim_is_overwritten_claims_again() {
    let (store, backup) = farm().await;
    delete(store.objects()).await.unwrap();
    let (ahead, before) = (store.copy(), store.under("state").await);
    let mut follower = Follower::new(ahead.objects().state());
    follower.look().await.unwrap();
    follower.intervene(Vec::new()).await.unwrap();
    let (name, bytes) = ahead.under("state").await.into_iter().find(|(name, _)| !before.contains_key(name)).unwrap();
    let overwrite = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        store.0.put(&name.into(), bytes.into()).await.unwrap();
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert!(Halt::of(&store.state().await.unwrap()).unwrap().is_some());
    };
    let (objects, from) = (store.objects(), backup.objects());
    tokio::join!(restore(&objects, &from), overwrite).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn what_an_earlier_try_has_left_hides_no_loss_from_a_backup() {
    let (store, backup) = farm().await;
    backup.0.delete(&"backup".into()).await.unwrap();
    store.0.delete(&store.under("v1/results").await.into_keys().next().unwrap().into()).await.unwrap();
    assert_eq!(back_up(&store.objects(), &backup.objects()).await.unwrap().unreadable.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_afar_ends_while_the_farm_stays_busy() {
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    let ((store, _), wait) = (farm().await, Duration::from_secs(3));
    let config = ThrottleConfig { wait_get_per_call: wait, wait_list_per_call: wait, ..<_>::default() };
    let (far, to) = (Objects::new(ThrottledStore::new(store.0.clone(), config), None), Bucket::default().objects());
    let work = async |leader: &Arc<Leader>| {
        let commit = async {
            for nth in 0..3000 {
                leader.journal.write([Write::put("busy".to_owned(), &nth)]);
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! { () = commit => panic!("it does not end"), ended = back_up(&far, &to) => ended }
    };
    assert!(lead(store.objects(), work).await.unwrap().unreadable.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_lands_after_a_restore_takes_nothing_however_often_that_happens() {
    let (store, backup) = farm().await;
    for _ in 0..3 {
        let on_its_way = store.under("").await.into_keys().filter(|name| name.contains("v1/"));
        restore(&store.objects(), &backup.objects()).await.unwrap();
        assert_eq!(store.under("twins-1").await.len(), backup.under("v1").await.len() + 1);
        for name in on_its_way {
            store.0.delete(&name.into()).await.unwrap();
        }
        restore_as_it_is(&store.objects()).await.unwrap();
        let again = Bucket::default();
        assert_eq!(back_up(&store.objects(), &again.objects()).await.unwrap().unreadable, [""; 0]);
        assert_eq!(again.under("v1").await, backup.under("v1").await);
    }
    let objects = store.objects();
    objects.find_twins(&store.state().await.unwrap()).await.unwrap();
    delete(objects).await.unwrap();
    assert!(!store.under("").await.keys().any(|name| name.contains("v1/results/") || name.contains("v1/batches/")));
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_look_at_the_store_hangs_gives_up_its_term() {
    let (store, _) = farm().await;
    let view = Faulty::new(store.0.clone(), Fault { harm: Harm::Pause, is_applied: false, request: usize::MAX });
    let mut follower = Follower::new(Objects::new(view.clone(), None).state());
    let candidate = Candidate { url: "here".to_owned(), lock: 1, home: None, renews: true };
    follower.look().await.unwrap();
    let (appender, writer) = follower.claim(candidate, Vec::new()).await.unwrap().unwrap();
    let look = async {
        appender.write(vec![Write::put("key".to_owned(), &())]);
        appender.durable().await.unwrap();
        view.stopped.cancel();
        // A listing of S3 gives up by itself after 8 s, and one of a folder never does.
        tokio::time::timeout(Duration::from_secs(6), appender.check_store()).await
    };
    let both = tokio::time::timeout(Duration::from_secs(60), async { tokio::join!(look, writer.run()) });
    assert!(matches!(both.await, Ok((Ok(Err(_)), Err(_)))));
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_given_up_leaves_no_twins() {
    let (whole, backup) = farm().await;
    for request in 0.. {
        let store = whole.copy();
        let view = Faulty::new(store.0.clone(), Fault { harm: Harm::Kill, is_applied: true, request });
        let (objects, from) = (Objects::new(view.clone(), None), backup.objects());
        assert!(view.stopped.run_until_cancelled(restore(&objects, &from)).await.is_none());
        if !store.under("twins-1").await.is_empty() {
            restore_as_it_is(&store.objects()).await.unwrap();
            return assert!(store.under("twins-1").await.is_empty());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_serves_a_result_that_a_late_deletion_has_left_only_the_twin_of() {
    let (store, backup) = farm().await;
    restore(&store.objects(), &backup.objects()).await.unwrap();
    let results = Vec::from_iter(store.under("v1/results").await.into_keys());
    let id = results[0].split('/').nth(2).unwrap().parse().unwrap();
    for name in results {
        store.0.delete(&name.into()).await.unwrap();
    }
    assert!(lead(store.objects(), async |leader| Inspector::of(leader).wait(id).await).await.unwrap().report.is_some());
}
