//! What a `wipe` spares on shared volumes, and whether that matters.
//!
//! It does if the member kept nothing else, or if it ever finds that again. A log that it only adds to is no state of its own.

use crate::{machine, prelude::*, process, vfs::tree::Inode};
use lockstep_device::service::News;

/// By their numbers.
type Inodes = RefCell<BTreeMap<u64, Weak<Inode>>>;

/// A process, and the number of a folder that it has tried to make again.
type Clash = (u32, u64);

/// The files and folders that its programs have changed since the last wipe, and before.
static CHANGED: Global<Inodes> = Global::new(RefCell::new(BTreeMap::new()));
static SPARED: Global<Inodes> = Global::new(RefCell::new(BTreeMap::new()));
/// The folders that they have ever made or moved.
static MADE: Global<Inodes> = Global::new(RefCell::new(BTreeMap::new()));
/// Those whose process has yet to go on, and those that it did not care about.
static CLASHES: Global<RefCell<Vec<Clash>>> = Global::new(RefCell::new(Vec::new()));
static ENSURED: Global<RefCell<Vec<Clash>>> = Global::new(RefCell::new(Vec::new()));
static HAS_CHANGED_DISK: Global<Cell<bool>> = Global::new(Cell::new(false));

pub(super) fn note_change(inode: &Rc<Inode>) {
    add(&mut CHANGED.borrow_mut(), inode);
}

pub(super) fn note_named(inode: &Rc<Inode>) {
    if inode.is_directory() {
        add(&mut MADE.borrow_mut(), inode);
    }
}

fn add(changed: &mut BTreeMap<u64, Weak<Inode>>, inode: &Rc<Inode>) {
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
    ENSURED.take();
    spared.retain(|_, inode| inode.strong_count() > 0);
    !HAS_CHANGED_DISK.take() && !spared.is_empty()
}

/// A program has found an inode by its path. A folder that the member did not make tells nothing until it is listed.
#[inline]
pub fn note_found(inode: &Inode) {
    if !CLASHES.borrow().is_empty() {
        settle_clashes(inode);
    }
    if tells_by_being_there(inode) && !ENSURED.borrow().contains(&(caller(), inode.number)) {
        note_read(inode);
    }
}

/// A program could not make a name, since this has it. `mkdir -p` shows that it does not care by looking at the folder next.
pub fn note_clash(inode: &Inode) {
    if inode.is_directory() && tells_by_being_there(inode) {
        settle_clashes(inode);
        CLASHES.borrow_mut().push((caller(), inode.number));
    } else {
        note_found(inode);
    }
}

#[cold]
fn settle_clashes(found: &Inode) {
    let is_due = |(pid, _): &mut Clash| *pid == caller() || !process::find(*pid).is_some_and(|it| it.is_alive());
    let due = Vec::from_iter(CLASHES.borrow_mut().extract_if(.., is_due));
    for clash in due {
        if clash == (caller(), found.number) {
            ENSURED.borrow_mut().retain(|other| *other != clash && process::find(other.0).is_some());
            ENSURED.borrow_mut().push(clash);
        } else {
            tell();
        }
    }
}

fn caller() -> u32 {
    process::try_current().map_or(0, |thread| thread.process.pid)
}

fn tells_by_being_there(inode: &Inode) -> bool {
    is_spared(inode) && (!inode.is_directory() || MADE.borrow().contains_key(&inode.number))
}

fn tell() {
    CHANGED.borrow_mut().extend(SPARED.take());
    machine::tell(News::Unwiped);
}

/// A program reads a file, or lists a folder.
pub fn note_read(inode: &Inode) {
    if is_spared(inode) && process::try_current().is_some() {
        tell();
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
