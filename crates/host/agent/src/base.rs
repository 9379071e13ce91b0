//! This host's own system folders as its guests see them, with digests of what they use. A replay needs that to be the same.

use crate::stand_ins::{MAX_CARRIED_BYTES, carry};
use lockstep_device::{
    Look,
    layout::{is_carried, keeps_its_time},
};
use lockstep_record::{module_of, recording::Carried};
use lockstep_sandbox::Sandbox;
use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, Dir, FileType, Mode, OFlags, fstat, openat, readlinkat, statat},
    io::Errno,
};
use std::{
    collections::{BTreeSet, HashMap},
    ffi::OsStr,
    fs::{File, Metadata},
    io::{self, Read},
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Component, Path, PathBuf},
    sync::{Arc, mpsc},
    time::{Duration, SystemTime},
};

/// Past this many paths, the cache starts afresh.
const MAX_CACHED: usize = 200_000;
/// No cluster stands still for the digest of a larger file.
const MAX_AWAITED_BYTES: u64 = 32 << 20;
/// Each heartbeat names them.
const MAX_MODULES: usize = 200;
const UNREADABLE: Digest = [0; 16];

pub type Digest = [u8; 16];

/// What a path holds now.
#[derive(Clone)]
pub struct Found {
    pub digest: Digest,
    pub carried: Option<Arc<Carried>>,
    pub is_folder: bool,
    pub inode: u64,
    /// When that inode got these contents. A new link, owner or date is no change.
    pub changed_at: SystemTime,
    touched_at: SystemTime,
    /// When it was last touched in a way that a change in its count of links does not explain.
    disturbed_at: SystemTime,
    links: u64,
    /// Its times will show any change. Otherwise it is read at each look.
    is_stamped: bool,
}

/// What one reading of a path gave.
struct Contents {
    digest: Digest,
    carried: Option<Carried>,
    is_stamped: bool,
}

/// What a path, device and inode held when they were last read.
type Cached = Arc<Mutex<Option<Found>>>;

#[derive(Default)]
struct Cache {
    entries: Mutex<HashMap<(PathBuf, u64, u64), Cached>>,
    cleared_at: Mutex<Option<SystemTime>>,
    modules: Mutex<BTreeSet<String>>,
    new_module: tokio::sync::Notify,
}

/// The digests of this host's files, for all its runs.
pub struct Digests {
    sandbox: Sandbox,
    cache: Arc<Cache>,
    wanted: mpsc::Sender<(Tree, PathBuf)>,
}

/// The host's folders as the guests that were launched at one time see them. The sandbox makes a new tree when a file of
/// `/etc` is replaced.
///
/// What is at a path is present, absent or, with an error, unknown. What is unknown must count as changed.
#[derive(Clone)]
pub struct BaseView {
    tree: Tree,
    cache: Arc<Cache>,
    wanted: mpsc::Sender<(Tree, PathBuf)>,
}

#[derive(Clone)]
struct Tree(Arc<OwnedFd>);

pub fn as_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

impl Digests {
    pub fn new(sandbox: Sandbox) -> io::Result<Self> {
        let (cache, (wanted, paths)) = (Arc::<Cache>::default(), mpsc::channel::<(Tree, PathBuf)>());
        let filled = cache.clone();
        let fill = move || paths.iter().for_each(|(tree, path)| _ = filled.find(&tree, &path));
        std::thread::Builder::new().name("digests".to_owned()).spawn(fill)?;
        Ok(Self { sandbox, cache, wanted })
    }

    /// The Python modules of which guests have read any code.
    pub fn modules(&self) -> Vec<String> {
        self.cache.modules.lock().iter().cloned().collect()
    }

    pub async fn await_new_module(&self) {
        self.cache.new_module.notified().await;
    }

    pub fn view(&self) -> io::Result<BaseView> {
        let tree = Tree(Arc::new(self.sandbox.host_base()?));
        Ok(BaseView { tree, cache: self.cache.clone(), wanted: self.wanted.clone() })
    }
}

impl BaseView {
    pub fn is_same_tree(&self, other: &Self) -> io::Result<bool> {
        Ok(fstat(&*self.tree.0)?.st_dev == fstat(&*other.tree.0)?.st_dev)
    }

    pub fn root(&self) -> Arc<OwnedFd> {
        self.tree.0.clone()
    }

    pub fn inode(&self, path: &Path) -> io::Result<Option<u64>> {
        Ok(self.tree.status(path)?.map(|found| found.ino()))
    }

    /// Has a file read in the background, so that a run need not wait for that at its end.
    pub fn prepare(&self, path: &Path) {
        let _ = self.wanted.send((self.tree.clone(), path.to_owned()));
        if let Some(module) = path.to_str().and_then(module_of) {
            let mut modules = self.cache.modules.lock();
            if modules.len() < MAX_MODULES && modules.insert(module) {
                self.cache.new_module.notify_one();
            }
        }
    }

    /// Sees to it that any change of a file from now on will show, and says whether that could be done.
    pub fn watch(&self, path: &Path) -> io::Result<bool> {
        let Some(metadata) = self.tree.status(path)?.filter(Metadata::is_file) else { return Ok(true) };
        let arm = || self.tree.open(path, OFlags::RDONLY | OFlags::NONBLOCK).is_ok_and(|it| lockstep_stamps::arm(&it));
        Ok(self.cache.has_read(path, &metadata)
            || arm()
            || metadata.len() <= MAX_AWAITED_BYTES && self.find(path)?.is_some())
    }

    /// It reads a file only if its inode has changed since the last time, or would not show that.
    pub fn find(&self, path: &Path) -> io::Result<Option<Found>> {
        self.cache.find(&self.tree, path)
    }

    pub fn look(&self, path: &Path) -> io::Result<Option<Look>> {
        let look = |it: Metadata| Look::new(path.as_os_str().as_bytes(), it.mode(), it.size() as i64, it.mtime());
        Ok(self.tree.status(path)?.map(look))
    }

    /// Whether a guest finds anything at a path. An agent that is root sees more than its guests, which run as nobody.
    pub fn shows(&self, path: &Path) -> io::Result<bool> {
        let is_open =
            |folder| self.tree.status(folder).is_ok_and(|it| it.is_some_and(|it| it.mode() & Mode::XOTH.bits() != 0));
        let mut folders = path.ancestors().skip(1).filter(|folder| folder.parent().is_some());
        Ok(self.tree.status(path)?.is_some() && (!lockstep_sandbox::is_root() || folders.all(is_open)))
    }

    pub fn read_carried(&self, path: &Path) -> Option<Vec<u8>> {
        self.tree.read_carried(path).ok().flatten()
    }

    /// Whether a guest might see anything else at a path than it did at some time since `since`.
    pub fn has_changed(&self, path: &Path, was_read: bool, since: SystemTime) -> bool {
        // A name that is missing came or went with the nearest folder that is there.
        let nearest = path.ancestors().find_map(|path| Some((path, self.tree.status(path).transpose()?)));
        let Some((path, Ok(metadata))) = nearest else { return true };
        // A file may only have gained a link. Otherwise the same contents show nothing: there may have been others
        // meanwhile, and a folder may hold other things under the same names.
        let is_unwritten = metadata.is_file() && metadata.modified().is_ok_and(|at| at < since);
        let is_same = || matches!(self.find(path), Ok(Some(found)) if found.disturbed_at < since);
        if touched_at(&metadata) >= since {
            return !(is_unwritten && is_same());
        }
        // A store through a mapping may have left no stamp.
        was_read && metadata.is_file() && !is_same()
    }
}

impl Cache {
    /// It does not wait for a reading that is under way.
    fn has_read(&self, path: &Path, metadata: &Metadata) -> bool {
        let entry = self.entries.lock().get(&(path.to_owned(), metadata.dev(), metadata.ino())).cloned();
        entry.and_then(|entry| Some(entry.try_lock()?.as_ref()?.touched_at)) == Some(touched_at(metadata))
    }

    fn find(&self, tree: &Tree, path: &Path) -> io::Result<Option<Found>> {
        tree.status(path)?.map(|metadata| self.look(path, &metadata, || tree.read(path, &metadata))).transpose()
    }

    fn look(&self, path: &Path, metadata: &Metadata, read: impl FnOnce() -> io::Result<Contents>) -> io::Result<Found> {
        let (touched_at, inode, mut entries) = (touched_at(metadata), metadata.ino(), self.entries.lock());
        if entries.len() >= MAX_CACHED {
            entries.clear();
            *self.cleared_at.lock() = Some(SystemTime::now());
        }
        let entry = entries.entry((path.to_owned(), metadata.dev(), inode)).or_default().clone();
        drop(entries);
        let mut known = entry.lock();
        if let Some(found) = known.as_mut().filter(|found| found.touched_at == touched_at) {
            if !found.is_stamped {
                let Contents { digest, carried, .. } = read()?;
                if digest != found.digest {
                    (found.digest, found.carried) = (digest, carried.map(Arc::new));
                    [found.changed_at, found.disturbed_at] = [SystemTime::now(); 2];
                }
            }
            return Ok(found.clone());
        }
        let Contents { digest, carried, is_stamped } = read()?;
        let same = known.as_ref().filter(|before| before.digest == digest);
        let changed_at = match same {
            Some(before) => before.changed_at,
            None if known.is_some() => touched_at,
            // With nothing to compare with, only a write or a new inode shows a change.
            None => metadata.modified()?.max(metadata.created().unwrap_or(SystemTime::UNIX_EPOCH)).min(touched_at),
        };
        let (is_folder, links, carried) = (metadata.is_dir(), metadata.nlink(), carried.map(Arc::new));
        let disturbed_at = same.filter(|before| before.links != links).map_or(touched_at, |before| before.disturbed_at);
        // Of a file with no stamps, only a digest that was forgotten could have shown a change.
        let forgotten_at = self.cleared_at.lock().filter(|_| !is_stamped && known.is_none());
        let disturbed_at = forgotten_at.map_or(disturbed_at, |at| at.max(disturbed_at));
        let found =
            Found { digest, carried, is_folder, inode, changed_at, touched_at, disturbed_at, links, is_stamped };
        Ok(known.insert(found).clone())
    }
}

fn touched_at(metadata: &Metadata) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32)
}

/// Opens a path that a guest has named, and follows no link. It goes a name at a time, since systemd's `DynamicUser` denies `openat2`.
pub fn open_beneath(root: &OwnedFd, path: &Path, flags: OFlags) -> io::Result<File> {
    let mut names = path.components().filter(|name| *name != Component::CurDir).map(|name| match name {
        Component::Normal(name) => Ok(name),
        _ => Err(Errno::XDEV),
    });
    let last = names.next_back().unwrap_or(Ok(".".as_ref()))?;
    let open = |folder: &Option<OwnedFd>, name: &OsStr, flags| {
        openat(folder.as_ref().unwrap_or(root), name, flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())
    };
    let folder =
        names.try_fold(None, |folder, name| open(&folder, name?, OFlags::PATH | OFlags::DIRECTORY).map(Some))?;
    Ok(open(&folder, last, flags)?.into())
}

impl Tree {
    fn open(&self, path: &Path, flags: OFlags) -> io::Result<File> {
        open_beneath(&self.0, path.strip_prefix("/").map_err(io::Error::other)?, flags)
    }

    /// Gives nothing where a guest finds nothing.
    fn status(&self, path: &Path) -> io::Result<Option<Metadata>> {
        use io::ErrorKind::{InvalidFilename, NotADirectory, NotFound, PermissionDenied};
        match self.open(path, OFlags::PATH) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied | InvalidFilename) => {
                Ok(None)
            }
            file => file?.metadata().map(Some),
        }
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

    /// That guests cannot read a file is all that they see of it, so no digest gives its contents away.
    fn read(&self, path: &Path, metadata: &Metadata) -> io::Result<Contents> {
        match self.read_as_guest(path, metadata) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                Ok(Contents { digest: UNREADABLE, carried: None, is_stamped: true })
            }
            read => read,
        }
    }

    fn read_as_guest(&self, path: &Path, metadata: &Metadata) -> io::Result<Contents> {
        // The guests of an agent that is root run as nobody.
        if lockstep_sandbox::is_root() && metadata.mode() & Mode::ROTH.bits() == 0 {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let (mut hasher, mut carried, mut is_stamped) = (blake3::Hasher::new(), None, true);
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
            let file = self.open(path, OFlags::RDONLY | OFlags::NONBLOCK)?;
            is_stamped = lockstep_stamps::arm(&file);
            hasher.update_reader(file)?;
            carried = self.read_carried(path)?.and_then(|contents| carry(path, &contents));
        }
        let digest = *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes");
        Ok(Contents { digest, carried, is_stamped })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_file_has_changed_only_if_its_contents_have() {
        let folder = tempfile::tempdir().unwrap();
        let [path, link] = ["file", "link"].map(|name| folder.path().join(name));
        let read = || Ok(Contents { digest: fs::read(&path)?.try_into().unwrap(), carried: None, is_stamped: true });
        let changed_at = |cache: &Cache| cache.look(&path, &path.metadata().unwrap(), read).unwrap().changed_at;
        // Files' times move in ticks of up to 10 ms.
        let tick = || std::thread::sleep(Duration::from_millis(20));
        fs::write(&path, [1; 16]).unwrap();
        let cache = Cache::default();
        let first = changed_at(&cache);

        tick();
        fs::hard_link(&path, link).unwrap();
        assert_eq!([changed_at(&cache), changed_at(&Cache::default())], [first; 2]);
        fs::write(&path, [1; 16]).unwrap();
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
        std::os::unix::fs::symlink(".", folder.path().join("here")).unwrap();
        let root = File::open(folder.path()).unwrap().into();
        let opens = |path: &Path| open_beneath(&root, path, OFlags::RDONLY).is_ok();
        let sideways = Path::new("..").join(outside.path().file_name().unwrap());
        assert_eq!(
            ["./file".as_ref(), "link".as_ref(), "here/file".as_ref(), outside.path(), &sideways].map(opens),
            [true, false, false, false, false]
        );
    }

    #[test]
    fn a_path_that_cannot_be_looked_at_has_changed() {
        let folder = tempfile::tempdir().unwrap();
        let tree = Tree(Arc::new(File::open(folder.path()).unwrap().into()));
        let view = BaseView { tree, cache: Arc::default(), wanted: mpsc::channel().0 };
        let (later, missing) = (SystemTime::now() + Duration::from_secs(60), Path::new("/missing"));
        assert!(!view.has_changed(missing, true, later) && matches!(view.look(missing), Ok(None)));
        let refused = Path::new("/../elsewhere");
        assert!(view.has_changed(refused, true, later) && view.look(refused).is_err() && view.find(refused).is_err());
    }
}
