//! An agent that speaks the link and runs no guests. Each cluster claims a core for a while, and then passes.

mod moving;
mod parts;

use axum::body::Bytes;
use futures_util::{SinkExt, StreamExt};
use lockstep_api::{
    ClusterId, Position,
    link::{self, Agent, HEARTBEAT, Load, PartLoad, PartState, SILENCE, ToAgent, ToController},
    socket::Message,
};
use lockstep_client::Client;
use parking_lot::Mutex;
use parts::Part;
use std::{
    collections::HashMap,
    net::SocketAddr,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::mpsc,
    time::{MissedTickBehavior, interval, sleep, timeout},
};

/// The name of an episode that takes no time.
pub const PROBE: &str = "probe";
/// A real agent reports on a shard this often, and so many times, after its start.
const EARLY_REPORTS: (Duration, u32) = (Duration::from_millis(200), 3);
const MEMORY_BYTES: u64 = 128 << 30;

/// What all agents have in common.
pub struct Fleet {
    pub cores: usize,
    pub episode_seconds: RangeInclusive<f64>,
    /// A batch's episode ends after so many steps. A client's cluster takes them for ever.
    pub steps: u32,
    pub witness: Option<SocketAddr>,
    /// A planted breach: fenced shards go on.
    pub ignores_fences: bool,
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
    pub fn new(cores: usize, episode_seconds: RangeInclusive<f64>) -> Self {
        let (witness, ignores_fences, upload, running, silent, hurries) = Default::default();
        Self { cores, episode_seconds, steps: 1, witness, ignores_fences, upload, running, silent, hurries }
    }

    /// Nothing listens at its address, so it counts as dead as soon as it hangs up.
    pub fn describe(&self, machine: u64) -> Agent {
        Agent {
            ephemeral: false,
            build: String::new(),
            cpu_vendor: String::new(),
            name: format!("mock{machine:04}"),
            incarnation: 1,
            address: ([127, 0, 0, 1], 1).into(),
            pid: 1,
            machine,
            home: machine,
            cores: self.cores,
            memory_bytes: MEMORY_BYTES,
            descriptors: 500_000,
        }
    }

    pub fn join(self: &Arc<Self>, servers: &str, token: &str, hosts: u32) -> crate::Result<()> {
        for number in 0..hosts {
            tokio::spawn(self.clone().serve(Client::new(servers, token)?, self.describe(number.into())));
        }
        Ok(())
    }

    /// Is one agent, for ever.
    pub async fn serve(self: Arc<Self>, client: Client, agent: Agent) {
        let mock = Arc::new(Mock { fleet: self, client, agent, state: Mutex::default() });
        sleep(HEARTBEAT.mul_f64(rand::random())).await;
        loop {
            mock.serve_link().await;
            mock.client.fail_over();
            sleep(Duration::from_millis(rand::random_range(0..400))).await;
        }
    }
}

type Outbox = mpsc::UnboundedSender<ToController>;

struct Mock {
    fleet: Arc<Fleet>,
    client: Client,
    agent: Agent,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// How many early reports are still due of each young shard.
    early_reports: HashMap<ClusterId, u32>,
    parts: HashMap<ClusterId, Part>,
    /// That of the latest link.
    outbox: Option<Outbox>,
    seen: Option<Position>,
}

impl State {
    fn tell(&self, news: ToController) {
        if let Some(outbox) = &self.outbox {
            let _ = outbox.send(news);
        }
    }

    fn load(&self, is_heartbeat: bool) -> Load {
        let part = PartLoad { busy_cores: Some(1.0), memory_bytes: 16 << 20, processes: 2, ..PartLoad::default() };
        let running = self.parts.iter().filter(|(_, part)| part.state == PartState::Running);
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

    fn report(&mut self, is_heartbeat: bool) {
        if is_heartbeat || !self.early_reports.is_empty() {
            self.tell(ToController::Load(self.load(is_heartbeat)));
        }
        self.early_reports.values_mut().for_each(|due| *due -= 1);
        self.early_reports.retain(|_, due| *due > 0);
    }

    fn greet(&mut self, agent: &Agent, outbox: Outbox) {
        let parts = self.parts.iter().map(|(id, part)| (*id, part.state.clone())).collect();
        let standings = self.parts.iter().map(|(id, part)| (*id, part.standing));
        let moved = standings.filter(|(_, standing)| *standing != <_>::default()).collect();
        self.outbox = Some(outbox);
        self.tell(ToController::Hello {
            agent: agent.clone().into(),
            load: self.load(true),
            parts,
            moved,
            failed: Vec::new(),
        });
    }
}

impl Mock {
    /// Like a real agent, it hangs up on a controller that is silent, and does not count its own delay.
    async fn serve_link(self: &Arc<Self>) -> Option<()> {
        let (version, seen) = (link::VERSION.to_string(), serde_json::json!(self.state.lock().seen).to_string());
        let (path, query) = (["link", &version], [("seen", &*seen)]);
        let mut socket = timeout(SILENCE, self.client.socket(&path, &query)).await.ok()?.ok()?;
        let (outbox, mut outgoing) = mpsc::unbounded_channel();
        self.state.lock().greet(&self.agent, outbox.clone());
        let (mut beats, [mut silence, mut unreported]) = (interval(EARLY_REPORTS.0), [Duration::ZERO; 2]);
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut news = Vec::new();
        while silence <= SILENCE {
            if self.agent.machine < self.fleet.silent.load(Relaxed) {
                return std::future::pending().await;
            }
            tokio::select! {
                biased;
                _ = outgoing.recv_many(&mut news, usize::MAX) => {
                    for message in news.drain(..) {
                        socket.feed(Message::Binary(link::encode(&message))).await.ok()?;
                    }
                    socket.flush().await.ok()?;
                }
                message = socket.next() => {
                    silence = Duration::ZERO;
                    if let Message::Binary(bytes) = message?.ok()? {
                        self.obey(link::decode(&bytes).ok()?, &outbox);
                    }
                }
                _ = beats.tick() => {
                    (silence, unreported) = (silence + EARLY_REPORTS.0, unreported + EARLY_REPORTS.0);
                    let is_heartbeat = unreported >= HEARTBEAT;
                    unreported = if is_heartbeat { Duration::ZERO } else { unreported };
                    self.state.lock().report(is_heartbeat);
                }
            }
        }
        socket.send(Message::Binary(link::encode(&ToController::Redialling))).await.ok()
    }

    fn obey(self: &Arc<Self>, message: ToAgent, outbox: &Outbox) {
        match message {
            ToAgent::Call { call, cluster, request } => {
                let (answer, outbox) = (self.call(cluster, request), outbox.clone());
                tokio::spawn(
                    async move { outbox.send(ToController::Answer { call, cluster, answer: answer.await }).ok() },
                );
            }
            ToAgent::Abort(cluster) => self.state.lock().end(cluster, false),
            ToAgent::Remove(cluster) => drop(self.state.lock().parts.remove(&cluster)),
            ToAgent::Refused(_) => self.state.lock().parts.clear(),
            ToAgent::Stored(position) => self.state.lock().seen = Some(position),
            _ => {}
        }
    }
}
