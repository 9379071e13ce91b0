//! Compressed copies of the uploads that folders of results share, so that an edit of one's upload costs no other its replay.
//! They lie beside those folders, and each folder has a link to its own, so that it can be moved.

use crate::{private, results::upload_path};
use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

/// Another format would have another name.
pub const FOLDER: &str = ".lockstep-uploads";
const EXTENSION: &str = "tar.zst";
const FASTEST_LEVEL: i32 = 1;

/// `out` is the folder that has the folders of results.
pub fn path(out: &Path, digest: &str) -> PathBuf {
    out.join(FOLDER).join(format!("{digest}.{EXTENSION}"))
}

/// Makes a spare of this archive, unless there is an intact one. It is written in `drafts`, and appears whole.
pub fn keep(out: &Path, digest: &str, archive: &Path, drafts: &Path) -> io::Result<()> {
    if unpack(out, digest, io::sink()).is_ok() {
        return Ok(());
    }
    let draft = tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o444)).tempfile_in(drafts)?;
    zstd::stream::copy_encode(File::open(archive)?, draft.as_file(), FASTEST_LEVEL)?;
    private::make_folder(&out.join(FOLDER))?;
    Ok(draft.persist(path(out, digest)).map(drop)?)
}

/// Writes the upload. It fails at the end if the spare is damaged.
pub fn unpack(out: &Path, digest: &str, mut into: impl Write) -> io::Result<()> {
    let (mut spare, mut hasher) = (zstd::Decoder::new(File::open(path(out, digest))?)?, blake3::Hasher::new());
    let mut buffer = vec![0; 256 << 10];
    while let count @ 1.. = io::Read::read(&mut spare, &mut buffer)? {
        hasher.update(&buffer[..count]);
        into.write_all(&buffer[..count])?;
    }
    if hasher.finalize().to_hex().as_str() == digest { Ok(()) } else { Err(io::ErrorKind::InvalidData.into()) }
}

fn digest_in(name: &OsStr) -> Option<&str> {
    name.to_str()?.strip_suffix(EXTENSION)?.strip_suffix('.')
}

/// Has another folder hold a spare too, in no more room if it can.
pub fn give(out: &Path, other: &Path, digest: &str) -> io::Result<()> {
    private::make_folder(&other.join(FOLDER))?;
    let (from, to) = (path(out, digest), path(other, digest));
    fs::hard_link(&from, &to).or_else(|_| fs::copy(&from, &to).map(drop))
}

/// Gives another folder the same spares, before folders of results move there.
pub fn share_with(out: &Path, other: &Path) -> io::Result<()> {
    let mut spares = fs::read_dir(out.join(FOLDER)).into_iter().flatten();
    spares.try_for_each(|spare| digest_in(&spare?.file_name()).map_or(Ok(()), |digest| give(out, other, digest)))
}

/// Deletes those that no folder names any more.
pub fn sweep(out: &Path) -> io::Result<()> {
    let spares = fs::read_dir(out.join(FOLDER))?.collect::<io::Result<Vec<_>>>()?;
    let folders = fs::read_dir(out)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    for spare in spares {
        let name = spare.file_name();
        let Some(digest) = digest_in(&name) else { continue };
        let may_name = |folder: &PathBuf| folder.is_dir() && upload_path(folder, digest).try_exists().unwrap_or(true);
        if !folders.iter().any(may_name) {
            fs::remove_file(spare.path())?;
        }
    }
    fs::remove_dir(out.join(FOLDER))
}
