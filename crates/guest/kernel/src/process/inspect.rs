//! Looking into other threads: enough of `ptrace` for leak checkers and stack samplers, which
//! hold a thread, read its registers and memory, and let it go. Nothing can be stepped or traced.

use super::{Process, State};
use crate::{machine, prelude::*, user::IoVec};
use linux_raw_sys::{general::CAP_SYS_PTRACE, ptrace::*};
use lockstep_platform::Registers;

pub const CALLS: &[Call] = calls![__NR_ptrace => ptrace, __NR_process_vm_readv => process_vm_readv];

const INTEGER_REGISTERS: usize = 1;
const EXTENDED_REGISTERS: usize = 0x202;

/// A thread that a process has attached to.
pub(super) struct Attachment {
    pub thread: Rc<Thread>,
    /// The attacher has yet to wait for the stop.
    pub unreported: bool,
}

impl Thread {
    /// Keeps it off the CPU while its process is stopped, frozen or throttled, or another is attached to it.
    pub fn update_hold(&self) {
        let is_stopped = self.is_attached.get() || self.process.state() == State::Stopped;
        self.task.set_held(!self.is_ending() && (is_stopped || self.process.cgroup().holds_threads()));
    }
}

impl Process {
    pub(super) fn detach(&self, chosen: impl Fn(&Thread) -> bool) {
        for Attachment { thread, .. } in self.attachments.borrow_mut().extract_if(.., |it| chosen(&it.thread)) {
            thread.is_attached.set(false);
            thread.update_hold();
        }
    }
}

fn find_target(caller: &Thread, tid: u32) -> Result<Rc<Thread>> {
    let target = caller.process.find_thread(tid).filter(|target| !target.is_ending()).ok_or(Errno::ESRCH)?;
    caller.credentials().require_control_of(&target.credentials(), CAP_SYS_PTRACE).and(Ok(target))
}

fn ptrace(caller: &Thread, request: u32, tid: u32, address: usize, data: Addr) -> Result<()> {
    let (attachments, id) = (&caller.process.attachments, caller.process.resolve(tid).id());
    let attached = || {
        let thread = attachments.borrow().iter().map(|it| it.thread.clone()).find(|thread| thread.tid() == id);
        thread.filter(|thread| !thread.is_ending()).ok_or(Errno::ESRCH)
    };
    match request {
        PTRACE_ATTACH => {
            let thread = find_target(caller, tid)?;
            if thread.process.pid == caller.process.pid || thread.is_attached.replace(true) {
                return Err(Errno::EPERM);
            }
            thread.update_hold();
            attachments.borrow_mut().push(Attachment { thread, unreported: true });
            Ok(())
        }
        PTRACE_DETACH => attached().map(|_| caller.process.detach(|thread| thread.tid() == id)),
        PTRACE_PEEKTEXT | PTRACE_PEEKDATA => {
            let space = attached()?.space().ok_or(Errno::ESRCH)?;
            data.cast().write(&space.visit(|| Ptr::<u64>::new(address).read()).or(Err(Errno::EIO))?)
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
    let rest = [NO_CALL, rip, CODE_SEGMENT, rflags, rsp, STACK_SEGMENT, context.fs_base()];
    let mut values = general.into_iter().chain(rest);
    core::array::from_fn(|_| values.next().unwrap_or(0))
}

fn process_vm_readv(
    caller: &Thread,
    pid: u32,
    to: Ptr<IoVec>,
    to_count: usize,
    from: Ptr<IoVec>,
    from_count: usize,
    flags: usize,
) -> Result {
    if flags != 0 {
        return Err(Errno::EINVAL);
    }
    let (mut to, mut from) = (Writer::vectored(to, to_count)?, Reader::vectored(from, from_count)?);
    let space = find_target(caller, pid)?.space().ok_or(Errno::ESRCH)?;
    while to.remaining() > 0 && from.remaining() > 0 {
        let most = to.remaining().min(16 * PAGE);
        match space.visit(|| from.read_vec(most)).and_then(|bytes| to.write(&bytes)) {
            Err(error) if to.done() == 0 => return Err(error),
            Err(_) => break,
            Ok(_) => {}
        }
    }
    Ok(to.done())
}
