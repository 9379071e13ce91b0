//! Agents: their leases, and what they report.

#[cfg(test)]
pub mod fake;
mod inbox;
mod knocking;
pub mod leases;
mod left;
mod misplaced;
pub mod stuck;

use super::{
    date,
    leader::Leader,
    orders::Subject,
    state::{Cluster, Drain, Farm, HOST_FOLDER, Heard, Host, HostRecord, Link, Loss, Mail, Part, Standing},
};
use lockstep_api::{
    self as api, Cause, ClusterId, ErrorKind, HostState, Result,
    link::{Agent, Failed, Load, PartState, ToAgent, ToController},
    moving,
};
use lockstep_liveness::{Event, HostLiveness};
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    net::SocketAddr,
    sync::Arc,
};

const RESTARTED: &str = "its agent started again";

impl Farm {
    fn hang_up(&mut self, link: &Arc<Link>) {
        link.closed.cancel();
        if let Some(host) = self.hosts.get_mut(&link.host).filter(|host| host.is_on(link)) {
            host.liveness.take(Event::HungUp);
            host.unlink();
        }
    }

    /// A few agents on other machines, from among those whose names come next.
    fn witnesses(&self, name: &str) -> Vec<SocketAddr> {
        let machine = self.hosts[name].record.agent.machine;
        let later = &self.hosts[self.hosts.get_index_of(name).unwrap_or(0)..];
        let next = later.iter().chain(&*self.hosts).take(self.hosts.len().min(16));
        let others = next.map(|(_, host)| host).filter(|host| host.is_heard() && host.record.agent.machine != machine);
        others.map(|host| host.record.agent.address).take(5).collect()
    }
}

/// The farm's agents.
#[derive(Clone, Copy)]
pub struct Hosts<'a> {
    leader: &'a Arc<Leader>,
}

impl<'a> Hosts<'a> {
    pub fn of(leader: &'a Arc<Leader>) -> Self {
        Self { leader }
    }

    /// Each host gets a whole lease in which to find the new leader.
    pub(super) async fn load(self) -> Result<BTreeMap<String, Host>> {
        Ok(self
            .leader
            .store()
            .all(HOST_FOLDER)
            .await?
            .into_iter()
            .map(|(name, record)| (name, Host::new(record)))
            .collect())
    }

    /// Takes in the failures of an agent that has connected. It comes first, since admitting that may give up their shards.
    pub fn hear_failures(self, host: &str, failed: Vec<(ClusterId, Failed)>) {
        let farm = &mut *self.leader.farm();
        failed.into_iter().for_each(|(id, failed)| self.leader.note_failure(farm, host, id, failed));
    }

    /// Takes in an agent that has connected, and settles every difference between what it holds and what it should.
    pub fn admit(
        self,
        link: &Arc<Link>,
        agent: Agent,
        load: Load,
        parts: Vec<(ClusterId, PartState)>,
        moved: &HashMap<ClusterId, moving::Standing>,
    ) -> Result<()> {
        let (farm, name) = (&mut *self.leader.farm(), agent.name.clone());
        if let Some(old) = farm.hosts.get(&name).filter(|old| old.record.agent.incarnation != agent.incarnation) {
            // Only one agent at a time has a folder. One from elsewhere waits until the old one is lost, and takes no
            // clusters from one that it has lived beside.
            let is_rival = old.record.lost_at_s.is_none() || old.liveness.has_lived_beside(agent.home);
            let may_live = old.record.agent.home != agent.home && is_rival;
            if old.is_heard() || may_live && !farm.clusters_on(&name).is_empty() {
                let (Agent { pid, address, .. }, asked) =
                    (old.record.agent.clone(), Event::Namesake { home: agent.home });
                farm.hosts.get_mut(&name).into_iter().for_each(|old| old.liveness.take(asked));
                return Err(ErrorKind::Conflict.because(format!("process {pid} at {address} is already named {name}")));
            }
            // After a reboot, files may have lost any of their writes. A release that stored no build left no records.
            let (is_same_boot, is_earlier) = (old.record.agent.home == agent.home, old.record.agent.build.is_empty());
            let is_of_use =
                |state: &PartState| matches!(*state, PartState::Left { has_record, .. } if has_record || is_earlier);
            let left = parts.iter().filter(|(_, state)| is_same_boot && is_of_use(state)).map(|(id, _)| *id);
            let left = HashSet::<_>::from_iter(left.filter(|id| farm.wanted_part(*id, &name).is_some()));
            self.lose_host(farm, &name, RESTARTED);
            self.lose_parts(farm, &name, |id, _| (!left.contains(&id)).then(|| RESTARTED.to_owned()));
        }
        let mut old = farm.hosts.get_mut(&name);
        old.iter_mut().for_each(|old| old.unlink());
        let drain = old.as_ref().filter(|old| old.record.draining).map(|old| old.record.drain.clone());
        let drain = drain.filter(|drain| drain.only_while.is_none_or(|incarnation| incarnation == agent.incarnation));
        let (draining, drain) = (drain.is_some(), drain.unwrap_or_default());
        let host = Host {
            link: Some(link.clone()),
            liveness: HostLiveness::linked(),
            ..Host::new(HostRecord { agent, draining, drain, lost_at_s: None, given_up: false })
        };
        if old.is_none_or(|old| old.record.lost_at_s.is_some()) {
            tracing::info!(host = name, "host joined");
            self.leader.journal.write(host.save());
        }
        farm.hosts.insert_in_order(name.clone(), host);
        farm.show_health(&name);
        farm.evidence.forget_files();

        let mut held: HashMap<_, _> = parts.into_iter().collect();
        farm.stranded.iter_mut().for_each(|(id, (record, _))| {
            record.note_holding(&name, held.get(id).is_some_and(|state| !state.is_left()))
        });
        self.lose_misplaced(farm, &name, &held, moved);
        for id in farm.clusters_on(&name) {
            let is_unstarted = |part: &Part| part.standing == Standing::Held(PartState::Preparing);
            let is_asked_again =
                |cluster: &Cluster| cluster.start_goes_on() && cluster.part_on(&name).is_some_and(is_unstarted);
            match held.remove(&id) {
                None | Some(PartState::Preparing) if farm.clusters.get(&id).is_some_and(is_asked_again) => {}
                None | Some(PartState::Preparing) => {
                    // The agent is the same, so only what it was told has been lost.
                    let (cause, what) = match farm.clusters.get(&id).is_some_and(|cluster| cluster.inherited) {
                        true => (Cause::Aborted, "the leader changed"),
                        false => (Cause::Outage, "its link broke"),
                    };
                    let reason = format!("host {name} was not running the cluster after {what}");
                    self.lose_part(farm, id, &name, Loss::new(cause, reason));
                }
                Some(PartState::Left { has_verdict, .. }) => self.take_left(farm, &name, id, has_verdict),
                Some(state) => {
                    if farm.clusters.get(&id).is_some_and(|cluster| cluster.loss.is_some()) {
                        link.send(ToAgent::Abort(id));
                    }
                    self.leader.part_changed(farm, &name, id, state);
                }
            }
        }
        held.into_keys().for_each(|id| self.leader.disown(farm, &name, id));
        self.take_load(farm, &name, load);
        self.leader.judge_speeds(farm);
        self.leader.joined.notify_waiters();
        Ok(())
    }

    /// Takes in a message at once, ahead of the [inbox].
    pub fn hear(self, link: &Arc<Link>, message: ToController) {
        self.take_in([(link.clone(), Mail::Message(Box::new(message)))]);
    }

    fn take_in(self, mail: impl IntoIterator<Item = (Arc<Link>, Mail)>) {
        let farm = &mut *self.leader.farm();
        for (link, mail) in mail {
            match mail {
                Mail::Message(message) => self.take_message(farm, &link, *message),
                Mail::Load => link
                    .take_load()
                    .into_iter()
                    .for_each(|load| self.take_message(farm, &link, ToController::Load(load))),
                Mail::HangUp => farm.hang_up(&link),
            }
        }
    }

    fn take_message(self, farm: &mut Farm, link: &Arc<Link>, message: ToController) {
        let name = &*link.host;
        let Some(host) = farm.hosts.get_mut(name).filter(|host| host.is_on(link)) else { return };
        host.liveness.take(Event::Heard);
        match message {
            ToController::Hello { .. } => link.closed.cancel(),
            ToController::Redialling => host.unlink(),
            ToController::Load(load) => self.take_load(farm, name, load),
            ToController::Failed(id, failed) => self.leader.note_failure(farm, name, id, *failed),
            ToController::Dropped(id) => self.lose_to_restore(farm, id, name),
            ToController::Changed { cluster, state } => self.leader.part_changed(farm, name, cluster, state),
            ToController::Answer { call, cluster: id, answer } => {
                if let (Some(cluster), Ok(answer)) = (farm.clusters.get_mut(&id), &answer) {
                    self.leader.note_reading(id, cluster, answer.into());
                }
                link.answer(call, answer);
            }
        }
    }

    fn take_load(self, farm: &mut Farm, name: &str, mut load: Load) {
        let Some(host) = farm.hosts.get_mut(name) else { return };
        let parts = std::mem::take(&mut load.parts);
        farm.warmth.hear(name, std::mem::take(&mut load.trunks));
        farm.evidence.modules.extend(std::mem::take(&mut load.modules));
        host.cpu_share.hear(load.cpu_time, tokio::time::Instant::now());
        host.load = load;
        let draining = farm.hosts[name].record.draining || farm.hosts[name].flaw.is_some();
        if let Ok(link) = farm.link(name) {
            link.answer_heartbeats_with(Heard { witnesses: farm.witnesses(name), draining });
        }
        for (id, load) in parts {
            let Some(cluster) = farm.clusters.note_load(id, name, load) else {
                self.leader.disown(farm, name, id);
                continue;
            };
            if let Some(measured) = cluster.measured() {
                farm.demands.learn(cluster.kind, measured);
            }
        }
        self.leader.replan.notify_one();
    }

    /// Gives a host no more work, and drops its link, which ends the calls that wait for it.
    fn lose_host(self, farm: &mut Farm, name: &str, why: &str) {
        let Some(host) = farm.hosts.get_mut(name).filter(|host| host.record.lost_at_s.is_none()) else { return };
        if host.record.drain.only_while.is_some() && farm.clusters.on(name).next().is_none() {
            tracing::info!(host = name, "host left");
        } else {
            tracing::warn!(host = name, why, "host lost");
            self.leader.controller.metrics.hosts_lost.inc();
        }
        host.unlink();
        (host.record.lost_at_s, host.record.given_up) = (Some(date().as_secs()), false);
        self.leader.journal.write(host.save());
        self.leader.host_lost.notify_waiters();
        self.leader.replan.notify_one();
    }

    /// Fences a lost host's shard of each cluster for which there is a reason. It no longer counts, and the host is told to
    /// remove it if it comes back.
    fn lose_parts(self, farm: &mut Farm, name: &str, why: impl Fn(ClusterId, &Cluster) -> Option<String>) {
        let held = farm.clusters.on(name).filter(|(_, cluster)| cluster.part_on(name).is_some_and(|it| !it.is_over()));
        for (id, why) in Vec::from_iter(held.filter_map(|(id, cluster)| Some((id, why(id, cluster)?)))) {
            self.lose_part(farm, id, name, Loss::new(Cause::LostHost, format!("host {name} was lost: {why}")));
        }
    }

    fn lose_part(self, farm: &mut Farm, id: ClusterId, host: &str, loss: Loss) {
        farm.tell(host, ToAgent::Remove(id));
        let Some(part) = farm.clusters.get_mut(&id).and_then(|cluster| cluster.part_on_mut(host)) else { return };
        // A shard that has ended has nothing more to give.
        if !part.is_over() {
            part.standing = Standing::Lost;
            let loss = self.naming_any_restore(farm, id, loss);
            self.leader.fail(farm, id, loss);
        }
    }

    pub fn count(self) -> usize {
        self.leader.farm().hosts.len()
    }

    pub async fn await_up(self, up: usize) {
        loop {
            let joined = self.leader.joined.notified();
            if self
                .leader
                .farm()
                .hosts
                .values()
                .filter(|host| matches!(host.state(), HostState::Up | HostState::Draining | HostState::Closed))
                .count()
                >= up
            {
                return;
            }
            joined.await;
        }
    }

    /// Of the hosts that are up. Those that a controller has started itself all have its machine's.
    pub fn cores(self) -> usize {
        let (farm, are_shared) = (self.leader.farm(), self.leader.controller.config.has_own_hosts);
        let mut machines = std::collections::HashSet::new();
        let up = farm.hosts.values().filter(|host| matches!(host.state(), HostState::Up | HostState::Draining));
        up.map(|host| &host.record.agent)
            .filter(|it| machines.insert(it.machine) || !are_shared)
            .map(|it| it.cores)
            .sum()
    }

    pub fn list(self) -> Vec<api::Host> {
        let farm = self.leader.farm();
        let mut work: HashMap<&str, (usize, f64)> = HashMap::new();
        for part in farm.clusters.values().flat_map(|cluster| &cluster.parts).filter(|part| !part.is_over()) {
            let (clusters, busy_cores) = work.entry(&part.host).or_default();
            *clusters += 1;
            let is_paused = part.standing == Standing::Held(PartState::Paused);
            *busy_cores += part.load.busy_cores.filter(|_| !is_paused).unwrap_or(0.0);
        }
        for host in farm.stranded.values().flat_map(|(record, _)| record.holders()) {
            if farm.hosts.get(host).is_some_and(|host| host.state() != HostState::Lost) {
                work.entry(host).or_default().0 += 1;
            }
        }
        let describe = |(name, host): (&String, &Host)| {
            let (clusters, busy_cores) = work.get(name.as_str()).copied().unwrap_or_default();
            let Agent { pid, address, cores, memory_bytes, .. } = host.record.agent;
            let (name, state, address) = (name.clone(), host.state(), address.to_string());
            let available_memory_bytes = host.load.available_memory_bytes;
            let (waiting_for, unmoved) = (farm.why_occupied(&name), host.record.drain.unmoved);
            api::Host {
                closed_because: host.ailment(),
                doubt: farm
                    .health
                    .why_doubted(&name)
                    .map(str::to_owned)
                    .or_else(|| farm.evidence.starved.get(&name).cloned()),
                speed: Some(host.load.speed).filter(|speed| *speed > 0),
                build: Some(host.record.agent.build.clone()).filter(|build| !build.is_empty()),
                cpu_vendor: Some(host.record.agent.cpu_vendor.clone()).filter(|vendor| !vendor.is_empty()),
                name,
                pid,
                state,
                clusters,
                address,
                cores,
                busy_cores,
                memory_bytes,
                available_memory_bytes,
                waiting_for,
                unmoved,
            }
        };
        farm.hosts.iter().map(describe).collect()
    }

    #[cfg(test)]
    pub fn drain(self, name: &str, drain: bool) -> Result<api::Host> {
        self.set_drain(name, api::DrainRequest { drain, deadline_ms: None })
    }

    pub fn set_drain(
        self,
        name: &str,
        api::DrainRequest { drain, deadline_ms }: api::DrainRequest,
    ) -> Result<api::Host> {
        self.leader.obey(Subject::Host(name.to_owned()), || {
            let farm = &mut *self.leader.farm();
            let is_drained = farm.hosts.get(name).is_some_and(Host::stays_drained);
            // Whoever ends a drain may not know that the host is closed too.
            if !drain && !is_drained {
                farm.health.reopen(name);
                self.leader.act_on_findings(farm);
            }
            // Whoever only waits for a drain leaves it its deadline.
            if let Some(host) = farm.hosts.get_mut(name).filter(|_| !(drain && is_drained && deadline_ms.is_none())) {
                host.record.draining = drain;
                host.record.drain =
                    if drain { host.record.drain.within(deadline_ms.map(u64::from)) } else { Drain::default() };
                self.leader.journal.write(host.save());
            }
        })?;
        self.leader.begin_drain(&mut self.leader.farm(), name);
        let host = self.list().into_iter().find(|host| host.name == name);
        host.ok_or_else(|| ErrorKind::NotFound.because(format!("no host is named {name:?}")))
    }
}
