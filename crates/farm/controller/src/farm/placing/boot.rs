//! Booting a batch's cluster once it has its hosts.

use super::replicas;
use crate::{
    farm::{
        batches::{Batches, searches::Searches},
        clusters::launch::Sharing,
        leader::Leader,
        state::{Cluster, Loss, uploads_of},
    },
    source::Slot,
};
use lockstep_api::{ClusterId, Error, ErrorKind, link::Keeping};
use lockstep_episode::{Episode, Follow, ForkPoint, PlanNs, Source};
use lockstep_record::recording::Unreadable;
use lockstep_search::Ancestor;
use std::{
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

const SLOW_START: Duration = Duration::from_secs(30);

pub struct Boot {
    pub cluster: ClusterId,
    pub batch: String,
    pub root: Slot,
    pub episode: Arc<Episode>,
    pub file: u32,
    pub seed: u64,
    pub date_ns: u64,
    pub past: Past,
    /// Where a base run's replica is to pause.
    pub until_ns: Option<PlanNs>,
    pub keeping: Keeping,
    pub sharing: Sharing,
    pub queued_since: Instant,
    /// Every host that the farm expects has refused it before.
    pub last_resort: bool,
}

/// What a cluster follows at first.
pub enum Past {
    /// Whatever its episode says.
    AsSubmitted,
    Ancestor(Ancestor),
    /// A head's recording, where that ends, and its forks.
    Head(Source, PlanNs, Vec<ForkPoint>),
}

impl Boot {
    pub async fn run(self, leader: Arc<Leader>) {
        match self.launch_and_note_delay(&leader).await {
            Ok(()) => {
                self.note_start(&leader);
                leader.controller.metrics.queue_waits.record(self.queued_since.elapsed());
                if let Some(prefix) = &self.sharing.prefix {
                    replicas::await_trunks(&leader, self.cluster, prefix).await;
                }
                if self.until_ns.is_some() {
                    replicas::arrive(&leader, self.cluster).await;
                }
            }
            Err((host, mut error)) => {
                let may_lack = !matches!(error.kind, ErrorKind::Unavailable | ErrorKind::BadInput);
                if may_lack && Batches::of(&leader).wait_if_lacking(&self.batch, &self.episode).await {
                    // That is no fault of the episode's.
                    error.kind = ErrorKind::Unavailable;
                } else if error.is_from_proxy() && self.files_can_be_read(&leader).await {
                    // Its link works and so does the store, so this is no outage.
                    error.kind = ErrorKind::Internal;
                }
                self.fail(&leader, host, error);
            }
        }
    }

    /// Starts that are stuck on some hosts must not use up what the leader allows for all.
    async fn launch_and_note_delay(&self, leader: &Arc<Leader>) -> Result<(), (String, Error)> {
        let mut launch = pin!(self.launch(leader));
        if let Ok(launched) = tokio::time::timeout(SLOW_START, &mut launch).await {
            return launched;
        }
        leader.farm().clusters.modify(self.cluster, |cluster| cluster.is_slow_to_start = true);
        leader.replan.notify_one();
        launch.await
    }

    async fn files_can_be_read(&self, leader: &Leader) -> bool {
        let uploads = Vec::from_iter(uploads_of(&mut [Episode::clone(&self.episode)]));
        leader.objects().missing_file(uploads).await == Ok(None)
    }

    async fn launch(&self, leader: &Arc<Leader>) -> Result<(), (String, Error)> {
        leader.await_placement(self.cluster).await.map_err(|error| (String::new(), error))?;
        let follow = match &self.past {
            Past::AsSubmitted => self.episode.follow.clone(),
            Past::Head(recording, end_ns, _) => {
                // If only the recording knows what cluster time that is, all of it is followed.
                let until_ns = self.episode.cluster_time_ns(*end_ns, None).unwrap_or(u64::MAX);
                Some(Follow { recording: recording.clone(), until_ns: Some(until_ns) })
            }
            Past::Ancestor(Ancestor { cluster, until_ns, .. }) => {
                let recording = Searches::of(leader).recording(&self.batch, *cluster).await;
                let recording = recording.map_err(|error| (String::new(), error))?;
                recording.map(|recording| Follow { recording, until_ns: Some(*until_ns) })
            }
        };
        let (seed, date_ns) = (Some(self.seed), Some(self.date_ns));
        let forks = if let Past::Head(.., forks) = &self.past
            && !self.episode.after_setup
        {
            forks
        } else {
            &self.episode.as_branch
        };
        let episode =
            || Episode { seed, date_ns, follow: follow.clone(), as_branch: forks.clone(), ..self.episode.outline() };
        leader
            .launch(self.cluster, episode, self.until_ns.map(|until_ns| until_ns.0), self.keeping, self.sharing.clone())
            .await
    }

    fn note_start(&self, leader: &Leader) {
        let farm = &mut *leader.farm();
        farm.warmth.note_launch(self.cluster);
        let hosts = farm.clusters.get(&self.cluster).map(Cluster::hosts).unwrap_or_default();
        if let Some(write) =
            farm.queue_mut(&self.batch).and_then(|queue| queue.note_start(&self.batch, self.file, &hosts))
        {
            leader.journal.write([write]);
        }
    }

    fn fail(self, leader: &Arc<Leader>, host: String, error: Error) {
        let (farm, mut loss) = (&mut *leader.farm(), Loss::from(error.clone()));
        // Its files were there when it was accepted, and one may be back by the time that it is looked for.
        let is_stores = matches!(error.kind, ErrorKind::NotFound | ErrorKind::Damaged);
        loss.of_host |= is_stores && matches!(self.past, Past::AsSubmitted);
        let hosts = farm.clusters.get(&self.cluster).map(Cluster::hosts).unwrap_or_default();
        if let Some(queue) = farm.queue_mut(&self.batch).filter(|_| error.kind == ErrorKind::BadInput) {
            match self.past {
                Past::AsSubmitted => {
                    queue.fitness.of(self.file).note_refusal(&hosts, &host);
                    if self.last_resort || Unreadable::is_so_everywhere(&error.message) {
                        queue.give_up(self.root);
                    }
                }
                // It may be only this recording that the host cannot follow, and the search has others.
                Past::Ancestor(_) => queue.give_up(self.root),
                Past::Head(..) => {}
            }
        }
        leader.fail(farm, self.cluster, loss);
    }
}
