//! Transactions, by Adya's graphs of dependencies ("Weak Consistency", 1999), which are inferred from what clients saw as in
//! Kingsbury and Alvaro's "Elle" (2020). Snapshot isolation goes by Cerone and Gotsman's "Analysing Snapshot Isolation" (2016).

mod cells;
mod cycles;
mod graph;
mod lists;
mod orders;
mod words;

pub use cells::Cells;
pub use lists::Lists;

use crate::{
    Level,
    history::{Line, expected},
    judgement::{Anomalies, Example},
    value::Value,
};
use cycles::Shape;
use graph::Edge;
use itertools::Itertools;

const OTHER_STEPS: &str = "a transaction ends with other steps than it was invoked with";

/// Whether a step writes, its key and its value.
type Step<'a> = (bool, Value<'a>, Value<'a>);

/// Those that write have this word, and the others `r`.
fn steps_of_line<'a>(line: &Line<'a>, write: &str) -> Result<impl Iterator<Item = Result<Step<'a>, String>>, String> {
    let step = move |step: Value<'a>| match step.items().and_then(Itertools::collect_tuple) {
        Some((word, key, value)) if [Some(write), Some("r")].contains(&word.text()) => {
            Ok((word.text() == Some(write), key, value))
        }
        _ => Err(expected(&format!(r#"["{write}", KEY, VALUE] or ["r", KEY, VALUE]"#), step)),
    };
    Ok(Line::list(line.value)?.map(step))
}

/// Notes that every order of the writes has a cycle, such as this one.
fn add_lack_of_order(found: &mut Anomalies, mut example: Example) {
    example.explanation =
        vec!["Every order of the writes that no read orders has a cycle, such as this one.".to_owned()];
    found.add("incompatible-order", || example);
}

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
