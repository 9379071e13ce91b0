//! `throttle`.

use super::{Action, Kind, Target};
use crate::{
    Invalid, SweepAction,
    file::{At, Keys, Names, Problem},
    sweep::Draw,
    validate::require,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The most that a CPU is slowed.
const MOST: f64 = 1000.0;

/// Makes a member's CPU this many times slower than usual. 1 ends that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Throttle {
    pub member: u16,
    pub by: f64,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ThrottleTable {
    member: At<String>,
    /// Its CPU is this many times slower than usual. 1 ends that.
    #[schemars(range(min = 1, max = 1000))]
    by: f64,
}

impl ThrottleTable {
    pub fn read(&self, names: &Names) -> Result<Vec<Action>, Problem> {
        names.each(&self.member, |member| Action::Throttle(Throttle { member, by: self.by }))
    }
}

pub fn draw(mut draw: Draw) -> Action {
    Action::Throttle(Throttle { member: draw.member, by: f64::from(2 << draw.below(6)) })
}

impl Throttle {
    pub(super) fn plus(self, added: &Self) -> Self {
        Self { by: (self.by * added.by).min(MOST), ..self }
    }
}

impl Kind for Throttle {
    fn name(&self) -> &'static str {
        "throttle"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_table("throttle", |table| {
            table.set_member("member", self.member, members);
            table.set("by", self.by);
        });
    }

    fn check(&self) -> Result<(), Invalid> {
        let by = self.by;
        require!(
            (1.0..=MOST).contains(&by),
            "throttle",
            "`by` cannot be {by}",
            "use 1 to {MOST}: 10 is ten times slower, and 1 is the usual speed"
        );
        Ok(())
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Cpu(self.member))
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        Some(Action::Throttle(Self { by: 1.0, ..*self }))
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(SweepAction::Throttle)
    }
}
