//! Replacing a process's program.

use super::{
    Status, kill,
    loader::{self, Executable, Invocation},
};
use crate::{
    file::OpenFile,
    mm::AddressSpace,
    prelude::*,
    sched::{self, Events, NEVER},
    vfs,
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_execve => |thread: &Thread, path, args, env| execveat(thread, AT_FDCWD, path, args, env, 0),
    __NR_execveat => execveat,
];

const MAX_STRING_BYTES: usize = 128 << 10;
const MAX_NESTED_SCRIPTS: usize = 5;
/// The references to a space that no other thread shares: its task's, and the one just taken.
const SOLE_USER: usize = 2;

fn execveat(thread: &Thread, folder: i32, path: Addr, args: Ptr<Addr>, env: Ptr<Addr>, flags: u32) -> Result<()> {
    if flags & !(AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW) != 0 {
        return Err(Errno::EINVAL);
    }
    let mut path = path.read_path()?;
    let file = vfs::open_executable(folder, &path, flags)?;
    if folder != AT_FDCWD && !path.starts_with(b"/") {
        let separator = if path.is_empty() { "" } else { "/" };
        path.splice(..0, format!("/dev/fd/{folder}{separator}").into_bytes());
    }
    let mut room = (thread.process.limit(RLIMIT_STACK).soft / 4).clamp(128 << 10, 6 << 20) as usize;
    let (args, env) = (read_strings(args, &mut room)?, read_strings(env, &mut room)?);
    exec(thread, file, Invocation { path, args, env })
}

fn read_strings(list: Ptr<Addr>, room: &mut usize) -> Result<Vec<Vec<u8>>> {
    let mut strings = Vec::new();
    while let Some(next) = list.at(strings.len()).read_optional()?.filter(|next| !next.is_null()) {
        let too_long = |error| if error == Errno::ENAMETOOLONG { Errno::E2BIG } else { error };
        let string = next.read_string(MAX_STRING_BYTES).map_err(too_long)?;
        *room = room.checked_sub(string.len() + 1 + size_of::<Addr>()).ok_or(Errno::E2BIG)?;
        strings.push(string);
    }
    Ok(strings)
}

pub(super) fn exec(thread: &Thread, file: Rc<OpenFile>, mut invocation: Invocation) -> Result<()> {
    let process = &thread.process;
    if invocation.args.is_empty() {
        invocation.args.push(Vec::new());
    }
    let executable = follow_scripts(file, &mut invocation)?;
    let linker = executable.linker()?;
    if !executable.can_load_libraries() {
        crate::system::restore_sdk_variable(&executable.file, &mut invocation.env)?;
    }
    let stat = executable.file.file.stat()?;
    let mode = if vfs::is_mounted_with(&executable.file, vfs::Flags::NO_SET_ID) { 0 } else { stat.mode };
    let credentials =
        thread.credentials().after_exec(mode, stat.uid, stat.gid, vfs::FileCapabilities::of(&executable.file))?;
    process.keep_peaks(thread);
    let stack_limits = process.stack_limits();
    let load = |space: &AddressSpace| {
        loader::load(space, &executable, linker.as_ref(), &invocation, &credentials, stack_limits)
    };
    let (space, (mut program, context)) = match thread.space().filter(|space| Rc::strong_count(space) == SOLE_USER) {
        // Reusing it saves a host fork. As on Linux, a failure past this point kills.
        Some(space) => {
            thread.leave_space();
            let loaded = space.clear().and_then(|()| load(&space));
            (space, loaded.inspect_err(|_| kill(process, Status::Killed(SIGSEGV)))?)
        }
        None => {
            let space = AddressSpace::new()?;
            (space.clone(), space.visit(|| load(&space))?)
        }
    };

    end_other_threads(thread)?;
    thread.leave_space();
    thread.task.set_space(Some(space));
    thread.context.replace(context);
    thread.unshare_files();
    thread.files().close_for_exec();
    process.options.reset_for_exec(credentials.acts_otherwise(&thread.credentials()));
    thread.credentials.replace(Rc::new(credentials));
    thread.set_name(&program.name);
    thread.keyrings.replace_with(|own| own.inherited(false));
    thread.signals.reset_for_exec();
    process.signals.reset_for_exec();
    program.expected_gaps = super::gaps::ExpectedGaps::after_exec(thread, &invocation.env);
    process.program.replace(Some(Rc::new(program)));
    process.exit_signal.set(SIGCHLD);
    process.has_own_stack.set(false);
    process.execed_ns.set(Some(crate::sched::clock::now()));
    if thread.is_traced() {
        crate::signal::raise(SIGTRAP);
    }
    Ok(())
}

fn follow_scripts(mut file: Rc<OpenFile>, invocation: &mut Invocation) -> Result<Executable> {
    let mut script = invocation.path.clone();
    for _ in 0..=MAX_NESTED_SCRIPTS {
        let head = loader::read_head(&file)?;
        let line = &head[..head.len().min(lockstep_elf::SCRIPT_HEAD_BYTES)];
        let Some((interpreter, argument)) = lockstep_elf::parse_script(line) else {
            return Executable::parse(file, &head);
        };
        let leading = [Some(interpreter), argument, Some(&script)];
        invocation.args.splice(..1, leading.into_iter().flatten().map(<[u8]>::to_vec));
        file = vfs::open_executable(AT_FDCWD, interpreter, 0)?;
        script = interpreter.to_vec();
    }
    Err(Errno::ELOOP)
}

fn end_other_threads(thread: &Thread) -> Result<()> {
    let process = &thread.process;
    let _subscription = process.endings.subscribe_current(Events::IN);
    while process.threads.borrow().len() > 1 && !thread.is_ending() {
        process.threads().iter().filter(|other| other.tid() != thread.tid()).for_each(|other| other.condemn());
        sched::block_uninterruptibly(NEVER);
    }
    if thread.is_ending() {
        return Err(Errno::EINTR);
    }
    thread.become_leader();
    Ok(())
}
