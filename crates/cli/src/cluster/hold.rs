//! `lockstep hold`: runs a local command while a cluster keeps to real time.

use super::{Target, family};
use crate::{
    exit::{Exit, Result},
    interrupt::Interrupt,
    print::Printer,
};
use lockstep_api::ClusterId;
use lockstep_client::Client;
use std::{ffi::OsString, ops::Range, time::Duration};

/// A client that dies stops warps for at most this long.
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
        if let Some(exit) = family::keep(&self.command).await? {
            return Ok(exit);
        }
        let (exit, span_ns) = during(&self.target.client()?, self.target.id, family::run()).await?;
        if printer.json {
            let span = serde_json::json!({ "exit_code": exit.0, "from_ns": span_ns.start, "to_ns": span_ns.end });
            printer.value(&span, String::new)?;
        }
        Ok(exit)
    }
}

/// Does the work under a hold, and gives the cluster time that the hold covered. Losing the hold drops the work.
async fn during<T>(client: &Client, id: ClusterId, work: impl Future<Output = Result<T>>) -> Result<(T, Range<u64>)> {
    let hold = client.hold(id, LEASE_MS).await?;
    let mut interrupt = Interrupt::catch()?;
    let mut keeping = std::pin::pin!(client.keep_hold(id, hold.id, LEASE_MS));
    let done = tokio::select! {
        done = interrupt.or(work) => done,
        lost = &mut keeping => {
            return Err(Exit::SERVICE.because(format!("{lost}; the command was stopped, since warps may have happened")));
        }
    };
    // The answer waits for the store and for every host of the cluster, and only it says whether the hold has lasted.
    let released = interrupt.or(async {
        tokio::select! {
            released = client.release(id, hold.id) => released.map_err(|lost| Exit::SERVICE.because(lost)),
            never = async { keeping.await; std::future::pending().await } => never,
        }
    });
    match done {
        Ok(done) => Ok((done, hold.clock_ns..released.await?.clock_ns)),
        Err(failure) => {
            // By then the lease has run out.
            let _ = tokio::time::timeout(Duration::from_millis(LEASE_MS.into()), released).await;
            Err(failure)
        }
    }
}
