//! What a restore cannot set back, since it is true of the machines.

use super::state::{CLUSTER_FOLDER, ClusterRecord, HOST_FOLDER, HostRecord, Origin, cluster_key, host_key};
use crate::store::Write;
use lockstep_api::{ClusterId, Result, moving::Recorded};
use lockstep_state::{Records, State};

/// Gives a backup's state the hosts, their flaws, and the places and clocks of its clients' clusters, of which the store's are later.
pub fn keep_whereabouts(state: &mut State, found: &State) -> Result<()> {
    found.records.names(HOST_FOLDER).for_each(|name| state.take_if_later(host_key(name), found));
    for (id, cluster) in state.records.all::<ClusterRecord>(CLUSTER_FOLDER)? {
        if matches!(cluster.origin, Origin::Caller { .. }) {
            state.take_if_later(format!("{CLUSTER_FOLDER}{id}"), found);
        }
    }
    super::health::keep_findings(&mut state.records, &found.records)
}

/// Where a state has a cluster, if that is on hosts.
pub fn recorded(state: &State, id: ClusterId) -> Result<Option<Recorded>> {
    let record = state.records.get::<ClusterRecord>(&cluster_key(id))?;
    Ok(record.map(|record| Recorded { epoch: state.position().epoch, placement: Some(record.placement) }))
}

/// A backup's drain may have been undone since, and the host filled again. So it goes on, but fails no cluster.
pub fn drop_drain_deadlines(records: &mut Records) -> Result<()> {
    for (name, mut host) in records.all::<HostRecord>(HOST_FOLDER)? {
        if host.drain.only_while.is_none() && host.drain.deadline_ms.take().is_some() {
            records.apply([Write::put(host_key(&name), &host)]);
        }
    }
    Ok(())
}
