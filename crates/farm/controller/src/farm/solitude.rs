//! A leader that hears no host may itself be the one that is cut off.
//!
//! It says so in a shared store, where a controller that agents do reach can see it. And while it hears nobody at all, it
//! ends no lease: that would lose every cluster, and free nothing that anybody could use.

use super::Leader;
use crate::{
    Store,
    store::{Head, Write},
};
use lockstep_api::{HostState, Result};
use std::{convert::Infallible, pin::pin, time::Duration};
use tokio::time::Instant;

/// It holds the nonce of the term, so that it says nothing of a later one.
const KEY: &str = "alone";
const LOOK_GAP: Duration = Duration::from_millis(200);
/// For agents to find a leader. It is half of their lease.
const FINDING_TIME: Duration = Duration::from_secs(5);
/// A caller that is waiting already sends nothing, and must hear in the end that all hosts are dead.
const LONGEST_CUT: Duration = Duration::from_secs(600);

pub async fn hears_no_host(store: &Store, leader: &Head) -> bool {
    store.get::<u64>(KEY).await.is_ok_and(|nonce| nonce == Some(leader.nonce))
}

/// Whether the leader seems to be cut off. It does no I/O.
#[derive(Default)]
struct Cut {
    /// Since when none of several hosts, or neither a host nor an owner, has been heard.
    since: Option<Instant>,
    /// When those that it has not heard will have had their time to come back.
    over_at: Option<Instant>,
}

impl Cut {
    fn is_on(&mut self, now: Instant, are_all_silent: bool, last_request: Option<Instant>) -> bool {
        self.since = are_all_silent.then(|| self.since.unwrap_or(now));
        if let Some(since) = self.since.filter(|since| now - *since < LONGEST_CUT && last_request < Some(*since)) {
            self.over_at = Some(now + (now - since).min(FINDING_TIME));
        }
        self.over_at >= Some(now)
    }
}

/// A cut silences hosts and owners at once. One that fell silent while another was still heard has trouble of its own.
fn fell_silent_together(mut silences: Vec<Duration>) -> bool {
    silences.sort();
    matches!(silences[..], [last, before, ..] if before - last <= FINDING_TIME)
}

impl Leader {
    /// Returns once a silence is the fault of whoever is silent.
    pub(super) async fn may_blame(&self) -> Result<()> {
        let _ = self.is_cut_off.subscribe().wait_for(|is_cut_off| !is_cut_off).await;
        self.journal.can_answer().await
    }

    pub(super) async fn keep_listening(&self) -> Infallible {
        let nonce = self.journal.head().filter(|_| self.store().is_shared()).map(|head| head.nonce);
        let (mut joined, mut has_told, mut cut) = (pin!(self.joined.notified()), false, Cut::default());
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            let states: Vec<_> = self.farm().hosts.values().map(|host| (host.state(), host.silence)).collect();
            let hears = states.iter().any(|(state, _)| matches!(state, HostState::Up | HostState::Draining));
            let silences = states.iter().filter(|(state, _)| *state == HostState::Silent).map(|(_, silence)| *silence);
            let are_all_silent =
                !hears && fell_silent_together(silences.chain(self.farm().silence_of_owners()).collect());
            self.is_cut_off.send_replace(cut.is_on(
                Instant::now(),
                are_all_silent,
                *self.controller.last_request.lock(),
            ));

            let is_alone = !hears && (joined.as_mut().enable() || self.since.elapsed() > FINDING_TIME);
            if let Some(nonce) = nonce.filter(|_| std::mem::replace(&mut has_told, is_alone) != is_alone) {
                let key = KEY.to_owned();
                self.journal.write([if is_alone { Write::put(key, &nonce) } else { Write::Delete(key) }]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds in which the leader seems cut off, if all hosts are silent from 10 s on and a request comes at this one.
    fn cut_seconds(request_s: u64) -> Vec<u64> {
        let (start, mut cut) = (Instant::now(), Cut::default());
        let at = |seconds| start + Duration::from_secs(seconds);
        (0..1000)
            .filter(|now_s| cut.is_on(at(*now_s), *now_s >= 10, (*now_s >= request_s).then(|| at(request_s))))
            .collect()
    }

    #[test]
    fn hosts_that_fall_silent_one_by_one_are_no_sign_of_a_cut() {
        let are_together =
            |seconds: &[u64]| fell_silent_together(seconds.iter().copied().map(Duration::from_secs).collect());
        assert_eq!([&[3][..], &[9, 2], &[3, 2], &[9, 2, 3]].map(are_together), [false, false, true, true]);
    }

    #[test]
    fn leases_stand_still_only_while_nobody_is_heard_and_a_little_after() {
        assert_eq!(cut_seconds(11), [10]);
        assert_eq!(cut_seconds(40), Vec::from_iter(10..45));
        assert_eq!(cut_seconds(5), Vec::from_iter(10..615));
    }
}
