//! The folder of the object store that holds the farm's state.

use super::{
    Objects,
    damage::{is_refusal, is_refusal_or_cut, status},
    found, not_stored,
};
use bytes::Bytes;
use futures_util::{FutureExt, TryStreamExt, future};
use hyper::StatusCode;
use lockstep_api::FarmId;
use lockstep_api::{Error, ErrorKind, Result};
use lockstep_state::{Bucket, Records, State, is_snapshot};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, path::Path};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    fs,
    io::{
        self,
        ErrorKind::{NotFound, QuotaExceeded, StorageFull},
    },
    sync::Arc,
    time::Duration,
};
use tokio::{task::spawn_blocking, time::Instant};

/// Its name.
pub const STATE: &str = "state";
const PROBE: &str = "state/probe";
/// They run side by side, and each has few writers, since some servers make each loser wait seconds longer than the last.
const RACES: usize = 16;
const RACERS: usize = 2;
/// A follower whose connection has died must soon try another.
const LIST_PATIENCE: Duration = Duration::from_secs(8);
const RETRY_GAP: Duration = Duration::from_secs(1);

/// The date, from the Unix epoch.
pub fn date() -> Duration {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn new_farm() -> State {
    State::new(FarmId(rand::random()), 0, Records::default(), date().as_secs())
}

struct StateObjects(Objects, Option<GivingUp>);

/// When to do without an object for which S3 gives 500, or breaks off. Its trouble may pass, and all later entries go with it.
struct GivingUp {
    patience: Duration,
    /// Since when each has failed.
    failing: Mutex<HashMap<String, Instant>>,
}

impl GivingUp {
    async fn read(&self, objects: &Objects, name: &str) -> Result<Vec<u8>> {
        if !self.failing.lock().contains_key(name) {
            match objects.patient().read_bytes(&path_of(name), is_refusal).await {
                Err(error) if error.kind == ErrorKind::Unavailable => {}
                read => return read,
            }
        }
        loop {
            let read = objects.read_bytes(&path_of(name), is_refusal_or_cut).await;
            if objects.folder.is_some() || !read.as_ref().is_err_and(|error| error.kind == ErrorKind::Damaged) {
                self.failing.lock().remove(name);
                return read;
            }
            if self.failing.lock().entry(name.to_owned()).or_insert_with(Instant::now).elapsed() >= self.patience {
                return read;
            }
            tokio::time::sleep(RETRY_GAP).await;
        }
    }
}

fn path_of(name: &str) -> Path {
    Path::from_iter([STATE, name])
}

fn unfit(flaw: &str) -> Error {
    ErrorKind::BadInput.because(format!("the object store {flaw}, so controllers cannot share it"))
}

impl Objects {
    pub fn state(&self) -> Arc<dyn Bucket> {
        Arc::new(StateObjects(self.patient(), None))
    }

    /// The same for a restore, which gives up an object that cannot be read for this long.
    pub fn state_as_it_is(&self, patience: Duration) -> Arc<dyn Bucket> {
        Arc::new(StateObjects(self.clone(), Some(GivingUp { patience, failing: Mutex::default() })))
    }

    /// Makes ready for a first state of this size.
    pub async fn begin(&self, state_bytes: usize) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        folder.begin(state_bytes).await.map_err(not_stored)
    }

    /// Says how two writers can create one object, if they can. In a folder one system call does that.
    pub async fn probe(&self) -> Result<Option<Error>> {
        let probe = async || {
            let create = async || self.create(&PROBE.into(), Bytes::from_static(b"probe")).await;
            if create().await? && create().await? {
                return Ok(Some(unfit("ignores `If-None-Match`")));
            }
            // A candidate may stop probing at any time, and the race must still delete its object.
            let race = |_| tokio::spawn(self.clone().race()).map(|raced| raced?);
            match future::try_join_all((0..RACES).map(race)).await {
                Err(flaw) if flaw.kind == ErrorKind::BadInput => Ok(Some(flaw)),
                raced => raced.map(|_| None),
            }
        };
        if self.folder.is_some() { Ok(None) } else { self.flaw.get_or_try_init(probe).await.cloned() }
    }

    /// Some servers look for the name and then write it, and so refuse only a writer that comes after another has ended.
    async fn race(self) -> Result<()> {
        let path = Path::from(format!("{PROBE}-{}", lockstep_api::random_name()));
        let results = future::join_all((0..RACERS).map(|_| self.create(&path, Bytes::from_static(b"probe")))).await;
        let deleted = self.delete_all(vec![path]).await;
        if results.iter().filter(|result| **result == Ok(true)).count() > 1 {
            return Err(unfit("lets several writers win one `If-None-Match`"));
        }
        // A loser may be told only that it clashed.
        if results.contains(&Ok(true)) { deleted } else { results.into_iter().try_for_each(|result| result.map(drop)) }
    }

    /// Gives `false` if the name is taken. On a full disk it draws on the reserve.
    pub(super) async fn create(&self, path: &Path, bytes: Bytes) -> Result<bool> {
        let Some(folder) = &self.folder else { return self.create_in_s3(path, bytes).await.map_err(not_stored) };
        loop {
            let written = folder.put(path.as_ref(), bytes.clone(), false).await;
            let is_full = written.as_ref().is_err_and(|error| matches!(error.kind(), StorageFull | QuotaExceeded));
            if !(is_full && folder.spend_reserve().await) {
                return written.map_err(not_stored);
            }
        }
    }

    /// Gives `false` only if the name is taken, since a number that is passed over would be a hole in the log.
    async fn create_in_s3(&self, path: &Path, bytes: Bytes) -> object_store::Result<bool> {
        let plainly = async { self.store.put(path, bytes.clone().into()).await.map(|_| true) };
        if self.flaw.get().is_some_and(Option::is_some) {
            return plainly.await;
        }
        let Err(error) = self.store.put_opts(path, bytes.clone().into(), PutMode::Create.into()).await else {
            return Ok(true);
        };
        match &error {
            // The library says the same of a write that kept clashing with another, though neither may have landed.
            _ if status(&error) == Some(StatusCode::CONFLICT) && self.store.head(path).await.is_err() => Err(error),
            // The probe then finds that it ignores the condition.
            _ if status(&error) == Some(StatusCode::NOT_IMPLEMENTED) && self.flaw.get().is_none() => plainly.await,
            object_store::Error::AlreadyExists { .. } => Ok(false),
            _ => Err(error),
        }
    }
}

#[async_trait::async_trait]
impl Bucket for StateObjects {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        // The log would notice by itself, but only once it had left an entry in another's.
        self.0.check_same_folder().await?;
        self.0.folder.iter().filter(|_| is_snapshot(name)).for_each(|folder| folder.size_reserve(bytes.len()));
        self.0.create(&path_of(name), bytes).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let read = match &self.1 {
            Some(giving_up) => giving_up.read(&self.0, name).await,
            None => self.0.read_bytes(&path_of(name), is_refusal).await,
        };
        Ok(found(read)?.map(Bytes::from))
    }

    async fn list(&self, after: &str) -> Result<Vec<String>> {
        let Some(folder) = &self.0.folder else {
            let objects = match after {
                "" => self.0.store.list(Some(&STATE.into())),
                _ => self.0.store.list_with_offset(Some(&STATE.into()), &path_of(after)),
            };
            let names = objects.try_filter_map(|object| future::ok(object.location.filename().map(str::to_owned)));
            let names = tokio::time::timeout(LIST_PATIENCE, names.try_collect()).await;
            return names.map_err(|_| not_stored("it does not answer"))?.map_err(not_stored);
        };
        // The library would look at each file, and leave out what a killed controller was writing.
        let (folder, after) = (folder.path.join(STATE), after.to_owned());
        let list = move || -> io::Result<_> {
            let names = fs::read_dir(folder)?.map(|file| Ok(file?.file_name().to_string_lossy().into_owned()));
            names.filter(|name| !name.as_ref().is_ok_and(|name| *name <= after)).collect()
        };
        match spawn_blocking(list).await? {
            Err(error) if error.kind() == NotFound => Ok(Vec::new()),
            names => names.map_err(not_stored),
        }
    }

    async fn delete(&self, names: Vec<String>) -> Result<()> {
        let Some(folder) = &self.0.folder else {
            return self.0.delete_all(names.iter().map(|name| path_of(name)).collect()).await;
        };
        let state = folder.path.join(STATE);
        let delete = move |name| super::unless_gone(fs::remove_file(state.join(name)));
        spawn_blocking(move || names.into_iter().try_for_each(delete)).await??;
        // The reserve gets back what it can, or entries would take the next snapshot's room.
        let _ = folder.fill_reserve().await;
        Ok(())
    }

    fn date(&self) -> Duration {
        date()
    }

    async fn short_of_room(&self) {
        match &self.0.folder {
            Some(folder) => folder.spent.notified().await,
            None => std::future::pending().await,
        }
    }
}
