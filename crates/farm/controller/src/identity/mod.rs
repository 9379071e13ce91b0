//! Which farm this is, so that a missing store is never taken for a new one.
//!
//! A farm draws an id as it begins. Its store and its objects each hold that, and each controller [`Notes`] it elsewhere.
//! A controller serves a store only if neither of the others names another farm. So a farm begins only where nothing
//! names one, or where a person has given that one up.

mod notes;

pub use notes::Notes;

use crate::{
    Objects, Store,
    store::{MARK, Read},
};
use lockstep_api::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};
use std::{fmt, num::ParseIntError, str::FromStr, sync::OnceLock};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FarmId(u64);

impl fmt::Display for FarmId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for FarmId {
    type Err = ParseIntError;
    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// What every version of the mark has.
#[derive(Deserialize)]
struct Mark {
    farm: FarmId,
}

async fn farm_in(store: &dyn Read) -> Result<Option<FarmId>> {
    Ok(store.get::<Mark>(MARK).await?.map(|mark| mark.farm))
}

pub struct Identity {
    notes: Notes,
    forgotten: Option<FarmId>,
    /// The farm that this process has begun. If an older one turns up in its place, the mount was only late.
    begun: OnceLock<FarmId>,
}

impl Identity {
    /// A person may have given up one farm, whose traces then count for nothing.
    pub fn new(notes: Notes, forgotten: Option<FarmId>) -> Self {
        Self { notes, forgotten, begun: OnceLock::new() }
    }

    fn noted(&self) -> Result<Option<FarmId>> {
        Ok(self.notes.farm()?.filter(|farm| Some(*farm) != self.forgotten))
    }

    /// The refusal of a place that has no store, unless one may be made there.
    pub fn why_not_new(&self) -> Result<Option<Error>> {
        Ok(self.noted()?.map(|farm| self.not_as_noted(farm, None)))
    }

    fn not_as_noted(&self, farm: FarmId, held: Option<FarmId>) -> Error {
        refusal(format!("farm {farm} was last served from {}", self.notes.place), farm, held)
    }

    /// Fails unless the store, as it is, may be served with these objects. It writes to neither.
    pub async fn check(&self, store: &dyn Read, objects: &Objects) -> Result<()> {
        let held = farm_in(store).await?;
        if let Some(farm) = held.filter(|_| held == self.forgotten) {
            let why =
                format!("--forget-farm names farm {farm}, whose store is there. Leave that out, or delete the store");
            return Err(ErrorKind::BadInput.because(why));
        }
        let yields = |farm: &FarmId| held.is_some() && self.begun.get() == Some(farm);
        if let Some(farm) = self.noted()?.filter(|farm| Some(*farm) != held && !yields(farm)) {
            return Err(self.not_as_noted(farm, held));
        }
        let mark = objects.mark().await?;
        // A person empties it to say that the objects are this store's.
        let marked = mark.as_ref().and_then(|bytes| serde_json::from_slice::<Mark>(bytes).ok()).map(|mark| mark.farm);
        match (marked.filter(|farm| Some(*farm) != self.forgotten && !yields(farm)), held) {
            (Some(farm), _) if marked != held => Err(refusal(format!("the objects are those of farm {farm}"), farm, held)),
            // A folder is checked at each write, since a mount may come or go at any time.
            (_, Some(farm)) if mark.is_none() && !objects.is_folder() => Err(ErrorKind::Unavailable.because(format!(
                "the store is that of farm {farm}, but the bucket has no `v1/mark`. Is it the right one? If the objects \
                 are gone for good, make that object, empty"
            ))),
            (_, None) if !self.notes.can_be_written() => Err(self.notes.unwritable()),
            _ => Ok(()),
        }
    }

    /// The same, for a store that a log may yet restore to the right farm. It is checked again after that.
    pub(crate) async fn check_before_log(&self, store: &Store, objects: &Objects) -> Result<()> {
        if store.is_shared()
            && farm_in(store).await?.is_none_or(|farm| self.begun.get() == Some(&farm))
            && !objects.logs(store.name()).await?.is_empty()
        {
            return Ok(());
        }
        self.check(store, objects).await
    }

    /// Notes a store that has been checked. One that has no id yet gets it from `begin`.
    pub(crate) async fn note(&self, store: &dyn Read, begin: impl Future<Output = Result<()>>) -> Result<()> {
        let is_new = farm_in(store).await?.is_none();
        if is_new {
            begin.await?;
        }
        let farm = farm_in(store).await?.ok_or_else(|| ErrorKind::Unavailable.because("the store has no id"))?;
        if is_new {
            let _ = self.begun.set(farm);
        }
        tracing::info!(%farm, is_new, "serving");
        // A controller that can note nothing begins no farm either.
        self.notes.write(farm).unwrap_or_else(|error| tracing::warn!(%error));
        Ok(())
    }
}

fn refusal(sign: String, farm: FarmId, held: Option<FarmId>) -> Error {
    let (store, way_on) = match held {
        Some(held) => (format!("is that of farm {held}"), "go on with that one"),
        None => ("is missing or empty".to_owned(), "start anew"),
    };
    ErrorKind::Unavailable.because(format!(
        "{sign}, but the store {store}. Something is not mounted, or is wrongly named. To give up farm {farm} and \
         {way_on}, add `--forget-farm {farm}`"
    ))
}
