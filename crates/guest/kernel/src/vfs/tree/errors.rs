//! Failed write-backs, of one file or of the whole disk.

use super::durability;
use crate::prelude::*;

/// As on Linux, each open file hears of them once, and a later one only if none has since the boot.
#[derive(Default)]
pub struct Errors {
    count: Cell<u32>,
    /// If nobody has heard of the last one, how many power losses came before it.
    unheard_after: Cell<Option<u32>>,
}

static OF_DISK: Global<Errors> = Global::new(Errors { count: Cell::new(0), unheard_after: Cell::new(None) });

impl Errors {
    /// Those of all files, which `syncfs` reports.
    pub fn of_disk() -> &'static Self {
        &OF_DISK
    }

    pub(super) fn record(&self) {
        for errors in [self, Self::of_disk()] {
            errors.count.update(|count| count.wrapping_add(1));
            errors.unheard_after.set(Some(durability::losses()));
        }
    }

    /// What a newly opened file has heard of.
    pub fn past(&self) -> u32 {
        self.count.get().wrapping_sub((self.unheard_after.get() == Some(durability::losses())).into())
    }

    pub fn report(&self, heard: &Cell<u32>) -> Result<()> {
        if heard.replace(self.count.get()) == self.count.get() {
            return Ok(());
        }
        self.unheard_after.set(None);
        Err(Errno::EIO)
    }
}
