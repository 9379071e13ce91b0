//! A farm that a restore has halted. No try at a move can be committed any more, and the epoch has not ended yet.
//!
//! So controllers tell fenced shards what that epoch's next leader would have. Once the restore is over, nobody can.

use crate::{Controller, farm};
use lockstep_api::{ClusterId, Error, Result, moving::Recorded};
use lockstep_state::{State, is_latest};
use std::sync::Arc;

impl Controller {
    /// Takes the state that only a restore keeps it from leading, if there is one.
    pub(crate) fn note_halted(&self, state: Option<&State>) {
        let halted = &mut *self.halted.lock();
        if halted.as_deref() != state {
            *halted = state.cloned().map(Arc::new);
        }
    }

    /// It fails with `why` unless the farm is halted still. Otherwise the question may be of a later try.
    pub(crate) async fn placement_at_halt(&self, id: ClusterId, why: Error) -> Result<Recorded> {
        let Some(state) = self.halted.lock().clone() else { return Err(why) };
        match farm::recorded(&state, id)? {
            Some(recorded) if is_latest(&*self.config.objects.state(), &state).await? => Ok(recorded),
            _ => Err(why),
        }
    }
}
