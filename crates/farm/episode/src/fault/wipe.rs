//! `wipe`.

use super::{Action, Kind, Target};
use crate::{SweepAction, file::Keys};
use serde::{Deserialize, Serialize};

/// Gives a member a blank disk. One that is on loses power for that, and boots again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Wipe {
    pub member: u16,
}

impl Kind for Wipe {
    fn name(&self) -> &'static str {
        "wipe"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_member("wipe", self.member, members);
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Running(self.member))
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        None
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(SweepAction::Wipe)
    }
}
