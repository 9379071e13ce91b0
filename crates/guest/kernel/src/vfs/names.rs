//! Making, removing and moving names.

use super::{
    Path, access,
    context::Context,
    inotify,
    mount::is_mount_point,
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
        Assignment { folder: self.folder.inode(), name: &self.name, inode }
    }

    /// The entry itself, and not what is mounted on it.
    fn find(&self) -> Result<Option<Path>> {
        self.folder.child(&self.name)
    }

    /// Fails unless an entry of this folder may be taken out of it.
    fn require_removable(&self, walk: &Walk, entry: &Path) -> Result<()> {
        walk.who.require_removable(self.folder.inode(), entry.inode())?;
        if is_mount_point(&entry.dentry) { Err(Errno::EBUSY) } else { Ok(()) }
    }

    fn require_vacant(&self, for_directory: bool) -> Result<()> {
        if !self.is_plain() || self.find()?.is_some() {
            return Err(Errno::EEXIST);
        }
        if self.slash && !for_directory { Err(Errno::ENOENT) } else { self.folder.require_changeable() }
    }

    fn add(&self, inode: &Rc<Inode>) {
        journal::apply(&[self.assign(Some(inode))]);
        inotify::entry_event(self, inode, IN_CREATE, 0);
    }
}

/// Makes an inode under a new name. The umask applies to `mode`, unless it is a link's.
pub fn create(walk: &Walk, last: &Last, mode: u32, body: Body) -> Result<Path> {
    let (folder, is_directory) = (last.folder.inode(), matches!(body, Body::Directory(_)));
    last.require_vacant(is_directory)?;
    if let Some(generator) = folder.directory()?.generator().filter(|_| is_directory) {
        walk.who.require(folder, access::WRITE)?;
        generator.add_folder(&last.name)?;
        return last.find()?.ok_or(Errno::ENOENT);
    }
    walk.who.require_writable(folder)?;
    let mode = match body {
        Body::Symlink(_) => mode,
        Body::Device(_) if !walk.who.can(CAP_MKNOD) => return Err(Errno::EPERM),
        _ => mode & !Context::current().umask(),
    };
    let inode = Inode::charged(&folder.volume, walk.who.attributes_in(folder, mode), body)?;
    last.add(&inode);
    last.find()?.ok_or(Errno::ENOENT)
}

pub fn link(walk: &Walk, source: &Path, last: &Last) -> Result<()> {
    let inode = source.inode();
    last.require_vacant(false)?;
    if !Rc::ptr_eq(&source.mount, &last.folder.mount) {
        return Err(Errno::EXDEV);
    }
    walk.who.require_writable(last.folder.inode())?;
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
    last.folder.require_changeable()?;
    let entry = last.find()?.ok_or(Errno::ENOENT)?;
    let (folder, inode) = (last.folder.inode(), entry.inode());
    if last.slash {
        inode.directory()?;
    }
    if let Some(generator) = folder.directory()?.generator().filter(|_| directory) {
        inode.directory()?;
        walk.who.require(folder, access::WRITE)?;
        return generator.remove_folder(&last.name);
    }
    last.require_removable(walk, &entry)?;
    require_replaceable(inode, directory)?;
    journal::apply(&[last.assign(None)]);
    entry.dentry.note_removed();
    inotify::unlinked(inode);
    inotify::entry_event(last, inode, IN_DELETE, 0);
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
    if !Rc::ptr_eq(&from.folder.mount, &to.folder.mount) {
        return Err(Errno::EXDEV);
    }
    if !from.is_plain() || !to.is_plain() {
        return Err(if keep && from.is_plain() { Errno::EEXIST } else { Errno::EBUSY });
    }
    from.folder.require_changeable()?;
    let moved = from.find()?.ok_or(Errno::ENOENT)?;
    let displaced = to.find()?;
    let swapped = match &displaced {
        Some(_) if keep => return Err(Errno::EEXIST),
        None if exchange => return Err(Errno::ENOENT),
        displaced => displaced.as_ref().filter(|_| exchange),
    };
    if from.slash && !moved.inode().is_directory() || to.slash && !swapped.unwrap_or(&moved).inode().is_directory() {
        return Err(Errno::ENOTDIR);
    }
    if to.folder.dentry.is_within(&moved.dentry) {
        return Err(Errno::EINVAL);
    }
    match &displaced {
        Some(displaced) if displaced.inode().is(moved.inode()) => return Ok(()),
        Some(displaced) if from.folder.dentry.is_within(&displaced.dentry) => {
            return Err(if exchange { Errno::EINVAL } else { Errno::ENOTEMPTY });
        }
        Some(displaced) => to.require_removable(walk, displaced)?,
        None => walk.who.require_writable(to.folder.inode())?,
    }
    from.require_removable(walk, &moved)?;
    for inode in swapped.into_iter().chain([&moved]).map(Path::inode) {
        // A folder's `..` entry changes with it.
        if inode.is_directory() && !from.folder.is(&to.folder) {
            walk.who.require(inode, access::WRITE)?;
        }
    }
    let replaced = displaced.as_ref().filter(|_| !exchange);
    if let Some(replaced) = replaced {
        require_replaceable(replaced.inode(), moved.inode().is_directory())?;
    }

    journal::apply(&[from.assign(swapped.map(Path::inode)), to.assign(Some(moved.inode()))]);
    moved.dentry.note_moved(&to.folder.dentry, &to.name);
    replaced.inspect(|replaced| replaced.dentry.note_removed());
    inotify::moved(from, to, moved.inode(), replaced.map(Path::inode));
    if let Some(swapped) = swapped {
        swapped.dentry.note_moved(&from.folder.dentry, &from.name);
        inotify::moved(to, from, swapped.inode(), None);
    }
    Ok(())
}
