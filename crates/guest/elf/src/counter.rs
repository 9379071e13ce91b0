//! Finding the instructions that read the time-stamp counter, and the pages that surely have no others.
//!
//! Their bytes turn up by chance within other instructions, and in tables among code. The first kind is told apart where a whole
//! function reads as code. A page with any that cannot be explained so is left in doubt.

use crate::{
    PAGE_BYTES,
    functions::Function,
    telltale::{length, whole_function},
};
use alloc::vec::Vec;
use core::ops::Range;
use rangemap::RangeSet;
use yaxpeax_x86::long_mode::Opcode;

pub const RDTSC: [u8; 2] = [0x0f, 0x31];
pub const RDTSCP: [u8; 3] = [0x0f, 0x01, 0xf9];
/// A file with more of either kind of finding is left in doubt as a whole.
const MOST: usize = 256;
const PIECE_BYTES: u64 = 64 << 10;

/// Offsets in a file, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Readers {
    /// The last byte of each.
    pub sites: Vec<u64>,
    /// The pages in which no other begins.
    pub sure_pages: Vec<Range<u64>>,
}

/// Searches the pages of some spans of a file, whose `functions` are in order.
pub(crate) fn find(
    read: &impl Fn(u64, usize) -> Option<Vec<u8>>,
    spans: impl Iterator<Item = Range<u64>>,
    functions: &[Function],
) -> Option<Readers> {
    let page_at = |offset: u64| offset / PAGE_BYTES * PAGE_BYTES..(offset | (PAGE_BYTES - 1)).saturating_add(1);
    let spans = spans.filter(|span| !span.is_empty());
    let mut sure: RangeSet<_> = spans.map(|span| page_at(span.start).start..page_at(span.end - 1).end).collect();
    let (mut suspects, mut sites) = (Vec::new(), Vec::new());
    for run in sure.iter() {
        for start in run.clone().step_by(PIECE_BYTES as usize) {
            let bytes = (run.end - start).min(PIECE_BYTES) as usize;
            let found = crate::telltale::suspects_where(&read(start, bytes + RDTSCP.len() - 1)?, is_suspect);
            suspects.extend(found.into_iter().filter(|at| *at < bytes).map(|at| start + at as u64));
        }
    }
    let function_at = |at: &u64| {
        let nth = functions.partition_point(|it| it.offsets.end <= *at);
        functions.get(nth).filter(|it| it.offsets.contains(at))
    };
    for own in suspects.chunk_by(|one, other| function_at(one).is_some_and(|it| it.offsets.contains(other))) {
        match function_at(&own[0]).and_then(|function| in_function(read, function, own)) {
            Some(found) => sites.extend(found),
            None => own.iter().for_each(|at| sure.remove(page_at(*at))),
        }
    }
    (sites.len().max(sure.len()) <= MOST).then(|| Readers { sites, sure_pages: sure.into_iter().collect() })
}

/// Whether a reader's bytes are anywhere in some code.
pub fn may_have_reader(code: &[u8]) -> bool {
    !crate::telltale::suspects_where(code, is_suspect).is_empty()
}

fn is_suspect(bytes: [u8; 3]) -> bool {
    (bytes[0] == RDTSC[0]) & ((bytes[1] == RDTSC[1]) | (bytes[1] == RDTSCP[1]) & (bytes[2] == RDTSCP[2]))
}

/// A function's readers, if all its other suspects lie within other instructions.
fn in_function(
    read: &impl Fn(u64, usize) -> Option<Vec<u8>>,
    function: &Function,
    suspects: &[u64],
) -> Option<Vec<u64>> {
    let Range { start, end } = function.offsets;
    let whole = whole_function(function, &read(start, (end - start) as usize)?)?;
    let readers = whole.instructions.iter().filter(|(_, it)| matches!(it.opcode(), Opcode::RDTSC | Opcode::RDTSCP));
    let sites = readers.map(|(at, it)| start + (at + length(it) - 1) as u64);
    (*suspects.last()? < start + whole.end as u64).then(|| sites.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sites, and whether the page is sure, where one function is followed by a table.
    fn found(code: &[&[u8]], table: &[u8]) -> (Vec<u64>, bool) {
        let (code, spans) = (code.concat(), core::iter::once(0..1));
        let file = [&code, table, &[0; 2 * PAGE_BYTES as usize]].concat();
        let read = |offset, len| file.get(offset as usize..)?.get(..len).map(<[u8]>::to_vec);
        let readers = find(&read, spans, &[Function { offsets: 0..code.len() as u64, is_sized: true }]).unwrap();
        (readers.sites, !readers.sure_pages.is_empty())
    }

    #[test]
    fn readers_are_told_from_bytes_within_other_instructions() {
        assert_eq!(found(&[&[0x90], &RDTSC, &RDTSCP, &[0xc3]], &[]), (alloc::vec![2, 5], true));
        // mov eax, 0x310f
        assert_eq!(found(&[&[0xb8], &RDTSC, &[0, 0, 0xc3]], &[]), (Vec::new(), true));
    }

    #[test]
    fn any_other_such_bytes_leave_their_page_in_doubt() {
        // A table, a jump into an operand, and bytes that are no code.
        assert!(!found(&[&[0xc3]], &RDTSC).1);
        assert!(!found(&[&[0xeb, 1, 0xb8], &RDTSC, &[0x90, 0x90, 0xc3]], &[]).1);
        assert!(!found(&[&[0xc3, 0x06], &RDTSC, &[0xc3]], &[]).1);
        // One that ends in the next page.
        assert!(!found(&[&[0xc3]], &[&[0; PAGE_BYTES as usize - 2][..], &RDTSCP].concat()).1);
    }
}
