//! One host's log of a cluster's warps.
//!
//! A warp is written to a file-backed page before anything runs at its new time, which costs no
//! system call and outlives a crash of the agent. Guests write loaned warps to a page of their own.
//! Pages are emptied into compact, checksummed segments, and the oldest segments are dropped.
//!
//! A [`Flusher`] makes the log durable. It is used before anything that depends on a warp leaves the farm.

mod format;
mod reader;
mod segments;
#[cfg(test)]
mod tests;

pub use reader::{Ending, Log, read};

use lockstep_barrier::{Position, Warp};
use lockstep_device::{ClusterPage, Mapped, WarpPage, WarpRecord};
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{FallocateFlags, fallocate};
use segments::{Limits, Segments};
use std::{
    fs::{self, File},
    io,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

/// The agent's page, a ring in which warp `seq` has slot `seq % SLOTS`.
const TAIL_FILE: &str = "tail";
/// The guests' page.
const LOANS_FILE: &str = "loans";
const RETRY_FULL_DISK: Duration = Duration::from_millis(100);

struct Shared {
    tail: Mapped<WarpPage>,
    segments: Mutex<Segments>,
    /// Held over a whole flush, so that a second flush cannot return while the first is still writing.
    flushing: Mutex<()>,
}

impl Shared {
    /// Moves the tail's new warps to the segments.
    fn drain(&self) -> io::Result<MutexGuard<'_, Segments>> {
        let mut segments = self.segments.lock();
        let following = (segments.end().seq + 1..).map_while(|seq| warp_in(&self.tail, slot_of(seq), seq));
        segments.append(&following.collect::<Vec<_>>())?;
        Ok(segments)
    }
}

fn slot_of(seq: u64) -> usize {
    (seq % WarpPage::SLOTS as u64) as usize
}

fn warp_in(page: &WarpPage, slot: usize, seq: u64) -> Option<Warp> {
    let record = page.read(slot).filter(|record| record.seq == seq)?;
    Some(Warp { seq, from_ns: record.from_ns, to_ns: record.to_ns })
}

/// Makes a log durable, from any thread, without holding up its writer.
#[derive(Clone)]
pub struct Flusher(Arc<Shared>);

impl Flusher {
    /// Returns once every warp appended before the call is on disk. It is cheap when there is none.
    pub fn flush(&self) -> io::Result<()> {
        let _one_at_a_time = self.0.flushing.lock();
        let files = self.0.drain()?.take_unsynced();
        let synced = files.iter().try_for_each(|file| file.sync_data());
        if synced.is_err() {
            // Linux may have dropped the pages that it could not write, so a retry proves nothing.
            self.0.segments.lock().condemn();
        }
        synced
    }
}

pub struct WarpLog {
    flusher: Flusher,
    loans: File,
    flush_before_resume: bool,
    seq: u64,
    /// The segments hold at least the warps up to this one.
    drained_seq: u64,
    committed_seq: u64,
    /// The disk was full at this time.
    full_since: Option<Instant>,
}

/// A store to a hole in a mapped file would raise SIGBUS on a full disk.
fn reserve(file: &File, bytes: std::ops::Range<usize>) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::empty(), bytes.start as u64, bytes.len() as u64)?)
}

impl WarpLog {
    /// Starts a log in a new folder.
    pub fn create(folder: &Path, start: Position, flush_before_resume: bool) -> io::Result<Self> {
        Self::create_within(folder, start, flush_before_resume, Limits::default())
    }

    fn create_within(folder: &Path, start: Position, flush_before_resume: bool, limits: Limits) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let create_page = |name| -> io::Result<File> {
            let file = File::options().read(true).write(true).create_new(true).open(folder.join(name))?;
            reserve(&file, 0..size_of::<WarpPage>()).map(|()| file)
        };
        let (tail, loans) = (Mapped::new(create_page(TAIL_FILE)?)?, create_page(LOANS_FILE)?);
        let mut segments = Segments::create(folder, start, limits)?;
        let (full_since, segments) = ((!segments.reserve()).then(Instant::now), Mutex::new(segments));
        Ok(Self {
            flusher: Flusher(Arc::new(Shared { tail, segments, flushing: Mutex::default() })),
            loans,
            flush_before_resume,
            seq: start.seq,
            drained_seq: start.seq,
            committed_seq: start.seq,
            full_since,
        })
    }

    /// Has a log that has no warps yet begin with these, which led to its start on another host.
    pub fn prepend(&mut self, start: Position, warps: &[Warp]) -> io::Result<()> {
        let mut segments = self.flusher.0.segments.lock();
        segments.restart(start)?;
        for block in warps.chunks(WarpPage::SLOTS).chain([&[][..]]) {
            segments.append(block)?;
            self.full_since = (!segments.reserve()).then(Instant::now);
        }
        if segments.end().seq == self.seq { Ok(()) } else { Err(io::Error::other("the warp log has a gap")) }
    }

    /// Makes its page ready for a cluster of so many members.
    pub fn reserve_page(&self, members: usize) -> io::Result<()> {
        self.loans.set_len(size_of::<ClusterPage>() as u64)?;
        ClusterPage::used_bytes(members).try_for_each(|bytes| reserve(&self.loans, bytes))
    }

    /// The [`ClusterPage`] to share with the cluster's guests.
    pub fn page_file(&self) -> &File {
        &self.loans
    }

    pub fn flusher(&self) -> Flusher {
        self.flusher.clone()
    }

    /// Logs the next warp. After an error the cluster must fail, and no later warp is taken.
    pub fn append(&mut self, Warp { seq, from_ns, to_ns }: Warp) -> io::Result<()> {
        if seq != self.seq + 1 {
            return Err(io::Error::other("an earlier warp could not be logged"));
        }
        if self.seq - self.drained_seq == WarpPage::SLOTS as u64 {
            let has_room = self.flusher.0.drain()?.reserve();
            self.full_since = (!has_room).then(Instant::now);
            self.drained_seq = self.seq;
        }
        self.flusher.0.tail.write(slot_of(seq), WarpRecord { seq, from_ns, to_ns, pause_ns: 0 });
        self.seq = seq;
        Ok(())
    }

    /// Ends a batch of warps, before a guest runs or a peer is told. It flushes only with `flush_before_resume`.
    pub fn commit(&mut self) -> io::Result<()> {
        let is_new = std::mem::replace(&mut self.committed_seq, self.seq) != self.seq;
        if is_new && self.flush_before_resume { self.flush() } else { Ok(()) }
    }

    pub fn flush(&self) -> io::Result<()> {
        self.flusher.flush()
    }

    /// False while the disk is nearly full. Warps that are under way still fit, but no more should begin.
    pub fn has_room(&mut self) -> bool {
        if self.full_since.is_some_and(|since| since.elapsed() >= RETRY_FULL_DISK) {
            let has_room = self.flusher.0.drain().is_ok_and(|mut segments| segments.reserve());
            self.full_since = (!has_room).then(Instant::now);
        }
        self.full_since.is_none()
    }

    /// Marks the log as whole. It still needs a flush to outlive a power loss.
    pub fn close(&mut self) -> io::Result<()> {
        self.flusher.0.drain()?.close()
    }
}
