//! The system call table, and how registers become a handler's typed arguments.

use crate::{
    cgroup, futex, io, ipc, machine, mm, net, ns, prelude::*, process, sched::surcharge, signal, system, time, vfs,
};

const TABLE_LEN: usize = 512;

/// The six argument registers.
pub type Arguments = [u64; 6];

/// One entry of the table. Make these with [`calls!`](crate::calls).
#[derive(Clone, Copy)]
pub struct Call {
    pub number: u32,
    /// Linux's name for it, with `__NR_` in front.
    pub symbol: &'static str,
    pub handler: fn(&Thread, &Arguments) -> Result,
}

/// Lists calls as `__NR_read => read`. A handler takes `&Thread` and up to six [`Argument`]s.
#[macro_export]
macro_rules! calls {
    ($($number:ident => $handler:expr),* $(,)?) => {
        &[$($crate::syscall::Call {
            number: linux_raw_sys::general::$number,
            symbol: stringify!($number),
            handler: |thread, arguments| $crate::syscall::Handler::handle($handler, thread, arguments),
        }),*]
    };
}

/// A value that fits one register.
pub trait Argument {
    fn from_register(value: u64) -> Self;
}

macro_rules! integer_arguments {
    ($($integer:ty)*) => {$(
        impl Argument for $integer {
            fn from_register(value: u64) -> Self {
                value as Self
            }
        }
    )*};
}

integer_arguments!(i32 u32 i64 u64 isize usize);

impl<T> Argument for Ptr<T> {
    fn from_register(value: u64) -> Self {
        Self::new(value as usize)
    }
}

/// What a handler may return on success.
pub trait Outcome {
    fn into_register(self) -> usize;
}

impl Outcome for () {
    fn into_register(self) -> usize {
        0
    }
}

macro_rules! integer_outcomes {
    ($($integer:ty)*) => {$(
        impl Outcome for $integer {
            fn into_register(self) -> usize {
                self as usize
            }
        }
    )*};
}

integer_outcomes!(i32 u32 i64 u64 usize);

/// A function that can serve a call.
pub trait Handler<Signature> {
    fn handle(self, thread: &Thread, arguments: &Arguments) -> Result;
}

macro_rules! handlers {
    ($(($($argument:ident $index:tt)*))*) => {$(
        impl<Function, Out: Outcome, $($argument: Argument),*> Handler<(Out, $($argument),*)> for Function
        where
            Function: FnOnce(&Thread, $($argument),*) -> Result<Out>,
        {
            #[inline]
            fn handle(self, thread: &Thread, _arguments: &Arguments) -> Result {
                self(thread, $($argument::from_register(_arguments[$index])),*).map(Out::into_register)
            }
        }
    )*};
}

handlers!(() (A 0) (A 0 B 1) (A 0 B 1 C 2) (A 0 B 1 C 2 D 3) (A 0 B 1 C 2 D 3 E 4) (A 0 B 1 C 2 D 3 E 4 F 5));

/// Each family's `CALLS` is a list of lists, one for each of its files.
const FAMILIES: &[&[&[Call]]] = &[
    vfs::CALLS,
    cgroup::CALLS,
    futex::CALLS,
    io::CALLS,
    ipc::CALLS,
    mm::CALLS,
    net::CALLS,
    ns::CALLS,
    process::CALLS,
    signal::CALLS,
    system::CALLS,
    time::CALLS,
];

static TABLE: [Option<&Call>; TABLE_LEN] = {
    let mut table = [None; TABLE_LEN];
    let mut families = FAMILIES;
    while let [family, later_families @ ..] = families {
        let mut lists = *family;
        while let [list, later_lists @ ..] = lists {
            let mut calls = *list;
            while let [call, later_calls @ ..] = calls {
                assert!(table[call.number as usize].is_none(), "{}", call.symbol);
                table[call.number as usize] = Some(call);
                calls = later_calls;
            }
            lists = later_lists;
        }
        families = later_families;
    }
    table
};

/// The entry for a call that the kernel has.
pub fn find(number: u64) -> Option<&'static Call> {
    *TABLE.get(number as usize)?
}

/// Linux's name for a call, whether or not the kernel has it.
pub fn name_of(number: u64) -> String {
    syscalls::Sysno::new(number as usize).map_or_else(|| format!("system call {number}"), |call| call.name().into())
}

/// Serves a call. One that the kernel lacks is counted in the report, and never reaches the host.
#[inline]
pub fn dispatch(thread: &Thread, number: u64, arguments: &Arguments) -> Result {
    if let Some(outcome) = system::seccomp::screen(thread, number, arguments) {
        return outcome;
    }
    match find(number) {
        Some(call) => {
            let outcome = (call.handler)(thread, arguments);
            let most_ns = if outcome.is_ok() { u64::MAX } else { surcharge::MOST_FOR_FAILURE_NS };
            surcharge::add(surcharge::of_call_ns(call.number).min(most_ns));
            vfs::tree::durability::end_call(thread);
            vfs::follow::catch_up();
            vfs::sdk_files::catch_up();
            outcome
        }
        None => Err(machine::unsupported(&name_of(number), Errno::ENOSYS)),
    }
}
