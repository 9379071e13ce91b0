//! Between the kernel's ids and the numbers that a process sees in its PID namespace.

use super::Process;
use crate::{
    ns::{INIT_PID, Pid, PidNamespace},
    prelude::*,
};

impl Process {
    pub fn pid_namespace(&self) -> &Rc<PidNamespace> {
        self.numbers.namespace().expect("a process is somebody")
    }

    /// What `getpid` gives it.
    pub fn own_pid(&self) -> u32 {
        self.numbers.number()
    }

    /// Whether it is the first of a namespace.
    pub fn is_init(&self) -> bool {
        self.own_pid() == INIT_PID
    }

    /// Whether the number is the kernel's own, as this process sees it.
    pub fn names_kernel(&self, number: u32) -> bool {
        number == INIT_PID && self.pid_namespace().is_initial()
    }

    /// What it calls the thread, process, group or session with this id. Zero if it cannot see it.
    pub fn number_of(&self, id: u32) -> u32 {
        self.pid_namespace().number_of(id)
    }

    /// Whom it means by a number.
    pub fn resolve(&self, number: u32) -> Pid {
        self.pid_namespace().find(number)
    }

    pub fn find_thread(&self, number: u32) -> Option<Rc<Thread>> {
        self.resolve(number).thread()
    }
}

impl Thread {
    /// What `gettid` gives it.
    pub fn own_tid(&self) -> u32 {
        self.numbers.borrow().number()
    }

    pub fn numbers(&self) -> Pid {
        self.numbers.borrow().clone()
    }

    /// The thread that a call names, where zero is the caller.
    pub fn or_other(&self, number: i32) -> Result<Rc<Self>> {
        if number == 0 { Ok(self.to_rc()) } else { self.process.find_thread(number as u32).ok_or(Errno::ESRCH) }
    }
}
