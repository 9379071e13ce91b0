//! Extended attributes. Access control lists are not among them.

use crate::{
    prelude::*,
    vfs::{
        Path,
        access::{Credentials, READ, WRITE},
        at,
        capabilities::{self, FileCapabilities},
        inotify, layers,
        tree::journal,
    },
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_setxattr => |_: &Thread, path, name, value, len, flags| set(followed(path)?, name, value, len, flags),
    __NR_lsetxattr => |_: &Thread, path, name, value, len, flags| set(itself(path)?, name, value, len, flags),
    __NR_fsetxattr => |thread: &Thread, fd, name, value, len, flags| set(at::opened(thread, fd)?, name, value, len, flags),
    __NR_getxattr => |_: &Thread, path, name, to, len| get(followed(path)?, name, to, len),
    __NR_lgetxattr => |_: &Thread, path, name, to, len| get(itself(path)?, name, to, len),
    __NR_fgetxattr => |thread: &Thread, fd, name, to, len| get(at::opened(thread, fd)?, name, to, len),
    __NR_listxattr => |_: &Thread, path, to, len| list(followed(path)?, to, len),
    __NR_llistxattr => |_: &Thread, path, to, len| list(itself(path)?, to, len),
    __NR_flistxattr => |thread: &Thread, fd, to, len| list(at::opened(thread, fd)?, to, len),
    __NR_removexattr => |_: &Thread, path, name| remove(followed(path)?, name),
    __NR_lremovexattr => |_: &Thread, path, name| remove(itself(path)?, name),
    __NR_fremovexattr => |thread: &Thread, fd, name| remove(at::opened(thread, fd)?, name),
];

/// The room that one inode has for all its names and values.
const MAX_TOTAL_BYTES: usize = 2 * XATTR_SIZE_MAX as usize;

fn followed(path: Addr) -> Result<Path> {
    at::lookup(AT_FDCWD, path, 0, 0)
}

fn itself(path: Addr) -> Result<Path> {
    at::lookup(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, 0)
}

fn is_private(target: &Path, name: &[u8]) -> bool {
    target.dentry.layers().is_some() && name.starts_with(layers::PRIVATE_XATTRS)
}

/// Reads an attribute's name, and checks that the caller has `right` to it.
fn checked_name(target: &Path, name: Addr, right: u32) -> Result<Vec<u8>> {
    let inode = target.inode();
    let name = match name.read_string(XATTR_NAME_MAX as usize + 1) {
        Err(Errno::ENAMETOOLONG) => Vec::new(),
        name => name?,
    };
    let (who, refusal) = (Credentials::effective(), if right == WRITE { Errno::EPERM } else { Errno::ENODATA });
    let space = name.split_inclusive(|&byte| byte == b'.').next().ok_or(Errno::ERANGE)?;
    let is_sticky_folder = inode.is_directory() && inode.attributes().mode & S_ISVTX != 0;
    match space {
        _ if inode.volume.is_generated() || is_private(target, &name) => return Err(Errno::EOPNOTSUPP),
        b"user." if right == WRITE && is_sticky_folder && who.require_owner(inode).is_err() => return Err(refusal),
        b"user." if matches!(inode.kind(), S_IFREG | S_IFDIR) => who.require(inode, right)?,
        b"security." if right == READ => {}
        b"security." if name == capabilities::XATTR => who.can(CAP_SETFCAP).then_some(()).ok_or(refusal)?,
        b"security." | b"trusted." if who.can(CAP_SYS_ADMIN) => {}
        b"user." | b"security." | b"trusted." => return Err(refusal),
        b"system." if right == WRITE => {
            return Err(crate::machine::unsupported("access control lists", Errno::EOPNOTSUPP));
        }
        _ => return Err(Errno::EOPNOTSUPP),
    }
    if name.len() == space.len() { Err(Errno::EINVAL) } else { Ok(name) }
}

/// Copies an answer out, or with no room gives only its length.
fn answer(bytes: &[u8], to: Addr, len: usize) -> Result {
    match len {
        0 => Ok(bytes.len()),
        _ if len < bytes.len() => Err(Errno::ERANGE),
        _ => to.write_slice(bytes).map(|()| bytes.len()),
    }
}

fn note_change(target: &Path, name: Vec<u8>, before: Option<Vec<u8>>) {
    journal::note_xattr(target.inode(), name, before);
    target.inode().change(|_| ());
    crate::vfs::shared::note_request(target.inode(), lockstep_device::DiskRequest::Change);
    inotify::event(&target.dentry, IN_ATTRIB);
}

fn set(target: Path, name: Addr, value: Addr, len: usize, flags: u32) -> Result<()> {
    let inode = target.inode_to_change()?;
    if flags & !(XATTR_CREATE | XATTR_REPLACE) != 0 {
        return Err(Errno::EINVAL);
    }
    if len > XATTR_SIZE_MAX as usize {
        return Err(Errno::E2BIG);
    }
    let (name, value) = (checked_name(&target, name, WRITE)?, value.read_vec(len)?);
    if name == capabilities::XATTR && !value.is_empty() {
        FileCapabilities::parse(&value)?;
    }
    let mut all = inode.extras().xattrs.borrow_mut();
    let others: usize =
        all.iter().filter(|(other, _)| **other != name).map(|(name, value)| name.len() + value.len()).sum();
    let before = match all.contains_key(&name) {
        true if flags & XATTR_CREATE != 0 => return Err(Errno::EEXIST),
        false if flags & XATTR_REPLACE != 0 => return Err(Errno::ENODATA),
        _ if others + name.len() + len > MAX_TOTAL_BYTES => return Err(Errno::ENOSPC),
        _ => all.insert(name.clone(), value),
    };
    note_change(&target, name, before);
    Ok(())
}

fn get(target: Path, name: Addr, to: Addr, len: usize) -> Result {
    let inode = target.inode();
    let name = checked_name(&target, name, READ)?;
    answer(inode.extras_if_any().ok_or(Errno::ENODATA)?.xattrs.borrow().get(&name).ok_or(Errno::ENODATA)?, to, len)
}

fn list(target: Path, to: Addr, len: usize) -> Result {
    let inode = target.inode();
    let Some(extras) = inode.extras_if_any() else { return Ok(0) };
    let (all, trusted) = (extras.xattrs.borrow(), Credentials::effective().can(CAP_SYS_ADMIN));
    let visible = all.keys().filter(|name| (trusted || !name.starts_with(b"trusted.")) && !is_private(&target, name));
    answer(&visible.flat_map(|name| name.iter().copied().chain([0])).collect::<Vec<u8>>(), to, len)
}

fn remove(target: Path, name: Addr) -> Result<()> {
    let inode = target.inode_to_change()?;
    let name = checked_name(&target, name, WRITE)?;
    let before = inode.extras().xattrs.borrow_mut().remove(&name).ok_or(Errno::ENODATA)?;
    note_change(&target, name, Some(before));
    Ok(())
}
