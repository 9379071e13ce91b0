//! An agent that a test plays, one message at a time.

use super::{Hosts, Link, Mail};
use crate::farm::Leader;
use lockstep_api::{
    Cause, ClusterId, Record, Result,
    link::{Agent, Answer, Load, PartState, Request, ToAgent, ToController},
    moving::Standing,
};
use std::{collections::HashMap, sync::Arc};
use tokio::sync::mpsc::UnboundedReceiver;

pub const MEMORY_BYTES: u64 = 100 << 30;

pub struct FakeAgent {
    leader: Arc<Leader>,
    name: String,
    link: Arc<Link>,
    messages: UnboundedReceiver<ToAgent>,
    /// What its host has, of the files that it is asked for.
    pub files: Vec<String>,
}

pub struct Call {
    number: u64,
    pub cluster: ClusterId,
    pub request: Request,
}

fn load(available_disk_bytes: u64) -> Load {
    let (available_memory_bytes, available_processes, group_processes) = (MEMORY_BYTES, 30_000, 8192);
    Load { available_memory_bytes, available_disk_bytes, available_processes, group_processes, ..Load::default() }
}

impl FakeAgent {
    /// Each name has a machine of its own.
    pub fn describe(name: &str) -> Agent {
        let (machine, address) = (name.bytes().map(u64::from).sum(), ([127, 0, 0, 1], 1).into());
        let (name, memory_bytes, descriptors) = (name.to_owned(), MEMORY_BYTES, 1000);
        Agent {
            name,
            incarnation: 1,
            address,
            pid: 1,
            machine,
            home: machine,
            cores: 4,
            memory_bytes,
            descriptors,
            ephemeral: false,
            build: String::new(),
            cpu_vendor: String::new(),
        }
    }

    pub fn join(leader: &Arc<Leader>, name: &str) -> Self {
        Self::join_as(leader, Self::describe(name), Vec::new()).unwrap()
    }

    pub fn join_as(leader: &Arc<Leader>, agent: Agent, parts: Vec<(ClusterId, PartState)>) -> Result<Self> {
        Self::join_moved(leader, agent, parts, &HashMap::new())
    }

    /// With one paused shard.
    pub fn join_holding(leader: &Arc<Leader>, name: &str, id: ClusterId, standing: Standing) -> Self {
        Self::join_moved(leader, Self::describe(name), vec![(id, PartState::Paused)], &[(id, standing)].into()).unwrap()
    }

    pub fn join_moved(
        leader: &Arc<Leader>,
        agent: Agent,
        parts: Vec<(ClusterId, PartState)>,
        moved: &HashMap<ClusterId, Standing>,
    ) -> Result<Self> {
        let (name, leader) = (agent.name.clone(), leader.clone());
        let (link, messages) = Link::new(name.clone(), leader.deposed.child_token());
        Hosts::of(&leader).admit(&link, agent, load(1 << 30), parts, moved)?;
        Ok(Self { leader, name, link, messages, files: Vec::new() })
    }

    pub fn rest_all(leader: &Leader) {
        leader.farm().hosts.iter_mut().for_each(|(_, host)| host.crowding.tick(lockstep_liveness::LEASE));
        leader.replan.notify_one();
    }

    pub fn hang_up(self) {
        Hosts::of(&self.leader).take_in([(self.link, Mail::HangUp)]);
    }

    pub fn send(&self, message: ToController) {
        Hosts::of(&self.leader).hear(&self.link, message);
    }

    /// A heartbeat that waits in the inbox. It says whether that was answered.
    pub fn post_heartbeat(&mut self) -> bool {
        while self.messages.try_recv().is_ok() {}
        Hosts::of(&self.leader).post(&self.link, ToController::Load(load(1 << 30)));
        matches!(self.messages.try_recv(), Ok(ToAgent::Heard { .. }))
    }

    pub fn report_memory(&self, available_memory_bytes: u64) {
        self.send(ToController::Load(Load { available_memory_bytes, ..load(1 << 30) }));
    }

    pub fn report_disk(&self, available_bytes: u64) {
        self.send(ToController::Load(load(available_bytes)));
    }

    pub fn report_health(&self, speed: u64, has_disk_stalled: bool) {
        self.send(ToController::Load(Load { speed, has_disk_stalled, ..load(1 << 30) }));
    }

    pub fn report_overdue(&self, id: ClusterId) {
        let parts = vec![(id, lockstep_api::link::PartLoad { is_overdue: true, ..<_>::default() })];
        self.send(ToController::Load(Load { parts, ..load(1 << 30) }));
    }

    pub fn report(&self, cluster: ClusterId, state: PartState) {
        self.leader.part_changed(&mut self.leader.farm(), &self.name, cluster, state);
    }

    /// Says that a shard has failed, as before its files are collected.
    pub fn tell_failure(&self, cluster: ClusterId, record: &Record) {
        let failed = lockstep_api::link::Failed::new(record.failure().unwrap(), record.lookups.clone());
        self.send(ToController::Failed(cluster, Box::new(failed)));
    }

    pub fn end(&self, cluster: ClusterId, record: Record) {
        self.report(cluster, PartState::Ended(Box::new(record), None));
    }

    pub async fn next_call(&mut self) -> Call {
        loop {
            if let ToAgent::Call { call: number, cluster, request } = self.messages.recv().await.unwrap() {
                return Call { number, cluster, request };
            }
        }
    }

    pub async fn next_removal(&mut self) -> ClusterId {
        loop {
            if let ToAgent::Remove(id) = self.messages.recv().await.unwrap() {
                return id;
            }
        }
    }

    pub fn answer(&self, call: &Call, answer: Result<Answer>) {
        self.send(ToController::Answer { call: call.number, cluster: call.cluster, answer });
    }

    /// Starts the next cluster that is placed here alone.
    pub async fn launch(&mut self) -> ClusterId {
        loop {
            let call = self.next_call().await;
            self.answer(&call, Ok(Answer::Done));
            if matches!(call.request, Request::Launch | Request::Start(_)) {
                self.report(call.cluster, PartState::Running);
                return call.cluster;
            }
        }
    }

    /// Serves the next request, if there is one, and gives the cluster that it has started. It refuses to prepare the
    /// shards for which `refusal` has an error, and ends what it is told to give up.
    pub fn serve(&mut self, refusal: impl Fn(u16) -> Option<lockstep_api::Error>) -> Option<ClusterId> {
        match self.messages.try_recv().ok()? {
            ToAgent::Abort(id) => self.end(id, Record::failed(Cause::Aborted, "it was given up")),
            ToAgent::Call { call: number, cluster, request } => {
                let error = if let Request::Prepare(spec) | Request::Start(spec) = &request {
                    refusal(spec.part)
                } else {
                    None
                };
                let answer = match &request {
                    Request::LookFor(paths) => {
                        Answer::Found(paths.iter().map(|it| Some(self.files.contains(it))).collect())
                    }
                    _ => Answer::Done,
                };
                let call = Call { number, cluster, request };
                self.answer(&call, error.map_or(Ok(answer), Err));
                if matches!(call.request, Request::Launch | Request::Start(_)) {
                    self.report(cluster, PartState::Running);
                    return Some(cluster);
                }
            }
            _ => {}
        }
        None
    }

    /// Refuses the next request, and gives up the cluster that fails for it.
    pub async fn refuse(&mut self, error: lockstep_api::Error) {
        let call = self.next_call().await;
        self.answer(&call, Err(error));
        loop {
            if let ToAgent::Abort(id) = self.messages.recv().await.unwrap() {
                return self.end(id, Record::failed(Cause::Aborted, "it was given up"));
            }
        }
    }
}
