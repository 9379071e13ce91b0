//! `shutdown` and `reboot`.

use super::{Action, Kind, Target};
use crate::{
    Episode, Invalid, Service, SweepAction,
    file::{FaultTable, Keys, Names, Problem},
    sweep::Draw,
    units::format_duration,
    validate::check_duration,
};
use serde::{Deserialize, Serialize};

/// What systemd allows a service.
pub const MACHINE_GRACE_NS: u64 = 90_000_000_000;
/// What Docker allows a container.
const CONTAINER_GRACE_NS: u64 = 10_000_000_000;

/// Asks a member's processes to end, flushes its disk, and powers it off.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Shutdown {
    pub member: u16,
    /// Processes that are left after this long are killed. Without it, that is 90 s, or a service's `stop_grace_period`.
    pub grace_ns: Option<u64>,
    /// It boots once it is off.
    pub reboots: bool,
}

/// The actions of each such key that the table has.
pub fn read(table: &FaultTable, names: &Names) -> [Option<Result<Vec<Action>, Problem>>; 2] {
    let grace_ns = table.grace.map(|grace| grace.0);
    [(&table.shutdown, false), (&table.reboot, true)].map(|(name, reboots)| {
        Some(names.each(name.as_ref()?, |member| Action::Shutdown(Shutdown { member, grace_ns, reboots })))
    })
}

pub fn draw(Draw { kind, member, sweep, .. }: Draw) -> Action {
    Action::Shutdown(Shutdown { member, grace_ns: sweep.grace_ns, reboots: kind == SweepAction::Reboot })
}

impl Episode {
    /// The service that a member is, if it is stopped as Docker does that. Before format 5 each was stopped as a machine.
    pub fn container(&self, member: u16) -> Option<&Service> {
        self.members[usize::from(member)].service.as_deref().filter(|_| !self.predates(5))
    }

    pub fn grace_ns(&self, shutdown: &Shutdown) -> u64 {
        let of_service = self.container(shutdown.member).map(|it| it.stop_grace_ns.unwrap_or(CONTAINER_GRACE_NS));
        shutdown.grace_ns.or(of_service).unwrap_or(MACHINE_GRACE_NS)
    }
}

impl Kind for Shutdown {
    fn name(&self) -> &'static str {
        if self.reboots { "reboot" } else { "shutdown" }
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_member(self.name(), self.member, members);
        keys.set_some("grace", self.grace_ns.map(format_duration));
    }

    fn check(&self) -> Result<(), Invalid> {
        check_duration("grace", self.grace_ns.unwrap_or(0))
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Running(self.member))
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        (!self.reboots).then_some(Action::Shutdown(Self { reboots: true, grace_ns: None, ..*self }))
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(if self.reboots { SweepAction::Reboot } else { SweepAction::Shutdown })
    }
}
