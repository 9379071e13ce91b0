//! IPC namespaces.

use super::Identity;
use crate::ipc::{Registry, Segment, Set};

/// System V objects outlive processes, but not their namespace.
#[derive(Default)]
pub struct IpcNamespace {
    pub(super) identity: Identity,
    pub segments: Registry<Segment>,
    pub semaphores: Registry<Set>,
}
