//! Takes in, once, the store of a release that kept its records in etcd or in a file.
//!
//! 1. It waits for the old leader to stop, reads all, and checks that the objects are that store's and have room.
//!    Until then nothing has changed, and the earlier release can go on.
//! 2. It gives the old store's head a format that every earlier release refuses, and ends the old log likewise.
//! 3. The first snapshot is written, which is the import.
//! 4. The old head names the farm, so that it is not imported again should the objects go missing.
//!
//! Each step can be repeated, and by several controllers at once. A farm with no old store takes the same steps.

mod embedded;
mod etcd;
mod history;
#[cfg(test)]
#[path = "../../store/src/idle.rs"]
mod idle;
mod store;
#[cfg(test)]
mod tests;

pub use etcd::EtcdTls;
pub use store::OldStore;

use history::{History, Logged};
use lockstep_api::{ErrorKind, FarmId, Result};
use lockstep_state::{FIRST_FORMAT, LEASE, Records, State, Write};
use lockstep_store::{
    Mark, Objects, date,
    identity::{Identity, foreign_objects, has_forgotten, holds_work, refusal},
    new_farm,
};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{
    fs,
    io::{self, Write as _},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};
use store::MARK;
use tokio::time::Instant;

/// For a store that has been imported, and so may be gone.
const PATIENCE: Duration = Duration::from_secs(2);

/// Takes the place of an embedded store, since earlier releases would begin another farm where they found none.
const TOMBSTONE: &str =
    "The farm is in its object store. This file keeps earlier releases from beginning another here.\n";

/// Where an earlier release would have kept the farm's records, if it had been given the same settings.
pub struct Earlier(Place);

enum Place {
    File(PathBuf),
    Etcd(Arc<OldStore>),
}

impl Earlier {
    pub fn in_file(path: PathBuf) -> Self {
        Self(Place::File(path))
    }

    /// Whether an earlier release has left a store at this path.
    pub fn is_in(path: &Path) -> bool {
        !matches!(path.try_exists(), Ok(false))
            && !path.metadata().is_ok_and(|file| file.len() == TOMBSTONE.len() as u64)
    }

    pub fn is_one_controllers(&self) -> bool {
        matches!(self.0, Place::File(_))
    }

    pub fn in_etcd(endpoints: &[String], prefix: &str, tls: EtcdTls) -> Result<Self> {
        Ok(Self(Place::Etcd(OldStore::Etcd(etcd::Etcd::new(endpoints, prefix, tls)?).into())))
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Head {
    format: u32,
    leader: String,
    term: u64,
    logged: Option<Logged>,
    imported: Option<FarmId>,
}

impl Head {
    fn read(bytes: Option<&[u8]>) -> Result<Self> {
        Ok(bytes.map(serde_json::from_slice).transpose()?.unwrap_or_default())
    }
}

/// What a store has known of its objects since format 2.
#[derive(Deserialize)]
struct StoresMark {
    farm: FarmId,
    /// Objects whose mark has a lower count are a copy.
    #[serde(default)]
    least_count: u64,
}

pub enum Outlook {
    /// An earlier release may still be leading, at this URL.
    Led(String),
    Ready(Box<Found>),
}

pub struct Found {
    pub state: State,
    pub store: Option<Arc<OldStore>>,
    pub head: Option<Vec<u8>>,
    stored: Records,
}

pub struct Import<'a> {
    earlier: Option<&'a Earlier>,
    identity: &'a Identity,
    objects: &'a Objects,
    log_owner: &'a str,
    /// A file can be open only once.
    opened: Weak<OldStore>,
    /// The head, and since when it has stayed the same.
    silence: Option<(Option<Vec<u8>>, Instant)>,
    is_settled: bool,
}

/// Changes a field of the head, and gives it the format that no earlier release opens.
async fn edit_head(store: &OldStore, old: Option<&[u8]>, imported: Option<FarmId>) -> Result<()> {
    let empty = || Ok(json!({"leader": "", "term": 0, "process": 0, "commits": 0}));
    let mut head: Value = old.map_or_else(empty, serde_json::from_slice)?;
    (head["format"], head["imported"]) = (FIRST_FORMAT.into(), json!(imported));
    let head = serde_json::to_vec(&head)?;
    // Another controller may have done the same, or a try whose answer was lost.
    match store.swap(old, &head).await? || store.head().await? == Some(head) {
        true => Ok(()),
        false => Err(ErrorKind::Unavailable.because("the store changed while it was being imported")),
    }
}

impl<'a> Import<'a> {
    pub fn new(earlier: Option<&'a Earlier>, identity: &'a Identity, objects: &'a Objects, log_owner: &'a str) -> Self {
        Self { earlier, identity, objects, log_owner, opened: Weak::new(), silence: None, is_settled: false }
    }

    async fn open(&mut self) -> Result<Option<Arc<OldStore>>> {
        let store = match (self.earlier, self.opened.upgrade()) {
            (Some(Earlier(Place::Etcd(store))), _) => store.clone(),
            (_, Some(store)) => store,
            (Some(Earlier(Place::File(path))), _) if Earlier::is_in(path) => {
                let path = path.clone();
                OldStore::Embedded(tokio::task::spawn_blocking(move || embedded::Embedded::open(&path)).await??).into()
            }
            _ => return Ok(None),
        };
        self.opened = Arc::downgrade(&store);
        Ok(Some(store))
    }

    /// Only a store in etcd had a log.
    fn history<'b>(&'b self, store: &'b OldStore) -> Option<History<'b>> {
        let OldStore::Etcd(etcd) = store else { return None };
        Some(History { objects: self.objects, name: etcd.name(), owner: self.log_owner })
    }

    /// Finds what a farm here should begin with. It writes nothing.
    pub async fn read(&mut self, mark: Option<Option<Mark>>) -> Result<Outlook> {
        let (identity, silence) = (self.identity, self.silence.take());
        let store = self.open().await?;
        let mut found = Found { state: new_farm(), store: store.clone(), head: None, stored: Records::default() };
        if let Some(store) = store {
            found.head = store.head().await?;
            let head = Head::read(found.head.as_deref())?;
            let since = silence.filter(|(known, _)| *known == found.head).map_or_else(Instant::now, |(_, since)| since);
            self.silence = Some((found.head.clone(), since));
            let history = self.history(&store);
            match head.imported {
                Some(farm) if identity.has_given_up(farm) => {}
                Some(farm) => return Err(refusal(format!("farm {farm} has moved to its object store"), farm, None)),
                None if history.is_some() && (1..FIRST_FORMAT).contains(&head.format) && since.elapsed() < LEASE => {
                    return Ok(Outlook::Led(head.leader));
                }
                None => {
                    found.stored = store.records().await?;
                    found.state.records = match history {
                        Some(history) => history.read(found.stored.clone(), head.logged.as_ref()).await?.records,
                        None => found.stored.clone(),
                    };
                    found.state.term = head.term;
                }
            }
        }
        let (own, state) = (found.state.records.get::<StoresMark>(MARK)?, &mut found.state);
        identity.check_nothing_else_was_seen(own.as_ref().map(|own| own.farm))?;
        self.check_objects(&state.records, own.as_ref(), mark).await?;
        if state.records.is_empty() {
            identity.check_may_be_new().and_then(|()| identity.check_can_note())?;
        } else {
            // A later copy of the store may have had later terms, and named objects by them.
            state.term = state.term.max(date().as_micros() as u64);
        }
        state.farm = own.map(|own| own.farm).filter(|farm| !identity.has_given_up(*farm)).unwrap_or(state.farm);
        Ok(Outlook::Ready(found.into()))
    }

    async fn check_objects(
        &self,
        records: &Records,
        own: Option<&StoresMark>,
        mark: Option<Option<Mark>>,
    ) -> Result<()> {
        let held = own.map(|own| own.farm);
        let flaw = match (mark, own) {
            (Some(Some(mark)), _) if Some(mark.farm) != held && !self.identity.has_given_up(mark.farm) => {
                let help = "If an earlier release has kept that farm, give the --etcd or --data that it had";
                return Err(ErrorKind::Unavailable.because(format!("{}. {help}", foreign_objects(mark.farm, held))));
            }
            (Some(Some(mark)), Some(own)) if mark.count < own.least_count => "holds an old copy",
            (None, Some(_)) => "has been moved or emptied",
            // Format 1 had no mark.
            (None, None) if holds_work(records) && !self.objects.has_files().await? => "has been moved or emptied",
            _ => return Ok(()),
        };
        Err(ErrorKind::Unavailable.because(format!(
            "the object store is not mounted, is wrongly named, or {flaw}. To import the farm into it all the same, \
             make `v1/mark` there an empty file"
        )))
    }

    /// Stops every earlier release for good, and gives all that they have confirmed.
    pub async fn fence(&self, found: &Found) -> Result<State> {
        let (head, mut state) = (Head::read(found.head.as_deref())?, found.state.clone());
        if let Some(store) = found.store.as_ref().filter(|_| head.imported.is_none()) {
            edit_head(store, found.head.as_deref(), None).await?;
            if let Some(history) = self.history(store).filter(|_| !state.records.is_empty()) {
                let ended = history.end(&found.stored, head.logged.as_ref()).await?;
                (state.records, state.term) = (ended.records, state.term.max(ended.last));
            }
        }
        state.records.apply([MARK, "alone"].map(|key| Write::Delete(key.to_owned())));
        let date_us = last_submission(&state.records)?.as_micros() as u64;
        Ok(state.led_by_earlier_at(date_us))
    }

    pub async fn finish(&self, found: Found, farm: FarmId) {
        let Some(store) = found.store else { return };
        let named = async { edit_head(&store, store.head().await?.as_deref(), Some(farm)).await };
        named.await.unwrap_or_else(|error| tracing::warn!(%error, "cannot record the import in the old store"));
        self.objects.drop_old_reserve().await;
        tracing::info!(%farm, "the farm's state is in the object store, and its earlier store is no longer needed");
    }

    /// Fails if the old store has work that never got into this state. One that is out of reach is taken to have gone.
    pub async fn check_nothing_is_left(&mut self, state: &State) -> Result<()> {
        if self.is_settled {
            return Ok(());
        }
        let unfenced = async {
            let store = self.open().await.ok()??;
            let head = Head::read(tokio::time::timeout(PATIENCE, store.head()).await.ok()?.ok()?.as_deref()).ok()?;
            (head.format < FIRST_FORMAT).then_some(store)
        };
        let records = if let Some(store) = unfenced.await { store.records().await? } else { Records::default() };
        if holds_work(&records) {
            let (farm, own) = (state.farm, records.get::<StoresMark>(MARK)?.map(|own| own.farm));
            let is_given_up = |own| has_forgotten(state, own) || self.identity.has_given_up(own);
            if let Some(own) = own.filter(|own| *own != farm && !is_given_up(*own)) {
                let help = "If the two have shared their objects, give this one a copy of `v1/`, with `v1/mark` empty";
                let refusal = refusal(format!("--etcd or --data holds farm {own}"), own, Some(farm));
                return Err(refusal.kind.because(format!("{refusal}. {help}")));
            }
            // Each leader leaves its own mark.
            if state.leader.is_some() && self.objects.mark().await?.flatten().is_some_and(Mark::is_of_earlier_release) {
                return Err(ErrorKind::Unavailable.because(format!(
                    "an earlier release has led farm {farm} since its import. To import it again, delete `state/` in \
                     the object store and add `--forget-farm {farm}`. To do without that release's work, empty `v1/mark`"
                )));
            }
        }
        if let Some(Earlier(Place::File(path))) = self.earlier {
            leave_tombstone(path).unwrap_or_else(|error| tracing::warn!(%error, "cannot keep earlier releases out"));
        }
        self.is_settled = true;
        Ok(())
    }
}

/// One that lies ahead is from a wrong clock, and shows nothing.
fn last_submission(records: &Records) -> Result<Duration> {
    let batches = records.all::<Value>("batch/")?;
    let dates = batches.iter().filter_map(|(_, batch)| batch["submitted_at_ns"].as_u64()).map(Duration::from_nanos);
    Ok(dates.filter(|submitted| *submitted <= date()).max().unwrap_or_default())
}

fn leave_tombstone(path: &Path) -> io::Result<()> {
    if path.metadata().is_ok_and(|file| file.len() > 0) {
        return Ok(());
    }
    fs::create_dir_all(path.parent().expect("it is in the controller's folder"))?;
    let mut file = fs::File::options().create(true).append(true).open(path)?;
    file.write_all(TOMBSTONE.as_bytes()).and_then(|()| file.sync_all())
}
