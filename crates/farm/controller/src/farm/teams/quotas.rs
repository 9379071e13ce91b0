//! What counts against a team's share and its cap. A cluster counts as one core.

use crate::farm::state::Farm;
use lockstep_api::{ErrorKind, Result, Team, team::Share};
use lockstep_placing::Quota;

impl Farm {
    /// That of a team's batches, as of the last plan. Its clients' clusters come off its cap even while they are
    /// paused, since nothing refuses to resume one.
    pub fn quota(&self, team: &Team) -> Quota {
        let Share { weight, max_cores } = self.share(team);
        let left = |cores| (cores as usize).saturating_sub(self.clusters.count_started_by(team));
        Quota { held: self.plan.running_by_team.count(team.as_str()), weight, most: max_cores.map_or(usize::MAX, left) }
    }

    /// Says so if the last plan leaves a team no room for this many more clusters.
    pub fn why_capped(&self, team: &Team, more: usize) -> Option<String> {
        let (cores, Quota { held, most, .. }) = (self.share(team).max_cores?, self.quota(team));
        let started = self.clusters.count_started_by(team);
        (held + more > most).then(|| {
            format!(
                "team {team} is capped at {cores} core(s), of which its batches have {held}, \
                 and the clusters that it has started or forked {started}"
            )
        })
    }

    pub fn check_cap(&mut self, team: &Team, more: usize) -> Result<()> {
        self.plan();
        self.why_capped(team, more).map_or(Ok(()), |why| Err(ErrorKind::NoRoom.because(why)))
    }
}
