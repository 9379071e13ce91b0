//! A mock's shards, which only count steps.

use super::{EARLY_REPORTS, Mock, PROBE, State};
use crate::witness::{self, Step};
use axum::body::Bytes;
use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
    stream,
};
use lockstep_api::{
    ClusterId, ErrorKind, Object, Outcome, Record, Result,
    link::{
        Answer, Command, HEARTBEAT, LaunchSpec, PartMember, PartState, PartStatus, Request, Target, ToController,
        Upload, compress_output, part_of,
    },
    moving::Standing,
};
use lockstep_client::Client;
use std::{
    sync::{Arc, LazyLock, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{task::JoinSet, time::sleep};

/// An empty archive, padded to the size of the output of `echo done`.
static OUTPUT: LazyLock<Bytes> = LazyLock::new(|| {
    let padding = rand::random_iter::<u8>().take(10_000);
    compress_output(&Vec::from_iter([0; 1024].into_iter().chain(padding)))
});

pub struct Part {
    pub spec: Box<LaunchSpec>,
    pub state: PartState,
    pub standing: Standing,
    pub steps: u32,
    /// They end with it.
    pub tasks: JoinSet<()>,
}

impl Part {
    fn status(&self) -> PartStatus {
        let LaunchSpec { episode, agents, part, .. } = &*self.spec;
        let own = (0..episode.members.len()).filter(|member| part_of(*member, agents.len()) == usize::from(*part));
        let members = own.map(|index| PartMember { index: index as u16, ..PartMember::default() }).collect();
        PartStatus { paused: false, clock_ns: 0, warps: 0, offset_ns: 0, members, checked_only_to_ns: None }
    }
}

impl State {
    pub fn live(&mut self, cluster: ClusterId) -> Result<&mut Part> {
        let part = self.parts.get_mut(&cluster).filter(|part| !matches!(part.state, PartState::Ended(..)));
        part.ok_or_else(|| ErrorKind::Conflict.because("the cluster has ended"))
    }

    fn prepare(&mut self, cluster: ClusterId, spec: Box<LaunchSpec>) {
        let (state, standing, tasks) = (PartState::Preparing, Standing::default(), JoinSet::new());
        self.parts.entry(cluster).or_insert(Part { spec, state, standing, steps: 0, tasks });
    }

    pub fn end(&mut self, cluster: ClusterId, is_handed_in: bool) {
        let Ok(part) = self.live(cluster) else { return };
        let record = Box::new(Record { outcome: Some(Outcome::Pass), ..Record::default() });
        let state = PartState::Ended(record, (!is_handed_in).then(|| OUTPUT.clone()));
        part.state = state.clone();
        part.tasks.abort_all();
        self.tell(ToController::Changed { cluster, state });
    }
}

impl Mock {
    /// What changes a shard takes effect at once, and so in the order of the link.
    pub(super) fn call(self: &Arc<Self>, cluster: ClusterId, request: Request) -> BoxFuture<'static, Result<Answer>> {
        let state = &mut *self.state.lock();
        let done = match request {
            Request::Move(step) => {
                return self.take_step(state, cluster, step).unwrap_or_else(|error| ready(Err(error)).boxed());
            }
            Request::Open { stream, target: Target::Departure, .. } => {
                return self.clone().depart(state.live(cluster).map(|part| part.steps), stream).boxed();
            }
            Request::Command(Command::Status | Command::StatusAt { .. }) => {
                return ready(state.live(cluster).map(|part| Answer::Status(part.status()))).boxed();
            }
            Request::Command(Command::ForkStop { .. }) => {
                return ready(state.live(cluster).map(|_| Answer::Lease { lease: 1, clock_ns: 0 })).boxed();
            }
            Request::Prepare(spec) => {
                state.prepare(cluster, spec);
                Ok(())
            }
            Request::Start(spec) => {
                state.prepare(cluster, spec);
                self.launch(state, cluster)
            }
            Request::Launch => self.launch(state, cluster),
            Request::Command(Command::CutOff { .. }) => {
                state.end(cluster, false);
                Ok(())
            }
            Request::Remove => {
                state.parts.remove(&cluster);
                Ok(())
            }
            _ => Ok(()),
        };
        ready(done.map(|()| Answer::Done)).boxed()
    }

    pub(super) fn launch(self: &Arc<Self>, state: &mut State, cluster: ClusterId) -> Result<()> {
        let part = state.parts.get_mut(&cluster).ok_or_else(|| ErrorKind::Conflict.because("it has been removed"))?;
        if part.state == PartState::Preparing {
            part.state = PartState::Running;
            part.tasks.spawn(self.clone().run(cluster, part.spec.episode.name == PROBE));
            state.early_reports.insert(cluster, EARLY_REPORTS.1);
            state.tell(ToController::Changed { cluster, state: PartState::Running });
        }
        Ok(())
    }

    async fn run(self: Arc<Self>, cluster: ClusterId, is_probe: bool) {
        let fleet = &self.fleet;
        let takes_time = || !is_probe && !fleet.hurries.load(Relaxed);
        if takes_time() {
            fleet.running.fetch_add(1, Relaxed);
            scopeguard::defer!(_ = fleet.running.fetch_sub(1, Relaxed));
            let gap = Duration::from_secs_f64(rand::random_range(fleet.episode_seconds.clone())) / fleet.steps;
            sleep(gap).await;
            while self.step(cluster) == Ok(true) {
                sleep(gap).await;
            }
        }
        let upload = fleet.upload.as_ref().filter(|_| takes_time());
        if let Some(output) = upload {
            hand_in(&self.client, cluster, output).await;
        }
        self.state.lock().end(cluster, upload.is_some());
    }

    /// Says whether the shard goes on.
    fn step(&self, cluster: ClusterId) -> Result<bool> {
        let mut state = self.state.lock();
        let part = state.live(cluster)?;
        if matches!(part.standing, Standing::Fenced { .. }) && !self.fleet.ignores_fences {
            return Ok(true);
        }
        part.steps += 1;
        if let Some(address) = self.fleet.witness {
            // A partition may refuse it.
            let _ =
                witness::tell(address, Step { cluster, part: part.spec.part, number: part.steps }, &self.agent.name);
        }
        Ok(part.spec.steered || part.steps < self.fleet.steps)
    }
}

async fn hand_in(client: &Client, cluster: ClusterId, output: &Bytes) {
    let object = Object::Part { cluster, kind: Upload::Output, part: 0 };
    let put = || client.put_object(&object, output.len() as u64, || stream::iter([Ok(output.clone())]).boxed());
    while put().await.is_err_and(|error| error.kind == ErrorKind::Unavailable) {
        sleep(HEARTBEAT).await;
    }
}
