//! Who has filled the agent's disk. Another program may soon give it back, but what is too large for it always will be.

use super::{Node, cache::tree_bytes};
use lockstep_api::{ClusterId, Space, link::LEAST_DISK_BYTES};
use parking_lot::Mutex;
use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

/// A temporary farm's caller fills the disk too, and nobody will make room. So room that stays away for this long has gone for good.
const TEMPORARY_MEMORY: Duration = Duration::from_secs(10);
/// Beside the work folder, for an agent that starts during a shortage. It holds the disk's size and its most room.
/// Another format would have another name.
const MOST_ROOM_FILE: &str = "most-room.json";

pub struct Disk {
    folder: PathBuf,
    /// The farm's uploads, if they are on this disk. An episode needs room for its own there too.
    uploads: Option<PathBuf>,
    memory: Duration,
    /// The most bytes that it has had free, and when it last had about that.
    most: Mutex<(u64, Instant)>,
    saved_bytes: Mutex<u64>,
    /// How many inodes may be in use, beside the agent's, before others have taken a tenth of those that were free at its start.
    most_inodes: u64,
}

fn is_about(bytes: u64, most_bytes: u64) -> bool {
    bytes >= most_bytes - most_bytes / 10
}

/// Those that are in use, and those that are free. On some file systems their sum changes with the free bytes.
fn inodes_of(folder: &Path) -> Option<(u64, u64)> {
    rustix::fs::statvfs(folder).ok().map(|disk| (disk.f_files.saturating_sub(disk.f_ffree), disk.f_favail))
}

impl Disk {
    pub fn new(folder: PathBuf, uploads: Option<PathBuf>, is_temporary: bool) -> Self {
        let space = Space::of(&folder);
        let saved = fs::read(folder.with_file_name(MOST_ROOM_FILE)).ok();
        let saved = saved.and_then(|json| serde_json::from_slice::<(u64, u64)>(&json).ok());
        let of_this_disk = saved.filter(|(size, _)| space.is_some_and(|space| space.total_bytes == *size));
        let saved_bytes = of_this_disk.map_or(0, |(_, most_bytes)| most_bytes);
        let room_bytes = space.map_or(0, |space| space.free_bytes) + uploads.as_deref().map_or(0, tree_bytes);
        let memory = if is_temporary { TEMPORARY_MEMORY } else { Duration::MAX };
        let most = Mutex::new((room_bytes.max(saved_bytes), Instant::now()));
        let most_inodes = inodes_of(&folder).map_or(u64::MAX, |(used, free)| used.saturating_add(free / 10));
        Self { folder, uploads, memory, most, saved_bytes: Mutex::new(saved_bytes), most_inodes }
    }

    /// A disk that cannot be measured has none.
    pub fn free_bytes(&self) -> u64 {
        let Some(Space { free_bytes, total_bytes }) = Space::of(&self.folder) else { return 0 };
        let (most_bytes, mut saved_bytes) = (self.note(free_bytes, Instant::now()), self.saved_bytes.lock());
        let save = || fs::write(self.folder.with_file_name(MOST_ROOM_FILE), format!("[{total_bytes},{most_bytes}]"));
        if !is_about(*saved_bytes, most_bytes) && save().is_ok() {
            *saved_bytes = most_bytes;
        }
        free_bytes
    }

    async fn has_lost_inodes(&self) -> bool {
        let excess = inodes_of(&self.folder).map_or(0, |(used, _)| used.saturating_sub(self.most_inodes)) as usize;
        let own = walkdir::WalkDir::new(&self.folder).into_iter().take(excess);
        tokio::task::spawn_blocking(move || own.count()).await.unwrap_or(0) < excess
    }

    /// Gives the most room.
    fn note(&self, room_bytes: u64, now: Instant) -> u64 {
        let (most_bytes, since) = &mut *self.most.lock();
        if now - *since >= self.memory {
            *most_bytes = 0;
        }
        if is_about(room_bytes, *most_bytes) {
            (*most_bytes, *since) = (room_bytes.max(*most_bytes), now);
        }
        *most_bytes
    }
}

impl Node {
    /// Whether this part, the batches' work, the cache and the farm's uploads have had about all the room that the disk has ever had.
    pub(super) async fn has_had_whole_disk(&self, id: ClusterId) -> bool {
        let unwalked_bytes = self.disk.free_bytes().saturating_add(self.cache.bytes());
        let folders = {
            let state = self.state.lock();
            let own = state.parts.iter().filter(|(other, held)| **other == id || !held.lineage.steered);
            Vec::from_iter(own.map(|(id, _)| self.folder(*id)).chain(self.disk.uploads.clone()))
        };
        let walked = tokio::task::spawn_blocking(move || folders.iter().map(|folder| tree_bytes(folder)).sum()).await;
        let room_bytes = unwalked_bytes.saturating_add(walked.unwrap_or(0));
        let has_had_bytes = room_bytes >= LEAST_DISK_BYTES && is_about(room_bytes, self.disk.most.lock().0);
        has_had_bytes && !self.disk.has_lost_inodes().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_temporary_farm_gets_used_to_less_room() {
        for (is_temporary, expected) in [(false, [100, 100, 100, 100]), (true, [100, 100, 100, 50])] {
            let (disk, began) = (Disk::new(PathBuf::new(), None, is_temporary), Instant::now());
            let most_after = |(seconds, free_bytes)| disk.note(free_bytes, began + Duration::from_secs(seconds));
            assert_eq!([(0, 100), (8, 95), (16, 50), (18, 50)].map(most_after), expected);
        }
    }
}
