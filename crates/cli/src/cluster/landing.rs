//! Where a download goes, given the name that the user chose for it.

use crate::{exit::Result, print::Printer};
use rustix::fs::{fstat, stat};
use std::{
    fs::File,
    io,
    os::fd::{AsFd, BorrowedFd},
    path::{Path, PathBuf},
};

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

pub enum Landing {
    /// Only a whole download takes this place. Links have been followed.
    Replace(PathBuf),
    /// A pipe, a device, one of this command's descriptors or a link to no file that has a name. It must itself stay.
    WriteInto,
}

impl Landing {
    pub fn at(path: &Path) -> Self {
        let place = if path.is_symlink() { path.canonicalize() } else { Ok(Path::new(".").join(path)) };
        match place {
            _ if own_output(path).is_some() || (is_descriptor(path) && !path.is_dir()) => Self::WriteInto,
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

/// Whether it leads through a name such as `/dev/fd/3`. Whoever opened that file would not see one that took its place.
fn is_descriptor(path: &Path) -> bool {
    let Ok(descriptors) = Path::new("/proc/self/fd").canonicalize() else { return false };
    let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    let mut links = std::iter::successors(Some(Path::new(".").join(path)), follow).take(MAX_LINKS);
    links.any(|link| link.parent().and_then(|folder| folder.canonicalize().ok()).is_some_and(|it| it == descriptors))
}

/// Opens what a download is written into. This command's own output goes on from where it is, and another descriptor
/// from its file's end.
pub fn open(path: &Path) -> io::Result<File> {
    own_output(path).unwrap_or_else(|| match is_descriptor(path) {
        true => File::options().append(true).open(path),
        false => File::create(path),
    })
}

/// Prints where a download went, unless that line would become a part of it.
pub fn announce(printer: Printer, path: &Path) -> Result<()> {
    if is_same_file(path, io::stdout().as_fd()) {
        return Ok(());
    }
    printer.value(&serde_json::json!({ "path": path }), || path.display())
}
