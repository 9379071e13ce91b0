//! Who has made a request, and what they may do.

use lockstep_api::{
    self as api, Error, ErrorKind, Result, Team,
    team::{Grant, Right},
    word,
};
use std::sync::Arc;
use tokio_util::sync::CancellationToken;

/// What a route asks of a token.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Need {
    Token,
    /// One of these.
    Right(&'static [Right]),
    Operator,
}

impl Need {
    pub const READ: Self = Self::Right(&[Right::Read, Right::ReadAll]);
}

#[derive(Clone)]
pub struct Principal {
    pub grant: Arc<Grant>,
    /// Ends all that the token has open. The end of its term cancels it too, since no later revocation would.
    pub revoked: CancellationToken,
    term: CancellationToken,
}

impl Principal {
    pub fn new(grant: Grant) -> Self {
        Self::for_term(grant, CancellationToken::new())
    }

    pub fn for_term(grant: Grant, term: CancellationToken) -> Self {
        Self { grant: Arc::new(grant), revoked: term.child_token(), term }
    }

    pub fn has_outlived_term(&self) -> bool {
        self.term.is_cancelled()
    }

    /// Whoever holds the farm's token, which may be a client or a node.
    pub fn operator() -> Self {
        Self::new(Grant { team: Team::OPERATOR, can: [Right::Submit, Right::Read, Right::Exec, Right::ReadAll].into() })
    }

    pub fn team(&self) -> &Team {
        &self.grant.team
    }

    pub fn is_operator(&self) -> bool {
        self.team().is_operator()
    }

    pub fn sees_all(&self) -> bool {
        self.grant.can.contains(&Right::ReadAll)
    }

    pub fn sees(&self, team: &Team) -> bool {
        self.sees_all() || self.team() == team
    }

    pub fn may_change(&self, team: &Team) -> bool {
        self.is_operator() || self.team() == team
    }

    pub fn check(&self, need: Need) -> Result<()> {
        match need {
            Need::Right(rights) if !rights.iter().any(|right| self.grant.can.contains(right)) => {
                let (team, right) = (self.team(), word(rights[0]));
                Err(ErrorKind::Forbidden.because(format!("this token of team {team} lacks the right `{right}`")))
            }
            Need::Operator if !self.is_operator() => {
                Err(ErrorKind::Forbidden.because("this needs the farm's own token, and not a team's"))
            }
            _ => Ok(()),
        }
    }

    /// The same, for something that belongs to a team. What it cannot see seems not to exist.
    pub fn check_for(&self, need: Need, team: &Team, unknown: impl FnOnce() -> Error) -> Result<()> {
        if !self.sees(team) {
            Err(unknown())
        } else if need != Need::READ && !self.may_change(team) {
            Err(ErrorKind::Forbidden.because(format!("it belongs to team {team}, so this token can only read it")))
        } else {
            Ok(())
        }
    }

    /// Gives a batch the id by which this client knows it.
    pub fn name_batch(&self, batch: api::Batch) -> api::Batch {
        api::Batch { id: self.team().batch_id(&batch.id), ..batch }
    }

    /// What keeps a draining host may name any team's cluster.
    pub fn view_of_hosts(&self, mut hosts: Vec<api::Host>) -> Vec<api::Host> {
        for why in hosts.iter_mut().filter_map(|host| host.waiting_for.as_mut()).filter(|_| !self.sees_all()) {
            "a cluster cannot leave it yet".clone_into(why);
        }
        hosts
    }

    pub fn name_batch_of(&self, cluster: api::Cluster) -> api::Cluster {
        api::Cluster { batch: cluster.batch.as_ref().map(|key| self.team().batch_id(key)), ..cluster }
    }
}
