//! `disk`.

use super::{Action, Kind, Target, either_share};
use crate::{
    Invalid, SweepAction,
    file::{At, Duration, Keys, Names, Problem},
    limits::MAX_DURATION_NS,
    sweep::Draw,
    units::format_duration,
    validate::{check_duration, check_share},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The conditions of a member's disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Disk {
    pub member: u16,
    /// Each flush takes this long.
    pub flush_ns: u64,
    /// Whatever needs more room gets `ENOSPC`.
    #[serde(default)]
    pub full: bool,
    /// The share of writes and flushes that get `EIO`, from 0 to 1.
    #[serde(default)]
    pub fail: f64,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DiskTable {
    member: At<String>,
    /// How long each flush takes. Default: no time.
    flush: Option<Duration>,
    /// Whatever needs more room gets ENOSPC.
    #[serde(default)]
    full: bool,
    /// The share of writes and flushes that get EIO, from 0 to 1.
    #[serde(default)]
    #[schemars(range(min = 0, max = 1))]
    fail: f64,
}

impl DiskTable {
    pub fn read(&self, names: &Names) -> Result<Vec<Action>, Problem> {
        let (flush_ns, full, fail) = (self.flush.map_or(0, |time| time.0), self.full, self.fail);
        names.each(&self.member, |member| Action::Disk(Disk { member, flush_ns, full, fail }))
    }
}

pub fn draw(mut draw: Draw) -> Action {
    let sound = Disk::sound(draw.member);
    Action::Disk(match draw.kind {
        SweepAction::Full => Disk { full: true, ..sound },
        SweepAction::Fail => Disk { fail: draw.percent(1, 100), ..sound },
        _ => Disk { flush_ns: draw.delay_ns(), ..sound },
    })
}

impl Disk {
    fn sound(member: u16) -> Self {
        Self { member, flush_ns: 0, full: false, fail: 0.0 }
    }

    /// Which of its conditions are worse than a sound disk's.
    pub(super) fn flaws(&self) -> [bool; 3] {
        [self.flush_ns > 0, self.full, self.fail > 0.0]
    }

    pub(super) fn plus(self, added: &Self) -> Self {
        let flush_ns = (self.flush_ns + added.flush_ns).min(MAX_DURATION_NS);
        Self { flush_ns, full: self.full || added.full, fail: either_share(self.fail, added.fail), ..self }
    }
}

impl Kind for Disk {
    fn name(&self) -> &'static str {
        "disk"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        let Self { member, flush_ns, full, fail } = *self;
        keys.set_table("disk", |disk| {
            disk.set_member("member", member, members);
            disk.set_if(flush_ns > 0 || (!full && fail == 0.0), "flush", format_duration(flush_ns));
            disk.set_if(full, "full", true);
            disk.set_if(fail > 0.0, "fail", fail);
        });
    }

    fn check(&self) -> Result<(), Invalid> {
        check_share("disk", "fail", self.fail)?;
        check_duration("disk", self.flush_ns)
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Disk(self.member))
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        Some(Action::Disk(Self::sound(self.member)))
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(match self.flaws() {
            [_, true, _] => SweepAction::Full,
            [_, _, true] => SweepAction::Fail,
            _ => SweepAction::Disk,
        })
    }
}
