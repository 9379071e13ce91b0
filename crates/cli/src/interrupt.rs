//! Ctrl-C and its kin.

use crate::exit::{Exit, Result};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// From its making, SIGINT and SIGTERM no longer end the process, so that a command can clean up.
pub struct Interrupt([Signal; 2]);

impl Interrupt {
    pub fn catch() -> std::io::Result<Self> {
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]))
    }

    pub async fn arrived(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }

    /// Does the work, unless an interrupt drops it first.
    pub async fn or<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            // A terminal interrupts a local farm too, and the errors that follow are not the news.
            biased;
            () = self.arrived() => Err(Exit::INTERRUPTED.because("interrupted")),
            result = work => result,
        }
    }
}
