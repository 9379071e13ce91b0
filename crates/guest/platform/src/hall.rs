//! A trial: a cluster's members share their host processes, and all position-independent programs run in one, the *hall*.
//!
//! One copy of the kernel's statics is live, and passing the turn swaps it for another member's. Each member has its own
//! heap, device and descriptors, and its own *plots*: ranges of addresses, each for one program.
//! It has no forks of a cluster and no memory caps, and takes at most 16 members.

use crate::{Global, cpu, layout};
use core::{
    cell::Cell,
    ops::Range,
    ptr::copy_nonoverlapping,
    sync::atomic::{Ordering, compiler_fence},
};
use lockstep_device::layout::{MEMORY_FD, STORE_FD};

pub(crate) const MOST_MEMBERS: usize = 16;
/// A member's area has its saved statics, its main stack, its heap and lastly its device.
pub(crate) const AREA_BYTES: usize = layout::HEAP_BYTES / MOST_MEMBERS;
pub(crate) const DEVICE_BYTES: usize = 4 << 20;
const PLOT_BYTES: usize = 256 << 30;
const PLOTS_EACH: usize = 28;

/// A bit for each member that has had a turn.
#[unsafe(link_section = ".common")]
static STARTED: Global<Cell<u32>> = Global::new(Cell::new(1));
#[unsafe(link_section = ".common")]
pub(crate) static MEMBERS: Global<Cell<usize>> = Global::new(Cell::new(0));

static MEMBER: Global<Cell<usize>> = Global::new(Cell::new(0));
static TAKEN_PLOTS: Global<Cell<u32>> = Global::new(Cell::new(0));
/// That of the space last entered. Zero stands for all addresses.
pub(crate) static PLOT: Global<Cell<usize>> = Global::new(Cell::new(0));

#[inline]
pub(crate) fn member() -> usize {
    MEMBER.get()
}

pub(crate) fn area(member: usize) -> usize {
    layout::HEAP + member * AREA_BYTES
}

/// The number of a member's own descriptor.
pub(crate) fn fd_of(member: usize, number: i32) -> i32 {
    if number < MEMORY_FD { number } else { number + (STORE_FD + 1 - MEMORY_FD) * member as i32 }
}

pub(crate) fn fd(number: i32) -> i32 {
    fd_of(member(), number)
}

pub(crate) fn take_plot() -> Option<usize> {
    let nth = Some(TAKEN_PLOTS.get().trailing_ones() as usize).filter(|nth| *nth < PLOTS_EACH)?;
    TAKEN_PLOTS.update(|taken| taken | 1 << nth);
    Some(1 + member() * PLOTS_EACH + nth)
}

pub(crate) fn free_plot(plot: usize) {
    TAKEN_PLOTS.update(|taken| taken & !(1 << ((plot - 1) % PLOTS_EACH)));
}

/// The addresses that the program in view may map.
#[inline]
pub fn bounds() -> Range<usize> {
    match PLOT.get() {
        0 => 0x1_0000..layout::GUEST_END,
        plot => plot * PLOT_BYTES..(plot + 1) * PLOT_BYTES,
    }
}

/// Makes another member's kernel the live one. It must be called on the home stack.
pub(crate) fn swap_in(next: usize) {
    let (own, live) = (member(), layout::swapped());
    if next == own {
        return;
    }
    cpu::unload();
    compiler_fence(Ordering::SeqCst);
    // SAFETY: no static is borrowed on the home stack, and each area begins with room for them.
    unsafe {
        copy_nonoverlapping(live.start as *const u8, area(own) as *mut u8, live.len());
        copy_nonoverlapping(area(next) as *const u8, live.start as *mut u8, live.len());
    }
    compiler_fence(Ordering::SeqCst);
    if STARTED.replace(STARTED.get() | 1 << next) & 1 << next == 0 {
        MEMBER.set(next);
        #[cfg(feature = "runtime")]
        crate::runtime::start_member();
    }
}
