//! A root folder under construction.
//!
//! Symlinks in an image mean paths in the image, so they are followed here and never by the host.
//! Nobody else can write to the folder meanwhile.

use crate::{MAX_HEADER_BYTES, MAX_IMAGE_BYTES, MAX_IMAGE_ENTRIES, about, invalid};
use lockstep_archive::{Entry, EntryType, Reader};
use lockstep_modes::{Owners, ROOT};
use std::{
    collections::{BTreeSet, HashSet},
    ffi::OsStr,
    fs::{self, File},
    io::{self, Read},
    os::unix::{ffi::OsStrExt, fs::symlink},
    path::{Component, Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

/// As on Linux.
const MAX_LINKS: u32 = 40;
/// What Linux shows for an id that it cannot hold.
const NOBODY: u32 = 65_534;
const WHITEOUT: &[u8] = b".wh.";
const OPAQUE: &[u8] = b".wh..wh..opq";

pub struct Tree {
    root: PathBuf,
    bytes: u64,
    entries: u64,
    /// What the present layer has added, with the folders above it. Its whiteouts spare these.
    fresh: HashSet<PathBuf>,
    /// The folders in whose place the present layer has put something else.
    replaced: HashSet<PathBuf>,
    /// The files that it should hold by now.
    pub files: BTreeSet<PathBuf>,
}

impl Tree {
    pub fn new(root: &Path) -> Self {
        let (fresh, replaced, files) = Default::default();
        Self { root: root.to_owned(), bytes: 0, entries: 0, fresh, replaced, files }
    }

    /// The host's path, free of links, of something that exists in the tree.
    pub fn find(&self, path: &Path) -> io::Result<PathBuf> {
        self.walk(self.root.clone(), path, false, &mut 0)
    }

    pub fn make_folders(&self, path: &Path) -> io::Result<()> {
        self.walk(self.root.clone(), path, true, &mut 0).map(drop)
    }

    fn walk(&self, mut at: PathBuf, path: &Path, make_folders: bool, links: &mut u32) -> io::Result<PathBuf> {
        for component in path.components() {
            match component {
                Component::RootDir | Component::Prefix(_) => at.clone_from(&self.root),
                Component::CurDir => {}
                // As on Linux, the root is its own parent.
                Component::ParentDir if at == self.root => {}
                Component::ParentDir => drop(at.pop()),
                Component::Normal(name) => {
                    let next = at.join(name);
                    at = match next.symlink_metadata() {
                        Ok(found) if found.is_symlink() => self.follow(at, &next, links)?,
                        Err(error) if make_folders && error.kind() == io::ErrorKind::NotFound => {
                            make_folder(&next, 0o755, ROOT).map(|()| next)?
                        }
                        found => found.map(|_| next)?,
                    };
                }
            }
        }
        Ok(at)
    }

    fn follow(&self, from: PathBuf, link: &Path, links: &mut u32) -> io::Result<PathBuf> {
        *links += 1;
        if *links > MAX_LINKS {
            return Err(invalid("its path has a loop of links".to_owned()));
        }
        self.walk(from, &fs::read_link(link)?, false, links)
            .map_err(|error| if error.kind() == io::ErrorKind::NotFound { leads_outside() } else { error })
    }

    /// The host's path of an entry itself, which may be a link or not exist yet. The top folder has none.
    fn place(&self, path: &Path) -> io::Result<Option<PathBuf>> {
        if path.components().any(|component| component == Component::ParentDir) {
            return Err(leads_outside());
        }
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(None) };
        Ok(Some(self.walk(self.root.clone(), parent, true, &mut 0)?.join(name)))
    }

    /// Lays a tar archive over what is there.
    pub fn lay(&mut self, layer: impl Read) -> io::Result<()> {
        self.fresh.clear();
        self.replaced.clear();
        let mut layer = Reader::with_headers_up_to(MAX_HEADER_BYTES, layer);
        while let Some(entry) = layer.next_entry()? {
            self.entries += 1;
            self.bytes = self.bytes.saturating_add(entry.len);
            if self.entries > MAX_IMAGE_ENTRIES || self.bytes > MAX_IMAGE_BYTES {
                let gibibytes = MAX_IMAGE_BYTES >> 30;
                return Err(invalid(format!("it unpacks to over {gibibytes} GiB or {MAX_IMAGE_ENTRIES} files")));
            }
            self.add(&entry, &mut layer).map_err(about(format_args!("{:?}", entry.path)))?;
        }
        Ok(())
    }

    fn add(&mut self, entry: &Entry, layer: &mut Reader<impl Read>) -> io::Result<()> {
        let Entry { kind, path, target, mode, .. } = entry;
        if let Some(name) = path.file_name().map(OsStr::as_bytes).filter(|name| name.starts_with(WHITEOUT)) {
            return self.white_out(path.parent().unwrap_or(path), name);
        }
        let Some(place) = self.place(path)? else { return Ok(()) };
        let owners = entry.owners.map(|id| u32::try_from(id).unwrap_or(NOBODY));
        match (is_folder(&place), kind.is_dir()) {
            (true, true) => {}
            (true, false) => self.remove(&place).map(|()| _ = self.replaced.insert(place.clone()))?,
            (false, _) => self.remove(&place)?,
        }
        match kind {
            EntryType::Directory => make_folder(&place, *mode, owners)?,
            EntryType::Symlink => symlink(target, &place)?,
            EntryType::Link => fs::hard_link(self.place(target)?.ok_or_else(leads_outside)?, &place)?,
            EntryType::Regular | EntryType::Continuous | EntryType::GnuSparse => {
                let mut file = File::create_new(&place)?;
                layer.write(entry, &mut file)?;
                lockstep_modes::set_owned(&place, *mode, owners, &entry.capabilities)?;
                let age = Duration::from_secs(entry.modified_s);
                file.set_modified(UNIX_EPOCH.checked_add(age).unwrap_or(UNIX_EPOCH))?;
            }
            // The guest kernel has its own devices.
            _ => {}
        }
        self.mark_fresh(&place);
        if matches!(kind, EntryType::Link | EntryType::Regular | EntryType::Continuous | EntryType::GnuSparse) {
            self.files.insert(place);
        }
        Ok(())
    }

    fn remove(&mut self, path: &Path) -> io::Result<()> {
        while let Some(file) = self.files.range(path.to_owned()..).next().filter(|it| it.starts_with(path)).cloned() {
            self.files.remove(&file);
        }
        remove(path)
    }

    fn mark_fresh(&mut self, place: &Path) {
        let _ = place.ancestors().all(|path| self.fresh.insert(path.to_owned()));
    }

    /// A whiteout of what is not there is done. Builders write those for all that was in a folder that they replaced.
    /// An opaque folder is one of this layer's, though it may have no entry of its own.
    fn white_out(&mut self, folder: &Path, name: &[u8]) -> io::Result<()> {
        let hidden = &name[WHITEOUT.len()..];
        if matches!(hidden, b"" | b"." | b"..") || folder.components().any(|part| part == Component::ParentDir) {
            return Err(leads_outside());
        }
        let mut at = self.root.clone();
        for part in folder.components().filter(|part| matches!(part, Component::Normal(_))) {
            if self.replaced.contains(&at.join(part)) {
                return Ok(());
            }
            at = match self.walk(at, part.as_ref(), name == OPAQUE, &mut 0) {
                Ok(next) if is_folder(&next) => next,
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => return Ok(()),
            };
        }
        if name != OPAQUE {
            return self.hide(&at.join(OsStr::from_bytes(hidden)));
        }
        self.mark_fresh(&at);
        self.hide_inside(&at)
    }

    /// Removes what lower layers put at a path.
    fn hide(&mut self, path: &Path) -> io::Result<()> {
        match self.fresh.contains(path) {
            false => self.remove(path),
            true if is_folder(path) => self.hide_inside(path),
            true => Ok(()),
        }
    }

    fn hide_inside(&mut self, folder: &Path) -> io::Result<()> {
        fs::read_dir(folder)?.try_for_each(|entry| self.hide(&entry?.path()))
    }
}

fn leads_outside() -> io::Error {
    invalid("its path leads outside the image".to_owned())
}

fn is_folder(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|found| found.is_dir())
}

fn make_folder(path: &Path, mode: u32, owners: Owners) -> io::Result<()> {
    fs::create_dir_all(path)?;
    lockstep_modes::set_owned(path, mode, owners, &[])
}

/// Removes whatever is at a path, if anything, without following it.
pub fn remove(path: &Path) -> io::Result<()> {
    match if is_folder(path) { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
