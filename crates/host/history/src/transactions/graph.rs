//! Which transactions must come before which. A transaction's node is its id.
//!
//! Where many come before many, their edges go through a further node, a *hub*, so that the graph stays linear in size.

use super::{Rules, cycles::Shape};
use crate::history::{Id, Operations, Outcome};
use itertools::Itertools;
use petgraph::{
    graph::{DiGraph, NodeIndex},
    visit::{DfsPostOrder, EdgeFiltered, Reversed},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edge {
    /// The later one wrote after the earlier one's write.
    WriteWrite,
    /// The later one read the earlier one's write.
    WriteRead,
    /// The earlier one missed the later one's write.
    ReadWrite,
    /// One client did both.
    Process,
    /// The earlier one ended before the later one began.
    Realtime,
    /// From a hub. It continues the edge that led there.
    Onward,
}

impl Edge {
    pub fn label(self) -> &'static str {
        match self {
            Self::WriteWrite => "ww",
            Self::WriteRead => "wr",
            Self::ReadWrite => "rw",
            Self::Process => "process",
            Self::Realtime | Self::Onward => "realtime",
        }
    }
}

/// Each node has its transaction, unless it is a hub.
pub type Graph = DiGraph<Option<Id>, Edge>;

pub struct Dependencies(pub Graph);

impl Dependencies {
    pub fn new(transactions: usize) -> Self {
        let mut graph = Graph::with_capacity(transactions, 4 * transactions);
        (0..transactions as Id).for_each(|id| _ = graph.add_node(Some(id)));
        Self(graph)
    }

    fn add_hub(&mut self) -> u32 {
        self.0.add_node(None).index() as u32
    }

    pub fn add_hub_to(&mut self, transactions: &[Id]) -> u32 {
        let hub = self.add_hub();
        transactions.iter().for_each(|id| self.add(hub, *id, Edge::Onward));
        hub
    }

    /// For a reader that is itself among the writers whom it missed, so that their hub would lead back to it.
    /// Two such readers make a cycle already, so only the first gets all its edges.
    pub fn add_misses_of_updater(&mut self, reader: Id, first: Id, writers: &[Id]) {
        let missed = if reader == first { writers } else { &[first] };
        missed.iter().for_each(|writer| self.add(reader, *writer, Edge::ReadWrite));
    }

    pub fn add(&mut self, from: u32, to: u32, edge: Edge) {
        if from != to {
            self.0.add_edge(NodeIndex::from(from), NodeIndex::from(to), edge);
        }
    }

    /// Each node's position in a likely order of commits: that of the ends, but each after all that it must follow.
    pub fn likely_order(&self, rules: Rules, operations: &Operations) -> Vec<u32> {
        let binds =
            EdgeFiltered::from_fn(&self.0, |edge| rules.shape == Shape::Any || *edge.weight() != Edge::ReadWrite);
        let (mut walk, mut places, mut next) = (DfsPostOrder::empty(&self.0), vec![0; self.0.node_count()], 0);
        for id in (0..operations.all.len() as Id).sorted_by_key(|id| operations[*id].done_by()) {
            walk.move_to(id.into());
            while let Some(node) = walk.next(Reversed(&binds)) {
                (places[node.index()], next) = (next, next + 1);
            }
        }
        places
    }

    /// Nothing is known to come after a transaction of unknown outcome.
    pub fn add_order(&mut self, order: Edge, operations: &Operations, is_committed: &[bool]) {
        let committed = (0..).zip(&operations.all).filter(|(id, _)| is_committed[*id as usize]);
        if order == Edge::Process {
            let mut latest = vec![None; operations.clients.len()];
            for (id, operation) in committed {
                let latest = &mut latest[operation.client as usize];
                latest.iter().for_each(|earlier| self.add(*earlier, id, order));
                *latest = if operation.outcome == Outcome::Done { Some(id) } else { *latest };
            }
            return;
        }
        // A chain of hubs stands for the passing of time.
        let done = committed.clone().filter(|(_, it)| it.outcome == Outcome::Done);
        let mut ends = Vec::from_iter(done.map(|(id, it)| (it.end, id)));
        ends.sort();
        let (mut ends, mut now) = (ends.into_iter().peekable(), None);
        for (id, operation) in committed {
            if ends.peek().is_some_and(|(end, _)| *end < operation.call) {
                let hub = self.add_hub();
                now.replace(hub).iter().for_each(|earlier| self.add(*earlier, hub, Edge::Onward));
                while let Some((_, earlier)) = ends.next_if(|(end, _)| *end < operation.call) {
                    self.add(earlier, hub, order);
                }
            }
            now.iter().for_each(|hub| self.add(*hub, id, Edge::Onward));
        }
    }
}
