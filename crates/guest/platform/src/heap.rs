//! The kernel's allocator. A turn finds the caches cold, so a small block that is freed is the next to be handed out,
//! with no look at its neighbours. Blocks of up to a page lie together, apart from stacks and buffers, so that a few
//! [huge pages](crate::huge_pages) hold them all.

use crate::{
    Global, HostError,
    host::Result,
    huge_pages,
    layout::{PAGE, SMALL_BLOCKS_END},
};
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

type Zone = Talck<AssumeUnlockable, ErrOnOom>;

/// `talc` keeps holes in lists by ranges of sizes, and first searches the whole list whose range has the size that it needs.
/// Thousands there may be just too small. So a block, with its tag, is given the least size of a range.
fn fitting_any_hole(bytes: usize) -> usize {
    const TAG_BYTES: usize = size_of::<usize>();
    let range_bytes = match bytes + TAG_BYTES {
        ..256 => TAG_BYTES,
        256..512 => 2 * TAG_BYTES,
        whole => (1 << whole.ilog2()) / 4,
    };
    (bytes + TAG_BYTES).next_multiple_of(range_bytes) - TAG_BYTES
}

#[repr(C, align(64))]
pub(crate) struct Heap {
    spare: Global<[Cell<Spare>; SIZES]>,
    /// For blocks of up to a page, while it has room.
    dense: Zone,
    rest: Zone,
    /// What those two have given out.
    pub(crate) used_bytes: Global<Cell<usize>>,
}

impl Heap {
    pub(crate) const fn empty() -> Self {
        let spare = [const { Cell::new(Spare { first: ptr::null_mut(), count: 0 }) }; SIZES];
        let (dense, rest) = (Talc::new(ErrOnOom).lock(), Talc::new(ErrOnOom).lock());
        Self { spare: Global::new(spare), dense, rest, used_bytes: Global::new(Cell::new(0)) }
    }

    /// # Safety
    /// The memory must be writable, and have no other use from now on. The two parts must meet at [`SMALL_BLOCKS_END`].
    pub(crate) unsafe fn claim(&self, dense: Range<usize>, rest: Range<usize>) -> Result<()> {
        for (zone, memory) in [(&self.dense, dense), (&self.rest, rest)] {
            // SAFETY: as the caller promises.
            let claimed = unsafe { zone.lock().claim(Span::from_base_size(memory.start as *mut u8, memory.len())) };
            claimed.map_err(|()| HostError::NOMEM)?;
        }
        Ok(())
    }

    #[inline]
    fn zone_of(&self, block: *mut u8) -> &Zone {
        if block.addr() < SMALL_BLOCKS_END { &self.dense } else { &self.rest }
    }

    /// The list for a block that is small.
    #[inline]
    fn spare_for(&self, layout: Layout) -> Option<&Cell<Spare>> {
        self.spare.get((layout.size() - 1) / STEP_BYTES).filter(|_| layout.align() <= align_of::<Spare>())
    }

    /// What a block really has.
    #[inline]
    fn widened(&self, layout: Layout) -> Layout {
        let bytes = match self.spare_for(layout) {
            Some(_) => layout.size().next_multiple_of(STEP_BYTES),
            None if layout.size() <= PAGE => layout.size(),
            None => return layout,
        };
        Layout::from_size_align(fitting_any_hole(bytes), layout.align().max(align_of::<Spare>())).unwrap_or(layout)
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
        let (is_dense, layout) = (layout.size() <= PAGE, self.widened(layout));
        // SAFETY: as in `alloc`.
        let take_from = |zone: &Zone| Some(unsafe { zone.alloc(layout) }).filter(|block| !block.is_null());
        let dense = is_dense.then(|| take_from(&self.dense)).flatten();
        dense.inspect(|block| huge_pages::note_used(block.addr()));
        self.count(dense.or_else(|| take_from(&self.rest)).unwrap_or_default(), 0, layout.size())
    }

    #[inline(never)]
    unsafe fn give_back(&self, block: *mut u8, layout: Layout) {
        self.count(block, self.widened(layout).size(), 0);
        // SAFETY: as in `dealloc`.
        unsafe { self.zone_of(block).dealloc(block, self.widened(layout)) }
    }
}

// SAFETY: the zone that a block lies in gives it out and takes it back with its widened layout, which is at least the one asked for. All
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
        // SAFETY: the caller got the block for this layout, and promises that the new one is valid. A block of over
        // a page is from `rest`, and has just its own layout.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            if layout.size().min(new_size) > PAGE {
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
