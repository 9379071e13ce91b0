//! The modes of the files and folders that an agent makes for guests to read.
//!
//! On the host none is set-id, and its owner can always read it, or fill and empty it. Where that hides the mode that a
//! guest should see, the mode is in [`MODE_ATTRIBUTE`].

use lockstep_device::layout::MODE_ATTRIBUTE;
use rustix::{
    fs::{Mode, XattrFlags, chmod, lgetxattr, lsetxattr},
    io::Errno,
};
use std::{io, os::unix::fs::MetadataExt, path::Path};

const STICKY: u32 = Mode::SVTX.bits();

/// Gives a file or folder the mode that guests will see. A link has none, and is not followed.
pub fn set(path: &Path, mode: u32) -> io::Result<()> {
    let (found, mode) = (path.symlink_metadata()?, mode & 0o7777);
    if found.is_symlink() {
        return Ok(());
    }
    let mut on_host = mode & 0o1777 | if found.is_dir() { 0o700 } else { 0o400 };
    // A mode that is sticky anyway is recorded too, or an earlier record would count for it.
    if on_host != mode || mode & STICKY != 0 {
        chmod(path, Mode::RWXU)?;
        match lsetxattr(path, MODE_ATTRIBUTE, &(mode as u16).to_le_bytes(), XattrFlags::empty()) {
            Ok(()) => on_host |= STICKY,
            // Most images have a set-id program that nobody runs, so this is no reason to refuse them.
            Err(Errno::NOTSUP) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(chmod(path, Mode::from_raw_mode(on_host))?)
}

/// The mode that guests should see for a file or folder: a user's own, or one that [`set`] has marked.
pub fn get(path: &Path) -> io::Result<u32> {
    let (on_host, mut recorded) = (path.symlink_metadata()?.mode() & 0o7777, [0; 2]);
    let is_marked = on_host & STICKY != 0 && lgetxattr(path, MODE_ATTRIBUTE, &mut recorded) == Ok(2);
    Ok(if is_marked { u16::from_le_bytes(recorded).into() } else { on_host })
}
