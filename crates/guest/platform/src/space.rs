//! Host processes, one for each guest address space, and the baton that they pass round.

use crate::{
    CLOCK, Global, HostError, copy, cpu,
    host::{self, Result, private},
    layout, meter,
    turn::{self, cluster_page},
};
use alloc::vec::Vec;
use core::{
    arch::naked_asm,
    cell::{Cell, RefCell},
    sync::atomic::{AtomicU32, AtomicUsize, Ordering},
};
use lockstep_device::{Bell, Door, layout::MAX_PROCESSES};
use rustix::thread::futex;

/// The states of a slot in the baton table. Each process sleeps on its [`bell`], or else on its slot.
const FREE: u32 = 0;
const LIVE: u32 = 1;
const RUN: u32 = 2;
const EXIT: u32 = 3;
const COPY: u32 = 4;
const COPY_FAILED: u32 = 5;

/// The first process. It never maps a program, so its forks are blank, and it outlives power-offs.
const MONITOR: usize = 0;
const NOBODY: usize = usize::MAX;

static SLOTS: [AtomicU32; MAX_PROCESSES] = {
    let mut slots = [const { AtomicU32::new(FREE) }; MAX_PROCESSES];
    slots[MONITOR] = AtomicU32::new(LIVE);
    slots
};
/// Where the kernel goes on, in whichever process next has the baton.
static RESUME_AT: AtomicUsize = AtomicUsize::new(0);
/// A process that is not asleep, and will look at its slot before it is.
static IN_LINE: AtomicUsize = AtomicUsize::new(NOBODY);
/// Between the member's turns, the process that has been left to take the next, if that is not the one that ended the last.
static HEIR: AtomicUsize = AtomicUsize::new(NOBODY);
/// The latest two processes to give the baton up, the latest first.
static GIVERS: Global<Cell<[usize; 2]>> = Global::new(Cell::new([NOBODY; 2]));
static COUNT: Global<Cell<u32>> = Global::new(Cell::new(1));
/// Emptied processes, for new programs. Each has the kernel's pages mapped already, and its files open.
static SPARES: Global<RefCell<Vec<usize>>> = Global::new(RefCell::new(Vec::new()));
static PROGRAMS: Global<Cell<usize>> = Global::new(Cell::new(0));
/// Each fork of the member copies its spares, so it keeps one more as it has started each of these numbers of programs.
const PROGRAMS_BEFORE_SPARE: [usize; 3] = [4, 16, 64];

/// A process with a thread that is due this soon is mostly the next but one to have the baton.
const SOON_NS: u64 = 100_000;

/// A host process. Guest memory is always that of the space last entered. Dropping it ends the process.
pub struct Space {
    slot: Cell<usize>,
    /// Whether its process is a program's fork, in which no other has been loaded.
    is_fork: Cell<bool>,
}

impl Space {
    fn new(slot: usize, is_fork: bool) -> Self {
        Self { slot: slot.into(), is_fork: is_fork.into() }
    }

    /// A space with nothing mapped. Afterwards the current space is unspecified.
    pub fn blank() -> Result<Self> {
        PROGRAMS.update(|count| count + 1);
        if let Some(slot) = take_spare() {
            return Ok(Self::new(slot, false));
        }
        enter(MONITOR);
        Ok(Self::new(fork_current()?, false))
    }

    /// Call it when the current space has been emptied for a new program. It may go on in another process, since the
    /// host's fork hands down none of the kernel's pages.
    pub fn start_afresh(&self) {
        PROGRAMS.update(|count| count + 1);
        if self.is_fork.take()
            && let Some(spare) = take_spare()
        {
            enter(spare);
            end(self.slot.replace(spare));
        }
    }

    /// A copy-on-write copy of this space, which is left the current one.
    pub fn fork(&self) -> Result<Self> {
        if COUNT.get() as usize == MAX_PROCESSES {
            // A spare must not keep a program from its last process.
            take_spare().into_iter().for_each(end);
        }
        self.enter();
        Ok(Self::new(fork_current()?, true))
    }

    /// A kernel that has been restored has only its first process. Each space must then be [forked again](Self::fork_again).
    pub fn forget_processes() {
        IN_LINE.store(NOBODY, Ordering::SeqCst);
        forget_exiting();
        SPARES.borrow().iter().for_each(|slot| on_home_stack(fork_into, *slot));
    }

    /// Gives such a space a process, which is a copy of another's or blank. Afterwards the current space is unspecified.
    pub fn fork_again(&self, parent: Option<&Self>) {
        enter(parent.map_or(MONITOR, |parent| parent.slot.get()));
        on_home_stack(fork_into, self.slot.get());
    }

    /// Goes on running in this space's process.
    #[inline]
    pub fn enter(&self) {
        enter(self.slot.get());
    }

    pub fn is_entered(&self) -> bool {
        private().slot.get() == self.slot.get()
    }

    /// A thread of the current space is to go on at this cluster time.
    #[inline]
    pub fn note_due(due_ns: u64) {
        if due_ns <= CLOCK.now_ns.get() + SOON_NS {
            private().due_ns.update(|latest_ns| latest_ns.max(due_ns));
        }
    }

    /// Its process, unless that is the current one or has no bell.
    #[inline]
    pub fn as_heir(&self) -> Option<Heir> {
        bell(self.slot.get()).filter(|_| !self.is_entered()).map(|_| Heir(self.slot.get()))
    }

    /// How many host processes the member has.
    pub fn count() -> u32 {
        COUNT.get()
    }
}

impl Drop for Space {
    fn drop(&mut self) {
        if self.is_entered() && !self.is_fork.get() {
            let is_wanted =
                PROGRAMS_BEFORE_SPARE.get(SPARES.borrow().len()).is_some_and(|least| PROGRAMS.get() >= *least);
            if is_wanted && crate::map::unmap(0, layout::GUEST_END).is_ok() {
                return SPARES.borrow_mut().push(self.slot.get());
            }
        }
        end(self.slot.get());
    }
}

fn take_spare() -> Option<usize> {
    SPARES.borrow_mut().pop()
}

fn end(slot: usize) {
    if private().slot.get() == slot {
        enter(MONITOR);
    }
    COUNT.set(COUNT.get() - 1);
    post(slot, EXIT);
}

#[inline]
fn enter(slot: usize) {
    if private().slot.get() != slot {
        move_to(slot);
    }
}

fn move_to(slot: usize) {
    extern "C" fn hand_over(slot: usize) {
        post(slot, RUN);
        wait_for_baton();
    }
    extern "C" fn hand_over_in_line(both: usize) {
        let (line, slot) = (both / MAX_PROCESSES, both % MAX_PROCESSES);
        SLOTS[slot].store(RUN, Ordering::SeqCst);
        if IN_LINE.swap(private().slot.get(), Ordering::SeqCst) != slot {
            wake(slot);
        }
        private().baton_lines[line].wait(1, || SLOTS[private().slot.get()].load(Ordering::Relaxed) == RUN);
        wait_for_baton();
    }

    cpu::unload();
    let (mine, began_ns) = (private().slot.get(), meter::lap());
    // Two that have been answering each other will probably go on.
    let is_talk = GIVERS.replace([mine, GIVERS.get()[0]]) == [slot, mine] && slot != MONITOR && mine != MONITOR;
    let is_due = private().due_ns.get() > CLOCK.now_ns.get();
    let may_join = |line: &usize| {
        cluster_page().may_yield(began_ns, meter::take_lost_ns()) && private().baton_lines[*line].is_worth_joining()
    };
    match (usize::from(is_talk) + 2 * usize::from(is_due)).checked_sub(1).filter(may_join) {
        Some(line) => on_home_stack(hand_over_in_line, line * MAX_PROCESSES + slot),
        None => on_home_stack(hand_over, slot),
    }
    meter::restart_after(is_talk.then_some(began_ns), false);
}

/// The member's turn is over, and with it any talk between its processes.
#[inline]
pub(crate) fn forget_givers() {
    GIVERS.set([NOBODY; 2]);
}

extern "C" fn fork_into(slot: usize) {
    match copy::clone_process() {
        Ok(copy::Side::Child) => {
            private().slot.set(slot);
            wait_for_baton();
        }
        Ok(copy::Side::Parent) => {}
        Err(error) => host::host_failed(error, format_args!("start a process: {error}")),
    }
}

fn fork_current() -> Result<usize> {
    let slot = free_slot().ok_or(HostError::AGAIN)?;
    SLOTS[slot].store(LIVE, Ordering::Release);
    on_home_stack(fork_into, slot);
    COUNT.set(COUNT.get() + 1);
    Ok(slot)
}

/// The slot of a process that is on its way out counts as free, so that the host's scheduler has no say.
fn free_slot() -> Option<usize> {
    let find = |states: &[u32]| SLOTS.iter().position(|slot| states.contains(&slot.load(Ordering::Acquire)));
    let slot = find(&[FREE]).or_else(|| find(&[FREE, EXIT]))?;
    while SLOTS[slot].load(Ordering::Acquire) == EXIT {
        let _ = futex::wait(&SLOTS[slot], futex::Flags::empty(), EXIT, None);
    }
    Some(slot)
}

fn post(slot: usize, state: u32) {
    SLOTS[slot].store(state, Ordering::SeqCst);
    if IN_LINE.load(Ordering::SeqCst) != slot {
        wake(slot);
    }
}

/// The last of the door's bells is for whichever of the other processes waits for a turn.
#[inline]
pub(crate) fn own_bell() -> usize {
    private().slot.get().min(Door::BELLS - 1)
}

#[inline]
fn bell(slot: usize) -> Option<&'static Bell> {
    turn::door().bells[..Door::BELLS - 1].get(slot)
}

#[inline]
fn wake(slot: usize) {
    bell(slot).map_or_else(|| wake_watcher(slot), Bell::ring);
}

/// Wakes the process that sleeps on a slot.
fn wake_watcher(slot: usize) {
    let _ = futex::wake(&SLOTS[slot], futex::Flags::empty(), 1);
}

/// Changes a process's own slot, for which the one with the baton may be waiting.
fn answer(slot: usize, state: u32) {
    SLOTS[slot].store(state, Ordering::SeqCst);
    wake_watcher(slot);
}

/// A process that may be left to take its member's next turn.
#[derive(Clone, Copy)]
pub struct Heir(usize);

impl Heir {
    /// Gives it the baton in its sleep, and returns its bell. Call it on the home stack, and [wait](wait_for_baton) once the turn has been ended.
    #[inline]
    pub(crate) fn appoint(self) -> usize {
        HEIR.store(self.0, Ordering::SeqCst);
        self.0
    }

    #[inline]
    pub(crate) fn forget() {
        HEIR.store(NOBODY, Ordering::Relaxed);
    }
}

pub(crate) fn wait_for_baton() {
    let mine = private().slot.get();
    loop {
        let bell = bell(mine).map(|bell| (bell, bell.rings()));
        // A copy of the member may have been made while its source stood in line, so it too comes by here.
        let _ = IN_LINE.compare_exchange(mine, NOBODY, Ordering::SeqCst, Ordering::SeqCst);
        match SLOTS[mine].load(Ordering::SeqCst) {
            RUN => return SLOTS[mine].store(LIVE, Ordering::Release),
            EXIT => {
                answer(mine, FREE);
                host::exit(0);
            }
            COPY => match copy::join_new_member() {
                Ok(copy::Side::Child) => {}
                Ok(copy::Side::Parent) => answer(mine, LIVE),
                Err(_) => answer(mine, COPY_FAILED),
            },
            _ if HEIR.load(Ordering::SeqCst) == mine => return turn::wait_for_turn(),
            state => match bell {
                Some((bell, rings)) => bell.wait(rings, None),
                None => drop(futex::wait(&SLOTS[mine], futex::Flags::empty(), state, None)),
            },
        }
    }
}

/// Runs `work` in every process in turn. Afterwards the current space is unspecified.
pub(crate) fn in_each_process(work: impl Fn()) {
    for slot in (0..MAX_PROCESSES).filter(|&slot| SLOTS[slot].load(Ordering::Acquire) == LIVE) {
        enter(slot);
        work();
    }
}

/// Has every process but this one copy itself into a new member. Returns whether all did.
pub(crate) fn copy_others() -> bool {
    let mine = private().slot.get();
    let mut all_copied = true;
    for slot in (0..MAX_PROCESSES).filter(|&slot| slot != mine && SLOTS[slot].load(Ordering::Acquire) == LIVE) {
        post(slot, COPY);
    }
    for slot in &SLOTS {
        while slot.load(Ordering::Acquire) == COPY {
            let _ = futex::wait(slot, futex::Flags::empty(), COPY, None);
        }
        all_copied &= slot.compare_exchange(COPY_FAILED, LIVE, Ordering::AcqRel, Ordering::Acquire).is_err();
    }
    all_copied
}

/// In a new copy, frees the slots of processes that were on their way out, and so were not copied.
pub(crate) fn forget_exiting() {
    for slot in &SLOTS {
        let _ = slot.compare_exchange(EXIT, FREE, Ordering::AcqRel, Ordering::Acquire);
    }
}

/// Calls `wait(argument)` on this process's private stack, so that the process can sleep or fork
/// without standing on the arena. It returns in the process where a `wait` next returns.
/// A `wait` must return only with the baton, and must not call this again.
#[unsafe(naked)]
#[unsafe(link_section = ".text.hot")]
pub(crate) extern "C" fn on_home_stack(wait: extern "C" fn(usize), argument: usize) {
    naked_asm!(
        "push rbp; push rbx; push r12; push r13; push r14; push r15",
        "mov [rip + {resume_at}], rsp",
        "movabs rsp, {home}",
        "mov rax, rdi; mov rdi, rsi; call rax",
        "mov rsp, [rip + {resume_at}]",
        "pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp",
        "ret",
        resume_at = sym RESUME_AT,
        home = const layout::HOME_STACK_TOP,
    )
}

/// Calls `first` on this process's private stack, and then returns from the [`on_home_stack`] in which a saved kernel stands.
#[cfg(feature = "runtime")]
#[unsafe(naked)]
pub(crate) extern "C" fn resume_saved(first: extern "C" fn()) -> ! {
    naked_asm!(
        "movabs rsp, {home}",
        "call rdi",
        "mov rsp, [rip + {resume_at}]",
        "pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp",
        "ret",
        resume_at = sym RESUME_AT,
        home = const layout::HOME_STACK_TOP,
    )
}
