//! Copying a part that stands still.

use super::{
    Flow, PartRunner, Past, Slot,
    callers::expiry_after,
    handle::{ForkRequest, PartEndpoint},
    start::spawn,
    world::Member,
};
use crate::{CopySpec, Error, Part, State, cores};
use lockstep_device::ToGuest;
use rustix::thread::sched_setaffinity;
use std::{
    io,
    os::fd::AsFd,
    thread::{self, ScopedJoinHandle},
};

/// A copy shares its processes' pages at first. This share of them is set aside for its page tables and first writes.
const PRIVATE_SHARE: u64 = 8;

impl PartRunner {
    /// Serves the forks whose stop this part has reached, and returns whether there were any.
    pub(super) fn serve_forks(&mut self) -> Flow<bool> {
        let ready = |fork: &ForkRequest| fork.lease <= self.world.control.last_fork_stop() || fork.answer.is_closed();
        let Some(position) = self.callers.forks.iter().position(ready) else { return Ok(false) };
        let ForkRequest { lease, copies, lease_ms, answer } = self.callers.forks.remove(position);
        let parts =
            if self.world.control.has_fork_stop(lease) { self.fork(copies, lease_ms)? } else { Err(Error::LeaseLost) };
        // If the caller is gone, dropping the copies removes them.
        let _ = answer.send(parts);
        Ok(true)
    }

    /// The outer error ends the source. After the inner one it is as it was.
    fn fork(&mut self, specs: Vec<CopySpec>, lease_ms: u64) -> Flow<Result<Vec<Part>, Error>> {
        let failed = |error: io::Error| Ok(Err(Error::Host(format!("the fork failed: {error}"))));
        self.seating.give_back(&self.slots)?;
        self.settle_bursts()?;
        for slot in 0..self.world.members.len() {
            if !self.slots[slot].guest.has_run() {
                // A kernel can copy itself only once it has started up.
                self.exchange(slot)?;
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
        for copied in self.copy_members(&copies)? {
            match copied {
                Ok(slots) => copies.iter_mut().zip(slots).for_each(|((.., copy), slot)| copy.slots.push(slot)),
                Err(error) => return failed(error),
            }
        }
        for ((.., copy), spec) in copies.iter_mut().zip(&specs) {
            if let Some(Err(error)) = spec.sequel.as_ref().map(|sequel| copy.begin_sequel(sequel)) {
                return failed(error);
            }
            self.hand_down_requests(copy);
        }
        let start = |(part, endpoint, mut copy): (Part, PartEndpoint, Self)| {
            copy.upkeep.commit_by_real_ns = expiry_after(lease_ms);
            spawn(endpoint, |_| Ok(copy))?;
            Ok(part)
        };
        Ok(copies.into_iter().map(start).collect())
    }

    /// Lets a member freeze what its files hold, which then costs its copies neither time nor memory.
    fn share_disk(&mut self, slot: usize) -> Flow<io::Result<()>> {
        let (member, Slot { guest, memory, .. }) = (&self.world.members[slot], &mut self.slots[slot]);
        let before_bytes = guest.file_bytes()?;
        let frozen = guest.offer_freeze(&self.page, &self.mailbox.removed).map_err(|why| member.lost(why))?;
        memory.bytes = (memory.bytes + guest.file_bytes()?).saturating_sub(before_bytes);
        Ok(frozen)
    }

    fn check_fork(&self, specs: &[CopySpec]) -> Result<(), Error> {
        for fault in specs.iter().flat_map(|spec| &spec.branch).flat_map(|branch| &branch.faults) {
            self.world.check_fault(&fault.action)?;
        }
        specs.iter().flat_map(|spec| &spec.sequel).try_for_each(|sequel| self.check_sequel(sequel))?;
        let (mut copy_bytes, mut shared_bytes) = (0, 0);
        for slot in &self.slots {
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
    fn copy_members(&self, copies: &[(Part, PartEndpoint, Self)]) -> Flow<Vec<io::Result<Vec<Slot>>>> {
        let targets: Vec<_> =
            copies.iter().map(|(.., copy)| (copy.log.page_file(), copy.seating.home, copy.folder.as_path())).collect();
        let (all_cores, home, cancelled) =
            (cores::set_of(&self.host.0.cores), self.seating.home, &self.mailbox.removed);
        let page = &*self.page;
        let copy_member = |member: &Member, slot: &Slot| {
            let mut made = Vec::new();
            for (warp_page, core, folder) in &targets {
                let guest =
                    slot.guest.fork(warp_page.as_fd(), *core, page, cancelled).map_err(|why| member.lost(why))?;
                match guest.and_then(|guest| Ok((guest, slot.console.fork(folder)?))) {
                    Ok((guest, console)) => made.push(Slot {
                        guest,
                        console,
                        cores: Default::default(),
                        memory: slot.memory,
                        files: slot.files.clone(),
                    }),
                    Err(error) => return Ok(Err(error)),
                }
            }
            Flow::Ok(Ok(made))
        };
        // New threads inherit it.
        sched_setaffinity(None, &all_cores).map_err(io::Error::from)?;
        let copied = thread::scope(|scope| {
            let workers = self.world.members.iter().zip(&self.slots).map(|(member, slot)| {
                let own_cores =
                    cores::share_of(&self.host.0.cores, member.record.index.into(), self.world.plan.names.len());
                let work = move || {
                    let _ = sched_setaffinity(None, &own_cores);
                    slot.guest.processes.roaming(&own_cores, home, || copy_member(member, slot))
                };
                thread::Builder::new().name("fork".to_owned()).spawn_scoped(scope, work)
            });
            let join = |worker: io::Result<ScopedJoinHandle<_>>| match worker {
                Ok(worker) => worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
                Err(error) => Ok(Err(error)),
            };
            workers.collect::<Vec<_>>().into_iter().map(join).collect()
        });
        self.seating.sit()?;
        copied
    }

    fn hand_down_requests(&self, copy: &mut Self) {
        // Callers stay with the source, so to the copy they have hung up.
        for (id, channel) in &self.callers.channels {
            copy.world.members[channel.slot].inbox.push_outside(&ToGuest::Close { channel: *id });
        }
        self.stops.of_guests().for_each(|(reason, when, waiter)| copy.ask_at(when, reason, waiter));
    }

    fn copy_without_guests(&self, spec: &CopySpec) -> io::Result<(Part, PartEndpoint, Self)> {
        let position = self.barrier.position();
        let (part, endpoint) = Part::new(State::Paused { clock_ns: position.now_ns })?;
        let past = Past {
            world: match &spec.sequel {
                Some(sequel) => self.world.sequel(&sequel.episode, sequel.own_seed, position.now_ns),
                None => self.world.fork(spec.branch.as_ref(), &spec.cluster, position.now_ns),
            },
            position,
            record: self.cluster_record(),
            recorder: self.recorder.clone(),
            seen: if spec.sequel.is_some() { self.seen.clone() } else { Default::default() },
        };
        let (host, mailbox) = (self.host.clone(), endpoint.mailbox.clone());
        let mut copy = Self::without_guests(host, &spec.cluster, spec.folder.clone(), mailbox, past)?;
        copy.pcap = self.pcap.as_ref().map(|pcap| pcap.fork(&spec.folder)).transpose()?;
        copy.callers.last_id = self.callers.last_id;
        copy.stop_following();
        if spec.branch.is_some() && self.world.plan.episode.branches.len() > 1 {
            copy.record.shared_ns = copy.record.wall_ns;
        }
        Ok((part, endpoint, copy))
    }
}
