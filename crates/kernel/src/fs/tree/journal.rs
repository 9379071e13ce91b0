//! Changes to folders that no flush has covered yet, so that a power loss can undo them.
//!
//! A flush makes durable what every common Linux file system does, and no more: all of a
//! flushed folder's entries, the name of a flushed file, and the names of the folders above them.
//! A rename is kept or lost whole.

use super::{Inode, Name, Volume, durability};
use crate::prelude::*;
use alloc::collections::BTreeSet;

/// Older changes become durable by themselves, as when a real journal fills up.
const MAX_CHANGES: usize = 4096;

/// One name to point at an inode, or to remove.
pub struct Assignment<'a> {
    pub folder: &'a Rc<Inode>,
    pub name: &'a Name,
    pub inode: Option<&'a Rc<Inode>>,
}

/// What the journal may hold about one inode, so that most flushes need not read it.
#[derive(Default)]
pub(super) struct Journaled {
    name: Cell<bool>,
    entries: Cell<bool>,
}

struct Step {
    folder: Rc<Inode>,
    name: Name,
    before: Option<Rc<Inode>>,
    after: Option<u64>,
}

/// Each change is all of one call's steps, oldest change first.
static UNFLUSHED: Global<RefCell<VecDeque<Vec<Step>>>> = Global::new(RefCell::new(VecDeque::new()));

/// Makes one call's changes to folders.
pub fn apply(assignments: &[Assignment]) {
    let step = |&Assignment { folder, name, inode }: &Assignment| {
        let before = folder.set_entry(name, inode);
        folder.touch();
        folder.journaled.entries.set(true);
        inode.inspect(|inode| inode.journaled.name.set(true));
        for inode in before.iter().chain(inode) {
            inode.change(|_| ());
        }
        Step { folder: folder.clone(), name: name.clone(), before, after: inode.map(|inode| inode.number) }
    };
    let change: Vec<Step> = assignments.iter().map(step).collect();
    if durability::is_tracked() && change.iter().any(|step| step.folder.volume == Volume::Disk) {
        change.iter().filter_map(|step| step.before.as_deref()).for_each(durability::trim);
        let mut unflushed = UNFLUSHED.borrow_mut();
        if unflushed.len() == MAX_CHANGES {
            unflushed.pop_front();
        }
        unflushed.push_back(change);
    }
}

/// Makes durable the changes that a flush of `flushed` covers, with the earlier ones that they build on.
pub fn commit(flushed: &Rc<Inode>) {
    let mut unflushed = UNFLUSHED.borrow_mut();
    let new_names = flushed.ancestry().filter(|inode| inode.journaled.name.take()).count();
    if !flushed.journaled.entries.take() && new_names == 0 {
        return;
    }
    let mut inodes: BTreeSet<u64> = flushed.ancestry().map(|inode| inode.number).collect();
    let mut names: BTreeSet<(u64, Name)> = BTreeSet::new();
    let mut remaining = VecDeque::new();
    while let Some(change) = unflushed.pop_back() {
        let covered = change.iter().any(|step| {
            step.folder.is(flushed)
                || step.after.is_some_and(|number| inodes.contains(&number))
                || names.contains(&(step.folder.number, step.name.clone()))
        });
        if !covered {
            remaining.push_front(change);
            continue;
        }
        for step in change {
            inodes.extend(step.folder.ancestry().map(|inode| inode.number).chain(step.after));
            names.insert((step.folder.number, step.name));
        }
    }
    *unflushed = remaining;
}

/// Makes every change durable, which frees the files that only the journal still held.
pub fn commit_all() {
    drop(UNFLUSHED.take());
}

/// Undoes every change that is not durable.
pub fn roll_back() {
    for step in UNFLUSHED.take().into_iter().flatten().rev() {
        step.folder.set_entry(&step.name, step.before.as_ref());
    }
}
