//! Holding groups to their `memory.max`, and the member to its `memory` as if that were the root's.
//!
//! Memory that can outlive a process is charged before it is given, and a kill goes by the sizes at which the limit was reached.
//! As on Linux, the next victim is chosen only once the last has given back all that it held.
//!
//! What is [found](super::growth) takes effect only at points that a replay has too, and each such effect is logged.

use super::{Cgroup, Event, Kind, Leeway, delay, growth, limited_groups};
use crate::{
    cgroup, machine,
    prelude::*,
    process::{self, Process},
    sched::{self, Timer, clock},
};
use core::cell::LazyCell;
use linux_raw_sys::general::SIGKILL;
use xxhash_rust::xxh3::xxh3_64;

/// Linux also charges page tables, at one part in this many, and about this much for a process's stack and records.
/// Lasting memory stops that far short of a limit, so that survivors have the room that a victim's would leave them.
const BYTES_PER_TABLE_BYTE: u64 = 512;
const RECORDS_BYTES: u64 = 192 << 10;
/// A victim that a stalled disk keeps from ending is not awaited for longer than this.
const LONGEST_END_NS: u64 = 1_000_000_000;
/// In place of a victim's id: the last one has yet to end.
const AWAITED: u32 = 0;

const UNJUDGED: &str = "ran out of memory while it used shared memory in over 12,000 separate places, so whom Linux would \
    kill is not known: set `computing = \"free\"`, or give it more memory";

/// A process that has been killed for memory, and until when it is awaited.
type Victim = (Weak<Process>, u64);

static VICTIMS: Global<RefCell<Vec<Victim>>> = Global::new(RefCell::new(Vec::new()));
static NOTICES: Global<RefCell<Vec<String>>> = Global::new(RefCell::new(Vec::new()));
static CHANGED: Global<RefCell<Vec<Rc<Cgroup>>>> = Global::new(RefCell::new(Vec::new()));
/// A kill can come in the middle of a copy, under any borrow. So others hear of it from here, before any other thread runs.
static ANNOUNCER: Global<LazyCell<Timer>> = Global::new(LazyCell::new(|| {
    Timer::new(|| {
        NOTICES.take().iter().for_each(|notice| machine::notice(notice));
        CHANGED.take().iter().for_each(|group| group.ancestry().for_each(|it| it.memory.changes.announce()));
    })
}));

/// Where a thread stands as its limits are judged.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Occasion {
    /// It has entered the kernel.
    Entry,
    /// It is about to change a file in memory.
    Write,
    /// It is in the middle of a copy, so it can wait only once that is done.
    Copy,
    /// It needs a page, and can wait only at the entry that follows.
    Fault,
    Burst,
    Block,
    Setting,
    /// It was the last thread of a victim.
    End,
    Delay,
}

/// Lasting memory that a thread is about to take.
pub struct Request<'a> {
    pub kind: Kind,
    /// It tells this request from another of the same call.
    pub offset: u64,
    /// It is asked again after a wait.
    pub bytes: &'a dyn Fn() -> u64,
    pub may_wait: bool,
}

/// The answer to a request.
pub enum Room {
    Enough,
    /// A victim has yet to make it. The thread may take what its fault or its copy needs and nothing ahead, and will then wait.
    Awaited,
    /// The thread has been killed, and this much would have fitted.
    Refused(u64),
}

/// Holds the running thread to its limits as it enters the kernel, where it may be killed or delayed.
/// Returns false if it must see to a signal first, and then enter again.
#[inline]
pub fn enforce(thread: &Thread) -> bool {
    await_room(thread);
    judge_own(thread, Occasion::Entry, None);
    delay::pay(thread, || watcher(thread, Occasion::Delay, 0))
}

/// Waits for the victim whose room a fault or a copy has [taken already](Room::Awaited), if there is one.
#[inline]
pub fn await_room(thread: &Thread) {
    if thread.awaits_victim.take() {
        await_victim(thread);
    }
}

/// As [`enforce`], for a thread in a long burst, which cannot be delayed.
pub fn enforce_in_burst(thread: &Thread) {
    judge_own(thread, Occasion::Burst, None);
}

/// The same for one that is about to wait in a call, which may have taken pages.
#[inline]
pub fn enforce_before_blocking(thread: &Thread) {
    judge_own(thread, Occasion::Block, None);
}

/// Call it when a process has lost its last thread. If it was a victim, there may have to be another.
pub fn note_end(thread: &Thread) {
    let count = VICTIMS.borrow().len();
    VICTIMS.borrow_mut().retain(|(victim, _)| victim.as_ptr() != Rc::as_ptr(&thread.process));
    if VICTIMS.borrow().len() < count && machine::is_on() {
        judge_own(thread, Occasion::End, None);
    }
}

/// Kills until the running thread's groups have room for a request.
pub fn make_room(request: Request) -> Room {
    let Some(thread) = process::try_current().filter(|_| (request.bytes)() > 0) else { return Room::Enough };
    let occasion = match () {
        () if request.may_wait => Occasion::Write,
        () if thread.is_in_call() => Occasion::Copy,
        () => Occasion::Fault,
    };
    let lacking_bytes = judge_own(&thread, occasion, Some(&request));
    match () {
        () if thread.is_ending() => Room::Refused(sched::measured(|| (request.bytes)().saturating_sub(lacking_bytes))),
        () if thread.awaits_victim.get() => Room::Awaited,
        () => Room::Enough,
    }
}

pub(super) fn enforce_setting(group: &Rc<Cgroup>) {
    judge(&process::current(), Some(group.clone()), Occasion::Setting, None);
}

fn watcher(thread: &Thread, occasion: Occasion, offset: u64) -> u64 {
    // A call that waits or starts again does so in the same step.
    xxh3_64([thread.tid().into(), occasion as u64, offset, clock::now()].as_bytes())
}

#[inline]
fn judge_own(thread: &Thread, occasion: Occasion, request: Option<&Request>) -> u64 {
    if request.is_none() && Leeway::holds(thread) { u64::MAX } else { judge_groups(thread, occasion, request) }
}

#[inline(never)]
fn judge_groups(thread: &Thread, occasion: Occasion, request: Option<&Request>) -> u64 {
    let group = thread.task.cgroup.borrow().clone();
    let lacking_bytes = judge(thread, group, occasion, request);
    Leeway::renew(thread);
    lacking_bytes
}

/// Kills until a group and those above it are within their limits. Unless it is a replay, it gives what was last lacking.
#[inline]
fn judge(thread: &Thread, nearest: Option<Rc<Cgroup>>, occasion: Occasion, request: Option<&Request>) -> u64 {
    let (mut lacking_bytes, offset) = (u64::MAX, request.map_or(0, |it| it.offset));
    let mut look = || {
        let (bytes, group, pid) = first_reached(thread, nearest.clone(), occasion, request)?;
        lacking_bytes = bytes;
        Some(u64::from(pid) << 8 | u64::from(group.depth()))
    };
    while (occasion == Occasion::End || !thread.is_ending())
        && let Some(found) = sched::sighted(|| watcher(thread, occasion, offset), &mut look)
    {
        let group = limited_groups(nearest.clone()).find(|group| group.depth() == found as u8);
        match group.zip(process::find((found >> 8) as u32)) {
            Some((group, victim)) => group.kill_for_memory(&victim),
            None if matches!(occasion, Occasion::Fault | Occasion::Copy) => {
                thread.awaits_victim.set(true);
                break;
            }
            None => await_victim(thread),
        }
    }
    lacking_bytes
}

/// Of the groups that are short of memory, the one that ran out first: what it lacks, itself, and its victim's id.
#[inline]
fn first_reached(
    thread: &Thread,
    nearest: Option<Rc<Cgroup>>,
    occasion: Occasion,
    request: Option<&Request>,
) -> Option<(u64, Rc<Cgroup>, u32)> {
    let (host_ns, mut short) = (growth::host_time(), Vec::new());
    for group in limited_groups(nearest) {
        let max = group.shown_memory_settings().max;
        let counted = request.zip(max).filter(|(it, _)| it.kind == Kind::Shared || !group.is_root());
        let more_bytes = counted.map_or(0, |(it, max)| (it.bytes)() + max / BYTES_PER_TABLE_BYTE + RECORDS_BYTES);
        let grower = (!matches!(occasion, Occasion::Setting | Occasion::End)).then_some(thread);
        if let Some((used, max)) = group.look(grower, more_bytes, &host_ns).zip(max)
            && used + more_bytes > max
        {
            short.push((used + more_bytes - max, group, max));
        }
    }
    short.sort_by_key(|(lacking_bytes, ..)| *lacking_bytes);
    short.into_iter().rev().find_map(|(lacking_bytes, group, max)| {
        // A copy goes on at once, so it may take only the room that the victim's end could make.
        let cannot_fit = occasion == Occasion::Copy && lacking_bytes > group.held_open_bytes();
        let pid = match (dying_victim().filter(|_| !cannot_fit), occasion) {
            (None, _) => sched::off_the_clock(|| group.choose_victim(max))?.pid,
            (_, Occasion::Entry | Occasion::Write | Occasion::Copy | Occasion::Fault) => AWAITED,
            // That one's end will bring another look.
            _ => return None,
        };
        Some((lacking_bytes, group, pid))
    })
}

fn dying_victim() -> Option<(Rc<Process>, u64)> {
    VICTIMS
        .borrow()
        .iter()
        .find_map(|(victim, until_ns)| Some((victim.upgrade()?, *until_ns)).filter(|_| clock::now() < *until_ns))
}

fn await_victim(thread: &Thread) {
    let Some((victim, until_ns)) = dying_victim() else { return };
    let _subscription = victim.subscribe_to_endings();
    while !victim.threads.borrow().is_empty() && clock::now() < until_ns && !thread.is_ending() {
        sched::block_uninterruptibly(until_ns);
    }
}

impl Cgroup {
    fn choose_victim(self: &Rc<Self>, max: u64) -> Option<Rc<Process>> {
        let survivors = self.survivors();
        let chosen = process::choose_victim(&survivors, max, |process| self.memory.growth.size_at_limit(process));
        // Linux would panic if all of a machine's were exempt. The host needs its memory back regardless.
        chosen.or_else(|| survivors.first().filter(|_| self.is_root()).cloned())
    }

    /// Kills a process because this group is short of memory, and with it any group inside that dies together.
    fn kill_for_memory(self: &Rc<Self>, victim: &Rc<Process>) {
        let mut memories =
            self.all_living().into_iter().filter_map(|it| it.space()).flat_map(|it| it.shared_memories());
        if memories.any(|memory| memory.is_loose.get()) {
            machine::give_up_verdict(UNJUDGED);
        }
        let notice = self.notice_of_kill(victim);
        NOTICES.borrow_mut().push(notice);
        self.note(Event::Max);
        self.note(Event::Oom);
        let own = victim.cgroup();
        let groups = core::iter::successors(Some(&own), |group| group.parent.as_ref());
        let doomed = groups.filter(|group| self.contains(group) && group.memory.settings().dies_together).last();
        doomed.inspect(|group| group.note(Event::OomGroupKill));
        let others =
            doomed.iter().flat_map(|group| group.all_living()).filter(|other| other.may_be_killed_for_memory());
        for process in [victim.clone()].into_iter().chain(others).filter(|process| process.is_alive()) {
            process.cgroup().note(Event::OomKill);
            VICTIMS.borrow_mut().push((Rc::downgrade(&process), clock::now() + LONGEST_END_NS));
            process::kill(&process, process::Status::Killed(SIGKILL));
        }
    }

    fn notice_of_kill(&self, victim: &Process) -> String {
        if self.is_root() {
            return process::notice_of_kill(victim);
        }
        format!(
            "out of memory: {} was killed, since the cgroup {} went past its `memory.max` of {} MiB",
            victim.describe(),
            String::from_utf8_lossy(&self.path_from(&cgroup::root())),
            self.memory.settings().max.unwrap_or(0) >> 20,
        )
    }

    pub(super) fn note(self: &Rc<Self>, event: Event) {
        self.ancestry().for_each(|group| group.memory.events[event as usize].update(|count| count + 1));
        CHANGED.borrow_mut().push(self.clone());
        ANNOUNCER.set(clock::now());
    }
}
