//! `reset`.

use super::{Action, Kind, Target};
use crate::{Invalid, SweepAction, file::Keys, validate::require};
use serde::{Deserialize, Serialize};

/// Resets both ends of a member's open TCP connections, but for those within one namespace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Reset {
    pub member: u16,
    /// Only those that have this port at either end.
    #[serde(default)]
    pub port: Option<u16>,
}

impl Kind for Reset {
    fn name(&self) -> &'static str {
        "reset"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_member("reset", self.member, members);
        keys.set_some("port", self.port.map(i64::from));
    }

    fn check(&self) -> Result<(), Invalid> {
        require!(self.port != Some(0), "port", "`port` cannot be 0", "leave it out to reset every connection");
        Ok(())
    }

    fn target(&self) -> Option<Target> {
        None
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        None
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(SweepAction::Reset)
    }
}
