//! Network namespaces.

use super::Identity;
use crate::{
    net::{Network, UnixNames},
    prelude::*,
};

pub struct NetNamespace {
    pub(super) identity: Identity,
    pub network: Rc<Network>,
    /// Those of Unix sockets. A path leads to its socket from any namespace.
    pub abstract_names: UnixNames,
    /// The lowest port that anyone may bind.
    pub first_free_port: Cell<u16>,
    /// The first and the last of the groups that may open ping sockets.
    pub ping_groups: Cell<[u32; 2]>,
}

impl NetNamespace {
    /// The one that has the member's link to the cluster. As distributions have it, anyone may ping.
    pub(super) fn of_machine() -> Self {
        Self { ping_groups: [0, i32::MAX as u32].into(), ..Self::new(Network::of_machine()) }
    }

    pub(super) fn new(network: Rc<Network>) -> Self {
        let (identity, abstract_names) = Default::default();
        Self { identity, network, abstract_names, first_free_port: 1024.into(), ping_groups: [1, 0].into() }
    }
}
