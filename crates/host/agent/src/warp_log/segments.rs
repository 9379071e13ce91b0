//! Writes the log's segment files, and keeps their total size bounded.

use super::format::{self, Entry};
use lockstep_barrier::{Position, Warp};
use rustix::fs::{FallocateFlags, fallocate};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

#[derive(Clone, Copy)]
pub struct Limits {
    pub segment_bytes: u64,
    pub segments: u64,
    /// Disk claimed ahead of the end, so that a full disk is noticed while warps under way still fit.
    pub reserve_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self { segment_bytes: 8 << 20, segments: 8, reserve_bytes: 128 << 10 }
    }
}

impl Limits {
    /// A little more than the reserve, so that not every block of warps needs a claim.
    fn claim_bytes(self) -> u64 {
        self.reserve_bytes + self.reserve_bytes / 4
    }
}

pub struct Segments {
    folder: PathBuf,
    limits: Limits,
    number: u64,
    file: Arc<File>,
    len: u64,
    reserved_len: u64,
    start_seq: u64,
    end: Position,
    /// Segments with writes that no flush has covered, by number.
    unsynced: Vec<(u64, Arc<File>)>,
    /// The folder, if no flush has covered the name of a segment.
    unsynced_folder: Option<File>,
    condemned: bool,
}

/// Creates a segment under its final name only once it has its first block, so that no reader sees it without.
fn begin(folder: &Path, number: u64, position: Position, claim_bytes: u64) -> io::Result<(Arc<File>, u64)> {
    let draft = folder.join("draft");
    let bytes = [format::MAGIC, &Entry::Start { boot_id: format::boot_id()?, position }.to_block()].concat();
    let file = File::create(&draft)?;
    file.write_all_at(&bytes, 0)?;
    if claim_bytes > 0 {
        fallocate(&file, FallocateFlags::KEEP_SIZE, bytes.len() as u64, claim_bytes)?;
    }
    fs::rename(draft, folder.join(format::segment_name(number)))?;
    Ok((Arc::new(file), bytes.len() as u64))
}

impl Segments {
    pub fn create(folder: &Path, start: Position, limits: Limits) -> io::Result<Self> {
        let (file, len) = begin(folder, 0, start, 0)?;
        Ok(Self {
            folder: folder.to_owned(),
            limits,
            number: 0,
            file,
            len,
            reserved_len: len,
            start_seq: start.seq,
            end: start,
            unsynced: Vec::new(),
            unsynced_folder: Some(File::open(folder)?),
            condemned: false,
        })
    }

    /// Replaces its first segment, which must be the only one.
    pub fn restart(&mut self, start: Position) -> io::Result<()> {
        Self::create(&self.folder, start, self.limits).map(|new| *self = new)
    }

    /// The position just after the last warp.
    pub fn end(&self) -> Position {
        self.end
    }

    pub fn append(&mut self, warps: &[Warp]) -> io::Result<()> {
        if self.condemned {
            return Err(io::Error::other("an earlier flush of the warp log failed"));
        }
        if !warps.is_empty() {
            let mut end = self.end;
            self.write(&Entry::pack(&mut end, warps))?;
            self.end = end;
        }
        Ok(())
    }

    /// A failed write leaves a torn block past `len`, which the next write covers.
    fn write(&mut self, entry: &Entry) -> io::Result<()> {
        let block = entry.to_block();
        self.file.write_all_at(&block, self.len)?;
        self.len += block.len() as u64;
        if self.unsynced.last().is_none_or(|(number, _)| *number != self.number) {
            self.unsynced.push((self.number, self.file.clone()));
        }
        Ok(())
    }

    /// Makes room for more warps. Returns false if the disk has none.
    pub fn reserve(&mut self) -> bool {
        if self.len >= self.limits.segment_bytes && self.rotate().is_err() {
            return false;
        }
        if self.reserved_len < self.len + self.limits.reserve_bytes {
            let bytes = self.limits.claim_bytes();
            if fallocate(&self.file, FallocateFlags::KEEP_SIZE, self.len, bytes).is_err() {
                return false;
            }
            self.reserved_len = self.len + bytes;
        }
        true
    }

    fn rotate(&mut self) -> io::Result<()> {
        self.unsynced_folder = Some(File::open(&self.folder)?);
        // Warps that are under way must still fit, so the old reserve is left only for a new one.
        let claim_bytes = self.limits.claim_bytes();
        (self.file, self.len) = begin(&self.folder, self.number + 1, self.end, claim_bytes)?;
        self.number += 1;
        self.reserved_len = self.len + claim_bytes;
        if let Some(oldest) = self.number.checked_sub(self.limits.segments) {
            self.unsynced.retain(|(number, _)| *number > oldest);
            fs::remove_file(self.folder.join(format::segment_name(oldest)))?;
        }
        Ok(())
    }

    pub fn close(&mut self) -> io::Result<()> {
        self.write(&Entry::Closed)?;
        // This gives back the reserve.
        self.file.set_len(self.len)
    }

    /// The files that a flush has to sync. Nothing depends on a log that has no warp.
    pub fn take_unsynced(&mut self) -> Vec<Arc<File>> {
        if self.end.seq == self.start_seq {
            return Vec::new();
        }
        let folder = self.unsynced_folder.take_if(|_| !self.unsynced.is_empty()).map(Arc::new);
        self.unsynced.drain(..).map(|(_, file)| file).chain(folder).collect()
    }

    /// Refuses all further writes and flushes.
    pub fn condemn(&mut self) {
        self.condemned = true;
    }
}
