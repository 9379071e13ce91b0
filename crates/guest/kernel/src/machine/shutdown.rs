//! The member switches itself off: at the end of a graceful shutdown, or at once, to fence itself.

use super::{command, inbox, notice, outbox, power, requests, unsupported};
use crate::{
    entropy, net,
    prelude::*,
    process::{self, Process, Status},
    sched::{self, NEVER, TaskKind, clock},
    signal::{self, Info},
    time::{SECOND_NS, deadline_after},
    vfs::{
        generated::Text,
        tree::{Body, durability},
    },
};
use linux_raw_sys::general::{CAP_SYS_BOOT, S_IFREG, SI_USER, SIGCONT, SIGHUP, SIGINT, SIGTERM};
use lockstep_device::{FromGuest, ToGuest};

pub const CALLS: &[Call] = calls![__NR_reboot => reboot];

/// A real machine takes a while to go off, and what its programs sent last gets out meanwhile.
const SENDING_NS: u64 = 5 * SECOND_NS;
/// As long as systemd waits for a service to stop.
const OWN_GRACE_NS: u64 = 90 * SECOND_NS;
/// An init takes up to this long to act on a request, so the command that asked has mostly ended by then.
const HEEDING_NS: u64 = SECOND_NS / 50;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Running,
    /// A program has asked for a shutdown, and no fault has.
    Asked,
    ShuttingDown,
    Off,
}

static STAGE: Global<Cell<Stage>> = Global::new(Cell::new(Stage::Off));

/// That of a container which is being stopped.
static STOP_SIGNAL: Global<Cell<Option<u32>>> = Global::new(Cell::new(None));

/// The process that stops the others in its own order, as an init system does.
static FIRST: Global<RefCell<Weak<Process>>> = Global::new(RefCell::new(Weak::new()));

/// A write to `/run/lockstep/shutdown-first`.
pub fn let_caller_shut_down_first() -> Result<()> {
    let thread = process::current();
    thread.credentials().require(CAP_SYS_BOOT)?;
    FIRST.replace(Rc::downgrade(&thread.process));
    Ok(())
}

pub(super) fn note_power(is_on: bool) {
    STAGE.set(if is_on { Stage::Running } else { Stage::Off });
    STOP_SIGNAL.take();
}

/// Whether the member is on its way down, or off.
pub(super) fn has_begun() -> bool {
    STAGE.get() != Stage::Running
}

/// The signal that the command's first process got, if the others are to end with that one.
pub(super) fn stop_signal() -> Option<u32> {
    STOP_SIGNAL.get()
}

/// A fault's shutdown. Its grace also binds one that a program has begun.
pub(super) fn order(grace_ns: u64) {
    let deadline_ns = deadline_after(grace_ns);
    match STAGE.get() {
        Stage::Running => {
            STAGE.set(Stage::ShuttingDown);
            let first = match power::boot().service.stop_signal {
                Some(signal) => {
                    stop_container(signal.into());
                    None
                }
                None => terminate_first(),
            };
            sched::spawn(TaskKind::Service, move || finish(first, deadline_ns, false));
        }
        Stage::Asked => {
            STAGE.set(Stage::ShuttingDown);
            sched::spawn(TaskKind::Service, move || end_all_by(deadline_ns));
        }
        Stage::ShuttingDown | Stage::Off => {}
    }
}

/// A program's shutdown. If a fault orders one too, that decides whether it `reboots`.
pub(super) fn ask(reboots: bool) {
    if has_begun() {
        return;
    }
    notice(if reboots { "a program asked it to reboot" } else { "a program asked it to shut down" });
    STAGE.set(Stage::Asked);
    let heeded_ns = deadline_after(entropy::below(HEEDING_NS));
    sched::spawn(TaskKind::Service, move || {
        if requests::sleep_until(heeded_ns).is_ok() {
            finish(terminate_first(), deadline_after(OWN_GRACE_NS), reboots);
        }
    });
}

/// Asks the process that goes first to end, and gives it. With none, it asks all.
fn terminate_first() -> Option<Rc<Process>> {
    let first = FIRST.take().upgrade().filter(|first| first.is_alive());
    terminate(first.clone().map_or_else(process::all, |first| vec![first]));
    first
}

fn terminate(processes: Vec<Rc<Process>>) {
    for process in processes {
        send(&process, SIGTERM);
        send(&process, SIGCONT);
    }
}

/// As `docker stop` does.
fn stop_container(signal: u32) {
    STOP_SIGNAL.set(Some(signal));
    match command::running_process() {
        Some(first) => send(&first, signal),
        None => command::crash(false),
    }
}

fn send(process: &Rc<Process>, signal: u32) {
    let mut info = Info::of_kernel(signal);
    info.code = SI_USER as i32;
    // A real-time signal is refused only by a process that has too many of them waiting.
    let _ = signal::send(process, None, info);
}

/// Waits until every process has ended, and kills those that outlast the deadline.
fn end_all_by(deadline_ns: u64) {
    if let Some(left) = first_left_at(deadline_ns).filter(|_| power::is_on()) {
        let name = left.leader().map(|leader| String::from_utf8_lossy(&leader.name()).into_owned());
        let key = if stop_signal().is_some() { "grace` or `stop_grace_period" } else { "grace" };
        notice(&format!("its shutdown killed `{}`, which had outlasted the `{key}`", name.unwrap_or_default()));
        command::crash(false);
        first_left_at(NEVER);
    }
}

/// Does as the last stage of an init system's shutdown does.
fn finish(first: Option<Rc<Process>>, deadline_ns: u64, reboots: bool) {
    if first.is_some_and(|first| first.ends_by(deadline_ns)) {
        terminate(process::all());
    }
    end_all_by(deadline_ns);
    if power::is_on() {
        outbox::send(&FromGuest::Stopped { at_ns: clock::now() });
    }
    // What the disk refuses is lost, as after a failed `sync`.
    let _ = durability::flush_all();
    let last_ns = deadline_after(SENDING_NS);
    while net::is_sending() && clock::now() < last_ns && requests::sleep_until(deadline_after(SENDING_NS / 100)).is_ok()
    {
    }
    super::channel::relay::await_all_sent(last_ns);
    go_off(reboots);
}

/// Waits until every process has ended, or gives one that has not by the deadline.
fn first_left_at(deadline_ns: u64) -> Option<Rc<Process>> {
    while let Some(process) = process::all().into_iter().find(|process| !process.ends_by(0)) {
        if !process.ends_by(deadline_ns) {
            return Some(process);
        }
    }
    None
}

/// Nothing runs from here on. The agent hears of it within one latency, and boots the member again if it `resets`.
fn go_off(resets: bool) {
    if STAGE.replace(Stage::Off) != Stage::Off {
        outbox::send_in_flight(&FromGuest::WentOff { at_ns: clock::now(), resets });
        inbox::order_now(ToGuest::PowerOff { lose_unsynced: None });
    }
}

/// A power loss of the member's own making.
pub fn fence(resets: bool, by: &str) {
    notice(&format!("it was {} by {by}", if resets { "reset" } else { "powered off" }));
    go_off(resets);
}

/// The same for a call, which never returns.
fn fence_for_good(resets: bool, by: &str) -> Result<()> {
    requests::await_agent(|_| fence(resets, by)).map(drop)
}

fn reboot(thread: &Thread, magic: u32, second_magic: u32, command: u32) -> Result<()> {
    const MAGIC: u32 = 0xfee1_dead;
    const SECOND_MAGICS: [u32; 4] = [0x2812_1969, 0x0512_1996, 0x1604_1998, 0x2011_2000];
    const RESTART: u32 = 0x0123_4567;
    const RESTART2: u32 = 0xa1b2_c3d4;
    const HALT: u32 = 0xcdef_0123;
    const POWER_OFF: u32 = 0x4321_fedc;
    const CAD_ON: u32 = 0x89ab_cdef;
    const CAD_OFF: u32 = 0;
    thread.credentials().require(CAP_SYS_BOOT)?;
    let namespace = thread.process.pid_namespace();
    let resets = match command {
        _ if magic != MAGIC || !SECOND_MAGICS.contains(&second_magic) => return Err(Errno::EINVAL),
        RESTART | RESTART2 => true,
        HALT | POWER_OFF => false,
        CAD_ON | CAD_OFF if namespace.is_initial() => return Ok(()),
        _ => return Err(Errno::EINVAL),
    };
    if namespace.is_initial() {
        return fence_for_good(resets, "a call of reboot(2)");
    }
    // A container only ends, and the signal tells its runtime why.
    namespace.init().inspect(|init| process::kill(init, Status::Killed(if resets { SIGHUP } else { SIGINT })));
    process::kill(&thread.process, Status::Exited(0));
    Ok(())
}

/// `/proc/sysrq-trigger`.
pub fn sysrq_trigger() -> (u32, Body) {
    let file = Text::new(|| Err(Errno::EIO)).writable(|keys| match keys.bytes().next() {
        Some(key @ (b'b' | b'c' | b'o')) => fence_for_good(
            key == b'b' || key == b'c' && crate::fs::reboots_at_panic(),
            "a write to /proc/sysrq-trigger",
        ),
        Some(b'u') => {
            crate::fs::make_disk_read_only();
            durability::flush_all().or(Ok(()))
        }
        Some(b's') => durability::flush_all().or(Ok(())),
        _ => {
            unsupported("this key of /proc/sysrq-trigger", Errno::EINVAL);
            Ok(())
        }
    });
    (S_IFREG | 0o200, Body::Text(file))
}
