//! Making threads and processes.

use super::{
    Process,
    model::{self, Inheritance, MAX_THREADS},
    pidfd,
};
use crate::{
    cgroup::Cgroup,
    fs, machine,
    mm::AddressSpace,
    ns::{self, Pid},
    prelude::*,
    sched::{self, NEVER},
    signal::{self, LAST_SIGNAL},
    vfs,
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_clone => clone,
    __NR_clone3 => clone3,
    __NR_fork => |thread: &Thread| start(thread, Request::new(SIGCHLD)),
    __NR_vfork => |thread: &Thread| start(thread, Request::new(CLONE_VM | CLONE_VFORK | SIGCHLD)),
    __NR_unshare => unshare,
];

/// Linux's `clone_args`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct Request {
    flags: u64,
    pidfd: Ptr<i32>,
    child_tid: Ptr<u32>,
    parent_tid: Ptr<u32>,
    exit_signal: u64,
    stack: u64,
    stack_bytes: u64,
    tls: u64,
    chosen_ids: u64,
    chosen_id_count: u64,
    cgroup: u64,
}

impl Request {
    /// From `clone`'s flags, whose low byte is the exit signal.
    fn new(flags: u32) -> Self {
        Self { flags: (flags & !CSIGNAL).into(), exit_signal: (flags & CSIGNAL).into(), ..Self::new_zeroed() }
    }

    /// Whether any of these flags is set.
    fn has(&self, flags: impl Into<u64>) -> bool {
        self.flags & flags.into() != 0
    }

    fn check(&self, thread: &Thread) -> Result<()> {
        if self.chosen_id_count > 0 {
            return Err(machine::unsupported("clone with a chosen id", Errno::EINVAL));
        }
        let bears_in_own_namespace = Rc::ptr_eq(&thread.namespaces().pid, thread.process.pid_namespace());
        let contradictory = (self.has(CLONE_THREAD) && (!self.has(CLONE_SIGHAND) || self.has(CLONE_PIDFD)))
            || (self.has(CLONE_SIGHAND) && (!self.has(CLONE_VM) || self.has(CLONE_CLEAR_SIGHAND)))
            || (self.has(CLONE_THREAD) && (self.has(CLONE_NEWPID) || !bears_in_own_namespace))
            || (self.has(CLONE_PARENT) && thread.process.is_init())
            || (self.has(CLONE_NEWNS) && self.has(CLONE_FS))
            || (self.has(CLONE_NEWIPC) && self.has(CLONE_SYSVSEM))
            || self.has(!(u64::from(u32::MAX) | CLONE_CLEAR_SIGHAND | CLONE_INTO_CGROUP))
            || self.exit_signal > LAST_SIGNAL.into();
        if contradictory { Err(Errno::EINVAL) } else { Ok(()) }
    }
}

fn clone(thread: &Thread, flags: u32, stack: u64, parent_tid: Ptr<u32>, child_tid: Ptr<u32>, tls: u64) -> Result<u32> {
    if flags & CLONE_PIDFD != 0 && flags & CLONE_PARENT_SETTID != 0 {
        return Err(Errno::EINVAL);
    }
    start(thread, Request { stack, parent_tid, child_tid, tls, pidfd: parent_tid.cast(), ..Request::new(flags) })
}

fn clone3(thread: &Thread, from: Addr, len: usize) -> Result<u32> {
    if len < CLONE_ARGS_SIZE_VER0 as usize {
        return Err(Errno::EINVAL);
    }
    let mut request = Request::new_zeroed();
    let known = len.min(size_of::<Request>());
    from.require_no_extension(known, len)?;
    from.read_slice(&mut request.as_mut_bytes()[..known])?;
    if (request.stack == 0) != (request.stack_bytes == 0) {
        return Err(Errno::EINVAL);
    }
    start(thread, request)
}

fn start(thread: &Thread, request: Request) -> Result<u32> {
    request.check(thread)?;
    if model::thread_count() as u64 >= crate::system::tuned(|it| &it.threads_max) || user_is_at_limit(thread) {
        return Err(Errno::EAGAIN);
    }
    if model::thread_count() >= MAX_THREADS {
        return Err(machine::unsupported(&format!("more than {MAX_THREADS} threads"), Errno::EAGAIN));
    }
    let group = destination(thread, &request)?;
    group.require_room()?;
    let inheritance = inherit(thread, &request, &group)?;
    let pid = inheritance.namespaces.pid.new_pid(thread.process.launch.count())?;
    let (tid, own_tid) = (pid.number_in(thread.process.pid_namespace()), pid.number());
    let process =
        if request.has(CLONE_THREAD) { thread.process.clone() } else { new_process(thread, &pid, &request, &group)? };
    let told = if request.has(CLONE_CHILD_SETTID) { request.child_tid } else { Ptr::NULL };
    let child = Thread::spawn(pid, process, inheritance, move |_| _ = told.write_optional(&own_tid));
    group.raise_task_peaks();
    crate::system::set_scheduling(&child, thread.scheduling.get().for_child(thread.task.timer_slack_ns.get()));
    child.seccomp.replace(thread.seccomp.borrow().clone());
    child.keyrings.replace(thread.keyrings.borrow().inherited(request.has(CLONE_THREAD)));
    child.signals.inherit(&thread.signals, !request.has(CLONE_VM) || request.has(CLONE_VFORK));
    if request.has(CLONE_CHILD_CLEARTID) {
        child.futex.clear_on_exit.set(request.child_tid);
    }
    if request.has(CLONE_PARENT_SETTID) {
        let _ = request.parent_tid.write(&tid);
    }
    if request.has(CLONE_VFORK) {
        child.vfork_parent.replace(Some(thread.task.clone()));
        // The child may be halted too, so this wait must not put a halt off.
        thread.leave_call();
        while child.vfork_parent.borrow().is_some() && !thread.is_ending() {
            sched::block_uninterruptibly(NEVER);
        }
        // The child's limits no longer count for it.
        if !thread.is_ending() && thread.process.has_others_stack_limits() {
            thread.process.resize_stack();
        }
    }
    Ok(tid)
}

/// The group that the child is born in.
fn destination(thread: &Thread, request: &Request) -> Result<Rc<Cgroup>> {
    if !request.has(CLONE_INTO_CGROUP) {
        return Ok(thread.process.cgroup());
    }
    let group = fs::cgroup_of(&thread.files().descriptor(request.cgroup.try_into().or(Err(Errno::EINVAL))?)?.open)?;
    // Root owns every group's files.
    if thread.credentials().uid.fs != 0 && !thread.credentials().can(CAP_DAC_OVERRIDE) {
        return Err(Errno::EACCES);
    }
    if request.has(CLONE_THREAD) && !Rc::ptr_eq(&group, &thread.process.cgroup()) {
        return Err(Errno::EOPNOTSUPP);
    }
    group.require_welcome().and(Ok(group))
}

/// `RLIMIT_NPROC`, which does not bind root.
fn user_is_at_limit(thread: &Thread) -> bool {
    let (uid, limit) = (thread.credentials().uid.real, thread.process.limit(RLIMIT_NPROC).soft as usize);
    let owned = || model::all().into_iter().filter(|process| process.real_uid() == uid);
    uid != 0
        && model::thread_count() >= limit
        && owned().map(|process| process.threads.borrow().len().max(1)).sum::<usize>() >= limit
}

fn inherit(thread: &Thread, request: &Request, group: &Rc<Cgroup>) -> Result<Inheritance> {
    let fs = if request.has(CLONE_FS) { thread.fs() } else { Rc::new(vfs::Context::clone(&thread.fs())) };
    let namespaces = ns::unshared(thread, request.flags as u32, &fs, group)?;
    let mut context = thread.context.borrow_mut().duplicate();
    context.registers().rax = 0;
    if request.stack != 0 {
        context.registers().rsp = request.stack.wrapping_add(request.stack_bytes);
    }
    if request.has(CLONE_SETTLS) && !context.set_fs_base(request.tls) {
        return Err(Errno::EPERM);
    }
    let space = AddressSpace::current();
    Ok(Inheritance {
        context,
        space: Some(if request.has(CLONE_VM) { space } else { space.check_copy().and_then(|()| space.fork())? }),
        files: if request.has(CLONE_FILES) { thread.files() } else { thread.files().duplicate() },
        fs,
        credentials: thread.credentials(),
        namespaces,
        name: thread.name(),
    })
}

fn new_process(thread: &Thread, pid: &Pid, request: &Request, group: &Rc<Cgroup>) -> Result<Rc<Process>> {
    let source = &thread.process;
    let (parent, exit_signal) = match request.has(CLONE_PARENT) {
        true => (source.parent(), source.exit_signal.get()),
        false => (Some(source.clone()), request.exit_signal as u32),
    };
    let process = Rc::new(Process {
        signals: source.signals.for_child(request.has(CLONE_SIGHAND)),
        options: source.options.for_child(),
        maker: if request.has(CLONE_PARENT) { source.maker.clone() } else { Rc::downgrade(&thread.to_rc()).into() },
        group: source.group.clone(),
        session: source.session.clone(),
        launch: source.launch.clone(),
        exit_signal: exit_signal.into(),
        program: source.program.clone(),
        oom_adjustment: source.oom_adjustment.clone(),
        limits: source.limits.clone(),
        has_own_stack: (request.has(CLONE_VM) && !request.has(CLONE_VFORK)).into(),
        ..Process::new(pid.clone())
    });
    process.signals.is_protected.set(process.is_init());
    signal::watch_cpu_limit(&process);
    if request.has(CLONE_CLEAR_SIGHAND) {
        process.signals.reset_handlers();
    }
    if request.has(CLONE_PIDFD) {
        let fd = pidfd::install(thread, process.clone(), 0)?;
        request.pidfd.write(&fd).inspect_err(|_| _ = thread.files().close(fd))?;
    }
    group.admit(&process);
    if let Some(parent) = parent {
        parent.adopt(&process);
    }
    Ok(process)
}

fn unshare(thread: &Thread, flags: u32) -> Result<()> {
    if flags & !(CLONE_FILES | CLONE_FS | CLONE_SYSVSEM | ns::FLAGS) != 0 {
        return Err(Errno::EINVAL);
    }
    let fs = vfs::Context::clone(&thread.fs());
    thread.set_namespaces(ns::unshared(thread, flags, &fs, &thread.process.cgroup())?);
    if flags & CLONE_FILES != 0 {
        thread.unshare_files();
    }
    if flags & (CLONE_FS | CLONE_NEWNS) != 0 {
        thread.fs.replace(Rc::new(fs));
    }
    Ok(())
}
