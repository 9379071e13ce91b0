//! Finds the cycles that a level forbids.
//!
//! Whether there is one is decided exactly and in linear time, by strongly connected components. Only the search for the
//! shortest in a component is bounded.

use super::{
    Rules,
    graph::{Edge, Graph},
};
use crate::{history::Id, value::IndexSet};
use petgraph::{
    algo::kosaraju_scc,
    graph::{DiGraph, EdgeReference, NodeIndex},
    visit::{EdgeFiltered, EdgeRef},
};
use std::collections::{HashMap, VecDeque, hash_map::Entry};

/// The steps of search that a component gets for each of its edges, once it has a cycle to show.
const STEPS_PER_EDGE: usize = 50;

/// Each takes in the cycles of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shape {
    /// Only writes after writes.
    Writes,
    /// Reads of writes too.
    Flow,
    /// One read that misses a write.
    Single,
    /// No two of those in a row.
    Nonadjacent,
    Any,
}

impl Shape {
    fn allows(self, edge: Edge) -> bool {
        match edge {
            Edge::WriteRead => self >= Self::Flow,
            Edge::ReadWrite => self >= Self::Nonadjacent,
            _ => true,
        }
    }

    /// Whether a walk has just missed a write once it has taken an edge, if it may take that.
    fn after(self, has_missed: bool, edge: Edge) -> Option<bool> {
        match edge {
            _ if !self.allows(edge) => None,
            _ if self != Self::Nonadjacent => Some(false),
            Edge::Onward => Some(has_missed),
            Edge::ReadWrite => (!has_missed).then_some(true),
            _ => Some(false),
        }
    }
}

/// Each transaction, with the edge to the next.
pub struct Cycle(pub Vec<(Id, Edge)>);

impl Cycle {
    pub fn name(&self) -> String {
        let count = |edge| self.0.iter().filter(|it| it.1 == edge).count();
        let mut pairs = self.0.iter().zip(self.0.iter().cycle().skip(1));
        let name = match count(Edge::ReadWrite) {
            0 if count(Edge::WriteRead) == 0 => "G0",
            0 => "G1c",
            1 => "G-single",
            _ if pairs.any(|(one, next)| [one.1, next.1] == [Edge::ReadWrite; 2]) => "G2-item",
            _ => "G-nonadjacent",
        };
        let orders = [(Edge::Realtime, "-realtime"), (Edge::Process, "-process")];
        format!("{name}{}", orders.into_iter().find(|(order, _)| count(*order) > 0).map_or("", |it| it.1))
    }
}

/// The gravest cycle of each knot of transactions. An order counts only where it makes a graver cycle than the knot has
/// without it, so that muting a mild anomaly hides no grave one.
pub fn find(graph: &Graph, rules: Rules) -> Vec<Cycle> {
    let (mut cycles, mut blamed) = (Vec::new(), foldhash::HashMap::<Id, Shape>::default());
    for knot in knots(graph, |edge| rules.shape.allows(edge)) {
        for orders in 0..=rules.orders.len() {
            for part in knots(&knot, |edge| !rules.orders[orders..].contains(&edge)) {
                let known = part.node_weights().flatten().filter_map(|id| blamed.get(id).copied()).min();
                let is_wanted = |shape| shape <= rules.shape && known.is_none_or(|known| shape < known);
                if let Some((shape, cycle)) = gravest(&part, is_wanted) {
                    blamed.extend(part.node_weights().flatten().map(|id| (*id, shape)));
                    cycles.push(cycle);
                }
            }
        }
    }
    cycles
}

/// The transactions that have a part in a knot with one of these cycles.
pub fn knotted_with(cycles: &[Cycle], graph: &Graph, rules: Rules) -> IndexSet<Id> {
    let blamed = IndexSet::from_iter(cycles.iter().map(|cycle| cycle.0[0].0));
    let knots = (!cycles.is_empty()).then(|| knots(graph, |edge| rules.shape.allows(edge))).into_iter().flatten();
    let knots = knots.map(|knot| Vec::from_iter(knot.node_weights().flatten().copied()));
    knots.filter(|ids| ids.iter().any(|id| blamed.contains(id))).flatten().collect()
}

/// The strongly connected components that have a cycle, by the edges that count.
fn knots(graph: &Graph, counts: impl Fn(Edge) -> bool) -> impl Iterator<Item = Graph> {
    let mut components = kosaraju_scc(&EdgeFiltered::from_fn(graph, |edge| counts(*edge.weight())));
    components.retain(|nodes| nodes.len() > 1);
    components.into_iter().rev().map(move |mut nodes| {
        nodes.sort();
        let mut knot = Graph::new();
        nodes.iter().for_each(|node| _ = knot.add_node(graph[*node]));
        for (from, node) in nodes.iter().enumerate() {
            for edge in graph.edges(*node).filter(|edge| counts(*edge.weight())) {
                if let Ok(to) = nodes.binary_search(&edge.target()) {
                    knot.add_edge(NodeIndex::new(from), NodeIndex::new(to), *edge.weight());
                }
            }
        }
        knot
    })
}

fn gravest(knot: &Graph, is_wanted: impl Fn(Shape) -> bool) -> Option<(Shape, Cycle)> {
    let shapes = [Shape::Writes, Shape::Flow, Shape::Single, Shape::Nonadjacent, Shape::Any];
    shapes
        .into_iter()
        .take_while(|shape| is_wanted(*shape))
        .find_map(|shape| Some((shape, Search::new(knot, shape).shortest()?)))
}

/// A node, and whether the walk has just missed a write.
type State = (NodeIndex, bool);

struct Search<'a> {
    knot: &'a Graph,
    shape: Shape,
    /// Of each state, the rank of its component. No walk leads to a higher one.
    ranks: Vec<u32>,
    steps: usize,
}

impl<'a> Search<'a> {
    fn new(knot: &'a Graph, shape: Shape) -> Self {
        let mut states = DiGraph::<(), ()>::new();
        (0..2 * knot.node_count()).for_each(|_| _ = states.add_node(()));
        for (edge, has_missed) in itertools::iproduct!(knot.edge_references(), [false, true]) {
            if let Some(after) = shape.after(has_missed, *edge.weight()) {
                let [from, to] = [(edge.source(), has_missed), (edge.target(), after)].map(Self::place);
                states.add_edge(NodeIndex::new(from), NodeIndex::new(to), ());
            }
        }
        let mut ranks = vec![0; states.node_count()];
        for (rank, component) in (0..).zip(kosaraju_scc(&states)) {
            component.into_iter().for_each(|state| ranks[state.index()] = rank);
        }
        Self { knot, shape, ranks, steps: 0 }
    }

    fn place((node, has_missed): State) -> usize {
        2 * node.index() + usize::from(has_missed)
    }

    fn rank(&self, state: State) -> u32 {
        self.ranks[Self::place(state)]
    }

    fn shortest(mut self) -> Option<Cycle> {
        let mut best: Option<Cycle> = None;
        for first in self.knot.edge_references() {
            // The shapes before this one have found the cycles that lack its own kind of edge.
            let is_own = match self.shape {
                Shape::Writes => *first.weight() == Edge::WriteWrite,
                Shape::Flow => *first.weight() == Edge::WriteRead,
                _ => *first.weight() == Edge::ReadWrite,
            };
            let most = best.as_ref().map_or(usize::MAX, |best| best.0.len() - 1);
            // In any other shape the first search succeeds. What this one gives up on, the next finds.
            let may_give_up = best.is_some() || self.shape == Shape::Single;
            if most < 2 || may_give_up && self.steps > STEPS_PER_EDGE * self.knot.edge_count() {
                break;
            } else if is_own {
                best = self.through(first, most).or(best);
            }
        }
        best
    }

    /// The shortest cycle that begins with an edge, of at most so many transactions. It searches breadth first.
    fn through(&mut self, first: EdgeReference<'a, Edge>, most: usize) -> Option<Cycle> {
        let (start, goal) = ((first.target(), self.shape == Shape::Nonadjacent), (first.source(), false));
        if self.rank(start) < self.rank(goal) || self.shape != Shape::Single && self.rank(start) != self.rank(goal) {
            return None;
        }
        let mut came_by = HashMap::<State, (bool, EdgeReference<Edge>), foldhash::fast::RandomState>::default();
        let mut queue = VecDeque::from([(1, start, (false, first))]);
        while let Some((length, state, way)) = queue.pop_front() {
            let Entry::Vacant(unseen) = came_by.entry(state) else { continue };
            unseen.insert(way);
            if state == goal {
                let earlier = |&(has_missed, edge): &(bool, EdgeReference<'a, Edge>)| {
                    (edge.id() != first.id()).then(|| came_by[&(edge.source(), has_missed)])
                };
                let edges = Vec::from_iter(std::iter::successors(Some(way), earlier));
                let step = |(_, edge): (_, EdgeReference<Edge>)| Some((self.knot[edge.source()]?, *edge.weight()));
                return Some(Cycle(edges.into_iter().rev().filter_map(step).collect()));
            }
            for edge in self.knot.edges(state.0) {
                self.steps += 1;
                let Some(after) = self.shape.after(state.1, *edge.weight()) else { continue };
                let next = (edge.target(), after);
                match *edge.weight() {
                    _ if self.rank(next) < self.rank(goal) => {}
                    Edge::Onward => queue.push_front((length, next, (state.1, edge))),
                    _ if length < most => queue.push_back((length + 1, next, (state.1, edge))),
                    _ => {}
                }
            }
        }
        None
    }
}
