//! A fork's copy, from its past to its start.

use crate::{
    CopySpec, Host, Part, State,
    base::BaseView,
    part::{
        PartRunner, Peering,
        books::{MemberOutput, Past},
        callers::expiry_after,
        handle::PartEndpoint,
        spawn,
    },
};
use std::io;

pub struct NewCopy {
    pub part: Part,
    pub(in crate::part) endpoint: PartEndpoint,
    pub runner: PartRunner,
    /// The slots that a continuation launches anew. It gets no copy of those: one that was still dying could take its
    /// successor's turn.
    pub anew: Vec<usize>,
}

impl NewCopy {
    /// It has no guests yet.
    pub fn new(host: &Host, mut past: Past, base: BaseView, spec: &CopySpec, peering: Peering) -> io::Result<Self> {
        let now_ns = past.position.now_ns;
        let anew = std::mem::take(&mut past.anew);
        let (part, endpoint) = Part::new(State::Paused { clock_ns: now_ns })?;
        let runner =
            PartRunner::without_guests(host.clone(), peering, &endpoint.mailbox, past, base, spec.folder.clone())?;
        Ok(Self { part, endpoint, runner, anew })
    }

    /// Gives a continuation's members that start later the new episode's commands and files, or has a replay follow its
    /// recording from here. The world is already that episode's.
    pub fn begin_continuation(&mut self, spec: &CopySpec) -> io::Result<()> {
        let Some(spec) = &spec.continuation else { return Ok(()) };
        let group = self.runner.host.0.sandbox.sandbox_group()?;
        for &slot in &self.anew {
            let PartRunner { host, books, turns, .. } = &mut self.runner;
            turns.slots.insert(slot, turns.launch(host, &group, books, slot)?);
            books.output.members[slot] = MemberOutput::new(&books.output.folder, books.world.spec(slot));
            books.world.members[slot].inbox.push(0, &host.0.telltales.message());
            turns.take_in_surveys(host, &mut books.world, slot)?;
        }
        let books = &mut self.runner.books;
        if let Some(replay) = &spec.replay {
            books.recorder.follow(&mut books.world, replay.clone(), books.barrier.now_ns());
        }
        books.recorder.begin_continuation(&spec.submitted);
        Ok(())
    }

    /// It is removed unless it is committed within the lease.
    pub fn start(self, lease_ms: u64) -> io::Result<Part> {
        let Self { part, endpoint, mut runner, .. } = self;
        runner.upkeep.commit_by_real_ns = expiry_after(lease_ms);
        // A drain may go by its first report.
        runner.upkeep.update_gauges(&runner.books, &runner.turns);
        spawn(endpoint, |_| Ok(runner))?;
        Ok(part)
    }
}
