//! `lockstep hold`: runs a local command while a cluster keeps to the stock clock.

use super::Target;
use crate::{
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
    print::Printer,
};
use lockstep_api::{Client, ClusterId};
use procfs::process::{Stat, all_processes};
use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, waitpid};
use std::{ffi::OsString, io, ops::Range, os::unix::process::ExitStatusExt, path::Path};
use tokio::process::Command;

/// A caller that dies stops warps for at most this long.
const LEASE_MS: u32 = 5000;

#[derive(clap::Args)]
pub struct Hold {
    #[command(flatten)]
    target: Target,
    /// The program and its arguments. Its exit code is passed on, unless the hold was lost
    #[arg(required = true, trailing_var_arg = true, help_heading = None)]
    command: Vec<OsString>,
}

impl Hold {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let work = async { Interrupt::catch()?.or(self.run_command()).await };
        let (exit, span_ns) = during(&self.target.client()?, self.target.id, work).await?;
        if printer.json {
            let span = serde_json::json!({ "exit_code": exit.0, "from_ns": span_ns.start, "to_ns": span_ns.end });
            printer.value(&span, String::new)?;
        }
        Ok(exit)
    }

    /// Dropping this kills the command, and all that it has started.
    async fn run_command(&self) -> Result<Exit> {
        let program = Path::new(&self.command[0]);
        // A process group of its own would take the command off the terminal, and a child may leave it.
        set_child_subreaper(Some(getpid())).map_err(io::Error::from)?;
        let mut child = Command::new(program).args(&self.command[1..]).spawn().map_err(Failure::bad_path(program))?;
        let killer = KillDescendants;
        let status = child.wait().await?;
        std::mem::forget(killer);
        Ok(Exit(status.code().unwrap_or(128 + status.signal().unwrap_or(0)) as u8))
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

/// Does the work under a hold, and gives the cluster time that the hold covered. Losing the hold drops the work.
async fn during<T>(client: &Client, id: ClusterId, work: impl Future<Output = Result<T>>) -> Result<(T, Range<u64>)> {
    let hold = client.hold(id, LEASE_MS).await?;
    let done = tokio::select! {
        done = work => done,
        lost = client.keep_hold(id, hold.id, LEASE_MS) => {
            return Err(Exit::SERVICE.because(format!("{lost}; the command was stopped, since warps may have happened")));
        }
    };
    let released = client.release(id, hold.id).await.map_err(|lost| Exit::SERVICE.because(lost));
    Ok((done?, hold.clock_ns..released?.clock_ns))
}
