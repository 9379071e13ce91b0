//! The guest kernel: Linux's system calls, on green threads of which one runs at a time.
//!
//! Only one piece of kernel code runs at a time, and it is never interrupted, so state lives in
//! `Rc`s, `RefCell`s and `Global` statics. A call that must wait simply blocks its task. **Hold no
//! `RefCell` borrow while blocking**, since other tasks run meanwhile.
//!
//! The core is [`sched`], [`user`], [`mm`], [`file`](mod@file) and [`syscall`], and [`machine`]
//! ties it to the agent. Each other module is a family of calls with its objects, listed in its `CALLS`.
#![cfg_attr(not(test), no_std)]
// A program's floating-point modes and flags stay in the CPU while the kernel runs.
#![deny(clippy::float_arithmetic)]

extern crate alloc;

mod cgroup;
mod entropy;
mod errno;
mod file;
mod fs;
mod futex;
mod io;
mod ipc;
mod machine;
mod mm;
mod net;
mod ns;
mod place;
mod process;
mod sched;
mod signal;
mod syscall;
mod system;
mod time;
mod trap;
mod user;
mod vfs;

pub use machine::{panicked, run};

/// What nearly every module needs.
mod prelude {
    pub use crate::{
        calls,
        errno::{Errno, Result},
        process::Thread,
        syscall::Call,
        user::{Addr, Ptr, Reader, Writer},
    };
    pub use alloc::{
        borrow::ToOwned,
        boxed::Box,
        collections::{BTreeMap, VecDeque},
        format,
        rc::{Rc, Weak},
        string::{String, ToString},
        vec,
        vec::Vec,
    };
    pub use core::cell::{Cell, RefCell};
    pub use lockstep_platform::{Global, layout::PAGE};
    pub use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};
}
