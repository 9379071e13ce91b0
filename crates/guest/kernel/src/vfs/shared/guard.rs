//! A call reaches a file by a walk, which takes the lease at each step, or by a place that was kept from an earlier call.

use super::sync;
use crate::{prelude::*, vfs::Path};

/// A place that is kept between calls, so that another member may have changed what is there.
#[derive(Clone)]
pub struct Guarded(Path);

impl Guarded {
    pub fn new(path: Path) -> Self {
        Self(path)
    }

    /// Waits for the lease, if it is on a shared volume. That is held until the task next gives way.
    #[inline]
    pub fn current(&self) -> Result<&Path> {
        sync(self.0.inode()).map(|()| &self.0)
    }

    pub fn into_current(self) -> Result<Path> {
        sync(self.0.inode()).map(|()| self.0)
    }

    /// Only for what no other member changes, such as its kind, its mount and this kernel's own counts.
    #[inline]
    pub fn as_last_seen(&self) -> &Path {
        &self.0
    }

    pub fn spell(&self, root: &Path) -> Vec<u8> {
        self.0.spell(root)
    }
}
