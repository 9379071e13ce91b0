//! Turns among teams, each of which has [`Turns`] of its own. So a team gains nothing from having more claimants.
//!
//! The team that holds the fewest run slots for its weight goes first. One that holds none is thus never passed over,
//! however light.

#[cfg(test)]
mod tests;

use crate::{Claim, Passed, Served, Turns};
use ahash::HashMap;
use lockstep_api::Team;
use std::hash::Hash;

/// Run slots are divided by weights in units this much finer.
const PRECISION: usize = 1 << 20;

/// What a team has, and what it may have.
#[derive(Clone, Copy)]
pub struct Quota {
    pub held: usize,
    pub weight: u32,
    pub most: usize,
}

impl Default for Quota {
    fn default() -> Self {
        Self { held: 0, weight: 1, most: usize::MAX }
    }
}

#[derive(Default)]
struct Group<T> {
    quota: Quota,
    served: Served,
    turns: Turns<T>,
}

/// Its methods are those of [`Turns`].
#[derive(Default)]
pub struct Shares<T> {
    groups: HashMap<Team, Group<T>>,
    teams: HashMap<T, Team>,
    /// The teams that are below their caps, and have a claimant in line.
    line: Turns<Team>,
    /// Those whose claimants have passed in this round.
    passed: Vec<Team>,
}

impl<T: Clone + Default + Hash + Ord> Shares<T> {
    fn change<R>(&mut self, team: &Team, change: impl FnOnce(&mut Group<T>) -> R) -> R {
        let group = self.groups.entry(team.clone()).or_default();
        let result = change(group);
        let Quota { held, weight, most } = group.quota;
        if held < most && !group.turns.is_empty() {
            let held = held * PRECISION / weight as usize;
            self.line.set(Claim { held, served: group.served, claimant: team.clone(), ..Claim::default() });
        } else {
            self.line.withdraw(team);
        }
        result
    }

    /// The same teams, with only these claimants.
    pub fn among<'a>(&'a self, claimants: impl IntoIterator<Item = &'a T>) -> Self {
        let mut some = Self::default();
        for (claimant, team) in claimants.into_iter().filter_map(|claimant| self.teams.get_key_value(claimant)) {
            let Group { quota, served, turns } = &self.groups[team];
            some.change(team, |group| (group.quota, group.served) = (*quota, *served));
            turns.claim(claimant).into_iter().for_each(|claim| some.set(team, claim.clone()));
        }
        some
    }

    pub fn set_quota(&mut self, team: &Team, quota: Quota) {
        self.change(team, |group| group.quota = quota);
    }

    /// A claimant never changes its team.
    pub fn set(&mut self, team: &Team, claim: Claim<T>) {
        self.teams.insert(claim.claimant.clone(), team.clone());
        self.change(team, |group| group.turns.set(claim));
    }

    pub fn withdraw(&mut self, claimant: &T) {
        if let Some(team) = self.teams.remove(claimant) {
            self.change(&team, |group| group.turns.withdraw(claimant));
        }
    }

    pub fn only(&self) -> Option<&T> {
        (self.teams.len() == 1).then(|| self.teams.keys().next())?
    }

    pub fn take(&mut self) -> Option<Claim<T>> {
        let team = self.line.take()?.claimant;
        self.change(&team, |group| group.turns.take())
    }

    pub fn grant(&mut self, claim: Claim<T>, served: Served) {
        self.change(&self.teams[&claim.claimant].clone(), |group| {
            (group.quota.held, group.served) = (group.quota.held + 1, served);
            group.turns.grant(claim, served);
        });
    }

    pub fn pass(&mut self, claim: Claim<T>, why: Passed) {
        let team = self.teams[&claim.claimant].clone();
        self.change(&team, |group| group.turns.pass(claim, why));
        self.passed.push(team);
    }

    pub fn end_round(&mut self) {
        for team in std::mem::take(&mut self.passed) {
            self.change(&team, |group| group.turns.end_round());
        }
    }
}
