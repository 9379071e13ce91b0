//! Where a download goes, given the name that the user chose for it.

use crate::{exit::Result, print::Printer};
use rustix::fs::{fstat, stat};
use std::path::{Path, PathBuf};

pub enum Landing {
    /// Only a whole download takes this place. Links have been followed.
    Replace(PathBuf),
    /// A pipe, a device or a link to no file that has a name. It has nothing to lose, and must itself stay.
    WriteInto,
}

impl Landing {
    pub fn at(path: &Path) -> Self {
        let place = if path.is_symlink() { path.canonicalize() } else { Ok(Path::new(".").join(path)) };
        match place {
            Ok(place) if place.is_file() || place.is_dir() || !place.exists() => Self::Replace(place),
            _ => Self::WriteInto,
        }
    }
}

/// Prints where a download went, unless that line would become a part of it.
pub fn announce(printer: Printer, path: &Path) -> Result<()> {
    match (stat(path), fstat(std::io::stdout())) {
        (Ok(file), Ok(output)) if (file.st_dev, file.st_ino) == (output.st_dev, output.st_ino) => Ok(()),
        _ => printer.value(&serde_json::json!({ "path": path }), || path.display()),
    }
}
