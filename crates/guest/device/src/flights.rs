//! When the packets that wait on slow links will be in flight, which is for the last base latency before each arrives.

use crate::word::Word;
use core::ops::Range;

/// Spans of time, in order, of which no two touch. It has room for twice `HALF`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[repr(C)]
pub(crate) struct Flights<const HALF: usize> {
    count: Word,
    spans: [[[Word; 2]; 2]; HALF],
}

impl<const HALF: usize> Flights<HALF> {
    #[inline]
    fn used(&self) -> &[[Word; 2]] {
        &self.spans.as_flattened()[..self.count.size().min(2 * HALF)]
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.used().iter().map(|[start, end]| start.get()..end.get())
    }

    pub fn clear(&self) {
        self.count.set(0);
    }

    /// Returns whether there was room.
    pub fn add(&self, span_ns: Range<u64>) -> bool {
        let used = self.used();
        let first = used.partition_point(|[_, end]| end.get() < span_ns.start);
        let touched = first..used.partition_point(|[start, _]| start.get() <= span_ns.end).max(first);
        let has_room = !touched.is_empty() || used.len() < 2 * HALF;
        if has_room {
            let join = |all: Range<u64>, [start, end]: &[Word; 2]| all.start.min(start.get())..all.end.max(end.get());
            self.splice(used.len(), touched.clone(), Some(used[touched].iter().fold(span_ns, join)));
        }
        has_room
    }

    /// Drops those that have ended by this time.
    #[inline]
    pub fn forget(&self, now_ns: u64) {
        let ended = self.iter().take_while(|span| span.end <= now_ns).count();
        if ended > 0 {
            self.splice(self.used().len(), 0..ended, None);
        }
    }

    fn splice(&self, count: usize, old: Range<usize>, new: Option<Range<u64>>) {
        let (spans, end) = (self.spans.as_flattened(), old.start + usize::from(new.is_some()));
        let set = |at: usize, start_ns, end_ns| (spans[at][0].set(start_ns), spans[at][1].set(end_ns)).0;
        let shift = |at: usize| set(at - old.end + end, spans[at][0].get(), spans[at][1].get());
        if end > old.end {
            (old.end..count).rev().for_each(shift);
        } else if end < old.end {
            (old.end..count).for_each(shift);
        }
        new.into_iter().for_each(|span| set(old.start, span.start, span.end));
        self.count.set((count + end - old.end) as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::vec::Vec;

    proptest::proptest! {
        #[test]
        fn the_spans_cover_just_what_was_added_and_has_not_ended(
            steps in proptest::collection::vec((0..60u64, proptest::bool::weighted(0.1)), 0..40),
        ) {
            // SAFETY: it is made of atomic integers.
            let (flights, mut covered): (Flights<3>, u64) = (unsafe { core::mem::zeroed() }, 0);
            let mut now_ns = 0;
            for (at_ns, is_lived) in steps {
                if is_lived {
                    now_ns = now_ns.max(at_ns);
                    flights.forget(now_ns);
                    assert!(flights.iter().all(|span| span.end > now_ns));
                } else if flights.add(at_ns..at_ns + 3) {
                    covered |= 0b111 << at_ns;
                } else {
                    assert_eq!(flights.iter().count(), 6);
                }
                let spans = Vec::from_iter(flights.iter());
                assert!(spans.windows(2).all(|pair| pair[0].end < pair[1].start));
                assert_eq!(spans.into_iter().flatten().fold(0, |all, at_ns| all | 1u64 << at_ns) >> now_ns, covered >> now_ns);
            }
        }
    }
}
