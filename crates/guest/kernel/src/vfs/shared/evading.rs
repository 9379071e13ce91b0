//! What this member does on shared volumes, where its faults do not act. All of it counts, but on a `spared` mount.

use super::Replica;
use crate::{fs, machine, prelude::*, vfs::tree::Inode};
use lockstep_device::DiskRequest;

/// It outlasts a wipe, as the changes do.
static HAS_CHANGED: Global<Cell<bool>> = Global::new(Cell::new(false));
static IS_PREPARING: Global<Cell<bool>> = Global::new(Cell::new(false));

/// For the changes by which the kernel fills a volume or makes the place of a mount. They must not wait.
pub(super) fn preparing<T>(change: impl FnOnce() -> T) -> T {
    let before = IS_PREPARING.replace(true);
    let changed = change();
    IS_PREPARING.set(before);
    changed
}

/// Whether what is being done to an inode is this member's doing, and its faults should have acted on that.
pub(super) fn counts(inode: &Inode) -> bool {
    Replica::of(inode).is_some_and(|it| !it.is_mirroring.get() && !IS_PREPARING.get() && !it.spares(inode))
}

impl Replica {
    /// If only some of the volume's mounts are spared, the innermost that shows an entry decides for that.
    fn spares(&self, inode: &Inode) -> bool {
        let boot = machine::boot();
        let mounts = boot.service.mounts.iter().filter(|it| it.shared.is_some_and(|it| it.volume == self.number));
        if mounts.clone().all(|mount| !mount.is_spared) {
            return false;
        } else if mounts.clone().all(|mount| mount.is_spared) {
            return true;
        }
        let entries = if self.root.inode().is(inode) { vec![self.root.clone()] } else { inode.aliases.in_use() };
        !entries.is_empty() && entries.iter().all(fs::is_spared)
    }
}

/// It may be called for an inode of any volume.
#[inline]
pub fn note_request(inode: &Inode, request: DiskRequest) {
    if inode.volume.is_shared() && counts(inode) {
        HAS_CHANGED.update(|before| before || request == DiskRequest::Change);
        machine::note_shared_use(request);
    }
}

pub fn has_changed() -> bool {
    HAS_CHANGED.get()
}
