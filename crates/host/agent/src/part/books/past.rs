//! A shard's state as one value, with nothing of its host in it.

use super::{
    Books, channels::OpenChannels, host_files::HostFiles, output::Written, recorder::Recorded, stops::GuestsStop,
};
use crate::{CopySpec, PartSpec, Replay, base::BaseView, capture::Spool, snapshot::Summary};
use lockstep_barrier::Position;
use lockstep_episode::{Episode, Member};
use lockstep_record::{Record, Resumed, WarpCounts};
use lockstep_world::World;
use serde::{Deserialize, Serialize};
use std::io;

/// What a shard starts from, beside its guests. A boot, a plain fork and a snapshot all make their books from one,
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
    /// Only a base run has them: where each warp since the boot began and ended.
    pub(super) warps: Vec<[u64; 2]>,
    /// In a continuation's, the slots of the members that it has replaced.
    #[serde(skip)]
    pub anew: Vec<usize>,
}

impl Past {
    /// That of a shard that has yet to boot.
    pub fn new(cluster: &str, world: World, submitted: Vec<Member>) -> Self {
        let boot = Some(cluster.to_owned());
        Self {
            position: Position::default(),
            record: Record { epoch_ns: world.plan.epoch_ns, seed: world.plan.episode.seed, boot, ..Record::default() },
            recorded: Recorded::new(&world, submitted),
            written: Written::new(&world),
            channels: OpenChannels::default(),
            stops: Vec::new(),
            warps: Vec::new(),
            anew: Vec::new(),
            world,
        }
    }

    /// That of a paused copy, which goes its own way from here.
    pub fn into_copy(mut self, spec: &CopySpec) -> Self {
        (*self.record.counted_elsewhere, self.record.resumed) = (WarpCounts::of(&self.record), None);
        let has_siblings = spec.branch.is_some() && self.world.plan.episode.branches.len() > 1;
        if has_siblings || spec.continuation.is_some() {
            // The run so far was another episode's or branch's too.
            self.record.shared_ns = self.record.wall_ns;
        }
        self.world = match &spec.continuation {
            Some(continuation) => {
                self.anew = self.world.late_slots(self.position.now_ns);
                self.world.continuation(
                    &continuation.episode,
                    continuation.own_seed,
                    continuation.steered,
                    self.position.now_ns,
                )
            }
            None => self.world.fork(spec.branch.as_ref(), &spec.cluster, self.position.now_ns),
        };
        self
    }

    /// That of a paused shard which goes on as the saved one would have.
    pub fn into_attempt(mut self) -> Self {
        *self.record.counted_elsewhere = WarpCounts::of(&self.record);
        self.record.resumed = Some(Resumed { at_ns: self.position.now_ns, wall_ns: self.record.wall_ns });
        Self { world: self.world.into_attempt(), ..self }
    }

    /// That of the copy in which evidence is collected. It has none of the output so far.
    pub fn into_inquiry(self) -> Self {
        let world = self.world.into_inquiry(self.position.now_ns);
        Self { written: Written::new(&world), world, ..self }
    }

    /// That of the same shard on another host. It stands at its fork stop, and its guests still have any recording that
    /// they follow.
    pub fn into_same(mut self) -> Self {
        self.recorded.was_following = false;
        self
    }

    /// Whether it is a past that another episode with the same prefix could have. Its guests see the host through `base`,
    /// and a run that began now would see it through `present`.
    pub fn check_continuation(&self, spec: &PartSpec, base: &BaseView, present: &BaseView) -> Result<(), String> {
        let why_not =
            self.world.why_no_continuation(&spec.episode, self.position.now_ns).or(self.recorded.why_not_replayable());
        why_not.map_or(self.check_leads_to(spec.replay.as_deref()), Err)?;
        let stand_ins = spec.replay.as_ref().map(|replay| replay.stand_ins.clone()).unwrap_or_default();
        HostFiles::new(base.clone(), self.recorded.files.clone()).check_same(present, &stand_ins)
    }

    pub(super) fn check_leads_to(&self, replay: Option<&Replay>) -> Result<(), &'static str> {
        let leads = replay.is_none_or(|replay| self.recorded.leads_to(replay));
        leads.then_some(()).ok_or("the recording that is to be followed begins otherwise")
    }

    /// Whether one that came from a file can be run. The error names what is wrong.
    pub(super) fn check(&self) -> Result<(), &'static str> {
        let Self { world, position, record, recorded, written, channels, stops, warps: _, anew: _ } = self;
        world.check_possible(position.now_ns)?;
        let (members, slots) = (world.plan.names.len(), world.members.len());
        let is_valid = |(reason, _, waiter): &GuestsStop| {
            reason.is_valid(members) && reason.may_be_a_guests() && waiter.is_none_or(|it| it.0 < slots)
        };
        let has_ended = record.outcome.is_some() || record.pending.is_some() || record.forced;
        let checks = [
            ("clock", position.seq <= position.offset_ns && position.offset_ns <= position.now_ns),
            ("figures", record.clock_ns == position.now_ns && record.has_possible_figures(members) && !has_ended),
            ("warps", self.has_possible_warps()),
            ("recording", recorded.fits(world)),
            ("output", written.fits(world)),
            ("connections", channels.are_possible(slots)),
            ("requests", stops.iter().all(is_valid)),
        ];
        checks.into_iter().try_for_each(|(what, holds)| holds.then_some(()).ok_or(what))
    }

    fn has_possible_warps(&self) -> bool {
        let (times_ns, Position { seq, now_ns, offset_ns }) = (self.warps.as_flattened(), self.position);
        let skipped_ns = || self.warps.iter().map(|[from_ns, to_ns]| to_ns - from_ns).sum::<u64>();
        let are_in_order = times_ns.is_sorted() && times_ns.last() <= Some(&now_ns);
        self.warps.is_empty() || are_in_order && (self.warps.len() as u64, skipped_ns()) == (seq, offset_ns)
    }

    pub fn summary(&self) -> Summary {
        let (plan, submitted) = (&self.world.plan, &self.recorded.submitted);
        let episode = Episode { members: submitted.to_vec(), follow: None, ..plan.episode.clone() };
        Summary {
            episode: episode.named(&plan.episode.name),
            as_it_ran: self.world.as_it_ran(submitted),
            clock_ns: self.position.now_ns,
            epoch_ns: plan.epoch_ns,
            part: plan.part,
            parts: plan.hosts.len().max(1) as u16,
            steered: plan.steered,
            own_seed: plan.own_seed,
        }
    }

    pub fn finished_output(&self) -> io::Result<Vec<Spool>> {
        self.written.finished()
    }
}

impl Books {
    /// None, if the log has dropped its oldest.
    fn warps_since_boot(&self) -> io::Result<Vec<[u64; 2]>> {
        let log = crate::warp_log::read(&self.output.folder.join(crate::WARPS_FOLDER))?;
        Ok(log.warps.iter().filter(|_| log.start.seq == 0).map(|warp| [warp.from_ns, warp.to_ns]).collect())
    }

    /// The shard must stand still.
    pub fn past(&self, is_trunk: bool) -> io::Result<Past> {
        let Self { host: _, log: _, world, barrier, report, recorder, output, stops, channels } = self;
        Ok(Past {
            world: world.clone(),
            position: barrier.position(),
            record: report.so_far(world, barrier),
            recorded: recorder.recorded(),
            written: output.written()?,
            channels: channels.open_ones(),
            stops: stops.of_guests().collect(),
            warps: if is_trunk { self.warps_since_boot()? } else { Vec::new() },
            anew: Vec::new(),
        })
    }
}
