//! IPC namespaces.

use super::Identity;
use crate::{
    ipc::{MessageQueue, NamedQueue, Registry, Segment, Set},
    prelude::*,
};

/// These objects outlive processes, but not their namespace.
#[derive(Default)]
pub struct IpcNamespace {
    pub(super) identity: Identity,
    pub segments: Registry<Segment>,
    pub semaphores: Registry<Set>,
    pub message_queues: Registry<MessageQueue>,
    pub named_queues: RefCell<BTreeMap<Vec<u8>, Rc<NamedQueue>>>,
}
