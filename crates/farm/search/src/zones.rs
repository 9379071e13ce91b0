//! Faults that hit one zone stay within one, whoever plays their members. A system may survive a zone's loss and no other.

use itertools::Itertools;
use lockstep_episode::{Episode, Span};
use serde::{Deserialize, Serialize};

/// Each member's zone, or nothing if the faults hit no two members of one.
#[derive(Default, Serialize, Deserialize)]
pub struct Zones(Vec<Option<String>>);

impl Zones {
    pub fn of(episode: &Episode, spans: &[Span]) -> Self {
        let hits = spans.iter().flat_map(Span::starts).filter_map(|it| it.kind(episode.latency_ns));
        let hit = hits.flat_map(|(_, members)| members).unique();
        let matter = !hit.filter_map(|member| episode.members[usize::from(member)].zone.as_ref()).all_unique();
        Self(episode.members.iter().filter(|_| matter).map(|member| member.zone.clone()).collect())
    }

    pub fn are_apart(&self, one: u16, other: u16) -> bool {
        self.0.get(usize::from(one)) != self.0.get(usize::from(other))
    }

    /// The pairs that change places if these two do. Whole zones can, if they have like members. `tables` has each member's.
    pub fn exchange(&self, one: u16, other: u16, tables: &[String]) -> Option<Vec<(u16, u16)>> {
        if !self.are_apart(one, other) {
            return Some(vec![(one, other)]);
        }
        let table = |member: &u16| &tables[usize::from(*member)];
        let [ones, others] = [one, other].map(|first| {
            let zone = (0..self.0.len() as u16).filter(|member| !self.are_apart(first, *member));
            zone.sorted_by_key(|member| (table(member), *member != first)).collect_vec()
        });
        ones.iter().map(table).eq(others.iter().map(table)).then(|| ones.into_iter().zip(others).collect())
    }
}
