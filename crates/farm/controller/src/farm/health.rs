//! Gathering evidence about hosts, and acting on what [`Health`] makes of it.
//!
//! A run's verdict counts only once other hosts have been asked for the files that it lacked. That is done for every run,
//! whatever its outcome, so running one again favours no outcome.

use super::{
    leader::{Leader, date},
    state::{
        Census, Censuses, Cluster, Farm, Health, Host, Loss, Origin, Peer, Recording, Ruling, Standing, out_of_reach,
        recording_key,
    },
};
use crate::{source::Slot, store::Write};
use futures_util::future::join_all;
use itertools::Itertools;
use lockstep_api::{
    Cause, ClusterId, Record, Report, Result,
    link::{Answer, PartState, Request, SILENCE},
    word,
};
use lockstep_record::AbsentFiles;
use rand::seq::IteratorRandom;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const FOLDER: &str = "finding/";
const JUDGING_GAP: Duration = Duration::from_secs(1);
/// Most paths are on no host. The whole farm is asked only for those that one of so many hosts has.
const PANEL: usize = 4;
/// A host that has not answered by then has no say.
const ANSWER_PATIENCE: Duration = Duration::from_secs(10);
const ASKING_GAP: Duration = Duration::from_millis(50);

fn peers<'a>(hosts: impl IntoIterator<Item = (&'a String, &'a Host)>) -> Vec<Peer<'a>> {
    let living = hosts.into_iter().filter(|(_, host)| host.record.lost_at_s.is_none());
    living.map(|(name, host)| Peer { name, build: &host.record.agent.build, speed: host.load.speed }).collect()
}

/// Whether it takes all that it sees of its host from a recording that a caller gave.
fn is_replay(cluster: &Cluster) -> bool {
    cluster.episode.follow.as_ref().is_some_and(|follow| follow.until_ns.is_none())
}

fn loss(reason: String) -> Loss {
    Loss { of_sick_host: true, ..Loss::new(Cause::LostHost, reason) }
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
            farm.health.judge_file(&peers(&*farm.hosts), &host, &path, &censuses[&path], date().as_secs());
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
                    self.clear_host(farm, &name, &format!("host {name} {why}"));
                }
                None => tracing::info!(host = name, "host opened again"),
            }
            self.replan.notify_one();
        }
    }

    /// Callers' clusters stay, since they cannot run again.
    fn clear_host(self: &Arc<Self>, farm: &mut Farm, name: &str, reason: &str) {
        for id in farm.clusters_on(name) {
            let Some(cluster) = farm.clusters.get(&id).filter(|it| !is_replay(it)) else { continue };
            let Origin::Batch { batch, slot } = cluster.origin.clone() else { continue };
            if cluster.is_trunk() && cluster.horizon_ns.is_none() {
                self.give_up_trunk(farm, &batch, slot, &format!("its trunk ran on {reason}"));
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

    /// Has a trunk boot again, and gives up all that has grown from it on any host.
    fn give_up_trunk(self: &Arc<Self>, farm: &mut Farm, batch: &str, slot: Slot, reason: &str) {
        let Some(open) = farm.queue_mut(batch).and_then(|queue| queue.open_mut(slot)) else { return };
        (open.recorded, open.refused) = Default::default();
        if std::mem::replace(&mut open.recording, Recording::None) != Recording::None {
            self.journal.write([Write::Delete(recording_key(batch, slot.root()))]);
        }
        farm.agenda.add_job(batch, slot.root());
        let is_kin = |it: &Cluster| matches!(it.origin, Origin::Batch { slot: its, .. } if its.root() == slot.root());
        for id in Vec::from_iter(farm.clusters.of(batch).filter(|(_, it)| is_kin(it)).map(|(id, _)| id)) {
            self.give_up_attempt(farm, id, reason);
        }
    }

    /// Judges the hosts of a cluster whose parts have all ended, and then goes on, at once if no host need be asked.
    pub(super) fn examine(
        self: &Arc<Self>,
        farm: &mut Farm,
        id: ClusterId,
        then: fn(&Arc<Self>, &mut Farm, ClusterId),
    ) {
        let absent = farm.take_absent_files(id);
        let (mut known, mut unknown, lately) = (Censuses::new(), Vec::new(), farm.evidence.fresh());
        for path in absent.iter().flat_map(|(_, absent)| absent.all()) {
            match lately.get(path) {
                Some(census) if census.have.is_empty() => {}
                Some(census) => _ = known.insert(path.clone(), census.clone()),
                None => unknown.push(path.clone()),
            }
        }
        if unknown.is_empty() {
            self.judge_run(farm, id, &absent, &known);
            return then(self, farm, id);
        }
        let leader = self.clone();
        self.spawn(async move {
            known.extend(leader.survey(unknown, &absent[0].0).await);
            let farm = &mut *leader.farm();
            leader.judge_run(farm, id, &absent, &known);
            then(&leader, farm, id);
        });
    }

    /// Finds which hosts have these paths, which this one was seen to lack.
    async fn survey(&self, paths: Vec<String>, lacking: &str) -> Censuses {
        let began = Instant::now();
        let (panel, hosts) = {
            let farm = self.farm();
            let open = farm.hosts.iter().filter(|(name, host)| host.is_open() && *name != lacking);
            (open.map(|(name, _)| name.clone()).choose_multiple(&mut rand::rng(), PANEL), peers(&*farm.hosts).len())
        };
        let mut censuses =
            self.take_censuses(paths, |name| panel.len() < PANEL || panel.iter().any(|it| it == name)).await;
        let is_open_question = |census: &Census| !census.have.is_empty() || census.lack.is_empty();
        let open = Vec::from_iter(censuses.iter().filter(|(_, it)| is_open_question(it)).map(|(path, _)| path.clone()));
        if panel.len() == PANEL && !open.is_empty() {
            censuses.extend(self.take_censuses(open, |_| true).await);
        }
        let farm = &mut *self.farm();
        // What the others did not say, they may say to the next run.
        let is_whole = |Census { have, lack }: &Census| match have.is_empty() {
            true => lack.len() >= hosts.min(PANEL),
            false => have.len() + lack.len() >= hosts,
        };
        if peers(&*farm.hosts).len() == hosts {
            farm.evidence.keep(began, censuses.iter().filter(|(_, census)| is_whole(census)));
        }
        censuses
    }

    async fn take_censuses(&self, paths: Vec<String>, is_asked: impl Fn(&str) -> bool) -> Censuses {
        let hosts =
            Vec::from_iter(peers(&*self.farm().hosts).iter().map(|it| it.name.to_owned()).filter(|it| is_asked(it)));
        let answers =
            join_all(hosts.iter().map(|host| timeout(ANSWER_PATIENCE, self.ask_for_files(host, &paths)))).await;
        let mut censuses = vec![Census::default(); paths.len()];
        for (host, answer) in hosts.iter().zip(answers) {
            let Ok(Ok(Answer::Found(found))) = answer else { continue };
            for (census, is_there) in censuses.iter_mut().zip(found).filter_map(|(census, it)| Some((census, it?))) {
                if is_there { &mut census.have } else { &mut census.lack }.insert(host.clone());
            }
        }
        paths.into_iter().zip(censuses).collect()
    }

    /// It waits for a host only while that is heard, or is likely to be dialling, as after a change of leader.
    async fn ask_for_files(&self, name: &str, paths: &[String]) -> Result<Answer> {
        let is_silent =
            || self.farm().hosts.get(name).is_none_or(|host| !host.is_heard() || host.load.has_disk_stalled);
        let is_dialling = || {
            let farm = self.farm();
            let are_most_away = || 2 * farm.evidence.heard_hosts < peers(&*farm.hosts).len();
            farm.hosts
                .get(name)
                .is_some_and(|host| host.may_be_dialling() && (host.silence < SILENCE || are_most_away()))
        };
        while is_dialling() {
            sleep(ASKING_GAP).await;
        }
        let call = self.farm().call_host(name, ClusterId(0), Request::LookFor(paths.to_vec()));
        let silence = async {
            sleep(ASKING_GAP).await;
            while !is_silent() {
                sleep(ASKING_GAP).await;
            }
        };
        tokio::select! { answer = call => answer, () = silence => Err(out_of_reach(name)) }
    }

    /// Makes a batch's run a lost attempt if one of its hosts is closed, and otherwise notes what is in doubt.
    fn judge_run(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, absent: &[(String, AbsentFiles)], found: &Censuses) {
        let Some(cluster) = farm.clusters.get(&id).filter(|cluster| !is_replay(cluster)) else { return };
        let (hosts, origin, follows) = (cluster.hosts(), cluster.origin.clone(), farm.follows_earlier_run(id));
        let census = |path: &String| found.get(path).filter(|census| !census.have.is_empty());
        let (mut rulings, mut inherited) = (Vec::new(), None);
        for (host, absent) in absent {
            for (path, census) in absent.here.iter().filter_map(|path| Some((path, census(path)?))) {
                let ruling = farm.health.judge_file(&peers(&*farm.hosts), host, path, census, date().as_secs());
                rulings.push((host, ruling));
            }
            let judge =
                |path: &String| census(path).and_then(|it| Health::judge_inherited(&peers(&*farm.hosts), path, it));
            inherited = inherited.or_else(|| absent.inherited.iter().filter(|_| !follows).find_map(judge));
        }
        rulings.extend(hosts.iter().filter_map(|host| Some((host, farm.evidence.slow.get(host)?.clone()))));
        let doubt = |(host, ruling)| match ruling {
            Ruling::Doubted(why) => Some((host, why)),
            _ => None,
        };
        let doubts = rulings.into_iter().filter_map(doubt).unique_by(|(host, _)| *host);
        let mut notices = Vec::from_iter(doubts.map(|(host, why)| {
            format!("host {host} {why}; the farm cannot tell which is right, so this verdict stands")
        }));
        let closed = hosts.iter().find_map(|host| Some(format!("host {host} {}", farm.health.why_closed(host)?.why)));
        let is_inherited = closed.is_none();
        match (closed.or(inherited), origin) {
            (Some(reason), Origin::Batch { batch, slot }) => {
                let cluster = farm.clusters.get_mut(&id).expect("it was there");
                let (outcome, is_head) =
                    (outcome_in_words(cluster), cluster.is_trunk() && cluster.horizon_ns.is_none());
                cluster.loss.get_or_insert_with(|| loss(format!("{reason}{outcome}")));
                if is_inherited || is_head {
                    self.give_up_trunk(farm, &batch, slot, &reason);
                }
            }
            (Some(reason), Origin::Caller { .. }) => notices = vec![format!("{reason}, so this verdict may be wrong")],
            (None, _) => {}
        }
        farm.clusters.modify(id, |cluster| cluster.host_notices = notices);
        self.act_on_findings(farm);
    }
}

/// What the report of the next attempt keeps of this one.
fn outcome_in_words(cluster: &Cluster) -> String {
    let Record { outcome: Some(outcome), reason, .. } = Record::merge(cluster.records().cloned()) else {
        return String::new();
    };
    format!("; the outcome there was {}{}", word(outcome), reason.map(|why| format!(": {why}")).unwrap_or_default())
}

impl Farm {
    pub(super) fn show_health(&mut self, name: &str) {
        let flaw = self.health.why_closed(name).map(|finding| finding.why.clone());
        self.hosts.get_mut(name).into_iter().for_each(|host| host.flaw.clone_from(&flaw));
    }

    /// Each host of a cluster with what its part lacked, unless there is no verdict to judge or no host to ask.
    fn take_absent_files(&mut self, id: ClusterId) -> Vec<(String, AbsentFiles)> {
        let Some(cluster) = self.clusters.get_mut(&id) else { return Vec::new() };
        let mut absent = Vec::new();
        for part in &mut cluster.parts {
            if let Standing::Held(PartState::Ended(record, _)) = &mut part.standing {
                absent.push((part.host.clone(), std::mem::take(&mut record.absent_files)));
            }
        }
        if cluster.loss.is_some() || is_replay(cluster) || self.hosts.len() < 2 { Vec::new() } else { absent }
    }

    /// Whether its job is to go on from a run that already has its verdict, as in a search, with the files that that saw.
    fn follows_earlier_run(&mut self, id: ClusterId) -> bool {
        self.job_of(id).is_none_or(|open| open.job.ancestor.is_some() || open.job.episode.follow.is_some())
    }

    /// Puts in a cluster's report what is known of its hosts as it ends.
    pub(super) fn describe_hosts(&self, id: ClusterId, report: &mut Report) {
        let cluster = &self.clusters[&id];
        let speed = |name: String| Some(self.hosts.get(&name)?.load.speed).filter(|it| *it > 0).map(|it| (name, it));
        report.host_speeds = cluster.hosts().into_iter().filter_map(speed).collect();
        report.host_notices.clone_from(&cluster.host_notices);
        (report.ended_at_s, report.compared_hosts) = (Some(date().as_secs()), self.evidence.heard_hosts);
    }
}
