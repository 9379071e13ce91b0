//! Files that are made once for all commands.

use std::{
    fmt::Display,
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

/// The time of every file that Lockstep gives a member, in seconds since 1970. A file's time is part of its upload, and a later
/// one than a kept boot's would rule that boot out.
pub const FIXED_TIME: u64 = 1_600_000_000;

pub fn fixed_time() -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(FIXED_TIME)
}

/// Puts the name of what was being used in front of an error.
pub fn about(what: impl Display) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{what}: {error}"))
}

/// A folder of entries, each of which goes once nobody has asked for it in this time.
pub struct Cache {
    pub folder: PathBuf,
    pub most_idle: Duration,
}

impl Cache {
    /// `make` writes a file or a folder at the path that it is given. Others who want the entry meanwhile wait.
    pub fn get(&self, key: &str, make: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<PathBuf> {
        let entry = std::path::absolute(self.folder.join(key))?;
        let lock = fs::create_dir_all(&entry).and_then(|()| File::open(&entry)).map_err(about(entry.display()))?;
        lock.lock()?;
        let whole = entry.join("whole");
        if !whole.exists() {
            self.sweep()?;
            let (drafts, name) = (entry.join("drafts"), "draft");
            // An interrupted command leaves these.
            let _ = fs::remove_dir_all(&drafts);
            fs::create_dir(&drafts)?;
            let made = make(&drafts.join(name)).and_then(|()| fs::rename(drafts.join(name), &whole));
            made.and(fs::remove_dir_all(drafts))?;
        }
        lock.set_modified(SystemTime::now())?;
        Ok(whole)
    }

    /// A file with these contents, and the fixed time.
    pub fn file(&self, contents: &[u8], mode: u32) -> io::Result<PathBuf> {
        self.get(&format!("file-{}-{mode:o}", blake3::hash(contents)), |path| {
            let mut file = File::create_new(path)?;
            file.write_all(contents)?;
            file.set_permissions(Permissions::from_mode(mode))?;
            file.set_modified(fixed_time())
        })
    }

    fn sweep(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.folder)?.flatten() {
            let used = entry.metadata().and_then(|found| found.modified());
            if used.is_ok_and(|used| used.elapsed().is_ok_and(|idle| idle > self.most_idle))
                && let Ok(lock) = File::open(entry.path())
                && lock.try_lock().is_ok()
            {
                // Another command may be deleting it too.
                let _ = fs::remove_dir_all(entry.path());
            }
        }
        Ok(())
    }
}
