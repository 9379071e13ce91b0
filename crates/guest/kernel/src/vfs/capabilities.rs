//! The capabilities that a file gives to the program in it, which are kept in an extended attribute.

use super::{Flags, anchor, tree::Inode};
use crate::{file::OpenFile, prelude::*};
use linux_raw_sys::general::{VFS_CAP_FLAGS_EFFECTIVE, VFS_CAP_REVISION_2, VFS_CAP_REVISION_3};

pub(super) const XATTR: &[u8] = b"security.capability";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileCapabilities {
    pub permitted: u64,
    pub inheritable: u64,
    /// The program starts with them in force.
    pub is_effective: bool,
}

impl FileCapabilities {
    /// Gives nothing for those that belong to the root of a user namespace.
    pub(super) fn parse(value: &[u8]) -> Result<Option<Self>> {
        let ([head, low, low_inheritable, high, high_inheritable], rest) =
            <[u32; 5]>::read_from_prefix(value).or(Err(Errno::EINVAL))?;
        let join = |low, high| u64::from(low) | u64::from(high) << 32;
        let (permitted, inheritable) = (join(low, high), join(low_inheritable, high_inheritable));
        match (head & !VFS_CAP_FLAGS_EFFECTIVE, rest) {
            (VFS_CAP_REVISION_2, []) | (VFS_CAP_REVISION_3, [0, 0, 0, 0]) => {
                Ok(Some(Self { permitted, inheritable, is_effective: head & VFS_CAP_FLAGS_EFFECTIVE != 0 }))
            }
            (VFS_CAP_REVISION_3, [_, _, _, _]) => Ok(None),
            _ => Err(Errno::EINVAL),
        }
    }

    /// Those of a program that is about to run.
    pub fn of(program: &Rc<OpenFile>) -> Option<Self> {
        let inode = anchor::inode_of(program).ok().filter(|_| !anchor::is_mounted_with(program, Flags::NO_SET_ID))?;
        Self::parse(inode.extras_if_any()?.xattrs.borrow().get(XATTR)?).ok()?
    }
}

/// A file that is written to, or given away, loses them.
pub(super) fn revoke(inode: &Inode) {
    inode.extras_if_any().filter(|_| !inode.is_directory()).and_then(|extras| extras.xattrs.borrow_mut().remove(XATTR));
}
