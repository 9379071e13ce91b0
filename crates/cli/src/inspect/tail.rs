//! The part of a run that came after its last fault. Whether the cluster had recovered by then is for its driver to say.

use crate::print::{harmless, nanoseconds};
use lockstep_record::{EventKind, Record};
use serde::Serialize;
use std::fmt;

#[derive(Debug, PartialEq, Serialize)]
pub struct Tail<'a> {
    /// The last fault or recovery action, and its time.
    action: &'a str,
    at_ns: u64,
    cluster_ns: u64,
    /// The sum of the members' computing in it, and in the whole run.
    busy_ns: u64,
    all_busy_ns: u64,
}

impl<'a> Tail<'a> {
    /// A run with no fault has none, and a record that is full may lack the last.
    pub fn of(record: &'a Record) -> Option<Self> {
        let last = record.events.iter().rfind(|event| event.kind == EventKind::Fault);
        let last = last.filter(|_| record.events.len() < Record::MAX_EVENTS)?;
        let busy_from = |bucket| record.timeline.busy_ns.iter().flat_map(|series| series.iter().skip(bucket)).sum();
        Some(Self {
            action: &last.text,
            at_ns: last.at_ns,
            cluster_ns: record.clock_ns.saturating_sub(last.at_ns),
            busy_ns: busy_from(last.at_ns.div_ceil(record.timeline.bucket_ns.max(1)) as usize),
            all_busy_ns: busy_from(0),
        })
    }
}

impl fmt::Display for Tail<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            out,
            "\nAfter the last fault or recovery action, `{}` at {}:",
            harmless(self.action),
            nanoseconds(self.at_ns)
        )?;
        for (ns, all_ns, what) in [
            (self.cluster_ns, self.at_ns + self.cluster_ns, "of the cluster time"),
            (self.busy_ns, self.all_busy_ns, "of the members' computing"),
        ] {
            writeln!(out, "  {:>7} {:>3.0}% {what}", nanoseconds(ns), super::explain::percent(ns, all_ns))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_record::{Event, Timeline};

    #[test]
    fn it_has_only_what_surely_came_after_the_last_fault() {
        let event = |at_ns, kind| Event { at_ns, kind, member: None, text: "heal = true".into(), source: None };
        let timeline =
            Timeline { bucket_ns: 8, skipped_ns: Vec::new(), busy_ns: vec![vec![1, 2, 3, 4], vec![5, 6, 7]] };
        let mut record =
            Record { clock_ns: 32, timeline, events: vec![event(0, EventKind::Boot)], ..Record::default() };
        assert_eq!(Tail::of(&record), None);
        record.events.extend([event(3, EventKind::Fault), event(12, EventKind::Fault), event(31, EventKind::Exit)]);
        let tail = Tail { action: "heal = true", at_ns: 12, cluster_ns: 20, busy_ns: 14, all_busy_ns: 28 };
        assert_eq!(Tail::of(&record), Some(tail));
        record.events.resize(Record::MAX_EVENTS, event(31, EventKind::Exit));
        assert_eq!(Tail::of(&record), None);
    }
}
