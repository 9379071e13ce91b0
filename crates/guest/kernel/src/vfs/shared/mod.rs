//! Volumes that members share.
//!
//! Each member has a whole copy, and only the one that holds the volume's [`lease`] looks at it or changes it. The holder
//! sends its [`changes`] to all the others, at the latest as it gives the lease up. The agents relay these messages in one
//! order to every kernel, whether its member is on, frozen or cut off. `journal/shared-volumes.md` has the reasons.

mod changes;
mod evading;
mod filling;
mod guard;
mod lease;
mod mapped;
mod mirror;
pub mod places;
mod unflushed;
mod uses;

pub use changes::{note_attributes, note_cut, note_entry, note_event, note_locks, note_names, note_written};
pub use evading::{has_changed, note_request};
pub use filling::offer;
pub use guard::Guarded;
pub use lease::{hear, settle_all};
pub use mapped::{allow_stores, prepare_link, prepare_move};
pub use unflushed::{flush, note_flush_of_all, note_reshaped, note_write, take_unflushed};
pub use uses::{Uses, note_uses};

use super::{
    Credentials, Dentry, FileSystem, Mount, Options, Settings, Storage, Volume, Walk,
    tree::{Attributes, Body, Directory, Inode, Quota, Regular},
};
use crate::{machine, prelude::*};
use linux_raw_sys::general::{EXT4_SUPER_MAGIC, RESOLVE_BENEATH};

static SHARED: FileSystem =
    FileSystem { name: "ext4", magic: EXT4_SUPER_MAGIC, storage: Storage::Shared, mount: |_| Err(Errno::ENODEV) };

/// By their volumes' numbers. They outlast a power loss.
static REPLICAS: Global<RefCell<BTreeMap<u32, Rc<Replica>>>> = Global::new(RefCell::new(BTreeMap::new()));

/// Names an inode on every member: the index of the one that made it, and its number there.
type Id = (u16, u64);
const ROOT: Id = (u16::MAX, 0);

/// This member's copy of a volume.
struct Replica {
    number: u32,
    root: Rc<Dentry>,
    lease: lease::Lease,
    unsent: RefCell<changes::Unsent>,
    known: RefCell<Known>,
    uses: RefCell<uses::Told>,
    filling: filling::Filling,
    mapped: RefCell<mapped::Mapped>,
    liberty: Cell<Option<mapped::Liberty>>,
    /// The changes that are being made are another member's.
    is_mirroring: Cell<bool>,
}

/// The inodes that the other members have heard of.
#[derive(Default)]
struct Known {
    /// By their numbers here.
    ids: BTreeMap<u64, Id>,
    inodes: BTreeMap<Id, Weak<Inode>>,
    /// An inode does not know its place, which changing a folder needs, and telling watchers too.
    entries: BTreeMap<Id, Rc<Dentry>>,
    /// How many there were when those that are gone were last forgotten.
    swept: usize,
}

impl Known {
    fn add(&mut self, id: Id, inode: &Rc<Inode>) {
        if self.inodes.len() > 2 * self.swept {
            self.inodes.retain(|_, inode| inode.strong_count() > 0);
            self.ids.retain(|_, id| self.inodes.contains_key(id));
            self.swept = self.inodes.len();
        }
        self.ids.insert(inode.number, id);
        self.inodes.insert(id, Rc::downgrade(inode));
    }
}

struct Number(u32);

impl Settings for Number {
    fn spell(&self) -> String {
        String::new()
    }

    fn change(&self, _: &mut Options) -> Result<()> {
        Err(Errno::EPERM)
    }
}

impl Replica {
    fn numbered(number: u32) -> Rc<Self> {
        let new = || {
            let volume =
                Volume::with_quota(&SHARED, Quota::reported("a shared volume", "disk"), Rc::new(Number(number)));
            let (root, mut known) = (volume.root(0o755, Directory::empty()), Known::default());
            known.add(ROOT, root.inode());
            known.entries.insert(ROOT, root.clone());
            Rc::new(Self {
                number,
                root,
                lease: lease::Lease::new(number),
                unsent: RefCell::default(),
                known: known.into(),
                uses: RefCell::default(),
                filling: filling::Filling::default(),
                mapped: RefCell::default(),
                liberty: Cell::new(None),
                is_mirroring: false.into(),
            })
        };
        REPLICAS.borrow_mut().entry(number).or_insert_with(new).clone()
    }

    #[inline]
    fn of(inode: &Inode) -> Option<Rc<Self>> {
        inode.volume.is_shared().then(|| Self::numbered(inode.volume.settings::<Number>().expect("it was made so").0))
    }

    /// The same with the inode's id, if the other members have heard of it.
    #[inline]
    fn knowing(inode: &Inode) -> Option<(Rc<Self>, Id)> {
        Self::of(inode).and_then(|replica| replica.id(inode).map(|id| (replica, id)))
    }

    fn id(&self, inode: &Inode) -> Option<Id> {
        self.known.borrow().ids.get(&inode.number).copied()
    }

    fn inode(&self, id: Id) -> Option<Rc<Inode>> {
        self.known.borrow().inodes.get(&id)?.upgrade()
    }

    /// Where an entry on the way to a mounted part leads. As in Docker, a link must stay within the volume.
    fn follow(&self, folder: Rc<Dentry>, entry: Rc<Dentry>) -> Result<Rc<Dentry>> {
        if !matches!(entry.inode().body, Body::Symlink(_)) {
            return Ok(entry);
        } else if machine::is_on() && !self.take_liberty(mapped::Liberty::MountsThroughLinks) {
            let what = "a link in the `subpath` of a shared volume that has had a writable shared mapping";
            return Err(machine::unsupported(what, Errno::ELOOP));
        }
        let root = Mount::internal().root().with(self.root.clone());
        let mut walk = Walk::new(root.clone(), Credentials::KERNEL);
        walk.limit(RESOLVE_BENEATH, &root);
        Ok(walk.follow(&root.with(folder), root.with(entry))?.dentry)
    }
}

/// Waits until an inode is up to date, if it is on a shared volume. It stays so until the task next gives way.
#[inline]
pub(super) fn sync(inode: &Inode) -> Result<()> {
    Replica::of(inode).map_or(Ok(()), |replica| replica.acquire())
}

/// The number of the shared volume that an inode is on.
pub fn number_of(inode: &Inode) -> Option<u32> {
    Replica::of(inode).map(|replica| replica.number)
}

/// Refuses to use a socket or a FIFO that another member has made, since its other end is in that one's kernel.
pub fn require_own(inode: &Inode, what: &str, error: Errno) -> Result<()> {
    match Replica::of(inode).and_then(|replica| replica.id(inode)) {
        Some((maker, _)) if maker != machine::boot().index => {
            Err(machine::unsupported(&format!("another member's {what} on a shared volume"), error))
        }
        _ => Ok(()),
    }
}

/// Gives the part of a volume that is to be mounted, once the volume has been filled. A member that is off gets its copy as it is.
pub fn open(number: u32, subpath: &str) -> Result<Rc<Dentry>> {
    let replica = Replica::numbered(number);
    replica.acquire()?;
    replica.filling.error.get().map_or(Ok(()), Err)?;
    subpath.split('/').filter(|name| !name.is_empty()).try_fold(replica.root.clone(), |folder, name| {
        let attributes = replica.root.inode().attributes();
        let make =
            || evading::preparing(|| create(&folder, name.as_bytes(), attributes, Body::Directory(Directory::empty())));
        let entry =
            folder.child(name.as_bytes())?.map_or_else(|| machine::is_on().then(make).ok_or(Errno::EIO)?, Ok)?;
        replica.follow(folder, entry)
    })
}

/// Whether a part is there, with no link on the way to it.
pub fn has_plain_part(number: u32, subpath: &str) -> Result<bool> {
    let replica = Replica::numbered(number);
    let step = |folder: Rc<Dentry>, name: &str| {
        folder.child(name.as_bytes()).ok()?.filter(|entry| !matches!(entry.inode().body, Body::Symlink(_)))
    };
    let mut names = subpath.split('/').filter(|name| !name.is_empty());
    replica.acquire().map(|()| names.try_fold(replica.root.clone(), step).is_some())
}

/// Gives the place of a mount a name that is free, with no other checks.
pub fn add(folder: &Rc<Dentry>, name: &[u8], inode: &Rc<Inode>) -> Result<Rc<Dentry>> {
    sync(folder.inode())?;
    let last = mirror::last(folder.clone(), name);
    if last.find()?.is_some() || !machine::is_on() {
        Err(Errno::EEXIST)
    } else {
        evading::preparing(|| Ok(last.add(inode)?.dentry))
    }
}

/// The name must be free, and it must be this member's turn.
fn create(folder: &Rc<Dentry>, name: &[u8], attributes: Attributes, body: Body) -> Result<Rc<Dentry>> {
    let inode = Inode::charged(folder.volume(), Attributes { links: 0, ..attributes }, body)?;
    Ok(mirror::last(folder.clone(), name).add(&inode)?.dentry)
}

/// What a file has of a range, in pieces that fit a message.
fn pieces(file: &Regular, range: core::ops::Range<u64>) -> impl Iterator<Item = (u64, Vec<u8>)> {
    const PIECE_BYTES: usize = 64 << 10;
    (range.start..range.end.min(file.size())).step_by(PIECE_BYTES).map(move |offset| {
        let mut bytes = vec![0; PIECE_BYTES.min((range.end - offset) as usize)];
        let count = file.read(offset, &mut Writer::kernel(&mut bytes)).expect("the kernel can read its own files");
        bytes.truncate(count);
        (offset, bytes)
    })
}
