//! The caps on what files may hold.

use super::{Volume, journal};
use crate::{machine, prelude::*};

pub struct Quota {
    pub cap_bytes: Cell<u64>,
    pub used_bytes: Cell<u64>,
    /// What filled up and the episode's key that raises the cap, for the report.
    words: (&'static str, &'static str),
    reported: Cell<bool>,
}

static DISK: Global<Quota> = Global::new(Quota::new("the disk", "disk"));
static MEMORY: Global<Quota> = Global::new(Quota::new("the space for /dev/shm, /run and memory files", "memory"));

impl Quota {
    const fn new(what: &'static str, key: &'static str) -> Self {
        Self { cap_bytes: Cell::new(0), used_bytes: Cell::new(0), words: (what, key), reported: Cell::new(false) }
    }

    pub fn of(volume: Volume) -> &'static Self {
        if volume == Volume::Disk { &DISK } else { &MEMORY }
    }

    pub fn free_bytes(&self) -> u64 {
        self.cap_bytes.get().saturating_sub(self.used_bytes.get())
    }

    pub fn charge(&self, bytes: u64) -> Result<()> {
        if bytes > self.free_bytes() {
            // Removed files keep their space until the removal is durable.
            journal::commit_all();
        }
        if bytes > self.free_bytes() {
            if !self.reported.replace(true) {
                let ((what, key), cap_kib) = (self.words, self.cap_bytes.get() >> 10);
                machine::notice(&format!(
                    "{what} is full at {cap_kib} KiB, so a write failed; raise the member's `{key}`"
                ));
            }
            return Err(Errno::ENOSPC);
        }
        self.used_bytes.update(|used| used + bytes);
        Ok(())
    }
}
