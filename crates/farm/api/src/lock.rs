//! Locks on folders that commands share.

use std::{
    fs::{File, TryLockError},
    time::{Duration, Instant},
};

const PATIENCE: Duration = Duration::from_secs(5);
const RETRY_GAP: Duration = Duration::from_millis(5);

/// Takes a lock that is only ever held for a moment. Its holder may have been stopped, so the wait has an end.
pub fn lock_or_give_up(file: &File) -> Result<(), TryLockError> {
    let began = Instant::now();
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if began.elapsed() < PATIENCE => std::thread::sleep(RETRY_GAP),
            result => return result,
        }
    }
}
