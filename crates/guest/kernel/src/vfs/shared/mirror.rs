//! Making another member's changes in this one's copy, with all that programs here would see of them.

use super::{
    Replica,
    changes::{Change, Entry},
};
use crate::{
    prelude::*,
    vfs::{
        Dentry, Last, Mount, inotify, locks, names,
        tree::{Attributes, Inode, NO_CAP},
    },
};
use linux_raw_sys::general::IN_ATTRIB;

pub(super) fn last(folder: Rc<Dentry>, name: &[u8]) -> Last {
    Last { folder: Mount::internal().root().with(folder), name: name.into(), slash: false }
}

impl Replica {
    pub(super) fn mirror(&self, change: Change, from: u16) {
        // The sender has found room for it.
        let cap = &self.root.volume().quota.cap_bytes;
        let cap_bytes = cap.replace(NO_CAP);
        self.is_mirroring.set(true);
        self.make(change, from).expect("the copies of a shared volume are alike");
        self.is_mirroring.set(false);
        cap.set(cap_bytes);
    }

    fn make(&self, change: Change, from: u16) -> Result<()> {
        let place = |(folder, name): Entry| {
            self.known.borrow().entries.get(&folder).map(|folder| last(folder.clone(), &name)).ok_or(Errno::ENOENT)
        };
        match change {
            Change::Add(entry, id, None) => {
                let inode = self.inode(id).ok_or(Errno::ENOENT)?;
                inotify::own_event(&inode, IN_ATTRIB);
                place(entry)?.add(&inode)?;
            }
            Change::Add(entry, id, Some((mode, shape))) => {
                let volume = self.root.volume();
                let inode = Inode::charged(volume, Attributes::new(mode, 0), shape.body(volume))?;
                self.known.borrow_mut().add(id, &inode);
                place(entry)?.add(&inode)?;
            }
            Change::Remove(entry) => {
                let last = place(entry)?;
                names::take_out(&last, &last.find()?.ok_or(Errno::ENOENT)?);
            }
            Change::Move { from, to, exchange } => {
                let (from, to) = (place(from)?, place(to)?);
                names::shift(&from, &to, &from.find()?.ok_or(Errno::ENOENT)?, to.find()?.as_ref(), exchange);
            }
            Change::Event(id, entry, mask) => {
                // A close needs no lease, so the name may have gone meanwhile.
                let named = entry.and_then(|entry| place(entry).ok()?.find().ok()?).map(|found| found.dentry);
                let other = || self.inode(id)?.aliases.in_use().pop();
                named
                    .filter(|it| self.id(it.inode()) == Some(id))
                    .or_else(other)
                    .inspect(|it| inotify::event(it, mask));
            }
            Change::Liberty(liberty) => self.liberty.set(Some(liberty)),
            Change::Uses(id, uses) => _ = self.record_uses(id, from, uses),
            Change::Cut(id, _) | Change::Write(id, ..) | Change::Status { id, .. } | Change::Locks(id, _) => {
                // One that has no name is here only while a program has it open.
                self.inode(id).map_or(Ok(()), |inode| change_inode(&inode, change, from))?;
            }
        }
        Ok(())
    }
}

fn change_inode(inode: &Rc<Inode>, change: Change, from: u16) -> Result<()> {
    match (change, inode.regular()) {
        (Change::Cut(_, range), Some(file)) => file.punch_hole(inode, range)?,
        (Change::Write(_, offset, bytes), Some(file)) => {
            _ = file.write(inode, offset, bytes.len(), &mut Reader::kernel(bytes))?
        }
        (Change::Status { attributes, size, xattrs, .. }, file) => {
            file.filter(|file| file.size() != size).map_or(Ok(()), |file| file.resize(inode, size))?;
            inode.edit(|own| *own = Attributes { links: own.links, ..attributes });
            inode.extras().xattrs.replace(xattrs);
        }
        (Change::Locks(_, held), _) => locks::set_remote(inode, from, held),
        _ => return Err(Errno::EINVAL),
    }
    Ok(())
}
