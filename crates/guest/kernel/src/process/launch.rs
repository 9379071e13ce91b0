//! Commands that the machine starts and ends.

use super::{
    Credentials, Process, Status, all,
    credentials::Ids,
    exec, kill,
    loader::Invocation,
    model::{ExitHook, Inheritance},
    user::User,
};
use crate::{
    cgroup,
    file::{FdTable, OpenFile},
    fs, machine, ns,
    prelude::*,
    vfs,
};
use linux_raw_sys::general::{AT_FDCWD, RLIMIT_NOFILE, SIGKILL};
use lockstep_device::service::Overrides;
use lockstep_platform::UserContext;

/// A command that the machine starts, in a session of its own, with the boot's environment and working folder.
pub struct Launch {
    /// What its thread does before its first instruction.
    pub prelude: fn(),
    /// The program is looked up in `PATH`.
    pub command: Vec<String>,
    /// `/dev/null` if there is none.
    pub stdin: Option<Rc<OpenFile>>,
    pub stdout: Rc<OpenFile>,
    pub stderr: Rc<OpenFile>,
    /// Gets the exit code once the process's files are closed: 128 plus the signal if
    /// it was killed, or 127 after a line on `stderr` if it could not start.
    pub on_exit: ExitHook,
    pub overrides: Overrides,
    /// It gives the ids of its descendants too.
    pub count: ns::Count,
}

impl Launch {
    pub fn new(command: Vec<String>, [stdout, stderr]: [Rc<OpenFile>; 2], on_exit: ExitHook) -> Self {
        Self {
            prelude: || {},
            command,
            stdin: None,
            stdout,
            stderr,
            on_exit,
            overrides: Overrides::default(),
            count: ns::Count::Usual,
        }
    }
}

/// Starts a command and names its first process. It may be called outside any task.
pub fn launch(launch: Launch) -> ns::Pid {
    let Launch { command, stdin, stdout, stderr, on_exit, prelude, overrides, count } = launch;
    let namespaces = ns::initial();
    let pid = namespaces.pid.new_pid(count).expect("the kernel is the first process here, and never ends");
    let process =
        Rc::new(Process { on_exit: RefCell::new(Some(on_exit)), launch: pid.clone(), ..Process::new(pid.clone()) });
    cgroup::root().admit(&process);
    machine::boot().service.limits.iter().for_each(|(resource, limits)| process.begin_with_limit(*resource, *limits));
    let inheritance = Inheritance {
        context: UserContext::new(0, 0),
        space: None,
        files: FdTable::new(process.limit(RLIMIT_NOFILE).soft as usize),
        fs: Rc::new(vfs::Context::initial()),
        credentials: Rc::new(Credentials::root()),
        namespaces,
        name: b"boot".to_vec(),
    };
    Thread::spawn(pid.clone(), process, inheritance, move |thread| {
        if thread.is_ending() {
            return;
        }
        if let Err(why) = start(thread, &command, overrides, stdin, [stdout, stderr.clone()]) {
            let text = format!("cannot start `{}`: {why}", command.first().map_or("", String::as_str));
            let _ = stderr.write(None, &mut Reader::kernel(format!("{text}\n").as_bytes()));
            machine::notice(&text);
            kill(&thread.process, Status::Exited(127));
        }
        prelude();
    });
    pid
}

fn start(
    thread: &Thread,
    command: &[String],
    overrides: Overrides,
    stdin: Option<Rc<OpenFile>>,
    outputs: [Rc<OpenFile>; 2],
) -> core::result::Result<(), String> {
    let boot = machine::boot();
    let other = |error: Errno| format!("it failed with {error:?}");
    for open in [stdin.unwrap_or_else(vfs::open_null)].into_iter().chain(outputs) {
        thread.files().install(open, false).map_err(other)?;
    }
    let no_folder = |_| format!("its `working_dir` {} is not there, and cannot be made", boot.working_dir);
    thread.fs().set_working(fs::working_folder().map_err(no_folder)?);
    if let Some(folder) = overrides.working_dir {
        thread.fs().set_working(vfs::find(format!("{folder}/").as_bytes()).map_err(other)?);
    }
    machine::set_sysctls()?;
    let user = overrides.user.or(boot.user.clone()).or(boot.service.groups.first().map(|_| "0".to_owned()));
    let home = user.as_deref().map_or(Ok("/root".to_owned()), |user| become_user(thread, user))?;
    let dropped = if overrides.is_privileged { 0 } else { boot.service.dropped_capabilities };
    let confined = thread.credentials().confined(dropped, boot.service.no_new_privileges);
    thread.credentials.replace(Rc::new(confined));
    let mut env = boot.env.clone();
    env.retain(|entry| overrides.env.iter().all(|other| other.split('=').next() != entry.split('=').next()));
    env.extend(overrides.env);
    if !env.iter().any(|entry| entry.starts_with("HOME=")) {
        env.push(format!("HOME={home}"));
    }
    let (path, file) = search(command.first().map_or("", String::as_str), &boot.env).map_err(|error| match error {
        Errno::ENOENT => "there is no such program in the member's PATH, base system or `files`".to_owned(),
        Errno::EACCES => "it is not an executable file; try `chmod +x`".to_owned(),
        _ => other(error),
    })?;
    let bytes = |strings: &[String]| strings.iter().map(|string| string.as_bytes().to_vec()).collect();
    let invocation = Invocation { path: path.into_bytes(), args: bytes(command), env: bytes(&env) };
    exec::exec(thread, file, invocation).map_err(|error| match error {
        Errno::ENOENT => "its `#!` interpreter or its dynamic linker is missing (CRLF line ends cause this too)".into(),
        Errno::ENOEXEC => "it is neither an x86-64 Linux program nor a script that starts with `#!`".into(),
        _ => other(error),
    })
}

/// Gives the user's home folder.
fn become_user(thread: &Thread, name: &str) -> core::result::Result<String, String> {
    const MAX_FILE_BYTES: usize = 1 << 20;
    let read = |path: &[u8]| -> Result<String> {
        let found = vfs::entries_under(path, 1)?.pop().filter(|(_, found)| found.inode().regular().is_some());
        let open = vfs::open_collected(found.ok_or(Errno::ENOENT)?.1)?;
        let mut bytes = vec![0; MAX_FILE_BYTES.min(open.file.stat()?.size as usize)];
        open.read(None, &mut Writer::kernel(&mut bytes))?;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    };
    let [passwd, group] = [&b"/etc/passwd"[..], b"/etc/group"].map(|path| read(path).unwrap_or_default());
    let User { uid, gid, groups, home } =
        User::resolve(name, &passwd, &group)?.join(&machine::boot().service.groups, &group)?;
    let only = |id| Ids { real: id, effective: id, saved: id, fs: id };
    let mut credentials = Credentials { gid: only(gid), groups, ..Credentials::root() };
    credentials.set_uid(only(uid));
    thread.credentials.replace(Rc::new(credentials));
    Ok(home)
}

/// Finds a program as `execvp` does.
fn search(name: &str, env: &[String]) -> Result<(String, Rc<OpenFile>)> {
    let folders = env.iter().find_map(|entry| entry.strip_prefix("PATH=")).filter(|_| !name.contains('/'));
    let mut failure = Errno::ENOENT;
    for folder in folders.unwrap_or("").split(':') {
        let path = if folder.is_empty() { name.to_owned() } else { format!("{folder}/{name}") };
        match vfs::open_executable(AT_FDCWD, path.as_bytes(), 0) {
            Ok(file) => return Ok((path, file)),
            Err(Errno::ENOENT | Errno::ENOTDIR) => {}
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

/// Kills the session that a launch began.
pub fn kill_session(leader: u32) {
    all()
        .iter()
        .filter(|process| process.session() == leader)
        .for_each(|process| kill(process, Status::Killed(SIGKILL)));
}

/// Kills every process. Each thread ends once it has been run, without returning to its program.
pub fn kill_all() {
    all().iter().for_each(|process| kill(process, Status::Killed(SIGKILL)));
}
