//! Runs a local command so that all that it starts can be killed, and nothing else is.
//!
//! A process group of its own would take the command off the terminal, and a child may leave it. So a fresh process, the
//! keeper, starts the command, adopts its orphans, and takes each of its own children for one of the family. It kills them
//! when it is told to end, or when its starter dies, by whatever signal.
//!
//! The keeper shares the command's group, so SIGKILL to that group ends it too. Its starter is therefore one more process,
//! the guard, which leaves the session and kills what a dead keeper has left.

use crate::{
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
};
use nix::sys::signal::{SIGTERM, SigSet};
use procfs::process::{Stat, all_processes};
use rustix::{
    io::retry_on_intr,
    process::{
        Pid, Signal, WaitId, WaitIdOptions, WaitOptions, WaitStatus, getpid, getppid, kill_process,
        set_child_subreaper, set_parent_process_death_signal, setsid, wait, waitid, waitpid,
    },
};
use std::{
    env,
    ffi::{OsStr, OsString},
    fs, io,
    os::unix::{ffi::OsStrExt, process::CommandExt},
    path::Path,
    process::Command,
    time::Duration,
};
use tokio::signal::unix::{self, SignalKind};

/// Names the process that started this one as its guard or keeper.
const STARTER: &str = "LOCKSTEP_STARTED_BY";
/// Is set in a keeper.
const GUARDED: &str = "LOCKSTEP_GUARDED";
/// A parent may have left `SIGCHLD` blocked.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// Sent to the process group, these end the starter, and the command may outlast them.
const FATAL: [SignalKind; 4] =
    [SignalKind::quit(), SignalKind::alarm(), SignalKind::user_defined1(), SignalKind::user_defined2()];
/// Any wait lets the runtime pass on the signals that have already come.
const ONE_TURN: Duration = Duration::from_millis(1);

/// Starts this program's command line again, which must lead to [`keep`]. Dropping this kills the whole family.
pub async fn run() -> Result<Exit> {
    start_again(false).await
}

async fn start_again(is_guard: bool) -> Result<Exit> {
    // A shell's children stay with its process across `exec`, and a first process adopts everybody's orphans.
    let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let has_strangers = waitid(WaitId::All, peek).is_ok() || getpid().is_init();
    if !has_strangers {
        set_child_subreaper(Some(getpid())).map_err(io::Error::from)?;
    }
    // The running program itself, even if its file has been replaced. If that is the dynamic loader, only the kernel has all its words.
    let (mut command, line) = (Command::new("/proc/self/exe"), fs::read("/proc/self/cmdline")?);
    let mut words = line.strip_suffix(b"\0").unwrap_or(&line).split(|byte| *byte == 0).map(OsStr::from_bytes);
    command.arg0(words.next().unwrap_or_default()).args(words).env(STARTER, std::process::id().to_string());
    let mut child = Child::spawn(command.envs(is_guard.then_some((GUARDED, "1"))))?;
    let orphans = (!has_strangers).then(|| KillDescendants);
    let dismissal = Dismiss(child.pid);
    if is_guard {
        setsid().map_err(io::Error::from)?;
    }
    // A signal that suspends the group may catch the guard as it leaves, and the one that continues the group then misses it.
    let status = child.end(!is_guard).await?;
    std::mem::forget(dismissal);
    if !status.signaled() {
        std::mem::forget(orphans);
    }
    Ok(exit_of(status))
}

/// If this process is a guard or a keeper, runs the command and gives its exit code.
pub async fn keep(words: &[OsString]) -> Result<Option<Exit>> {
    let Ok(starter) = env::var(STARTER) else { return Ok(None) };
    let _ = rustix::thread::set_name(c"lockstep");
    let mut interrupt = Interrupt::catch_with(&FATAL)?;
    SigSet::from(SIGTERM).thread_unblock().map_err(io::Error::from)?;
    set_parent_process_death_signal(Some(Signal::TERM)).map_err(io::Error::from)?;
    if starter.parse().ok() != getppid().map(Pid::as_raw_pid) {
        return Ok(Some(Exit::INTERRUPTED));
    }
    if env::var_os(GUARDED).is_none() {
        return tokio::select! {
            biased;
            () = interrupt.arrived() => Ok(Some(Exit::INTERRUPTED)),
            exit = start_again(true) => exit.map(Some),
        };
    }
    let program = Path::new(&words[0]);
    set_child_subreaper(Some(getpid())).map_err(io::Error::from)?;
    let child = Child::spawn(Command::new(program).args(&words[1..]).env_remove(STARTER).env_remove(GUARDED));
    let (mut child, killer) = (child.map_err(Failure::bad_path(program))?, KillDescendants);
    let ended = async {
        let status = child.end(false).await;
        // It may have died of a signal to the whole group, which this process then has too.
        tokio::time::sleep(ONE_TURN).await;
        status
    };
    tokio::select! {
        biased;
        () = interrupt.arrived() => Ok(Some(Exit::INTERRUPTED)),
        status = ended => {
            let status = status?;
            std::mem::forget(killer);
            Ok(Some(exit_of(status)))
        }
    }
}

fn exit_of(status: WaitStatus) -> Exit {
    Exit(status.exit_status().unwrap_or(128 + status.terminating_signal().unwrap_or(0)) as u8)
}

struct Child {
    pid: Pid,
    ends: unix::Signal,
}

impl Child {
    fn spawn(command: &mut Command) -> io::Result<Self> {
        let ends = unix::signal(SignalKind::child())?;
        Ok(Self { pid: Pid::from_child(&command.spawn()?), ends })
    }

    /// Meanwhile it reaps the other children, since to `kill -0` a zombie is alive.
    async fn end(&mut self, keeps_it_running: bool) -> io::Result<WaitStatus> {
        loop {
            let _ = tokio::time::timeout(LOOK_GAP, self.ends.recv()).await;
            while let Some((pid, status)) = wait(WaitOptions::NOHANG | WaitOptions::UNTRACED)? {
                if pid == self.pid && !status.stopped() {
                    return Ok(status);
                } else if pid == self.pid && keeps_it_running {
                    kill_process(pid, Signal::CONT)?;
                }
            }
        }
    }
}

/// Ends a guard or a keeper, even a suspended one, and waits until its family has gone.
struct Dismiss(Pid);

impl Drop for Dismiss {
    fn drop(&mut self) {
        let told = kill_process(self.0, Signal::TERM).and_then(|()| kill_process(self.0, Signal::CONT));
        let _ = told.and_then(|()| retry_on_intr(|| waitpid(Some(self.0), WaitOptions::empty())));
    }
}

struct KillDescendants;

impl Drop for KillDescendants {
    /// The children of each one that dies become this process's own.
    fn drop(&mut self) {
        let kill = |child: Stat| Pid::from_raw(child.pid).filter(|pid| kill_process(*pid, Signal::KILL).is_ok());
        loop {
            let all = all_processes().into_iter().flatten().filter_map(|process| process.ok()?.stat().ok());
            let killed: Vec<_> = all.filter(|process| process.ppid == getpid().as_raw_pid()).filter_map(kill).collect();
            if killed.is_empty() {
                return;
            }
            for pid in killed {
                let _ = waitpid(Some(pid), WaitOptions::empty());
            }
        }
    }
}
