//! Paths, mounts and files, whatever file system they are in. [`crate::fs`] has the file systems.
//!
#![doc = include_str!("README.md")]

mod access;
mod anchor;
mod at;
mod calls;
mod capabilities;
mod context;
mod dentry;
pub mod follow;
pub mod generated;
mod handle;
pub mod inotify;
pub mod layers;
mod leases;
mod listing;
mod locks;
mod missing;
mod mount;
mod names;
mod number;
mod open;
mod path;
pub mod path_faults;
mod protection;
pub mod sdk_files;
pub mod shared;
pub mod tree;
mod volume;
mod walk;

pub use access::Credentials;
pub use anchor::{Anchor, Running, descriptor_closed, is_mounted_with, location_of, path_of};
pub use calls::contents::{
    admit_stores, allows_stores_after_all, cached_around, evict_mapped, fetch_mapped, punch_mapped, read_mapped_ahead,
    sync_mapped,
};
pub use capabilities::FileCapabilities;
pub use context::Context;
pub use dentry::Dentry;
pub use handle::{await_current, await_faulty_disk};
pub use leases::lease_command;
pub use locks::{lock_command, table as lock_table};
pub use mount::{Flags, Mount, MountNamespace, Options, Propagation};
pub use number::parse_integer;
pub use open::{open_executable, open_path};
pub use path::{Path, join};
pub use volume::{FileSystem, Settings, Storage, Volume};
pub use walk::{Last, Walk};

use crate::{file::OpenFile, fs, prelude::*};
use linux_raw_sys::general::{AT_FDCWD, O_RDONLY, O_RDWR, S_IFCHR, S_IFSOCK};
use tree::{Attributes, Body, Inode};

pub const CALLS: &[&[Call]] = &[
    calls::attributes::CALLS,
    calls::contents::CALLS,
    calls::names::CALLS,
    calls::open::CALLS,
    calls::status::CALLS,
    calls::xattrs::CALLS,
    inotify::CALLS,
    locks::CALLS,
    mount::CALLS,
];

/// Resolves a path for the calling thread.
pub fn find(path: &[u8]) -> Result<Path> {
    at::find(AT_FDCWD, path, 0)
}

/// Resolves an absolute path as the kernel, from the member's own root. It needs no thread.
pub fn find_as_kernel(path: &[u8]) -> Result<Path> {
    let root = fs::initial_namespace().root();
    Walk::new(root.clone(), Credentials::KERNEL).resolve(&root, path, true)
}

/// Opens `/dev/null`, whatever has become of its name. It needs no thread.
pub fn open_null() -> Rc<OpenFile> {
    let null = find_as_kernel(b"/dev/null").ok().filter(|found| found.inode().kind() == S_IFCHR).unwrap_or_else(|| {
        let inode = Inode::new(Volume::anonymous(), Attributes::new(S_IFCHR | 0o666, 0), Body::Device(fs::dev::NULL));
        let outside = Mount::internal().root();
        outside.with(outside.dentry.removed_child(b"dev/null", inode))
    });
    Anchor::attach(OpenFile::new(handle::Handle::new(null.clone()), O_RDWR), null)
}

/// Makes the node that a Unix socket is bound to.
pub fn bind_socket(path: &[u8]) -> Result<Path> {
    let (walk, last) = at::last(AT_FDCWD, path)?;
    match names::create(&walk, &last, S_IFSOCK | 0o777, |_| Body::Socket) {
        Err(Errno::EEXIST) => Err(Errno::EADDRINUSE),
        outcome => outcome,
    }
}

/// Finds the node of a Unix socket to connect or send to.
pub fn find_socket(path: &[u8]) -> Result<Rc<Inode>> {
    let inode = at::find(AT_FDCWD, path, 0)?.inode().clone();
    access::Credentials::effective().require(&inode, access::WRITE)?;
    if !matches!(inode.body, Body::Socket) {
        return Err(Errno::ECONNREFUSED);
    }
    shared::require_own(&inode, "socket", Errno::ECONNREFUSED).map(|()| inode)
}

/// All that is at or under an absolute path, with each folder before its entries, but nothing that the kernel makes up.
/// It is called with no thread, also while the member is off. A path that is itself made up gives `ESRCH`.
pub fn entries_under(path: &[u8], most: usize) -> Result<Vec<(Vec<u8>, Path)>> {
    let is_made_up = |inode: &Inode| {
        inode.is_generated()
            || inode.volume.is_generated()
            || inode.directory().is_ok_and(|it| it.generator().is_some())
    };
    let top = Some(find_as_kernel(path)?).filter(|top| !is_made_up(top.inode())).ok_or(Errno::ESRCH)?;
    let mut pending = vec![(path.strip_suffix(b"/").unwrap_or(path).to_vec(), top)];
    let mut entries = Vec::new();
    while let Some((path, found)) = pending.pop() {
        let inode = found.inode();
        if is_made_up(inode) || matches!(inode.body, Body::Text(_)) {
            continue;
        } else if entries.len() == most {
            return Err(Errno::E2BIG);
        } else if inode.is_directory() {
            for entry in found.dentry.own_inode().list()?.iter().rev() {
                let path = [&path[..], b"/", &entry.name].concat();
                pending.extend(found.shown_child(&entry.name)?.map(|child| (path, child)));
            }
        }
        entries.push((path, found));
    }
    Ok(entries)
}

/// Opens one of those for the kernel to read.
pub fn open_collected(found: Path) -> Result<Rc<OpenFile>> {
    open_path(found, O_RDONLY)
}
