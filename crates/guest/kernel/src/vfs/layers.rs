//! Files that are made of layers, as in overlayfs: any number that are only read, and one above them that takes every change.
//!
//! Each has an inode of its own, which holds its locks and watches. Its contents and attributes are those of its top
//! layer. The upper layer is stored as Linux stores it, since container runtimes read and write it directly: a removed
//! name is a whiteout, and a folder that hides those below it is opaque.

use super::{
    Dentry, Path, Volume, path_faults,
    tree::{
        Attributes, Body, Directory, Held, Inode, Listed, Name, Regular, durability,
        journal::{self, Assignment},
        now_ns,
    },
};
use crate::{io::pipe::Fifo, prelude::*};
use alloc::collections::BTreeSet;
use core::cell::OnceCell;
use linux_raw_sys::general::S_IFCHR;

/// Extended attributes that start so belong to the layers, and are not shown through them.
pub const PRIVATE_XATTRS: &[u8] = b"trusted.overlay.";
const OPAQUE: &[u8] = b"trusted.overlay.opaque";
const COPY_CHUNK_BYTES: usize = 128 << 10;

pub struct Layers {
    upper: OnceCell<Held>,
    /// From the top down. Only a folder has more than one.
    lowers: Vec<Held>,
    /// The entries that have been looked up, so that each keeps its inode.
    pub(super) children: RefCell<BTreeMap<Name, Rc<Inode>>>,
    /// Its share of the top layer's count of open files.
    pub(super) opens: Cell<u32>,
    /// A FIFO's pipe, which is none of its layers'.
    pub(super) fifo: OnceCell<Fifo>,
}

pub fn is_whiteout(mode: u32, body: &Body) -> bool {
    mode & linux_raw_sys::general::S_IFMT == S_IFCHR && matches!(body, Body::Device(0))
}

fn is_opaque(folder: &Inode) -> bool {
    folder.extras_if_any().is_some_and(|extras| extras.xattrs.borrow().get(OPAQUE).is_some_and(|value| value == b"y"))
}

/// Makes an inode of these layers, of which there is at least one.
pub fn stack(volume: &Rc<Volume>, upper: Option<Rc<Inode>>, lowers: Vec<Rc<Inode>>) -> Rc<Inode> {
    let upper = upper.map(Held::from).map_or_else(OnceCell::new, OnceCell::from);
    let (lowers, (children, opens, fifo)) = (lowers.into_iter().map(Held::from).collect(), Default::default());
    let layers = Box::new(Layers { upper, lowers, children, opens, fifo });
    Inode::numbered(layers.top().number, volume, Attributes::new(0, 0), Body::Layered(layers))
}

/// The one inode that `volume` has for a file of its upper layer, by whichever name that is reached.
fn stack_once(volume: &Rc<Volume>, upper: Rc<Inode>) -> Rc<Inode> {
    let stacks = upper.extras_if_any().map(|extras| extras.stacks.borrow().clone()).unwrap_or_default();
    stacks.iter().filter_map(Weak::upgrade).find(|known| known.volume.is(volume)).unwrap_or_else(|| {
        let stacked = stack(volume, Some(upper.clone()), Vec::new());
        if upper.attributes().links > 1 {
            let mut stacks = upper.extras().stacks.borrow_mut();
            stacks.retain(|known| known.strong_count() > 0);
            stacks.push(Rc::downgrade(&stacked));
        }
        stacked
    })
}

/// What a name is in each of these folders, from the top down to the first that hides the rest. Each comes with its folder's index.
fn find_in<'a>(folders: impl Iterator<Item = &'a Rc<Inode>>, name: &[u8]) -> Result<Vec<(usize, Rc<Inode>)>> {
    let mut found = Vec::new();
    for (index, folder) in folders.enumerate() {
        let Some(inode) = folder.find(name)? else { continue };
        if is_whiteout(inode.kind(), &inode.body) || !found.is_empty() && !inode.is_directory() {
            break;
        }
        let is_last = !inode.is_directory() || is_opaque(&inode);
        found.push((index, inode));
        if is_last {
            break;
        }
    }
    Ok(found)
}

impl Layers {
    /// Whether it is a folder with more than one layer.
    pub(super) fn is_merged(&self) -> bool {
        self.top().is_directory() && self.upper.get().iter().len() + self.lowers.len() > 1
    }

    fn all(&self) -> impl Iterator<Item = &Rc<Inode>> {
        self.upper.get().into_iter().chain(&self.lowers).map(|layer| &**layer)
    }

    pub fn top(&self) -> &Rc<Inode> {
        self.upper.get().unwrap_or_else(|| &self.lowers[0])
    }

    pub fn is_copied_up(&self) -> bool {
        self.upper.get().is_some()
    }

    /// Such a folder cannot be renamed, since what lies below would stay behind.
    pub fn is_merged_folder(&self) -> bool {
        self.lowers.first().is_some_and(|lower| lower.is_directory())
    }

    /// A file keeps its number when it is copied up, unless that parts it from its other names.
    pub fn number(&self, first: u64) -> u64 {
        if self.lowers.first().is_some_and(|lower| lower.attributes().links > 1) { self.top().number } else { first }
    }

    /// Looks up one name of a folder in `volume`.
    pub fn find(&self, volume: &Rc<Volume>, name: &[u8]) -> Result<Option<Rc<Inode>>> {
        if let Some(known) = self.children.borrow().get(name) {
            return Ok(Some(known.clone()));
        }
        let mut found = find_in(self.all(), name)?.into_iter().peekable();
        if found.peek().is_none() {
            return Ok(None);
        }
        let upper = found.next_if(|(index, _)| *index == 0 && self.is_copied_up()).map(|(_, inode)| inode);
        let child = match upper {
            Some(file) if !file.is_directory() => stack_once(volume, file),
            upper => stack(volume, upper, found.map(|(_, inode)| inode).collect()),
        };
        self.children.borrow_mut().insert(name.into(), child.clone());
        Ok(Some(child))
    }

    pub fn known_names(&self) -> usize {
        self.all().map(|layer| layer.known_names()).sum()
    }

    pub fn list(&self, volume: &Rc<Volume>) -> Result<Vec<Listed>> {
        let mut names = BTreeSet::new();
        for layer in self.all() {
            names.extend(layer.list()?.into_iter().map(|entry| entry.name));
        }
        let describe = |name: Name| {
            let inode = self.find(volume, &name).ok()??;
            let layers = inode.layers()?;
            Some(Listed { name, number: layers.number(inode.number), kind: layers.top().kind() })
        };
        Ok(names.into_iter().filter_map(describe).collect())
    }

    /// Notes that a name of this folder in `volume` will point at an inode or at nothing, and gives what the upper
    /// layer must then hold. The inode is either new, or layered and copied up.
    pub fn assign(&self, volume: &Rc<Volume>, name: &Name, inode: Option<&Rc<Inode>>) -> Option<Rc<Inode>> {
        let hides = find_in(self.lowers.iter().map(|lower| &**lower), name).is_ok_and(|below| !below.is_empty());
        let Some(inode) = inode else {
            self.children.borrow_mut().remove(name);
            return hides.then(|| Inode::new(&self.top().volume, Attributes::new(S_IFCHR, now_ns()), Body::Device(0)));
        };
        let stored = inode.layers().map_or(inode, Layers::top).clone();
        if hides && stored.is_directory() {
            stored.extras().xattrs.borrow_mut().insert(OPAQUE.into(), b"y".into());
        }
        let child =
            if inode.layers().is_some() { inode.clone() } else { stack(volume, Some(stored.clone()), Vec::new()) };
        self.children.borrow_mut().insert(name.clone(), child);
        Some(stored)
    }
}

/// Gives an entry, and each folder above it, an upper layer. It does nothing to an entry that has no layers.
pub fn copy_up(path: &Path, with_contents: bool) -> Result<()> {
    path_faults::before_copy_up(path, with_contents)?;
    let lacks_upper = |dentry: &Rc<Dentry>| dentry.layers().is_some_and(|layers| !layers.is_copied_up());
    for dentry in path.dentry.ancestry().take_while(lacks_upper).collect::<Vec<_>>().iter().rev() {
        let (layers, (parent, name)) = dentry.layers().zip(dentry.place()).ok_or(Errno::EROFS)?;
        let folder = parent.inode();
        let copy = copy_of(layers.top(), &folder.volume, with_contents)?;
        if !dentry.is_removed() {
            let before = folder.attributes();
            journal::apply(&[Assignment { folder, name: &name, inode: Some(&copy) }]);
            folder.edit(|attributes| *attributes = before);
        }
        if let Some((lower, upper)) = layers.top().regular().zip(copy.regular()) {
            lower.opens.update(|opens| opens - layers.opens.get());
            upper.opens.set(layers.opens.get());
        }
        layers.upper.get_or_init(|| copy.into());
    }
    Ok(())
}

fn copy_of(original: &Inode, volume: &Rc<Volume>, with_contents: bool) -> Result<Rc<Inode>> {
    let body = match &original.body {
        Body::Directory(_) => Body::Directory(Directory::empty()),
        Body::Regular(_) => Body::Regular(Regular::empty(volume)),
        Body::Symlink(target) => Body::Symlink(target.clone()),
        &Body::Device(device) => Body::Device(device),
        Body::Fifo(_) => Body::Fifo(Default::default()),
        _ => Body::Socket,
    };
    let copy = Inode::charged(volume, Attributes { links: 0, ..original.attributes() }, body)?;
    if let Some(extras) = original.extras_if_any() {
        let mut xattrs = extras.xattrs.borrow().clone();
        xattrs.retain(|name, _| !name.starts_with(PRIVATE_XATTRS));
        copy.extras().xattrs.replace(xattrs);
    }
    if let Some((from, to)) = original.regular().zip(copy.regular()).filter(|_| with_contents) {
        let (mut offset, mut chunk) = (0, vec![0; COPY_CHUNK_BYTES.min(from.size() as usize)]);
        while let Some(data) = from.next_data(offset) {
            for start in data.clone().step_by(COPY_CHUNK_BYTES) {
                let wanted = chunk.len().min((data.end - start) as usize);
                let len = from.read(start, &mut Writer::kernel(&mut chunk[..wanted]))?;
                if to.write(&copy, start, len, &mut Reader::kernel(&chunk))? < len {
                    return Err(Errno::ENOSPC);
                }
            }
            offset = data.end;
        }
        if to.size() < from.size() {
            to.resize(&copy, from.size())?;
        }
        // Or a power loss could leave an empty copy that hides the original.
        durability::save_at_once(&copy)?;
    }
    Ok(copy)
}
