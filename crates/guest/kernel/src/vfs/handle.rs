//! An open file, folder or simple device.

use super::{
    Path,
    access::Credentials,
    anchor,
    generated::{Changes, Text},
    inotify,
    listing::Listing,
    path_faults,
    shared::{self, Guarded},
    tree::{
        Body, Inode, Listed, Regular, SECTOR_BYTES,
        durability::{self, Metadata},
    },
};
use crate::{
    file::{File, OpenFile, Stat},
    fs::dev,
    io::pty,
    machine,
    mm::{Backing, pages_around},
    prelude::*,
    process,
    sched::{Events, WaitQueue},
    signal,
};
use core::ops::Range;
use linux_raw_sys::{general::*, ioctl::FIONREAD};
use lockstep_device::DiskRequest;

pub struct Handle {
    path: Guarded,
    /// In bytes, or for a folder as a [`Listing`] gives it.
    position: Cell<u64>,
    /// A generated file's text, as it was when reading began.
    text: RefCell<Option<Vec<u8>>>,
    /// How many changes it had had by then.
    seen_changes: Cell<u64>,
    listing: Cell<Option<Box<Listing>>>,
    /// How many of the file's failed write-backs it has been told of.
    heard_errors: Cell<u32>,
}

/// The largest size that the caller may give a file. Fails with `SIGXFSZ` if that is under `needed`.
pub fn size_limit(needed: u64) -> Result<u64> {
    let limit = most_size();
    if needed > limit {
        signal::raise(SIGXFSZ);
        return Err(Errno::EFBIG);
    }
    Ok(limit)
}

fn most_size() -> u64 {
    process::current().process.limit(RLIMIT_FSIZE).soft
}

/// Does what goes with any change of a file's contents by a program.
pub fn note_modified(path: &Path) {
    let inode = path.inode();
    inode.touch();
    shared::note_request(inode, DiskRequest::Change);
    super::capabilities::revoke(inode);
    if inode.attributes().mode & (S_ISUID | S_ISGID) != 0 && !Credentials::effective().can(CAP_FSETID) {
        inode.edit(|attributes| attributes.mode &= !Credentials::effective().bits_to_drop(*attributes));
    }
    inotify::event(&path.dentry, IN_MODIFY);
}

/// Waits until an open file of a shared volume is as its other members have left it.
pub fn await_current(open: &OpenFile) -> Result<()> {
    open.downcast::<Handle>().map_or(Ok(()), |handle| handle.path.current().map(drop))
}

/// Comes before the kernel reads from any kind of file for a program, so that a disk's faults meet that too.
pub fn await_faulty_disk(open: &OpenFile, offset: Option<u64>, len: usize) -> Result<()> {
    let Some(handle) = open.downcast::<Handle>() else { return Ok(()) };
    let start = offset.unwrap_or(handle.position.get());
    let Some(file) = handle.inode().regular().filter(|file| start < file.size() && len > 0) else { return Ok(()) };
    let range = start..start.saturating_add(len as u64).min(file.size());
    shared::note_request(handle.inode(), DiskRequest::Read);
    let is_direct = open.has_flag(O_DIRECT);
    path_faults::before_read(handle.path.as_last_seen(), || !is_direct && file.is_cached(&range))?;
    match is_direct {
        _ if machine::are_reads_sound() || !handle.inode().volume.is_disk() => Ok(()),
        true => machine::read_disk(range.end - range.start),
        false => file.fetch(&range),
    }
}

impl Handle {
    pub fn new(path: Path) -> Rc<Self> {
        path.dentry.count_open(1);
        let (position, text, seen_changes, listing) = Default::default();
        let heard_errors = Cell::new(path.inode().regular().map_or(0, |file| file.errors.past()));
        let handle = Self { heard_errors, path: Guarded::new(path), position, text, seen_changes, listing };
        handle.note_changes_seen();
        Rc::new(handle)
    }

    /// Each call that looks at more than its kind begins with [`Guarded::current`].
    fn inode(&self) -> &Rc<Inode> {
        self.path.as_last_seen().inode()
    }

    /// Waits for the disk, after which a range of the file outlasts a power loss.
    pub fn flush(&self, range: &Range<u64>, metadata: Metadata) -> Result<()> {
        let path = self.path.as_last_seen();
        path_faults::require_writable(path)?;
        if !self.inode().volume.is_disk() {
            let wait = || path_faults::await_flush(path);
            let fails = if self.inode().volume.is_shared() {
                shared::flush(self.inode(), range, metadata, wait)
            } else {
                wait()
            }?;
            return if fails { Err(Errno::EIO) } else { Ok(()) };
        }
        let flushed = durability::flush(path, range, metadata);
        self.inode().regular().map_or(Ok(()), |file| file.errors.report(&self.heard_errors)).and(flushed)
    }

    /// Whether a read or a write goes past the cache, which it can only in whole sectors.
    fn is_direct(&self, open: &OpenFile, start: u64, is_aligned: impl FnOnce(usize) -> bool) -> Result<bool> {
        let is_direct = open.has_flag(O_DIRECT) && self.inode().volume.is_disk();
        let is_whole = || start.is_multiple_of(SECTOR_BYTES) && is_aligned(SECTOR_BYTES as usize);
        if is_direct && !is_whole() { Err(Errno::EINVAL) } else { Ok(is_direct) }
    }

    /// Waits for what a read needs from the disk. The kernel's own reads do not, since their callers may not block.
    fn await_pages(&self, file: &Regular, open: &OpenFile, start: u64, to: &Writer) -> Result<()> {
        let range = start..start.saturating_add(to.remaining() as u64).min(file.size());
        if !range.is_empty() && to.is_user() {
            shared::note_request(self.inode(), DiskRequest::Read);
        }
        if range.is_empty() || !self.inode().volume.is_disk() {
            return Ok(());
        }
        let is_direct = self.is_direct(open, start, |bytes| to.is_aligned(bytes))?;
        path_faults::before_read(self.path.as_last_seen(), || !to.is_user() || !is_direct && file.is_cached(&range))?;
        if is_direct {
            file.evict(self.inode(), &pages_around(&range))?;
            if to.is_user() { machine::read_disk(range.end - range.start) } else { Ok(()) }
        } else if to.is_user() {
            file.fetch(&range)
        } else {
            file.read_ahead(&range);
            Ok(())
        }
    }

    fn changes(&self) -> Option<&Rc<Changes>> {
        match &self.inode().body {
            Body::Text(text) => text.changes.as_ref(),
            _ => None,
        }
    }

    fn note_changes_seen(&self) {
        self.changes().inspect(|changes| self.seen_changes.set(changes.count.get()));
    }

    /// Offers entries, each with the position after it, until `take` declines one.
    pub fn list(&self, take: impl FnMut(&Listed, u64) -> Result<bool>) -> Result<()> {
        self.inode().directory()?;
        let path = self.path.current()?;
        if path.dentry.is_nameless() {
            return Err(Errno::ENOENT);
        }
        let begun = self.listing.take().filter(|_| self.position.get() != 0);
        let mut listing = begun.map_or_else(|| Listing::new(&path.dentry).map(Box::new), Ok)?;
        let offered = listing.offer(&path.dentry, &self.position, take);
        self.listing.set(Some(listing));
        offered?;
        path.note_accessed();
        inotify::event(&path.dentry, IN_ACCESS);
        Ok(())
    }

    fn read_text(&self, text: &Text, offset: u64, to: &mut Writer) -> Result {
        if offset == 0 || self.text.borrow().is_none() {
            self.text.replace(Some(text.read()?));
            if self.changes().is_some_and(|changes| !changes.is_cleared_by_polling) {
                self.note_changes_seen();
            }
        }
        to.write(self.text.borrow().as_ref().and_then(|text| text.get(offset as usize..)).unwrap_or_default())
    }

    fn write_regular(&self, file: &Regular, open: &OpenFile, offset: Option<u64>, from: &mut Reader) -> Result {
        if from.remaining() == 0 {
            return Ok(0);
        }
        path_faults::before_write(self.path.as_last_seen(), from.may_wait())?;
        let may_wait = from.may_wait() && self.inode().volume.is_disk();
        if may_wait {
            durability::await_room(from.remaining())?;
        }
        let start = || if open.has_flag(O_APPEND) { file.size() } else { offset.unwrap_or(self.position.get()) };
        let end = || start().saturating_add(from.remaining() as u64).min(most_size());
        if open.has_flag(O_DIRECT) {
            path_faults::before_direct_write(self.path.as_last_seen(), file, || start()..end())?;
        }
        path_faults::require_room(self.path.as_last_seen(), file, || start()..end())?;
        let fitting = file.make_room(|| start()..end());
        let (path, start) = (self.path.current()?, start());
        let room = (size_limit(start.saturating_add(1))? - start).min(fitting.unwrap_or(u64::MAX));
        let is_direct = self.is_direct(open, start, |bytes| from.is_aligned(bytes))?;
        let size = file.size();
        let written = file.write(self.inode(), start, room.try_into().unwrap_or(usize::MAX), from)?;
        if offset.is_none() {
            self.position.set(start + written as u64);
        }
        if self.inode().volume.is_shared() && (file.size() > size || open.has_flag(__O_SYNC)) {
            shared::note_reshaped(self.inode());
        }
        if self.inode().volume.is_shared() && !open.has_flag(O_DSYNC) {
            shared::note_write(self.inode());
        }
        if open.has_flag(O_DIRECT) {
            shared::note_request(self.inode(), DiskRequest::Write);
        }
        note_modified(path);
        super::follow::note_written(self.inode(), start..start + written as u64);
        super::sdk_files::note_name(path);
        super::sdk_files::note_written(self.inode(), start..start + written as u64)?;
        if open.has_flag(O_DSYNC) {
            let metadata = if open.has_flag(__O_SYNC) { Metadata::All } else { Metadata::Needed };
            self.flush(&(start..start + written as u64), metadata)?;
        } else if is_direct {
            durability::start_write_back(self.inode());
            if may_wait {
                path_faults::await_write(self.path.as_last_seen())?;
                machine::write_disk()?;
            }
        }
        Ok(written)
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.path.as_last_seen().dentry.count_open(-1);
        self.inode().regular().inspect(|file| file.note_closed(self.inode()));
    }
}

impl File for Handle {
    fn read(&self, open: &OpenFile, offset: Option<u64>, to: &mut Writer) -> Result {
        let path = self.path.current()?;
        if let Some(file) = path.inode().regular() {
            let start = || offset.unwrap_or(self.position.get());
            self.await_pages(file, open, start(), to)?;
            to.await_room(file.size().saturating_sub(start()) as usize);
        }
        // Another reader may have moved the position meanwhile.
        let start = offset.unwrap_or(self.position.get());
        let read = match &path.inode().body {
            Body::Regular(file) => file.read(start, to)?,
            Body::Text(text) => self.read_text(text, start, to)?,
            &Body::Device(device) => return dev::read(device, to),
            Body::Namespace(_) => return Err(Errno::EINVAL),
            _ => return Err(Errno::EISDIR),
        };
        if offset.is_none() {
            self.position.set(start + read as u64);
        }
        if !open.has_flag(O_NOATIME) {
            path.note_accessed();
        }
        if read > 0 {
            inotify::event(&path.dentry, IN_ACCESS);
        }
        Ok(read)
    }

    fn write(&self, open: &OpenFile, offset: Option<u64>, from: &mut Reader) -> Result {
        match &self.inode().body {
            Body::Regular(file) => self.write_regular(file, open, offset, from),
            Body::Text(text) => text.write(from),
            &Body::Device(device) => dev::write(device, from),
            _ => Err(Errno::EBADF),
        }
    }

    fn close(&self, is_told: bool) -> Result<()> {
        match &self.inode().body {
            Body::Text(Text { close: Some(close), .. }) => close(is_told),
            _ => Ok(()),
        }
    }

    fn seek(&self, offset: i64, whence: u32) -> Result<u64> {
        let from =
            |origin: u64| (origin as i64).checked_add(offset).and_then(|to| to.try_into().ok()).ok_or(Errno::EINVAL);
        let inode = if whence > SEEK_CUR { self.path.current()?.inode() } else { self.inode() };
        let position = match (whence, &inode.body) {
            (..=SEEK_MAX, Body::Device(_)) => 0,
            (SEEK_SET, _) => from(0)?,
            (SEEK_CUR, _) => from(self.position.get())?,
            (SEEK_END, _) => from(inode.regular().map_or(0, Regular::size))?,
            (SEEK_DATA | SEEK_HOLE, Body::Regular(file)) if offset as u64 >= file.size() => return Err(Errno::ENXIO),
            (SEEK_DATA, Body::Regular(file)) => file.next_data(offset as u64).ok_or(Errno::ENXIO)?.start,
            (SEEK_HOLE, Body::Regular(file)) => {
                let offset = offset as u64;
                file.next_data(offset).filter(|data| data.start == offset).map_or(offset, |data| data.end)
            }
            _ => return Err(Errno::EINVAL),
        };
        self.position.set(position);
        Ok(position)
    }

    fn poll(&self) -> Events {
        let changed = self.changes().is_some_and(|changes| changes.count.get() != self.seen_changes.get());
        if self.changes().is_some_and(|changes| changes.is_cleared_by_polling) {
            self.note_changes_seen();
        }
        Events::IN | Events::OUT | if changed { Events::PRI | Events::ERR } else { Events::empty() }
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        match self.inode().body {
            Body::Device(device) => dev::wait_queue(device).cloned(),
            _ => self.changes().map(|changes| changes.pollers.clone()),
        }
    }

    fn stat(&self) -> Result<Stat> {
        self.path.current()?.stat()
    }

    fn name(&self) -> Vec<u8> {
        anchor::describe(self.path.as_last_seen())
    }

    fn ioctl(&self, _: &OpenFile, request: u32, argument: Addr) -> Result {
        match &self.inode().body {
            &Body::Device(device) => return dev::control(device, request, argument),
            Body::Text(text) if text.is_terminal => return pty::answer_as_terminal(request, argument),
            Body::Namespace(namespace) => return namespace.control(request, argument),
            _ => {}
        }
        let path = (request == FIONREAD).then(|| self.path.current()).ok_or(Errno::ENOTTY)??;
        let file = path.inode().regular().ok_or(Errno::ENOTTY)?;
        argument.cast().write(&(file.size().wrapping_sub(self.position.get()) as i32))?;
        Ok(0)
    }

    /// It never waits, since a program's loader cannot. That has just read the file, and `mmap` gets the lease first.
    fn backing(&self, shared_write: bool) -> Result<(Backing, bool)> {
        super::sdk_files::note_mapped(self.inode());
        match &self.inode().body {
            Body::Regular(file) if shared_write && self.inode().volume.is_shared() => {
                super::shared::allow_stores(&self.path.as_last_seen().dentry).and_then(|()| file.backing(true))
            }
            Body::Regular(file) if self.inode().volume.is_shared() => Ok((file.backing(false)?.0, false)),
            Body::Regular(file) => file.backing(shared_write),
            Body::Device(dev::ZERO) => Ok((Backing::Zero, true)),
            _ => Err(Errno::ENODEV),
        }
    }
}
