//! Judging a run's hosts before its verdict counts.
//!
//! That is done for every run, whatever its outcome, so running one again favours no outcome.

use super::{Spared, is_replay, loss, peers};
use crate::farm::{
    date,
    leader::Leader,
    state::{Censuses, Cluster, Farm, Finding, Flaw, Health, Loss, Origin, Ruling, Standing},
};
use itertools::Itertools;
use lockstep_api::{Cause, ClusterId, Outcome, Record, Report, link::PartState, word};
use lockstep_record::{Lookups, module_folder};
use std::sync::Arc;

/// Of the files that one attempt lacked and most hosts have, its loss keeps this many.
const MOST_LACKS: usize = 8;
/// After so many void attempts, the last of them on other hosts if there were any, no host is likely to have all its files.
const MOST_VOIDED: usize = 3;
const TOO_MANY: &str = "it looked in vain for so many of its host's files that other hosts were asked for only some";

type Then = fn(&Arc<Leader>, &mut Farm, ClusterId);

impl Leader {
    /// Judges the hosts of a cluster whose shards have all ended, and then goes on, at once if no host need be asked.
    pub(in crate::farm) fn examine(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, then: Then) {
        let Some(cluster) = farm.clusters.get_mut(&id) else { return };
        for part in &mut cluster.parts {
            if let Standing::Held(PartState::Ended(record, _)) = &mut part.standing {
                let mut lookups = std::mem::take(&mut record.lookups);
                lookups.add_modules(&farm.evidence.modules);
                cluster.lookups.push((part.host.clone(), lookups));
            }
        }
        for (host, mut lookups) in std::mem::take(&mut cluster.told_lookups) {
            if cluster.lookups.iter().all(|(own, lookups)| *own != host || *lookups == Lookups::default()) {
                lookups.add_modules(&farm.evidence.modules);
                cluster.lookups.push((host, lookups));
            }
        }
        if cluster.loss.is_some() && cluster.failure.is_none() || is_replay(cluster) || farm.hosts.len() < 2 {
            return then(self, farm, id);
        }
        let (mut known, mut unknown, lately) = (Censuses::new(), Vec::new(), farm.evidence.fresh());
        for path in cluster.lookups.iter().flat_map(|(_, lookups)| lookups.in_question()).unique() {
            match lately.get(path) {
                _ if self.may_differ(path) => {}
                Some(census) if census.have.is_empty() => {}
                Some(census) => _ = known.insert(path.clone(), census.clone()),
                None => unknown.push(path.clone()),
            }
        }
        if unknown.is_empty() {
            self.judge_run(farm, id, &known);
            return then(self, farm, id);
        }
        let (leader, host) = (self.clone(), cluster.parts[0].host.clone());
        self.spawn(async move {
            known.extend(leader.survey(unknown, &host).await.into_iter().filter(|(_, census)| !census.have.is_empty()));
            let farm = &mut *leader.farm();
            leader.judge_run(farm, id, &known);
            then(&leader, farm, id);
        });
    }

    /// Makes a batch's run a lost attempt if it missed a file that most hosts have, or ran on a host that is slow or
    /// computes wrongly. Otherwise it notes what is in doubt. `elsewhere` has the files that it lacked and some host has.
    fn judge_run(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, elsewhere: &Censuses) {
        let follows_earlier_run = !elsewhere.is_empty() && farm.follows_earlier_run(id);
        let Some(cluster) = farm.clusters.get(&id) else { return };
        let (mut rulings, mut lacks) = (Vec::new(), Vec::new());
        for (host, lookups) in &cluster.lookups {
            let peers = if elsewhere.is_empty() { Vec::new() } else { peers(&*farm.hosts) };
            let with_census = |path| elsewhere.get_key_value(path);
            let modules = lookups.unimported.iter().filter_map(with_census).filter(|(_, it)| it.lack.contains(host));
            let own = Vec::from_iter(lookups.absent.iter().filter_map(with_census).chain(modules));
            for (path, census) in &own {
                rulings.push((host, farm.health.judge_file(&peers, host, path, census, date().as_secs())));
            }
            let inherited = lookups.hidden.iter().filter(|_| !follows_earlier_run).filter_map(with_census);
            for (path, census) in own.into_iter().chain(inherited) {
                let Some(why) = Health::why_needed(&peers, path, census) else { continue };
                let whose =
                    if census.lack.contains(host) { format!("host {host}") } else { "it began on a host that".into() };
                lacks.push((looked_for(lookups, path), format!("{whose} {why}")));
            }
            // The other hosts may not have answered this time.
            if let Some(Finding { flaw: Flaw::Lacks(path), why, .. }) = farm.health.why_closed(host)
                && lookups.in_question().any(|own| own == path)
                && !self.may_differ(path)
            {
                lacks.push((looked_for(lookups, path), format!("host {host} {why}")));
            }
        }
        let hosts = || cluster.parts.iter().map(|part| &part.host);
        let is_sound = |host: &String| farm.health.why_closed(host).is_none();
        let voided = farm.lost_attempts(cluster).iter().filter(|loss| loss.of_sick_host).count();
        let incurable = (voided >= MOST_VOIDED && hosts().all(is_sound)).then(|| std::mem::take(&mut lacks));
        rulings.extend(hosts().filter_map(|host| Some((host, farm.evidence.slow.get(host)?.clone()))));
        let earlier = farm.resumed_from(cluster);
        let unfit = |host: &String| farm.health.why_closed(host).filter(|finding| finding.flaw.sways_every_run());
        let closed = hosts().chain(&earlier).find_map(|host| Some(format!("host {host} {}", unfit(host)?.why)));
        let spared = if closed.is_some() { Spared::None } else { Spared::Failed };
        let is_head = cluster.is_trunk() && cluster.horizon_ns.is_none();
        match (closed.or_else(|| Some(lacks.first()?.1.clone())), cluster.origin.clone()) {
            (None, _) => {
                let cut = cluster.lookups.iter().any(|(_, lookups)| lookups.is_cut).then(|| TOO_MANY.to_owned());
                let stands = |(_, why)| vec![format!("{why}; other attempts did no better, so this verdict stands")];
                let doubts = incurable.into_iter().flatten().next().map_or_else(|| doubts(rulings), stands);
                let notices = Vec::from_iter(doubts.into_iter().chain(cut));
                farm.clusters.modify(id, |cluster| cluster.host_notices = notices);
            }
            (Some(reason), Origin::Caller { .. }) => {
                let notice = format!("{reason}, so this verdict may be wrong");
                farm.clusters.modify(id, |cluster| cluster.host_notices = vec![notice]);
            }
            (Some(reason), Origin::Batch { batch, slot }) => {
                // A branch may have its miss from its base run.
                let spoils_trunk = is_head || !lacks.is_empty() && slot.branch.is_some();
                let lacks = lacks.into_iter().map(|(path, _)| path).unique().take(MOST_LACKS).collect();
                farm.clusters.modify(id, |cluster| cluster.loss = Some(loss_with_outcome(cluster, &reason, lacks)));
                if spoils_trunk {
                    self.give_up_trunk(farm, &batch, slot, &reason, spared);
                }
            }
        }
        self.act_on_findings(farm);
    }
}

/// A run that lacks a module has looked only for its folder.
fn looked_for(lookups: &Lookups, path: &String) -> String {
    module_folder(path).filter(|_| lookups.unimported.contains(path)).unwrap_or(path).to_owned()
}

/// A notice for each host that is in doubt.
fn doubts(rulings: Vec<(&String, Ruling)>) -> Vec<String> {
    let doubts = rulings
        .into_iter()
        .filter_map(|(host, it)| if let Ruling::Doubted(why) = it { Some((host, why)) } else { None });
    let notice =
        |(host, why)| format!("host {host} {why}; the farm cannot tell which is right, so this verdict stands");
    doubts.unique_by(|(host, _)| *host).map(notice).collect()
}

/// What the report of the next attempt keeps of this one.
fn loss_with_outcome(cluster: &Cluster, why: &str, lacks: Vec<String>) -> Loss {
    let mut record = Record::merge(cluster.records().cloned());
    cluster.failure.iter().for_each(|failure| record.take_over(failure.clone()));
    let Record { outcome, reason, .. } = record;
    let reason = reason.map(|reason| format!(": {reason}")).unwrap_or_default();
    let failed_without = if matches!(outcome, Some(Outcome::Fail | Outcome::Timeout)) { lacks } else { Vec::new() };
    Loss { failed_without, ..loss(format!("{why}; the outcome there was {}{reason}", word(outcome))) }
}

impl Cluster {
    /// A run may look for a missing file only once it has failed, as for a debugger. So a failure that was given up with
    /// its host is explained only by a run that needs one of the same files, and any other is no pass.
    pub(in crate::farm) fn weigh_lost_failures(&self, losses: &[Loss], record: &mut Record) {
        let is_used = |path: &String| self.lookups.iter().any(|(_, lookups): &(_, Lookups)| lookups.has(path));
        let unexplained = losses.iter().map(|loss| &loss.failed_without).filter(|paths| !paths.iter().any(is_used));
        if let Some(path) = unexplained.flatten().next().filter(|_| record.outcome.is_some_and(Outcome::is_clean)) {
            let why = "this one passed and never looked for that, so the failure may be real";
            let path = path.escape_debug();
            record.end(Cause::Unchecked, format_args!("an earlier attempt failed on a host that lacks {path}; {why}"));
        }
    }
}

impl Farm {
    /// Whether its job is to go on from a run that already has its verdict, as in a search, with the files that that saw.
    fn follows_earlier_run(&mut self, id: ClusterId) -> bool {
        self.job_of(id).is_none_or(|open| open.job.ancestor.is_some() || open.job.episode.follow.is_some())
    }

    /// The hosts of a run's lost attempts, if it went on from a checkpoint. Its past is their work.
    pub(in crate::farm) fn resumed_from(&self, cluster: &Cluster) -> Vec<String> {
        let losses = self.lost_attempts(cluster).iter().filter(|_| cluster.records().any(|it| it.resumed.is_some()));
        losses.flat_map(|loss| &loss.hosts).unique().cloned().collect()
    }

    /// Puts in a cluster's report what is known of its hosts as it ends.
    pub(in crate::farm) fn describe_hosts(&self, id: ClusterId, report: &mut Report) {
        let cluster = &self.clusters[&id];
        let speed = |name: String| Some(self.hosts.get(&name)?.load.speed).filter(|it| *it > 0).map(|it| (name, it));
        report.host_speeds = cluster.hosts().into_iter().filter_map(speed).collect();
        report.host_notices.clone_from(&cluster.host_notices);
        (report.ended_at_s, report.compared_hosts) = (Some(date().as_secs()), self.evidence.heard_hosts);
    }
}
