//! UTS namespaces: the host and domain names.

use crate::prelude::*;

#[derive(Clone)]
pub struct UtsNamespace {
    pub host_name: RefCell<Vec<u8>>,
    pub domain_name: RefCell<Vec<u8>>,
}

impl UtsNamespace {
    pub(super) fn new(host_name: &[u8]) -> Self {
        Self { host_name: host_name.to_vec().into(), domain_name: b"(none)".to_vec().into() }
    }
}
