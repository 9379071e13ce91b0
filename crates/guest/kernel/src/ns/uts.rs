//! UTS namespaces: the host and domain names.

use super::Identity;
use crate::prelude::*;

pub struct UtsNamespace {
    pub(super) identity: Identity,
    pub host_name: RefCell<Vec<u8>>,
    pub domain_name: RefCell<Vec<u8>>,
}

impl UtsNamespace {
    pub(super) fn new(host_name: &[u8], domain_name: &[u8]) -> Rc<Self> {
        let [host_name, domain_name] = [host_name, domain_name].map(|name| name.to_vec().into());
        Rc::new(Self { identity: Identity::default(), host_name, domain_name })
    }
}
