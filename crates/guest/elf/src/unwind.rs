//! Finds a function's bounds in the index that a linker makes for unwinding, `.eh_frame_hdr`.

use core::ops::Range;

/// Version 1, with the encodings that every linker picks: 32-bit offsets and a 32-bit count.
const USUAL_FORM: [u8; 4] = [1, 0x1b, 0x03, 0x3b];
const TABLE_AT: u64 = 12;
/// Where a function's entry in `.eh_frame` has its start, which its length follows.
const START_AT: u64 = 8;

/// The function that holds `address`, by the index at `index`. `read` gives the four bytes at an address.
pub fn function_at(read: impl Fn(u64) -> Option<[u8; 4]>, index: u64, address: u64) -> Option<Range<u64>> {
    let number = |at| read(at).map(|bytes| u64::from(u32::from_le_bytes(bytes)));
    let offset_from = |base: u64, at| base.checked_add_signed(i32::from_le_bytes(read(at)?).into());
    let row = |nth: u64| index + TABLE_AT + 8 * nth;
    (read(index)? == USUAL_FORM).then_some(())?;
    let mut rows = 0..number(index + 8)?;
    while rows.end - rows.start > 1 {
        let middle = rows.start.midpoint(rows.end);
        *if offset_from(index, row(middle))? <= address { &mut rows.start } else { &mut rows.end } = middle;
    }
    let found = row(rows.next()?);
    let (start, entry) = (offset_from(index, found)?, offset_from(index, found + 4)?);
    // The entry names its own encodings elsewhere. If it gives the same start, they are the usual ones.
    (offset_from(entry + START_AT, entry + START_AT)? == start).then_some(())?;
    Some(start..start + number(entry + START_AT + 4)?).filter(|function| function.contains(&address))
}
