//! The farm as its leader sees it.
//!
//! All state is behind one lock, which is never held across a wait. A change is made in memory and queued for the store
//! in one step. Agents act on it at once, since a later leader removes whatever the store does not know of. Clients are
//! told only once it is durable: every reply waits for the changes that were queued before it.
//!
//! Each of these uses only those before it: [`state`]; [`leader`]; calling, reading and discarding a cluster; [`batches`];
//! a cluster's ending; loading what earlier leaders left; [`hosts`], [`placing`] and the [`Sweeper`].
//!
//! | job | done by |
//! |---|---|
//! | agents' links and leases | [`Hosts`] |
//! | closing hosts that would give wrong verdicts | [`health`] |
//! | accepting and ending batches | [`Batches`] |
//! | reading and packing verdicts | [`Verdicts`] |
//! | adding them up | [`Failures`] |
//! | storing searches | [`Searches`] |
//! | moving episodes from the queue to hosts | [`placing`] |
//! | clients' own clusters | [`Steering`] |
//! | reading a cluster | [`Inspector`] |
//! | moving clusters off drained hosts | [`draining`] |
//! | moving them off starved hosts | [`stragglers`] |
//! | streams from agents | [`streams`] |
//! | spreading uploads among agents | [`swarms`] |
//! | refusing orders that come late | [`orders`] |
//! | telling other controllers how many agents reach it | [`reach`] |
//! | tokens, shares and whose each thing is | [`teams`] |
//! | deleting what is old | [`Sweeper`] |
//! | deleting what lands after that | [`late_writes`] |
//! | a cluster's life from launch to verdict, which all of those share | [`Leader`] itself, in [`clusters`] |

mod batches;
mod clusters;
mod doomed;
mod draining;
mod health;
mod hosts;
mod inventory;
mod late_writes;
mod leader;
mod obeying;
mod orders;
mod placing;
mod reach;
mod state;
mod stored_trunks;
mod stragglers;
pub mod streams;
mod swarms;
mod sweeper;
mod teams;
#[cfg(test)]
pub mod tests;
mod uploads;
mod whereabouts;

pub use batches::{Batches, browsing::Choice, failures::Failures, searches::Searches, verdicts::Verdicts};
pub use clusters::{inspector::Inspector, recording::Keeper, steering::Steering};
pub use hosts::Hosts;
pub use inventory::lacking;
pub use late_writes::may_be_deleting;
pub use leader::Leader;
pub use lockstep_store::date;
pub use orders::{Moment, Sent, Try};
pub use reach::stored_reach;
pub use state::{Link, missing_upload, unknown_batch, unknown_cluster, uploads_of};
pub use sweeper::drop_deleted;
pub use teams::tokens::keep_revocations;
pub use whereabouts::{drop_drain_deadlines, keep_whereabouts, recorded};

use crate::{Controller, journal::Journal};
use lockstep_api::{ErrorKind, Result};
use orders::Orders;
use state::Farm;
use std::{convert::Infallible, sync::Arc, time::Duration};
use sweeper::Sweeper;

const REVIVAL_GAP: Duration = Duration::from_secs(1);

impl Leader {
    pub(crate) async fn load(controller: Arc<Controller>, journal: Journal) -> Result<Arc<Self>> {
        let leader = Self::new(controller, journal);
        let twins = leader.objects().find_twins(&leader.journal.state());
        twins.await?;
        let (hosts, batches) = (Hosts::of(&leader).load().await?, Batches::of(&leader).load().await?);
        let epoch = leader.journal.state().position().epoch;
        let mut farm = Farm { hosts: hosts.into(), batches: batches.into(), epoch, ..Farm::default() };
        leader.load_discarded(&mut farm).await?;
        leader.load_health(&mut farm).await?;
        leader.load_teams(&mut farm).await?;
        leader.load_uploads(&mut farm).await?;
        leader.load_clusters(&mut farm).await?;
        leader.load_stored_trunks().await?;
        let orders = Orders::load(leader.store()).await?;
        *leader.orders.lock() = orders;
        *leader.farm() = farm;
        Ok(leader)
    }

    /// Whatever takes the farm's lock has tasks of its own, so the caller's goes on accepting and committing meanwhile.
    pub(crate) async fn run(self: &Arc<Self>) -> Result<Infallible> {
        let [hearer, placer, watcher, keeper] = [(); 4].map(|()| self.clone());
        self.spawn_serial(async move { match Hosts::of(&hearer).keep_hearing().await {} });
        self.spawn_serial(async move { match placing::keep_placing(&placer).await {} });
        self.spawn(async move { match Hosts::of(&watcher).keep_watching_leases().await {} });
        self.spawn(async move { match keeper.keep_house().await {} });
        self.deposed.cancelled().await;
        Err(ErrorKind::Internal.because("a task has panicked"))
    }

    async fn keep_house(self: &Arc<Self>) -> Infallible {
        let sweeper = Sweeper::of(self);
        tokio::select! {
            never = self.keep_watching_owners() => never,
            never = self.keep_draining() => never,
            never = self.keep_judging_hosts() => never,
            never = self.keep_auditing() => never,
            never = self.keep_relieving_starved_hosts() => never,
            never = placing::keep_finishing(self) => never,
            never = Hosts::of(self).keep_freeing_stuck_clusters() => never,
            never = self.keep_reviving() => never,
            never = self.keep_trimming_trunks() => never,
            never = Verdicts::of(self).keep_packing() => never,
            never = Searches::of(self).keep_saving() => never,
            never = Searches::of(self).keep_watching() => never,
            never = self.keep_storing_reach() => never,
            never = Hosts::of(self).keep_knocking() => never,
            never = self.keep_deleting_late_writes() => never,
            never = sweeper.keep_sweeping() => never,
            never = sweeper.keep_deleting_strays() => never,
            never = self.keep_deleting_discarded() => never,
        }
    }

    /// Lets what is stranded go on once its objects are back, as after a late mount.
    async fn keep_reviving(self: &Arc<Self>) -> Infallible {
        loop {
            tokio::time::sleep(REVIVAL_GAP).await;
            self.revive_clusters().await;
            Batches::of(self).revive_all().await;
        }
    }
}
