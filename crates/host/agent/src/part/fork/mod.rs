//! A fork. This file stops the source and checks that it can be copied, `copying` gives each [copy](new_copy) its guests,
//! and the copy then starts. Or `saving` writes a snapshot, from which `restoring` makes a copy, anywhere and later.

mod copying;
mod new_copy;
mod restoring;
mod saving;

pub use new_copy::NewCopy;
pub use restoring::RestoreAs;
pub use saving::Saving;

use super::{
    Books, Flow, Turns,
    handle::{ForkRequest, ForkTarget},
    turns::Slot,
};
use crate::{
    CopySpec, Error, Host, Part, hooks,
    memory::{self, Grant},
    snapshot::Key,
};
use std::{fs::File, io, path::PathBuf, sync::atomic::AtomicBool};

/// A copy shares its processes' pages at first. This share of them is set aside for its page tables and first writes.
const PRIVATE_SHARE: u64 = 8;

/// The source of a fork.
pub struct Fork<'a> {
    pub host: &'a Host,
    pub books: &'a mut Books,
    pub turns: &'a mut Turns,
    pub cancelled: &'a AtomicBool,
}

impl Fork<'_> {
    pub fn serve(mut self, ForkRequest { lease, lease_ms, target }: ForkRequest) -> Flow {
        let is_leased = self.books.world.control.has_fork_stop(lease);
        // If the client is gone, dropping the copies removes them.
        match target {
            ForkTarget::Copies(copies, answer) => {
                _ = answer.send(if is_leased { self.fork(copies, lease_ms)? } else { Err(Error::LeaseLost) });
            }
            ForkTarget::File(to, key, answer) => {
                _ = answer.send(if is_leased { self.save(to, key)? } else { Err(Error::LeaseLost) });
            }
        }
        Ok(())
    }

    /// The outer error ends the shard.
    pub fn save(&mut self, to: File, key: Option<Key>) -> Flow<Result<Saving, Error>> {
        let unsaved = match self.stand_still()? {
            Err(error) => Err(error.into()),
            Ok(()) => self.fork_to_save(key.is_some())?,
        };
        Ok(unsaved.and_then(|unsaved| unsaved.write_in_background(to, key)))
    }

    /// The outer error ends the source. After the inner one it is as it was.
    fn fork(&mut self, specs: Vec<CopySpec>, lease_ms: u64) -> Flow<Result<Vec<Part>, Error>> {
        let checked = self.stand_still()?.map_err(Error::from).and_then(|()| self.check_fork(&specs));
        let copies = match (checked, hooks::snapshot_file()?) {
            (Err(error), _) => Err(error),
            (Ok(room), Some(file)) => {
                drop(room);
                self.copy_through(file, &specs)?
            }
            (Ok(_room), None) => self.copy(&specs)?,
        };
        let start = |mut copies: Vec<NewCopy>| {
            // A base run is dropped with no record, so its next branch is counted for its run so far.
            if let Some(first) = copies.first_mut().filter(|_| specs[0].branch.is_some()) {
                let (its, own) = (&mut first.runner.books.report.record, &mut self.books.report.record);
                std::mem::swap(&mut its.counted_elsewhere, &mut own.counted_elsewhere);
            }
            copies.iter_mut().zip(&specs).try_for_each(|(copy, spec)| copy.begin_continuation(spec))?;
            copies.into_iter().map(|copy| Ok(copy.start(lease_ms)?)).collect()
        };
        Ok(copies.and_then(start).map_err(|error| match error {
            Error::Host(why) => Error::Host(format!("the fork failed: {why}")),
            other => other,
        }))
    }

    /// The copy in which a failure's evidence is collected. The outer error ends the source.
    pub fn fork_for_inquiry(&mut self, folder: PathBuf) -> Flow<Result<NewCopy, Error>> {
        let spec = CopySpec { cluster: String::new(), branch: None, continuation: None, folder };
        let new_copy = |still: io::Result<()>, this: &Self| {
            still?;
            let room = this.check_fork(std::slice::from_ref(&spec))?;
            let (past, base) = (this.books.past(false)?.into_inquiry(), this.books.recorder.base());
            Ok((NewCopy::new(this.host, past, base, &spec, super::Peering::none())?, room))
        };
        match new_copy(self.stand_still()?, self) {
            Ok((mut copy, _room)) => {
                Ok(self.copy_guests(std::slice::from_mut(&mut copy))?.map(|()| copy).map_err(Error::from))
            }
            Err(error) => Ok(Err(error)),
        }
    }

    /// Brings every guest to where it can be copied.
    fn stand_still(&mut self) -> Flow<io::Result<()>> {
        self.turns.check_files()?;
        self.turns.seating.give_back(&self.turns.slots)?;
        self.turns.settle_bursts(self.books)?;
        for slot in 0..self.books.world.members.len() {
            if !self.turns.slots[slot].guest.has_run() {
                // A kernel can copy itself only once it has started up.
                self.turns.exchange(self.books, slot)?;
            }
            if let Err(error) = self.share_disk(slot)? {
                return Ok(Err(error));
            }
        }
        Ok(Ok(()))
    }

    fn copy(&self, specs: &[CopySpec]) -> Flow<Result<Vec<NewCopy>, Error>> {
        let new_copy = |spec: &CopySpec| {
            // Nobody reads the log of a search's run.
            let has_log = spec
                .continuation
                .as_ref()
                .is_some_and(|continuation| continuation.steered || continuation.replay.is_none());
            let (past, base) = (self.books.past(has_log)?, self.books.recorder.base());
            if let Some(continuation) = &spec.continuation {
                past.check_continuation(continuation, &base, &self.host.0.digests.view()?).map_err(Error::Refused)?;
            }
            let past = past.into_copy(spec);
            let peering =
                super::Peering::connect(self.host, &spec.cluster, &past.world.plan, crate::peer::LONGEST_CUT)?;
            Ok(NewCopy::new(self.host, past, base, spec, peering)?)
        };
        match specs.iter().map(new_copy).collect::<Result<Vec<_>, _>>() {
            Ok(mut copies) => Ok(self.copy_guests(&mut copies)?.map(|()| copies).map_err(Error::from)),
            Err(error) => Ok(Err(error)),
        }
    }

    /// Lets a member freeze what its files hold, which then costs its copies neither time nor memory.
    fn share_disk(&mut self, slot: usize) -> Flow<io::Result<()>> {
        let (member, Slot { guest, memory, .. }) = (&self.books.world.members[slot], &mut self.turns.slots[slot]);
        let before_bytes = guest.file_bytes()?;
        let frozen = guest.offer_freeze(&self.turns.page, self.cancelled).map_err(|why| member.lost(why))?;
        memory.bytes = (memory.bytes + guest.file_bytes()?).saturating_sub(before_bytes);
        Ok(frozen)
    }

    fn check_fork(&self, specs: &[CopySpec]) -> Result<Grant<'static>, Error> {
        for fault in specs.iter().flat_map(|spec| &spec.branch).flat_map(|branch| &branch.faults) {
            self.books.world.check_fault(fault).map_err(Error::Refused)?;
        }
        let books_bytes = self.books.world.heap_bytes() + self.books.recorder.kept_bytes();
        let (mut copy_bytes, mut shared_bytes) = (books_bytes as u64, 0);
        for slot in &self.turns.slots {
            // The last measurement is at most a few milliseconds of running old.
            let file_bytes = slot.guest.file_bytes()?;
            let private_bytes = slot.memory.bytes.saturating_sub(file_bytes);
            copy_bytes += file_bytes + private_bytes / PRIVATE_SHARE;
            shared_bytes += private_bytes - private_bytes / PRIVATE_SHARE;
        }
        // Copies take turns while memory is short, so all can end if any one has the room to rewrite all that it shares.
        memory::grant(copy_bytes.saturating_mul(specs.len() as u64).saturating_add(shared_bytes))
    }
}
