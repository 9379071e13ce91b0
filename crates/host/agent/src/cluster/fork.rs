//! Copying a part that stands still.

use super::{
    Cluster, Flow,
    callers::{Callers, expiry_after},
    entropy,
    member::Member,
    start::{create_log, spawn},
    upkeep::Upkeep,
};
use crate::{
    CopySpec, Error, Part, State,
    cores::{self, Seat},
    part::{Desk, ForkRequest},
};
use lockstep_device::ToGuest;
use lockstep_record::EventKind;
use rustix::thread::sched_setaffinity;
use std::{
    io,
    os::fd::AsFd,
    thread::{self, ScopedJoinHandle},
};

/// A copy shares its processes' pages at first. This share of them is set aside for its page tables and first writes.
const PRIVATE_SHARE: u64 = 8;

impl Cluster {
    /// Serves the forks whose stop this part has reached, and returns whether there were any.
    pub(super) fn serve_forks(&mut self) -> Flow<bool> {
        let ready = |fork: &ForkRequest| fork.lease <= self.course.last_pin() || fork.answer.is_closed();
        let Some(position) = self.callers.forks.iter().position(ready) else { return Ok(false) };
        let ForkRequest { lease, copies, lease_ms, answer } = self.callers.forks.remove(position);
        let parts = if self.course.has_pin(lease) { self.fork(copies, lease_ms)? } else { Err(Error::LeaseLost) };
        // If the caller is gone, dropping the copies removes them.
        let _ = answer.send(parts);
        Ok(true)
    }

    /// The outer error ends the source. After the inner one it is as it was.
    fn fork(&mut self, specs: Vec<CopySpec>, lease_ms: u64) -> Flow<Result<Vec<Part>, Error>> {
        if let Err(error) = self.check_fork(&specs) {
            return Ok(Err(error));
        }
        for slot in 0..self.members.len() {
            if !self.members[slot].guest.has_run() {
                self.first_turn(slot)?;
            }
        }
        let failed = |error: io::Error| Ok(Err(Error::Host(format!("the fork failed: {error}"))));
        let mut copies = match specs.iter().map(|spec| self.copy_without_members(spec)).collect::<io::Result<Vec<_>>>()
        {
            Ok(copies) => copies,
            Err(error) => return failed(error),
        };
        for copied in self.copy_members(&copies)? {
            match copied {
                Ok(members) => {
                    copies.iter_mut().zip(members).for_each(|((.., copy), member)| copy.members.push(member))
                }
                Err(error) => return failed(error),
            }
        }
        copies.iter_mut().for_each(|(.., copy)| self.hand_down_requests(copy));
        let start = |(part, desk, mut copy): (Part, Desk, Self)| {
            copy.upkeep.commit_by_real_ns = expiry_after(lease_ms);
            spawn(desk, |_| Ok(copy))?;
            Ok(part)
        };
        Ok(copies.into_iter().map(start).collect())
    }

    /// A kernel can copy itself only once it has started up. What waits for the member is kept for later.
    fn first_turn(&mut self, slot: usize) -> Flow {
        let member = &mut self.members[slot];
        let kept = (std::mem::take(&mut member.inbox), member.busy_since_ns, member.booting);
        self.still_turn(slot)?;
        let member = &mut self.members[slot].model;
        (member.inbox, member.busy_since_ns, member.booting) = kept;
        Ok(())
    }

    fn check_fork(&self, specs: &[CopySpec]) -> Result<(), Error> {
        for fault in specs.iter().flat_map(|spec| &spec.branch).flat_map(|branch| &branch.faults) {
            self.check_fault(&fault.action)?;
        }
        let mut copy_bytes = 0;
        for member in &self.members {
            // The last measurement is at most a few milliseconds of running old.
            let file_bytes = member.guest.memory.allocated_bytes()?;
            copy_bytes += file_bytes + member.memory_bytes.saturating_sub(file_bytes) / PRIVATE_SHARE;
        }
        let (needed_bytes, free_bytes) =
            (copy_bytes.saturating_mul(specs.len() as u64), crate::memory::measure().free_bytes);
        if needed_bytes > free_bytes {
            return Err(Error::NoRoom { needed_bytes, free_bytes });
        }
        Ok(())
    }

    /// For each member, its copy for each of `copies`. The cluster stands still meanwhile, so members are copied side
    /// by side, each on cores of its own: left to the host, several end up waiting for one.
    fn copy_members(&self, copies: &[(Part, Desk, Self)]) -> Flow<Vec<io::Result<Vec<Member>>>> {
        let targets: Vec<_> =
            copies.iter().map(|(.., copy)| (copy.log.page_file(), copy.upkeep.core, copy.folder.as_path())).collect();
        let (all_cores, home, cancelled) = (cores::set_of(&self.host.0.cores), self.upkeep.core, &self.mailbox.removed);
        let relay = &self.page.relay;
        let copy_member = |member: &Member| {
            let mut made = Vec::new();
            for (warp_page, core, folder) in &targets {
                let guest =
                    member.guest.fork(warp_page.as_fd(), *core, relay, cancelled).map_err(|why| member.lost(why))?;
                match guest.and_then(|guest| Ok((guest, member.console.fork(folder)?))) {
                    Ok((guest, console)) => {
                        made.push(Member { guest, console, forked: true, model: member.model.clone() })
                    }
                    Err(error) => return Ok(Err(error)),
                }
            }
            Flow::Ok(Ok(made))
        };
        // New threads inherit it.
        sched_setaffinity(None, &all_cores).map_err(io::Error::from)?;
        let copied = thread::scope(|scope| {
            let workers = self.members.iter().map(|member| {
                let own_cores = cores::share_of(&self.host.0.cores, member.record.index.into(), self.plan.names.len());
                let work = move || {
                    let _ = sched_setaffinity(None, &own_cores);
                    member.guest.processes.roaming(&own_cores, home, || copy_member(member))
                };
                thread::Builder::new().name("fork".to_owned()).spawn_scoped(scope, work)
            });
            let join = |worker: io::Result<ScopedJoinHandle<_>>| match worker {
                Ok(worker) => worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
                Err(error) => Ok(Err(error)),
            };
            workers.collect::<Vec<_>>().into_iter().map(join).collect()
        });
        sched_setaffinity(None, &cores::set_of(&[home])).map_err(io::Error::from)?;
        copied
    }

    fn hand_down_requests(&self, copy: &mut Self) {
        // Callers stay with the source, so to the copy they have hung up.
        for (id, channel) in &self.callers.channels {
            copy.members[channel.slot].inbox.push(self.barrier.now_ns(), &ToGuest::Close { channel: *id });
        }
        self.stops.of_guests().for_each(|(order, waiter)| copy.ask(order, waiter));
    }

    fn copy_without_members(&self, spec: &CopySpec) -> io::Result<(Part, Desk, Self)> {
        let position = self.barrier.position();
        let (part, desk) = Part::new(State::Paused { clock_ns: position.now_ns })?;
        let (log, page) = create_log(&self.host, &spec.folder, position)?;
        let mut callers = Callers::default();
        callers.last_id = self.callers.last_id;
        let mut copy = Self {
            host: self.host.clone(),
            plan: self.plan.clone(),
            folder: spec.folder.clone(),
            mailbox: desk.mailbox.clone(),
            barrier: self.plan.barrier(&self.host, position),
            peers: self.plan.connect(&self.host, &spec.cluster)?,
            vigil: Default::default(),
            log,
            page,
            course: self.course.fork(spec.branch.as_ref()),
            network: self.network.fork(entropy()),
            members: Vec::new(),
            pcap: self.pcap.as_ref().map(|pcap| pcap.fork(&spec.folder)).transpose()?,
            record: self.cluster_record(),
            turns: Default::default(),
            stops: Default::default(),
            callers,
            upkeep: Upkeep::new(Seat::take(&self.host.0.cores)),
        };
        if self.plan.part == 0 {
            let text = spec.branch.as_ref().map_or("forked".to_owned(), |branch| format!("forked for {}", branch.name));
            copy.add_event(position.now_ns, EventKind::Fork, None, text);
        }
        Ok((part, desk, copy))
    }
}
