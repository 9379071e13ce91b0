//! Finding the whole plan of a run that failed, which its own results may not show.
//!
//! A search's run may have been shrunk, a replay may be that of such a run, and a base run never hears of its branches'
//! faults.

use crate::exit::Result;
use futures_util::StreamExt;
use lockstep_api::{Batch, ClusterId, ErrorKind, WholePlan};
use lockstep_client::Client;
use lockstep_episode::Episode;
use lockstep_packing::results;
use std::{
    collections::{HashMap, hash_map::Entry},
    path::Path,
};
use tokio::sync::Mutex;

/// Those of one batch's runs, or of a cluster that is in none.
pub struct WholePlans<'a> {
    client: &'a Client,
    batch: Option<&'a Batch>,
    /// The batch's episodes that the farm has been asked for. It may have lost them.
    fetched: Mutex<HashMap<u32, Option<Episode>>>,
}

/// Which of a batch's runs a cluster was.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    /// The index of its episode, unless it was fetched by its id.
    pub index: Option<u32>,
    /// That episode, if this command submitted it.
    pub episode: Option<&'a Episode>,
    /// Its position there, if it is a branch.
    pub branch: Option<u32>,
}

impl<'a> WholePlans<'a> {
    pub fn new(client: &'a Client, batch: Option<&'a Batch>) -> Self {
        Self { client, batch, fetched: Mutex::default() }
    }

    /// The plan of the run whose results are in `folder`, if it can be known.
    pub async fn of(&self, cluster: ClusterId, folder: &Path, place: Place<'_>) -> Result<Option<WholePlan>> {
        let ran = || results::read_episode(folder).ok();
        let alone = |episode: Option<&Episode>, branch| branch_alone(folder, episode, branch).ok();
        let Some(batch) = self.batch else {
            return Ok(place.branch.map_or_else(ran, |branch| alone(None, branch)).as_ref().map(WholePlan::of));
        };
        let whole = match (place.episode, place.index, place.branch) {
            _ if batch.search.is_some() => {
                let findings = self.client.search(&batch.id).await?.findings;
                return Ok(findings.into_iter().find(|it| it.cluster == cluster).and_then(|it| it.plan));
            }
            _ if batch.labels.contains_key(Batch::REPLAY_LABEL) => None,
            (Some(episode), ..) if episode.follow.is_some() => None,
            (Some(episode), _, None) => Some(episode.clone()),
            (episode, _, Some(branch)) if let Some(alone) = alone(episode, branch) => Some(alone),
            (None, Some(index), Some(branch)) => {
                let mut fetched = self.fetched.lock().await;
                if let Entry::Vacant(entry) = fetched.entry(index) {
                    entry.insert(match self.client.submitted_episode(&batch.id, index).await {
                        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Damaged) => None,
                        episode => Some(episode?),
                    });
                }
                alone(fetched[&index].as_ref(), branch)
            }
            (None, Some(_), None) => ran(),
            (None, None, _) if self.is_whole_episode(batch, cluster).await? => ran(),
            _ => None,
        };
        Ok(whole.as_ref().map(WholePlan::of))
    }

    /// Only its verdict tells an episode with no branches from a base run that stands for all of its own.
    async fn is_whole_episode(&self, batch: &Batch, cluster: ClusterId) -> Result<bool> {
        let mut verdicts = self.client.verdicts(&batch.id, false);
        while let Some(verdict) = verdicts.next().await {
            match verdict {
                Ok(verdict) if verdict.cluster == cluster => return Ok(verdict.branch.is_none()),
                Err(error) if error.kind != ErrorKind::Damaged => return Err(error.into()),
                _ => {}
            }
        }
        Ok(false)
    }
}

/// A branch as a plain episode, which names only the uploads in its folder, or why that cannot be made.
pub fn branch_alone(folder: &Path, submitted: Option<&Episode>, branch: u32) -> Result<Episode, &'static str> {
    let ran = results::read_episode(folder).map_err(|_| "its results do not have the episode as it ran")?;
    let Some((submitted, branch)) =
        submitted.and_then(|episode| Some((episode, episode.branches.get(branch as usize)?)))
    else {
        return Some(ran.with_one_seed())
            .filter(|ran| ran.as_branch.iter().any(|fork| !fork.is_to_own_seed()))
            .ok_or("it ended before its fork");
    };
    // A base run that ended before the fork never heard of the branch's faults.
    let mut alone = submitted.only_branch(branch);
    let (shared, own): (Vec<_>, Vec<_>) = ran.as_branch.into_iter().partition(|fork| fork.is_to_own_seed());
    alone.as_branch.retain(|fork| !fork.is_to_own_seed());
    alone.as_branch.iter_mut().zip(own).for_each(|(fork, taken)| fork.seed = taken.seed);
    alone.as_branch.splice(..0, shared);
    Ok(Episode { members: ran.members, seed: ran.seed, date_ns: ran.date_ns, ..alone }.with_one_seed())
}
