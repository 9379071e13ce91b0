//! A tree of mounts, and Linux's rules for changing one.

use super::{
    Flags, Mount, PLACED, Propagation,
    propagation::{Likeness, receivers},
};
use crate::{
    prelude::*,
    process,
    vfs::{Context, Dentry, Path, generated::Changes},
};
use alloc::collections::BTreeSet;
use linux_raw_sys::general::NSFS_MAGIC;

pub struct MountNamespace {
    pub identity: crate::ns::Identity,
    /// Lies unseen under `/`, so that the root too has a place that `pivot_root` can give to another mount.
    pub(super) base: Rc<Mount>,
    pub(super) changes: Rc<Changes>,
    marked: RefCell<Option<Marked>>,
}

/// How a tree once was.
struct Marked {
    root: Rc<Mount>,
    /// Each mount's flags, and whether its volume was read-only.
    mounts: BTreeMap<Seat, (Flags, bool)>,
}

/// A mount's id, its parent's, and the key of the entry that it covers.
type Seat = (u32, Option<(u32, u64)>);

fn seat(mount: &Mount) -> Seat {
    (mount.id, mount.point().map(|point| (point.mount.id, point.dentry.key())))
}

impl MountNamespace {
    pub fn change_count(&self) -> u64 {
        self.changes.count.get()
    }

    pub fn new(root: &Rc<Mount>) -> Rc<Self> {
        let base = Mount::blank();
        root.place(&base.root());
        Self::of_tree(base)
    }

    fn of_tree(base: Rc<Mount>) -> Rc<Self> {
        let (identity, marked) = Default::default();
        let namespace = Rc::new(Self { identity, base, changes: Rc::new(Changes::cleared_by_polling()), marked });
        namespace.adopt(&namespace.base);
        namespace
    }

    fn adopt(self: &Rc<Self>, tree: &Rc<Mount>) {
        tree.subtree().iter().for_each(|mount| drop(mount.namespace.replace(Rc::downgrade(self))));
        self.changes.announce();
    }

    pub fn root(&self) -> Path {
        self.base.root().topmost()
    }

    /// Notes the tree as it is, for [`revert`](Self::revert).
    pub fn mark(&self) {
        let describe = |mount: &Rc<Mount>| (seat(mount), (mount.flags.get(), mount.volume().is_read_only.get()));
        let mounts = self.base.subtree().iter().map(describe).collect();
        self.marked.replace(Some(Marked { root: self.root().mount, mounts }));
    }

    /// Puts the root and all flags back, and unmounts what has been mounted or moved since. What is gone stays so.
    pub fn revert(&self) {
        let Some(Marked { root, mounts }) = self.marked.take() else { return };
        root.lift();
        root.place(&self.base.root());
        self.base.namespace().inspect(|this| this.adopt(&root));
        for mount in self.base.subtree() {
            match mounts.get(&seat(&mount)) {
                Some(&(flags, is_read_only)) => {
                    mount.flags.set(flags);
                    mount.volume().is_read_only.set(is_read_only);
                }
                None => mount.dissolve(),
            }
        }
    }

    /// A new namespace with a copy of each mount. `context`, which no other thread may share, moves into it.
    pub fn copy(&self, context: &Context) -> Result<Rc<Self>> {
        // A namespace that held a bind of itself would never go.
        let originals = self.base.subtree_where(|mount| !holds_mount_namespace(&mount.root));
        Mount::require_room(originals.len())?;
        let copies = Mount::copy_tree(&originals, &self.base.root, Likeness::Peer);
        context.relocate(|path| {
            let index = originals.iter().position(|original| original.id == path.mount.id)?;
            Some(copies[index].root().with(path.dentry.clone()))
        });
        Ok(Self::of_tree(copies[0].clone()))
    }

    /// Moves a context that no other thread shares to this namespace's root, as `setns` does.
    pub fn enter(&self, context: &Context) {
        context.relocate(|_| Some(self.root()));
    }

    /// Fails for a mount of another namespace, or one that has been unmounted.
    pub(super) fn require_own(&self, mount: &Mount) -> Result<()> {
        if core::ptr::eq(mount.namespace.borrow().as_ptr(), self) { Ok(()) } else { Err(Errno::EINVAL) }
    }

    /// The mount whose root this is.
    pub(super) fn mount_at(&self, path: &Path) -> Result<Rc<Mount>> {
        self.require_own(&path.mount)?;
        if path.is_mount_root() && path.mount.point().is_some() { Ok(path.mount.clone()) } else { Err(Errno::EINVAL) }
    }

    /// Checks that `root` may cover a place, and gives the place as it is now.
    fn site_for(&self, root: &Dentry, at: Path) -> Result<Path> {
        let at = at.topmost();
        if at.dentry.is_removed() {
            return Err(Errno::ENOENT);
        }
        self.require_own(&at.mount)?;
        if root.inode().is_directory() == at.inode().is_directory() { Ok(at) } else { Err(Errno::ENOTDIR) }
    }

    /// Mounts a new mount.
    pub fn add(&self, mount: &Rc<Mount>, at: Path) -> Result<()> {
        let at = self.site_for(&mount.root, at)?;
        if at.is_mount_root() && at.mount.volume().is(mount.volume()) {
            return Err(Errno::EBUSY);
        }
        graft(mount, &at)
    }

    /// Like a bind mount, it may also go over the root of a mount of its own volume.
    pub fn stack(&self, mount: &Rc<Mount>, at: Path) -> Result<()> {
        graft(mount, &self.site_for(&mount.root, at)?)
    }

    pub(super) fn bind(&self, source: &Path, at: Path, recursive: bool) -> Result<()> {
        let at = self.site_for(&source.dentry, at)?;
        if source.dentry.volume().kind.magic != NSFS_MAGIC {
            self.require_own(&source.mount)?;
        }
        if source.mount.sharing.is_unbindable.get() {
            return Err(Errno::EINVAL);
        }
        let is_shown = |mount: &Rc<Mount>| {
            let outside = |point: Path| point.mount.id == source.mount.id && !point.dentry.is_within(&source.dentry);
            recursive && !mount.sharing.is_unbindable.get() && !mount.point().is_some_and(outside)
        };
        let tree = Mount::copy_tree(&source.mount.subtree_where(is_shown), &source.dentry, Likeness::Peer).remove(0);
        graft(&tree, &at).inspect_err(|_| tree.dissolve())
    }

    pub(super) fn move_mount(&self, source: &Path, at: Path) -> Result<()> {
        let mount = self.mount_at(source)?;
        let at = self
            .site_for(&mount.root, at)
            .map_err(|error| if error == Errno::ENOTDIR { Errno::EINVAL } else { error })?;
        let unbindable = || mount.subtree().iter().any(|mount| mount.sharing.is_unbindable.get());
        if has_shared_parent(&mount) || at.mount.is_shared() && unbindable() {
            return Err(Errno::EINVAL);
        }
        if at.is_within(source) { Err(Errno::ELOOP) } else { graft(&mount, &at) }
    }

    /// Takes the path, which must be the caller's only hold on the mount, unless the unmount is `lazy`.
    pub(super) fn unmount(&self, path: Path, lazy: bool) -> Result<()> {
        let mount = self.mount_at(&path)?;
        drop(path);
        let mut leaving = mount.subtree();
        drop(mount);
        let own_count = leaving.len();
        leaving.extend(echoes_of_unmounting(&leaving));
        // One reference is its parent's, and one is the list's.
        if !lazy && (own_count > 1 || leaving.iter().any(|mount| Rc::strong_count(mount) > 2)) {
            return Err(Errno::EBUSY);
        }
        leaving[0].dissolve();
        for echo in &leaving[own_count..] {
            // What covers it whole takes its place.
            let uncovered = echo.child_at(&echo.root).zip(echo.point());
            uncovered.iter().for_each(|(cover, _)| cover.lift());
            echo.dissolve();
            uncovered.iter().for_each(|(cover, point)| cover.place(point));
        }
        Ok(())
    }

    /// Makes `new` the root of every thread whose root was `root`, and puts the old one at `put_old`.
    pub(super) fn pivot(&self, root: &Path, new: &Path, put_old: Path) -> Result<()> {
        let put_old = put_old.topmost();
        if put_old.mount.is_shared() || has_shared_parent(&new.mount) || has_shared_parent(&root.mount) {
            return Err(Errno::EINVAL);
        }
        if new.dentry.is_removed() || put_old.dentry.is_removed() {
            return Err(Errno::ENOENT);
        }
        if [new, &put_old].iter().any(|path| path.mount.id == root.mount.id) {
            return Err(Errno::EBUSY);
        }
        let (old, mount) = (self.mount_at(root)?, self.mount_at(new)?);
        let point = old.point().filter(|_| put_old.is_within(new) && new.is_within(root)).ok_or(Errno::EINVAL)?;
        mount.lift();
        old.lift();
        mount.place(&point);
        old.place(&put_old);
        for thread in process::all().iter().flat_map(|process| process.threads()) {
            thread.fs().relocate(|path| path.is(root).then(|| new.clone()));
        }
        self.changes.announce();
        Ok(())
    }
}

impl Drop for MountNamespace {
    fn drop(&mut self) {
        self.base.dissolve();
    }
}

fn holds_mount_namespace(root: &Dentry) -> bool {
    root.volume().kind.magic == NSFS_MAGIC && root.inode().object_name().is_some_and(|name| name.starts_with(b"mnt:"))
}

fn has_shared_parent(mount: &Mount) -> bool {
    mount.point().is_some_and(|point| point.mount.is_shared())
}

/// Puts a tree at a place, and a copy of it wherever that place propagates to.
fn graft(tree: &Rc<Mount>, at: &Path) -> Result<()> {
    let (originals, receivers) = (tree.subtree(), receivers(at));
    let copy_count: usize = receivers.iter().map(|receivers| receivers.places.len()).sum();
    Mount::require_room(originals.len() * copy_count + 1)?;
    if at.mount.is_shared() {
        originals.iter().for_each(|mount| mount.set_propagation(Propagation::Shared));
    }
    // All the copies are made before any is placed, since a receiver may be inside the tree.
    let mut placements = vec![(tree.clone(), at.clone())];
    // For each set of receivers, the tree that its slaves copy.
    let mut models = Vec::<Vec<Rc<Mount>>>::new();
    for receivers in receivers {
        let mut model = receivers.master.map_or(&originals, |master| &models[master]).clone();
        for (index, place) in receivers.places.into_iter().enumerate() {
            let likeness = match receivers.master {
                Some(_) if index == 0 && place.mount.is_shared() => Likeness::SharedSlave,
                Some(_) if index == 0 => Likeness::Slave,
                _ => Likeness::Peer,
            };
            model = Mount::copy_tree(&model, &tree.root, likeness);
            placements.push((model[0].clone(), place));
        }
        models.push(model);
    }
    tree.lift();
    for (tree, place) in placements {
        place.mount.namespace().inspect(|namespace| namespace.adopt(&tree));
        tree.place(&place);
    }
    Ok(())
}

/// The mounts that go along with these by propagation, each after those inside it.
/// One stays if a mount inside it does, unless that covers it whole.
fn echoes_of_unmounting(leaving: &[Rc<Mount>]) -> Vec<Rc<Mount>> {
    let mut gone: BTreeSet<u32> = leaving.iter().map(|mount| mount.id).collect();
    let places = leaving.iter().rev().filter_map(|mount| mount.point()).flat_map(|point| receivers(&point));
    let mut candidates: Vec<_> =
        places.flat_map(|receivers| receivers.places).filter_map(|place| place.mount.child_at(&place.dentry)).collect();
    let mut echoes = Vec::new();
    loop {
        let count = echoes.len();
        echoes.extend(candidates.extract_if(.., |mount| {
            let stays = |child: &Rc<Mount>| child.subtree().iter().any(|mount| !gone.contains(&mount.id));
            let is_held = mount.children.borrow().iter().any(|(&key, child)| key != mount.root.key() && stays(child));
            !is_held && gone.insert(mount.id)
        }));
        if echoes.len() == count {
            return echoes;
        }
    }
}

fn mounts_covering(dentry: &Dentry) -> Vec<Rc<Mount>> {
    let placed = PLACED.borrow();
    placed.range((dentry.key(), 0)..=(dentry.key(), u32::MAX)).filter_map(|(_, mount)| mount.upgrade()).collect()
}

/// Whether something is mounted on an entry in the calling thread's namespace, which protects its name.
pub fn is_mount_point(dentry: &Dentry) -> bool {
    mounts_covering(dentry).iter().any(|mount| crate::ns::current().mount.require_own(mount).is_ok())
}

/// An entry is gone, so other namespaces lose what they had mounted on it.
pub fn unmount_everywhere(dentry: &Dentry) {
    mounts_covering(dentry).iter().for_each(Mount::dissolve);
}
