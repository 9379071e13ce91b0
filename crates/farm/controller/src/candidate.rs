//! When a controller may lead, and when it should not wait for the leader's lease to run out.

use crate::{
    Controller, Role, farm,
    store::Head,
    term::{Candidate, Outlook},
};
use lockstep_api::Result;
use std::{sync::Arc, time::Duration};

/// An agent that has no link tries each controller in turn, well within this.
const DIAL_MEMORY: Duration = Duration::from_secs(5);
const PROBE_PATIENCE: Duration = Duration::from_secs(1);

impl Controller {
    /// Notes that an agent or a caller needs this controller to reach the leader.
    pub(crate) fn note_dial(&self) {
        *self.last_dial.lock() = Some(tokio::time::Instant::now());
    }

    async fn reaches(&self, url: &str) -> bool {
        let probe = self.peers.http().get(format!("{}/healthz", url.trim_end_matches('/')));
        probe.timeout(PROBE_PATIENCE).send().await.is_ok_and(|answer| answer.status().is_success())
    }
}

impl Candidate for Controller {
    fn tell(&self, outlook: Outlook) {
        self.role.send_if_modified(|role| {
            *role = match (outlook, &*role) {
                (Outlook::NoLeader, Role::Waiting) => return false,
                (Outlook::Leader { url }, Role::Following { url: known }) if url == known => return false,
                (Outlook::NoLeader, _) => Role::Waiting,
                (Outlook::Leader { url }, _) => Role::Following { url: url.to_owned() },
                (Outlook::ReadOnly(why), _) => Role::Reading { why: why.clone(), farm: Arc::default() },
            };
            true
        });
    }

    /// The log is among the objects, so with a shared store nothing can be committed without them.
    async fn check_fit(&self) -> Result<()> {
        let crate::Config { store, objects, .. } = &self.config;
        if !store.is_shared() {
            return Ok(());
        }
        // A mark that cannot be read is the term's to deal with.
        let _ = farm::expect_mount(store, objects).await;
        objects.check_mounted().await
    }

    /// A leader that reaches only the store would go on renewing its lease, and fence hosts that are healthy.
    async fn should_replace(&self, leader: &Head) -> bool {
        let is_dialled = self.last_dial.lock().is_some_and(|then| then.elapsed() < DIAL_MEMORY);
        is_dialled && farm::hears_no_host(&self.config.store, leader).await && !self.reaches(&leader.leader).await
    }
}
