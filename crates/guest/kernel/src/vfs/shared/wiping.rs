//! What a `wipe` spares on shared volumes, and whether that matters.
//!
//! It does if the member kept nothing else, or if it ever finds that again. A log that it only adds to is no state of its own.

use crate::{machine, prelude::*, process, vfs::tree::Inode};
use lockstep_device::service::{Doubt, News};

/// By their numbers.
type Inodes = RefCell<BTreeMap<u64, Weak<Inode>>>;

/// A process has tried to make a spared folder again. That is a doubt until it shows that it does not care.
struct Clash {
    process: u32,
    folder: u64,
    /// It has looked the folder up since.
    has_found: bool,
}

/// The files and folders that its programs have changed since the last wipe, and before.
static CHANGED: Global<Inodes> = Global::new(RefCell::new(BTreeMap::new()));
static SPARED: Global<Inodes> = Global::new(RefCell::new(BTreeMap::new()));
/// The folders that they have ever made or moved.
static MADE: Global<Inodes> = Global::new(RefCell::new(BTreeMap::new()));
static CLASHES: Global<RefCell<Vec<Clash>>> = Global::new(RefCell::new(Vec::new()));
/// Each process with a folder that it only wanted to be there.
static ENSURED: Global<RefCell<Vec<(u32, u64)>>> = Global::new(RefCell::new(Vec::new()));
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

/// A program has found an inode by its path. `mkdir -p` does so next if its name was taken.
#[inline]
pub fn note_found(inode: &Inode) {
    note_entered(inode);
    excuse_clash(inode);
}

/// The same for `chdir`, which excuses no clash. A folder that the member did not make tells nothing until it is listed.
#[inline]
pub fn note_entered(inode: &Inode) {
    let is_clashing = !CLASHES.borrow().is_empty() && settle_clashes(inode);
    if !is_clashing && tells_by_being_there(inode) && !ENSURED.borrow().contains(&(caller(), inode.number)) {
        note_read(inode);
    }
}

/// A program is to make a name in a folder, which `taken` may have already.
pub fn note_making(folder: &Inode, taken: Option<&Inode>) {
    // So `mkdir -p` goes down a path.
    excuse_clash(folder);
    let Some(inode) = taken else { return };
    if !inode.is_directory() || !tells_by_being_there(inode) {
        note_found(inode);
    } else if !settle_clashes(inode) && is_spared(inode) {
        CLASHES.borrow_mut().push(Clash { process: caller(), folder: inode.number, has_found: false });
        machine::tell(News::Doubt(Doubt::Clash, true));
    }
}

#[inline]
fn excuse_clash(inode: &Inode) {
    if !CLASHES.borrow().is_empty() && drop_clashes(|it| it.is_callers(inode) && it.has_found) {
        let ensured = &mut *ENSURED.borrow_mut();
        ensured.retain(|other| *other != (caller(), inode.number) && process::find(other.0).is_some());
        ensured.push((caller(), inode.number));
    }
}

impl Clash {
    fn is_callers(&self, inode: &Inode) -> bool {
        (self.process, self.folder) == (caller(), inode.number)
    }
}

/// A process that has ended, or looks up anything else, has gone by its clash. Says whether the caller's is with `found`.
#[cold]
fn settle_clashes(found: &Inode) -> bool {
    if let Some(own) = CLASHES.borrow_mut().iter_mut().find(|it| it.is_callers(found)) {
        own.has_found = true;
        return true;
    }
    let is_due = |it: &Clash| it.process == caller() || !process::find(it.process).is_some_and(|it| it.is_alive());
    if CLASHES.borrow().iter().any(is_due) {
        tell();
    }
    false
}

/// Says whether there were any.
fn drop_clashes(which: impl Fn(&Clash) -> bool) -> bool {
    let had_any = CLASHES.borrow_mut().extract_if(.., |it| which(it)).count() > 0;
    if had_any && CLASHES.borrow().is_empty() {
        machine::tell(News::Doubt(Doubt::Clash, false));
    }
    had_any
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
    drop_clashes(|_| true);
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
