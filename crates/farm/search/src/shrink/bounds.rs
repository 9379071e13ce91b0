//! Where shrinking may move a fault. A driver may count on quiet at other times, and on other members.

use crate::run::Plan;
use lockstep_episode::{Episode, Span};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Bounds {
    pub from_ns: u64,
    pub until_ns: Option<u64>,
    pub members: Option<Vec<u16>>,
    /// A test may await the faults of its file, so only a user's own shrink drops or changes those.
    #[serde(default)]
    pub keeps_written: bool,
}

impl Bounds {
    /// What a run shows of its episode's: a first fork that came with no fault is at `fork_at`.
    pub fn of(plan: &Plan) -> Self {
        let fork_ns = plan.forks.iter().find(|fork| !fork.is_to_own_seed()).map(|fork| fork.at_ns);
        let fork_ns = fork_ns.filter(|fork_ns| plan.spans.iter().all(|span| span.start.at_ns != *fork_ns));
        Self { from_ns: fork_ns.unwrap_or(0), ..Self::default() }
    }

    pub fn fixes(&self, span: &Span) -> bool {
        self.keeps_written && !span.start.drawn && !span.start.is_finish()
    }

    pub fn has_member(&self, member: u16) -> bool {
        self.members.as_ref().is_none_or(|members| members.contains(&member))
    }

    /// Whether each fault is within them, or else begins as one did before the edit and lasts no longer.
    pub fn allow(&self, base: &Episode, before: &[Span], edited: &[Span]) -> bool {
        let until_ns = self.until_ns.unwrap_or(u64::MAX).min(base.limit_ns - 1);
        let is_within = |span: &Span| {
            let hits_allowed = span.start.members().into_iter().all(|member| self.has_member(member));
            span.start.at_ns >= self.from_ns && span.end_ns() <= until_ns && hits_allowed
        };
        let ends_as_before = |span: &Span| before.iter().any(|old| old.start == span.start && old.end == span.end);
        let is_as_before =
            |span: &Span| before.iter().any(|old| old.start == span.start && old.end_ns() >= span.end_ns());
        let [fixed, still] = [before, edited].map(|spans| spans.iter().filter(|it| self.fixes(it)).map(|it| &it.start));
        fixed.eq(still)
            && edited
                .iter()
                .all(|span| if self.fixes(span) { ends_as_before(span) } else { is_within(span) || is_as_before(span) })
    }
}
