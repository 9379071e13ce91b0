//! The farm's own processes.

mod agent;
mod backup;
mod controller;
mod identity;
pub mod kept;
mod local;
mod page;
mod place;
mod temporary;
mod up;

pub use controller::threads;
pub use temporary::LocalFarm;

use crate::{
    exit::{Exit, Result},
    interrupt::Interrupt,
    print::Printer,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io::IsTerminal;
use tokio::{io::AsyncReadExt, net::unix::pipe::Receiver};
use tracing_subscriber::{filter::Targets, prelude::*};

#[derive(clap::Subcommand)]
pub enum Node {
    /// Run a whole farm on this machine, in the foreground
    Up(up::Up),
    /// Run one controller of a farm
    Controller(Box<controller::Controller>),
    /// Run one host of a farm
    Agent(agent::Agent),
    /// Back up a farm's queue, files and results, whether or not it is running
    Backup(backup::Backup),
    /// Restore a farm from a backup, or make it accept a store that it refuses
    Restore(backup::Restore),
}

impl Node {
    pub fn run(self, printer: Printer) -> Result<Exit> {
        match self {
            Self::Up(up) => up.run(printer),
            Self::Controller(controller) => controller.run(printer),
            Self::Agent(agent) => agent.run(printer),
            Self::Backup(backup) => backup.run(printer),
            Self::Restore(restore) => restore.run(printer),
        }
    }
}

/// Logs to standard error, as JSON lines with `--json`. `LOCKSTEP_LOG` sets the level, as in `debug`.
fn start_logging(printer: Printer, default_level: &str) -> Result<()> {
    let level = std::env::var("LOCKSTEP_LOG").unwrap_or_else(|_| format!("warn,lockstep={default_level}"));
    let filter: Targets = level.parse().map_err(|error| Exit::BAD_INPUT.because(format!("LOCKSTEP_LOG: {error}")))?;
    let lines = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_target(false);
    let lines = match printer.json {
        true => lines.json().flatten_event(true).boxed(),
        false => lines.with_ansi(std::io::stderr().is_terminal()).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(filter).init();
    Ok(())
}

/// A node has a few descriptors for each member, link and stream, which the usual soft limit of 1,024 is too low for.
pub fn allow_many_descriptors() -> std::io::Result<()> {
    let most = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?)
}

/// Runs a node until it fails or is told to stop.
fn serve(runtime: tokio::runtime::Builder, node: impl Future<Output = Result<()>>) -> Result<Exit> {
    run_node(runtime, node, async {}, async {})
}

/// After SIGTERM it goes on until `leave` returns, or another signal comes.
fn serve_with_notice(
    runtime: tokio::runtime::Builder,
    leave: impl Future<Output = ()>,
    node: impl Future<Output = Result<()>>,
) -> Result<Exit> {
    run_node(runtime, node, leave, async {})
}

fn run_node(
    mut runtime: tokio::runtime::Builder,
    node: impl Future<Output = Result<()>>,
    leave: impl Future<Output = ()>,
    tidy: impl Future<Output = ()>,
) -> Result<Exit> {
    let runtime = runtime.enable_all().build()?;
    let result = runtime.block_on(async {
        let mut interrupt = Interrupt::catch()?;
        tokio::select! {
            () = interrupt.arrived_with_notice(leave) => Ok(()),
            result = node => result,
        }
    });
    runtime.block_on(tidy);
    // The process is about to exit. A shutdown would panic any thread that is still reading a download.
    std::mem::forget(runtime);
    result.map(|()| Exit::PASSED)
}

fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Returns when standard input, a pipe from the parent, closes.
pub async fn parent_gone() -> std::io::Result<()> {
    parent_goes().await.map(drop)
}

/// The same, or once the parent has written a byte to say that it waits for this process to end in good order.
async fn parent_goes() -> std::io::Result<bool> {
    Ok(Receiver::from_owned_fd(rustix::io::fcntl_dupfd_cloexec(std::io::stdin(), 0)?)?.read(&mut [0]).await? > 0)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;
    use tokio::runtime::{Builder, Handle};

    #[test]
    fn a_thread_that_is_still_at_work_when_its_node_stops_does_not_panic() {
        let mut runtime = None;
        let node = async {
            runtime = Some(Handle::current());
            Ok(())
        };
        assert!(super::serve(Builder::new_multi_thread(), node).is_ok());
        let read = async { tokio::time::timeout(Duration::from_millis(1), std::future::pending::<()>()).await };
        assert!(runtime.unwrap().block_on(read).is_err());
    }
}
