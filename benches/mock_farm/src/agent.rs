//! An agent that speaks the link and runs no guests. Each cluster claims a core for a while, and then passes.

use crate::callers::PROBE;
use axum::body::Bytes;
use futures_util::{SinkExt, StreamExt, stream};
use lockstep_api::{
    Client, ClusterId, ErrorKind, Object, Outcome, Record,
    link::{
        self, Agent, Answer, HEARTBEAT, Load, PartLoad, PartState, Request, SILENCE, ToAgent, ToController, Upload,
    },
    socket::Message,
};
use std::{
    collections::HashMap,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep, timeout},
};

/// A real agent reports on a part this often, and so many times, after its start.
const EARLY_REPORTS: (Duration, u32) = (Duration::from_millis(200), 3);
const MEMORY_BYTES: u64 = 128 << 30;
/// As large as that of `echo done`, once compressed.
static OUTPUT: [u8; 10_000] = [0; _];

/// What all agents have in common.
pub struct Fleet {
    pub cores: usize,
    pub episode_seconds: RangeInclusive<f64>,
    /// What each cluster uploads. Without that, a small output comes with its record.
    pub upload: Option<Bytes>,
    /// How many clusters run just now.
    pub running: AtomicU64,
    /// The first so many say nothing more, and leave their links open.
    pub silent: AtomicU64,
    /// Episodes take no time from now on.
    pub hurries: AtomicBool,
}

impl Fleet {
    pub fn join(self: &Arc<Self>, servers: &str, token: &str, hosts: u32) -> crate::Result<()> {
        for number in 0..hosts {
            tokio::spawn(Mock::new(self.clone(), Client::new(servers, token)?, number.into()).run());
        }
        Ok(())
    }
}

struct Mock {
    fleet: Arc<Fleet>,
    client: Client,
    agent: Agent,
    /// How many early reports are still due of each young part.
    early_reports: HashMap<ClusterId, u32>,
    parts: HashMap<ClusterId, PartState>,
    runs: JoinSet<(ClusterId, PartState)>,
}

impl Mock {
    fn new(fleet: Arc<Fleet>, client: Client, machine: u64) -> Self {
        let agent = Agent {
            ephemeral: false,
            build: String::new(),
            name: format!("mock{machine:04}"),
            incarnation: 1,
            address: ([127, 0, 0, 1], 1).into(),
            pid: 1,
            machine,
            home: machine,
            cores: fleet.cores,
            memory_bytes: MEMORY_BYTES,
            descriptors: 500_000,
        };
        Self { fleet, client, agent, early_reports: HashMap::new(), parts: HashMap::new(), runs: JoinSet::new() }
    }

    async fn run(mut self) {
        sleep(HEARTBEAT.mul_f64(rand::random())).await;
        loop {
            self.serve_link().await;
            self.client.fail_over();
            sleep(Duration::from_millis(rand::random_range(0..400))).await;
        }
    }

    /// Like a real agent, it hangs up on a controller that is silent, and does not count its own delay.
    async fn serve_link(&mut self) -> Option<()> {
        let version = link::VERSION.to_string();
        let mut socket = timeout(SILENCE, self.client.socket(&["link", &version], &[])).await.ok()?.ok()?;
        let parts = Vec::from_iter(self.parts.clone());
        let mut news = vec![ToController::Hello {
            agent: self.agent.clone().into(),
            load: self.load(true),
            parts,
            moved: <_>::default(),
        }];
        let (mut beats, [mut silence, mut unreported]) = (interval(EARLY_REPORTS.0), [Duration::ZERO; 2]);
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            if self.agent.machine < self.fleet.silent.load(Relaxed) {
                return std::future::pending().await;
            }
            for message in news {
                socket.feed(Message::Binary(link::encode(&message))).await.ok()?;
            }
            socket.flush().await.ok()?;
            news = tokio::select! {
                biased;
                message = socket.next() => {
                    silence = Duration::ZERO;
                    self.obey(link::decode(&message?.ok()?.into_data()).ok()?)
                }
                _ = beats.tick() => {
                    (silence, unreported) = (silence + EARLY_REPORTS.0, unreported + EARLY_REPORTS.0);
                    let is_heartbeat = unreported >= HEARTBEAT;
                    let load = (is_heartbeat || !self.early_reports.is_empty()).then(|| self.load(is_heartbeat));
                    unreported = if is_heartbeat { Duration::ZERO } else { unreported };
                    self.early_reports.values_mut().for_each(|due| *due -= 1);
                    self.early_reports.retain(|_, due| *due > 0);
                    (silence <= SILENCE).then(|| Vec::from_iter(load.map(ToController::Load)))?
                }
                Some(Ok((cluster, state))) = self.runs.join_next() => Vec::from_iter(self.end(cluster, state)),
            };
        }
    }

    fn load(&self, is_heartbeat: bool) -> Load {
        let part = PartLoad { busy_cores: Some(1.0), memory_bytes: 16 << 20, processes: 2, ..PartLoad::default() };
        let running = self.parts.iter().filter(|(_, state)| **state == PartState::Running);
        Load {
            available_memory_bytes: MEMORY_BYTES - part.memory_bytes * self.parts.len() as u64,
            available_disk_bytes: 100 << 30,
            available_processes: 1 << 20,
            group_processes: 8192,
            parts: running
                .filter(|(id, _)| is_heartbeat || self.early_reports.contains_key(id))
                .map(|(id, _)| (*id, part))
                .collect(),
            ..Load::default()
        }
    }

    fn obey(&mut self, message: ToAgent) -> Vec<ToController> {
        let mut news = Vec::new();
        match message {
            ToAgent::Call { call, cluster, request } => {
                if matches!(request, Request::Command(link::Command::CutOff { .. })) {
                    news.extend(self.end(cluster, passed(false)));
                }
                if let Request::Start(spec) = request
                    && !self.parts.contains_key(&cluster)
                {
                    self.start(cluster, spec.episode.name == PROBE);
                    news.push(ToController::Changed { cluster, state: PartState::Running });
                }
                news.push(ToController::Answer { call, cluster, answer: Ok(Answer::Done) });
            }
            ToAgent::Abort(cluster) => news.extend(self.end(cluster, passed(false))),
            ToAgent::Remove(cluster) => drop(self.parts.remove(&cluster)),
            _ => {}
        }
        news
    }

    fn start(&mut self, cluster: ClusterId, is_probe: bool) {
        self.parts.insert(cluster, PartState::Running);
        self.early_reports.insert(cluster, EARLY_REPORTS.1);
        let (fleet, client) = (self.fleet.clone(), self.client.clone());
        self.runs.spawn(async move {
            if !is_probe && !fleet.hurries.load(Relaxed) {
                fleet.running.fetch_add(1, Relaxed);
                sleep(Duration::from_secs_f64(rand::random_range(fleet.episode_seconds.clone()))).await;
                fleet.running.fetch_sub(1, Relaxed);
            }
            let upload = fleet.upload.as_ref().filter(|_| !is_probe && !fleet.hurries.load(Relaxed));
            if let Some(output) = upload {
                hand_in(&client, cluster, output).await;
            }
            (cluster, passed(upload.is_some()))
        });
    }

    fn end(&mut self, cluster: ClusterId, state: PartState) -> Option<ToController> {
        *self.parts.get_mut(&cluster)? = state.clone();
        Some(ToController::Changed { cluster, state })
    }
}

async fn hand_in(client: &Client, cluster: ClusterId, output: &Bytes) {
    let object = Object::Part { cluster, kind: Upload::Output, part: 0 };
    let put = || client.put_object(&object, output.len() as u64, || stream::iter([Ok(output.clone())]).boxed());
    while put().await.is_err_and(|error| error.kind == ErrorKind::Unavailable) {
        sleep(HEARTBEAT).await;
    }
}

fn passed(is_handed_in: bool) -> PartState {
    PartState::Ended(
        Box::new(Record { outcome: Some(Outcome::Pass), ..Record::default() }),
        (!is_handed_in).then(|| OUTPUT[..].into()),
    )
}
