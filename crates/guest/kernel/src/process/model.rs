//! Threads, processes, and the tables that name them.

use super::{Credentials, Program, inspect::Tracing, limits::Limits, oom::Adjustment, run};
use crate::{
    cgroup::Cgroup,
    file::FdTable,
    futex::FutexState,
    ipc,
    mm::AddressSpace,
    ns::{self, INIT_PID, Namespaces, Pid},
    prelude::*,
    sched::{self, Task, TaskKind, WaitQueue, clock},
    signal::{ProcessSignals, ThreadSignals},
    system::{Options, Scheduling, keys::Keyrings, seccomp::Seccomp},
    vfs,
};
use linux_raw_sys::general::*;
use lockstep_platform::UserContext;

/// Past this many threads and zombies, `clone` gives `EAGAIN`.
pub const MAX_THREADS: usize = 16_384;
const MAX_NAME_BYTES: usize = 15;

/// A change that a parent can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Exited(u8),
    Killed(u32),
    /// Killed, by a signal that asks for a core file and under a limit that allows one.
    Dumped(u32),
    Stopped(u32),
    Continued,
}

impl Status {
    /// As a shell gives it, for a process that has ended.
    pub fn shell_code(self) -> i32 {
        self.code_and_value().1 as i32 + if matches!(self, Self::Exited(_)) { 0 } else { 128 }
    }

    /// As `wait4` gives it.
    pub fn word(self) -> u32 {
        match self {
            Self::Exited(code) => u32::from(code) << 8,
            Self::Killed(signal) => signal,
            Self::Dumped(signal) => signal | 0x80,
            Self::Stopped(signal) => signal << 8 | 0x7f,
            Self::Continued => 0xffff,
        }
    }

    /// `si_code` and `si_status`.
    pub fn code_and_value(self) -> (u32, u32) {
        match self {
            Self::Exited(code) => (CLD_EXITED, code.into()),
            Self::Killed(signal) => (CLD_KILLED, signal),
            Self::Dumped(signal) => (CLD_DUMPED, signal),
            Self::Stopped(signal) => (CLD_STOPPED, signal),
            Self::Continued => (CLD_CONTINUED, SIGCONT),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum State {
    #[default]
    Running,
    Stopped,
    /// Its threads are unwinding.
    Dying(Status),
    Zombie,
    Reaped,
}

#[derive(Default)]
pub struct Process {
    /// Its id, which only programs of the initial namespace know it by.
    pub pid: u32,
    pub numbers: Pid,
    /// In cluster time.
    pub started_ns: u64,
    pub signals: ProcessSignals,
    pub options: Options,
    /// Set by [`Cgroup::admit`] before it has a thread.
    pub cgroup: RefCell<Option<Rc<Cgroup>>>,
    pub oom_adjustment: Cell<Adjustment>,
    pub state: Cell<State>,
    pub cuts: Rc<crate::io::cuts::Cuts>,
    /// The latest change, until the parent has waited for it.
    pub unreported: Cell<Option<Status>>,
    /// Those that have not ended, oldest first.
    pub threads: RefCell<Vec<Rc<Thread>>>,
    pub(super) parent: RefCell<Weak<Process>>,
    /// The thread of its parent's that made it.
    pub(super) maker: RefCell<Weak<Thread>>,
    pub(super) children: RefCell<Vec<Rc<Process>>>,
    pub(super) group: RefCell<Pid>,
    pub(super) session: RefCell<Pid>,
    /// The first process of the launched command that it descends from, which may have ended.
    pub launch: Pid,
    /// What its parent is sent when it ends, or zero.
    pub(super) exit_signal: Cell<u32>,
    /// When it last began another program, if it has.
    pub(super) execed_ns: Cell<Option<u64>>,
    /// It runs beside its parent in that one's memory, so its limits are not those of the first stack.
    pub(super) has_own_stack: Cell<bool>,
    pub(super) program: RefCell<Option<Rc<Program>>>,
    pub(super) limits: Limits,
    pub(super) halting: super::halt::Halting,
    pub(super) tracees: RefCell<Vec<Rc<Thread>>>,
    /// How many of its threads have ended and wait for their tracers, and its own end for as long as that holds it back.
    pub(super) unreaped_tracees: Cell<usize>,
    pub(super) unannounced_end: Cell<Option<Status>>,
    pub(super) ended_threads_cpu_ns: Cell<u64>,
    pub(super) children_cpu_ns: Cell<u64>,
    /// The highest peak of the spaces that it has left, and of the descendants that it has waited for.
    pub(super) earlier_peak_bytes: Cell<u64>,
    pub(super) children_peak_bytes: Cell<u64>,
    pub(super) memory_sample: Cell<Option<super::memory::Sample>>,
    /// Announces that one of its threads ended, and `HUP` when it is reaped.
    pub(super) endings: WaitQueue,
    /// Announces each child's [`Status`].
    pub(super) child_changes: WaitQueue,
    /// Who sent the signal that killed it, if one did.
    pub(super) killer: Cell<Option<crate::machine::Sender>>,
    pub(super) on_exit: RefCell<Option<ExitHook>>,
}

pub(super) type ExitHook = Box<dyn FnOnce(i32)>;

impl Process {
    /// A process with no thread yet, which leads its own session.
    pub(super) fn new(numbers: Pid) -> Self {
        let (group, session) = (numbers.clone().into(), numbers.clone().into());
        Self { pid: numbers.id(), numbers, started_ns: clock::now(), group, session, ..Self::default() }
    }

    pub fn state(&self) -> State {
        self.state.get()
    }

    pub fn cgroup(&self) -> Rc<Cgroup> {
        self.cgroup.borrow().clone().expect("a process is born in a group")
    }

    /// Whether it may still run its program.
    pub fn is_alive(&self) -> bool {
        matches!(self.state(), State::Running | State::Stopped)
    }

    pub fn parent(&self) -> Option<Rc<Process>> {
        self.parent.borrow().upgrade()
    }

    /// The thread of its parent's whose child it is. An adopted child is the oldest one's.
    pub(super) fn parent_thread(&self) -> Option<Rc<Thread>> {
        let parent = self.parent()?;
        let maker = self.maker.borrow().upgrade().filter(|maker| maker.process.pid == parent.pid);
        maker.or_else(|| parent.threads.borrow().first().cloned())
    }

    pub fn parent_pid(&self) -> u32 {
        self.parent().map_or(INIT_PID, |parent| parent.pid)
    }

    pub fn children(&self) -> Vec<Rc<Process>> {
        self.children.borrow().clone()
    }

    pub fn group(&self) -> u32 {
        self.group.borrow().id()
    }

    pub fn session(&self) -> u32 {
        self.session.borrow().id()
    }

    pub fn is_or_descends_from(&self, other: &Self) -> bool {
        let mut elders = core::iter::successors(self.parent.borrow().upgrade(), |it| it.parent.borrow().upgrade());
        self.pid == other.pid || elders.any(|elder| elder.pid == other.pid)
    }

    pub fn open_files(&self) -> Vec<Rc<crate::file::OpenFile>> {
        let table = self.threads().first().map(|thread| thread.files());
        Vec::from_iter(table.iter().flat_map(|table| table.numbers().into_iter().flat_map(|fd| table.get(fd))))
    }

    /// Its live threads.
    pub fn threads(&self) -> Vec<Rc<Thread>> {
        self.threads.borrow().clone()
    }

    /// Looks through its threads, for something that Linux finds without that.
    #[inline]
    pub fn survey_threads<T>(&self, look: impl FnOnce(&[Rc<Thread>]) -> T) -> T {
        let threads = self.threads.borrow();
        sched::off_the_clock_if_many(threads.len(), || look(&threads))
    }

    /// The thread whose id is the process's. It may have ended, but is there until the process is reaped.
    pub fn leader(&self) -> Option<Rc<Thread>> {
        self.numbers.thread()
    }

    /// Its first thread, if that has ended. `/proc` shows it until the process is reaped.
    pub fn ended_leader(&self) -> Option<Rc<Thread>> {
        let is_gone = |leader: &Rc<Thread>| !self.threads.borrow().iter().any(|other| Rc::ptr_eq(other, leader));
        self.leader().filter(|leader| leader.is_ending() && is_gone(leader))
    }

    /// How many threads `/proc` shows.
    pub fn shown_threads(&self) -> usize {
        (self.threads.borrow().len() + usize::from(self.ended_leader().is_some())).max(1)
    }

    pub fn real_uid(&self) -> u32 {
        self.leader().map_or(0, |leader| leader.credentials().uid.real)
    }

    /// By the name that it shows, which is cut short, or by that of the file that it was started from.
    pub fn is_named(&self, name: &[u8]) -> bool {
        self.leader().is_some_and(|leader| leader.name() == name) || self.program().is_some_and(|it| it.name == name)
    }

    /// Whether the machine started it, and no other process.
    pub fn was_launched(&self) -> bool {
        self.on_exit.borrow().is_some()
    }

    /// Since when it has run its present program.
    pub fn loaded_ns(&self) -> u64 {
        self.execed_ns.get().unwrap_or(self.started_ns)
    }

    /// What it runs. A zombie runs nothing.
    pub fn program(&self) -> Option<Rc<Program>> {
        self.program.borrow().clone()
    }

    pub fn space(&self) -> Option<Rc<AddressSpace>> {
        self.threads.borrow().first()?.space()
    }
}

/// What a new thread starts with.
pub(super) struct Inheritance {
    pub context: UserContext,
    pub space: Option<Rc<AddressSpace>>,
    pub files: Rc<FdTable>,
    pub fs: Rc<vfs::Context>,
    pub credentials: Rc<Credentials>,
    pub namespaces: Rc<Namespaces>,
    pub name: Vec<u8>,
}

pub struct Thread {
    pub process: Rc<Process>,
    pub task: Rc<Task>,
    pub signals: ThreadSignals,
    pub scheduling: Cell<Scheduling>,
    pub seccomp: RefCell<Seccomp>,
    pub keyrings: RefCell<Keyrings>,
    pub futex: FutexState,
    pub memory_delay: crate::cgroup::memory::Delay,
    pub memory_leeway: Cell<crate::cgroup::memory::Leeway>,
    /// It has been given a page for which a dying process has yet to make room.
    pub awaits_victim: Cell<bool>,
    /// It has needed a stalled disk where it could not wait.
    pub awaits_disk: Cell<bool>,
    /// Borrowed while the program runs.
    pub context: RefCell<UserContext>,
    /// It will not return to its program.
    pub(super) ending: Cell<bool>,
    pub(super) stage: Cell<super::halt::Stage>,
    /// The end of its call's time-out, which a restart keeps.
    pub(super) first_deadline_ns: Cell<Option<u64>>,
    pub(super) tracing: Tracing,
    pub(super) numbers: RefCell<Pid>,
    /// The task that is held until this thread execs or ends.
    pub(super) vfork_parent: RefCell<Option<Rc<Task>>>,
    pub(super) files: RefCell<Rc<FdTable>>,
    pub(super) fs: RefCell<Rc<vfs::Context>>,
    pub(super) credentials: RefCell<Rc<Credentials>>,
    pub(super) namespaces: RefCell<Rc<Namespaces>>,
    name: RefCell<Vec<u8>>,
    this: Weak<Thread>,
}

impl Thread {
    /// Makes a runnable thread, which calls `first` before it runs its program.
    pub(super) fn spawn(
        numbers: Pid,
        process: Rc<Process>,
        from: Inheritance,
        first: impl FnOnce(&Thread) + 'static,
    ) -> Rc<Self> {
        let thread = Rc::new_cyclic(|this: &Weak<Self>| {
            let subject = this.clone();
            let task = sched::spawn(TaskKind::Thread, move || {
                let thread = subject.upgrade().expect("its numbers hold a thread until it ends");
                first(&thread);
                run::run(&thread);
            });
            task.set_owner(this.clone());
            task.set_space(from.space);
            Self {
                process,
                task,
                signals: ThreadSignals::default(),
                scheduling: Cell::default(),
                seccomp: RefCell::default(),
                keyrings: RefCell::default(),
                futex: FutexState::default(),
                memory_delay: Default::default(),
                memory_leeway: Cell::default(),
                awaits_victim: Cell::new(false),
                awaits_disk: Cell::new(false),
                context: from.context.into(),
                ending: Cell::new(false),
                stage: Cell::default(),
                first_deadline_ns: Cell::new(None),
                tracing: Tracing::default(),
                numbers: numbers.clone().into(),
                vfork_parent: RefCell::default(),
                files: from.files.into(),
                fs: from.fs.into(),
                credentials: from.credentials.into(),
                namespaces: from.namespaces.into(),
                name: RefCell::default(),
                this: this.clone(),
            }
        });
        thread.set_name(&from.name);
        thread.process.threads.borrow_mut().push(thread.clone());
        // Many runtimes never name their threads. Counting live ones tells them apart, and churn makes no new names.
        if let number @ 2.. = thread.process.threads.borrow().len() {
            thread.name_account(&alloc::format!("{} thread {number}", String::from_utf8_lossy(&from.name)));
        }
        numbers.set_thread(Some(thread.clone()));
        thread.update_hold();
        thread
    }

    pub fn tid(&self) -> u32 {
        self.numbers.borrow().id()
    }

    /// Whether another thread could see its stores.
    pub fn shares_memory(&self) -> bool {
        self.process.threads.borrow().len() > 1 || self.task.space().is_some_and(|space| space.has_shared_memory())
    }

    pub fn is_ending(&self) -> bool {
        self.ending.get()
    }

    pub fn to_rc(&self) -> Rc<Self> {
        self.this.upgrade().expect("every thread is in an `Rc`")
    }

    pub fn files(&self) -> Rc<FdTable> {
        self.files.borrow().clone()
    }

    /// Stops sharing the descriptor table with other threads.
    pub fn unshare_files(&self) {
        if Rc::strong_count(&self.files.borrow()) > 1 {
            self.files.replace(self.files().duplicate());
        }
    }

    pub fn fs(&self) -> Rc<vfs::Context> {
        self.fs.borrow().clone()
    }

    pub fn shares_fs(&self) -> bool {
        Rc::strong_count(&self.fs.borrow()) > 1
    }

    pub fn space(&self) -> Option<Rc<AddressSpace>> {
        self.task.space()
    }

    pub fn credentials(&self) -> Rc<Credentials> {
        self.credentials.borrow().clone()
    }

    pub fn namespaces(&self) -> Rc<Namespaces> {
        self.namespaces.borrow().clone()
    }

    pub fn set_namespaces(&self, new: Rc<Namespaces>) {
        let old = self.namespaces.replace(new);
        // As on Linux, a process that leaves its semaphores behind undoes its changes to them.
        if !Rc::ptr_eq(&old.ipc, &self.namespaces().ipc) && self.process.threads.borrow().len() == 1 {
            ipc::undo_changes(&old.ipc, &self.process);
        }
    }

    /// Its `comm`.
    pub fn name(&self) -> Vec<u8> {
        self.name.borrow().clone()
    }

    pub fn set_name(&self, name: &[u8]) {
        let name = &name[..name.len().min(MAX_NAME_BYTES)];
        self.name.replace(name.to_vec());
        self.name_account(&String::from_utf8_lossy(name));
    }

    fn name_account(&self, name: &str) {
        let process = self.process.leader().map_or_else(|| self.name(), |leader| leader.name());
        self.task.set_names(&String::from_utf8_lossy(&process), name);
    }

    /// Takes the leader's place, as a thread that execs does.
    pub(super) fn become_leader(&self) {
        let this = self.to_rc();
        self.process.ended_leader().inspect(|old| old.leave_tracer());
        self.numbers.replace(self.process.numbers.clone()).set_thread(None);
        self.process.numbers.set_thread(Some(this));
    }
}

/// The running thread. Timer callbacks and the machine's own tasks have none.
pub fn try_current() -> Option<Rc<Thread>> {
    sched::try_current()?.owner()
}

pub fn current() -> Rc<Thread> {
    try_current().expect("a thread is running")
}

/// By its id. For a number that a program gave, see [`Process::find_thread`].
pub fn find_thread(tid: u32) -> Option<Rc<Thread>> {
    ns::try_initial()?.pid.find(tid).thread()
}

pub fn find(pid: u32) -> Option<Rc<Process>> {
    find_thread(pid).map(|thread| thread.process.clone()).filter(|process| process.pid == pid)
}

/// Every process, zombies too, in order of id.
pub fn all() -> Vec<Rc<Process>> {
    ns::try_initial().map(|initial| initial.pid.processes()).unwrap_or_default()
}

pub fn thread_count() -> usize {
    ns::initial().pid.thread_count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn status_words_are_those_of_wait4() {
        let statuses = [Status::Exited(3), Status::Killed(SIGKILL), Status::Stopped(SIGTSTP), Status::Continued];
        assert_eq!(statuses.map(Status::word), [0x300, 9, 0x147f, 0xffff]);
    }
}
