//! This host's own system folders as its guests see them, with digests of what they use. A replay needs that to be the same.

use crate::stand_ins::{MAX_CARRIED_BYTES, carry};
use lockstep_device::{
    Look,
    layout::{is_carried, keeps_its_time},
};
use lockstep_record::recording::Carried;
use lockstep_sandbox::Sandbox;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, ResolveFlags, openat2, readlinkat, statat};
use std::{
    collections::HashMap,
    ffi::OsStr,
    fs::{File, Metadata},
    io::{self, Read},
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::{Duration, SystemTime},
};

/// Past this many paths, the cache starts afresh.
const MAX_CACHED: usize = 200_000;
const MAX_WAITING: usize = 4096;

pub type Digest = [u8; 16];

/// What a path holds now.
#[derive(Clone)]
pub struct Found {
    pub digest: Digest,
    pub carried: Option<Arc<Carried>>,
    pub is_folder: bool,
    /// When it got these contents. A new link, owner or date is no change.
    pub changed_at: SystemTime,
    /// When it was last touched in a way that a change in its count of links does not explain.
    disturbed_at: SystemTime,
    links: u64,
}

/// A path's inode and that inode's time of change when it was last read, with what it held.
type Cached = Arc<Mutex<Option<((u64, SystemTime), Found)>>>;

#[derive(Default)]
struct Cache(Mutex<HashMap<PathBuf, Cached>>);

pub struct BaseView {
    tree: Tree,
    cache: Arc<Cache>,
    wanted: mpsc::SyncSender<PathBuf>,
}

#[derive(Clone)]
struct Tree(Sandbox);

pub fn as_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

impl BaseView {
    pub fn new(sandbox: Sandbox) -> io::Result<Self> {
        let (cache, (wanted, paths)) = (Arc::<Cache>::default(), mpsc::sync_channel::<PathBuf>(MAX_WAITING));
        let tree = Tree(sandbox);
        let (filled, read) = (cache.clone(), tree.clone());
        let fill = move || paths.iter().for_each(|path| _ = filled.find(&read, &path));
        std::thread::Builder::new().name("digests".to_owned()).spawn(fill)?;
        Ok(Self { tree, cache, wanted })
    }

    /// Has a file read in the background, so that a run need not wait for that at its end.
    pub fn prepare(&self, path: &Path) {
        let _ = self.wanted.try_send(path.to_owned());
    }

    /// Gives nothing for a path that guests cannot read, since paths come from guests and from recordings.
    /// It reads a file only if its inode has changed since the last time.
    pub fn find(&self, path: &Path) -> Option<Found> {
        self.cache.find(&self.tree, path)
    }

    pub fn look(&self, path: &Path) -> Option<Look> {
        let found = self.tree.status(path)?;
        Some(Look::new(path.as_os_str().as_bytes(), found.mode(), found.size() as i64, found.mtime()))
    }

    pub fn read_carried(&self, path: &Path) -> Option<Vec<u8>> {
        self.tree.read_carried(path).ok().flatten()
    }

    /// Whether a guest might see anything else at a path than it did at some time since `since`.
    pub fn has_changed(&self, path: &Path, since: SystemTime) -> bool {
        // A name that is missing came or went with the nearest folder that is there.
        let nearest = path.ancestors().find_map(|path| Some((path, self.tree.status(path)?)));
        nearest.is_some_and(|(path, metadata)| {
            // A file may only have gained a link. Otherwise the same contents show nothing: there may have been others
            // meanwhile, and a folder may hold other things under the same names.
            let is_unwritten = metadata.is_file() && metadata.modified().is_ok_and(|at| at < since);
            let is_same = || is_unwritten && self.find(path).is_some_and(|found| found.disturbed_at < since);
            touched_at(&metadata) >= since && !is_same()
        })
    }
}

impl Cache {
    fn find(&self, tree: &Tree, path: &Path) -> Option<Found> {
        let metadata = tree.status(path)?;
        self.look(path, &metadata, || tree.read(path, &metadata))
    }

    fn look(
        &self,
        path: &Path,
        metadata: &Metadata,
        read: impl FnOnce() -> io::Result<(Digest, Option<Carried>)>,
    ) -> Option<Found> {
        let touched_at = touched_at(metadata);
        let (identity, mut entries) = ((metadata.ino(), touched_at), self.0.lock());
        if entries.len() >= MAX_CACHED {
            entries.clear();
        }
        let entry = entries.entry(path.to_owned()).or_default().clone();
        drop(entries);
        let mut known = entry.lock();
        if known.as_ref().is_some_and(|(known, _)| *known == identity) {
            return known.clone().map(|(_, found)| found);
        }
        let (digest, carried) = read().ok()?;
        let changed_at = match &*known {
            Some((_, before)) if before.digest == digest => before.changed_at,
            Some(_) => touched_at,
            // With nothing to compare with, only a write or a new inode shows a change.
            None => [metadata.modified(), metadata.created()].into_iter().flatten().max()?.min(touched_at),
        };
        let (is_folder, links) = (metadata.is_dir(), metadata.nlink());
        let same = known.as_ref().filter(|((inode, _), before)| (*inode, before.digest) == (identity.0, digest));
        let linked = same.filter(|(_, before)| before.links != links);
        let disturbed_at = linked.map_or(touched_at, |(_, before)| before.disturbed_at);
        let found = Found { digest, carried: carried.map(Arc::new), is_folder, changed_at, disturbed_at, links };
        Some(known.insert((identity, found)).1.clone())
    }
}

fn touched_at(metadata: &Metadata) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32)
}

/// Opens a path that a guest has named, and follows no link.
pub fn open_beneath(root: &OwnedFd, path: &Path, flags: OFlags) -> io::Result<File> {
    let within = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
    Ok(openat2(root, path, flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty(), within)?.into())
}

impl Tree {
    fn open(&self, path: &Path, flags: OFlags) -> io::Result<File> {
        let inside = path.strip_prefix("/").map_err(io::Error::other)?;
        open_beneath(&*self.0.host_base()?, if inside.as_os_str().is_empty() { ".".as_ref() } else { inside }, flags)
    }

    fn status(&self, path: &Path) -> Option<Metadata> {
        self.open(path, OFlags::PATH).ok()?.metadata().ok()
    }

    /// Gives nothing for a file that no recording carries.
    fn read_carried(&self, path: &Path) -> io::Result<Option<Vec<u8>>> {
        if !is_carried(path.as_os_str().as_bytes()) {
            return Ok(None);
        }
        let (file, mut contents) = (self.open(path, OFlags::RDONLY | OFlags::NONBLOCK)?, Vec::new());
        file.take(MAX_CARRIED_BYTES as u64).read_to_end(&mut contents)?;
        Ok(Some(contents).filter(|contents| contents.len() < MAX_CARRIED_BYTES))
    }

    /// As [`StandIn::Bytes`](lockstep_device::StandIn::Bytes) has them.
    fn names(&self, path: &Path) -> io::Result<Vec<u8>> {
        let (folder, mut names) = (self.open(path, OFlags::RDONLY | OFlags::DIRECTORY)?, Vec::new());
        for entry in Dir::read_from(&folder)? {
            let entry = entry?;
            let mode = match entry.file_type() {
                FileType::Unknown => statat(&folder, entry.file_name(), AtFlags::SYMLINK_NOFOLLOW)?.st_mode,
                kind => kind.as_raw_mode(),
            };
            if ![c".", c".."].contains(&entry.file_name()) {
                names.push([&[(mode >> 12) as u8], entry.file_name().to_bytes_with_nul()].concat());
            }
        }
        names.sort();
        Ok(names.concat())
    }

    fn read(&self, path: &Path, metadata: &Metadata) -> io::Result<(Digest, Option<Carried>)> {
        // The guests of an agent that is root run as nobody.
        if rustix::process::geteuid().is_root() && metadata.mode() & Mode::ROTH.bits() == 0 {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let (mut hasher, mut carried) = (blake3::Hasher::new(), None);
        hasher.update(&metadata.mode().to_le_bytes());
        if metadata.is_symlink() {
            hasher.update(readlinkat(self.open(path, OFlags::PATH)?, c"", Vec::new())?.as_bytes());
        } else if metadata.is_dir() {
            let names = self.names(path)?;
            hasher.update(&names);
            carried = Some(Carried::Names(names));
        } else if metadata.is_file() {
            if keeps_its_time(path.as_os_str().as_bytes()) {
                hasher.update(&metadata.mtime().to_le_bytes());
            }
            hasher.update_reader(self.open(path, OFlags::RDONLY | OFlags::NONBLOCK)?)?;
            carried = self.read_carried(path)?.and_then(|contents| carry(path, &contents));
        }
        Ok((*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"), carried))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_file_has_changed_only_if_its_contents_have() {
        let folder = tempfile::tempdir().unwrap();
        let [path, link, other] = ["file", "link", "other"].map(|name| folder.path().join(name));
        let read = || Ok((fs::read(&path)?.try_into().unwrap(), None));
        let changed_at = |cache: &Cache| cache.look(&path, &path.metadata().unwrap(), read).unwrap().changed_at;
        // Files' times move in ticks of up to 10 ms.
        let tick = || std::thread::sleep(Duration::from_millis(20));
        fs::write(&path, [1; 16]).unwrap();
        let cache = Cache::default();
        let first = changed_at(&cache);

        tick();
        fs::hard_link(&path, link).unwrap();
        assert_eq!([changed_at(&cache), changed_at(&Cache::default())], [first; 2]);
        fs::write(&other, [1; 16]).and_then(|()| fs::rename(&other, &path)).unwrap();
        assert_eq!(changed_at(&cache), first);

        tick();
        fs::write(&path, [2; 16]).and_then(|()| File::open(&path)?.set_modified(first)).unwrap();
        assert!(changed_at(&cache) > first);
    }

    #[test]
    fn no_path_leads_out_of_a_tree() {
        let (folder, outside) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
        fs::write(folder.path().join("file"), "").unwrap();
        std::os::unix::fs::symlink(outside.path(), folder.path().join("link")).unwrap();
        let root = File::open(folder.path()).unwrap().into();
        let opens = |path: &Path| open_beneath(&root, path, OFlags::RDONLY).is_ok();
        let sideways = Path::new("..").join(outside.path().file_name().unwrap());
        assert_eq!(
            ["file".as_ref(), "link".as_ref(), outside.path(), &sideways].map(opens),
            [true, false, false, false]
        );
    }
}
