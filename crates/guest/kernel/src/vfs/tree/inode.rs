//! The inode: one file, folder, link or device, whatever names it has.

use super::{Directory, Regular, Volume, journal::Position};
use crate::vfs::{
    Path, dentry::Aliases, generated::Text, inotify::Watches, layers::Layers, leases::Leases, locks::Locks,
};
use crate::{
    file::{OpenFile, Stat, new_inode_number},
    io::pipe::Fifo,
    prelude::*,
    time::Clock,
};
use core::cell::OnceCell;
use linux_raw_sys::general::S_IFMT;

/// One component of a path.
pub type Name = Rc<[u8]>;

/// The guest's `CLOCK_REALTIME`.
pub fn now_ns() -> i128 {
    Clock::Real.now_ns().into()
}

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Attributes {
    /// The type and the permissions.
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
    /// How many names it has.
    pub links: u32,
    pub accessed_ns: i128,
    pub modified_ns: i128,
    pub changed_ns: i128,
}

impl Attributes {
    /// Those of a nameless inode that root owns.
    pub fn new(mode: u32, time_ns: i128) -> Self {
        Self { mode, uid: 0, gid: 0, links: 0, accessed_ns: time_ns, modified_ns: time_ns, changed_ns: time_ns }
    }
}

pub enum Body {
    Directory(Directory),
    Regular(Regular),
    Symlink(Name),
    /// Holds the device's number.
    Device(u64),
    Fifo(Fifo),
    Socket,
    /// A file whose contents the kernel makes up when it is read.
    Text(Text),
    /// A link in `/proc` that leads straight to a place, which may have no name.
    Portal(Path),
    /// Stands for a pipe, a socket or the like, when it is reached through a portal.
    Foreign(Rc<OpenFile>),
    /// Shows the inodes of other volumes. Only its own entry deals with it: see [`crate::vfs::Dentry::inode`].
    Layered(Box<Layers>),
    /// What a link in `/proc/PID/ns` leads to.
    Namespace(crate::ns::Namespace),
}

/// What few inodes have.
#[derive(Default)]
pub struct Extras {
    pub xattrs: RefCell<BTreeMap<Vec<u8>, Vec<u8>>>,
    pub locks: Locks,
    pub leases: Leases,
    pub watches: Watches,
    /// For a file with several names, the inodes of the overlays that have it in their upper layers.
    pub stacks: RefCell<Vec<Weak<Inode>>>,
}

pub struct Inode {
    pub number: u64,
    pub volume: Rc<Volume>,
    pub body: Body,
    attributes: Cell<Attributes>,
    pub(in crate::vfs) aliases: Aliases,
    extras: OnceCell<Box<Extras>>,
    /// The journal's end after its last change there.
    pub(super) journaled_at: Cell<Position>,
    /// It counts against its volume's cap.
    charged: Cell<bool>,
}

impl Inode {
    /// Set in the numbers of generated inodes, and in no others.
    pub(super) const GENERATED: u64 = 1 << 62;

    pub fn new(volume: &Rc<Volume>, attributes: Attributes, body: Body) -> Rc<Self> {
        Self::numbered(new_inode_number(), volume, attributes, body)
    }

    /// One that a program makes, if the volume has room for it.
    pub fn charged(volume: &Rc<Volume>, attributes: Attributes, body: Body) -> Result<Rc<Self>> {
        volume.quota.charge_inode(matches!(body, Body::Directory(_)))?;
        let inode = Self::new(volume, attributes, body);
        inode.charged.set(true);
        Ok(inode)
    }

    pub fn numbered(number: u64, volume: &Rc<Volume>, attributes: Attributes, body: Body) -> Rc<Self> {
        let attributes = Cell::new(attributes);
        Rc::new(Self {
            number,
            volume: volume.clone(),
            body,
            attributes,
            aliases: Aliases::default(),
            extras: OnceCell::new(),
            journaled_at: Cell::new(0),
            charged: Cell::new(false),
        })
    }

    /// Generated inodes are made anew at each lookup, so pointers do not tell.
    pub fn is(&self, other: &Self) -> bool {
        self.number == other.number && self.volume.is(&other.volume)
    }

    pub fn is_generated(&self) -> bool {
        self.number & Self::GENERATED != 0
    }

    pub fn attributes(&self) -> Attributes {
        self.attributes.get()
    }

    /// Edits the attributes and leaves the times alone.
    pub fn edit(&self, edit: impl FnOnce(&mut Attributes)) {
        let mut attributes = self.attributes.get();
        edit(&mut attributes);
        self.attributes.set(attributes);
    }

    /// Edits the attributes, as a change that a program made now.
    pub fn change(&self, edit: impl FnOnce(&mut Attributes)) {
        self.edit(|attributes| {
            attributes.changed_ns = now_ns();
            edit(attributes);
        });
        crate::vfs::shared::note_attributes(self);
    }

    /// Notes that the contents changed now.
    pub fn touch(&self) {
        self.change(|attributes| attributes.modified_ns = attributes.changed_ns);
    }

    pub fn stat(&self) -> Result<Stat> {
        let Attributes { mode, uid, gid, links, accessed_ns, modified_ns, changed_ns } = self.attributes();
        let (device, inode) = (self.volume.device(), self.number);
        let stat =
            Stat { device, inode, mode, links, uid, gid, accessed_ns, modified_ns, changed_ns, ..Stat::default() };
        Ok(match &self.body {
            Body::Directory(directory) => {
                Stat { size: directory.size(), links: links.min(1) * directory.links(), ..stat }
            }
            Body::Regular(file) => Stat { size: file.size(), blocks: file.occupied_bytes() / 512, ..stat },
            Body::Symlink(target) => Stat { size: target.len() as u64, ..stat },
            &Body::Device(special) => Stat { special, ..stat },
            Body::Foreign(open) => open.file.stat()?,
            Body::Layered(layers) => {
                let top = layers.top().stat()?;
                Stat {
                    device,
                    inode: layers.number(inode),
                    links: if layers.is_merged() { top.links.min(1) } else { top.links },
                    ..top
                }
            }
            Body::Fifo(_) | Body::Socket | Body::Text(_) | Body::Portal(_) | Body::Namespace(_) => stat,
        })
    }

    /// One of the `S_IF` constants.
    pub fn kind(&self) -> u32 {
        self.attributes.get().mode & S_IFMT
    }

    pub fn is_directory(&self) -> bool {
        matches!(self.body, Body::Directory(_))
    }

    pub fn directory(&self) -> Result<&Directory> {
        match &self.body {
            Body::Directory(directory) => Ok(directory),
            _ => Err(Errno::ENOTDIR),
        }
    }

    pub fn regular(&self) -> Option<&Regular> {
        match &self.body {
            Body::Regular(regular) => Some(regular),
            _ => None,
        }
    }

    /// What `/proc` calls the kernel object that it stands for, if it stands for one.
    pub fn object_name(&self) -> Option<Vec<u8>> {
        match &self.body {
            Body::Foreign(open) => Some(open.file.name()),
            Body::Namespace(namespace) => Some(namespace.name()),
            _ => None,
        }
    }

    pub fn layers(&self) -> Option<&Layers> {
        match &self.body {
            Body::Layered(layers) => Some(layers),
            _ => None,
        }
    }

    pub fn extras(&self) -> &Extras {
        self.extras.get_or_init(Box::default)
    }

    pub fn extras_if_any(&self) -> Option<&Extras> {
        self.extras.get().map(Box::as_ref)
    }
}

impl Drop for Inode {
    fn drop(&mut self) {
        if self.charged.get() {
            self.volume.quota.release_inode();
        }
        // A tree can be too deep to drop by recursion.
        let mut pending = self.take_children();
        while let Some(child) = pending.pop() {
            if Rc::strong_count(&child) == 1 {
                pending.extend(child.take_children());
            }
        }
    }
}
