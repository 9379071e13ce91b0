//! What one shard knows of the verdict, when the cluster has stopped before all shards have heard of every exit.

use crate::{Cause, Outcome, Record};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// How a shard ends depends on when the cluster was *done*: the first time at which every verdict member's command stood
/// exited with 0. That is `u64::MAX` if it never was.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pending {
    /// For each of its verdict members.
    pub successes: Vec<Vec<Success>>,
    /// The first that holds is how it ends. With none, it passes.
    pub claims: Vec<Claim>,
    /// What it has seen, of the things that any one shard may see for all.
    #[serde(default)]
    pub evidence: BTreeSet<Evidence>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Evidence {
    /// A member has checked an assertion.
    Assertion,
    /// The partition with this line has dropped a packet. A planned one has its time too.
    Drop(String, Option<u64>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Success {
    pub at_ns: u64,
    /// When a fault started the command again, if one has.
    pub undone_ns: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// It holds if the cluster was done at one of these times, or between them.
    pub done_ns: [u64; 2],
    pub cause: Cause,
    pub reason: String,
    pub culprit: Option<u16>,
    /// It does not hold if any shard has this.
    #[serde(default)]
    pub unless: Option<Evidence>,
}

/// When a cluster was done whose verdict members had these successes.
pub fn done_ns(successes: &[Vec<Success>]) -> Option<u64> {
    let stands = |own: &[Success], at_ns: u64| {
        let latest = own[..own.partition_point(|success| success.at_ns <= at_ns)].last();
        latest.is_some_and(|success| success.undone_ns.is_none_or(|undone_ns| at_ns < undone_ns))
    };
    let exits_ns = successes.iter().flatten().map(|success| success.at_ns);
    exits_ns.filter(|at_ns| successes.iter().all(|own| stands(own, *at_ns))).min()
}

impl Pending {
    pub fn claim(self, done_ns: Option<u64>) -> Option<Claim> {
        let done_ns = done_ns.unwrap_or(u64::MAX);
        let is_met = |claim: &Claim| claim.unless.as_ref().is_some_and(|needed| self.evidence.contains(needed));
        self.claims.into_iter().find(|claim| (claim.done_ns[0]..=claim.done_ns[1]).contains(&done_ns) && !is_met(claim))
    }
}

/// Gives each shard the ending that the exits on all of them call for. If any has not said, each keeps its own.
pub(crate) fn settle(parts: &mut [Record]) {
    let all = Vec::from_iter(parts.iter_mut().map(|part| part.pending.take()));
    let Some(all) = all.into_iter().collect::<Option<Vec<_>>>() else { return };
    let done_ns = done_ns(&Vec::from_iter(all.iter().flat_map(|pending| pending.successes.clone())));
    let evidence = BTreeSet::from_iter(all.iter().flat_map(|pending| pending.evidence.clone()));
    for (part, pending) in parts.iter_mut().zip(all) {
        let pending = Pending { evidence: evidence.clone(), ..pending };
        let Some(Claim { cause, reason, culprit, .. }) = pending.claim(done_ns) else {
            (part.outcome, part.cause, part.reason, part.culprit) = (Some(Outcome::Pass), None, None, None);
            continue;
        };
        part.end(cause, reason);
        let own = part.members.iter().find(|member| Some(member.index) == culprit);
        part.culprit = own.map(|member| member.name.clone());
    }
}
