//! `clock`.

use super::{Action, Kind, Target};
use crate::{
    Invalid, SweepAction,
    file::{At, Duration, Keys, Names, Problem},
    sweep::Draw,
    time_within,
    units::format_duration,
    validate::check_duration,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Steps a member's date forward. Steps add up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Clock {
    pub member: u16,
    pub ahead_ns: u64,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ClockTable {
    member: At<String>,
    /// How far its date steps. Steps add up.
    ahead: Duration,
}

impl ClockTable {
    pub fn read(&self, names: &Names) -> Result<Vec<Action>, Problem> {
        names.each(&self.member, |member| Action::Clock(Clock { member, ahead_ns: self.ahead.0 }))
    }
}

pub fn draw(Draw { member, random, sweep, .. }: Draw) -> Action {
    Action::Clock(Clock { member, ahead_ns: time_within(random, sweep.lasting_ns) })
}

impl Kind for Clock {
    fn name(&self) -> &'static str {
        "clock"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_table("clock", |table| {
            table.set_member("member", self.member, members);
            table.set("ahead", format_duration(self.ahead_ns));
        });
    }

    fn check(&self) -> Result<(), Invalid> {
        check_duration("clock", self.ahead_ns)
    }

    fn target(&self) -> Option<Target> {
        None
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        None
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(SweepAction::Clock)
    }
}
