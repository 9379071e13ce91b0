//! The clusters that are on hosts, by their id, their hosts and their batch.

use super::{
    cluster::{Cluster, Origin, Part},
    reached::Reached,
};
use ahash::HashMap;
use lockstep_api::{ClusterId, Team, link::PartLoad};
use std::{collections::BTreeSet, ops::Deref};

/// Some clusters for each name.
#[derive(Debug, Default, PartialEq)]
pub struct Groups(HashMap<String, BTreeSet<ClusterId>>);

impl Groups {
    /// Puts a cluster in a group or takes it out, and says whether that is a change.
    pub fn set(&mut self, name: &str, id: ClusterId, is_member: bool) -> bool {
        match (self.0.get_mut(name), is_member) {
            (Some(group), true) => group.insert(id),
            (None, true) => self.0.insert(name.to_owned(), [id].into()).is_none(),
            (Some(group), false) if group.len() == 1 && group.contains(&id) => self.0.remove(name).is_some(),
            (group, false) => group.is_some_and(|group| group.remove(&id)),
        }
    }

    pub fn count(&self, name: &str) -> usize {
        self.0.get(name).map_or(0, BTreeSet::len)
    }

    fn ids(&self, name: &str) -> impl Iterator<Item = ClusterId> + use<'_> {
        self.0.get(name).into_iter().flatten().copied()
    }
}

/// What is left to know of a cluster that has been removed.
pub struct Removed {
    pub id: ClusterId,
    pub origin: Origin,
    pub hosts: Vec<String>,
    pub has_branches: bool,
}

/// Like a [`Tracked`](super::tracked::Tracked) map, it knows which of them may have changed.
#[derive(Default)]
pub struct Clusters {
    all: HashMap<ClusterId, Cluster>,
    changed: BTreeSet<ClusterId>,
    by_host: Groups,
    by_batch: Groups,
    /// Clients' clusters, by their teams.
    started: Groups,
    removed: Vec<Removed>,
    /// The hosts that have reported on some of their shards.
    reports: Vec<(String, Vec<ClusterId>)>,
}

impl Deref for Clusters {
    type Target = HashMap<ClusterId, Cluster>;

    fn deref(&self) -> &Self::Target {
        super::tracked::count_use();
        &self.all
    }
}

impl Clusters {
    fn index(&mut self, id: ClusterId, cluster: &Cluster, is_member: bool) {
        cluster.parts.iter().for_each(|part| _ = self.by_host.set(&part.host, id, is_member));
        match &cluster.origin {
            Origin::Batch { batch, .. } => self.by_batch.set(batch, id, is_member),
            Origin::Caller { team, .. } => self.started.set(team.as_str(), id, is_member),
        };
    }

    pub fn insert(&mut self, id: ClusterId, cluster: Cluster) {
        self.index(id, &cluster, true);
        self.touch(id);
        self.all.insert(id, cluster);
    }

    pub fn remove(&mut self, id: &ClusterId) -> Option<Cluster> {
        let cluster = self.all.remove(id)?;
        self.index(*id, &cluster, false);
        let (origin, has_branches) = (cluster.origin.clone(), !cluster.episode.branches.is_empty());
        self.removed.push(Removed { id: *id, origin, hosts: cluster.hosts(), has_branches });
        Some(cluster)
    }

    pub fn change_hosts(&mut self, id: ClusterId, hosts: impl IntoIterator<Item = String>) {
        let Some(mut cluster) = self.remove(&id) else { return };
        cluster.parts.iter_mut().zip(hosts).for_each(|(part, host)| part.host = host);
        self.insert(id, cluster);
    }

    /// Leaves a cluster on no host. Its hosts may change in no way but these two.
    pub fn take_parts(&mut self, id: ClusterId) -> Vec<Part> {
        let Some(mut cluster) = self.remove(&id) else { return Vec::new() };
        let parts = std::mem::take(&mut cluster.parts);
        self.insert(id, cluster);
        parts
    }

    pub fn get_mut(&mut self, id: &ClusterId) -> Option<&mut Cluster> {
        self.touch(*id);
        self.all.get_mut(id)
    }

    /// Takes in a host's report of a shard that still counts. That shard is counted again anyway, so it changes the
    /// cluster only for its other hosts.
    pub fn note_load(&mut self, id: ClusterId, host: &str, load: PartLoad) -> Option<&Cluster> {
        let cluster = self.all.get_mut(&id)?;
        cluster.part_on_mut(host)?.load = load;
        cluster.reached.raise(Reached { clock_ns: load.clock_ns, warps: load.warps, offset_ns: load.skipped_ns });
        match self.reports.last_mut() {
            Some((last, ids)) if last == host => ids.push(id),
            _ => self.reports.push((host.to_owned(), vec![id])),
        }
        self.changed.extend((cluster.parts.len() > 1).then_some(id));
        Some(cluster)
    }

    pub fn modify(&mut self, id: ClusterId, change: impl FnOnce(&mut Cluster)) {
        self.get_mut(&id).map(change);
    }

    /// Has placing look at a cluster and its job again.
    pub fn touch(&mut self, id: ClusterId) {
        self.changed.insert(id);
    }

    pub fn on(&self, host: &str) -> impl Iterator<Item = (ClusterId, &Cluster)> + use<'_> {
        self.by_host.ids(host).map(|id| (id, &self[&id]))
    }

    pub fn of(&self, batch: &str) -> impl Iterator<Item = (ClusterId, &Cluster)> + use<'_> {
        self.by_batch.ids(batch).map(|id| (id, &self[&id]))
    }

    pub fn count_on(&self, host: &str) -> usize {
        self.by_host.count(host)
    }

    pub fn count_started_by(&self, team: &Team) -> usize {
        self.started.count(team.as_str())
    }

    pub fn take_reports(&mut self) -> Vec<(String, Vec<ClusterId>)> {
        std::mem::take(&mut self.reports)
    }

    pub fn take_changes(&mut self) -> (Vec<Removed>, BTreeSet<ClusterId>) {
        (std::mem::take(&mut self.removed), std::mem::take(&mut self.changed))
    }
}
