//! When the episode ends, and how.

use super::World;
use lockstep_episode::{Action, units::format_duration};
use lockstep_record::Outcome;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending {
    pub outcome: Outcome,
    pub reason: Option<String>,
    pub culprit: Option<u16>,
}

impl Ending {
    /// The cluster failed, and gave no verdict.
    pub fn failure(reason: impl ToString) -> Self {
        Self { outcome: Outcome::ClusterFailed, reason: Some(reason.to_string()), culprit: None }
    }
}

/// What all parts agree has become of a member's command.
#[derive(Clone, Debug, Default)]
pub(super) struct Fate {
    command: Command,
    /// The file did not plan its kill, so the guest or caller that asked for it may yet ask for a restart.
    killed_on_request: bool,
    pub power_cycles: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Command {
    #[default]
    Open,
    Exited(i32),
    Killed,
}

impl Fate {
    /// A restart can overtake the news of an exit. A kill that overtakes it found the command already ended.
    pub fn exit(&mut self, power_cycles: u32, code: i32) {
        let missed = self.power_cycles.wrapping_sub(power_cycles);
        if missed == 0 || (missed == 1 && self.command == Command::Killed) {
            self.command = Command::Exited(code);
        }
    }
}

impl World {
    pub(super) fn note_fault(&mut self, action: &Action, requested: bool) {
        let (Action::Kill { member, .. } | Action::Restart { member, .. }) = *action else { return };
        let fate = &mut self.fates[usize::from(member)];
        fate.power_cycles += 1;
        fate.killed_on_request = requested;
        match (action, fate.command) {
            (Action::Restart { .. }, _) => fate.command = Command::Open,
            (_, Command::Open) => fate.command = Command::Killed,
            _ => {}
        }
    }

    fn may_restart(&self, index: u16) -> bool {
        let episode = &self.plan.episode;
        // Until the fork, any branch may still restart it.
        let branches = episode.branches.iter().filter(|_| self.branch.is_none()).flat_map(|branch| &branch.faults);
        let mut faults = self.faults.iter().chain(branches);
        ((episode.guest_faults || self.control.awaits_caller()) && self.fates[usize::from(index)].killed_on_request)
            || faults.any(|fault| matches!(fault.action, Action::Restart { member, .. } if member == index))
    }

    /// How the episode ends here, if it does.
    pub fn ending(&self, now_ns: u64) -> Option<Ending> {
        let episode = &self.plan.episode;
        let judges = (0..).zip(&episode.members).zip(&self.fates).filter(|((_, member), _)| member.verdict);
        let judges = judges.map(|((index, member), fate)| (index, member.name.as_str(), fate.command));
        let open = judges.clone().find(|&(index, _, command)| match command {
            Command::Open => true,
            Command::Killed => self.may_restart(index),
            Command::Exited(_) => false,
        });
        let decided = episode.has_verdict() && open.is_none();
        if !decided && now_ns < episode.limit_ns {
            return None;
        }
        let failure = judges.clone().find_map(|(index, name, command)| match command {
            Command::Exited(code) if code != 0 && decided => Some((index, format!("{name} exited with {code}"))),
            Command::Killed => Some((index, format!("{name} was killed and not restarted"))),
            _ => None,
        });
        Some(match failure {
            Some((index, reason)) => Ending { outcome: Outcome::Fail, reason: Some(reason), culprit: Some(index) },
            None if decided => Ending { outcome: Outcome::Pass, reason: None, culprit: None },
            None => {
                let who = open.map_or("the cluster", |(_, name, _)| name);
                let reason = format!("{who} was still running at the limit of {}", format_duration(episode.limit_ns));
                Ending { outcome: Outcome::Timeout, reason: Some(reason), culprit: open.map(|(index, ..)| index) }
            }
        })
    }
}
