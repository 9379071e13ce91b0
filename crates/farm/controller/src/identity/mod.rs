//! Which farm this is and how far it has got, so that no store that is missing, foreign or older is ever served.
//!
//! The store has no second copy, so only others' memory can show that. Each controller and each agent remembers the
//! last [`Position`] that it has heard of. A store is served only if it has every such position, or if a person has
//! restored the farm since, or has given it up.

mod mounts;
mod notes;

pub use notes::Notes;

use crate::{journal::Journal, objects::Mark, store::Write};
use lockstep_api::{Error, ErrorKind, FarmId, Position, Result};
use lockstep_state::{Records, State};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{convert::Infallible, sync::Arc, time::Duration};

const HALT: &str = "halt";
const NOTE_GAP: Duration = Duration::from_millis(500);
pub const GONE_BACK: &str = "Put the right store back, or see `lockstep restore --help`";

/// Why no controller may serve a state. It is kept there, since only one may have heard the reason.
#[derive(Serialize, Deserialize)]
pub struct Halt {
    pub why: String,
    /// The farm that has to be given up to end it. Any other halt ends with a restore.
    pub farm: Option<FarmId>,
    /// The state is only a stand-in, while a backup's objects are copied.
    pub is_partial: bool,
}

impl Halt {
    pub fn of(state: &State) -> Result<Option<Self>> {
        state.records.get(HALT)
    }

    pub fn begin(&self) -> Write {
        Write::put(HALT.to_owned(), self)
    }

    pub fn end() -> Write {
        Write::Delete(HALT.to_owned())
    }
}

fn forgotten_key(farm: FarmId) -> String {
    format!("forgotten/{farm}")
}

pub fn forget(farm: FarmId) -> Write {
    Write::put(forgotten_key(farm), &())
}

pub fn has_forgotten(state: &State, farm: FarmId) -> bool {
    state.records.get(&forgotten_key(farm)) == Ok(Some(()))
}

pub fn holds_work(records: &Records) -> bool {
    ["batch/", "cluster/", "ended/"].into_iter().any(|folder| records.has_any(folder))
}

/// Fails unless a state has all that somebody has seen.
fn check_against(state: &State, seen: Position, place: &str) -> Result<()> {
    let Position { farm, entry, .. } = seen;
    if state.follows(seen) || farm != state.farm && has_forgotten(state, farm) {
        Ok(())
    } else if farm == state.farm {
        let why = format!("the state of farm {farm} has gone back: it lacks entry {entry}, which was served {place}");
        Err(ErrorKind::Unavailable.because(format!("{why}. {GONE_BACK}")))
    } else {
        Err(refusal(format!("farm {farm} was last served {place}"), farm, Some(state.farm)))
    }
}

/// Halts the farm if an agent has seen what the store lacks. The commit fails if that is only a later leader's.
pub async fn hear_agent(journal: &Journal, host: &str, seen: Position) -> Result<()> {
    let checked = check_against(&journal.state(), seen, &format!("to host {host}"));
    if let Err(error) = &checked {
        let farm = Some(seen.farm).filter(|farm| *farm != journal.state().farm);
        journal.write([Halt { why: error.message.clone(), farm, is_partial: false }.begin()]);
        journal.durable().await?;
    }
    checked
}

/// What a controller has seen in one place.
struct Witness {
    notes: Notes,
    seen: Mutex<Option<Position>>,
    /// What the notes say. It is locked while they are written.
    noted: Mutex<Option<Position>>,
}

impl Witness {
    fn place(&self) -> String {
        format!("from {}", self.notes.place)
    }

    fn write(&self) {
        let mut noted = self.noted.lock();
        let Some(seen) = self.seen.lock().filter(|seen| Some(*seen) != *noted) else { return };
        let is_first = noted.replace(seen).is_none_or(|noted| noted.nonce != seen.nonce);
        // A controller that can note nothing begins no farm either.
        if let Some(error) = self.notes.write(seen).err().filter(|_| is_first) {
            tracing::warn!(%error);
        }
    }
}

pub struct Identity {
    witnesses: Arc<[Witness]>,
    forgotten: Vec<FarmId>,
    /// A farm that this process has begun, while that has had no work. If another turns up, the mount was only late.
    idle: Mutex<Option<FarmId>>,
}

impl Identity {
    /// A person may have given up some farms, whose traces then count for nothing.
    pub fn new(notes: Vec<Notes>, forgotten: Vec<FarmId>) -> Result<Self> {
        let witness = |notes: Notes| notes.seen().map(|seen| Witness { notes, seen: seen.into(), noted: seen.into() });
        Ok(Self {
            witnesses: notes.into_iter().map(witness).collect::<Result<_>>()?,
            forgotten,
            idle: Mutex::default(),
        })
    }

    pub(crate) fn has_given_up(&self, farm: FarmId) -> bool {
        self.forgotten.contains(&farm)
    }

    /// Whether a farm need not be the one that the store holds.
    fn yields(&self, farm: FarmId, held: Option<FarmId>) -> bool {
        self.has_given_up(farm) || *self.idle.lock() == Some(farm) && held.is_some_and(|held| held != farm)
    }

    fn seen(&self) -> impl Iterator<Item = (Position, String)> {
        self.witnesses.iter().filter_map(|witness| Some(((*witness.seen.lock())?, witness.place())))
    }

    /// Fails if a farm has been seen that is not given up, and is not just this one before its import.
    pub(crate) fn check_nothing_else_was_seen(&self, held: Option<FarmId>) -> Result<()> {
        let counts = |seen: &Position| !self.yields(seen.farm, held) && (seen.entry > 0 || Some(seen.farm) != held);
        let Some((Position { farm, .. }, place)) = self.seen().find(|(seen, _)| counts(seen)) else { return Ok(()) };
        Err(refusal(format!("farm {farm} was last served {place}"), farm, held))
    }

    /// Fails unless a farm may be begun where there is no store.
    pub fn check_may_be_new(&self) -> Result<()> {
        self.check_nothing_else_was_seen(None)?;
        self.witnesses.iter().try_for_each(|witness| witness.notes.check_mounted())
    }

    pub(crate) fn check_can_note(&self) -> Result<()> {
        self.witnesses.iter().try_for_each(|witness| witness.notes.check_writable())
    }

    /// Fails if anything shows that objects with no state have had one.
    pub(crate) fn check_absent(&self, mark: Option<Mark>, former: Option<FarmId>) -> Result<()> {
        if self.seen().any(|(seen, _)| seen.entry > 0) {
            self.check_nothing_else_was_seen(mark.map(|mark| mark.farm))?;
        }
        let marked = mark.filter(|mark| !mark.is_of_earlier_release()).map(|mark| mark.farm);
        let mut farms = [former, marked].into_iter().flatten();
        farms.find(|farm| !self.has_given_up(*farm)).map_or(Ok(()), |farm| Err(foreign_objects(farm, None)))
    }

    /// Fails unless a state may be served.
    pub(crate) fn check(&self, state: &State) -> Result<()> {
        if self.forgotten.contains(&state.farm) {
            let why = format!("--forget-farm names farm {}, whose store is there", state.farm);
            return Err(ErrorKind::BadInput.because(format!("{why}. Leave that out, or delete the store")));
        }
        let mut seen = self.seen().filter(|(seen, _)| !self.yields(seen.farm, Some(state.farm)));
        let halt = Halt::of(state)?.filter(|halt| !halt.farm.is_some_and(|farm| self.has_given_up(farm)));
        halt.map_or(Ok(()), |halt| Err(ErrorKind::Unavailable.because(halt.why)))?;
        seen.try_for_each(|(seen, place)| check_against(state, seen, &place))
    }

    /// The writes that begin a term on a state that may be served. Other nodes learn from them what was given up.
    pub(crate) fn opening(&self, state: &State) -> Vec<Write> {
        let given_up = self.forgotten.iter().copied().chain(*self.idle.lock()).filter(|farm| *farm != state.farm);
        given_up.map(forget).chain([Halt::end()]).collect()
    }

    pub(crate) fn note_beginning(&self, state: &State) {
        if state.records.is_empty() {
            *self.idle.lock() = Some(state.farm);
        }
    }

    /// Takes a state that may be served.
    pub(crate) fn remember(&self, state: &State) {
        self.idle.lock().take_if(|idle| *idle == state.farm && holds_work(&state.records));
        self.witnesses.iter().for_each(|witness| *witness.seen.lock() = Some(state.position()));
    }

    /// It blocks.
    pub(crate) fn write_last_notes(&self) {
        self.witnesses.iter().for_each(Witness::write);
    }

    pub(crate) async fn write_notes(&self) {
        let witnesses = self.witnesses.clone();
        let _ = tokio::task::spawn_blocking(move || witnesses.iter().for_each(Witness::write)).await;
    }

    pub(crate) async fn keep_noting(&self) -> Infallible {
        loop {
            self.write_notes().await;
            tokio::time::sleep(NOTE_GAP).await;
        }
    }
}

pub fn foreign_objects(farm: FarmId, held: Option<FarmId>) -> Error {
    refusal(format!("the objects are those of farm {farm}"), farm, held)
}

pub fn refusal(sign: String, farm: FarmId, held: Option<FarmId>) -> Error {
    let (store, way_on) = match held.filter(|held| *held != farm) {
        Some(held) => (format!("is that of farm {held}"), "go on with that one"),
        None => ("is missing or empty".to_owned(), "start anew"),
    };
    ErrorKind::Unavailable.because(format!(
        "{sign}, but the store {store}. Something is not mounted, is wrongly named, or has to be restored. To give up \
         farm {farm} and {way_on}, add `--forget-farm {farm}`"
    ))
}
