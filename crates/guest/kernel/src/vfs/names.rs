//! Making, removing and moving names.

use super::{
    Path, Volume, access,
    context::Context,
    inotify, layers, listing,
    mount::is_mount_point,
    tree::{
        Body, Inode,
        journal::{self, Assignment},
    },
    walk::{Last, Walk},
};
use crate::cgroup;
use crate::prelude::*;
use linux_raw_sys::general::*;

impl Last {
    /// The entry itself, and not what is mounted on it.
    pub(super) fn find(&self) -> Result<Option<Path>> {
        self.folder.child(&self.name)
    }

    /// Fails unless an entry of this folder may be taken out of it.
    fn require_removable(&self, walk: &Walk, entry: &Path) -> Result<()> {
        walk.who.require_removable(&self.folder, entry.inode())?;
        if is_mount_point(&entry.dentry) { Err(Errno::EBUSY) } else { Ok(()) }
    }

    fn require_vacant(&self, for_directory: bool) -> Result<()> {
        if !self.is_plain() || self.find()?.is_some() {
            return Err(Errno::EEXIST);
        }
        if self.slash && !for_directory { Err(Errno::ENOENT) } else { self.folder.require_changeable() }
    }

    pub(super) fn add(&self, inode: &Rc<Inode>) -> Result<Path> {
        assign([(self, Some(inode))]);
        self.announce()
    }

    /// Tells watchers that the name has been made.
    fn announce(&self) -> Result<Path> {
        let entry = self.find()?.ok_or(Errno::ENOENT)?;
        super::shared::note_entry(&entry.dentry);
        inotify::entry_event(self, &entry.dentry, IN_CREATE, 0);
        Ok(entry)
    }
}

/// Points names at inodes or at nothing, as one change. What has layers must have been copied up.
fn assign<const COUNT: usize>(changes: [(&Last, Option<&Rc<Inode>>); COUNT]) {
    changes.iter().filter(|(_, inode)| inode.is_none()).for_each(|(last, _)| listing::note_removed(&last.name));
    super::shared::note_names(&changes);
    changes.iter().for_each(|(last, _)| crate::fs::followed_links::note_name(last));
    let stored = changes.map(|(last, inode)| match last.folder.dentry.layers() {
        Some(layers) => (last, layers.assign(last.folder.dentry.volume(), &last.name, inode)),
        None => (last, inode.cloned()),
    });
    journal::apply(&stored.each_ref().map(|(last, inode)| Assignment {
        folder: last.folder.inode(),
        name: &last.name,
        inode: inode.as_ref(),
    }));
}

/// Makes an inode under a new name, with a body for the volume that will keep it. The umask applies to `mode`, unless it is a link's.
pub fn create(walk: &Walk, last: &Last, mode: u32, body: impl FnOnce(&Volume) -> Body) -> Result<Path> {
    let (folder, is_directory) = (last.folder.inode(), mode & S_IFMT == S_IFDIR);
    last.require_vacant(is_directory)?;
    if let Some(generator) = folder.directory()?.generator().filter(|_| is_directory) {
        walk.who.require(folder, access::WRITE)?;
        generator.add_folder(&last.name)?;
        return last.announce();
    }
    walk.who.require_writable(&last.folder)?;
    let folder = last.folder.inode_to_change()?;
    if is_directory && super::path_faults::is_full(&last.folder) {
        return Err(Errno::ENOSPC);
    }
    let body = body(&folder.volume);
    let mode = match body {
        // Anyone may make a whiteout, but not where it would act as one.
        _ if layers::is_whiteout(mode, &body) && last.folder.dentry.layers().is_some() => return Err(Errno::EPERM),
        Body::Symlink(_) => mode,
        Body::Device(_) if !layers::is_whiteout(mode, &body) && !walk.who.can(CAP_MKNOD) => return Err(Errno::EPERM),
        _ => mode & !Context::current().umask(),
    };
    if let Body::Device(device) = body {
        cgroup::require_device(mode, device, cgroup::DeviceAccess::MAKE)?;
    }
    let inode = Inode::charged(&folder.volume, walk.who.attributes_in(folder, mode), body)?;
    last.add(&inode)
}

pub fn link(walk: &Walk, source: &Path, last: &Last) -> Result<()> {
    let inode = source.inode();
    last.require_vacant(false)?;
    if !Rc::ptr_eq(&source.mount, &last.folder.mount) {
        return Err(Errno::EXDEV);
    }
    walk.who.require_may_link(inode)?;
    walk.who.require_writable(&last.folder)?;
    if inode.is_directory() {
        return Err(Errno::EPERM);
    }
    if source.dentry.is_nameless() && !inode.regular().is_some_and(|file| file.linkable.take()) {
        return Err(Errno::ENOENT);
    }
    source.inode_to_change()?;
    last.folder.inode_to_change()?;
    super::shared::prepare_link(inode)?;
    inotify::own_event(source.dentry.own_inode(), IN_ATTRIB);
    last.add(source.dentry.own_inode()).map(drop)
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
        generator.remove_folder(&last.name)?;
        announce_removal(last, &entry);
    } else {
        last.require_removable(walk, &entry)?;
        require_replaceable(&entry, directory)?;
        last.folder.inode_to_change()?;
        take_out(last, &entry);
    }
    Ok(())
}

pub(super) fn take_out(last: &Last, entry: &Path) {
    assign([(last, None)]);
    announce_removal(last, entry);
}

fn announce_removal(last: &Last, entry: &Path) {
    entry.dentry.note_removed();
    inotify::unlinked(&entry.dentry);
    inotify::entry_event(last, &entry.dentry, IN_DELETE, 0);
}

/// Only an empty folder gives way to a call about folders, and only something else to any other.
fn require_replaceable(entry: &Path, directory: bool) -> Result<()> {
    match directory {
        true if !entry.inode().is_directory() => Err(Errno::ENOTDIR),
        true if !entry.dentry.own_inode().is_empty_folder()? => Err(Errno::ENOTEMPTY),
        false if entry.inode().is_directory() => Err(Errno::EISDIR),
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
        None => walk.who.require_writable(&to.folder)?,
    }
    from.require_removable(walk, &moved)?;
    for inode in swapped.into_iter().chain([&moved]).map(Path::inode) {
        // A folder's `..` entry changes with it.
        if inode.is_directory() && !from.folder.is(&to.folder) {
            walk.who.require(inode, access::WRITE)?;
        }
    }
    let replaced = displaced.as_ref().filter(|_| !exchange);
    let is_merged = |path: &Path| path.dentry.layers().is_some_and(|layers| layers.is_merged_folder());
    match replaced.map_or(Ok(()), |replaced| require_replaceable(replaced, moved.inode().is_directory())) {
        Ok(()) | Err(Errno::ENOTEMPTY) if swapped.into_iter().chain([&moved]).any(is_merged) => Err(Errno::EXDEV),
        outcome => outcome,
    }?;
    for path in swapped.into_iter().chain([&moved, &to.folder]) {
        path.inode_to_change()?;
    }
    for (path, to) in swapped.map(|swapped| (swapped, from)).into_iter().chain([(&moved, to)]) {
        super::shared::prepare_move(&path.dentry, to)?;
    }
    shift(from, to, &moved, displaced.as_ref(), exchange);
    Ok(())
}

/// Carries out a rename that has passed every check.
pub(super) fn shift(from: &Last, to: &Last, moved: &Path, displaced: Option<&Path>, exchange: bool) {
    let (swapped, replaced) = (displaced.filter(|_| exchange), displaced.filter(|_| !exchange));
    assign([(from, swapped.map(|swapped| swapped.dentry.own_inode())), (to, Some(moved.dentry.own_inode()))]);
    moved.dentry.note_moved(&to.folder.dentry, &to.name);
    replaced.inspect(|replaced| replaced.dentry.note_removed());
    inotify::moved(from, to, &moved.dentry, replaced.map(|replaced| &*replaced.dentry));
    if let Some(swapped) = swapped {
        swapped.dentry.note_moved(&from.folder.dentry, &from.name);
        inotify::moved(to, from, &swapped.dentry, None);
    }
}
