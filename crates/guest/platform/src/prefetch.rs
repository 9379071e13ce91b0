//! Asking for memory before it is needed.
//!
//! A thread that has slept finds its objects out of the caches, and would wait for each in turn as it follows pointers. The CPU
//! can fetch a dozen in the time of one: journal/first-touches.md. None of this changes anything, whatever the address.

use crate::layout::IMAGE;
use core::{
    arch::{
        asm,
        x86_64::{_MM_HINT_T0, _mm_prefetch},
    },
    ops::Range,
};

const LINE_BYTES: usize = 64;

#[inline]
pub(crate) fn line(address: usize) {
    // SAFETY: it is only a hint.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(core::ptr::without_provenance(address)) };
}

#[inline]
pub(crate) fn lines(range: Range<usize>) {
    (range.start & !(LINE_BYTES - 1)..range.end).step_by(LINE_BYTES).for_each(line);
}

/// Fetches all of an object.
#[inline]
pub fn whole<T>(object: *const T) {
    (0..size_of::<T>() + LINE_BYTES - 1).step_by(LINE_BYTES).for_each(|offset| line(object.addr() + offset));
}

/// Fetches the start of each of the kernel's objects that this one seems to point at.
#[inline]
pub fn pointees<T>(object: &T) {
    let start = core::ptr::from_ref(object).expose_provenance();
    // SAFETY: these are the object's own bytes.
    unsafe { pointees_in(start..start + size_of::<T>() / 8 * 8) };
}

/// # Safety
/// The range must be whole words that can be read.
#[inline]
pub(crate) unsafe fn pointees_in(words: Range<usize>) {
    // SAFETY: as the caller promises. This is assembly since some of the words are padding, which Rust may not read.
    unsafe {
        asm!(
            "jmp 3f",
            "2: mov {word}, [{at}]; cmp dword ptr [{at} + 4], {upper_half}; cmovne {word}, {at}",
            "prefetcht0 [{word}]; add {at}, 8",
            "3: cmp {at}, {end}; jb 2b",
            at = inout(reg) words.start => _,
            end = in(reg) words.end,
            word = out(reg) _,
            upper_half = const IMAGE >> 32,
            options(readonly, nostack),
        );
    }
}
