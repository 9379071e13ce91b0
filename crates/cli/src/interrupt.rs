//! Ctrl-C and its kin.

use crate::exit::{Exit, Result};
use futures_util::{FutureExt, future::select_all};
use lockstep_api::Error;
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    process::{Pid, PidfdFlags, getpid, kill_process, pidfd_open},
};
use std::time::{Duration, Instant};
use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    sync::broadcast,
};

/// Signals this close together are one interrupt: `timeout` signals its child, and then its whole process group.
const ECHO: Duration = Duration::from_millis(500);

/// From its making, SIGINT, SIGTERM and SIGHUP no longer end the process, so that a command can clean up.
pub struct Interrupt {
    signals: Vec<(SignalKind, Signal)>,
    last: Option<Instant>,
    alarm: broadcast::Sender<Error>,
}

/// That is how `nohup` asks a command, and all that it starts, to outlast its terminal.
fn is_ignored(kind: SignalKind) -> bool {
    let status = procfs::process::Process::myself().and_then(|own| own.status());
    status.map_or(true, |status| status.sigign & (1 << (kind.as_raw_value() - 1)) != 0)
}

/// If `LOCKSTEP_CALLER` has a process's id, as it does under the Python client, that one's end is a SIGTERM for this one.
pub fn end_with_caller() -> std::io::Result<()> {
    let caller = std::env::var("LOCKSTEP_CALLER").ok().and_then(|pid| Pid::from_raw(pid.parse().ok()?));
    let Some(caller) = caller.map(|pid| pidfd_open(pid, PidfdFlags::empty())).transpose()? else { return Ok(()) };
    let watch = move || {
        retry_on_intr(|| poll(&mut [PollFd::new(&caller, PollFlags::IN)], None))?;
        kill_process(getpid(), rustix::process::Signal::TERM)
    };
    std::thread::Builder::new().name("caller".to_owned()).spawn(watch).map(drop)
}

impl Interrupt {
    pub fn catch() -> std::io::Result<Self> {
        Self::catch_with(&[])
    }

    /// These count too, unless they are ignored.
    pub fn catch_with(others: &[SignalKind]) -> std::io::Result<Self> {
        let others = others.iter().copied().chain([SignalKind::hangup()]).filter(|kind| !is_ignored(*kind));
        let kinds = [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(others);
        let signals = kinds.map(|kind| Ok((kind, signal(kind)?))).collect::<std::io::Result<_>>()?;
        Ok(Self { signals, last: None, alarm: broadcast::Sender::new(1) })
    }

    /// An error that is sent here interrupts the work that is under way, as a signal would.
    pub fn alarm(&self) -> broadcast::Sender<Error> {
        self.alarm.clone()
    }

    pub async fn arrived(&mut self) {
        self.next().await;
    }

    /// The same, but SIGTERM counts only once `notice` has then run to its end, or another signal has come.
    pub async fn arrived_with_notice(&mut self, notice: impl Future<Output = ()>) {
        if self.next().await == SignalKind::terminate() {
            tokio::select! {
                () = notice => {}
                () = self.arrived() => {}
            }
        }
    }

    async fn next(&mut self) -> SignalKind {
        loop {
            let (_, nth, _) = select_all(self.signals.iter_mut().map(|(_, signal)| signal.recv().boxed())).await;
            if self.last.is_none_or(|last| last.elapsed() >= ECHO) {
                self.last = Some(Instant::now());
                return self.signals[nth].0;
            }
        }
    }

    /// Does the work, unless an interrupt drops it first.
    pub async fn or<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut alarms = self.alarm.subscribe();
        tokio::select! {
            // A terminal interrupts a local farm too, and the errors that follow are not the news.
            biased;
            () = self.arrived() => Err(Exit::INTERRUPTED.because("interrupted")),
            Ok(error) = alarms.recv() => Err(error.into()),
            result = work => result,
        }
    }
}
