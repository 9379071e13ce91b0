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
    time::SystemTime,
};

/// Beside the work folder, for an agent that starts during a shortage. It holds the disk's size and its most room.
/// Another format would have another name.
const MOST_ROOM_FILE: &str = "most-room.json";
/// The same for [`Disk::most_inodes`].
const MOST_INODES_FILE: &str = "most-inodes.json";

pub struct Disk {
    folder: PathBuf,
    /// The farm's uploads, if they are on this disk. An episode needs room for its own there too.
    uploads: Option<PathBuf>,
    /// Where a temporary farm and its caller keep what nobody will free.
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

    async fn has_lost_inodes(&self) -> bool {
        let excess = inodes_of(&self.folder).map_or(0, |(used, _)| used.saturating_sub(self.most_inodes)) as usize;
        let own = walkdir::WalkDir::new(&self.folder).into_iter().take(excess);
        tokio::task::spawn_blocking(move || own.count()).await.unwrap_or(0) < excess
    }

    /// The room that the files in its caller's folders have taken of this disk since the agent started.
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
    /// Whether this part, the batches' work, the cache and the farm's own files have had about all the room that the disk has ever had.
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
        let has_had_bytes = room_bytes >= LEAST_DISK_BYTES && is_about(room_bytes, self.disk.most_bytes.load(Relaxed));
        has_had_bytes && !self.disk.has_lost_inodes().await
    }
}
