//! What commands have written among the user's files. It is neither an episode to run nor a file to upload.

use super::{FINDING, RECORD, REPORT, draft::is_draft, listing};
use crate::{caches, nodes::kept::is_kept};
use lockstep_client::Client;
use lockstep_packing::spares;
use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};
use walkdir::WalkDir;

/// Lockstep's own files below a folder, and the folders that have nothing else. `own` has the paths that this command
/// writes to. What cannot be read counts as the user's, so that its reader meets the error.
pub fn below(root: &Path, own: &[PathBuf]) -> HashSet<PathBuf> {
    search(root, own).0
}

/// The same, with a path in each of `own` whether or not that exists yet. So the first run knows, as the second does,
/// which folders' times are Lockstep's doing.
pub fn now_and_to_come(root: &Path, own: &[PathBuf]) -> HashSet<PathBuf> {
    below(root, own).into_iter().chain(own.iter().map(|path| path.join(spares::FOLDER))).collect()
}

/// It also gives those among them that are never sent, even if the episode names their folder.
fn search(root: &Path, own: &[PathBuf]) -> (HashSet<PathBuf>, HashSet<PathBuf>) {
    let (mut written, mut kept, mut folders) = (HashSet::new(), HashSet::new(), Vec::new());
    let (mut walk, caches) = (WalkDir::new(root).into_iter(), caches::real_folders());
    while let Some(entry) = walk.next() {
        let Ok(entry) = entry else { continue };
        let (path, is_folder) = (entry.path(), entry.file_type().is_dir());
        if entry.depth() > 0 && (is_kept(path) || is_folder && caches::is_one(path, &caches)) {
            kept.insert(path.to_owned());
            written.insert(entry.into_path());
            if is_folder {
                walk.skip_current_dir();
            }
        } else if entry.depth() > 0 && is_folder && (is_draft(path) || path.ends_with(spares::FOLDER)) {
            written.insert(entry.into_path());
            walk.skip_current_dir();
        } else if is_folder {
            folders.push(entry.into_path());
        } else if own.iter().any(|own| own == path) {
            written.insert(entry.into_path());
        } else if let Some(folder) = path.parent().filter(|_| path.ends_with(RECORD) || path.ends_with(REPORT)) {
            let listed = listing::earlier(folder).unwrap_or_default();
            written.extend(listed.contains(Path::new(RECORD)).then(|| folder.join(FINDING)));
            written.extend(listed.iter().map(|name| folder.join(name)));
        }
    }
    let mut touched = HashSet::<_>::from_iter(written.iter().filter_map(|path| Some(path.parent()?.to_owned())));
    for folder in folders.into_iter().rev() {
        let is_written = |entry: std::io::Result<std::fs::DirEntry>| entry.is_ok_and(|it| written.contains(&it.path()));
        let is_ours = written.contains(&folder) || touched.contains(&folder) || own.contains(&folder);
        if is_ours && folder.read_dir().is_ok_and(|mut entries| entries.all(is_written)) {
            touched.extend(folder.parent().map(Path::to_owned));
            written.insert(folder);
        } else {
            written.remove(&folder);
        }
    }
    (written, kept)
}

/// The real paths of a command's files and folders, which need not exist yet.
pub fn real_paths<'a>(own: impl IntoIterator<Item = &'a Path>) -> Vec<PathBuf> {
    let real = |path: &Path| {
        let path = std::path::absolute(path).ok()?;
        path.ancestors().find_map(|above| {
            Some(PathBuf::from_iter(above.canonicalize().ok()?.iter().chain(path.strip_prefix(above).ok()?)))
        })
    };
    own.into_iter().filter_map(real).collect()
}

/// A client whose uploads leave Lockstep's own files out. Results stay in a folder that is one run's or has nothing else,
/// and so is named for them.
pub fn left_out_by<'a>(client: &Client, own: impl IntoIterator<Item = &'a Path>) -> Client {
    let own = real_paths(own);
    client.clone().leaving_out(move |root| {
        let (written, kept) = search(root, &own);
        if written.contains(root) || written.contains(&root.join(RECORD)) { kept } else { written }
    })
}
