//! Finds the files of images and `files` that have several names. A guest's kernel loads each name by itself, so it must be told.

use lockstep_device::ToGuest;
use std::{
    collections::HashMap,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};
use walkdir::{DirEntryExt, WalkDir};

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
