//! `run`.

use super::{Action, Kind, Target};
use crate::{
    CHOSEN, Invalid, OwnAction, SweepAction,
    file::{At, Keys},
    roles::check_name,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Runs one of a member's own `actions`. It is always aimed, if only at a group of one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Run {
    pub member: u16,
    pub name: String,
    /// That action has an `undo`.
    pub lasts: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RunTable {
    pub member: At<String>,
    /// The name of one of its `actions`.
    pub action: At<String>,
}

impl Run {
    /// `own` has each candidate's action of that name.
    pub(crate) fn of<'a>(name: &str, own: impl IntoIterator<Item = &'a OwnAction>) -> Self {
        Self { member: CHOSEN, name: name.to_owned(), lasts: own.into_iter().any(|action| !action.undo.is_empty()) }
    }
}

impl Kind for Run {
    fn name(&self) -> &'static str {
        "run"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_table("run", |run| {
            run.set_member("member", self.member, members);
            run.set("action", self.name.as_str());
        });
    }

    fn check(&self) -> Result<(), Invalid> {
        check_name("run", &self.name)
    }

    fn target(&self) -> Option<Target> {
        None
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        None
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(SweepAction::Run)
    }
}
