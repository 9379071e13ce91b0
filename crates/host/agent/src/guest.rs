//! One member's host processes and device. Nothing that they write is trusted.

use lockstep_device::{ClusterPage, Device, Mapped, Phase, Yield};
use lockstep_record::Cause;
use lockstep_sandbox::{Death, Demise, Launch, Member as Processes, MemoryFile, SandboxGroup};
use lockstep_world::Trouble;
use std::{
    io,
    os::fd::{AsFd, BorrowedFd},
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};
use zerocopy::FromBytes;

/// How often a guest that keeps its turn is checked for signs of life.
const CHECK_EVERY: Duration = Duration::from_millis(50);
/// After this many checks, two minutes' worth, it is given up. Counting checks leaves out time for which the agent was
/// stopped too, and no turn on even a very loaded host comes near it.
const MAX_CHECKS: u32 = 2400;
const JOIN_TIMEOUT: Duration = Duration::from_secs(60);

pub fn trouble_of(Death { demise, reason: why }: Death) -> Trouble {
    let cause = match demise {
        Demise::Killed => Cause::OutOfMemory,
        Demise::Refused { errno } => Cause::of_host(&io::Error::from_raw_os_error(errno)),
        Demise::Crashed => Cause::Broken,
    };
    Trouble { cause, why }
}

/// All that there is of a guest that has been saved.
pub struct GuestFiles {
    pub memory: MemoryFile,
    pub store: MemoryFile,
    pub process_count: u32,
}

/// A fork of a guest, which only saves itself.
pub struct ThrowawayFork {
    guest: Guest,
    page: Mapped<ClusterPage>,
}

impl ThrowawayFork {
    pub fn save(self, cores: &[usize]) -> io::Result<GuestFiles> {
        let Self { guest, page } = self;
        guest.processes.pin(cores)?;
        match guest
            .enter(Phase::Save, &page, &AtomicBool::new(false))
            .map_err(|trouble| io::Error::other(trouble.why))?
        {
            Phase::Usual => {
                Ok(GuestFiles { memory: guest.memory, store: guest.store, process_count: guest.process_count })
            }
            Phase::NotSaved => {
                Err(io::Error::other("a member's processes could not be rebuilt exactly from a snapshot"))
            }
            _ => Err(io::Error::other(garbled())),
        }
    }
}

pub struct Guest {
    pub processes: Processes,
    memory: MemoryFile,
    /// The top layer of its store. Only the processes hold those that are frozen.
    store: MemoryFile,
    /// What all those held when they were frozen. It may have let some go since.
    frozen_bytes: u64,
    device: Mapped<Device>,
    /// As of its last turn. Zero until it has had one.
    process_count: u32,
    /// Its position in the windows.
    slot: usize,
    status: Vec<u8>,
}

impl Guest {
    pub fn launch(
        sandbox_group: &SandboxGroup,
        warp_page: BorrowedFd,
        base: Option<&Path>,
        files: Option<&Path>,
        core: usize,
        slot: usize,
    ) -> io::Result<Self> {
        let (memory, store) = (MemoryFile::new()?, MemoryFile::new()?);
        let device = Mapped::<Device>::new(&memory)?;
        device.slot.store(slot as u32, Ordering::Relaxed);
        let processes =
            sandbox_group.launch(Launch { memory: &memory, store: &store, warp_page, base, files, cpu: Some(core) })?;
        Ok(Self { processes, memory, store, frozen_bytes: 0, device, process_count: 0, slot, status: Vec::new() })
    }

    /// Launches a guest that rebuilds itself. The trees are its base and its `files`, and must be as they were.
    /// It may use any core until it is whole. The inner error says what its kernel did wrong.
    pub fn restore(
        GuestFiles { memory, store, process_count }: GuestFiles,
        sandbox_group: &SandboxGroup,
        (warp_page, page): (BorrowedFd, &ClusterPage),
        [base, files]: [Option<&Path>; 2],
        core: usize,
        slot: usize,
    ) -> io::Result<Result<Self, String>> {
        let device = Mapped::<Device>::new(&memory)?;
        device.pass(Phase::Restore);
        let processes =
            sandbox_group.launch(Launch { memory: &memory, store: &store, warp_page, base, files, cpu: None })?;
        let guest = Self { processes, memory, store, frozen_bytes: 0, device, process_count, slot, status: Vec::new() };
        match guest.await_answer(Phase::Restore, page, &AtomicBool::new(false)) {
            Ok(Phase::Usual) => guest.processes.pin(&[core]).map(|()| Ok(guest)),
            Ok(_) => Ok(Err(garbled())),
            Err(Trouble { cause: Cause::Broken, why }) => Ok(Err(why)),
            Err(Trouble { why, .. }) => Err(io::Error::other(why)),
        }
    }

    /// Leaves its slot to another guest, whose turn it could take for as long as it lives.
    pub fn end(&self, page: &ClusterPage) -> io::Result<()> {
        self.processes.end(JOIN_TIMEOUT).map(|()| page.doors[self.slot].vacate())
    }

    pub fn frozen_bytes(&self) -> u64 {
        self.frozen_bytes
    }

    pub fn has_run(&self) -> bool {
        self.process_count > 0
    }

    /// How many host processes it had at its last turn.
    pub fn process_count(&self) -> u64 {
        self.process_count.into()
    }

    /// Adds a message to its inbox, if there is room.
    pub fn offer(&self, message: &[u8]) -> bool {
        self.device.inbox.append(message)
    }

    /// Its account of its last turn. The error says what the guest did wrong.
    pub fn take_status(&mut self) -> Result<Yield, String> {
        self.device.status.take(&mut self.status).map_err(|_| garbled())?;
        let status = Yield::read_from_bytes(&self.status).map_err(|_| garbled())?;
        self.process_count = status.processes.max(1);
        (self.device.phase() == Ok(Phase::Usual)).then_some(status).ok_or_else(garbled)
    }

    /// Copies its messages over `outbox`.
    pub fn take_messages(&self, outbox: &mut Vec<u8>) -> Result<(), String> {
        self.device.outbox.take(outbox).map_err(|_| garbled())
    }

    /// Hands a parked guest a phase, and waits for the one that it answers with.
    fn enter(&self, phase: Phase, page: &ClusterPage, cancelled: &AtomicBool) -> Result<Phase, Trouble> {
        self.device.pass(phase);
        self.await_answer(phase, page, cancelled)
    }

    fn await_answer(&self, phase: Phase, page: &ClusterPage, cancelled: &AtomicBool) -> Result<Phase, Trouble> {
        page.doors[self.slot].bell().ring();
        let answered = || {
            self.device.wait(phase, Some(CHECK_EVERY));
            self.device.phase() != Ok(phase)
        };
        let ended = wait_until(answered, || self.processes.death().is_some() || cancelled.load(Ordering::Relaxed));
        ended.map_err(|why| self.processes.death().map_or(why, trouble_of))?;
        let answer = self.device.phase().map_err(|_| garbled())?;
        self.device.pass(Phase::Usual);
        Ok(answer)
    }

    /// What it holds outside its processes and shares with no fork: its kernel's memory, shared mappings and new file contents.
    pub fn file_bytes(&self) -> io::Result<u64> {
        Ok(self.memory.allocated_bytes()? + self.store.allocated_bytes()?)
    }

    /// Has a parked guest that has had a turn do a chore that cannot fail.
    pub fn order(&self, chore: Phase, page: &ClusterPage, cancelled: &AtomicBool) -> Result<(), Trouble> {
        if self.enter(chore, page, cancelled)? == Phase::Usual { Ok(()) } else { Err(garbled().into()) }
    }

    /// The part of [`file_bytes`](Self::file_bytes) that is new file contents.
    pub fn store_bytes(&self) -> io::Result<u64> {
        self.store.allocated_bytes()
    }

    /// Lets a parked guest that has had a turn get ready for a fork, and freeze its files' contents so that copies share them.
    /// The outer error means that the guest is lost.
    pub fn offer_freeze(&mut self, page: &ClusterPage, cancelled: &AtomicBool) -> Result<io::Result<()>, Trouble> {
        self.order(Phase::Survey, page, cancelled)?;
        let store = match MemoryFile::new().and_then(|store| self.processes.offer_store(&store).map(|()| store)) {
            Ok(store) => store,
            Err(error) => return Ok(Err(error)),
        };
        // Its copies may inherit either, so the one that is not its top layer must never change again.
        let other = match self.enter(Phase::Freeze, page, cancelled)? {
            Phase::Usual => store,
            Phase::Frozen => std::mem::replace(&mut self.store, store),
            _ => return Err(garbled().into()),
        };
        other.seal(JOIN_TIMEOUT).map_err(|error| self.trouble("its frozen disk could not be sealed", &error))?;
        Ok(other.allocated_bytes().map(|bytes| self.frozen_bytes += bytes))
    }

    /// Makes sure that it has kept nothing of the other side of a fork.
    fn part_from(&self, other: &Self) -> Result<(), Trouble> {
        let parted = self.processes.await_rid_of(&other.processes, &other.store, JOIN_TIMEOUT);
        parted.map_err(|error| self.trouble("it could not be parted from the other side of a fork", &error))
    }

    fn trouble(&self, what: &str, error: &io::Error) -> Trouble {
        let cause = if error.raw_os_error().is_some() { Cause::of_host(error) } else { Cause::Broken };
        self.processes.death().map_or_else(|| Trouble { cause, why: format!("{what}: {error}") }, trouble_of)
    }

    /// Copies a parked guest that has had a turn. The outer error means that this guest itself is lost.
    pub fn fork(
        &self,
        (warp_page, copys_page): (BorrowedFd, &ClusterPage),
        core: usize,
        page: &ClusterPage,
        cancelled: &AtomicBool,
    ) -> Result<io::Result<Self>, Trouble> {
        let prepare = || {
            let (memory, store) = (self.memory.copy_unpadded()?, self.store.copy()?);
            let device = Mapped::new(&memory)?;
            let processes = self.processes.fork(&memory, &store, warp_page, Some(core), self.process_count)?;
            io::Result::Ok(Self { processes, memory, store, device, status: Vec::new(), ..*self })
        };
        let copy = match prepare() {
            Ok(copy) => copy,
            Err(error) => return Ok(Err(error)),
        };
        let joined = match self.enter(Phase::Fork, page, cancelled)? {
            Phase::Usual => copy.processes.await_processes(self.process_count, JOIN_TIMEOUT),
            Phase::ForkFailed => Err(io::Error::other("the host refused to start more processes")),
            _ => return Err(garbled().into()),
        };
        self.part_from(&copy)?;
        Ok(joined.and_then(|()| {
            let parted = copy.order(Phase::Remap, copys_page, cancelled).and_then(|()| copy.part_from(self));
            parted.map(|()| copy).map_err(|trouble| io::Error::other(trouble.why))
        }))
    }

    /// As [`fork`](Self::fork).
    pub fn fork_to_save(
        &self,
        core: usize,
        page: &ClusterPage,
        cancelled: &AtomicBool,
    ) -> Result<io::Result<ThrowawayFork>, Trouble> {
        let new_page = || {
            let file = tempfile::tempfile()?;
            file.set_len(size_of::<ClusterPage>() as u64)?;
            io::Result::Ok((Mapped::<ClusterPage>::new(&file)?, file))
        };
        let (copys_page, page_file) = match new_page() {
            Ok(new) => new,
            Err(error) => return Ok(Err(error)),
        };
        let forked = self.fork((page_file.as_fd(), &copys_page), core, page, cancelled)?;
        Ok(forked.map(|guest| ThrowawayFork { guest, page: copys_page }))
    }
}

/// Gives a member the turn, and waits until that comes back from any. `woken` is told how often the agent's bell had rung.
/// A caller that `may_spin` keeps the first of several lanes awake until a member runs there.
pub fn run(
    page: &ClusterPage,
    slot: usize,
    may_spin: bool,
    woken: impl Fn(u32),
    cancelled: impl Fn() -> bool,
) -> Result<(), Trouble> {
    let (rings, watch) = (page.agent.rings(), page.watch(0).filter(|_| may_spin));
    page.give_turn(slot, 0);
    woken(rings);
    watch.into_iter().for_each(|watch| watch.wait(|| page.agent.rings() != rings));
    let has_rung = || {
        page.agent.wait(rings, Some(CHECK_EVERY));
        page.agent.rings() != rings
    };
    wait_until(has_rung, cancelled)
}

fn wait_until(answered: impl Fn() -> bool, cancelled: impl Fn() -> bool) -> Result<(), Trouble> {
    for _ in 0..MAX_CHECKS {
        if answered() {
            return Ok(());
        } else if cancelled() {
            return Err(Trouble { cause: Cause::Aborted, why: "it was removed".to_owned() });
        }
    }
    Err("its kernel stopped answering".into())
}

pub fn garbled() -> String {
    "its kernel's messages are garbled".to_owned()
}
