//! Stops a leader after each of its writes in turn, and has its successor finish.

mod backups;
mod failures;
mod faulty;
mod interruptions;
mod late_writes;
mod records;
mod restores;
mod search_time;
mod starting;
mod storage;

use super::{
    batches::{Batches, searches::Searches, verdicts::Verdicts},
    clusters::{inspector::Inspector, steering::Steering},
    leader::Leader,
    state::{Cluster, Loss, Origin, Reached, Recording, Replica, Standing},
    sweeper::Sweeper,
};
use crate::principal::Principal;
use crate::{
    Config, Controller, Objects,
    journal::{Backend, Journal},
    store::Write,
};
use futures_util::{StreamExt, stream};
use futures_util::{TryStreamExt, future::BoxFuture};
use lockstep_api::{
    ClusterId, ErrorKind, Goal, Outcome, Owner, Record, SearchSettings, Submission, VerdictLine,
    link::{PartState, Upload},
};
use lockstep_episode::{Episode, Programs, Source};
use lockstep_placing::{Demand, Kind};
use lockstep_state::{Candidate, Lease, Records, State};
use parking_lot::{RwLock, RwLockReadGuard};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

pub const BATCH: &str = "batch";
pub const HOST: &str = "host";
const BRANCHES: &str = "fork_at = '1s'\n[[member]]\nname = 'm'\nverdict = true\ncommand = ['true']\n\
                        [[branch]]\nname = 'x'\n[[branch]]\nname = 'y'\n[[branch]]\nname = 'z'";

pub fn episode() -> Episode {
    lockstep_episode::parse(BRANCHES, "e.toml".as_ref(), Programs::OnTheFarm).unwrap()
}

/// Waits for what the leader does in the background.
async fn until(leader: &Leader, done: impl Fn(&super::Farm) -> bool) {
    while !done(&leader.farm()) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    leader.journal.durable().await.unwrap();
}

pub struct Stores {
    controller: Arc<Controller>,
    pub state: Arc<RwLock<State>>,
    folder: tempfile::TempDir,
}

enum Change {
    Writes(Vec<Write>),
    Barrier(oneshot::Sender<()>),
}

/// A state whose changes wait for the test.
struct Queued(Arc<RwLock<State>>, mpsc::UnboundedSender<Change>);

impl Backend for Queued {
    fn state(&self) -> RwLockReadGuard<'_, State> {
        self.0.read()
    }

    fn append(&self, writes: Vec<Write>) {
        let _ = self.1.send(Change::Writes(writes));
    }

    fn durable(&self) -> BoxFuture<'static, lockstep_api::Result<()>> {
        let (done, landed) = oneshot::channel();
        let _ = self.1.send(Change::Barrier(done));
        Box::pin(async { landed.await.map_err(|error| ErrorKind::Unavailable.because(error)) })
    }
}

impl Stores {
    pub fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self::on(Objects::in_folder(folder.path(), false).unwrap(), folder)
    }

    fn on(objects: Objects, folder: tempfile::TempDir) -> Self {
        let (token, url, retention) = ("token".to_owned(), "http://127.0.0.1:1".to_owned(), Duration::MAX);
        let config = Config {
            objects,
            token,
            url,
            retention,
            may_differ: Vec::new(),
            audit_share: 0.0,
            shares_files: false,
            version: "",
            has_own_hosts: false,
            memory_bytes: 1 << 30,
            lasting: None,
            page: <_>::default(),
        };
        let state = Arc::new(State::new(lockstep_api::FarmId(1), 0, Records::default(), 0).into());
        Self { controller: Controller::new(config).unwrap(), state, folder }
    }

    /// A new leader, and what commits this many of its changes, one at a time, and returns when there is another.
    async fn load(&self, mut commits: usize) -> (Arc<Leader>, impl Future<Output = ()>) {
        let (queue, mut changes) = mpsc::unbounded_channel();
        self.state.write().begin_term_in_memory();
        let journal = Journal::new(Queued(self.state.clone(), queue));
        let commit = async move {
            loop {
                match changes.recv().await.unwrap() {
                    Change::Barrier(done) => drop(done.send(())),
                    Change::Writes(_) if commits == 0 => return,
                    Change::Writes(writes) => {
                        commits -= 1;
                        self.state.append(writes);
                    }
                }
            }
        };
        (Leader::load(self.controller.clone(), journal).await.unwrap(), commit)
    }

    /// Does the work in a new term, which ends early if it has more than this many writes to make.
    pub async fn term<T>(&self, writes: usize, work: impl AsyncFnOnce(&Arc<Leader>) -> T) -> Option<T> {
        let (leader, commit) = self.load(writes).await;
        let _deposed = leader.deposed.clone().drop_guard();
        tokio::select! {
            () = commit => None,
            never = leader.keep_deleting_discarded() => match never {},
            done = work(&leader) => Some(done),
        }
    }

    /// Does the work in a new term whose writes the store never answers.
    pub async fn stalled_term(&self, work: impl AsyncFnOnce(&Arc<Leader>)) {
        let (leader, _commit) = self.load(0).await;
        let _deposed = leader.deposed.clone().drop_guard();
        work(&leader).await;
    }

    fn results(&self) -> BTreeSet<ClusterId> {
        let folders = self.folder.path().join("v1/results").read_dir().into_iter().flatten();
        folders.map(|folder| folder.unwrap().file_name().to_str().unwrap().parse().unwrap()).collect()
    }

    /// For each point at which the work can be cut short, checks a successor to which every host is lost.
    async fn cut_everywhere(work: impl AsyncFn(&Arc<Leader>), check: impl AsyncFn(&Self, &Arc<Leader>)) {
        for writes in 0.. {
            let stores = Self::new();
            let whole = stores.term(writes, &work).await.is_some();
            let finish = async |leader: &Arc<Leader>| {
                let ids: Vec<_> = leader.farm().clusters.keys().copied().collect();
                ids.into_iter().for_each(|id| lose(leader, id));
                until(leader, |farm| farm.clusters.is_empty() && farm.discarded.is_empty()).await;
                check(&stores, leader).await;
            };
            stores.term(usize::MAX, finish).await.unwrap();
            if whole {
                return assert!(writes > 1);
            }
        }
    }
}

fn lose(leader: &Arc<Leader>, id: ClusterId) {
    let farm = &mut *leader.farm();
    farm.clusters.get_mut(&id).unwrap().parts[0].standing = Standing::Lost;
    leader.fail(farm, id, Loss::new(lockstep_api::Cause::LostHost, "its host was lost".to_owned()));
}

/// Adds a cluster, which hands in its output.
async fn add(leader: &Leader, id: ClusterId, origin: Origin) {
    let cluster =
        Cluster::new(origin, Arc::new(episode()), Kind::of(&episode()), vec![HOST.to_owned()], Demand::default());
    leader.add_cluster(&mut leader.farm(), id, cluster);
    leader.hand_in(id, 0, Upload::Output, stream::iter([Ok("output".into())]).boxed()).await.unwrap();
}

pub async fn add_trunk(leader: &Arc<Leader>) -> ClusterId {
    add_first_job(leader, None).await
}

async fn add_first_job(leader: &Arc<Leader>, search: Option<SearchSettings>) -> ClusterId {
    add_job_of(leader, episode(), search).await
}

async fn add_job_of(leader: &Arc<Leader>, episode: Episode, search: Option<SearchSettings>) -> ClusterId {
    let submission = Submission { episodes: vec![episode], repeat: 1, search, ..Submission::default() };
    Batches::of(leader).submit(BATCH, submission).await.unwrap();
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
    id
}

pub async fn add_callers(leader: &Leader) -> ClusterId {
    let id = ClusterId::random();
    add(
        leader,
        id,
        Origin::Caller { episode: leader.objects().put_value(&episode()).await.unwrap(), team: <_>::default() },
    )
    .await;
    id
}

async fn end(leader: &Arc<Leader>, id: ClusterId) {
    let record = Record { outcome: Some(Outcome::Fail), ..Record::default() };
    leader.part_changed(&mut leader.farm(), HOST, id, PartState::Ended(Box::new(record), None));
    until(leader, |farm| farm.clusters.is_empty()).await;
}

async fn clusters_of_verdicts(leader: &Arc<Leader>) -> Vec<ClusterId> {
    let cluster = |line| match line {
        VerdictLine::Intact(verdict) => verdict.cluster,
        VerdictLine::Lost(lost) => panic!("{}", lost.error),
    };
    Verdicts::of(leader).read(BATCH, 0).await.unwrap().into_iter().map(cluster).collect()
}

/// Every verdict and every ended cluster has its report, and no other results are left.
async fn results_are_just_those_named(stores: &Stores, leader: &Arc<Leader>) {
    let mut named: BTreeSet<_> = Inspector::of(leader)
        .list(&Principal::operator())
        .try_collect::<Vec<_>>()
        .await
        .unwrap()
        .iter()
        .map(|cluster| cluster.id)
        .collect();
    assert_eq!(named, leader.farm().ended.keys().copied().collect());
    if Batches::of(leader).describe(BATCH).is_ok() {
        named.extend(clusters_of_verdicts(leader).await);
    }
    assert_eq!(stores.results(), named);
}

#[tokio::test]
async fn the_verdicts_of_a_trunk_that_ended_early_keep_their_report() {
    let work = async |leader: &Arc<Leader>| end(leader, add_trunk(leader).await).await;
    Stores::cut_everywhere(work, results_are_just_those_named).await;
}

#[tokio::test]
async fn one_who_waits_for_a_trunk_is_sent_to_its_batch() {
    let wait = async |leader: &Arc<Leader>| {
        let id = add_trunk(leader).await;
        let discard = async { leader.discard(&mut leader.farm(), id, Vec::new()) };
        let (waited, ()) = tokio::join!(biased; super::Inspector::of(leader).wait(id), discard);
        assert!(waited.unwrap_err().message.contains("`lockstep collect "));
    };
    Stores::new().term(usize::MAX, wait).await.unwrap();
}

#[tokio::test]
async fn the_runs_of_a_search_go_with_its_batch() {
    let search = SearchSettings::new(Goal::Shrink, u64::MAX / 4);
    let work = async |leader: &Arc<Leader>| end(leader, add_first_job(leader, Some(search)).await).await;
    let check = async |stores: &Stores, leader: &Arc<Leader>| {
        until(leader, |farm| farm.orphans.is_empty() && farm.discarded.is_empty()).await;
        Sweeper::of(leader).delete_batch(BATCH).await.unwrap();
        assert_eq!(stores.results(), BTreeSet::new());
    };
    Stores::cut_everywhere(work, check).await;
}

#[tokio::test]
async fn a_search_whose_time_is_up_waits_for_a_failure_that_is_being_stored() {
    let work = async |leader: &Arc<Leader>| {
        let time = Duration::from_secs(2);
        let search = SearchSettings::new(Goal::Shrink, time.as_nanos() as u64);
        let id = add_first_job(leader, Some(search)).await;
        tokio::time::sleep(time).await;
        Batches::of(leader).end_if_over(&mut leader.farm(), BATCH);
        Searches::of(leader).save(BATCH).await.unwrap();
        end(leader, id).await;
        Searches::of(leader).save(BATCH).await.unwrap();
        assert_eq!(Searches::of(leader).status(BATCH).await.unwrap().findings.len(), 1);
        assert!(leader.farm().batches[BATCH].queue.is_none());
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}

#[tokio::test]
async fn a_search_whose_time_is_up_tries_again_a_run_that_failed_by_itself() {
    let work = async |leader: &Arc<Leader>| {
        let time = Duration::from_secs(2);
        let mut episode = episode();
        episode.members.push(lockstep_episode::Member::new("server", ["true"]));
        let id = add_job_of(leader, episode, Some(SearchSettings::new(Goal::All, time.as_nanos() as u64))).await;
        tokio::time::sleep(time).await;
        let record =
            Record { outcome: Some(Outcome::ClusterFailed), reason: Some("it died".into()), ..Record::default() };
        leader.part_changed(&mut leader.farm(), HOST, id, PartState::Ended(Box::new(record), None));
        Searches::of(leader).save(BATCH).await.unwrap();
        assert!(leader.farm().batches[BATCH].running_queue().is_some());
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}

#[tokio::test]
async fn an_older_copy_of_the_store_goes_on_from_the_latest_snapshot_of_a_search() {
    for (was_saved, has_ended) in [(false, false), (false, true), (true, false), (true, true)] {
        let (stores, key) = (Stores::new(), format!("batch/{BATCH}"));
        let work = async |leader: &Arc<Leader>| {
            let id = add_first_job(leader, Some(SearchSettings::new(Goal::Shrink, u64::MAX / 4))).await;
            if was_saved {
                Searches::of(leader).save(BATCH).await.unwrap();
            }
            let backup: serde_json::Value = leader.store().get(&key).await.unwrap().unwrap();
            end(leader, id).await;
            if has_ended {
                tokio::join!(biased; Batches::of(leader).cancel(BATCH), Searches::of(leader).save(BATCH)).0.unwrap();
            }
            Searches::of(leader).save(BATCH).await.unwrap();
            leader.journal.write([crate::store::Write::put(key.clone(), &backup)]);
            leader.journal.write([crate::store::Write::delete_under("kept/")]);
            leader.journal.durable().await.unwrap();
            id
        };
        let found = stores.term(usize::MAX, work).await.unwrap();
        let check = async |leader: &Arc<Leader>| {
            Searches::of(leader).save(BATCH).await.unwrap();
            assert_eq!(Searches::of(leader).status(BATCH).await.unwrap().runs().collect::<Vec<_>>(), [found]);
            assert_eq!(Searches::of(leader).kept_runs(BATCH).await.unwrap(), [found]);
            assert!(!has_ended || leader.farm().batches[BATCH].queue.is_none());
        };
        stores.term(usize::MAX, check).await.unwrap();
    }
}

#[tokio::test]
async fn a_cancelled_batch_keeps_the_output_of_a_running_cluster_once() {
    let work = async |leader: &Arc<Leader>| {
        let id = add_trunk(leader).await;
        leader.part_changed(&mut leader.farm(), HOST, id, PartState::Running);
        let (cancelled, ()) = tokio::join!(biased; Batches::of(leader).cancel(BATCH), end(leader, id));
        assert_eq!((cancelled.unwrap().running, clusters_of_verdicts(leader).await), (0, vec![id]));
    };
    Stores::cut_everywhere(work, results_are_just_those_named).await;
}

#[tokio::test]
async fn a_host_that_is_lost_while_its_cluster_is_being_stopped_gives_no_failure() {
    for is_cancelled in [true, false] {
        let work = async |leader: &Arc<Leader>| {
            let id = add_trunk(leader).await;
            leader.part_changed(&mut leader.farm(), HOST, id, PartState::Running);
            let stop = async {
                match is_cancelled {
                    true => Batches::of(leader).cancel(BATCH).await.map(drop),
                    false => Steering::of(leader).remove(id).await,
                }
            };
            tokio::join!(biased; stop, async { lose(leader, id) }).0.unwrap();
            for line in Verdicts::of(leader).read(BATCH, 0).await.unwrap() {
                let VerdictLine::Intact(verdict) = line else { panic!("its report is missing") };
                let reason = verdict.report.reason.unwrap();
                assert!(reason.ends_with(", and its host was lost"), "{reason}");
                assert_eq!(reason.starts_with("its batch was cancelled"), is_cancelled, "{reason}");
            }
            Batches::of(leader).describe(BATCH).unwrap()
        };
        let batch = Stores::new().term(usize::MAX, work).await.unwrap();
        assert_eq!((batch.running, batch.cluster_failed, batch.incomplete), (0, 0, if is_cancelled { 1 } else { 3 }));
    }
}

#[tokio::test]
async fn packing_loses_no_verdict() {
    let work = async |leader: &Arc<Leader>| {
        let id = add_trunk(leader).await;
        end(leader, id).await;
        Verdicts::of(leader).pack(BATCH).await.unwrap();
        assert_eq!(clusters_of_verdicts(leader).await, [id; 3]);
        assert!(leader.store().all::<serde_json::Value>("verdict/").await.unwrap().is_empty());
    };
    Stores::cut_everywhere(work, results_are_just_those_named).await;
}

#[tokio::test]
async fn a_removed_batch_leaves_no_output_of_its_running_clusters() {
    let work = async |leader: &Arc<Leader>| {
        add_trunk(leader).await;
        Batches::of(leader).remove(BATCH).unwrap();
        until(leader, |farm| farm.discarded.is_empty()).await;
    };
    Stores::cut_everywhere(work, results_are_just_those_named).await;
}

#[tokio::test]
async fn a_cluster_that_is_discarded_after_it_has_ended_leaves_nothing() {
    let work = async |leader: &Arc<Leader>| {
        let id = add_callers(leader).await;
        end(leader, id).await;
        leader.discard(&mut leader.farm(), id, Vec::new());
        until(leader, |farm| farm.discarded.is_empty()).await;
        assert!(leader.farm().ended.is_empty());
    };
    Stores::cut_everywhere(work, results_are_just_those_named).await;
}

#[tokio::test]
async fn the_clusters_of_a_removed_batch_are_unknown_before_their_results_are_deleted() {
    let stores = Stores::new();
    let work = async |leader: &Arc<Leader>| {
        let id = add_trunk(leader).await;
        end(leader, id).await;
        leader.check_not_removed(id).await.unwrap();
        Batches::of(leader).remove(BATCH).unwrap();
        assert_eq!(leader.check_not_removed(id).await.unwrap_err().kind, ErrorKind::NotFound);
        assert_eq!(stores.results(), [id].into());
    };
    stores.term(usize::MAX, work).await.unwrap();
}

#[tokio::test]
async fn a_deposed_leader_does_not_delete_a_later_batch_of_the_same_name() {
    let stores = Stores::new();
    let remove = async |leader: &Arc<Leader>| {
        end(leader, add_trunk(leader).await).await;
        Batches::of(leader).remove(BATCH).unwrap();
        leader.journal.durable().await.unwrap();
    };
    stores.term(usize::MAX, remove).await.unwrap();
    let run_again = async |leader: &Arc<Leader>| {
        Sweeper::of(leader).delete_batch(BATCH).await.unwrap();
        end(leader, add_trunk(leader).await).await;
    };
    let wake_late = async |paused: &Arc<Leader>| {
        stores.term(usize::MAX, run_again).await.unwrap();
        Sweeper::of(paused).delete_batch(BATCH).await
    };
    stores.term(0, wake_late).await;
    assert_eq!(stores.results().len(), 1);
    stores.term(usize::MAX, async |leader| results_are_just_those_named(&stores, leader).await).await.unwrap();
}

#[tokio::test]
async fn a_cluster_that_fails_under_a_later_leader_reads_no_lower_than_it_was_listed() {
    let (stores, clock_ns) = (Stores::new(), 54_000_000_000);
    let list = async |leader: &Arc<Leader>| {
        let id = add_callers(leader).await;
        leader.farm().clusters.get_mut(&id).unwrap().reached.raise(Reached { clock_ns, warps: 7, offset_ns: 9 });
        Inspector::of(leader).list(&Principal::operator()).try_collect::<Vec<_>>().await.unwrap();
        leader.journal.durable().await.unwrap();
        id
    };
    let id = stores.term(usize::MAX, list).await.unwrap();
    let fail = async |leader: &Arc<Leader>| {
        lose(leader, id);
        Inspector::of(leader).wait(id).await.unwrap()
    };
    let failed = stores.term(usize::MAX, fail).await.unwrap();
    assert_eq!((failed.clock_ns, failed.warps, failed.members["m"].offset_ns), (clock_ns, 7, 9));
}

#[tokio::test]
async fn a_placement_that_has_no_reading_still_loads() {
    let (stores, id) = (Stores::new(), ClusterId::random());
    let store = async |leader: &Arc<Leader>| {
        let episode = leader.objects().put_value(&episode()).await.unwrap();
        let record = serde_json::json!({"origin": {"Caller": {"episode": episode}}, "hosts": [HOST], "source": null});
        leader.journal.write([Write::put(format!("cluster/{id}"), &record)]);
        leader.journal.durable().await.unwrap();
    };
    stores.term(usize::MAX, store).await.unwrap();
    let listed = stores
        .term(usize::MAX, async |leader| {
            Inspector::of(leader).list(&Principal::operator()).try_collect::<Vec<_>>().await.unwrap()
        })
        .await
        .unwrap();
    assert_eq!((listed[0].id, listed[0].members["m"].host.as_str()), (id, HOST));
}

#[tokio::test]
async fn what_a_killed_controller_was_writing_is_deleted_too() {
    let stores = Stores::new();
    let (objects, id) = (&stores.controller.config.objects, ClusterId::random());
    let digest = objects.put_value(&"whole").await.unwrap();
    let unfinished = [format!("v1/files/{digest}#1"), format!("v1/results/{id}/output-0#1")];
    let unfinished = unfinished.map(|path| stores.folder.path().join(path));
    for path in &unfinished {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, "half").unwrap();
    }
    objects.delete_unfinished_files(&Lease::UNENDING, 1).await.unwrap();
    assert!(unfinished[0].exists(), "it may still be being written");
    objects.delete_unfinished_files(&Lease::UNENDING, super::date().as_secs() + 2).await.unwrap();
    objects.delete_results(&Lease::UNENDING, vec![id]).await.unwrap();
    assert!(!unfinished[0].exists() && stores.results().is_empty());
    assert_eq!(objects.value::<String>(&digest).await.unwrap(), "whole");
}

#[tokio::test]
async fn a_late_write_does_not_bring_a_removed_cluster_back() {
    let work = async |leader: &Arc<Leader>| {
        for is_callers in [true, false] {
            let id = if is_callers { add_callers(leader).await } else { add_trunk(leader).await };
            end(leader, id).await;
            let status = leader.objects().status(id).await.unwrap();
            match status.batch {
                Some(_) => Sweeper::of(leader).delete_batch(BATCH).await.unwrap(),
                None => Steering::of(leader).remove(id).await.unwrap(),
            }
            until(leader, |farm| farm.discarded.is_empty()).await;
            leader.objects().put_ending(&status, None, &Record::default(), &<_>::default(), 0).await.unwrap();
            assert_eq!(leader.check_not_removed(id).await.unwrap_err().kind, ErrorKind::NotFound);
        }
    };
    Stores::new().term(usize::MAX, work).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_later_leader_removes_a_cluster_that_was_never_claimed() {
    let stores = Stores::new();
    let start = async |leader: &Arc<Leader>| {
        let ids = [add_callers(leader).await, add_callers(leader).await, add_callers(leader).await];
        leader.await_claim(ids);
        leader.claim(&ids[..1], &crate::principal::Principal::operator()).unwrap();
        leader.journal.durable().await.unwrap();
        ids
    };
    let [early, late, never] = stores.term(usize::MAX, start).await.unwrap();
    let wait = async |leader: &Arc<Leader>| {
        leader.claim(&[late], &crate::principal::Principal::operator()).unwrap();
        tokio::time::timeout(Duration::from_secs(10), leader.keep_watching_owners()).await.unwrap_err();
        [early, late, never].map(|id| leader.farm().clusters.contains_key(&id))
    };
    assert_eq!(stores.term(usize::MAX, wait).await.unwrap(), [true, true, false]);
}

#[tokio::test]
async fn a_cluster_that_has_ended_goes_with_its_owner_even_under_a_later_leader() {
    let (stores, id) = (Stores::new(), ClusterId::random());
    let run = async |leader: &Arc<Leader>| {
        let origin =
            Origin::Caller { episode: leader.objects().put_value(&episode()).await.unwrap(), team: <_>::default() };
        let mut cluster =
            Cluster::new(origin, Arc::new(episode()), Kind::of(&episode()), vec![HOST.to_owned()], Demand::default());
        cluster.owner = Some(Owner { name: "me".to_owned(), lease_ms: 1 });
        leader.add_cluster(&mut leader.farm(), id, cluster);
        end(leader, id).await;
    };
    stores.term(usize::MAX, run).await.unwrap();
    assert_eq!(stores.results(), [id].into());
    let expire = async |leader: &Arc<Leader>| {
        tokio::select! {
            never = leader.keep_watching_owners() => match never {},
            () = until(leader, |farm| farm.ended.is_empty() && farm.discarded.is_empty()) => {}
        }
        assert!(leader.store().all::<Owner>("owner/").await.unwrap().is_empty());
    };
    stores.term(usize::MAX, expire).await.unwrap();
    assert!(stores.results().is_empty());
}

#[tokio::test]
async fn a_trunks_recording_is_in_use_under_its_own_leader_and_the_next() {
    let (stores, digest) = (Stores::new(), "0".repeat(64));
    let record = async |leader: &Arc<Leader>| {
        let id = add_trunk(leader).await;
        let mut write = None;
        if let Some(open) = leader.farm().job_of(id) {
            open.recording = Recording::Stored {
                booted_as: None,
                upload: Source::Stored(digest.clone()),
                until_ns: lockstep_episode::PlanNs(1),
                boot: None,
                forks: Vec::new(),
            };
            write = Some(open.save_recording(BATCH));
        }
        leader.discard(&mut leader.farm(), id, Vec::from_iter(write));
        until(leader, |farm| farm.discarded.is_empty()).await;
        assert!(leader.farm().files_in_use().contains(&digest));
    };
    stores.term(usize::MAX, record).await.unwrap();
    assert!(stores.term(usize::MAX, async |leader| leader.farm().files_in_use().contains(&digest)).await.unwrap());
}

#[tokio::test]
async fn what_a_later_build_stored_is_refused_and_keeps_nobody_from_leading() {
    let stores = Stores::new();
    let spoil = async |leader: &Arc<Leader>| {
        end(leader, add_trunk(leader).await).await;
        Verdicts::of(leader).pack(BATCH).await.unwrap();
        let folder = leader.farm().batches[BATCH].folder(BATCH);
        let chunk = leader.objects().put_in_batch(&folder, br#"{"version":99,"verdicts":[]}"#.into()).await.unwrap();
        let episode = leader.objects().put_value(&Episode { version: 99, ..episode() }).await.unwrap();
        add(leader, ClusterId(1), Origin::Caller { episode, team: <_>::default() }).await;
        leader.journal.write([Write::put(format!("chunk/{BATCH}/0"), &chunk)]);
        leader.journal.durable().await.unwrap();
    };
    stores.term(usize::MAX, spoil).await.unwrap();
    let read = async |leader: &Arc<Leader>| {
        let chunk = Verdicts::of(leader).records(BATCH, 0..3).await.map(drop);
        for refused in
            [chunk, Sweeper::of(leader).delete_strays(u64::MAX).await, leader.check_not_stranded(ClusterId(1))]
        {
            assert!(refused.unwrap_err().message.contains("version 99"));
        }
    };
    stores.term(usize::MAX, read).await.unwrap();
}

#[tokio::test]
async fn no_host_is_blamed_while_the_store_stalls() {
    let stores = Stores::new();
    let agent = serde_json::json!({
        "name": HOST, "incarnation": 1, "address": "127.0.0.1:1", "pid": 1, "machine": 1, "cores": 1, "memory_bytes": 1, "descriptors": 1,
    });
    let join = async |leader: &Arc<Leader>| {
        leader
            .journal
            .write([Write::put(super::state::host_key(HOST), &serde_json::json!({"agent": agent, "draining": false}))]);
        leader.journal.durable().await.unwrap();
    };
    stores.term(usize::MAX, join).await.unwrap();

    let (leader, commit) = stores.load(usize::MAX).await;
    let is_lost = |farm: &super::Farm| farm.hosts[HOST].record.lost_at_s.is_some();
    let watch = || super::Hosts::of(&leader).keep_watching_leases();
    tokio::time::timeout(lockstep_liveness::LEASE + Duration::from_secs(1), watch()).await.unwrap_err();
    assert!(!is_lost(&leader.farm()));
    tokio::select! {
        () = commit => unreachable!(),
        never = watch() => match never {},
        () = until(&leader, is_lost) => {}
    }
}

/// A follower's probe and one lease come on top, which makes the 8 s of the manual.
#[tokio::test(start_paused = true)]
async fn a_leader_that_no_host_has_found_says_so_as_soon_as_one_whose_hosts_fall_silent() {
    let stores = Stores::new();
    stores.state.write().leader = Some(Candidate { url: String::new(), lock: 1, home: None, renews: true });
    let work = async |leader: &Arc<Leader>| {
        tokio::select! {
            never = leader.keep_storing_reach() => match never {},
            () = until(leader, |_| super::stored_reach(&stores.state.read()) == Some(0)) => leader.since.elapsed(),
        }
    };
    let took = stores.term(usize::MAX, work).await.unwrap();
    assert!((3000..3300).contains(&took.as_millis()), "{took:?}");
}
