//! `prctl` and its kin.

use crate::{
    machine,
    prelude::*,
    process::{Credentials, SecureBits},
    signal::LAST_SIGNAL,
};
use linux_raw_sys::{
    general::{CAP_LAST_CAP, CAP_SETPCAP},
    prctl::*,
};

pub const CALLS: &[Call] = calls![
    __NR_prctl => prctl,
    __NR_arch_prctl => arch_prctl,
    __NR_personality => personality,
    // glibc asks at each start and does without, so this is not worth a line in the report.
    __NR_rseq => |_: &Thread| Err::<(), _>(Errno::ENOSYS),
];

const ARCH_SET_GS: u32 = 0x1001;
const ARCH_SET_FS: u32 = 0x1002;
const ARCH_GET_FS: u32 = 0x1003;
const ARCH_GET_GS: u32 = 0x1004;
const ARCH_GET_CPUID: u32 = 0x1011;
const ARCH_SET_CPUID: u32 = 0x1012;

const LINUX_32: u32 = 8;
const STICKY_TIMEOUTS: u32 = 0x400_0000;
/// `UNAME26`, `ADDR_COMPAT_LAYOUT` and `READ_IMPLIES_EXEC`. The rest of a personality is for 32-bit programs.
const MISSING_PERSONALITIES: u32 = 0x62_0000;

/// A process's settings.
#[derive(Clone, Default)]
pub struct Options {
    pub is_subreaper: Cell<bool>,
    /// What it is sent when the thread that made it ends, or zero.
    pub parent_death_signal: Cell<u32>,
    pub is_undumpable: Cell<bool>,
    /// The process that may attach to it, with its descendants, though `ptrace_scope` is 1. The largest number is any.
    pub allowed_tracer: Cell<u32>,
    /// The session whose controlling terminal it has given up, or zero.
    pub session_without_terminal: Cell<u32>,
    /// Who logged in, and the number of that session.
    pub login: Cell<Option<[u32; 2]>>,
    /// These two are only read back, since no core file is written in the member and sessions are not scheduled as groups.
    pub core_filter: Cell<Option<u32>>,
    pub group_nice: Cell<i32>,
    /// The commands of `membarrier` that it has registered for.
    pub(super) barriers: Cell<u32>,
    /// It is only read back, since a guest has no huge pages to avoid.
    avoids_huge_pages: Cell<bool>,
    personality: Cell<u32>,
}

impl Options {
    pub fn for_child(&self) -> Self {
        Self {
            is_subreaper: Cell::new(false),
            parent_death_signal: Cell::new(0),
            allowed_tracer: Cell::new(0),
            ..self.clone()
        }
    }

    pub fn reset_for_exec(&self, has_new_identity: bool) {
        self.is_undumpable.set(false);
        self.barriers.set(0);
        if has_new_identity {
            self.note_new_identity();
        }
    }

    /// It has begun to act as another user or group.
    pub fn note_new_identity(&self) {
        self.is_undumpable.set(true);
        self.parent_death_signal.set(0);
    }

    /// `select` and its kin leave their time-outs as they were given.
    pub fn has_sticky_timeouts(&self) -> bool {
        self.personality.get() & STICKY_TIMEOUTS != 0
    }

    /// What `uname` calls the processor.
    pub(super) fn machine_name(&self) -> &'static [u8] {
        if self.personality.get() & 0xff == LINUX_32 { b"i686" } else { b"x86_64" }
    }
}

fn prctl(thread: &Thread, option: u32, argument: usize, third: usize, fourth: usize, fifth: usize) -> Result {
    let (options, credentials) = (&thread.process.options, thread.credentials());
    let (pointer, flag) = (Addr::new(argument), argument != 0);
    let must_be_zero = match option {
        PR_GET_NO_NEW_PRIVS | PR_GET_THP_DISABLE => argument | third | fourth | fifth,
        PR_SET_NO_NEW_PRIVS | PR_SET_THP_DISABLE | PR_GET_SPECULATION_CTRL => third | fourth | fifth,
        PR_CAP_AMBIENT if argument == PR_CAP_AMBIENT_CLEAR_ALL as usize => third | fourth | fifth,
        PR_CAP_AMBIENT => fourth | fifth,
        _ => 0,
    };
    match option {
        _ if must_be_zero != 0 => return Err(Errno::EINVAL),
        PR_GET_DUMPABLE => return Ok((!options.is_undumpable.get()).into()),
        PR_GET_KEEPCAPS => return Ok(credentials.secure_bits.contains(SecureBits::KEEP_CAPABILITIES).into()),
        PR_GET_SECUREBITS => return Ok(credentials.secure_bits.bits().into()),
        PR_GET_NO_NEW_PRIVS => return Ok(credentials.no_new_privileges.into()),
        PR_GET_THP_DISABLE => return Ok(options.avoids_huge_pages.get().into()),
        PR_GET_TIMERSLACK => return Ok(thread.task.timer_slack_ns.get() as usize),
        PR_CAPBSET_READ => return Ok((credentials.bounding & capability_bit(argument)? != 0).into()),
        PR_CAP_AMBIENT => return ambient(thread, argument as u32, third),
        PR_GET_SECCOMP => return Ok(thread.seccomp.borrow().mode() as usize),
        PR_SET_SECCOMP => return super::seccomp::set_mode(thread, argument, Addr::new(third)),
        PR_GET_TIMING => {}
        PR_SET_TIMING if !flag => {}
        PR_SET_TSC if argument == PR_TSC_ENABLE as usize => {}
        PR_GET_TSC => pointer.cast().write(&PR_TSC_ENABLE)?,
        PR_GET_PDEATHSIG => pointer.cast().write(&options.parent_death_signal.get())?,
        PR_GET_CHILD_SUBREAPER => pointer.cast().write(&u32::from(options.is_subreaper.get()))?,
        PR_GET_TID_ADDRESS => pointer.cast().write(&thread.futex.clear_on_exit.get())?,
        PR_GET_NAME => {
            let mut name = thread.name();
            name.resize(16, 0);
            pointer.write_slice(&name)?;
        }
        PR_SET_NAME => thread.set_name(&pointer.read_string(16).or_else(|_| pointer.read_vec(15))?),
        PR_SET_PDEATHSIG if argument <= LAST_SIGNAL as usize => options.parent_death_signal.set(argument as u32),
        PR_SET_CHILD_SUBREAPER => options.is_subreaper.set(flag),
        PR_SET_DUMPABLE if argument <= 1 => options.is_undumpable.set(!flag),
        PR_SET_PTRACER => options.allowed_tracer.set(match argument as u32 {
            special @ (0 | u32::MAX) => special,
            tid => thread.process.find_thread(tid).ok_or(Errno::EINVAL)?.process.pid,
        }),
        PR_SET_THP_DISABLE => options.avoids_huge_pages.set(flag),
        PR_SET_TIMERSLACK => super::set_timer_slack(thread, argument as u64),
        PR_SET_KEEPCAPS | PR_SET_SECUREBITS | PR_SET_NO_NEW_PRIVS | PR_CAPBSET_DROP => {
            thread.change_credentials(|new| restrict(new, option, argument))?;
        }
        // Linux refuses the last as well, when built without it.
        PR_SET_PDEATHSIG | PR_SET_DUMPABLE | PR_SET_TIMING | PR_SET_VMA => return Err(Errno::EINVAL),
        _ => return Err(machine::unsupported(&format!("prctl option {option}"), Errno::EINVAL)),
    }
    Ok(0)
}

fn restrict(credentials: &mut Credentials, option: u32, argument: usize) -> Result<()> {
    let mut bits = credentials.secure_bits;
    match (option, argument) {
        (PR_SET_KEEPCAPS, 0 | 1) => bits.set(SecureBits::KEEP_CAPABILITIES, argument == 1),
        (PR_SET_SECUREBITS, _) => {
            credentials.require(CAP_SETPCAP)?;
            bits = SecureBits::from_bits_retain(argument.try_into().or(Err(Errno::EPERM))?);
        }
        (PR_SET_NO_NEW_PRIVS, 1) => credentials.no_new_privileges = true,
        (PR_CAPBSET_DROP, _) => {
            credentials.bounding &= !credentials.require(CAP_SETPCAP).and(capability_bit(argument))?
        }
        _ => return Err(Errno::EINVAL),
    }
    credentials.secure_bits.change_to(bits)
}

fn capability_bit(capability: usize) -> Result<u64> {
    if capability <= CAP_LAST_CAP as usize { Ok(1 << capability) } else { Err(Errno::EINVAL) }
}

fn ambient(thread: &Thread, operation: u32, capability: usize) -> Result {
    let bit = capability_bit(capability)?;
    if operation == PR_CAP_AMBIENT_IS_SET {
        return Ok((thread.credentials().ambient & bit != 0).into());
    }
    thread.change_credentials(|new| {
        new.ambient = match operation {
            PR_CAP_AMBIENT_RAISE if new.permitted & new.inheritable & bit == 0 => return Err(Errno::EPERM),
            PR_CAP_AMBIENT_RAISE if new.secure_bits.contains(SecureBits::NO_AMBIENT_RAISE) => return Err(Errno::EPERM),
            PR_CAP_AMBIENT_RAISE => new.ambient | bit,
            PR_CAP_AMBIENT_LOWER => new.ambient & !bit,
            PR_CAP_AMBIENT_CLEAR_ALL => 0,
            _ => return Err(Errno::EINVAL),
        };
        Ok(())
    })?;
    Ok(0)
}

fn arch_prctl(thread: &Thread, option: u32, address: u64) -> Result {
    let mut context = thread.context.borrow_mut();
    match option {
        ARCH_SET_FS => context.set_fs_base(address).then_some(0).ok_or(Errno::EPERM),
        ARCH_GET_FS => Ptr::new(address as usize).write(&context.fs_base()).and(Ok(0)),
        ARCH_SET_GS => context.set_gs_base(address).then_some(0).ok_or(Errno::EPERM),
        ARCH_GET_GS => Ptr::new(address as usize).write(&context.gs_base()).and(Ok(0)),
        ARCH_GET_CPUID => Ok(1),
        // As on a processor that cannot make `cpuid` fault.
        ARCH_SET_CPUID => Err(Errno::ENODEV),
        _ => Err(Errno::EINVAL),
    }
}

fn personality(thread: &Thread, new: u32) -> Result<u32> {
    let personality = &thread.process.options.personality;
    match new {
        u32::MAX => Ok(personality.get()),
        _ if new & MISSING_PERSONALITIES != 0 => {
            Err(machine::unsupported(&format!("personality {new:#x}"), Errno::EINVAL))
        }
        _ => Ok(personality.replace(new)),
    }
}
