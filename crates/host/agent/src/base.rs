//! Digests of what guests use of this host's own system folders. A replay needs those files to be the same.

use lockstep_device::layout::keeps_its_time;
use lockstep_sandbox::is_in_host_base;
use parking_lot::Mutex;
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use std::{
    collections::HashMap,
    fs::{self, File, Metadata},
    io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::{Duration, SystemTime},
};

/// Past this many paths, the cache starts afresh.
const MAX_CACHED: usize = 200_000;
const MAX_WAITING: usize = 4096;

pub type Digest = [u8; 16];

/// What a path holds now.
#[derive(Clone, Copy)]
pub struct Found {
    pub digest: Digest,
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

pub struct BaseDigests {
    cache: Arc<Cache>,
    wanted: mpsc::SyncSender<PathBuf>,
}

impl BaseDigests {
    pub fn new() -> io::Result<Self> {
        let (cache, (wanted, paths)) = (Arc::<Cache>::default(), mpsc::sync_channel::<PathBuf>(MAX_WAITING));
        let filled = cache.clone();
        let fill = move || paths.iter().for_each(|path| _ = filled.find(&path));
        std::thread::Builder::new().name("digests".to_owned()).spawn(fill)?;
        Ok(Self { cache, wanted })
    }

    /// Has a file read in the background, so that a run need not wait for that at its end.
    pub fn prepare(&self, path: &Path) {
        let _ = self.wanted.try_send(path.to_owned());
    }

    /// Gives nothing for a path that guests cannot read, since paths come from guests and from recordings.
    /// It reads a file only if its inode has changed since the last time.
    pub fn find(&self, path: &Path) -> Option<Found> {
        self.cache.find(path)
    }

    /// Whether a guest might see anything else at a path than it did at some time since `since`.
    pub fn has_changed(&self, path: &Path, since: SystemTime) -> bool {
        // A name that is missing came or went with the nearest folder that is there.
        let nearest = path.ancestors().find_map(|path| Some((path, open(path, OFlags::PATH).ok()?.metadata().ok()?)));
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
    fn find(&self, path: &Path) -> Option<Found> {
        self.look(path, &open(path, OFlags::PATH).ok()?.metadata().ok()?, digest_of)
    }

    fn look(
        &self,
        path: &Path,
        metadata: &Metadata,
        read: fn(&Path, &Metadata) -> io::Result<Digest>,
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
            return known.map(|(_, found)| found);
        }
        let digest = read(path, metadata).ok()?;
        let changed_at = match *known {
            Some((_, before)) if before.digest == digest => before.changed_at,
            Some(_) => touched_at,
            // With nothing to compare with, only a write or a new inode shows a change.
            None => [metadata.modified(), metadata.created()].into_iter().flatten().max()?.min(touched_at),
        };
        let (is_folder, links) = (metadata.is_dir(), metadata.nlink());
        let same = known.filter(|((inode, _), before)| (*inode, before.digest) == (identity.0, digest));
        let linked = same.filter(|(_, before)| before.links != links);
        let disturbed_at = linked.map_or(touched_at, |(_, before)| before.disturbed_at);
        Some(known.insert((identity, Found { digest, is_folder, changed_at, disturbed_at, links })).1)
    }
}

fn touched_at(metadata: &Metadata) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32)
}

fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    if !is_in_host_base(path) {
        return Err(io::ErrorKind::NotFound.into());
    }
    Ok(openat2(CWD, path, flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::NO_SYMLINKS)?.into())
}

fn digest_of(path: &Path, metadata: &Metadata) -> io::Result<Digest> {
    // The guests of an agent that is root run as nobody.
    if rustix::process::geteuid().is_root() && metadata.mode() & Mode::ROTH.bits() == 0 {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let mut hasher = blake3::Hasher::new();
    hasher.update(&metadata.mode().to_le_bytes());
    if metadata.is_symlink() {
        hasher.update(path.read_link()?.as_os_str().as_bytes());
    } else if metadata.is_dir() {
        let mut paths = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.retain(|path| is_in_host_base(path));
        paths.sort();
        paths.iter().for_each(|path| _ = hasher.update(path.as_os_str().as_bytes()));
    } else if metadata.is_file() {
        if keeps_its_time(path.as_os_str().as_bytes()) {
            hasher.update(&metadata.mtime().to_le_bytes());
        }
        hasher.update_reader(open(path, OFlags::RDONLY | OFlags::NONBLOCK)?)?;
    }
    Ok(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_has_changed_only_if_its_contents_have() {
        let folder = tempfile::tempdir().unwrap();
        let [path, link, other] = ["file", "link", "other"].map(|name| folder.path().join(name));
        let read = |path: &Path, _: &Metadata| Ok(fs::read(path)?.try_into().unwrap());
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
    fn only_what_guests_see_has_a_digest() {
        let digests = BaseDigests::new().unwrap();
        let digest = |path: &Path| digests.find(path).map(|found| found.digest);
        let [yes, no] = ["/usr/bin/true", "/usr/bin/false"].map(|path| digest(path.as_ref()).unwrap());
        assert_ne!(yes, no);
        let own = tempfile::NamedTempFile::new().unwrap();
        fs::set_permissions(&own, std::os::unix::fs::PermissionsExt::from_mode(0o644)).unwrap();
        assert_eq!(digest(own.path()), None);
        assert_eq!(digest(&Path::new("/usr/..").join(own.path().strip_prefix("/").unwrap())), None);
    }
}
