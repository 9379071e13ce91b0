//! `shutdown` and `reboot`.

use super::{Action, Kind, Target};
use crate::{
    Invalid, SweepAction,
    file::{FaultTable, Keys, Names, Problem},
    sweep::Draw,
    units::format_duration,
    validate::check_duration,
};
use serde::{Deserialize, Serialize};

/// What systemd allows a service.
const DEFAULT_GRACE_NS: u64 = 90_000_000_000;

/// Asks a member's processes to end, flushes its disk, and powers it off.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Shutdown {
    pub member: u16,
    /// Processes that are left after this long are killed.
    pub grace_ns: u64,
    /// It boots once it is off.
    pub reboots: bool,
}

/// The actions of each such key that the table has.
pub fn read(table: &FaultTable, names: &Names) -> [Option<Result<Vec<Action>, Problem>>; 2] {
    let grace_ns = table.grace.map_or(DEFAULT_GRACE_NS, |grace| grace.0);
    [(&table.shutdown, false), (&table.reboot, true)].map(|(name, reboots)| {
        Some(names.each(name.as_ref()?, |member| Action::Shutdown(Shutdown { member, grace_ns, reboots })))
    })
}

pub fn draw(Draw { kind, member, sweep, .. }: Draw) -> Action {
    let grace_ns = sweep.grace_ns.unwrap_or(DEFAULT_GRACE_NS);
    Action::Shutdown(Shutdown { member, grace_ns, reboots: kind == SweepAction::Reboot })
}

impl Kind for Shutdown {
    fn name(&self) -> &'static str {
        if self.reboots { "reboot" } else { "shutdown" }
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_member(self.name(), self.member, members);
        keys.set_if(self.grace_ns != DEFAULT_GRACE_NS, "grace", format_duration(self.grace_ns));
    }

    fn check(&self) -> Result<(), Invalid> {
        check_duration("grace", self.grace_ns)
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Running(self.member))
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        (!self.reboots).then_some(Action::Shutdown(Self { reboots: true, grace_ns: DEFAULT_GRACE_NS, ..*self }))
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(if self.reboots { SweepAction::Reboot } else { SweepAction::Shutdown })
    }
}
