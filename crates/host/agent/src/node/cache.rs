//! Uploaded files and images, fetched once and kept while there is room.

use super::{Node, Swarm};
use crate::room::spare_in;
use futures_util::{StreamExt, stream};
use lockstep_api::{ErrorKind, Object, Result};
use lockstep_archive::Sparing;
use lockstep_client::Client;
use lockstep_episode::Source;
use lockstep_packing::upload::{self, Shelf};
use lockstep_stamps::Seal;
use parking_lot::Mutex;
use std::{
    collections::{BTreeSet, HashMap},
    convert::Infallible,
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{sync::OnceCell, task::spawn_blocking};
use tokio_util::io::{StreamReader, SyncIoBridge};

const FETCHES_AT_ONCE: usize = 4;
const DISK_CHECK_GAP: Duration = Duration::from_millis(250);
/// Between two episodes, an upload that is larger than the whole cache stays, so that it is not fetched for each.
const IDLE_BEFORE_TRIM: Duration = Duration::from_secs(3);
/// A disk is short with less than a quarter of it free, within these bounds.
const SHORT_BYTES: (u64, u64) = (64 << 20, 1 << 30);

pub struct Cache {
    folder: PathBuf,
    capacity_bytes: u64,
    shelf: Shelf,
    swarm: Arc<Swarm>,
    /// By digest, with when each was last asked for.
    entries: Mutex<HashMap<String, (Arc<Entry>, Instant)>>,
    evicting: tokio::sync::Mutex<()>,
}

/// One upload. It stays on disk for as long as anyone holds this.
pub struct Entry {
    own: PathBuf,
    /// Its folder in the local cache, if it is there and not in its own, and the seal of its content.
    fetched: OnceCell<(Option<PathBuf>, Arc<Seal>)>,
    bytes: AtomicU64,
    has_images: AtomicBool,
}

impl Entry {
    fn shelved(&self) -> Option<&PathBuf> {
        self.fetched.get()?.0.as_ref()
    }

    /// Fails if it has lost a file.
    async fn check(self: &Arc<Self>) -> io::Result<()> {
        let entry = self.clone();
        spawn_blocking(move || entry.fetched.get().map_or(Ok(()), |(_, seal)| seal.check())).await?
    }

    fn folder(&self) -> &Path {
        self.shelved().unwrap_or(&self.own)
    }

    async fn unpack(&self, digest: &str, mut archive: impl Read + Send + 'static) -> Result<Seal> {
        let folder = self.own.clone();
        let unpacked = spawn_blocking(move || {
            fs::create_dir_all(&folder)?;
            // A download's digest is checked at the very end, and one that was altered may not even parse.
            let unpacked = match upload::unpack(Sparing::new(&mut archive, &spare_in(&folder)), &folder) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => Err(error),
                unpacked => io::copy(&mut archive, &mut io::sink()).and(unpacked),
            };
            unpacked.map(|seal| (seal, tree_bytes(&folder))).inspect_err(|_| drop(fs::remove_dir_all(&folder)))
        });
        let (seal, bytes) = unpacked.await?.map_err(|error| {
            let (own_kind, error) = (error.kind(), lockstep_api::Error::from(error));
            let kind = match (own_kind, error.kind) {
                (io::ErrorKind::InvalidData, _) => ErrorKind::BadInput,
                (io::ErrorKind::QuotaExceeded, _) => ErrorKind::DiskFull,
                (_, kind @ (ErrorKind::Unavailable | ErrorKind::DiskFull)) => kind,
                _ => ErrorKind::Internal,
            };
            kind.because(format!("cannot unpack the file {digest}: {error}"))
        })?;
        self.bytes.store(bytes, Relaxed);
        Ok(seal)
    }

    pub fn content(&self) -> PathBuf {
        upload::content(self.folder())
    }

    /// Where it is unpacked if it is an image archive.
    pub fn images(&self) -> PathBuf {
        self.folder().join("images")
    }

    /// Counts an image that has been unpacked from it.
    pub fn count_images(&self) {
        if self.shelved().is_none() && !self.has_images.swap(true, Relaxed) {
            self.bytes.fetch_add(tree_bytes(&self.images()), Relaxed);
        }
    }
}

impl Cache {
    pub fn new(folder: PathBuf, capacity_bytes: u64, shelf: Shelf, swarm: Arc<Swarm>) -> Self {
        Self { folder, capacity_bytes, shelf, swarm, entries: Mutex::default(), evicting: Default::default() }
    }

    /// Where OCI layouts that are read in place are unpacked.
    pub fn local_images(&self) -> PathBuf {
        self.folder.join("images")
    }

    /// One that has lost a file is fetched again.
    async fn get(&self, client: &Client, digest: &str) -> Result<Arc<Entry>> {
        let entry = self.get_unchecked(client, digest).await?;
        let Err(error) = entry.check().await else { return Ok(entry) };
        tracing::warn!(%error, "an upload is fetched again");
        self.retire(digest, &entry);
        self.get_unchecked(client, digest).await
    }

    /// Hands it out no more, and leaves what remains of it to be evicted once nobody holds it.
    fn retire(&self, digest: &str, entry: &Arc<Entry>) {
        let mut entries = self.entries.lock();
        if entries.get(digest).is_some_and(|(known, _)| Arc::ptr_eq(known, entry))
            && let Some(retired) = entries.remove(digest).filter(|_| entry.shelved().is_none())
        {
            entries.insert(lockstep_api::random_name(), retired);
        }
    }

    async fn get_unchecked(&self, client: &Client, digest: &str) -> Result<Arc<Entry>> {
        let entry = {
            let mut entries = self.entries.lock();
            let (entry, used) = entries.entry(digest.to_owned()).or_insert_with(|| {
                // A name of its own, since an evicted entry's folder may still be going.
                let own = self.folder.join(lockstep_api::random_name());
                let (fetched, bytes, has_images) = Default::default();
                (Arc::new(Entry { own, fetched, bytes, has_images }), Instant::now())
            });
            *used = Instant::now();
            entry.clone()
        };
        let fetch = async || {
            self.evict(self.capacity_bytes).await;
            match self.fetch(client, digest, &entry).await {
                // Its size is not known beforehand.
                Err(error) if error.kind == ErrorKind::DiskFull && self.evict(0).await => {
                    self.fetch(client, digest, &entry).await
                }
                fetched => fetched,
            }
        };
        entry.fetched.get_or_try_init(fetch).await?;
        Ok(entry)
    }

    /// Fetches several side by side, and gives them by digest.
    pub async fn get_all(&self, client: &Client, sources: BTreeSet<Source>) -> Result<HashMap<String, Arc<Entry>>> {
        let stored =
            sources.into_iter().filter_map(|it| if let Source::Stored(digest) = it { Some(digest) } else { None });
        let get = async |digest: String| self.get(client, &digest).await.map(|entry| (digest, entry));
        // A fetch that was dropped half way would leave a thread writing in its folder.
        let all: Vec<_> = stream::iter(stored).map(get).buffer_unordered(FETCHES_AT_ONCE).collect().await;
        all.into_iter().collect()
    }

    /// Takes an upload from the local cache, or else from other agents, or else from the farm.
    async fn fetch(&self, client: &Client, digest: &str, entry: &Entry) -> Result<(Option<PathBuf>, Arc<Seal>)> {
        fs::create_dir_all(&self.folder)?;
        let (shelf, wanted, probe) = (self.shelf.clone(), digest.to_owned(), entry.own.clone());
        let find = move || {
            let archive = shelf.find(&wanted)?;
            // Members' files are links too, and this mount is known to suit guests.
            let is_near = fs::hard_link(&archive.path, &probe).and_then(|()| fs::remove_file(&probe)).is_ok();
            Some((is_near.then(|| shelf.unpacked(&archive).ok()).flatten(), archive))
        };
        let nearby = match spawn_blocking(find).await? {
            Some((Some((folder, seal)), _)) => return Ok((Some(folder), seal.share())),
            Some((None, archive)) => Some(File::open(archive.path)?),
            None => self.swarm.fetch(digest, &self.folder).await?,
        };
        let seal = match nearby {
            Some(archive) => entry.unpack(digest, archive).await?,
            None => {
                let download = async || {
                    let archive = client.get_object(&Object::File(digest.to_owned())).await?;
                    Result::<_>::Ok(entry.unpack(digest, SyncIoBridge::new(StreamReader::new(archive))).await)
                };
                match download().await? {
                    // One that broke off takes another route.
                    Err(error) if error.kind == ErrorKind::Unavailable => download().await??,
                    seal => seal?,
                }
            }
        };
        Ok((None, seal.share()))
    }

    /// What its entries take of its disk.
    pub fn bytes(&self) -> u64 {
        self.entries.lock().values().map(|(entry, _)| entry.bytes.load(Relaxed)).sum()
    }

    /// The bytes that are free on its disk, and whether that is short.
    fn room(&self) -> (u64, bool) {
        let disk = self.folder.parent().and_then(|work| rustix::fs::statvfs(work).ok());
        let Some(disk) = disk else { return (u64::MAX, false) };
        let [free_bytes, total_bytes] =
            [disk.f_bavail, disk.f_blocks].map(|blocks| blocks.saturating_mul(disk.f_frsize));
        let lacks_inodes = disk.f_favail < (disk.f_files / 4).min(100_000);
        (free_bytes, lacks_inodes || free_bytes < (total_bytes / 4).clamp(SHORT_BYTES.0, SHORT_BYTES.1))
    }

    /// Drops unused entries, the longest unused first, until the rest fit and they hold less of the disk than is free. It
    /// says whether it dropped any.
    async fn evict(&self, capacity_bytes: u64) -> bool {
        // A fetch must not find the disk still full of what another has just dropped.
        let (_alone, mut has_dropped) = (self.evicting.lock().await, false);
        while let Some(entry) = self.take_unused(capacity_bytes) {
            has_dropped |= spawn_blocking(move || fs::remove_dir_all(&entry.own)).await.is_ok_and(|it| it.is_ok());
        }
        has_dropped
    }

    fn take_unused(&self, capacity_bytes: u64) -> Option<Arc<Entry>> {
        let ((free_bytes, is_short), total_bytes, mut entries) = (self.room(), self.bytes(), self.entries.lock());
        let unused =
            entries.iter().filter(|(_, (entry, _))| Arc::strong_count(entry) == 1 && entry.shelved().is_none());
        let unused_bytes: u64 = unused.clone().map(|(_, (entry, _))| entry.bytes.load(Relaxed)).sum();
        let is_over = is_short || total_bytes > capacity_bytes || unused_bytes > free_bytes;
        let oldest = unused.min_by_key(|(_, (_, used))| *used).filter(|_| is_over)?.0.clone();
        entries.remove(&oldest).map(|(entry, _)| entry)
    }
}

impl Node {
    /// Has the cache, and the cached base runs that hold on to its files, give way to whatever fills the disk. An idle
    /// agent also trims its cache to its capacity, as each fetch does.
    pub(super) async fn keep_disk_free(&self) -> Infallible {
        let mut last_busy = Instant::now();
        loop {
            tokio::time::sleep(DISK_CHECK_GAP).await;
            let _ = self.data.keep_marked();
            if !self.state.lock().parts.is_empty() {
                last_busy = Instant::now();
            }
            let is_idle = last_busy.elapsed() >= IDLE_BEFORE_TRIM;
            self.cache.evict(if is_idle { self.cache.capacity_bytes } else { u64::MAX }).await;
            if self.keeps_trunks() && self.cache.room().1 {
                self.make_room().await;
            }
        }
    }
}

pub fn tree_bytes(folder: &Path) -> u64 {
    let entries = walkdir::WalkDir::new(folder).into_iter().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.blocks() * 512).sum()
}
