//! `prctl` and its kin.

use crate::{machine, prelude::*, signal::LAST_SIGNAL};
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

/// A process's settings.
#[derive(Clone, Default)]
pub struct Options {
    pub is_subreaper: Cell<bool>,
    /// What it is sent when its parent ends, or zero.
    pub parent_death_signal: Cell<u32>,
    /// The rest are only read back: a guest has no core dumps or randomized addresses.
    pub is_undumpable: Cell<bool>,
    avoids_huge_pages: Cell<bool>,
    personality: Cell<u32>,
}

impl Options {
    pub fn for_child(&self) -> Self {
        Self { is_subreaper: Cell::new(false), parent_death_signal: Cell::new(0), ..self.clone() }
    }
}

fn prctl(thread: &Thread, option: u32, argument: usize, third: usize) -> Result {
    let (options, credentials) = (&thread.process.options, thread.credentials());
    let (pointer, flag) = (Addr::new(argument), argument != 0);
    match option {
        PR_GET_DUMPABLE => return Ok((!options.is_undumpable.get()).into()),
        PR_GET_KEEPCAPS => return Ok(credentials.keeps_capabilities.into()),
        PR_GET_NO_NEW_PRIVS => return Ok(credentials.no_new_privileges.into()),
        PR_GET_THP_DISABLE => return Ok(options.avoids_huge_pages.get().into()),
        PR_GET_TIMERSLACK => return Ok(thread.task.timer_slack_ns.get() as usize),
        PR_CAPBSET_READ => return Ok((credentials.bounding & capability_bit(argument)? != 0).into()),
        PR_CAP_AMBIENT => return ambient(thread, argument as u32, third),
        PR_GET_SECCOMP => return Ok(thread.seccomp.borrow().mode() as usize),
        PR_SET_SECCOMP => return super::seccomp::set_mode(thread, argument, Addr::new(third)),
        PR_GET_SECUREBITS => {}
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
        PR_SET_THP_DISABLE => options.avoids_huge_pages.set(flag),
        PR_SET_TIMERSLACK => {
            thread.task.timer_slack_ns.set(if flag { argument as u64 } else { crate::sched::TIMER_SLACK_NS })
        }
        PR_SET_KEEPCAPS | PR_SET_NO_NEW_PRIVS | PR_CAPBSET_DROP => thread.change_credentials(|new| {
            match (option, argument) {
                (PR_SET_KEEPCAPS, 0 | 1) => new.keeps_capabilities = flag,
                (PR_SET_NO_NEW_PRIVS, 1) => new.no_new_privileges = true,
                (PR_CAPBSET_DROP, _) => new.bounding &= !new.require(CAP_SETPCAP).and(capability_bit(argument))?,
                _ => return Err(Errno::EINVAL),
            }
            Ok(())
        })?,
        // Linux refuses the last two as well, when built without them.
        PR_SET_PDEATHSIG | PR_SET_DUMPABLE | PR_SET_VMA | PR_SET_PTRACER => return Err(Errno::EINVAL),
        _ => return Err(machine::unsupported(&format!("prctl option {option}"), Errno::EINVAL)),
    }
    Ok(0)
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
            PR_CAP_AMBIENT_RAISE => new.ambient | bit,
            PR_CAP_AMBIENT_LOWER => new.ambient & !bit,
            PR_CAP_AMBIENT_CLEAR_ALL => 0,
            _ => return Err(Errno::EINVAL),
        };
        Ok(())
    })?;
    Ok(0)
}

fn arch_prctl(thread: &Thread, option: u32, address: u64) -> Result<()> {
    let mut context = thread.context.borrow_mut();
    match option {
        ARCH_SET_FS => context.set_fs_base(address).then_some(()).ok_or(Errno::EPERM),
        ARCH_GET_FS => Ptr::new(address as usize).write(&context.fs_base()),
        ARCH_SET_GS => Err(machine::unsupported("arch_prctl with ARCH_SET_GS", Errno::EINVAL)),
        _ => Err(Errno::EINVAL),
    }
}

fn personality(thread: &Thread, new: u32) -> Result<u32> {
    let personality = &thread.process.options.personality;
    Ok(if new == u32::MAX { personality.get() } else { personality.replace(new) })
}
