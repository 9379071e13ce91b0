//! Making, removing and moving names.

use crate::{
    fs::lockstep::{SdkPath, is_fallback_name},
    machine,
    prelude::*,
    vfs::{
        Volume, at, names, sdk_files,
        tree::{Body, Directory, Regular},
    },
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_mkdir => |thread: &Thread, path, mode| mkdirat(thread, AT_FDCWD, path, mode),
    __NR_mkdirat => mkdirat,
    __NR_mknod => |thread: &Thread, path, mode, device| mknodat(thread, AT_FDCWD, path, mode, device),
    __NR_mknodat => mknodat,
    __NR_symlink => |thread: &Thread, target, path| symlinkat(thread, target, AT_FDCWD, path),
    __NR_symlinkat => symlinkat,
    __NR_link => |thread: &Thread, from, to| linkat(thread, AT_FDCWD, from, AT_FDCWD, to, 0),
    __NR_linkat => linkat,
    __NR_unlink => |thread: &Thread, path| unlinkat(thread, AT_FDCWD, path, 0),
    __NR_rmdir => |thread: &Thread, path| unlinkat(thread, AT_FDCWD, path, AT_REMOVEDIR),
    __NR_unlinkat => unlinkat,
    __NR_rename => |thread: &Thread, from, to| renameat2(thread, AT_FDCWD, from, AT_FDCWD, to, 0),
    __NR_renameat => |thread: &Thread, from_fd, from, to_fd, to| renameat2(thread, from_fd, from, to_fd, to, 0),
    __NR_renameat2 => renameat2,
];

fn mkdirat(_: &Thread, fd: i32, path: Addr, mode: u32) -> Result<()> {
    let (walk, last) = at::last(fd, &path.read_path()?)?;
    names::create(&walk, &last, S_IFDIR | mode & 0o1777, |_| Body::Directory(Directory::empty())).map(drop)
}

fn mknodat(_: &Thread, fd: i32, path: Addr, mode: u32, device: u32) -> Result<()> {
    let (walk, last) = at::last(fd, &path.read_path()?)?;
    let mode = (if mode & S_IFMT == 0 { S_IFREG } else { 0 } | mode) & (S_IFMT | 0o7777);
    let create = |body: &dyn Fn(&Volume) -> Body| names::create(&walk, &last, mode, body).map(drop);
    match mode & S_IFMT {
        S_IFREG => create(&|volume| Body::Regular(Regular::empty(volume))),
        S_IFCHR | S_IFBLK => create(&|_| Body::Device(device.into())),
        S_IFIFO => create(&|_| Body::Fifo(Default::default())),
        S_IFSOCK => create(&|_| Body::Socket),
        S_IFDIR => Err(Errno::EPERM),
        _ => Err(Errno::EINVAL),
    }
}

fn symlinkat(_: &Thread, target: Addr, fd: i32, path: Addr) -> Result<()> {
    let target = Some(target.read_path()?).filter(|target| !target.is_empty()).ok_or(Errno::ENOENT)?;
    let (walk, last) = at::last(fd, &path.read_path()?)?;
    names::create(&walk, &last, S_IFLNK | 0o777, |_| Body::Symlink(target.into()))?;
    sdk_files::note_named(&walk, &last)
}

fn linkat(_: &Thread, from_fd: i32, from: Addr, to_fd: i32, to: Addr, flags: u32) -> Result<()> {
    if flags & !(AT_SYMLINK_FOLLOW | AT_EMPTY_PATH) != 0 {
        return Err(Errno::EINVAL);
    }
    let stay = if flags & AT_SYMLINK_FOLLOW == 0 { AT_SYMLINK_NOFOLLOW } else { 0 };
    let source = at::find(from_fd, &from.read_path()?, flags | stay)?;
    let (walk, last) = at::last(to_fd, &to.read_path()?)?;
    names::link(&walk, &source, &last)?;
    sdk_files::note_used(&source);
    sdk_files::note_named(&walk, &last)
}

fn unlinkat(_: &Thread, fd: i32, path: Addr, flags: u32) -> Result<()> {
    if flags & !AT_REMOVEDIR != 0 {
        return Err(Errno::EINVAL);
    }
    let path = path.read_path()?;
    match at::last(fd, &path).and_then(|(walk, last)| names::remove(&walk, &last, flags == AT_REMOVEDIR)) {
        // Whoever has seen a stand-in expects that it can be removed.
        Err(Errno::ENOENT) if flags == 0 && SdkPath::of(&path).is_some() => Ok(()),
        removed => removed,
    }
}

fn renameat2(_: &Thread, from_fd: i32, from: Addr, to_fd: i32, to: Addr, flags: u32) -> Result<()> {
    match flags {
        0 | RENAME_NOREPLACE | RENAME_EXCHANGE => {}
        RENAME_WHITEOUT => return Err(machine::unsupported("renameat2 with RENAME_WHITEOUT", Errno::EINVAL)),
        _ => return Err(Errno::EINVAL),
    }
    let (walk, from) = at::last(from_fd, &from.read_path()?)?;
    let (_, to) = at::last(to_fd, &to.read_path()?)?;
    // The lines of a file that took its place would count for nothing. `mv` copies instead.
    if is_fallback_name(&walk, &to) {
        return Err(Errno::EXDEV);
    }
    names::rename(&walk, &from, &to, flags)?;
    sdk_files::note_named(&walk, &to)?;
    if flags == RENAME_EXCHANGE { sdk_files::note_named(&walk, &from) } else { Ok(()) }
}
