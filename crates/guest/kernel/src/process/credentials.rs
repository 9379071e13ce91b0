//! Who a thread acts as, and Linux's rules for changing that.

use crate::prelude::*;
use linux_raw_sys::general::*;

pub(super) const ALL_CAPABILITIES: u64 = (1 << (CAP_LAST_CAP + 1)) - 1;
const FILE_CAPABILITIES: u64 = 1 << CAP_CHOWN
    | 1 << CAP_DAC_OVERRIDE
    | 1 << CAP_DAC_READ_SEARCH
    | 1 << CAP_FOWNER
    | 1 << CAP_FSETID
    | 1 << CAP_LINUX_IMMUTABLE
    | 1 << CAP_MAC_OVERRIDE
    | 1 << CAP_MKNOD;

/// A thread's user ids, or its group ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ids {
    pub real: u32,
    pub effective: u32,
    pub saved: u32,
    pub fs: u32,
}

impl Ids {
    /// Whether a thread may switch to this id without privilege.
    pub fn includes(&self, id: u32) -> bool {
        [self.real, self.effective, self.saved].contains(&id)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Credentials {
    pub uid: Ids,
    pub gid: Ids,
    /// The supplementary groups, sorted.
    pub groups: Vec<u32>,
    /// The five sets of capabilities, a bit for each.
    pub effective: u64,
    pub permitted: u64,
    pub inheritable: u64,
    pub bounding: u64,
    pub ambient: u64,
    pub keeps_capabilities: bool,
    pub no_new_privileges: bool,
}

impl Credentials {
    pub fn root() -> Self {
        Self { effective: ALL_CAPABILITIES, permitted: ALL_CAPABILITIES, bounding: ALL_CAPABILITIES, ..Self::default() }
    }

    pub fn can(&self, capability: u32) -> bool {
        self.effective & 1 << capability != 0
    }

    pub fn require(&self, capability: u32) -> Result<()> {
        if self.can(capability) { Ok(()) } else { Err(Errno::EPERM) }
    }

    /// A thread may adjust those of its own user, and others only with a capability.
    pub fn require_control_of(&self, other: &Self, capability: u32) -> Result<()> {
        if [other.uid.real, other.uid.effective].contains(&self.uid.effective) {
            Ok(())
        } else {
            self.require(capability)
        }
    }

    /// Capabilities come and go with user zero.
    pub(super) fn set_uid(&mut self, new: Ids) {
        let old = core::mem::replace(&mut self.uid, new);
        if old.includes(0) && !new.includes(0) {
            self.ambient = 0;
            if !self.keeps_capabilities {
                (self.permitted, self.effective) = (0, 0);
            }
        }
        for (old, new, affected) in [(old.fs, new.fs, FILE_CAPABILITIES), (old.effective, new.effective, !0)] {
            if (old == 0) != (new == 0) {
                self.effective = self.effective & !affected | if new == 0 { self.permitted & affected } else { 0 };
            }
        }
    }

    /// What a thread has after it execs a file with this mode and these owners.
    pub(super) fn after_exec(&self, mode: u32, uid: u32, gid: u32) -> Self {
        let switch = |ids: Ids, bits: u32, owner: u32| {
            let effective = if mode & bits == bits && !self.no_new_privileges { owner } else { ids.effective };
            Ids { real: ids.real, effective, saved: effective, fs: effective }
        };
        let (uid, gid) = (switch(self.uid, S_ISUID, uid), switch(self.gid, S_ISGID | S_IXGRP, gid));
        let switched = (uid.effective, gid.effective) != (self.uid.effective, self.gid.effective);
        let ambient = if switched { 0 } else { self.ambient };
        let permitted = if uid.real == 0 || uid.effective == 0 { self.bounding | self.inheritable } else { ambient };
        let permitted = if self.no_new_privileges { permitted & self.permitted } else { permitted };
        let effective = if uid.effective == 0 { permitted } else { ambient };
        Self { uid, gid, effective, permitted, ambient, keeps_capabilities: false, ..self.clone() }
    }
}

impl Thread {
    /// Edits a copy of the credentials, and keeps it unless the edit fails.
    pub fn change_credentials(&self, edit: impl FnOnce(&mut Credentials) -> Result<()>) -> Result<()> {
        let mut credentials = Credentials::clone(&self.credentials());
        edit(&mut credentials)?;
        self.credentials.replace(Rc::new(credentials));
        Ok(())
    }
}
