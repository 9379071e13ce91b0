//! Folders: names in memory, filled in from a read-only layer as they are asked for.

use super::{Attributes, Body, Inode, Name, lower::Lower, now_ns};
use crate::{
    prelude::*,
    process,
    vfs::{generated::Generator, shared::places},
};

/// After this many absent names, a folder is listed, so that remembered misses take bounded memory.
const MAX_MISSES: u32 = 64;

enum Entry {
    Present(Rc<Inode>),
    /// The layer's listing has the name, and nobody has looked closer.
    Listed {
        number: u64,
        kind: u32,
    },
    /// The layer does not have the name.
    Absent,
}

enum Source {
    Memory,
    Layer(Lower),
    Generated(Box<dyn Generator>),
}

pub struct Directory {
    source: Source,
    entries: RefCell<BTreeMap<Name, Entry>>,
    /// `entries` holds every name. A folder is listed before a name is removed, so it needs no whiteouts.
    complete: Cell<bool>,
    misses: Cell<u32>,
    /// How many of the entries that are present are folders.
    subfolders: Cell<u32>,
}

/// One line of a listing.
pub struct Listed {
    pub name: Name,
    pub number: u64,
    pub kind: u32,
}

pub fn hash_name(seed: u64, name: &[u8]) -> u64 {
    name.iter().fold(seed, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

impl Directory {
    fn new(source: Source) -> Self {
        let complete = Cell::new(!matches!(source, Source::Layer(_)));
        Self { source, entries: RefCell::default(), complete, misses: Cell::new(0), subfolders: Cell::new(0) }
    }

    pub fn empty() -> Self {
        Self::new(Source::Memory)
    }

    pub fn over(lower: Lower) -> Self {
        Self::new(Source::Layer(lower))
    }

    pub fn generated(generator: impl Generator + 'static) -> Self {
        Self::new(Source::Generated(Box::new(generator)))
    }

    pub fn generator(&self) -> Option<&dyn Generator> {
        match &self.source {
            Source::Generated(generator) => Some(generator.as_ref()),
            _ => None,
        }
    }

    /// Its name, its `.`, and each subfolder's `..`. One that would have to be listed first has one, which means unknown.
    pub(super) fn links(&self) -> u32 {
        match &self.source {
            Source::Memory => 2 + self.subfolders.get(),
            Source::Layer(_) => 1,
            Source::Generated(generator) => generator.links(),
        }
    }

    pub(super) fn size(&self) -> u64 {
        self.generator().map_or(PAGE as u64, Generator::size)
    }

    fn count(&self, inode: &Inode, change: i32) {
        inode.edit(|attributes| attributes.links = attributes.links.wrapping_add_signed(change));
        self.subfolders.update(|count| count.wrapping_add_signed(if inode.is_directory() { change } else { 0 }));
    }

    fn is_empty(&self) -> bool {
        self.fill();
        self.entries.borrow().is_empty()
    }

    /// Takes in all the layer's names.
    fn fill(&self) {
        let Source::Layer(lower) = &self.source else { return };
        if self.complete.replace(true) {
            return;
        }
        let mut entries = self.entries.borrow_mut();
        entries.retain(|_, entry| !matches!(entry, Entry::Absent));
        for (name, kind) in lower.list() {
            let number = lower.join(&name).number();
            entries.entry(name).or_insert(Entry::Listed { number, kind });
        }
    }

    fn note_miss(&self, name: &[u8]) {
        if self.complete.get() {
            self.entries.borrow_mut().remove(name);
        } else if self.misses.replace(self.misses.get() + 1) < MAX_MISSES {
            self.entries.borrow_mut().insert(name.into(), Entry::Absent);
        } else {
            self.fill();
        }
    }
}

impl Inode {
    /// Looks up one name, other than `.` and `..`, with no permission check.
    pub fn find(&self, name: &[u8]) -> Result<Option<Rc<Self>>> {
        if let Some(layers) = self.layers() {
            return layers.find(&self.volume, name);
        }
        let directory = self.directory()?;
        let is_listed = match directory.entries.borrow().get(name) {
            Some(Entry::Present(inode)) => return Ok(Some(inode.clone())),
            Some(Entry::Absent) => return Ok(None),
            Some(Entry::Listed { .. }) => true,
            None => false,
        };
        match &directory.source {
            Source::Generated(generator) => self.generate(generator.as_ref(), name),
            // Only a client's path can have a NUL.
            Source::Layer(_) if name.contains(&0) => Ok(None),
            Source::Layer(lower) if is_listed || !directory.complete.get() => {
                let found = lower.join(name).load(&self.volume);
                match &found {
                    Some(inode) => drop(self.insert(name.into(), inode)),
                    None => directory.note_miss(name),
                }
                Ok(found)
            }
            Source::Layer(lower) => {
                lower.note_unlisted(name);
                Ok(None)
            }
            Source::Memory => Ok(None),
        }
    }

    /// Whether this is a file, or has it somewhere below among the names that have been looked up or made.
    pub fn leads_to(self: &Rc<Self>, file: &Self) -> bool {
        let mut pending = vec![self.clone()];
        while let Some(inode) = pending.pop() {
            if inode.is(file) {
                return true;
            }
            let Body::Directory(directory) = &inode.body else { continue };
            pending.extend(directory.entries.borrow().values().filter_map(|entry| match entry {
                Entry::Present(inode) => Some(inode.clone()),
                _ => None,
            }));
        }
        false
    }

    /// What is made up depends on who asks, so with no thread running it gives `ESRCH`.
    fn generate(&self, generator: &dyn Generator, name: &[u8]) -> Result<Option<Rc<Self>>> {
        let made = match process::try_current() {
            Some(_) => generator.make(name),
            None => Some(generator.make_fixed(name).ok_or(Errno::ESRCH)?),
        };
        let Some((mode, body)) = made else { return Ok(None) };
        let (uid, gid) = generator.owner(name);
        // The same path gets the same number each time, far above those that are counted out.
        let seed = self.number ^ u64::from(self.volume.minor) << 32;
        let hash = hash_name(seed, name);
        let attributes = Attributes { uid, gid, links: 1, ..Attributes::new(mode, now_ns()) };
        Ok(Some(Self::numbered(hash >> 2 | Self::GENERATED, &self.volume, attributes, body)))
    }

    fn insert(&self, name: Name, inode: &Rc<Self>) -> Option<Entry> {
        let directory = self.directory().ok()?;
        directory.count(inode, 1);
        directory.entries.borrow_mut().insert(name, Entry::Present(inode.clone()))
    }

    /// Points a name of this folder at an inode or at nothing, and returns what it pointed at.
    /// It keeps link counts right, and checks nothing.
    pub fn set_entry(&self, name: &Name, inode: Option<&Rc<Self>>) -> Option<Rc<Self>> {
        let directory = self.directory().ok()?;
        crate::vfs::follow::note_name_changed(self, name);
        let before = match inode {
            Some(inode) => self.insert(name.clone(), inode),
            None => {
                directory.fill();
                directory.entries.borrow_mut().remove(name)
            }
        };
        let Entry::Present(before) = before? else { return None };
        directory.count(&before, -1);
        Some(before)
    }

    /// Every name but `.` and `..`.
    pub fn list(&self) -> Result<Vec<Listed>> {
        if let Some(layers) = self.layers() {
            return layers.list(&self.volume);
        }
        let directory = self.directory()?;
        let describe =
            |name: &Name, inode: &Self| Listed { name: name.clone(), number: inode.number, kind: inode.kind() };
        if let Source::Generated(generator) = &directory.source {
            let made = |name: &Name| Some(describe(name, &*self.generate(generator.as_ref(), name).ok()??));
            let names = process::try_current().map_or_else(Vec::new, |_| generator.names());
            return Ok(names.iter().filter_map(made).collect());
        }
        directory.fill();
        let entries = directory.entries.borrow();
        let line = |(name, entry): (&Name, &Entry)| match entry {
            Entry::Present(inode) => Some(describe(name, inode)),
            &Entry::Listed { number, kind } => Some(Listed { name: name.clone(), number, kind }),
            Entry::Absent => None,
        };
        let mut listing = entries.iter().filter_map(line).collect();
        places::join(self, &mut listing);
        Ok(listing)
    }

    /// About how many names it has, of those that are in memory.
    pub fn known_names(&self) -> usize {
        match self.layers() {
            Some(layers) => layers.known_names(),
            None => self.directory().map_or(0, |directory| directory.entries.borrow().len()),
        }
    }

    /// Whether a name that it listed is gone. As on Linux, an overlay's folder does not tell.
    pub fn has_lost(&self, name: &[u8]) -> bool {
        self.directory().is_ok_and(|it| it.generator().is_none() && !it.entries.borrow().contains_key(name))
            && places::find(self, name).is_none()
    }

    pub fn is_empty_folder(&self) -> Result<bool> {
        if self.layers().is_some() { Ok(self.list()?.is_empty()) } else { Ok(self.directory()?.is_empty()) }
    }

    /// Empties a folder that is being freed.
    pub(super) fn take_children(&self) -> Vec<Rc<Self>> {
        let present = |entry| if let Entry::Present(child) = entry { Some(child) } else { None };
        match &self.body {
            Body::Directory(directory) => directory.entries.take().into_values().filter_map(present).collect(),
            Body::Layered(layers) => layers.children.take().into_values().collect(),
            _ => Vec::new(),
        }
    }
}
