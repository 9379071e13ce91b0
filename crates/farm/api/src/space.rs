//! The room on a disk.

use rustix::fs::{StatVfsMountFlags, statvfs};
use std::path::Path;

#[derive(Clone, Copy)]
pub struct Space {
    pub total_bytes: u64,
    /// A disk that is read-only or has no inode left has none.
    pub free_bytes: u64,
}

impl Space {
    /// Of the disk that has this folder, if it gives figures.
    pub fn of(folder: &Path) -> Option<Self> {
        let disk = statvfs(folder).ok().filter(|disk| disk.f_blocks > 0)?;
        let is_closed = disk.f_flag.contains(StatVfsMountFlags::RDONLY) || disk.f_files > 0 && disk.f_favail == 0;
        let blocks = [disk.f_blocks, if is_closed { 0 } else { disk.f_bavail }];
        let [total_bytes, free_bytes] = blocks.map(|blocks| blocks.saturating_mul(disk.f_frsize));
        Some(Self { total_bytes, free_bytes })
    }
}
