//! The file-backed page where a warp is logged before anything runs at its new time.

use core::sync::atomic::{AtomicU64, Ordering};

/// One warp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WarpRecord {
    /// Counts from 1, so that an unwritten slot is never a record.
    pub seq: u64,
    pub from_ns: u64,
    pub to_ns: u64,
    /// The real time that the warp took.
    pub pause_ns: u64,
}

/// Slots for warp records. A slot counts only if its `seq` follows the one before it.
#[repr(C)]
pub struct WarpPage([[AtomicU64; 4]; WarpPage::SLOTS]);

impl WarpPage {
    pub const SLOTS: usize = 512;

    /// Writes `seq` last, so that a crash in mid-write leaves a slot that does not count.
    pub fn write(&self, slot: usize, record: WarpRecord) {
        let [seq, from, to, pause] = &self.0[slot];
        from.store(record.from_ns, Ordering::Relaxed);
        to.store(record.to_ns, Ordering::Relaxed);
        pause.store(record.pause_ns, Ordering::Relaxed);
        seq.store(record.seq, Ordering::Release);
    }

    pub fn read(&self, slot: usize) -> Option<WarpRecord> {
        let [seq, from_ns, to_ns, pause_ns] = self.0.get(slot)?.each_ref().map(|word| word.load(Ordering::Acquire));
        Some(WarpRecord { seq, from_ns, to_ns, pause_ns })
    }
}
