//! The agent's data folder. It may be any folder, so nothing in it is deleted unless it is marked as the agent's.

use lockstep_api::{ClusterId, Space, link::LEAST_DISK_BYTES};
use rustix::{
    fs::{FallocateFlags, Mode, StatVfsMountFlags, chmod, fallocate, statvfs},
    io::Errno,
};
use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

/// The folders in `work`.
pub const CACHE: &str = "cache";
pub const CLUSTERS: &str = "clusters";
pub const TREES: &str = "trees";
const CONTENTS: [&str; 3] = [CACHE, CLUSTERS, TREES];
/// It is empty if its agent was of a release that left no records of the clusters that it ended.
const MARKER: &str = "made-by-lockstep-agent";
/// Each base run that is on its way to the store holds a shared lock on this.
const SAVING: &str = "lock-of-saves";
const ELSEWHERE: &str = "choose another folder with --data, or with TMPDIR for a temporary farm";

pub struct DataFolder {
    pub work: PathBuf,
    /// The clusters whose folders an earlier agent has left, and which may be all that their clients get.
    pub left: Vec<ClusterId>,
    /// Keeps a second agent out.
    _lock: File,
}

impl DataFolder {
    /// Takes the folder, and clears what an earlier agent left in it.
    pub fn open(data: &Path) -> io::Result<Self> {
        let refusal = |why: &str| io::Error::other(format!("{why}; {ELSEWHERE}"));
        fs::create_dir_all(data)?;
        let (work, lock) = (data.canonicalize()?.join("work"), data.join("lock"));
        let had_agent = lock.exists();
        let lock = File::options().create(true).append(true).open(lock)?;
        lock.try_lock().map_err(|_| io::Error::other("another agent has it"))?;
        // Guests' programs are mapped from here, so each episode that brings one would fail as if by its own fault.
        if statvfs(data)?.f_flag.contains(StatVfsMountFlags::NOEXEC) {
            return Err(refusal("it is mounted noexec"));
        }
        fs::create_dir_all(&work)?;
        let found = fs::read_dir(&work)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
        let mut left = Vec::new();
        if found.iter().any(|name| name == MARKER) {
            for name in CONTENTS.into_iter().filter(|own| found.iter().any(|name| name == own)) {
                if name == CLUSTERS && Space::of(&work).is_some_and(|space| space.free_bytes >= LEAST_DISK_BYTES) {
                    left = keep_clusters(&work.join(name), work.join(MARKER).metadata()?.len() > 0)?;
                } else {
                    fs::remove_dir_all(work.join(name))?;
                }
            }
        } else if had_agent
            && found.iter().any(|name| name == TREES)
            && found.iter().all(|name| CONTENTS.iter().any(|own| name == own))
        {
            // Agents once left no marker. That is no proof, so the folder is only moved out of the way.
            let aside = work.with_extension(format!("old-{}", lockstep_api::random_name()));
            fs::rename(&work, &aside).and_then(|()| fs::create_dir(&work))?;
            tracing::warn!(folder = %aside.display(), "moved an earlier version's work aside; it can be deleted");
        } else if !found.is_empty() {
            return Err(refusal("it has a folder named `work` that no agent made"));
        }
        let marker = work.join(MARKER);
        mark(&marker)?;
        // It holds every team's files and output.
        chmod(&work, Mode::RWXU)?;
        // The warp log reserves its room with this. A disk that is only full may get better.
        if let Err(Errno::OPNOTSUPP | Errno::NOSYS) = fallocate(&lock, FallocateFlags::KEEP_SIZE, 0, 1) {
            return Err(refusal("its file system has no `fallocate`"));
        }
        // A set-id mode is one that needs an extended attribute.
        lockstep_modes::set(&marker, 0o4644).map_err(|_| refusal("its file system has no extended attributes"))?;
        Ok(Self { work, left, _lock: lock })
    }

    pub fn begin_saving(&self) -> io::Result<File> {
        let lock = File::create(self.work.join(SAVING))?;
        lock.try_lock_shared()?;
        Ok(lock)
    }

    /// A cleaner of caches takes the marker once it is old, and the next agent would refuse the folder.
    pub fn keep_marked(&self) -> io::Result<()> {
        let marker = self.work.join(MARKER);
        if marker.exists() { Ok(()) } else { mark(&marker) }
    }
}

fn mark(marker: &Path) -> io::Result<()> {
    let file = File::create(marker)?;
    // A hole needs no room on a full disk.
    file.set_len(1)?;
    file.sync_all()
}

/// Deletes all in a folder but the files of clusters' last stays, and gives those clusters. If the last agent
/// `left_records`, only a last stay has a record or a failure, and a cluster with neither died with it.
fn keep_clusters(folder: &Path, left_records: bool) -> io::Result<Vec<ClusterId>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    let repeated = HashSet::<_>::from_iter(paths.iter().filter(|it| it.extension().is_some()).map(|it| it.file_stem()));
    let is_last = |path: &Path| match left_records {
        true => [super::left::RECORD_FILE, crate::part::FAILURE_FILE].iter().any(|name| path.join(name).exists()),
        false => !repeated.contains(&path.file_stem()),
    };
    let mut kept = HashMap::new();
    for path in &paths {
        match path.file_stem().and_then(|name| name.to_str()?.parse().ok()) {
            _ if !path.is_dir() => fs::remove_file(path)?,
            Some(id) if is_last(path) && !kept.contains_key(&id) => _ = kept.insert(id, path),
            _ => fs::remove_dir_all(path)?,
        }
    }
    kept.values().try_for_each(|path| fs::rename(path, path.with_extension("")))?;
    Ok(kept.into_keys().collect())
}

/// Whether an agent keeps its work in this data folder.
pub fn is_data_folder(data: &Path) -> bool {
    data.join("work").join(MARKER).exists()
}

/// Blocks until the agent that has this data folder has stored the base runs that it has begun to, or has died.
pub fn await_saves(data: &Path) {
    let _ = File::open(data.join("work").join(SAVING)).and_then(|lock| lock.lock());
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(path: PathBuf) -> PathBuf {
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, "kept")).unwrap();
        path
    }

    #[test]
    fn a_strangers_work_is_refused_however_often_and_nothing_of_theirs_changes() {
        for name in ["work/notes", "work/cache/notes"] {
            let data = tempfile::tempdir().unwrap();
            let theirs = [name, "lock"].map(|name| write(data.path().join(name)));
            for _ in 0..2 {
                assert!(DataFolder::open(data.path()).err().unwrap().to_string().contains("that no agent made"));
            }
            assert!(theirs.iter().all(|path| fs::read(path).unwrap() == b"kept"));
        }
    }

    #[test]
    fn an_agent_clears_only_its_own_folders() {
        let data = tempfile::tempdir().unwrap();
        let work = DataFolder::open(data.path()).unwrap().work;
        let files = ["clusters/old", "notes"].map(|name| write(work.join(name)));
        DataFolder::open(data.path()).unwrap();
        assert_eq!(files.map(|file| file.exists()), [false, true]);
    }

    #[test]
    fn an_earlier_versions_work_is_moved_aside() {
        let data = tempfile::tempdir().unwrap();
        let [_, left] = ["lock", "work/trees/left"].map(|name| write(data.path().join(name)));
        DataFolder::open(data.path()).unwrap();
        let mut entries = walkdir::WalkDir::new(data.path()).into_iter().flatten();
        assert!(!left.exists() && entries.any(|entry| entry.file_name() == "left"));
    }
}
