//! When a controller may lead, and when it should not wait for the leader's lease to run out.

use crate::{
    Controller, Role,
    farm::{self, Leader},
    store::Head,
    term::{self, Candidate, Journal, Outlook},
};
use lockstep_api::{Error, ErrorKind, Result};
use std::{sync::Arc, time::Duration};

/// An agent that has no link tries each controller in turn, well within this.
const DIAL_MEMORY: Duration = Duration::from_secs(5);
const PROBE_PATIENCE: Duration = Duration::from_secs(1);
/// For an object store that takes no writes, and so may well give no reads.
const PREVIEW_PATIENCE: Duration = Duration::from_secs(3);

/// With the head that it was loaded at.
pub type ReadFarm = tokio::sync::OnceCell<(Option<Vec<u8>>, Arc<Leader>)>;

impl Controller {
    pub(crate) fn note_request(&self) {
        *self.last_request.lock() = Some(tokio::time::Instant::now());
    }

    /// The farm as it is while nobody leads. It is loaded when a caller first asks.
    pub(crate) async fn read_farm(self: &Arc<Self>, why: Error, loaded: &ReadFarm) -> Result<Arc<Leader>> {
        let crate::Config { store, objects, .. } = &self.config;
        let head = store.head().await?;
        let load = async || {
            let preview = term::preview(store, head.as_deref().map(serde_json::from_slice).transpose()?, objects);
            let patience = if why.kind == ErrorKind::Unavailable { PREVIEW_PATIENCE } else { Duration::MAX };
            let copy = tokio::time::timeout(patience, preview).await.map_err(|_| why.clone())?;
            let copy = copy.map_err(|error| why.kind.because(format!("{why}; {error}")))?;
            Ok::<_, Error>((
                head.clone(),
                Leader::load_from(self.clone(), copy, Journal::read_only(why.clone())).await?,
            ))
        };
        let (as_of, farm) = loaded.get_or_try_init(load).await?;
        let is_current = *as_of == store.head().await?;
        is_current.then(|| farm.clone()).ok_or_else(|| ErrorKind::Unavailable.because("another controller leads"))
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
        objects.probe_log().await
    }

    /// A leader that reaches only the store would go on renewing its lease, and fence hosts that are healthy.
    async fn should_replace(&self, leader: &Head) -> bool {
        let is_dialled = self.last_request.lock().is_some_and(|then| then.elapsed() < DIAL_MEMORY);
        is_dialled && farm::hears_no_host(&self.config.store, leader).await && !self.reaches(&leader.leader).await
    }
}
