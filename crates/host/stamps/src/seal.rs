//! Notices when a tree that should never change loses a file, as it does to a cleaner of caches.

use std::{
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};
use walkdir::WalkDir;

/// An inode, and for a folder the time of its last change, which a cleaner cannot set back.
type Stamp = (u64, Option<(i64, i64)>);

/// The stamps of a tree's root and folders. Its files are not looked at, so a check is quick.
pub struct Seal(Vec<(PathBuf, Stamp)>);

fn stamp(path: &Path) -> io::Result<Stamp> {
    let found = path.symlink_metadata()?;
    Ok((found.ino(), found.is_dir().then(|| (found.ctime(), found.ctime_nsec()))))
}

impl Seal {
    /// A folder that cannot be listed is sealed without those below it.
    pub fn new(root: &Path) -> io::Result<Self> {
        let below = WalkDir::new(root).follow_root_links(false).min_depth(1).into_iter().flatten();
        let folders = below.filter(|entry| entry.file_type().is_dir()).map(walkdir::DirEntry::into_path);
        let stamped = folders.filter_map(|path| stamp(&path).ok().map(|stamp| (path, stamp)));
        Ok(Self([(root.to_owned(), stamp(root)?)].into_iter().chain(stamped).collect()))
    }

    /// Fails if any name has come or gone since.
    pub fn check(&self) -> io::Result<()> {
        match self.0.iter().find(|(path, sealed)| stamp(path).ok() != Some(*sealed)) {
            Some((path, _)) => Err(io::Error::other(format!("another program changed {}", path.display()))),
            None => Ok(()),
        }
    }
}
