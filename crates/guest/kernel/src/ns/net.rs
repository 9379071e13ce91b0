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
}

impl NetNamespace {
    /// The one that has the member's link to the cluster.
    pub(super) fn of_machine() -> Self {
        Self { identity: Identity::default(), network: Network::of_machine(), abstract_names: UnixNames::default() }
    }
}
