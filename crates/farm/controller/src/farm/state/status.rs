//! A cluster as clients see it.

use super::cluster::{Cluster, Origin, Standing};
use lockstep_api::{
    self as api, ClusterId, ClusterState, MemberStatus,
    link::{PartMember, PartState, PartStatus, part_of},
};
use lockstep_episode::member_address;

impl Cluster {
    /// Its status, from all its shards' at one reading.
    pub fn describe_at(&self, id: ClusterId, parts: &[PartStatus]) -> api::Cluster {
        let members: Vec<_> = parts.iter().flat_map(|part| part.members.iter().copied()).collect();
        let PartStatus { paused, clock_ns, warps, .. } = parts[0];
        let state = if paused { ClusterState::Paused } else { ClusterState::Running };
        let checked_only_to_ns = parts.iter().filter_map(|part| part.checked_only_to_ns).min().filter(|_| paused);
        api::Cluster { state, clock_ns, warps, checked_only_to_ns, ..self.describe(id, &members) }
    }

    /// Its status, with what is known of its members just now.
    pub fn describe(&self, id: ClusterId, members: &[PartMember]) -> api::Cluster {
        let (episode, reached) = (&self.episode, self.reached);
        let (name, batch) = match &self.origin {
            Origin::Batch { batch, slot } => (slot.name(episode), Some(batch.clone())),
            Origin::Caller { .. } => (episode.name.clone(), None),
        };
        let state = match self.parts[0].standing {
            Standing::Held(PartState::Preparing) => ClusterState::Starting,
            _ if self.is_paused() => ClusterState::Paused,
            _ => ClusterState::Running,
        };
        let members = episode.members.iter().zip(0..).map(|(member, index)| {
            let unknown = PartMember { offset_ns: reached.offset_ns, ..PartMember::default() };
            let PartMember { state, offset_ns, exit_code, moved_to, .. } =
                members.iter().find(|member| member.index == index).copied().unwrap_or(unknown);
            let host = self.parts[part_of(index.into(), self.parts.len())].host.clone();
            let given = member.networks().first().map_or(member_address(index), |own| own.address);
            let address = moved_to.unwrap_or(given).to_string();
            (member.name.clone(), MemberStatus { index, host, address, state, offset_ns, exit_code })
        });
        let (clock_ns, warps, limit_ns, source) = (reached.clock_ns, reached.warps, episode.limit_ns, self.source);
        api::Cluster {
            id,
            name,
            state,
            clock_ns,
            limit_ns,
            warps,
            checked_only_to_ns: None,
            members: members.collect(),
            source,
            batch,
            team: self.origin.team(),
            report: None,
        }
    }
}
