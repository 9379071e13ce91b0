//! Sizing, sealing and flushing files.

use crate::{
    file::{OpenFile, position},
    machine,
    prelude::*,
    vfs::{
        Path,
        access::{Credentials, WRITE},
        anchor::{inode_of, location_of},
        at,
        handle::{Handle, note_modified, size_limit},
        path_faults,
        shared::{self, Uses},
        tree::{
            Body, Errors, Inode, Regular,
            durability::{self, Metadata, WHOLE_FILE},
        },
    },
};
use core::ops::Range;
use linux_raw_sys::general::*;
use lockstep_device::DiskRequest;

pub const CALLS: &[Call] = calls![
    __NR_truncate => truncate,
    __NR_ftruncate => ftruncate,
    __NR_fallocate => fallocate,
    __NR_fsync => |thread: &Thread, fd| fsync(thread, fd, Metadata::All),
    __NR_fdatasync => |thread: &Thread, fd| fsync(thread, fd, Metadata::Needed),
    __NR_sync => sync,
    __NR_syncfs => syncfs,
    __NR_sync_file_range => sync_file_range,
    __NR_fadvise64 => fadvise,
    __NR_readahead => readahead,
];

const SEALS: u32 = F_SEAL_SEAL | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE | F_SEAL_FUTURE_WRITE | F_SEAL_EXEC;
const SYNC_FILE_RANGE_WRITE: u32 = 2;
/// That, `SYNC_FILE_RANGE_WAIT_BEFORE` and `SYNC_FILE_RANGE_WAIT_AFTER`.
const SYNC_RANGE_FLAGS: u32 = 7;

fn resize(target: &Path, size: u64) -> Result<()> {
    let inode = target.inode();
    // As in Linux's /proc, a generated file has no size to change.
    if matches!(inode.body, Body::Text(_)) {
        return Ok(());
    }
    path_faults::require_writable(target)?;
    let file = inode.regular().ok_or(Errno::EINVAL)?;
    if size > file.size() {
        size_limit(size)?;
    }
    file.resize(inode, size)?;
    note_modified(target);
    Ok(())
}

fn truncate(_: &Thread, path: Addr, size: i64) -> Result<()> {
    let (size, target) = (position(size)?, at::lookup(AT_FDCWD, path, 0, 0)?);
    let inode = target.inode();
    if inode.is_directory() {
        return Err(Errno::EISDIR);
    }
    inode.regular().ok_or(Errno::EINVAL)?;
    if Uses::of(inode).is_run {
        return Err(Errno::ETXTBSY);
    }
    Credentials::effective().require(inode, WRITE)?;
    crate::vfs::leases::break_leases(target.dentry.own_inode(), true, true)?;
    target.inode_to_change()?;
    resize(&target, size)
}

fn ftruncate(thread: &Thread, fd: i32, size: i64) -> Result<()> {
    let (size, open) = (position(size)?, thread.files().get(fd)?);
    if open.is_writable() { resize(location_of(&open).current()?, size) } else { Err(Errno::EINVAL) }
}

fn fallocate(thread: &Thread, fd: i32, mode: u32, offset: i64, len: i64) -> Result<()> {
    let open = thread.files().get(fd)?;
    let range = Some(position(offset)?..position(offset)? + position(len)?).filter(|range| !range.is_empty());
    let (range, keep_size) = (range.ok_or(Errno::EINVAL)?, mode & FALLOC_FL_KEEP_SIZE != 0);
    let change: fn(&Regular, &Rc<Inode>, Range<u64>, bool) -> Result<()> = match mode & !FALLOC_FL_KEEP_SIZE {
        0 => Regular::allocate,
        FALLOC_FL_ZERO_RANGE => Regular::zero,
        FALLOC_FL_PUNCH_HOLE if keep_size => |file, inode, range, _| file.punch_hole(inode, range),
        _ => return Err(machine::unsupported(&format!("fallocate mode {mode:#x}"), Errno::EOPNOTSUPP)),
    };
    if !open.is_writable() {
        return Err(Errno::EBADF);
    }
    let target = location_of(&open).into_current()?;
    let inode = target.inode();
    let file = inode.regular().ok_or(if inode.kind() == S_IFIFO { Errno::ESPIPE } else { Errno::ENODEV })?;
    if mode & FALLOC_FL_ZERO_RANGE != 0 && inode.volume.kind.storage == crate::vfs::Storage::Memory {
        return Err(Errno::EOPNOTSUPP);
    }
    if !keep_size && range.end > file.size() {
        size_limit(range.end)?;
    }
    path_faults::require_writable(&target)?;
    if mode & FALLOC_FL_PUNCH_HOLE == 0 {
        path_faults::require_room(&target, file, || range.clone())?;
    }
    let bytes_before = file.occupied_bytes();
    change(file, inode, range, keep_size)?;
    if inode.volume.is_shared() && file.occupied_bytes() > bytes_before {
        shared::note_request(inode, DiskRequest::Room);
    }
    note_modified(&target);
    Ok(())
}

fn fsync(thread: &Thread, fd: i32, metadata: Metadata) -> Result<()> {
    let open = thread.files().get(fd)?;
    let handle = open.downcast::<Handle>().filter(|_| match &location_of(&open).as_last_seen().inode().body {
        // To a program, the file of assertions is a log of its own.
        Body::Text(text) => text.is_terminal,
        body => matches!(body, Body::Regular(_) | Body::Directory(_)),
    });
    handle.ok_or(Errno::EINVAL)?.flush(&WHOLE_FILE, metadata)
}

/// Flushes a range of a file for `msync`.
pub fn sync_mapped(open: &OpenFile, range: Range<u64>) -> Result<()> {
    open.downcast::<Handle>().map_or(Ok(()), |handle| handle.flush(&range, Metadata::Needed))
}

/// Serves a shared mapping's first store to a page, and gives the pages that may now be stored to.
pub fn admit_stores(open: &Rc<OpenFile>, page: u64) -> Result<Range<u64>> {
    // No such mapping is of a shared volume.
    let path = location_of(open).as_last_seen().clone();
    let (inode, file) = (path.inode(), path.inode().regular().ok_or(Errno::EFAULT)?);
    path_faults::require_room(&path, file, || page..page + PAGE as u64)?;
    let pages = file.admit_stores(inode, page, !path_faults::may_be_full())?;
    inode.touch();
    Ok(pages)
}

/// Gives nothing unless the file is on the disk.
fn with_cached<T>(open: &Rc<OpenFile>, work: impl FnOnce(&crate::vfs::tree::Regular) -> T) -> Option<T> {
    let inode = location_of(open).as_last_seen().inode().clone();
    inode.regular().filter(|_| inode.volume.is_disk()).map(work)
}

/// The pages around one that need nothing from the disk. If that one does, they are none.
/// No touch of a shared volume's pages is seen, so to map them counts as a read.
pub fn cached_around(open: &Rc<OpenFile>, page: u64) -> Range<u64> {
    shared::note_request(location_of(open).as_last_seen().inode(), DiskRequest::Read);
    with_cached(open, |file| file.cached_around(page)).unwrap_or(0..u64::MAX)
}

/// Waits until the cache has some pages of a mapping.
pub fn fetch_mapped(open: &Rc<OpenFile>, pages: &Range<u64>) -> Result<()> {
    let is_cached = || with_cached(open, |file| file.is_cached(pages)).unwrap_or(true);
    path_faults::before_read(location_of(open).as_last_seen(), is_cached)?;
    with_cached(open, |file| file.fetch(pages)).unwrap_or(Ok(()))
}

pub fn read_mapped_ahead(open: &Rc<OpenFile>, pages: &Range<u64>) {
    with_cached(open, |file| file.read_ahead(pages));
}

pub fn evict_mapped(open: &Rc<OpenFile>, pages: &Range<u64>) -> Result<()> {
    let inode = location_of(open).as_last_seen().inode().clone();
    inode.regular().map_or(Ok(()), |file| file.evict(&inode, &crate::mm::overlap(pages, &WHOLE_FILE)))
}

/// Asks whether a read-only mapping of a file on a shared volume may become writable.
pub fn allows_stores_after_all(open: &Rc<OpenFile>) -> bool {
    let is_shared = location_of(open).as_last_seen().inode().volume.is_shared();
    is_shared && open.is_writable() && open.file.backing(true).is_ok()
}

/// Makes a hole for `MADV_REMOVE`.
pub fn punch_mapped(open: &Rc<OpenFile>, range: Range<u64>) -> Result<()> {
    let inode = inode_of(open)?;
    inode.regular().ok_or(Errno::EINVAL)?.punch_hole(&inode, range)?;
    note_modified(location_of(open).current()?);
    Ok(())
}

/// It reports no error.
fn sync(_: &Thread) -> Result<()> {
    let _ = durability::flush_all();
    Ok(())
}

fn syncfs(thread: &Thread, fd: i32) -> Result<()> {
    let open = thread.files().get(fd)?;
    if open.anchor.get().is_some_and(|anchor| anchor.inode.volume.is_shared()) {
        shared::note_flush_of_all();
    }
    let Some(anchor) = open.anchor.get().filter(|anchor| anchor.inode.volume.writes_to_disk()) else { return Ok(()) };
    let flushed = durability::flush_all();
    Errors::of_disk().report(&anchor.heard_disk_errors).and(flushed)
}

/// As on Linux, this promises nothing about a power loss.
fn sync_file_range(thread: &Thread, fd: i32, offset: i64, len: i64, flags: u32) -> Result<()> {
    let inode = inode_of(&thread.files().get(fd)?)?;
    if offset < 0 || len < 0 || offset.checked_add(len).is_none() || flags & !SYNC_RANGE_FLAGS != 0 {
        return Err(Errno::EINVAL);
    }
    match inode.regular() {
        Some(file) if flags & SYNC_FILE_RANGE_WRITE != 0 => {
            let range = advised(offset, len);
            file.begin_write_back(&inode, &range)?;
            let waits = flags & SYNC_FILE_RANGE_WAIT_AFTER != 0 && file.is_dirty_in(&inode, &range);
            if waits { machine::write_disk() } else { Ok(()) }
        }
        _ if matches!(inode.kind(), S_IFREG | S_IFDIR) => Ok(()),
        _ => Err(Errno::ESPIPE),
    }
}

/// Only the advice that a program could tell from none is taken.
fn fadvise(thread: &Thread, fd: i32, offset: i64, len: i64, advice: u32) -> Result<()> {
    let inode = inode_of(&thread.files().get(fd)?)?;
    match inode.regular() {
        _ if inode.kind() == S_IFIFO => Err(Errno::ESPIPE),
        _ if len < 0 || advice > POSIX_FADV_NOREUSE => Err(Errno::EINVAL),
        Some(file) if advice == POSIX_FADV_DONTNEED => file.evict(&inode, &advised(offset, len)),
        Some(file) if advice == POSIX_FADV_WILLNEED => {
            file.read_ahead(&advised(offset, len));
            Ok(())
        }
        _ => Ok(()),
    }
}

fn advised(offset: i64, len: i64) -> Range<u64> {
    let start = (offset.max(0) as u64).min(WHOLE_FILE.end - 1);
    start..if len <= 0 { WHOLE_FILE.end } else { (start + len as u64).min(WHOLE_FILE.end) }
}

fn readahead(thread: &Thread, fd: i32, offset: i64, len: i64) -> Result<()> {
    let open = Some(thread.files().get(fd)?).filter(|open| open.is_readable()).ok_or(Errno::EBADF)?;
    inode_of(&open)?.regular().map(|file| file.read_ahead(&advised(offset, len))).ok_or(Errno::EINVAL)
}

/// `F_GET_SEALS` and `F_ADD_SEALS`.
pub fn seal_command(open: &Rc<OpenFile>, command: u32, seals: u32) -> Result {
    let inode = inode_of(open)?;
    let file = inode.regular().filter(|_| !inode.volume.is_disk()).ok_or(Errno::EINVAL)?;
    let held = &file.seals;
    match command {
        F_GET_SEALS => return Ok(held.get() as usize),
        _ if seals & !SEALS != 0 => return Err(Errno::EINVAL),
        _ if !open.is_writable() || held.get() & F_SEAL_SEAL != 0 => return Err(Errno::EPERM),
        _ if seals & F_SEAL_WRITE != 0 && file.may_be_stored_to() => return Err(Errno::EBUSY),
        _ => held.set(held.get() | seals),
    }
    Ok(0)
}
