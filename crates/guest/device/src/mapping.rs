//! The agent's view of memory that it shares with a guest.

use crate::{ClusterPage, Device, WarpPage};
use core::{ops::Deref, ptr::NonNull};
use rustix::{
    fd::AsFd,
    io::{Errno, Result},
    mm::{self, MapFlags, ProtFlags},
};

/// A type that can be laid over a shared file.
///
/// # Safety
/// Every bit pattern must be valid, and every byte must be inside an atomic or an `UnsafeCell`.
pub unsafe trait SharedLayout: Sync {}

// SAFETY: it is made of atomics and of byte arrays in `UnsafeCell`s.
unsafe impl SharedLayout for Device {}
// SAFETY: it is made of atomics.
unsafe impl SharedLayout for WarpPage {}
// SAFETY: it is made of atomics and of a byte array in an `UnsafeCell`.
unsafe impl SharedLayout for ClusterPage {}

/// The start of a file, mapped shared.
pub struct Mapped<T: SharedLayout>(NonNull<T>);

// SAFETY: it owns its mapping, which belongs to no thread, and `T` is `Sync`.
unsafe impl<T: SharedLayout> Send for Mapped<T> {}
// SAFETY: it only hands out `&T`, and `T` is `Sync`.
unsafe impl<T: SharedLayout> Sync for Mapped<T> {}

impl<T: SharedLayout> Mapped<T> {
    /// Maps a file of at least `size_of::<T>()` bytes. Shrinking it later raises SIGBUS.
    pub fn new(file: impl AsFd) -> Result<Self> {
        if rustix::fs::fstat(&file)?.st_size.unsigned_abs() < size_of::<T>() as u64 {
            return Err(Errno::INVAL);
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: with a null address the host picks unused pages, so nothing is replaced.
        let start = unsafe { mm::mmap(core::ptr::null_mut(), size_of::<T>(), access, MapFlags::SHARED, file, 0)? };
        NonNull::new(start.cast()).map(Self).ok_or(Errno::NOMEM)
    }
}

impl<T: SharedLayout> Deref for Mapped<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: the mapping is page-aligned, covers a `T` and lives as long as `self`,
        // and `SharedLayout` allows any contents and outside writes.
        unsafe { self.0.as_ref() }
    }
}

impl<T: SharedLayout> Drop for Mapped<T> {
    fn drop(&mut self) {
        // SAFETY: these are the pages that `new` mapped, and no borrow of `self` is left.
        let _ = unsafe { mm::munmap(self.0.as_ptr().cast(), size_of::<T>()) };
    }
}
