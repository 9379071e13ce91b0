//! Where a download goes, given the name that the user chose for it.

use crate::{exit::Result, print::Printer};
use rustix::fs::{fstat, stat};
use std::{
    fs::File,
    io,
    os::fd::{AsFd, BorrowedFd},
    path::{Path, PathBuf},
};

pub enum Landing {
    /// Only a whole download takes this place. Links have been followed.
    Replace(PathBuf),
    /// A pipe, a device, this command's own output or a link to no file that has a name. It must itself stay.
    WriteInto,
}

impl Landing {
    pub fn at(path: &Path) -> Self {
        let place = if path.is_symlink() { path.canonicalize() } else { Ok(Path::new(".").join(path)) };
        match place {
            _ if own_output(path).is_some() => Self::WriteInto,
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

/// Opens what a download is written into. This command's own output goes on from where it is.
pub fn open(path: &Path) -> io::Result<File> {
    own_output(path).unwrap_or_else(|| File::create(path))
}

/// Prints where a download went, unless that line would become a part of it.
pub fn announce(printer: Printer, path: &Path) -> Result<()> {
    if is_same_file(path, io::stdout().as_fd()) {
        return Ok(());
    }
    printer.value(&serde_json::json!({ "path": path }), || path.display())
}
