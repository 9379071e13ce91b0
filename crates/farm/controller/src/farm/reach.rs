//! The leader stores how many agents reach it, so that a controller which more of them reach can take over.

use super::{leader::Leader, state::Host};
use crate::store::Write;
use lockstep_state::State;
use std::{convert::Infallible, time::Duration};

/// It holds the nonce of the term too, so that it says nothing of a later one.
const KEY: &str = "reach-1";
const LOOK_GAP: Duration = Duration::from_millis(200);

pub fn stored_reach(state: &State) -> Option<usize> {
    let (term, reach): (u64, usize) = state.records.get(KEY).ok()??;
    (term == state.nonce()).then_some(reach)
}

impl Leader {
    pub(super) async fn keep_storing_reach(&self) -> Infallible {
        if !self.journal.state().leader.as_ref().is_some_and(|own| own.renews) {
            // No other controller shares its store.
            return std::future::pending().await;
        }
        let mut stored = None;
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            let reach = self.reach();
            if let Some(reach) = reach.filter(|reach| stored.replace(*reach) != Some(*reach)) {
                self.journal.write([Write::put(KEY.to_owned(), &(self.journal.nonce(), reach))]);
            }
        }
    }

    fn reach(&self) -> Option<usize> {
        let (farm, controller) = (self.farm(), &self.controller);
        let is_heard = |name: &String| farm.hosts.get(name).is_some_and(Host::is_heard);
        controller.petitioners.lock().reach(
            controller.since.elapsed(),
            self.since.elapsed(),
            farm.heard_hosts(),
            is_heard,
        )
    }
}
