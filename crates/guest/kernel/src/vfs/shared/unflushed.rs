//! What this member has changed on shared volumes, and a disk would not yet have. A power loss takes none of it, so it
//! has not acted in full if there is any.

use crate::{
    machine,
    prelude::*,
    sched::clock,
    vfs::tree::{Inode, durability},
};
use lockstep_device::DiskRequest;

/// By their addresses, each with the time by which it would be durable.
type Files = BTreeMap<usize, (Weak<Inode>, u64)>;

static FILES: Global<RefCell<Files>> = Global::new(RefCell::new(BTreeMap::new()));
/// When the latest change of a name would be.
static NAMES_NS: Global<Cell<u64>> = Global::new(Cell::new(0));
static HAS_CHANGED_ANY: Global<Cell<bool>> = Global::new(Cell::new(false));

/// Whether its programs have ever made a change there, which a `wipe` would spare.
pub fn has_changed_any() -> bool {
    HAS_CHANGED_ANY.get()
}

fn note_change() {
    HAS_CHANGED_ANY.update(|before| before || crate::process::try_current().is_some());
}

fn is_at_risk((inode, durable_ns): &(Weak<Inode>, u64)) -> bool {
    clock::now() < *durable_ns && inode.upgrade().is_some_and(|inode| inode.attributes().links > 0)
}

pub fn note_write(inode: &Rc<Inode>) {
    machine::note_shared_use(DiskRequest::Change);
    note_change();
    let (files, entry) = (&mut *FILES.borrow_mut(), (Rc::downgrade(inode), clock::now() + durability::expire_ns()));
    if files.insert(Rc::as_ptr(inode).addr(), entry).is_none() && files.len().is_power_of_two() {
        files.retain(|_, file| is_at_risk(file));
    }
}

pub(super) fn note_name() {
    note_change();
    NAMES_NS.set(clock::now() + durability::NAMES_EXPIRE_NS);
}

/// As on ext4, it makes all names durable too.
pub fn note_flush(inode: &Rc<Inode>) {
    machine::note_shared_use(DiskRequest::Flush);
    FILES.borrow_mut().remove(&Rc::as_ptr(inode).addr());
    NAMES_NS.set(0);
}

/// Forgets it all, and says whether there was any.
pub fn take_unflushed() -> bool {
    (clock::now() < NAMES_NS.take()) | FILES.take().values().any(is_at_risk) | super::mapped::has_any()
}
