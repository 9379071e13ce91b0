//! Signal numbers and sets of them.

use crate::prelude::*;
use core::ops::{BitAnd, BitOr, Not};
use linux_raw_sys::general::*;

/// The highest signal. The lowest is 1.
pub const LAST_SIGNAL: u32 = 64;

/// The kernel's `sigset_t`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct SignalSet(pub u64);

impl SignalSet {
    pub const EMPTY: Self = Self(0);
    pub const UNBLOCKABLE: Self = Self::of(&[SIGKILL, SIGSTOP]);
    /// Those that an instruction raises. They are delivered before any other.
    pub const FAULTS: Self = Self::of(&[SIGSEGV, SIGBUS, SIGILL, SIGTRAP, SIGFPE, SIGSYS]);
    /// Those whose default action on Linux dumps core.
    pub const CRASHES: Self = Self(Self::FAULTS.0 | Self::of(&[SIGQUIT, SIGABRT, SIGXCPU, SIGXFSZ]).0);
    pub const STOPPING: Self = Self::of(&[SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU]);
    pub const IGNORED_BY_DEFAULT: Self = Self::of(&[SIGCHLD, SIGCONT, SIGURG, SIGWINCH]);

    pub const fn of(signals: &[u32]) -> Self {
        match signals {
            [] => Self::EMPTY,
            [first, rest @ ..] => Self(1 << (*first - 1) | Self::of(rest).0),
        }
    }

    pub fn one(signal: u32) -> Self {
        Self(1 << (signal - 1))
    }

    pub fn has(self, signal: u32) -> bool {
        !(self & Self::one(signal)).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The one to deliver first.
    pub fn first(self) -> Option<u32> {
        [self & Self::FAULTS, self].into_iter().find(|set| !set.is_empty()).map(|set| set.0.trailing_zeros() + 1)
    }
}

impl BitAnd for SignalSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for SignalSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Not for SignalSet {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}

/// A signal's name, for people.
pub struct SignalName(pub u32);

impl core::fmt::Display for SignalName {
    fn fmt(&self, out: &mut core::fmt::Formatter) -> core::fmt::Result {
        const NAMES: &str = "0 HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT CHLD \
                             CONT STOP TSTP TTIN TTOU URG XCPU XFSZ VTALRM PROF WINCH IO PWR SYS";
        match NAMES.split(' ').nth(self.0 as usize) {
            Some(name) if self.0 > 0 => write!(out, "SIG{name}"),
            _ => write!(out, "{}", self.0),
        }
    }
}
