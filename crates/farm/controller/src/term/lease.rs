//! How long a leader may answer from its memory.

use super::{LEASE, RENEWAL};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

/// When a commit was begun, by a clock that counts a suspend. The monotonic one does not, while a rival's goes on.
#[derive(Clone, Copy)]
pub struct Renewal(Duration);

impl Renewal {
    pub fn now() -> Self {
        Self(clock_gettime(ClockId::Boottime).try_into().expect("the boot is in the past"))
    }

    fn age(self) -> Duration {
        Self::now().0 - self.0
    }

    /// Whether no rival can take over for a while yet.
    pub fn is_fresh(self) -> bool {
        self.age() < LEASE - RENEWAL
    }

    /// Whether a rival may have taken over.
    pub fn has_lapsed(self) -> bool {
        self.age() >= LEASE
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::term::Appender;
    use futures_util::FutureExt;
    use lockstep_api::ErrorKind;
    use tokio::sync::watch;

    /// The runtime's paused clock stands still, as the monotonic one does in a suspend.
    #[tokio::test(start_paused = true)]
    async fn a_leader_that_wakes_from_a_suspend_answers_nothing_until_it_has_renewed() {
        let (renewed, last_renewal) = watch::channel(Some(Renewal::now()));
        let appender =
            Appender { last_renewal: Some(last_renewal), ..Appender::read_only(ErrorKind::Internal.because("")) };
        std::thread::sleep(LEASE - RENEWAL);
        assert_eq!(appender.still_leads().now_or_never(), None);
        renewed.send_replace(Some(Renewal::now()));
        assert_eq!(appender.still_leads().await, Ok(()));
    }

    /// In a time namespace the machine seems to have been suspended for a year.
    #[test]
    fn the_clock_is_the_one_that_counts_a_suspend() {
        const YEAR_S: u64 = 365 * 86_400;
        if let Ok(before_s) = std::env::var("BEFORE_THE_SUSPEND_S") {
            return assert!(Renewal::now().0.as_secs() >= before_s.parse::<u64>().unwrap() + YEAR_S);
        }
        let mut again = std::process::Command::new("unshare");
        again.args(["--map-root-user", "--fork", "--time", "--boottime", &YEAR_S.to_string()]);
        again.arg(std::env::current_exe().unwrap()).arg("the_clock_is_the_one_that_counts_a_suspend");
        let output = again.env("BEFORE_THE_SUSPEND_S", Renewal::now().0.as_secs().to_string()).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
}
