//! When the episode ends, and how. `docs/reference/outcomes.md` has the rules as a table.

use super::{Member, StopReason, World, life::Author};
use lockstep_episode::units::format_duration;
use lockstep_record::{
    Cause, Outcome,
    pending::{self, Claim, Pending, Success},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending {
    pub outcome: Outcome,
    pub cause: Option<Cause>,
    pub reason: Option<String>,
    pub culprit: Option<u16>,
}

impl Ending {
    pub(super) fn new(cause: Cause, reason: String, culprit: Option<u16>) -> Self {
        Self { outcome: cause.outcome(), cause: Some(cause), reason: Some(reason), culprit }
    }

    /// The cluster failed, and gave no verdict.
    pub fn failure(cause: Cause, reason: impl ToString) -> Self {
        Self::new(cause, reason.to_string(), None)
    }
}

/// What a member did that fails the episode, whatever happens afterwards.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Failure {
    pub at_ns: u64,
    pub member: u16,
    pub reason: String,
    pub cause: Cause,
}

impl From<Failure> for Ending {
    fn from(Failure { member, reason, cause, .. }: Failure) -> Self {
        Self::new(cause, reason, Some(member))
    }
}

/// What the verdict rests on.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Findings {
    /// Of every member of the cluster.
    successes: Vec<Successes>,
    /// The earliest that all shards have heard of.
    failure: Option<Failure>,
    /// The earliest of this shard's members. The episode may end before the others hear of it.
    own_failure: Option<Failure>,
    /// When a command of this shard's members last failed, and how.
    last_crash: Option<(u64, String)>,
    /// Why the episode ends with no verdict, as when a client cancels it.
    pub cut_off: Option<(Cause, String)>,
    /// In an episode with a `duration`, the verdict waits for this as for one more verdict member.
    pub tests_ended_ns: Option<u64>,
}

/// When a verdict member's command has exited with 0, by the number of restarts before that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Successes {
    heard_ns: BTreeMap<u32, u64>,
    /// Only its own shard knows of these. The episode may end before the others hear.
    unheard_ns: BTreeMap<u32, u64>,
}

/// Where a verdict member's command stands.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Command {
    Open,
    Succeeded,
    Killed,
}

impl Findings {
    pub fn new(members: usize) -> Self {
        Self {
            successes: vec![Successes::default(); members],
            failure: None,
            own_failure: None,
            last_crash: None,
            cut_off: None,
            tests_ended_ns: None,
        }
    }

    pub fn are_possible(&self, members: usize) -> bool {
        let mut failures = self.failure.iter().chain(&self.own_failure);
        self.successes.len() == members && failures.all(|failure| usize::from(failure.member) < members)
    }

    /// A restart can overtake this news. A kill that overtakes it found the command already ended.
    pub fn succeeded(&mut self, member: u16, restarts: u32, at_ns: u64) {
        let successes = &mut self.successes[usize::from(member)];
        successes.unheard_ns.remove(&restarts);
        successes.heard_ns.insert(restarts, at_ns);
    }

    /// Returns what the other shards must hear.
    pub fn succeeded_here(&mut self, member: u16, restarts: u32, at_ns: u64) -> StopReason {
        self.successes[usize::from(member)].unheard_ns.insert(restarts, at_ns);
        StopReason::Succeeded { member, restarts, at_ns }
    }

    /// Returns whether the other shards must hear of it.
    pub fn failed_here(&mut self, failure: &Failure) -> bool {
        if failure.cause != Cause::Assertion {
            self.last_crash = self.last_crash.take().max(Some((failure.at_ns, failure.reason.clone())));
        }
        keep_earliest(&mut self.own_failure, failure)
    }
}

fn keep_earliest(known: &mut Option<Failure>, failure: &Failure) -> bool {
    // What a member does in the instant at which it can no longer be judged may come of that.
    let order = |it: &Failure| (it.at_ns, it.cause != Cause::Unchecked);
    let is_earliest = known.as_ref().is_none_or(|known| (order(failure), failure) < (order(known), known));
    if is_earliest {
        *known = Some(failure.clone());
    }
    is_earliest
}

impl World {
    /// All shards hear of it at one stop. Its own may not have known of the verdict yet.
    pub(super) fn hear_failure(&mut self, failure: &Failure) {
        if self.is_left_behind(failure) || self.waits_only_for_histories(failure.at_ns) {
            self.findings.own_failure.take_if(|own| own == failure);
        } else {
            keep_earliest(&mut self.findings.failure, failure);
        }
    }

    fn may_restart(&self, index: u16) -> bool {
        let (episode, life) = (&self.plan.episode, self.life(index));
        // Until the fork, any branch may still restart it.
        let branches = episode.branches.iter().filter(|_| !self.is_branch).flat_map(|branch| &branch.faults);
        let mut planned = self.faults.iter().chain(branches);
        let may_ask = episode.guest_faults || self.control.awaits_caller();
        (may_ask && life.killer().is_some_and(|by| by.asks() || by == Author::Itself))
            || life.shutdown().is_some_and(|(boots, _)| boots)
            || self.aiming.will_start(index)
            || planned.any(|fault| fault.started_members().contains(&index))
    }

    /// The verdict members, and what has become of their commands.
    fn judges(&self) -> impl Iterator<Item = (u16, Command)> {
        let command = |index: u16| match (self.life(index), &self.findings.successes[usize::from(index)]) {
            (life, successes) if successes.heard_ns.contains_key(&life.restarts()) => Command::Succeeded,
            (life, _) if life.killer().is_some() => Command::Killed,
            _ => Command::Open,
        };
        let judges = (0..).zip(&self.plan.episode.members).filter(|(_, member)| member.verdict);
        judges.map(move |(index, _)| (index, command(index)))
    }

    /// When and how this shard's members first failed the episode.
    pub fn first_failure(&self) -> Option<(u64, String)> {
        self.findings.own_failure.as_ref().map(|failure| (failure.at_ns, failure.reason.clone()))
    }

    pub fn last_crash(&self) -> Option<(u64, String)> {
        self.findings.last_crash.clone()
    }

    /// A line that is still being written does not count.
    pub fn first_unchecked(&self, now_ns: u64) -> Option<(u64, String)> {
        self.members
            .iter()
            .filter_map(Member::first_unchecked)
            .chain(self.first_doubt())
            .chain(self.first_unproven_history())
            .min()
            .filter(|(at_ns, _)| *at_ns <= now_ns)
    }

    /// Those that all shards have heard of, and the others that came before a time.
    fn successes(&self, member: u16, unheard_before_ns: u64) -> Vec<Success> {
        let Successes { heard_ns, unheard_ns } = &self.findings.successes[usize::from(member)];
        let unheard = unheard_ns.iter().filter(|(_, at_ns)| **at_ns < unheard_before_ns);
        let success =
            |(&restarts, &at_ns): (&u32, &u64)| Success { at_ns, undone_ns: self.life(member).restart_ns(restarts) };
        heard_ns.iter().chain(unheard).map(success).collect()
    }

    /// When the checks had all passed, once every shard knows that.
    pub(super) fn verdict_ns(&self) -> Option<u64> {
        self.done_ns(0)
    }

    /// When every verdict member first stood exited with 0, by all news and by this shard's own exits before a time.
    fn done_ns(&self, unheard_before_ns: u64) -> Option<u64> {
        let judges = self.judges().map(|(index, _)| self.successes(index, unheard_before_ns));
        pending::done_ns(&Vec::from_iter(judges.chain(self.successes_of_tests())))
    }

    fn successes_of_tests(&self) -> Option<Vec<Success>> {
        let end = self.findings.tests_ended_ns.map(|at_ns| Success { at_ns, undone_ns: None });
        self.plan.episode.duration_ns.map(|_| Vec::from_iter(end))
    }

    pub(super) fn awaits_restart(&self) -> bool {
        self.judges().any(|(_, command)| command == Command::Killed)
    }

    /// How the episode ends at this stop, if it does. All shards agree on that.
    pub fn ending(&self, now_ns: u64) -> Option<Ending> {
        let (episode, Findings { failure, cut_off, .. }) = (&self.plan.episode, &self.findings);
        let open = self.judges().find_map(|(index, command)| {
            (command == Command::Open || (command == Command::Killed && self.may_restart(index))).then_some(index)
        });
        // A cluster with no verdict member is there to be looked at, so even a failure leaves it running.
        let done_ns = self.verdict_ns();
        let is_stuck = open.is_none() && (episode.duration_ns.is_none() || self.awaits_restart());
        let is_over = if done_ns.is_some() { !self.awaits_trial() } else { is_stuck };
        let at_limit = now_ns >= episode.limit_ns;
        let settled_ns = failure.iter().map(|failure| failure.at_ns).chain(done_ns).min();
        if !at_limit
            && settled_ns.is_some_and(|settled_ns| self.histories.are_being_checked(settled_ns))
            && cut_off.is_none()
        {
            return None;
        }
        let decided = episode.has_verdict() && (is_over || failure.is_some());
        if let Some(failure) = failure.as_ref().filter(|_| decided || at_limit || cut_off.is_some()) {
            return Some(failure.clone().into());
        }
        if cut_off.is_some() || (!decided && !at_limit) {
            return cut_off.clone().map(|(cause, reason)| Ending::new(cause, reason, None));
        }
        Some(match (done_ns, self.judges().find(|(_, command)| *command == Command::Killed)) {
            (Some(done_ns), _) => self.close(done_ns),
            (_, Some((index, _))) => self.killed(index),
            _ => self.timed_out(open),
        })
    }

    fn killed(&self, judge: u16) -> Ending {
        let reason = format!("{} was killed and not restarted", self.plan.names[usize::from(judge)]);
        Ending::new(Cause::Killed, reason, Some(judge))
    }

    fn timed_out(&self, judge: Option<u16>) -> Ending {
        if let Some(fault) = self.fault_that_tests_await().filter(|_| judge.is_none()) {
            let (line, at) = (fault.to_line(&self.plan.names), format_duration(fault.at_ns));
            let reason =
                format!("the fault `{line}` at {at} had not been undone by the limit, so the tests could not go on");
            return Ending::new(if fault.drawn { Cause::Untried } else { Cause::MissedFault }, reason, None);
        }
        if let Some((member, what)) = self.awaited().filter(|_| judge.is_none()) {
            let reason = format!("{what} at the limit of {}", format_duration(self.plan.episode.limit_ns));
            return Ending::new(Cause::Limit, reason, member);
        }
        let who = judge.map_or("the cluster", |index| &self.plan.names[usize::from(index)]);
        let reason = format!("{who} was still running at the limit of {}", format_duration(self.plan.episode.limit_ns));
        Ending::new(Cause::Limit, reason, judge)
    }

    /// What this shard adds to an ending that all have agreed on, unless nothing can change it.
    ///
    /// Exits and failures may have come just before the stop. A failure counts unless the last verdict member was done by
    /// then. And whatever could not be checked, or did not happen, is no pass.
    pub fn pending(&self, ending: &Ending) -> Option<Pending> {
        if ending.outcome == Outcome::ClusterFailed || self.findings.failure.is_some() {
            return None;
        }
        let limit_ns = self.plan.episode.limit_ns;
        let own_judges = Vec::from_iter(self.judges().filter(|(index, _)| self.slot_of(*index).is_some()));
        let successes = Vec::from_iter(own_judges.iter().map(|(index, _)| self.successes(*index, limit_ns)));
        let mut claims = Vec::new();
        let mut claim = |done_ns: [u64; 2], Ending { cause, reason, culprit, .. }: Ending| {
            claims.extend(cause.zip(reason).map(|(cause, reason)| Claim {
                done_ns,
                cause,
                reason,
                culprit,
                unless: None,
            }));
        };
        if let Some(failure) = self.findings.own_failure.clone() {
            claim([failure.at_ns, u64::MAX], failure.into());
        }
        let may_be_done = matches!(ending.cause, Some(Cause::Killed | Cause::Limit)) && self.plan.episode.has_verdict();
        if may_be_done {
            let is_undone = |own: &[Success]| own.last().is_none_or(|last| last.undone_ns.is_some());
            let undone = own_judges.iter().zip(&successes).filter(|(_, own)| is_undone(own)).map(|(judge, _)| *judge);
            match undone.min_by_key(|(_, command)| *command != Command::Killed) {
                Some((index, Command::Killed)) => claim([u64::MAX; 2], self.killed(index)),
                Some((index, _)) => claim([u64::MAX; 2], self.timed_out(Some(index))),
                None if self.successes_of_tests() == Some(Vec::new()) => claim([u64::MAX; 2], ending.clone()),
                None => {}
            }
            // Had all heard of the last exit, it would have ended the episode.
            for (index, _) in &own_judges {
                let unheard_ns = self.findings.successes[usize::from(*index)].unheard_ns.values();
                unheard_ns.for_each(|at_ns| claim([*at_ns; 2], self.close(*at_ns)));
            }
        } else {
            claim([0, u64::MAX], ending.clone());
        }
        claims.extend(self.own_debts().chain(self.debt_of_a_check()));
        claims.sort_by_key(|claim| (claim.cause == Cause::Untried, claim.cause == Cause::Early));
        let successes = successes.into_iter().chain(self.successes_of_tests()).collect();
        Some(Pending { successes, claims, evidence: self.evidence() })
    }

    /// How the episode ends by all that this shard knows. Joining the shards' records has the last word.
    pub fn settle(&self, ending: Ending) -> Ending {
        let Some(pending) = self.pending(&ending) else { return ending };
        pending.claim(self.done_ns(self.plan.episode.limit_ns)).into()
    }
}
