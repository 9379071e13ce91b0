//! Cgroup namespaces.

use super::Identity;
use crate::{cgroup::Cgroup, prelude::*};

pub struct CgroupNamespace {
    pub(super) identity: Identity,
    /// The group that its threads take for the root.
    pub top: Rc<Cgroup>,
}

impl CgroupNamespace {
    pub(super) fn new(top: Rc<Cgroup>) -> Rc<Self> {
        Rc::new(Self { identity: Identity::default(), top })
    }
}
