//! tmpfs, and the files in memory that have no path.

use crate::{
    file::OpenFile,
    prelude::*,
    vfs::{
        self, Credentials, Dentry, FileSystem, Mount, Options, Storage, Volume,
        tree::{Attributes, Body, Directory, Inode, Regular, now_ns},
    },
};
use core::cell::LazyCell;
use linux_raw_sys::general::{O_LARGEFILE, O_RDWR, S_IFREG, TMPFS_MAGIC};

pub static TMPFS: FileSystem = FileSystem { name: "tmpfs", magic: TMPFS_MAGIC, storage: Storage::Memory, mount };

fn mount(options: &mut Options) -> Result<Rc<Dentry>> {
    Ok(Volume::new(&TMPFS).root(options.mode("mode")?.unwrap_or(0o1777), Directory::empty()))
}

/// Opens a new file that lives in memory and has no path.
pub fn open_memory_file(name: &[u8], permissions: u32, seals: u32) -> Result<Rc<OpenFile>> {
    static MOUNT: Global<LazyCell<Rc<Mount>>> =
        Global::new(LazyCell::new(|| Mount::of(&TMPFS, b"none", "").expect("there is no option to refuse")));
    let (who, file) = (Credentials::effective(), Regular::empty(MOUNT.volume()));
    file.seals.set(seals);
    let attributes = Attributes { uid: who.uid, gid: who.gid, ..Attributes::new(S_IFREG | permissions, now_ns()) };
    let inode = Inode::new(MOUNT.volume(), attributes, Body::Regular(file));
    vfs::open_path(MOUNT.root().with(MOUNT.root.removed_child(name, inode)), O_RDWR | O_LARGEFILE)
}
