//! The files of the read-only layers that have several names, as the agent has found them.

use super::Inode;
use crate::prelude::*;
use alloc::ffi::CString;
use lockstep_platform::base::{Layer, Stat};

pub(super) struct Linked {
    /// The path that gives it its number.
    pub first: Vec<u8>,
    /// Those that no folder has taken in yet. They count as links all the same.
    unloaded_names: Cell<u32>,
    /// Its number on the host and its inode, from the loading of one name until that of the last.
    loaded: Cell<Option<(u64, Rc<Inode>)>>,
}

/// Whether it is in the base, and a path as that layer takes it.
type Key = (bool, Vec<u8>);

static BY_PATH: Global<RefCell<BTreeMap<Key, Rc<Linked>>>> = Global::new(RefCell::new(BTreeMap::new()));

pub fn add_hard_link(is_in_base: bool, path: &[u8], first: &[u8]) {
    let ([path, first], mut all) = ([path, first].map(|path| [b"./", path].concat()), BY_PATH.borrow_mut());
    let new = || Rc::new(Linked { first: first.clone(), unloaded_names: 0.into(), loaded: None.into() });
    let file = all.entry((is_in_base, first.clone())).or_insert_with(new).clone();
    file.unloaded_names.update(|count| count + 1);
    all.insert((is_in_base, path), file);
}

/// The disk is new, so no folder has any of their names.
pub fn unload_hard_links() {
    for file in BY_PATH.borrow().values() {
        file.unloaded_names.set(0);
        file.loaded.take();
    }
    BY_PATH.borrow().values().for_each(|file| file.unloaded_names.update(|count| count + 1));
}

/// Takes the numbers that a restored member's files have on this host.
pub(super) fn find_again() {
    for ((is_in_base, path), file) in BY_PATH.borrow().iter().filter(|((_, path), file)| *path == file.first) {
        let layer = if *is_in_base { Layer::Base } else { Layer::Files };
        let number = || Some(layer.describe(&CString::new(path.clone()).ok()?).ok()?.0.st_ino);
        file.loaded.set(file.loaded.take().map(|(before, inode)| (number().unwrap_or(before), inode)));
    }
}

impl Linked {
    pub fn at(layer: Layer, path: &[u8]) -> Option<Rc<Self>> {
        let all = BY_PATH.borrow();
        if all.is_empty() { None } else { all.get(&(layer == Layer::Base, path.into())).cloned() }
    }

    /// The inode for one more of its names, which the caller puts in a folder. `fresh` was just made for that name.
    pub fn load(&self, stat: &Stat, fresh: Rc<Inode>) -> Rc<Inode> {
        let (host_number, inode) = self.loaded.take().unwrap_or_else(|| {
            fresh.edit(|attributes| attributes.links = self.unloaded_names.get());
            (stat.st_ino, fresh.clone())
        });
        inode.edit(|attributes| attributes.links = attributes.links.saturating_sub(1));
        self.unloaded_names.update(|count| count.saturating_sub(1));
        self.loaded.set((self.unloaded_names.get() > 0).then(|| (host_number, inode.clone())));
        // A root folder that is read in place may have been edited since it was searched.
        if host_number == stat.st_ino { inode } else { fresh }
    }
}
