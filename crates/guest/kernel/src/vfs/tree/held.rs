//! Who can still reach a file that has no name.

use super::{
    Inode,
    durability::{self, Chore},
};
use crate::prelude::*;

/// A way to an inode other than a folder's entry: a path through it, and so a mount or an open file, or an overlay's stack.
pub struct Held(Rc<Inode>);

impl From<Rc<Inode>> for Held {
    fn from(inode: Rc<Inode>) -> Self {
        inode.regular().inspect(|file| file.holders.update(|count| count + 1));
        Self(inode)
    }
}

impl core::ops::Deref for Held {
    type Target = Rc<Inode>;

    fn deref(&self) -> &Rc<Inode> {
        &self.0
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.regular().inspect(|file| file.holders.update(|count| count - 1));
        note_let_go(self);
    }
}

pub(super) fn is_unreachable(inode: &Inode) -> bool {
    inode.attributes().links == 0 && inode.regular().is_some_and(|file| file.holders.get() == 0)
}

/// An inode has lost a name or a holder.
pub(super) fn note_let_go(inode: &Rc<Inode>) {
    if is_unreachable(inode) && inode.volume.is_disk() {
        durability::defer(Chore::Trim(Rc::downgrade(inode)));
    }
}
