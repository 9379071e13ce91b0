//! Closing and opening hosts, as [`Health`] decides, and having the work of those that are closed done elsewhere.

mod audits;
mod lost_failures;
mod runs;
mod survey;

use super::{
    date,
    leader::Leader,
    state::{Cluster, Farm, Finding, Health, Host, Loss, Origin, Peer, Recording, recording_key},
};
use crate::{source::Slot, store::Write};
use itertools::Itertools;
use lockstep_api::{Cause, ClusterId, Result};
use lockstep_state::Records;
use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};
use tokio::time::sleep;

const FOLDER: &str = "finding/";
const JUDGING_GAP: Duration = Duration::from_secs(1);

fn peers<'a>(hosts: impl IntoIterator<Item = (&'a String, &'a Host)>) -> Vec<Peer<'a>> {
    let living = hosts.into_iter().filter(|(_, host)| host.record.lost_at_s.is_none());
    living.map(|(name, host)| Peer { name, build: &host.record.agent.build, speed: host.load.speed }).collect()
}

/// Whether it takes all that it sees of its host from a recording that a client gave.
fn is_replay(cluster: &Cluster) -> bool {
    cluster.episode.follow.as_ref().is_some_and(|follow| follow.until_ns.is_none())
}

/// Which clusters go on beside those that are given up. Each is judged by its own lookups as it ends.
#[derive(Clone, Copy)]
enum Spared {
    None,
    Failed,
    /// Only base runs are given up, so that their branches can start elsewhere.
    AllButBoots,
}

impl Spared {
    fn covers(self, cluster: &Cluster) -> bool {
        match self {
            Self::None => false,
            Self::Failed => cluster.failure.is_some(),
            Self::AllButBoots => cluster.failure.is_some() || cluster.cut_off.is_some() || !cluster.is_trunk(),
        }
    }
}

fn loss(reason: String) -> Loss {
    Loss { of_sick_host: true, ..Loss::new(Cause::LostHost, reason) }
}

/// Gives a backup's records what has been found out about hosts since.
pub(super) fn keep_findings(records: &mut Records, found: &Records) -> Result<()> {
    let latest_s = |findings: &[Finding]| findings.iter().map(|finding| finding.at_s).max();
    for (name, findings) in found.all::<Vec<Finding>>(FOLDER)? {
        let key = format!("{FOLDER}{name}");
        if latest_s(&findings) > latest_s(&records.get::<Vec<_>>(&key)?.unwrap_or_default()) {
            records.apply([Write::put(key, &findings)]);
        }
    }
    Ok(())
}

impl Leader {
    pub(super) async fn load_health(&self, farm: &mut Farm) -> Result<()> {
        farm.health = Health::new(self.store().all(FOLDER).await?.into_iter().collect());
        Vec::from_iter(farm.hosts.keys().cloned()).iter().for_each(|name| farm.show_health(name));
        Ok(())
    }

    pub(super) async fn keep_judging_hosts(self: &Arc<Self>) -> Infallible {
        let speeds = async {
            loop {
                sleep(JUDGING_GAP).await;
                let farm = &mut *self.farm();
                let before_s = date().saturating_sub(self.controller.config.retention).as_secs();
                farm.health.forget(|name| farm.hosts.contains_key(name), before_s);
                self.judge_speeds(farm);
            }
        };
        let files = async {
            loop {
                sleep(JUDGING_GAP).await;
                self.look_again().await;
            }
        };
        tokio::select! { never = speeds => never, never = files => never }
    }

    pub(super) fn judge_speeds(self: &Arc<Self>, farm: &mut Farm) {
        farm.evidence.slow = farm.health.judge_speeds(&peers(&*farm.hosts), date().as_secs());
        farm.evidence.heard_hosts = farm.hosts.values().filter(|host| host.is_heard()).count();
        self.act_on_findings(farm);
    }

    /// Whether the operator has said that hosts need not have it.
    fn may_differ(&self, path: &str) -> bool {
        self.controller.config.may_differ.iter().any(|folder| Path::new(path).starts_with(folder))
    }

    /// Opens the hosts that have been given the files that they lacked.
    async fn look_again(self: &Arc<Self>) {
        let lacks = self.farm().health.lacks();
        if lacks.is_empty() {
            return;
        }
        let paths = Vec::from_iter(lacks.iter().map(|(_, path)| path.clone()).unique());
        let censuses = self.take_censuses(paths, |_| true).await;
        let farm = &mut *self.farm();
        // An operator may have opened one meanwhile.
        for (host, path) in farm.health.lacks().into_iter().filter(|lack| lacks.contains(lack)) {
            if self.may_differ(&path) {
                farm.health.reopen(&host);
            } else {
                farm.health.judge_file(&peers(&*farm.hosts), &host, &path, &censuses[&path], date().as_secs());
            }
        }
        self.judge_speeds(farm);
    }

    /// Stores what has changed, and has the work of hosts that have been closed done elsewhere.
    pub(super) fn act_on_findings(self: &Arc<Self>, farm: &mut Farm) {
        for (name, findings) in farm.health.take_changes() {
            let key = format!("{FOLDER}{name}");
            self.journal.write([if findings.is_empty() { Write::Delete(key) } else { Write::put(key, &findings) }]);
            let was = farm.hosts.get(&name).and_then(|host| host.flaw.clone());
            farm.show_health(&name);
            farm.evidence.forget_files();
            match farm.hosts.get(&name).and_then(|host| host.flaw.clone()) {
                now if now == was => {}
                Some(why) => {
                    tracing::warn!(host = name, why, "host closed");
                    self.controller.metrics.hosts_closed.inc();
                    let sways_all = findings.last().is_some_and(|finding| finding.flaw.sways_every_run());
                    // A stored base run says which files it saw, but not which host computed and timed it.
                    if sways_all {
                        self.distrust_stored_trunks();
                    }
                    let spared = if sways_all { Spared::None } else { Spared::AllButBoots };
                    self.clear_host(farm, &name, &format!("host {name} {why}"), spared);
                }
                None => tracing::info!(host = name, "host opened again"),
            }
            self.replan.notify_one();
        }
    }

    /// Clients' clusters stay, since they cannot run again.
    fn clear_host(self: &Arc<Self>, farm: &mut Farm, name: &str, reason: &str, spared: Spared) {
        for id in farm.clusters_on(name) {
            let Some(cluster) = farm.clusters.get(&id).filter(|it| !is_replay(it) && !spared.covers(it)) else {
                continue;
            };
            let Origin::Batch { batch, slot } = cluster.origin.clone() else { continue };
            if cluster.is_trunk() && cluster.horizon_ns.is_none() {
                self.give_up_trunk(farm, &batch, slot, &format!("its trunk ran on {reason}"), spared);
            } else {
                self.give_up_attempt(farm, id, reason);
            }
        }
    }

    /// One that is closing is judged as it ends.
    fn give_up_attempt(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, reason: &str) {
        match farm.clusters.get(&id).filter(|cluster| !cluster.life.is_closing()) {
            Some(cluster) if cluster.is_trunk() && cluster.cut_off.is_none() => self.discard(farm, id, Vec::new()),
            Some(_) => self.fail(farm, id, loss(reason.to_owned())),
            None => {}
        }
    }

    /// Has a base run boot again, and gives up what has grown from it on any host.
    fn give_up_trunk(self: &Arc<Self>, farm: &mut Farm, batch: &str, slot: Slot, reason: &str, spared: Spared) {
        let Some(open) = farm.queue_mut(batch).and_then(|queue| queue.open_mut(slot)) else { return };
        (open.recorded, open.refused) = Default::default();
        if std::mem::replace(&mut open.recording, Recording::None) != Recording::None {
            self.journal.write([Write::Delete(recording_key(batch, slot.root()))]);
        }
        farm.agenda.add_job(batch, slot.root());
        let is_kin = |it: &Cluster| matches!(it.origin, Origin::Batch { slot: its, .. } if its.root() == slot.root());
        for id in
            Vec::from_iter(farm.clusters.of(batch).filter(|(_, it)| is_kin(it) && !spared.covers(it)).map(|(id, _)| id))
        {
            self.give_up_attempt(farm, id, reason);
        }
    }
}

impl Farm {
    pub(super) fn show_health(&mut self, name: &str) {
        let flaw = self.health.why_closed(name).map(|finding| finding.why.clone());
        self.hosts.get_mut(name).into_iter().for_each(|host| host.flaw.clone_from(&flaw));
    }
}
