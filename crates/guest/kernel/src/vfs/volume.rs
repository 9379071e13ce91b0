//! Types of file system, and their instances.

use super::{
    dentry::Dentry,
    generated::Generator,
    inotify,
    mount::Options,
    tree::{
        Attributes, Body, Directory, Inode, Quota,
        durability::{self, Chore},
        now_ns,
    },
};
use crate::prelude::*;
use core::{any::Any, cell::LazyCell};
use linux_raw_sys::general::{ANON_INODE_FS_MAGIC, S_IFDIR};

/// Where a volume's files are kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Storage {
    Disk,
    Memory,
    /// With each of the members that share it.
    Shared,
    /// In other volumes.
    Layers,
    /// Nowhere: the kernel makes them up.
    Generated,
}

/// A type of file system. Those that can be mounted are listed in [`crate::vfs::FILE_SYSTEMS`].
pub struct FileSystem {
    pub name: &'static str,
    /// What `statfs` reports.
    pub magic: u32,
    pub storage: Storage,
    /// Gives the root to mount. It takes the options that it honours, and any that it leaves are refused.
    pub mount: fn(&mut Options) -> Result<Rc<Dentry>>,
}

/// What one volume's options have set, and any state that goes with that.
pub trait Settings: Any {
    /// For the mount table, each with a comma before it.
    fn spell(&self) -> String;
    /// Takes the options of a remount. It changes nothing unless [`Options::finish`] has passed.
    fn change(&self, options: &mut Options) -> Result<()>;

    fn allows_writes(&self) -> bool {
        true
    }
}

/// One instance of a file system, which may be mounted in many places. Links and renames stay within one.
pub struct Volume {
    pub kind: &'static FileSystem,
    /// The minor number of its device. The major one is 0.
    pub minor: u32,
    pub quota: Rc<Quota>,
    pub is_read_only: Cell<bool>,
    /// The files that are open for writing, through any mount.
    pub(super) writers: Cell<u32>,
    mounts: Cell<u32>,
    pub(super) watchers: inotify::Watchers,
    settings: Option<Rc<dyn Settings>>,
}

static ANONYMOUS: FileSystem = FileSystem {
    name: "anon_inodefs",
    magic: ANON_INODE_FS_MAGIC,
    storage: Storage::Generated,
    mount: |_| Err(Errno::EINVAL),
};

impl Volume {
    pub fn new(kind: &'static FileSystem) -> Rc<Self> {
        Self::build(kind, if kind.storage == Storage::Disk { Quota::disk() } else { Quota::memory() }.clone(), None)
    }

    pub fn with_settings(kind: &'static FileSystem, settings: Rc<dyn Settings>) -> Rc<Self> {
        Self::with_quota(kind, Quota::memory().clone(), settings)
    }

    pub fn with_quota(kind: &'static FileSystem, quota: Rc<Quota>, settings: Rc<dyn Settings>) -> Rc<Self> {
        Self::build(kind, quota, Some(settings))
    }

    fn build(kind: &'static FileSystem, quota: Rc<Quota>, settings: Option<Rc<dyn Settings>>) -> Rc<Self> {
        // Pipes, sockets and the like report 8.
        static LAST_MINOR: Global<Cell<u32>> = Global::new(Cell::new(8));
        LAST_MINOR.update(|minor| minor + 1);
        let (is_read_only, writers, mounts, watchers) = Default::default();
        Rc::new(Self { kind, minor: LAST_MINOR.get(), quota, is_read_only, writers, mounts, watchers, settings })
    }

    /// Holds the inodes that stand in for pipes, sockets and the like.
    pub fn anonymous() -> &'static Rc<Self> {
        static VOLUME: Global<LazyCell<Rc<Volume>>> = Global::new(LazyCell::new(|| Volume::new(&ANONYMOUS)));
        &VOLUME
    }

    /// Makes the root folder.
    pub fn root(self: &Rc<Self>, permissions: u32, directory: Directory) -> Rc<Dentry> {
        let attributes = Attributes { links: 1, ..Attributes::new(S_IFDIR | permissions, now_ns()) };
        let body = Body::Directory(directory);
        // runc knows the root of `/proc` by its number.
        Dentry::root(match self.kind.storage {
            Storage::Generated => Inode::numbered(1, self, attributes, body),
            _ => Inode::new(self, attributes, body),
        })
    }

    /// The root of a new volume whose files the kernel makes up.
    pub fn generated(kind: &'static FileSystem, permissions: u32, root: impl Generator + 'static) -> Rc<Dentry> {
        Self::new(kind).root(permissions, Directory::generated(root))
    }

    /// Its settings as their own type, if they are of that type.
    pub fn settings<T: Settings>(&self) -> Option<&T> {
        (self.settings.as_deref()? as &dyn Any).downcast_ref()
    }

    pub(super) fn spell_settings(&self) -> String {
        self.settings.as_ref().map(|settings| settings.spell()).unwrap_or_default()
    }

    /// A remount. The disk is flushed before it is closed to writes.
    pub(super) fn reconfigure(&self, read_only: bool, options: &mut Options) -> Result<()> {
        if read_only && self.writers.get() > 0 {
            return Err(Errno::EBUSY);
        }
        if !read_only && self.settings.as_ref().is_some_and(|settings| !settings.allows_writes()) {
            return Err(Errno::EROFS);
        }
        self.settings.iter().try_for_each(|settings| settings.change(options))?;
        options.finish()?;
        let was_read_only = self.is_read_only.replace(read_only);
        if read_only && !was_read_only { self.flush() } else { Ok(()) }
    }

    /// Flushes the disk, if what is written here goes there.
    pub(super) fn flush(&self) -> Result<()> {
        if self.writes_to_disk() { durability::flush_all() } else { Ok(()) }
    }

    pub(super) fn writes_to_disk(&self) -> bool {
        Rc::ptr_eq(&self.quota, Quota::disk())
    }

    pub(super) fn is_mounted(&self) -> bool {
        self.mounts.get() > 0
    }

    pub(super) fn note_mounted(&self) {
        self.mounts.update(|count| count + 1);
    }

    /// A mount has gone: by `umount`, with its namespace, or with the last path into it.
    pub(super) fn note_unmounted(&self) {
        self.mounts.update(|count| count - 1);
        if !self.is_mounted() {
            inotify::unmounted(self);
            if self.writes_to_disk() && !self.is_read_only.get() {
                durability::defer(Chore::SaveAll);
            }
        }
    }

    pub fn is(&self, other: &Self) -> bool {
        self.minor == other.minor
    }

    pub fn is_disk(&self) -> bool {
        self.kind.storage == Storage::Disk
    }

    pub fn is_shared(&self) -> bool {
        self.kind.storage == Storage::Shared
    }

    pub fn is_generated(&self) -> bool {
        self.kind.storage == Storage::Generated
    }

    /// As `stat` reports it.
    pub fn device(&self) -> u64 {
        u64::from(self.minor & 0xff) | u64::from(self.minor & !0xff) << 12
    }
}
