//! mqueue, which lists the POSIX message queues of whoever mounted it.

use crate::{
    ns::{self, IpcNamespace},
    prelude::*,
    vfs::{
        FileSystem, Storage, Volume,
        generated::{Generator, text},
        tree::{Body, Name},
    },
};

const MQUEUE_MAGIC: u32 = 0x1980_0202;

pub static MQUEUE: FileSystem = FileSystem {
    name: "mqueue",
    magic: MQUEUE_MAGIC,
    storage: Storage::Generated,
    mount: |_| Ok(Volume::generated(&MQUEUE, 0o1777, Queues(ns::current().ipc.clone()))),
};

struct Queues(Rc<IpcNamespace>);

impl Generator for Queues {
    fn names(&self) -> Vec<Name> {
        self.0.named_queues.borrow().keys().map(|name| name[..].into()).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let queue = self.0.named_queues.borrow().get(name)?.clone();
        Some(text(move || Ok(queue.describe().into())))
    }
}
