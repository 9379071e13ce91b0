//! `readdress`.

use super::{Action, Kind, Target};
use crate::{Member, SweepAction, file::Keys};
use serde::{Deserialize, Serialize};

/// Gives a member other IPv4 addresses, which its names follow. One that is on loses power for that, and boots again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Readdress {
    pub member: u16,
}

impl Member {
    /// A Kubernetes cluster has its members' addresses in its certificates, routes and configuration.
    pub fn keeps_address(&self) -> bool {
        self.env.contains_key(lockstep_node_plan::PLAN_VARIABLE)
    }
}

impl Kind for Readdress {
    fn name(&self) -> &'static str {
        "readdress"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_member("readdress", self.member, members);
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Running(self.member))
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        None
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(SweepAction::Readdress)
    }
}
