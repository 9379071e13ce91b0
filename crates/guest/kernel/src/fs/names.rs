//! Making, removing and moving names.

use super::{
    access,
    context::Context,
    inotify,
    tree::{
        Body, Inode,
        journal::{self, Assignment},
    },
    walk::{Last, Walk},
};
use crate::prelude::*;
use linux_raw_sys::general::*;

impl Last {
    fn assign<'a>(&'a self, inode: Option<&'a Rc<Inode>>) -> Assignment<'a> {
        Assignment { folder: &self.folder, name: &self.name, inode }
    }

    fn find(&self, walk: &Walk) -> Result<Option<Rc<Inode>>> {
        walk.step(&self.folder, &self.name)
    }

    fn require_vacant(&self, walk: &Walk, for_directory: bool) -> Result<()> {
        if self.find(walk)?.is_some() {
            return Err(Errno::EEXIST);
        }
        if self.slash && !for_directory { Err(Errno::ENOENT) } else { Ok(()) }
    }

    fn add(&self, inode: &Rc<Inode>) {
        journal::apply(&[self.assign(Some(inode))]);
        inotify::entry_event(self, inode, IN_CREATE, 0);
    }
}

/// Makes an inode under a new name. The umask applies to `mode`, unless it is a link's.
pub fn create(walk: &Walk, last: &Last, mode: u32, body: Body) -> Result<Rc<Inode>> {
    last.require_vacant(walk, matches!(body, Body::Directory(_)))?;
    walk.who.require_writable(&last.folder)?;
    let mode = match body {
        Body::Symlink(_) => mode,
        Body::Device(_) if !walk.who.can(CAP_MKNOD) => return Err(Errno::EPERM),
        _ => mode & !Context::current().umask(),
    };
    let inode = Inode::charged(last.folder.volume, walk.who.attributes_in(&last.folder, mode), body)?;
    last.add(&inode);
    Ok(inode)
}

pub fn link(walk: &Walk, inode: &Rc<Inode>, last: &Last) -> Result<()> {
    last.require_vacant(walk, false)?;
    if inode.volume != last.folder.volume {
        return Err(Errno::EXDEV);
    }
    walk.who.require_writable(&last.folder)?;
    if inode.is_directory() {
        return Err(Errno::EPERM);
    }
    if inode.attributes().links == 0 && !inode.regular().is_some_and(|file| file.linkable.take()) {
        return Err(Errno::ENOENT);
    }
    inotify::own_event(inode, IN_ATTRIB);
    last.add(inode);
    Ok(())
}

/// `rmdir` or `unlink`.
pub fn remove(walk: &Walk, last: &Last, directory: bool) -> Result<()> {
    match &*last.name {
        _ if last.is_plain() => {}
        _ if !directory => return Err(Errno::EISDIR),
        b"." => return Err(Errno::EINVAL),
        b".." => return Err(Errno::ENOTEMPTY),
        _ => return Err(Errno::EBUSY),
    }
    let inode = last.find(walk)?.ok_or(Errno::ENOENT)?;
    if last.slash {
        inode.directory()?;
    }
    walk.who.require_removable(&last.folder, &inode)?;
    require_replaceable(&inode, directory)?;
    journal::apply(&[last.assign(None)]);
    inotify::unlinked(&inode);
    inotify::entry_event(last, &inode, IN_DELETE, 0);
    Ok(())
}

/// Only an empty folder gives way to a call about folders, and only something else to any other.
fn require_replaceable(inode: &Inode, directory: bool) -> Result<()> {
    match directory {
        true if !inode.directory()?.is_empty() => Err(Errno::ENOTEMPTY),
        false if inode.is_directory() => Err(Errno::EISDIR),
        _ => Ok(()),
    }
}

pub fn rename(walk: &Walk, from: &Last, to: &Last, flags: u32) -> Result<()> {
    let (exchange, keep) = (flags & RENAME_EXCHANGE != 0, flags & RENAME_NOREPLACE != 0);
    if from.folder.volume != to.folder.volume {
        return Err(Errno::EXDEV);
    }
    if !from.is_plain() || !to.is_plain() {
        return Err(if keep && from.is_plain() { Errno::EEXIST } else { Errno::EBUSY });
    }
    let moved = from.find(walk)?.ok_or(Errno::ENOENT)?;
    let displaced = to.find(walk)?;
    let swapped = match &displaced {
        Some(_) if keep => return Err(Errno::EEXIST),
        None if exchange => return Err(Errno::ENOENT),
        displaced => displaced.as_ref().filter(|_| exchange),
    };
    if from.slash && !moved.is_directory() || to.slash && !swapped.unwrap_or(&moved).is_directory() {
        return Err(Errno::ENOTDIR);
    }
    if to.folder.ancestry().any(|above| above.is(&moved)) {
        return Err(Errno::EINVAL);
    }
    match &displaced {
        Some(displaced) if displaced.is(&moved) => return Ok(()),
        Some(displaced) if from.folder.ancestry().any(|above| above.is(displaced)) => {
            return Err(if exchange { Errno::EINVAL } else { Errno::ENOTEMPTY });
        }
        Some(displaced) => walk.who.require_removable(&to.folder, displaced)?,
        None => walk.who.require_writable(&to.folder)?,
    }
    walk.who.require_removable(&from.folder, &moved)?;
    for inode in swapped.into_iter().chain([&moved]) {
        // A folder's `..` entry changes with it.
        if inode.is_directory() && !from.folder.is(&to.folder) {
            walk.who.require(inode, access::WRITE)?;
        }
    }
    let replaced = displaced.as_ref().filter(|_| !exchange);
    if let Some(replaced) = replaced {
        require_replaceable(replaced, moved.is_directory())?;
    }

    journal::apply(&[from.assign(swapped), to.assign(Some(&moved))]);
    inotify::moved(from, to, &moved, replaced);
    if let Some(swapped) = swapped {
        inotify::moved(to, from, swapped, None);
    }
    Ok(())
}
