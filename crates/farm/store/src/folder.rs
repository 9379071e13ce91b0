//! What only a folder of objects needs: that it is the one that was meant, and that its log has room.

use super::{
    STATE,
    draft::{Draft, make_folders, make_folders_with_mode},
    not_stored,
    room::Room,
};
use bytes::Bytes;
use lockstep_api::{ErrorKind, Result};
use parking_lot::Mutex;
use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};
use tokio::sync::Notify;

pub const OBJECTS: &str = "v1";
const RESERVE: &str = "reserve";
/// For entries. Room for two snapshots and their twins comes on top.
const LEAST_PIECES: usize = 16;
const PIECE_BYTES: usize = 64 << 10;
/// Empty files, which hold inodes.
const SPARES: &str = "reserve/spares";
/// About as many entries as the pieces have blocks for.
const MOST_SPARES: u64 = 256;

/// The device and inode of the folder that holds a farm's state, if there is one.
pub type StateFolder = Option<(u64, u64)>;

/// Which folder may be written to.
#[derive(Clone, Copy, Default)]
pub enum Expected {
    /// No state has to be in it.
    #[default]
    Anything,
    /// No state has been accepted yet.
    Nothing,
    /// The one that the state was read from.
    Same(StateFolder),
}

pub struct Folder {
    /// With no links in it.
    pub path: PathBuf,
    pub flush: bool,
    pub room: Room,
    expected: Mutex<Expected>,
    lacks_reserve: AtomicBool,
    filling: tokio::sync::Mutex<()>,
    reserve_pieces: AtomicUsize,
    /// Told when the reserve is drawn on.
    pub spent: Notify,
}

fn identify(folder: io::Result<fs::Metadata>) -> StateFolder {
    folder.ok().map(|found| (found.dev(), found.ino()))
}

/// Makes a folder that only its owner can enter, and those above it. One that is there keeps its mode, so that an
/// operator can share a store. With `flush`, each outlasts a power loss.
pub fn make_folder(path: &Path, flush: bool) -> io::Result<()> {
    make_folders_with_mode("".as_ref(), &std::path::absolute(path)?, 0o700, flush)?;
    path.read_dir().map(drop)
}

impl Folder {
    pub fn make(path: &Path, flush: bool) -> io::Result<Self> {
        make_folder(path, flush)?;
        Ok(Self {
            path: path.canonicalize()?,
            flush,
            room: Room::of(path.canonicalize()?),
            expected: Mutex::default(),
            lacks_reserve: AtomicBool::new(false),
            filling: Default::default(),
            reserve_pieces: AtomicUsize::new(LEAST_PIECES),
            spent: Notify::new(),
        })
    }

    pub fn expect(&self, expected: Expected) {
        *self.expected.lock() = expected;
    }

    /// Makes the folders and the reserve for a first state. If the disk has no room, it is left with what it had.
    pub async fn begin(&self, state_bytes: usize) -> io::Result<()> {
        let (path, flush) = (self.path.clone(), self.flush);
        let make =
            move || [OBJECTS, STATE].iter().try_for_each(|name| make_folders("".as_ref(), &path.join(name), flush));
        let made = tokio::task::spawn_blocking(make).await?;
        self.expect(Expected::Same(self.state_folder().await));
        made?;
        self.size_reserve(state_bytes);
        let filled = self.fill_reserve().await;
        if filled.is_err() {
            let _ = tokio::fs::remove_dir_all(self.path.join(RESERVE)).await;
        }
        filled
    }

    pub async fn state_folder(&self) -> StateFolder {
        identify(tokio::fs::metadata(self.path.join(STATE)).await)
    }

    pub async fn check_same(self: &Arc<Self>) -> Result<()> {
        self.on_thread(Self::check_same_blocking).await
    }

    async fn on_thread(self: &Arc<Self>, work: impl FnOnce(&Self) -> Result<()> + Send + 'static) -> Result<()> {
        let folder = self.clone();
        tokio::task::spawn_blocking(move || work(&folder)).await?
    }

    fn check_same_blocking(&self) -> Result<()> {
        let Expected::Same(expected) = *self.expected.lock() else { return Ok(()) };
        let why =
            || format!("the objects' folder {} has been moved, replaced or hidden by a mount", self.path.display());
        if identify(self.path.join(STATE).metadata()) == expected {
            Ok(())
        } else {
            Err(ErrorKind::Unavailable.because(why()))
        }
    }

    /// Fails if this only stands in for the farm's, which would hide whatever is written once it is mounted or moved back.
    pub async fn check_mounted(self: &Arc<Self>) -> Result<()> {
        if let Expected::Anything = *self.expected.lock() {
            return Ok(());
        }
        self.on_thread(Self::check_mounted_blocking).await
    }

    /// Writes an object between two such checks. Going to another thread and back costs more than all three.
    pub async fn put_if_mounted(self: &Arc<Self>, name: String, bytes: Vec<u8>) -> Result<()> {
        if self.lacks_reserve.load(Relaxed) {
            self.check_mounted().await?;
            self.fill_reserve().await.map_err(not_stored)?;
        }
        let put = move |folder: &Self| {
            folder.check_mounted_blocking()?;
            let written = folder.draft(&name).finish_blocking(&bytes, true);
            folder.check_mounted_blocking().and(written.map(drop).map_err(not_stored))
        };
        self.on_thread(put).await
    }

    fn check_mounted_blocking(&self) -> Result<()> {
        let (expected, objects) = (*self.expected.lock(), self.path.join(OBJECTS));
        match expected {
            Expected::Anything => Ok(()),
            Expected::Nothing => Err(ErrorKind::Unavailable.because("the controller has not found its farm's store")),
            Expected::Same(_) if objects.try_exists().unwrap_or(true) => self.check_same_blocking(),
            Expected::Same(_) => Err(ErrorKind::Unavailable.because(format!(
                "{} is not mounted, or has been moved. If it is gone for good, make that folder",
                objects.display()
            ))),
        }
    }

    /// Once it has a farm's state, no write makes the folders that show that it is there.
    fn top(&self, name: &str) -> PathBuf {
        match (*self.expected.lock(), [OBJECTS, STATE].into_iter().find(|top| Path::new(name).starts_with(top))) {
            (Expected::Anything, _) => PathBuf::new(),
            (_, Some(top)) => self.path.join(top),
            (_, None) => self.path.clone(),
        }
    }

    pub fn draft(&self, name: &str) -> Draft {
        Draft::new(self.top(name), self.path.join(name), self.flush)
    }

    /// Gives `false` if it may not replace another, and the name is taken.
    pub async fn put(&self, name: &str, bytes: Bytes, replaces: bool) -> io::Result<bool> {
        self.draft(name).finish(bytes, replaces).await
    }

    /// Has room set aside from now on. Deleting results takes a commit, so a log with none could never be given any.
    fn want_reserve(&self) {
        self.lacks_reserve.store(true, Relaxed);
    }

    /// Has the reserve hold snapshots of this size too, since only those free the room that entries take.
    pub fn size_reserve(&self, snapshot_bytes: usize) {
        self.reserve_pieces.store(LEAST_PIECES + 4 * snapshot_bytes / PIECE_BYTES, Relaxed);
        self.want_reserve();
    }

    /// Fails unless the reserve is whole, so that nothing else takes the room that it has given up.
    pub async fn fill_reserve(&self) -> io::Result<()> {
        let _alone = if self.lacks_reserve.load(Relaxed) { self.filling.lock().await } else { return Ok(()) };
        if !self.lacks_reserve.load(Relaxed) {
            return Ok(());
        }
        let (top, reserve, flush) = (self.top(RESERVE), self.path.join(RESERVE), self.flush);
        tokio::task::spawn_blocking(move || make_folders(&top, &reserve, flush)).await??;
        for piece in (0..self.reserve_pieces.load(Relaxed)).map(|piece| self.path.join(RESERVE).join(piece.to_string()))
        {
            if !tokio::fs::metadata(&piece).await.is_ok_and(|found| found.len() == PIECE_BYTES as u64) {
                // Zeros would take no room in a file system that compresses.
                let mut noise = vec![0u8; PIECE_BYTES];
                rand::fill(&mut noise[..]);
                tokio::fs::write(piece, noise).await?;
            }
        }
        let spares = self.path.join(SPARES);
        // A log can do without them.
        let _ = tokio::task::spawn_blocking(move || make_spares(&spares)).await;
        self.lacks_reserve.store(false, Relaxed);
        Ok(())
    }

    /// Gives up a piece of the reserve, if one is left.
    pub async fn spend_reserve(&self) -> bool {
        self.want_reserve();
        self.spent.notify_one();
        for folder in [RESERVE, SPARES] {
            let Ok(mut pieces) = tokio::fs::read_dir(self.path.join(folder)).await else { return false };
            while let Ok(Some(piece)) = pieces.next_entry().await {
                if tokio::fs::remove_file(piece.path()).await.is_ok() {
                    return true;
                }
            }
        }
        false
    }
}

/// A path with no links in it, from the root of the file system that it is in. That tells a mount from the folder
/// beneath it, even through a bind mount, and stays the same when a device is renumbered or replaced.
pub fn origin(path: &Path) -> Option<String> {
    let mounts = procfs::process::Process::myself().ok()?.mountinfo().ok()?;
    let places = mounts.into_iter().map(|mount| (unescape(&mount.mount_point.to_string_lossy()), mount.root));
    let above = places.filter_map(|(point, root)| Some((path.strip_prefix(&point).ok()?, point.len(), root)));
    let (rest, _, root) = above.max_by_key(|(_, length, _)| *length)?;
    Some(Path::new(&unescape(&root)).join(rest).components().collect::<PathBuf>().display().to_string())
}

/// They take at most a quarter of the free inodes, so that they never fill a disk themselves.
fn make_spares(folder: &Path) -> io::Result<()> {
    make_folders(folder.parent().expect("it is in the reserve"), folder, false)?;
    let held = fs::read_dir(folder)?.count() as u64;
    let wanted = MOST_SPARES.min(rustix::fs::statvfs(folder)?.f_favail.saturating_add(held) / 4);
    (held..wanted).try_for_each(|_| fs::File::create(folder.join(rand::random::<u64>().to_string())).map(drop))
}

/// As `mountinfo` and `fstab` write paths.
pub fn unescape(path: &str) -> String {
    path.replace(r"\040", " ").replace(r"\011", "\t").replace(r"\012", "\n").replace(r"\134", r"\")
}
