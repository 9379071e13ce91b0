//! Which farm this is and how far it has got, so that no store that is missing, foreign or older is ever served.
//!
//! The store has no second copy, so only others' memory can show that. Each controller and each agent remembers the
//! last [`Position`] that it has heard of. A store is served only if it has every such position, or if a person has
//! restored the farm since, or has given it up. Nothing tells an empty store from a wrong name or a
//! bare mount point, so one becomes a farm only if a person says so.

mod mounts;
mod notes;

pub use notes::Notes;

use crate::Mark;
use lockstep_api::{Error, ErrorKind, FarmId, Position, Result};
use lockstep_state::{REVOCATIONS, Records, State, TOKENS, Write};
use notes::Memory;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

const HALT: &str = "halt";
pub const FORGOTTEN: &str = "forgotten/";
const NOTE_GAP: Duration = Duration::from_millis(500);
/// To begin a farm: until the end of the day after a date, which in some zone is today's.
const LONGEST_LEAVE: Duration = Duration::from_secs(3 * 86_400);
pub const GONE_BACK: &str = "Put the right store back, or see `lockstep restore --help`";

/// Why no controller may serve a state. It is kept there, since only one may have heard the reason.
#[derive(Serialize, Deserialize)]
pub struct Halt {
    pub why: String,
    /// The farm that has to be given up to end it. Any other halt ends with a restore.
    pub farm: Option<FarmId>,
    /// The state is only a stand-in, while a backup's objects are copied.
    pub is_partial: bool,
    /// What a node has seen and the state lacks, which a restore must give up.
    #[serde(default)]
    pub seen: Option<Position>,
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
    format!("{FORGOTTEN}{farm}")
}

pub fn forget(farm: FarmId) -> Write {
    Write::put(forgotten_key(farm), &())
}

pub fn has_forgotten(state: &State, farm: FarmId) -> bool {
    state.records.get(&forgotten_key(farm)) == Ok(Some(()))
}

/// The writes that revoke a token for good.
pub fn revoke(hash: &str) -> [Write; 2] {
    [Write::Delete(format!("{TOKENS}{hash}")), Write::put(format!("{REVOCATIONS}{hash}"), &())]
}

pub fn holds_work(records: &Records) -> bool {
    ["batch/", "cluster/", "ended/", TOKENS, "shares-1/"].into_iter().any(|folder| records.has_any(folder))
}

/// Fails unless a state has all that somebody has seen.
pub fn check_against(state: &State, seen: Position, place: &str) -> Result<()> {
    let Position { farm, entry, .. } = seen;
    if state.follows(seen) || farm != state.farm && has_forgotten(state, farm) {
        Ok(())
    } else if farm == state.farm {
        let why = format!("the state of farm {farm} was rolled back: it lacks entry {entry}, which was served {place}");
        Err(ErrorKind::Unavailable.because(format!("{why}. {GONE_BACK}")))
    } else {
        Err(refusal(format!("farm {farm} was last served {place}"), farm, Some(state.farm)))
    }
}

/// What a controller has seen in one location.
struct Witness {
    notes: Notes,
    /// Until it serves a state, what each copy of its marker file said.
    seen: Mutex<Vec<Memory>>,
    /// What the marker files say. It is locked while they are written.
    noted: Mutex<Vec<Memory>>,
}

impl Witness {
    fn place(&self) -> String {
        format!("from {}", self.notes.place)
    }

    fn write(&self) {
        let mut noted = self.noted.lock();
        let before = std::mem::replace(&mut *noted, self.seen.lock().clone());
        let Some(seen) = noted.first().filter(|_| *noted != before) else { return };
        let is_first = before.first().is_none_or(|before| before.position.nonce != seen.position.nonce);
        if let Some(error) = self.notes.write(seen).err().filter(|_| is_first) {
            tracing::warn!(%error);
        }
    }
}

pub struct Identity {
    witnesses: Arc<[Witness]>,
    /// What the marker files of any location said at the start, since a farm may be restored under another name.
    revocations: BTreeSet<(u64, u64, String)>,
    forgotten: Vec<FarmId>,
    /// Those that were given up by deleting their folder.
    deleted: Vec<FarmId>,
    /// Until when a farm may be begun in an empty store.
    may_begin_until: SystemTime,
    /// A farm that this process has begun, while that has had no work. If another turns up, the mount was only late.
    idle: Mutex<Option<FarmId>>,
    is_stalled: AtomicBool,
}

impl Identity {
    /// A person may have given up some farms, whose traces then count for nothing.
    pub fn new(notes: Vec<Notes>, forgotten: Vec<FarmId>, may_begin_until: SystemTime) -> Result<Self> {
        let witness =
            |notes: Notes| notes.seen().map(|seen| Witness { notes, seen: seen.clone().into(), noted: seen.into() });
        Ok(Self {
            revocations: notes.first().map(Notes::all_revocations).unwrap_or_default(),
            witnesses: notes.into_iter().map(witness).collect::<Result<_>>()?,
            forgotten,
            deleted: Vec::new(),
            may_begin_until,
            idle: Mutex::default(),
            is_stalled: false.into(),
        })
    }

    /// For a farm that is all in one folder, token and all, so that to delete that is to give it up.
    pub fn giving_up_deleted(mut self) -> Result<Self> {
        for witness in &*self.witnesses {
            self.deleted.extend(witness.notes.deleted_farms()?);
        }
        Ok(self)
    }

    pub fn has_given_up(&self, farm: FarmId) -> bool {
        self.forgotten.contains(&farm) || self.deleted.contains(&farm)
    }

    /// Whether a farm need not be the one that the store holds.
    fn yields(&self, farm: FarmId, held: Option<FarmId>) -> bool {
        self.has_given_up(farm) || *self.idle.lock() == Some(farm) && held.is_some_and(|held| held != farm)
    }

    fn seen(&self) -> impl Iterator<Item = (Position, String)> {
        self.memories().map(|(memory, witness)| (memory.position, witness.place()))
    }

    fn memories(&self) -> impl Iterator<Item = (Memory, &Witness)> {
        self.witnesses.iter().flat_map(|witness| witness.seen.lock().clone().into_iter().map(move |it| (it, witness)))
    }

    /// Fails if a farm has been seen that is not given up, and is not just this one before its import.
    pub fn check_nothing_else_was_seen(&self, held: Option<FarmId>) -> Result<()> {
        let counts = |seen: &Position| !self.yields(seen.farm, held) && (seen.entry > 0 || Some(seen.farm) != held);
        let Some((Position { farm, .. }, place)) = self.seen().find(|(seen, _)| counts(seen)) else { return Ok(()) };
        Err(refusal(format!("farm {farm} was last served {place}"), farm, held))
    }

    /// Fails unless a farm may be begun where there is no store.
    pub fn check_may_be_new(&self) -> Result<()> {
        self.check_nothing_else_was_seen(None)?;
        self.witnesses.iter().try_for_each(|witness| witness.notes.check_mounted())?;
        // Any farm that was seen here has been given up by name, which asks for another.
        match self.may_begin_until.duration_since(SystemTime::now()) {
            _ if self.seen().any(|(seen, _)| self.forgotten.contains(&seen.farm)) => Ok(()),
            Ok(left) if left <= LONGEST_LEAVE => Ok(()),
            Ok(_) => Err(ErrorKind::BadInput.because(
                "the store has no farm, and --new-farm names a future date; write today's date, as `date -I` does",
            )),
            Err(_) => Err(ErrorKind::Unavailable.because(format!(
                "the store has no farm. Either a disk is not mounted, the store's name is wrong, or the store \
                 needs a restore. To start a new farm there, add `--new-farm YYYY-MM-DD` with today's date{}",
                if self.may_begin_until > SystemTime::UNIX_EPOCH { ". The date that you gave has expired" } else { "" }
            ))),
        }
    }

    pub fn check_can_note(&self) -> Result<()> {
        self.witnesses.iter().try_for_each(|witness| witness.notes.check_writable())
    }

    /// Fails if anything shows that objects with no state have had one.
    pub fn check_absent(&self, mark: Option<Mark>, former: Option<FarmId>) -> Result<()> {
        if self.seen().any(|(seen, _)| seen.entry > 0) {
            self.check_nothing_else_was_seen(mark.map(|mark| mark.farm))?;
        }
        let marked = mark.filter(|mark| !mark.is_of_earlier_release()).map(|mark| mark.farm);
        let mut farms = [former, marked].into_iter().flatten();
        farms.find(|farm| !self.has_given_up(*farm)).map_or(Ok(()), |farm| Err(foreign_objects(farm, None)))
    }

    /// Fails unless a state may be served.
    pub fn check(&self, state: &State) -> Result<()> {
        if self.forgotten.contains(&state.farm) {
            let why = format!("--forget-farm names farm {}, whose store is there", state.farm);
            return Err(ErrorKind::BadInput.because(format!("{why}. Leave that out, or delete the store")));
        }
        let halt = Halt::of(state)?.filter(|halt| !halt.farm.is_some_and(|farm| self.has_given_up(farm)));
        halt.map_or(Ok(()), |halt| Err(ErrorKind::Unavailable.because(halt.why)))?;
        self.check_notes(state)
    }

    fn check_notes(&self, state: &State) -> Result<()> {
        let mut seen = self.seen().filter(|(seen, _)| !self.yields(seen.farm, Some(state.farm)));
        seen.try_for_each(|(seen, place)| check_against(state, seen, &place))
    }

    /// Whether a restore has halted a state that no node is known to have seen beyond.
    pub fn is_only_being_restored(&self, state: &State) -> bool {
        matches!(Halt::of(state), Ok(Some(Halt { farm: None, is_partial: false, seen: None, .. })))
            && self.check_notes(state).is_ok()
    }

    /// What this controller has seen in this very store and the state lacks.
    pub fn lost_from(&self, state: &State) -> Option<Position> {
        let mut here = self.memories().filter(|(memory, _)| memory.is_of_this_store).map(|(memory, _)| memory.position);
        here.find(|seen| seen.farm == state.farm && !self.has_given_up(seen.farm) && !state.follows(*seen))
    }

    /// The writes that begin a term on a state that may be served. Other nodes learn from them what was given up, and
    /// a restored state what was revoked after its backup.
    pub fn opening(&self, state: &State) -> Vec<Write> {
        let given_up = self.forgotten.iter().chain(&self.deleted).copied().chain(*self.idle.lock());
        let given_up = given_up.filter(|farm| *farm != state.farm).map(forget);
        given_up.chain(self.lost_revocations(state)).chain([Halt::end()]).collect()
    }

    /// A later epoch in another location is a trial of a restore, whose revocations are its own.
    fn revoked(&self, state: &State) -> BTreeSet<String> {
        let Position { farm, epoch, .. } = state.position();
        self.memories()
            .filter(|(memory, _)| memory.position.farm == farm)
            .flat_map(|(memory, _)| memory.revoked)
            .chain(
                self.revocations
                    .iter()
                    .filter(|(its, when, _)| *its == farm.0 && *when <= epoch)
                    .map(|(.., hash)| hash.clone()),
            )
            .collect()
    }

    /// The writes that revoke what this controller has seen revoked, and a state has not.
    pub fn lost_revocations(&self, state: &State) -> Vec<Write> {
        let mut lost = self.revoked(state);
        state.records.names(REVOCATIONS).for_each(|hash| _ = lost.remove(hash));
        lost.iter().flat_map(|hash| revoke(hash)).collect()
    }

    pub fn note_beginning(&self, state: &State) {
        if state.records.is_empty() {
            *self.idle.lock() = Some(state.farm);
        }
    }

    /// Takes a state that may be served.
    pub fn remember(&self, state: &State) {
        self.idle.lock().take_if(|idle| *idle == state.farm && holds_work(&state.records));
        let revoked = self.revoked(state).into_iter().chain(state.records.names(REVOCATIONS).map(str::to_owned));
        let memory = Memory { position: state.position(), revoked: revoked.collect(), is_of_this_store: true };
        self.witnesses.iter().for_each(|witness| *witness.seen.lock() = vec![memory.clone()]);
    }

    /// It blocks.
    pub fn write_last_notes(&self) {
        self.witnesses.iter().for_each(Witness::write);
    }

    /// Waits no longer than this, and not at all while an earlier write hangs, so that a stalled disk stops no farm.
    pub async fn write_notes_within(&self, patience: Duration) {
        if !self.is_stalled.load(Relaxed) && tokio::time::timeout(patience, self.write_notes()).await.is_err() {
            tracing::warn!(
                "the disk of this controller's marker file has stalled, so commits are confirmed without it"
            );
            self.is_stalled.store(true, Relaxed);
        }
    }

    async fn write_notes(&self) {
        let witnesses = self.witnesses.clone();
        let _ = tokio::task::spawn_blocking(move || witnesses.iter().for_each(Witness::write)).await;
        self.is_stalled.store(false, Relaxed);
    }

    pub async fn keep_noting(&self) -> Infallible {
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
        "{sign}, but the store {store}. Either a disk is not mounted, the store's name is wrong, or the store \
         needs a restore. To give up farm {farm} and {way_on}, add `--forget-farm {farm}`"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_revocation_in_another_place_counts_unless_it_is_of_a_later_epoch() {
        let home = tempfile::tempdir().unwrap();
        let identity = |place: &str| {
            let notes = Notes::new(place.to_owned(), vec![home.path().to_owned()], 1);
            Identity::new(vec![notes], Vec::new(), SystemTime::now()).unwrap()
        };
        let state = |epoch: u64| {
            let mut json = serde_json::json!(State::new(FarmId(1), 0, Records::default(), 0));
            json["epoch"] = epoch.into();
            serde_json::from_value::<State>(json).unwrap()
        };
        let (trial, mut tried) = (identity("trial"), state(2));
        tried.records.apply(revoke("hash"));
        trial.remember(&tried);
        trial.write_last_notes();
        assert_eq!(
            [1, 2, 3].map(|epoch| identity("real").lost_revocations(&state(epoch)).is_empty()),
            [true, false, false]
        );
    }

    #[test]
    fn a_note_that_hangs_is_waited_for_only_once() {
        let identity = Identity::new(vec![Notes::new("here".to_owned(), Vec::new(), 1)], Vec::new(), SystemTime::now());
        let (identity, runtime) = (identity.unwrap(), tokio::runtime::Runtime::new().unwrap());
        let hanging = identity.witnesses[0].noted.lock();
        for patience in [Duration::from_millis(1), Duration::MAX] {
            runtime.block_on(identity.write_notes_within(patience));
        }
        drop(hanging);
        runtime.block_on(identity.write_notes());
        assert!(!identity.is_stalled.load(Relaxed));
    }
}
