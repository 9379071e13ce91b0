//! What a base run's replica does between two rounds of placing. If it ends meanwhile, its ending takes it away.

use crate::{
    farm::{
        batches::recording::take_recording,
        clusters::inspector::Inspector,
        leader::Leader,
        state::{Activity, Cluster, Farm, Loss, Open, Queue, STATUS_RETRY_GAP},
    },
    source::Slot,
};
use lockstep_api::{
    Cause, ClusterId, Record,
    link::{Command, Prefix, Request},
};
use lockstep_episode::PlanNs;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

fn make_idle(leader: &Leader, id: ClusterId) {
    if let Some(replica) = leader.farm().replica_mut(id) {
        replica.activity = Activity::Idle;
    }
    leader.replan.notify_one();
}

/// Waits for a replica that is on its way.
pub async fn arrive(leader: &Leader, id: ClusterId) {
    if leader.await_pause(id).await.is_ok() {
        make_idle(leader, id);
    }
}

/// Hears of each base run that a cluster leaves on its way. One that follows a recording has left its base runs by its
/// launch.
pub async fn await_trunks(leader: &Leader, id: ClusterId, prefix: &Prefix) {
    let refused = |error: &_| tracing::info!(cluster = %id, %error, "a base run is not cached");
    for key in Vec::from_iter(prefix.points.iter().filter(|point| point.is_wanted()).map(|point| point.key)) {
        let is_kept =
            prefix.stops_ns.is_some() || leader.insist(id, Request::AwaitTrunk(key)).await.inspect_err(refused).is_ok();
        leader.farm().warmth.arrive(id, key, is_kept);
        leader.replan.notify_one();
    }
}

pub async fn move_on(leader: Arc<Leader>, id: ClusterId, to_ns: PlanNs) {
    if leader.insist(id, Command::Resume { until_ns: Some(to_ns.0) }.into()).await.is_ok() {
        arrive(&leader, id).await;
    }
}

/// Does what a job's replicas need, apart from forking them.
pub fn tend(leader: &Arc<Leader>, farm: &mut Farm, batch: &str, root: Slot) {
    leave_closed_hosts(leader, farm, batch, root);
    let Some(open) = farm.queue_mut(batch).and_then(|queue| queue.open_mut(root)) else { return };
    for replica in open.replicas.iter_mut().filter(|replica| replica.activity == Activity::Unknown) {
        replica.activity = Activity::Locating;
        leader.spawn(locate(leader.clone(), replica.cluster));
    }
    if let Some(head) = open.head().filter(|head| head.is_paused() && open.wants_recording()) {
        take_recording(leader, batch, open, head.cluster, head.at_ns);
    }
    let spent = open.replicas.iter().filter(|replica| open.is_spent(replica)).map(|replica| replica.cluster);
    Vec::from_iter(spent).into_iter().for_each(|replica| leader.discard(farm, replica, Vec::new()));
}

fn has_open_hosts(farm: &Farm, queue: &Queue, open: &Open, count: usize) -> bool {
    farm.hosts.iter().filter(|(name, host)| host.is_open() && queue.is_fit(&open.job, name)).take(count).count()
        == count
}

/// Whether a replica is to be left alone until a drain has moved it, or has given it up.
pub fn is_leaving(farm: &Farm, Cluster { parts, moves, .. }: &Cluster) -> bool {
    !moves.targets.is_empty() || parts.iter().any(|part| farm.hosts[&part.host].record.draining)
}

/// Gives up the idle replicas that a drain cannot move, and those whose hosts have no disk if other hosts can take their branches.
///
/// A base run may be what fills its disk. So it leaves a cramped host only once, and is otherwise forked there. It always
/// leaves a disk that is quite full.
fn leave_closed_hosts(leader: &Arc<Leader>, farm: &mut Farm, batch: &str, root: Slot) {
    let Some(queue) = farm.batches.get(batch).and_then(|batch| batch.running_queue()) else { return };
    let Some(open) = queue.waiting_job(root) else { return };
    let (mut drained, mut diskless) = (Vec::new(), Vec::new());
    for replica in open.replicas.iter().filter(|replica| replica.activity == Activity::Idle) {
        let Cluster { parts, moves, .. } = &farm.clusters[&replica.cluster];
        let hosts = parts.iter().map(|part| (&part.host, &farm.hosts[&part.host]));
        let closed = hosts.filter(|(_, host)| host.is_heard() && !host.is_open());
        let worst = closed.min_by_key(|(_, host)| (host.can_work(), host.is_cramped()));
        let Some((name, host)) = worst else { continue };
        let can_move = has_open_hosts(farm, queue, open, parts.len());
        // A follower's loss is not recorded while there are other replicas.
        let has_moved = || {
            replica.horizon_ns.is_some()
                || queue.retries(open.job.root).iter().any(|loss| loss.cause == Cause::HostFault)
        };
        if host.can_work() {
            drained.extend((moves.is_stuck && moves.targets.is_empty()).then_some(replica.cluster));
        } else if (!host.is_cramped() || can_move && !has_moved())
            && farm.clusters[&replica.cluster].loss.is_none()
            && farm.is_at_rest(name)
        {
            // Nothing that ends there will free the disk. It counts as an attempt, since the base run may be what filled it.
            diskless.push((replica.cluster, format!("its trunk was on {}", host.why_closed())));
        }
    }
    drained
        .into_iter()
        .for_each(|id| farm.replica_mut(id).into_iter().for_each(|replica| replica.must_relocate = true));
    diskless.into_iter().for_each(|(id, why)| leader.fail(farm, id, Loss::new(Cause::HostFault, why)));
}

/// Finds where an earlier leader sent a replica.
async fn locate(leader: Arc<Leader>, id: ClusterId) {
    while leader.await_pause(id).await.is_ok() {
        let Ok(Record { clock_ns, setup_ns, .. }) = Inspector::of(&leader).record(id).await else {
            tokio::time::sleep(STATUS_RETRY_GAP).await;
            continue;
        };
        if let Some(open) = leader.farm().job_of(id) {
            // A base run pauses only at its episode's times. One that is short of those has ended.
            let Some(at_ns) = open.job.episode.plan_time(clock_ns, setup_ns) else { return };
            open.locate(id, at_ns, setup_ns);
        }
        return make_idle(&leader, id);
    }
}

pub async fn fork(leader: Arc<Leader>, id: ClusterId, copies: Vec<ClusterId>) {
    let placed = leader.await_placement(id).await;
    let (began, copied) = (Instant::now(), async { placed.and(Ok(leader.copy(id, &copies, true)))?.await }.await);
    let lost = if copied.is_err() { began.elapsed() } else { Duration::ZERO };
    leader.farm().job_of(id).into_iter().for_each(|open| open.failed_fork = lost);
    if let Err(error) = copied {
        copies.iter().for_each(|copy| leader.fail(&mut leader.farm(), *copy, error.clone().into()));
    }
    make_idle(&leader, id);
}
