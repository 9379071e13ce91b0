//! Who a thread acts as, and Linux's rules for changing that.

use crate::{prelude::*, vfs::FileCapabilities};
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

bitflags::bitflags! {
    /// Exceptions to the rules for root's capabilities. The bit above each one locks it.
    #[derive(Clone, Copy, Debug, Default)]
    pub struct SecureBits: u8 {
        const NO_ROOT = 1;
        const NO_SETUID_FIXUP = 4;
        const KEEP_CAPABILITIES = 16;
        const NO_AMBIENT_RAISE = 64;
        const _ = !0;
    }
}

impl SecureBits {
    /// Fails if that would change a locked bit, or a lock.
    pub fn change_to(&mut self, new: Self) -> Result<()> {
        let locks = self.bits() & 0xaa;
        if (self.bits() ^ new.bits()) & (locks | locks >> 1) != 0 {
            return Err(Errno::EPERM);
        }
        *self = new;
        Ok(())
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
    pub secure_bits: SecureBits,
    pub no_new_privileges: bool,
}

impl Credentials {
    pub fn root() -> Self {
        Self { effective: ALL_CAPABILITIES, permitted: ALL_CAPABILITIES, bounding: ALL_CAPABILITIES, ..Self::default() }
    }

    pub(super) fn confined(&self, dropped: u64, no_new_privileges: bool) -> Self {
        let [effective, permitted, bounding] =
            [self.effective, self.permitted, self.bounding].map(|set| set & !dropped);
        Self { effective, permitted, bounding, no_new_privileges, ..self.clone() }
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

    /// Whether it acts as another user or group than it did `before`.
    pub(super) fn acts_otherwise(&self, before: &Self) -> bool {
        let acting = |it: &Self| [it.uid.effective, it.uid.fs, it.gid.effective, it.gid.fs];
        acting(self) != acting(before)
    }

    /// Capabilities come and go with user zero.
    pub(super) fn set_uid(&mut self, new: Ids) {
        let old = core::mem::replace(&mut self.uid, new);
        if self.secure_bits.contains(SecureBits::NO_SETUID_FIXUP) {
            return;
        }
        if old.includes(0) && !new.includes(0) {
            self.ambient = 0;
            if !self.secure_bits.contains(SecureBits::KEEP_CAPABILITIES) {
                (self.permitted, self.effective) = (0, 0);
            }
        }
        for (old, new, affected) in [(old.fs, new.fs, FILE_CAPABILITIES), (old.effective, new.effective, !0)] {
            if (old == 0) != (new == 0) {
                self.effective = self.effective & !affected | if new == 0 { self.permitted & affected } else { 0 };
            }
        }
    }

    /// What a thread has after it execs a file with this mode, these owners and these capabilities.
    pub(super) fn after_exec(&self, mode: u32, uid: u32, gid: u32, of_file: Option<FileCapabilities>) -> Result<Self> {
        let switch = |ids: Ids, bits: u32, owner: u32| {
            let effective = if mode & bits == bits && !self.no_new_privileges { owner } else { ids.effective };
            Ids { real: ids.real, effective, saved: effective, fs: effective }
        };
        let (uid, gid) = (switch(self.uid, S_ISUID, uid), switch(self.gid, S_ISGID | S_IXGRP, gid));
        let switched = (uid.effective, gid.effective) != (self.uid.effective, self.gid.effective);
        let (file, ambient) =
            (of_file.unwrap_or_default(), if switched || of_file.is_some() { 0 } else { self.ambient });
        let granted = (file.permitted & self.bounding | file.inheritable & self.inheritable) & ALL_CAPABILITIES;
        // A program that does not raise its own would not notice that one is missing.
        if file.is_effective && file.permitted & ALL_CAPABILITIES & !granted != 0 {
            return Err(Errno::EPERM);
        }
        // One that is set-id root and has capabilities too gets only those.
        let may_be_root = !self.secure_bits.contains(SecureBits::NO_ROOT) && (of_file.is_none() || uid.real == 0);
        let is_root = |id: u32| id == 0 && may_be_root;
        let permitted =
            if is_root(uid.real) || is_root(uid.effective) { self.bounding | self.inheritable } else { granted };
        let permitted = ambient | if self.no_new_privileges { permitted & self.permitted } else { permitted };
        let secure_bits = self.secure_bits - SecureBits::KEEP_CAPABILITIES;
        let effective = if is_root(uid.effective) || file.is_effective { permitted } else { ambient };
        Ok(Self { uid, gid, effective, permitted, ambient, secure_bits, ..self.clone() })
    }

    /// Whether a program that has just started has more rights than its user, and so must not trust its environment.
    pub(super) fn is_raised(&self) -> bool {
        let Self { uid, gid, .. } = self;
        uid.real != uid.effective || gid.real != gid.effective || uid.real != 0 && self.permitted & !self.ambient != 0
    }
}

impl Thread {
    /// Edits a copy of the credentials, and keeps it unless the edit fails.
    pub fn change_credentials(&self, edit: impl FnOnce(&mut Credentials) -> Result<()>) -> Result<()> {
        let mut credentials = Credentials::clone(&self.credentials());
        edit(&mut credentials)?;
        if credentials.acts_otherwise(&self.credentials()) {
            self.process.options.note_new_identity();
        }
        self.credentials.replace(Rc::new(credentials));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn as_user(secure_bits: SecureBits) -> Credentials {
        let mut credentials = Credentials { secure_bits, ..Credentials::root() };
        credentials.set_uid(Ids { real: 7, effective: 7, saved: 7, fs: 7 });
        credentials
    }

    #[test]
    fn secure_bits_say_what_is_left_of_roots_capabilities() {
        let left = |bits| [as_user(bits).permitted, as_user(bits).effective].map(|set| set != 0);
        assert_eq!(left(SecureBits::empty()), [false, false]);
        assert_eq!(left(SecureBits::KEEP_CAPABILITIES), [true, false]);
        assert_eq!(left(SecureBits::NO_SETUID_FIXUP), [true, true]);
        let after_set_id = |bits| as_user(bits).after_exec(S_ISUID, 0, 0, None).unwrap().effective != 0;
        assert_eq!([SecureBits::empty(), SecureBits::NO_ROOT].map(after_set_id), [true, false]);
    }

    #[test]
    fn a_lock_holds_its_bit_and_itself() {
        let allows = |new| SecureBits::from_bits_retain(0b11).change_to(SecureBits::from_bits_retain(new)).is_ok();
        assert_eq!([0b11, 0b111, 0b10, 0b01].map(allows), [true, true, false, false]);
    }
}
