//! Directory entries: one name of an inode, which lives while a path leads through it.

use super::{
    Volume,
    layers::{self, Layers},
    tree::{Held, Inode, Name},
};
use crate::prelude::*;
use smallvec::SmallVec;

static LAST_KEY: Global<Cell<u64>> = Global::new(Cell::new(0));
/// Entries of the disk's folders, each in the slot for its key, so that most walks allocate nothing on their way.
static RECENT: Global<[Cell<Option<Rc<Dentry>>>; RECENT_SLOTS]> =
    Global::new([const { Cell::new(None) }; RECENT_SLOTS]);
const RECENT_SLOTS: usize = 1024;

pub struct Dentry {
    inode: Held,
    /// The folder and the name. A volume's root has none. A removed entry keeps its last.
    place: RefCell<Option<(Rc<Dentry>, Name)>>,
    removed: Cell<bool>,
    /// Equal keys are one entry, even in a generated folder, whose entries are made anew at each lookup.
    key: u64,
}

/// The entries that name one inode and are in use.
#[derive(Default)]
pub struct Aliases(RefCell<SmallVec<[Weak<Dentry>; 1]>>);

impl Aliases {
    pub(super) fn in_use(&self) -> Vec<Rc<Dentry>> {
        self.0.borrow().iter().filter_map(Weak::upgrade).collect()
    }
}

impl Dentry {
    fn new(inode: Rc<Inode>, place: Option<(Rc<Self>, Name)>) -> Rc<Self> {
        LAST_KEY.update(|key| key + 1);
        let key = if inode.is_generated() { inode.number } else { LAST_KEY.get() };
        Rc::new(Self { inode: inode.into(), place: place.into(), removed: Cell::new(false), key })
    }

    /// The top of a volume, or an inode that stands outside any tree.
    pub fn root(inode: Rc<Inode>) -> Rc<Self> {
        Self::new(inode, None)
    }

    /// An entry for a nameless inode, which looks as if `name` had been removed from this folder.
    pub fn removed_child(self: &Rc<Self>, name: &[u8], inode: Rc<Inode>) -> Rc<Self> {
        let inode = if self.layers().is_some() { layers::stack(self.volume(), Some(inode), Vec::new()) } else { inode };
        let child = Self::new(inode, Some((self.clone(), name.into())));
        child.removed.set(true);
        child
    }

    /// An entry that its folder does not know of.
    pub(super) fn unlisted_child(self: &Rc<Self>, name: &[u8], inode: Rc<Inode>) -> Rc<Self> {
        Self::new(inode, Some((self.clone(), name.into())))
    }

    /// Looks up one name, other than `.` and `..`, with no permission check and no regard for mounts.
    pub fn child(self: &Rc<Self>, name: &[u8]) -> Result<Option<Rc<Self>>> {
        let Some(inode) = self.inode.find(name)? else { return Ok(None) };
        let mut aliases = inode.aliases.0.borrow_mut();
        if let Some(known) = aliases.iter().filter_map(Weak::upgrade).find(|alias| alias.is_at(self, name)) {
            return Ok(Some(known));
        }
        let child = Self::new(inode.clone(), Some((self.clone(), name.into())));
        aliases.retain(|alias| alias.strong_count() > 0);
        aliases.push(Rc::downgrade(&child));
        if inode.is_directory() && inode.volume.is_disk() {
            child.slot().set(Some(child.clone()));
        }
        Ok(Some(child))
    }

    /// A power loss may have moved the folders that they name.
    pub fn forget_recent() {
        RECENT.iter().for_each(|slot| drop(slot.take()));
    }

    fn slot(&self) -> &'static Cell<Option<Rc<Self>>> {
        &RECENT[self.key as usize % RECENT_SLOTS]
    }

    fn is_at(&self, folder: &Self, name: &[u8]) -> bool {
        let place = self.place.borrow();
        !self.removed.get() && place.as_ref().is_some_and(|(parent, own)| parent.is(folder) && **own == *name)
    }

    /// The inode that has its contents and attributes. For a file of layers that is the top one, which can change.
    pub fn inode(&self) -> &Rc<Inode> {
        self.layers().map_or(&*self.inode, Layers::top)
    }

    /// The inode that it is known by, which has its status, locks and watches, and a folder's entries.
    pub fn own_inode(&self) -> &Rc<Inode> {
        &self.inode
    }

    pub fn layers(&self) -> Option<&Layers> {
        self.inode.layers()
    }

    /// Whether its file has no name left. A lower layer keeps its own, and a generated inode counts none.
    pub fn is_nameless(&self) -> bool {
        self.inode().attributes().links == 0
            || self.is_removed() && (self.inode.is_generated() || self.layers().is_some_and(|it| !it.is_copied_up()))
    }

    /// Counts the open files of a regular file.
    pub(super) fn count_open(&self, change: i32) {
        let counts =
            self.inode().regular().map(|file| &file.opens).into_iter().chain(self.layers().map(|it| &it.opens));
        counts.for_each(|opens| opens.update(|opens| opens.wrapping_add_signed(change)));
    }

    pub fn volume(&self) -> &Rc<Volume> {
        &self.inode.volume
    }

    pub fn key(&self) -> u64 {
        self.key
    }

    pub fn is(&self, other: &Self) -> bool {
        self.key == other.key
    }

    pub fn place(&self) -> Option<(Rc<Self>, Name)> {
        self.place.borrow().clone()
    }

    pub fn has_name(&self, is_wanted: impl FnOnce(&[u8]) -> bool) -> bool {
        self.place.borrow().as_ref().is_some_and(|(_, name)| is_wanted(name))
    }

    pub fn parent(&self) -> Option<Rc<Self>> {
        self.place.borrow().as_ref().map(|(parent, _)| parent.clone())
    }

    /// This entry and then each folder above it, up to its volume's root.
    pub fn ancestry(self: &Rc<Self>) -> impl Iterator<Item = Rc<Self>> + use<> {
        core::iter::successors(Some(self.clone()), |dentry| dentry.parent())
    }

    /// Whether this is `folder` or lies under it.
    pub fn is_within(self: &Rc<Self>, folder: &Self) -> bool {
        self.ancestry().any(|above| above.is(folder))
    }

    pub fn is_removed(&self) -> bool {
        self.removed.get()
    }

    pub fn note_removed(self: &Rc<Self>) {
        self.removed.set(true);
        super::shared::note_entry(self);
        self.slot().take();
        super::mount::unmount_everywhere(self);
    }

    pub fn note_moved(&self, folder: &Rc<Self>, name: &Name) {
        self.place.replace(Some((folder.clone(), name.clone())));
    }
}

impl Drop for Dentry {
    fn drop(&mut self) {
        if self.is_removed() && self.inode().regular().is_some() {
            super::inotify::released(self);
        }
        // A path can be too deep to drop by recursion.
        let mut place = self.place.take();
        while let Some((parent, _)) = place.filter(|(parent, _)| Rc::strong_count(parent) == 1) {
            place = parent.place.take();
        }
    }
}
