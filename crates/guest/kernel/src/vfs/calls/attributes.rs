//! Changing modes, owners and times.

use crate::{
    prelude::*,
    vfs::{
        Path,
        access::{Credentials, WRITE},
        at, inotify,
        tree::{Attributes, Body, journal, now_ns},
    },
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_chmod => |thread: &Thread, path, mode| fchmodat2(thread, AT_FDCWD, path, mode, 0),
    __NR_fchmod => |thread: &Thread, fd, mode| set_mode(&at::opened(thread, fd)?, mode),
    __NR_fchmodat => |thread: &Thread, fd, path, mode| fchmodat2(thread, fd, path, mode, 0),
    __NR_fchmodat2 => fchmodat2,
    __NR_chown => |thread: &Thread, path, uid, gid| fchownat(thread, AT_FDCWD, path, uid, gid, 0),
    __NR_lchown => |thread: &Thread, path, uid, gid| fchownat(thread, AT_FDCWD, path, uid, gid, AT_SYMLINK_NOFOLLOW),
    __NR_fchown => |thread: &Thread, fd, uid, gid| set_owner(&at::opened(thread, fd)?, uid, gid),
    __NR_fchownat => fchownat,
    __NR_utime => utime,
    __NR_utimes => |thread: &Thread, path, times| futimesat(thread, AT_FDCWD, path, times),
    __NR_futimesat => futimesat,
    __NR_utimensat => utimensat,
];

/// Leaves a user or a group as it is.
const UNCHANGED: u32 = u32::MAX;
const NOW: i64 = UTIME_NOW as i64;
const OMIT: i64 = UTIME_OMIT as i64;

/// The access and the modification time, each as seconds and a fraction.
type Times = [[i64; 2]; 2];

fn change(target: &Path, event: u32, edit: impl Fn(&mut Attributes)) -> Result<()> {
    let inode = target.inode_to_change()?;
    let rights = |Attributes { mode, uid, gid, .. }| (mode, uid, gid);
    let (before, mut after) = (inode.attributes(), inode.attributes());
    edit(&mut after);
    // Such an inode is made anew at each lookup, so a group would not really be handed to another user.
    if inode.volume.kind.magic == CGROUP2_SUPER_MAGIC && rights(after) != rights(before) {
        return Err(crate::machine::unsupported("changing the owner or mode of a cgroup's file", Errno::EPERM));
    }
    journal::note_attributes(inode);
    inode.change(edit);
    crate::vfs::shared::note_request(inode, lockstep_device::DiskRequest::Change);
    inotify::event(&target.dentry, event);
    Ok(())
}

fn fchmodat2(_: &Thread, fd: i32, path: Addr, mode: u32, flags: u32) -> Result<()> {
    set_mode(&at::lookup(fd, path, flags, 0)?, mode)
}

fn set_mode(target: &Path, mode: u32) -> Result<()> {
    let inode = target.require_changeable().map(|()| target.inode())?;
    if matches!(inode.body, Body::Symlink(_) | Body::Portal(_)) {
        return Err(Errno::EOPNOTSUPP);
    }
    let who = Credentials::effective();
    who.require_owner(inode)?;
    let allowed = if who.in_group(inode.attributes().gid) || who.can(CAP_FSETID) { 0o7777 } else { 0o7777 & !S_ISGID };
    change(target, IN_ATTRIB, |attributes| attributes.mode = attributes.mode & S_IFMT | mode & allowed)
}

fn fchownat(_: &Thread, fd: i32, path: Addr, uid: u32, gid: u32, flags: u32) -> Result<()> {
    set_owner(&at::lookup(fd, path, flags, 0)?, uid, gid)
}

fn set_owner(target: &Path, uid: u32, gid: u32) -> Result<()> {
    let inode = target.require_changeable().map(|()| target.inode())?;
    let (who, before) = (Credentials::effective(), inode.attributes());
    let is_owner = who.uid == before.uid;
    let user_allowed = uid == UNCHANGED || is_owner && uid == before.uid;
    let group_allowed = gid == UNCHANGED || is_owner && (gid == before.gid || who.in_group(gid));
    if !(user_allowed && group_allowed || who.can(CAP_CHOWN)) {
        return Err(Errno::EPERM);
    }
    let dropped = if inode.is_directory() { 0 } else { who.bits_to_drop(before) };
    if dropped != 0 {
        who.require_owner(inode)?;
    }
    change(target, IN_ATTRIB, |attributes| {
        attributes.uid = if uid == UNCHANGED { before.uid } else { uid };
        attributes.gid = if gid == UNCHANGED { before.gid } else { gid };
        attributes.mode &= !dropped;
    })?;
    crate::vfs::capabilities::revoke(target.inode());
    Ok(())
}

fn utime(thread: &Thread, path: Addr, times: Ptr<[i64; 2]>) -> Result<()> {
    set_times(thread, AT_FDCWD, path, times.read_optional()?.map(|times| times.map(|seconds| [seconds, 0])), 0)
}

fn futimesat(thread: &Thread, fd: i32, path: Addr, times: Ptr<Times>) -> Result<()> {
    let times = times.read_optional()?;
    if times.iter().flatten().any(|[_, micros]| !(0..1_000_000).contains(micros)) {
        return Err(Errno::EINVAL);
    }
    set_times(thread, fd, path, times.map(|times| times.map(|[seconds, micros]| [seconds, micros * 1000])), 0)
}

fn utimensat(thread: &Thread, fd: i32, path: Addr, times: Ptr<Times>, flags: u32) -> Result<()> {
    set_times(thread, fd, path, times.read_optional()?, flags)
}

fn set_times(thread: &Thread, fd: i32, path: Addr, times: Option<Times>, flags: u32) -> Result<()> {
    let times = times.unwrap_or([[0, NOW]; 2]);
    let fractions = times.map(|[_, nanos]| nanos);
    if fractions == [OMIT; 2] {
        return Ok(());
    }
    let target = match path.is_null() && fd != AT_FDCWD {
        true if flags != 0 => return Err(Errno::EINVAL),
        true => at::opened(thread, fd)?,
        false => at::lookup(fd, path, flags, 0)?,
    };
    let inode = target.require_changeable().map(|()| target.inode())?;
    let resolve = |[seconds, nanos]: [i64; 2], before_ns: i128| match nanos {
        NOW => Ok(now_ns()),
        OMIT => Ok(before_ns),
        0..1_000_000_000 => Ok(i128::from(seconds) * 1_000_000_000 + i128::from(nanos)),
        _ => Err(Errno::EINVAL),
    };
    let (who, before) = (Credentials::effective(), inode.attributes());
    let after_ns = (resolve(times[0], before.accessed_ns)?, resolve(times[1], before.modified_ns)?);
    match who.require_owner(inode) {
        Err(_) if fractions == [NOW; 2] => who.require(inode, WRITE)?,
        outcome => outcome?,
    }
    let event = match fractions {
        [OMIT, _] => IN_MODIFY,
        [_, OMIT] => IN_ACCESS,
        _ => IN_ATTRIB,
    };
    change(&target, event, |attributes| (attributes.accessed_ns, attributes.modified_ns) = after_ns)
}
