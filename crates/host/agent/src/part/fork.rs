//! Copying a part that stands still.

use super::{
    Books, Flow, PartRunner, Turns,
    books::{MemberOutput, Past, Report},
    callers::expiry_after,
    handle::{ForkRequest, PartEndpoint},
    start::spawn,
    turns::Slot,
    world::Member,
};
use crate::{CopySpec, Error, Host, Part, PartSpec, State, cores};
use rustix::thread::sched_setaffinity;
use std::{
    io,
    os::fd::AsFd,
    sync::atomic::AtomicBool,
    thread::{self, ScopedJoinHandle},
};

/// A copy shares its processes' pages at first. This share of them is set aside for its page tables and first writes.
const PRIVATE_SHARE: u64 = 8;

type NewCopy = (Part, PartEndpoint, PartRunner);
/// A sequel gets no copy of a member that it launches anew. One that was still dying could take its successor's turn.
type CopiedMember = Option<(Slot, MemberOutput)>;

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
        self.turns.check_files()?;
        self.turns.seating.give_back(&self.turns.slots)?;
        self.turns.settle_bursts(self.books)?;
        for slot in 0..self.books.world.members.len() {
            if !self.turns.slots[slot].guest.has_run() {
                // A kernel can copy itself only once it has started up.
                self.turns.exchange(self.books, slot)?;
            }
            if let Err(error) = self.share_disk(slot)? {
                return failed(error);
            }
        }
        if let Err(error) = self.check_fork(&specs) {
            return Ok(Err(error));
        }
        let mut copies = match specs.iter().map(|spec| self.copy_without_guests(spec)).collect::<io::Result<Vec<_>>>() {
            Ok(copies) => copies,
            Err(error) => return failed(error),
        };
        for copied in self.copy_members(&copies, &specs)? {
            match copied {
                Ok(members) => copies.iter_mut().zip(members).for_each(|((.., copy), member)| {
                    let Some((slot, output)) = member else { return };
                    copy.turns.slots.push(slot);
                    copy.books.output.members.push(output);
                }),
                Err(error) => return failed(error),
            }
        }
        for ((.., copy), spec) in copies.iter_mut().zip(&specs) {
            if let Some(Err(error)) = spec.sequel.as_ref().map(|sequel| begin_sequel(copy, sequel)) {
                return failed(error);
            }
            self.hand_down_requests(&mut copy.books);
        }
        let start = |(part, endpoint, mut copy): NewCopy| {
            copy.upkeep.commit_by_real_ns = expiry_after(lease_ms);
            spawn(endpoint, |_| Ok(copy))?;
            Ok(part)
        };
        Ok(copies.into_iter().map(start).collect())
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

    /// For each member, its copy for each of `copies`. The cluster stands still meanwhile, so members are copied side
    /// by side, each on cores of its own: left to the host, several end up waiting for one.
    fn copy_members(&self, copies: &[NewCopy], specs: &[CopySpec]) -> Flow<Vec<io::Result<Vec<CopiedMember>>>> {
        let targets: Vec<_> = copies
            .iter()
            .zip(specs)
            .map(|((.., PartRunner { books, turns, .. }), spec)| {
                let anew = if spec.sequel.is_some() { books.world.late_slots(books.now_ns()) } else { Vec::new() };
                (books.log.page_file(), &*turns.page, turns.seating.home, &books.output.folder, anew)
            })
            .collect();
        let (all_cores, home, cancelled) = (cores::set_of(&self.host.0.cores), self.turns.seating.home, self.cancelled);
        let page = &*self.turns.page;
        let copy_member = |place: usize, member: &Member, slot: &Slot, output: &MemberOutput| {
            let mut made = Vec::new();
            for (warp_page, copys_page, core, folder, anew) in &targets {
                if anew.contains(&place) {
                    made.push(None);
                    continue;
                }
                let guest = slot
                    .guest
                    .fork((warp_page.as_fd(), copys_page), *core, page, cancelled)
                    .map_err(|why| member.lost(why))?;
                match guest.and_then(|guest| Ok((guest, output.fork(folder)?))) {
                    Ok((guest, output)) => made.push(Some((slot.of_copy(guest), output))),
                    Err(error) => return Ok(Err(error)),
                }
            }
            Flow::Ok(Ok(made))
        };
        // New threads inherit it.
        sched_setaffinity(None, &all_cores).map_err(io::Error::from)?;
        let copied = thread::scope(|scope| {
            let members = self.books.world.members.iter().zip(&self.turns.slots).zip(&self.books.output.members);
            let workers = members.enumerate().map(|(place, ((member, slot), output))| {
                let own_cores =
                    cores::share_of(&self.host.0.cores, member.record.index.into(), self.books.world.plan.names.len());
                let work = move || {
                    let _ = sched_setaffinity(None, &own_cores);
                    slot.guest.processes.roaming(&own_cores, home, || copy_member(place, member, slot, output))
                };
                thread::Builder::new().name("fork".to_owned()).spawn_scoped(scope, work)
            });
            let join = |worker: io::Result<ScopedJoinHandle<_>>| match worker {
                Ok(worker) => worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
                Err(error) => Ok(Err(error)),
            };
            workers.collect::<Vec<_>>().into_iter().map(join).collect()
        });
        self.turns.seating.sit()?;
        copied
    }

    fn hand_down_requests(&self, copy: &mut Books) {
        self.books.channels.hang_up_on(&mut copy.channels, &mut copy.world);
        for (reason, when, waiter) in self.books.stops.of_guests() {
            copy.stops.ask(&mut copy.barrier, when, reason, waiter);
        }
    }

    fn copy_without_guests(&self, spec: &CopySpec) -> io::Result<NewCopy> {
        let Books { world, barrier, report, recorder, output, .. } = &*self.books;
        let position = barrier.position();
        let (part, endpoint) = Part::new(State::Paused { clock_ns: position.now_ns })?;
        let mut past = Past {
            world: match &spec.sequel {
                Some(sequel) => world.sequel(&sequel.episode, sequel.own_seed, position.now_ns),
                None => world.fork(spec.branch.as_ref(), &spec.cluster, position.now_ns),
            },
            position,
            report: Report::new(report.so_far(world, barrier)),
            recorder: recorder.clone(),
            output: output.fork_without_members(spec.folder.clone())?,
        };
        past.recorder.stop_following(&mut past.world, position.now_ns);
        if spec.branch.is_some() && world.plan.episode.branches.len() > 1 {
            past.report.note_shared();
        }
        let copy = PartRunner::without_guests(self.host.clone(), &spec.cluster, &endpoint.mailbox, past)?;
        Ok((part, endpoint, copy))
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

/// Gives the members that start later the new episode's commands and files, or has a replay follow its
/// recording from here. The world is already that episode's.
fn begin_sequel(runner: &mut PartRunner, spec: &PartSpec) -> io::Result<()> {
    let group = runner.host.0.sandbox.sandbox_group()?;
    for slot in runner.books.world.late_slots(runner.books.barrier.now_ns()) {
        let PartRunner { host, books, turns, .. } = &mut *runner;
        let member = &spec.episode.members[usize::from(books.world.members[slot].record.index)];
        turns.slots.insert(slot, turns.launch(host, &group, books, member, slot)?);
        books.output.members.insert(slot, MemberOutput::new(&books.output.folder, member));
        runner.tell_hard_links(slot)?;
    }
    let books = &mut runner.books;
    if let Some(replay) = &spec.replay {
        books.recorder.follow(&mut books.world, replay.clone(), books.barrier.now_ns());
    }
    books.recorder.begin_sequel(&spec.submitted);
    books.report.note_shared();
    Ok(())
}
