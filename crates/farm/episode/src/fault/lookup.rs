//! `lookup`.

use super::{Action, Kind, Target};
use crate::{
    Invalid, SweepAction,
    file::{At, Duration, Keys, Names, Problem},
    limits::MAX_DURATION_NS,
    sweep::Draw,
    time_within,
    units::format_duration,
    validate::{check_duration, require},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// What a sweep's slow lookups take: from a pause that a client notices, to just under a resolver's usual timeout.
const DRAWN_DELAY_NS: [u64; 2] = [100_000_000, 4_900_000_000];

/// What becomes of the answers to a member's name lookups, in all its namespaces.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Lookup {
    pub member: u16,
    /// Each answer comes this much later.
    pub delay_ns: u64,
    pub error: Option<LookupError>,
    /// Answers stay as they were when it began.
    pub stale: bool,
}

/// How a lookup fails. Of two at once, the later one here holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum LookupError {
    /// The server says that there is no such name.
    Nxdomain,
    /// The server says that it has failed.
    Servfail,
    /// No answer comes.
    Timeout,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LookupTable {
    /// Whose lookups meet the fault.
    member: At<String>,
    /// How much later each answer comes. Default: no later.
    delay: Option<Duration>,
    /// How each lookup fails. Default: none does.
    error: Option<LookupError>,
    /// Answers stay as they were when the fault began.
    #[serde(default)]
    stale: bool,
}

impl LookupTable {
    pub fn read(&self, names: &Names) -> Result<Vec<Action>, Problem> {
        let (delay_ns, error, stale) = (self.delay.map_or(0, |delay| delay.0), self.error, self.stale);
        names.each(&self.member, |member| Action::Lookup(Lookup { member, delay_ns, error, stale }))
    }
}

pub fn draw(mut draw: Draw) -> Action {
    use LookupError::*;
    let healthy = Lookup::healthy(draw.member);
    Action::Lookup(match draw.kind {
        SweepAction::SlowLookup => Lookup { delay_ns: time_within(draw.random, DRAWN_DELAY_NS), ..healthy },
        _ => Lookup { error: Some(*draw.one_of(&[Nxdomain, Servfail, Timeout])), ..healthy },
    })
}

impl Lookup {
    fn healthy(member: u16) -> Self {
        Self { member, ..Self::default() }
    }

    pub(super) fn flaws(&self) -> [bool; 3] {
        [self.delay_ns > 0, self.error.is_some(), self.stale]
    }

    pub(super) fn plus(self, added: &Self) -> Self {
        Self {
            delay_ns: (self.delay_ns + added.delay_ns).min(MAX_DURATION_NS),
            error: self.error.max(added.error),
            stale: self.stale || added.stale,
            ..self
        }
    }
}

impl Kind for Lookup {
    fn name(&self) -> &'static str {
        "lookup"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_table("lookup", |table| {
            table.set_member("member", self.member, members);
            table.set_if(self.delay_ns > 0, "delay", format_duration(self.delay_ns));
            table.set_word("error", self.error);
            table.set_if(self.stale, "stale", true);
        });
    }

    fn check(&self) -> Result<(), Invalid> {
        require!(
            !(self.stale && self.error.is_some()),
            "lookup",
            "a lookup that fails has no answer that could be `stale`",
            "keep one of `error` and `stale`"
        );
        require!(
            self.delay_ns == 0 || self.error != Some(LookupError::Timeout),
            "lookup",
            "a lookup that times out has no answer to `delay`",
            "keep one of `error` and `delay`"
        );
        check_duration("lookup", self.delay_ns)
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Lookups(self.member))
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        Some(Action::Lookup(Self::healthy(self.member)))
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(match self.flaws() {
            // No sweep generates stale answers, which act only while a name changes. They count among the wrong ones.
            [_, true, _] | [.., true] => SweepAction::FailLookup,
            _ => SweepAction::SlowLookup,
        })
    }
}
