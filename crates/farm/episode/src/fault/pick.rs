//! Which of a group a fault hits: `one`, `majority`, `leader`, `one follower`.

use oorandom::Rand64;
use serde::{Deserialize, Serialize};
use std::fmt;

/// How many of a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Portion {
    #[default]
    One,
    /// The most that leave a majority.
    Minority,
    /// The fewest that are more than half.
    Majority,
    All,
}

/// So many of those that have a role, or of all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Pick {
    pub portion: Portion,
    pub role: Option<String>,
}

impl Portion {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::One => "one",
            Self::Minority => "minority",
            Self::Majority => "majority",
            Self::All => "all",
        }
    }

    pub(crate) fn named(word: &str) -> Option<Self> {
        [Self::One, Self::Minority, Self::Majority, Self::All].into_iter().find(|it| it.name() == word)
    }

    pub fn of(self, count: usize) -> usize {
        match self {
            Self::One => 1,
            Self::Minority => count.saturating_sub(1) / 2,
            Self::Majority => count / 2 + 1,
            Self::All => count,
        }
    }

    /// That many of a group, in its order, or as many as can be hit. One that cannot be hit changes no other's rank.
    pub fn choose<T>(self, group: &[T], can_be_hit: impl Fn(&T) -> bool, seed: u64) -> Vec<&T> {
        let (mut random, mut ranked) = (Rand64::new(seed.into()), Vec::from_iter(0..group.len()));
        ranked.sort_by_cached_key(|_| random.rand_u64());
        ranked.retain(|nth| can_be_hit(&group[*nth]));
        ranked.truncate(self.of(group.len()));
        ranked.sort_unstable();
        ranked.into_iter().map(|nth| &group[nth]).collect()
    }
}

impl Pick {
    pub const ALL: Self = Self { portion: Portion::All, role: None };

    /// Reads a portion, a role, or both in that order. The role may not exist.
    pub(crate) fn read(text: &str) -> Option<Self> {
        let (portion, role) = match Vec::from_iter(text.split_whitespace())[..] {
            [word] if let Some(portion) = Portion::named(word) => (portion, None),
            [role] => (Portion::All, Some(role)),
            [word, role] => (Portion::named(word)?, Some(role)),
            _ => return None,
        };
        Some(Self { portion, role: role.map(str::to_owned) })
    }
}

impl fmt::Display for Pick {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match (self.portion, &self.role) {
            (Portion::All, Some(role)) => out.write_str(role),
            (portion, Some(role)) => write!(out, "{} {role}", portion.name()),
            (portion, None) => out.write_str(portion.name()),
        }
    }
}
