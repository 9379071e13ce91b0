//! Mounts, and the trees of them that namespaces hold.
//!
//! This file has one mount and its links. [`namespace`] changes trees by Linux's rules, [`propagation`] finds
//! where else a change must happen, and [`calls`](mod@calls) unpacks the arguments.

mod attributes;
mod calls;
mod flags;
mod namespace;
mod options;
mod propagation;
mod table;

pub use calls::CALLS;
pub use flags::Flags;
pub use namespace::{MountNamespace, is_mount_point, unmount_everywhere};
pub use options::Options;
pub use propagation::Propagation;

use super::{
    dentry::Dentry,
    path::Path,
    tree::Directory,
    volume::{FileSystem, Volume},
};
use crate::prelude::*;
use core::cell::LazyCell;
use linux_raw_sys::general::MS_NOATIME;
use propagation::{Likeness, Sharing};

/// Linux's default `fs.mount-max`, though here it is for the whole member.
const MAX_MOUNTS: usize = 100_000;

static LAST_ID: Global<Cell<u32>> = Global::new(Cell::new(0));
/// Every mount that is at a place.
static PLACED: Global<RefCell<BTreeMap<Placement, Weak<Mount>>>> = Global::new(RefCell::new(BTreeMap::new()));

/// The key of the entry that a mount covers, and its own id.
type Placement = (u64, u32);

/// One appearance of a volume, or of a part of it, in a tree.
pub struct Mount {
    pub id: u32,
    pub root: Rc<Dentry>,
    /// What `mount` was told to mount. It is only shown.
    source: Rc<[u8]>,
    flags: Cell<Flags>,
    /// The files that are open for writing through it.
    pub(super) writers: Cell<u32>,
    /// The mount above, and the entry of it that this one covers.
    point: RefCell<Option<(Weak<Mount>, Rc<Dentry>)>>,
    /// By the key of the entry that each covers. A second mount at a place covers the first one's root.
    children: RefCell<BTreeMap<u64, Rc<Mount>>>,
    /// None before it joins a tree, and once it has been unmounted.
    namespace: RefCell<Weak<MountNamespace>>,
    sharing: Sharing,
}

impl Mount {
    fn new(root: Rc<Dentry>, source: Rc<[u8]>, flags: Flags) -> Rc<Self> {
        LAST_ID.update(|id| id + 1);
        root.volume().note_mounted();
        let (writers, point, children, namespace, sharing) = Default::default();
        let (id, flags) = (LAST_ID.get(), flags.into());
        Rc::new(Self { id, root, source, flags, writers, point, children, namespace, sharing })
    }

    /// Mounts a file system, at no place yet. `bits` are the flags of `mount`.
    pub fn of(kind: &FileSystem, source: &[u8], bits: u32, options: &str) -> Result<Rc<Self>> {
        let mut options = Options::parse(options);
        let flags = Flags::requested(options.apply_to_flags(bits));
        let root = (kind.mount)(&mut options)?;
        options.finish()?;
        // A volume that is in use elsewhere stays as it is.
        if Rc::strong_count(&root) == 1 && flags.contains(Flags::READ_ONLY) {
            root.volume().is_read_only.set(true);
        }
        Ok(Self::new(root, source.into(), flags))
    }

    /// Mounts a part of a volume, at no place yet.
    pub fn part(root: Rc<Dentry>, bits: u32) -> Rc<Self> {
        Self::new(root, b"/dev/root"[..].into(), Flags::requested(bits))
    }

    /// A mount of an empty folder.
    fn blank() -> Rc<Self> {
        Self::new(Volume::anonymous().root(0o755, Directory::empty()), b"none"[..].into(), Flags::requested(MS_NOATIME))
    }

    /// Carries the paths of files that are in no tree.
    pub fn internal() -> &'static Rc<Self> {
        static MOUNT: Global<LazyCell<Rc<Mount>>> = Global::new(LazyCell::new(Mount::blank));
        &MOUNT
    }

    pub fn root(self: &Rc<Self>) -> Path {
        Path { mount: self.clone(), dentry: self.root.clone() }
    }

    pub fn volume(&self) -> &Rc<Volume> {
        self.root.volume()
    }

    /// Its own flags, and its volume's refusal of writes.
    pub fn flags(&self) -> Flags {
        self.flags.get() | if self.volume().is_read_only.get() { Flags::READ_ONLY } else { Flags::empty() }
    }

    /// Other mounts of its volume stay as they are.
    pub fn forbid_writes(&self) {
        self.flags.update(|flags| flags | Flags::READ_ONLY);
    }

    pub fn has(&self, flag: Flags) -> bool {
        self.flags().contains(flag)
    }

    /// The place that it covers.
    pub fn point(&self) -> Option<Path> {
        let (parent, dentry) = self.point.borrow().clone()?;
        Some(Path { mount: parent.upgrade()?, dentry })
    }

    pub fn child_at(&self, dentry: &Dentry) -> Option<Rc<Self>> {
        self.children.borrow().get(&dentry.key()).cloned()
    }

    fn namespace(&self) -> Option<Rc<MountNamespace>> {
        self.namespace.borrow().upgrade()
    }

    /// Puts it at a place, under whatever is mounted there already.
    fn place(self: &Rc<Self>, at: &Path) {
        if let Some(above) = at.mount.child_at(&at.dentry) {
            above.lift();
            above.place(&self.root().topmost());
        }
        at.mount.children.borrow_mut().insert(at.dentry.key(), self.clone());
        PLACED.borrow_mut().insert((at.dentry.key(), self.id), Rc::downgrade(self));
        self.point.replace(Some((Rc::downgrade(&at.mount), at.dentry.clone())));
    }

    /// Takes it from its place, with all that is mounted in it.
    fn lift(&self) {
        let Some((parent, dentry)) = self.point.take() else { return };
        PLACED.borrow_mut().remove(&(dentry.key(), self.id));
        let _this = parent.upgrade().and_then(|parent| parent.children.borrow_mut().remove(&dentry.key()));
    }

    /// This mount and all under it, each after its parent.
    fn subtree(self: &Rc<Self>) -> Vec<Rc<Self>> {
        self.subtree_where(|_| true)
    }

    /// The same, without the mounts that `keep` declines and what is under those.
    fn subtree_where(self: &Rc<Self>, keep: impl Fn(&Rc<Self>) -> bool) -> Vec<Rc<Self>> {
        let (mut all, mut pending) = (Vec::new(), vec![self.clone()]);
        while let Some(mount) = pending.pop() {
            let first = pending.len();
            pending.extend(mount.children.borrow().values().filter(|child| keep(child)).cloned());
            pending[first..].sort_by_key(|child| core::cmp::Reverse(child.id));
            all.push(mount);
        }
        all
    }

    /// Copies mounts that are listed as [`subtree`](Self::subtree) lists them. The first copy shows only `root`.
    fn copy_tree(originals: &[Rc<Self>], root: &Rc<Dentry>, likeness: Likeness) -> Vec<Rc<Self>> {
        let mut copies = BTreeMap::<u32, Rc<Self>>::new();
        let copy = |original: &Rc<Self>| {
            let point = original.point().filter(|_| !copies.is_empty());
            let root = if point.is_some() { &original.root } else { root };
            let copy = Self::new(root.clone(), original.source.clone(), original.flags.get());
            copy.share_like(original, likeness);
            point.inspect(|point| copy.place(&copies[&point.mount.id].root().with(point.dentry.clone())));
            copies.insert(original.id, copy.clone());
            copy
        };
        originals.iter().map(copy).collect()
    }

    /// Fails unless there is room for this many more.
    fn require_room(count: usize) -> Result<()> {
        if PLACED.borrow().len() + count > MAX_MOUNTS { Err(Errno::ENOSPC) } else { Ok(()) }
    }

    /// Unmounts it and all under it. Each lives on alone while a path leads into it.
    pub fn dissolve(self: &Rc<Self>) {
        for mount in self.subtree() {
            mount.lift();
            mount.set_propagation(Propagation::Private);
            mount.namespace.take().upgrade().inspect(|namespace| namespace.changes.announce());
        }
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        self.volume().note_unmounted();
    }
}
