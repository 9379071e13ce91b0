//! The leader's side of a move.

use crate::{Placement, Recorded, Standing, Try};

/// Where one leader has a cluster. Only its placement is stored, so the next leader finds every try given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Register {
    placement: Placement,
    /// The try that may yet be committed.
    open: Option<Try>,
}

#[derive(Clone, Copy, Debug)]
pub enum Change {
    Begin(Try),
    /// Every shard is fenced for the open try, on its old host and on its new one.
    Commit,
    GiveUp,
}

/// What an agent's shard shows, as that agent joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It is the shard that the record has on that host.
    Recorded,
    /// It is not, and so counts for nothing. If the record names that host, its shard is missing.
    Other,
    /// It has run on from a move that the record has forgotten, so none of the record's shards can run again.
    Later,
}

impl Register {
    pub fn stored(placement: Placement) -> Self {
        Self { placement, open: None }
    }

    pub fn placement(&self) -> Placement {
        self.placement
    }

    pub fn take(&mut self, change: Change) {
        match change {
            Change::Begin(attempt) => self.open = Some(attempt),
            Change::Commit => self.placement = self.open.take().map_or(self.placement, |attempt| attempt.to),
            Change::GiveUp => self.open = None,
        }
    }

    /// For a shard that is fenced for the try at this placement. There is no answer while that is open.
    pub fn answer(&self, epoch: u64, to: Placement) -> Option<Recorded> {
        self.open.is_none_or(|open| open.to != to).then_some(Recorded { epoch, placement: Some(self.placement) })
    }

    /// `is_named` says whether the record has a shard on that agent's host.
    pub fn judge(&self, epoch: u64, standing: Standing, is_named: bool) -> Finding {
        let fits = standing.placement_under(Recorded { epoch, placement: Some(self.placement) }).is_some();
        match standing {
            _ if fits && is_named => Finding::Recorded,
            // A move fences every shard, so one that is free under another placement is not from an earlier one.
            Standing::Free(own) if !fits && !own.is_first() => Finding::Later,
            _ => Finding::Other,
        }
    }
}
