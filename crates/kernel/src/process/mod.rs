//! Processes and threads.

use crate::{
    file::{FdTable, OpenFile},
    prelude::*,
};

pub const CALLS: &[&[Call]] = &[];

pub struct Thread {
    files: RefCell<Rc<FdTable>>,
}

impl Thread {
    pub fn files(&self) -> Rc<FdTable> {
        self.files.borrow().clone()
    }
}

/// A command that the machine starts, in a session of its own, with the boot's environment and working folder.
pub struct Launch {
    /// The program is looked up in `PATH`.
    pub command: Vec<String>,
    /// `/dev/null` if there is none.
    pub stdin: Option<Rc<OpenFile>>,
    pub stdout: Rc<OpenFile>,
    pub stderr: Rc<OpenFile>,
    /// Gets the exit code once the process's files are closed: 128 plus the signal if
    /// it was killed, or 127 after a line on `stderr` if it could not start.
    pub on_exit: Box<dyn FnOnce(i32)>,
}

/// Starts a command and returns its process id. It may be called outside any task.
pub fn launch(launch: Launch) -> u32 {
    (launch.on_exit)(127);
    0
}

/// Kills the session that a launch began.
pub fn kill_session(_leader: u32) {}

/// Kills every process. Each thread must end once it has been run, without returning to its program.
pub fn kill_all() {}

/// Forgets what is left after [`kill_all`], such as zombies and the next process id.
pub fn power_off() {}

/// Kills the process that uses the most memory, with a notice.
pub fn kill_largest() {}
