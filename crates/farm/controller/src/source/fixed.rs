//! The episodes of a submission, each repeat and branch once.

use super::{Job, Keep, Saved, Slot, Source, uses_of_trunk};
use base64::{Engine, prelude::BASE64_STANDARD};
use lockstep_api::{ClusterId, ErrorKind, Record, Rerun, Result, link::Keeping};
use lockstep_episode::{Episode, PrefixKey, Share, SharedPoint, derive_seed, plan_sharing, repeat_seed, trunk_seed};
use roaring::RoaringBitmap;
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

/// Jobs count through the submission's episodes, repeat by repeat.
pub struct Fixed {
    episodes: Vec<Arc<Episode>>,
    /// For each episode, the branches of each base run.
    trunks: Vec<BTreeMap<u16, Vec<u32>>>,
    /// For each episode, how many slots of a repeat come before its own. The last is all of them.
    offsets: Vec<u32>,
    repeat: u32,
    /// For the episodes that have none of their own. So every attempt has the same.
    seed: u64,
    date_ns: u64,
    keeping: Keeping,
    /// Every base run boots, even where a cached one would serve.
    fresh: bool,
    /// The episodes in the order in which they start, and for each episode its position in that.
    shares: Vec<Share>,
    ranks: Vec<u32>,
    /// The slots that have a verdict or are left out, by [`Fixed::number`].
    done: RoaringBitmap,
    /// For the roots that are run again, the seeds that they had.
    seeds: HashMap<Slot, u64>,
    /// The first rank and base run that have not been given.
    cursor: (u32, u32),
    resumed: HashSet<Slot>,
    /// How many slots have been given and not heard of.
    under_way: u64,
}

impl Fixed {
    pub fn new(episodes: Vec<Episode>, repeat: u32, seed: u64, date_ns: u64, keeping: Keeping, fresh: bool) -> Self {
        let (mut trunks, mut offsets) = (Vec::new(), vec![0]);
        for episode in &episodes {
            let mut branches = BTreeMap::from([(0, Vec::new())]);
            for (branch, index) in episode.branches.iter().zip(0..) {
                branches.entry(branch.trunk).or_default().push(index);
            }
            trunks.push(branches);
            offsets.push(offsets[offsets.len() - 1] + episode.branches.len().max(1) as u32);
        }
        let (episodes, (done, cursor, resumed)) = (episodes.into_iter().map(Arc::new).collect(), Default::default());
        let mut fixed = Self {
            episodes,
            trunks,
            offsets,
            repeat,
            seed,
            date_ns,
            keeping,
            fresh: fresh || repeat > 1,
            shares: Vec::new(),
            ranks: Vec::new(),
            done,
            seeds: HashMap::new(),
            cursor,
            resumed,
            under_way: 0,
        };
        fixed.arrange(&HashSet::new());
        fixed
    }

    /// Leaves out all other slots, if any is named. Each keeps its number, from which its seed and its verdict's
    /// position follow.
    pub fn only(mut self, reruns: &[Rerun]) -> Self {
        if reruns.is_empty() {
            return self;
        }
        let slots: HashMap<_, _> = self.named_slots().collect();
        self.done.insert_range(0..self.repeat * self.slots_of_a_repeat());
        for rerun in reruns.iter().filter(|rerun| rerun.repeat < self.repeat) {
            let Some(slot) = slots.get(&rerun.name) else { continue };
            let slot = Slot { job: slot.job + rerun.repeat * self.episodes.len() as u32, ..*slot };
            self.done.remove(self.number(slot));
            self.seeds.extend(rerun.seed.map(|seed| (slot.root(), seed)));
        }
        self.arrange(&HashSet::new());
        self
    }

    /// Those of the first repeat.
    fn named_slots(&self) -> impl Iterator<Item = (String, Slot)> {
        self.episodes.iter().zip(0..).flat_map(|(episode, job)| {
            let branches = episode.branches.iter().zip(0..).map(|(branch, nth)| (branch.trunk, Some(nth)));
            let slots = branches.chain(episode.branches.is_empty().then_some((0, None)));
            slots.map(move |(trunk, branch)| Slot { job, trunk, branch }).map(|slot| (slot.name(episode), slot))
        })
    }

    /// Puts the episodes in order. Those that are `first` share boots among themselves, and none waits for one that is left out.
    fn arrange(&mut self, first: &HashSet<u32>) {
        let mut groups = [const { Vec::new() }; 3];
        for file in 0..self.episodes.len() {
            let is_left_out = !self.fresh && self.done.contains_range(self.offsets[file]..self.offsets[file + 1]);
            groups[if is_left_out { 2 } else { usize::from(!first.contains(&(file as u32))) }].push(file);
        }
        self.shares.clear();
        for (files, salt) in groups.iter().zip([!self.seed, self.seed, self.seed]) {
            let episodes = Vec::from_iter(files.iter().map(|file| &*self.episodes[*file]));
            let alone = |file| Share { file, points: Vec::new() };
            let shares = if self.fresh { (0..files.len()).map(alone).collect() } else { plan_sharing(&episodes, salt) };
            self.shares.extend(shares.into_iter().map(|share| Share { file: files[share.file], ..share }));
        }
        self.ranks = vec![0; self.shares.len()];
        self.shares.iter().zip(0..).for_each(|(share, rank)| self.ranks[share.file] = rank);
    }

    /// A job's repeat, and its position in the submission.
    fn split(&self, job: u32) -> (u32, usize) {
        (job / self.episodes.len() as u32, job as usize % self.episodes.len())
    }

    fn slots_of_a_repeat(&self) -> u32 {
        self.offsets[self.episodes.len()]
    }

    fn number(&self, slot: Slot) -> u32 {
        let (repeat, file) = self.split(slot.job);
        repeat * self.slots_of_a_repeat() + self.offsets[file] + slot.branch.unwrap_or(0)
    }

    /// What is still to do of a root.
    fn job(&mut self, root: Slot) -> Option<Job> {
        let (repeat, file) = self.split(root.job);
        let is_left = |branch| !self.done.contains(self.number(Slot { branch, ..root }));
        let (episode, mut branches) = (&self.episodes[file], self.trunks[file].get(&root.trunk)?.clone());
        branches.retain(|branch| is_left(Some(*branch)));
        if branches.is_empty() && !(episode.branches.is_empty() && is_left(None)) {
            return None;
        }
        let seed = episode.seed.unwrap_or_else(|| derive_seed(self.seed, &format!("episode {file}")));
        let (seed, date_ns) =
            (trunk_seed(repeat_seed(seed, repeat), root.trunk), episode.date_ns.unwrap_or(self.date_ns));
        let seed = self.seeds.get(&root).copied().filter(|_| episode.seed.is_none()).unwrap_or(seed);
        self.under_way += branches.len().max(1) as u64;
        // Those that leave one recording part way share their runs along it, as a search's do.
        let follow = episode.follow.as_ref().filter(|_| !self.fresh && episode.branches.is_empty());
        let stops_ns = follow.and_then(|follow| follow.until_ns).map(|until_ns| [until_ns.saturating_sub(1); 2]);
        let along = stops_ns.and(follow).and_then(|follow| episode.boot_key(&follow.recording));
        let points = match root.trunk {
            _ if let Some(key) = along => vec![SharedPoint::at(0, key)],
            0 => self.shares[self.ranks[file] as usize].points.clone(),
            _ if self.fresh => Vec::new(),
            trunk => episode.kept_points(trunk),
        };
        Some(Job {
            root,
            episode: episode.clone(),
            file: file as u32,
            seed,
            date_ns,
            branches,
            rank: root.job - file as u32 + self.ranks[file],
            points,
            stops_ns: along.and(stops_ns),
            ancestor: None,
        })
    }
}

impl Source for Fixed {
    fn next(&mut self) -> Option<Job> {
        loop {
            let (rank, least) = self.cursor;
            let (repeat, nth) = Some(self.split(rank)).filter(|(repeat, _)| *repeat < self.repeat)?;
            let file = self.shares[nth].file;
            let next = u16::try_from(least).ok().and_then(|least| self.trunks[file].range(least..).next());
            let Some((&trunk, _)) = next else {
                self.cursor = (rank + 1, 0);
                continue;
            };
            self.cursor = (rank, u32::from(trunk) + 1);
            let root = Slot { job: repeat * self.episodes.len() as u32 + file as u32, trunk, branch: None };
            if !self.resumed.contains(&root)
                && let Some(job) = self.job(root)
            {
                return Some(job);
            }
        }
    }

    fn resumes(&self) -> bool {
        true
    }

    fn resume(&mut self, root: Slot) -> Option<Job> {
        self.resumed.insert(root);
        self.job(root)
    }

    fn hear(&mut self, slot: Slot, _: ClusterId, _: &Record) -> Keep {
        self.under_way -= 1;
        if self.done.insert(self.number(slot)) { Keep::Verdict } else { Keep::Nothing }
    }

    fn keeping(&self) -> Keeping {
        self.keeping
    }

    fn put_first(&mut self, names: &HashSet<String>) -> HashMap<u32, Vec<u32>> {
        let mut first = HashMap::<_, Vec<_>>::new();
        for (_, slot) in self.named_slots().filter(|(name, _)| names.contains(name)) {
            first.entry(slot.job).or_default().extend(slot.branch);
        }
        if !first.is_empty() {
            self.arrange(&first.keys().copied().collect());
        }
        first
    }

    fn shared_trunks(&self) -> HashMap<PrefixKey, u32> {
        let mut wanted = HashMap::<_, (u32, u32)>::new();
        for Share { file, points } in &self.shares {
            let (branches, first) = (&self.trunks[*file][&0], self.offsets[*file]);
            let plain = self.episodes[*file].branches.is_empty().then_some(&0);
            let left = branches.iter().chain(plain).filter(|branch| !self.done.contains(first + **branch)).count();
            for point in points.iter().filter(|point| left > 0 && point.takers.is_none()) {
                let (jobs, runs) = wanted.entry(point.key).or_default();
                (*jobs, *runs) = (*jobs + 1, *runs + uses_of_trunk(points, left));
            }
        }
        wanted.into_iter().filter(|(_, (jobs, _))| *jobs > 1).map(|(key, (_, runs))| (key, runs)).collect()
    }

    fn files(&self) -> usize {
        self.episodes.len()
    }

    fn left(&self) -> Option<u64> {
        Some(u64::from(self.repeat * self.slots_of_a_repeat()) - self.done.len() - self.under_way)
    }

    fn is_done(&self) -> bool {
        self.left() == Some(0) && self.under_way == 0
    }

    /// Which slots have a verdict.
    fn progress(&self) -> Option<String> {
        let (mut done, mut bytes) = (self.done.clone(), Vec::new());
        done.optimize();
        done.serialize_into(&mut bytes).expect("a vector takes any bytes");
        Some(BASE64_STANDARD.encode(bytes))
    }

    fn restore(&mut self, Saved { progress, later, .. }: Saved) -> Result<Vec<ClusterId>> {
        if let Some(progress) = progress {
            let done =
                BASE64_STANDARD.decode(progress).ok().and_then(|bytes| RoaringBitmap::deserialize_from(&*bytes).ok());
            self.done = done.ok_or_else(|| ErrorKind::Damaged.because("its progress cannot be read"))?;
        }
        for slot in later {
            self.done.insert(self.number(slot));
        }
        Ok(Vec::new())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_episode::{Branch, Member};
    use proptest::{collection::vec, sample::Index};

    fn slots(job: &Job) -> Vec<Slot> {
        let branches = job.branches.iter().map(|branch| Slot { branch: Some(*branch), ..job.root });
        if job.branches.is_empty() { vec![job.root] } else { branches.collect() }
    }

    /// Each slot's name, repeat and seed, in the order of their starts.
    fn starts(mut source: Fixed) -> Vec<(String, u32, u64)> {
        let files = source.episodes.len() as u32;
        let named = |job: Job| slots(&job).into_iter().map(move |it| (it.name(&job.episode), it.job / files, job.seed));
        std::iter::from_fn(|| source.next()).flat_map(named).collect()
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]

        #[test]
        fn an_order_or_a_choice_changes_no_name_and_no_seed(
            trunks in vec(vec(0..3u16, 0..4), 1..6),
            repeat in 1..3u32,
            picks in vec(proptest::arbitrary::any::<Index>(), 1..4),
        ) {
            let branch = |(nth, trunk): (usize, &u16)| Branch { name: nth.to_string(), faults: Vec::new(), trunk: *trunk };
            let episode = |(file, trunks): (usize, &Vec<u16>)| Episode {
                branches: trunks.iter().enumerate().map(branch).collect(),
                ..Episode::new(format!("e{file}"), vec![Member::new("m", ["true"])])
            };
            let new = || Fixed::new(trunks.iter().enumerate().map(episode).collect(), repeat, 7, 0, Keeping::default(), false);
            let (all, set) = (starts(new()), |starts: &[_]| HashSet::<(String, u32, u64)>::from_iter(starts.to_vec()));
            let picked = Vec::from_iter(picks.iter().map(|pick| pick.get(&all).clone()));

            let mut reordered = new();
            let files = reordered.put_first(&picked.iter().map(|(name, ..)| name.clone()).collect());
            let reordered = starts(reordered);
            assert_eq!((reordered.len(), set(&reordered)), (all.len(), set(&all)));
            let is_later = |(name, repeat, _): &(String, u32, u64)| (*repeat, !files.contains_key(&name[1..2].parse().unwrap()));
            assert!(reordered.iter().map(is_later).is_sorted());

            let only = Vec::from_iter(picked.iter().map(|(name, repeat, _)| Rerun { name: name.clone(), repeat: *repeat, seed: None }));
            assert_eq!(new().only(&only).left(), Some(set(&picked).len() as u64));
            assert_eq!(set(&starts(new().only(&only))), set(&picked));
        }
    }

    proptest::proptest! {
            #[test]
            fn each_slot_is_heard_once_with_one_seed_wherever_the_leader_changes(
                trunks in vec(vec(0..3u16, 0..6), 1..4),
                repeat in 1..4u32,
                cuts: [Index; 2],
            ) {
                let episode = |trunks: &Vec<u16>| Episode {
                    branches: trunks.iter().map(|&trunk| Branch { name: String::new(), faults: Vec::new(), trunk }).collect(),
                    ..Episode::new("e", vec![Member::new("m", ["true"])])
                };
                let new = || Fixed::new(trunks.iter().map(episode).collect(), repeat, 7, 0, Keeping::default(), false);
                let drain = |source: &mut Fixed, first: Option<Job>| -> Vec<_> {
                    let jobs = first.into_iter().chain(std::iter::from_fn(|| source.next()));
                    jobs.flat_map(|job| slots(&job).into_iter().map(move |slot| (slot, job.seed))).collect()
                };
                let hear = |source: &mut Fixed, slots: &[(Slot, u64)]| {
                    assert!(slots.iter().all(|(slot, _)| source.hear(*slot, ClusterId(0), &Record::default()) == Keep::Verdict));
                };
                let mut first = new();
                let (expected, all) = (first.left(), drain(&mut first, None));
                assert_eq!((Some(all.len() as u64), first.left()), (expected, Some(0)));
                let roots: HashSet<_> = all.iter().map(|(slot, _)| slot.root()).collect();
                assert_eq!(all.iter().map(|(_, seed)| seed).collect::<HashSet<_>>().len(), roots.len());

                let heard = cuts[0].index(all.len());
                let saved_at = cuts[1].index(heard + 1);
                hear(&mut first, &all[..saved_at]);
                let mut second = new();
                let later = all[saved_at..heard].iter().map(|(slot, _)| *slot).collect();
    second.restore(Saved { progress: first.progress(), later, snapshot: None }).unwrap();
                let resumed = second.resume(all[all.len() - 1].0.root());
                let mut rest = drain(&mut second, resumed);
                rest.sort();
                assert_eq!(rest, all[heard..]);
                assert!(!second.is_done());
                hear(&mut second, &rest);
                assert!(second.is_done());
            }
        }
}
