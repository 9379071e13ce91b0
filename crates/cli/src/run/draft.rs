//! Results are written beside their folder, and take the place of an earlier run's only once they are whole.

use super::{
    ResultFolder,
    folder::{RECORD, REPORT},
    listing::{self, Listing},
};
use crate::exit::{Failure, Result};
use lockstep_api::{Record, Report};
use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::ffi::OsStrExt,
    path::Path,
};
use tempfile::TempDir;

const PREFIX: &str = ".lockstep-draft-";

/// A hidden folder that goes with this value. Its lock tells other commands that it is in use.
pub struct Draft {
    temporary: TempDir,
    pub folder: ResultFolder,
    _lock: File,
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

impl Draft {
    pub fn new(out: &Path) -> Result<Self> {
        let temporary = tempfile::Builder::new().prefix(PREFIX).tempdir_in(out).map_err(Failure::writing(out))?;
        let lock = File::open(&temporary).map_err(Failure::writing(out))?;
        // Where a file system has no locks, nobody sweeps either.
        let _ = lock.try_lock_shared();
        Ok(Self { folder: ResultFolder::new(temporary.path().to_owned()), temporary, _lock: lock })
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

    /// Moves the results there, unless something that no run wrote is in their way.
    pub fn move_to(&self, target: &Path) -> io::Result<bool> {
        if !is_there(target)? {
            return fs::rename(self.path(), target).map(|()| true);
        }
        if !target.is_dir() {
            return Ok(false);
        }
        let (earlier, new) = (listing::earlier(target)?, listing::contents(self.path(), |_| true)?);
        if !self.fits(target, &earlier, &new)? {
            return Ok(false);
        }
        // Wherever this is cut short, the folder has no report, and its record lists all that must go next time.
        let [record, report] = [RECORD, REPORT].map(Path::new);
        let is_plain = |path: &&Path| ![record, report].contains(path);
        let leaving = earlier.iter().rev().map(AsRef::as_ref).filter(is_plain);
        for path in [report].into_iter().chain(leaving).chain([record]).filter(|path| earlier.contains(*path)) {
            remove(&target.join(path))?;
        }
        let coming = new.iter().map(AsRef::as_ref).filter(is_plain);
        for path in [record].into_iter().chain(coming).chain([report]).filter(|path| new.contains(*path)) {
            bring(&self.path().join(path), &target.join(path))?;
        }
        Ok(true)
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

fn bring(from: &Path, to: &Path) -> io::Result<()> {
    if is_folder(from) {
        return fs::create_dir_all(to);
    }
    match fs::rename(from, to) {
        // The folder is a mount, or a link to one.
        Err(error) if error.kind() == ErrorKind::CrossesDevices => fs::copy(from, to).map(drop),
        moved => moved,
    }
}
