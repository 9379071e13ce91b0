//! When a controller may lead, and when it should not wait for the leader's lease to run out.

use crate::{
    Controller, Role,
    farm::{self, Leader},
    store::{FORMAT, Head},
    term::{self, Appender, Candidate, Outlook, Preview},
};
use lockstep_api::{Error, ErrorKind, Result};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

/// An agent that has no link tries each controller in turn, well within this.
const DIAL_MEMORY: Duration = Duration::from_secs(5);
const PROBE_PATIENCE: Duration = Duration::from_secs(1);
/// For an object store that takes no writes, and so may well give no reads.
const PREVIEW_PATIENCE: Duration = Duration::from_secs(3);
/// Two controllers that tried again at once could keep cutting each other short.
const MOST_CLASH_GAP: Duration = Duration::from_millis(500);

pub type ReadFarm = tokio::sync::Mutex<Option<Arc<Unled>>>;

/// A farm that nobody leads, with the head and the part of the log that it was loaded at.
pub struct Unled {
    head: Option<Vec<u8>>,
    preview: Preview,
    farm: Arc<Leader>,
}

impl Controller {
    pub(crate) fn note_request(&self) {
        *self.last_request.lock() = Some(tokio::time::Instant::now());
    }

    /// The request is open until this is dropped.
    pub(crate) fn open_request(&self) -> impl Drop {
        self.note_request();
        self.open_requests.fetch_add(1, Relaxed);
        scopeguard::guard(&self.open_requests, |open| _ = open.fetch_sub(1, Relaxed))
    }

    /// Waits for the log only so long, if the object store is why it cannot lead.
    async fn look_at_log<T>(why: &Error, look: impl Future<Output = Result<T>>) -> Result<T> {
        let patience = if why.kind == ErrorKind::Unavailable { PREVIEW_PATIENCE } else { Duration::MAX };
        let found = tokio::time::timeout(patience, look).await.map_err(|_| why.clone())?;
        found.map_err(|error| if error == *why { error } else { why.kind.because(format!("{why}; {error}")) })
    }

    async fn load_unled(self: &Arc<Self>, why: &Error, appender: Appender) -> Result<Unled> {
        let crate::Config { store, objects, identity, .. } = &self.config;
        if !store.is_shared() {
            // It has no log, and leads whenever it may serve the store at all.
            return Err(why.clone());
        }
        let head = store.head().await?;
        let preview = async {
            let stored = head.as_deref().map(serde_json::from_slice).transpose()?;
            let (copy, preview) = term::preview(store, stored, objects).await?;
            if let Some(identity) = identity {
                identity.check(&copy, objects).await?;
            }
            Ok((copy, preview))
        };
        let (copy, preview) = Self::look_at_log(why, preview).await?;
        Ok(Unled { head, preview, farm: Leader::load(self.clone(), appender.into_journal(&copy)).await? })
    }

    /// The farm as it is while nobody leads. It is loaded when a caller first asks, and again if the log has moved on.
    pub(crate) async fn read_farm(self: &Arc<Self>, why: Error, loaded: &ReadFarm) -> Result<Arc<Leader>> {
        let crate::Config { store, objects, .. } = &self.config;
        loop {
            let unled = match &mut *loaded.lock().await {
                Some(unled) => unled.clone(),
                none => none.insert(Arc::new(self.load_unled(&why, Appender::read_only(why.clone())).await?)).clone(),
            };
            if unled.head != store.head().await? {
                return Err(term::deposed());
            } else if Self::look_at_log(&why, unled.preview.is_current(objects)).await? {
                return Ok(unled.farm.clone());
            }
            loaded.lock().await.take_if(|known| Arc::ptr_eq(known, &unled));
        }
    }

    /// Does some work on a farm whose store is full, and commits its changes to the log alone. No host hears of them.
    /// The work is done afresh whenever another controller has committed first.
    pub(crate) async fn change_unled<T, F>(self: &Arc<Self>, why: Error, work: impl Fn(Arc<Leader>) -> F) -> Result<T>
    where
        F: Future<Output = T>,
    {
        let first_head = self.config.store.head().await?;
        let turn = self.changing_unled.lock().await;
        loop {
            let (appender, mut take_changes) = Appender::draft(why.clone());
            let Unled { head, preview, farm } = self.load_unled(&why, appender).await?;
            if head != first_head {
                return Err(term::deposed());
            }
            // The next leader does again what loading has done.
            take_changes();
            let (done, changes) = (work(farm).await, take_changes());
            if changes.is_empty() {
                return Ok(done);
            } else if !preview.may_commit {
                return Err(why);
            } else if preview.commit(&self.config.objects, &changes).await? {
                drop(turn);
                // The store may have had room, and a leader, since a moment ago.
                tokio::time::sleep(term::LEASE).await;
                return Ok(done);
            }
            tokio::time::sleep(MOST_CLASH_GAP.mul_f64(rand::random())).await;
        }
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
        let crate::Config { store, objects, identity, .. } = &self.config;
        if let Some(identity) = identity {
            identity.check_before_log(store, objects).await?;
        }
        if !store.is_shared() {
            return Ok(());
        }
        // A mark that cannot be read is the term's to deal with.
        let _ = farm::expect_mount(store, objects).await;
        objects.probe_log().await?;
        match store.head().await?.as_deref().map(serde_json::from_slice::<Head>).transpose()? {
            Some(head) if head.format < FORMAT => objects.check_room_for_log(store).await,
            _ => Ok(()),
        }
    }

    /// A leader that reaches only the store would go on renewing its lease, and fence hosts that are healthy.
    async fn should_replace(&self, leader: &Head) -> bool {
        let is_dialled = self.last_request.lock().is_some_and(|then| then.elapsed() < DIAL_MEMORY);
        is_dialled && farm::hears_no_host(&self.config.store, leader.nonce).await && !self.reaches(&leader.leader).await
    }
}
