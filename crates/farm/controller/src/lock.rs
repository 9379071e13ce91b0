//! The lock on a controller's data folder, which shows that the last controller to hold it has stopped.

use crate::Lasting;
use lockstep_api::{ErrorKind, Result};
use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

/// That of every controller whose store is in the folder that it has locked.
const OF_THE_STORE: u64 = 0;

pub struct Lock {
    /// It is one process's own, until that holds a file.
    name: u64,
    file: Option<File>,
    /// A random number that the file holds.
    pub home: Option<u64>,
}

fn inode(found: fs::Metadata) -> (u64, u64) {
    (found.dev(), found.ino())
}

impl Lock {
    pub fn new() -> Self {
        Self { name: rand::random(), file: None, home: None }
    }

    /// Gives its name. It is taken again if a mount has put another folder in the place of the first.
    pub fn hold(&mut self, lasting: &Lasting) -> Result<u64> {
        let Some(data) = &lasting.data else { return Ok(self.name) };
        match (self.take(data), lasting.is_alone) {
            (Ok(()), true) => Ok(OF_THE_STORE),
            (Err(TryLockError::WouldBlock), true) => {
                Err(ErrorKind::BadInput.because(format!("cannot use {}: another controller has it", data.display())))
            }
            // It only spares a wait.
            _ => Ok(self.name),
        }
    }

    fn take(&mut self, data: &Path) -> Result<(), TryLockError> {
        let path = data.join("controller.lock");
        if self.file.as_ref().is_some_and(|file| file.metadata().map(inode).ok() == path.metadata().map(inode).ok()) {
            return Ok(());
        }
        let open = || -> io::Result<_> {
            fs::create_dir_all(data)?;
            let file = File::options().create(true).append(true).open(&path)?;
            // No copy of the file has these.
            let own = (fs::read_to_string("/proc/sys/kernel/random/boot_id")?, inode(file.metadata()?));
            let mut name = [0; 8];
            blake3::Hasher::new().update(format!("{own:?}").as_bytes()).finalize_xof().fill(&mut name);
            Ok((file, u64::from_le_bytes(name)))
        };
        let (file, name) = open().map_err(TryLockError::Error)?;
        file.try_lock()?;
        if file.metadata().is_ok_and(|found| found.len() == 0) {
            let _ = fs::write(&path, rand::random::<u64>().to_string()).and_then(|()| file.sync_all());
        }
        *self = Self { name, file: Some(file), home: fs::read_to_string(path).ok().and_then(|text| text.parse().ok()) };
        Ok(())
    }
}
