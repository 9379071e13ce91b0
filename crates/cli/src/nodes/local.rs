//! A farm on this machine: a controller in this process, and a process for each agent.

use crate::interrupt::Interrupt;
use futures_util::future::{join_all, select_all};
use lockstep_api::{ErrorKind, Result};
use lockstep_client::Client;
use lockstep_controller::Config;
use lockstep_sandbox::{LEAST_OPEN_FILES, MemoryFile};
use parking_lot::Mutex;
use rustix::process::{self, Pid, PidfdFlags, Resource, Signal, WaitOptions};
use std::{
    ffi::OsString,
    io::{self, Write},
    net::TcpListener,
    os::{fd::OwnedFd, unix::process::CommandExt},
    path::{Path, PathBuf},
    process::{ChildStdin, Command, Stdio},
    sync::Arc,
    time::Duration,
};
use tokio::{io::unix::AsyncFd, task::JoinSet};

/// An agent that dies is started again after this long.
const RESTART_GAP: Duration = Duration::from_secs(1);
/// How long agents have to end clients' clusters as their farm stops.
const NOTICE: Duration = Duration::from_secs(60);

/// A running agent. Dropping it kills it, and its sandbox and guests then end by themselves.
struct Process {
    pidfd: OwnedFd,
    /// The agent ends when this closes, however its parent dies.
    lifeline: Option<ChildStdin>,
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = process::pidfd_send_signal(&self.pidfd, Signal::KILL);
    }
}

/// Collects ended children. This process has none but its agents and their orphans, which it adopts.
fn reap(options: WaitOptions) {
    while matches!(process::wait(options), Ok(Some(_)) | Err(rustix::io::Errno::INTR)) {}
}

/// Starts agents, and starts again any that dies. Dropping it ends them all.
pub struct Agents(Arc<Nursery>);

struct Nursery {
    url: String,
    token: String,
    data: PathBuf,
    flags: Vec<OsString>,
    /// `None` once the farm has stopped.
    processes: Mutex<Option<Vec<Option<Process>>>>,
}

impl Nursery {
    /// Gives what becomes readable when the agent ends.
    fn spawn(&self, index: usize) -> io::Result<AsyncFd<OwnedFd>> {
        let mut processes = self.processes.lock();
        let slot = &mut processes.as_mut().ok_or(io::ErrorKind::Interrupted)?[index];
        let name = format!("host{index}");
        // The running program itself, even if its file has been replaced.
        let mut command = Command::new("/proc/self/exe");
        command.arg0(std::env::args_os().next().unwrap_or_default());
        command.args(["agent", "--supervised", "--name", &name, "--server", &self.url, "--listen", "127.0.0.1:0"]);
        command.arg("--data").arg(self.data.join(name)).args(&self.flags).env("LOCKSTEP_TOKEN", &self.token);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0).spawn()?;
        let pidfd = process::pidfd_open(Pid::from_child(&child), PidfdFlags::empty())?;
        *slot = Some(Process { pidfd: pidfd.try_clone()?, lifeline: child.stdin.take() });
        #[allow(deprecated, reason = "the hazard is a borrowed descriptor, and this one is owned")]
        AsyncFd::new(pidfd)
    }

    async fn keep_alive(self: Arc<Self>, index: usize, mut ended: AsyncFd<OwnedFd>) -> io::Result<()> {
        loop {
            drop(ended.readable().await?);
            reap(WaitOptions::NOHANG);
            tokio::time::sleep(RESTART_GAP).await;
            reap(WaitOptions::NOHANG);
            ended = self.spawn(index)?;
        }
    }
}

/// Under these limits, every attempt of an agent at every episode would fail.
pub fn check_limits() -> Result<()> {
    let current = |resource| process::getrlimit(resource).current;
    let why = match (current(Resource::Nofile), current(Resource::Fsize)) {
        (Some(files), _) if files < LEAST_OPEN_FILES => {
            format!("the limit on open files is {files}, and a guest needs {LEAST_OPEN_FILES} to start")
        }
        (_, Some(bytes)) if bytes < MemoryFile::BYTES => {
            format!("the limit on a file's size is {bytes} bytes, and a guest's memory is a huge sparse file")
        }
        _ => return Ok(()),
    };
    Err(ErrorKind::Internal.because(format!("{why}\n help: `lockstep doctor` says how to raise it")))
}

/// The agents of a farm whose controller is not yet serving.
pub struct Starting(Agents, Vec<AsyncFd<OwnedFd>>);

impl Starting {
    pub fn agents(hosts: usize, url: &str, token: &str, data: &Path, flags: Vec<OsString>) -> Result<Self> {
        super::allow_many_descriptors()?;
        if hosts > 0 {
            check_limits()?;
        }
        process::set_child_subreaper(Some(process::getpid())).map_err(io::Error::from)?;
        let processes = Mutex::new(Some((0..hosts).map(|_| None).collect()));
        let nursery = Nursery { url: url.to_owned(), token: token.to_owned(), data: data.to_owned(), flags, processes };
        let agents = Agents(Arc::new(nursery));
        let endings = (0..hosts).map(|index| agents.0.spawn(index)).collect::<io::Result<_>>();
        Ok(Self(
            agents,
            endings.map_err(|error| ErrorKind::Internal.because(format!("cannot start an agent: {error}")))?,
        ))
    }

    /// Serves the API, and returns once every agent has joined. Of the tasks, only the controller's ever gives an error.
    pub async fn serve(
        self,
        listener: TcpListener,
        config: Config,
        client: &Client,
    ) -> Result<(Agents, JoinSet<Result<()>>)> {
        let (Self(agents, endings), mut tasks) = (self, JoinSet::new());
        tasks.spawn(lockstep_controller::serve(listener, config));
        let any_ending = async {
            match endings.is_empty() {
                true => std::future::pending().await,
                false => select_all(endings.iter().map(|ended| Box::pin(ended.readable()))).await.1,
            }
        };
        tokio::select! {
            joined = client.await_hosts(endings.len()) => drop(joined?),
            Some(served) = tasks.join_next() => served??,
            index = any_ending => return Err(ErrorKind::Internal.because(format!("agent host{index} could not start"))),
        }
        for (index, ended) in endings.into_iter().enumerate() {
            let alive = agents.0.clone().keep_alive(index, ended);
            tasks.spawn(async move {
                let _ = alive.await.inspect_err(|error| tracing::error!(%error, "cannot start an agent again"));
                std::future::pending().await
            });
        }
        Ok((agents, tasks))
    }
}

impl Agents {
    /// Has each leave the files of clients' clusters to its next start. The controller must have stopped.
    pub async fn end_in_good_order(self) {
        let mut processes = self.0.processes.lock().take().unwrap_or_default();
        let end = async |Process { pidfd, lifeline }: &mut Process| {
            lifeline.iter_mut().try_for_each(|pipe| pipe.write_all(b"."))?;
            #[allow(deprecated, reason = "the hazard is a borrowed descriptor, and this one is owned")]
            AsyncFd::new(pidfd.try_clone()?)?.readable().await.map(drop)
        };
        let ended = tokio::time::timeout(NOTICE, join_all(processes.iter_mut().flatten().map(end)));
        if let Ok(mut interrupt) = Interrupt::catch() {
            tokio::select! { _ = ended => {}, () = interrupt.arrived() => {} }
        }
    }
}

impl Drop for Agents {
    fn drop(&mut self) {
        drop(self.0.processes.lock().take());
        // A sandbox's init is reaped only after all of its guests, so then nothing at all is left.
        reap(WaitOptions::empty());
    }
}
