//! What a restore cannot set back, since it is true of the machines.

use super::state::{CLUSTER_FOLDER, ClusterRecord, HostRecord, Origin, host_key};
use crate::store::Write;
use lockstep_api::Result;
use lockstep_state::Records;
use serde_json::value::RawValue;

/// Gives a backup's records the hosts of later ones, and the later places and clocks of its callers' clusters.
pub fn keep_whereabouts(records: &mut Records, later: &Records) -> Result<()> {
    for (name, host) in later.all::<Box<RawValue>>(&host_key(""))? {
        records.apply([Write::put(host_key(&name), &host)]);
    }
    for (id, cluster) in later.all::<ClusterRecord>(CLUSTER_FOLDER)? {
        let key = format!("{CLUSTER_FOLDER}{id}");
        if matches!(cluster.origin, Origin::Caller { .. }) && records.get::<ClusterRecord>(&key)?.is_some() {
            records.apply([Write::put(key, &cluster)]);
        }
    }
    Ok(())
}

/// A backup's drain may have been undone since, and the host filled again. So it goes on, but fails no cluster.
pub fn drop_drain_deadlines(records: &mut Records) -> Result<()> {
    for (name, mut host) in records.all::<HostRecord>(&host_key(""))? {
        if host.drain.only_while.is_none() && host.drain.deadline_ms.take().is_some() {
            records.apply([Write::put(host_key(&name), &host)]);
        }
    }
    Ok(())
}
