//! The local cache (the *shelf* in the code) of large archives that a user has packed before, so that no command reads,
//! packs or stores the same files twice.
//!
//! | path | contents |
//! |---|---|
//! | `archives/<digest>/archive.tar` | an upload |
//! | `archives/<digest>/unpacked/` | the same as a temporary farm's agents need it |
//! | `archives/<digest>/whole` | a digest of the names, sizes and dates there, since a cleaner of caches may take some |
//! | `fingerprints/<fingerprint>` | a link to the folder of the archive that a [`Piece`] gave |
//! | `drafts/` | archives that are being written |
//!
//! It is only a cache, and commands share it: whoever uses an archive has a shared lock on its folder. Nothing is
//! flushed, so a file counts only while its date is the one that stands for this boot. Any write changes that too.

use super::{Piece, content, digest_of, is_digest, unpack};
use lockstep_api::Result;
use lockstep_stamps::Seal;
use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, symlink},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};
use tempfile::{NamedTempFile, TempPath};

const ARCHIVES: &str = "archives";
const FINGERPRINTS: &str = "fingerprints";
const DRAFTS: &str = "drafts";
const ARCHIVE: &str = "archive.tar";
const UNPACKED: &str = "unpacked";
/// A lighter piece is packed in a few milliseconds.
const LEAST_BYTES: u64 = 1 << 20;
/// Past this much in archives, the longest unused go. Their unpacked forms take as much again.
const CAPACITY_BYTES: u64 = 4 << 30;
const DRAFT_LIFE: Duration = Duration::from_secs(86_400);

/// By default it keeps nothing.
#[derive(Clone, Default)]
pub struct Shelf(Option<(PathBuf, SystemTime)>);

/// An upload on this machine, which stays for as long as this does.
pub struct Archive {
    pub digest: String,
    pub path: PathBuf,
    keeper: Keeper,
}

enum Keeper {
    Draft { _file: TempPath },
    Shelf { _lock: File },
}

impl Archive {
    pub fn is_shelved(&self) -> bool {
        matches!(self.keeper, Keeper::Shelf { .. })
    }
}

/// A date that the boot's id gives, since its real date moves with the clock. It is from 2033 to 2037: no cleaner finds
/// that old, and every file system can hold it.
fn boot_date() -> Option<SystemTime> {
    let hash = blake3::hash(&fs::read("/proc/sys/kernel/random/boot_id").ok()?);
    let seconds = 2_000_000_000 + u64::from_le_bytes(*hash.as_bytes().first_chunk()?) % 140_000_000;
    Some(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds))
}

fn date_of(path: &Path) -> Option<SystemTime> {
    path.metadata().and_then(|found| found.modified()).ok()
}

/// Whether no other user but root can have written to a file or a folder.
pub fn is_own(found: &fs::Metadata) -> bool {
    found.uid() == rustix::process::geteuid().as_raw() && found.mode() & 0o022 == 0
}

impl Shelf {
    /// The local cache in this folder, or one that keeps nothing if the folder cannot be made, or others can write to it.
    pub fn at(folder: PathBuf) -> Self {
        let make = |name| {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(folder.join(name));
            made.and_then(|()| folder.join(name).metadata()).is_ok_and(|found| is_own(&found))
        };
        let is_made = ["", ARCHIVES, FINGERPRINTS, DRAFTS].into_iter().all(make);
        Self(boot_date().filter(|_| is_made).map(|boot| (folder, boot)))
    }

    /// An archive that is here, and is as it was written.
    pub fn find(&self, digest: &str) -> Option<Archive> {
        let (shelf, boot) = self.0.as_ref().filter(|_| is_digest(digest))?;
        let folder = shelf.join(ARCHIVES).join(digest);
        let (lock, path) = (File::open(&folder).ok()?, folder.join(ARCHIVE));
        lock.lock_shared().ok()?;
        if date_of(&path)? != *boot {
            let file = File::open(&path).ok()?;
            (digest_of(&file).ok()? == digest).then(|| file.set_modified(*boot))?.ok()?;
        }
        lock.set_modified(SystemTime::now()).ok()?;
        Some(Archive { digest: digest.to_owned(), path, keeper: Keeper::Shelf { _lock: lock } })
    }

    /// Packs a piece, unless it is as it was when it was last packed.
    pub fn pack(&self, piece: &Piece) -> Result<Archive> {
        let shelf = self.0.as_ref().filter(|_| piece.weight_bytes >= LEAST_BYTES);
        let link = shelf.zip(piece.fingerprint.as_ref()).map(|((shelf, _), name)| shelf.join(FINGERPRINTS).join(name));
        let known = |link: &PathBuf| self.find(link.read_link().ok()?.file_name()?.to_str()?);
        if let Some(archive) = link.as_ref().and_then(known) {
            return Ok(archive);
        }
        let (link, draft) = (link.filter(|_| piece.arm_stamps()), self.draft()?);
        let digest = piece.pack_into(draft.as_file())?;
        let archive = self.keep_if(shelf.is_some(), draft, digest);
        if let Some(link) = link {
            let _ = symlink(Path::new("..").join(ARCHIVES).join(&archive.digest), link);
        }
        Ok(archive)
    }

    /// A file to write an archive in.
    pub fn draft(&self) -> io::Result<NamedTempFile> {
        let here = self.0.as_ref().and_then(|(shelf, _)| NamedTempFile::new_in(shelf.join(DRAFTS)).ok());
        here.map_or_else(NamedTempFile::new, Ok)
    }

    /// Takes in a draft that is known to have this digest, if it is worth keeping.
    pub fn keep(&self, draft: NamedTempFile, digest: String) -> Archive {
        self.keep_if(draft.as_file().metadata().is_ok_and(|found| found.len() >= LEAST_BYTES), draft, digest)
    }

    fn keep_if(&self, is_worth_it: bool, draft: NamedTempFile, digest: String) -> Archive {
        let shelve = |(shelf, boot): &(PathBuf, SystemTime)| {
            // The one that is here may be in use.
            self.find(&digest).or_else(|| {
                let (folder, path) =
                    (shelf.join(ARCHIVES).join(&digest), shelf.join(ARCHIVES).join(&digest).join(ARCHIVE));
                let _ = fs::create_dir(folder).or_else(|_| fs::remove_file(&path));
                let _ = draft.as_file().set_modified(*boot).and_then(|()| fs::hard_link(&draft, &path));
                self.find(&digest).inspect(|_| _ = tidy(shelf, CAPACITY_BYTES))
            })
        };
        self.0.as_ref().filter(|_| is_worth_it).and_then(shelve).unwrap_or_else(|| {
            let _file = draft.into_temp_path();
            Archive { digest, path: _file.to_owned(), keeper: Keeper::Draft { _file } }
        })
    }

    /// Unpacks an archive that is here beside itself, once however many processes ask, and gives that folder.
    pub fn unpacked(&self, archive: &Archive) -> io::Result<(PathBuf, Seal)> {
        let (_, boot) = self.0.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let [folder, whole] = [UNPACKED, "whole"]
            .map(|name| archive.path.with_file_name(name.to_owned() + lockstep_modes::cache_suffix()));
        let turn = File::options().create(true).append(true).open(&whole)?;
        turn.lock()?;
        let is_intact = |_: &Seal| fs::read_to_string(&whole).is_ok_and(|it| census(&folder).ok() == Some(it));
        if date_of(&whole) == Some(*boot)
            && let Some(seal) = Seal::new(&content(&folder)).ok().filter(is_intact)
        {
            return Ok((folder, seal));
        }
        let _ = fs::remove_dir_all(&folder);
        fs::create_dir(&folder)?;
        let seal = unpack(File::open(&archive.path)?, &folder)?;
        let census = census(&folder)?;
        seal.check()?;
        fs::write(&whole, census)?;
        turn.set_modified(*boot)?;
        Ok((folder, seal))
    }
}

fn census(unpacked: &Path) -> io::Result<String> {
    let mut hasher = blake3::Hasher::new();
    for entry in walkdir::WalkDir::new(content(unpacked)).sort_by_file_name() {
        let entry = entry?;
        let file = Some(entry.metadata()?).filter(fs::Metadata::is_file).map(|file| (file.len(), file.modified().ok()));
        hasher.update(format!("{:?}", (entry.depth(), entry.file_name(), file)).as_bytes());
    }
    Ok(hasher.finalize().to_string())
}

/// Drops archives that nobody is using, the longest unused first, and what killed commands left.
fn tidy(shelf: &Path, capacity_bytes: u64) -> io::Result<()> {
    let paths_in = |name| Ok::<_, io::Error>(fs::read_dir(shelf.join(name))?.flatten().map(|entry| entry.path()));
    let mut folders: Vec<_> = paths_in(ARCHIVES)?.map(|folder| (date_of(&folder), folder)).collect();
    folders.sort();
    let mut total_bytes = 0;
    for (_, folder) in folders.into_iter().rev() {
        total_bytes += folder.join(ARCHIVE).metadata().map_or(0, |found| found.len());
        if total_bytes > capacity_bytes
            && let Ok(lock) = File::open(&folder)
            && lock.try_lock().is_ok()
        {
            // In one step, so that half of it never passes for whole.
            let leaving = shelf.join(DRAFTS).join(lockstep_api::random_name());
            fs::rename(folder, &leaving).and_then(|()| fs::remove_dir_all(leaving))?;
        }
    }
    let is_stale = |draft: &PathBuf| date_of(draft).is_some_and(|date| date + DRAFT_LIFE < SystemTime::now());
    for path in paths_in(FINGERPRINTS)?.filter(|link| !link.exists()).chain(paths_in(DRAFTS)?.filter(is_stale)) {
        fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    fn shelve(shelf: &Shelf, folder: &Path, byte: u8) -> Archive {
        fs::write(folder.join("file"), vec![byte; 1 << 20]).unwrap();
        shelf.pack(&Piece::cut(&folder.join("file"), &[]).unwrap()[0]).unwrap()
    }

    #[test]
    fn an_archive_that_was_written_through_a_link_is_not_found() {
        let folder = tempfile::tempdir().unwrap();
        let shelf = Shelf::at(folder.path().join("shelf"));
        let archive = shelve(&shelf, folder.path(), 1);
        let file = File::options().write(true).open(&archive.path).unwrap();
        file.set_modified(SystemTime::now()).unwrap();
        assert!(shelf.find(&archive.digest).is_some(), "as after a boot");
        file.write_all_at(b"x", 5000).unwrap();
        assert!(shelf.find(&archive.digest).is_none());
    }

    #[test]
    fn what_was_unpacked_is_made_again_only_if_it_has_lost_something() {
        let folder = tempfile::tempdir().unwrap();
        let (shelf, source) = (Shelf::at(folder.path().join("shelf")), folder.path().join("source"));
        fs::create_dir(&source).unwrap();
        fs::write(source.join("large"), vec![1; 1 << 20]).unwrap();
        fs::write(source.join("small"), "kept").unwrap();
        let archive = shelf.pack(&Piece::cut(&source, &[]).unwrap()[0]).unwrap();
        let (unpacked, _) = shelf.unpacked(&archive).unwrap();
        let (beside, small) = (unpacked.join("beside"), content(&unpacked).join("small"));
        fs::hard_link(&small, &beside).unwrap();
        shelf.unpacked(&archive).unwrap();
        assert!(beside.exists());
        fs::remove_file(&small).unwrap();
        shelf.unpacked(&archive).unwrap();
        assert_eq!(fs::read_to_string(small).unwrap(), "kept");
    }

    #[test]
    fn only_archives_that_are_not_in_use_make_room() {
        let folder = tempfile::tempdir().unwrap();
        let shelf = Shelf::at(folder.path().join("shelf"));
        let (used, unused) = (shelve(&shelf, folder.path(), 1), shelve(&shelf, folder.path(), 2).digest);
        tidy(&folder.path().join("shelf"), 0).unwrap();
        assert_eq!([&used.digest, &unused].map(|digest| shelf.find(digest).is_some()), [true, false]);
    }

    #[test]
    fn a_shelf_that_others_can_write_to_is_not_used() {
        let folder = tempfile::tempdir().unwrap();
        let is_used = || Shelf::at(folder.path().join("shelf")).0.is_some();
        assert!(is_used());
        rustix::fs::chmod(folder.path().join("shelf").join(FINGERPRINTS), 0o777.into()).unwrap();
        assert!(!is_used());
    }
}
