//! Where a thread stands in the tree.

use super::{layout, tree::Inode};
use crate::prelude::*;
use crate::process;

/// A root, a working folder and a umask. Threads share one under `CLONE_FS`.
#[derive(Clone)]
pub struct Context {
    root: RefCell<Rc<Inode>>,
    working: RefCell<Rc<Inode>>,
    umask: Cell<u32>,
}

impl Context {
    /// That of a command that the machine starts: in the boot's working folder.
    pub fn initial() -> Self {
        Self {
            root: RefCell::new(layout::root()),
            working: RefCell::new(layout::working_folder()),
            umask: Cell::new(0o022),
        }
    }

    pub(super) fn current() -> Rc<Self> {
        process::current().fs()
    }

    pub(super) fn root(&self) -> Rc<Inode> {
        self.root.borrow().clone()
    }

    pub(super) fn set_root(&self, root: Rc<Inode>) {
        self.root.replace(root);
    }

    pub(super) fn working(&self) -> Rc<Inode> {
        self.working.borrow().clone()
    }

    pub(super) fn set_working(&self, working: Rc<Inode>) {
        self.working.replace(working);
    }

    pub(super) fn umask(&self) -> u32 {
        self.umask.get()
    }

    pub(super) fn replace_umask(&self, umask: u32) -> u32 {
        self.umask.replace(umask & 0o777)
    }
}
