//! Who has filled the agent's disk. Another program may soon give it back, but what is too large for it always will be.

use super::{Node, cache::tree_bytes};
use lockstep_api::{ClusterId, Space, link::LEAST_DISK_BYTES};
use parking_lot::Mutex;
use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

/// On a disk that the farm's objects and its caller's files share, room that stays away for this long has gone for good.
const SHARED_MEMORY: Duration = Duration::from_secs(10);

pub struct Disk {
    folder: PathBuf,
    memory: Duration,
    /// The most bytes that it has had free, and when it last had about that.
    most: Mutex<(u64, Instant)>,
}

fn is_about(bytes: u64, most_bytes: u64) -> bool {
    bytes >= most_bytes - most_bytes / 10
}

impl Disk {
    pub fn new(folder: PathBuf, is_shared: bool) -> Self {
        let memory = if is_shared { SHARED_MEMORY } else { Duration::MAX };
        Self { folder, memory, most: Mutex::new((0, Instant::now())) }
    }

    /// A disk that cannot be measured has none.
    pub fn free_bytes(&self) -> u64 {
        let free_bytes = Space::of(&self.folder).map_or(0, |space| space.free_bytes);
        self.note(free_bytes, Instant::now());
        free_bytes
    }

    fn note(&self, room_bytes: u64, now: Instant) {
        let (most_bytes, since) = &mut *self.most.lock();
        if now - *since >= self.memory {
            *most_bytes = 0;
        }
        if is_about(room_bytes, *most_bytes) {
            (*most_bytes, *since) = (room_bytes.max(*most_bytes), now);
        }
    }
}

impl Node {
    /// Whether this part, the batches' work and the cache have had about all the room that the disk has ever had.
    pub(super) async fn has_had_whole_disk(&self, id: ClusterId) -> bool {
        let unwalked_bytes = self.disk.free_bytes().saturating_add(self.cache.bytes());
        let folders = {
            let state = self.state.lock();
            let own = state.parts.iter().filter(|(other, held)| **other == id || !held.lineage.steered);
            Vec::from_iter(own.map(|(id, _)| self.folder(*id)))
        };
        let walked = tokio::task::spawn_blocking(move || folders.iter().map(|folder| tree_bytes(folder)).sum()).await;
        let room_bytes = unwalked_bytes.saturating_add(walked.unwrap_or(0));
        room_bytes >= LEAST_DISK_BYTES && is_about(room_bytes, self.disk.most.lock().0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_shared_disk_gets_used_to_less_room() {
        for (is_shared, expected) in [(false, [100, 100, 100, 100]), (true, [100, 100, 100, 50])] {
            let (disk, began) = (Disk::new(PathBuf::new(), is_shared), Instant::now());
            let most_after = |(seconds, free_bytes)| {
                disk.note(free_bytes, began + Duration::from_secs(seconds));
                disk.most.lock().0
            };
            assert_eq!([(0, 100), (8, 95), (16, 50), (18, 50)].map(most_after), expected);
        }
    }
}
