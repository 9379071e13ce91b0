//! What one mount allows, whatever its volume does.

use crate::prelude::*;
use linux_raw_sys::general::*;

bitflags::bitflags! {
    /// With the values that `mount` takes.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Flags: u32 {
        const READ_ONLY = MS_RDONLY;
        const NO_SET_ID = MS_NOSUID;
        const NO_DEVICES = MS_NODEV;
        const NO_EXEC = MS_NOEXEC;
        const NO_ACCESS_TIME = MS_NOATIME;
        const NO_FOLDER_ACCESS_TIME = MS_NODIRATIME;
        const RELATIVE_ACCESS_TIME = MS_RELATIME;
        const NO_SYMLINKS = MS_NOSYMFOLLOW;
    }
}

/// Each flag's word in the mount table, and its bit in `statfs`.
const SPELLINGS: [(Flags, &str, u64); 7] = [
    (Flags::NO_SET_ID, "nosuid", 0x2),
    (Flags::NO_DEVICES, "nodev", 0x4),
    (Flags::NO_EXEC, "noexec", 0x8),
    (Flags::NO_ACCESS_TIME, "noatime", 0x400),
    (Flags::NO_FOLDER_ACCESS_TIME, "nodiratime", 0x800),
    (Flags::RELATIVE_ACCESS_TIME, "relatime", 0x1000),
    (Flags::NO_SYMLINKS, "nosymfollow", 0x2000),
];
const ACCESS_TIMES: u32 = MS_NOATIME | MS_NODIRATIME | MS_RELATIME | MS_STRICTATIME;

impl Flags {
    /// What the flags of a `mount` call ask for.
    pub fn requested(bits: u32) -> Self {
        let mut flags = Self::from_bits_truncate(bits);
        flags.set(Self::RELATIVE_ACCESS_TIME, bits & (MS_NOATIME | MS_STRICTATIME) == 0);
        flags.set(Self::NO_ACCESS_TIME, bits & (MS_NOATIME | MS_STRICTATIME) == MS_NOATIME);
        flags
    }

    /// A remount that says nothing of access times keeps them as they were.
    pub fn remounted(self, bits: u32) -> Self {
        let kept = Self::from_bits_truncate(if bits & ACCESS_TIMES == 0 { ACCESS_TIMES } else { 0 });
        (Self::requested(bits) - kept) | (self & kept)
    }

    pub fn spell(self) -> String {
        let words = SPELLINGS.iter().filter(|(flag, ..)| self.contains(*flag)).map(|(_, word, _)| *word);
        [if self.contains(Self::READ_ONLY) { "ro" } else { "rw" }]
            .into_iter()
            .chain(words)
            .collect::<Vec<_>>()
            .join(",")
    }

    pub fn for_statfs(self) -> u64 {
        const VALID: u64 = 0x20;
        let bits = SPELLINGS.iter().filter(|(flag, ..)| self.contains(*flag)).map(|(.., bit)| bit);
        bits.sum::<u64>() | VALID | u64::from(self.contains(Self::READ_ONLY))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn access_times_are_relative_unless_asked_otherwise() {
        let spelled = [0, MS_NOATIME, MS_STRICTATIME | MS_NOATIME].map(|bits| Flags::requested(bits).spell());
        assert_eq!(spelled, ["rw,relatime", "rw,noatime", "rw"]);
    }

    #[test]
    fn a_remount_replaces_all_but_the_access_times() {
        let before = Flags::requested(MS_NOSUID | MS_NOATIME);
        assert_eq!(before.remounted(MS_RDONLY).spell(), "ro,noatime");
        assert_eq!(before.remounted(MS_NODIRATIME).spell(), "rw,nodiratime,relatime");
    }
}
