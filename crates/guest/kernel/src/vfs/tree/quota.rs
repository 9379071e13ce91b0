//! The caps on what files may hold, and on how many there are.

use super::journal;
use crate::{machine, prelude::*};
use core::cell::LazyCell;

/// A volume has room for one inode to this many bytes, which also bounds the kernel's memory for them.
const BYTES_PER_INODE: u64 = 4096;

pub const NO_CAP: u64 = u64::MAX;

#[derive(Default)]
pub struct Quota {
    pub cap_bytes: Cell<u64>,
    pub used_bytes: Cell<u64>,
    /// In place of the one that follows from the bytes.
    pub own_cap_inodes: Cell<Option<u64>>,
    /// Those that programs made.
    pub used_inodes: Cell<u64>,
    /// A fault has taken what room was left.
    pub is_filled: Cell<bool>,
    /// What filled up and the episode's key that raises the cap, until that has been reported.
    words: Cell<Option<(&'static str, &'static str)>>,
    /// What is charged here is charged there too.
    outer: Option<Rc<Quota>>,
}

type Shared = Global<LazyCell<Rc<Quota>>>;

static DISK: Shared = Global::new(LazyCell::new(|| Quota::reported("the disk", "disk")));
static MEMORY: Shared =
    Global::new(LazyCell::new(|| Quota::reported("the space for /dev/shm, /run and memory files", "memory")));

fn note_want_of_room() {
    crate::machine::note_disk_use(lockstep_device::DiskRequest::Room);
}

impl Quota {
    pub fn reported(what: &'static str, key: &'static str) -> Rc<Self> {
        Rc::new(Self { words: Some((what, key)).into(), ..Self::default() })
    }

    pub fn disk() -> &'static Rc<Self> {
        &DISK
    }

    pub fn memory() -> &'static Rc<Self> {
        &MEMORY
    }

    /// One that has no cap of its own yet.
    pub fn within_memory() -> Rc<Self> {
        // A tmpfs counts its root.
        Rc::new(Self {
            cap_bytes: NO_CAP.into(),
            used_inodes: 1.into(),
            outer: Some(MEMORY.clone()),
            ..Self::default()
        })
    }

    fn and_outer(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.outer.as_deref())
    }

    pub fn free_bytes(&self) -> u64 {
        if self.is_filled.get() {
            note_want_of_room();
            return 0;
        }
        self.least(|quota| quota.cap_bytes.get().saturating_sub(quota.used_bytes.get()))
    }

    pub fn free_inodes(&self) -> u64 {
        self.least(|quota| quota.cap_inodes().saturating_sub(quota.used_inodes.get()))
    }

    /// The caps on bytes and on inodes that bind it.
    pub fn caps(&self) -> (u64, u64) {
        (self.least(|quota| quota.cap_bytes.get()), self.least(Self::cap_inodes))
    }

    fn least(&self, amount: fn(&Self) -> u64) -> u64 {
        self.and_outer().map(amount).fold(NO_CAP, u64::min)
    }

    fn cap_inodes(&self) -> u64 {
        let by_size = if self.outer.is_some() { NO_CAP } else { self.cap_bytes.get() / BYTES_PER_INODE };
        self.own_cap_inodes.get().unwrap_or(by_size)
    }

    pub(super) fn charge(&self, bytes: u64, needs_blocks: impl FnOnce() -> bool) -> Result<()> {
        if self.is_filled.get() && needs_blocks() {
            note_want_of_room();
            return Err(Errno::ENOSPC);
        }
        self.and_outer()
            .try_for_each(|quota| quota.require(&quota.used_bytes, bytes, quota.cap_bytes.get(), "bytes"))?;
        self.recount(0, bytes);
        Ok(())
    }

    /// Notes that a file's charge has changed, with no check.
    pub(super) fn recount(&self, before_bytes: u64, bytes: u64) {
        self.and_outer().for_each(|quota| quota.used_bytes.update(|used| used - before_bytes + bytes));
    }

    /// A folder also needs a block.
    pub(super) fn charge_inode(&self, is_folder: bool) -> Result<()> {
        if is_folder && self.is_filled.get() {
            note_want_of_room();
            return Err(Errno::ENOSPC);
        }
        if self.free_inodes() == 0 && core::ptr::eq(self, &***DISK) {
            // Removed files keep their inodes until the removal is durable.
            journal::commit();
        }
        self.and_outer().try_for_each(|quota| quota.require(&quota.used_inodes, 1, quota.cap_inodes(), "files"))?;
        self.and_outer().for_each(|quota| quota.used_inodes.update(|used| used + 1));
        Ok(())
    }

    pub(super) fn release_inode(&self) {
        self.and_outer().for_each(|quota| quota.used_inodes.update(|used| used - 1));
    }

    fn require(&self, used: &Cell<u64>, amount: u64, cap: u64, unit: &str) -> Result<()> {
        if used.get() + amount <= cap {
            return Ok(());
        }
        if let Some((what, key)) = self.words.take() {
            machine::notice(&format!("{what} is full at {cap} {unit}, so a write failed; raise the member's `{key}`"));
        }
        Err(Errno::ENOSPC)
    }
}
