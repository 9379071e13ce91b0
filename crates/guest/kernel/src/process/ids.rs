//! The calls that read and set user ids, group ids and capabilities.

use super::{Credentials, Ids, credentials::ALL_CAPABILITIES};
use crate::prelude::*;
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_getuid => |thread: &Thread| Ok(thread.credentials().uid.real),
    __NR_getgid => |thread: &Thread| Ok(thread.credentials().gid.real),
    __NR_geteuid => |thread: &Thread| Ok(thread.credentials().uid.effective),
    __NR_getegid => |thread: &Thread| Ok(thread.credentials().gid.effective),
    __NR_getresuid => get_three::<USER>,
    __NR_getresgid => get_three::<GROUP>,
    __NR_setuid => set_one::<USER>,
    __NR_setgid => set_one::<GROUP>,
    __NR_setreuid => set_two::<USER>,
    __NR_setregid => set_two::<GROUP>,
    __NR_setresuid => set_three::<USER>,
    __NR_setresgid => set_three::<GROUP>,
    __NR_setfsuid => set_fs::<USER>,
    __NR_setfsgid => set_fs::<GROUP>,
    __NR_getgroups => getgroups,
    __NR_setgroups => setgroups,
    __NR_capget => capget,
    __NR_capset => capset,
];

/// Each kind of id goes by the capability that sets it freely.
const USER: u32 = CAP_SETUID;
const GROUP: u32 = CAP_SETGID;
const UNCHANGED: u32 = u32::MAX;

fn ids<const KIND: u32>(credentials: &Credentials) -> Ids {
    if KIND == USER { credentials.uid } else { credentials.gid }
}

fn or_old(id: u32, old: u32) -> u32 {
    if id == UNCHANGED { old } else { id }
}

/// `rule` gives the new ids, and whether they may be taken without privilege.
fn change<const KIND: u32>(thread: &Thread, rule: impl FnOnce(Ids) -> (Ids, bool)) -> Result<()> {
    thread.change_credentials(|credentials| {
        let (new, allowed) = rule(ids::<KIND>(credentials));
        if !allowed {
            credentials.require(KIND)?;
        }
        match KIND {
            USER => credentials.set_uid(new),
            _ => credentials.gid = new,
        }
        Ok(())
    })
}

fn get_three<const KIND: u32>(thread: &Thread, real: Ptr<u32>, effective: Ptr<u32>, saved: Ptr<u32>) -> Result<()> {
    let ids = ids::<KIND>(&thread.credentials());
    real.write(&ids.real).and(effective.write(&ids.effective)).and(saved.write(&ids.saved))
}

fn set_one<const KIND: u32>(thread: &Thread, id: u32) -> Result<()> {
    match id {
        UNCHANGED => Err(Errno::EINVAL),
        _ if thread.credentials().can(KIND) => set_three::<KIND>(thread, id, id, id),
        _ => change::<KIND>(thread, |old| (Ids { effective: id, fs: id, ..old }, id == old.real || id == old.saved)),
    }
}

fn set_two<const KIND: u32>(thread: &Thread, real: u32, effective: u32) -> Result<()> {
    change::<KIND>(thread, |old| {
        let saves = real != UNCHANGED || or_old(effective, old.real) != old.real;
        let (real, effective) = (or_old(real, old.real), or_old(effective, old.effective));
        let allowed = [old.real, old.effective].contains(&real) && old.includes(effective);
        (Ids { real, effective, saved: if saves { effective } else { old.saved }, fs: effective }, allowed)
    })
}

fn set_three<const KIND: u32>(thread: &Thread, real: u32, effective: u32, saved: u32) -> Result<()> {
    change::<KIND>(thread, |old| {
        let (real, effective, saved) =
            (or_old(real, old.real), or_old(effective, old.effective), or_old(saved, old.saved));
        (Ids { real, effective, saved, fs: effective }, [real, effective, saved].iter().all(|&id| old.includes(id)))
    })
}

/// It returns the old id, and never an error.
fn set_fs<const KIND: u32>(thread: &Thread, id: u32) -> Result<u32> {
    let before = ids::<KIND>(&thread.credentials()).fs;
    let _ = change::<KIND>(thread, |old| (Ids { fs: or_old(id, old.fs), ..old }, old.includes(id)));
    Ok(before)
}

fn getgroups(thread: &Thread, room: i32, to: Ptr<u32>) -> Result {
    let groups = &thread.credentials().groups;
    match usize::try_from(room) {
        Ok(0) => {}
        Ok(room) if room >= groups.len() => to.write_slice(groups)?,
        _ => return Err(Errno::EINVAL),
    }
    Ok(groups.len())
}

fn setgroups(thread: &Thread, count: u32, from: Ptr<u32>) -> Result<()> {
    thread.change_credentials(|credentials| {
        credentials.require(CAP_SETGID)?;
        if count > NGROUPS_MAX {
            return Err(Errno::EINVAL);
        }
        credentials.groups = from.read_vec(count as usize)?;
        credentials.groups.sort_unstable();
        Ok(())
    })
}

/// Half of each of the effective, permitted and inheritable sets.
type Halves = [u32; 3];

/// How many halves the caller's version of the interface has, and the thread that it names.
fn read_header(header: Ptr<u32>) -> Result<(usize, i32)> {
    let halves = match header.read()? {
        _LINUX_CAPABILITY_VERSION_1 => 1,
        _LINUX_CAPABILITY_VERSION_2 | _LINUX_CAPABILITY_VERSION_3 => 2,
        _ => return header.write(&_LINUX_CAPABILITY_VERSION_3).and(Err(Errno::EINVAL)),
    };
    Ok((halves, header.at(1).read()? as i32))
}

fn capget(thread: &Thread, header: Ptr<u32>, to: Ptr<Halves>) -> Result<()> {
    let (halves, tid) = match read_header(header) {
        Ok(_) | Err(Errno::EINVAL) if to.is_null() => return Ok(()),
        header => header?,
    };
    if tid < 0 {
        return Err(Errno::EINVAL);
    }
    let credentials = match thread.process.names_kernel(tid as u32) {
        true => Credentials::root().into(),
        false => thread.or_other(tid)?.credentials(),
    };
    let sets = [credentials.effective, credentials.permitted, credentials.inheritable];
    to.write_slice(&[0, 32].map(|shift| sets.map(|set| (set >> shift) as u32))[..halves])
}

fn capset(thread: &Thread, header: Ptr<u32>, from: Ptr<Halves>) -> Result<()> {
    let (halves, tid) = read_header(header)?;
    let mut given = [Halves::default(); 2];
    from.read_slice(&mut given[..halves])?;
    let [effective, permitted, inheritable] =
        [0, 1, 2].map(|set| (u64::from(given[0][set]) | u64::from(given[1][set]) << 32) & ALL_CAPABILITIES);
    thread.change_credentials(|old| {
        let may_pass_on = old.inheritable | old.bounding & if old.can(CAP_SETPCAP) { !0 } else { old.permitted };
        let gained = permitted & !old.permitted | effective & !permitted | inheritable & !may_pass_on;
        if gained != 0 || ![0, thread.own_tid()].contains(&(tid as u32)) {
            return Err(Errno::EPERM);
        }
        (old.effective, old.permitted, old.inheritable) = (effective, permitted, inheritable);
        old.ambient &= permitted & inheritable;
        Ok(())
    })
}
