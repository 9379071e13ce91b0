//! What a descriptor refers to.

mod table;

pub use table::FdTable;

use crate::{
    mm::Backing,
    prelude::*,
    sched::{Events, NEVER, WaitQueue},
    vfs::{Anchor, sdk_files},
};
use core::{any::Any, cell::OnceCell};
use linux_raw_sys::general::{O_ACCMODE, O_CLOEXEC, O_NONBLOCK, O_PATH, O_RDONLY, O_RDWR, O_WRONLY, SEEK_CUR};

/// What the `stat` family reports. Times are `CLOCK_REALTIME` in nanoseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stat {
    pub device: u64,
    pub inode: u64,
    /// The type and the permissions.
    pub mode: u32,
    pub links: u32,
    pub uid: u32,
    pub gid: u32,
    /// The device that a device node stands for.
    pub special: u64,
    pub size: u64,
    /// In units of 512 bytes.
    pub blocks: u64,
    pub accessed_ns: i128,
    pub modified_ns: i128,
    pub changed_ns: i128,
}

impl Stat {
    /// For an object that is on no disk, with a number from [`new_inode_number`].
    pub fn anonymous(inode: u64, mode: u32) -> Self {
        Self { device: 8, inode, mode, links: 1, ..Self::default() }
    }
}

static LAST_INODE_NUMBER: Global<Cell<u64>> = Global::new(Cell::new(1));

/// A number that no other inode of this member has had.
pub fn new_inode_number() -> u64 {
    LAST_INODE_NUMBER.update(|last| last + 1);
    LAST_INODE_NUMBER.get()
}

/// For a look from outside, which must keep no inode that it makes. Programs' later numbers do not show it.
pub fn keeping_inode_numbers<T>(look: impl FnOnce() -> T) -> T {
    let last = LAST_INODE_NUMBER.get();
    let seen = look();
    LAST_INODE_NUMBER.set(last);
    seen
}

/// The behaviour of one open file description. It is dropped at the last close.
///
/// The caller has checked the access mode. A method blocks by itself, unless `open` is non-blocking.
pub trait File: Any {
    /// Reads at `offset`, or at the file's own position. A stream gives `ESPIPE` for an offset.
    fn read(&self, _open: &OpenFile, _offset: Option<u64>, _to: &mut Writer) -> Result {
        Err(Errno::EINVAL)
    }

    fn write(&self, _open: &OpenFile, _offset: Option<u64>, _from: &mut Reader) -> Result {
        Err(Errno::EINVAL)
    }

    /// A program has closed its last descriptor, and may be told the result. It may wait. An exit or an `execve` does not call it.
    fn close(&self, _is_told: bool) -> Result<()> {
        Ok(())
    }

    fn seek(&self, _offset: i64, _whence: u32) -> Result<u64> {
        Err(Errno::ESPIPE)
    }

    /// What would not block now.
    fn poll(&self) -> Events {
        Events::IN | Events::OUT
    }

    /// Where changes of [`poll`](Self::poll) are announced. A file without one cannot join an epoll.
    fn wait_queue(&self) -> Option<WaitQueue> {
        None
    }

    fn stat(&self) -> Result<Stat>;

    /// What `/proc/self/fd` links to, such as a path or `pipe:[7]`.
    fn name(&self) -> Vec<u8>;

    /// The lines that it adds to its file in `/proc/self/fdinfo`.
    fn details(&self) -> String {
        String::new()
    }

    /// Whether a splice that must not block on its pipe does not block on reading this either.
    fn heeds_nonblocking_splice(&self) -> bool {
        false
    }

    fn ioctl(&self, _open: &OpenFile, _request: u32, _argument: Addr) -> Result {
        Err(Errno::ENOTTY)
    }

    /// The pages behind a mapping, and whether a shared one may store to them. `shared_write` insists on that.
    fn backing(&self, _shared_write: bool) -> Result<(Backing, bool)> {
        Err(Errno::ENODEV)
    }
}

/// An open file description: what `dup` and `fork` share.
pub struct OpenFile {
    pub file: Rc<dyn File>,
    /// The access mode and status flags, as `F_GETFL` gives them.
    pub flags: Cell<u32>,
    /// The inode that it was opened from or that holds its locks, if there is one.
    pub anchor: OnceCell<Anchor>,
    /// Whom it signals under `O_ASYNC`.
    pub notifier: OnceCell<Rc<crate::io::Notifier>>,
    /// What is written through it [counts as assertions](sdk_files).
    pub is_heard: Cell<bool>,
}

static OPEN_COUNT: Global<Cell<u64>> = Global::new(Cell::new(0));

/// How many descriptions there are.
pub fn open_count() -> u64 {
    OPEN_COUNT.get()
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        OPEN_COUNT.update(|count| count - 1);
    }
}

impl OpenFile {
    pub fn new(file: Rc<dyn File>, flags: u32) -> Rc<Self> {
        OPEN_COUNT.update(|count| count + 1);
        let (anchor, notifier, is_heard) = Default::default();
        Rc::new(Self { file, flags: Cell::new(flags), anchor, notifier, is_heard })
    }

    /// Another description that is made from this one, and not from a name.
    pub fn again(&self, file: Rc<dyn File>, flags: u32) -> Rc<Self> {
        let new = Self::new(file, flags);
        new.is_heard.set(self.is_heard.get());
        new
    }

    pub fn has_flag(&self, flag: u32) -> bool {
        self.flags.get() & flag != 0
    }

    pub fn is_readable(&self) -> bool {
        matches!(self.flags.get() & (O_ACCMODE | O_PATH), O_RDONLY | O_RDWR)
    }

    pub fn is_writable(&self) -> bool {
        matches!(self.flags.get() & (O_ACCMODE | O_PATH), O_WRONLY | O_RDWR)
    }

    /// The deadline to give [`WaitQueue::retry`]: at once if non-blocking, or else never.
    pub fn deadline_ns(&self) -> u64 {
        if self.has_flag(O_NONBLOCK) { 0 } else { NEVER }
    }

    /// The file as its own type, if it is one.
    pub fn downcast<T: File>(&self) -> Option<Rc<T>> {
        (self.file.clone() as Rc<dyn Any>).downcast().ok()
    }

    pub fn read(&self, offset: Option<u64>, to: &mut Writer) -> Result {
        if !self.is_readable() {
            return Err(self.wrong_way(offset));
        }
        to.await_mapped()?;
        self.file.read(self, offset, to)
    }

    pub fn write(&self, offset: Option<u64>, from: &mut Reader) -> Result {
        if !self.is_writable() {
            return Err(self.wrong_way(offset));
        }
        from.await_mapped()?;
        let heard = self.is_heard.get().then(|| from.clone());
        let count = self.file.write(self, offset, from)?;
        heard.into_iter().for_each(|from| sdk_files::note_sent(from, count));
        Ok(count)
    }

    /// Sees the bytes that go into a pipe with no write.
    pub fn note_spliced(&self, bytes: &[u8]) {
        if self.is_heard.get() {
            sdk_files::note_sent(Reader::kernel(bytes), bytes.len());
        }
    }

    /// The error for a transfer that the access mode forbids. Linux first asks whether there are positions.
    fn wrong_way(&self, offset: Option<u64>) -> Errno {
        let is_stream = !self.has_flag(O_PATH) && self.file.seek(0, SEEK_CUR) == Err(Errno::ESPIPE);
        if offset.is_some() && is_stream { Errno::ESPIPE } else { Errno::EBADF }
    }
}

/// Refuses a negative offset or length.
pub fn position(offset: i64) -> Result<u64> {
    offset.try_into().map_err(|_| Errno::EINVAL)
}

/// Refuses a position on a stream.
#[inline]
pub fn no_offset(offset: Option<u64>) -> Result<()> {
    offset.map_or(Ok(()), |_| Err(Errno::ESPIPE))
}

/// As on Linux, all `anon_inode` files share one inode, which has no type.
pub fn anonymous_stat() -> Result<Stat> {
    Ok(Stat::anonymous(1, 0o600))
}

/// Gives a new `anon_inode` file a descriptor. Any flag but `O_CLOEXEC` and `O_NONBLOCK` is refused.
pub fn install_anonymous(thread: &Thread, file: Rc<dyn File>, flags: u32) -> Result<i32> {
    if flags & !(O_CLOEXEC | O_NONBLOCK) != 0 {
        return Err(Errno::EINVAL);
    }
    thread.files().install(OpenFile::new(file, O_RDWR | flags & O_NONBLOCK), flags & O_CLOEXEC != 0)
}
