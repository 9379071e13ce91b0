//! Where a run's randomness comes from, and the forks and faults that have made it what it is.

use super::{Power, World};
use lockstep_device::{MAX_DRAW_KEYS, ToGuest};
use lockstep_episode::{Branch, Episode, Fault, ForkPoint, Member, draw_key};
use lockstep_record::{EventKind, SeedChange};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// The episode's, or the one that the latest fork derived.
    seed: u64,
    forks: Vec<ForkPoint>,
    /// Those of an earlier run, which this one redoes with no copy.
    forks_to_come: VecDeque<ForkPoint>,
    /// All but the guests' own, which they ask for again.
    faults: Vec<Fault>,
}

impl Lineage {
    pub fn new(episode: &Episode) -> Self {
        let forks_to_come = episode.as_branch.iter().filter(|_| !episode.after_setup).cloned().collect();
        Self { seed: episode.seed.unwrap_or(0), forks: Vec::new(), forks_to_come, faults: Vec::new() }
    }

    pub fn is_possible(&self, members: usize) -> bool {
        super::possible::are_valid(&self.faults, members)
    }

    /// Random bytes for the purpose that `label` names. They do not depend on what else was drawn, or on which shard.
    pub fn entropy(&self, label: &str) -> [u8; 32] {
        entropy(self.seed, label)
    }

    /// Whether an episode's forks begin with those that it has taken, so that it has had that episode's randomness.
    pub fn leads_to(&self, episode: &Episode) -> bool {
        let is_same = |(own, its): (&ForkPoint, &ForkPoint)| {
            (own.at_ns, &own.name, own.seed, own.unnamed) == (its.at_ns, &its.name, its.seed, its.unnamed)
        };
        self.forks.len() <= episode.as_branch.len() && self.forks.iter().zip(&episode.as_branch).all(is_same)
    }

    /// Takes its later forks from an episode that has had the same ones so far.
    pub fn go_on_as(&mut self, episode: &Episode) {
        self.forks_to_come = Self::new(episode).forks_to_come.into_iter().skip(self.forks.len()).collect();
    }

    pub fn expect_forks(&mut self, forks: Vec<ForkPoint>) {
        self.forks_to_come = forks.into();
    }

    pub fn next_fork_ns(&self) -> Option<u64> {
        self.forks_to_come.front().map(|fork| fork.at_ns)
    }

    /// The time of the first fork that a run which ended at this time has missed.
    pub fn first_fork_after(&self, at_ns: u64) -> Option<u64> {
        let late = self.forks.iter().find(|fork| fork.at_ns > at_ns && !fork.unnamed);
        late.map(|fork| fork.at_ns).or(self.next_fork_ns())
    }

    pub fn faults_from(&self, at_ns: u64) -> &[Fault] {
        &self.faults[self.faults.partition_point(|fault| fault.at_ns < at_ns)..]
    }

    pub fn is_since_fork(&self, fault: &Fault) -> bool {
        self.forks.last().is_none_or(|fork| {
            let mut later = self.faults_from(fork.at_ns).iter().skip(fork.after_faults as usize);
            later.any(|it| it.at_ns == fault.at_ns && it.is_like(fault))
        })
    }

    pub fn note_fault(&mut self, fault: Fault) {
        self.faults.push(fault);
    }

    /// Those that a replay redoes are its episode's own.
    pub fn has_callers_fault(&self, episode: &Episode) -> bool {
        self.faults.iter().any(|fault| fault.by_caller && !episode.faults.contains(fault))
    }

    fn faults_at(&self, at_ns: u64) -> u32 {
        self.faults.iter().rev().take_while(|fault| fault.at_ns == at_ns).count() as u32
    }
}

fn entropy(seed: u64, label: &str) -> [u8; 32] {
    blake3::Hasher::new().update(&seed.to_le_bytes()).update(label.as_bytes()).finalize().into()
}

impl World {
    /// Random bytes that a fork at this very time does not change, since a replay may make it at an earlier stop of that time.
    pub(super) fn entropy_before(&self, now_ns: u64, label: &str) -> [u8; 32] {
        let forks = self.lineage.forks.iter().filter(|fork| fork.at_ns < now_ns);
        entropy(forks.fold(self.plan.episode.seed.unwrap_or(0), |seed, fork| fork.next_seed(seed)), label)
    }

    /// Makes this copy its own run: a branch, or else a client's copy, whose randomness comes from the name of its cluster.
    pub(super) fn become_copy(&mut self, branch: Option<&Branch>, cluster: &str, at_ns: u64) {
        let name = branch.map_or(cluster, |branch| &branch.name).to_owned();
        let after_faults = self.lineage.faults_at(at_ns);
        let seed = self.seed_to_take();
        self.take_fork(ForkPoint { at_ns, name, after_faults, unnamed: branch.is_none(), seed, draws: None });
    }

    /// Its own, while it still runs with that of the episode whose base run it grew from.
    fn seed_to_take(&self) -> Option<u64> {
        let is_trunk = self.lineage.forks.iter().all(ForkPoint::is_to_own_seed);
        self.plan.own_seed.filter(|own| *own != self.lineage.seed && is_trunk)
    }

    /// Keeps a continuation from having the same randomness as the run that it was copied from. A replay redoes that by
    /// itself. One that grew from a stage waits for set-up, since its episode has no time for an earlier fork.
    pub(super) fn take_own_seed(&mut self, at_ns: u64) {
        if let Some(fork) = self.fork_to_own_seed(at_ns).filter(|_| !self.awaits_setup()) {
            self.take_fork(fork);
        }
    }

    pub(super) fn expect_own_seed(&mut self, at_ns: u64) {
        self.fork_to_own_seed(at_ns).into_iter().for_each(|fork| self.lineage.forks_to_come.push_front(fork));
    }

    fn fork_to_own_seed(&self, at_ns: u64) -> Option<ForkPoint> {
        let Lineage { seed, forks_to_come, .. } = &self.lineage;
        let is_due = self.plan.episode.follow.is_none() && !forks_to_come.iter().any(ForkPoint::is_to_own_seed);
        let own = self.seed_to_take().filter(|_| is_due)?;
        Some(ForkPoint::to_own_seed([*seed, own], at_ns, self.lineage.faults_at(at_ns)))
    }

    /// The seed with which the episode alone would have the randomness that it has now.
    pub fn own_seed(&self) -> Option<u64> {
        let forks = &self.lineage.forks;
        let (shared, own) = forks.split_at(forks.iter().take_while(|fork| fork.is_to_own_seed()).count());
        let trunks = self.plan.episode.seed.map(|boot| shared.iter().fold(boot, |seed, fork| fork.next_seed(seed)));
        own.first().and_then(|fork| fork.seed).or(trunks)
    }

    /// The changes of seed that came before any branch.
    pub fn seed_changes(&self) -> Vec<SeedChange> {
        let change = |&ForkPoint { at_ns, after_faults, seed, .. }: &ForkPoint| SeedChange {
            at_ns,
            after_faults,
            bits: seed.unwrap_or(0),
        };
        self.lineage.forks.iter().take_while(|fork| fork.is_to_own_seed()).map(change).collect()
    }

    /// Redoes the earlier run's forks that come before the next fault.
    pub(super) fn redo_due_forks(&mut self, now_ns: u64) {
        let (happened, is_fault_due) =
            (self.lineage.faults_at(now_ns), self.faults.front().is_some_and(|fault| fault.at_ns <= now_ns));
        let is_due = |fork: &mut ForkPoint| fork.at_ns <= now_ns && (fork.after_faults <= happened || !is_fault_due);
        while let Some(fork) = self.lineage.forks_to_come.pop_front_if(is_due) {
            self.take_fork(fork);
        }
    }

    fn take_fork(&mut self, fork: ForkPoint) {
        self.lineage.seed = fork.next_seed(self.lineage.seed);
        self.switch.reseed(self.lineage.entropy("links"));
        if !fork.unnamed {
            self.branch = Some(fork.name.clone());
        }
        for member in self.members.iter_mut().filter(|member| member.power == Power::On) {
            let entropy = self.lineage.entropy(&format!("member {}", member.record.index));
            member.inbox.push(fork.at_ns, &ToGuest::Branched { entropy, name: self.branch.as_deref() });
        }
        if self.plan.part == 0 && !fork.is_to_own_seed() {
            let text = if fork.unnamed { "forked".to_owned() } else { format!("forked for {}", fork.name) };
            self.add_event(fork.at_ns, EventKind::Fork, None, text);
        }
        let at_ns = fork.at_ns;
        self.lineage.forks.push(fork);
        for slot in 0..self.members.len() {
            if self.members[slot].power == Power::On {
                self.send_draw_keys(slot, at_ns);
            }
        }
    }

    /// Tells a member what `get_random()` goes by: the last fork that came at a time, and those after it that come at counts.
    pub(super) fn send_draw_keys(&mut self, slot: usize, at_ns: u64) {
        let (Lineage { forks, forks_to_come, .. }, member) = (&self.lineage, &mut self.members[slot]);
        let mut seed = self.plan.episode.seed.unwrap_or(0);
        let mut keys = vec![(0, draw_key(seed, member.record.index))];
        for fork in forks.iter().chain(forks_to_come.iter().filter(|fork| fork.draws.is_some())) {
            seed = fork.next_seed(seed);
            let key = draw_key(seed, member.record.index);
            match &fork.draws {
                Some(draws) => keys.extend(draws.get(&member.record.name).map(|count| (*count, key))),
                None => keys = vec![(0, key)],
            }
        }
        keys.truncate(MAX_DRAW_KEYS);
        member.inbox.push(at_ns, &ToGuest::DrawKeys(keys));
    }

    /// The episode that gives this run from the start, with no copy and no client, and with these members.
    pub fn as_it_ran(&self, members: &[Member]) -> Episode {
        let submitted = &self.plan.episode;
        let Lineage { forks, forks_to_come, faults, .. } = &self.lineage;
        let branch = submitted.branches.iter().find(|branch| Some(&branch.name) == self.branch.as_ref());
        let ran = Episode {
            name: branch.map_or_else(|| submitted.name.clone(), |branch| submitted.branch_name(branch)),
            zones: submitted.zones.clone(),
            mute: submitted.mute.clone(),
            members: members.to_vec(),
            faults: faults.iter().chain(&self.faults).cloned().collect(),
            fork_at_ns: None,
            branches: Vec::new(),
            sweeps: Vec::new(),
            as_branch: forks.iter().chain(forks_to_come).cloned().collect(),
            follow: None,
            cues: Vec::new(),
            ..*submitted
        };
        if !self.awaits_setup() || !faults.is_empty() || !forks.is_empty() {
            return ran.counting_from_boot();
        }
        Episode { faults: submitted.faults.clone(), as_branch: submitted.as_branch.clone(), ..ran }
    }
}
