//! A failure that came before its fork. Its run had only the trunk's faults, but it is that of each branch that was yet to come.

use crate::{edits, run::pair};
use lockstep_episode::{Episode, Fault, ForkPoint, Span};

/// The faults of each written branch of `file` that was yet to be forked when a run ended, with the trunk's.
pub fn plans(file: &Episode, failed: &Episode, end_ns: u64) -> Vec<Vec<Fault>> {
    let is_trunk =
        failed.as_branch.iter().all(ForkPoint::is_to_own_seed) && !failed.faults.iter().any(|fault| fault.drawn);
    let to_come = file.branches.iter().filter(|it| is_trunk && it.is_written() && file.fork_time_ns(it) >= end_ns);
    to_come.map(|branch| file.only_branch(branch).faults).collect()
}

/// Has each fault of such a run last no longer than in the branch that is the first to undo it.
pub fn undo(spans: &mut [Span], file: &Episode, failed: &Episode, end_ns: u64) {
    let with_endings = |faults: Vec<Fault>| {
        let all = pair(&faults, file.latency_ns);
        (0..all.len()).flat_map(move |nth| edits::keep(&all, file.latency_ns, |other| other == nth).1)
    };
    let written = Vec::from_iter(plans(file, failed, end_ns).into_iter().flat_map(with_endings));
    let length_ns = |span: &Span| span.end.as_ref().map_or(u64::MAX, |end| end.at_ns - span.start.at_ns);
    for span in spans {
        // A shrink may have moved it.
        let alike = written.iter().filter(|it| it.start.action == span.start.action);
        let own = alike.min_by_key(|it| (it.start.at_ns.abs_diff(span.start.at_ns), length_ns(it)));
        if let Some(own) = own.filter(|own| length_ns(own) < length_ns(span))
            && span.start.at_ns + length_ns(own) >= end_ns
        {
            span.end = own.end.clone().map(|end| Fault { at_ns: span.start.at_ns + length_ns(own), ..end });
        }
    }
}
