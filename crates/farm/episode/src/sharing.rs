//! Where the episodes of one batch part ways, so that what they have in common runs once.
//!
//! They are sorted by their pasts, as the words of a dictionary are. Each then has most in common with the one before it,
//! and a base run is needed only from one to the next few.

use crate::{Episode, PrefixKey, limits::BRANCHES_PER_TRUNK, prefix::Past};
use serde::{Deserialize, Serialize};
use std::{
    borrow::Borrow,
    cmp::Reverse,
    collections::{HashMap, HashSet},
};

/// This many boots that others wait for go ahead of all else. More would leave more base runs than an agent keeps.
const EARLY_BOOTS: usize = 8;

/// A cluster time up to which an episode's run may be another's too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedPoint {
    pub at_ns: u64,
    pub key: PrefixKey,
    /// How many of its batch's later episodes are to start here. At a `fork_at` there is no count, since any batch's may.
    pub takers: Option<u32>,
    /// Set if it is a stage, with this many steps behind it. Only a run can tell when those end, which is after `at_ns`.
    pub steps: Option<u16>,
}

impl SharedPoint {
    /// One that any batch's episodes may start at.
    pub fn at(at_ns: u64, key: PrefixKey) -> Self {
        Self { at_ns, key, takers: None, steps: None }
    }

    /// Whether a run that comes by should leave a base run.
    pub fn is_wanted(&self) -> bool {
        self.takers != Some(0)
    }
}

/// What an episode's file tells of how much work it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Heft {
    /// Those of all its members.
    cpus: u32,
    /// The cluster time that it allows for its boot, up to its first stage or its `fork_at`.
    boot_ns: u64,
}

impl Heft {
    fn cpu_ns(self) -> u128 {
        u128::from(self.cpus) * u128::from(self.boot_ns)
    }

    /// Whether it is likely to take much longer than another.
    pub fn exceeds(self, other: Self) -> bool {
        match self.boot_ns.min(other.boot_ns) {
            0 => self.cpus > other.cpus,
            _ => self.cpu_ns() * 4 > other.cpu_ns() * 5,
        }
    }
}

impl Episode {
    pub fn heft(&self) -> Heft {
        let stage_ns = self.staged_member().map_or(0, |staged| self.members[staged].start_ns);
        let cpus = self.members.iter().map(|member| u32::from(member.cpus)).sum();
        Heft { cpus, boot_ns: stage_ns.saturating_add(self.fork_at_ns.unwrap_or(0)) }
    }

    /// The `fork_at` of one of its base runs, if another episode's run may stand in for that.
    pub fn fork_point(&self, trunk: u16) -> Option<SharedPoint> {
        let at_ns = self.fork_at_ns?;
        Some(SharedPoint::at(at_ns, Past::of(self)?.key(at_ns, trunk)))
    }

    /// That, or else the base run's stages.
    pub fn kept_points(&self, trunk: u16) -> Vec<SharedPoint> {
        self.fork_point(trunk).map_or_else(|| self.stage_points(trunk), |point| vec![point])
    }

    /// The same for a client's cluster that is to pause at a time: its `fork_at` if that comes by then, or else that time.
    pub fn point_until(&self, until_ns: u64) -> Option<SharedPoint> {
        let at_ns = self.fork_at_ns.filter(|fork_ns| (1..=until_ns).contains(fork_ns)).unwrap_or(until_ns);
        let fork_at_ns = Some((1..self.limit_ns).contains(&at_ns).then_some(at_ns)?);
        Self { fork_at_ns, branches: Vec::new(), ..self.outline() }.fork_point(0)
    }
}

/// What the first base run of one of a batch's episodes may share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Share {
    /// The episode's position in the batch.
    pub file: usize,
    /// In time order.
    pub points: Vec<SharedPoint>,
}

/// Adds an episode to those that grow from one boot. It has the past of the last of them up to `from`.
fn join(family: &mut Vec<Share>, file: usize, from: SharedPoint) {
    let place = |share: &Share| share.points.partition_point(|point| point.at_ns < from.at_ns);
    let (last, nth) = (family.len() - 1, place(&family[family.len() - 1]));
    let next = family[last].points.get(nth).copied();
    // All that go on to the same next point come by here.
    let comes_by = |share: &Share| share.points.get(nth).zip(next).is_some_and(|(own, next)| own.key == next.key);
    let first = family.iter().position(comes_by).unwrap_or(last);
    let existing = next.filter(|next| next.at_ns == from.at_ns);
    if existing.is_none() {
        family[first..].iter_mut().for_each(|share| share.points.insert(nth, from));
    }
    let points = family[last].points[..=nth].to_vec();
    family[first..].iter_mut().flat_map(|share| &mut share.points[nth].takers).for_each(|takers| *takers += 1);
    family.push(Share { file, points });
}

/// Every episode, in the order in which they should start. No two batches may have the same `salt`.
pub fn plan_sharing(episodes: &[impl Borrow<Episode>], salt: u64) -> Vec<Share> {
    let episodes = &Vec::<&Episode>::from_iter(episodes.iter().map(Borrow::borrow));
    let mut sorted = Vec::from_iter(episodes.iter().enumerate().map(|(file, episode)| (Past::of(episode), file)));
    sorted.sort_unstable();
    let (mut families, mut served, mut before) = (Vec::<Vec<Share>>::new(), 0, None);
    for (past, file) in &sorted {
        let (episode, file) = (&episodes[*file], *file);
        let branches = episode.branches.iter().filter(|branch| branch.trunk == 0).count().max(1) as u32;
        let common = std::mem::replace(&mut before, past.as_ref()).zip(past.as_ref());
        let common = common.map(|(before, past)| (past.common_ns(before), past));
        match (families.last_mut(), common) {
            (Some(family), Some((at_ns @ 1.., past))) if served + branches <= BRANCHES_PER_TRUNK => {
                let key = past.key(at_ns, (salt, family[0].file));
                join(family, file, SharedPoint { at_ns, key, takers: Some(0), steps: None });
                served += branches;
            }
            _ => {
                families.push(vec![Share { file, points: Vec::new() }]);
                served = branches;
            }
        }
        let points = &mut families.iter_mut().flatten().next_back().expect("it was just added").points;
        let mut kept = episode.kept_points(0);
        kept.retain(|kept| points.iter().all(|point| point.key != kept.key));
        points.extend(kept);
    }
    in_order(families, episodes)
}

/// A batch ends soonest if the runs that others wait for start first, and then the longest. Those that share nothing have
/// the furthest to go, and more CPUs or a later fork tell of more work.
fn in_order(mut families: Vec<Vec<Share>>, episodes: &[&Episode]) -> Vec<Share> {
    for family in &mut families {
        // Only a base run that has no count of takers can be left out of turn.
        let mut forks = HashSet::new();
        let mut leads = |share: &mut Share| {
            share.points.iter().all(|point| point.takers.is_none())
                && forks.insert(share.points.last().map(|it| it.key))
        };
        let leaders = Vec::from_iter(family.extract_if(.., &mut leads));
        family.splice(..0, leaders);
    }
    families.sort_by_cached_key(|family| {
        let heft = episodes[family[0].file].heft();
        (family.len() > 1, Reverse((heft.cpu_ns(), heft.cpus)), family.iter().map(|share| share.file).min())
    });
    let shared = families.iter_mut().filter(|family| family.len() > 1);
    let mut order = Vec::from_iter(shared.take(EARLY_BOOTS).map(|family| family.remove(0)));
    order.extend(families.into_iter().flatten());
    order
}

/// Boots that a batch could do without, if its verdict members had a `start`.
#[derive(Debug, PartialEq, Eq)]
pub struct NeedlessBoots<'a> {
    pub count: usize,
    /// One of those members, which starts at once.
    pub member: &'a str,
}

/// Finds episodes whose boots differ only in their verdict members.
pub fn needless_boots(episodes: &[Episode]) -> Option<NeedlessBoots<'_>> {
    let boot_key = |episode: &Episode| Some(Past::of(episode)?.key(1, ()));
    let mut alike = HashMap::<_, HashMap<_, _>>::new();
    for episode in episodes {
        let early = episode.members.iter().find(|member| member.verdict && member.start_ns == 0);
        let (Some(early), Some(own)) = (early, boot_key(episode)) else { continue };
        let mut later = episode.outline();
        later.members.iter_mut().filter(|member| member.verdict).for_each(|member| member.start_ns += 1);
        if let Some(common) = boot_key(&later).filter(|_| later.members.iter().any(|member| member.start_ns == 0)) {
            alike.entry(common).or_default().insert(own, &*early.name);
        }
    }
    alike.retain(|_, boots| boots.len() > 1);
    let member = *alike.values().flat_map(HashMap::values).min()?;
    Some(NeedlessBoots { count: alike.values().map(|boots| boots.len() - 1).sum(), member })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Branch, Fault, Member};
    use proptest::{collection::vec, option};

    fn episode(driver: &str, start_ns: u64, faults_ns: &[u64]) -> Episode {
        let driver = Member { start_ns, verdict: true, ..Member::new("driver", [driver]) };
        let faults = faults_ns.iter().map(|at_ns| Fault::new(*at_ns, Action::Heal)).collect();
        Episode { faults, ..Episode::new("e", vec![Member::new("server", ["serve"]), driver]) }
    }

    /// For each episode, the time at which it starts, and the one that has left its base run there.
    fn starts(episodes: &[Episode]) -> Vec<(u64, usize)> {
        let (mut trunks, mut starts) = (HashMap::new(), vec![None; episodes.len()]);
        for Share { file, points } in plan_sharing(episodes, 1) {
            assert!(points.is_sorted_by(|first, second| first.at_ns < second.at_ns));
            let mut start = (0, file);
            if let Some(point) = points.iter().rfind(|point| trunks.contains_key(&point.key)) {
                let (source, takers): (usize, Option<u32>) = trunks.remove(&point.key).unwrap();
                trunks.extend((takers != Some(1)).then(|| (point.key, (source, takers.map(|takers| takers - 1)))));
                start = (point.at_ns, source);
            }
            let left = points.iter().filter(|point| point.at_ns > start.0 && point.is_wanted());
            trunks.extend(left.map(|point| (point.key, (file, point.takers))));
            assert_eq!(starts[file].replace(start), None);
        }
        assert!(trunks.values().all(|(_, takers)| takers.is_none()));
        starts.into_iter().map(Option::unwrap).collect()
    }

    fn starts_ns<const N: usize>(episodes: [Episode; N]) -> Vec<u64> {
        starts(&episodes).into_iter().map(|(at_ns, _)| at_ns).collect()
    }

    #[test]
    fn episodes_share_up_to_their_first_difference_or_fault() {
        let all = [("a", 120), ("b", 100), ("a", 100), ("b", 110), ("a", 140)];
        let mut found = starts_ns(all.map(|(driver, fault_ns)| episode(driver, 60, &[fault_ns])));
        found.sort();
        assert_eq!(found, [0, 60, 99, 99, 119]);
        assert_eq!(starts_ns([episode("a", 0, &[50]), episode("b", 0, &[50])]), [0, 0]);
        assert_eq!(starts_ns([episode("a", 0, &[]), episode("a", 0, &[]), episode("a", 0, &[9])]), [8, 0, 0]);
    }

    #[test]
    fn boots_are_needless_just_if_a_later_verdict_member_would_share_them() {
        let other_server = |driver| {
            let mut episode = episode(driver, 0, &[50]);
            episode.members[0].cpus = 2;
            episode
        };
        let mut all = Vec::from(["a", "b", "b", "c"].map(|driver| episode(driver, 0, &[50])));
        all.push(other_server("a"));
        let boots = |all: &[Episode]| starts(all).iter().filter(|(at_ns, _)| *at_ns == 0).count();
        assert_eq!((boots(&all), needless_boots(&all)), (4, Some(NeedlessBoots { count: 2, member: "driver" })));
        assert_eq!(needless_boots(&all[3..]), None);
        all.iter_mut().for_each(|episode| episode.members[1].start_ns = 20);
        assert_eq!((boots(&all), needless_boots(&all)), (2, None));
        let alone = |driver| Episode::new("e", episode(driver, 0, &[]).members.split_off(1));
        assert_eq!(needless_boots(&["a", "b"].map(alone)), None);
    }

    #[test]
    fn only_files_that_ask_share_past_a_common_fault() {
        let forked = |driver, at_ns| Episode { fork_at_ns: at_ns, ..episode(driver, 80, &[30]) };
        assert_eq!(starts_ns([forked("a", None), forked("b", None)]).iter().max(), Some(&29));
        assert_eq!(starts_ns([forked("a", Some(75)), forked("b", Some(60)), forked("c", None)]), [60, 29, 0]);
    }

    #[test]
    fn a_boot_serves_fifty_and_no_other_seed_or_date_or_batch() {
        let many = Vec::from_iter((1..=101).map(|nth| episode("a", 0, &[100 * nth])));
        assert_eq!(starts(&many).iter().filter(|(at_ns, _)| *at_ns == 0).count(), 3);
        assert_ne!(plan_sharing(&many, 1)[0].points[0].key, plan_sharing(&many, 2)[0].points[0].key);
        let given = [(None, None), (Some(1), None), (Some(2), None), (None, Some(1)), (None, Some(2))];
        assert_eq!(starts_ns(given.map(|(seed, date_ns)| Episode { seed, date_ns, ..many[0].clone() })), [0; 5]);
    }

    #[test]
    fn boots_that_others_wait_for_start_first_and_then_the_longest() {
        let sized = |(cpus, fork_ns): (u16, u64)| {
            let mut episode = Episode { fork_at_ns: Some(fork_ns).filter(|it| *it > 0), ..episode("a", fork_ns, &[]) };
            episode.members[0].cpus = cpus;
            episode
        };
        let episodes = [(1, 5), (1, 5), (1, 0), (2, 5), (2, 5), (2, 9), (2, 9), (2, 0)].map(sized);
        assert_eq!(Vec::from_iter(plan_sharing(&episodes, 1).iter().map(|share| share.file)), [3, 0, 7, 2, 5, 4, 6, 1]);
    }

    #[test]
    fn a_cluster_that_is_given_longer_to_boot_goes_before_one_with_a_cpu_more() {
        let staged = |(cpus, start_ns)| {
            let mut episode = Episode { after_setup: true, fork_at_ns: Some(0), ..episode("a", start_ns, &[]) };
            (episode.members[0].cpus, episode.members[1].has_stages) = (cpus, true);
            episode
        };
        let episodes = [(13, 60), (15, 60), (14, 90)].map(staged);
        assert_eq!(Vec::from_iter(plan_sharing(&episodes, 1).iter().map(|share| share.file)), [2, 1, 0]);
        let [small, wide, long] = episodes.map(|episode| episode.heft());
        assert!(long.exceeds(wide) && !wide.exceeds(small));
    }

    proptest::proptest! {
        #[test]
        fn nothing_is_shared_that_differs_and_no_trunk_is_left_over(
            drawn in vec((0..2u8, 0..6u64, vec(0..9u64, 0..3), option::of(1..9u64), option::of(0..9u64), 9..12u64), 1..9),
        ) {
            let episodes = Vec::from_iter(drawn.into_iter().map(|(driver, start_ns, mut faults_ns, fork_at_ns, branch_ns, limit_ns)| {
                faults_ns.sort();
                let branch = |at_ns| Branch { name: "b".into(), faults: vec![Fault::new(at_ns, Action::Heal)], trunk: 0 };
                let branches = Vec::from_iter(branch_ns.map(branch));
                Episode { fork_at_ns, branches, limit_ns, ..episode(&driver.to_string(), start_ns, &faults_ns) }
            }));
            for (own, (at_ns, source)) in episodes.iter().zip(starts(&episodes)).filter(|(_, start)| start.0 > 0) {
                let past = |episode: &Episode| {
                    let faults = Vec::from_iter(episode.faults.iter().filter(|fault| fault.at_ns <= at_ns).cloned());
                    assert!(episode.fork_at_ns.map_or(faults.is_empty(), |fork_ns| at_ns <= fork_ns));
                    assert!(episode.branches.iter().all(|branch| at_ns <= episode.fork_time_ns(branch)));
                    (faults, Vec::from_iter(episode.members.iter().filter(|member| member.start_ns < at_ns).cloned()))
                };
                assert_eq!(past(own), past(&episodes[source]));
            }
        }
    }
}
