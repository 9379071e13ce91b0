//! IPC namespaces.

use super::Identity;
use crate::{
    ipc::{Limits, MessageQueue, NamedQueue, Registry, Segment, Set},
    prelude::*,
};

/// These objects outlive processes, but not their namespace.
#[derive(Default)]
pub struct IpcNamespace {
    pub(super) identity: Identity,
    pub limits: Limits,
    pub segments: Registry<Segment>,
    pub semaphores: Registry<Set>,
    pub message_queues: Registry<MessageQueue>,
    pub named_queues: RefCell<BTreeMap<Vec<u8>, Rc<NamedQueue>>>,
}

impl IpcNamespace {
    /// In the order of `/proc/sys/kernel/sem`.
    pub fn semaphore_limits(&self) -> [&Cell<u64>; 4] {
        [&self.limits.set_len, &self.limits.semaphores, &self.limits.operations, &self.semaphores.most]
    }
}
