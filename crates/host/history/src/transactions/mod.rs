//! Transactions, by Adya's graphs of dependencies ("Weak Consistency", 1999), which are inferred from what clients saw as in
//! Kingsbury and Alvaro's "Elle" (2020). Snapshot isolation goes by Cerone and Gotsman's "Analysing Snapshot Isolation" (2016).

mod cycles;
mod graph;
mod lists;
mod words;

pub use lists::Lists;

use crate::Level;
use cycles::Shape;
use graph::Edge;

/// What a level forbids.
#[derive(Clone, Copy)]
struct Rules {
    /// Cycles of this shape, and of all before it.
    shape: Shape,
    /// The orders that count as dependencies too, each of which holds the one before it.
    orders: &'static [Edge],
}

impl Rules {
    fn of(level: Level) -> Self {
        use Level::*;
        let shape = match level {
            ReadUncommitted => Shape::Writes,
            ReadCommitted => Shape::Flow,
            SnapshotIsolation | StrongSessionSnapshotIsolation | StrongSnapshotIsolation => Shape::Nonadjacent,
            _ => Shape::Any,
        };
        let orders: &[Edge] = match level {
            StrongSessionSnapshotIsolation | StrongSessionSerializable => &[Edge::Process],
            StrongSnapshotIsolation | StrictSerializable => &[Edge::Process, Edge::Realtime],
            _ => &[],
        };
        Self { shape, orders }
    }

    fn reads_are_committed(self) -> bool {
        self.shape >= Shape::Flow
    }

    fn reads_repeat(self) -> bool {
        self.shape >= Shape::Single
    }
}
