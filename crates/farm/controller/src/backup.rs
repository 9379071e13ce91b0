//! Backing a farm up, and restoring it. Both work on the object store, whether or not any controller is running.
//!
//! A backup is a copy of the objects under `v1/`, and then the object `backup`, with the state and a list of them.

use crate::{
    Objects, farm,
    identity::{Halt, holds_work},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{Error, ErrorKind, FarmId, Result};
use lockstep_state::{Candidate, Follower, LEASE, Records, State, begin_epoch, salvage, seal, unseal};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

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
}

impl Contents {
    fn summary(&self, unreadable: Vec<String>) -> Summary {
        let batches = self.state.records.part(&lockstep_state::under("batch/")).len();
        Summary { farm: self.state.farm.to_string(), batches, objects: self.objects.len(), unreadable }
    }

    /// Fails unless each object is as it was, and copies them if there is a place for that.
    async fn pass_through(&self, from: &Objects, to: Option<&Objects>) -> Result<()> {
        let pass = async |(name, digest): (&String, &String)| match from.pass_through(name, to).await? {
            Some(found) if found == *digest => Ok(()),
            Some(_) => Err(ErrorKind::Damaged.because(format!("{name} has been altered in the backup"))),
            None => Err(ErrorKind::Damaged.because(format!("{name} is missing from the backup"))),
        };
        stream::iter(&self.objects).map(Ok).try_for_each_concurrent(OBJECTS_AT_ONCE, pass).await
    }
}

fn no_farm() -> Error {
    ErrorKind::BadInput.because(
        "the object store has no farm's state. One of an earlier release gets that when a controller starts on it",
    )
}

fn restoring(is_partial: bool) -> Halt {
    let why = "the farm is being restored. If that was cut short, run `lockstep restore` again".to_owned();
    Halt { why, farm: None, is_partial }
}

fn check_whole(state: State) -> Result<State> {
    let halt = Halt::of(&state)?.filter(|halt| halt.is_partial);
    halt.map_or(Ok(state), |halt| Err(ErrorKind::Conflict.because(halt.why + ", with its backup")))
}

pub async fn back_up(objects: &Objects, to: &Objects) -> Result<Summary> {
    if to.whole(CONTENTS).await?.is_some() || to.mark().await?.is_some() {
        return Err(ErrorKind::BadInput.because("there is a backup or a farm in that place already; choose a new one"));
    }
    let mut follower = Follower::new(objects.state());
    objects.expect_folder(objects.folder_now().await);
    let state = check_whole(follower.look().await?.ok_or_else(no_farm)?.clone())?;
    let (mut contents, mut unreadable) = (Contents { state, objects: BTreeMap::new() }, Vec::new());
    let copy = async |name: String| (objects.pass_through(&name, Some(to)).await, name);
    let mut copies = stream::iter(objects.names().await?).map(copy).buffer_unordered(OBJECTS_AT_ONCE);
    while let Some((copied, name)) = copies.next().await {
        match copied {
            Err(error) if error.kind == ErrorKind::Damaged => unreadable.push(error.message),
            digest => contents.objects.extend(digest?.map(|digest| (name, digest))),
        }
    }
    let first = contents.state.position();
    let later = follower.look().await?.filter(|later| later.follows(first) && later.position().epoch == first.epoch);
    let later = later.ok_or_else(|| ErrorKind::Conflict.because("the store was replaced or restored meanwhile"))?;
    if holds_work(&later.records) {
        objects.check_mounted().await?;
    }
    // Objects are deleted only once the state says so, and the copy may lack those.
    farm::drop_deleted(&mut contents.state.records, &later.records)?;
    to.put_whole(CONTENTS, seal(CONTENTS, &contents)).await?;
    unreadable.extend(farm::lacking(&contents.state.records, to, &contents.objects).await?);
    Ok(contents.summary(unreadable))
}

/// It changes nothing unless the backup is whole.
pub async fn restore(objects: &Objects, from: &Objects) -> Result<Summary> {
    let unfinished = || ErrorKind::BadInput.because("that place has no backup, or only one that was never finished");
    let contents: Contents = unseal(CONTENTS, &from.whole(CONTENTS).await?.ok_or_else(unfinished)?)?;
    let (bucket, farm) = (objects.state(), contents.state.farm);
    let found = salvage(&*bucket).await?;
    // A controller that knew no better may have begun a farm in the empty store.
    let other: Option<FarmId> = match &found {
        Some(found) => holds_work(&found.records).then_some(found.farm),
        None => objects.mark().await?.flatten().map(|mark| mark.farm),
    };
    if let Some(other) = other.filter(|other| *other != farm) {
        let why = format!("the backup is of farm {farm}, and the object store holds farm {other}; choose an empty one");
        return Err(ErrorKind::BadInput.because(why));
    }
    contents.pass_through(from, None).await?;

    let mut state = contents.state.clone();
    let mut stand_in = State::new(farm, 0, Records::default(), 0);
    if let Some(found) = found {
        state.term = state.term.max(found.term);
        if found.farm == farm {
            farm::drop_revoked(&mut state.records, &found.records)?;
        }
        state.records.apply(Some(found.farm).filter(|other| *other != farm).map(crate::identity::forget));
    }
    stand_in.records.apply([restoring(true).begin()]);
    stand_in.term = state.term;
    objects.begin(0).await?;
    begin_epoch(&*bucket, stand_in, farm::date()).await?;
    // Until then the last leader may answer, and delete what the backup has.
    tokio::time::sleep(LEASE).await;
    contents.pass_through(from, Some(objects)).await?;
    state.records.apply([Halt::end()]);
    begin_epoch(&*bucket, state, farm::date()).await?;
    Ok(contents.summary(Vec::new()))
}

/// Has the farm go on from what its store still has.
pub async fn restore_as_it_is(objects: &Objects) -> Result<Summary> {
    let (bucket, mut follower) = (objects.state(), Follower::new(objects.state()));
    let mut state = loop {
        match follower.look().await {
            // No controller can come to lead it.
            Err(error) if error.kind == ErrorKind::Damaged => {
                break check_whole(salvage(&*bucket).await?.ok_or(error)?)?;
            }
            found => drop(check_whole(found?.ok_or_else(no_farm)?.clone())?),
        }
        // A leader must confirm nothing more, since the new epoch would lack that.
        let candidate = Candidate { url: String::new(), lock: rand::random(), home: None, renews: true };
        if let Some((term, _)) = follower.claim(candidate, vec![restoring(false).begin()]).await? {
            break term.state().clone();
        }
    };
    state.records.apply([restoring(false).begin()]);
    begin_epoch(&*bucket, state.clone(), farm::date()).await?;
    tokio::time::sleep(LEASE).await;
    state.records.apply([Halt::end()]);
    begin_epoch(&*bucket, state.clone(), farm::date()).await?;
    Ok(Contents { state, objects: BTreeMap::new() }.summary(Vec::new()))
}
