//! Opening files, listing folders, and moving about in the tree.

use crate::{
    fs::open_memory_file,
    prelude::*,
    system,
    vfs::{
        Path,
        access::{Credentials, EXECUTE},
        anchor, at,
        context::Context,
        handle::Handle,
        open::{self, PATH_FLAGS},
        tree::Listed,
        walk::Walk,
    },
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_open => |thread: &Thread, path, flags, mode| openat(thread, AT_FDCWD, path, flags, mode),
    __NR_creat => |thread: &Thread, path, mode| openat(thread, AT_FDCWD, path, O_CREAT | O_WRONLY | O_TRUNC, mode),
    __NR_openat => openat,
    __NR_openat2 => openat2,
    __NR_memfd_create => memfd_create,
    __NR_getdents => |thread: &Thread, fd, to, len| getdents(thread, fd, to, len, false),
    __NR_getdents64 => |thread: &Thread, fd, to, len| getdents(thread, fd, to, len, true),
    __NR_getcwd => getcwd,
    __NR_chdir => chdir,
    __NR_fchdir => fchdir,
    __NR_chroot => chroot,
    __NR_umask => |_: &Thread, umask: u32| Ok(Context::current().replace_umask(umask)),
];

const OPEN_FLAGS: u32 = O_ACCMODE
    | O_CREAT
    | O_EXCL
    | O_NOCTTY
    | O_TRUNC
    | O_APPEND
    | O_NONBLOCK
    | O_SYNC
    | FASYNC
    | O_DIRECT
    | O_LARGEFILE
    | O_NOATIME
    | O_TMPFILE
    | PATH_FLAGS;
const SCOPES: u32 = RESOLVE_BENEATH | RESOLVE_IN_ROOT;
const RESOLVE_FLAGS: u32 = SCOPES | RESOLVE_NO_XDEV | RESOLVE_NO_MAGICLINKS | RESOLVE_NO_SYMLINKS | RESOLVE_CACHED;
const MAX_MEMFD_NAME_BYTES: usize = 249;

fn openat(thread: &Thread, fd: i32, path: Addr, flags: u32, mode: u32) -> Result<i32> {
    let (walk, path) = (Walk::current(), path.read_path()?);
    let start = at::start(&walk, fd, &path)?;
    install(thread, walk, &start, &path, flags & OPEN_FLAGS, mode)
}

fn install(thread: &Thread, walk: Walk, start: &Path, path: &[u8], flags: u32, mode: u32) -> Result<i32> {
    thread.files().require_room()?;
    let open = system::unless_placeholder(thread, path, flags, open::open(walk, start, path, flags, mode))?;
    thread.files().install(open, flags & O_CLOEXEC != 0)
}

fn openat2(thread: &Thread, fd: i32, path: Addr, how: Ptr<[u64; 3]>, len: usize) -> Result<i32> {
    if len < size_of::<open_how>() {
        return Err(Errno::EINVAL);
    }
    how.cast::<u8>().require_no_extension(size_of::<open_how>(), len)?;
    let [flags, mode, resolve] = how.read()?;
    let within =
        |value: u64, allowed: u32| u32::try_from(value).ok().filter(|value| value & !allowed == 0).ok_or(Errno::EINVAL);
    let flags = within(flags, if flags as u32 & O_PATH != 0 { PATH_FLAGS } else { OPEN_FLAGS })?;
    let mode = within(mode, if flags & (O_CREAT | __O_TMPFILE) != 0 { 0o7777 } else { 0 })?;
    let resolve = within(resolve, RESOLVE_FLAGS)?;
    if resolve & SCOPES == SCOPES {
        return Err(Errno::EINVAL);
    }
    let (mut walk, path) = (Walk::current(), path.read_path()?);
    let start = if resolve & SCOPES != 0 { at::anchor(fd)? } else { at::start(&walk, fd, &path)? };
    walk.limit(resolve, &start);
    install(thread, walk, &start, &path, flags, mode)
}

fn memfd_create(thread: &Thread, name: Addr, flags: u32) -> Result<i32> {
    if flags & !(MFD_CLOEXEC | MFD_ALLOW_SEALING | MFD_NOEXEC_SEAL | MFD_EXEC) != 0 {
        return Err(Errno::EINVAL);
    }
    let name = match name.read_string(MAX_MEMFD_NAME_BYTES + 1) {
        Err(Errno::ENAMETOOLONG) => Err(Errno::EINVAL),
        name => name,
    }?;
    let (permissions, seals) = match flags {
        _ if flags & MFD_NOEXEC_SEAL != 0 => (0o666, F_SEAL_EXEC),
        _ if flags & MFD_ALLOW_SEALING != 0 => (0o777, 0),
        _ => (0o777, F_SEAL_SEAL),
    };
    thread
        .files()
        .install(open_memory_file(&[b"memfd:", &name[..]].concat(), permissions, seals, 0)?, flags & MFD_CLOEXEC != 0)
}

/// Both formats start with the inode number, the next position and the length. They differ in where the type goes.
fn encode_entry(entry: &Listed, next: u64, wide: bool, into: &mut Vec<u8>) {
    let (start, len) = (into.len(), (20 + entry.name.len()).next_multiple_of(8));
    into.resize(start + len, 0);
    let record = &mut into[start..];
    record[..16].copy_from_slice([entry.number, next].as_bytes());
    record[16..18].copy_from_slice((len as u16).as_bytes());
    let (kind_at, name_at) = if wide { (18, 19) } else { (len - 1, 18) };
    record[kind_at] = (entry.kind >> 12) as u8;
    record[name_at..][..entry.name.len()].copy_from_slice(&entry.name);
}

fn getdents(thread: &Thread, fd: i32, to: Addr, len: u32, wide: bool) -> Result {
    let handle = thread.files().get(fd)?.downcast::<Handle>().ok_or(Errno::ENOTDIR)?;
    let mut records = Vec::new();
    handle.list(|entry, next| {
        let before = records.len();
        encode_entry(entry, next, wide, &mut records);
        let fits = records.len() <= len as usize;
        if !fits {
            records.truncate(before);
        }
        if records.is_empty() { Err(Errno::EINVAL) } else { Ok(fits) }
    })?;
    to.write_slice(&records)?;
    Ok(records.len())
}

fn getcwd(_: &Thread, to: Addr, len: usize) -> Result {
    let (root, working) = (Context::current().root(), Context::current().working());
    if working.dentry.is_removed() {
        return Err(Errno::ENOENT);
    }
    let prefix = if working.is_within(&root) { "" } else { "(unreachable)" };
    let path = [prefix.as_bytes(), &working.spell(&root), b"\0"].concat();
    match path.len() {
        needed if needed > PATH_MAX as usize => Err(Errno::ENAMETOOLONG),
        needed if needed > len => Err(Errno::ERANGE),
        needed => to.write_slice(&path).map(|()| needed),
    }
}

fn enterable(folder: Path) -> Result<Path> {
    folder.inode().directory()?;
    Credentials::effective().require(folder.inode(), EXECUTE).map(|()| folder)
}

fn chdir(_: &Thread, path: Addr) -> Result<()> {
    Context::current().set_working(enterable(at::find(AT_FDCWD, &path.read_path()?, 0)?)?);
    Ok(())
}

fn fchdir(thread: &Thread, fd: i32) -> Result<()> {
    Context::current()
        .set_working(enterable(anchor::location_of(&thread.files().descriptor(fd)?.open).into_current()?)?);
    Ok(())
}

fn chroot(_: &Thread, path: Addr) -> Result<()> {
    let root = enterable(at::lookup(AT_FDCWD, path, 0, 0)?)?;
    if !Credentials::effective().can(CAP_SYS_CHROOT) {
        return Err(Errno::EPERM);
    }
    Context::current().set_root(root);
    Ok(())
}
