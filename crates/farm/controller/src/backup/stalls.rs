//! A restore that stalls before its halt must not set the farm back when it wakes, since people have moved on by then.

use crate::{Objects, identity::Halt};
use lockstep_api::{ErrorKind, Position, Result};
use lockstep_state::{Follower, LEASE, Renewal, State};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// Checking a large backup may take hours, so only a time with no progress counts.
const STALL: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Stalls {
    /// Where the farm stood as the restore began, if that is known.
    began_at: Option<Position>,
    /// The time of the last progress. There is none once it has stalled.
    progress: Arc<Mutex<Option<Renewal>>>,
}

impl Stalls {
    pub async fn watch(objects: &Objects) -> Self {
        let mut stalls = Self { began_at: None, progress: Arc::new(Some(Renewal::now()).into()) };
        let mut follower = Follower::new(objects.state());
        if let Ok(Ok(Some(state))) = tokio::time::timeout(LEASE, follower.look()).await {
            stalls.began_at = stalls.note_progress().then(|| state.position());
        }
        stalls
    }

    /// Says whether it has never stalled.
    pub fn note_progress(&self) -> bool {
        let progress = &mut *self.progress.lock();
        *progress = progress.filter(|last| last.age() < STALL).map(|_| Renewal::now());
        progress.is_some()
    }

    /// Fails unless this state may be halted. A halt follows directly on the state that it was made for, or not at all.
    pub fn check(&self, state: &State) -> Result<()> {
        if self.note_progress() || self.began_at == Some(state.position()) || Halt::of(state)?.is_some() {
            return Ok(());
        }
        Err(ErrorKind::Conflict.because(
            "the restore stalled for a minute or more while the farm went on, so it has not rolled the farm back. To \
             discard what the farm has done meanwhile too, run it again",
        ))
    }
}
