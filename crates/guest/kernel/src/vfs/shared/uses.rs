//! Which members run a file, and which have it open for writing. As on one host, each keeps out the other.

use super::{Id, Replica, changes::Change, lease::Message};
use crate::{machine, prelude::*, vfs::tree::Inode};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Uses {
    pub is_run: bool,
    pub is_written: bool,
}

/// What each member, this one too, has last said of each file that it uses.
pub(super) type Told = BTreeMap<(Id, u16), Uses>;

impl Uses {
    fn here(inode: &Inode) -> Self {
        let file = inode.regular();
        file.map(|file| Self { is_run: file.runners.get() > 0, is_written: file.writers.get() > 0 }).unwrap_or_default()
    }

    /// Those of all members together.
    pub fn of(inode: &Inode) -> Self {
        let mut all = Self::here(inode);
        if let Some((replica, id)) = Replica::knowing(inode) {
            let told = replica.uses.borrow();
            for (_, other) in told.range((id, 0)..=(id, u16::MAX)).filter(|((_, by), _)| *by != machine::boot().index) {
                all = Self { is_run: all.is_run || other.is_run, is_written: all.is_written || other.is_written };
            }
        }
        all
    }
}

impl Replica {
    /// Says whether that is news.
    pub(super) fn record_uses(&self, id: Id, member: u16, uses: Uses) -> bool {
        let told = &mut *self.uses.borrow_mut();
        let before = if uses == Uses::default() { told.remove(&(id, member)) } else { told.insert((id, member), uses) };
        before.unwrap_or_default() != uses
    }

    pub(super) fn send_uses(&self, id: Id) {
        let uses = self.inode(id).as_deref().map(Uses::here).unwrap_or_default();
        if self.record_uses(id, machine::boot().index, uses) {
            self.send(&Message::Change(Change::Uses(id, uses)));
        }
    }
}

/// A use may end at any time. Another member that has the lease then asks nobody, so it must hear of that at once.
pub fn note_uses(inode: &Inode) {
    if let Some((replica, id)) = Replica::knowing(inode) {
        super::unflushed::note_use(inode);
        replica.unsent.borrow_mut().used.insert(id);
        if !replica.lease.is_here() {
            replica.send_changes();
            replica.post();
        }
    }
}
