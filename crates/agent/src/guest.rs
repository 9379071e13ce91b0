//! One member's host processes and device. Nothing that they write is trusted.

use lockstep_device::{Device, Grant, Mapped, Phase, Yield, decode, encode};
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
        Ok(Self { processes, memory, device, process_count: 0, terms: Vec::new() })
    }

    pub fn has_run(&self) -> bool {
        self.process_count > 0
    }

    /// Runs one turn, and leaves the guest's messages in `outbox`. The error says what the guest did wrong.
    pub fn turn(
        &mut self,
        grant: &Grant,
        inbox: &[u8],
        outbox: &mut Vec<u8>,
        cancelled: &AtomicBool,
    ) -> Result<Yield, String> {
        if !inbox.is_empty() {
            self.device.inbox.put(inbox);
        }
        self.terms.clear();
        encode(grant, &mut self.terms);
        self.device.terms.put(&self.terms);
        if self.enter(Phase::Guest, cancelled)? != Phase::Agent {
            return Err(garbled());
        }
        self.device.outbox.take(outbox).map_err(|_| garbled())?;
        self.device.terms.take(&mut self.terms).map_err(|_| garbled())?;
        let end: Yield = decode(&mut &self.terms[..]).map_err(|_| garbled())?;
        self.process_count = end.processes.max(1);
        Ok(end)
    }

    /// Hands the guest a phase, and waits for the one that it answers with.
    fn enter(&self, phase: Phase, cancelled: &AtomicBool) -> Result<Phase, String> {
        self.device.pass(phase);
        for _ in 0..MAX_CHECKS {
            self.device.wait(phase, Some(CHECK_EVERY));
            let answer = self.device.phase().map_err(|_| garbled())?;
            if answer != phase {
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
    pub fn fork(&self, warp_page: BorrowedFd, core: usize, cancelled: &AtomicBool) -> Result<io::Result<Self>, String> {
        let prepare = || {
            let memory = self.memory.copy()?;
            let device = Mapped::new(&memory)?;
            let processes = self.processes.fork(&memory, warp_page, Some(core))?;
            io::Result::Ok(Self { processes, memory, device, process_count: self.process_count, terms: Vec::new() })
        };
        let copy = match prepare() {
            Ok(copy) => copy,
            Err(error) => return Ok(Err(error)),
        };
        match self.enter(Phase::Fork, cancelled)? {
            Phase::Agent => Ok(copy.processes.await_processes(self.process_count, JOIN_TIMEOUT).map(|()| copy)),
            Phase::ForkFailed => Ok(Err(io::Error::other("the host refused to start more processes"))),
            Phase::Guest | Phase::Fork => Err(garbled()),
        }
    }
}

pub fn garbled() -> String {
    "its kernel's messages are garbled".to_owned()
}
