//! What ties an open file description to the place that it was opened at.

use super::{
    Flags, Path, Volume,
    context::Context,
    inotify,
    locks::{self, Owner},
    shared::{self, Guarded},
    tree::{Attributes, Body, Errors, Inode},
};
use crate::{
    file::{FdTable, OpenFile, new_inode_number},
    fs::lockstep::{ASSERTIONS_PATH, takes_assertions},
    prelude::*,
};
use linux_raw_sys::general::{IN_CLOSE_NOWRITE, IN_CLOSE_WRITE, IN_OPEN, O_PATH, S_IFREG};

/// Lives as long as its [`OpenFile`], and does the inode's share of the last close.
pub struct Anchor {
    /// Holds the locks.
    pub(super) inode: Rc<Inode>,
    /// `None` for a pipe, a socket or the like, whose inode was made up to hold its locks.
    path: Option<Guarded>,
    /// Owns the description's locks.
    pub(super) id: u64,
    close_event: u32,
    /// False for the descriptor that `memfd_create` gives, which does not keep its file from being run.
    had_name: bool,
    /// How many of the disk's failed write-backs `syncfs` has told it of.
    pub(super) heard_disk_errors: Cell<u32>,
}

impl Anchor {
    pub(super) fn attach(open: Rc<OpenFile>, path: Path) -> Rc<OpenFile> {
        let inode = path.dentry.own_inode().clone();
        let mut close_event = 0;
        if !open.has_flag(O_PATH) {
            inotify::event(&path.dentry, IN_OPEN);
            close_event = if open.is_writable() { IN_CLOSE_WRITE } else { IN_CLOSE_NOWRITE };
        }
        let had_name = !path.dentry.is_removed();
        let (id, heard_disk_errors) = (new_inode_number(), Errors::of_disk().past().into());
        let anchor = Self { had_name, inode, path: Some(Guarded::new(path)), id, close_event, heard_disk_errors };
        anchor.count_writer(1);
        open.anchor.get_or_init(|| anchor);
        open
    }

    fn place(&self) -> Option<&Path> {
        self.path.as_ref().map(Guarded::as_last_seen)
    }

    /// A file that is open for writing keeps its mount from becoming read-only, and cannot be run.
    fn count_writer(&self, change: i32) {
        let writes = |path: &&Path| self.close_event == IN_CLOSE_WRITE && path.inode().kind() == S_IFREG;
        if let Some(path) = self.place().filter(writes) {
            let of_file = path.inode().regular().filter(|_| self.had_name).map(|file| &file.writers);
            for writers in [&path.mount.writers, &path.mount.volume().writers].into_iter().chain(of_file) {
                writers.update(|count| count.wrapping_add_signed(change));
            }
            shared::note_uses(path.inode());
        }
    }

    pub(super) fn for_locks(open: &OpenFile) -> &Self {
        open.anchor.get_or_init(|| {
            let inode = Inode::new(Volume::anonymous(), Attributes::new(0, 0), Body::Socket);
            Self {
                inode,
                path: None,
                id: new_inode_number(),
                close_event: 0,
                had_name: false,
                heard_disk_errors: 0.into(),
            }
        })
    }
}

impl Drop for Anchor {
    fn drop(&mut self) {
        self.count_writer(-1);
        locks::release(&self.inode, Owner::Description(self.id));
        self.inode.extras_if_any().inspect(|extras| extras.leases.note_close());
        self.place().inspect(|path| inotify::event(&path.dentry, self.close_event));
    }
}

/// Keeps a program's file from being written while it runs.
pub struct Running(Rc<Inode>);

impl Running {
    pub fn new(program: &Rc<OpenFile>) -> Self {
        let inode = location_of(program).as_last_seen().inode().clone();
        inode.regular().inspect(|file| file.runners.update(|count| count + 1));
        shared::note_uses(&inode);
        Self(inode)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.regular().inspect(|file| file.runners.update(|count| count - 1));
        shared::note_uses(&self.0);
    }
}

/// A descriptor for this file left `table`, which ends the POSIX locks that the table has on it.
pub fn descriptor_closed(open: &OpenFile, table: &FdTable) {
    if let Some(anchor) = open.anchor.get().filter(|_| !open.has_flag(O_PATH)) {
        locks::release(&anchor.inode, Owner::of_table(table));
    }
}

/// The inode of [`location_of`], up to date.
pub fn inode_of(open: &Rc<OpenFile>) -> Result<Rc<Inode>> {
    Ok(location_of(open).current()?.inode().clone())
}

/// The place that a file was opened at, or a stand-in if there is none.
pub fn location_of(open: &Rc<OpenFile>) -> Guarded {
    open.anchor.get().and_then(|anchor| anchor.path.clone()).unwrap_or_else(|| {
        let stat = open.file.stat().unwrap_or_default();
        let attributes =
            Attributes { uid: super::access::Credentials::effective().uid, ..Attributes::new(stat.mode, 0) };
        let inode = Inode::numbered(stat.inode, Volume::anonymous(), attributes, Body::Foreign(open.clone()));
        Guarded::new(Path::outside(inode))
    })
}

/// What `/proc` shows to the calling thread for a link to this place.
pub(super) fn describe(path: &Path) -> Vec<u8> {
    let spelled = || path.spell(&Context::current().root());
    match path.inode().object_name() {
        Some(name) if path.mount.point().is_none() => name,
        _ if takes_assertions(path) && path.mount.point().is_none() => ASSERTIONS_PATH.to_vec(),
        _ if path.dentry.is_removed() => [&spelled(), &b" (deleted)"[..]].concat(),
        _ => spelled(),
    }
}

/// The path of an open file, as the calling thread sees it.
pub fn path_of(open: &Rc<OpenFile>) -> Vec<u8> {
    describe(location_of(open).as_last_seen())
}

/// Whether a file was opened through a mount that has this flag.
pub fn is_mounted_with(open: &OpenFile, flag: Flags) -> bool {
    open.anchor.get().and_then(Anchor::place).is_some_and(|path| path.mount.has(flag))
}
