//! What the settings `fs.protected_*` refuse.

use super::{
    Path,
    access::{Credentials, READ, WRITE},
    tree::Inode,
};
use crate::{prelude::*, system::tuned};
use linux_raw_sys::general::{S_IFIFO, S_IFREG, S_ISGID, S_ISUID, S_ISVTX, S_IWGRP, S_IWOTH, S_IXGRP};

impl Credentials {
    /// Whether an entry is a third party's, in a sticky folder with one of these rights.
    fn finds_planted(&self, entry: &Path, rights: u32) -> bool {
        let Some(folder) = entry.dentry.parent().map(|parent| parent.inode().attributes()) else { return false };
        let is_strangers = ![self.uid, folder.uid].contains(&entry.inode().attributes().uid);
        is_strangers && folder.mode & S_ISVTX != 0 && folder.mode & rights != 0
    }

    pub(super) fn require_may_follow(&self, link: &Path) -> Result<()> {
        let is_refused = tuned(|it| &it.protected_symlinks) == 1 && self.finds_planted(link, S_IWOTH);
        if is_refused { Err(Errno::EACCES) } else { Ok(()) }
    }

    /// For an entry that `O_CREAT` has found to be there.
    pub(super) fn require_may_reuse(&self, found: &Path) -> Result<()> {
        let level = match found.inode().kind() {
            S_IFREG => tuned(|it| &it.protected_regular),
            S_IFIFO => tuned(|it| &it.protected_fifos),
            _ => 0,
        };
        let is_refused = level > 0 && self.finds_planted(found, if level == 1 { S_IWOTH } else { S_IWOTH | S_IWGRP });
        if is_refused { Err(Errno::EACCES) } else { Ok(()) }
    }

    pub(super) fn require_may_link(&self, inode: &Inode) -> Result<()> {
        let mode = inode.attributes().mode;
        let sets_id = mode & S_ISUID != 0 || mode & (S_ISGID | S_IXGRP) == S_ISGID | S_IXGRP;
        let is_safe = || inode.kind() == S_IFREG && !sets_id && self.require(inode, READ | WRITE).is_ok();
        if tuned(|it| &it.protected_hardlinks) == 0 || is_safe() { Ok(()) } else { self.require_owner(inode) }
    }
}
