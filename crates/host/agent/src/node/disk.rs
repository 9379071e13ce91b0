//! Who has filled the agent's disk. Another program may soon give it back, but what is too large for it always will be.

use super::{Node, cache::tree_bytes};
use lockstep_api::{ClusterId, Space, link::LEAST_DISK_BYTES};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

/// Beside the work folder, for an agent that starts during a shortage. It holds the disk's size and its most room.
/// Another format would have another name.
const MOST_ROOM_FILE: &str = "most-room.json";
/// The same for [`Disk::most_inodes`].
const MOST_INODES_FILE: &str = "most-inodes.json";
/// An agent that has just started cannot tell a shortage from a disk that holds other things for good. For this long
/// it presumes a shortage, if others have over a quarter of the disk.
const DOUBT: Duration = Duration::from_secs(600);

pub struct Disk {
    folder: PathBuf,
    /// The farm's uploads, if they are on this disk. An episode needs room for its own there too.
    uploads: Option<PathBuf>,
    /// Where a temporary farm and its client keep what nobody will free.
    callers_folders: Vec<PathBuf>,
    since: SystemTime,
    /// The most that it has had free.
    most_bytes: AtomicU64,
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
    pub fn new(folder: PathBuf, uploads: Option<PathBuf>, callers_folders: Vec<PathBuf>) -> Self {
        let space = Space::of(&folder);
        let saved = |name| {
            let (size, most): (u64, u64) = serde_json::from_slice(&fs::read(folder.with_file_name(name)).ok()?).ok()?;
            (space?.total_bytes == size).then_some(most)
        };
        let saved_bytes = saved(MOST_ROOM_FILE).unwrap_or(0);
        let room_bytes = space.map_or(0, |space| space.free_bytes) + uploads.as_deref().map_or(0, tree_bytes);
        let (most_bytes, since) = (room_bytes.max(saved_bytes).into(), SystemTime::now());
        let most_inodes = inodes_of(&folder).map_or(u64::MAX, |(used, free)| used.saturating_add(free / 10));
        let most_inodes = most_inodes.min(saved(MOST_INODES_FILE).unwrap_or(u64::MAX));
        if let Some(Space { total_bytes, .. }) = space {
            let _ = fs::write(folder.with_file_name(MOST_INODES_FILE), format!("[{total_bytes},{most_inodes}]"));
        }
        Self { folder, uploads, callers_folders, since, most_bytes, saved_bytes: Mutex::new(saved_bytes), most_inodes }
    }

    /// Whether the farm's objects are on it too.
    pub fn has_objects(&self) -> bool {
        self.uploads.is_some() || !self.callers_folders.is_empty()
    }

    /// A disk that cannot be measured has none.
    pub fn free_bytes(&self) -> u64 {
        let Some(Space { free_bytes, total_bytes }) = Space::of(&self.folder) else { return 0 };
        let (most_bytes, mut saved_bytes) =
            (self.most_bytes.fetch_max(free_bytes, Relaxed).max(free_bytes), self.saved_bytes.lock());
        let save = || fs::write(self.folder.with_file_name(MOST_ROOM_FILE), format!("[{total_bytes},{most_bytes}]"));
        if !is_about(*saved_bytes, most_bytes) && save().is_ok() {
            *saved_bytes = most_bytes;
        }
        free_bytes
    }

    /// How much of this many bytes or inodes others may hold for good. A temporary farm's client may have put its own
    /// files there.
    fn most_of_others(&self, all: u64) -> u64 {
        let is_in_doubt = self.callers_folders.is_empty() && self.since.elapsed().is_ok_and(|age| age < DOUBT);
        if is_in_doubt { all / 4 } else { all }
    }

    fn is_all_room(&self, bytes: u64) -> bool {
        let total_bytes = Space::of(&self.folder).map_or(0, |space| space.total_bytes);
        bytes >= LEAST_DISK_BYTES.max(total_bytes - self.most_of_others(total_bytes))
            && is_about(bytes, self.most_bytes.load(Relaxed))
    }

    async fn has_lost_inodes(&self) -> bool {
        let (used, free) = inodes_of(&self.folder).unwrap_or_default();
        let excess = used.saturating_sub(self.most_inodes.min(self.most_of_others(used.saturating_add(free)))) as usize;
        let own = walkdir::WalkDir::new(&self.folder).into_iter().take(excess);
        tokio::task::spawn_blocking(move || own.count()).await.unwrap_or(0) < excess
    }

    /// The room that the files in its client's folders have taken of this disk since the agent started.
    fn new_bytes(&self) -> impl FnOnce() -> u64 + use<> {
        let (folders, since) = (self.callers_folders.clone(), self.since);
        let device = fs::metadata(&self.folder).ok().map(|folder| folder.dev());
        move || {
            let files = folders.iter().flat_map(walkdir::WalkDir::new).filter_map(|entry| entry.ok()?.metadata().ok());
            let new = files.filter(|file| Some(file.dev()) == device && file.created().is_ok_and(|at| at >= since));
            HashMap::<_, _>::from_iter(new.map(|file| (file.ino(), file.blocks() * 512))).into_values().sum()
        }
    }
}

impl Node {
    /// Whether this shard, the batches' work, the cache and the farm's own files have had about all the room that the
    /// disk has ever had.
    pub(super) async fn has_had_whole_disk(&self, id: ClusterId) -> bool {
        let unwalked_bytes = self.disk.free_bytes().saturating_add(self.cache.bytes());
        let folders = {
            let state = self.state.lock();
            let own = state.parts.iter().filter(|(other, held)| **other == id || !held.lineage.steered);
            Vec::from_iter(own.map(|(_, held)| held.stay.folder.clone()).chain(self.disk.uploads.clone()))
        };
        let callers_bytes = self.disk.new_bytes();
        let walk = move || callers_bytes() + folders.iter().map(|folder| tree_bytes(folder)).sum::<u64>();
        let walked = tokio::task::spawn_blocking(walk).await;
        let room_bytes = unwalked_bytes.saturating_add(walked.unwrap_or(0));
        self.disk.is_all_room(room_bytes) && !self.disk.has_lost_inodes().await
    }
}
