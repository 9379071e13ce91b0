//! What only a folder of objects needs: that it is the one that was meant, and that its log has room.

use super::{
    LAST_MARK, MARK,
    draft::{Draft, make_folders},
    room::Room,
};
use bytes::Bytes;
use lockstep_api::{ErrorKind, Result};
use parking_lot::Mutex;
use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};
use tokio::sync::Notify;

const OBJECTS: &str = "v1";
const RESERVE: &str = "log/reserve";
/// For entries. Room for two snapshots comes on top.
const LEAST_PIECES: usize = 16;
const PIECE_BYTES: usize = 64 << 10;
/// Empty files, which hold inodes. Each term's claim takes one for good.
const SPARES: &str = "log/reserve/spares";
/// About as many claims as the pieces have blocks for.
const MOST_SPARES: u64 = 256;

/// A mark that the farm's own folder has long replaced.
pub struct Outdated {
    /// It is from the farm's present mount, and its leader kept a last mark beside it, which earlier releases did not.
    pub is_recent: bool,
}

pub type ReadMark = Arc<dyn Fn(&[u8]) -> Option<Outdated> + Send + Sync>;

/// What shows that a folder with no mark is the farm's.
#[derive(Clone, Default)]
pub enum Expected {
    /// The farm has stored nothing yet.
    #[default]
    Anything,
    /// It has some objects, and is at the origin that it had when it was last marked, if that is known.
    /// Elsewhere, a mark will not do either if it is outdated.
    Objects(Option<String>, ReadMark),
    /// Nothing does.
    Mark,
}

pub struct Folder {
    /// With no links in it.
    pub path: PathBuf,
    pub flush: bool,
    pub room: Room,
    expected: Mutex<Expected>,
    lacks_reserve: AtomicBool,
    reserve_pieces: AtomicUsize,
    /// Told when the reserve is drawn on.
    pub spent: Notify,
}

impl Folder {
    pub fn make(path: &Path, flush: bool) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        Ok(Self {
            path: path.canonicalize()?,
            flush,
            room: Room::of(path.canonicalize()?),
            expected: Mutex::default(),
            lacks_reserve: AtomicBool::new(false),
            reserve_pieces: AtomicUsize::new(LEAST_PIECES),
            spent: Notify::new(),
        })
    }

    pub fn expect(&self, expected: Expected) {
        *self.expected.lock() = expected;
    }

    /// Makes it one that has been used, before a store says so.
    pub async fn begin(&self) -> io::Result<()> {
        tokio::fs::create_dir_all(self.path.join(OBJECTS)).await?;
        if self.flush { tokio::fs::File::open(&self.path).await?.sync_all().await } else { Ok(()) }
    }

    /// Fails if this only stands in for the farm's, which would hide whatever is written once it is mounted or moved back.
    pub async fn check_mounted(&self) -> Result<()> {
        let (expected, mark) = (self.expected.lock().clone(), self.path.join(MARK));
        let exists = async |path: &Path| tokio::fs::try_exists(path).await.unwrap_or(true);
        let is_at = |then: String| origin(&self.path).is_none_or(|now| now == then);
        if let Expected::Objects(Some(then), read) = &expected
            && self.may_be_old_copy(read).await
            && !is_at(then.clone())
        {
            return Err(ErrorKind::Unavailable.because(format!(
                "the objects' folder {} is not mounted, and holds an old copy of them. To go on from that copy, or from a backup, empty the file {}",
                self.path.display(),
                mark.display()
            )));
        }
        let is_own = match expected {
            Expected::Anything => true,
            _ if exists(&mark).await => true,
            Expected::Objects(origin, _) => exists(&self.path.join(OBJECTS)).await && origin.is_none_or(is_at),
            Expected::Mark => false,
        };
        if is_own {
            return Ok(());
        }
        Err(ErrorKind::Unavailable.because(format!(
            "the objects' folder {} is not mounted, or has been moved or emptied. If they are gone for good, make the empty file {}",
            self.path.display(),
            mark.display()
        )))
    }

    /// A restored backup's mark is outdated too, but it has no last mark. Nor has a folder that an earlier release left,
    /// or a backup that was restored beneath the mount. Only dates could tell those from a restore, so there a person must.
    async fn may_be_old_copy(&self, read: &ReadMark) -> bool {
        let outdated = async |name| tokio::fs::read(self.path.join(name)).await.map(|found| read(&found));
        let Ok(Some(mark)) = outdated(MARK).await else { return false };
        outdated(LAST_MARK).await.map_or(!mark.is_recent, |last| last.is_some())
    }

    /// Once the farm has stored anything, no write makes the folder or its `v1/`, which are what show that it is there.
    fn top(&self, name: &str) -> PathBuf {
        match *self.expected.lock() {
            Expected::Anything => PathBuf::new(),
            _ if Path::new(name).starts_with(OBJECTS) => self.path.join(OBJECTS),
            _ => self.path.clone(),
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
    pub fn want_reserve(&self) {
        self.lacks_reserve.store(true, Relaxed);
    }

    /// Has the reserve hold snapshots of this size too, since only those free the room that entries take.
    pub fn size_reserve(&self, snapshot_bytes: usize) {
        self.reserve_pieces.store(LEAST_PIECES + 2 * snapshot_bytes / PIECE_BYTES, Relaxed);
        self.want_reserve();
    }

    pub async fn has_had_reserve(&self) -> bool {
        tokio::fs::try_exists(self.path.join(RESERVE)).await.unwrap_or(true)
    }

    /// Makes all of a first reserve, or leaves the disk as it was.
    pub async fn make_reserve(&self) -> io::Result<()> {
        let made = self.fill_reserve().await;
        if made.is_err() {
            let _ = tokio::fs::remove_dir_all(self.path.join(RESERVE)).await;
        }
        made
    }

    /// Fails unless the reserve is whole, so that nothing else takes the room that it has given up.
    pub async fn fill_reserve(&self) -> io::Result<()> {
        if !self.lacks_reserve.load(Relaxed) {
            return Ok(());
        }
        let (top, reserve, flush) = (self.top(RESERVE), self.path.join(RESERVE), self.flush);
        tokio::task::spawn_blocking(move || make_folders(&top, &reserve, flush)).await??;
        for piece in (0..self.reserve_pieces.load(Relaxed)).map(|piece| self.path.join(RESERVE).join(piece.to_string()))
        {
            if !tokio::fs::metadata(&piece).await.is_ok_and(|found| found.len() == PIECE_BYTES as u64) {
                // Zeros would take no room in a file system that compresses.
                tokio::fs::write(piece, rand::random_iter().take(PIECE_BYTES).collect::<Vec<u8>>()).await?;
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

/// As `mountinfo` writes paths.
fn unescape(path: &str) -> String {
    path.replace(r"\040", " ").replace(r"\011", "\t").replace(r"\012", "\n").replace(r"\134", r"\")
}
