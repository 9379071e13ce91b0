//! A fork. This file stops the source and checks that it can be copied, `copying` or `saving` gives each
//! [copy](new_copy) its guests, and the copy then starts.

mod copying;
mod new_copy;
mod saving;

use super::{Books, Flow, Turns, handle::ForkRequest, turns::Slot};
use crate::{CopySpec, Error, Host, Part, PartSpec, hooks};
use new_copy::NewCopy;
use std::{io, sync::atomic::AtomicBool};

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
    pub fn serve(mut self, ForkRequest { lease, copies, lease_ms, answer }: ForkRequest) -> Flow {
        let is_leased = self.books.world.control.has_fork_stop(lease);
        let parts = if is_leased { self.fork(copies, lease_ms)? } else { Err(Error::LeaseLost) };
        // If the caller is gone, dropping the copies removes them.
        let _ = answer.send(parts);
        Ok(())
    }

    /// The outer error ends the source. After the inner one it is as it was.
    fn fork(&mut self, specs: Vec<CopySpec>, lease_ms: u64) -> Flow<Result<Vec<Part>, Error>> {
        let failed = |error: io::Error| Ok(Err(Error::Host(format!("the fork failed: {error}"))));
        if let Err(error) = self.stand_still()? {
            return failed(error);
        }
        if let Err(error) = self.check_fork(&specs) {
            return Ok(Err(error));
        }
        let copies = match hooks::snapshot_file()? {
            Some(file) => self.copy_through(file, &specs)?,
            None => self.copy(&specs)?,
        };
        let sequels = |mut copies: Vec<NewCopy>| {
            copies.iter_mut().zip(&specs).try_for_each(|(copy, spec)| copy.begin_sequel(spec)).map(|()| copies)
        };
        match copies.and_then(sequels) {
            Ok(copies) => Ok(copies.into_iter().map(|copy| Ok(copy.start(lease_ms)?)).collect()),
            Err(error) => failed(error),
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

    fn copy(&self, specs: &[CopySpec]) -> Flow<io::Result<Vec<NewCopy>>> {
        let new_copy = |spec| NewCopy::new(self.host, self.books.past()?, self.books.recorder.base(), spec);
        match specs.iter().map(new_copy).collect::<io::Result<Vec<_>>>() {
            Ok(mut copies) => Ok(self.copy_guests(&mut copies)?.map(|()| copies)),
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

    fn check_fork(&self, specs: &[CopySpec]) -> Result<(), Error> {
        for fault in specs.iter().flat_map(|spec| &spec.branch).flat_map(|branch| &branch.faults) {
            self.books.world.check_fault(&fault.action)?;
        }
        specs.iter().flat_map(|spec| &spec.sequel).try_for_each(|sequel| self.check_sequel(sequel))?;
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
        let needed_bytes = copy_bytes.saturating_mul(specs.len() as u64).saturating_add(shared_bytes);
        let free_bytes = crate::memory::measure().free_bytes;
        if needed_bytes > free_bytes {
            return Err(Error::NoRoom { needed_bytes, free_bytes });
        }
        Ok(())
    }

    /// Whether this run is still a past that another episode with the same prefix could have.
    fn check_sequel(&self, spec: &PartSpec) -> Result<(), Error> {
        let (Books { world, recorder, .. }, now_ns) = (&*self.books, self.books.now_ns());
        let is_other = spec.replay.as_ref().is_some_and(|replay| !recorder.leads_to(replay, now_ns));
        let why_not = world.why_no_sequel(now_ns).or(recorder.why_not_replayable());
        let why_not = why_not.or(is_other.then_some("the recording that is to be followed begins otherwise"));
        let checked = why_not.map_or(Ok(()), |why| Err(why.to_owned()));
        checked.and_then(|()| recorder.check_host_files(spec.replay.as_deref())).map_err(Error::Refused)
    }
}
