//! Types of file system, and their instances.

use super::{
    dentry::Dentry,
    generated::Generator,
    mount::Options,
    tree::{Attributes, Body, Directory, Inode, now_ns},
};
use crate::prelude::*;
use core::cell::LazyCell;
use linux_raw_sys::general::{ANON_INODE_FS_MAGIC, S_IFDIR};

/// Where a volume's files are kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Storage {
    Disk,
    Memory,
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

/// One instance of a file system, which may be mounted in many places. Links and renames stay within one.
pub struct Volume {
    pub kind: &'static FileSystem,
    /// The minor number of its device. The major one is 0.
    pub minor: u32,
}

static ANONYMOUS: FileSystem = FileSystem {
    name: "anon_inodefs",
    magic: ANON_INODE_FS_MAGIC,
    storage: Storage::Generated,
    mount: |_| Err(Errno::EINVAL),
};

impl Volume {
    pub fn new(kind: &'static FileSystem) -> Rc<Self> {
        // Pipes, sockets and the like report 8.
        static LAST_MINOR: Global<Cell<u32>> = Global::new(Cell::new(8));
        LAST_MINOR.update(|minor| minor + 1);
        Rc::new(Self { kind, minor: LAST_MINOR.get() })
    }

    /// Holds the inodes that stand in for pipes, sockets and the like.
    pub fn anonymous() -> &'static Rc<Self> {
        static VOLUME: Global<LazyCell<Rc<Volume>>> = Global::new(LazyCell::new(|| Volume::new(&ANONYMOUS)));
        &VOLUME
    }

    /// Makes the root folder. When the last path into it goes, so do the volume's files.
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

    pub fn is(&self, other: &Self) -> bool {
        self.minor == other.minor
    }

    pub fn is_disk(&self) -> bool {
        self.kind.storage == Storage::Disk
    }

    pub fn is_generated(&self) -> bool {
        self.kind.storage == Storage::Generated
    }

    /// As `stat` reports it.
    pub fn device(&self) -> u64 {
        u64::from(self.minor & 0xff) | u64::from(self.minor & !0xff) << 12
    }
}
