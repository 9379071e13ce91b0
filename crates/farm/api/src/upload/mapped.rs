//! The files that this machine's processes can store to through a mapping. Such a store need not change any of a file's times.

use std::{collections::HashSet, fs, os::unix::fs::MetadataExt};

/// A device and an inode.
pub(super) type FileId = (u64, u64);

/// Each one's inode, and its path as its process's list of mappings has it.
pub(super) struct MappedFiles(HashSet<(u64, String)>);

impl MappedFiles {
    /// It leaves out the processes that this user may not look at.
    pub fn list() -> Self {
        let mut found = HashSet::new();
        for process in fs::read_dir("/proc").into_iter().flatten().flatten() {
            let maps = fs::read(process.path().join("maps")).unwrap_or_default();
            found.extend(String::from_utf8_lossy(&maps).lines().filter_map(writable_file));
        }
        Self(found)
    }

    /// On some file systems those lists have another device than `stat` gives, so the path is asked for that.
    pub fn has_any_of(&self, files: &HashSet<FileId>) -> bool {
        let inodes: HashSet<_> = files.iter().map(|(_, inode)| inode).collect();
        let is_among = |path: &str| match fs::metadata(path) {
            Ok(it) => files.contains(&(it.dev(), it.ino())),
            // Its process may have another root.
            Err(_) => !path.ends_with(" (deleted)"),
        };
        self.0.iter().any(|(inode, path)| inodes.contains(inode) && is_among(path))
    }
}

fn writable_file(line: &str) -> Option<(u64, String)> {
    let mut fields = line.splitn(6, ' ');
    let [_, b'w', _, b's'] = fields.nth(1)?.as_bytes() else { return None };
    Some((fields.nth(2)?.parse().ok()?, fields.next()?.trim_start().to_owned()))
}
