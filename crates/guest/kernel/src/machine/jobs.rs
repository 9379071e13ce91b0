//! Whether the member's command has ended as a job does, or as a server that has died or gone into the background.

use super::{
    channel::daemons,
    service,
    signal_faults::{self, ASKING_FOR_AN_END},
};
use crate::{
    prelude::*,
    process::{self, Process},
    sched::clock,
    time::SECOND_NS,
};
use lockstep_device::service::News;

/// What has happened in the command's present run.
#[derive(Default)]
struct Run {
    since_ns: u64,
    /// The newest of its own children that has ended.
    last_done: u32,
    /// The processes that have been told to end, and the children that they had then.
    dismissed: alloc::collections::BTreeSet<u32>,
    has_shared_change: bool,
}

static RUN: Global<RefCell<Option<Run>>> = Global::new(RefCell::new(None));
static WAS_REACHED: Global<Cell<bool>> = Global::new(Cell::new(true));

fn note(change: impl FnOnce(&mut Run)) {
    RUN.borrow_mut().as_mut().map(change);
}

pub(super) fn begin() {
    RUN.replace(Some(Run { since_ns: clock::now(), ..Run::default() }));
    WAS_REACHED.set(false);
}

/// A program has got a connection, data or a command, perhaps from another member.
#[inline]
pub fn note_input(is_from_another: impl FnOnce() -> bool) {
    if !WAS_REACHED.get() {
        WAS_REACHED.set(is_from_another());
    }
}

/// Another member has changed a shared volume.
pub fn note_shared_change() {
    note(|run| run.has_shared_change = true);
}

pub fn note_signal(process: &Process, signal: u32) {
    if ASKING_FOR_AN_END.contains(&signal) {
        note(|run| {
            run.dismissed.retain(|other| process::find(*other).is_some());
            run.dismissed.extend(process.children().iter().map(|child| child.pid).chain([process.pid]));
        });
    }
}

pub(super) fn note_end(process: &Process) {
    if super::command::process().is_some_and(|command| process.parent_pid() == command.pid) {
        note(|run| run.last_done = run.last_done.max(process.pid));
    }
}

impl Run {
    /// Whether a process that is left behind may be what the command was for. It is a helper if it has been told to end, or
    /// if it shows no sign of a daemon and is a filter or a watchdog's timer. Any other looks just like an idle worker.
    fn may_be_server(&self, left: &Rc<Process>) -> bool {
        let line =
            Vec::from_iter(core::iter::successors(Some(left.clone()), |it| it.parent().filter(|it| it.is_alive())));
        let eldest = line.last().unwrap_or(left);
        let is_dismissed = |it: &Rc<Process>| self.dismissed.contains(&it.pid);
        let is_timer = clock::now() - eldest.started_ns < SECOND_NS
            && self.last_done > eldest.pid
            && left.threads().iter().all(|thread| thread.name() == b"sleep");
        !line.iter().any(is_dismissed) && (daemons::shows_sign(left) || !is_timer && !daemons::is_filter(left))
    }
}

/// The command, which had this id, has just ended.
pub(super) fn end(launch: u32) {
    let Some(run) = RUN.take() else { return };
    let is_server = |it: &Rc<Process>| it.launch.id() == launch && it.is_alive() && run.may_be_server(it);
    if service::awaits_health() || signal_faults::have_hit() || process::all().iter().any(is_server) {
        service::tell(News::NoJob);
    }
    // A job may fill a volume while a server dies at its start.
    if WAS_REACHED.get() || run.has_shared_change && clock::now() - run.since_ns >= SECOND_NS {
        service::tell(News::Reached);
    }
}
