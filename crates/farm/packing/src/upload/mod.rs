//! The form in which files, folders and images travel: a tar archive with one top entry, named by its BLAKE3 digest.

mod arriving;
mod pieces;
mod shelf;

pub use arriving::{Arriving, unpack_output};
pub use lockstep_api::is_digest;
pub use pieces::{Piece, Unwanted};
pub use shelf::{Archive, Shelf, is_own};

use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lockstep_api::{ByteStream, ErrorKind, Result};
use lockstep_archive::{Entry, EntryType, Reader, Unpacker};
use lockstep_stamps::Seal;
use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufWriter, Read, Seek, Write},
    os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};
use tokio_util::io::ReaderStream;

/// The top entry's name. A later form of the archive would use another.
const ROOT: &str = "v1";
/// A part of every fingerprint. Change it with what [`write_tree`] writes or a fingerprint vouches for, or the local
/// cache goes on giving the earlier archives.
const PACKING: &str = "lockstep packing 3";
const BUFFER_BYTES: usize = 256 << 10;
/// How a tar archive ends.
pub static END: [u8; 1024] = [0; 1024];

/// Passes bytes on, and fails at their end if they do not have this digest.
pub fn checked(digest: &str, bytes: ByteStream) -> ByteStream {
    let start = (bytes, blake3::Hasher::new(), digest.to_owned());
    let checked = stream::try_unfold(start, |(mut bytes, mut hasher, digest)| async move {
        match bytes.try_next().await? {
            Some(chunk) => {
                hasher.update(&chunk);
                Ok(Some((chunk, (bytes, hasher, digest))))
            }
            None if hasher.finalize().to_hex().as_str() == digest => Ok(None),
            None => {
                Err(ErrorKind::BadInput.because(format!("the file's contents do not match its digest {digest}")).into())
            }
        }
    });
    checked.fuse().boxed()
}

/// Packs a file or folder into an unnamed temporary file, and gives its digest.
pub fn pack(source: &Path) -> Result<(File, String)> {
    let file = tempfile::tempfile()?;
    pack_into(source, |_| true, &file).map(|digest| (file, digest)).map_err(cannot_pack(source))
}

/// Modes and files' modification times are kept: Python, for one, checks its cached byte code against them.
fn pack_into(source: &Path, keep: impl Fn(&Path) -> bool, file: &File) -> io::Result<String> {
    let mut writer = BufWriter::with_capacity(BUFFER_BYTES, file);
    write_tree(source, Path::new(ROOT), keep, &mut writer)?;
    digest_of(writer.into_inner()?)
}

fn cannot_pack(source: &Path) -> impl Fn(io::Error) -> lockstep_api::Error {
    move |error| match error.kind() {
        io::ErrorKind::StorageFull => ErrorKind::DiskFull
            .because(format!("cannot pack {} in XDG_CACHE_HOME or TMPDIR: {error}", source.display())),
        _ => ErrorKind::BadInput.because(format!("cannot read {}: {error}", source.display())),
    }
}

/// It leaves the file at its start.
pub fn digest_of(mut archive: &File) -> io::Result<String> {
    archive.rewind()?;
    let digest = blake3::Hasher::new().update_reader(archive)?.finalize().to_string();
    archive.rewind().map(|()| digest)
}

pub fn body_of(archive: File) -> ByteStream {
    ReaderStream::with_capacity(tokio::fs::File::from_std(archive), BUFFER_BYTES).boxed()
}

pub fn write_tree(source: &Path, root: &Path, keep: impl Fn(&Path) -> bool, mut into: impl Write) -> io::Result<()> {
    archive_of(source.to_owned(), root.to_owned(), keep).try_for_each(|piece| into.write_all(&piece?))
}

/// A file or folder as the pieces of a tar archive whose names start with `root`. A file that grows meanwhile is cut
/// short, and one that shrinks is an error.
pub fn archive_of(
    source: PathBuf,
    root: PathBuf,
    keep: impl Fn(&Path) -> bool,
) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    let (walk, mut first_names) = (walkdir::WalkDir::new(&source).sort_by_file_name(), HashMap::new());
    let name_of =
        move |path: &Path| -> PathBuf { root.join(path.strip_prefix(&source).unwrap_or(path)).components().collect() };
    let entries = walk.into_iter().filter_entry({
        let name_of = name_of.clone();
        move |entry| keep(&name_of(entry.path()))
    });
    let pieces = entries.map(move |entry| {
        let entry = entry?;
        // Another file may take its name at any time.
        let file = entry.metadata()?.is_file().then(|| File::open(entry.path())).transpose()?;
        let metadata = file.as_ref().map_or_else(|| Ok(entry.metadata()?), File::metadata)?;
        let (header, bytes) = header_of(entry.path(), &metadata, name_of(entry.path()), &mut first_names)?;
        let contents = file.map(|file| contents_of(file, bytes, entry.into_path()));
        io::Result::Ok([Ok(header)].into_iter().chain(contents.into_iter().flatten()))
    });
    pieces.flatten_ok().map(Result::flatten).chain([Ok(END.to_vec())])
}

fn contents_of(file: File, bytes: u64, path: PathBuf) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    let read = move |start| {
        let mut piece = vec![0; BUFFER_BYTES.min((bytes - start) as usize)];
        match (&file).read_exact(&mut piece) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(io::Error::other(format!("{} shrank while it was read", path.display())))
            }
            read => read.map(|()| piece),
        }
    };
    (0..bytes).step_by(BUFFER_BYTES).map(read).chain([Ok(padding(bytes).to_vec())])
}

/// What follows an entry's contents.
pub(crate) fn padding(bytes: u64) -> &'static [u8] {
    &END[..(bytes.wrapping_neg() % 512) as usize]
}

/// All that comes before an entry's contents, and their length.
fn header_of(
    path: &Path,
    metadata: &std::fs::Metadata,
    name: PathBuf,
    first_names: &mut HashMap<(u64, u64), PathBuf>,
) -> io::Result<(Vec<u8>, u64)> {
    let (mut archive, mut bytes) = (tar::Builder::new(Vec::new()), 0);
    let mut header = tar::Header::new_gnu();
    header.set_metadata_in_mode(metadata, tar::HeaderMode::Deterministic);
    header.set_mode(metadata.permissions().mode() & 0o7777);
    // Guests never see a folder's time, and an editor's scratch file would change it.
    header.set_mtime(if metadata.is_file() { metadata.mtime().try_into().unwrap_or(0) } else { 0 });
    let is_linked = metadata.is_file() && metadata.nlink() > 1;
    let first_name = is_linked.then(|| &*first_names.entry((metadata.dev(), metadata.ino())).or_insert(name.clone()));
    if let Some(first_name) = first_name.filter(|first_name| **first_name != name) {
        header.set_entry_type(tar::EntryType::Link);
        header.set_size(0);
        archive.append_link(&mut header, name, first_name)?;
    } else if metadata.is_symlink() {
        let target = path.read_link()?;
        // The library would tidy a short target, as `a//b/.` to `a/b`.
        match header.set_link_name_literal(target.as_os_str().as_encoded_bytes()) {
            Ok(()) => archive.append_data(&mut header, name, io::empty())?,
            Err(_) => archive.append_link(&mut header, name, target)?,
        }
    } else if metadata.is_file() {
        archive.append_data(&mut header, name, io::empty())?;
        bytes = metadata.len();
    } else if metadata.is_dir() && name != Path::new("") || metadata.file_type().is_fifo() {
        archive.append_data(&mut header, name, io::empty())?;
    }
    Ok((std::mem::take(archive.get_mut()), bytes))
}

/// Unpacks an upload into an empty folder. [`content`] then gives the file or folder that was packed.
/// An error of kind [`InvalidData`](io::ErrorKind::InvalidData) is the upload's fault.
pub fn unpack(archive: impl Read, folder: &Path) -> io::Result<Seal> {
    let mut archive = Reader::new(io::BufReader::with_capacity(BUFFER_BYTES, archive));
    let (mut unpacker, mut paths) = (Unpacker::new(folder, ROOT), Vec::new());
    while let Some((entry, path)) = unpacker.next(&mut archive)? {
        match entry.kind {
            EntryType::Fifo => {
                std::fs::remove_file(&path).and_then(|()| lockstep_modes::make_fifo(&path, entry.mode))?
            }
            _ => lockstep_modes::set(&path, entry.mode)?,
        }
        if !matches!(entry.kind, EntryType::Directory | EntryType::Link | EntryType::Fifo) {
            // Some programs take a time of 0 for none.
            Entry { modified_s: entry.modified_s.max(1), ..entry }.date(&path)?;
        }
        paths.push(path);
    }
    // A link here would be followed on the host.
    match content(folder).symlink_metadata() {
        Ok(top) if top.is_file() || top.is_dir() => Seal::with(&content(folder), &paths),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, format!("the upload has no file or folder named {ROOT}"))),
    }
}

pub fn content(folder: &Path) -> PathBuf {
    folder.join(ROOT)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;
    use tar::EntryType::{Directory, Regular, Symlink};

    #[test]
    fn a_file_that_shrinks_while_it_is_packed_is_an_error() {
        struct Shrinker(File);
        impl Write for Shrinker {
            fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
                self.0.set_len(900).map(|()| bytes.len())
            }
            fn flush(&mut self) -> io::Result<()> {
                Ok(())
            }
        }
        let (file, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        file.set_len(1000).unwrap();
        let error = write_tree(&path, Path::new(ROOT), |_| true, Shrinker(file)).unwrap_err();
        assert!(error.to_string().contains("shrank"), "{error}");
    }

    #[test]
    fn a_file_that_is_deleted_while_later_ones_are_unpacked_is_an_error() {
        /// Ends the archive, once it has deleted a file.
        struct Cleaner(PathBuf);
        impl Read for Cleaner {
            fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
                fs::remove_file(&self.0).map(|()| 0)
            }
        }
        let [source, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fs::write(source.path().join("old"), "text").unwrap();
        let mut archive = Vec::new();
        write_tree(source.path(), Path::new(ROOT), |_| true, &mut archive).unwrap();
        let cleaned = archive[..archive.len() - 1024].chain(Cleaner(content(target.path()).join("old")));
        assert!(unpack(cleaned, target.path()).is_err_and(|error| error.to_string().contains("another program")));
    }

    #[test]
    fn no_name_changes_a_mode_outside_the_folder() {
        let outside = tempfile::tempdir().unwrap();
        let file = outside.path().join("file");
        fs::write(&file, "").unwrap();
        let modes = || [outside.path(), &file].map(|path| path.metadata().unwrap().mode());
        let before = modes();
        let up = format!("v1/../../{}/file", outside.path().file_name().unwrap().display());
        for (kind, name) in [
            (Symlink, "v1/link"),
            (Directory, "v1/link/"),
            (Directory, "v1/link/."),
            (Regular, "v1/link/file"),
            (Regular, &up),
            (Regular, file.to_str().unwrap()),
        ] {
            let mut archive = tar::Builder::new(Vec::new());
            for (kind, name) in [(Symlink, "v1/link"), (kind, name)] {
                let mut header = tar::Header::new_gnu();
                header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
                header.set_link_name(outside.path()).unwrap();
                header.set_entry_type(kind);
                header.set_mode(0o777);
                header.set_size(0);
                header.set_cksum();
                archive.append(&header, io::empty()).unwrap();
            }
            let _ = unpack(&archive.into_inner().unwrap()[..], tempfile::tempdir().unwrap().path());
            assert_eq!(modes(), before, "after {name}");
        }
    }
}
