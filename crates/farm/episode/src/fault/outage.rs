//! Stopping and starting a member: `kill` and `restart`, `crash` and `relaunch`, `freeze` and `thaw`.

use super::{Action, Kind, Target};
use crate::{
    Signal, SweepAction,
    file::{FaultTable, Keys, Names, Problem},
    sweep::Draw,
};

pub struct Outage<'a> {
    pub member: u16,
    pub action: &'a Action,
}

/// The actions of each such key that the table has.
pub fn read(table: &FaultTable, names: &Names) -> [Option<Result<Vec<Action>, Problem>>; 6] {
    let lose_unsynced = table.lose_unsynced;
    [
        table.kill.as_ref().map(|name| names.each(name, |member| Action::Kill { member, lose_unsynced })),
        table.restart.as_ref().map(|name| names.each(name, |member| Action::Restart { member, lose_unsynced })),
        table.crash.as_ref().map(|name| names.each(name, |member| Action::Crash { member })),
        table.relaunch.as_ref().map(|name| names.each(name, |member| Action::Relaunch { member })),
        table.freeze.as_ref().map(|name| names.each(name, |member| Action::Freeze { member })),
        table.thaw.as_ref().map(|name| names.each(name, |member| Action::Thaw { member })),
    ]
}

pub fn draw(Draw { kind, member, sweep, .. }: Draw) -> Action {
    match kind {
        SweepAction::Kill => Action::Kill { member, lose_unsynced: sweep.lose_unsynced },
        SweepAction::Restart => Action::Restart { member, lose_unsynced: sweep.lose_unsynced },
        SweepAction::Crash => Action::Crash { member },
        SweepAction::Relaunch => Action::Relaunch { member },
        _ => Action::Freeze { member },
    }
}

/// Whether an action ends an outage, a `STOP` or a drift of the same member.
pub fn ends(action: &Action, earlier: &Action) -> bool {
    match (action, earlier) {
        (Action::Signal(later), Action::Signal(stop)) => {
            later.process == stop.process && [Signal::CONT, Signal::KILL].contains(&later.signal)
        }
        _ if action.boots_anew() => !earlier.leaves_off(),
        (Action::Kill { .. } | Action::Restart { .. } | Action::Shutdown(_) | Action::Clock(_), _)
        | (Action::Crash { .. } | Action::Relaunch { .. }, Action::Signal(_))
        | (Action::Relaunch { .. }, Action::Crash { .. })
        | (Action::Thaw { .. }, Action::Freeze { .. }) => true,
        _ => false,
    }
}

impl Kind for Outage<'_> {
    fn name(&self) -> &'static str {
        match self.action {
            Action::Kill { .. } => "kill",
            Action::Restart { .. } => "restart",
            Action::Crash { .. } => "crash",
            Action::Relaunch { .. } => "relaunch",
            Action::Freeze { .. } => "freeze",
            _ => "thaw",
        }
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_member(self.name(), self.member, members);
        if let Action::Kill { lose_unsynced, .. } | Action::Restart { lose_unsynced, .. } = self.action {
            keys.set_some("lose_unsynced", *lose_unsynced);
        }
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Running(self.member))
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        match *self.action {
            Action::Kill { member, .. } => Some(Action::Restart { member, lose_unsynced: None }),
            Action::Crash { member } => Some(Action::Relaunch { member }),
            Action::Freeze { member } => Some(Action::Thaw { member }),
            _ => None,
        }
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        match self.action {
            Action::Kill { .. } => Some(SweepAction::Kill),
            Action::Restart { .. } => Some(SweepAction::Restart),
            Action::Crash { .. } => Some(SweepAction::Crash),
            Action::Relaunch { .. } => Some(SweepAction::Relaunch),
            Action::Freeze { .. } => Some(SweepAction::Freeze),
            _ => None,
        }
    }
}
