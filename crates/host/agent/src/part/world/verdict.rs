//! When the episode ends, and how. `docs/episodes.md` has the rules as a table.

use super::{Member, StopReason, World};
use lockstep_episode::{Action, Fault, units::format_duration};
use lockstep_record::{Cause, Outcome};
use serde::{Deserialize, Serialize};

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
#[derive(Clone)]
pub(super) struct Findings {
    /// Of every member of the cluster.
    fates: Vec<Fate>,
    /// The earliest that all parts have heard of.
    failure: Option<Failure>,
    /// The earliest of this part's members. The episode may end before the others hear of it.
    own_failure: Option<Failure>,
    /// Why the episode ends with no verdict, as when a caller cancels it.
    pub cut_off: Option<(Cause, String)>,
}

/// What all parts agree has become of a member.
#[derive(Clone, Debug, Default)]
struct Fate {
    command: Command,
    /// Whether it is on, once a fault has decided that.
    powered: Option<bool>,
    /// The file did not plan its kill, so the guest or caller that asked for it may yet ask for a restart.
    killed_on_request: bool,
    /// How many times a fault has started its command again.
    restarts: u32,
    /// When its present command exited with 0. Only its own part knows, and the episode may end before the others hear.
    own_success_ns: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Command {
    #[default]
    Open,
    Succeeded {
        at_ns: u64,
    },
    Killed,
}

impl Findings {
    pub fn new(members: usize) -> Self {
        Self { fates: vec![Fate::default(); members], failure: None, own_failure: None, cut_off: None }
    }

    pub fn restarts(&self, member: u16) -> u32 {
        self.fates[usize::from(member)].restarts
    }

    /// A restart can overtake this news. A kill that overtakes it found the command already ended.
    pub fn succeeded(&mut self, member: u16, restarts: u32, at_ns: u64) {
        let fate = &mut self.fates[usize::from(member)];
        if fate.restarts == restarts {
            fate.command = Command::Succeeded { at_ns };
        }
    }

    /// Returns what the other parts must hear.
    pub fn succeeded_here(&mut self, member: u16, at_ns: u64) -> StopReason {
        let fate = &mut self.fates[usize::from(member)];
        fate.own_success_ns = Some(at_ns);
        StopReason::Succeeded { member, restarts: fate.restarts, at_ns }
    }

    pub fn killed(&mut self, member: u16, restarts: u32) {
        let fate = &mut self.fates[usize::from(member)];
        if fate.restarts == restarts {
            fate.command = Command::Killed;
        }
    }

    pub fn failed(&mut self, failure: &Failure) {
        keep_earliest(&mut self.failure, failure);
    }

    /// Returns whether the other parts must hear of it.
    pub fn failed_here(&mut self, failure: &Failure) -> bool {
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
        let is_powered = self.is_powered(member, now_ns);
        let (powered, starts) = match action {
            Action::Kill { .. } => (false, false),
            Action::Restart { .. } => (true, true),
            Action::Crash { .. } if is_powered => (true, false),
            Action::Relaunch { .. } if is_powered => (true, true),
            Action::Signal { .. } => return self.findings.fates[usize::from(member)].killed_on_request |= requested,
            _ => return,
        };
        let fate = &mut self.findings.fates[usize::from(member)];
        (fate.powered, fate.killed_on_request) = (Some(powered), requested);
        if starts {
            (fate.command, fate.restarts, fate.own_success_ns) = (Command::Open, fate.restarts.wrapping_add(1), None);
        } else if fate.command == Command::Open {
            fate.command = Command::Killed;
        }
    }

    fn may_restart(&self, index: u16) -> bool {
        let episode = &self.plan.episode;
        // Until the fork, any branch may still restart it.
        let branches = episode.branches.iter().filter(|_| !self.is_branch).flat_map(|branch| &branch.faults);
        let mut actions = self.faults.iter().chain(branches).map(|fault| &fault.action);
        let may_ask = episode.guest_faults || self.control.awaits_caller();
        (may_ask && self.findings.fates[usize::from(index)].killed_on_request)
            || actions.any(|action| {
                matches!(*action, Action::Restart { member, .. } | Action::Relaunch { member } if member == index)
            })
    }

    /// The verdict members, and what has become of their commands.
    fn judges(&self) -> impl Iterator<Item = (u16, Command)> {
        let members = (0..).zip(&self.plan.episode.members).zip(&self.findings.fates);
        members.filter(|((_, member), _)| member.verdict).map(|((index, _), fate)| (index, fate.command))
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
        let decided = episode.has_verdict() && (open.is_none() || failure.is_some());
        let at_limit = now_ns >= episode.limit_ns;
        if let Some(failure) = failure.as_ref().filter(|_| decided || at_limit || cut_off.is_some()) {
            return Some(failure.clone().into());
        }
        if cut_off.is_some() || (!decided && !at_limit) {
            return cut_off.clone().map(|(cause, reason)| Ending::new(cause, reason, None));
        }
        Some(match self.judges().find(|(_, command)| *command == Command::Killed) {
            Some((index, _)) => self.killed(index),
            None if !decided => self.timed_out(open),
            None => self.passed(last_success_ns(self.judges()).unwrap_or(now_ns)),
        })
    }

    fn killed(&self, judge: u16) -> Ending {
        let reason = format!("{} was killed and not restarted", self.plan.names[usize::from(judge)]);
        Ending::new(Cause::Killed, reason, Some(judge))
    }

    fn timed_out(&self, judge: Option<u16>) -> Ending {
        let who = judge.map_or("the cluster", |index| &self.plan.names[usize::from(index)]);
        let reason = format!("{who} was still running at the limit of {}", format_duration(self.plan.episode.limit_ns));
        Ending::new(Cause::Limit, reason, judge)
    }

    /// The last verdict member was done at this time, and a pass needs the forks and faults to have happened by then.
    fn passed(&self, done_ns: u64) -> Ending {
        let early = |missed: &str| Ending::new(Cause::Early, format!("the verdict came before {missed}"), None);
        // A caller that starts a cluster forks it itself.
        let is_trunk = !self.plan.episode.branches.is_empty() && !self.is_branch && !self.plan.steered;
        if is_trunk || self.lineage.next_fork_ns().is_some() || self.lineage.has_branched_after(done_ns) {
            return early("the fork, so none of the branch's faults happened");
        }
        let missed = self.lineage.faults_after(done_ns).iter().chain(&self.faults).find(|fault| !fault.optional);
        missed.map_or(Ending::PASS, |Fault { action, at_ns, .. }| {
            early(&format!("the fault `{}` at {}", action.to_line(&self.plan.names), format_duration(*at_ns)))
        })
    }

    /// The verdict members as this part knows them, with the exits that the limit or a kill overtook.
    fn own_judges(&self) -> impl Iterator<Item = (u16, Command)> {
        self.judges().map(|(index, heard)| {
            let own_ns = self.findings.fates[usize::from(index)].own_success_ns;
            let in_time_ns = own_ns.filter(|at_ns| *at_ns < self.plan.episode.limit_ns);
            (index, in_time_ns.map_or(heard, |at_ns| Command::Succeeded { at_ns }))
        })
    }

    /// How an episode ends that the limit or a kill has stopped. Any other part's verdict members may have been done just
    /// before, so each part speaks for its own, and the gravest word counts.
    fn second_thoughts(&self) -> Ending {
        let first_here = |wanted| {
            let mut here = self.own_judges().filter(|(index, _)| self.slot_of(*index).is_some());
            here.find(|(_, command)| *command == wanted).map(|(index, _)| index)
        };
        let knows_more = !self.own_judges().eq(self.judges());
        let done = self.own_judges().filter(|(_, command)| matches!(command, Command::Succeeded { .. }));
        match (first_here(Command::Killed), first_here(Command::Open)) {
            (Some(index), _) => self.killed(index),
            (_, Some(index)) => self.timed_out(Some(index)),
            _ => self.passed(last_success_ns(done).filter(|_| knows_more).unwrap_or(u64::MAX)),
        }
    }

    /// This part's last word. A failure that the end overtook counts, unless the last verdict member was done by then. And
    /// whatever could not be checked, or did not happen, is no pass.
    pub fn settle(&self, mut ending: Ending) -> Ending {
        if ending.outcome == Outcome::ClusterFailed || self.findings.failure.is_some() {
            return ending;
        }
        if matches!(ending.cause, Some(Cause::Killed | Cause::Limit)) && self.plan.episode.has_verdict() {
            ending = self.second_thoughts();
        }
        let done_ns = last_success_ns(self.own_judges()).unwrap_or(u64::MAX);
        if let Some(overtaken) = self.findings.own_failure.clone().filter(|failure| failure.at_ns <= done_ns) {
            return overtaken.into();
        }
        let unchecked = |member: &Member| Some(Ending::new(Cause::Unchecked, member.unchecked_by(done_ns)?, None));
        let missed = |member: &Member| Some(Ending::new(Cause::MissedFault, member.signals.missed.clone()?, None));
        let flaw = self.members.iter().find_map(unchecked).or_else(|| self.members.iter().find_map(missed));
        flaw.filter(|_| matches!(ending.cause, None | Some(Cause::Early))).unwrap_or(ending)
    }
}

/// When the last of some verdict members exited with 0, if all have.
fn last_success_ns(judges: impl Iterator<Item = (u16, Command)>) -> Option<u64> {
    let success_ns = |(_, command)| if let Command::Succeeded { at_ns } = command { Some(at_ns) } else { None };
    judges.map(success_ns).reduce(|one, other| Some(one?.max(other?)))?
}
