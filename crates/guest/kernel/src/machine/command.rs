//! The member's command. When it ends, so do the processes that it started, and the machine stays on.

use super::{channel, console, outbox, power};
use crate::{
    entropy,
    prelude::*,
    process::{self, Launch, Status},
    sched::{self, TaskKind, clock},
};
use linux_raw_sys::general::SIGKILL;
use lockstep_device::{FromGuest, Stream};

/// Counts the command's starts and kills. An exit is the command's own only if this has not moved since its start.
static RUN: Global<Cell<u64>> = Global::new(Cell::new(0));

pub(super) fn start() {
    let run = next_run();
    let on_exit = Box::new(move |code| {
        if RUN.get() == run {
            outbox::send_in_flight(&FromGuest::Exited { code, at_ns: clock::now() });
            // A caller's commands are not its children.
            let leftovers = process::all().into_iter().filter(|process| !channel::runs_session(process.session()));
            leftovers.for_each(|process| process::kill(&process, Status::Killed(SIGKILL)));
        }
    });
    let (stdout, stderr) = (console::open(Stream::Stdout), console::open(Stream::Stderr));
    let boot = power::boot();
    // Programs seed their generators from the clock, so members that boot together start in different microseconds.
    let delay_ns = u64::from(boot.index) * 1000 + entropy::random::<u64>() % 1000;
    process::launch(Launch { command: boot.command.clone(), stdin: None, stdout, stderr, on_exit, delay_ns });
}

/// A relaunch waits until the killed processes are gone, since they hold ports and locks. As on Linux, one that waits
/// for the disk goes only when that wait ends.
pub(super) fn crash(relaunch: bool) {
    let (run, dying) = (next_run(), process::all());
    process::kill_all();
    if relaunch {
        sched::spawn(TaskKind::Service, move || {
            dying.iter().for_each(|process| process.wait_for_end());
            if RUN.get() == run {
                start();
            }
        });
    }
}

pub(super) fn power_off() {
    next_run();
}

fn next_run() -> u64 {
    RUN.update(|run| run + 1);
    RUN.get()
}
