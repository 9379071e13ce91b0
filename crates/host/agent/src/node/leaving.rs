//! An agent that has been told to stop has its clusters moved first.

use super::Node;
use lockstep_api::{
    ClusterId,
    link::{PartState, SILENCE},
    moving::{Leaving, Progress},
};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const ASKING_GAP: Duration = Duration::from_millis(100);
/// Clusters that could not move have this long to hand in their output.
pub(super) const HANDING_IN: Duration = Duration::from_secs(5);
/// It outlasts a change of leader.
const PATIENCE_ALONE: Duration = Duration::from_secs(8);

impl Node {
    /// Returns once the farm needs nothing more of this host, or the notice has run out.
    ///
    /// With no leader or no other host, the whole farm is likely to be stopping, so only an ephemeral agent waits for one.
    /// Any other then has its deadline come at once, so that its clusters hand in what they have in the rest of the notice.
    pub async fn leave(&self, notice: Duration) {
        self.wait_out(notice).await;
        self.leave_records();
    }

    /// The same where the whole farm is known to be stopping.
    pub async fn leave_with_farm(&self) {
        self.end_callers_clusters().await;
        self.leave_records();
    }

    async fn wait_out(&self, notice: Duration) {
        let began = Instant::now();
        let patience = if self.agent.ephemeral { notice } else { PATIENCE_ALONE };
        let handing_in = HANDING_IN.min(notice / 4);
        let (mut hopeful, mut deadline, mut end) = (began, notice - handing_in, notice);
        let mut collects_until = Some(notice - handing_in * 2 / 5);
        // Nothing new can come without a link.
        while !self.is_empty_and_unlinked() {
            let (is_linked, is_hopeless) = (self.state.lock().outbox.is_some(), hopeful.elapsed() >= patience);
            // No leader has ended them by the deadline, and the last call would collect nothing.
            if !is_linked && (is_hopeless || began.elapsed() >= notice - handing_in) {
                let _ = timeout(notice.saturating_sub(began.elapsed()), self.end_callers_clusters()).await;
                return tracing::warn!("the agent stops with no leader, and leaves its clusters' files to the next");
            }
            if is_hopeless && !deadline.is_zero() {
                (deadline, end) = (Duration::ZERO, end.min(began.elapsed() + HANDING_IN));
            }
            if deadline.is_zero() && self.is_handing_in() {
                end = notice.min(began.elapsed() + HANDING_IN);
            }
            // What is left of the notice is for the output.
            if collects_until.take_if(|until| began.elapsed() >= *until).is_some() {
                self.last_call.cancel();
                self.parts_that(|state| matches!(state, PartState::Running | PartState::Paused))
                    .into_iter()
                    .for_each(|id| self.abort(id));
            }
            let left = end.saturating_sub(began.elapsed());
            if left.is_zero() {
                return tracing::warn!("the agent stops, though not all its clusters have moved");
            }
            let deadline_ms = deadline.saturating_sub(began.elapsed()).as_millis() as u64;
            let leaving = Leaving { incarnation: self.agent.incarnation, deadline_ms };
            let answer = self.client.leave(&self.agent.name, leaving);
            let until_deadline = (notice - handing_in).checked_sub(began.elapsed());
            match timeout(left.min(SILENCE).min(until_deadline.unwrap_or(left)), answer).await {
                Ok(Ok(Progress::Empty)) => return,
                Ok(Ok(Progress::NoOtherHost)) => {}
                _ if self.state.lock().outbox.is_some() => hopeful = Instant::now(),
                _ => {}
            }
            sleep(ASKING_GAP).await;
        }
    }

    fn is_handing_in(&self) -> bool {
        let is_linked = self.state.lock().outbox.is_some();
        is_linked && !self.parts_that(|state| !matches!(state, PartState::Ended(..))).is_empty()
    }

    pub(super) fn parts_that(&self, is_meant: impl Fn(&PartState) -> bool) -> Vec<ClusterId> {
        self.state.lock().parts.iter().filter(|(_, held)| is_meant(&held.state)).map(|(id, _)| *id).collect()
    }

    fn is_empty_and_unlinked(&self) -> bool {
        let state = self.state.lock();
        state.parts.values().all(|held| held.state.is_left()) && state.outbox.is_none()
    }
}
