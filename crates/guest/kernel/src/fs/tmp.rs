//! tmpfs, and the files in memory that have no path.

use crate::{
    file::OpenFile,
    prelude::*,
    vfs::{
        self, Credentials, Dentry, FileSystem, Mount, Options, Settings, Storage, Volume,
        tree::{Attributes, Body, Directory, Inode, NO_CAP, Quota, Regular, now_ns},
    },
};
use core::cell::LazyCell;
use linux_raw_sys::general::{MS_NOATIME, O_LARGEFILE, O_RDWR, S_IFREG, TMPFS_MAGIC};

pub static TMPFS: FileSystem = FileSystem { name: "tmpfs", magic: TMPFS_MAGIC, storage: Storage::Memory, mount };

struct Instance {
    /// The caps that it was mounted with, within the member's memory.
    quota: Rc<Quota>,
    /// The mode, the user and the group that the root began with.
    root: (u32, u32, u32),
}

const DEFAULT_MODE: u32 = 0o1777;

fn take_root_options(options: &mut Options) -> Result<(u32, u32, u32)> {
    Ok((
        options.mode("mode")?.unwrap_or(DEFAULT_MODE),
        options.id("uid")?.unwrap_or(0),
        options.id("gid")?.unwrap_or(0),
    ))
}

fn mount(options: &mut Options) -> Result<Rc<Dentry>> {
    let (quota, (mode, uid, gid)) = (Quota::within_memory(), take_root_options(options)?);
    let instance = Instance { quota: quota.clone(), root: (mode, uid, gid) };
    instance.change(options)?;
    let root = Volume::with_quota(&TMPFS, quota, Rc::new(instance)).root(mode, Directory::empty());
    root.inode().edit(|attributes| (attributes.uid, attributes.gid) = (uid, gid));
    Ok(root)
}

/// A number with a suffix such as `k` or `G`.
pub(super) fn parse_amount(text: &str) -> Option<u64> {
    if let Some(number) = vfs::parse_integer(text) {
        return Some(number);
    }
    let digits = text.get(..text.len().checked_sub(1)?)?;
    let power =
        ["", "k", "m", "g", "t", "p", "e"].iter().position(|unit| text[digits.len()..].eq_ignore_ascii_case(unit))?;
    vfs::parse_integer::<u64>(digits)?.checked_mul(1 << (10 * power))
}

/// An amount, or a percentage of the member's memory, in whole pages.
fn parse_size(text: &str) -> Option<u64> {
    let bytes = match text.strip_suffix('%') {
        Some(percent) => parse_amount(percent)?.checked_mul(Quota::memory().cap_bytes.get())? / 100,
        None => parse_amount(text)?,
    };
    bytes.checked_next_multiple_of(PAGE as u64)
}

impl Settings for Instance {
    fn spell(&self) -> String {
        let size =
            Some(self.quota.cap_bytes.get()).filter(|&cap| cap != NO_CAP).map(|cap| format!(",size={}k", cap >> 10));
        let inodes = self.quota.own_cap_inodes.get().map(|cap| format!(",nr_inodes={cap}"));
        let (mode, uid, gid) = self.root;
        let mode = (mode != DEFAULT_MODE).then(|| format!(",mode={mode:03o}"));
        let [uid, gid] = [("uid", uid), ("gid", gid)].map(|(name, id)| (id != 0).then(|| format!(",{name}={id}")));
        [size, inodes, mode, uid, gid].into_iter().flatten().collect()
    }

    fn change(&self, options: &mut Options) -> Result<()> {
        let blocks = options.value("nr_blocks", |text| parse_amount(text)?.checked_mul(PAGE as u64))?;
        let (bytes, inodes) =
            (options.value("size", parse_size)?.or(blocks), options.value("nr_inodes", parse_amount)?);
        // These are so already: there is no swap, there are no huge pages, and numbers have 64 bits.
        options.flag("noswap")?;
        options.flag("inode64")?;
        options.accept("huge", &["never"]);
        // As on Linux, a remount may repeat these, and leaves the root as it is.
        take_root_options(options)?;
        options.finish()?;
        let too_small = |cap: Option<u64>, used: u64| cap.is_some_and(|cap| (1..used).contains(&cap));
        if too_small(bytes, self.quota.used_bytes.get()) || too_small(inodes, self.quota.used_inodes.get()) {
            return Err(Errno::EINVAL);
        }
        bytes.inspect(|&cap| self.quota.cap_bytes.set(if cap == 0 { NO_CAP } else { cap }));
        inodes.inspect(|&cap| self.quota.own_cap_inodes.set(Some(cap).filter(|&cap| cap != 0)));
        Ok(())
    }
}

/// Opens a new file that lives in memory and has no path.
pub fn open_memory_file(name: &[u8], permissions: u32, seals: u32, size: u64) -> Result<Rc<OpenFile>> {
    let path = make_memory_file(crate::file::new_inode_number(), name, permissions, seals);
    path.inode().regular().map_or(Ok(()), |file| file.resize(path.inode(), size))?;
    vfs::open_path(path, O_RDWR | O_LARGEFILE)
}

pub(super) fn make_memory_file(number: u64, name: &[u8], permissions: u32, seals: u32) -> vfs::Path {
    static MOUNT: Global<LazyCell<Rc<Mount>>> = Global::new(LazyCell::new(|| {
        Mount::of(&TMPFS, b"none", MS_NOATIME, "").expect("there is no option to refuse")
    }));
    let (who, file) = (Credentials::effective(), Regular::empty(MOUNT.volume()));
    file.seals.set(seals);
    let attributes = Attributes { uid: who.uid, gid: who.gid, ..Attributes::new(S_IFREG | permissions, now_ns()) };
    let inode = Inode::numbered(number, MOUNT.volume(), attributes, Body::Regular(file));
    MOUNT.root().with(MOUNT.root.removed_child(name, inode))
}

#[cfg(test)]
mod tests {
    use super::parse_amount;

    #[test]
    fn amounts_take_binary_suffixes() {
        assert_eq!(["12", "3k", "2G"].map(parse_amount), [Some(12), Some(3 << 10), Some(2 << 30)]);
        assert_eq!(["", "k", "1kb", "1.5g", "-1", "16e", "1é"].map(parse_amount), [None; 7]);
    }
}
