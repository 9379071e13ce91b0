//! A root folder under construction.
//!
//! Symlinks in an image mean paths in the image, so they are followed here and never by the host.
//! Nobody else can write to the folder meanwhile.

use crate::{MAX_IMAGE_BYTES, MAX_IMAGE_ENTRIES, about, headers::Headers, invalid};
use lockstep_modes::{Owners, ROOT};
use std::{
    collections::HashSet,
    ffi::OsStr,
    fs::{self, File},
    io::{self, Read},
    os::unix::{ffi::OsStrExt, fs::symlink},
    path::{Component, Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};
use tar::{Entry, EntryType};

/// As on Linux.
const MAX_LINKS: u32 = 40;
/// What Linux shows for an id that it cannot hold.
const NOBODY: u32 = 65_534;
const WHITEOUT: &[u8] = b".wh.";
const OPAQUE: &[u8] = b".wh..wh..opq";
/// The tar crate has no other way to tell this error from the rest.
const MISSING_PADDING: &str = "unexpected EOF during skip";

pub struct Tree {
    root: PathBuf,
    bytes: u64,
    entries: u64,
    /// What the present layer has added, with the folders above it. Its whiteouts spare these.
    fresh: HashSet<PathBuf>,
}

impl Tree {
    pub fn new(root: &Path) -> Self {
        Self { root: root.to_owned(), bytes: 0, entries: 0, fresh: HashSet::new() }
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
        let headers = Headers::default();
        for entry in tar::Archive::new(headers.watch(layer)).entries()? {
            let mut entry = match entry {
                // `umoci insert` does not pad its last file, and container runtimes accept that.
                Err(error) if error.to_string() == MISSING_PADDING => break,
                entry => entry?,
            };
            self.entries += 1;
            self.bytes = self.bytes.saturating_add(entry.size());
            if self.entries > MAX_IMAGE_ENTRIES || self.bytes > MAX_IMAGE_BYTES {
                let gibibytes = MAX_IMAGE_BYTES >> 30;
                return Err(invalid(format!("it unpacks to over {gibibytes} GiB or {MAX_IMAGE_ENTRIES} files")));
            }
            let path = entry.path()?.into_owned();
            headers
                .with_capabilities(|capabilities| self.add(&path, &mut entry, capabilities))
                .map_err(about(format_args!("{path:?}")))?;
        }
        Ok(())
    }

    fn add(&mut self, path: &Path, entry: &mut Entry<impl Read>, capabilities: &[u8]) -> io::Result<()> {
        let Some(place) = self.place(path)? else { return Ok(()) };
        let name = place.file_name().unwrap_or_default().as_bytes();
        match name.strip_prefix(WHITEOUT) {
            Some(_) if name == OPAQUE => return self.hide_inside(place.parent().unwrap_or(&self.root)),
            Some(b"" | b"." | b"..") => return Err(leads_outside()),
            Some(hidden) => return self.hide(&place.with_file_name(OsStr::from_bytes(hidden))),
            None => {}
        }
        let (kind, mode) = (entry.header().entry_type(), entry.header().mode()?);
        // Some writers leave these fields blank.
        let [uid, gid] = [entry.header().uid(), entry.header().gid()].map(|id| u32::try_from(id.unwrap_or(0)));
        let owners = [uid, gid].map(|id| id.unwrap_or(NOBODY));
        let target = entry.link_name()?.unwrap_or_default().into_owned();
        if !(kind.is_dir() && is_folder(&place)) {
            remove(&place)?;
        }
        match kind {
            EntryType::Directory => make_folder(&place, mode, owners)?,
            EntryType::Symlink => symlink(target, &place)?,
            EntryType::Link => fs::hard_link(self.place(&target)?.ok_or_else(leads_outside)?, &place)?,
            EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
                let mut file = File::create_new(&place)?;
                if io::copy(entry, &mut file)? != entry.size() {
                    return Err(invalid("it is cut short".to_owned()));
                }
                lockstep_modes::set_owned(&place, mode, owners, capabilities)?;
                let age = Duration::from_secs(entry.header().mtime()?);
                file.set_modified(UNIX_EPOCH.checked_add(age).unwrap_or(UNIX_EPOCH))?;
            }
            // The guest kernel has its own devices.
            _ => {}
        }
        let _ = place.ancestors().all(|path| self.fresh.insert(path.to_owned()));
        Ok(())
    }

    /// Removes what lower layers put at a path.
    fn hide(&self, path: &Path) -> io::Result<()> {
        match self.fresh.contains(path) {
            false => remove(path),
            true if is_folder(path) => self.hide_inside(path),
            true => Ok(()),
        }
    }

    fn hide_inside(&self, folder: &Path) -> io::Result<()> {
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
