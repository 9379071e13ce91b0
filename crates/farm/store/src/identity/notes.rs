//! Marker files (*notes* in the code), in which a controller remembers its farm, away from the disks that the farm is on.

use super::mounts;
use crate::{check_version, origin};
use itertools::Itertools;
use lockstep_api::{ErrorKind, FarmId, Position, Result};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

const VERSION: u32 = 1;
/// What a disk writes whole or not at all.
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Serialize, Deserialize)]
struct Note {
    version: u32,
    farm: FarmId,
    seen: Option<Position>,
    place: String,
    /// Where a folder was in its file system.
    origin: Option<String>,
    /// The location of the store that was served. Earlier releases did not note it.
    store: Option<String>,
    #[serde(default)]
    revoked: BTreeSet<String>,
}

/// What a controller knows of a farm.
#[derive(Clone, PartialEq)]
pub(super) struct Memory {
    pub position: Position,
    /// The hashes of the tokens that were revoked.
    pub revoked: BTreeSet<String>,
    /// What was seen in another, such as a trial of a restore, does not show that this one has been rolled back.
    pub is_of_this_store: bool,
}

/// The marker file of which farm is in one location.
pub struct Notes {
    /// A folder's absolute path, or a bucket's URL.
    pub(super) place: String,
    /// The same, unless that is the folder of a controller whose store is elsewhere.
    store: String,
    /// All are read, and kept up to date. The first that can be are given a marker file if they have none.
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

/// Each commit waits for this, so a marker file that differs only in its first sector is changed in place, with one flush.
fn write_note(folder: &Path, path: &Path, note: &Note) -> io::Result<()> {
    let (json, old) = (serde_json::to_vec(note)?, fs::read(path).unwrap_or_default());
    let earlier = serde_json::from_slice::<Note>(&old).ok();
    // A farm that is given up may yet be restored.
    if let Some(earlier) = earlier.as_ref().filter(|it| it.farm != note.farm && !it.revoked.is_empty()) {
        write_note(folder, &path.with_extension(format!("{}.json", earlier.farm)), earlier)?;
    }
    // Controllers on one machine may share a marker file, and a follower is behind its leader.
    let noted = earlier.and_then(|old| old.seen).zip(note.seen);
    if noted.is_some_and(|(old, new)| (old.farm, old.epoch) == (new.farm, new.epoch) && old.entry > new.entry) {
        return Ok(());
    } else if old.len() == json.len() && old.get(SECTOR_BYTES..) == json.get(SECTOR_BYTES..) {
        let mut file = File::options().write(true).open(path)?;
        return file.write_all(&json).and_then(|()| file.sync_data());
    }
    let mut draft = make(folder)?;
    draft.write_all(&json)?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    let changed = folder.ancestors().take(if old.is_empty() { usize::MAX } else { 1 });
    changed.filter_map(|folder| File::open(folder).ok()).for_each(|folder| drop(folder.sync_all()));
    Ok(())
}

impl Notes {
    pub fn new(place: String, folders: Vec<PathBuf>, copies: usize) -> Self {
        Self { store: place.clone(), place, folders, copies }
    }

    /// For the folder of a controller, whose store may be elsewhere.
    pub fn serving(self, store: Option<&Self>) -> Self {
        Self { store: store.unwrap_or(&self).place.clone(), ..self }
    }

    /// The farm, the epoch and the hash of each token that a marker file of any location has as revoked.
    pub(super) fn all_revocations(&self) -> BTreeSet<(u64, u64, String)> {
        let files = self.folders.iter().filter(|folder| is_own(folder)).flat_map(fs::read_dir).flatten().flatten();
        let notes = files.filter_map(|file| serde_json::from_slice::<Note>(&fs::read(file.path()).ok()?).ok());
        notes
            .flat_map(|Note { farm, seen, revoked, .. }| {
                revoked.into_iter().map(move |hash| (farm.0, seen.map_or(0, |seen| seen.epoch), hash))
            })
            .collect()
    }

    /// A folder is noted as it was named, and as where that leads, so that another name for it finds the marker file too.
    fn files(&self, folder: &Path) -> Vec<PathBuf> {
        let names = [self.place.clone()].into_iter().chain(self.resolved().map(|path| path.display().to_string()));
        names
            .dedup()
            .map(|name| folder.join(format!("{}.json", &blake3::hash(name.as_bytes()).to_hex()[..32])))
            .collect()
    }

    /// Every copy, since any may be on a disk that has been rolled back.
    fn read(&self) -> Result<Vec<Note>> {
        let mut notes = Vec::new();
        for file in self.folders.iter().filter(|folder| is_own(folder)).flat_map(|folder| self.files(folder)) {
            let refuse = |why: String| {
                let help = "If the farm's disks are mounted, delete it";
                ErrorKind::BadInput.because(format!("cannot read the marker file {}: {why}. {help}", file.display()))
            };
            let note: Note = match fs::read(&file) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                Err(error) => return Err(refuse(error.to_string())),
                Ok(bytes) => serde_json::from_slice(&bytes).map_err(|error| refuse(error.to_string()))?,
            };
            check_version("it", note.version, VERSION).map_err(|error| refuse(error.message))?;
            notes.push(note);
        }
        Ok(notes)
    }

    /// What was last served from the location.
    pub(super) fn seen(&self) -> Result<Vec<Memory>> {
        let recall = |Note { farm, seen, revoked, place, store, .. }| {
            // A store's own marker file may have been written under another of its names.
            let is_of_this_store =
                store.is_none_or(|store| store == self.store || store == place && self.store == self.place);
            let start = Position { farm, epoch: 0, entry: 0, nonce: 0, date_us: 0, revocations: 0 };
            Memory { position: seen.unwrap_or(start), revoked, is_of_this_store }
        };
        Ok(self.read()?.into_iter().map(recall).collect())
    }

    pub(super) fn check_mounted(&self) -> Result<()> {
        let Some(point) = self.resolved().and_then(|path| mounts::awaited_above(&path)) else { return Ok(()) };
        let (place, point) = (&self.place, point.display());
        Err(ErrorKind::Unavailable.because(format!(
            "no farm is started in {place}, since {point} is not mounted, though /etc/fstab or a mount unit names it"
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

    /// Those farms, if the whole folder has gone from a file system that is still there. No mount will bring it back.
    pub(super) fn deleted_farms(&self) -> Result<Vec<FarmId>> {
        let is_gone = fs::symlink_metadata(&self.place).is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
        let notes =
            self.read()?.into_iter().filter(|note| is_gone && note.origin.is_some() && note.origin == self.origin());
        Ok(notes.map(|note| note.farm).collect())
    }

    pub(super) fn check_writable(&self) -> Result<()> {
        self.folders.iter().find_map(|folder| make(folder).map(drop).ok()).ok_or_else(|| self.unwritable())
    }

    pub(super) fn write(&self, memory: &Memory) -> Result<()> {
        let note = Note {
            version: VERSION,
            farm: memory.position.farm,
            seen: Some(memory.position),
            place: self.place.clone(),
            origin: self.origin(),
            store: Some(self.store.clone()),
            revoked: memory.revoked.clone(),
        };
        let mut copies = 0;
        for (folder, files) in self.folders.iter().map(|folder| (folder, self.files(folder))) {
            let is_due = copies < self.copies || files.iter().any(|file| file.exists());
            let may_be_own = is_own(folder) || !folder.exists();
            copies +=
                usize::from(is_due && may_be_own && files.iter().all(|file| write_note(folder, file, &note).is_ok()));
        }
        (copies > 0).then_some(()).ok_or_else(|| self.unwritable())
    }

    fn unwritable(&self) -> lockstep_api::Error {
        ErrorKind::BadInput.because(format!(
            "cannot write the marker file that says which farm is in {}, and so cannot tell a new farm from a disk \
             that is not mounted. Set XDG_STATE_HOME to a persistent folder elsewhere, which this user can write to",
            self.place
        ))
    }
}
