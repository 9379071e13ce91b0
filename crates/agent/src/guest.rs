//! One member's host processes and device. Nothing that they write is trusted.

use lockstep_device::{Device, Grant, Mapped, Phase, Yield, decode, encode, relay::Relay};
use lockstep_sandbox::{Family, Launch, Member as Processes, MemoryFile};
use std::{
    io,
    os::fd::BorrowedFd,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

/// How often a guest that keeps its turn is checked for signs of life.
const CHECK_EVERY: Duration = Duration::from_millis(50);
/// After this many checks, two minutes' worth, it is given up. Counting checks leaves out time for which the agent was
/// stopped too, and no turn on even a very loaded host comes near it.
const MAX_CHECKS: u32 = 2400;
const JOIN_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Guest {
    pub processes: Processes,
    pub memory: MemoryFile,
    device: Mapped<Device>,
    /// As of its last turn. Zero until it has had one.
    process_count: u32,
    terms: Vec<u8>,
    /// The bell at which it waits, if it does.
    pub seat: Option<u16>,
    /// The accounts of its hops, and how many bytes of them have been read.
    hops: (Vec<u8>, usize),
}

impl Guest {
    pub fn launch(
        family: &Family,
        warp_page: BorrowedFd,
        base: Option<&Path>,
        files: Option<&Path>,
        core: usize,
    ) -> io::Result<Self> {
        let memory = MemoryFile::new()?;
        let device = Mapped::new(&memory)?;
        let processes = family.launch(Launch { memory: &memory, warp_page, base, files, cpu: Some(core) })?;
        Ok(Self {
            processes,
            memory,
            device,
            process_count: 0,
            terms: Vec::new(),
            seat: None,
            hops: Default::default(),
        })
    }

    pub fn has_run(&self) -> bool {
        self.process_count > 0
    }

    /// Gives it the turn, and waits until that comes back. The error says what the guest did wrong.
    pub fn run(&mut self, grant: &Grant, inbox: &[u8], relay: &Relay, cancelled: &AtomicBool) -> Result<(), String> {
        if !inbox.is_empty() {
            self.device.inbox.put(inbox);
        }
        self.terms.clear();
        encode(grant, &mut self.terms);
        self.device.terms.put(&self.terms);
        if self.enter(Phase::Guest, relay, grant.relays, cancelled)? != Phase::Agent {
            return Err(garbled());
        }
        Ok(())
    }

    /// The account of its next turn that it handed on, if there is one.
    pub fn next_hop(&mut self) -> Result<Option<Yield>, String> {
        let (bytes, read) = &mut self.hops;
        if *read == bytes.len() {
            self.device.hops.take(bytes).map_err(|_| garbled())?;
            *read = 0;
        }
        let mut rest = &bytes[*read..];
        let end = (!rest.is_empty()).then(|| decode(&mut rest)).transpose().map_err(|_| garbled())?;
        *read = bytes.len() - rest.len();
        Ok(end)
    }

    /// The account of the turn that it gave back. Its messages are left in `outbox`.
    pub fn end_turn(&mut self, grant: &Grant, outbox: &mut Vec<u8>) -> Result<Yield, String> {
        self.device.outbox.take(outbox).map_err(|_| garbled())?;
        self.device.terms.take(&mut self.terms).map_err(|_| garbled())?;
        let end: Yield = decode(&mut &self.terms[..]).map_err(|_| garbled())?;
        self.seat = grant.seat.filter(|_| end.seated);
        self.process_count = end.processes.max(1);
        Ok(end)
    }

    /// Hands the guest a phase, and waits for the one that it answers with.
    fn enter(&self, phase: Phase, relay: &Relay, relays: bool, cancelled: &AtomicBool) -> Result<Phase, String> {
        let rings = relay.agent.rings();
        self.device.set(phase);
        match self.seat {
            Some(seat) => relay.members[usize::from(seat)].ring(),
            None => self.device.nudge(),
        }
        for _ in 0..MAX_CHECKS {
            if relays {
                relay.agent.wait(rings, Some(CHECK_EVERY));
            } else {
                self.device.wait(phase, Some(CHECK_EVERY));
            }
            let answer = self.device.phase().map_err(|_| garbled())?;
            if answer != phase && (!relays || relay.agent.rings() != rings) {
                return Ok(answer);
            }
            if let Some(reason) = self.processes.death() {
                return Err(reason);
            }
            if cancelled.load(Ordering::Relaxed) {
                return Err("it was removed".to_owned());
            }
        }
        Err("its kernel stopped answering".to_owned())
    }

    /// Copies a parked guest that has had a turn. The outer error means that this guest itself is lost.
    pub fn fork(
        &self,
        warp_page: BorrowedFd,
        core: usize,
        relay: &Relay,
        cancelled: &AtomicBool,
    ) -> Result<io::Result<Self>, String> {
        let prepare = || {
            let memory = self.memory.copy()?;
            let device = Mapped::new(&memory)?;
            let processes = self.processes.fork(&memory, warp_page, Some(core))?;
            io::Result::Ok(Self {
                processes,
                memory,
                device,
                process_count: self.process_count,
                terms: Vec::new(),
                seat: self.seat,
                hops: Default::default(),
            })
        };
        let copy = match prepare() {
            Ok(copy) => copy,
            Err(error) => return Ok(Err(error)),
        };
        match self.enter(Phase::Fork, relay, false, cancelled)? {
            Phase::Agent => Ok(copy.processes.await_processes(self.process_count, JOIN_TIMEOUT).map(|()| copy)),
            Phase::ForkFailed => Ok(Err(io::Error::other("the host refused to start more processes"))),
            Phase::Guest | Phase::Fork => Err(garbled()),
        }
    }
}

pub fn garbled() -> String {
    "its kernel's messages are garbled".to_owned()
}
