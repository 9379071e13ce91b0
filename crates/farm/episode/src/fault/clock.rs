//! `clock`.

use super::{Action, Kind, Target};
use crate::{
    Invalid, SweepAction,
    file::{At, Duration, Keys, Names, Problem},
    sweep::Draw,
    time_within,
    units::format_duration,
    validate::{check_duration, require},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The date never stands still, and runs at most ten times as fast as it should.
const DRIFTS: std::ops::RangeInclusive<f64> = -0.9..=9.0;

/// Steps a member's date, or sets its drift. Steps add up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Clock {
    pub member: u16,
    pub ahead_ns: u64,
    #[serde(default)]
    pub behind_ns: u64,
    /// From now on the date gains this many seconds each second, or loses them. Without it, the drift stays.
    #[serde(default)]
    pub drift: Option<f64>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ClockTable {
    member: At<String>,
    /// How far its date steps forward. Steps add up.
    ahead: Option<Duration>,
    /// How far its date steps back.
    behind: Option<Duration>,
    /// From now on its date gains this many seconds each second, or loses them: 0.01 is 1% fast. 0 ends that.
    #[schemars(range(min = -0.9, max = 9))]
    drift: Option<f64>,
}

impl ClockTable {
    pub fn read(&self, names: &Names) -> Result<Vec<Action>, Problem> {
        let Self { ref member, ahead, behind, drift } = *self;
        let refuse = |message, help| Err(Problem::new(Some(member.span()), message, help));
        let [ahead_ns, behind_ns] = [ahead, behind].map(|step| step.map_or(0, |step| step.0));
        match (ahead, behind, drift) {
            (None, None, None) => refuse("`ahead` is missing", "add one of `ahead`, `behind` and `drift`"),
            (Some(_), Some(_), _) => refuse("the date cannot step both `ahead` and `behind`", "keep one of them"),
            _ => names.each(member, |member| Action::Clock(Clock { member, ahead_ns, behind_ns, drift })),
        }
    }
}

pub fn draw(mut draw: Draw) -> Action {
    let mut clock = Clock { member: draw.member, ..Clock::default() };
    let step_ns = draw.sweep.step_ns.unwrap_or(draw.sweep.lasting_ns);
    match draw.kind {
        SweepAction::Drift => clock.drift = Some(draw.one_of(&[0.001, 0.01, 0.1, 0.5]) * draw.one_of(&[-1.0, 1.0])),
        SweepAction::Behind => clock.behind_ns = time_within(draw.random, step_ns),
        _ => clock.ahead_ns = time_within(draw.random, step_ns),
    }
    Action::Clock(clock)
}

impl Kind for Clock {
    fn name(&self) -> &'static str {
        "clock"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        let Self { member, ahead_ns, behind_ns, drift } = *self;
        keys.set_table("clock", |table| {
            table.set_member("member", member, members);
            table.set_if(ahead_ns > 0 || (behind_ns == 0 && drift.is_none()), "ahead", format_duration(ahead_ns));
            table.set_if(behind_ns > 0, "behind", format_duration(behind_ns));
            table.set_some("drift", drift);
        });
    }

    fn check(&self) -> Result<(), Invalid> {
        let drift = self.drift.unwrap_or(0.0);
        require!(
            DRIFTS.contains(&drift),
            "clock",
            "`drift` cannot be {drift}",
            "use -0.9 to 9: 0.01 is 1% fast, and -0.0001 is 100 ppm slow"
        );
        require!(self.ahead_ns.min(self.behind_ns) == 0, "clock", "the date steps both ways", "keep one step");
        check_duration("clock", self.ahead_ns.max(self.behind_ns))
    }

    fn target(&self) -> Option<Target> {
        self.drift.map(|_| Target::Drift(self.member))
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        let steady = Self { member: self.member, drift: Some(0.0), ..Self::default() };
        self.drift.filter(|drift| *drift != 0.0).map(|_| Action::Clock(steady))
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        match self {
            Self { drift: Some(drift), .. } => (*drift != 0.0).then_some(SweepAction::Drift),
            Self { behind_ns: 1.., .. } => Some(SweepAction::Behind),
            _ => Some(SweepAction::Clock),
        }
    }
}
