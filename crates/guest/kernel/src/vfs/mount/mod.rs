//! Mounts, and the tree of them that a mount namespace holds.

mod options;
mod table;

pub use options::Options;
pub use table::{mount_info, mounts};

use super::{
    dentry::Dentry,
    path::Path,
    tree::Directory,
    volume::{FileSystem, Volume},
};
use crate::prelude::*;
use core::cell::LazyCell;

/// One appearance of a volume, or of a part of it, in a tree.
pub struct Mount {
    pub id: u32,
    pub root: Rc<Dentry>,
    /// What `mount` was told to mount. It is only shown.
    source: Rc<[u8]>,
    /// The mount above, and the entry of it that this one covers.
    point: RefCell<Option<(Weak<Mount>, Rc<Dentry>)>>,
    /// By the key of the entry that each covers. A second mount at a place covers the first one's root.
    children: RefCell<BTreeMap<u64, Rc<Mount>>>,
}

/// A tree of mounts.
pub struct MountNamespace {
    root: Rc<Mount>,
}

impl Mount {
    fn new(root: Rc<Dentry>, source: &[u8]) -> Rc<Self> {
        static LAST_ID: Global<Cell<u32>> = Global::new(Cell::new(0));
        LAST_ID.update(|id| id + 1);
        let (point, children) = Default::default();
        Rc::new(Self { id: LAST_ID.get(), root, source: source.into(), point, children })
    }

    /// Mounts a file system, at no place yet.
    pub fn of(kind: &FileSystem, source: &[u8], options: &str) -> Result<Rc<Self>> {
        let mut options = Options::parse(options);
        let root = (kind.mount)(&mut options)?;
        options.finish().map(|()| Self::new(root, source))
    }

    /// Carries the paths of files that are in no tree.
    pub fn internal() -> &'static Rc<Self> {
        static MOUNT: Global<LazyCell<Rc<Mount>>> =
            Global::new(LazyCell::new(|| Mount::new(Volume::anonymous().root(0, Directory::empty()), b"none")));
        &MOUNT
    }

    pub fn root(self: &Rc<Self>) -> Path {
        Path { mount: self.clone(), dentry: self.root.clone() }
    }

    pub fn volume(&self) -> &Rc<Volume> {
        &self.root.inode().volume
    }

    /// The place that it covers.
    pub fn point(&self) -> Option<Path> {
        let (parent, dentry) = self.point.borrow().clone()?;
        Some(Path { mount: parent.upgrade()?, dentry })
    }

    pub fn child_at(&self, dentry: &Dentry) -> Option<Rc<Self>> {
        self.children.borrow().get(&dentry.key()).cloned()
    }

    /// Covers a place, and whatever is mounted there already.
    pub fn attach(self: &Rc<Self>, at: Path) {
        let at = at.topmost();
        at.mount.children.borrow_mut().insert(at.dentry.key(), self.clone());
        self.point.replace(Some((Rc::downgrade(&at.mount), at.dentry)));
    }

    /// This mount and all under it, each after its parent.
    fn subtree(self: &Rc<Self>) -> Vec<Rc<Self>> {
        let (mut all, mut pending) = (Vec::new(), vec![self.clone()]);
        while let Some(mount) = pending.pop() {
            pending.extend(mount.children.borrow().values().rev().cloned());
            all.push(mount);
        }
        all
    }
}

impl MountNamespace {
    pub fn new(root: Rc<Mount>) -> Rc<Self> {
        Rc::new(Self { root })
    }

    pub fn root(&self) -> Path {
        self.root.root().topmost()
    }
}
