//! `lockstep hold`: runs a local command while a cluster keeps to the stock clock.

use super::Target;
use crate::{
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
    print::Printer,
};
use std::{ffi::OsString, os::unix::process::ExitStatusExt, path::Path};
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
        let (client, id) = (self.target.client()?, self.target.id);
        let mut interrupt = Interrupt::catch()?;
        let hold = interrupt.or(async { Ok(client.hold(id, LEASE_MS).await?) }).await?;
        let kept = async {
            let lost = client.keep_hold(id, hold.id, LEASE_MS).await;
            Err(Exit::SERVICE.because(format!("{lost}; the command was stopped, since warps may have happened")))
        };
        let ran = tokio::select! {
            ran = interrupt.or(self.run_command()) => ran,
            lost = kept => return lost,
        };
        let released =
            interrupt.or(async { client.release(id, hold.id).await.map_err(|lost| Exit::SERVICE.because(lost)) });
        let released = released.await;
        let (exit, released) = (ran?, released?);
        if printer.json {
            let span = serde_json::json!({ "exit_code": exit.0, "from_ns": hold.clock_ns, "to_ns": released.clock_ns });
            printer.value(&span, String::new)?;
        }
        Ok(exit)
    }

    /// Dropping this kills the command.
    async fn run_command(&self) -> Result<Exit> {
        let program = Path::new(&self.command[0]);
        let child = Command::new(program).args(&self.command[1..]).kill_on_drop(true).spawn();
        let status = child.map_err(Failure::bad_path(program))?.wait().await?;
        Ok(Exit(status.code().unwrap_or(128 + status.signal().unwrap_or(0)) as u8))
    }
}
