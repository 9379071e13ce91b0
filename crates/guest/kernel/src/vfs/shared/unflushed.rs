//! What this member has changed on shared volumes, and a disk would not yet have. A power loss takes none of it, so it
//! has not acted in full if there is any.

use super::{evading::counts, mapped::is_mapped, note_request};
use crate::{
    machine,
    mm::pages_around,
    prelude::*,
    vfs::tree::{
        Inode, disk_clock,
        durability::{self, Metadata},
    },
};
use alloc::collections::BTreeSet;
use core::ops::Range;
use lockstep_device::{DiskRequest, NEVER};

/// By their addresses, each with the time by which it would be durable. One that is mapped may be stored to at any time.
type Files = BTreeMap<usize, (Weak<Inode>, u64)>;

static FILES: Global<RefCell<Files>> = Global::new(RefCell::new(BTreeMap::new()));
/// When the latest change of a name would be.
static NAMES_NS: Global<Cell<u64>> = Global::new(Cell::new(0));
/// The numbers of the files whose names or sizes have changed since all names were last durable.
static RESHAPED: Global<RefCell<BTreeSet<u64>>> = Global::new(RefCell::new(BTreeSet::new()));
const MAX_RESHAPED: usize = 16_384;

pub fn note_reshaped(inode: &Inode) {
    let reshaped = &mut *RESHAPED.borrow_mut();
    if reshaped.insert(inode.number) && reshaped.len() > MAX_RESHAPED {
        reshaped.pop_first();
    }
}

fn is_at_risk((inode, durable_ns): &(Weak<Inode>, u64)) -> bool {
    disk_clock::now_ns() < *durable_ns && inode.upgrade().is_some_and(|inode| inode.attributes().links > 0)
}

pub fn note_write(inode: &Rc<Inode>) {
    note_risk(inode, if is_mapped(inode) { NEVER } else { disk_clock::now_ns() + durability::expire_ns() });
}

/// Comes just before it is mapped.
pub(super) fn note_mapping(inode: &Rc<Inode>) {
    note_risk(inode, NEVER);
}

fn note_risk(inode: &Rc<Inode>, durable_ns: u64) {
    if !counts(inode) {
        return;
    }
    note_request(inode, DiskRequest::Change);
    let (files, entry) = (&mut *FILES.borrow_mut(), (Rc::downgrade(inode), durable_ns));
    if files.insert(Rc::as_ptr(inode).addr(), entry).is_none() && files.len().is_power_of_two() {
        files.retain(|_, file| is_at_risk(file));
    }
}

/// A file may have been stored to until its last mapping went.
pub(super) fn note_use(inode: &Inode) {
    let entry = FILES.borrow().get(&core::ptr::from_ref(inode).addr()).cloned();
    entry.filter(|(_, durable_ns)| *durable_ns == NEVER).and_then(|(inode, _)| inode.upgrade()).inspect(note_write);
}

pub(super) fn note_name(folder: &Inode) {
    if counts(folder) {
        NAMES_NS.set(disk_clock::now_ns() + durability::NAMES_EXPIRE_NS);
    }
}

/// As on ext4, it makes all names durable too if it needs the journal. A file stays at risk unless the range has all its pages.
/// So does whatever changes while it waits.
pub fn flush<T>(
    inode: &Rc<Inode>,
    range: &Range<u64>,
    metadata: Metadata,
    wait: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let entry = || FILES.borrow().get(&Rc::as_ptr(inode).addr()).cloned();
    let durable_ns = || entry().map(|(_, durable_ns)| durable_ns);
    let (data_ns, names_ns) = (durable_ns(), NAMES_NS.get());
    let outcome = wait()?;
    note_request(inode, DiskRequest::Flush);
    let is_dirty = || entry().as_ref().is_some_and(is_at_risk);
    let commits = inode.regular().is_none()
        || RESHAPED.borrow().contains(&inode.number)
        || metadata == Metadata::All && is_dirty();
    if commits && NAMES_NS.get() == names_ns {
        NAMES_NS.take();
        RESHAPED.take();
    }
    let pages = pages_around(range);
    let has_all = pages.start == 0 && inode.regular().is_none_or(|file| file.size() <= pages.end);
    if has_all && !is_mapped(inode) && durable_ns() == data_ns {
        FILES.borrow_mut().remove(&Rc::as_ptr(inode).addr());
    }
    Ok(outcome)
}

/// For `sync` and `syncfs`.
pub fn note_flush_of_all() {
    if take_unflushed() {
        machine::note_shared_use(DiskRequest::Flush);
    }
}

/// Forgets all that is not mapped, and says whether there was any.
pub fn take_unflushed() -> bool {
    let files = &mut *FILES.borrow_mut();
    RESHAPED.take();
    let has_any = (disk_clock::now_ns() < NAMES_NS.take()) | files.values().any(is_at_risk);
    files.retain(|_, (inode, _)| inode.upgrade().is_some_and(|inode| is_mapped(&inode)));
    has_any
}
