//! What the leader knows of one agent.

use super::{crowding::Crowding, link::Link, moves::Drain};
use crate::store::Write;
use lockstep_api::{
    self as api, HostState,
    link::{Agent, LEAST_DISK_BYTES, Load, SILENCE},
};
use lockstep_placing::Offer;
use serde::{Deserialize, Serialize};
use std::{
    collections::HashMap,
    net::{IpAddr, UdpSocket},
    sync::Arc,
    time::Duration,
};

pub const HOST_FOLDER: &str = lockstep_state::HOSTS;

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

/// What a knock at an agent's own address has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    /// Its machine says that it is not there.
    Gone,
    /// Its machine takes the connection, and it says nothing.
    Stalled,
    /// Its machine is powered off or cut off.
    Unreachable,
    Answers,
}

pub struct Host {
    pub record: HostRecord,
    pub link: Option<Arc<Link>>,
    /// Its address is one of the leader's own, so it is heard in any cut.
    pub is_local: bool,
    /// The leader's own address on the network that leads to it.
    pub route: Option<IpAddr>,
    /// Since it was last heard there has been a time when no machine on that network was reached.
    pub network_was_out: bool,
    /// It has had a link in this term.
    pub has_joined: bool,
    /// For how long the leader could have heard it, and has not.
    pub silence: Duration,
    /// It closed its link while it was still heard, as an agent that is killed does.
    pub has_hung_up: bool,
    /// How much of its silence was only presumed, when its link closed.
    pub presumed_silence: Duration,
    /// What the last two knocks have found, since one may be lost.
    pub knocks: [Option<Presence>; 2],
    /// The homes of the agents that were refused its name, and whether it has been heard since each first asked.
    pub namesakes: HashMap<u64, bool>,
    /// Its last report, without the parts and the trunks.
    pub load: Load,
    pub crowding: Crowding,
    /// Why [`Health`](super::Health) has closed it.
    pub flaw: Option<String>,
}

pub fn host_key(name: &str) -> String {
    format!("{HOST_FOLDER}{name}")
}

impl Host {
    pub fn new(record: HostRecord) -> Self {
        Self {
            is_local: UdpSocket::bind((record.agent.address.ip(), 0)).is_ok(),
            route: api::link::address_towards(record.agent.address).ok().map(|own| own.to_canonical()),
            record,
            link: None,
            network_was_out: false,
            has_joined: false,
            silence: Duration::ZERO,
            has_hung_up: false,
            presumed_silence: Duration::ZERO,
            knocks: [None; 2],
            namesakes: HashMap::new(),
            load: Load::default(),
            crowding: Crowding::default(),
            flaw: None,
        }
    }

    pub fn save(&self) -> [Write; 1] {
        [Write::put(host_key(&self.record.agent.name), &self.record)]
    }

    pub fn is_heard(&self) -> bool {
        self.link.is_some() && self.silence < SILENCE
    }

    /// Whether it has fallen silent as it would in a cut, and is not yet lost.
    pub fn is_missed(&self) -> bool {
        self.silence >= SILENCE && !self.has_hung_up && self.record.lost_at_s.is_none()
    }

    /// Whether its agent is heard, or its machine has shown that the silence is the agent's own.
    pub fn is_reached(&self) -> bool {
        self.is_heard() || self.is_missed() && matches!(self.presence(), Some(Presence::Gone | Presence::Stalled))
    }

    pub fn note_knock(&mut self, found: Presence) {
        self.knocks = [self.knocks[1], Some(found)];
        if found != Presence::Gone {
            self.silence = self.silence.saturating_sub(std::mem::take(&mut self.presumed_silence));
        }
    }

    pub fn presence(&self) -> Option<Presence> {
        self.knocks[0].max(self.knocks[1])
    }

    /// Whether another agent has come in its place, as after a reboot. Then no cut explains its silence.
    pub fn has_successor(&self) -> bool {
        self.namesakes.values().any(|was_heard_since| !was_heard_since)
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
        self.is_heard()
            && !self.load.has_disk_stalled
            && (1..LEAST_DISK_BYTES).contains(&self.load.available_disk_bytes)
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
        if let Some(link) = self.link.take() {
            link.closed.cancel();
        }
    }
}
