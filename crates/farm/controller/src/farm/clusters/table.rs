//! The clusters that are on hosts, by their id, their hosts and their batch.

use super::{Cluster, Origin, Part};
use crate::farm::tracked::Tracked;
use lockstep_api::ClusterId;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Deref,
};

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
}

#[derive(Default)]
pub struct Clusters {
    all: Tracked<ClusterId, Cluster>,
    by_host: Groups,
    by_batch: Groups,
    removed: Vec<Removed>,
}

impl Deref for Clusters {
    type Target = BTreeMap<ClusterId, Cluster>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl Clusters {
    fn index(&mut self, id: ClusterId, cluster: &Cluster, is_member: bool) {
        cluster.parts.iter().for_each(|part| _ = self.by_host.set(&part.host, id, is_member));
        cluster.batch().inspect(|batch| _ = self.by_batch.set(batch, id, is_member));
    }

    pub fn insert(&mut self, id: ClusterId, cluster: Cluster) {
        self.index(id, &cluster, true);
        self.all.insert(id, cluster);
    }

    pub fn remove(&mut self, id: &ClusterId) -> Option<Cluster> {
        let cluster = self.all.remove(id)?;
        self.index(*id, &cluster, false);
        self.removed.push(Removed { id: *id, origin: cluster.origin.clone(), hosts: cluster.hosts() });
        Some(cluster)
    }

    /// Leaves a cluster on no host. This is the only way in which its hosts may change.
    pub fn take_parts(&mut self, id: ClusterId) -> Vec<Part> {
        let Some(mut cluster) = self.remove(&id) else { return Vec::new() };
        let parts = std::mem::take(&mut cluster.parts);
        self.insert(id, cluster);
        parts
    }

    pub fn get_mut(&mut self, id: &ClusterId) -> Option<&mut Cluster> {
        self.all.get_mut(id)
    }

    pub fn modify(&mut self, id: ClusterId, change: impl FnOnce(&mut Cluster)) {
        self.get_mut(&id).map(change);
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&ClusterId, &mut Cluster)> {
        self.all.iter_mut()
    }

    /// Has placing look at a cluster and its job again.
    pub fn touch(&mut self, id: ClusterId) {
        self.all.touch(&id);
    }

    pub fn on(&self, host: &str) -> impl Iterator<Item = (ClusterId, &Cluster)> + use<'_> {
        self.by_host.ids(host).map(|id| (id, &self.all[&id]))
    }

    pub fn of(&self, batch: &str) -> impl Iterator<Item = (ClusterId, &Cluster)> + use<'_> {
        self.by_batch.ids(batch).map(|id| (id, &self.all[&id]))
    }

    pub fn take_changes(&mut self) -> (Vec<Removed>, BTreeSet<ClusterId>) {
        (std::mem::take(&mut self.removed), self.all.take_changed())
    }
}
