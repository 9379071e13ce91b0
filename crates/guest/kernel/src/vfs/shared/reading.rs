//! Which reads of shared volumes a disk's faults would have met.
//!
//! A service may read its configuration again and again, and a disk's cache would have that. Only a read-only mount is
//! taken for such a one, since a program that has data elsewhere may drop its cache.

use crate::{machine, prelude::*, vfs::Path};
use core::ops::Range;
use lockstep_device::DiskRequest;

/// By their numbers: how far files have been read from their starts in this boot.
static READ_TO: Global<RefCell<BTreeMap<u64, u64>>> = Global::new(RefCell::new(BTreeMap::new()));
const MAX_FILES: usize = 16_384;

pub fn note_read(path: &Path, range: &Range<u64>, is_direct: bool) {
    if !is_direct && path.require_changeable().is_err() {
        let (files, number) = (&mut *READ_TO.borrow_mut(), path.inode().number);
        let cached = files.get(&number).copied().unwrap_or(0);
        if range.end <= cached {
            return;
        }
        if range.start <= cached && files.insert(number, range.end).is_none() && files.len() > MAX_FILES {
            files.pop_first();
        }
    }
    machine::note_shared_use(DiskRequest::Read);
}

pub fn forget() {
    READ_TO.take();
}
