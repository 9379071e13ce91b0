//! Seeds that come from other seeds.

use std::collections::BTreeMap;

/// Seeds that Lockstep chooses stay below 2^53, since many readers of JSON round larger numbers.
const BITS: u32 = 53;

/// A seed for the purpose that `label` names. It is the same in every version, so that a seed keeps naming its run.
pub fn derive_seed(seed: u64, label: &str) -> u64 {
    let hash = blake3::Hasher::new().update(&seed.to_le_bytes()).update(label.as_bytes()).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) >> (u64::BITS - BITS)
}

/// The seed with which a copy goes on after a fork. `seed` is the one that its source had by then.
pub fn branch_seed(seed: u64, branch: &str) -> u64 {
    derive_seed(seed, &format!("branch {branch}"))
}

/// The seed of a repeat. The first has the episode's own, so that `--seed` with any reported seed gives that run.
pub fn repeat_seed(seed: u64, repeat: u32) -> u64 {
    if repeat == 0 { seed } else { derive_seed(seed, &format!("repeat {repeat}")) }
}

/// The seed with which a base run boots. The first has the episode's own.
///
/// A base run's seed is marked as such and stays as it is, so that `--branch` gives the same run with the seed that was
/// submitted and with the one that was reported.
pub fn trunk_seed(seed: u64, trunk: u16) -> u64 {
    const MARK: u64 = (1 << 20) - 1;
    let label = format!("trunk {trunk}");
    let mark = derive_seed(0, &label) & MARK;
    if trunk == 0 || seed & MARK == mark { seed } else { derive_seed(seed, &label) & !MARK | mark }
}

/// What a member's `get_random()` goes by while its run has this seed.
pub fn draw_key(seed: u64, member: u16) -> u64 {
    derive_seed(seed, &format!("draws of {member}"))
}

impl crate::Episode {
    /// Ties its forks to the counts of draws at which they came in a run, since a new run takes other times to get there.
    ///
    /// For each member, `keys` has each [`draw_key`] that it used, after the count of its draws before that.
    pub fn with_draws<'a>(mut self, keys: impl Iterator<Item = &'a [(u64, u64)]>) -> Self {
        let counts = BTreeMap::from_iter(keys.flatten().map(|(count, key)| (*key, *count)));
        let mut seed = self.seed.unwrap_or(0);
        for fork in self.as_branch.iter_mut().filter(|_| !counts.is_empty()) {
            seed = fork.next_seed(seed);
            let own =
                |(index, it): (u16, &crate::Member)| Some((it.name.clone(), *counts.get(&draw_key(seed, index))?));
            fork.draws = Some((0..).zip(&self.members).filter_map(own).collect());
        }
        self
    }

    /// The same run, with all its randomness derived from `seed`, so that another seed gives other randomness after
    /// each fork too.
    ///
    /// A branch that grew from another episode's base run has a seed in its fork, which replaces the run's.
    pub fn with_one_seed(mut self) -> Self {
        let mut seed = self.seed.unwrap_or(0);
        for mut fork in std::mem::take(&mut self.as_branch) {
            let (next, is_branch) = (fork.next_seed(seed), !fork.is_to_own_seed());
            let own = fork.seed.take_if(|_| is_branch);
            self.as_branch
                .extend(own.map(|own| crate::ForkPoint::to_own_seed([seed, own], fork.at_ns, fork.after_faults)));
            self.as_branch.push(fork);
            seed = next;
        }
        self
    }
}
