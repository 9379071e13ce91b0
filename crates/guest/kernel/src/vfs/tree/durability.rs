//! What a power loss may take from the disk. Nothing is tracked unless the episode can lose writes.

use super::{Inode, journal};
use crate::prelude::*;

static TRACKED: Global<Cell<bool>> = Global::new(Cell::new(false));
/// The files whose contents may differ from what was last flushed, by inode number.
static DIRTY: Global<RefCell<BTreeMap<u64, Weak<Inode>>>> = Global::new(RefCell::new(BTreeMap::new()));

pub fn set_tracked(tracked: bool) {
    TRACKED.set(tracked);
}

pub fn is_tracked() -> bool {
    TRACKED.get()
}

/// Notes that a file is about to change, and says whether it must be able to go back.
pub(super) fn enlist(inode: &Rc<Inode>) -> bool {
    let tracked = is_tracked() && inode.volume.is_disk();
    if tracked {
        let mut dirty = DIRTY.borrow_mut();
        if dirty.insert(inode.number, Rc::downgrade(inode)).is_none() && dirty.len().is_power_of_two() {
            dirty.retain(|_, file| file.strong_count() > 0);
        }
    }
    tracked
}

/// Makes an inode's contents and name durable.
pub fn commit(inode: &Rc<Inode>) -> Result<()> {
    journal::commit(inode);
    let was_dirty = DIRTY.borrow_mut().remove(&inode.number).is_some();
    inode.regular().filter(|_| was_dirty).map_or(Ok(()), |file| file.commit(inode))
}

pub fn commit_all() -> Result<()> {
    journal::commit_all();
    let dirty = DIRTY.borrow().clone();
    dirty.values().filter_map(Weak::upgrade).try_for_each(|inode| commit(&inode))
}

/// A file with no name that nobody has open can only come back by a power loss,
/// so it need not keep what that would take from it. This frees temporary files at once.
pub fn trim(inode: &Inode) {
    if let Some(file) = inode.regular().filter(|file| inode.attributes().links == 0 && file.opens.get() == 0) {
        file.roll_back();
    }
}

/// Puts the disk back to what was flushed. No process is left by now.
pub fn roll_back() {
    journal::roll_back();
    for inode in DIRTY.take().values().filter_map(Weak::upgrade) {
        if let Some(file) = inode.regular() {
            file.roll_back();
        }
    }
}
