//! The core files of one member's processes.

use crate::room::check_spare;
use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

pub const CORE_EXTENSION: &str = "core";

#[derive(Default)]
pub struct CoreFiles {
    /// The one that is being written.
    open: Option<File>,
    /// A client waits for the next one. It does not go among the results, and only that client hears of its failure.
    for_caller: Option<io::Result<File>>,
    written_bytes: u64,
}

/// Where a crashed process's core is, in a shard's folder.
pub fn crash_core_path(folder: &Path, member: &str, pid: u32) -> PathBuf {
    folder.join(format!("{member}.{pid}.{CORE_EXTENSION}"))
}

pub fn has_crash_cores(folder: &Path) -> bool {
    let mut entries = folder.read_dir().into_iter().flatten().flatten();
    entries.any(|entry| entry.path().extension() == Some(CORE_EXTENSION.as_ref()))
}

impl CoreFiles {
    /// A core's bytes come in order. Returns false once crashes have left more than `most_bytes` in all.
    pub fn write(
        &mut self,
        path: impl FnOnce() -> PathBuf,
        offset: u64,
        bytes: &[u8],
        most_bytes: u64,
    ) -> io::Result<bool> {
        if let Some(core) = &mut self.for_caller {
            if let Some(file) = core.as_ref().ok().filter(|_| offset < most_bytes)
                && let Err(error) =
                    check_spare(file, bytes.len() as u64).and_then(|()| file.write_all_at(bytes, offset))
            {
                *core = Err(error);
            }
            return Ok(true);
        }
        // A file takes a block, however short it is.
        self.written_bytes += bytes.len().max(4096) as u64;
        if self.written_bytes > most_bytes {
            return Ok(false);
        }
        if offset == 0 {
            self.open = Some(File::create(path())?);
        }
        let file = self.open.as_ref().filter(|_| offset < most_bytes);
        file.map_or(Ok(()), |file| file.write_all_at(bytes, offset)).map(|()| true)
    }

    pub fn begin_for_caller(&mut self, folder: &Path) {
        self.for_caller = Some(tempfile::tempfile_in(folder));
    }

    /// Gives nothing if the kernel sent nothing.
    pub fn end_for_caller(&mut self) -> io::Result<Option<File>> {
        Ok(self.for_caller.take().transpose()?.filter(|file| file.metadata().is_ok_and(|metadata| metadata.len() > 0)))
    }
}
