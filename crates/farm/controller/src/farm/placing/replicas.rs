//! What a trunk's replica does between two rounds of placing. If it ends meanwhile, its ending takes it away.

use crate::farm::{Inspector, Leader, batches::Activity};
use lockstep_api::{ClusterId, link::Command};
use std::sync::Arc;

fn make_idle(leader: &Leader, id: ClusterId, at_ns: Option<u64>) {
    if let Some(replica) = leader.farm().replica_mut(id) {
        (replica.activity, replica.at_ns) = (Activity::Idle, at_ns.unwrap_or(replica.at_ns));
    }
    leader.replan.notify_one();
}

/// Waits for a replica that is on its way.
pub async fn arrive(leader: &Leader, id: ClusterId) {
    if leader.await_pause(id).await.is_ok() {
        make_idle(leader, id, None);
    }
}

pub async fn move_on(leader: Arc<Leader>, id: ClusterId, to_ns: u64) {
    if leader.insist(id, Command::Resume { until_ns: Some(to_ns) }.into()).await.is_ok() {
        arrive(&leader, id).await;
    }
}

/// Finds where an earlier leader sent a replica.
pub async fn locate(leader: Arc<Leader>, id: ClusterId) {
    while leader.await_pause(id).await.is_ok() {
        if let Ok(status) = Inspector::of(&leader).status(id).await {
            return make_idle(&leader, id, Some(status.clock_ns));
        }
    }
}

pub async fn fork(leader: Arc<Leader>, id: ClusterId, copies: Vec<ClusterId>) {
    if let Err(error) = leader.copy(id, &copies, true).await {
        copies.iter().for_each(|copy| leader.fail(&mut leader.farm(), *copy, error.clone().into()));
    }
    make_idle(&leader, id, None);
}
