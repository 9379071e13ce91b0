//! Results are written beside their folder, and take the place of an earlier run's only once they are whole.

use super::{
    BRANCH, RECORD, REPORT, ResultFolder,
    listing::{self, Listing},
};
use crate::exit::{Failure, Result};
use itertools::Itertools;
use lockstep_api::{Record, Report, lock_or_give_up};
use lockstep_packing::{private, results::UPLOADS_FOLDER};
use lockstep_record::recording::{self, EPISODE_FILE};
use rustix::{
    fs::{Access, AtFlags, CWD, RenameFlags, StatxFlags, accessat, renameat_with, statx},
    io::Errno,
};
use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};
use tempfile::TempDir;

const PREFIX: &str = ".lockstep-draft-";
/// These have what the episode was sent. Reports and logs are as open as the umask has them.
const PRIVATE: [&str; 4] = [UPLOADS_FOLDER, EPISODE_FILE, BRANCH, recording::FOLDER];

/// A hidden folder that goes with this value. Its lock tells other commands that it is in use.
pub struct Draft {
    temporary: TempDir,
    pub folder: ResultFolder,
    /// Those of a new folder. It has them only once it is in place.
    permissions: fs::Permissions,
    _lock: File,
}

/// A folder that is ready for new results.
struct Room {
    /// A copy of them on its own disk, if it is a mount or a link to one.
    near: Option<Draft>,
    _turn: File,
}

pub fn is_draft(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_bytes().starts_with(PREFIX.as_bytes()))
}

/// Removes the drafts of commands that were killed. One that is empty may be about to be locked.
pub fn sweep(out: &Path) -> io::Result<()> {
    for path in fs::read_dir(out)?.flatten().map(|entry| entry.path()).filter(|path| is_draft(path)) {
        let is_filled = fs::read_dir(&path).is_ok_and(|mut entries| entries.next().is_some());
        if is_filled && File::open(&path).is_ok_and(|draft| draft.try_lock().is_ok()) {
            // It may be another user's, and it is in nobody's way.
            let _ = fs::remove_dir_all(&path);
        }
    }
    Ok(())
}

/// Keeps other commands from changing or moving a folder. It gives nothing if one goes on doing so, or has moved it.
pub fn take_turn(folder: &Path) -> io::Result<Option<File>> {
    let lock = File::open(folder)?;
    // Any other error says that the file system has no locks.
    if let Err(TryLockError::WouldBlock) = lock_or_give_up(&lock) {
        return Ok(None);
    }
    let identity = |found: fs::Metadata| (found.dev(), found.ino());
    Ok((folder.metadata().ok().map(identity) == Some(identity(lock.metadata()?))).then_some(lock))
}

impl Draft {
    pub fn new(out: &Path) -> Result<Self> {
        Self::make(out).map_err(Failure::writing(out))
    }

    fn make(out: &Path) -> io::Result<Self> {
        let temporary = tempfile::Builder::new().prefix(PREFIX).tempdir_in(out)?;
        let (lock, permissions) = (File::open(&temporary)?, temporary.path().metadata()?.permissions());
        close(temporary.path());
        // Where a file system has no locks, nobody sweeps either.
        let _ = lock.try_lock_shared();
        Ok(Self { folder: ResultFolder::new(temporary.path().to_owned()), temporary, permissions, _lock: lock })
    }

    pub fn path(&self) -> &Path {
        self.temporary.path()
    }

    /// Adds the record, which lists all that is here, and the report.
    pub fn complete(&self, name: &str, record: Option<Record>, report: &Report) -> Result<()> {
        if let Some(record) = record {
            let files = listing::contents(self.path(), |_| true).map_err(Failure::writing(self.path()))?;
            self.folder.write_record(name, record, files)?;
        }
        self.folder.write_report(report)
    }

    /// Moves the results there, unless that is a finding, is write-protected, is a full disk of its own, or has something
    /// in their way that no run wrote.
    pub fn move_to(&self, target: &Path) -> io::Result<bool> {
        PRIVATE.iter().for_each(|name| close(&self.path().join(name)));
        if rename_if_free(self.path(), target)? {
            let _ = fs::set_permissions(target, self.permissions.clone());
            return Ok(true);
        }
        let new = listing::contents(self.path(), |_| true)?;
        let Room { near, _turn } = match self.make_room(target, &new) {
            Ok(Some(room)) => room,
            Err(error) if !is_refusal(&error) => return Err(error),
            _ => return Ok(false),
        };
        // Wherever this is cut short, the folder has no report, and its record lists all that must go next time.
        for path in between(RECORD, new.iter(), REPORT).filter(|path| new.contains(*path)) {
            bring(&near.as_ref().unwrap_or(self).path().join(path), &target.join(path))?;
            if PRIVATE.iter().any(|name| path == *name) {
                close(&target.join(path));
            }
        }
        Ok(true)
    }

    /// Removes the earlier run's files, once it is sure that the new ones can take their place.
    fn make_room(&self, target: &Path, new: &Listing) -> io::Result<Option<Room>> {
        let turn = if target.is_dir() { take_turn(target)? } else { None };
        let Some(_turn) = turn.filter(|_| !ResultFolder::new(target.to_owned()).is_finding()) else { return Ok(None) };
        let earlier = listing::earlier(target)?;
        if !self.fits(target, &earlier, new)? || !may_change(target, earlier.union(new)) {
            return Ok(None);
        }
        let near = (mount_of(target)? != mount_of(self.path())?).then(|| self.copy_in(target, new)).transpose()?;
        for path in between(REPORT, earlier.iter().rev(), RECORD).filter(|path| earlier.contains(*path)) {
            remove(&target.join(path))?;
        }
        Ok(Some(Room { near, _turn }))
    }

    fn copy_in(&self, folder: &Path, contents: &Listing) -> io::Result<Self> {
        let copy = sweep(folder).and_then(|()| Self::make(folder))?;
        for (from, to) in contents.iter().map(|path| (self.path().join(path), copy.path().join(path))) {
            if is_folder(&from) { fs::create_dir(to) } else { fs::copy(from, to).map(drop) }?;
        }
        Ok(copy)
    }

    fn fits(&self, target: &Path, earlier: &Listing, new: &Listing) -> io::Result<bool> {
        for path in new {
            let there = target.join(path);
            let is_in_the_way = match (is_folder(&self.path().join(path)), is_folder(&there)) {
                (true, true) => false,
                (false, true) => {
                    let inside = listing::contents(&there, |_| true)?;
                    !earlier.contains(path) || inside.iter().any(|inside| !earlier.contains(&path.join(inside)))
                }
                (_, false) => !earlier.contains(path) && is_there(&there)?,
            };
            if is_in_the_way {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The paths, with these two taken out and put at the ends.
fn between<'a>(
    first: &'a str,
    paths: impl Iterator<Item = &'a PathBuf>,
    last: &'a str,
) -> impl Iterator<Item = &'a Path> {
    let [first, last] = [first, last].map(Path::new);
    let others = paths.map(PathBuf::as_path).filter(move |path| ![first, last].contains(path));
    [first].into_iter().chain(others).chain([last])
}

fn may_change<'a>(target: &Path, paths: impl Iterator<Item = &'a PathBuf>) -> bool {
    let is_open = |folder: &PathBuf| accessat(CWD, folder, Access::WRITE_OK, AtFlags::empty()).is_ok();
    let folders = paths.filter_map(|path| path.parent()).unique().map(|folder| target.join(folder));
    folders.filter(|folder| folder.is_dir()).all(|folder| is_open(&folder))
}

/// A plain rename would replace a folder that another command has just emptied.
pub fn rename_if_free(from: &Path, to: &Path) -> io::Result<bool> {
    let renamed = match renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        // The file system lacks the flag.
        Err(Errno::INVAL) if is_there(to)? => Err(Errno::EXIST),
        Err(Errno::INVAL) => rustix::fs::rename(from, to),
        renamed => renamed,
    };
    match renamed {
        Err(Errno::EXIST | Errno::NOTEMPTY) => Ok(false),
        renamed => Ok(renamed.map(|()| true)?),
    }
}

fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn mount_of(folder: &Path) -> io::Result<(u32, u32, u64)> {
    let found = statx(CWD, folder, AtFlags::empty(), StatxFlags::MNT_ID)?;
    Ok((found.stx_dev_major, found.stx_dev_minor, found.stx_mnt_id))
}

fn is_folder(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|found| found.is_dir())
}

fn is_there(path: &Path) -> io::Result<bool> {
    match path.symlink_metadata() {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(false),
        found => found.map(|_| true),
    }
}

/// A folder stays if the user has files in it.
fn remove(path: &Path) -> io::Result<()> {
    match if is_folder(path) { fs::remove_dir(path) } else { fs::remove_file(path) } {
        Err(error) if matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::NotFound) => Ok(()),
        removed => removed,
    }
}

/// It may be missing, and some file systems have no modes.
fn close(path: &Path) {
    let _ = private::close(path);
}

fn bring(from: &Path, to: &Path) -> io::Result<()> {
    if is_folder(from) {
        return fs::create_dir_all(to);
    }
    match fs::rename(from, to) {
        // A folder within is a mount.
        Err(error) if error.kind() == ErrorKind::CrossesDevices => fs::copy(from, to).map(drop),
        moved => moved,
    }
}
