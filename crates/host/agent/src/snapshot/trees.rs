//! Finding guests' pages in their read-only trees, which whoever restores them must have too.
//!
//! Most of a container host's disk was copied out of image archives, so a snapshot only says where those pages are.

use super::{
    frames::{FRAME_BYTES, read_at},
    pages::PAGE,
    unfit,
};
use crate::{
    Error,
    base::{as_path, open_beneath},
};
use rayon::prelude::*;
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, HashSet},
    fs::File,
    io,
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
    sync::Arc,
};
use walkdir::WalkDir;

/// A file in a tar archive begins at a multiple of this.
const TAR_BLOCK_BYTES: usize = 512;
const LEAST_FILE_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tree {
    Host,
    Image { slot: usize },
    Files { slot: usize },
}

#[derive(Default)]
pub struct Trees {
    roots: BTreeMap<Tree, Arc<OwnedFd>>,
    folders: BTreeMap<PathBuf, Tree>,
    host_paths: Vec<PathBuf>,
}

/// A part of a file in a tree.
#[derive(Serialize, Deserialize)]
pub struct Excerpt {
    tree: Tree,
    path: Vec<u8>,
    offset: u64,
    bytes: u32,
    digest: [u8; blake3::OUT_LEN],
}

impl Trees {
    /// Of the host's own files, only those at these absolute paths are searched.
    pub fn add_host(&mut self, root: Arc<OwnedFd>, used: impl Iterator<Item = PathBuf>) {
        self.roots.insert(Tree::Host, root);
        self.host_paths.extend(used.filter_map(|path| Some(path.strip_prefix("/").ok()?.to_owned())));
    }

    pub fn add(&mut self, tree: Tree, folder: &Path) -> io::Result<()> {
        self.roots.insert(tree, Arc::new(File::open(folder)?.into()));
        self.folders.entry(folder.to_owned()).or_insert(tree);
        Ok(())
    }

    /// Only a regular file that anyone may read, so that no guest gets what it could not have read itself.
    fn open(&self, tree: Tree, path: &Path) -> Option<File> {
        let root = self.roots.get(&tree)?;
        let allows = |path, bit: Mode| {
            open_beneath(root, path, OFlags::PATH).ok()?.metadata().ok().filter(|it| it.mode() & bit.bits() != 0)
        };
        let is_open =
            allows(path, Mode::ROTH)?.is_file() && path.ancestors().skip(1).all(|it| allows(it, Mode::XOTH).is_some());
        is_open.then(|| open_beneath(root, path, OFlags::RDONLY | OFlags::NONBLOCK).ok())?
    }

    /// The large files with their lengths, the largest first, as far as they come to no more than this.
    fn large_files(&self, mut most_bytes: u64) -> Vec<(Tree, PathBuf, u64)> {
        let walked = self.folders.iter().flat_map(|(folder, tree)| {
            let entries = WalkDir::new(folder).into_iter().flatten();
            let large = entries.filter(|entry| entry.metadata().is_ok_and(|it| it.len() >= LEAST_FILE_BYTES));
            large.filter_map(move |entry| Some((*tree, entry.path().strip_prefix(folder).ok()?.to_owned())))
        });
        let (all, mut seen) =
            (self.host_paths.iter().map(|path| (Tree::Host, path.clone())).chain(walked), HashSet::new());
        let mut files = Vec::from_iter(all.filter_map(|(tree, path)| {
            let found = self.open(tree, &path)?.metadata().ok()?;
            (found.len() >= LEAST_FILE_BYTES && seen.insert((found.dev(), found.ino()))).then_some((
                tree,
                path,
                found.len(),
            ))
        }));
        files.sort_by_key(|(.., bytes)| std::cmp::Reverse(*bytes));
        files.retain(|(.., bytes)| most_bytes.checked_sub(*bytes).map(|left| most_bytes = left).is_some());
        files
    }

    /// The excerpts in which `find` knows a page, each with what it said and the pages' offsets.
    /// What cannot be read is passed over, since its pages are then stored.
    pub(super) fn search<T: Send>(
        &self,
        most_bytes: u64,
        find: impl Fn(&[u8]) -> Option<T> + Sync,
    ) -> Vec<(Excerpt, Vec<(T, u32)>)> {
        let files = self.large_files(most_bytes);
        let spans = files.iter().flat_map(|file| (0..file.2).step_by(FRAME_BYTES).map(move |start| (file, start)));
        let search = |(&(tree, ref path, len), start): (&(Tree, PathBuf, u64), u64)| {
            let span_bytes = (FRAME_BYTES + PAGE - TAR_BLOCK_BYTES).min((len - start) as usize);
            let bytes = read_at(&self.open(tree, path)?, start, span_bytes).ok()??;
            let pages = bytes.windows(PAGE).enumerate().step_by(TAR_BLOCK_BYTES);
            let found = Vec::from_iter(pages.filter_map(|(at, page)| Some((find(page)?, at))));
            let (first, end) = (found.first()?.1, found.last()?.1 + PAGE);
            let (path, digest) = (path.as_os_str().as_bytes().to_vec(), blake3::hash(&bytes[first..end]).into());
            let excerpt = Excerpt { tree, path, offset: start + first as u64, bytes: (end - first) as u32, digest };
            Some((excerpt, found.into_iter().map(|(page, at)| (page, (at - first) as u32)).collect()))
        };
        Vec::from_iter(spans).into_par_iter().filter_map(search).collect()
    }

    pub(super) fn read(&self, Excerpt { tree, path, offset, bytes, digest }: &Excerpt) -> Result<Vec<u8>, Error> {
        let file = self.open(*tree, as_path(path)).filter(|_| *bytes as usize <= FRAME_BYTES + PAGE);
        let read = file.map(|file| read_at(&file, *offset, *bytes as usize)).transpose()?.flatten();
        let changed =
            || unfit(format_args!("it used a file that is now changed or missing: /{}", as_path(path).display()));
        read.filter(|read| blake3::hash(read) == *digest).ok_or_else(changed)
    }
}
