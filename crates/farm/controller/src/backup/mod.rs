//! Backing a farm up, and restoring it. Both work on the object store, whether or not any controller is running.
//!
//! A backup is a copy of the intact objects under `v1/`, and then the object `backup`, with the state and a list of them.

mod fence;
mod restore;
mod stalls;

pub use restore::{restore, restore_as_it_is};

use crate::{
    Objects, farm,
    identity::{Halt, check_against, holds_work},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{Error, ErrorKind, Result};
use lockstep_state::{Follower, State, seal};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashSet};

const CONTENTS: &str = "backup";
const OBJECTS_AT_ONCE: usize = 32;

#[derive(Serialize, Deserialize)]
struct Contents {
    state: State,
    /// The digest of each object, by its name.
    objects: BTreeMap<String, String>,
}

#[derive(Serialize)]
pub struct Summary {
    pub farm: String,
    pub batches: usize,
    /// How many were copied.
    pub objects: usize,
    /// What the farm names and the backup lacks, and why.
    pub unreadable: Vec<String>,
    /// Whether a restore has given up a farm that was begun in the store by mistake.
    #[serde(skip)]
    pub replaced_another: bool,
}

impl Summary {
    fn of(state: &State, objects: usize, unreadable: Vec<String>) -> Self {
        Self {
            farm: state.farm.to_string(),
            batches: state.records.names("batch/").count(),
            objects,
            unreadable,
            replaced_another: false,
        }
    }
}

fn no_farm() -> Error {
    ErrorKind::BadInput.because(
        "the object store has no farm's state. If an earlier release wrote the store, start a controller on it first",
    )
}

/// A file's digest, or the cluster or the batch that an object is of.
fn owner_of(name: &str) -> Option<&str> {
    name.split('/').nth(2)
}

fn check_whole(state: &State) -> Result<()> {
    let halt = Halt::of(state)?.filter(|halt| halt.is_partial);
    halt.map_or(Ok(()), |halt| Err(ErrorKind::Conflict.because(halt.why + ", with its backup")))
}

pub async fn back_up(objects: &Objects, to: &Objects) -> Result<Summary> {
    if to.whole(CONTENTS).await?.is_some() || to.mark().await?.is_some() || !to.state().list("").await?.is_empty() {
        return Err(
            ErrorKind::BadInput.because("there is a backup or a farm in that location already; choose a new one")
        );
    }
    let mut follower = Follower::new(objects.state());
    objects.expect_folder(objects.folder_now().await);
    let mut contents =
        Contents { state: follower.look().await?.ok_or_else(no_farm)?.clone(), objects: BTreeMap::new() };
    check_whole(&contents.state)?;
    objects.find_twins(&contents.state).await?;
    let (mut names, mut damage) = objects.names().await?;
    let (first, mut altered, mut tried, mut asked) =
        (contents.state.position(), Vec::new(), HashSet::new(), BTreeSet::new());
    let (later, lacking) = loop {
        let copy = async |name: String| (objects.pass_through(&name, Some(to)).await, name);
        names.retain(|name| tried.insert(name.clone()));
        let mut copies = stream::iter(names).map(copy).buffer_unordered(OBJECTS_AT_ONCE);
        while let Some((copied, name)) = copies.next().await {
            match copied {
                Err(error) if error.kind == ErrorKind::Damaged => damage.push(error.message),
                Ok(Some(passed)) if !passed.is_intact => altered.push(name),
                passed => contents.objects.extend(passed?.map(|passed| (name, passed.digest))),
            }
        }
        let later =
            follower.look().await?.filter(|later| later.follows(first) && later.position().epoch == first.epoch);
        let later = later.ok_or_else(|| ErrorKind::Conflict.because("the store was replaced or restored meanwhile"))?;
        if holds_work(&later.records) {
            objects.check_mounted().await?;
        }
        // Objects are deleted only once the state says so, and the copy may lack those.
        farm::drop_deleted(&mut contents.state.records, &later.records)?;
        // An earlier try may have left more, which no restore would copy.
        let listed = to.only(|name| contents.objects.contains_key(name)).await?;
        let mut lacking = farm::lacking(&contents.state.records, &listed, &contents.objects).await?;
        lacking.places.retain(|place| asked.insert(place.clone()));
        if lacking.places.is_empty() {
            break (later, Vec::from_iter(lacking.lines));
        }
        // A listing may leave out what the store has, so nothing is lacking until it has been asked for by name.
        let found = stream::iter(lacking.places).map(async |place| objects.names_in(&place).await);
        names = found.buffer_unordered(OBJECTS_AT_ONCE).try_concat().await?;
    };
    farm::keep_revocations(&mut contents.state, later)?;
    to.put_whole(CONTENTS, seal(CONTENTS, &contents)).await?;
    altered.retain(|name| !lacking.iter().any(|line| owner_of(name).is_some_and(|owner| line.contains(owner))));
    damage.extend(altered.iter().map(|name| format!("{name} has been altered in the object store")));
    damage.extend(Halt::of(later)?.map(|halt| format!("whatever the farm is halted for: {}", halt.why)));
    let check = |seen| check_against(&contents.state, seen, "from this store").err();
    damage.extend(follower.lacking().into_iter().find_map(check).map(|why| format!("what the store has lost: {why}")));
    Ok(Summary::of(&contents.state, contents.objects.len(), [damage, lacking].concat()))
}
