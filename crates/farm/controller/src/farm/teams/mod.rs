//! Teams: their shares, and which clusters are theirs.

mod quotas;
mod sessions;
pub mod tokens;
pub mod uploads;

use super::{leader::Leader, state::Farm};
use crate::store::Write;
use lockstep_api::{
    ClusterId, ErrorKind, Result, Team,
    team::{Share, TeamStatus},
};
use std::collections::BTreeMap;

/// Another format of any of this module's records would have another folder.
const SHARES: &str = "shares-1/";
const ENDED: &str = "ended-teams-1/";

pub fn ended_team_key(id: ClusterId) -> String {
    format!("{ENDED}{id}")
}

impl Farm {
    pub fn share(&self, team: &Team) -> Share {
        self.shares.get(team).copied().unwrap_or_default()
    }

    /// It does not know a batch's cluster that has ended.
    pub(super) fn team_of(&self, id: ClusterId) -> Option<Team> {
        let stranded = || self.stranded.get(&id).map(|(record, _)| &record.origin);
        let live = self.clusters.get(&id).map(|cluster| &cluster.origin).or_else(stranded);
        let ended = || self.ended.contains_key(&id).then(|| self.ended_teams.get(&id).cloned().unwrap_or_default());
        live.map(|origin| origin.team()).or_else(ended)
    }

    /// Gives the write that keeps the team of a client's cluster once it has ended.
    pub(super) fn keep_team(&mut self, id: ClusterId) -> Option<Write> {
        let team = self.team_of(id).filter(|team| !team.is_operator())?;
        Some(Write::put(ended_team_key(id), self.ended_teams.entry(id).or_insert(team)))
    }

    pub(super) fn release_team(&mut self, id: ClusterId) -> Option<Write> {
        self.ended_teams.remove(&id).map(|_| Write::Delete(ended_team_key(id)))
    }
}

impl Leader {
    pub(super) async fn load_teams(&self, farm: &mut Farm) -> Result<()> {
        for (team, share) in self.store().all(SHARES).await? {
            farm.shares.insert(team.parse()?, share);
        }
        for (id, team) in self.store().all(ENDED).await? {
            farm.ended_teams.insert(id.parse()?, team);
        }
        self.load_tokens().await
    }

    pub fn set_share(&self, team: &Team, share: Share) -> Result<()> {
        let (weights, cores) = (1..=Share::MAX_WEIGHT, 1..=Share::MAX_CORES);
        if !weights.contains(&share.weight) || share.max_cores.is_some_and(|cap| !cores.contains(&cap)) {
            let why = format!("a team's weight is from 1 to {}, and its cap from 1 to {}", weights.end(), cores.end());
            return Err(ErrorKind::BadInput.because(why));
        }
        let farm = &mut *self.farm();
        farm.shares.insert(team.clone(), share);
        self.journal.write([Write::put(format!("{SHARES}{team}"), &share)]);
        farm.agenda.teams.insert(team.clone());
        self.replan.notify_one();
        Ok(())
    }

    /// Each that has a token, a share, a batch or a cluster.
    pub fn teams(&self) -> Vec<TeamStatus> {
        let with_tokens = self.tokens().into_iter().map(|token| token.team);
        let farm = self.farm();
        let named = with_tokens.chain(farm.shares.keys().cloned()).chain([Team::OPERATOR]);
        let mut counts = BTreeMap::from_iter(named.map(|team| (team, (0, 0))));
        farm.clusters.values().for_each(|cluster| counts.entry(cluster.origin.team()).or_default().0 += 1);
        farm.batches.iter().for_each(|(key, batch)| counts.entry(Team::of_batch(key)).or_default().1 += batch.queued());
        let describe = |(name, (clusters, queued))| {
            let Share { weight, max_cores } = farm.share(&name);
            TeamStatus { name, weight, max_cores, clusters, queued }
        };
        counts.into_iter().map(describe).collect()
    }
}
