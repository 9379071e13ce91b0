//! Stands in for the calls of other families until they exist.

pub mod process {
    use crate::{file::FdTable, fs::Context, prelude::*};

    pub struct Ids {
        pub real: u32,
        pub fs: u32,
    }
    pub struct Credentials {
        pub uid: Ids,
        pub gid: Ids,
        pub groups: Vec<u32>,
    }
    impl Credentials {
        pub fn can(&self, _: u32) -> bool {
            true
        }
    }
    pub struct Limit {
        pub soft: u64,
    }
    pub struct Process {
        pub pid: u32,
    }
    impl Process {
        pub fn limit(&self, _: u32) -> Limit {
            Limit { soft: u64::MAX }
        }
    }
    pub struct Caller {
        pub process: Process,
    }
    impl Caller {
        pub fn credentials(&self) -> Rc<Credentials> {
            Rc::new(Credentials { uid: Ids { real: 0, fs: 0 }, gid: Ids { real: 0, fs: 0 }, groups: Vec::new() })
        }
        pub fn fs(&self) -> Rc<Context> {
            Rc::new(Context::initial())
        }
        pub fn files(&self) -> Rc<FdTable> {
            crate::sched::current().owner::<Thread>().expect("a thread makes the call").files()
        }
    }
    pub fn current() -> Caller {
        Caller { process: Process { pid: 1 } }
    }
}

pub mod system {
    pub const RELEASE: &str = "6.1.0";
    pub fn host_name() -> alloc::vec::Vec<u8> {
        let boot = crate::machine::boot();
        boot.members[usize::from(boot.index)].clone().into()
    }
}

pub mod pty {
    use crate::{file::File, prelude::*};
    pub fn open_master(_: u32) -> Result<Rc<dyn File>> {
        Err(Errno::ENXIO)
    }
    pub fn open_slave(_: u32, _: u32) -> Result<Rc<dyn File>> {
        Err(Errno::ENXIO)
    }
    pub fn open_controlling() -> Result<Rc<dyn File>> {
        Err(Errno::ENXIO)
    }
    pub fn numbers() -> Vec<u32> {
        Vec::new()
    }
}
