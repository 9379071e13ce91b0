//! mqueue, which every container mounts. It is empty, since guests cannot make POSIX message queues.

use crate::vfs::{FileSystem, Storage, Volume, generated::Table};

const MQUEUE_MAGIC: u32 = 0x1980_0202;

pub static MQUEUE: FileSystem = FileSystem {
    name: "mqueue",
    magic: MQUEUE_MAGIC,
    storage: Storage::Generated,
    mount: |_| Ok(Volume::generated(&MQUEUE, 0o1777, Table(&[]))),
};
