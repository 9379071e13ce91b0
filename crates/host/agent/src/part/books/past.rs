//! A part's state as one value, with nothing of its host in it.

use super::{Books, channels::OpenChannels, output::Written, recorder::Recorded, stops::GuestsStop};
use crate::{CopySpec, part::world::World};
use lockstep_barrier::Position;
use lockstep_episode::Member;
use lockstep_record::Record;
use serde::{Deserialize, Serialize};
use std::io;

/// What a part starts from, beside its guests. A boot, a plain fork and a snapshot all make their books from one,
/// so what is not here reaches no copy at all.
#[derive(Serialize, Deserialize)]
pub struct Past {
    pub world: World,
    pub position: Position,
    pub(super) record: Record,
    pub(super) recorded: Recorded,
    pub(super) written: Written,
    pub(super) channels: OpenChannels,
    pub(super) stops: Vec<GuestsStop>,
}

impl Past {
    /// That of a part that has yet to boot.
    pub fn new(world: World, submitted: Vec<Member>) -> Self {
        Self {
            position: Position::default(),
            record: Record { epoch_ns: world.plan.epoch_ns, seed: world.plan.episode.seed, ..Record::default() },
            recorded: Recorded::new(&world, submitted),
            written: Written::new(&world),
            channels: OpenChannels::default(),
            stops: Vec::new(),
            world,
        }
    }

    /// That of a paused copy, which goes its own way from here.
    pub fn into_copy(mut self, spec: &CopySpec) -> Self {
        let has_siblings = spec.branch.is_some() && self.world.plan.episode.branches.len() > 1;
        if has_siblings || spec.sequel.is_some() {
            // The run so far was another episode's or branch's too.
            self.record.shared_ns = self.record.wall_ns;
        }
        self.world = match &spec.sequel {
            Some(sequel) => self.world.sequel(&sequel.episode, sequel.own_seed, self.position.now_ns),
            None => self.world.fork(spec.branch.as_ref(), &spec.cluster, self.position.now_ns),
        };
        self
    }
}

impl Books {
    /// The part must stand still.
    pub fn past(&self) -> io::Result<Past> {
        let Self { host: _, log: _, world, barrier, report, recorder, output, stops, channels } = self;
        Ok(Past {
            world: world.clone(),
            position: barrier.position(),
            record: report.so_far(world, barrier),
            recorded: recorder.recorded(),
            written: output.written()?,
            channels: channels.open_ones(),
            stops: stops.of_guests().collect(),
        })
    }
}
