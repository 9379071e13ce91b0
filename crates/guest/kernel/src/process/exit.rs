//! How threads and processes end.

use super::{Process, State, Status, groups};
use crate::{
    file::FdTable,
    futex, io, ipc,
    ns::{self, PidNamespace},
    prelude::*,
    sched::{Events, NEVER, Subscription},
    signal::{self, Info},
    vfs,
};
use linux_raw_sys::general::{SI_USER, SIGCHLD, SIGKILL};

pub const CALLS: &[Call] = calls![__NR_exit => exit, __NR_exit_group => exit_group];

fn exit(thread: &Thread, code: u32) -> Result<()> {
    if thread.is_last() {
        return exit_group(thread, code);
    }
    thread.tracing.exit_code.set(code as u8);
    thread.condemn();
    Ok(())
}

fn exit_group(thread: &Thread, code: u32) -> Result<()> {
    kill(&thread.process, Status::Exited(code as u8));
    Ok(())
}

/// Makes every thread unwind. The first status given is the one that counts, and no earlier stop is reported.
pub fn kill(process: &Process, status: Status) {
    if process.is_alive() {
        process.state.set(State::Dying(status));
        process.unreported.set(None);
        if status != Status::Exited(0) {
            process.cuts.note_failure();
        }
        process.threads.borrow().iter().for_each(|thread| thread.condemn());
    }
}

/// The same, for a signal.
pub fn kill_by(process: &Process, status: Status, info: &Info) {
    if process.is_alive() {
        process.killer.set(Some(crate::machine::Sender::of(info, process)));
    }
    kill(process, status);
}

impl Thread {
    /// Whether its end would be its process's.
    pub fn is_last(&self) -> bool {
        self.process.threads.borrow().iter().filter(|other| !other.is_ending()).take(2).count() == 1
    }

    /// Makes it unwind.
    pub fn condemn(&self) {
        self.ending.set(true);
        self.update_hold();
        self.task.set_interrupted(true);
    }

    /// Tells those who share its memory that it is done there, before an exec or its end.
    pub(super) fn leave_space(&self) {
        futex::leave_space(self);
        if let Some(parent) = self.vfork_parent.take() {
            parent.wake();
        }
    }
}

/// Files close before anyone hears of the end, so that the guest never looks idle in between.
pub(super) fn end_thread(thread: &Thread) {
    let process = &thread.process;
    thread.leave_space();
    if process.threads.borrow().len() == 1 {
        process.keep_peaks(thread);
    }
    thread.files.replace(FdTable::new(0));
    thread.fs.replace(Rc::new(vfs::Context::nowhere()));
    thread.task.set_space(None);
    vfs::sdk_files::catch_up();
    process.ended_threads_cpu_ns.update(|total| total + thread.task.cpu_ns());
    process.threads.borrow_mut().retain(|other| !core::ptr::eq(&**other, thread));
    if thread.tid() != process.pid {
        thread.numbers().set_thread(None);
        thread.report_death(match process.state() {
            State::Dying(status) => status,
            _ => Status::Exited(thread.tracing.exit_code.get()),
        });
    }
    if !process.signals.pending().is_empty() {
        signal::retarget(process);
    }
    hand_on_children(thread);
    if let State::Dying(status) = process.state()
        && process.threads.borrow().is_empty()
    {
        ipc::undo_changes(&thread.namespaces().ipc, process);
        crate::cgroup::memory::note_end(thread);
        end_process(process, status);
    }
    // A zombie keeps no key or namespace alive.
    thread.keyrings.take();
    thread.namespaces.replace(ns::initial());
    process.endings.notify(Events::IN);
}

/// As on Linux, the parent whose death a child can ask to hear of is one thread.
fn hand_on_children(thread: &Thread) {
    let threads = thread.process.threads.borrow();
    let heir = threads.iter().find(|other| !other.is_ending()).or(threads.first()).cloned();
    drop(threads);
    for child in thread.process.children() {
        // An adopted child counts as the first thread's.
        let maker = child.maker.borrow().upgrade().filter(|maker| maker.process.pid == thread.process.pid);
        if maker.map_or(thread.tid() == thread.process.pid || heir.is_none(), |maker| core::ptr::eq(&*maker, thread)) {
            child.maker.replace(heir.as_ref().map(Rc::downgrade).unwrap_or_default());
            if let signal @ 1.. = child.options.parent_death_signal.get() {
                let mut info = Info::of_sender(signal, SI_USER as i32, thread);
                info.origin[0] = child.number_of(thread.process.pid);
                let _ = signal::send(&child, None, info);
            }
        }
    }
}

fn end_process(process: &Rc<Process>, status: Status) {
    let namespace = process.pid_namespace();
    if process.is_init() {
        namespace.is_closed.set(true);
        namespace.processes().iter().for_each(|other| kill(other, Status::Killed(SIGKILL)));
    }
    process.cgroup().note_ended();
    process.program.take();
    process.detach(|_| true, 0);
    process.signals.stop_timers();
    let children = process.children.take();
    let ancestors = core::iter::successors(process.parent(), |ancestor| ancestor.parent());
    let subreapers = ancestors
        .take_while(|ancestor| Rc::ptr_eq(ancestor.pid_namespace(), namespace))
        .filter(|ancestor| ancestor.options.is_subreaper.get());
    let reaper = subreapers.chain(namespace.init()).find(|candidate| candidate.is_alive());
    for child in &children {
        child.exit_signal.set(SIGCHLD);
        child.parent.take();
        reaper.iter().for_each(|reaper| reaper.adopt(child));
        if let (State::Zombie, Some(status)) = (child.state(), child.unreported.get()) {
            notify_parent(child, status);
        }
    }
    if process.session() == process.pid {
        io::pty::session_ended(process.pid);
    }
    groups::hang_up_orphans(process, &children);
    if process.is_init() { release_init(namespace) } else { become_zombie(process, status) }
}

/// A namespace's first process takes the others with it, and nobody hears of its end until they have all been reaped.
fn release_init(namespace: &PidNamespace) {
    if namespace.thread_count() == 1
        && namespace.is_closed.get()
        && let Some(init) = namespace.init()
        && let State::Dying(status) = init.state()
    {
        become_zombie(&init, status);
    }
}

fn become_zombie(process: &Process, status: Status) {
    process.state.set(State::Zombie);
    crate::machine::end_assertions(process.pid);
    crate::machine::note_end(process, status, process.killer.get());
    process.leader().inspect(|leader| leader.report_death(status));
    process.unannounced_end.set(Some(status));
    process.announce_end();
    process.endings.notify(Events::IN);
    if let Some(on_exit) = process.on_exit.take() {
        on_exit(status.shell_code());
    }
}

/// Records a change for `wait`, and signals the parent. A zombie that nobody will wait for is reaped.
pub fn notify_parent(process: &Process, status: Status) {
    process.unreported.set(Some(status));
    let ended = process.state() == State::Zombie;
    let Some(parent) = process.parent() else {
        return if ended {
            process.reap()
        };
    };
    let signal = if ended { process.exit_signal.get() } else { SIGCHLD };
    if signal != 0 && parent.signals.hears_of_child(signal, ended) {
        parent.signals.offer_first_to(process.maker.borrow().clone(), signal);
        let _ = signal::send(&parent, None, Info::of_child(signal, process, status, &parent));
    }
    if ended && signal == SIGCHLD && parent.signals.leaves_no_zombies() {
        process.reap();
    }
    parent.child_changes.notify(Events::IN);
}

impl Process {
    /// Tells its parent that it has ended, if it has and no tracer has yet to hear of that.
    pub(super) fn announce_end(&self) {
        if self.unreaped_tracees.get() == 0
            && let Some(status) = self.unannounced_end.take()
        {
            notify_parent(self, status);
        }
    }

    /// Waits until its last thread has ended, and says whether that was by the deadline.
    pub fn ends_by(&self, deadline_ns: u64) -> bool {
        let has_ended = || self.threads.borrow().is_empty().then_some(()).ok_or(Errno::EAGAIN);
        self.endings.retry(Events::IN, deadline_ns, has_ended).is_ok()
    }

    /// Wakes the running task whenever one of its threads has ended.
    pub fn subscribe_to_endings(&self) -> Subscription {
        self.endings.subscribe_current(Events::IN)
    }

    pub fn wait_for_end(&self) {
        self.ends_by(NEVER);
    }

    pub(super) fn adopt(self: &Rc<Self>, child: &Rc<Self>) {
        child.parent.replace(Rc::downgrade(self));
        self.children.borrow_mut().push(child.clone());
    }

    pub(super) fn reap(&self) {
        self.state.set(State::Reaped);
        if let Some(parent) = self.parent.take().upgrade() {
            parent.children.borrow_mut().retain(|child| child.pid != self.pid);
        }
        self.numbers.set_thread(None);
        self.cgroup().note_reaped(self);
        self.endings.notify(Events::IN | Events::HUP);
        self.pid_namespace().ancestry().for_each(release_init);
    }
}
