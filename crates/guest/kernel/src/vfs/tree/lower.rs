//! Reads inodes from the read-only layers.

use super::{Attributes, Body, Directory, Inode, Name, Regular, Volume};
use crate::{file::new_inode_number, prelude::*, sched::clock};
use alloc::ffi::CString;
use lockstep_platform::base::{BaseFile, FileType, Layer};

/// A path in a layer. It holds no symbolic link, except perhaps at its end.
#[derive(Clone)]
pub struct Lower {
    layer: Layer,
    path: CString,
}

impl Lower {
    pub fn root(layer: Layer) -> Self {
        Self { layer, path: c".".into() }
    }

    pub fn join(&self, name: &[u8]) -> Self {
        let path = [self.path.as_bytes(), b"/", name].concat();
        Self { layer: self.layer, path: CString::new(path).expect("names hold no NUL") }
    }

    /// A folder's names and their types. One that the host does not let us read is empty.
    pub fn list(&self) -> Vec<(Name, u32)> {
        let mut names = Vec::new();
        let _ = self.layer.read_dir(&self.path, |name, kind, _| {
            names.push((name.into(), if kind == FileType::Unknown { 0 } else { kind.as_raw_mode() }));
        });
        names
    }

    /// Makes an inode of what is here, with the number that a listing gave it, if one did.
    pub fn load(self, volume: &Rc<Volume>, number: Option<u64>) -> Option<Rc<Inode>> {
        let stat = self.layer.stat(&self.path).ok()?;
        let body = match FileType::from_raw_mode(stat.st_mode) {
            FileType::Directory => Body::Directory(Directory::over(self)),
            FileType::RegularFile => {
                Body::Regular(Regular::over(BaseFile::new(self.layer, self.path, &stat), stat.st_size as u64, volume))
            }
            FileType::Symlink => Body::Symlink(self.layer.read_link(&self.path).ok()?.into()),
            FileType::Fifo => Body::Fifo(Default::default()),
            FileType::Socket => Body::Socket,
            _ => Body::Device(stat.st_rdev),
        };
        // Python's bytecode caches need the true time of the last write. The other times, and any
        // after the cluster's start, would tell the guest about the host's clock.
        let modified_ns = i128::from(stat.st_mtime) * 1_000_000_000 + i128::from(stat.st_mtime_nsec);
        let attributes = Attributes::new(stat.st_mode, modified_ns.min(clock::epoch_ns().into()));
        let attributes = Attributes { uid: stat.st_uid, gid: stat.st_gid, ..attributes };
        Some(Inode::numbered(number.unwrap_or_else(new_inode_number), volume, attributes, body))
    }
}
