//! Folders that only their owner can enter. Episodes, uploads and results hold the secrets that tests were given.

use std::{
    fs::{DirBuilder, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::Path,
};
use tempfile::TempDir;

const MODE: u32 = 0o700;

/// Makes it and those above it. One that is there keeps its mode.
pub fn make_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(MODE).create(path)
}

pub fn temporary_folder() -> io::Result<TempDir> {
    tempfile::Builder::new().prefix("lockstep-").permissions(Permissions::from_mode(MODE)).tempdir()
}

/// Takes all rights to a file or folder from other users.
pub fn close(path: &Path) -> io::Result<()> {
    let mode = path.metadata()?.permissions().mode();
    if mode & 0o077 == 0 { Ok(()) } else { std::fs::set_permissions(path, Permissions::from_mode(mode & !0o077)) }
}
