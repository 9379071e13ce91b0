//! Requests about a client's cluster that waits for a lost host.
//!
//! None of them ends that wait. They get an error that says what it is for, and commands ask again.

use crate::farm::{
    leader::Leader,
    state::{Farm, Host, Part, STATUS_RETRY_GAP},
};
use futures_util::{FutureExt, future::join_all};
use lockstep_api::{ClusterId, Error, ErrorKind, Result, link::Request};
use lockstep_episode::units::format_duration;

impl Farm {
    /// A host of a client's cluster that is like this, if the cluster waits for its shard there.
    fn awaited_host(&self, id: ClusterId, is_such: impl Fn(&Host) -> bool) -> Option<&str> {
        let cluster = self.clusters.get(&id).filter(|cluster| cluster.waits_for_hosts())?;
        let is_awaited = |part: &&Part| !part.is_over() && self.hosts.get(&part.host).is_some_and(&is_such);
        cluster.parts.iter().find(is_awaited).map(|part| &*part.host)
    }

    pub(super) fn check_within_reach(&self, id: ClusterId) -> Result<()> {
        let Some(host) = self.awaited_host(id, |host| host.record.lost_at_s.is_some()) else { return Ok(()) };
        let patience = format_duration(self.clusters[&id].episode.patience().as_nanos() as u64);
        Err(Error::of_silent_host(format_args!(
            "{host}. Cluster {id} goes on if that is back within its `patience` of {patience}; `lockstep rm {id}` gives it up"
        )))
    }
}

impl Leader {
    /// Waits for something that needs a cluster's hosts and is safe to repeat, unless one of them is lost.
    pub async fn while_within_reach<T>(&self, id: ClusterId, work: impl Future<Output = Result<T>>) -> Result<T> {
        let loss = async {
            loop {
                let lost = self.host_lost.notified();
                self.farm().check_within_reach(id)?;
                lost.await;
            }
        };
        tokio::select! {
            biased;
            // A call that was under way has failed with the host's link.
            done = work => done.or_else(|error| match error.kind {
                ErrorKind::Unavailable => self.farm().check_within_reach(id).and(Err(error)),
                _ => Err(error),
            }),
            lost = loss => lost,
        }
    }

    /// Comes before a request that must not happen twice, since nobody could say whether an unreachable host has had it.
    /// Silence takes seconds to show, so each host is first asked a question that costs nothing.
    pub async fn hear_from_hosts_of(&self, id: ClusterId) -> Result<()> {
        let parts = self.farm().clusters.get(&id).filter(|it| it.waits_for_hosts()).map_or(0, |it| it.parts.len());
        let answers = join_all((0..parts).map(|part| self.call(id, part, Request::LookFor(Vec::new()))));
        self.while_within_reach(id, answers.map(Ok)).await?;
        self.await_hosts_of(id).await
    }

    /// Returns once none of a cluster's hosts is unreachable, and fails if one is lost.
    pub(in crate::farm) async fn await_hosts_of(&self, id: ClusterId) -> Result<()> {
        while self.farm().awaited_host(id, |host| !host.is_heard()).is_some() {
            self.farm().check_within_reach(id)?;
            tokio::time::sleep(STATUS_RETRY_GAP).await;
        }
        Ok(())
    }
}
