//! Changes to names, sizes, modes, owners and extended attributes that the disk does not have yet.
//!
//! As in ext4's journal, they reach it in order: a commit makes all of them durable, and a power loss undoes the
//! newest few. Each call's change is kept or lost whole.

use super::{Attributes, Inode, Name, disk_clock, durability, held, old_pages::OldPages};
use crate::{prelude::*, time::SECOND_NS};
use core::ops::Range;

/// ext4's default `commit` interval of 5 s, whose timer Linux rounds up to a whole second.
pub(super) const COMMIT_AFTER_NS: u64 = 6 * SECOND_NS;
/// Older changes become durable by themselves, as when a real journal fills up.
const MAX_CHANGES: usize = 16_384;

/// How many changes had been made at some moment.
pub type Position = u64;

/// One name to point at an inode, or to remove.
pub struct Assignment<'a> {
    pub folder: &'a Rc<Inode>,
    pub name: &'a Name,
    pub inode: Option<&'a Rc<Inode>>,
}

/// A name, and what it pointed at.
type Entry = (Rc<Inode>, Name, Option<Rc<Inode>>);

/// The way back from one change. It holds a file only weakly: one that has no name, now or after an undo, is of no account.
pub(super) enum Undo {
    Names(Vec<Entry>),
    Contents {
        file: Weak<Inode>,
        size: u64,
        cut: Range<u64>,
        pages: OldPages,
    },
    /// New blocks read as zeroes until the journal says that they were written.
    Written(Weak<Inode>, Range<u64>),
    Attributes(Weak<Inode>, Attributes),
    Xattr {
        inode: Weak<Inode>,
        name: Vec<u8>,
        value: Option<Vec<u8>>,
    },
}

/// Each change with its time, oldest first.
static CHANGES: Global<RefCell<VecDeque<(u64, Undo)>>> = Global::new(RefCell::new(VecDeque::new()));
static END: Global<Cell<Position>> = Global::new(Cell::new(0));

pub(super) fn end() -> Position {
    END.get()
}

/// Where the changes that are not durable begin.
pub(super) fn start() -> Position {
    end() - CHANGES.borrow().len() as u64
}

/// Makes one call's changes to folders.
pub fn apply(assignments: &[Assignment]) {
    let is_tracked = assignments.iter().any(|assignment| durability::prepare(assignment.folder));
    if let [_, Assignment { folder, name, inode: Some(moved) }] = assignments
        && is_tracked
        && folder.find(name).is_ok_and(|replaced| replaced.is_some())
    {
        durability::write_back_replacement(moved);
    }
    let step = |&Assignment { folder, name, inode }: &Assignment| {
        let before = folder.set_entry(name, inode);
        folder.touch();
        for inode in before.iter().chain(inode) {
            inode.change(|_| ());
            inode.journaled_at.set(end() + 1);
        }
        (folder.clone(), name.clone(), before)
    };
    let entries: Vec<Entry> = assignments.iter().map(step).collect();
    if is_tracked {
        entries.iter().filter_map(|(.., before)| before.as_ref()).for_each(held::note_let_go);
        push(Undo::Names(entries));
    }
}

/// Called before a program changes an inode's mode or owners.
pub fn note_attributes(inode: &Rc<Inode>) {
    if durability::prepare(inode) {
        record(inode, Undo::Attributes(Rc::downgrade(inode), inode.attributes()));
    }
}

/// Called when a program changes an extended attribute, with the value that it had.
pub fn note_xattr(inode: &Rc<Inode>, name: Vec<u8>, value: Option<Vec<u8>>) {
    if durability::prepare(inode) {
        record(inode, Undo::Xattr { inode: Rc::downgrade(inode), name, value });
    }
}

pub(super) fn record(inode: &Inode, undo: Undo) {
    inode.journaled_at.set(end() + 1);
    push(undo);
}

fn push(undo: Undo) {
    while CHANGES.borrow().len() >= MAX_CHANGES && !durability::owe_wait() {
        commit_oldest();
    }
    CHANGES.borrow_mut().push_back((disk_clock::now_ns(), undo));
    END.update(|end| end + 1);
    durability::expect_work_at(disk_clock::cluster_ns() + COMMIT_AFTER_NS);
}

/// When the oldest change is committed by itself.
pub(super) fn due_ns() -> Option<u64> {
    CHANGES.borrow().front().map(|(made_ns, _)| made_ns + COMMIT_AFTER_NS)
}

/// Says whether there was one.
pub(super) fn commit_oldest() -> bool {
    let oldest = CHANGES.borrow_mut().pop_front();
    oldest.is_some()
}

/// Makes every change durable, which frees the files that only the journal still held.
pub(super) fn commit() {
    commit_to(end());
}

pub(super) fn commit_to(position: Position) {
    while start() < position && commit_oldest() {}
}

/// Undoes the changes from `kept` on, and makes the others durable. Only if `may_zero` can a size outlast its data.
pub(super) fn roll_back(kept: Position, may_zero: bool) -> Result<()> {
    let first_lost = (kept - start()) as usize;
    for (_, undo) in CHANGES.take().drain(first_lost..).rev() {
        match undo {
            Undo::Names(entries) => {
                for (folder, name, before) in entries.iter().rev() {
                    folder.set_entry(name, before.as_ref());
                    before.as_deref().and_then(Inode::regular).inspect(|file| file.set_removed(false));
                }
            }
            Undo::Contents { file, size, cut, pages } => {
                file.upgrade().as_deref().and_then(Inode::regular).map_or(Ok(()), |it| it.undo(size, &cut, &pages))?;
            }
            Undo::Written(file, range) => {
                let file = file.upgrade().filter(|_| may_zero);
                file.as_deref().and_then(Inode::regular).map_or(Ok(()), |file| file.extent.discard(range))?;
            }
            Undo::Xattr { inode, name, value } => {
                let Some(inode) = inode.upgrade() else { continue };
                let mut all = inode.extras().xattrs.borrow_mut();
                all.remove(&name);
                all.extend(value.map(|value| (name, value)));
            }
            Undo::Attributes(inode, Attributes { mode, uid, gid, .. }) => {
                inode.upgrade().inspect(|inode| inode.edit(|now| (now.mode, now.uid, now.gid) = (mode, uid, gid)));
            }
        }
    }
    Ok(())
}
