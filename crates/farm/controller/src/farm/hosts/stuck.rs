//! Giving up on the shards that a living host cannot end, without its consent.
//!
//! Such a shard counts as lost from then on. So whatever its host says of it later is not heard, and it is told to remove it.

use super::Hosts;
use crate::farm::state::{Cluster, Farm, Host, Loss, Part};
use lockstep_api::{Cause, ClusterId};
use std::{collections::HashMap, convert::Infallible, time::Duration};

const TICK: Duration = Duration::from_secs(1);
/// How long a host whose disk works has to end a shard's guests. Its agent uses force after 10 s, and results may be large.
const PATIENCE: Duration = Duration::from_secs(60);

/// For how long the hosts of each cluster have been heard since it was to end.
pub type Waits = HashMap<ClusterId, Duration>;

/// It has failed, was cancelled, or is past its limit of real time.
fn is_to_end(cluster: &Cluster) -> bool {
    cluster.loss.is_some() || cluster.cut_off.is_some() || cluster.parts.iter().any(|part| part.load.is_overdue)
}

impl Hosts<'_> {
    pub(in crate::farm) async fn keep_freeing_stuck_clusters(self) -> Infallible {
        let mut waits = Waits::new();
        loop {
            tokio::time::sleep(TICK).await;
            // A host is told of a cancel only once the store has it.
            if self.leader.journal.durable().await.is_ok() {
                self.free_stuck_clusters(&mut self.leader.farm(), &mut waits);
            }
        }
    }

    pub(in crate::farm) fn free_stuck_clusters(self, farm: &mut Farm, waits: &mut Waits) {
        let (earlier, mut stuck) = (std::mem::take(waits), Vec::new());
        let has_open_host = farm.hosts.values().any(|host| host.is_open());
        for (&id, cluster) in farm.clusters.iter().filter(|(_, cluster)| !cluster.life.is_closing()) {
            let heard = |part: &Part| farm.hosts.get(&part.host).filter(|host| host.is_heard() && !part.is_over());
            let (is_to_end, waited) = (is_to_end(cluster), earlier.get(&id).copied().unwrap_or_default());
            if is_to_end && cluster.parts.iter().any(|part| heard(part).is_some()) {
                waits.insert(id, waited + TICK);
            }
            // A move stops its cluster until the new host answers, and could not be committed now anyway.
            if cluster.moves.targets.iter().any(|name| !farm.hosts.get(name).is_some_and(Host::is_open)) {
                cluster.moves.give_up.cancel();
            }
            // Any other waits, since the disk may come back.
            let may_run_elsewhere = cluster.batch().is_some() && has_open_host;
            for (part, host) in cluster.parts.iter().filter_map(|part| Some((part, heard(part)?))) {
                if host.load.has_disk_stalled && (is_to_end || may_run_elsewhere) {
                    stuck.push((id, part.host.clone(), "its disk has stalled"));
                } else if waited >= PATIENCE && part.has_guests() {
                    stuck.push((id, part.host.clone(), "it did not end the cluster in a minute"));
                }
            }
        }
        for (id, host, why) in stuck {
            tracing::warn!(cluster = %id, host, why, "a cluster is given up");
            self.lose_part(farm, id, &host, Loss::new(Cause::LostHost, format!("host {host} is stuck: {why}")));
        }
    }
}
