//! What a `wipe` spares on shared volumes, and whether that matters.
//!
//! It does if the member kept nothing else, or if it ever finds that again. A log that it only adds to is no state of its own.

use crate::{machine, prelude::*, process, vfs::tree::Inode};
use lockstep_device::service::News;

/// By their numbers.
type Inodes = RefCell<BTreeMap<u64, Weak<Inode>>>;

/// The files and folders that its programs have changed since the last wipe, and before.
static CHANGED: Global<Inodes> = Global::new(RefCell::new(BTreeMap::new()));
static SPARED: Global<Inodes> = Global::new(RefCell::new(BTreeMap::new()));
static HAS_CHANGED_DISK: Global<Cell<bool>> = Global::new(Cell::new(false));

pub(super) fn note_change(inode: &Rc<Inode>) {
    let changed = &mut *CHANGED.borrow_mut();
    if process::try_current().is_some()
        && changed.insert(inode.number, Rc::downgrade(inode)).is_none()
        && changed.len().is_power_of_two()
    {
        changed.retain(|_, inode| inode.strong_count() > 0);
    }
}

#[inline]
pub fn note_change_of_disk() {
    HAS_CHANGED_DISK.update(|before| before || process::try_current().is_some());
}

/// Says whether it spares all that the member's programs have changed.
pub fn wipe() -> bool {
    let spared = &mut *SPARED.borrow_mut();
    spared.extend(CHANGED.take());
    spared.retain(|_, inode| inode.strong_count() > 0);
    !HAS_CHANGED_DISK.take() && !spared.is_empty()
}

/// A program has found an inode by its path. A folder that has entries tells nothing until it is listed.
#[inline]
pub fn note_found(inode: &Inode) {
    if is_spared(inode) && (!inode.is_directory() || inode.is_empty_folder() == Ok(true)) {
        note_read(inode);
    }
}

/// A program reads a file, or lists a folder.
pub fn note_read(inode: &Inode) {
    if is_spared(inode) && process::try_current().is_some() {
        CHANGED.borrow_mut().extend(SPARED.take());
        machine::tell(News::Unwiped);
    }
}

/// Nothing is left of what it held.
pub fn note_emptied(inode: &Inode) {
    if is_spared(inode) {
        SPARED.borrow_mut().remove(&inode.number);
    }
}

#[inline]
fn is_spared(inode: &Inode) -> bool {
    inode.volume.is_shared() && SPARED.borrow().contains_key(&inode.number)
}
