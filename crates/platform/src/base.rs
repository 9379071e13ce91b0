//! The two read-only trees under a member's disk.
//!
//! They are read by path, since a descriptor would belong to only one host process.
//! The kernel resolves symbolic links itself, and none is followed at the end of a path.

use crate::{
    Global,
    host::{self, Result, fixed_fd, private},
    user::Sink,
};
use alloc::{ffi::CString, vec::Vec};
use core::{cell::Cell, ffi::CStr, mem::MaybeUninit};
use linux_raw_sys::general::{__NR_close, __NR_pread64};
use lockstep_device::layout::{BASE_FD, FILES_FD, MODE_ATTRIBUTE};
use rustix::{
    fd::{BorrowedFd, IntoRawFd, OwnedFd},
    fs::{self, AtFlags, Mode, OFlags, RawDir},
};

pub use rustix::fs::{FileType, Stat};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layer {
    /// The base system.
    Base,
    /// The member's `files`.
    Files,
}

/// Paths are relative to the layer's root, which is itself `c"."`.
impl Layer {
    fn root(self) -> BorrowedFd<'static> {
        fixed_fd(if self == Layer::Base { BASE_FD } else { FILES_FD })
    }

    fn open(self, path: &CStr) -> Result<OwnedFd> {
        fs::openat(self.root(), path, OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK, Mode::empty())
    }

    /// The mode is the one that guests see, which may have bits that the host's file must not.
    pub fn stat(self, path: &CStr) -> Result<Stat> {
        let (mut stat, mut mode) = (fs::statat(self.root(), path, AtFlags::SYMLINK_NOFOLLOW)?, [0; 2]);
        if stat.st_mode & Mode::SVTX.bits() != 0
            && self.open(path).and_then(|file| fs::fgetxattr(file, MODE_ATTRIBUTE, &mut mode)) == Ok(2)
        {
            stat.st_mode = stat.st_mode & !0o7777 | u32::from(u16::from_le_bytes(mode)) & 0o7777;
        }
        Ok(stat)
    }

    pub fn read_link(self, path: &CStr) -> Result<Vec<u8>> {
        fs::readlinkat(self.root(), path, Vec::new()).map(CString::into_bytes)
    }

    /// Calls `each` with every name in a folder but `.` and `..`, its type, which may be unknown, and its inode number.
    pub fn read_dir(self, path: &CStr, mut each: impl FnMut(&[u8], FileType, u64)) -> Result<()> {
        let mut buffer = [MaybeUninit::uninit(); 8192];
        let mut entries = RawDir::new(self.open(path)?, &mut buffer);
        while let Some(entry) = entries.next() {
            let entry = entry?;
            let name = entry.file_name().to_bytes();
            if name != b"." && name != b".." {
                each(name, entry.file_type(), entry.ino());
            }
        }
        Ok(())
    }
}

/// A regular file in a layer.
pub struct BaseFile {
    layer: Layer,
    path: CString,
    id: u64,
}

/// The few base files that a host process keeps open: an id, or zero, and a descriptor.
pub(crate) type OpenFiles = [Cell<(u64, i32)>; 8];

impl BaseFile {
    /// Does not touch the host.
    pub fn new(layer: Layer, path: CString) -> Self {
        static LAST_ID: Global<Cell<u64>> = Global::new(Cell::new(0));
        LAST_ID.set(LAST_ID.get() + 1);
        Self { layer, path, id: LAST_ID.get() }
    }

    pub fn read(&self, offset: u64, to: Sink) -> Result<usize> {
        let (address, len) = to.into_raw()?;
        // SAFETY: a sink may be written.
        unsafe { host::call(__NR_pread64, [self.host_fd()? as usize, address, len, offset as usize]) }
    }

    /// A descriptor that is good until the next call of this function.
    pub(crate) fn host_fd(&self) -> Result<i32> {
        let open_files = &private().open_files;
        let entry = &open_files[self.id as usize % open_files.len()];
        if entry.get().0 != self.id {
            replace(entry, (self.id, self.layer.open(&self.path)?.into_raw_fd()));
        }
        Ok(entry.get().1)
    }
}

fn replace(entry: &Cell<(u64, i32)>, new: (u64, i32)) {
    if let (1.., old_fd) = entry.replace(new) {
        // SAFETY: the table owned that descriptor, and no longer lists it.
        let _ = unsafe { host::call(__NR_close, [old_fd as usize]) };
    }
}

/// Closes the base file that this process keeps open under this number, if there is one.
pub(crate) fn free_number(fd: i32) {
    private().open_files.iter().filter(|entry| entry.get().1 == fd).for_each(|entry| replace(entry, (0, 0)));
}
