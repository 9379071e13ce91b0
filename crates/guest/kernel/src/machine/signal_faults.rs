//! The `signal` fault, and whether the command's end is its doing.
//!
//! That end has the code 128 plus the signal's number. A process that got the signal may die of it or shut down with that
//! code, and a script or a wrapper may then pass the code on.

use super::{channel, outbox};
use crate::{
    prelude::*,
    process::{self, Process, Status},
    sched::clock,
    signal::{self, Info},
};
use linux_raw_sys::general::{SI_TKILL, SI_USER, SIGCONT};
use lockstep_device::FromGuest;

/// The longest shutdown, which is what systemd allows. A process that lives longer has survived the signal.
const SHUTDOWN_NS: u64 = 90_000_000_000;
/// A code is passed on within this time.
const PASSED_ON_NS: u64 = 1_000_000_000;

/// A signal that a fault sent to one of the command's processes.
struct Hit {
    process: Weak<Process>,
    signal: u32,
    at_ns: u64,
}

static HITS: Global<RefCell<Vec<Hit>>> = Global::new(RefCell::new(Vec::new()));
/// The codes with which processes have just ended for a fault, and when.
static ENDS: Global<RefCell<Vec<(i32, u64)>>> = Global::new(RefCell::new(Vec::new()));

/// Signals each process of a name, as root would from outside all namespaces.
pub(super) fn send(name: &str, signal: u32) {
    let mut targets = process::all();
    targets.retain(|process| process.is_alive() && process.is_named(name.as_bytes()));
    outbox::send(&FromGuest::Signalled { any: !targets.is_empty() });
    let mut info = Info::of_kernel(signal);
    info.code = SI_USER as i32;
    for process in &targets {
        let is_target = |hit: &Hit| hit.process.as_ptr() == Rc::as_ptr(process);
        let mut hits = HITS.borrow_mut();
        hits.retain(|hit| hit.process.strong_count() > 0 && !(is_target(hit) && hit.signal == signal));
        hits.iter_mut().filter(|hit| signal == SIGCONT && is_target(hit)).for_each(|hit| hit.at_ns = clock::now());
        if !channel::runs_session(process.session()) {
            hits.push(Hit { process: Rc::downgrade(process), signal, at_ns: clock::now() });
        }
    }
    // Only a real-time signal can be refused.
    targets.iter().for_each(|process| _ = signal::send(process, None, info));
}

/// No process could shut down while the member was frozen.
pub(super) fn thaw() {
    HITS.borrow_mut().iter_mut().for_each(|hit| hit.at_ns = clock::now());
}

/// The command starts, with processes of its own.
pub(super) fn forget() {
    HITS.take();
    ENDS.take();
}

/// Sees each process end. `fatal` says who sent the signal that killed it, if one did.
pub fn note_end(process: &Process, status: Status, fatal: Option<Sender>) {
    let (code, now_ns) = (status.shell_code(), clock::now());
    let is_its_hit = |hit: &&Hit| core::ptr::eq(hit.process.as_ptr(), process) && 128 + hit.signal as i32 == code;
    let hit_ns = HITS.borrow().iter().find(is_its_hit).map(|hit| hit.at_ns);
    let is_by_fault = match (status, fatal) {
        (Status::Exited(_), _) | (_, Some(Sender::Itself)) => {
            if hit_ns.is_none_or(|hit_ns| now_ns > hit_ns + SHUTDOWN_NS) {
                return;
            }
            true
        }
        (_, Some(Sender::Outside)) if hit_ns.is_some() => true,
        // A supervisor may end the others before it passes the code on.
        (_, Some(_)) if !process.was_launched() => return,
        // It was killed for memory, say, and that is what a script would pass on.
        _ => false,
    };
    let mut ends = ENDS.borrow_mut();
    ends.retain(|(earlier, _)| *earlier != code);
    ends.extend(is_by_fault.then_some((code, now_ns)));
}

/// Whether the command, which has just ended with this code, did so for a fault.
pub(super) fn explain(code: i32) -> bool {
    ENDS.borrow().iter().any(|(ended_with, at_ns)| *ended_with == code && clock::now() <= at_ns + PASSED_ON_NS)
}

/// Who sent a process a signal.
#[derive(Clone, Copy)]
pub enum Sender {
    Itself,
    /// Someone with no number in its namespace, as a fault is.
    Outside,
    Other,
}

impl Sender {
    pub fn of(info: &Info, receiver: &Process) -> Self {
        match info.sender() {
            _ if ![SI_USER as i32, SI_TKILL].contains(&info.code) => Self::Other,
            0 => Self::Outside,
            pid if pid == receiver.own_pid() => Self::Itself,
            _ => Self::Other,
        }
    }
}
