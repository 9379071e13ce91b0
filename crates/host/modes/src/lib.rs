//! The modes and owners of the files and folders that an agent makes for guests to read.
//!
//! On the host none is set-id, and its owner can always read it, or fill and empty it. Where that hides the mode that a
//! guest should see, or where the guest should see other owners than root, they are in [`MODE_ATTRIBUTE`].

use lockstep_device::layout::{MAX_MODE_RECORD_BYTES, MODE_ATTRIBUTE};
use rustix::{
    fs::{CWD, Mode, XattrFlags, chmod, lgetxattr, lsetxattr, mkfifoat},
    io::Errno,
    process::geteuid,
    thread::{CapabilitySet, capabilities},
};
use std::{io, os::unix::fs::MetadataExt, path::Path, sync::LazyLock};

const STICKY: u32 = Mode::SVTX.bits();
const NO_ATTRIBUTES: &str = "its mode and owners cannot be kept on a file system without extended attributes: \
                             put the agent's data folder, or TMPDIR for a temporary farm, on another";

/// A user's id and a group's.
pub type Owners = [u32; 2];
pub const ROOT: Owners = [0, 0];

/// Whether every user of the host may read them, so that only the folders above keep them private.
///
/// Root's guests are another user, and without `CAP_SYS_ADMIN`, as in a container, no mount can show them its files as theirs.
pub fn are_open_to_all() -> bool {
    static ARE_OPEN: LazyLock<bool> = LazyLock::new(|| {
        geteuid().is_root() && !capabilities(None).is_ok_and(|sets| sets.effective.contains(CapabilitySet::SYS_ADMIN))
    });
    *ARE_OPEN
}

/// The end of the name of a cached tree, since guests that need an open one cannot read another.
pub fn cache_suffix() -> &'static str {
    if are_open_to_all() { "-open" } else { "" }
}

/// Gives a file or folder the mode that guests will see, with root as its owner.
pub fn set(path: &Path, mode: u32) -> io::Result<()> {
    set_owned(path, mode, ROOT, &[])
}

/// Gives a file or folder the mode, owners and capabilities that guests will see. A link can keep none, and is not followed.
pub fn set_owned(path: &Path, mode: u32, owners: Owners, capabilities: &[u8]) -> io::Result<()> {
    let (found, mode) = (path.symlink_metadata()?, mode & 0o7777);
    if found.is_symlink() {
        return Ok(());
    }
    let (owners_bits, others_bits) = if found.is_dir() { (0o700, 0o005) } else { (0o400, 0o004) };
    let mut on_host = mode & 0o1777 | owners_bits | if are_open_to_all() { others_bits } else { 0 };
    let is_plain = owners == ROOT && capabilities.is_empty();
    // A mode that is sticky anyway is recorded too, or an earlier record would count for it.
    if on_host != mode || mode & STICKY != 0 || !is_plain {
        chmod(path, Mode::RWXU)?;
        let mut record = (mode as u16).to_le_bytes().to_vec();
        if !is_plain {
            record.extend(owners.map(u32::to_le_bytes).as_flattened());
            record.extend(capabilities);
        }
        match lsetxattr(path, MODE_ATTRIBUTE, &record, XattrFlags::empty()) {
            Ok(()) => on_host |= STICKY,
            Err(Errno::NOTSUP) => return Err(io::Error::new(io::ErrorKind::PermissionDenied, NO_ATTRIBUTES)),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(chmod(path, Mode::from_raw_mode(on_host))?)
}

/// A FIFO can have no attribute, and needs none: guests never open the host's.
pub fn make_fifo(path: &Path, mode: u32) -> io::Result<()> {
    mkfifoat(CWD, path, Mode::empty())?;
    Ok(chmod(path, Mode::from_raw_mode(mode & 0o777))?)
}

/// The mode that guests should see for a file or folder: a user's own, or one that [`set`] has marked.
pub fn get(path: &Path) -> io::Result<u32> {
    let (on_host, mut recorded) = (path.symlink_metadata()?.mode() & 0o7777, [0; MAX_MODE_RECORD_BYTES]);
    let is_marked = on_host & STICKY != 0 && matches!(lgetxattr(path, MODE_ATTRIBUTE, &mut recorded), Ok(2 | 10..));
    Ok(if is_marked { u16::from_le_bytes([recorded[0], recorded[1]]).into() } else { on_host })
}
