//! A page of each process in the kernel's half, from which a program can run a copy of one instruction.

use crate::layout::{PAGE, STEP_PAGE};

pub const ADDRESS: usize = STEP_PAGE;

pub fn write(code: &[u8]) {
    assert!(code.len() <= PAGE);
    // SAFETY: start-up maps this page in each process, and no reference points into it.
    unsafe { core::ptr::copy_nonoverlapping(code.as_ptr(), ADDRESS as *mut u8, code.len()) }
}
