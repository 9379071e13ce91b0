//! Whether an object that has found its folder's disk full should wait for room.

use lockstep_api::{ErrorKind, Result, Space};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    path::PathBuf,
    sync::OnceLock,
    time::{Duration, Instant},
};

/// On a disk that agents share, the copies that wait may be what fills it. Others' work gets this long to end.
const PATIENCE: Duration = Duration::from_secs(5);
/// A writer that has not tried again for this long has gone.
const MEMORY: Duration = Duration::from_secs(600);

/// The kind of farm whose agents are on the objects' disk, where each object has a second copy while it is written.
#[derive(Clone, Copy, PartialEq)]
pub enum Sharing {
    /// Retention or an operator can make room.
    Lasting,
    /// Nobody will make room.
    Temporary,
}

pub struct Room {
    folder: PathBuf,
    /// With the bytes that were free when the farm started.
    sharing: OnceLock<(Sharing, Option<u64>)>,
    /// When each object first found no room.
    waiting: Mutex<HashMap<String, Instant>>,
}

impl Room {
    pub fn of(folder: PathBuf) -> Self {
        Self { folder, sharing: OnceLock::new(), waiting: Mutex::default() }
    }

    pub fn share(&self, sharing: Sharing) {
        self.sharing.get_or_init(|| (sharing, Space::of(&self.folder).map(|space| space.free_bytes)));
    }

    /// Fails if the object can never fit, or may be waiting for itself.
    pub fn check_worth_waiting(&self, name: &str, bytes: u64, can_be_remade: bool) -> Result<()> {
        let total_bytes = Space::of(&self.folder).map(|space| space.total_bytes);
        let (most_bytes, is_impatient) = match self.sharing.get() {
            None => (total_bytes, false),
            Some((Sharing::Lasting, _)) => (total_bytes.map(|bytes| bytes / 2), can_be_remade),
            Some((Sharing::Temporary, free_bytes)) => (free_bytes.map(|bytes| bytes / 2), true),
        };
        let has_waited = is_impatient && self.waited(name) >= PATIENCE;
        let may_fit = most_bytes.is_none_or(|most_bytes| bytes <= most_bytes);
        if !has_waited && may_fit {
            return Ok(());
        }
        self.waiting.lock().remove(name);
        let (mib, folder) = (bytes.div_ceil(1 << 20), self.folder.display());
        let twice = if self.sharing.get().is_some() { " twice" } else { "" };
        let kind = if may_fit { ErrorKind::StoreFull } else { ErrorKind::DiskFull };
        Err(kind.because(format!("the disk of {folder} has no space for {mib} MiB{twice}")))
    }

    fn waited(&self, name: &str) -> Duration {
        let mut waiting = self.waiting.lock();
        waiting.retain(|_, since| since.elapsed() < MEMORY);
        waiting.entry(name.to_owned()).or_insert_with(Instant::now).elapsed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_has_only_waited_is_not_called_too_large() {
        let room = Room::of(std::env::temp_dir());
        room.share(Sharing::Lasting);
        room.waiting.lock().insert("output".to_owned(), Instant::now() - PATIENCE);
        let refusals = [1, u64::MAX].map(|bytes| room.check_worth_waiting("output", bytes, true).unwrap_err().kind);
        assert_eq!(refusals, [ErrorKind::StoreFull, ErrorKind::DiskFull]);
    }
}
