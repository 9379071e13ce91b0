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

/// Which [copy](copy_links) it is in, whether it is of the base, and a path as that layer takes it.
type Key = (u16, bool, Vec<u8>);

static BY_PATH: Global<RefCell<BTreeMap<Key, Rc<Linked>>>> = Global::new(RefCell::new(BTreeMap::new()));

pub fn add_hard_link(is_in_base: bool, path: &[u8], first: &[u8]) {
    let [path, first] = [path, first].map(|path| [b"./", path].concat());
    add((0, is_in_base, path), first);
}

/// Gives a numbered copy of a folder of the base just the links within that folder.
pub(super) fn copy_links(copy: u16, folder: &[u8]) {
    let inside = (0, true, [folder, b"/"].concat())..(0, true, [folder, &[b'/' + 1]].concat());
    let names =
        Vec::from_iter(BY_PATH.borrow().range(inside).map(|((.., path), file)| (path.clone(), file.first.clone())));
    let mut firsts = BTreeMap::new();
    for (path, file) in names {
        add((copy, true, path.clone()), firsts.entry(file).or_insert(path).clone());
    }
}

fn add((copy, is_in_base, path): Key, first: Vec<u8>) {
    let mut all = BY_PATH.borrow_mut();
    let new = || Rc::new(Linked { first: first.clone(), unloaded_names: 0.into(), loaded: None.into() });
    let file = all.entry((copy, is_in_base, first.clone())).or_insert_with(new).clone();
    file.unloaded_names.update(|count| count + 1);
    all.insert((copy, is_in_base, path), file);
}

/// The disk is new, so no folder has any of their names.
pub fn unload_hard_links() {
    BY_PATH.borrow_mut().retain(|(copy, ..), _| *copy == 0);
    for file in BY_PATH.borrow().values() {
        file.unloaded_names.set(0);
        file.loaded.take();
    }
    BY_PATH.borrow().values().for_each(|file| file.unloaded_names.update(|count| count + 1));
}

/// Takes the numbers that a restored member's files have on this host.
pub(super) fn find_again() {
    for ((_, is_in_base, path), file) in BY_PATH.borrow().iter().filter(|((.., path), file)| *path == file.first) {
        let layer = if *is_in_base { Layer::Base } else { Layer::Files };
        let number = || Some(layer.describe(&CString::new(path.clone()).ok()?).ok()?.0.st_ino);
        file.loaded.set(file.loaded.take().map(|(before, inode)| (number().unwrap_or(before), inode)));
    }
}

impl Linked {
    pub fn at(copy: u16, layer: Layer, path: &[u8]) -> Option<Rc<Self>> {
        let all = BY_PATH.borrow();
        if all.is_empty() { None } else { all.get(&(copy, layer == Layer::Base, path.into())).cloned() }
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
