//! A cluster that is on hosts, from its launch to its ending.

use super::{loss::Loss, moves::Moves, reached::Reached, shared_read::SharedRead, uncommitted::Commit};
use crate::source::Slot;
use lockstep_api::{
    ClusterId, Owner, Record, Team,
    link::{PartLoad, PartState},
};
use lockstep_episode::{Episode, PlanNs};
use lockstep_placing::{Demand, Kind};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Instant};
use tokio::sync::oneshot;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Origin {
    /// Started or forked by a client, from the episode with this digest.
    Caller {
        episode: String,
        #[serde(default, skip_serializing_if = "Team::is_operator")]
        team: Team,
    },
    Batch {
        batch: String,
        slot: Slot,
    },
}

impl Origin {
    pub fn team(&self) -> Team {
        match self {
            Self::Caller { team, .. } => team.clone(),
            Self::Batch { batch, .. } => Team::of_batch(batch),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Standing {
    Held(PartState),
    Lost,
}

pub struct Part {
    pub host: String,
    pub standing: Standing,
    pub load: PartLoad,
}

impl Part {
    pub fn is_over(&self) -> bool {
        matches!(self.standing, Standing::Lost | Standing::Held(PartState::Ended(..)))
    }

    pub fn has_guests(&self) -> bool {
        matches!(self.standing, Standing::Held(PartState::Preparing | PartState::Running | PartState::Paused))
    }
}

/// How far a cluster has come. It never goes back, and may leave the farm at any point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Life {
    /// Its shards say whether it is starting, running or paused.
    OnHosts,
    /// A shard has ended, and has begun to hand in its output.
    HandingIn,
    /// Nothing more is to come from its shards, and its ending is being stored.
    Closing,
    /// The same, and its search has heard of that ending already, and wants the output that it withheld.
    Wanted,
}

impl Life {
    pub fn reach(&mut self, stage: Self) {
        *self = stage.max(*self);
    }

    pub fn is_closing(self) -> bool {
        self >= Self::Closing
    }
}

pub struct Cluster {
    pub origin: Origin,
    pub episode: Arc<Episode>,
    pub kind: Kind,
    pub source: Option<ClusterId>,
    /// It has a source, or was placed where a cached base run can stand in for its boot.
    pub is_copy: bool,
    /// Names the sandbox whose limit on processes it shares with all that grew from one cached base run.
    pub kin: Option<ClusterId>,
    /// Set for a replica that follows its head's recording, to where that ends.
    pub horizon_ns: Option<PlanNs>,
    pub parts: Vec<Part>,
    pub moves: Moves,
    pub placed: Instant,
    /// Its start has long been waiting for its hosts, as for their downloads, and so is no load on the leader.
    pub is_slow_to_start: bool,
    /// What it is charged until it has been measured.
    pub expected: Demand,
    pub reached: Reached,
    /// What its record says that it has reached.
    pub saved: Reached,
    /// Ready once the store knows of it. A search's cluster is recorded only if it has results to store.
    pub recorded: Option<Commit>,
    /// The writes of its results that are under way.
    pub storing: TaskTracker,
    pub life: Life,
    /// A shard has had leave to hand in by a route that the leader cannot cut.
    pub may_write_late: bool,
    pub loss: Option<Loss>,
    /// It is set once, as soon as any shard has failed or timed out.
    pub failure: Option<lockstep_record::Failure>,
    /// By host, those that came with that news. They stand in for those of a shard whose record is lost.
    pub told_lookups: std::collections::HashMap<String, lockstep_record::Lookups>,
    /// Once it is closing, those of each shard that has ended, with its host.
    pub lookups: Vec<(String, lockstep_record::Lookups)>,
    /// For its report: what was in doubt about its hosts as it ended.
    pub host_notices: Vec<String>,
    /// Set if it replays a run only to check a host. It takes the record.
    pub audit: Option<oneshot::Sender<Record>>,
    pub owner: Option<Owner>,
    /// Why it is to end now, with the output that it has.
    pub cut_off: Option<String>,
    /// An earlier leader placed it, and may have stored its ending. That is ruled out once all its shards are heard to live.
    pub inherited: bool,
    /// For a client's copy, this is cancelled once its fork is confirmed.
    pub confirmed: Option<CancellationToken>,
    pub status: Arc<SharedRead<lockstep_api::Cluster>>,
    /// Cancelled when the cluster leaves the farm's state.
    pub gone: CancellationToken,
}

impl Cluster {
    pub fn new(origin: Origin, episode: Arc<Episode>, kind: Kind, hosts: Vec<String>, expected: Demand) -> Self {
        let part = |host| Part { host, standing: Standing::Held(PartState::Preparing), load: PartLoad::default() };
        let (parts, gone) = (hosts.into_iter().map(part).collect(), CancellationToken::new());
        Self {
            origin,
            kind,
            episode,
            source: None,
            is_copy: false,
            status: Arc::default(),
            kin: None,
            horizon_ns: None,
            parts,
            moves: Moves::default(),
            placed: Instant::now(),
            is_slow_to_start: false,
            expected,
            reached: Reached::default(),
            saved: Reached::default(),
            recorded: None,
            storing: TaskTracker::new(),
            life: Life::OnHosts,
            may_write_late: false,
            loss: None,
            failure: None,
            told_lookups: <_>::default(),
            lookups: Vec::new(),
            host_notices: Vec::new(),
            audit: None,
            owner: None,
            cut_off: None,
            inherited: false,
            confirmed: None,
            gone,
        }
    }

    pub fn forked_from(self, source: ClusterId) -> Self {
        Self { source: Some(source), is_copy: true, ..self }
    }

    pub fn batch(&self) -> Option<&str> {
        if let Origin::Batch { batch, .. } = &self.origin { Some(batch) } else { None }
    }

    /// Whether a batch's branches grow from it.
    pub fn is_trunk(&self) -> bool {
        matches!(self.origin, Origin::Batch { slot, .. } if slot.branch.is_none()) && !self.episode.branches.is_empty()
    }

    pub fn is_preparing(&self) -> bool {
        self.parts.iter().any(|part| part.standing == Standing::Held(PartState::Preparing))
    }

    /// Whether this leader is booting it for a batch, which a lost link does not stop. A client is told at once.
    pub fn start_goes_on(&self) -> bool {
        self.batch().is_some() && self.source.is_none() && !self.inherited && self.loss.is_none()
    }

    pub fn is_alive(&self) -> bool {
        self.parts.iter().all(|part| matches!(part.standing, Standing::Held(PartState::Running | PartState::Paused)))
    }

    pub fn can_move(&self) -> bool {
        self.loss.is_none() && self.is_alive() && self.failure.is_none()
    }

    /// An audit is of use only on the host that it was given.
    pub fn may_try_to_move(&self) -> bool {
        self.can_move()
            && self.audit.is_none()
            && self.moves.targets.is_empty()
            && self.moves.setback.as_ref().is_none_or(|(_, until)| *until <= tokio::time::Instant::now())
    }

    pub fn hosts(&self) -> Vec<String> {
        self.parts.iter().map(|part| part.host.clone()).collect()
    }

    /// Of the shards that have ended.
    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.parts.iter().filter_map(|part| match &part.standing {
            Standing::Held(PartState::Ended(record, _)) => Some(&**record),
            _ => None,
        })
    }

    pub fn part_on(&self, host: &str) -> Option<&Part> {
        self.parts.iter().find(|part| part.host == host)
    }

    /// Its shard on a host, unless that has been fenced.
    pub fn part_on_mut(&mut self, host: &str) -> Option<&mut Part> {
        self.parts.iter_mut().find(|part| part.host == host && part.standing != Standing::Lost)
    }

    pub fn is_paused(&self) -> bool {
        self.loss.is_none() && self.parts.iter().all(|part| part.standing == Standing::Held(PartState::Paused))
    }

    /// What it uses left to itself, once every shard has been measured.
    pub fn measured(&self) -> Option<Demand> {
        let is_running = |part: &Part| part.standing == Standing::Held(PartState::Running);
        if matches!(self.origin, Origin::Caller { .. }) || !self.parts.iter().all(is_running) {
            return None;
        }
        let cores = self.parts.iter().map(|part| part.load.busy_cores).sum::<Option<f64>>()?;
        let size = self.size();
        Some(Demand { cores, branch_bytes: self.source.map_or(0, |_| size.memory_bytes), ..size })
    }

    /// Its memory and processes, as its hosts last reported them.
    pub fn size(&self) -> Demand {
        let sum = |of: fn(&PartLoad) -> u64| self.parts.iter().map(|part| of(&part.load)).sum();
        Demand { memory_bytes: sum(|load| load.memory_bytes), processes: sum(|load| load.processes), ..self.expected }
    }
}
