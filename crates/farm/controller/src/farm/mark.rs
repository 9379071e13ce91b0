//! Which store the objects belong to.
//!
//! An object that no key names is garbage only if the store has known of all that was stored: to an empty store, an older
//! copy or another farm's, every result looks like that. So both stores keep a mark, which rises whenever objects are stored.

use super::leader::{Leader, date};
use crate::{
    Objects,
    objects::{Outdated, check_version},
    store::{FORMAT, MARK, Read, Write},
};
use lockstep_api::Result;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};
use tokio::time::Instant;

const VERSION: u32 = 1;
const GAP: Duration = Duration::from_secs(1);
/// Another farm may still be storing objects, and one of an earlier release says so only every ten minutes.
const STRANGERS_TIME_S: u64 = 1800;

/// It is raised in the store first.
#[derive(Serialize, Deserialize)]
struct Mark {
    version: u32,
    farm: u64,
    #[serde(rename = "sweeps")]
    count: u64,
    /// The date from which on this store has known of every object.
    sure_since_s: u64,
    /// For each folder in which a leader has had the objects, where that was in its file system.
    #[serde(default)]
    origins: BTreeMap<String, String>,
    /// A folder with a lower count is an old copy. The last raise may never have reached the farm's own, as on a full disk.
    #[serde(default)]
    least_count: u64,
    /// The first count since a folder last came to another mount, or was restored whole.
    #[serde(default)]
    arrival_count: u64,
    /// The store's. An earlier release drops it, and so shows that it has been used since.
    format: Option<u32>,
    /// By the store that its leader was on. An empty etcd takes over the log that it finds, perhaps by mistake.
    #[serde(default)]
    retentions: BTreeMap<u64, Retention>,
}

impl Mark {
    fn read(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice::<Self>(bytes).ok().filter(|it| it.version == VERSION)
    }

    fn expect_folder(&self, objects: &Objects) {
        let Self { farm, least_count, arrival_count, .. } = *self;
        let outdated = move |bytes: &[u8]| {
            let found = Self::read(bytes).filter(|it| it.farm == farm && it.count < least_count)?;
            Some(Outdated { is_recent: found.format.is_some() && found.count >= arrival_count })
        };
        objects.expect_origin(&self.origins, Arc::new(outdated));
    }
}

/// For how long a leader has promised to keep results.
#[derive(Serialize, Deserialize)]
struct Retention {
    life: Duration,
    /// When the last of those may go.
    until_s: u64,
}

/// Keeps the objects from being changed while their folder is not the one that the store knows.
pub async fn expect_mount(store: &dyn Read, objects: &Objects) -> Result<()> {
    match store.get::<Mark>(MARK).await? {
        // An earlier release noted no mount, but left its mark there.
        Some(Mark { format: None, .. }) => objects.expect_mark(),
        Some(mark) => mark.expect_folder(objects),
        None => objects.expect_nothing(),
    }
    Ok(())
}

impl Leader {
    /// Raises the mark past all that is stored so far, and gives the date from which on this store has known of every object.
    pub(crate) async fn raise_mark(&self) -> Result<u64> {
        self.raise_mark_after(Instant::now()).await
    }

    async fn raise_mark_after(&self, asked: Instant) -> Result<u64> {
        let mut last = self.last_raise.lock().await;
        if let Some((_, sure_since_s)) = last.filter(|(began, _)| *began > asked) {
            return Ok(sure_since_s);
        }
        let (began, now_s, objects) = (Instant::now(), date().as_secs(), self.objects());
        objects.check_mounted().await?;
        // A store from before there were marks has had terms already.
        let sure_since_s = if self.journal.term() == 1 { now_s } else { 0 };
        let new = || Mark {
            version: VERSION,
            farm: rand::random(),
            count: 0,
            sure_since_s,
            origins: BTreeMap::new(),
            least_count: 0,
            arrival_count: 0,
            format: None,
            retentions: BTreeMap::new(),
        };
        let found = objects.mark().await?;
        let mut mark = match self.store().get(MARK).await? {
            Some(mark) => mark,
            None => objects.begin().await.map(|()| new())?,
        };
        check_version("the store's mark", mark.version, VERSION)?;
        let weigh = |found: Option<Vec<u8>>| match found.as_deref().map(Mark::read) {
            None => (mark.count, None),
            Some(Some(found)) if found.farm == mark.farm => {
                (found.count, (found.count > mark.count).then_some(now_s + 1))
            }
            Some(_) => (mark.count, Some(now_s + STRANGERS_TIME_S)),
        };
        let (mut count, mut unknown_until_s) = weigh(found);
        let last_mark = if last.is_none() { objects.last_mark().await? } else { None };
        // A disk that replaces another has the same origin.
        let is_restored = last.is_none() && last_mark.is_none();
        if last_mark.is_some() {
            let (last_count, last_until_s) = weigh(last_mark);
            (count, unknown_until_s) = (count.max(last_count), unknown_until_s.max(last_until_s));
        }
        if let Some(date_s) = unknown_until_s {
            tracing::warn!("another store, or a later copy of this one, has used the object store; what it left stays");
            mark.sure_since_s = mark.sure_since_s.max(date_s);
        }
        let mut has_moved = false;
        // While the objects' disk is full, each commit takes some of the little that the log has left.
        if count >= mark.count || last.is_none() {
            mark.count = mark.count.max(count) + 1;
            let origin = objects.origin();
            has_moved =
                origin.as_ref().is_some_and(|(folder, now)| mark.origins.get(folder).is_some_and(|it| it != now));
            mark.least_count = mark.least_count.max(count);
            if has_moved || is_restored {
                mark.arrival_count = mark.count;
            }
            mark.format = Some(FORMAT);
            mark.origins.extend(origin);
            let life = self.controller.config.retention;
            mark.retentions.retain(|_, other| other.life > life && other.until_s > now_s);
            let until_s = now_s.saturating_add(life.as_secs());
            mark.retentions.extend(self.journal.store_id().map(|store| (store, Retention { life, until_s })));
            self.journal.write([Write::put(MARK.to_owned(), &mark)]);
            self.journal.durable().await?;
        }
        match objects.put_mark(serde_json::to_vec(&mark)?).await {
            Ok(()) => {
                // The folder that it came from has the count before this one.
                if has_moved {
                    mark.least_count = mark.count;
                    self.journal.write([Write::put(MARK.to_owned(), &mark)]);
                    self.journal.durable().await?;
                }
                mark.expect_folder(objects);
            }
            // Only other stores need it, and deleting may be what makes room for it.
            Err(error) => tracing::warn!(%error, "cannot mark the object store"),
        }
        *last = Some((began, mark.sure_since_s));
        Ok(mark.sure_since_s)
    }

    /// This controller's, or a longer one that was promised on another etcd and has not run out.
    pub(super) async fn retention(&self) -> Result<Duration> {
        let mut others = self.store().get::<Mark>(MARK).await?.map(|mark| mark.retentions).unwrap_or_default();
        others.retain(|store, other| Some(*store) != self.journal.store_id() && other.until_s > date().as_secs());
        Ok(others.into_values().map(|other| other.life).fold(self.controller.config.retention, Duration::max))
    }

    /// Has a copy of the store from before now be noticed, if it can. That comes before a batch or a result is confirmed.
    pub(super) async fn outdate_copies(&self) {
        self.outdate_copies_before(Instant::now()).await;
    }

    pub(super) async fn outdate_copies_before(&self, moment: Instant) {
        if self.journal.check_writable().is_ok()
            && let Err(error) = self.raise_mark_after(moment).await
        {
            tracing::warn!(%error, "cannot mark the object store");
        }
    }

    pub(super) async fn keep_marking(&self) -> Infallible {
        loop {
            self.objects().written().await;
            self.outdate_copies().await;
            tokio::time::sleep(GAP).await;
        }
    }
}
