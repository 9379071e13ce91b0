//! Ctrl-C and its kin.

use crate::exit::{Exit, Result};
use std::time::{Duration, Instant};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Signals this close together are one interrupt: `timeout` signals its child, and then its whole process group.
const ECHO: Duration = Duration::from_millis(500);

/// From its making, SIGINT and SIGTERM no longer end the process, so that a command can clean up.
pub struct Interrupt {
    signals: [Signal; 2],
    last: Option<Instant>,
}

impl Interrupt {
    pub fn catch() -> std::io::Result<Self> {
        Ok(Self { signals: [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?], last: None })
    }

    pub async fn arrived(&mut self) {
        let [interrupt, terminate] = &mut self.signals;
        loop {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
            if self.last.is_none_or(|last| last.elapsed() >= ECHO) {
                self.last = Some(Instant::now());
                return;
            }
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
