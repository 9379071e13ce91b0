//! A cluster that cannot write its output fails, while a snapshot or a caller's copy can be made again. So those stop short of a full disk.

use crate::memory;
use futures_util::StreamExt;
use lockstep_api::{ByteStream, link::LEAST_DISK_BYTES};
use std::{fs::File, io, path::Path};

/// It keeps the host open for work too. A small disk keeps a quarter.
const RESERVE_BYTES: u64 = 2 * LEAST_DISK_BYTES;

/// Refuses to add this much to a file or a folder if that would take the room of running clusters.
pub fn check_spare(beside: &File, bytes: u64) -> io::Result<()> {
    let disk = rustix::fs::fstatvfs(beside)?;
    let [total_bytes, free_bytes] = [disk.f_blocks, disk.f_bavail].map(|blocks| blocks.saturating_mul(disk.f_frsize));
    // What is kept in memory has no size of its own.
    let (what, free_bytes, reserve_bytes) = match (total_bytes == 0).then(memory::measure) {
        Some(memory) => ("memory", memory.free_bytes, memory.reserve_bytes()),
        None => ("disk", free_bytes, RESERVE_BYTES.min(total_bytes / 4)),
    };
    if bytes > free_bytes.saturating_sub(reserve_bytes) {
        let why = format!("the {what} has no room for it, beside {} MiB for running clusters", reserve_bytes >> 20);
        return Err(io::Error::new(io::ErrorKind::StorageFull, why));
    }
    Ok(())
}

/// The same for each chunk of a stream that is being written to a folder.
pub fn sparing(folder: &Path, bytes: ByteStream) -> io::Result<ByteStream> {
    let folder = File::open(folder)?;
    Ok(bytes.map(move |chunk| chunk.and_then(|chunk| check_spare(&folder, chunk.len() as u64).map(|()| chunk))).boxed())
}
