//! Finds the files of images and `files` that have several names. A guest's kernel loads each name by itself, so it must be told.

use lockstep_device::ToGuest;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};
use walkdir::{DirEntryExt, WalkDir};

const MOST_IMAGES: usize = 64;

/// For each such file, its paths below the tree's root, in order.
#[derive(Default)]
pub struct HardLinks(Vec<Vec<PathBuf>>);

impl HardLinks {
    /// Names outside the tree do not count, and nor do those that guests cannot list either.
    pub fn find(root: &Path) -> Self {
        let files = WalkDir::new(root).into_iter().flatten().filter(|entry| entry.file_type().is_file());
        // A listing gives inodes' numbers, so few files need a closer look.
        let alike = repeated(files.map(|entry| (entry.ino(), entry))).flatten();
        let identify = |entry: walkdir::DirEntry| {
            let found = entry.metadata().ok()?;
            Some(((found.dev(), found.ino()), entry.path().strip_prefix(root).ok()?.to_owned()))
        };
        let mut files: Vec<_> = repeated(alike.filter_map(identify)).collect();
        files.iter_mut().for_each(|paths| paths.sort());
        files.sort();
        Self(files)
    }

    pub fn messages(&self, is_in_base: bool) -> impl Iterator<Item = ToGuest<'_>> {
        self.0.iter().flat_map(move |paths| {
            let first = paths[0].as_os_str().as_bytes();
            paths.iter().map(move |path| ToGuest::HardLink { is_in_base, path: path.as_os_str().as_bytes(), first })
        })
    }
}

/// The values of each key that comes more than once.
fn repeated<K: Eq + std::hash::Hash, V>(pairs: impl Iterator<Item = (K, V)>) -> impl Iterator<Item = Vec<V>> {
    let mut by_key = HashMap::<K, Vec<V>>::new();
    pairs.for_each(|(key, value)| by_key.entry(key).or_default().push(value));
    by_key.into_values().filter(|values| values.len() > 1)
}

/// A root folder's device, inode and time of change.
type RootId = (u64, u64, i64, i64);

/// Those of the images that were used lately, since a large one takes longer to search than most episodes to run.
#[derive(Default)]
pub struct ImageLinks(Mutex<HashMap<RootId, Arc<HardLinks>>>);

impl ImageLinks {
    pub fn get(&self, root: &Path) -> io::Result<Arc<HardLinks>> {
        let id = root.metadata().map(|it| (it.dev(), it.ino(), it.ctime(), it.ctime_nsec()))?;
        if let Some(known) = self.0.lock().get(&id) {
            return Ok(known.clone());
        }
        let found = Arc::new(HardLinks::find(root));
        let mut known = self.0.lock();
        if known.len() == MOST_IMAGES {
            known.clear();
        }
        known.insert(id, found.clone());
        Ok(found)
    }
}
