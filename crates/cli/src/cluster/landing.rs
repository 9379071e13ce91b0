//! Where a download goes, given the name that the user chose for it.

use crate::{
    exit::{Failure, Result},
    interrupt::Interrupt,
    print::Printer,
};
use futures_util::TryStreamExt;
use lockstep_api::ByteStream;
use rustix::{
    fs::{OFlags, PROC_SUPER_MAGIC, fstat, stat, statfs},
    io::Errno,
};
use std::{
    fs::File,
    io::{self, Write},
    os::fd::{AsFd, BorrowedFd},
    path::{Path, PathBuf},
};
use tempfile::NamedTempFile;

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

pub enum Landing {
    /// Only a whole download takes this place. Links have been followed.
    Replace(PathBuf),
    /// A pipe, a device, a process's descriptor or a link to no file that has a name. It must itself stay.
    WriteInto,
}

impl Landing {
    pub fn at(path: &Path) -> Self {
        let place = if path.is_symlink() { path.canonicalize() } else { Ok(Path::new(".").join(path)) };
        match place {
            _ if own_output(path).is_some() || (descriptor(path).is_some() && !path.is_dir()) => Self::WriteInto,
            Ok(place) if place.is_file() || place.is_dir() || !place.exists() => Self::Replace(place),
            _ => Self::WriteInto,
        }
    }
}

fn is_same_file(path: &Path, open: BorrowedFd) -> bool {
    matches!((stat(path), fstat(open)), (Ok(one), Ok(other)) if (one.st_dev, one.st_ino) == (other.st_dev, other.st_ino))
}

/// This command's output or errors, if a link such as `/dev/stdout` leads there.
fn own_output(path: &Path) -> Option<io::Result<File>> {
    let (output, errors) = (io::stdout(), io::stderr());
    let own = [output.as_fd(), errors.as_fd()].into_iter().find(|own| path.is_symlink() && is_same_file(path, *own))?;
    Some(own.try_clone_to_owned().map(File::from))
}

/// The name such as `/proc/12/fd/3` through which it leads. Whoever opened that file would not see one that took its place.
fn descriptor(path: &Path) -> Option<PathBuf> {
    let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    let lists_descriptors =
        |folder: &PathBuf| folder.ends_with("fd") && statfs(folder).is_ok_and(|it| it.f_type == PROC_SUPER_MAGIC);
    let mut links = std::iter::successors(Some(Path::new(".").join(path)), follow).take(MAX_LINKS);
    links.find_map(|link| Some(link.parent()?.canonicalize().ok().filter(lists_descriptors)?.join(link.file_name()?)))
}

/// Whether this command opened it for itself. Those close on exec, which none that it was given does.
fn is_private(descriptor: &Path) -> io::Result<bool> {
    let (Some(folder), Some(number)) = (descriptor.parent(), descriptor.file_name()) else { return Ok(false) };
    if !folder.starts_with(Path::new("/proc/self").canonicalize()?) {
        return Ok(false);
    }
    let facts = std::fs::read_to_string(folder.with_file_name("fdinfo").join(number))?;
    let flags = facts.lines().find_map(|line| u32::from_str_radix(line.strip_prefix("flags:")?.trim(), 8).ok());
    Ok(flags.is_some_and(|flags| flags & OFlags::CLOEXEC.bits() != 0))
}

/// Opens what a download is written into. This command's own output goes on from where it is, and another descriptor
/// from its file's end.
pub fn open(path: &Path) -> io::Result<File> {
    own_output(path).unwrap_or_else(|| match descriptor(path) {
        Some(descriptor) if is_private(&descriptor)? => Err(Errno::NOENT.into()),
        Some(_) => File::options().append(true).open(path),
        None => File::create(path),
    })
}

/// Prints where a download went, unless that line would become a part of it.
pub fn announce(printer: Printer, path: &Path) -> Result<()> {
    if is_same_file(path, io::stdout().as_fd()) {
        return Ok(());
    }
    printer.value(&serde_json::json!({ "path": path.to_string_lossy() }), || path.display())
}

/// Writes one file, which only its owner may read if it is new.
pub async fn download(printer: Printer, mut bytes: ByteStream, path: &Path) -> Result<()> {
    let (mut file, draft) = match Landing::at(path) {
        Landing::Replace(place) if !place.is_dir() => {
            let draft = NamedTempFile::new_in(place.parent().unwrap_or(&place));
            let (file, draft) = draft.map_err(Failure::bad_path(path))?.into_parts();
            (file, Some((draft, place)))
        }
        _ => (open(path).map_err(Failure::bad_path(path))?, None),
    };
    let copy = async {
        while let Some(chunk) = bytes.try_next().await? {
            file.write_all(&chunk).map_err(Failure::writing(path))?;
        }
        Ok(())
    };
    match draft {
        Some((draft, place)) => {
            Interrupt::catch()?.or(copy).await?;
            draft.persist(place).map_err(Failure::writing(path))?;
        }
        None => copy.await?,
    }
    announce(printer, path)
}
