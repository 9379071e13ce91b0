//! Faults of one file or folder, and a disk that has turned read-only.
//!
//! They act as a program's call comes in, above the disk's own conditions, so write-back and `sync` do not meet them.
//! A request meets the faults of the place where its data is stored, by whichever name, mount or overlay it comes.

use super::{Credentials, Path, Walk, shared, tree::Regular};
use crate::{
    entropy, fs, machine,
    prelude::*,
    process,
    sched::{NEVER, clock, off_the_clock},
};
use core::ops::Range;
use lockstep_device::{DiskFault, DiskRequest, FromGuest};

/// By path, each with a bit for each kind of request of which the agent has yet to hear. They outlast a power-off.
static FAULTS: Global<RefCell<BTreeMap<String, (DiskFault, u8)>>> = Global::new(RefCell::new(BTreeMap::new()));
static IS_DISK_READ_ONLY: Global<Cell<bool>> = Global::new(Cell::new(false));

pub fn set(path: &str, fault: DiskFault) {
    match fault == DiskFault::default() {
        true => FAULTS.borrow_mut().remove(path),
        false => FAULTS.borrow_mut().insert(path.into(), (fault, u8::MAX)),
    };
}

pub fn set_disk_read_only(is_read_only: bool) {
    IS_DISK_READ_ONLY.set(is_read_only);
}

pub fn hinder_reads() -> bool {
    FAULTS.borrow().values().any(|(fault, _)| fault.read_ns > 0 || fault.failing_reads > 0 || fault.is_stalled)
}

#[inline]
fn are_absent() -> bool {
    FAULTS.borrow().is_empty()
}

/// The faults that a program's request for a file meets, of which the agent is told.
/// Their paths are looked up each time, since they may come to be later.
fn meet(file: &Path, request: DiskRequest) -> Vec<DiskFault> {
    meet_those(file, request, |_| true)
}

#[cold]
fn meet_those(file: &Path, request: DiskRequest, acts: fn(&DiskFault) -> bool) -> Vec<DiskFault> {
    let volume = &file.inode().volume;
    if process::try_current().is_none() || !(volume.is_disk() || volume.is_shared()) {
        return Vec::new();
    }
    let mut paths = Vec::from_iter(FAULTS.borrow().iter().filter(|(_, (fault, _))| acts(fault)).map(|it| it.0.clone()));
    let (root, stored) = (fs::initial_namespace().root(), fs::stored_place(file, request == DiskRequest::Read));
    paths.retain(|path| {
        let mut walk = Walk::new(root.clone(), Credentials::KERNEL);
        // A store through a mapping cannot wait.
        walk.takes_leases = volume.is_shared();
        walk.resolve(&root, path.as_bytes(), true)
            .is_ok_and(|top| stored.iter().chain([file]).any(|place| holds(&top, place)) || has_link(&top, file))
    });
    let tell = |path: &String| {
        let (mut faults, bit) = (FAULTS.borrow_mut(), 1 << request as u8);
        let (fault, untold) = faults.get_mut(path)?;
        if core::mem::replace(untold, *untold & !bit) & bit != 0 {
            machine::send(&FromGuest::PathUsed { at_ns: clock::now(), request, path });
        }
        Some(*fault)
    };
    paths.iter().filter_map(tell).collect()
}

/// The first also holds for a bind mount of it in any namespace, and the second for what is mounted below it.
fn holds(top: &Path, file: &Path) -> bool {
    file.dentry.is_within(&top.dentry) || file.is_within(top)
}

/// Whether a file has another name there.
fn has_link(top: &Path, file: &Path) -> bool {
    let inode = file.inode();
    inode.regular().is_some() && inode.attributes().links > 1 && off_the_clock(|| top.inode().leads_to(inode))
}

/// Waits out stalls and delays, and then draws whether the request fails.
#[cold]
fn serve(file: &Path, request: DiskRequest) -> Result<bool> {
    let mut since_ns = clock::now();
    loop {
        if await_stalls(file, request)? {
            since_ns = clock::now();
        }
        let faults = meet(file, request);
        let terms = |fault: &DiskFault| match request {
            DiskRequest::Read => (fault.read_ns, fault.failing_reads),
            DiskRequest::Write => (fault.write_ns, 0),
            DiskRequest::Flush => (fault.flush_ns + fault.write_ns, fault.failing_writes),
            _ => (0, fault.failing_writes),
        };
        let until_ns = faults.iter().map(|fault| terms(fault).0).fold(since_ns, u64::saturating_add);
        if clock::now() < until_ns {
            machine::await_path(until_ns)?;
        } else {
            return Ok(faults.iter().any(|fault| entropy::happens(terms(fault).1)));
        }
    }
}

fn require_served(file: &Path, request: DiskRequest) -> Result<()> {
    if serve(file, request)? { Err(Errno::EIO) } else { Ok(()) }
}

/// Comes before any change of a file or a folder that needs the journal. As on ext4, a write to the cache does not.
#[inline]
pub fn require_writable(file: &Path) -> Result<()> {
    if may_be_read_only() && is_read_only(file) { Err(Errno::EROFS) } else { Ok(()) }
}

/// Such a write needs the journal unless it only overwrites.
#[inline]
pub fn before_direct_write(path: &Path, file: &Regular, range: impl FnOnce() -> Range<u64>) -> Result<()> {
    let grows = |range: Range<u64>| range.end > file.size() || needs_room(path, file, &range);
    if may_be_read_only() && grows(range()) { require_writable(path) } else { Ok(()) }
}

#[inline]
fn may_be_read_only() -> bool {
    IS_DISK_READ_ONLY.get() || !are_absent()
}

#[cold]
fn is_read_only(file: &Path) -> bool {
    let is_in_force = IS_DISK_READ_ONLY.get() && process::try_current().is_some();
    if is_in_force && file.inode().volume.is_disk() {
        machine::note_disk_use(DiskRequest::Modify);
    } else if is_in_force {
        shared::note_request(file.inode(), DiskRequest::Modify);
    }
    meet(file, DiskRequest::Modify).iter().any(|fault| fault.is_read_only)
        || is_in_force && file.inode().volume.is_disk()
}

/// Whether a fault has taken all room anywhere.
pub fn may_be_full() -> bool {
    FAULTS.borrow().values().any(|(fault, _)| fault.is_full)
}

/// Comes before an overlay writes a copy to its upper layer, which it does with no wait.
pub fn before_copy_up(path: &Path, with_contents: bool) -> Result<()> {
    let lacks_upper = |entry: &Rc<super::Dentry>| entry.layers().is_some_and(|layers| !layers.is_copied_up());
    if are_absent() || !lacks_upper(&path.dentry) {
        return Ok(());
    }
    let has_data = with_contents && path.inode().regular().is_some_and(|file| file.next_data(0).is_some());
    let makes_folder = path.dentry.ancestry().take_while(lacks_upper).any(|entry| entry.inode().is_directory());
    match has_data {
        _ if (has_data || makes_folder) && is_full(path) => Err(Errno::ENOSPC),
        true => before_write(path, false),
        false => Ok(()),
    }
}

/// Whether a fault has taken all room there.
#[inline]
pub fn is_full(file: &Path) -> bool {
    !are_absent() && meet(file, DiskRequest::Room).iter().any(|fault| fault.is_full)
}

/// Comes before a range of a file is written or allocated.
#[inline]
pub fn require_room(path: &Path, file: &Regular, range: impl FnOnce() -> Range<u64>) -> Result<()> {
    if !are_absent() && needs_room(path, file, &range()) && is_full(path) { Err(Errno::ENOSPC) } else { Ok(()) }
}

fn needs_room(path: &Path, file: &Regular, range: &Range<u64>) -> bool {
    if path.inode().volume.is_shared() { range.end > file.size() } else { file.lacks_blocks(range) }
}

/// Comes before a write. One that may not wait meets no path that is stalled, since it would not be held.
#[inline]
pub fn before_write(file: &Path, may_wait: bool) -> Result<()> {
    match (are_absent(), may_wait) {
        (true, _) => Ok(()),
        (false, true) => require_served(file, DiskRequest::Change),
        (false, false) => {
            let faults = meet_those(file, DiskRequest::Change, |fault| !fault.is_stalled);
            if faults.iter().any(|fault| entropy::happens(fault.failing_writes)) { Err(Errno::EIO) } else { Ok(()) }
        }
    }
}

/// Says whether there was any. A request that is held meets no other path's fault, which may end before it goes on.
#[inline]
fn await_stalls(file: &Path, request: DiskRequest) -> Result<bool> {
    let mut was_held = false;
    while !are_absent() && !meet_those(file, request, |fault| fault.is_stalled).is_empty() {
        machine::await_path(NEVER)?;
        was_held = true;
    }
    Ok(was_held)
}

/// Comes after a write that waits for the disk, and that no flush follows.
pub fn await_write(file: &Path) -> Result<()> {
    if are_absent() { Ok(()) } else { require_served(file, DiskRequest::Write) }
}

/// Comes before a flush is given to the disk, and says whether it fails.
#[inline]
pub fn await_flush(file: &Path) -> Result<bool> {
    if are_absent() { Ok(false) } else { serve(file, DiskRequest::Flush) }
}

/// Comes before a read, which needs the disk unless it `is_cached`.
#[inline]
pub fn before_read(file: &Path, is_cached: impl FnOnce() -> bool) -> Result<()> {
    if are_absent() || !file.inode().volume.is_disk() || is_cached() {
        Ok(())
    } else {
        require_served(file, DiskRequest::Read)
    }
}
