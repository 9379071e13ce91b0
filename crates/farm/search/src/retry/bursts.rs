//! The moments at which members work most. A bug that prints nothing is still open only from one piece of work to another.

use itertools::Itertools;
use lockstep_record::Timeline;
use std::{cmp::Reverse, ops::Range};

/// Two for each bucket of a timeline in which these members ran, the busiest first: its middle and its end.
pub fn times_ns(timeline: &Timeline, members: &[u16], within_ns: &Range<u64>) -> impl Iterator<Item = [u64; 2]> {
    let series = members.iter().filter_map(|member| timeline.busy_ns.get(usize::from(*member)));
    let buckets = series.flat_map(|series| series.iter().zip(1u64..)).filter(|(busy_ns, _)| **busy_ns > 0);
    let ends_ns = buckets.sorted_by_key(|(busy_ns, _)| Reverse(**busy_ns)).map(|(_, nth)| nth * timeline.bucket_ns);
    let times_ns = ends_ns.unique().map(|end_ns| [end_ns - timeline.bucket_ns / 2, end_ns]);
    times_ns.filter(|both| both.iter().all(|at_ns| within_ns.contains(at_ns)))
}
