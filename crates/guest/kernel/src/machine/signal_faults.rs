//! The `signal` fault, and whether the command's end is its doing.
//!
//! That end has the code 128 plus the signal's number. A process that got the signal may die of it or shut down with that
//! code, and a script or a wrapper may then pass the code on. Both take limited time, which does not run out while faults
//! hold them up. If the signal does not ask for an end, a late end is in doubt unless a [`Reaction`] shows the shutdown.

use super::{channel, delays, inbox, outbox, reactions::Reaction, requests, service, shutdown};
use crate::{
    prelude::*,
    process::{self, Process, State, Status},
    sched::{self, clock},
    signal::{self, Info},
};
use linux_raw_sys::general::{SI_TKILL, SI_USER, SIGCONT, SIGINT, SIGKILL, SIGQUIT, SIGSTOP, SIGTERM};
use lockstep_device::{
    Delay, FromGuest,
    service::{Doubt, News},
};

/// The longest shutdown, which is what systemd allows. A process that lives longer has survived the signal.
const SHUTDOWN_NS: u64 = 90_000_000_000;
/// A process reacts to a signal within this time, even if it looks only once a second.
const PROMPT_NS: u64 = 2_000_000_000;
pub(super) const ASKING_FOR_AN_END: [u32; 4] = [SIGTERM, SIGINT, SIGQUIT, SIGKILL];
/// A code is passed on within this time.
const PASSED_ON_NS: u64 = 1_000_000_000;
/// Shells, and wrappers that check nothing by themselves.
const SHELLS: [&str; 10] = ["sh", "ash", "bash", "dash", "ksh", "zsh", "busybox", "timeout", "tini", "dumb-init"];

/// A signal that a fault sent to one of the command's processes.
struct Hit {
    process: Weak<Process>,
    signal: u32,
    /// What is left of the time for its shutdown.
    left_ns: u64,
    /// Unless the signal asks for an end.
    reaction: Option<Reaction>,
    /// It is in a pipeline, which may turn its end into a success.
    is_filtered: bool,
}

impl Hit {
    fn is_recent(&self) -> bool {
        self.left_ns > SHUTDOWN_NS - PROMPT_NS
    }

    fn asks_for_an_end(&self) -> bool {
        self.left_ns > 0 && ASKING_FOR_AN_END.contains(&self.signal)
    }

    fn seems_survived(&self) -> bool {
        !self.is_recent() && self.reaction.as_ref().is_some_and(|reaction| !reaction.is_shutdown())
    }
}

/// A process has just ended for a fault.
struct End {
    code: i32,
    /// Its [`Process::launch`].
    launch: u32,
    at_ns: u64,
    is_doubtful: bool,
    /// Those that may pass the code on, and what is left of the time for that.
    ancestors: Vec<Weak<Process>>,
    left_ns: u64,
    /// Its code is 0 only because a `wait` may drop the real one, so a check that follows ends the doubt.
    awaits_check: bool,
}

impl End {
    fn new(process: &Process, code: i32, is_doubtful: bool) -> Self {
        let ancestors = core::iter::successors(process.parent(), |child| child.parent());
        let ancestors = ancestors.map(|ancestor| Rc::downgrade(&ancestor)).collect();
        Self {
            code,
            launch: process.launch.id(),
            at_ns: clock::now(),
            is_doubtful,
            ancestors,
            left_ns: PASSED_ON_NS,
            awaits_check: false,
        }
    }

    fn descends_from(&self, process: &Process) -> bool {
        self.ancestors.iter().any(|it| core::ptr::eq(it.as_ptr(), process))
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
static HAVE_HIT: Global<Cell<bool>> = Global::new(Cell::new(false));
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
pub(super) fn send(name: &str, signal: u32) {
    count_time();
    let mut targets = process::all();
    targets.retain(|process| process.is_alive() && process.is_named(name.as_bytes()));
    outbox::send(&FromGuest::Found(targets.first().map(drop).ok_or("no such process was running")));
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
            let is_ambiguous = !ASKING_FOR_AN_END.contains(&signal) && !only_pauses(signal);
            let begun = earlier.iter().flat_map(|hit| &hit.reaction).find(|reaction| reaction.is_shutdown());
            let reaction = is_ambiguous.then(|| begun.cloned().unwrap_or_else(|| Reaction::new(process)));
            let is_filtered = channel::daemons::is_filtered(process);
            HITS.borrow_mut().push(Hit {
                process: Rc::downgrade(process),
                signal,
                left_ns: SHUTDOWN_NS,
                reaction,
                is_filtered,
            });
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
    HAVE_HIT.update(|before| before || HITS.borrow().iter().any(|hit| !only_pauses(hit.signal)));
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

/// Whether a signal may have brought on the command's end, however late and with whatever code.
pub(super) fn have_hit() -> bool {
    HAVE_HIT.get()
}

/// Process 1 gives the command a signal, as for a health check's `kill 1`.
pub fn note_passed_on(signal: u32) {
    HAVE_HIT.update(|before| before || signal != 0 && !only_pauses(signal));
}

fn only_pauses(signal: u32) -> bool {
    [SIGSTOP, SIGCONT].contains(&signal)
}

/// Sees each thread begin to wait.
#[inline]
pub fn note_wait() {
    if HITS.borrow().iter().any(|hit| hit.reaction.is_some() && hit.left_ns > 0)
        && let Some(thread) = process::try_current()
    {
        count_time();
        each_reaction(&thread, |reaction, is_recent| reaction.note_wait(&thread, is_recent));
    }
}

/// Sees each thread end.
pub fn note_thread_end(thread: &Thread) {
    if thread.process.is_alive() {
        each_reaction(thread, |reaction, _| reaction.note_end(thread));
    }
}

fn each_reaction(thread: &Thread, note: impl Fn(&mut Reaction, bool)) {
    for hit in HITS.borrow_mut().iter_mut().filter(|hit| hit.process.as_ptr() == Rc::as_ptr(&thread.process)) {
        let is_recent = hit.is_recent();
        hit.reaction.iter_mut().for_each(|reaction| note(reaction, is_recent));
    }
}

/// The command starts, with processes of its own.
pub(super) fn forget() {
    HITS.take();
    HAVE_HIT.take();
    ENDS.take();
}

/// Sees each process end. `fatal` says who sent the signal that killed it, if one did.
pub fn note_end(process: &Process, status: Status, fatal: Option<Sender>) {
    count_time();
    note_going_on(process);
    super::jobs::note_end(process);
    let code = status.shell_code();
    note_background_end(process, status, fatal);
    if code == 0
        && HITS.borrow().iter().any(|hit| core::ptr::eq(hit.process.as_ptr(), process) && hit.asks_for_an_end())
    {
        let mut ends = ENDS.borrow_mut();
        ends.retain(|end| end.code != 0 || end.left_ns > 0);
        return ends.push(End::new(process, code, false));
    }
    let is_its_hit = |hit: &&Hit| core::ptr::eq(hit.process.as_ptr(), process) && 128 + hit.signal as i32 == code;
    let left_ns = HITS.borrow().iter().find(is_its_hit).map(|hit| hit.left_ns);
    let is_doubtful = !matches!(fatal, Some(Sender::Outside))
        && HITS.borrow().iter().find(is_its_hit).is_some_and(Hit::seems_survived);
    let is_newer = ENDS.borrow().iter().any(|end| end.code == code && process.loaded_ns() >= end.at_ns);
    let is_by_fault = match (status, fatal) {
        (Status::Exited(_), _) | (_, Some(Sender::Itself)) if left_ns > Some(0) => true,
        (_, Some(Sender::Outside)) if left_ns.is_some() => true,
        // A wrapper passes the code on, or raises the signal again. But a program that began since has died by itself.
        (Status::Exited(_), _) => return,
        (_, Some(Sender::Itself)) if !is_newer => return,
        // A supervisor may end the others before it passes the code on.
        (_, Some(_)) if !is_newer && !process.was_launched() => return,
        // It was killed for memory, say, and that is what a script would pass on.
        _ => false,
    };
    let mut ends = ENDS.borrow_mut();
    ends.retain(|end| end.code != code);
    if is_by_fault {
        ends.push(End::new(process, code, is_doubtful));
        let is_filtered = HITS.borrow().iter().find(is_its_hit).is_some_and(|hit| hit.is_filtered);
        ends.extend(is_filtered.then(|| End::new(process, 0, false)));
    }
}

/// A bare `wait` gives 0 however the shell's jobs have ended. Any other program above that shell may check by itself.
fn note_background_end(process: &Process, status: Status, fatal: Option<Sender>) {
    if !have_hit() {
        return;
    }
    let parent = process.parent();
    let (code, ends) = (status.shell_code(), &mut *ENDS.borrow_mut());
    let has_exited = matches!(status, Status::Exited(_));
    let is_for = |hit: &Hit| match fatal {
        Some(Sender::Outside) => 128 + hit.signal as i32 == code,
        Some(Sender::Itself) => 128 + hit.signal as i32 == code && hit.left_ns > 0,
        _ => has_exited && hit.asks_for_an_end(),
    };
    let is_by_fault = HITS.borrow().iter().any(|hit| core::ptr::eq(hit.process.as_ptr(), process) && is_for(hit))
        || ends.iter().any(|end| code != 0 && end.code == code && end.left_ns > 0 && end.descends_from(process));
    // One that has waited for the dead process is no check, unless it has become another program since.
    let has_waited = |end: &End| end.left_ns > 0 && end.descends_from(process) && process.loaded_ns() < end.at_ns;
    let is_over = |end: &End| {
        end.left_ns == 0 || end.descends_from(process) || parent.as_ref().is_some_and(|it| end.descends_from(it))
    };
    if !is_by_fault && has_exited && !ends.iter().any(has_waited) {
        ends.retain(|end| !end.awaits_check || !is_over(end));
    } else if is_by_fault && code != 0 {
        // It has passed a code on, and dropped none.
        ends.retain(|end| !end.awaits_check || !end.descends_from(process));
    }
    if is_by_fault
        && process.signals.seems_in_background()
        && parent.as_ref().is_some_and(|it| it.loaded_ns() <= process.started_ns)
        && core::iter::successors(parent, |it| it.parent()).all(|it| is_shell(&it))
    {
        ends.push(End { awaits_check: true, ..End::new(process, 0, false) });
    }
}

/// By its program's file, since one that runs a script has that script's name.
fn is_shell(process: &Process) -> bool {
    let place = process.program().and_then(|it| crate::vfs::location_of(&it.file).as_last_seen().dentry.place());
    place.is_some_and(|(_, name)| {
        SHELLS.iter().any(|shell| name.split(|byte| *byte == b'.').next() == Some(shell.as_bytes()))
    })
}

/// Sees what each process writes as assertions. One that is only declared has not been hit.
pub(super) fn note_assertions(process: &Process, text: &[u8]) {
    let is_hit =
        || [&b"\"hit\":true"[..], b"\"hit\": true"].iter().any(|it| text.windows(it.len()).any(|part| part == *it));
    ENDS.borrow_mut()
        .retain(|end| !end.awaits_check || end.launch != process.launch.id() || end.left_ns > 0 && !is_hit());
}

/// Whether a launched command, which has just exited with 0, may have done so because a fault asked for an end.
pub(super) fn may_have_cut_short(launch: u32) -> bool {
    ENDS.borrow().iter().any(|end| end.code == 0 && end.launch == launch && end.left_ns > 0)
}

/// Whether the command, which has just ended with this code, may have done so for a fault. It tells of any doubt.
pub(super) fn explain(code: i32) -> bool {
    let is_doubtful =
        ENDS.borrow().iter().find(|end| code != 0 && end.code == code && end.left_ns > 0).map(|end| end.is_doubtful);
    if is_doubtful == Some(true) {
        service::tell(News::Doubt(Doubt::Exit(code as u8), true));
    }
    is_doubtful.is_some()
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
