//! The places of a waiting service's mounts in shared volumes. Docker makes them at the start, so until then only this
//! member sees them. They are in no folder's entries: a walk and a listing find them here, and no change does.

use crate::{
    prelude::*,
    vfs::{
        Dentry, Path,
        tree::{Inode, Listed},
    },
};

static PLACES: Global<RefCell<Vec<Path>>> = Global::new(RefCell::new(Vec::new()));

pub fn add(folder: &Path, name: &[u8], inode: Rc<Inode>) -> Path {
    let place = folder.with(folder.dentry.unlisted_child(name, inode));
    PLACES.borrow_mut().push(place.clone());
    place
}

pub fn exist() -> bool {
    !PLACES.borrow().is_empty()
}

pub fn take() -> Vec<Path> {
    PLACES.take()
}

fn those_in(folder: &Inode) -> Vec<Rc<Dentry>> {
    let is_in = |entry: &Rc<Dentry>| entry.parent().is_some_and(|above| above.inode().is(folder));
    PLACES.borrow().iter().map(|place| place.dentry.clone()).filter(is_in).collect()
}

#[inline]
pub fn find(folder: &Inode, name: &[u8]) -> Option<Rc<Dentry>> {
    let entries = (folder.volume.is_shared() && exist()).then(|| those_in(folder))?;
    entries.into_iter().find(|entry| entry.has_name(|own| own == name))
}

impl Path {
    /// What a name in this folder leads to, with what is mounted there.
    #[inline]
    pub fn shown_child(&self, name: &[u8]) -> Result<Option<Self>> {
        let place = find(self.inode(), name).map(|place| self.with(place));
        Ok(place.map_or_else(|| self.child(name), |place| Ok(Some(place)))?.map(Self::topmost))
    }
}

/// Adds them to a folder's listing, which is in the order of its names.
pub fn join(folder: &Inode, listing: &mut Vec<Listed>) {
    for entry in those_in(folder) {
        if let Some((_, name)) = entry.place()
            && let Err(index) = listing.binary_search_by(|it| it.name.cmp(&name))
        {
            listing.insert(index, Listed { name, number: entry.inode().number, kind: entry.inode().kind() });
        }
    }
}
