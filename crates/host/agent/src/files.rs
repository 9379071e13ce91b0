//! Lays out members' `files` at their guest paths, for the sandbox to show read-only.

use crate::survey::Survey;
use lockstep_episode::{GuestFile, Source};
use lockstep_stamps::Seal;
use parking_lot::Mutex;
use std::{
    collections::{HashMap, HashSet},
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};
use tempfile::TempDir;
use walkdir::WalkDir;

const ROOT: &str = "root";

type Key = Vec<(String, Source)>;

/// Members with the same files share one tree, across clusters too, for as long as any of them lives.
pub struct FileTrees {
    folder: PathBuf,
    trees: Mutex<HashMap<Key, Weak<FileTree>>>,
}

pub struct FileTree {
    /// A private one, whose one entry is the tree.
    folder: TempDir,
    pub survey: Survey,
    pub seal: Seal,
}

/// A file's device and inode.
type FileId = (u64, u64);

impl FileTrees {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, trees: Mutex::default() }
    }

    pub fn get(&self, files: &[GuestFile]) -> io::Result<Arc<FileTree>> {
        let lock = || self.trees.lock();
        let key: Key = files.iter().map(|file| (file.path.clone(), file.source.clone())).collect();
        let shared = lock().get(&key).and_then(Weak::upgrade);
        if let Some(tree) = shared.filter(|tree| tree.seal.check().is_ok()) {
            return Ok(tree);
        }
        fs::create_dir_all(&self.folder)?;
        let private = Permissions::from_mode(0o700);
        let folder = tempfile::Builder::new().prefix("files-").permissions(private).tempdir_in(&self.folder)?;
        let root = folder.path().join(ROOT);
        fill(&root, files)?;
        let tree = FileTree { folder, seal: Seal::new(&root)?, survey: Survey::of(&root) };
        let (tree, mut trees) = (Arc::new(tree), lock());
        trees.retain(|_, tree| tree.strong_count() > 0);
        trees.insert(key, Arc::downgrade(&tree));
        Ok(tree)
    }
}

pub fn local(source: &Source) -> io::Result<&Path> {
    match source {
        Source::Local(path) => Ok(path),
        Source::Stored(digest) => Err(io::Error::other(format!("the upload {digest} has not been fetched"))),
    }
}

impl FileTree {
    pub fn root(&self) -> PathBuf {
        self.folder.path().join(ROOT)
    }
}

fn fill(root: &Path, files: &[GuestFile]) -> io::Result<()> {
    let mut files: Vec<_> = files.iter().collect();
    // What is laid inside another entry's folder comes after it, and wins.
    files.sort_by_key(|file| file.path.len());
    let mut used = HashSet::new();
    for file in files {
        let source = local(&file.source)?;
        let failed = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", source.display()));
        let seal = Seal::of(source);
        let source = source.canonicalize().map_err(failed)?;
        let target = root.join(file.path.trim_start_matches('/'));
        let parents: Vec<_> = target.ancestors().skip(1).take_while(|path| path.starts_with(root)).collect();
        parents.into_iter().rev().try_for_each(make_folder)?;
        copy_tree(&source, &target, &mut used).map_err(failed)?;
        seal.map_or(Ok(()), |seal| seal.check())?;
    }
    Ok(())
}

/// Removes a file or a link that an earlier entry left here, so that nothing is ever written through a link.
fn clear(path: &Path) -> io::Result<()> {
    if path.symlink_metadata().is_ok_and(|found| !found.is_dir()) { fs::remove_file(path) } else { Ok(()) }
}

fn make_folder(path: &Path) -> io::Result<()> {
    clear(path)?;
    // One that an earlier entry made keeps its mode.
    if path.is_dir() { Ok(()) } else { fs::create_dir(path).and_then(|()| lockstep_modes::set(path, 0o755)) }
}

/// The names of one file stay so within an entry. It shares no file with another entry, whose files are in `used`.
fn copy_tree(source: &Path, target: &Path, used: &mut HashSet<FileId>) -> io::Result<()> {
    let mut first_names = HashMap::<FileId, PathBuf>::new();
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let below = entry.path().components().skip(source.components().count());
        let (path, metadata) = (target.components().chain(below).collect::<PathBuf>(), entry.metadata()?);
        clear(&path)?;
        if !metadata.is_dir() && path.is_dir() {
            fs::remove_dir_all(&path)?;
        }
        if metadata.is_dir() {
            fs::create_dir_all(&path)?;
        } else if metadata.is_symlink() {
            std::os::unix::fs::symlink(fs::read_link(entry.path())?, &path)?;
        } else if metadata.is_file() {
            let id = (metadata.dev(), metadata.ino());
            let first_name = first_names.entry(id).or_insert_with(|| path.clone());
            if *first_name != path && fs::hard_link(first_name, &path).is_ok() {
                continue;
            }
            // What an agent has unpacked never changes, and has its mode already.
            let may_share = used.insert(id) && metadata.permissions().mode() & 0o6400 == 0o400;
            if may_share && fs::hard_link(entry.path(), &path).is_ok() {
                continue;
            }
            let mut copy = File::create_new(&path)?;
            io::copy(&mut File::open(entry.path())?, &mut copy)?;
            copy.set_modified(metadata.modified()?)?;
        } else {
            if metadata.file_type().is_fifo() {
                lockstep_modes::make_fifo(&path, metadata.mode() & 0o7777)?;
            }
            continue;
        }
        lockstep_modes::set(&path, lockstep_modes::get(entry.path())?)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn modes_are_kept_nothing_is_written_through_a_link_and_the_tree_goes_with_its_last_user() {
        let [sources, outside, scratch] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let (folder, script) = (sources.path().join("folder"), sources.path().join("script"));
        fs::create_dir(&folder).unwrap();
        std::os::unix::fs::symlink(outside.path(), folder.join("link")).unwrap();
        fs::write(&script, "text").unwrap();
        fs::set_permissions(&script, Permissions::from_mode(0o4750)).unwrap();
        let files = [("/app/link/run", script), ("/app", folder)]
            .map(|(path, source)| GuestFile { path: path.to_owned(), source: Source::Local(source) });

        let trees = FileTrees::new(scratch.path().to_owned());
        let tree = trees.get(&files).unwrap();
        assert!(Arc::ptr_eq(&tree, &trees.get(&files).unwrap()));
        let copy = tree.root().join("app/link/run");
        assert_eq!(copy.metadata().unwrap().permissions().mode() & 0o6777, 0o750);
        assert_eq!(lockstep_modes::get(&copy).unwrap(), 0o4750);
        drop(tree);
        assert_eq!([outside, scratch].map(|folder| fs::read_dir(&folder).unwrap().count()), [0, 0]);
    }
}
