//! What the holder of a volume has changed. Names are sent in the order of their changes, and contents as they then are.

use super::{Id, Replica, lease::Message, mapped::Liberty, note_request, pieces};
use crate::{
    machine,
    prelude::*,
    vfs::{
        Dentry, Last, Volume,
        locks::{self, Claim},
        tree::{Attributes, Body, Directory, Inode, Regular},
    },
};
use core::ops::Range;
use linux_raw_sys::general::{IN_ATTRIB, IN_CLOSE_WRITE, IN_MODIFY};
use lockstep_device::DiskRequest;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// A folder, and a name in it.
pub(super) type Entry = (Id, Vec<u8>);

#[derive(Serialize, Deserialize)]
pub(super) enum Change<'a> {
    /// With a shape, the inode is new.
    Add(Entry, Id, Option<(u32, Shape)>),
    Remove(Entry),
    Move {
        from: Entry,
        to: Entry,
        exchange: bool,
    },
    /// It reads as zeroes, unless it has been written since.
    Cut(Id, Range<u64>),
    Write(Id, u64, #[serde(serialize_with = "lockstep_device::whole")] &'a [u8]),
    Status {
        id: Id,
        attributes: Attributes,
        size: u64,
        xattrs: BTreeMap<Vec<u8>, Vec<u8>>,
    },
    /// What watchers are to hear of, and the name by which the inode was reached.
    Event(Id, Option<Entry>, u32),
    /// All that the sender has on it, or waits for.
    Locks(Id, Vec<Claim>),
    Uses(Id, super::Uses),
    Liberty(Liberty),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Shape {
    Folder,
    File,
    Link(Vec<u8>),
    Device(u64),
    Fifo,
    Socket,
}

impl Shape {
    pub(super) fn of(inode: &Inode) -> Self {
        match &inode.body {
            Body::Directory(_) => Self::Folder,
            Body::Regular(_) => Self::File,
            Body::Symlink(target) => Self::Link(target.to_vec()),
            Body::Device(device) => Self::Device(*device),
            Body::Fifo(_) => Self::Fifo,
            _ => Self::Socket,
        }
    }

    pub(super) fn body(self, volume: &Volume) -> Body {
        match self {
            Self::Folder => Body::Directory(Directory::empty()),
            Self::File => Body::Regular(Regular::empty(volume)),
            Self::Link(target) => Body::Symlink(target.into()),
            Self::Device(device) => Body::Device(device),
            Self::Fifo => Body::Fifo(Default::default()),
            Self::Socket => Body::Socket,
        }
    }
}

#[derive(Default)]
pub(super) struct Unsent {
    in_order: Vec<Change<'static>>,
    /// Those whose status has changed, with what was written to them. Another member may have one open that has no name left.
    inodes: BTreeMap<Id, (Rc<Inode>, RangeSet<u64>)>,
    /// Each inode's last event since a name changed. Watchers need not hear of it twice.
    last_events: BTreeMap<Id, (Option<Entry>, u32)>,
    pub(super) used: alloc::collections::BTreeSet<Id>,
}

impl Replica {
    #[cold]
    fn note(&self, inode: &Inode, written: Range<u64>) -> Option<Id> {
        note_request(inode, DiskRequest::Change);
        self.add_unsent(inode, written)
    }

    fn add_unsent(&self, inode: &Inode, written: Range<u64>) -> Option<Id> {
        let (id, inodes) = (self.id(inode).filter(|_| !self.is_mirroring.get())?, &mut self.unsent.borrow_mut().inodes);
        let (_, ranges) = inodes.entry(id).or_insert((self.inode(id)?, RangeSet::new()));
        ranges.extend(Some(written).filter(|range| !range.is_empty()));
        self.lease.send_soon();
        Some(id)
    }

    #[cold]
    fn note_names(&self, names: &[(&Last, Option<&Rc<Inode>>)]) -> Option<()> {
        let entry = |last: &Last| Some((self.note(last.folder.inode(), 0..0)?, last.name.to_vec()));
        let mut locks = None;
        let change = match *names {
            [(from, swapped), (to, _)] => {
                Change::Move { from: entry(from)?, to: entry(to)?, exchange: swapped.is_some() }
            }
            [(last, Some(inode))] => {
                let (entry, known) = (entry(last)?, self.id(inode));
                let id = known.unwrap_or((machine::boot().index, inode.number));
                if inode.is_directory() {
                    note_request(last.folder.inode(), DiskRequest::Room);
                }
                if known.is_none() {
                    self.known.borrow_mut().add(id, inode);
                    // It may have been written, locked or run before it had a name.
                    locks = Some(locks::own(inode)).filter(|own| !own.is_empty()).map(|own| Change::Locks(id, own));
                    self.unsent.borrow_mut().used.insert(id);
                    self.add_unsent(inode, 0..inode.regular().map_or(0, Regular::size));
                }
                Change::Add(entry, id, known.is_none().then(|| (inode.attributes().mode, Shape::of(inode))))
            }
            _ => Change::Remove(entry(names[0].0)?),
        };
        self.unsent.borrow_mut().in_order.extend([change].into_iter().chain(locks));
        names.iter().for_each(|(last, _)| super::unflushed::note_name(last.folder.inode()));
        let changed = names.iter().flat_map(|(last, inode)| [last.folder.inode()].into_iter().chain(*inode));
        changed.for_each(|inode| super::note_reshaped(inode));
        Some(())
    }

    /// Says whether the volume has it now. It must be this member's turn.
    pub(super) fn take_liberty(&self, liberty: Liberty) -> bool {
        if self.liberty.get().is_none() {
            self.liberty.set(Some(liberty));
            self.unsent.borrow_mut().in_order.push(Change::Liberty(liberty));
        }
        self.liberty.get() == Some(liberty)
    }

    pub(super) fn send_changes(&self) {
        let (Unsent { in_order, inodes, used, .. }, send) =
            (self.unsent.take(), |change: Change| self.send(&Message::Change(change)));
        in_order.into_iter().for_each(send);
        for (id, (inode, written)) in inodes {
            for (file, range) in inode.regular().into_iter().cycle().zip(written) {
                pieces(file, range).for_each(|(offset, bytes)| send(Change::Write(id, offset, &bytes)));
            }
            let xattrs = inode.extras_if_any().map(|extras| extras.xattrs.borrow().clone()).unwrap_or_default();
            let (attributes, size) = (inode.attributes(), inode.regular().map_or(0, Regular::size));
            send(Change::Status { id, attributes, size, xattrs });
        }
        used.into_iter().for_each(|id| self.send_uses(id));
    }
}

#[inline]
pub fn note_attributes(inode: &Inode) {
    Replica::of(inode).and_then(|replica| replica.add_unsent(inode, 0..0));
}

#[inline]
pub fn note_written(inode: &Inode, range: Range<u64>) {
    Replica::of(inode).and_then(|replica| replica.note(inode, range));
}

pub fn note_cut(inode: &Rc<Inode>, range: &Range<u64>) {
    if let Some(replica) = Replica::of(inode)
        && let Some(id) = replica.note(inode, 0..0).filter(|_| !range.is_empty())
    {
        replica.unsent.borrow_mut().in_order.push(Change::Cut(id, range.clone()));
        super::note_write(inode);
        super::note_reshaped(inode);
    }
}

/// Called just before names are pointed at inodes or at nothing. Two are a rename's.
#[inline]
pub fn note_names(names: &[(&Last, Option<&Rc<Inode>>)]) {
    Replica::of(names[0].0.folder.inode()).and_then(|replica| replica.note_names(names));
}

/// Called as this member's own watchers are told. Those of the others hear of the events that come with a change.
#[inline]
pub fn note_event(entry: &Dentry, mask: u32) {
    if mask & (IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE) != 0
        && let Some((replica, id)) = Replica::knowing(entry.inode()).filter(|(it, _)| !it.is_mirroring.get())
    {
        let name = entry.place().and_then(|(folder, name)| Some((replica.id(folder.inode())?, name.to_vec())));
        let (unsent, event) = (&mut *replica.unsent.borrow_mut(), (name, mask));
        if unsent.last_events.get(&id) != Some(&event) {
            unsent.in_order.push(Change::Event(id, event.0.clone(), mask));
            unsent.last_events.insert(id, event);
            replica.lease.send_soon();
        }
    }
}

/// Called once a new name has its entry, and once that is removed.
pub fn note_entry(entry: &Rc<Dentry>) {
    if let Some((replica, id)) = Replica::knowing(entry.inode()) {
        let entries = &mut replica.known.borrow_mut().entries;
        if !entry.is_removed() {
            entries.insert(id, entry.clone());
        } else if entries.get(&id).is_some_and(|kept| kept.is(entry)) {
            entries.remove(&id);
        }
    }
}

/// A lock is taken under the lease, and may end at any time. Those who wait for it must hear of that at once.
pub fn note_locks(inode: &Inode) {
    if let Some((replica, id)) = Replica::knowing(inode) {
        replica.send_changes();
        replica.send(&Message::Change(Change::Locks(id, locks::own(inode))));
        replica.post();
    }
}
