//! The runs that a search keeps.

use crate::store::Write;
use lockstep_api::{ClusterId, SearchStatus};
use lockstep_episode::Source;
use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};
use tokio::sync::OnceCell;

pub fn kept_folder(id: &str) -> String {
    format!("kept/{id}/")
}

pub fn kept_key(id: &str, cluster: ClusterId) -> String {
    format!("{}{cluster}", kept_folder(id))
}

/// A run with no verdict may have been lost with its host, so only the store knows which of those it has kept.
pub fn note_kept(status: &mut SearchStatus, id: &str, records: &lockstep_state::Records) {
    for kind in &mut status.no_verdict {
        kind.is_stored = records.get(&kept_key(id, kind.cluster)) == Ok(Some(()));
    }
}

/// What this leader has stored for a search. It deletes nothing that an earlier one stored, until the batch goes: this may
/// be an older copy of the store, and a later one may have that as a finding.
#[derive(Default)]
pub struct Stored {
    pub runs: HashSet<ClusterId>,
    /// The runs that the search has let go of since the last snapshot.
    pub released: Vec<ClusterId>,
    /// The uploads that jobs follow, by the run that they were taken from.
    pub recordings: HashMap<ClusterId, Arc<OnceCell<Source>>>,
    /// As of the last snapshot, or of the start.
    pub status: Option<SearchStatus>,
    /// The last snapshot's digest.
    pub snapshot: Option<String>,
}

impl Stored {
    /// Gives the write that keeps a run's results.
    pub fn keep(&mut self, id: &str, cluster: ClusterId) -> Option<Write> {
        self.runs.insert(cluster).then(|| Write::put(kept_key(id, cluster), &()))
    }

    pub fn uploads(&self) -> impl Iterator<Item = &String> {
        self.recordings.values().filter_map(|recording| digest_of(recording))
    }
}

pub fn digest_of(recording: &OnceCell<Source>) -> Option<&String> {
    if let Source::Stored(digest) = recording.get()? { Some(digest) } else { None }
}
