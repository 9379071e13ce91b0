//! Writes to a folder of objects. The library's would make the folder again if it had been moved, and so hide that.

use bytes::Bytes;
use std::{
    fs,
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};
use tempfile::NamedTempFile;
use tokio::task::spawn_blocking;

/// An object that appears whole, or not at all.
pub struct Draft {
    /// The folders beneath this one are made as needed.
    top: PathBuf,
    path: PathBuf,
    flush: bool,
    file: Option<NamedTempFile>,
}

impl Draft {
    pub fn new(top: PathBuf, path: PathBuf, flush: bool) -> Self {
        Self { top, path, flush, file: None }
    }

    fn folder(&self) -> &Path {
        self.path.parent().expect("it is under the objects' folder")
    }

    pub async fn append(mut self, bytes: Bytes) -> io::Result<Self> {
        spawn_blocking(move || self.write(&bytes).map(|file| Self { file: Some(file), ..self })).await?
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<NamedTempFile> {
        let mut file = match self.file.take() {
            Some(file) => file,
            None => {
                make_folders(&self.top, self.folder(), self.flush)?;
                let mut name = self.path.file_name().unwrap_or_default().to_owned();
                // The library lists no name that ends so.
                name.push(format!("#{}", rand::random::<u64>()));
                tempfile::Builder::new()
                    .prefix(&name)
                    .rand_bytes(0)
                    .permissions(fs::Permissions::from_mode(0o666))
                    .tempfile_in(self.folder())?
            }
        };
        // The draft's name would make each try's error a new one.
        file.as_file_mut().write_all(bytes).map(|()| file)
    }

    /// Gives `false` if it may not replace another, and its name is taken.
    pub async fn finish(self, last: Bytes, replaces: bool) -> io::Result<bool> {
        spawn_blocking(move || self.finish_blocking(&last, replaces)).await?
    }

    pub fn finish_blocking(mut self, last: &[u8], replaces: bool) -> io::Result<bool> {
        let file = self.write(last)?;
        if self.flush {
            file.as_file().sync_all()?;
        }
        let draft = file.into_temp_path();
        let is_made = match if replaces { draft.persist(&self.path) } else { draft.persist_noclobber(&self.path) } {
            Ok(()) => true,
            Err(failed) if !replaces && failed.error.kind() == io::ErrorKind::AlreadyExists => false,
            Err(failed) => {
                let needs = if replaces { "" } else { ", which needs hard links or RENAME_NOREPLACE" };
                let why = format!("cannot make {}{needs}: {}", self.path.display(), failed.error);
                return Err(io::Error::new(failed.error.kind(), why));
            }
        };
        // A name may have been taken by a try whose flush failed.
        if self.flush {
            fs::File::open(self.folder())?.sync_all()?;
        }
        Ok(is_made)
    }
}

/// Makes a folder and those above it, but fails if `top` is missing.
pub fn make_folders(top: &Path, folder: &Path, flush: bool) -> io::Result<()> {
    make_folders_with_mode(top, folder, 0o777, flush)
}

/// The mode is only for the last.
pub fn make_folders_with_mode(top: &Path, folder: &Path, mode: u32, flush: bool) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| folder != top && !folder.is_dir()) else { return Ok(()) };
    make_folders(top, parent, flush)?;
    match fs::DirBuilder::new().mode(mode).create(folder) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
            Err(io::Error::new(error.kind(), format!("cannot make {}: {error}", folder.display())))
        }
        // The next try would take one that is left for flushed.
        _ if flush => fs::File::open(parent).and_then(|it| it.sync_all()).inspect_err(|_| drop(fs::remove_dir(folder))),
        _ => Ok(()),
    }
}
