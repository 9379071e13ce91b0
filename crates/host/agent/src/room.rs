//! A cluster that cannot write its output fails, while a snapshot, a client's copy or an unpacked upload can be made
//! again. So those stop short of a full disk.

use crate::memory;
use futures_util::StreamExt;
use lockstep_api::{ByteStream, ErrorKind, Team, link::LEAST_DISK_BYTES, portions::Portions};
use lockstep_packing::upload;
use std::{fs::File, io, path::Path, sync::Arc};

/// It keeps the host open for work too. A small disk keeps a quarter.
const RESERVE_BYTES: u64 = 2 * LEAST_DISK_BYTES;

/// What a file or a folder is kept in, what that has free, and how much of it is for running clusters.
fn room(beside: &File) -> io::Result<(&'static str, u64, u64)> {
    let disk = rustix::fs::fstatvfs(beside)?;
    let [total_bytes, free_bytes] = [disk.f_blocks, disk.f_bavail].map(|blocks| blocks.saturating_mul(disk.f_frsize));
    // What is kept in memory has no size of its own.
    Ok(match (total_bytes == 0).then(memory::measure) {
        Some(memory) => ("memory", memory.free_bytes, memory.reserve_bytes()),
        None => ("disk", free_bytes, RESERVE_BYTES.min(total_bytes / 4)),
    })
}

/// How much more a folder may hold without taking the room of running clusters.
pub fn spare_bytes(folder: &Path) -> io::Result<u64> {
    room(&File::open(folder)?).map(|(_, free_bytes, reserve_bytes)| free_bytes.saturating_sub(reserve_bytes))
}

/// Refuses to add this much to a file or a folder if that would take the room of running clusters.
pub fn check_spare(beside: &File, bytes: u64) -> io::Result<()> {
    let (what, free_bytes, reserve_bytes) = room(beside)?;
    if bytes > free_bytes.saturating_sub(reserve_bytes) {
        let why = format!("the {what} has no space for it, beside {} MiB for running clusters", reserve_bytes >> 20);
        return Err(io::Error::new(io::ErrorKind::StorageFull, why));
    }
    Ok(())
}

/// The same for whatever is unpacked in a folder.
pub fn spare_in(folder: &Path) -> impl Fn(u64) -> io::Result<()> {
    move |bytes| check_spare(&File::open(folder)?, bytes)
}

/// The same for each chunk of a stream that is being written to a folder.
pub fn sparing(folder: &Path, bytes: ByteStream) -> io::Result<ByteStream> {
    let folder = File::open(folder)?;
    Ok(bytes.map(move |chunk| chunk.and_then(|chunk| check_spare(&folder, chunk.len() as u64).map(|()| chunk))).boxed())
}

/// Sends copies that were made for a client. They take room for as long as that likes, so a team's copies get about
/// half of what is free.
pub fn lend<const N: usize>(team: &Team, copies: [File; N]) -> lockstep_api::Result<[ByteStream; N]> {
    static BYTES: Portions = Portions::new(1);
    let (_, free_bytes, _) = room(&copies[0])?;
    let bytes = copies.iter().map(|copy| Ok(copy.metadata()?.len())).sum::<io::Result<_>>()?;
    let why = || format!("team {team} has as many downloads unread as this host has room for");
    let portion = BYTES.take_by(team, bytes, |_| free_bytes.max(1));
    let portion = portion.map(Arc::new).ok_or_else(|| ErrorKind::Unavailable.because(why()))?;
    Ok(copies.map(|copy| {
        let portion = portion.clone();
        upload::body_of(copy).inspect(move |_| _ = &portion).boxed()
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_teams_unread_copies_leave_room_for_others() {
        let lend_huge = |team: &str| {
            let copy = File::from(rustix::fs::memfd_create("copy", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
            copy.set_len(1 << 60).unwrap();
            lend(&team.parse().unwrap(), [copy])
        };
        let unread = lend_huge("red").unwrap();
        assert_eq!(["red", "blue"].map(|team| lend_huge(team).is_ok()), [false, true]);
        drop(unread);
        assert!(lend_huge("red").is_ok());
    }
}
