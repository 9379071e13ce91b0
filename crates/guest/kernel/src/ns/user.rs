//! The user namespace. There is only the initial one, so it holds what belongs to one boot of the whole machine.

use super::Identity;
use crate::system::{Tuning, keys::Keys};

#[derive(Default)]
pub struct UserNamespace {
    pub(super) identity: Identity,
    pub tuning: Tuning,
    pub keys: Keys,
}
