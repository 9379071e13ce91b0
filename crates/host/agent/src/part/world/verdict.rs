//! When the episode ends, and how. `docs/episodes.md` has the rules as a table.

use super::{Member, StopReason, World};
use lockstep_episode::{Action, Fault, units::format_duration};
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
    const PASS: Self = Self { outcome: Outcome::Pass, cause: None, reason: None, culprit: None };

    fn new(cause: Cause, reason: String, culprit: Option<u16>) -> Self {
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
    fates: Vec<Fate>,
    /// The earliest that all parts have heard of.
    failure: Option<Failure>,
    /// The earliest of this part's members. The episode may end before the others hear of it.
    own_failure: Option<Failure>,
    /// When a command of this part's members last failed, and how.
    last_crash: Option<(u64, String)>,
    /// Why the episode ends with no verdict, as when a caller cancels it.
    pub cut_off: Option<(Cause, String)>,
    /// In an episode with a `duration`, the verdict waits for this as for one more verdict member.
    pub tests_ended_ns: Option<u64>,
}

/// What all parts agree has become of a member.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Fate {
    command: Command,
    /// Whether it is on, once a fault has decided that.
    powered: Option<bool>,
    /// When that last happened.
    switched_ns: u64,
    /// While it shuts down, whether it is to boot again.
    boots_once_off: Option<bool>,
    /// The file did not plan its kill, so the guest or caller that asked for it may yet ask for a restart.
    killed_on_request: bool,
    /// When faults have started its command again.
    restarts_ns: Vec<u64>,
    /// When its command exited with 0, by the number of restarts before that.
    successes_ns: BTreeMap<u32, u64>,
    /// The same of those that only its own part knows. The episode may end before the others hear.
    unheard_ns: BTreeMap<u32, u64>,
}

impl Fate {
    /// It loses power if it is on, and then `boots` or stays off.
    fn switch(&mut self, boots: bool, now_ns: u64) {
        (self.powered, self.switched_ns, self.boots_once_off) = (Some(boots), now_ns, None);
        self.end_command(boots, now_ns);
    }

    fn end_command(&mut self, starts_again: bool, now_ns: u64) {
        if starts_again {
            self.command = Command::Open;
            self.restarts_ns.push(now_ns);
        } else if self.command == Command::Open {
            self.command = Command::Killed;
        }
    }

    fn restarts(&self) -> u32 {
        self.restarts_ns.len() as u32
    }

    /// Those that all parts have heard of, and the others that came before a time.
    fn successes(&self, unheard_before_ns: u64) -> Vec<Success> {
        let unheard = self.unheard_ns.iter().filter(|(_, at_ns)| **at_ns < unheard_before_ns);
        let undone_ns = |restarts: u32| self.restarts_ns.get(restarts as usize).copied();
        let success = |(restarts, at_ns): (&u32, &u64)| Success { at_ns: *at_ns, undone_ns: undone_ns(*restarts) };
        self.successes_ns.iter().chain(unheard).map(success).collect()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Command {
    #[default]
    Open,
    Succeeded,
    Killed,
}

impl Findings {
    pub fn new(members: usize) -> Self {
        Self {
            fates: vec![Fate::default(); members],
            failure: None,
            own_failure: None,
            last_crash: None,
            cut_off: None,
            tests_ended_ns: None,
        }
    }

    pub fn are_possible(&self, members: usize) -> bool {
        let mut failures = self.failure.iter().chain(&self.own_failure);
        self.fates.len() == members && failures.all(|failure| usize::from(failure.member) < members)
    }

    pub fn restarts(&self, member: u16) -> u32 {
        self.fates[usize::from(member)].restarts()
    }

    /// A restart can overtake this news. A kill that overtakes it found the command already ended.
    pub fn succeeded(&mut self, member: u16, restarts: u32, at_ns: u64) {
        let fate = &mut self.fates[usize::from(member)];
        fate.unheard_ns.remove(&restarts);
        fate.successes_ns.insert(restarts, at_ns);
        if fate.restarts() == restarts {
            fate.command = Command::Succeeded;
        }
    }

    /// Returns what the other parts must hear.
    pub fn succeeded_here(&mut self, member: u16, at_ns: u64) -> StopReason {
        let fate = &mut self.fates[usize::from(member)];
        fate.unheard_ns.insert(fate.restarts(), at_ns);
        StopReason::Succeeded { member, restarts: fate.restarts(), at_ns }
    }

    pub fn killed(&mut self, member: u16, restarts: u32) {
        let fate = &mut self.fates[usize::from(member)];
        if fate.restarts() == restarts {
            fate.command = Command::Killed;
        }
    }

    pub fn failed(&mut self, failure: &Failure) {
        keep_earliest(&mut self.failure, failure);
    }

    /// Returns whether the other parts must hear of it.
    pub fn failed_here(&mut self, failure: &Failure) -> bool {
        if failure.cause != Cause::Assertion {
            self.last_crash = self.last_crash.take().max(Some((failure.at_ns, failure.reason.clone())));
        }
        keep_earliest(&mut self.own_failure, failure)
    }
}

fn keep_earliest(known: &mut Option<Failure>, failure: &Failure) -> bool {
    let is_earliest = known.as_ref().is_none_or(|known| failure < known);
    if is_earliest {
        *known = Some(failure.clone());
    }
    is_earliest
}

impl World {
    /// Every part can tell, wherever the member runs.
    pub(super) fn is_powered(&self, member: u16, now_ns: u64) -> bool {
        let member = usize::from(member);
        self.findings.fates[member].powered.unwrap_or(self.plan.episode.members[member].start_ns <= now_ns)
    }

    pub(super) fn note_fault(&mut self, action: &Action, requested: bool, now_ns: u64) {
        let Some(member) = action.member() else { return };
        let (is_powered, restarts) = (self.is_powered(member, now_ns), self.findings.restarts(member));
        let fate = &mut self.findings.fates[usize::from(member)];
        match action {
            Action::Kill { .. } => fate.switch(false, now_ns),
            Action::Shutdown(shutdown) if is_powered => fate.boots_once_off = Some(shutdown.reboots),
            Action::Wipe(_) if is_powered => fate.switch(fate.boots_once_off != Some(false), now_ns),
            _ if action.powers_on() => fate.switch(true, now_ns),
            Action::Crash { .. } if is_powered => fate.end_command(false, now_ns),
            Action::Relaunch { .. } if is_powered => fate.end_command(true, now_ns),
            Action::Signal(_) => return fate.killed_on_request |= requested,
            _ => return,
        }
        fate.killed_on_request = requested;
        if fate.switched_ns == now_ns {
            self.end_relays(member, now_ns);
        }
        self.note_outage(member, self.findings.restarts(member) > restarts, now_ns);
    }

    /// Whether a member has been on, with no new boot, ever since a time.
    pub(super) fn is_on_since(&self, member: u16, since_ns: u64) -> bool {
        self.is_powered(member, since_ns) && self.fate(member).switched_ns <= since_ns
    }

    /// If it is shutting down, whether it is to boot again.
    pub(super) fn boots_once_off(&self, member: u16) -> Option<bool> {
        self.fate(member).boots_once_off
    }

    /// Says whether it boots again, unless a fault has overtaken the news.
    pub(super) fn note_went_off(&mut self, member: u16, off_ns: u64, resets: bool, now_ns: u64) -> Option<bool> {
        let reboots = self.is_on_since(member, off_ns).then(|| self.boots_once_off(member).unwrap_or(resets))?;
        let fate = &mut self.findings.fates[usize::from(member)];
        fate.killed_on_request |= fate.boots_once_off.is_none();
        fate.switch(reboots, now_ns);
        self.end_relays(member, now_ns);
        self.note_outage(member, reboots, now_ns);
        Some(reboots)
    }

    fn may_restart(&self, index: u16) -> bool {
        let (episode, fate) = (&self.plan.episode, self.fate(index));
        // Until the fork, any branch may still restart it.
        let branches = episode.branches.iter().filter(|_| !self.is_branch).flat_map(|branch| &branch.faults);
        let mut actions = self.faults.iter().chain(branches).map(|fault| &fault.action);
        let may_ask = episode.guest_faults || self.control.awaits_caller();
        let starts =
            |action: &Action| action.powers_on() || matches!(action, Action::Relaunch { .. } | Action::Wipe(_));
        (may_ask && fate.killed_on_request)
            || fate.boots_once_off == Some(true)
            || actions.any(|action| starts(action) && action.member() == Some(index))
    }

    /// The verdict members, and what has become of their commands.
    fn judges(&self) -> impl Iterator<Item = (u16, Command)> {
        let members = (0..).zip(&self.plan.episode.members).zip(&self.findings.fates);
        members.filter(|((_, member), _)| member.verdict).map(|((index, _), fate)| (index, fate.command))
    }

    /// When and how this part's members first failed the episode.
    pub fn first_failure(&self) -> Option<(u64, String)> {
        self.findings.own_failure.as_ref().map(|failure| (failure.at_ns, failure.reason.clone()))
    }

    pub fn last_crash(&self) -> Option<(u64, String)> {
        self.findings.last_crash.clone()
    }

    /// A line that is still being written does not count.
    pub fn first_unchecked(&self, now_ns: u64) -> Option<(u64, String)> {
        self.members.iter().filter_map(Member::first_unchecked).min().filter(|(at_ns, _)| *at_ns <= now_ns)
    }

    pub fn first_missed_fault(&self) -> Option<(u64, String)> {
        self.members.iter().filter_map(Member::first_missed_fault).min()
    }

    fn fate(&self, member: u16) -> &Fate {
        &self.findings.fates[usize::from(member)]
    }

    /// When every verdict member first stood exited with 0, by all news and by this part's own exits before a time.
    fn done_ns(&self, unheard_before_ns: u64) -> Option<u64> {
        let judges = self.judges().map(|(index, _)| self.fate(index).successes(unheard_before_ns));
        pending::done_ns(&Vec::from_iter(judges.chain(self.successes_of_tests())))
    }

    fn successes_of_tests(&self) -> Option<Vec<Success>> {
        let end = self.findings.tests_ended_ns.map(|at_ns| Success { at_ns, undone_ns: None });
        self.plan.episode.duration_ns.map(|_| Vec::from_iter(end))
    }

    pub(super) fn awaits_restart(&self) -> bool {
        self.judges().any(|(_, command)| command == Command::Killed)
    }

    /// How the episode ends at this stop, if it does. All parts agree on that.
    pub fn ending(&self, now_ns: u64) -> Option<Ending> {
        let (episode, Findings { failure, cut_off, .. }) = (&self.plan.episode, &self.findings);
        let open = self.judges().find_map(|(index, command)| {
            (command == Command::Open || (command == Command::Killed && self.may_restart(index))).then_some(index)
        });
        // A cluster with no verdict member is there to be looked at, so even a failure leaves it running.
        let done_ns = self.done_ns(0);
        let is_stuck = open.is_none() && (episode.duration_ns.is_none() || self.awaits_restart());
        let decided = episode.has_verdict() && (is_stuck || done_ns.is_some() || failure.is_some());
        let at_limit = now_ns >= episode.limit_ns;
        if let Some(failure) = failure.as_ref().filter(|_| decided || at_limit || cut_off.is_some()) {
            return Some(failure.clone().into());
        }
        if cut_off.is_some() || (!decided && !at_limit) {
            return cut_off.clone().map(|(cause, reason)| Ending::new(cause, reason, None));
        }
        Some(match (done_ns, self.judges().find(|(_, command)| *command == Command::Killed)) {
            (Some(done_ns), _) => self.passed(done_ns),
            (_, Some((index, _))) => self.killed(index),
            _ => self.timed_out(open),
        })
    }

    fn killed(&self, judge: u16) -> Ending {
        let reason = format!("{} was killed and not restarted", self.plan.names[usize::from(judge)]);
        Ending::new(Cause::Killed, reason, Some(judge))
    }

    fn timed_out(&self, judge: Option<u16>) -> Ending {
        if let Some((member, what)) = self.awaited().filter(|_| judge.is_none()) {
            let reason = format!("{what} at the limit of {}", format_duration(self.plan.episode.limit_ns));
            return Ending::new(Cause::Limit, reason, member);
        }
        let who = judge.map_or("the cluster", |index| &self.plan.names[usize::from(index)]);
        let reason = format!("{who} was still running at the limit of {}", format_duration(self.plan.episode.limit_ns));
        Ending::new(Cause::Limit, reason, judge)
    }

    /// The last verdict member was done at this time, and a pass needs the forks and faults to have happened by then.
    fn passed(&self, done_ns: u64) -> Ending {
        let why = if self.awaits_setup() {
            ": no member had sent setup_complete, so give a `fork_at` such as \"0s\""
        } else {
            ""
        };
        let early = |missed: &str| Ending::new(Cause::Early, format!("the verdict came before {missed}{why}"), None);
        if self.branch.is_some() && self.lineage.next_fork_ns().is_some() {
            return early("the fork at which its chance was to be drawn afresh, which `lockstep replay` does reach");
        }
        // A caller that starts a cluster forks it itself.
        let is_trunk = !self.plan.episode.branches.is_empty() && !self.is_branch && !self.plan.steered;
        if is_trunk
            || self.awaits_setup() && !self.plan.episode.as_branch.is_empty()
            || self.lineage.next_fork_ns().is_some()
            || self.lineage.has_branched_after(done_ns)
        {
            return early("the fork, so none of the branch's faults happened");
        }
        let unplaced = self.plan.episode.faults.iter().filter(|_| self.awaits_setup());
        let missed = self
            .lineage
            .faults_after(done_ns)
            .iter()
            .chain(&self.faults)
            .chain(unplaced)
            .find(|fault| fault.is_awaited());
        missed.map_or(Ending::PASS, |Fault { action, at_ns, .. }| {
            early(&format!("the fault `{}` at {}", action.to_line(&self.plan.names), format_duration(*at_ns)))
        })
    }

    /// What this part adds to an ending that all have agreed on, unless nothing can change it.
    ///
    /// Exits and failures may have come just before the stop. A failure counts unless the last verdict member was done by
    /// then. And whatever could not be checked, or did not happen, is no pass.
    pub fn pending(&self, ending: &Ending) -> Option<Pending> {
        if ending.outcome == Outcome::ClusterFailed || self.findings.failure.is_some() {
            return None;
        }
        let limit_ns = self.plan.episode.limit_ns;
        let own_judges = Vec::from_iter(self.judges().filter(|(index, _)| self.slot_of(*index).is_some()));
        let successes = Vec::from_iter(own_judges.iter().map(|(index, _)| self.fate(*index).successes(limit_ns)));
        let mut claims = Vec::new();
        let mut claim = |done_ns: [u64; 2], Ending { cause, reason, culprit, .. }: Ending| {
            claims.extend(cause.zip(reason).map(|(cause, reason)| Claim { done_ns, cause, reason, culprit }));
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
        } else if ending.cause != Some(Cause::Early) {
            claim([0, u64::MAX], ending.clone());
        }
        let unchecked = self.members.iter().filter_map(Member::first_unchecked).map(|flaw| (Cause::Unchecked, flaw));
        let missed = self.members.iter().filter_map(Member::first_missed_fault).map(|miss| (Cause::MissedFault, miss));
        for (cause, (at_ns, why)) in unchecked.chain(missed) {
            claim([at_ns, u64::MAX], Ending::new(cause, why, None));
        }
        if may_be_done {
            // Had all heard of the last exit, it would have ended the episode.
            let unheard_ns = own_judges.iter().flat_map(|(index, _)| self.fate(*index).unheard_ns.values());
            unheard_ns.for_each(|at_ns| claim([*at_ns; 2], self.passed(*at_ns)));
        } else if ending.cause == Some(Cause::Early) {
            claim([0, u64::MAX], ending.clone());
        }
        Some(Pending { successes: successes.into_iter().chain(self.successes_of_tests()).collect(), claims })
    }

    /// How the episode ends by all that this part knows. Joining the parts' records has the last word.
    pub fn settle(&self, ending: Ending) -> Ending {
        let Some(pending) = self.pending(&ending) else { return ending };
        let claim = pending.claim(self.done_ns(self.plan.episode.limit_ns));
        claim.map_or(Ending::PASS, |Claim { cause, reason, culprit, .. }| Ending::new(cause, reason, culprit))
    }
}
