//! Where a thread stands in the tree.

use super::{Mount, Path};
use crate::{fs, prelude::*, process};

/// A root, a working folder and a umask. Threads share one under `CLONE_FS`.
#[derive(Clone)]
pub struct Context {
    root: RefCell<Path>,
    working: RefCell<Path>,
    umask: Cell<u32>,
}

impl Context {
    /// That of a command that the machine starts.
    pub fn initial() -> Self {
        Self::at(fs::initial_namespace().root())
    }

    /// That of a thread that has ended, which keeps no mount busy.
    pub fn nowhere() -> Self {
        Self::at(Mount::internal().root())
    }

    fn at(root: Path) -> Self {
        let root = RefCell::new(root);
        Self { working: root.clone(), root, umask: Cell::new(0o022) }
    }

    pub(super) fn current() -> Rc<Self> {
        process::current().fs()
    }

    pub fn root(&self) -> Path {
        self.root.borrow().clone()
    }

    pub(super) fn set_root(&self, root: Path) {
        self.root.replace(root);
    }

    pub fn working(&self) -> Path {
        self.working.borrow().clone()
    }

    pub fn set_working(&self, working: Path) {
        self.working.replace(working);
    }

    /// Moves the root and the working folder, each to where `to` says, if it says.
    pub(super) fn relocate(&self, to: impl Fn(&Path) -> Option<Path>) {
        for path in [&self.root, &self.working] {
            let moved = to(&path.borrow());
            drop(moved.map(|moved| path.replace(moved)));
        }
    }

    pub fn umask(&self) -> u32 {
        self.umask.get()
    }

    pub(super) fn replace_umask(&self, umask: u32) -> u32 {
        self.umask.replace(umask & 0o777)
    }
}
