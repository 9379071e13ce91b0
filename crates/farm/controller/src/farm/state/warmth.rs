//! Which hosts keep a base run for a prefix, or soon will. It is only a hint: an agent that lacks the base run boots.

use super::stock::Stock;
use lockstep_api::{
    ClusterId,
    link::{KeptTrunk, Prefix, Start},
};
use lockstep_episode::{PrefixKey, limits::BRANCHES_PER_TRUNK};
use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::Instant,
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
    /// The last boot of each of these left no base run, so waiting for the next would only make them take turns.
    unkept: HashSet<PrefixKey>,
    pub stock: Stock,
    /// The launch on each host that is fetching a stored base run.
    restoring: HashMap<String, ClusterId>,
}

/// How many branches the base runs of one point can serve, on hosts that can restore each other's snapshots.
#[derive(Debug, Default, PartialEq)]
pub struct Supply {
    /// Of those that are stored, and those that will be.
    pub branches: u32,
    /// Some boot or snapshot is on its way.
    pub is_growing: bool,
    /// The stored boot that has most branches left after the hosts that are fetching it have filled their cores.
    pub spare: Option<ClusterId>,
}

struct Boot {
    cluster: ClusterId,
    host: String,
    /// The branches that its base run will have room for.
    left: u32,
    /// The boot whose base run it was placed to start from.
    source: Option<ClusterId>,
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

    /// The last point of a prefix that has a base run on a host, by its position, and that base run's position.
    fn latest(&self, host: &str, prefix: &Prefix) -> Option<(usize, usize)> {
        let trunks = self.kept.get(host)?;
        let serving =
            |key| trunks.iter().position(|it| it.key == key && self.stock.left(it.boot, it.left) >= prefix.branches);
        prefix.points.iter().enumerate().rev().find_map(|(nth, point)| Some((nth, serving(point.key)?)))
    }

    pub fn is_warm(&self, host: &str, prefix: &Prefix) -> bool {
        self.latest(host, prefix).is_some()
    }

    /// Whether any host keeps a base run at its last point.
    pub fn has_booted(&self, prefix: &Prefix) -> bool {
        self.kept.keys().any(|host| self.latest(host, prefix).is_some_and(|(nth, _)| nth + 1 == prefix.points.len()))
    }

    /// The boots that are worth waiting for, each with the position of a point that it will come to, the earliest first.
    fn awaited<'a>(&'a self, prefix: &Prefix) -> impl DoubleEndedIterator<Item = (usize, &'a Boot)> {
        let hopeful = prefix.points.iter().take_while(|point| !self.unkept.contains(&point.key)).count();
        let boots = |nth: usize| self.boots.get(&prefix.points[nth].key).into_iter().flatten().map(move |it| (nth, it));
        (0..hopeful).flat_map(boots).filter(|(_, boot)| boot.left >= prefix.branches)
    }

    /// The hosts that will soon have a later base run for a prefix than they have now.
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

    /// That of one of a prefix's points among these hosts, which come with their cores. `stored_as` is its key in the catalog.
    ///
    /// There is none if their base runs stay where they boot.
    pub fn supply(
        &self,
        (prefix, key): (&Prefix, PrefixKey),
        stored_as: &[u8; 32],
        hosts: &HashMap<String, u32>,
        now: Instant,
    ) -> Option<Supply> {
        let stored = self.stock.boots(stored_as, now);
        let mut kept = self.kept.iter().filter(|(host, _)| hosts.contains_key(*host)).flat_map(|(_, trunks)| trunks);
        let is_unstored = |it: &KeptTrunk| it.key == key && it.left > 0 && !stored.contains_key(&it.boot);
        if prefix.points.iter().any(|point| self.unkept.contains(&point.key)) || kept.any(is_unstored) {
            return None;
        }
        let coming = || self.boots.get(&key).into_iter().flatten().filter(|boot| hosts.contains_key(&boot.host));
        let is_new = |boot: &&Boot| !stored.contains_key(&boot.source.unwrap_or(boot.cluster));
        let lefts = stored.values().map(|(left, _)| *left).chain(coming().filter(is_new).map(|boot| boot.left));
        let spare = |(&boot, &(left, is_whole)): (&ClusterId, &(u32, bool))| {
            let takers = coming().filter(|it| it.source == Some(boot));
            let spare = left.checked_sub(takers.map(|it| hosts[&it.host].saturating_sub(1) * prefix.branches).sum())?;
            (is_whole && spare >= prefix.branches).then_some((spare, boot))
        };
        Some(Supply {
            branches: lefts.map(|left| left - left % prefix.branches).sum(),
            is_growing: coming().next().is_some() || stored.values().any(|(_, is_whole)| !is_whole),
            spare: stored.iter().filter_map(spare).max().map(|(_, boot)| boot),
        })
    }

    /// Whether a host is fetching any stored base run, or was sent for one of this point and is still on its way there.
    pub fn is_restoring(&self, host: &str, key: PrefixKey) -> bool {
        let is_sent = |boot: &Boot| boot.host == host && boot.source.is_some();
        self.restoring.contains_key(host) || self.boots.get(&key).is_some_and(|boots| boots.iter().any(is_sent))
    }

    pub fn has_restores(&self) -> bool {
        !self.restoring.is_empty()
    }

    /// It has its base run, or is booting.
    pub fn note_launch(&mut self, cluster: ClusterId) {
        self.restoring.retain(|_, own| *own != cluster);
    }

    /// Notes a cluster that has been placed on one host.
    pub fn place(&mut self, cluster: ClusterId, host: &str, prefix: &Prefix) {
        let (mut ahead, mut left) = (&prefix.points[..], BRANCHES_PER_TRUNK.saturating_sub(prefix.branches));
        let mut source = None;
        match (prefix.start, self.latest(host, prefix).zip(self.kept.get_mut(host))) {
            (Start::Boot, _) | (Start::Anywhere, None) => {}
            (_, Some(((nth, place), trunks))) => {
                let trunk = &mut trunks[place];
                trunk.left = self.stock.take(trunk.boot, trunk.left, prefix.branches);
                (ahead, left, source) = (&ahead[nth + 1..], trunk.left, Some(trunk.boot));
            }
            (Start::Stored(boot), None) => {
                (left, source) = (self.stock.take(boot, BRANCHES_PER_TRUNK, prefix.branches), Some(boot));
                self.restoring.insert(host.to_owned(), cluster);
            }
        }
        for point in ahead.iter().filter(|point| point.is_wanted()) {
            self.boots.entry(point.key).or_default().push(Boot { cluster, host: host.to_owned(), left, source });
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
        self.note_launch(cluster);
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
    use lockstep_api::catalog::{Catalog, Label, Request};
    use lockstep_episode::SharedPoint;

    const KEYS: [PrefixKey; 2] = [PrefixKey([1; 32]), PrefixKey([2; 32])];

    fn prefix(points: usize) -> Prefix {
        let points = (1..).zip(&KEYS[..points]).map(|(at_ns, &key)| SharedPoint::at(at_ns, key));
        Prefix { points: points.collect(), branches: 20, stops_ns: None, origin: None, start: Start::Anywhere }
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
        warmth.hear("a", vec![KeptTrunk { key: KEYS[0], boot: ClusterId(9), left: 30 }]);
        assert!(warmth.is_warm("a", prefix) && !warmth.is_warm("b", prefix));
        warmth.place(ClusterId(1), "a", prefix);
        assert!(!warmth.is_warm("a", prefix) && warmth.coming(prefix).is_none());
    }

    #[test]
    fn a_later_trunk_is_awaited_on_a_warm_host_and_has_the_room_that_its_boot_has_left() {
        let (mut warmth, [early, late]) = (Warmth::default(), &[1, 2].map(prefix));
        warmth.hear("a", vec![KeptTrunk { key: KEYS[0], boot: ClusterId(9), left: 45 }]);
        warmth.place(ClusterId(1), "a", late);
        assert_eq!((warmth.booting(late), warmth.coming(late)), (["a"].into(), Some((KEYS[1], 20))));
        assert!(warmth.booting(early).is_empty() && warmth.is_warm("a", early));
    }

    /// One boot is stored. Launches are placed, and claim their branches later, in any order.
    fn place_until_spent(steps: Vec<(u8, bool)>) -> u32 {
        let (mut warmth, mut catalog, now) = (Warmth::default(), Catalog::default(), Instant::now());
        let (boot, prefix) = (ClusterId(0), Prefix { branches: 1, ..prefix(1) });
        let (key, at_ns, past, epoch_ns, memory_bytes, cost) = Default::default();
        let label = Label { id: boot, key, at_ns, past, boot, epoch_ns, memory_bytes, cost };
        let mut ask = |warmth: &mut Warmth, request| {
            let answer = catalog.answer(request, 0);
            warmth.stock.hear(&answer, now);
            answer.first().expect("the catalog has a branch for each launch").left.unwrap_or(0)
        };
        ask(&mut warmth, Request::Offer { label, age: cost });
        ask(&mut warmth, Request::Finish { id: boot, bytes: 1, left: 49 });
        let hosts = HashMap::from_iter((0..8).map(|host: u8| (host.to_string(), 4)));
        let (mut launches, mut placed) = (Vec::<(ClusterId, String)>::new(), 0);
        for (host, is_placed) in steps.into_iter().chain([(0, false), (0, true)].repeat(200)) {
            let (host, spare) = (host.to_string(), warmth.supply((&prefix, KEYS[0]), &key, &hosts, now).unwrap().spare);
            let cold = spare.filter(|_| !warmth.is_restoring(&host, KEYS[0])).map(Start::Stored);
            let start = if warmth.is_warm(&host, &prefix) { Some(Start::Anywhere) } else { cold };
            if let Some(start) = start.filter(|_| is_placed) {
                placed += 1;
                warmth.place(ClusterId(placed.into()), &host, &Prefix { start, ..prefix.clone() });
                launches.push((ClusterId(placed.into()), host));
            } else if !is_placed && let Some((cluster, host)) = launches.pop() {
                let left = ask(&mut warmth, Request::Claim { boot, branches: 1 });
                warmth.hear(&host, vec![KeptTrunk { key: KEYS[0], boot, left }]);
                warmth.note_launch(cluster);
                warmth.arrive(cluster, KEYS[0], true);
            }
        }
        placed
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]

        #[test]
        fn a_stored_boot_gets_as_many_launches_as_it_has_branches_however_late_they_claim_them(
            steps in proptest::collection::vec((0..8u8, proptest::bool::weighted(0.8)), 0..200),
        ) {
            assert_eq!(place_until_spent(steps), 49);
        }
    }
}
