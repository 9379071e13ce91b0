//! Who may do what to an inode.

use super::{
    Path,
    tree::{Attributes, Inode, now_ns},
};
use crate::prelude::*;
use crate::process;
use linux_raw_sys::general::*;

pub const READ: u32 = R_OK;
pub const WRITE: u32 = W_OK;
pub const EXECUTE: u32 = X_OK;

/// The identity that a file operation is checked against.
#[derive(Clone)]
pub struct Credentials {
    pub uid: u32,
    pub gid: u32,
    /// `None` is the kernel itself, which may do anything.
    thread: Option<Rc<process::Credentials>>,
    /// Overrides the thread's capabilities with all or none.
    privileged: Option<bool>,
}

impl Credentials {
    pub const KERNEL: Self = Self { uid: 0, gid: 0, thread: None, privileged: Some(true) };

    pub fn effective() -> Self {
        let thread = process::current().credentials();
        Self { uid: thread.uid.fs, gid: thread.gid.fs, thread: Some(thread), privileged: None }
    }

    /// The identity that `access` asks about.
    pub fn real() -> Self {
        let thread = process::current().credentials();
        let uid = thread.uid.real;
        Self { uid, gid: thread.gid.real, thread: Some(thread), privileged: Some(uid == 0) }
    }

    pub fn can(&self, capability: u32) -> bool {
        self.privileged.unwrap_or_else(|| self.thread.as_ref().is_some_and(|thread| thread.can(capability)))
    }

    pub fn in_group(&self, gid: u32) -> bool {
        gid == self.gid || self.thread.as_ref().is_some_and(|thread| thread.groups.contains(&gid))
    }

    /// Whether the `mode` of something with this owner grants every right in `wanted`.
    pub fn is_granted(&self, mode: u32, (uid, gid): (u32, u32), wanted: u32) -> bool {
        let shift = match () {
            () if uid == self.uid => 6,
            () if self.in_group(gid) => 3,
            () => 0,
        };
        wanted & !(mode >> shift) & 7 == 0
    }

    /// Fails unless every right in `wanted` is held.
    pub fn require(&self, inode: &Inode, wanted: u32) -> Result<()> {
        let Attributes { mode, uid, gid, .. } = inode.attributes();
        // Even root runs only what somebody may run.
        let runs = wanted & EXECUTE != 0 && !inode.is_directory();
        let allowed = self.is_granted(mode, (uid, gid), wanted)
            || (!runs || mode & 0o111 != 0) && self.can(CAP_DAC_OVERRIDE)
            || !runs && wanted & WRITE == 0 && self.can(CAP_DAC_READ_SEARCH);
        if allowed { Ok(()) } else { Err(Errno::EACCES) }
    }

    pub fn require_owner(&self, inode: &Inode) -> Result<()> {
        if inode.attributes().uid == self.uid || self.can(CAP_FOWNER) { Ok(()) } else { Err(Errno::EPERM) }
    }

    /// The set-id bits that a file loses when this identity changes its contents or its owner.
    pub fn bits_to_drop(&self, Attributes { mode, gid, .. }: Attributes) -> u32 {
        let keeps_group = mode & S_IXGRP == 0 && (self.in_group(gid) || self.can(CAP_FSETID));
        mode & if keeps_group { S_ISUID } else { S_ISUID | S_ISGID }
    }

    /// Fails unless names may be added to this folder.
    pub fn require_writable(&self, path: &Path) -> Result<()> {
        let folder = path.inode();
        if path.dentry.is_nameless() {
            return Err(Errno::ENOENT);
        }
        if folder.directory()?.generator().is_some() {
            return Err(if folder.volume.kind.magic == PROC_SUPER_MAGIC { Errno::ENOENT } else { Errno::EACCES });
        }
        if folder.volume.is_generated() {
            return Err(Errno::EPERM);
        }
        self.require(folder, WRITE | EXECUTE)
    }

    /// Fails unless this entry may be taken out of its folder.
    pub fn require_removable(&self, path: &Path, entry: &Inode) -> Result<()> {
        let folder = path.inode();
        if folder.directory()?.generator().is_some() {
            return Err(Errno::EPERM);
        }
        self.require_writable(path)?;
        if folder.attributes().mode & S_ISVTX != 0 {
            self.require_owner(entry).or_else(|_| self.require_owner(folder))?;
        }
        Ok(())
    }

    /// The attributes of a new inode in `folder`.
    pub fn attributes_in(&self, folder: &Inode, mut mode: u32) -> Attributes {
        let parent = folder.attributes();
        let inherits = parent.mode & S_ISGID != 0;
        if inherits && mode & S_IFMT == S_IFDIR {
            mode |= S_ISGID;
        }
        let gid = if inherits { parent.gid } else { self.gid };
        Attributes { uid: self.uid, gid, ..Attributes::new(mode, now_ns()) }
    }
}
