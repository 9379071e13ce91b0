//! Notices when a tree that should never change loses a file, as it does to a cleaner of caches.

use std::{
    collections::BTreeMap,
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError, Weak},
    time::{Duration, Instant},
};
use walkdir::WalkDir;

#[derive(Clone, Copy, PartialEq)]
enum Stamp {
    /// The time of its last change, which a cleaner cannot set back. Its inode need not last on an overlay.
    Folder(i64, i64),
    /// Its inode. Each new link changes its time.
    File(u64),
}

/// The stamps of a tree's root and folders. Its files are not looked at, so a check is quick.
pub struct Seal {
    /// The root's comes first.
    stamps: Vec<(PathBuf, Stamp)>,
    due: Mutex<Instant>,
}

/// Routine checks rest for this many times as long as the last one took.
const REST: u32 = 200;
const LONGEST_REST: Duration = Duration::from_secs(60);

static SHARED: Mutex<BTreeMap<PathBuf, Weak<Seal>>> = Mutex::new(BTreeMap::new());

fn stamp(path: &Path) -> io::Result<Stamp> {
    let found = path.symlink_metadata()?;
    Ok(if found.is_dir() { Stamp::Folder(found.ctime(), found.ctime_nsec()) } else { Stamp::File(found.ino()) })
}

impl Seal {
    /// A folder that cannot be listed is sealed without those below it.
    pub fn new(root: &Path) -> io::Result<Self> {
        let below = WalkDir::new(root).follow_root_links(false).min_depth(1).into_iter().flatten();
        let folders = below.filter(|entry| entry.file_type().is_dir()).map(walkdir::DirEntry::into_path);
        let stamped = folders.filter_map(|path| stamp(&path).ok().map(|stamp| (path, stamp)));
        let stamps = [(root.to_owned(), stamp(root)?)].into_iter().chain(stamped).collect();
        Ok(Self { stamps, due: Mutex::new(Instant::now()) })
    }

    /// Lets whoever is given the root's path find this, for as long as it is held.
    pub fn share(self) -> Arc<Self> {
        let (seal, mut shared) = (Arc::new(self), SHARED.lock().unwrap_or_else(PoisonError::into_inner));
        shared.retain(|_, seal| seal.strong_count() > 0);
        shared.insert(seal.stamps[0].0.clone(), Arc::downgrade(&seal));
        seal
    }

    pub fn of(root: &Path) -> Option<Arc<Self>> {
        SHARED.lock().unwrap_or_else(PoisonError::into_inner).get(root)?.upgrade()
    }

    /// Fails if any name has come or gone since.
    pub fn check(&self) -> io::Result<()> {
        match self.stamps.iter().find(|(path, sealed)| stamp(path).ok() != Some(*sealed)) {
            Some((path, _)) => Err(changed(path)),
            None => Ok(()),
        }
    }

    /// The same, unless it was lately found whole or is being checked.
    pub fn check_if_due(&self) -> io::Result<()> {
        let began = Instant::now();
        let Some(mut due) = self.due.try_lock().ok().filter(|due| **due <= began) else { return Ok(()) };
        self.check().inspect(|()| *due = began + (began.elapsed() * REST).min(LONGEST_REST))
    }

    /// Seals a tree that has just been written, and fails if it has already lost one of these.
    pub fn with<'a>(root: &Path, paths: impl IntoIterator<Item = &'a PathBuf>) -> io::Result<Self> {
        let seal = Self::new(root)?;
        match paths.into_iter().find(|path| path.symlink_metadata().is_err()) {
            Some(path) => Err(changed(path)),
            None => Ok(seal),
        }
    }
}

/// Its kind is a host's trouble, and no fault of what the tree was made from.
fn changed(path: &Path) -> io::Error {
    io::Error::new(io::ErrorKind::ResourceBusy, format!("another program changed {}", path.display()))
}
