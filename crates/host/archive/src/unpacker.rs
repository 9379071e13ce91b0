//! Puts an archive's entries in a folder, and never through a link. Nobody else may write to the folder meanwhile.

use crate::{Entry, EntryType, Reader, invalid};
use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read},
    os::unix::fs::{OpenOptionsExt, symlink},
    path::{Component, Path, PathBuf},
};

/// Files, links and folders, with those that names only imply.
pub const MAX_ENTRIES: u64 = 2_000_000;
/// What sparse files may add to the bytes that are in the archive.
pub const MAX_HOLE_BYTES: u64 = 32 << 30;
/// Of all the entries' paths, which their users keep in memory.
const MAX_NAME_BYTES: u64 = 256 << 20;

pub struct Unpacker {
    folder: PathBuf,
    /// What every name must begin with.
    top: PathBuf,
    /// A name that is known to lead to a folder by way of folders. It stays so, since no entry replaces one.
    known: PathBuf,
    /// The file whose contents are still arriving.
    unfinished: Option<(Entry, PathBuf, File)>,
    entries: u64,
    hole_bytes: u64,
    name_bytes: u64,
}

impl Unpacker {
    /// It writes only at `top` in the folder, and below that.
    pub fn new(folder: &Path, top: &str) -> Self {
        let (known, unfinished, entries, hole_bytes, name_bytes) = Default::default();
        Self { folder: folder.to_owned(), top: top.into(), known, unfinished, entries, hole_bytes, name_bytes }
    }

    /// Unpacks the next entry, and gives it with its path. Its mode and its time are left to the caller.
    pub fn next(&mut self, archive: &mut Reader<impl Read>) -> io::Result<Option<(Entry, PathBuf)>> {
        if let Some((entry, path, file)) = self.unfinished.take() {
            return self.fill(entry, path, file, archive).map(Some);
        }
        archive.next_entry()?.map(|entry| self.add(entry, archive)).transpose()
    }

    /// The same, for the entry that the archive has just given. A device or a FIFO becomes an empty file.
    pub fn add(&mut self, entry: Entry, archive: &mut Reader<impl Read>) -> io::Result<(Entry, PathBuf)> {
        match self.make(&entry).map_err(|error| blame(&entry, &error))? {
            (path, Some(file)) => self.fill(entry, path, file, archive),
            (path, None) => Ok((entry, path)),
        }
    }

    fn fill(
        &mut self,
        entry: Entry,
        path: PathBuf,
        mut file: File,
        archive: &mut Reader<impl Read>,
    ) -> io::Result<(Entry, PathBuf)> {
        let Err(error) = archive.write(&entry, &mut file) else { return Ok((entry, path)) };
        self.unfinished = Some((entry, path, file));
        Err(error)
    }

    fn make(&mut self, entry: &Entry) -> io::Result<(PathBuf, Option<File>)> {
        self.count(&entry.path, entry.hole_bytes)?;
        let path = self.place(&entry.path)?;
        match kind_at(&path)? {
            Some(kind) if kind.is_dir() && entry.kind.is_dir() => return Ok((path, None)),
            Some(kind) if kind.is_dir() => return Err(invalid("a folder has that name")),
            Some(_) => fs::remove_file(&path)?,
            None => {}
        }
        match entry.kind {
            EntryType::Directory => fs::create_dir(&path)?,
            EntryType::Symlink if entry.target.as_os_str().is_empty() => return Err(invalid("it links to nothing")),
            EntryType::Symlink => symlink(&entry.target, &path)?,
            EntryType::Link => {
                let first = self.place(&entry.target)?;
                kind_at(&first)?.filter(|kind| !kind.is_dir()).ok_or_else(|| invalid("it links to no earlier file"))?;
                fs::hard_link(first, &path)?;
            }
            _ => {
                let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
                return Ok((path, Some(file)));
            }
        }
        Ok((path, None))
    }

    /// The path for a name, once all above it are folders.
    fn place(&mut self, name: &Path) -> io::Result<PathBuf> {
        let name = PathBuf::from_iter(name.components().filter(|part| *part != Component::CurDir));
        if !name.components().all(|part| matches!(part, Component::Normal(_))) {
            return Err(invalid("it leads outside the archive"));
        } else if !name.starts_with(&self.top) {
            return Err(invalid(format!("it is outside {}", self.top.display())));
        }
        let unknown = Vec::from_iter(name.ancestors().skip(1).take_while(|above| !self.known.starts_with(above)));
        for above in unknown.into_iter().rev() {
            let path = self.folder.join(above);
            match kind_at(&path)? {
                Some(kind) if kind.is_dir() => {}
                Some(_) => return Err(invalid("it leads through a link or a file")),
                None => self.count(above, 0).and_then(|()| fs::create_dir(path))?,
            }
            above.clone_into(&mut self.known);
        }
        Ok(self.folder.join(name))
    }

    fn count(&mut self, name: &Path, hole_bytes: u64) -> io::Result<()> {
        self.entries += 1;
        self.name_bytes += name.as_os_str().len() as u64;
        self.hole_bytes = self.hole_bytes.saturating_add(hole_bytes);
        let excess = if self.entries > MAX_ENTRIES {
            format!("{MAX_ENTRIES} files and folders")
        } else if self.name_bytes > MAX_NAME_BYTES {
            format!("{} MiB of paths", MAX_NAME_BYTES >> 20)
        } else if self.hole_bytes > MAX_HOLE_BYTES {
            format!("{} GiB of holes", MAX_HOLE_BYTES >> 30)
        } else {
            return Ok(());
        };
        Err(invalid(format!("with it, the archive has over {excess}")))
    }
}

fn kind_at(path: &Path) -> io::Result<Option<fs::FileType>> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(|found| Some(found.file_type())),
    }
}

/// What Linux refuses of a name or a link is the archive's fault.
fn blame(entry: &Entry, error: &io::Error) -> io::Error {
    use ErrorKind::*;
    let kind = match error.kind() {
        InvalidFilename | InvalidInput | TooManyLinks | AlreadyExists => InvalidData,
        kind => kind,
    };
    io::Error::new(kind, format!("{:.200}: {error}", format!("{:?}", entry.path)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_limit_holds_to_its_last_unit() {
        let long = "n".repeat(4096);
        for (name, holes, most) in [("n", 0, MAX_ENTRIES), (&long, 0, MAX_NAME_BYTES / 4096), ("n", 1 << 30, 32)] {
            let mut unpacker = Unpacker::new(Path::new(""), "");
            assert!((0..most).all(|_| unpacker.count(name.as_ref(), holes).is_ok()));
            assert_eq!(unpacker.count("n".as_ref(), 1).unwrap_err().kind(), ErrorKind::InvalidData);
        }
    }
}
