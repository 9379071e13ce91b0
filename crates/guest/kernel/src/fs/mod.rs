//! Paths, the disk and the kernel's own file systems.
//!
//! [`tree`] holds the inodes, and [`layout`] says what a member boots into. [`walk`] resolves paths,
//! [`names`] and [`open`] hold Linux's rules for changing and opening them, and [`calls`](mod@calls)
//! unpacks the arguments. [`generated`] makes up `/proc`, `/sys`, `/dev` and `/run/lockstep`.

mod access;
mod anchor;
mod at;
mod calls;
mod context;
mod generated;
mod handle;
mod inotify;
mod layout;
mod locks;
mod names;
mod open;
mod tree;
mod walk;

pub use access::Credentials;
pub use anchor::{Anchor, descriptor_closed, path_of};
pub use calls::{
    contents::{expect_stores, sync_mapped},
    open::open_memory_file,
};
pub use context::Context;
pub use generated::machine_files::free_memory_bytes;
pub use layout::{power_off, power_on};
pub use locks::lock_command;
pub use open::open_executable;
pub use tree::Inode;

use crate::{file::OpenFile, prelude::*};
use linux_raw_sys::general::{AT_FDCWD, O_RDONLY, O_RDWR, S_IFCHR, S_IFSOCK};
use tree::{Attributes, Body, Volume};

pub const CALLS: &[&[Call]] = &[
    calls::attributes::CALLS,
    calls::contents::CALLS,
    calls::names::CALLS,
    calls::open::CALLS,
    calls::status::CALLS,
    calls::xattrs::CALLS,
    inotify::CALLS,
    locks::CALLS,
];

pub fn set_disk_fault(full: bool) {
    tree::Quota::of(Volume::Disk).is_filled.set(full);
}

/// Opens `/dev/null`, whatever has become of its name. It needs no thread.
pub fn open_null() -> Rc<OpenFile> {
    let null = Body::Device(generated::devices::NULL);
    let inode =
        layout::walk().resolve(&layout::root(), b"/dev/null", true).ok().filter(|inode| inode.kind() == S_IFCHR);
    let inode = inode.unwrap_or_else(|| anchor::unnamed(None, b"dev/null", Attributes::new(S_IFCHR | 0o666, 0), null));
    Anchor::attach(OpenFile::new(handle::Handle::new(inode.clone()), O_RDWR), inode)
}

/// Opens a name under the member's own `/dev`, whatever the caller's root is.
pub fn open_device(name: &str, flags: u32) -> Result<Rc<OpenFile>> {
    open::open_inode(layout::walk().resolve(&layout::root(), format!("/dev/{name}").as_bytes(), true)?, flags)
}

/// Makes the node that a Unix socket is bound to.
pub fn bind_socket(path: &[u8]) -> Result<Rc<Inode>> {
    let (walk, last) = at::last(AT_FDCWD, path)?;
    match names::create(&walk, &last, S_IFSOCK | 0o777, Body::Socket) {
        Err(Errno::EEXIST) => Err(Errno::EADDRINUSE),
        outcome => outcome,
    }
}

/// Finds the node of a Unix socket to connect or send to.
pub fn find_socket(path: &[u8]) -> Result<Rc<Inode>> {
    let inode = at::find(AT_FDCWD, path, 0)?;
    access::Credentials::effective().require(&inode, access::WRITE)?;
    if matches!(inode.body, Body::Socket) { Ok(inode) } else { Err(Errno::ECONNREFUSED) }
}

/// The path of every regular file at or under an absolute path, with a way to read it.
/// It is called from a task that has no thread, also while the member is off.
pub fn collect(path: &[u8]) -> Result<Vec<(Vec<u8>, Rc<OpenFile>)>> {
    let is_stored = |inode: &Rc<Inode>| !matches!(inode.volume, Volume::Proc | Volume::Sys | Volume::Terminals);
    let mut pending = vec![(path.to_vec(), layout::walk().resolve(&layout::root(), path, true)?)];
    let mut files = Vec::new();
    while let Some((path, inode)) = pending.pop() {
        if inode.regular().is_some() {
            files.push((path, open::open_inode(inode, O_RDONLY)?));
        } else if inode.is_directory() && is_stored(&inode) {
            for entry in inode.list()?.iter().rev() {
                let path = [path.strip_suffix(b"/").unwrap_or(&path), b"/", &entry.name].concat();
                pending.extend(inode.find(&entry.name)?.map(|child| (path, child)));
            }
        }
    }
    Ok(files)
}
