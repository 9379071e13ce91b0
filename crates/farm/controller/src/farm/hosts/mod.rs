//! Agents: their leases, and what they report.

mod crowding;
#[cfg(test)]
pub mod fake;
mod leases;
mod link;

pub use link::Link;

use super::{
    Farm, Leader,
    clusters::{Cluster, Loss, Standing},
    orders::Subject,
};
use crate::store::Write;
use crowding::Crowding;
pub(super) use leases::LEASE;
use link::out_of_reach;
use lockstep_api::{
    self as api, Cause, ClusterId, ErrorKind, HostState, Result,
    link::{Agent, HEARTBEAT, LEAST_DISK_BYTES, Load, PartState, SILENCE, ToAgent, ToController},
};
use lockstep_placing::Offer;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    ops::Bound::{Included, Unbounded},
    sync::Arc,
    time::Duration,
};

/// A living agent whose link has closed is back in well under this.
const REDIAL_GRACE: Duration = Duration::from_secs(3);
const FOLDER: &str = "host/";

#[derive(Serialize, Deserialize)]
pub struct HostRecord {
    pub agent: Agent,
    pub draining: bool,
    /// The date at which its lease ran out.
    pub lost_at_s: Option<u64>,
    /// One leader has seen it lost for as long as any is waited for. Dates are no measure of that, since they may be wrong.
    #[serde(default)]
    pub given_up: bool,
}

pub struct Host {
    pub record: HostRecord,
    link: Option<Arc<Link>>,
    /// For how long the leader could have heard it, and has not.
    pub(super) silence: Duration,
    /// It closed its link while it was still heard, as an agent that is killed does.
    pub(super) has_hung_up: bool,
    /// Its last report, without the parts and the trunks.
    load: Load,
    crowding: Crowding,
}

pub fn key(name: &str) -> String {
    format!("{FOLDER}{name}")
}

impl Host {
    fn new(record: HostRecord) -> Self {
        Self {
            record,
            link: None,
            silence: Duration::ZERO,
            has_hung_up: false,
            load: Load::default(),
            crowding: Crowding::default(),
        }
    }

    fn save(&self) -> [Write; 1] {
        [Write::put(key(&self.record.agent.name), &self.record)]
    }

    pub fn is_heard(&self) -> bool {
        self.link.is_some() && self.silence < SILENCE
    }

    pub fn state(&self) -> HostState {
        match self.record {
            HostRecord { lost_at_s: Some(_), .. } => HostState::Lost,
            _ if !self.is_heard() => HostState::Silent,
            HostRecord { draining: true, .. } => HostState::Draining,
            _ => HostState::Up,
        }
    }

    pub fn offer(&self) -> Offer {
        let Agent { machine, cores, memory_bytes, descriptors, .. } = self.record.agent;
        let Load { available_memory_bytes: available_bytes, available_processes, group_processes, .. } = self.load;
        let (most_parts, open, expected) = (self.crowding.most_parts(), self.is_open(), self.is_expected());
        Offer {
            machine,
            cores,
            memory_bytes,
            available_bytes,
            descriptors,
            available_processes,
            group_processes,
            most_parts,
            open,
            expected,
        }
    }

    /// Whether what it has can go on, and be forked.
    pub fn can_work(&self) -> bool {
        self.is_heard() && self.has_disk()
    }

    /// Whether it has too little disk for new work, though that disk takes writes.
    pub fn is_cramped(&self) -> bool {
        self.is_heard() && (1..LEAST_DISK_BYTES).contains(&self.load.available_disk_bytes)
    }

    /// Whether it may be given new work.
    pub fn is_open(&self) -> bool {
        self.can_work() && !self.record.draining
    }

    /// Whether it is open, or may soon be again.
    pub fn is_expected(&self) -> bool {
        self.record.lost_at_s.is_none() || !self.record.given_up
    }

    /// Names a host that is not open, and says why not.
    pub fn why_closed(&self) -> String {
        let why = match self.is_heard() && !self.has_disk() {
            true => "has no disk that takes writes".to_owned(),
            false => format!("is {}", api::word(self.state())),
        };
        format!("host {}, which {why}", self.record.agent.name)
    }

    fn has_disk(&self) -> bool {
        self.load.available_disk_bytes >= LEAST_DISK_BYTES
    }

    fn is_on(&self, link: &Arc<Link>) -> bool {
        self.link.as_ref().is_some_and(|current| Arc::ptr_eq(current, link))
    }

    fn unlink(&mut self) {
        if let Some(link) = self.link.take() {
            link.closed.cancel();
        }
    }
}

impl Farm {
    pub(super) fn link(&self, host: &str) -> Result<&Arc<Link>> {
        self.hosts.get(host).and_then(|host| host.link.as_ref()).ok_or_else(|| out_of_reach(host))
    }

    /// Sends a message that need not arrive, since the agent is set right when it next connects.
    pub(super) fn tell(&self, host: &str, message: ToAgent) {
        if let Ok(link) = self.link(host) {
            link.send(message);
        }
    }

    /// A few agents on other machines, from among those whose names come next.
    fn witnesses(&self, name: &str) -> Vec<SocketAddr> {
        let machine = self.hosts[name].record.agent.machine;
        let next =
            self.hosts.range::<str, _>((Included(name), Unbounded)).chain(&*self.hosts).take(self.hosts.len().min(16));
        let others = next.map(|(_, host)| host).filter(|host| host.is_heard() && host.record.agent.machine != machine);
        others.map(|host| host.record.agent.address).take(5).collect()
    }

    /// Whether a host has nothing from the queue that will end by itself, and so free its disk.
    pub(super) fn is_at_rest(&self, host: &str) -> bool {
        let is_at_rest =
            |cluster: &Cluster| cluster.batch().is_none() || cluster.is_paused() && cluster.source.is_none();
        self.clusters.on(host).all(|(_, cluster)| is_at_rest(cluster))
    }

    fn clusters_on(&self, host: &str) -> Vec<ClusterId> {
        self.clusters.on(host).map(|(id, _)| id).collect()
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
        Ok(self.leader.store().all(FOLDER).await?.into_iter().map(|(name, record)| (name, Host::new(record))).collect())
    }

    /// Takes in an agent that has connected, and settles every difference between what it holds and what it should.
    pub fn admit(self, link: &Arc<Link>, agent: Agent, load: Load, parts: Vec<(ClusterId, PartState)>) -> Result<()> {
        let (farm, name) = (&mut *self.leader.farm(), agent.name.clone());
        if let Some(old) = farm.hosts.get(&name).filter(|old| old.record.agent.incarnation != agent.incarnation) {
            // Only one agent at a time has a folder. One from elsewhere waits for the old one's clusters to be lost.
            let may_live = old.record.agent.home != agent.home && old.record.lost_at_s.is_none();
            if old.is_heard() || may_live && !farm.clusters_on(&name).is_empty() {
                let Agent { pid, address, .. } = old.record.agent;
                return Err(ErrorKind::Conflict.because(format!("process {pid} at {address} is already named {name}")));
            }
            self.lose_host(farm, &name, "its agent started again");
        }
        let mut old = farm.hosts.remove(&name);
        old.iter_mut().for_each(Host::unlink);
        let draining = old.as_ref().is_some_and(|old| old.record.draining);
        let host = Host {
            link: Some(link.clone()),
            ..Host::new(HostRecord { agent, draining, lost_at_s: None, given_up: false })
        };
        if old.is_none_or(|old| old.record.lost_at_s.is_some()) {
            tracing::info!(host = name, "host joined");
            self.leader.journal.write(host.save());
        }
        farm.hosts.insert(name.clone(), host);

        let mut held: HashMap<_, _> = parts.into_iter().collect();
        farm.stranded.iter_mut().for_each(|(id, (record, _))| record.note_holding(&name, held.contains_key(id)));
        // Whoever was launching a part that is only prepared lost the link that it needed.
        for id in farm.clusters_on(&name) {
            match held.remove(&id) {
                None | Some(PartState::Preparing) => self.lose_part(farm, id, &name, "it no longer has the cluster"),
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
        self.leader.joined.notify_waiters();
        Ok(())
    }

    pub fn hear(self, name: &str, link: &Arc<Link>, message: ToController) {
        let _arrival = link.note_arrival();
        let farm = &mut *self.leader.farm();
        let Some(host) = farm.hosts.get_mut(name).filter(|host| host.is_on(link)) else { return };
        host.silence = Duration::ZERO;
        match message {
            ToController::Hello { .. } => link.closed.cancel(),
            ToController::Load(load) => self.take_load(farm, name, load),
            ToController::Changed { cluster, state } => self.leader.part_changed(farm, name, cluster, state),
            ToController::Answer { call, cluster: id, answer } => {
                if let (Some(cluster), Ok(answer)) = (farm.clusters.get_mut(&id), &answer) {
                    self.leader.note_reading(id, cluster, answer.into());
                }
                link.answer(call, answer);
            }
        }
    }

    pub fn hang_up(self, name: &str, link: &Arc<Link>) {
        link.closed.cancel();
        let mut farm = self.leader.farm();
        if let Some(host) = farm.hosts.get_mut(name).filter(|host| host.is_on(link)) {
            host.has_hung_up = host.is_heard();
            host.unlink();
            host.silence = host.silence.max(LEASE - REDIAL_GRACE);
        }
    }

    fn take_load(self, farm: &mut Farm, name: &str, mut load: Load) {
        let Some(host) = farm.hosts.get_mut(name) else { return };
        let parts = std::mem::take(&mut load.parts);
        farm.warmth.hear(name, std::mem::take(&mut load.trunks));
        host.load = load;
        let draining = farm.hosts[name].record.draining;
        farm.tell(name, ToAgent::Heard { witnesses: farm.witnesses(name), draining });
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

    /// Fences a host: nothing that it holds counts from now on, and it is told to remove all that if it comes back.
    fn lose_host(self, farm: &mut Farm, name: &str, why: &str) {
        let Some(host) = farm.hosts.get_mut(name).filter(|host| host.record.lost_at_s.is_none()) else { return };
        tracing::warn!(host = name, why, "host lost");
        self.leader.controller.metrics.hosts_lost.inc();
        host.unlink();
        (host.record.lost_at_s, host.record.given_up) = (Some(super::date().as_secs()), false);
        let saved = host.save();
        farm.clusters_on(name).into_iter().for_each(|id| self.lose_part(farm, id, name, why));
        self.leader.journal.write(saved);
    }

    fn lose_part(self, farm: &mut Farm, id: ClusterId, host: &str, why: &str) {
        farm.tell(host, ToAgent::Remove(id));
        let Some(part) = farm.clusters.get_mut(&id).and_then(|cluster| cluster.part_on_mut(host)) else { return };
        // A part that has ended has nothing more to give.
        if !part.is_over() {
            part.standing = Standing::Lost;
            self.leader.fail(farm, id, Loss::new(Cause::LostHost, format!("host {host} was lost: {why}")));
        }
    }

    /// Early in a term, waits for the agents that have yet to find this leader.
    pub(super) async fn await_links(self) {
        let is_awaited = |host: &Host| host.link.is_none() && host.record.lost_at_s.is_none();
        let all_linked = async {
            loop {
                let joined = self.leader.joined.notified();
                if !self.leader.farm().hosts.values().any(is_awaited) {
                    return;
                }
                joined.await;
            }
        };
        if self.leader.since.elapsed() < HEARTBEAT {
            let _ = tokio::time::timeout_at(self.leader.since + HEARTBEAT, all_linked).await;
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
                .filter(|host| matches!(host.state(), HostState::Up | HostState::Draining))
                .count()
                >= up
            {
                return;
            }
            joined.await;
        }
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
            api::Host { name, pid, state, clusters, address, cores, busy_cores, memory_bytes, available_memory_bytes }
        };
        farm.hosts.iter().map(describe).collect()
    }

    pub fn drain(self, name: &str, drain: bool) -> Result<api::Host> {
        self.leader.obey(Subject::Host(name.to_owned()), || {
            if let Some(host) = self.leader.farm().hosts.get_mut(name) {
                host.record.draining = drain;
                self.leader.journal.write([host.save(), [Write::asked_for()]].concat());
            }
        })?;
        self.leader.replan.notify_one();
        let host = self.list().into_iter().find(|host| host.name == name);
        host.ok_or_else(|| ErrorKind::NotFound.because(format!("no host is named {name:?}")))
    }
}
