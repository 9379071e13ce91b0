//! Looking into other threads: enough of `ptrace` for leak checkers and stack samplers, which hold a thread, use its
//! registers and memory, and let it go, and for a tracer that watches signals. No call can be traced.

use super::{Process, Status, kill};
use crate::{
    file::OpenFile,
    machine,
    prelude::*,
    sched::{self, Events, NEVER},
    signal::{self, Info, LAST_SIGNAL},
    user::IoVec,
};
use linux_raw_sys::{
    general::{CAP_SYS_PTRACE, CLD_TRAPPED, SI_USER, SIGCHLD, SIGKILL, SIGSTOP},
    ptrace::*,
};
use lockstep_platform::Registers;

pub const CALLS: &[Call] = calls![__NR_ptrace => ptrace, __NR_process_vm_readv => transfer::<false>, __NR_process_vm_writev => transfer::<true>];

const INTEGER_REGISTERS: usize = 1;
const EXTENDED_REGISTERS: usize = 0x202;

/// A thread's tie to its tracer.
#[derive(Default)]
pub(super) struct Tracing {
    tracer: RefCell<Weak<Process>>,
    /// The thread of the tracer's that attached.
    attacher: RefCell<Weak<Thread>>,
    /// What it gave to `exit`.
    pub exit_code: Cell<u8>,
    /// How it ended. Its process's parent hears of no end until the tracer has waited for this.
    death: Cell<Option<Status>>,
    /// The signal at which it is held.
    stop: Cell<Option<Info>>,
    /// The thread has not halted yet.
    is_untold: Cell<bool>,
    is_unreported: Cell<bool>,
    /// While it waits in mid-delivery: the signal to go on with, or zero.
    verdict: Cell<Option<u32>>,
}

impl Tracing {
    pub fn is_stopped(&self) -> bool {
        self.stop.get().is_some()
    }

    pub fn is_attached_by(&self, thread: &Thread) -> bool {
        core::ptr::eq(self.attacher.borrow().as_ptr(), thread)
    }

    pub fn death(&self) -> Option<Status> {
        self.death.get()
    }

    /// The signal of a stop that the tracer has yet to wait for.
    pub fn take_report(&self, keeps: bool) -> Option<u32> {
        let info = self.stop.get().filter(|_| self.is_unreported.get())?;
        self.is_unreported.set(keeps);
        Some(info.signal)
    }
}

impl Thread {
    pub fn require_may_inspect(&self, target: &Self) -> Result<()> {
        if target.process.pid == self.process.pid {
            return Ok(());
        }
        if target.process.options.is_undumpable.get() {
            self.credentials().require(CAP_SYS_PTRACE)?;
        }
        self.credentials().require_control_of(&target.credentials(), CAP_SYS_PTRACE)
    }

    /// The same, for taking hold of it or its memory. That is held to `ptrace_scope` too.
    pub fn require_may_attach(&self, target: &Self) -> Result<()> {
        self.require_may_inspect(target)?;
        let is_under = |process: &Rc<Process>, pid| {
            core::iter::successors(Some(process.clone()), |it| it.parent()).any(|it| it.pid == pid)
        };
        let allowed = target.process.options.allowed_tracer.get();
        match crate::system::tuned(|it| &it.ptrace_scope) {
            scope if scope == 0 || target.process.pid == self.process.pid => Ok(()),
            1 if is_under(&target.process, self.process.pid) => Ok(()),
            1 if allowed == u32::MAX || is_under(&self.process, allowed) => Ok(()),
            1 | 2 => self.credentials().require(CAP_SYS_PTRACE),
            _ => Err(Errno::EPERM),
        }
    }

    pub fn is_traced(&self) -> bool {
        self.tracing.tracer.borrow().strong_count() > 0
    }

    fn attach_to(&self, attacher: &Thread) -> Result<()> {
        let tracer = &attacher.process;
        if self.is_traced() || self.process.pid == tracer.pid {
            return Err(Errno::EPERM);
        }
        self.tracing.tracer.replace(Rc::downgrade(tracer));
        self.tracing.attacher.replace(Rc::downgrade(&attacher.to_rc()));
        tracer.tracees.borrow_mut().push(self.to_rc());
        Ok(())
    }

    /// Tells its tracer, if it has one, that it has ended. A parent hears of its child's first thread in the usual way.
    pub(super) fn report_death(&self, status: Status) {
        let Some(tracer) = self.tracing.tracer.borrow().upgrade() else { return };
        if self.tid() == self.process.pid && self.process.parent_pid() == tracer.pid {
            return self.leave_tracer();
        }
        self.tracing.death.set(Some(status));
        self.process.unreaped_tracees.update(|count| count + 1);
        let _ = signal::send(&tracer, None, self.notice_of(status, &tracer));
        tracer.child_changes.notify(Events::IN);
    }

    /// What a parent or a tracer is told of a change.
    pub(super) fn notice_of(&self, status: Status, reader: &Process) -> Info {
        let mut notice = Info::of_child(SIGCHLD, &self.process, status, reader);
        notice.origin[0] = reader.number_of(self.tid());
        notice
    }

    pub(super) fn leave_tracer(&self) {
        let Some(tracer) = self.tracing.tracer.borrow().upgrade() else { return };
        tracer.detach(|tracee| core::ptr::eq(tracee, self), 0);
        tracer.child_changes.notify(Events::IN);
    }

    fn stop_for_tracer(&self, info: Info) {
        self.tracing.stop.set(Some(info));
        self.tracing.is_untold.set(true);
        self.tracing.is_unreported.set(false);
        self.update_hold();
        self.tell_tracer();
    }

    /// Announces a stop for the tracer, once the thread has halted.
    pub(super) fn tell_tracer(&self) {
        if !self.is_leaving_call()
            && self.tracing.is_untold.take()
            && let Some(info) = self.tracing.stop.get()
            && let Some(tracer) = self.tracing.tracer.borrow().upgrade()
        {
            self.tracing.is_unreported.set(true);
            let mut notice = self.notice_of(Status::Stopped(info.signal), &tracer);
            notice.code = CLD_TRAPPED as i32;
            let _ = tracer.signals.hears_of_child(SIGCHLD, false).then(|| signal::send(&tracer, None, notice));
            tracer.child_changes.notify(Events::IN);
        }
    }

    fn resume(&self, signal: u32) {
        let was_stopped = self.tracing.stop.take().is_some();
        self.update_hold();
        match self.tracing.verdict.get() {
            Some(_) if was_stopped => {
                self.tracing.verdict.set(Some(signal));
                self.task.wake();
            }
            _ => signal::send_from_kernel(&self.process, signal),
        }
    }
}

/// Lets the running thread's tracer, if it has one, see a signal first. Gives what is left to deliver.
pub fn offer_to_tracer(thread: &Thread, info: Info) -> Option<Info> {
    if !thread.is_traced() {
        return Some(info);
    }
    thread.tracing.verdict.set(Some(0));
    thread.stop_for_tracer(info);
    while thread.tracing.stop.get().is_some() && !thread.is_ending() {
        sched::block_uninterruptibly(NEVER);
    }
    let signal = thread.tracing.verdict.take().filter(|&signal| signal != 0 && !thread.is_ending())?;
    Some(if signal == info.signal { info } else { Info::of_sender(signal, SI_USER as i32, thread) })
}

impl Process {
    pub(super) fn detach(&self, chosen: impl Fn(&Thread) -> bool, signal: u32) {
        let released: Vec<_> = self.tracees.borrow_mut().extract_if(.., |thread| chosen(thread)).collect();
        for thread in released {
            thread.tracing.tracer.take();
            if thread.tracing.death.take().is_some() {
                thread.process.unreaped_tracees.update(|count| count - 1);
                thread.process.announce_end();
            } else if !thread.is_ending() {
                thread.resume(signal);
            }
        }
    }
}

/// What each descriptor of each process refers to.
pub fn open_files() -> Vec<Rc<OpenFile>> {
    let tables = super::all().into_iter().filter_map(|process| Some(process.threads().first()?.files()));
    tables.flat_map(|files| files.numbers().into_iter().filter_map(move |fd| files.get(fd).ok())).collect()
}

pub(super) fn find_target(caller: &Thread, tid: u32) -> Result<Rc<Thread>> {
    let target = caller.process.find_thread(tid).filter(|target| !target.is_ending()).ok_or(Errno::ESRCH)?;
    caller.require_may_inspect(&target).and(Ok(target))
}

fn ptrace(caller: &Thread, request: u32, tid: u32, address: usize, data: Addr) -> Result<()> {
    let id = caller.process.resolve(tid).id();
    let traced = || {
        let thread = caller.process.tracees.borrow().iter().find(|thread| thread.tid() == id).cloned();
        thread.filter(|thread| !thread.is_ending()).ok_or(Errno::ESRCH)
    };
    let attached = || traced().and_then(|thread| thread.tracing.stop.get().and(Some(thread)).ok_or(Errno::ESRCH));
    let signal = || u32::try_from(data.address).ok().filter(|&signal| signal <= LAST_SIGNAL).ok_or(Errno::EIO);
    match request {
        PTRACE_TRACEME => {
            let parent = caller.process.parent_thread().ok_or(Errno::EPERM)?;
            if crate::system::tuned(|it| &it.ptrace_scope) > 1 {
                parent.require_may_attach(caller)?;
            }
            caller.attach_to(&parent)
        }
        PTRACE_ATTACH => {
            let thread = find_target(caller, tid)?;
            caller.require_may_attach(&thread)?;
            thread.attach_to(caller).map(|()| thread.stop_for_tracer(Info::of_kernel(SIGSTOP)))
        }
        PTRACE_DETACH => attached().and(signal()).map(|signal| caller.process.detach(|it| it.tid() == id, signal)),
        PTRACE_CONT => attached().map(|it| signal().map(|signal| it.resume(signal)))?,
        PTRACE_KILL => traced().map(|thread| kill(&thread.process, Status::Killed(SIGKILL))),
        PTRACE_GETSIGINFO => data.cast().write(&attached()?.tracing.stop.get().ok_or(Errno::ESRCH)?),
        PTRACE_PEEKTEXT | PTRACE_PEEKDATA => {
            let space = attached()?.space().ok_or(Errno::ESRCH)?;
            data.cast().write(&space.visit(|| Ptr::<u64>::new(address).read()).or(Err(Errno::EIO))?)
        }
        PTRACE_POKETEXT | PTRACE_POKEDATA => {
            let space = attached()?.space().ok_or(Errno::ESRCH)?;
            space.visit(|| Ptr::new(address).write(&data.address)).or(Err(Errno::EIO))
        }
        PTRACE_PEEKUSR => {
            let registers = integer_registers(&*attached()?);
            data.cast().write(registers.get(address / 8).filter(|_| address.is_multiple_of(8)).ok_or(Errno::EIO)?)
        }
        PTRACE_GETREGS => data.cast().write(&integer_registers(&*attached()?)),
        PTRACE_GETREGSET => {
            let (thread, mut to) = (attached()?, data.cast::<IoVec>().read()?);
            let bytes = match address {
                INTEGER_REGISTERS => integer_registers(&thread).as_bytes().to_vec(),
                EXTENDED_REGISTERS => thread.context.borrow_mut().extended_state().to_vec(),
                _ => return Err(Errno::EINVAL),
            };
            to.len = Writer::user(to.base, to.len).write(&bytes)?;
            data.cast().write(&to)
        }
        _ => Err(machine::unsupported(&format!("ptrace request {request}"), Errno::EIO)),
    }
}

/// Linux's `user_regs_struct`.
fn integer_registers(thread: &Thread) -> [u64; 27] {
    const CODE_SEGMENT: u64 = 0x33;
    const STACK_SEGMENT: u64 = 0x2b;
    const NO_CALL: u64 = u64::MAX;
    let mut context = thread.context.borrow_mut();
    let Registers { r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, rflags } =
        *context.registers();
    let general = [r15, r14, r13, r12, rbp, rbx, r11, r10, r9, r8, rax, rcx, rdx, rsi, rdi];
    let rest = [NO_CALL, rip, CODE_SEGMENT, rflags, rsp, STACK_SEGMENT, context.fs_base(), context.gs_base()];
    let mut values = general.into_iter().chain(rest);
    core::array::from_fn(|_| values.next().unwrap_or(0))
}

/// `process_vm_readv`, or `process_vm_writev`.
fn transfer<const WRITES: bool>(
    caller: &Thread,
    pid: u32,
    own: Ptr<IoVec>,
    own_count: usize,
    other: Ptr<IoVec>,
    other_count: usize,
    flags: usize,
) -> Result {
    if flags != 0 {
        return Err(Errno::EINVAL);
    }
    let (from, to) =
        if WRITES { ((own, own_count), (other, other_count)) } else { ((other, other_count), (own, own_count)) };
    let (mut to, mut from) = (Writer::vectored(to.0, to.1)?, Reader::vectored(from.0, from.1)?);
    let target = find_target(caller, pid)?;
    caller.require_may_attach(&target)?;
    let space = target.space().ok_or(Errno::ESRCH)?;
    while to.remaining() > 0 && from.remaining() > 0 {
        let most = to.remaining().min(16 * PAGE);
        let step = match WRITES {
            true => from.read_pages(most).and_then(|bytes| space.visit(|| to.write_pages(&bytes))),
            false => space.visit(|| from.read_pages(most)).and_then(|bytes| to.write_pages(&bytes)),
        };
        match step {
            Err(error) if to.done() == 0 => return Err(error),
            Ok(_) if to.done() == from.done() => {}
            _ => break,
        }
    }
    Ok(to.done())
}
