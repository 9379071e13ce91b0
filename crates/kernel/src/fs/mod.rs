//! Paths, the disk and the kernel's own file systems.

use crate::{file::OpenFile, prelude::*};

pub const CALLS: &[&[Call]] = &[];

/// Prepares for a boot. The first one finds an empty disk.
pub fn power_on() {}

/// Called once every process has gone. It may be called again while the member is off.
pub fn power_off(_lose_unsynced: bool) {}

/// Flushes a file for `msync`.
pub fn sync_mapped(_open: &OpenFile) -> Result<()> {
    Ok(())
}

/// The path of every regular file at or under an absolute path, with a way to read it.
/// It is called from a task that has no thread, also while the member is off.
pub fn collect(_path: &[u8]) -> Result<Vec<(Vec<u8>, Rc<OpenFile>)>> {
    Err(Errno::ENOENT)
}
