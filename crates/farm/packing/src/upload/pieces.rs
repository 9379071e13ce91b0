//! Cutting a large folder into several uploads, so that an edit changes only a small one.

use super::{PACKING, ROOT, cannot_pack, pack_into};
use lockstep_api::Result;
use std::{
    collections::{HashMap, HashSet},
    fs::{File, Metadata},
    io,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileTypeExt, MetadataExt},
    },
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

/// A file or folder of this weight becomes a piece of its own. It is doubled until there are few enough.
const PIECE_BYTES: u64 = 8 << 20;
const MAX_PIECES: usize = 64;
/// How many paths in one folder can have other owners than their folders. The outermost count.
const MAX_OWNERS: usize = 256;
/// Making a file costs about as much as writing this much.
const ENTRY_BYTES: u64 = 8 << 10;
/// Some file systems keep times to 2 s, so a second change this soon after the first may leave no trace.
const SETTLING: Duration = Duration::from_secs(2);

/// Gives the paths to leave out of the folder that has this real path.
pub type Unwanted = dyn Fn(&Path) -> HashSet<PathBuf> + Send + Sync;

/// A file or a folder, without the other pieces that are in it.
pub struct Piece {
    /// Where it is in the whole. For the first piece this is empty.
    pub below: String,
    path: PathBuf,
    /// As the archive would name them.
    left_out: HashSet<PathBuf>,
    /// Its sockets and devices, which no archive carries, by their places in the whole.
    pub dropped: Vec<PathBuf>,
    /// The first piece has those of the whole: each place whose user or group differs from its folder's.
    pub owners: Vec<(PathBuf, [u32; 2])>,
    pub(super) weight_bytes: u64,
    /// A digest of its inodes, which changes whenever its contents may have, once its stamps [are armed](Self::arm_stamps).
    /// One that has just changed has none.
    pub(super) fingerprint: Option<String>,
    files: Vec<PathBuf>,
}

struct Listed {
    below: PathBuf,
    depth: usize,
    metadata: Metadata,
}

impl Listed {
    fn weight_bytes(&self) -> u64 {
        ENTRY_BYTES + if self.metadata.is_file() { self.metadata.len() } else { 0 }
    }
}

impl Piece {
    /// Lists a file or folder, and reads no file. Nothing at or under one of the relative paths in `whole` is cut out.
    pub fn cut(source: &Path, whole: &[PathBuf]) -> Result<Vec<Self>> {
        Self::cut_without(source, whole, &|_| HashSet::new())
    }

    /// The same, without some of what is in the folder.
    pub fn cut_without(source: &Path, whole: &[PathBuf], unwanted: &Unwanted) -> Result<Vec<Self>> {
        let cut = || {
            let (root, settled) = (source.canonicalize()?, SystemTime::now() - SETTLING);
            let list = |entry: walkdir::Result<walkdir::DirEntry>| {
                let entry = entry?;
                let below = entry.path().strip_prefix(&root).unwrap_or(entry.path()).to_owned();
                Ok(Listed { below, depth: entry.depth(), metadata: entry.metadata()? })
            };
            let (unwanted, walk) = (unwanted(&root), walkdir::WalkDir::new(&root).sort_by_file_name());
            let mut left_out = Vec::new();
            let is_wanted =
                |entry: &walkdir::DirEntry| unwanted.get(entry.path()).map(|it| left_out.push(it)).is_none();
            let listed = walk.into_iter().filter_entry(is_wanted).map(list);
            let listed = listed.collect::<io::Result<Vec<_>>>()?;
            let linked_out = linked_out(&listed);
            // An episode file must be able to name a piece, and there braces mark variables.
            let may_cut = |entry: &Listed| {
                entry.below.to_str().is_some_and(|name| !name.contains(['{', '}']))
                    && !whole.iter().any(|whole| entry.below.starts_with(whole))
                    && !linked_out.contains(&*entry.below)
            };
            let tries = std::iter::successors(Some(PIECE_BYTES), |bytes| Some(bytes * 2));
            let tops = tries.map(|bytes| tops(&listed, bytes, may_cut)).find(|tops| tops.len() <= MAX_PIECES);
            let mut pieces = gather(&root, &listed, &tops.expect("a large enough weight leaves one piece"), settled);
            pieces[0].owners = owners(&listed);
            for piece in &mut pieces {
                let within = left_out.iter().filter_map(|path| path.strip_prefix(&piece.path).ok());
                piece.left_out.extend(within.map(|path| Path::new(ROOT).join(path)));
            }
            Ok(pieces)
        };
        cut().map_err(cannot_pack(source))
    }

    /// Says whether each later store to one of its files will change its fingerprint. Call it before it is packed.
    pub(super) fn arm_stamps(&self) -> bool {
        self.files.iter().all(|path| File::open(path).is_ok_and(|file| lockstep_stamps::arm(&file)))
    }

    /// Writes its archive, and gives the digest.
    pub(super) fn pack_into(&self, file: &File) -> Result<String> {
        let keep = |name: &Path| !self.left_out.contains(name);
        pack_into(&self.path, keep, file).map_err(cannot_pack(&self.path))
    }
}

/// What has another user or group than its folder, the outermost first. The top is compared with root.
fn owners(listed: &[Listed]) -> Vec<(PathBuf, [u32; 2])> {
    let (mut found, mut above) = (Vec::new(), vec![[0, 0]]);
    for Listed { below, depth, metadata } in listed {
        let own = [metadata.uid(), metadata.gid()];
        above.truncate(depth + 1);
        if above.last() != Some(&own) {
            found.push((depth, below, own));
        }
        above.push(own);
    }
    found.sort();
    found.into_iter().take(MAX_OWNERS).map(|(_, below, owners)| (below.clone(), owners)).collect()
}

/// The files and folders that hold some of a file's names and not all. Only within one piece do those stay one file.
fn linked_out(listed: &[Listed]) -> HashSet<&Path> {
    let mut files = HashMap::<_, Vec<&Path>>::new();
    for Listed { below, metadata, .. } in listed.iter().filter(|it| it.metadata.is_file() && it.metadata.nlink() > 1) {
        files.entry((metadata.dev(), metadata.ino())).or_default().push(below);
    }
    let mut found = HashSet::new();
    for names in files.values() {
        // They are in the order of the walk, so what holds the first and the last holds all.
        let holds_all = |path: &Path| names[0].starts_with(path) && names[names.len() - 1].starts_with(path);
        found.extend(names.iter().flat_map(|name| name.ancestors().take_while(|path| !holds_all(path))));
    }
    found
}

/// The indexes at which pieces begin, in order. A folder weighs only what has not been cut out of it.
fn tops(listed: &[Listed], least_bytes: u64, may_cut: impl Fn(&Listed) -> bool) -> Vec<usize> {
    let mut by_depth = vec![0; listed.iter().map(|entry| entry.depth + 2).max().unwrap_or(0)];
    let mut tops = Vec::new();
    for (index, entry) in listed.iter().enumerate().rev() {
        let bytes = entry.weight_bytes() + std::mem::take(&mut by_depth[entry.depth + 1]);
        match index == 0 || bytes >= least_bytes && may_cut(entry) {
            true => tops.push(index),
            false => by_depth[entry.depth] += bytes,
        }
    }
    tops.reverse();
    tops
}

fn gather(root: &Path, listed: &[Listed], tops: &[usize], settled: SystemTime) -> Vec<Piece> {
    let mut pieces: Vec<(Piece, Option<blake3::Hasher>)> = Vec::new();
    // The pieces that enclose the entry, by the index of each and of its top.
    let mut open: Vec<(usize, usize)> = Vec::new();
    for (index, entry) in listed.iter().enumerate() {
        open.retain(|(_, top)| listed[*top].depth < entry.depth);
        let within = |top: usize| entry.below.strip_prefix(&listed[top].below).expect("it is in that piece");
        if tops.contains(&index) {
            if let Some((outer, top)) = open.last() {
                pieces[*outer].0.left_out.insert(Path::new(ROOT).join(within(*top)));
            }
            let (below, path) = (entry.below.to_string_lossy().into_owned(), root.join(&entry.below).iter().collect());
            open.push((pieces.len(), index));
            let (left_out, dropped, owners, files) = Default::default();
            let piece = Piece { below, path, left_out, dropped, owners, weight_bytes: 0, fingerprint: None, files };
            pieces.push((piece, Some(blake3::Hasher::new_derive_key(PACKING))));
        }
        let (own, top) = *open.last().expect("the first entry begins a piece");
        let ((piece, hasher), it) = (&mut pieces[own], &entry.metadata);
        piece.weight_bytes += entry.weight_bytes();
        if !(it.is_file() || it.is_dir() || it.is_symlink() || it.file_type().is_fifo()) {
            piece.dropped.push(entry.below.clone());
        }
        piece.files.extend(it.is_file().then(|| root.join(&entry.below).iter().collect()));
        // Nobody can set the time of change.
        let changed_at = SystemTime::UNIX_EPOCH + Duration::new(it.ctime().max(0) as u64, it.ctime_nsec() as u32);
        hasher.take_if(|_| changed_at > settled);
        if let Some(hasher) = hasher {
            let inode = (it.dev(), it.ino(), it.mode(), it.len(), it.mtime(), it.mtime_nsec(), changed_at);
            hasher.update(within(top).as_os_str().as_bytes()).update(format!("\0{inode:?}\0").as_bytes());
        }
    }
    let finish = |(piece, hasher): (Piece, Option<blake3::Hasher>)| Piece {
        fingerprint: hasher.map(|hasher| hasher.finalize().to_string()),
        ..piece
    };
    pieces.into_iter().map(finish).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{collections::BTreeMap, fs};

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config::with_cases(12))]
        #[test]
        fn pieces_have_each_file_once(files in proptest::collection::btree_map("([ab]/){0,2}[x{y]", 0..3u64, 1..6)) {
            let folder = tempfile::tempdir().unwrap();
            let files: BTreeMap<_, _> = files.into_iter().map(|(name, size)| (PathBuf::from(name), size << 22)).collect();
            for (name, bytes) in &files {
                fs::create_dir_all(folder.path().join(name).parent().unwrap()).unwrap();
                File::create(folder.path().join(name)).unwrap().set_len(*bytes).unwrap();
            }
            let mut found = Vec::new();
            for piece in Piece::cut(folder.path(), &["b/b".into()]).unwrap() {
                assert!(!piece.below.starts_with("b/b") && !piece.below.contains('{') && piece.fingerprint.is_none());
                let archive = tempfile::tempfile().unwrap();
                piece.pack_into(&archive).unwrap();
                for entry in tar::Archive::new(archive).entries_with_seek().unwrap().map(|entry| entry.unwrap()) {
                    let name = Path::new(&piece.below).join(entry.path().unwrap().strip_prefix(ROOT).unwrap());
                    found.extend(entry.header().entry_type().is_file().then_some((name, entry.size())));
                }
            }
            found.sort();
            assert_eq!(found, Vec::from_iter(files));
        }
    }

    #[test]
    fn no_archive_of_the_first_packing_is_found_by_its_fingerprint() {
        let folder = tempfile::tempdir().unwrap();
        let it = folder.path().metadata().unwrap();
        let changed_at = SystemTime::UNIX_EPOCH + Duration::new(it.ctime() as u64, it.ctime_nsec() as u32);
        let inode = (it.dev(), it.ino(), it.mode(), it.len(), it.mtime(), it.mtime_nsec(), changed_at);
        let listed = [Listed { below: PathBuf::new(), depth: 0, metadata: it }];
        let fingerprint = gather(folder.path(), &listed, &[0], changed_at).remove(0).fingerprint.unwrap();
        assert_ne!(fingerprint, blake3::hash(format!("\0{inode:?}\0").as_bytes()).to_string());
    }
}
