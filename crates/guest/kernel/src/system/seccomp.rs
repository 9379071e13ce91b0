//! Seccomp: filters that a thread puts on its own calls, and on those of its children.

use crate::{
    machine,
    prelude::*,
    process::{self, Status},
    signal::{self, Info},
    syscall::Arguments,
    time::Clock,
};
use linux_raw_sys::{general::*, ptrace::*};
use lockstep_bpf::{
    MAX_INSTRUCTIONS,
    classic::{INPUT_WORDS, Instruction, Program},
};
use lockstep_platform::vdso_address;

pub const CALLS: &[Call] = calls![__NR_seccomp => seccomp];

/// Linux's limit on all of a thread's filters, where each also counts for a few instructions.
const MAX_CHAIN_INSTRUCTIONS: usize = 1 << 15;
const INSTRUCTIONS_PER_FILTER: usize = 4;
const MAX_ERRNO: u32 = 4095;
/// A call's number and the architecture come first in a filter's input.
const CONSTANT_WORDS: usize = 2;
const REMEMBERED_CALLS: usize = 512;

#[derive(Clone, Default)]
pub enum Seccomp {
    #[default]
    Disabled,
    Strict,
    /// Oldest first.
    Filters(Rc<[Rc<Filter>]>),
}

pub struct Filter {
    program: Program,
    len: usize,
    /// The calls that it was seen to allow without a look at their arguments. A container's filter is a long list.
    always_allows: [Cell<bool>; REMEMBERED_CALLS],
}

impl Filter {
    /// From Linux's `sock_fprog`.
    fn read(from: Addr, thread: &Thread) -> Result<Self> {
        let [len, address] = from.cast::<[usize; 2]>().read()?;
        let len = usize::from(len as u16);
        if !(1..=MAX_INSTRUCTIONS).contains(&len) {
            return Err(Errno::EINVAL);
        }
        if !thread.credentials().no_new_privileges && !thread.credentials().can(CAP_SYS_ADMIN) {
            return Err(Errno::EACCES);
        }
        let instructions = Some(Ptr::<Instruction>::new(address)).filter(|it| !it.is_null()).ok_or(Errno::EINVAL)?;
        let program = Program::new(&instructions.read_vec(len)?).ok_or(Errno::EINVAL)?;
        Ok(Self { program, len, always_allows: [const { Cell::new(false) }; _] })
    }

    fn judge(&self, input: &[u32; INPUT_WORDS]) -> u32 {
        let remembered = self.always_allows.get(input[0] as usize);
        if remembered.is_some_and(Cell::get) {
            return SECCOMP_RET_ALLOW;
        }
        let mut is_constant = true;
        let verdict = self.program.run(|index| {
            is_constant &= index < CONSTANT_WORDS;
            input[index]
        });
        remembered.inspect(|allows| allows.set(is_constant && verdict == SECCOMP_RET_ALLOW));
        verdict
    }
}

impl Seccomp {
    /// As `prctl` and `/proc` give it.
    pub fn mode(&self) -> u32 {
        match self {
            Self::Disabled => SECCOMP_MODE_DISABLED,
            Self::Strict => SECCOMP_MODE_STRICT,
            Self::Filters(_) => SECCOMP_MODE_FILTER,
        }
    }

    pub fn filters(&self) -> &[Rc<Filter>] {
        if let Self::Filters(filters) = self { filters } else { &[] }
    }

    /// Whether `other` was made by adding filters to this.
    fn leads_to(&self, other: &Self) -> bool {
        let is_there = |(at, own)| other.filters().get(at).is_some_and(|theirs| Rc::ptr_eq(own, theirs));
        !matches!(self, Self::Strict) && self.filters().iter().enumerate().all(is_there)
    }
}

/// What a call gives in place of being served, if the thread's filters stop it.
#[inline]
pub fn screen(thread: &Thread, number: u64, arguments: &Arguments) -> Option<Result> {
    if matches!(*thread.seccomp.borrow(), Seccomp::Disabled) { None } else { judge(thread, number, arguments) }
}

fn judge(thread: &Thread, number: u64, arguments: &Arguments) -> Option<Result> {
    let (address, call) = (thread.context.borrow_mut().registers().rip, number as u32);
    // Linux's vDSO makes no call for these, where ours sometimes must.
    let is_plain =
        ![__NR_clock_gettime, __NR_clock_getres].contains(&call) || Clock::from_id(arguments[0] as i32).is_some();
    if is_plain && address.wrapping_sub(vdso_address()) < PAGE as u64 || super::sdk::is_report(call, arguments) {
        return None;
    }
    let seccomp = thread.seccomp.borrow().clone();
    if matches!(seccomp, Seccomp::Strict) {
        let is_allowed = [__NR_read, __NR_write, __NR_exit, __NR_rt_sigreturn].contains(&call);
        return (!is_allowed).then(|| kill_thread(thread, Info::of_kernel(SIGKILL)));
    }
    let mut input = [0; INPUT_WORDS];
    input[..4].copy_from_slice(&[call, AUDIT_ARCH_X86_64, address as u32, (address >> 32) as u32]);
    input[4..].as_mut_bytes().copy_from_slice(arguments.as_bytes());
    // The harshest action wins, and of equal ones the newest.
    let verdicts = seccomp.filters().iter().rev().map(|filter| filter.judge(&input));
    let verdict = verdicts.min_by_key(|verdict| (verdict & SECCOMP_RET_ACTION_FULL) as i32)?;
    let data = verdict & SECCOMP_RET_DATA;
    let info = Info::of_filter(address, call, data);
    Some(match verdict & SECCOMP_RET_ACTION_FULL {
        SECCOMP_RET_ALLOW | SECCOMP_RET_LOG => return None,
        SECCOMP_RET_ERRNO => match Errno(data.min(MAX_ERRNO)) {
            // These must reach the program as they are.
            Errno(0) | Errno::ERESTARTSYS | Errno::ERESTARTNOINTR | Errno::ERESTARTNOHAND => {
                Ok((data as usize).wrapping_neg())
            }
            error => Err(error),
        },
        // There is never a tracer or a listener to ask.
        SECCOMP_RET_TRACE | SECCOMP_RET_USER_NOTIF => Err(Errno::ENOSYS),
        SECCOMP_RET_TRAP => {
            signal::force(thread, info);
            Ok(number as usize)
        }
        SECCOMP_RET_KILL_THREAD => kill_thread(thread, info),
        _ => kill_process(thread, info),
    })
}

fn kill_thread(thread: &Thread, info: Info) -> Result {
    if thread.is_last() {
        return kill_process(thread, info);
    }
    thread.condemn();
    Ok(0)
}

fn kill_process(thread: &Thread, info: Info) -> Result {
    if info.signal == SIGSYS {
        process::report_crash(thread, &info);
    }
    process::kill(&thread.process, Status::Killed(info.signal));
    Ok(0)
}

/// `prctl(PR_SET_SECCOMP)`.
pub(super) fn set_mode(thread: &Thread, mode: usize, filter: Addr) -> Result {
    match mode.try_into() {
        Ok(SECCOMP_MODE_STRICT) => seccomp(thread, SECCOMP_SET_MODE_STRICT, 0, Addr::NULL),
        Ok(SECCOMP_MODE_FILTER) => seccomp(thread, SECCOMP_SET_MODE_FILTER, 0, filter),
        _ => Err(Errno::EINVAL),
    }
}

fn seccomp(thread: &Thread, operation: u32, flags: u32, argument: Addr) -> Result {
    match (operation, flags) {
        (SECCOMP_SET_MODE_STRICT, 0) if argument.is_null() && thread.seccomp.borrow().filters().is_empty() => {
            thread.seccomp.replace(Seccomp::Strict);
            Ok(0)
        }
        (SECCOMP_SET_MODE_FILTER, _) => add_filter(thread, flags, argument),
        (SECCOMP_GET_ACTION_AVAIL, 0) => match argument.cast().read()? {
            SECCOMP_RET_KILL_PROCESS | SECCOMP_RET_KILL_THREAD | SECCOMP_RET_TRAP | SECCOMP_RET_ERRNO => Ok(0),
            SECCOMP_RET_TRACE | SECCOMP_RET_LOG | SECCOMP_RET_ALLOW => Ok(0),
            _ => Err(Errno::EOPNOTSUPP),
        },
        _ => Err(Errno::EINVAL),
    }
}

fn add_filter(thread: &Thread, flags: u32, from: Addr) -> Result {
    // A guest has no audit log, and does not restrain speculation.
    const KNOWN: u32 = SECCOMP_FILTER_FLAG_TSYNC
        | SECCOMP_FILTER_FLAG_TSYNC_ESRCH
        | SECCOMP_FILTER_FLAG_LOG
        | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // Libraries probe for flags with no filter, which is not worth a line in the report.
    if flags & SECCOMP_FILTER_FLAG_NEW_LISTENER != 0 && !from.is_null() {
        return Err(machine::unsupported("seccomp with a listener", Errno::EINVAL));
    }
    if flags & !KNOWN != 0 {
        return Err(Errno::EINVAL);
    }
    let filter = Rc::new(Filter::read(from, thread)?);
    let old = thread.seccomp.borrow().clone();
    let before: usize = old.filters().iter().map(|filter| filter.len + INSTRUCTIONS_PER_FILTER).sum();
    if before + filter.len > MAX_CHAIN_INSTRUCTIONS {
        return Err(Errno::ENOMEM);
    }
    let mut takers =
        if flags & SECCOMP_FILTER_FLAG_TSYNC != 0 { thread.process.threads() } else { vec![thread.to_rc()] };
    takers.retain(|taker| !taker.is_ending());
    if let Some(astray) = takers.iter().find(|taker| !taker.seccomp.borrow().leads_to(&old)) {
        return if flags & SECCOMP_FILTER_FLAG_TSYNC_ESRCH != 0 {
            Err(Errno::ESRCH)
        } else {
            Ok(astray.own_tid() as usize)
        };
    }
    let new = Seccomp::Filters(old.filters().iter().cloned().chain([filter]).collect());
    for taker in takers {
        taker.seccomp.replace(new.clone());
        if thread.credentials().no_new_privileges {
            taker.change_credentials(|theirs| {
                theirs.no_new_privileges = true;
                Ok(())
            })?;
        }
    }
    Ok(0)
}
