//! Replaying a few runs on other hosts, after their verdicts, to find a host that computes wrongly.
//!
//! A replay is a cluster of no real batch, of which the store never hears. So a later leader just has it removed.

use super::peers;
use crate::farm::{
    clusters::launch::Sharing,
    date,
    leader::Leader,
    state::{Audit, Cluster, Farm, Origin, odd_one_out},
};
use crate::source::Slot;
use futures_util::future::join_all;
use itertools::Itertools;
use lockstep_api::{ClusterId, Outcome, Record, link::Keeping};
use lockstep_episode::{Episode, Follow};
use lockstep_placing::{Demand, Kind};
use rand::seq::SliceRandom;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

/// No client can give a batch this name.
const BATCH: &str = "(audits)";
const GAP: Duration = Duration::from_millis(250);
/// After a replay has differed, up to so many hosts replay the run, its own included.
const PANEL: usize = 5;
/// One host must be the odd one out so often in a row. A run that differs by chance does that less than once in 2,000 times.
const ROUNDS: usize = 5;
/// A replay that takes longer than this and ten times what was expected shows nothing.
const PATIENCE: Duration = Duration::from_secs(60);

/// One run's replays.
struct Auditor<'a> {
    leader: &'a Arc<Leader>,
    run: &'a Audit,
    episode: Arc<Episode>,
    spent: Duration,
}

impl Farm {
    /// The open hosts that should replay a host's runs exactly, in a random order, and one for each other machine.
    fn witnesses_of(&self, name: &str) -> Vec<String> {
        let Some(own) = self.hosts.get(name).filter(|own| own.is_open()) else { return Vec::new() };
        let mut others = Vec::from_iter(
            self.hosts.values().filter(|host| host.is_open() && host.load.cpu_kind == own.load.cpu_kind),
        );
        others.shuffle(&mut rand::rng());
        let (own, others) = (&own.record.agent, others.into_iter().map(|host| &host.record.agent));
        let others = others.filter(|it| it.build == own.build && it.machine != own.machine);
        others.unique_by(|it| it.machine).map(|it| it.name.clone()).collect()
    }
}

impl Leader {
    /// Takes in a batch's run that is getting its verdict.
    pub(in crate::farm) fn offer_for_audit(&self, farm: &mut Farm, id: ClusterId, record: &Record) {
        let (Some(cluster), share) = (farm.clusters.get(&id), self.controller.config.audit_share) else { return };
        let took = cluster.placed.elapsed();
        farm.audits.earn(took.mul_f64(share));
        if let ([part], Some(outcome @ (Outcome::Pass | Outcome::Fail | Outcome::Timeout))) =
            (&cluster.parts[..], record.outcome)
            && record.not_replayable.is_none()
            && !super::is_replay(cluster)
            && !cluster.is_trunk()
        {
            // A branch replays from the boot.
            let cost = took.max(Duration::from_nanos(record.busy_ns));
            farm.audits.offer(Audit {
                cluster: id,
                host: part.host.clone(),
                has_passed: outcome == Outcome::Pass,
                cost,
            });
        }
    }

    pub(in crate::farm) async fn keep_auditing(self: &Arc<Self>) -> Infallible {
        loop {
            sleep(GAP).await;
            while let Some(run) = { self.farm().audits.take_due() } {
                let leader = self.clone();
                self.spawn(async move {
                    let spent = leader.audit(&run).await.unwrap_or_default();
                    leader.farm().audits.settle(&run, spent);
                });
            }
        }
    }

    /// Gives the time that its replays took.
    async fn audit(self: &Arc<Self>, run: &Audit) -> Option<Duration> {
        // Two hosts that disagree show nothing about either.
        let witnesses = Some(self.farm().witnesses_of(&run.host)).filter(|all| all.len() >= 2)?;
        let (recording, ran) = self.upload_recording(run.cluster).await.ok()?;
        let episode = Episode { follow: Some(Follow { recording, until_ns: None }), spread: None, ..ran };
        let mut auditor = Auditor { leader: self, run, episode: Arc::new(episode), spent: Duration::ZERO };
        if let [(_, has_repeated)] = auditor.replay_on(&witnesses[..1]).await[..] {
            self.controller.metrics.count_audit(has_repeated);
            if !has_repeated {
                auditor.inquire([run.host.clone()].into_iter().chain(witnesses).take(PANEL).collect()).await;
            }
        }
        Some(auditor.spent)
    }

    /// Ends a cluster whose shards are over, if it is an audit's, and says whether it is.
    pub(in crate::farm) fn end_audit(self: &Arc<Self>, farm: &mut Farm, id: ClusterId) -> bool {
        let Some(cluster) = farm.clusters.get_mut(&id) else { return false };
        let Some(auditor) = cluster.audit.take() else { return false };
        if let Some(record) = cluster.records().next().filter(|_| cluster.loss.is_none()) {
            let _ = auditor.send(record.clone());
        }
        self.discard(farm, id, Vec::new());
        true
    }
}

impl Auditor<'_> {
    /// Follows a replay that has differed.
    async fn inquire(&mut self, panel: Vec<String>) {
        let (first, Audit { cluster, host, .. }) = (self.replay_on(&panel).await, self.run);
        tracing::warn!(%cluster, host, replays = ?first, "a replay differed from its run");
        let (panel, mut odd) = (Vec::from_iter(first.iter().map(|(name, _)| name.clone())), odd_one_out(&first));
        for _ in 1..ROUNDS {
            if odd.is_some() && self.replay_on(&panel).await != first {
                odd = None;
            }
        }
        let (farm, now_s) = (&mut *self.leader.farm(), date().as_secs());
        let others = Vec::from_iter(first.iter().filter(|(name, _)| name != host));
        let is_closed =
            odd.is_some_and(|odd| farm.health.convict(&peers(&*farm.hosts), odd, *cluster, panel.len() - 1, now_s));
        if !is_closed && others.len() >= 2 && others.iter().all(|(_, has_repeated)| !has_repeated) {
            farm.health.note_unrepeated(host, *cluster, others.len(), now_s);
        }
        self.leader.act_on_findings(farm);
    }

    /// Whether each host has repeated the run. One that could not replay it to an end is left out.
    async fn replay_on(&mut self, hosts: &[String]) -> Vec<(String, bool)> {
        let timed = async |host: &String| {
            let began = Instant::now();
            (self.replay(host).await.map(|has_repeated| (host.clone(), has_repeated)), began.elapsed())
        };
        let (results, times): (Vec<_>, Vec<_>) = join_all(hosts.iter().map(timed)).await.into_iter().unzip();
        self.spent += times.into_iter().sum::<Duration>();
        results.into_iter().flatten().collect()
    }

    async fn replay(&self, host: &str) -> Option<bool> {
        let (leader, id, began) = (self.leader, ClusterId::random(), Instant::now());
        let ended = self.place(&mut leader.farm(), id, host)?;
        let run = async {
            leader.launch(id, || self.episode.outline(), None, Keeping::Nothing, Sharing::default()).await.ok()?;
            ended.await.ok()
        };
        let is_open = || leader.farm().hosts.get(host).is_some_and(|host| host.is_open());
        let give_up = async {
            while is_open() && began.elapsed() < PATIENCE + 10 * self.run.cost {
                sleep(GAP).await;
            }
        };
        let record = tokio::select! { record = run => record, () = give_up => None };
        let farm = &mut *leader.farm();
        if farm.clusters.contains_key(&id) {
            leader.discard(farm, id, Vec::new());
        }
        let record = record?;
        (record.differed || record.outcome? != Outcome::ClusterFailed).then_some(!record.differed)
    }

    /// It needs the memory, but does not wait for a core, or a busy farm would replay nothing.
    fn place(&self, farm: &mut Farm, id: ClusterId, host: &str) -> Option<oneshot::Receiver<Record>> {
        let kind = Kind::of(&self.episode);
        let (demand, size) = (farm.demands.of_boot(kind, false), farm.demands.size(kind, false));
        let host = farm.plan().try_place_alone(Demand { cores: 0.0, ..demand }, size, |name| name == host)?;
        let origin = Origin::Batch { batch: BATCH.to_owned(), slot: Slot { job: 0, trunk: 0, branch: None } };
        let ((audit, ended), cluster) =
            (oneshot::channel(), Cluster::new(origin, self.episode.clone(), kind, vec![host], demand));
        farm.clusters.insert(id, Cluster { audit: Some(audit), ..cluster });
        Some(ended)
    }
}
