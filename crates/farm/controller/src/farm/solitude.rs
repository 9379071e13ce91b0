//! A leader that hears no host says so in the store, where a controller that agents do reach can see it.

use super::Leader;
use crate::{
    Store,
    store::{Head, Write},
};
use lockstep_api::HostState;
use std::{convert::Infallible, pin::pin, time::Duration};

/// It holds the nonce of the term, so that it says nothing of a later one.
const KEY: &str = "alone";
const LOOK_GAP: Duration = Duration::from_millis(200);
/// For agents to find a new leader. It is half of their lease.
const FINDING_TIME: Duration = Duration::from_secs(5);

pub async fn hears_no_host(store: &Store, leader: &Head) -> bool {
    store.get::<u64>(KEY).await.is_ok_and(|nonce| nonce == Some(leader.nonce))
}

impl Leader {
    pub(super) async fn keep_telling_if_alone(&self) -> Infallible {
        let Some(Head { nonce, .. }) = self.journal.head().filter(|_| self.store().is_shared()) else {
            return std::future::pending().await;
        };
        let (mut joined, mut has_told) = (pin!(self.joined.notified()), false);
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            let hears = self.farm().hosts.values().any(|it| matches!(it.state(), HostState::Up | HostState::Draining));
            let has_heard = joined.as_mut().enable();
            let is_alone = !hears && (has_heard || self.since.elapsed() > FINDING_TIME);
            if std::mem::replace(&mut has_told, is_alone) != is_alone {
                let key = KEY.to_owned();
                self.journal.write([if is_alone { Write::put(key, &nonce) } else { Write::Delete(key) }]);
            }
        }
    }
}
