//! Where this user's commands keep their files. Those include copies of projects, so they are private.

use crate::connection::trunk_shelf;
use lockstep_packing::private;
use std::path::{Path, PathBuf};

const NAME: &str = "lockstep";

fn top() -> Option<PathBuf> {
    dirs::cache_dir().map(|folder| folder.join(NAME))
}

/// The cache of this name.
pub fn folder(name: &str) -> PathBuf {
    let top = top().unwrap_or_else(|| PathBuf::from(".cache").join(NAME));
    // If it cannot be made, that is for whoever needs it to say.
    let _ = private::make_folder(&top).and_then(|()| private::close(&top));
    top.join(name)
}

pub fn real_folders() -> Vec<PathBuf> {
    let folders = [top(), trunk_shelf(), dirs::state_dir().map(|folder| folder.join(NAME))];
    folders.into_iter().flatten().filter_map(|folder| folder.canonicalize().ok()).collect()
}

/// Some CI systems keep caches only inside the project's folder, where another job's variables may have put one.
pub fn is_one(folder: &Path, real_folders: &[PathBuf]) -> bool {
    let signs = ["uploads-v2/archives", "suites/copies", "kubernetes/copies", "trunks-v1"];
    real_folders.iter().any(|own| own == folder)
        || folder.ends_with(NAME) && signs.iter().any(|sign| folder.join(sign).is_dir())
}
