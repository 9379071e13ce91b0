//! Asking about files and volumes.

use crate::{
    file::Stat,
    fs::FILE_SYSTEMS,
    fs::dev::major_and_minor,
    prelude::*,
    vfs::{
        Flags, Path, Volume,
        access::Credentials,
        anchor::{self, location_of},
        at,
        context::Context,
        tree::Body,
        walk::Walk,
    },
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_stat => |thread: &Thread, path, to| newfstatat(thread, AT_FDCWD, path, to, 0),
    __NR_lstat => |thread: &Thread, path, to| newfstatat(thread, AT_FDCWD, path, to, AT_SYMLINK_NOFOLLOW),
    __NR_fstat => fstat,
    __NR_newfstatat => newfstatat,
    __NR_statx => statx,
    __NR_access => |thread: &Thread, path, rights| faccessat2(thread, AT_FDCWD, path, rights, 0),
    __NR_faccessat => |thread: &Thread, fd, path, rights| faccessat2(thread, fd, path, rights, 0),
    __NR_faccessat2 => faccessat2,
    __NR_readlink => |thread: &Thread, path, to, len| readlinkat(thread, AT_FDCWD, path, to, len),
    __NR_readlinkat => readlinkat,
    __NR_statfs => |_: &Thread, path, to| write_volume(&at::lookup(AT_FDCWD, path, 0, 0)?, to),
    __NR_fstatfs => |thread: &Thread, fd, to| write_volume(location_of(&thread.files().descriptor(fd)?.open).current()?, to),
    __NR_ustat => ustat,
    __NR_sysfs => sysfs,
    __NR_name_to_handle_at => name_to_handle_at,
];

const SECOND_NS: i128 = 1_000_000_000;

/// Linux's `stat`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct Narrow {
    device: u64,
    inode: u64,
    links: u64,
    mode_uid_gid: [u32; 4],
    special: u64,
    size: u64,
    block_bytes: u64,
    blocks: u64,
    times: [[i64; 2]; 3],
    unused: [u64; 3],
}

/// Linux's `statx`.
#[derive(IntoBytes, Immutable, FromZeros)]
#[repr(C)]
struct Wide {
    mask: u32,
    block_bytes: u32,
    attributes: u64,
    links_uid_gid_mode: [u32; 4],
    inode: u64,
    size: u64,
    blocks: u64,
    attributes_mask: u64,
    /// Access, birth, change and modification.
    times: [[i64; 2]; 4],
    special: [u32; 2],
    device: [u32; 2],
    mount: u64,
    unused: [u64; 13],
}

fn timespec(ns: i128) -> [i64; 2] {
    [ns.div_euclid(SECOND_NS) as i64, ns.rem_euclid(SECOND_NS) as i64]
}

fn write_narrow(stat: Stat, to: Ptr<Narrow>) -> Result<()> {
    to.write(&Narrow {
        device: stat.device,
        inode: stat.inode,
        links: stat.links.into(),
        mode_uid_gid: [stat.mode, stat.uid, stat.gid, 0],
        special: stat.special,
        size: stat.size,
        block_bytes: PAGE as u64,
        blocks: stat.blocks,
        times: [stat.accessed_ns, stat.modified_ns, stat.changed_ns].map(timespec),
        unused: [0; 3],
    })
}

fn subject(fd: i32, path: Addr, flags: u32) -> Result<Path> {
    if path.is_null() && flags & AT_EMPTY_PATH != 0 {
        return at::anchor(fd);
    }
    at::lookup(fd, path, flags, AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE)
}

fn fstat(thread: &Thread, fd: i32, to: Ptr<Narrow>) -> Result<()> {
    write_narrow(location_of(&thread.files().descriptor(fd)?.open).current()?.stat()?, to)
}

fn newfstatat(_: &Thread, fd: i32, path: Addr, to: Ptr<Narrow>, flags: u32) -> Result<()> {
    write_narrow(subject(fd, path, flags)?.stat()?, to)
}

fn statx(_: &Thread, fd: i32, path: Addr, flags: u32, mask: u32, to: Ptr<Wide>) -> Result<()> {
    if mask & STATX__RESERVED != 0 || flags & AT_STATX_SYNC_TYPE == AT_STATX_SYNC_TYPE {
        return Err(Errno::EINVAL);
    }
    let found = subject(fd, path, flags)?;
    let stat = found.stat()?;
    to.write(&Wide {
        mask: STATX_BASIC_STATS | STATX_MNT_ID,
        attributes: if found.is_mount_root() { STATX_ATTR_MOUNT_ROOT.into() } else { 0 },
        attributes_mask: STATX_ATTR_MOUNT_ROOT.into(),
        mount: found.mount.id.into(),
        block_bytes: PAGE as u32,
        links_uid_gid_mode: [stat.links, stat.uid, stat.gid, stat.mode],
        inode: stat.inode,
        size: stat.size,
        blocks: stat.blocks,
        times: [stat.accessed_ns, 0, stat.changed_ns, stat.modified_ns].map(timespec),
        special: major_and_minor(stat.special),
        device: major_and_minor(stat.device),
        ..Wide::new_zeroed()
    })
}

fn faccessat2(_: &Thread, fd: i32, path: Addr, rights: u32, flags: u32) -> Result<()> {
    if rights & !7 != 0 || flags & !(AT_EACCESS | AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH) != 0 {
        return Err(Errno::EINVAL);
    }
    let who = if flags & AT_EACCESS != 0 { Credentials::effective() } else { Credentials::real() };
    let mut walk = Walk::new(Context::current().root(), who);
    let found = at::find_with(&mut walk, fd, &path.read_path()?, flags)?;
    let kind = found.inode().kind();
    if rights & X_OK != 0 && kind == S_IFREG && found.mount.has(Flags::NO_EXEC) {
        return Err(Errno::EACCES);
    }
    walk.who.require(found.inode(), rights)?;
    if rights & W_OK != 0 && matches!(kind, S_IFREG | S_IFDIR | S_IFLNK) { found.require_changeable() } else { Ok(()) }
}

fn readlinkat(_: &Thread, fd: i32, path: Addr, to: Addr, len: i32) -> Result {
    let len = usize::try_from(len).ok().filter(|&len| len > 0).ok_or(Errno::EINVAL)?;
    let path = path.read_path()?;
    match &at::find(fd, &path, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW)?.inode().body {
        Body::Symlink(target) => Writer::user(to, len).write(target),
        Body::Portal(target) => Writer::user(to, len).write(&anchor::describe(target)),
        _ if path.is_empty() => Err(Errno::ENOENT),
        _ => Err(Errno::EINVAL),
    }
}

/// A volume's blocks, free blocks, inodes and free inodes.
fn room(volume: &Volume) -> [u64; 4] {
    let (quota, (bytes, inodes), block) = (&volume.quota, volume.quota.caps(), PAGE as u64);
    if volume.is_generated() {
        [0; 4]
    } else {
        [bytes / block, quota.free_bytes() / block, inodes, quota.free_inodes()]
    }
}

fn write_volume(path: &Path, to: Ptr<[u64; 15]>) -> Result<()> {
    let (volume, block) = (path.dentry.volume(), PAGE as u64);
    let [blocks, free, inodes, free_inodes] = room(volume);
    let free = if crate::vfs::path_faults::is_full(path) { 0 } else { free };
    let (magic, id, flags) = (volume.kind.magic.into(), volume.device(), path.mount.flags().for_statfs());
    to.write(&[magic, block, blocks, free, free, inodes, free_inodes, id, NAME_MAX.into(), block, flags, 0, 0, 0, 0])
}

fn ustat(thread: &Thread, device: u32, to: Ptr<[u64; 4]>) -> Result<()> {
    let mount = thread.namespaces().mount.find_device(device.into()).ok_or(Errno::EINVAL)?;
    let [_, free, _, free_inodes] = room(mount.volume());
    to.write(&[free.min(i32::MAX as u64), free_inodes, 0, 0])
}

/// Gives the index of a type of file system, the name at an index, or the count of types.
fn sysfs(_: &Thread, operation: u32, argument: usize, to: Addr) -> Result {
    match operation {
        1 => {
            let name = Addr::new(argument).read_path()?;
            FILE_SYSTEMS.iter().position(|kind| kind.name.as_bytes() == name).ok_or(Errno::EINVAL)
        }
        2 => to
            .write_slice(&[FILE_SYSTEMS.get(argument).ok_or(Errno::EINVAL)?.name.as_bytes(), &[0]].concat())
            .and(Ok(0)),
        3 => Ok(FILE_SYSTEMS.len()),
        _ => Err(Errno::EINVAL),
    }
}

/// Programs use it to tell files and mounts apart. The handle is the inode's number, as in a cgroup file system.
fn name_to_handle_at(_: &Thread, fd: i32, path: Addr, handle: Ptr<u32>, mount_id: Ptr<u32>, flags: u32) -> Result<()> {
    const KIND: u32 = 0xfe;
    const LEN: u32 = size_of::<u64>() as u32;
    if flags & !(AT_EMPTY_PATH | AT_SYMLINK_FOLLOW) != 0 {
        return Err(Errno::EINVAL);
    }
    let following = if flags & AT_SYMLINK_FOLLOW == 0 { AT_SYMLINK_NOFOLLOW } else { 0 };
    let found = at::lookup(fd, path, flags & AT_EMPTY_PATH | following, 0)?;
    let room @ ..=128 = handle.read()? else { return Err(Errno::EINVAL) };
    mount_id.write(&(found.mount.id as u32)).and(handle.write_slice(&[LEN, KIND]))?;
    if room < LEN { Err(Errno::EOVERFLOW) } else { handle.at(2).cast().write(&found.stat()?.inode) }
}
