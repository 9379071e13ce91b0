//! What the leader knows of one agent.

use super::{crowding::Crowding, link::Link, moves::Drain, starvation::CpuShare};
use crate::store::Write;
use lockstep_api::{
    self as api, HostState,
    link::{Agent, LEAST_DISK_BYTES, Load},
};
use lockstep_liveness::{Event, HostLiveness};
use lockstep_placing::Offer;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub const HOST_FOLDER: &str = lockstep_state::HOSTS;
/// A disk that is full has a few blocks free now and then.
const FULL_DISK_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct HostRecord {
    pub agent: Agent,
    pub draining: bool,
    #[serde(default)]
    pub drain: Drain,
    /// The date at which its lease ran out.
    pub lost_at_s: Option<u64>,
    /// One leader has seen it lost for as long as any is waited for. Dates are no measure of that, since they may be wrong.
    #[serde(default)]
    pub given_up: bool,
}

pub struct Host {
    pub record: HostRecord,
    pub link: Option<Arc<Link>>,
    pub liveness: HostLiveness,
    /// Its last report, without the shards and the base runs.
    pub load: Load,
    pub crowding: Crowding,
    pub cpu_share: CpuShare,
    /// Why [`Health`](super::Health) has closed it.
    pub flaw: Option<String>,
}

pub fn host_key(name: &str) -> String {
    format!("{HOST_FOLDER}{name}")
}

impl Host {
    pub fn new(record: HostRecord) -> Self {
        let (liveness, load, crowding, cpu_share) = Default::default();
        Self { record, link: None, liveness, load, crowding, cpu_share, flaw: None }
    }

    pub fn save(&self) -> [Write; 1] {
        [Write::put(host_key(&self.record.agent.name), &self.record)]
    }

    pub fn is_heard(&self) -> bool {
        self.liveness.is_heard()
    }

    /// A drain that SIGTERM began ends with its agent.
    pub fn stays_drained(&self) -> bool {
        self.record.draining && self.record.drain.only_while.is_none()
    }

    pub fn may_be_dialling(&self) -> bool {
        self.link.is_none() && self.record.lost_at_s.is_none()
    }

    pub fn state(&self) -> HostState {
        match self.record {
            HostRecord { lost_at_s: Some(_), .. } => HostState::Lost,
            _ if !self.is_heard() => HostState::Silent,
            HostRecord { draining: true, .. } => HostState::Draining,
            _ if !self.is_open() => HostState::Closed,
            _ => HostState::Up,
        }
    }

    pub fn offer(&self) -> Offer {
        let Agent { machine, cores, memory_bytes, descriptors, ephemeral, .. } = self.record.agent;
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
            ephemeral,
        }
    }

    /// Whether what it has can go on, and be forked.
    pub fn can_work(&self) -> bool {
        self.is_heard() && self.has_disk()
    }

    /// Whether it has too little disk for new work, though that disk takes writes.
    pub fn is_cramped(&self) -> bool {
        self.is_heard()
            && !self.load.has_disk_stalled
            && (1..LEAST_DISK_BYTES).contains(&self.load.available_disk_bytes)
    }

    /// Whether its disk refuses writes, though it has not stalled. Its clusters cannot log a warp, so they run in real time.
    pub fn is_full(&self) -> bool {
        self.is_heard() && !self.load.has_disk_stalled && self.load.available_disk_bytes < FULL_DISK_BYTES
    }

    /// Whether it may be given new work.
    pub fn is_open(&self) -> bool {
        self.can_work() && !self.record.draining && self.flaw.is_none()
    }

    /// Whether it is open, or may soon be again.
    pub fn is_expected(&self) -> bool {
        self.record.lost_at_s.is_none() || !self.record.given_up
    }

    /// Names a host that is not open, and says why not.
    pub fn why_closed(&self) -> String {
        let why = self.ailment().unwrap_or_else(|| format!("is {}", api::word(self.state())));
        format!("host {}, which {why}", self.record.agent.name)
    }

    /// What keeps work from it though it is heard, in words that follow its name.
    pub fn ailment(&self) -> Option<String> {
        match self.load {
            _ if !self.is_heard() => None,
            Load { has_disk_stalled: true, .. } => Some("has a disk that has stalled".to_owned()),
            _ if !self.has_disk() => Some("has no disk that takes writes".to_owned()),
            _ => self.flaw.clone(),
        }
    }

    pub fn has_disk(&self) -> bool {
        self.load.available_disk_bytes >= LEAST_DISK_BYTES && !self.load.has_disk_stalled
    }

    pub fn is_on(&self, link: &Arc<Link>) -> bool {
        self.link.as_ref().is_some_and(|current| Arc::ptr_eq(current, link))
    }

    pub fn unlink(&mut self) {
        self.liveness.take(Event::Unlinked);
        if let Some(link) = self.link.take() {
            link.closed.cancel();
        }
    }
}
