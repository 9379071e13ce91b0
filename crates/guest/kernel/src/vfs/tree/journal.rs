//! Changes to folders that no flush has covered yet, so that a power loss can undo them.
//!
//! A flush makes durable what every common Linux file system does, and no more: all of a
//! flushed folder's entries, the name of a flushed file, and the names of the folders above them.
//! A rename is kept or lost whole.

use super::{Inode, Name, durability};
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
    if durability::is_tracked() && change.iter().any(|step| step.folder.volume.is_disk()) {
        change.iter().filter_map(|step| step.before.as_deref()).for_each(durability::trim);
        let mut unflushed = UNFLUSHED.borrow_mut();
        if unflushed.len() == MAX_CHANGES {
            unflushed.pop_front();
        }
        unflushed.push_back(change);
    }
}

/// Which earlier changes must be durable, given the later ones that are.
#[derive(Default)]
struct Cover {
    /// Every change that gave these inodes a name.
    placed: BTreeSet<u64>,
    /// Every change in these folders.
    folders: BTreeSet<u64>,
    /// Every change to these names.
    names: BTreeSet<(u64, Name)>,
    /// Every move of a folder. Keeping one and undoing an earlier one could put a folder inside itself.
    folder_moves: bool,
}

fn moves_folder(change: &[Step]) -> bool {
    change.len() > 1 && change.iter().any(|step| step.before.as_ref().is_some_and(|inode| inode.is_directory()))
}

impl Cover {
    fn includes(&self, change: &[Step]) -> bool {
        let includes_step = |step: &Step| {
            self.folders.contains(&step.folder.number)
                || step.after.is_some_and(|number| self.placed.contains(&number))
                || self.names.contains(&(step.folder.number, step.name.clone()))
        };
        self.folder_moves && moves_folder(change) || change.iter().any(includes_step)
    }

    fn widen(&mut self, change: &[Step]) {
        self.folder_moves |= moves_folder(change);
        for step in change {
            self.placed.extend(step.folder.ancestry().map(|inode| inode.number).chain(step.after));
            self.names.insert((step.folder.number, step.name.clone()));
            // What left a folder before its removal must not go back into it.
            let before = step.before.as_ref().map(|inode| inode.number);
            self.folders.extend(before.filter(|_| change.iter().all(|other| other.after != before)));
        }
    }
}

/// Makes durable the changes that a flush of `flushed` covers, with the earlier ones that they build on.
pub fn commit(flushed: &Rc<Inode>) {
    let mut unflushed = UNFLUSHED.borrow_mut();
    let new_names = flushed.ancestry().filter(|inode| inode.journaled.name.take()).count();
    if !flushed.journaled.entries.take() && new_names == 0 {
        return;
    }
    let mut cover = Cover::default();
    cover.placed.extend(flushed.ancestry().map(|inode| inode.number));
    cover.folders.insert(flushed.number);
    let mut remaining = VecDeque::new();
    while let Some(change) = unflushed.pop_back() {
        if cover.includes(&change) { cover.widen(&change) } else { remaining.push_front(change) }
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
