//! What ties an open file description to its inode.

use super::{
    context::Context,
    inotify, layout,
    locks::{self, Owner},
    tree::{Attributes, Body, Inode, Volume},
    walk::path_from,
};
use crate::{
    file::{FdTable, OpenFile, new_inode_number},
    prelude::*,
};
use linux_raw_sys::general::{IN_CLOSE_NOWRITE, IN_CLOSE_WRITE, IN_OPEN, O_PATH};

/// Lives as long as its [`OpenFile`], and does the inode's share of the last close.
pub struct Anchor {
    pub(super) inode: Rc<Inode>,
    /// False for a pipe, a socket or the like, whose inode was made up to hold its locks.
    is_real: bool,
    /// Owns the description's locks.
    pub(super) id: u64,
    close_event: u32,
}

impl Anchor {
    pub(super) fn attach(open: Rc<OpenFile>, inode: Rc<Inode>) -> Rc<OpenFile> {
        let mut close_event = 0;
        if !open.has_flag(O_PATH) {
            inotify::event(&inode, IN_OPEN);
            close_event = if open.is_writable() { IN_CLOSE_WRITE } else { IN_CLOSE_NOWRITE };
        }
        open.anchor.get_or_init(|| Self { inode, is_real: true, id: new_inode_number(), close_event });
        open
    }

    pub(super) fn for_locks(open: &OpenFile) -> &Self {
        open.anchor.get_or_init(|| {
            let inode = Inode::new(Volume::Unnamed, Attributes::new(0, 0), Body::Socket);
            Self { inode, is_real: false, id: new_inode_number(), close_event: 0 }
        })
    }
}

impl Drop for Anchor {
    fn drop(&mut self) {
        locks::release(&self.inode, Owner::Description(self.id));
        inotify::event(&self.inode, self.close_event);
    }
}

/// A descriptor for this file left `table`, which ends the POSIX locks that the table has on it.
pub fn descriptor_closed(open: &OpenFile, table: &FdTable) {
    if let Some(anchor) = open.anchor.get().filter(|_| !open.has_flag(O_PATH)) {
        locks::release(&anchor.inode, Owner::of_table(table));
    }
}

/// The inode that a file was opened from, or a stand-in if there is none.
pub(super) fn inode_of(open: &Rc<OpenFile>) -> Rc<Inode> {
    match open.anchor.get() {
        Some(anchor) if anchor.is_real => anchor.inode.clone(),
        _ => {
            let stat = open.file.stat().unwrap_or_default();
            let attributes =
                Attributes { uid: super::access::Credentials::effective().uid, ..Attributes::new(stat.mode, 0) };
            Inode::numbered(stat.inode, Volume::Unnamed, attributes, Body::Foreign(open.clone()))
        }
    }
}

/// What `/proc` shows for a link to this inode, to a thread whose root is `root`.
pub(super) fn describe(root: &Inode, inode: &Rc<Inode>) -> Vec<u8> {
    match &inode.body {
        Body::Foreign(open) => open.file.name(),
        _ if inode.attributes().links == 0 => [&path_from(root, inode), &b" (deleted)"[..]].concat(),
        _ => path_from(root, inode),
    }
}

/// The path of an open file, as the calling thread sees it.
pub fn path_of(open: &Rc<OpenFile>) -> Vec<u8> {
    describe(&Context::current().root(), &inode_of(open))
}

/// Makes an inode that has no name, but is described as if `name` had been removed from `folder`.
pub(super) fn unnamed(folder: Option<Rc<Inode>>, name: &[u8], attributes: Attributes, body: Body) -> Rc<Inode> {
    let inode = Inode::new(folder.as_ref().map_or(Volume::Unnamed, |folder| folder.volume), attributes, body);
    inode.set_place(Some((folder.unwrap_or_else(layout::root), name.into())));
    inode
}
