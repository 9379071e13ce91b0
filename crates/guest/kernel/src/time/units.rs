//! Linux's structures for lengths of time. The kernel itself counts nanoseconds.

use crate::{prelude::*, sched::NEVER};

pub const SECOND_NS: u64 = 1_000_000_000;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Timespec {
    pub seconds: i64,
    pub nanoseconds: i64,
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Timeval {
    pub seconds: i64,
    pub microseconds: i64,
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Itimerspec {
    pub interval: Timespec,
    pub value: Timespec,
}

impl Timespec {
    #[inline]
    pub fn from_ns(ns: u64) -> Self {
        Self { seconds: (ns / SECOND_NS) as i64, nanoseconds: (ns % SECOND_NS) as i64 }
    }

    /// A time too long to count becomes [`NEVER`].
    #[inline]
    pub fn to_ns(self) -> Result<u64> {
        match (u64::try_from(self.seconds), u64::try_from(self.nanoseconds)) {
            (Ok(seconds), Ok(ns @ ..SECOND_NS)) => Ok(seconds.saturating_mul(SECOND_NS).saturating_add(ns)),
            _ => Err(Errno::EINVAL),
        }
    }
}

impl Ptr<Timespec> {
    /// Reads a timeout, where a null one is [`NEVER`].
    #[inline]
    pub fn read_timeout_ns(self) -> Result<u64> {
        self.read_optional()?.map_or(Ok(NEVER), Timespec::to_ns)
    }
}

impl Timeval {
    #[inline]
    pub fn from_ns(ns: u64) -> Self {
        let Timespec { seconds, nanoseconds } = Timespec::from_ns(ns);
        Self { seconds, microseconds: nanoseconds / 1000 }
    }

    pub fn to_ns(self) -> Result<u64> {
        Timespec { seconds: self.seconds, nanoseconds: self.microseconds.saturating_mul(1000) }.to_ns()
    }
}
