//! Feedback signals from the coverage of instrumented programs.
//!
//! A program has far more edges than a search has room for feedback signals, and most come in crowds. So of the edges
//! that a run is the first to reach, one at each of a few moments becomes a feedback signal, and stands for those
//! around it.

use super::moments::{Key, Kind, Moment, key};
use lockstep_record::{
    Record,
    coverage::{Edge, Module},
};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeMap};

/// The most new feedback signals from one run, of first hits and of higher counts each.
const MAX_NEW: usize = 12;

/// What all runs together have reached.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Module>", into = "Vec<Module>")]
pub struct Edges(Vec<(Module, BTreeMap<u32, Edge>)>);

impl From<Vec<Module>> for Edges {
    fn from(modules: Vec<Module>) -> Self {
        Self(Vec::from_iter(
            modules.iter().map(|it| (unreached(it), it.reached().map(|edge| (edge.number, edge)).collect())),
        ))
    }
}

impl From<Edges> for Vec<Module> {
    fn from(edges: Edges) -> Self {
        edges.modules()
    }
}

fn unreached(module: &Module) -> Module {
    Module { name: module.name.clone(), reached: Default::default(), ..*module }
}

impl Edges {
    pub fn count(&self) -> usize {
        self.0.iter().map(|(_, edges)| edges.len()).sum()
    }

    pub fn modules(&self) -> Vec<Module> {
        Vec::from_iter(
            self.0.iter().map(|(it, edges)| Module { reached: edges.values().copied().collect(), ..it.clone() }),
        )
    }

    fn place_of(&mut self, module: &Module) -> usize {
        self.0.iter().position(|(known, _)| known.is(module)).unwrap_or_else(|| {
            self.0.push((unreached(module), BTreeMap::new()));
            self.0.len() - 1
        })
    }

    fn known(&mut self, module: usize, edge: Edge) -> &mut Edge {
        self.0[module].1.entry(edge.number).or_insert(Edge { level: 0, times_ns: [0; 3], ..edge })
    }

    /// Its edges count as reached. No job grows from it, so they are still new to a run that passes.
    pub fn add_failure(&mut self, record: &Record) {
        for module in record.members.iter().flat_map(|member| &member.coverage) {
            let nth = self.place_of(module);
            module.reached().for_each(|edge| _ = self.known(nth, edge));
        }
    }

    /// Takes in a run whose times count from `origin_ns`. Gives the moments at which it showed known feedback signals,
    /// and new ones.
    pub fn hear(&mut self, record: &Record, origin_ns: u64, is_sign: impl Fn(Key) -> bool) -> Vec<(Kind, Moment)> {
        let (mut moments, mut new) = (Vec::new(), [BTreeMap::new(), BTreeMap::new()]);
        for (member, module) in
            record.members.iter().flat_map(|it| it.coverage.iter().map(move |module| (it.index, module)))
        {
            let nth = self.place_of(module);
            for edge in module.reached() {
                let known = self.known(nth, edge);
                let steps = [(Kind::Event, 1), (Kind::Count, edge.level)].into_iter().take(edge.level.into());
                for (((kind, level), at_ns), new) in steps.zip(edge.times_ns).zip(&mut new) {
                    let (key, at_ns) = (key(&[nth as u32, edge.number, level.into()]), at_ns.saturating_sub(origin_ns));
                    let drawn_ns = if level == 1 { edge.times_ns[2].saturating_sub(origin_ns) } else { 0 };
                    let moment = (kind, Moment { key, member: Some(member), at_ns, quiet_ns: 0, drawn_ns });
                    if level > known.level {
                        new.insert(at_ns, moment);
                    } else if is_sign(key) {
                        moments.push(moment);
                    }
                }
                known.level = known.level.max(edge.level);
            }
        }
        for new in new {
            // A crowd's last edge has the most behind it, and a long gap ends a crowd.
            let next_ns = new.keys().skip(1).chain([&u64::MAX]);
            let mut ranked =
                Vec::from_iter(new.iter().zip(next_ns).map(|((at_ns, it), next_ns)| (next_ns - at_ns, *it)));
            ranked.sort_by_key(|(gap_ns, _)| Reverse(*gap_ns));
            moments.extend(ranked.into_iter().take(MAX_NEW).map(|(_, moment)| moment));
        }
        moments
    }
}
