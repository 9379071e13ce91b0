//! Reads inodes from the read-only layers.

use super::{Attributes, Body, Directory, Inode, Name, Regular, Volume, directory::hash_name, hard_links::Linked};
use crate::{machine, mm::Extent, prelude::*};
use alloc::{collections::BTreeSet, ffi::CString};
use core::ffi::CStr;
use linux_raw_sys::general::S_IFMT;
use lockstep_device::{
    Look, StandIn,
    layout::{is_carried, keeps_its_time},
};
use lockstep_platform::base::{self, BaseFile, FileType, Layer, Stat};

/// The start of 2020, which stands for the time at which a host installed a file or unpacked a folder.
const INSTALLED_NS: i128 = 1_577_836_800_000_000_000;

/// A file's contents, a folder's names, or nothing.
type Recorded = Option<Vec<u8>>;
/// By path, what a replay's run saw where this host has something else.
static STAND_INS: Global<RefCell<BTreeMap<Vec<u8>, Recorded>>> = Global::new(RefCell::new(BTreeMap::new()));

pub fn add_stand_in(path: &[u8], part: StandIn) {
    let mut all = STAND_INS.borrow_mut();
    let whole = all.entry([b".", path.strip_suffix(b"/").unwrap_or(path)].concat()).or_default();
    if let StandIn::Bytes(bytes) = part {
        whole.get_or_insert_default().extend(bytes);
    }
}

/// That is more than the agent compares with other hosts, so a report says that some were left out.
const MOST_MISSED: usize = 1 << 15;
/// The hashes of the paths that the agent has been told are absent from their folders' listings.
static MISSED: Global<RefCell<BTreeSet<u64>>> = Global::new(RefCell::new(BTreeSet::new()));

/// The host's files that have been loaded, and of which another host may have its own.
static CARRIED: Global<RefCell<Vec<Weak<Extent>>>> = Global::new(RefCell::new(Vec::new()));

pub fn carried_files() -> Vec<Rc<Extent>> {
    CARRIED.borrow().iter().filter_map(Weak::upgrade).collect()
}

/// Call it when the member has been restored, before any file is read.
pub fn find_files_again() {
    base::find_files_again(is_hosts);
    super::hard_links::find_again();
}

/// A path in a layer. It holds no symbolic link, except perhaps at its end.
#[derive(Clone)]
pub struct Lower {
    layer: Layer,
    path: CString,
    /// Zero for the layer itself.
    copy: u16,
}

impl Lower {
    pub fn root(layer: Layer) -> Self {
        Self { layer, path: c".".into(), copy: 0 }
    }

    pub fn join(&self, name: &[u8]) -> Self {
        let path = [self.path.as_bytes(), b"/", name].concat();
        Self { layer: self.layer, path: CString::new(path).expect("names hold no NUL"), copy: self.copy }
    }

    /// A folder of the base as if it had been copied, so that it shares no inode. Each copy on a disk needs its own number.
    pub fn copied(self, nth: u16) -> Self {
        super::hard_links::copy_links(nth + 1, self.path.as_bytes());
        Self { copy: nth + 1, ..self }
    }

    /// It comes from the path, so that what else a host's folders hold never shows. It is above all that are counted out,
    /// and still exact as a floating-point number.
    pub fn number(&self) -> u64 {
        let linked = self.linked();
        self.number_of(linked.as_ref().map_or(self.path.as_bytes(), |linked| &linked.first))
    }

    fn number_of(&self, path: &[u8]) -> u64 {
        1 << 52
            | hash_name(u64::from(self.copy) << 8 | (self.layer as u64 + 1), path).wrapping_mul(0x9e37_79b9_7f4a_7c15)
                >> 12
    }

    fn linked(&self) -> Option<Rc<Linked>> {
        Linked::at(self.copy, self.layer, self.path.as_bytes())
    }

    /// A folder's names and their types. One that the host does not let us read is empty.
    pub fn list(&self) -> Vec<(Name, u32)> {
        self.note_use();
        if let Some(Some(names)) = self.stand_in() {
            let names = names.split(|byte| *byte == 0).filter_map(<[u8]>::split_first);
            return names.map(|(kind, name)| (name.into(), u32::from(*kind) << 12)).collect();
        }
        let mut names = Vec::new();
        let _ = self.layer.read_dir(&self.path, |name, kind, _| {
            // Some file systems leave the type out.
            let looked_up = || self.layer.describe(&self.join(name).path).map_or(0, |(stat, _)| stat.st_mode & S_IFMT);
            names.push((name.into(), if kind == FileType::Unknown { looked_up() } else { kind.as_raw_mode() }));
        });
        names
    }

    fn stand_in(&self) -> Option<Recorded> {
        STAND_INS.borrow().get(self.path.as_bytes()).filter(|_| is_hosts(self.layer)).cloned()
    }

    fn note_use(&self) {
        note_use(self.layer, &self.path);
    }

    /// A program has looked for a name that this folder's listing lacks. Other hosts may have it.
    pub fn note_unlisted(&self, name: &[u8]) {
        // The top folder is the same on every host.
        if is_hosts(self.layer) && *self.path != *c"." {
            let mut missed = MISSED.borrow_mut();
            if missed.len() < MOST_MISSED && missed.insert(hash_name(self.number_of(self.path.as_bytes()), name)) {
                drop(missed);
                machine::base_missed(self.join(name).path.as_bytes());
            }
        }
    }

    /// Makes an inode of what is here.
    pub fn load(self, volume: &Rc<Volume>) -> Option<Rc<Inode>> {
        let (stand_in, path) = (self.stand_in(), self.path.as_bytes());
        let found = (stand_in != Some(None)).then(|| self.layer.describe(&self.path).ok()).flatten();
        let contents = stand_in.flatten();
        if is_hosts(self.layer) {
            let look = found.as_ref().map(|(stat, _)| Look::new(path, stat.st_mode, stat.st_size, stat.st_mtime));
            machine::base_seen(path, look, found.as_ref().map_or(0, |(stat, _)| stat.st_ino));
        }
        let (stat, capabilities) = found?;
        let modified_ns = self.modified_ns(&stat);
        // Other volumes load their names anew at each boot, each as a file of its own.
        let (linked, number) =
            if volume.is_disk() { (self.linked(), self.number()) } else { (None, self.number_of(path)) };
        let [uid, gid] = self.given_owners().unwrap_or([stat.st_uid, stat.st_gid]);
        let body = match FileType::from_raw_mode(stat.st_mode) {
            FileType::Directory => Body::Directory(Directory::over(self)),
            FileType::RegularFile => {
                contents.iter().for_each(|_| self.note_use());
                let is_carried = is_hosts(self.layer) && is_carried(path);
                let file = BaseFile::new(self.layer, self.path, &stat, note_opening, note_use);
                let regular = Regular::over(file, if contents.is_some() { 0 } else { stat.st_size as u64 }, volume);
                if let Some(contents) = contents {
                    regular.extent.write(0, contents.len(), &mut Reader::kernel(&contents)).expect("it is short");
                }
                regular.size_is_a_use.set(is_carried);
                if is_carried {
                    CARRIED.borrow_mut().retain(|extent| extent.strong_count() > 0);
                    CARRIED.borrow_mut().push(Rc::downgrade(&regular.extent));
                }
                Body::Regular(regular)
            }
            FileType::Symlink => {
                self.note_use();
                Body::Symlink(self.layer.read_link(&self.path).ok()?.into())
            }
            FileType::Fifo => Body::Fifo(Default::default()),
            FileType::Socket => Body::Socket,
            _ => Body::Device(stat.st_rdev),
        };
        let attributes = Attributes { uid, gid, ..Attributes::new(stat.st_mode, modified_ns) };
        let inode = Inode::numbered(number, volume, attributes, body);
        if !capabilities.is_empty() {
            inode.extras().xattrs.borrow_mut().insert(crate::vfs::capabilities::XATTR.into(), capabilities);
        }
        Some(match linked {
            Some(linked) => linked.load(&stat, inode),
            None => inode,
        })
    }

    /// An upload has no owners, so a service says whose the paths are that it mounts.
    fn given_owners(&self) -> Option<[u32; 2]> {
        let (boot, path) = ((self.layer == Layer::Files).then(machine::boot)?, &self.path.as_bytes()[1..]);
        let is_within = |top: &str| matches!(path.strip_prefix(top.as_bytes()), Some([] | [b'/', ..]));
        boot.service.owners.iter().rfind(|(top, _)| is_within(top)).map(|(_, owners)| *owners)
    }

    /// A time that is the same on every host. An upload keeps its regular files' times, to the second.
    fn modified_ns(&self, stat: &Stat) -> i128 {
        let (own_ns, epoch_ns) =
            (i128::from(stat.st_mtime.max(1)) * 1_000_000_000, machine::boot().true_epoch_ns.into());
        match FileType::from_raw_mode(stat.st_mode) {
            FileType::RegularFile if keeps_its_time(self.path.as_bytes()) || !is_hosts(self.layer) => own_ns,
            _ => INSTALLED_NS.min(epoch_ns),
        }
    }
}

fn is_hosts(layer: Layer) -> bool {
    layer == Layer::Base && machine::boot().host_base
}

impl Inode {
    pub fn note_opening(&self) {
        self.regular().inspect(|file| file.extent.note_opening());
    }
}

fn note_opening(layer: Layer, path: &CStr) {
    if is_hosts(layer) && machine::boot().may_be_kept {
        machine::base_opened(path.to_bytes());
    }
}

/// A replay needs the host's own files to be as they were. Images and `files` come with the recording.
fn note_use(layer: Layer, path: &CStr) {
    if is_hosts(layer) {
        machine::base_used(path.to_bytes());
    }
}
