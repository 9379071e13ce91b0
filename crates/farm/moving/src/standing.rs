//! An agent's side of a move.

use crate::{Placement, Recorded, Try};
use serde::{Deserialize, Serialize};

/// What moves have made of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// It may run, as a shard of this placement.
    Free(Placement),
    /// It stands still until it hears what the store says.
    Fenced {
        attempt: Try,
        /// The placement under which it has run, unless it has only arrived.
        from: Option<Placement>,
        /// Whether the try's placement has it on this host.
        is_kept: bool,
    },
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// It has been stopped for a try.
    Fenced { attempt: Try, is_kept: bool },
    /// It is being made from another host's snapshot.
    Arrived(Try),
    /// A leader has answered, once this try could no longer be committed or had been.
    Heard(Try, Recorded),
}

/// What the agent must do with a fenced shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Let it go on among its old peers.
    Stay,
    /// Let it go on among the try's hosts.
    Move,
    /// Remove it, and tell the leader.
    Drop,
}

impl Default for Standing {
    fn default() -> Self {
        Self::Free(Placement::default())
    }
}

impl Standing {
    /// Gives a fate if the event decides one.
    pub fn take(&mut self, event: Event) -> Option<Fate> {
        match (*self, event) {
            (Self::Free(from), Event::Fenced { attempt, is_kept }) => {
                *self = Self::Fenced { attempt, from: Some(from), is_kept };
            }
            (_, Event::Arrived(attempt)) => *self = Self::Fenced { attempt, from: None, is_kept: true },
            (Self::Fenced { attempt, .. }, Event::Heard(of, recorded)) if of == attempt => {
                let Some(placement) = self.placement_under(recorded) else { return Some(Fate::Drop) };
                *self = Self::Free(placement);
                return Some(if placement == attempt.to { Fate::Move } else { Fate::Stay });
            }
            (_, Event::Fenced { .. } | Event::Heard(..)) => {}
        }
        None
    }

    /// The recorded placement, if this shard is known to be of it.
    pub(crate) fn placement_under(self, recorded: Recorded) -> Option<Placement> {
        recorded.placement.filter(|&placement| match self {
            Self::Free(own) => own == placement,
            Self::Fenced { attempt, is_kept, .. } if attempt.to == placement => is_kept,
            Self::Fenced { attempt, from, .. } => from == Some(placement) && attempt.epoch == recorded.epoch,
        })
    }
}
