//! The `signal` fault, and whether the command's end is its doing.
//!
//! That end has the code 128 plus the signal's number. A process that got the signal may die of it or shut down with that
//! code, and a script or a wrapper may then pass the code on. Both take limited time, which does not run out while faults
//! hold them up.

use super::{channel, delays, inbox, outbox, requests, service, shutdown};
use crate::{
    prelude::*,
    process::{self, Process, State, Status},
    sched::{self, clock},
    signal::{self, Info},
};
use linux_raw_sys::general::{SI_TKILL, SI_USER, SIGCONT, SIGINT, SIGKILL, SIGQUIT, SIGSTOP, SIGTERM};
use lockstep_device::{Delay, FromGuest, service::News};

/// The longest shutdown, which is what systemd allows. A process that lives longer has survived the signal.
const SHUTDOWN_NS: u64 = 90_000_000_000;
/// The same after a signal that asks for no end and is not expected. It serves a process that looks only once a second.
const PROMPT_NS: u64 = 2_000_000_000;
const ASKING_FOR_AN_END: [u32; 4] = [SIGTERM, SIGINT, SIGQUIT, SIGKILL];
/// A code is passed on within this time.
const PASSED_ON_NS: u64 = 1_000_000_000;

/// A signal that a fault sent to one of the command's processes.
struct Hit {
    process: Weak<Process>,
    signal: u32,
    /// What is left of the time for its shutdown.
    left_ns: u64,
}

impl Hit {
    fn asks_for_an_end(&self) -> bool {
        self.left_ns > 0 && ASKING_FOR_AN_END.contains(&self.signal)
    }
}

/// A process has just ended for a fault.
struct End {
    code: i32,
    at_ns: u64,
    /// Those that may pass the code on, and what is left of the time for that.
    ancestors: Vec<Weak<Process>>,
    left_ns: u64,
}

impl End {
    fn new(process: &Process, code: i32) -> Self {
        let ancestors = core::iter::successors(process.parent(), |child| child.parent());
        let ancestors = ancestors.map(|ancestor| Rc::downgrade(&ancestor)).collect();
        Self { code, at_ns: clock::now(), ancestors, left_ns: PASSED_ON_NS }
    }
}

/// A process that a fault has stopped, by this name.
struct Stop {
    process: Weak<Process>,
    name: String,
}

static STOPS: Global<RefCell<Vec<Stop>>> = Global::new(RefCell::new(Vec::new()));
static HITS: Global<RefCell<Vec<Hit>>> = Global::new(RefCell::new(Vec::new()));
static ENDS: Global<RefCell<Vec<End>>> = Global::new(RefCell::new(Vec::new()));
static COUNTED_UNTIL_NS: Global<Cell<u64>> = Global::new(Cell::new(0));

/// Takes the time that has passed from what is left. Call it before a change to what holds processes up.
pub(super) fn count_time() {
    let from_ns = COUNTED_UNTIL_NS.replace(clock::now()).max(requests::last_slow_end_ns());
    if inbox::is_frozen() || HITS.borrow().is_empty() && ENDS.borrow().is_empty() {
        return;
    }
    let passed_ns = sched::unthrottled(clock::now().saturating_sub(from_ns).min(u64::MAX / 100));
    let is_stopped = |process: &Weak<Process>| process.upgrade().is_some_and(|it| it.state() == State::Stopped);
    for hit in HITS.borrow_mut().iter_mut().filter(|hit| !is_stopped(&hit.process)) {
        hit.left_ns = hit.left_ns.saturating_sub(passed_ns);
    }
    for end in ENDS.borrow_mut().iter_mut().filter(|end| !end.ancestors.iter().any(is_stopped)) {
        end.left_ns = end.left_ns.saturating_sub(passed_ns);
    }
}

/// Signals each process of a name, as root would from outside all namespaces.
pub(super) fn send(name: &str, signal: u32, is_expected: bool) {
    count_time();
    let mut targets = process::all();
    targets.retain(|process| process.is_alive() && process.is_named(name.as_bytes()));
    outbox::send(&FromGuest::Found(targets.first().map(drop).ok_or("no such process was running")));
    if !is_expected && !only_pauses(signal) {
        service::spoil_tests_of(&targets);
        channel::members_running(&targets).for_each(|caller| outbox::send(&FromGuest::ReachedExec { caller }));
    }
    let time_ns = if is_expected || ASKING_FOR_AN_END.contains(&signal) { SHUTDOWN_NS } else { PROMPT_NS };
    let mut info = Info::of_kernel(signal);
    info.code = SI_USER as i32;
    HITS.borrow_mut().retain(|hit| hit.process.strong_count() > 0);
    STOPS.borrow_mut().retain(|stop| stop.name != name || ![SIGSTOP, SIGCONT, SIGKILL].contains(&signal));
    if signal == SIGSTOP && targets.is_empty() {
        service::tell(News::Resumed(name.to_owned()));
    }
    for process in &targets {
        if signal == SIGSTOP {
            STOPS.borrow_mut().push(Stop { process: Rc::downgrade(process), name: name.to_owned() });
        }
        let is_same = |hit: &mut Hit| hit.process.as_ptr() == Rc::as_ptr(process) && hit.signal == signal;
        let earlier: Vec<_> = HITS.borrow_mut().extract_if(.., is_same).collect();
        if !channel::is_callers(process) {
            let left_ns = earlier.iter().map(|hit| hit.left_ns).fold(time_ns, u64::max);
            HITS.borrow_mut().push(Hit { process: Rc::downgrade(process), signal, left_ns });
        }
        // Only a real-time signal can be refused.
        let _ = signal::send(process, None, info);
        // One that ignores it has nothing new to shut down for.
        if process.signals.ignored().has(signal) && !process.signals.pending().has(signal) {
            let mut hits = HITS.borrow_mut();
            hits.retain_mut(|hit| !is_same(hit));
            hits.extend(earlier);
        }
    }
    if inbox::is_frozen() && !only_pauses(signal) && targets.iter().any(|process| process.is_alive()) {
        delays::begin(Delay::Thaw);
    }
}

/// Sees each process that is continued or ends. Whoever did that may have ended a fault.
pub fn note_going_on(process: &Process) {
    let stops = &mut *STOPS.borrow_mut();
    for Stop { name, .. } in Vec::from_iter(stops.extract_if(.., |stop| core::ptr::eq(stop.process.as_ptr(), process)))
    {
        if stops.iter().all(|stop| stop.name != name) && !shutdown::has_begun() {
            service::tell(News::Resumed(name));
        }
    }
}

/// Whether a process has just been told to end, so that an exit with 0 need not mean that the command's work is done.
pub(super) fn have_asked_for_an_end() -> bool {
    HITS.borrow().iter().any(Hit::asks_for_an_end)
}

fn only_pauses(signal: u32) -> bool {
    [SIGSTOP, SIGCONT].contains(&signal)
}

/// The command starts, with processes of its own.
pub(super) fn forget() {
    HITS.take();
    ENDS.take();
}

/// Sees each process end. `fatal` says who sent the signal that killed it, if one did.
pub fn note_end(process: &Process, status: Status, fatal: Option<Sender>) {
    count_time();
    note_going_on(process);
    let code = status.shell_code();
    let is_its_hit = |hit: &&Hit| core::ptr::eq(hit.process.as_ptr(), process) && 128 + hit.signal as i32 == code;
    let left_ns = HITS.borrow().iter().find(is_its_hit).map(|hit| hit.left_ns);
    let is_newer = ENDS.borrow().iter().any(|end| end.code == code && process.loaded_ns() >= end.at_ns);
    let is_by_fault = match (status, fatal) {
        (Status::Exited(_), _) | (_, Some(Sender::Itself)) if left_ns > Some(0) => true,
        (_, Some(Sender::Outside)) if left_ns.is_some() => true,
        // A wrapper passes the code on, or raises the signal again. But a program that began since has died by itself.
        (Status::Exited(_), _) => return note_late_exit(left_ns.is_some(), code),
        (_, Some(Sender::Itself)) if !is_newer => return,
        // A supervisor may end the others before it passes the code on.
        (_, Some(_)) if !is_newer && !process.was_launched() => return,
        // It was killed for memory, say, and that is what a script would pass on.
        _ => false,
    };
    let mut ends = ENDS.borrow_mut();
    ends.retain(|end| end.code != code);
    ends.extend(is_by_fault.then(|| End::new(process, code)));
}

fn note_late_exit(was_signalled: bool, code: i32) {
    if was_signalled {
        super::notice(&format!(
            "an exit with {code} came too long after a fault's signal to be its doing: \
            that may take 2 s, or 90 s after TERM, INT or QUIT or with `expected = true`"
        ));
    }
}

/// Whether the command, which has just ended with this code, has done so for a fault.
pub(super) fn explain(code: i32) -> bool {
    ENDS.borrow().iter().any(|end| end.code == code && end.left_ns > 0)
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
