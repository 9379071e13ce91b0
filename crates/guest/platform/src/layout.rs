//! The fixed addresses in every host process of a guest.

/// The size of a page.
pub const PAGE: usize = 4096;
/// Programs may map anything below this address.
pub const GUEST_END: usize = 0x7eef_ffff_f000;

/// Where the image is linked. `crates/guest/kernel-image/link.ld` repeats it, and so do the tests `damage.py` and `hostile.c`.
/// Sanitizers claim most lower addresses, and accept mappings only from 0x7e80_0000_0000 up.
pub(crate) const IMAGE: usize = 0x7ef0_0000_0000;
/// The only kernel memory that is private to a host process: `Private`, some pages to time, and two stacks.
pub(crate) const PRIVATE: usize = IMAGE + (16 << 20);
pub(crate) const STACK_BYTES: usize = 64 << 10;
pub(crate) const PROBES: usize = PRIVATE + PAGE;
pub(crate) const PROBE_PAGES: usize = 5;
pub(crate) const SIGNAL_STACK: usize = PROBES + PROBE_PAGES * PAGE;
/// The top of the stack on which a process waits while another has the baton.
pub(crate) const HOME_STACK_TOP: usize = SIGNAL_STACK + 2 * STACK_BYTES;
/// One more page is private, and can be run.
pub(crate) const STEP_PAGE: usize = HOME_STACK_TOP;
pub(crate) const DEVICE: usize = PRIVATE + (512 << 10);
pub(crate) const WARP_PAGE: usize = PRIVATE + (4 << 20);
const _: () = assert!(STEP_PAGE < DEVICE && DEVICE + size_of::<lockstep_device::Device>() <= WARP_PAGE);
const _: () = assert!(WARP_PAGE + size_of::<lockstep_device::ClusterPage>() <= ARENA);
/// What a member's processes share: the scheduler's stack, the statics, small blocks, and the rest of the heap, in that order.
pub(crate) const ARENA: usize = IMAGE + (32 << 20);
pub(crate) const ARENA_BYTES: usize = 16 << 30;
/// The scheduler's stack ends here. `link.ld` and `benches/train.py` repeat it.
#[cfg(feature = "runtime")]
pub(crate) const STATICS: usize = ARENA + (256 << 10);
/// Up to here the arena is densely used, and so may be [in huge pages](crate::huge_pages).
#[cfg(feature = "runtime")]
pub(crate) const SMALL_BLOCKS_END: usize = ARENA + (32 << 20);

unsafe extern "C" {
    safe static __text_end: [u8; 0];
    #[cfg(feature = "runtime")]
    safe static __statics_start: [u8; 0];
    #[cfg(feature = "runtime")]
    safe static __statics_end: [u8; 0];
}

/// The kernel's code.
pub(crate) fn text() -> core::ops::Range<usize> {
    IMAGE..(&raw const __text_end) as usize
}

/// The kernel's writable statics, in whole pages.
#[cfg(feature = "runtime")]
pub(crate) fn statics() -> core::ops::Range<usize> {
    (&raw const __statics_start) as usize..(&raw const __statics_end) as usize
}
