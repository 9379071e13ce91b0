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
    sync::{Arc, OnceLock, mpsc},
    time::{Duration, SystemTime},
};

/// Past this many paths, the cache starts afresh.
const MAX_CACHED: usize = 200_000;
const MAX_WAITING: usize = 4096;

pub type Digest = [u8; 16];

/// What a path holds now.
pub struct Found {
    pub digest: Digest,
    pub is_folder: bool,
    pub changed_at: SystemTime,
}

/// A path's inode and the time of its last change, with its digest once that is known.
type Cached = ((u64, SystemTime), Arc<OnceLock<Option<Digest>>>);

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
        if !self.cache.0.lock().contains_key(path) {
            let _ = self.wanted.try_send(path.to_owned());
        }
    }

    /// Gives nothing for a path that guests cannot read, since paths come from guests and from recordings.
    pub fn find(&self, path: &Path) -> Option<Found> {
        self.cache.find(path)
    }
}

impl Cache {
    fn find(&self, path: &Path) -> Option<Found> {
        let metadata = open(path, OFlags::PATH).ok()?.metadata().ok()?;
        let changed_at =
            SystemTime::UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
        let (identity, mut entries) = ((metadata.ino(), changed_at), self.0.lock());
        if entries.len() >= MAX_CACHED {
            entries.clear();
        }
        let digest = match entries.get(path) {
            Some((known, digest)) if *known == identity => digest.clone(),
            _ => entries.entry(path.to_owned()).insert_entry((identity, Arc::default())).get().1.clone(),
        };
        drop(entries);
        let digest = (*digest.get_or_init(|| digest_of(path, &metadata).ok()))?;
        Some(Found { digest, is_folder: metadata.is_dir(), changed_at })
    }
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
