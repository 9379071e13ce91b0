//! The caps on what files may hold, and on how many there are.

use super::{Volume, journal};
use crate::{machine, prelude::*};

/// A volume has room for one inode to this many bytes, which also bounds the kernel's memory for them.
const BYTES_PER_INODE: u64 = 4096;

pub struct Quota {
    pub cap_bytes: Cell<u64>,
    pub used_bytes: Cell<u64>,
    /// Those that programs made.
    pub used_inodes: Cell<u64>,
    /// A fault has taken what room was left.
    pub is_filled: Cell<bool>,
    /// What filled up and the episode's key that raises the cap, for the report.
    words: (&'static str, &'static str),
    reported: Cell<bool>,
}

static DISK: Global<Quota> = Global::new(Quota::new("the disk", "disk"));
static MEMORY: Global<Quota> = Global::new(Quota::new("the space for /dev/shm, /run and memory files", "memory"));

impl Quota {
    const fn new(what: &'static str, key: &'static str) -> Self {
        Self {
            cap_bytes: Cell::new(0),
            used_bytes: Cell::new(0),
            used_inodes: Cell::new(0),
            is_filled: Cell::new(false),
            words: (what, key),
            reported: Cell::new(false),
        }
    }

    pub fn of(volume: &Volume) -> &'static Self {
        if volume.is_disk() { &DISK } else { &MEMORY }
    }

    pub fn disk() -> &'static Self {
        &DISK
    }

    pub fn memory() -> &'static Self {
        &MEMORY
    }

    pub fn free_bytes(&self) -> u64 {
        self.cap_bytes.get().saturating_sub(self.used_bytes.get())
    }

    pub fn cap_inodes(&self) -> u64 {
        self.cap_bytes.get() / BYTES_PER_INODE
    }

    pub fn charge(&self, bytes: u64) -> Result<()> {
        self.take(&self.used_bytes, bytes, self.cap_bytes.get(), "bytes")
    }

    pub(super) fn charge_inode(&self) -> Result<()> {
        self.take(&self.used_inodes, 1, self.cap_inodes(), "files")
    }

    fn take(&self, used: &Cell<u64>, amount: u64, cap: u64, unit: &str) -> Result<()> {
        if self.is_filled.get() {
            return Err(Errno::ENOSPC);
        }
        if used.get() + amount > cap {
            // Removed files keep their space until the removal is durable.
            journal::commit_all();
        }
        if used.get() + amount > cap {
            if !self.reported.replace(true) {
                let (what, key) = self.words;
                machine::notice(&format!(
                    "{what} is full at {cap} {unit}, so a write failed; raise the member's `{key}`"
                ));
            }
            return Err(Errno::ENOSPC);
        }
        used.update(|used| used + amount);
        Ok(())
    }
}
