//! Listing a folder in pieces, with positions that keep their meaning on another descriptor.
//!
//! Entries come in the order of their names, and the position after one is a hash of its name. Those of `.`, `..` and
//! generated entries are plain counts.

use super::{
    Dentry,
    tree::{Inode, Listed, Name, hash_name},
};
use crate::{prelude::*, sched::off_the_clock_if_many};
use core::ops::Range;
use linux_raw_sys::general::S_IFDIR;

const DOTS: usize = 2;
const HASHES: Range<u64> = 1 << 61..1 << 62;
const MAX_REMOVED_NAMES: usize = 65_536;

/// The names that were removed last, oldest first, since a position may come after one of them.
static REMOVED: Global<RefCell<VecDeque<(u64, Name)>>> = Global::new(RefCell::new(VecDeque::new()));

fn position_after(name: &[u8]) -> u64 {
    HASHES.start | hash_name(0xcbf2_9ce4_8422_2325, name) & (HASHES.start - 1)
}

pub(super) fn note_removed(name: &Name) {
    let mut removed = REMOVED.borrow_mut();
    if removed.len() == MAX_REMOVED_NAMES {
        removed.pop_front();
    }
    removed.push_back((position_after(name), name.clone()));
}

/// A folder's entries as they were when listing began. Linux makes no such copy, so a program pays only for those that it takes.
pub(super) struct Listing {
    entries: Vec<Listed>,
    /// The last position that was given, and the index of the entry that follows it.
    last: (u64, usize),
}

impl Listing {
    pub fn new(folder: &Dentry) -> Result<Self> {
        let dot = |name: &[u8], inode: &Inode| Listed { name: name.into(), number: inode.number, kind: S_IFDIR };
        let (own, above) = (folder.own_inode(), folder.parent());
        let dots = [dot(b".", own), dot(b"..", above.as_ref().map_or(own, |above| above.own_inode()))];
        let copy = || Ok(Self { entries: dots.into_iter().chain(own.list()?).collect(), last: (0, 0) });
        off_the_clock_if_many(own.known_names(), copy)
    }

    /// Offers the entries from a position on, each with the position after it, until `take` declines one.
    pub fn offer(
        &mut self,
        folder: &Dentry,
        position: &Cell<u64>,
        mut take: impl FnMut(&Listed, u64) -> Result<bool>,
    ) -> Result<()> {
        let is_counted = folder.inode().directory()?.generator().is_some();
        for (index, entry) in self.entries.iter().enumerate().skip(self.index_at(position.get())) {
            if index >= DOTS && folder.own_inode().has_lost(&entry.name) {
                continue;
            }
            let next = if index < DOTS || is_counted { index as u64 + 1 } else { position_after(&entry.name) };
            if !take(entry, next)? {
                break;
            }
            position.set(next);
            self.last = (next, index + 1);
        }
        Ok(())
    }

    /// If the name before a position is forgotten, entries come twice rather than never.
    fn index_at(&self, position: u64) -> usize {
        match position {
            _ if position == self.last.0 => return self.last.1,
            _ if !HASHES.contains(&position) => return position as usize,
            _ => {}
        }
        let named = &self.entries[DOTS..];
        let after_removed = || {
            let removed = REMOVED.borrow();
            let (_, name) = removed.iter().rfind(|(after, _)| *after == position)?;
            Some(named.partition_point(|entry| entry.name <= *name))
        };
        off_the_clock_if_many(named.len() + REMOVED.borrow().len(), || {
            let present = named.iter().position(|entry| position_after(&entry.name) == position);
            DOTS + present.map(|index| index + 1).or_else(after_removed).unwrap_or(0)
        })
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        off_the_clock_if_many(self.entries.len(), || self.entries = Vec::new());
    }
}
