//! How long a leader may answer from its memory, and delete.

use crate::writer::{Progress, ended};
use lockstep_api::Result;
use rustix::time::{ClockId, clock_gettime};
use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};
use tokio::{sync::watch, time::Instant};

/// A leader shows at least this often that it still leads.
pub const RENEWAL: Duration = Duration::from_millis(500);
/// A log that stays the same for this long is taken over.
pub const LEASE: Duration = Duration::from_secs(4);

/// When a leader began to show that it still leads.
#[derive(Clone, Copy)]
pub struct Renewal {
    pub at: Instant,
    /// The monotonic clock stands still in a suspend, while a rival's goes on.
    since_boot: Duration,
}

impl Renewal {
    pub fn now() -> Self {
        let since_boot = clock_gettime(ClockId::Boottime).try_into().expect("the boot is in the past");
        Self { at: Instant::now(), since_boot }
    }

    pub fn age(self) -> Duration {
        self.at.elapsed().max(Self::now().since_boot - self.since_boot)
    }

    /// Whether no rival can answer for a while yet.
    pub fn is_fresh(self) -> bool {
        self.age() < LEASE - RENEWAL
    }
}

/// Leave to delete. A restore brings objects back once a [`LEASE`] has passed since the log last showed no rival.
#[derive(Clone)]
pub struct Lease(pub(crate) Option<watch::Receiver<Progress>>);

impl Lease {
    /// That of a farm with no log, which has no rivals and no restores.
    pub const UNENDING: Self = Self(None);

    pub fn is_fresh(&self) -> bool {
        self.0.as_ref().is_none_or(|progress| progress.has_changed().is_ok() && progress.borrow().checked.is_fresh())
    }

    /// Lets work go on only while the lease is fresh, so that it sends no request otherwise, nor repeats one.
    pub async fn during<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let Some(mut progress) = self.0.clone() else { return work.await };
        let mut work = pin!(work);
        loop {
            match poll_fn(|task| if self.is_fresh() { work.as_mut().poll(task).map(Some) } else { Poll::Ready(None) })
                .await
            {
                Some(done) => return done,
                None => progress.changed().await.map_err(ended)?,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The runtime's paused clock stands still, as the monotonic one does in a suspend.
    #[tokio::test(start_paused = true)]
    async fn a_lease_runs_out_in_a_suspend() {
        let renewal = Renewal::now();
        std::thread::sleep(LEASE - RENEWAL);
        assert!(!renewal.is_fresh());
    }

    /// In a time namespace the machine seems to have been suspended for a year.
    #[test]
    fn the_clock_is_the_one_that_counts_a_suspend() {
        const YEAR_S: u64 = 365 * 86_400;
        if let Ok(before_s) = std::env::var("BEFORE_THE_SUSPEND_S") {
            return assert!(Renewal::now().since_boot.as_secs() >= before_s.parse::<u64>().unwrap() + YEAR_S);
        }
        let mut again = std::process::Command::new("unshare");
        again.args(["--map-root-user", "--fork", "--time", "--boottime", &YEAR_S.to_string()]);
        again.arg(std::env::current_exe().unwrap()).arg("the_clock_is_the_one_that_counts_a_suspend");
        let output =
            again.env("BEFORE_THE_SUSPEND_S", Renewal::now().since_boot.as_secs().to_string()).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
}
