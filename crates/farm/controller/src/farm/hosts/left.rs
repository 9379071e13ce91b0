//! The files that a host's last agent has left of clients' clusters, as in an upgrade. Such a cluster has failed unless
//! it had come to its verdict, but the next agent can still hand in its output.

use super::Hosts;
use crate::farm::state::{Cluster, Farm, Loss, Standing};
use lockstep_api::{
    Cause, ClusterId, Record,
    link::{PartState, Request, part_of},
};
use lockstep_record::{MemberRecord, Notice};

const MAY_LACK: &str =
    "its agent stopped without ending the cluster, so it has no results, and may lack its last output";

impl Farm {
    /// The number of a shard whose files are wanted. A batch's cluster runs again instead.
    pub(super) fn wanted_part(&self, id: ClusterId, host: &str) -> Option<usize> {
        let cluster = self.clusters.get(&id).filter(|cluster| cluster.batch().is_none())?;
        cluster.parts.iter().position(|part| part.host == host && !part.is_over())
    }
}

impl Hosts<'_> {
    pub(super) fn take_left(self, farm: &mut Farm, host: &str, id: ClusterId, has_verdict: bool) {
        let loss = Loss::new(Cause::LostHost, format!("host {host} was lost: {}", super::RESTARTED));
        let Some(part) = farm.wanted_part(id, host) else { return self.lose_part(farm, id, host, loss) };
        farm.clusters.modify(id, |cluster| cluster.parts[part].standing = Standing::Held(PartState::Uploading));
        let mut record = Box::new(Record::failed(loss.cause, loss.reason.clone()));
        let Cluster { episode, parts, reached, .. } = &farm.clusters[&id];
        let notices = vec![Notice { at_ns: reached.clock_ns, text: MAY_LACK.to_owned() }];
        for (index, member) in episode.members.iter().enumerate().filter(|(nth, _)| part_of(*nth, parts.len()) == part)
        {
            let (index, name, notices) = (index as u16, member.name.clone(), notices.clone());
            record.members.push(MemberRecord { index, name, notices, ..MemberRecord::default() });
        }
        // If this is lost with the link, the agent names the shard again on the next.
        drop(farm.call_host(host, id, Request::HandInLeft { part: part as u16, record }));
        if !has_verdict {
            self.leader.fail(farm, id, loss);
        }
    }
}
