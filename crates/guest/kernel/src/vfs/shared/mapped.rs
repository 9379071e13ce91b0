//! Writable shared mappings. No message tells of a store, so only a file that no other member can reach may have one.
//!
//! There are such files where the others mount just parts of a volume, such as one file of a project's folder.

use super::{Replica, note_written, unflushed::note_mapping};
use crate::{
    machine,
    prelude::*,
    vfs::{
        Dentry, Last,
        path::join,
        tree::{Inode, Name, Regular},
    },
};

/// No member knows what another reaches through a link, so a volume allows only whichever of these comes first.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) enum Liberty {
    Stores,
    MountsThroughLinks,
}

#[derive(Default)]
pub(super) struct Mapped {
    /// The files whose other copies lack stores, by their numbers.
    files: BTreeMap<u64, Weak<Inode>>,
    /// What has moved with a part that another member mounts. That mount went along.
    moved: Vec<Weak<Dentry>>,
}

fn names(entry: &Rc<Dentry>) -> impl Iterator<Item = Name> {
    entry.ancestry().filter_map(|entry| Some(entry.place()?.1))
}

fn is_within(inner: &[u8], outer: &[u8]) -> bool {
    outer == b"/" || matches!(inner.strip_prefix(outer), Some([] | [b'/', ..]))
}

fn takes_stores(inode: &Inode) -> bool {
    inode.regular().is_some_and(Regular::may_be_stored_to)
}

impl Replica {
    fn do_others_mount(&self, is_such: impl Fn(&[u8]) -> bool) -> bool {
        let boot = machine::boot();
        let mounts = boot.service.mounts.iter().filter(|it| it.shared.is_some_and(|it| it.volume == self.number));
        mounts.flat_map(|mount| &mount.others_parts).any(|part| is_such(part.as_bytes()))
    }

    fn mapped_files(&self) -> Vec<Rc<Inode>> {
        self.mapped.borrow().files.values().filter_map(Weak::upgrade).collect()
    }

    /// Brings the others' copies of a file up to date. While it is mapped, `mv` has to copy it instead.
    fn publish(&self, inode: &Inode) -> Result<()> {
        if takes_stores(inode) {
            return Err(machine::unsupported("sharing a file that has a writable shared mapping", Errno::EXDEV));
        } else if self.mapped.borrow_mut().files.remove(&inode.number).is_some() {
            note_written(inode, 0..inode.regular().map_or(0, Regular::size));
        }
        Ok(())
    }
}

pub fn allow_stores(entry: &Rc<Dentry>) -> Result<()> {
    let (inode, Some(replica)) = (entry.inode(), Replica::of(entry.inode())) else { return Ok(()) };
    let (path, mapped) = (join(names(entry).collect()), &mut *replica.mapped.borrow_mut());
    if inode.attributes().links > u32::from(!entry.is_removed())
        || entry.layers().is_some()
        || replica.do_others_mount(|part| is_within(&path, part))
        || mapped.moved.iter().filter_map(Weak::upgrade).any(|moved| entry.is_within(&moved))
        || !replica.take_liberty(Liberty::Stores)
    {
        return Err(machine::unsupported("a writable shared mapping of a file on a shared volume", Errno::ENODEV));
    }
    if mapped.files.insert(inode.number, Rc::downgrade(inode)).is_none() && mapped.files.len().is_power_of_two() {
        mapped.files.retain(|_, file| file.strong_count() > 0);
    }
    note_mapping(inode);
    Ok(())
}

/// Comes before a file gets a further name, which may later be moved anywhere.
pub fn prepare_link(inode: &Inode) -> Result<()> {
    Replica::of(inode).map_or(Ok(()), |replica| replica.publish(inode))
}

/// Comes before a rename, which may bring files into another member's reach.
pub fn prepare_move(entry: &Rc<Dentry>, to: &Last) -> Result<()> {
    let Some(replica) = Replica::of(entry.inode()) else { return Ok(()) };
    let from = join(names(entry).collect());
    let to = join([to.name.clone()].into_iter().chain(names(&to.folder.dentry)).collect());
    let is_in_moved = |moved: Rc<Dentry>| is_within(&to, &join(names(&moved).collect()));
    if replica.do_others_mount(|part| is_within(&to, part) || is_within(part, &to))
        || replica.mapped.borrow().moved.iter().filter_map(Weak::upgrade).any(is_in_moved)
    {
        let goes_along = |file: &&Rc<Inode>| file.aliases.in_use().iter().any(|name| name.is_within(entry));
        replica.mapped_files().iter().filter(goes_along).try_for_each(|file| replica.publish(file))?;
    }
    if replica.do_others_mount(|part| is_within(part, &from)) {
        let moved = &mut replica.mapped.borrow_mut().moved;
        moved.retain(|other| other.upgrade().is_some_and(|other| !other.is(entry)));
        moved.push(Rc::downgrade(entry));
    }
    Ok(())
}

pub(super) fn is_mapped(inode: &Inode) -> bool {
    Replica::of(inode).is_some_and(|it| it.mapped.borrow().files.contains_key(&inode.number)) && takes_stores(inode)
}
