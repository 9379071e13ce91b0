//! The calls that send signals, set how they are taken, and wait for them.

use super::{
    Info, LAST_SIGNAL, SignalSet, send,
    state::{Action, Effect},
};
use crate::{
    machine,
    prelude::*,
    process::{self, INIT_PID, Process},
    sched::{self, NEVER, Woken},
    time::{Timespec, deadline_after},
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_rt_sigaction => sigaction,
    __NR_rt_sigprocmask => sigprocmask,
    __NR_rt_sigpending => sigpending,
    __NR_rt_sigsuspend => sigsuspend,
    __NR_rt_sigtimedwait => sigtimedwait,
    __NR_pause => pause,
    __NR_kill => kill,
    __NR_tkill => tkill,
    __NR_tgkill => tgkill,
    __NR_rt_sigqueueinfo => sigqueueinfo,
    __NR_rt_tgsigqueueinfo => tgsigqueueinfo,
    __NR_pidfd_send_signal => pidfd_send_signal,
];

pub(super) fn check_set_size(bytes: usize) -> Result<()> {
    if bytes == size_of::<SignalSet>() { Ok(()) } else { Err(Errno::EINVAL) }
}

fn sigaction(thread: &Thread, signal: u32, new: Ptr<Action>, old: Ptr<Action>, set_bytes: usize) -> Result<()> {
    check_set_size(set_bytes)?;
    let (signals, new) = (&thread.process.signals, new.read_optional()?);
    if !(1..=LAST_SIGNAL).contains(&signal) || (new.is_some() && SignalSet::UNBLOCKABLE.has(signal)) {
        return Err(Errno::EINVAL);
    }
    let before = signals.action(signal);
    if let Some(new) = new {
        signals.set_action(signal, Action { mask: new.mask & !SignalSet::UNBLOCKABLE, ..new });
        if signals.effect(signal) == Effect::Nothing {
            send::discard(&thread.process, |info| info.signal == signal);
        }
    }
    old.write_optional(&before)
}

fn sigprocmask(thread: &Thread, how: u32, new: Ptr<SignalSet>, old: Ptr<SignalSet>, set_bytes: usize) -> Result<()> {
    check_set_size(set_bytes)?;
    let before = thread.signals.blocked();
    if let Some(set) = new.read_optional()? {
        let mask = match how {
            SIG_BLOCK => before | set,
            SIG_UNBLOCK => before & !set,
            SIG_SETMASK => set,
            _ => return Err(Errno::EINVAL),
        };
        send::set_mask(thread, mask);
    }
    old.write_optional(&before)
}

fn sigpending(thread: &Thread, to: Addr, set_bytes: usize) -> Result<()> {
    let pending = (thread.signals.pending() | thread.process.signals.pending()) & thread.signals.blocked();
    to.write_slice(pending.as_bytes().get(..set_bytes).ok_or(Errno::EINVAL)?)
}

/// Runs a wait under another signal mask, as `ppoll` does. A null mask changes nothing.
pub fn with_mask<T>(mask: Addr, set_bytes: usize, wait: impl FnOnce() -> Result<T>) -> Result<T> {
    let Some(mask) = mask.cast::<SignalSet>().read_optional()? else { return wait() };
    check_set_size(set_bytes)?;
    let thread = process::current();
    let before = thread.signals.blocked();
    send::set_mask(&thread, mask);
    let outcome = wait();
    match outcome {
        // The signal must be taken under the mask that let it in.
        Err(_) if thread.task.is_interrupted() => thread.signals.saved_mask.set(Some(before)),
        _ => send::set_mask(&thread, before),
    }
    outcome
}

fn pause(_: &Thread) -> Result<()> {
    while sched::block(NEVER) != Woken::Interrupted {}
    Err(Errno::ERESTARTNOHAND)
}

fn sigsuspend(thread: &Thread, mask: Addr, set_bytes: usize) -> Result<()> {
    if mask.is_null() { Err(Errno::EFAULT) } else { with_mask(mask, set_bytes, || pause(thread)) }
}

fn sigtimedwait(
    thread: &Thread,
    set: Ptr<SignalSet>,
    to: Ptr<Info>,
    timeout: Ptr<Timespec>,
    bytes: usize,
) -> Result<u32> {
    check_set_size(bytes)?;
    let wanted = set.read()? & !SignalSet::UNBLOCKABLE;
    let deadline_ns = deadline_after(timeout.read_timeout_ns()?);
    let mut woken = Woken::Notified;
    thread.signals.awaited.set(wanted);
    let outcome = loop {
        match (send::take(thread, wanted), woken) {
            (Some(info), _) => break to.write_optional(&info).and(Ok(info.signal)),
            (None, Woken::TimedOut) => break Err(Errno::EAGAIN),
            (None, Woken::Interrupted) => break Err(Errno::EINTR),
            (None, Woken::Notified) => woken = sched::block(deadline_ns),
        }
    };
    thread.signals.awaited.take();
    send::review(thread);
    outcome
}

/// Sends a signal if the sender is allowed to. Signal zero only checks.
fn send_as(sender: &Thread, process: &Process, thread: Option<&Thread>, mut info: Info) -> Result<()> {
    let (from, to) = (sender.credentials(), process.leader().ok_or(Errno::ESRCH)?.credentials().uid);
    if info.signal > LAST_SIGNAL {
        return Err(Errno::EINVAL);
    }
    let related = process.pid == sender.process.pid
        || [from.uid.real, from.uid.effective].iter().any(|uid| [to.real, to.saved].contains(uid))
        || (info.signal == SIGCONT && process.session() == sender.process.session());
    if !related {
        from.require(CAP_KILL)?;
    }
    let is_inside = Rc::ptr_eq(sender.process.pid_namespace(), process.pid_namespace());
    if !is_inside {
        info.origin[0] = process.number_of(sender.process.pid);
    }
    // Only those outside a namespace can stop or kill its first process.
    let is_spared = is_inside && process.is_init() && matches!(info.signal, SIGKILL | SIGSTOP);
    // One for a thread that has exited is lost, even if it would have killed the others.
    let is_lost = thread.is_some_and(Thread::is_ending);
    if info.signal == 0 || is_spared || is_lost { Ok(()) } else { send::send(process, thread, info) }
}

/// Those that Docker's init does not pass on.
const KEPT_BY_INIT: [u32; 12] =
    [SIGKILL, SIGSTOP, SIGCHLD, SIGFPE, SIGILL, SIGSEGV, SIGBUS, SIGABRT, SIGTRAP, SIGSYS, SIGTTIN, SIGTTOU];

fn kill(sender: &Thread, pid: i32, signal: u32) -> Result<()> {
    let caller = &sender.process;
    let mut targets = match pid {
        _ if caller.names_kernel(pid as u32) => match machine::heir_of_init() {
            Some(command) if !KEPT_BY_INIT.contains(&signal) => {
                vec![command]
            }
            _ if signal > LAST_SIGNAL => return Err(Errno::EINVAL),
            // Init runs as the command's user.
            Some(command) => return send_as(sender, &command, None, Info::of_sender(0, SI_USER as i32, sender)),
            None => return machine::signal_init(sender, signal),
        },
        1.. => vec![sender.or_other(pid)?.process.clone()],
        0 => process::in_group(caller.group()),
        -1 => caller.pid_namespace().processes(),
        _ => process::in_group(caller.resolve(pid.unsigned_abs()).id()),
    };
    targets.retain(|other| pid != -1 || (other.pid != caller.pid && caller.number_of(other.pid) != INIT_PID));
    let info = Info::of_sender(signal, SI_USER as i32, sender);
    targets.iter().map(|target| send_as(sender, target, None, info)).reduce(Result::or).unwrap_or(Err(Errno::ESRCH))
}

fn find_thread(sender: &Thread, pid: Option<i32>, tid: i32) -> Result<Rc<Thread>> {
    if tid <= 0 || pid.is_some_and(|pid| pid <= 0) {
        return Err(Errno::EINVAL);
    }
    let is_inside =
        |thread: &Rc<Thread>| pid.is_none_or(|pid| thread.process.numbers == sender.process.resolve(pid as u32));
    sender.process.find_thread(tid as u32).filter(is_inside).ok_or(Errno::ESRCH)
}

fn tkill(sender: &Thread, tid: i32, signal: u32) -> Result<()> {
    tgkill(sender, sender.process.number_of(find_thread(sender, None, tid)?.process.pid) as i32, tid, signal)
}

fn tgkill(sender: &Thread, pid: i32, tid: i32, signal: u32) -> Result<()> {
    let target = find_thread(sender, Some(pid), tid)?;
    send_as(sender, &target.process, Some(&target), Info::of_sender(signal, SI_TKILL, sender))
}

/// A thread may pose as the kernel or as `kill` only to itself.
fn read_info(sender: &Thread, target_id: u32, signal: u32, from: Ptr<Info>) -> Result<Info> {
    let mut info = from.read()?;
    info.signal = signal;
    if (info.code >= 0 || info.code == SI_TKILL) && target_id != sender.tid() { Err(Errno::EPERM) } else { Ok(info) }
}

fn sigqueueinfo(sender: &Thread, pid: u32, signal: u32, info: Ptr<Info>) -> Result<()> {
    let pid = sender.process.resolve(pid);
    let info = read_info(sender, pid.id(), signal, info)?;
    send_as(sender, &pid.thread().ok_or(Errno::ESRCH)?.process, None, info)
}

fn tgsigqueueinfo(sender: &Thread, pid: i32, tid: i32, signal: u32, info: Ptr<Info>) -> Result<()> {
    let target = find_thread(sender, Some(pid), tid)?;
    send_as(sender, &target.process, Some(&target), read_info(sender, target.tid(), signal, info)?)
}

fn pidfd_send_signal(sender: &Thread, pidfd: i32, signal: u32, info: Ptr<Info>, flags: u32) -> Result<()> {
    if flags != 0 {
        return Err(Errno::EINVAL);
    }
    let target = process::process_to_signal(&sender.files().get(pidfd)?)?;
    if !sender.process.pid_namespace().contains(target.pid_namespace()) {
        return Err(Errno::EINVAL);
    }
    let info = match info.is_null() {
        true => Info::of_sender(signal, SI_USER as i32, sender),
        false if info.read()?.signal != signal => return Err(Errno::EINVAL),
        false => read_info(sender, target.pid, signal, info)?,
    };
    send_as(sender, &target, None, info)
}
