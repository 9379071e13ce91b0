//! The member's command. When it ends, so do the processes that it started, and the machine stays on.

use super::{channel, console, delays, inbox, outbox, power, requests, service, shutdown, signal_faults};
use crate::{
    entropy,
    prelude::*,
    process::{self, Launch, Status},
    sched::{self, Task, TaskKind, clock},
};
use linux_raw_sys::general::{SIGKILL, SIGTERM};
use lockstep_device::{
    Delay, FromGuest, Stream,
    service::{Doubt, News},
};

/// Counts the command's starts and ends. An exit is the command's own only if this has not moved since its start.
static RUN: Global<Cell<u64>> = Global::new(Cell::new(0));

static FIRST_PROCESS: Global<Cell<u32>> = Global::new(Cell::new(0));

/// The command's thread, until its skew has passed.
static STARTING: Global<RefCell<Option<Rc<Task>>>> = Global::new(RefCell::new(None));

/// A skew has passed since the member was first switched on.
static HAS_BEGUN: Global<Cell<bool>> = Global::new(Cell::new(false));

/// The agent has been told of a freeze in the first skew.
static IS_HELD_IN_SKEW: Global<Cell<bool>> = Global::new(Cell::new(false));

/// The task that runs its hooks and health checks.
static ATTENDANT: Global<RefCell<Option<Rc<Task>>>> = Global::new(RefCell::new(None));

pub(super) fn start() {
    let run = next_run();
    service::prepare_start();
    service::once_mounted(move || {
        if is_running(run) {
            launch(run);
            service::attend(run);
        }
    });
}

/// Ends it before it has begun, as if it could not be run.
pub(super) fn refuse(why: &str) {
    console::print_line(why.as_bytes());
    outbox::send_in_flight(&FromGuest::Exited { code: 127, at_ns: clock::now(), by_fault: false });
    service::tell(News::CannotMount);
}

/// A command that waits for its volumes counts.
pub(super) fn has_anything_running() -> bool {
    service::is_mounting() || process::all().iter().any(|process| process.is_alive())
}

pub(super) fn process() -> Option<Rc<process::Process>> {
    process::find(FIRST_PROCESS.get())
}

/// Its first process, until that ends.
pub(super) fn running_process() -> Option<Rc<process::Process>> {
    process().filter(|first| first.is_alive() && first.launch.id() == first.pid)
}

pub(super) fn run() -> u64 {
    RUN.get()
}

pub(super) fn is_running(run: u64) -> bool {
    RUN.get() == run
}

pub(super) fn wake_at_end(task: Rc<Task>) {
    ATTENDANT.replace(Some(task));
}

fn launch(run: u64) {
    let (stdin, its_writer) = power::boot().service.stdin_open.then(|| crate::io::pipe::pair(0).into()).unzip();
    signal_faults::forget();
    delays::end(Delay::Launch);
    let on_exit = Box::new(move |code| {
        drop::<Option<Rc<_>>>(its_writer);
        if RUN.get() != run {
            return;
        }
        next_run();
        // Its exit may end the episode, and other members' results are to have what it wrote.
        crate::vfs::shared::settle_all();
        let asked = [SIGTERM, shutdown::stop_signal().unwrap_or(SIGTERM)].map(|signal| 128 + signal as i32);
        let is_as_asked = shutdown::has_begun() && (code == 0 || asked.contains(&code));
        if !is_as_asked {
            outbox::send_in_flight(&FromGuest::Exited {
                code,
                at_ns: clock::now(),
                by_fault: signal_faults::explain(code) || code == 0 && signal_faults::have_asked_for_an_end(),
            });
        }
        if shutdown::stop_signal().is_some() {
            crash(false);
        } else if !shutdown::has_begun() {
            // A client's commands are not its children, nor are a fault's. Those die with a container, as under Docker.
            let spares_errands = !power::boot().service.is_container;
            let is_spared = |it: &Rc<_>| channel::is_callers(it) || spares_errands && super::errands::is_of_one(it);
            let leftovers = process::all().into_iter().filter(|process| !is_spared(process));
            leftovers.for_each(|process| process::kill(&process, Status::Killed(SIGKILL)));
        }
    });
    let (command, outputs) = (power::boot().command.clone(), [Stream::Stdout, Stream::Stderr].map(console::open));
    if power::boot().service.is_container {
        // Docker numbers each start afresh, so a stale pid file names a live process.
        crate::ns::initial().pid.count_from(FIRST_PROCESS.get());
        crate::ns::initial().mount.mark();
    }
    FIRST_PROCESS
        .set(process::launch(Launch { stdin, prelude: wait_out_skew, ..Launch::new(command, outputs, on_exit) }).id());
}

/// Machines that are switched on together do not start together, so the seed says who is first.
/// The member is busy meanwhile, but that is not the command's CPU time.
fn wait_out_skew() {
    let (boot, task) = (power::boot(), sched::current());
    // Programs seed their generators from the clock, so no two such members start in the same microsecond.
    let round_ns = boot.members.len() as u64 * 1000;
    let rounds = entropy::below((boot.skew_ns / round_ns).max(1));
    let delay_ns = rounds * round_ns + u64::from(boot.index) * 1000 + entropy::below(1000);
    task.charge_ns.set(delay_ns);
    STARTING.replace(Some(task.clone()));
    sched::pay_charge(&task);
    STARTING.take();
    task.forget_cpu_time();
    HAS_BEGUN.set(true);
    note_freeze(false);
}

pub(super) fn note_freeze(is_frozen: bool) {
    let holds = is_frozen && !HAS_BEGUN.get() && STARTING.borrow().is_some();
    if IS_HELD_IN_SKEW.replace(holds) != holds {
        service::tell(News::Doubt(Doubt::Unbegun, holds));
    }
}

/// Lets a command that has yet to start go now.
pub(super) fn end_skew() {
    STARTING.take().iter().for_each(|task| task.charge_ns.set(0));
}

/// A relaunch waits until the killed processes are gone, since they hold ports and locks. As on Linux, one that waits
/// for the disk goes only when that wait ends.
pub(super) fn crash(relaunch: bool) {
    let (run, dying) = (next_run(), process::all());
    channel::crash();
    process::kill_all();
    if relaunch {
        if inbox::is_frozen() || requests::is_holding_any() {
            delays::begin(Delay::Launch);
        }
        sched::spawn(TaskKind::Service, move || {
            dying.into_iter().for_each(|process| process.wait_for_end());
            if RUN.get() == run && !shutdown::has_begun() {
                start();
            }
        });
    }
}

pub(super) fn power_off() {
    FIRST_PROCESS.take();
    super::errands::power_off();
    next_run();
}

fn next_run() -> u64 {
    ATTENDANT.take().iter().for_each(|task| task.wake());
    RUN.update(|run| run + 1);
    RUN.get()
}
