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
    /// For each point, the clusters that are on their way there.
    boots: HashMap<PrefixKey, Vec<Boot>>,
    /// For each of those, its points.
    goals: HashMap<ClusterId, Vec<PrefixKey>>,
    /// The last boot of each of these left no trunk, so waiting for the next would only make them take turns.
    unkept: HashSet<PrefixKey>,
}

struct Boot {
    cluster: ClusterId,
    host: String,
    /// The branches that its trunk will have room for.
    left: u32,
}

/// A name for all the clusters that may have grown from one boot on a host.
pub fn kin(host: &str, prefix: &Prefix) -> ClusterId {
    let first = prefix.points.first().map(|point| point.key);
    ClusterId(BuildHasherDefault::<DefaultHasher>::new().hash_one((host, first)))
}

impl Warmth {
    pub fn hear(&mut self, host: &str, trunks: Vec<KeptTrunk>) {
        match trunks.is_empty() {
            true => self.kept.remove(host),
            false => self.kept.insert(host.to_owned(), trunks),
        };
    }

    /// The last point of a prefix that has a trunk on a host, by its place, and that trunk's place.
    fn latest(&self, host: &str, prefix: &Prefix) -> Option<(usize, usize)> {
        let trunks = self.kept.get(host)?;
        let serving = |key| trunks.iter().position(|trunk| trunk.key == key && trunk.left >= prefix.branches);
        prefix.points.iter().enumerate().rev().find_map(|(nth, point)| Some((nth, serving(point.key)?)))
    }

    pub fn is_warm(&self, host: &str, prefix: &Prefix) -> bool {
        self.latest(host, prefix).is_some()
    }

    /// The boots that are worth waiting for, each with the place of a point that it will come to, the earliest first.
    fn awaited<'a>(&'a self, prefix: &Prefix) -> impl DoubleEndedIterator<Item = (usize, &'a Boot)> {
        let hopeful = prefix.points.iter().take_while(|point| !self.unkept.contains(&point.key)).count();
        let boots = |nth: usize| self.boots.get(&prefix.points[nth].key).into_iter().flatten().map(move |it| (nth, it));
        (0..hopeful).flat_map(boots).filter(|(_, boot)| boot.left >= prefix.branches)
    }

    /// The hosts that will soon have a later trunk for a prefix than they have now.
    pub fn booting(&self, prefix: &Prefix) -> HashSet<&str> {
        let is_later = |(nth, boot): &(usize, &Boot)| self.latest(&boot.host, prefix).is_none_or(|(has, _)| has < *nth);
        self.awaited(prefix).filter(is_later).map(|(_, boot)| boot.host.as_str()).collect()
    }

    /// The last point of a prefix that boots are on their way to, and how many more such episodes' branches they can serve.
    pub fn coming(&self, prefix: &Prefix) -> Option<(PrefixKey, u32)> {
        let mut awaited = self.awaited(prefix).rev().peekable();
        let last = awaited.peek()?.0;
        let room = awaited.take_while(|(nth, _)| *nth == last).map(|(_, it)| it.left - it.left % prefix.branches);
        Some((prefix.points[last].key, room.sum()))
    }

    /// Notes a cluster that has been placed on one host.
    pub fn place(&mut self, cluster: ClusterId, host: &str, prefix: &Prefix) {
        let (mut ahead, mut left) = (&prefix.points[..], BRANCHES_PER_TRUNK.saturating_sub(prefix.branches));
        if let Some(((nth, place), trunks)) = self.latest(host, prefix).zip(self.kept.get_mut(host)) {
            trunks[place].left -= prefix.branches;
            (ahead, left) = (&ahead[nth + 1..], trunks[place].left);
        }
        for point in ahead.iter().filter(|point| point.is_wanted()) {
            self.boots.entry(point.key).or_default().push(Boot { cluster, host: host.to_owned(), left });
            self.goals.entry(cluster).or_default().push(point.key);
        }
    }

    /// Says whether that cluster was still on its way to this point.
    fn remove(&mut self, cluster: ClusterId, key: PrefixKey) -> bool {
        let Some(mut boots) = self.boots.remove(&key) else { return false };
        let was_coming = boots.extract_if(.., |boot| boot.cluster == cluster).count() > 0;
        self.boots.extend((!boots.is_empty()).then_some((key, boots)));
        was_coming
    }

    /// It is gone, through no fault of its prefix.
    pub fn forget(&mut self, cluster: ClusterId) {
        self.goals.remove(&cluster).into_iter().flatten().for_each(|key| _ = self.remove(cluster, key));
    }

    /// It has ended by itself.
    pub fn end(&mut self, cluster: ClusterId) {
        self.goals.remove(&cluster).into_iter().flatten().for_each(|key| self.arrive(cluster, key, false));
    }

    /// It has come to one of its points, or never will.
    pub fn arrive(&mut self, cluster: ClusterId, key: PrefixKey, is_kept: bool) {
        if !self.remove(cluster, key) {
            return;
        }
        if self.unkept.len() >= MAX_UNKEPT {
            self.unkept.clear();
        }
        _ = if is_kept { self.unkept.remove(&key) } else { self.unkept.insert(key) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_episode::SharedPoint;

    const KEYS: [PrefixKey; 2] = [PrefixKey([1; 32]), PrefixKey([2; 32])];

    fn prefix(points: usize) -> Prefix {
        let points = (1..).zip(&KEYS[..points]).map(|(at_ns, &key)| SharedPoint::at(at_ns, key));
        Prefix { points: points.collect(), branches: 20, stops_ns: None, origin: None }
    }

    #[test]
    fn a_boot_is_worth_waiting_for_until_one_has_left_no_trunk() {
        let (mut warmth, prefix) = (Warmth::default(), &prefix(1));
        warmth.place(ClusterId(1), "a", prefix);
        warmth.place(ClusterId(2), "b", prefix);
        assert_eq!((warmth.booting(prefix), warmth.coming(prefix)), (["a", "b"].into(), Some((KEYS[0], 40))));
        warmth.forget(ClusterId(2));
        assert_eq!((warmth.booting(prefix), warmth.coming(prefix)), (["a"].into(), Some((KEYS[0], 20))));
        warmth.place(ClusterId(2), "b", prefix);
        warmth.end(ClusterId(1));
        assert_eq!((warmth.booting(prefix), warmth.coming(prefix)), ([].into(), None));
    }

    #[test]
    fn a_host_is_warm_while_its_trunk_has_room_for_all_the_branches() {
        let (mut warmth, prefix) = (Warmth::default(), &prefix(1));
        warmth.hear("a", vec![KeptTrunk { key: KEYS[0], left: 30 }]);
        assert!(warmth.is_warm("a", prefix) && !warmth.is_warm("b", prefix));
        warmth.place(ClusterId(1), "a", prefix);
        assert!(!warmth.is_warm("a", prefix) && warmth.coming(prefix).is_none());
    }

    #[test]
    fn a_later_trunk_is_awaited_on_a_warm_host_and_has_the_room_that_its_boot_has_left() {
        let (mut warmth, [early, late]) = (Warmth::default(), &[1, 2].map(prefix));
        warmth.hear("a", vec![KeptTrunk { key: KEYS[0], left: 45 }]);
        warmth.place(ClusterId(1), "a", late);
        assert_eq!((warmth.booting(late), warmth.coming(late)), (["a"].into(), Some((KEYS[1], 20))));
        assert!(warmth.booting(early).is_empty() && warmth.is_warm("a", early));
    }
}
