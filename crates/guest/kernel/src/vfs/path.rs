//! A place in the tree that a program sees: a mount, and a directory entry inside it.

use super::{
    dentry::Dentry,
    layers,
    mount::{Flags, Mount},
    tree::{Inode, Name, now_ns},
};
use crate::{file::Stat, prelude::*};
use linux_raw_sys::general::NAME_MAX;

/// Under `relatime`, an access time is renewed at least this often.
const DAY_NS: i128 = 24 * 3600 * 1_000_000_000;

#[derive(Clone)]
pub struct Path {
    pub mount: Rc<Mount>,
    pub dentry: Rc<Dentry>,
}

impl Path {
    /// For an inode that is in no tree, such as a pipe's.
    pub fn outside(inode: Rc<Inode>) -> Self {
        Mount::internal().root().with(Dentry::root(inode))
    }

    pub fn inode(&self) -> &Rc<Inode> {
        self.dentry.inode()
    }

    pub fn is(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.mount, &other.mount) && self.dentry.is(&other.dentry)
    }

    /// Another entry of the same mount.
    pub fn with(&self, dentry: Rc<Dentry>) -> Self {
        Self { mount: self.mount.clone(), dentry }
    }

    /// The entry of that name itself, and not what is mounted on it.
    pub fn child(&self, name: &[u8]) -> Result<Option<Self>> {
        if name.len() > NAME_MAX as usize {
            return Err(Errno::ENAMETOOLONG);
        }
        Ok(self.dentry.child(name)?.map(|dentry| self.with(dentry)))
    }

    /// Fails on a read-only mount.
    pub fn require_changeable(&self) -> Result<()> {
        if self.mount.has(Flags::READ_ONLY) { Err(Errno::EROFS) } else { super::path_faults::require_writable(self) }
    }

    /// The inode, for a change of its contents or attributes.
    pub fn inode_to_change(&self) -> Result<&Rc<Inode>> {
        self.require_changeable()?;
        super::shared::sync(self.inode())?;
        layers::copy_up(self, true).map(|()| self.inode())
    }

    pub fn stat(&self) -> Result<Stat> {
        super::shared::sync(self.inode())?;
        self.dentry.own_inode().stat()
    }

    /// Renews the access time, if the mount asks for that.
    pub fn note_accessed(&self) {
        let (flags, inode) = (self.mount.flags(), self.inode());
        let for_folders = if inode.is_directory() { Flags::NO_FOLDER_ACCESS_TIME } else { Flags::empty() };
        let is_lower = self.dentry.layers().is_some_and(|layers| !layers.is_copied_up());
        if flags.intersects(Flags::READ_ONLY | Flags::NO_ACCESS_TIME | for_folders) || is_lower {
            return;
        }
        inode.edit(|times| {
            let now_ns = now_ns();
            let is_stale = times.accessed_ns <= times.modified_ns.max(times.changed_ns).max(now_ns - DAY_NS);
            if is_stale || !flags.contains(Flags::RELATIVE_ACCESS_TIME) {
                times.accessed_ns = now_ns;
            }
        });
    }

    pub fn is_mount_root(&self) -> bool {
        self.dentry.is(&self.mount.root)
    }

    /// The root of the last mount that was put here, or else this place.
    pub fn topmost(mut self) -> Self {
        while let Some(mount) = self.mount.child_at(&self.dentry) {
            self = mount.root();
        }
        self
    }

    /// The folder above and the name in it. There is none at `root`, or at the top of the tree.
    fn place(&self, root: &Self) -> Option<(Self, Name)> {
        let mut here = self.clone();
        while !here.is(root) && here.is_mount_root() {
            here = here.mount.point()?;
        }
        let (folder, name) = here.dentry.place().filter(|_| !here.is(root))?;
        Some((here.with(folder), name))
    }

    /// Where `..` leads for a thread whose root is `root`, if it leads away.
    pub fn parent(&self, root: &Self) -> Option<Self> {
        self.place(root).map(|(folder, _)| folder)
    }

    /// Whether this is `folder` or lies under it, through any mounts.
    pub fn is_within(&self, folder: &Self) -> bool {
        let mut points = core::iter::successors(Some(self.clone()), |path| path.mount.point());
        points.any(|path| Rc::ptr_eq(&path.mount, &folder.mount) && path.dentry.is_within(&folder.dentry))
    }

    /// The absolute path as seen from `root`, or from the top of the tree if this is not under it.
    pub fn spell(&self, root: &Self) -> Vec<u8> {
        let places = core::iter::successors(self.place(root), |(folder, _)| folder.place(root));
        join(places.map(|(_, name)| name).collect())
    }
}

/// Makes an absolute path of names that run from the innermost to the outermost.
pub fn join(names: Vec<Name>) -> Vec<u8> {
    if names.is_empty() {
        b"/".into()
    } else {
        names.iter().rev().flat_map(|name| [b"/", &name[..]].concat()).collect()
    }
}
