//! Seeks an order of the writes whose order no read shows.
//!
//! It tries the likeliest order, and assumes the opposite of one guess in each cycle that this makes. If assumptions alone
//! make a cycle, the latest of them is wrong, given the others. That is Ginsberg's "Dynamic Backtracking" (1993), in which
//! cycles that have nothing to do with each other are mended side by side.

use super::{
    Rules,
    cycles::{self, Cycle},
    graph::{Dependencies, Edge},
};
use crate::{
    history::{Id, Operations},
    proof::Doubt,
    value::IndexMap,
};
use itertools::Itertools;
use std::collections::BTreeSet;

/// The nodes and edges that all rounds together may go through, and the bounds on their number.
const MAX_WORK: usize = 20_000_000;
const ROUNDS: [usize; 2] = [16, 1000];

/// Writes to a key that follow each other with none between, and those who read the last of them.
pub struct Run {
    pub first: Id,
    pub last: Id,
    pub readers: Vec<Id>,
}

/// A key, and two of its runs in their order.
type Pair = (usize, usize, usize);

struct Assumption {
    round: usize,
    /// The free assumptions that it follows from, unless it is one itself.
    reasons: Option<BTreeSet<Pair>>,
}

/// Gives a cycle if every order has one. The graph has none, and holds what is certain.
pub fn find(
    mut graph: Dependencies,
    keys: &[Vec<Run>],
    rules: Rules,
    operations: &Operations,
    advice: &str,
) -> Result<Option<Cycle>, Doubt> {
    if keys.iter().all(|runs| runs.len() < 2) {
        return Ok(None);
    }
    let (certain, mut assumed) = (graph.0.edge_count(), IndexMap::<Pair, Assumption>::default());
    for round in 0..(MAX_WORK / (certain + graph.0.node_count())).clamp(ROUNDS[0], ROUNDS[1]) {
        graph.0.retain_edges(|_, edge| edge.index() < certain);
        if !assumed.is_empty() {
            let conflicts = cycles_with(&mut graph, keys, assumed.keys().copied(), rules);
            let is_conflicting = !conflicts.is_empty();
            for (cycle, pairs) in conflicts {
                if !retract(&mut assumed, &pairs, round) {
                    return Ok(Some(cycle));
                }
            }
            if is_conflicting {
                continue;
            }
        }
        let places = graph.likely_order(rules, operations);
        let guesses = keys.iter().enumerate().flat_map(|(key, runs)| {
            let order = (0..runs.len()).sorted_by_key(|run| places[runs[*run].first as usize]);
            order.tuple_windows().map(move |(one, next)| (key, one, next))
        });
        let wrong = cycles_with(&mut graph, keys, guesses.filter(|pair| !assumed.contains_key(pair)), rules);
        if wrong.is_empty() {
            return Ok(None);
        }
        for &(key, one, next) in wrong.iter().filter_map(|(_, pairs)| pairs.first()) {
            assumed.entry((key, next, one)).or_insert(Assumption { round, reasons: None });
        }
    }
    Err(Doubt::Unproven(format!("the order of its writes is unknown, and the likeliest do not explain it: {advice}")))
}

/// Adds the edges of these pairs. Each cycle comes with the pairs that it may go through.
fn cycles_with(
    graph: &mut Dependencies,
    keys: &[Vec<Run>],
    pairs: impl Iterator<Item = Pair>,
    rules: Rules,
) -> Vec<(Cycle, Vec<Pair>)> {
    let mut by_edge = IndexMap::<(Id, Id, bool), Pair>::default();
    for pair @ (key, one, next) in pairs {
        let (Run { last, readers, .. }, to) = (&keys[key][one], keys[key][next].first);
        for (from, edge) in readers.iter().map(|id| (*id, Edge::ReadWrite)).chain([(*last, Edge::WriteWrite)]) {
            graph.add(from, to, edge);
            by_edge.insert((from, to, edge == Edge::ReadWrite), pair);
        }
    }
    let with_pairs = |cycle: Cycle| {
        let edges = cycle.0.iter().circular_tuple_windows::<(_, _)>();
        let pairs = edges.filter_map(|(from, to)| by_edge.get(&(from.0, to.0, from.1 == Edge::ReadWrite)).copied());
        let pairs = pairs.collect();
        (cycle, pairs)
    };
    cycles::find(&graph.0, rules).into_iter().map(with_pairs).collect()
}

/// Reverses the latest free assumption behind pairs that cannot all hold. Says whether there was one.
fn retract(assumed: &mut IndexMap<Pair, Assumption>, pairs: &[Pair], round: usize) -> bool {
    let mut reasons = BTreeSet::new();
    for pair in pairs {
        match assumed.get(pair) {
            // It went with another cycle of this round.
            None => return true,
            Some(Assumption { reasons: Some(its), .. }) => reasons.extend(its),
            Some(_) => _ = reasons.insert(*pair),
        }
    }
    let Some(wrong) = reasons.iter().copied().max_by_key(|pair| assumed[pair].round) else { return false };
    reasons.remove(&wrong);
    assumed.retain(|pair, it| *pair != wrong && it.reasons.as_ref().is_none_or(|reasons| !reasons.contains(&wrong)));
    assumed.insert((wrong.0, wrong.2, wrong.1), Assumption { round, reasons: Some(reasons) });
    true
}
