//! The two read-only trees under a member's disk.
//!
//! They are read by path, since a descriptor would belong to only one host process.
//! The kernel resolves symbolic links itself, and none is followed at the end of a path.

use crate::{
    Global, HostError,
    host::{self, BAD_ARGUMENTS, Result, fixed_fd, host_failed, only_errors, private},
    layout::PAGE,
    user::Sink,
};
use alloc::{
    collections::BTreeMap,
    ffi::CString,
    rc::{Rc, Weak},
    vec::Vec,
};
use core::{
    cell::{Cell, RefCell},
    ffi::CStr,
    mem::MaybeUninit,
};
use linux_raw_sys::general::{__NR_close, __NR_pread64};
use lockstep_device::{
    FileId,
    layout::{BASE_FD, FILES_FD, MAX_MODE_RECORD_BYTES, MODE_ATTRIBUTE},
};
use rustix::{
    fd::{BorrowedFd, IntoRawFd, OwnedFd},
    fs::{self, AtFlags, Mode, OFlags, RawDir},
};

pub use rustix::fs::{FileType, Stat};

/// What a tree that is whole can answer to a path.
const OF_THE_PATH: &[HostError] =
    &[HostError::NOENT, HostError::NOTDIR, HostError::NAMETOOLONG, HostError::ACCESS, HostError::PERM];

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

    /// Opens a file or folder that has been seen, so it must still be there.
    fn open(self, path: &CStr) -> Result<OwnedFd> {
        let file = fs::openat(self.root(), path, OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK, Mode::empty());
        only_errors(file, &[HostError::ACCESS, HostError::PERM], format_args!("open {path:?}"))
    }

    fn stat_on_host(self, path: &CStr) -> Result<Stat> {
        only_errors(
            fs::statat(self.root(), path, AtFlags::SYMLINK_NOFOLLOW),
            OF_THE_PATH,
            format_args!("find {path:?}"),
        )
    }

    /// A file's status, and its capabilities if it has any. These, the mode and the owners are those that guests see,
    /// which the host's file may be unable to have.
    pub fn describe(self, path: &CStr) -> Result<(Stat, Vec<u8>)> {
        let (mut stat, mut record) = (self.stat_on_host(path)?, [0; MAX_MODE_RECORD_BYTES]);
        let mut capabilities = Vec::new();
        if stat.st_mode & Mode::SVTX.bits() != 0
            && matches!(FileType::from_raw_mode(stat.st_mode), FileType::RegularFile | FileType::Directory)
            && let Ok(len @ (2 | 10..)) = self.read_mode(path, &mut record)
        {
            stat.st_mode = stat.st_mode & !0o7777 | u32::from(u16::from_le_bytes([record[0], record[1]])) & 0o7777;
            capabilities.extend(record.get(10..len).unwrap_or_default());
        }
        let id_at = |at: usize| u32::from_le_bytes(core::array::from_fn(|byte| record[at + byte]));
        (stat.st_uid, stat.st_gid) = (id_at(2), id_at(6));
        Ok((stat, capabilities))
    }

    fn read_mode(self, path: &CStr, record: &mut [u8]) -> Result<usize> {
        let unmarked = [HostError::NODATA, HostError::NOTSUP, HostError::RANGE, HostError::ACCESS, HostError::PERM];
        only_errors(fs::fgetxattr(self.open(path)?, MODE_ATTRIBUTE, record), &unmarked, format_args!("read {path:?}"))
    }

    pub fn read_link(self, path: &CStr) -> Result<Vec<u8>> {
        let target = fs::readlinkat(self.root(), path, Vec::new());
        only_errors(target.map(CString::into_bytes), &[], format_args!("read {path:?}"))
    }

    /// Calls `each` with every name in a folder but `.` and `..`, its type, which may be unknown, and its inode number.
    pub fn read_dir(self, path: &CStr, mut each: impl FnMut(&[u8], FileType, u64)) -> Result<()> {
        let mut buffer = [MaybeUninit::uninit(); 8192];
        let mut entries = RawDir::new(self.open(path)?, &mut buffer);
        while let Some(entry) = entries.next() {
            let entry = only_errors(entry, &[], format_args!("list {path:?}"))?;
            let name = entry.file_name().to_bytes();
            if name != b"." && name != b".." {
                each(name, entry.file_type(), entry.ino());
            }
        }
        Ok(())
    }
}

/// Hears of a file whose contents are read or mapped.
pub type OnUse = fn(Layer, &CStr);

/// A regular file in a layer.
pub struct BaseFile {
    pub layer: Layer,
    pub path: CString,
    pub identity: Cell<FileId>,
    id: u64,
    size: u64,
    modified: Cell<(i64, u64)>,
    on_first_opening: Cell<Option<OnUse>>,
    on_first_use: Cell<Option<OnUse>>,
}

/// The few base files that a host process keeps open: an id, or zero, and a descriptor.
pub(crate) type OpenFiles = [Cell<(u64, i32)>; 16];

/// By id.
static FILES: Global<RefCell<BTreeMap<u64, Weak<BaseFile>>>> = Global::new(RefCell::new(BTreeMap::new()));

fn identity(stat: &Stat) -> FileId {
    [stat.st_dev, stat.st_ino, stat.st_ctime as u64, stat.st_ctime_nsec]
}

/// Takes the inodes and times that a restored member's files have on this host. The agent has checked the contents of the
/// layers that `is_checked` picks. In another, a file must have its time to the second, or it is lost when it is next read.
pub fn find_files_again(is_checked: impl Fn(Layer) -> bool) {
    for file in FILES.borrow().values().filter_map(Weak::upgrade) {
        if let Ok(now) = file.layer.stat_on_host(&file.path)
            && (is_checked(file.layer) || now.st_mtime == file.modified.get().0)
        {
            file.identity.set(identity(&now));
            file.modified.set((now.st_mtime, now.st_mtime_nsec));
        }
    }
}

impl Drop for BaseFile {
    fn drop(&mut self) {
        FILES.borrow_mut().remove(&self.id);
    }
}

impl BaseFile {
    /// Does not touch the host.
    pub fn new(layer: Layer, path: CString, stat: &Stat, on_first_opening: OnUse, on_first_use: OnUse) -> Rc<Self> {
        static LAST_ID: Global<Cell<u64>> = Global::new(Cell::new(0));
        LAST_ID.set(LAST_ID.get() + 1);
        let file = Rc::new(Self {
            layer,
            path,
            identity: identity(stat).into(),
            id: LAST_ID.get(),
            size: stat.st_size as u64,
            modified: (stat.st_mtime, stat.st_mtime_nsec).into(),
            on_first_opening: Cell::new(Some(on_first_opening)),
            on_first_use: Cell::new(Some(on_first_use)),
        });
        FILES.borrow_mut().insert(file.id, Rc::downgrade(&file));
        file
    }

    pub fn read(&self, offset: u64, to: Sink) -> Result<usize> {
        let (address, len) = to.into_raw()?;
        // SAFETY: a sink may be written.
        let read = unsafe { host::call(__NR_pread64, [self.host_fd()? as usize, address, len, offset as usize]) };
        if read == Ok(0) && len > 0 && offset < self.size {
            self.lost();
        }
        only_errors(read, BAD_ARGUMENTS, format_args!("read {:?}", self.path))
    }

    /// Takes note that a mapped page could not be read, which is a program's own fault only past the file's end.
    pub fn note_unreadable_page(&self, offset: u64) {
        if offset < self.size.next_multiple_of(PAGE as u64) {
            self.lost();
        }
    }

    pub fn note_opening(&self) {
        self.on_first_opening.take().inspect(|tell| tell(self.layer, &self.path));
    }

    pub fn note_use(&self) {
        self.note_opening();
        self.on_first_use.take().inspect(|tell| tell(self.layer, &self.path));
    }

    fn lost(&self) -> ! {
        host_failed(host::HostError::STALE, format_args!("read {:?} as it was when the guest first saw it", self.path))
    }

    /// A descriptor that is good until the next call of this function.
    pub(crate) fn host_fd(&self) -> Result<i32> {
        let open_files = &private().open_files;
        let with_id = |id| open_files.iter().find(|entry| entry.get().0 == id);
        let entry = with_id(self.id).or_else(|| with_id(0)).unwrap_or(&open_files[self.id as usize % open_files.len()]);
        if entry.get().0 != self.id {
            self.note_use();
            replace(entry, (self.id, self.layer.open(&self.path)?.into_raw_fd()));
            // An upgrade of the host would otherwise give the new file's bytes, at the old one's length.
            let now = self.layer.stat_on_host(&self.path);
            if !now.is_ok_and(|now| {
                (now.st_size as u64, (now.st_mtime, now.st_mtime_nsec)) == (self.size, self.modified.get())
            }) {
                self.lost();
            }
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
