//! What a controller remembers of its farm, away from the disks that the farm is on.

use super::mounts;
use crate::objects::{check_version, origin};
use itertools::Itertools;
use lockstep_api::{ErrorKind, FarmId, Position, Result};
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Note {
    version: u32,
    place: String,
    farm: FarmId,
    seen: Option<Position>,
    /// Where a folder was in its file system.
    origin: Option<String>,
}

/// The note of which farm is in one place.
pub struct Notes {
    /// A folder's absolute path, or a bucket's URL.
    pub(super) place: String,
    /// All are read, and the first that can be are written.
    folders: Vec<PathBuf>,
    copies: usize,
}

/// Another user may have made one that is in a shared folder.
fn is_own(folder: &Path) -> bool {
    fs::metadata(folder).is_ok_and(|found| found.uid() == rustix::process::geteuid().as_raw())
}

fn make(folder: &Path) -> io::Result<tempfile::NamedTempFile> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    if is_own(folder) { tempfile::NamedTempFile::new_in(folder) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

impl Notes {
    pub fn new(place: String, folders: Vec<PathBuf>, copies: usize) -> Self {
        Self { place, folders, copies }
    }

    /// A folder is noted as it was named, and as where that leads, so that another name for it finds the note too.
    fn files(&self, folder: &Path) -> Vec<PathBuf> {
        let names = [self.place.clone()].into_iter().chain(self.resolved().map(|path| path.display().to_string()));
        names
            .dedup()
            .map(|name| folder.join(format!("{}.json", &blake3::hash(name.as_bytes()).to_hex()[..32])))
            .collect()
    }

    fn read(&self) -> Result<Option<Note>> {
        for file in self.folders.iter().filter(|folder| is_own(folder)).flat_map(|folder| self.files(folder)) {
            let refuse = |why: String| {
                let help = "If the farm's disks are mounted, delete it";
                ErrorKind::BadInput.because(format!("cannot read the note {}: {why}. {help}", file.display()))
            };
            let note: Note = match fs::read(&file) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                Err(error) => return Err(refuse(error.to_string())),
                Ok(bytes) => serde_json::from_slice(&bytes).map_err(|error| refuse(error.to_string()))?,
            };
            check_version("it", note.version, VERSION).map_err(|error| refuse(error.message))?;
            return Ok(Some(note));
        }
        Ok(None)
    }

    /// What was last served from the place.
    pub(super) fn seen(&self) -> Result<Option<Position>> {
        Ok(self.read()?.map(|Note { farm, seen, .. }| seen.unwrap_or(Position { farm, epoch: 0, entry: 0, nonce: 0 })))
    }

    pub(super) fn check_mounted(&self) -> Result<()> {
        let Some(point) = self.resolved().and_then(|path| mounts::awaited_above(&path)) else { return Ok(()) };
        let (place, point) = (&self.place, point.display());
        Err(ErrorKind::Unavailable.because(format!(
            "no farm is begun in {place}, since {point} is not mounted, though /etc/fstab or a mount unit names it"
        )))
    }

    /// The folder's path with no links in it, as far as it exists.
    fn resolved(&self) -> Option<PathBuf> {
        let place = Some(Path::new(&self.place)).filter(|place| place.is_absolute())?;
        let nearest = place.ancestors().find(|folder| folder.symlink_metadata().is_ok())?;
        Some(nearest.canonicalize().ok()?.components().chain(place.strip_prefix(nearest).ok()?.components()).collect())
    }

    fn origin(&self) -> Option<String> {
        origin(&self.resolved()?)
    }

    /// That farm, if its whole folder has gone from a file system that is still there. No mount will bring it back.
    pub fn deleted_farm(&self) -> Result<Option<FarmId>> {
        let is_gone = fs::symlink_metadata(&self.place).is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
        let note = self.read()?.filter(|note| is_gone && note.origin.is_some() && note.origin == self.origin());
        Ok(note.map(|note| note.farm))
    }

    pub(super) fn check_writable(&self) -> Result<()> {
        self.folders.iter().find_map(|folder| make(folder).map(drop).ok()).ok_or_else(|| self.unwritable())
    }

    pub(super) fn write(&self, seen: Position) -> Result<()> {
        let note = Note {
            version: VERSION,
            place: self.place.clone(),
            farm: seen.farm,
            seen: Some(seen),
            origin: self.origin(),
        };
        let json = serde_json::to_vec(&note)?;
        let write = |folder: &Path, file: &PathBuf| -> io::Result<()> {
            let (is_new, mut draft) = (!file.exists(), make(folder)?);
            draft.write_all(&json)?;
            draft.as_file().sync_all()?;
            draft.persist(file)?;
            let changed = folder.ancestors().take(if is_new { usize::MAX } else { 1 });
            changed.filter_map(|folder| File::open(folder).ok()).for_each(|folder| drop(folder.sync_all()));
            Ok(())
        };
        let is_written = |folder: &&PathBuf| self.files(folder).iter().all(|file| write(folder, file).is_ok());
        let copies = self.folders.iter().filter(is_written).take(self.copies).count();
        (copies > 0).then_some(()).ok_or_else(|| self.unwritable())
    }

    fn unwritable(&self) -> lockstep_api::Error {
        ErrorKind::BadInput.because(format!(
            "cannot note which farm is in {}, and so cannot tell a new farm from a disk that is not mounted. Set \
             XDG_STATE_HOME to a lasting folder elsewhere, which this user can write to",
            self.place
        ))
    }
}
