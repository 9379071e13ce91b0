//! Runs a local command so that all that it starts can be killed, and nothing else is.
//!
//! A process group of its own would take the command off the terminal, and a child may leave it. So this process adopts
//! the command's orphans, and takes each of its own children for one of the family.

use crate::{
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
};
use procfs::process::{Stat, all_processes};
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, WaitOptions, getpid, getppid, kill_process, set_child_subreaper,
    set_parent_process_death_signal, wait, waitid, waitpid,
};
use std::{env, ffi::OsString, io, path::Path, process::Command, time::Duration};
use tokio::signal::unix::{self, SignalKind};

/// Names the process that started this one to do its work.
const STARTER: &str = "LOCKSTEP_STARTED_BY";
/// A parent may have left `SIGCHLD` blocked.
const LOOK_GAP: Duration = Duration::from_millis(100);

/// A shell's children stay with its process across `exec`, and a first process adopts everybody's orphans. Either has
/// its whole command line carried out by a fresh process, whose exit code this gives.
pub async fn leave_strangers() -> Result<Option<Exit>> {
    if let Ok(starter) = env::var(STARTER) {
        set_parent_process_death_signal(Some(Signal::KILL)).map_err(io::Error::from)?;
        let is_orphan = starter.parse().ok() != getppid().map(Pid::as_raw_pid);
        return Ok(is_orphan.then_some(Exit::INTERRUPTED));
    }
    let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    if waitid(WaitId::All, peek).is_err() && !getpid().is_init() {
        return Ok(None);
    }
    let (mut interrupt, mut command) = (Interrupt::catch()?, Command::new(env::current_exe()?));
    let mut fresh = Child::spawn(command.args(env::args_os().skip(1)).env(STARTER, std::process::id().to_string()))?;
    loop {
        tokio::select! {
            exit = fresh.end() => return Ok(Some(exit?)),
            () = interrupt.arrived() => kill_process(fresh.pid, Signal::TERM).map_err(io::Error::from)?,
        }
    }
}

/// Dropping this kills the command, and all that it has started. [`leave_strangers`] must come first.
pub async fn run(words: &[OsString]) -> Result<Exit> {
    let program = Path::new(&words[0]);
    set_child_subreaper(Some(getpid())).map_err(io::Error::from)?;
    let child = Child::spawn(Command::new(program).args(&words[1..]).env_remove(STARTER));
    let (mut child, killer) = (child.map_err(Failure::bad_path(program))?, KillDescendants);
    let exit = child.end().await?;
    std::mem::forget(killer);
    Ok(exit)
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
    async fn end(&mut self) -> io::Result<Exit> {
        loop {
            let _ = tokio::time::timeout(LOOK_GAP, self.ends.recv()).await;
            while let Some((pid, status)) = wait(WaitOptions::NOHANG)? {
                if pid == self.pid {
                    let killed = 128 + status.terminating_signal().unwrap_or(0);
                    return Ok(Exit(status.exit_status().unwrap_or(killed) as u8));
                }
            }
        }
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
