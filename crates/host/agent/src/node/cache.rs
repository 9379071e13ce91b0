//! Uploaded files and images, fetched once and kept while there is room.

use lockstep_api::{Client, ErrorKind, Result, upload};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};
use tokio::sync::OnceCell;
use tokio_util::io::{StreamReader, SyncIoBridge};

pub struct Cache {
    folder: PathBuf,
    capacity_bytes: u64,
    /// By digest, with when each was last asked for.
    entries: Mutex<HashMap<String, (Arc<Entry>, Instant)>>,
}

/// One upload. It stays on disk for as long as anyone holds this.
pub struct Entry {
    folder: PathBuf,
    fetched: OnceCell<()>,
    bytes: AtomicU64,
    has_images: AtomicBool,
}

impl Entry {
    pub fn content(&self) -> PathBuf {
        upload::content(&self.folder)
    }

    /// Where it is unpacked if it is an image archive.
    pub fn images(&self) -> PathBuf {
        self.folder.join("images")
    }

    /// Counts an image that has been unpacked from it.
    pub fn count_images(&self) {
        if !self.has_images.swap(true, Relaxed) {
            self.bytes.fetch_add(tree_bytes(&self.images()), Relaxed);
        }
    }
}

impl Cache {
    pub fn new(folder: PathBuf, capacity_bytes: u64) -> Self {
        Self { folder, capacity_bytes, entries: Mutex::default() }
    }

    /// Where image archives that are read in place are unpacked.
    pub fn local_images(&self) -> PathBuf {
        self.folder.join("images")
    }

    pub async fn get(&self, client: &Client, digest: &str) -> Result<Arc<Entry>> {
        let entry = {
            let mut entries = self.entries.lock();
            let (entry, used) = entries.entry(digest.to_owned()).or_insert_with(|| {
                // A name of its own, since an evicted entry's folder may still be going.
                let folder = self.folder.join(lockstep_api::random_name());
                let (fetched, bytes, has_images) = Default::default();
                (Arc::new(Entry { folder, fetched, bytes, has_images }), Instant::now())
            });
            *used = Instant::now();
            entry.clone()
        };
        entry.fetched.get_or_try_init(|| self.fetch(client, digest, &entry)).await?;
        Ok(entry)
    }

    async fn fetch(&self, client: &Client, digest: &str, entry: &Entry) -> Result<()> {
        self.evict();
        let archive = upload::checked(digest, client.download(&["files", digest], &()).await?);
        let (mut archive, folder) = (SyncIoBridge::new(StreamReader::new(archive)), entry.folder.clone());
        let unpacked = tokio::task::spawn_blocking(move || {
            fs::create_dir_all(&folder)?;
            // The digest is checked at the very end, past the last entry.
            let unpacked = upload::unpack(&mut archive, &folder).and_then(|()| io::copy(&mut archive, &mut io::sink()));
            unpacked.map(|_| tree_bytes(&folder)).inspect_err(|_| drop(fs::remove_dir_all(&folder)))
        });
        let bytes = unpacked.await?.map_err(|error| {
            let error = upload::unpack_error(&error);
            let kind = if error.kind == ErrorKind::Unavailable { error.kind } else { ErrorKind::Internal };
            kind.because(format!("cannot unpack the file {digest}: {error}"))
        })?;
        entry.bytes.store(bytes, Relaxed);
        Ok(())
    }

    /// Drops unused entries, the longest unused first, until the rest fit.
    fn evict(&self) {
        let mut entries = self.entries.lock();
        let mut total: u64 = entries.values().map(|(entry, _)| entry.bytes.load(Relaxed)).sum();
        let unused = entries.iter().filter(|(_, (entry, _))| Arc::strong_count(entry) == 1);
        let mut unused: Vec<_> = unused.map(|(digest, (_, used))| (*used, digest.clone())).collect();
        unused.sort_unstable_by(|a, b| b.cmp(a));
        while total > self.capacity_bytes
            && let Some((entry, _)) = unused.pop().and_then(|(_, digest)| entries.remove(&digest))
        {
            total -= entry.bytes.load(Relaxed);
            tokio::task::spawn_blocking(move || fs::remove_dir_all(&entry.folder));
        }
    }
}

fn tree_bytes(folder: &Path) -> u64 {
    let entries = walkdir::WalkDir::new(folder).into_iter().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.blocks() * 512).sum()
}
