//! The kernel's allocator. A turn finds the caches cold, so a small block that is freed is the next to be handed out,
//! with no look at its neighbours.

use crate::{Global, HostError, host::Result};
use core::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ops::Range,
    ptr,
};
use talc::{ErrOnOom, Span, Talc, Talck, locking::AssumeUnlockable};

/// Small blocks come in this many sizes, which are this far apart.
const SIZES: usize = 16;
const STEP_BYTES: usize = 32;
/// So many of each size are kept for use again.
const MOST_SPARE: usize = 32;

/// A list of spare blocks. Its first holds the rest of it.
#[derive(Clone, Copy)]
struct Spare {
    first: *mut Spare,
    count: usize,
}

#[repr(C, align(64))]
pub(crate) struct Heap {
    spare: Global<[Cell<Spare>; SIZES]>,
    rest: Talck<AssumeUnlockable, ErrOnOom>,
    /// What `rest` has given out.
    pub(crate) used_bytes: Global<Cell<usize>>,
}

impl Heap {
    pub(crate) const fn empty() -> Self {
        let spare = [const { Cell::new(Spare { first: ptr::null_mut(), count: 0 }) }; SIZES];
        Self { spare: Global::new(spare), rest: Talc::new(ErrOnOom).lock(), used_bytes: Global::new(Cell::new(0)) }
    }

    /// # Safety
    /// The memory must be writable, and have no other use from now on.
    pub(crate) unsafe fn claim(&self, memory: Range<usize>) -> Result<()> {
        // SAFETY: as the caller promises.
        let claimed = unsafe { self.rest.lock().claim(Span::from_base_size(memory.start as *mut u8, memory.len())) };
        claimed.map(drop).map_err(|()| HostError::NOMEM)
    }

    /// The list for a block that is small.
    #[inline]
    fn spare_for(&self, layout: Layout) -> Option<&Cell<Spare>> {
        self.spare.get((layout.size() - 1) / STEP_BYTES).filter(|_| layout.align() <= align_of::<Spare>())
    }

    /// What a block really has.
    #[inline]
    fn widened(&self, layout: Layout) -> Layout {
        let small = Layout::from_size_align(layout.size().next_multiple_of(STEP_BYTES), align_of::<Spare>());
        self.spare_for(layout).and(small.ok()).unwrap_or(layout)
    }

    /// Notes a block's change of size, unless there was no room for it.
    fn count(&self, block: *mut u8, old_bytes: usize, new_bytes: usize) -> *mut u8 {
        if !block.is_null() {
            self.used_bytes.update(|used| used - old_bytes + new_bytes);
        }
        block
    }

    #[inline(never)]
    unsafe fn alloc_afresh(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`.
        self.count(unsafe { self.rest.alloc(self.widened(layout)) }, 0, self.widened(layout).size())
    }

    #[inline(never)]
    unsafe fn give_back(&self, block: *mut u8, layout: Layout) {
        self.count(block, self.widened(layout).size(), 0);
        // SAFETY: as in `dealloc`.
        unsafe { self.rest.dealloc(block, self.widened(layout)) }
    }
}

// SAFETY: `rest` gives out and takes back every block with its widened layout, which is at least the one asked for. All
// blocks of a list have the same one, with room for a `Spare`, and a block is on a list only while nobody has it.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match self.spare_for(layout).filter(|list| list.get().count > 0) {
            // SAFETY: `dealloc` wrote the rest of the list there.
            Some(list) => list.replace(unsafe { list.get().first.read() }).first.cast(),
            // SAFETY: the size is not zero, as the caller promises.
            None => unsafe { self.alloc_afresh(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match self.spare_for(layout).filter(|list| list.get().count < MOST_SPARE) {
            Some(list) => {
                let spare = Spare { first: block.cast(), count: list.get().count + 1 };
                // SAFETY: the caller has given the block up, and it is large enough and aligned.
                unsafe { spare.first.write(list.replace(spare)) }
            }
            // SAFETY: the caller got the block for this layout.
            None => unsafe { self.give_back(block, layout) },
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller got the block for this layout, and promises that the new one is valid. A block that is not
        // small has just its own layout.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            if self.spare_for(layout).or(self.spare_for(new_layout)).is_none() {
                return self.count(self.rest.realloc(block, layout, new_size), layout.size(), new_size);
            }
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}
