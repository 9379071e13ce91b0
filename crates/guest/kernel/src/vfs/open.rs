//! Opening files.

use super::{
    Flags, Path,
    access::{EXECUTE, READ, WRITE},
    anchor::Anchor,
    context::Context,
    generated::Text,
    handle::{self, Handle},
    layers,
    leases::break_leases,
    names,
    shared::Uses,
    tree::{Body, Inode, Regular},
    walk::Walk,
};
use crate::{
    cgroup::{self, DeviceAccess},
    file::{File, OpenFile, new_inode_number},
    fs::{
        dev,
        lockstep::{SdkPath, is_fallback_name, takes_assertions},
    },
    io::pipe,
    prelude::*,
};
use linux_raw_sys::general::*;

/// The flags that mean anything beside `O_PATH`.
pub const PATH_FLAGS: u32 = O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
/// The flags that act only while opening.
const PASSING_FLAGS: u32 = O_CREAT | O_EXCL | O_NOCTTY | O_TRUNC | O_CLOEXEC;

pub fn open(mut walk: Walk, start: &Path, path: &[u8], flags: u32, mode: u32) -> Result<Rc<OpenFile>> {
    let flags = if flags & O_PATH != 0 { flags & PATH_FLAGS } else { flags | O_LARGEFILE };
    let (has, mode) = (|flag: u32| flags & flag != 0, S_IFREG | mode & 0o7777);
    if has(O_CREAT) && has(O_DIRECTORY) || has(__O_TMPFILE) && (!has(O_DIRECTORY) || !has(O_ACCMODE)) {
        return Err(Errno::EINVAL);
    }
    let (found, is_new) = match walk.sdk_path(path) {
        _ if has(O_CREAT) => find_or_create(&mut walk, start, path, flags, mode)?,
        // It may be for a mount, which needs a place in the tree.
        Some(_)
            if has(O_PATH)
                && let Ok(found) = walk.without_stand_ins().resolve(start, path, !has(O_NOFOLLOW)) =>
        {
            (found, false)
        }
        Some(SdkPath::Assertions) if !has(O_PATH) => (walk.resolve(start, path, true)?, false),
        // Whoever has seen the stand-in, and writes over it, expects a file to stay.
        Some(SdkPath::Library) if has(O_TRUNC) => find_or_create(&mut walk, start, path, flags, S_IFREG | 0o755)?,
        _ => (walk.resolve(start, path, !has(O_NOFOLLOW))?, false),
    };
    // The SDKs also cut it and set its mode, which no mount or owner may refuse.
    let would_refuse = takes_assertions(&found) && !has(O_PATH) && require_full_use(&walk, &found).is_err();
    let found = if would_refuse { SdkPath::Assertions.stand_in()? } else { found };
    if has(O_DIRECTORY) {
        found.inode().directory()?;
    }
    if has(__O_TMPFILE) {
        return open_path(create_unnamed(&walk, &found, mode, !has(O_EXCL))?, flags);
    }
    let open_found = || {
        let open = open_path(found.clone(), flags)?;
        if open.is_writable() {
            super::sdk_files::note_opened(&walk, &found, &open);
        }
        Ok(open)
    };
    if !is_new && !has(O_PATH) {
        check(&walk, &found, flags)?;
        break_leases(found.dentry.own_inode(), has(O_ACCMODE | O_TRUNC), !has(O_NONBLOCK))?;
        if has(O_ACCMODE | O_TRUNC) && found.inode().regular().is_some() {
            layers::copy_up(&found, !has(O_TRUNC))?;
        }
        let inode = found.inode();
        if let Some(file) = inode.regular().filter(|_| has(O_TRUNC)) {
            file.resize(inode, 0)?;
            let open = open_found();
            handle::note_modified(&found);
            return open;
        }
    }
    open_found()
}

fn require_full_use(walk: &Walk, found: &Path) -> Result<()> {
    found.require_changeable()?;
    walk.who.require_owner(found.inode())?;
    walk.who.require(found.inode(), READ | WRITE)
}

/// Also says whether it made the file.
fn find_or_create(walk: &mut Walk, start: &Path, path: &[u8], flags: u32, mode: u32) -> Result<(Path, bool)> {
    if flags & O_EXCL == 0 && walk.sdk_path(path) == Some(SdkPath::Assertions) {
        return Ok((walk.resolve(start, path, true)?, false));
    }
    let last = walk.last(start, path)?;
    if last.slash && last.is_plain() {
        return Err(Errno::EISDIR);
    } else if is_fallback_name(walk, &last) {
        return Ok((SdkPath::Assertions.stand_in()?, false));
    }
    let Some(found) = walk.step(&last.folder, &last.name)? else {
        // A shell writes to a setting with `O_CREAT`.
        super::missing::not_found(&last.folder, &last.name);
        return Ok((names::create(walk, &last, mode, |volume| Body::Regular(Regular::empty(volume)))?, true));
    };
    match &found.inode().body {
        _ if flags & O_EXCL != 0 => Err(Errno::EEXIST),
        Body::Regular(_) | Body::Fifo(_) => walk.who.require_may_reuse(&found).map(|()| (found.clone(), false)),
        _ if flags & O_NOFOLLOW != 0 => Ok((found, false)),
        Body::Symlink(target) => {
            walk.count_link(&found)?;
            find_or_create(walk, &last.folder, target, flags, mode)
        }
        _ => Ok((walk.follow(&last.folder, found)?, false)),
    }
}

fn create_unnamed(walk: &Walk, folder: &Path, mode: u32, linkable: bool) -> Result<Path> {
    folder.require_changeable()?;
    walk.who.require_writable(folder)?;
    let (parent, name) = (folder.inode_to_change()?, format!("#{}", new_inode_number()));
    let file = Regular::empty(&parent.volume);
    file.linkable.set(linkable);
    let attributes = walk.who.attributes_in(parent, mode & !Context::current().umask());
    let inode = Inode::new(&parent.volume, attributes, Body::Regular(file));
    Ok(folder.with(folder.dentry.removed_child(name.as_bytes(), inode)))
}

fn check(walk: &Walk, found: &Path, flags: u32) -> Result<()> {
    let inode = found.inode();
    let reads = if flags & O_ACCMODE == O_WRONLY { 0 } else { READ };
    let writes = if flags & (O_ACCMODE | O_TRUNC) == 0 { 0 } else { WRITE };
    match &inode.body {
        Body::Symlink(_) | Body::Portal(_) => return Err(Errno::ELOOP),
        Body::Directory(_) if writes != 0 || flags & O_CREAT != 0 => return Err(Errno::EISDIR),
        Body::Regular(_) | Body::Text(_) if writes != 0 && found.mount.has(Flags::READ_ONLY) => {
            return Err(Errno::EROFS);
        }
        Body::Regular(_) if writes != 0 && found.require_changeable().is_err() => return Err(Errno::EROFS),
        Body::Device(_) if found.mount.has(Flags::NO_DEVICES) => return Err(Errno::EACCES),
        Body::Text(text) if writes != 0 && !text.is_writable() => return Err(Errno::EACCES),
        _ => walk.who.require(inode, reads | writes)?,
    }
    if let Body::Device(device) = inode.body {
        let access = [(reads, DeviceAccess::READ), (writes, DeviceAccess::WRITE)].into_iter().filter(|it| it.0 != 0);
        cgroup::require_device(inode.kind(), device, access.map(|(_, access)| access).collect())?;
    }
    if writes != 0 && Uses::of(inode).is_run {
        return Err(Errno::ETXTBSY);
    }
    if flags & O_NOATIME != 0 { walk.who.require_owner(inode) } else { Ok(()) }
}

/// Opens what is at a place, with no permission check.
pub fn open_path(path: Path, flags: u32) -> Result<Rc<OpenFile>> {
    if flags & O_ACCMODE != O_RDONLY && matches!(path.inode().body, Body::Regular(_) | Body::Fifo(_)) {
        super::sdk_files::note_used(&path);
    }
    let inode = path.inode();
    let file: Rc<dyn File> = match &inode.body {
        _ if flags & O_PATH != 0 => Handle::new(path.clone()),
        Body::Fifo(fifo) => {
            super::shared::require_own(inode, "FIFO", Errno::ENXIO)?;
            path.dentry.layers().map_or(fifo, |it| it.fifo.get_or_init(Default::default)).open(flags)?
        }
        Body::Text(Text { open: Some(open), .. }) => open()?,
        Body::Socket => return Err(Errno::ENXIO),
        Body::Device(_) if inode.kind() == S_IFBLK => return Err(Errno::ENXIO),
        &Body::Device(device) if !dev::is_simple(device) => dev::open(device, &path, flags)?,
        Body::Foreign(open) => return reopen(open, flags),
        _ => {
            inode.note_opening();
            Handle::new(path.clone())
        }
    };
    Ok(Anchor::attach(OpenFile::new(file, flags & !PASSING_FLAGS), path))
}

/// Opens a pipe or the console again, as `/dev/stdout` does. Sockets and the like refuse.
fn reopen(open: &OpenFile, flags: u32) -> Result<Rc<OpenFile>> {
    if open.file.stat()?.mode & S_IFMT != S_IFIFO {
        return Err(Errno::ENXIO);
    }
    Ok(open.again(pipe::reopen(open, flags).unwrap_or_else(|| open.file.clone()), flags & !PASSING_FLAGS))
}

/// Opens a program to run. The `AT_` flags are those of `execveat`.
pub fn open_executable(folder_fd: i32, path: &[u8], at_flags: u32) -> Result<Rc<OpenFile>> {
    let found = super::at::find(folder_fd, path, at_flags)?;
    match found.inode().body {
        Body::Regular(_) if !found.mount.has(Flags::NO_EXEC) => Walk::current().who.require(found.inode(), EXECUTE)?,
        Body::Symlink(_) | Body::Portal(_) => return Err(Errno::ELOOP),
        _ => return Err(Errno::EACCES),
    }
    if Uses::of(found.inode()).is_written {
        return Err(Errno::ETXTBSY);
    }
    open_path(found, O_RDONLY)
}
