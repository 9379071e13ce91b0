//! Which hosts keep a trunk for a prefix, or soon will. It is only a hint: an agent that lacks the trunk boots.

use lockstep_api::{
    ClusterId,
    link::{KeptTrunk, Prefix},
};
use lockstep_episode::{PrefixKey, limits::BRANCHES_PER_TRUNK};
use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

/// Past this, all is forgotten and learnt again.
const MAX_UNKEPT: usize = 10_000;

#[derive(Default)]
pub struct Warmth {
    /// As each host last said, less what has been placed since.
    kept: HashMap<String, Vec<KeptTrunk>>,
    /// The boots that are on their way to a fork, with their hosts and the branches that each will have room for.
    boots: HashMap<ClusterId, (String, KeptTrunk)>,
    /// The last boot of each of these left no trunk, so waiting for the next would only make them take turns.
    unkept: HashSet<PrefixKey>,
}

fn serves(trunk: &KeptTrunk, prefix: Prefix) -> bool {
    trunk.key == prefix.key && trunk.left >= prefix.branches
}

/// A name for all the clusters that may have grown from one trunk on a host.
pub fn kin(host: &str, prefix: Prefix) -> ClusterId {
    ClusterId(BuildHasherDefault::<DefaultHasher>::new().hash_one((host, prefix.key)))
}

impl Warmth {
    pub fn hear(&mut self, host: &str, trunks: Vec<KeptTrunk>) {
        match trunks.is_empty() {
            true => self.kept.remove(host),
            false => self.kept.insert(host.to_owned(), trunks),
        };
    }

    pub fn is_warm(&self, host: &str, prefix: Prefix) -> bool {
        self.kept.get(host).is_some_and(|trunks| trunks.iter().any(|trunk| serves(trunk, prefix)))
    }

    /// The hosts that are booting a prefix, and how many more such episodes those boots can serve.
    pub fn coming(&self, prefix: Prefix) -> (HashSet<&str>, u32) {
        let boots = self.boots.values().filter(|(_, trunk)| serves(trunk, prefix) && !self.unkept.contains(&trunk.key));
        let hosts = boots.clone().map(|(host, _)| host.as_str()).collect();
        (hosts, boots.map(|(_, trunk)| trunk.left - trunk.left % prefix.branches).sum())
    }

    /// Notes a trunk's replica that has been placed on one host.
    pub fn place(&mut self, cluster: ClusterId, host: &str, prefix: Prefix) {
        match self.kept.get_mut(host).into_iter().flatten().find(|trunk| serves(trunk, prefix)) {
            Some(trunk) => trunk.left -= prefix.branches,
            None => {
                let left = BRANCHES_PER_TRUNK.saturating_sub(prefix.branches);
                self.boots.insert(cluster, (host.to_owned(), KeptTrunk { key: prefix.key, left }));
            }
        }
    }

    /// That replica is gone, through no fault of its prefix.
    pub fn forget(&mut self, cluster: ClusterId) {
        self.boots.remove(&cluster);
    }

    /// That replica has come to its fork, or never will.
    pub fn arrive(&mut self, cluster: ClusterId, is_kept: bool) {
        let Some((_, KeptTrunk { key, .. })) = self.boots.remove(&cluster) else { return };
        if self.unkept.len() >= MAX_UNKEPT {
            self.unkept.clear();
        }
        _ = if is_kept { self.unkept.remove(&key) } else { self.unkept.insert(key) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PREFIX: Prefix = Prefix { key: PrefixKey([1; 32]), branches: 20, stops_ns: None };

    #[test]
    fn a_boot_is_worth_waiting_for_until_one_has_left_no_trunk() {
        let mut warmth = Warmth::default();
        warmth.place(ClusterId(1), "a", PREFIX);
        warmth.place(ClusterId(2), "b", PREFIX);
        assert_eq!(warmth.coming(PREFIX), (["a", "b"].into(), 40));
        warmth.forget(ClusterId(2));
        assert_eq!(warmth.coming(PREFIX), (["a"].into(), 20));
        warmth.place(ClusterId(2), "b", PREFIX);
        warmth.arrive(ClusterId(1), false);
        assert_eq!(warmth.coming(PREFIX), ([].into(), 0));
    }

    #[test]
    fn a_host_is_warm_while_its_trunk_has_room_for_all_the_branches() {
        let mut warmth = Warmth::default();
        warmth.hear("a", vec![KeptTrunk { key: PREFIX.key, left: 30 }]);
        assert!(warmth.is_warm("a", PREFIX) && !warmth.is_warm("b", PREFIX));
        warmth.place(ClusterId(1), "a", PREFIX);
        assert!(!warmth.is_warm("a", PREFIX) && warmth.coming(PREFIX).1 == 0);
    }
}
