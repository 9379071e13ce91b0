//! `mount`, `umount2` and `pivot_root`.

use super::{Flags, Mount, MountNamespace, Options, Propagation, attributes::mount_setattr};
use crate::{
    fs::FILE_SYSTEMS,
    machine,
    prelude::*,
    vfs::{Path, Storage, at, walk::Walk},
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_mount => mount,
    __NR_mount_setattr => mount_setattr,
    __NR_umount2 => umount,
    __NR_pivot_root => pivot_root,
];

const PROPAGATIONS: u32 = MS_SHARED | MS_SLAVE | MS_PRIVATE | MS_UNBINDABLE;
/// No file system here has requests that `MNT_FORCE` could abort.
const MNT_FORCE: u32 = 1;
const MNT_DETACH: u32 = 2;
const MNT_EXPIRE: u32 = 4;
const UMOUNT_NOFOLLOW: u32 = 8;

/// The caller's namespace, if it may change it.
pub(super) fn namespace_of(thread: &Thread) -> Result<Rc<MountNamespace>> {
    if thread.credentials().can(CAP_SYS_ADMIN) { Ok(thread.namespaces().mount.clone()) } else { Err(Errno::EPERM) }
}

fn read_text(text: Addr) -> Result<Option<Vec<u8>>> {
    match text.read_path() {
        _ if text.is_null() => Ok(None),
        Err(Errno::ENAMETOOLONG) => Err(Errno::EINVAL),
        text => text.map(Some),
    }
}

/// Where a mount is or goes. There is none if the path has only a stand-in, which no mount can cover or uncover.
fn find_point(path: &[u8], flags: u32) -> Result<Option<Path>> {
    let in_tree = at::find_with(&mut Walk::current().without_stand_ins(), AT_FDCWD, path, flags);
    in_tree.map(Some).or_else(|error| at::find(AT_FDCWD, path, flags).map(|_| None).or(Err(error)))
}

fn mount(thread: &Thread, source: Addr, target: Addr, kind: Addr, bits: u32, data: Addr) -> Result<()> {
    let (kind, source, data) = (read_text(kind)?, read_text(source)?, read_text(data)?.unwrap_or_default());
    let target = find_point(&target.read_path()?, 0)?;
    let bits = if bits & MS_MGC_MSK == MS_MGC_VAL { bits & !MS_MGC_MSK } else { bits };
    let (has, namespace) = (|bit: u32| bits & bit != 0, namespace_of(thread)?);
    let options = || str::from_utf8(&data).map_err(|_| Errno::EINVAL);
    let source_path = || {
        let path = source.as_ref().filter(|path| !path.is_empty()).ok_or(Errno::EINVAL)?;
        find_point(path, 0)?.map_or_else(|| at::find(AT_FDCWD, path, 0), Ok)
    };
    let Some(target) = target else {
        return if has(MS_BIND) && !has(MS_REMOUNT) { source_path().map(drop) } else { Ok(()) };
    };
    match () {
        () if has(MS_NOUSER) => Err(Errno::EINVAL),
        () if has(MS_REMOUNT) => {
            let options = if has(MS_BIND) { None } else { Some(Options::parse(options()?)) };
            remount(&*namespace.mount_at(&target)?, bits, options).map(|()| namespace.changes.announce())
        }
        () if has(MS_BIND) => {
            namespace.bind(&source_path()?, target.clone(), has(MS_REC))?;
            crate::vfs::sdk_files::note_mounted(&target.topmost())
        }
        () if has(PROPAGATIONS) => set_propagation(&namespace.mount_at(&target)?, bits),
        () if has(MS_MOVE) => namespace.move_mount(&source_path()?, target),
        () => {
            let name = kind.ok_or(Errno::EINVAL)?;
            let Some(kind) = FILE_SYSTEMS.iter().find(|kind| kind.name.as_bytes() == name) else {
                return Err(machine::unsupported(&format!("mount of {}", name.escape_ascii()), Errno::ENODEV));
            };
            if kind.storage == Storage::Disk {
                return source_path().and(Err(Errno::ENOTBLK));
            }
            refuse_synchronous(kind.storage, bits)?;
            namespace.add(&Mount::of(kind, source.as_deref().unwrap_or(b"none"), bits, options()?)?, target)
        }
    }
}

/// What is not kept on the disk is synchronous as it is.
fn refuse_synchronous(storage: Storage, bits: u32) -> Result<()> {
    if bits & (MS_SYNCHRONOUS | MS_DIRSYNC) != 0 && !matches!(storage, Storage::Memory | Storage::Generated) {
        return Err(machine::unsupported("mount with sync or dirsync", Errno::EINVAL));
    }
    Ok(())
}

/// Changes a mount's flags. With options, it changes the volume too.
fn remount(mount: &Mount, mut bits: u32, options: Option<Options>) -> Result<()> {
    let volume = mount.volume();
    if let Some(mut options) = options {
        bits = options.apply_to_flags(bits);
        refuse_synchronous(volume.kind.storage, bits)?;
        volume.reconfigure(bits & MS_RDONLY != 0, &mut options)?;
    } else if bits & MS_RDONLY != 0 && mount.writers.get() > 0 {
        return Err(Errno::EBUSY);
    }
    mount.flags.update(|flags: Flags| flags.remounted(bits));
    Ok(())
}

pub(super) fn propagation_of(bits: u32) -> Result<Propagation> {
    match bits {
        MS_SHARED => Ok(Propagation::Shared),
        MS_SLAVE => Ok(Propagation::Slave),
        MS_PRIVATE => Ok(Propagation::Private),
        MS_UNBINDABLE => Ok(Propagation::Unbindable),
        _ => Err(Errno::EINVAL),
    }
}

fn set_propagation(mount: &Rc<Mount>, bits: u32) -> Result<()> {
    let propagation = propagation_of(bits & !(MS_REC | MS_SILENT))?;
    mount.subtree_where(|_| bits & MS_REC != 0).iter().for_each(|mount| mount.set_propagation(propagation));
    Ok(())
}

fn umount(thread: &Thread, target: Addr, flags: u32) -> Result<()> {
    match flags & !(MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) {
        0 => {}
        MNT_EXPIRE => return Err(machine::unsupported("umount2 with MNT_EXPIRE", Errno::EINVAL)),
        _ => return Err(Errno::EINVAL),
    }
    let follow = if flags & UMOUNT_NOFOLLOW == 0 { 0 } else { AT_SYMLINK_NOFOLLOW };
    let (target, lazy) = (find_point(&target.read_path()?, follow)?, flags & MNT_DETACH != 0);
    let namespace = namespace_of(thread)?;
    // As for any place with no mount, so that a loop that takes away all of them ends.
    let target = target.ok_or(Errno::EINVAL)?.topmost();
    if !lazy && target.is(&thread.fs().root()) {
        // The caller's root cannot go, so as on Linux it is closed to writes.
        return namespace.mount_at(&target)?.volume().reconfigure(true, &mut Options::parse(""));
    }
    let volume = target.mount.volume().clone();
    namespace.unmount(target, lazy)?;
    if !volume.is_mounted() && !volume.is_read_only.get() {
        // An overlay's last mount has gone. As on Linux, a failure here is not reported.
        let _ = volume.flush();
    }
    Ok(())
}

fn pivot_root(thread: &Thread, new: Addr, put_old: Addr) -> Result<()> {
    let namespace = namespace_of(thread)?;
    let folder = |path: Addr| -> Result<Path> {
        let found = at::lookup(AT_FDCWD, path, 0, 0)?;
        found.inode().directory()?;
        Ok(found)
    };
    namespace.pivot(&thread.fs().root(), &folder(new)?, folder(put_old)?)
}
