//! One member's host processes and device. Nothing that they write is trusted.

use lockstep_device::{
    Device, Grant, Mapped, Phase, Yield, decode, encode,
    relay::{Note, Relay},
};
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
    memory: MemoryFile,
    /// The top layer of its store. Only the processes hold those that are frozen.
    store: MemoryFile,
    device: Mapped<Device>,
    /// As of its last turn. Zero until it has had one.
    process_count: u32,
    /// The relay's bell at which it waits, if it does.
    pub relay_index: Option<u16>,
    terms: Vec<u8>,
    /// Its latest notes, and how many bytes of them have been read.
    notes: (Vec<u8>, usize),
}

impl Guest {
    pub fn launch(
        family: &Family,
        warp_page: BorrowedFd,
        base: Option<&Path>,
        files: Option<&Path>,
        core: usize,
    ) -> io::Result<Self> {
        let (memory, store) = (MemoryFile::new()?, MemoryFile::new()?);
        let device = Mapped::new(&memory)?;
        let processes =
            family.launch(Launch { memory: &memory, store: &store, warp_page, base, files, cpu: Some(core) })?;
        Ok(Self {
            processes,
            memory,
            store,
            device,
            process_count: 0,
            relay_index: None,
            terms: Vec::new(),
            notes: Default::default(),
        })
    }

    pub fn has_run(&self) -> bool {
        self.process_count > 0
    }

    /// Lays out what its next turn starts with.
    pub fn offer(&mut self, grant: &Grant, inbox: &[u8]) {
        if !inbox.is_empty() {
            self.device.inbox.put(inbox);
        }
        self.terms.clear();
        encode(grant, &mut self.terms);
        self.device.terms.put(&self.terms);
    }

    /// Gives it the turn, and waits until that comes back, from it or from the end of a relay.
    /// The error says what the guest did wrong.
    pub fn run(&self, grant: &Grant, relay: &Relay, cancelled: impl Fn() -> bool) -> Result<(), String> {
        (self.enter(Phase::Guest, relay, grant.relays, cancelled)? == Phase::Agent).then_some(()).ok_or_else(garbled)
    }

    /// Its oldest unread note.
    pub fn next_note(&mut self) -> Result<Option<Note>, String> {
        let (bytes, read) = &mut self.notes;
        if *read == bytes.len() {
            self.device.notes.take(bytes).map_err(|_| garbled())?;
            *read = 0;
        }
        let mut rest = &bytes[*read..];
        let note = (!rest.is_empty()).then(|| decode(&mut rest)).transpose().map_err(|_| garbled())?;
        *read = bytes.len() - rest.len();
        Ok(note)
    }

    /// Its account of the turn that it gave back. Its messages are left in `outbox`.
    pub fn take_back(&mut self, outbox: &mut Vec<u8>) -> Result<Yield, String> {
        self.device.outbox.take(outbox).map_err(|_| garbled())?;
        self.device.terms.take(&mut self.terms).map_err(|_| garbled())?;
        decode(&mut &self.terms[..]).map_err(|_| garbled())
    }

    /// Takes in how a turn left it.
    pub fn ended(&mut self, grant: &Grant, end: &Yield) {
        (self.process_count, self.relay_index) = (end.processes.max(1), grant.seat.filter(|_| end.seated));
    }

    /// Hands the guest a phase, and waits for the one that it answers with. With `by_bell`, the agent's must ring too.
    fn enter(&self, phase: Phase, relay: &Relay, by_bell: bool, cancelled: impl Fn() -> bool) -> Result<Phase, String> {
        let rings = relay.agent.rings();
        self.device.set(phase);
        match self.relay_index {
            Some(index) => relay.members[usize::from(index)].ring(),
            None => self.device.nudge(),
        }
        for _ in 0..MAX_CHECKS {
            if by_bell {
                relay.agent.wait(rings, Some(CHECK_EVERY));
            } else {
                self.device.wait(phase, Some(CHECK_EVERY));
            }
            let answer = self.device.phase().map_err(|_| garbled())?;
            if answer != phase && (!by_bell || relay.agent.rings() != rings) {
                return Ok(answer);
            }
            if let Some(reason) = self.processes.death() {
                return Err(reason);
            }
            if cancelled() {
                return Err("it was removed".to_owned());
            }
        }
        Err("its kernel stopped answering".to_owned())
    }

    /// What it holds outside its processes and shares with no fork: its kernel's memory, shared mappings and new file contents.
    pub fn file_bytes(&self) -> io::Result<u64> {
        Ok(self.memory.allocated_bytes()? + self.store.allocated_bytes()?)
    }

    /// Lets a parked guest that has had a turn freeze its files' contents, so that copies share them.
    /// The outer error means that the guest is lost.
    pub fn offer_freeze(&mut self, relay: &Relay, cancelled: &AtomicBool) -> Result<io::Result<()>, String> {
        let store = match MemoryFile::new().and_then(|store| self.processes.offer_store(&store).map(|()| store)) {
            Ok(store) => store,
            Err(error) => return Ok(Err(error)),
        };
        match self.enter(Phase::Freeze, relay, false, || cancelled.load(Ordering::Relaxed))? {
            Phase::Agent => Ok(Ok(())),
            Phase::Frozen => Ok(std::mem::replace(&mut self.store, store).seal()),
            _ => Err(garbled()),
        }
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
            let (memory, store) = (self.memory.copy()?, self.store.copy()?);
            let device = Mapped::new(&memory)?;
            let processes = self.processes.fork(&memory, &store, warp_page, Some(core))?;
            let (terms, notes) = Default::default();
            io::Result::Ok(Self { processes, memory, store, device, terms, notes, ..*self })
        };
        let copy = match prepare() {
            Ok(copy) => copy,
            Err(error) => return Ok(Err(error)),
        };
        match self.enter(Phase::Fork, relay, false, || cancelled.load(Ordering::Relaxed))? {
            Phase::Agent => Ok(copy.processes.await_processes(self.process_count, JOIN_TIMEOUT).map(|()| copy)),
            Phase::ForkFailed => Ok(Err(io::Error::other("the host refused to start more processes"))),
            _ => Err(garbled()),
        }
    }
}

pub fn garbled() -> String {
    "its kernel's messages are garbled".to_owned()
}
