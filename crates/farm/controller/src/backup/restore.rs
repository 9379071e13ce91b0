//! Setting a farm back. Whatever it keeps of the store's state, it reads behind its [`Fence`].

use super::{
    CONTENTS, Contents, OBJECTS_AT_ONCE, Summary, check_whole,
    fence::{Fence, restoring},
    no_farm, owner_of,
    stalls::Stalls,
};
use crate::{
    Objects, farm,
    identity::{FORGOTTEN, forget, holds_work},
    objects::twin_name,
};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use lockstep_api::{ErrorKind, FarmId, Result};
use lockstep_state::{Records, State, read_intact, unseal};
use lockstep_store::Place;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::OnceLock,
};

/// A file takes whole blocks of a disk.
const BLOCK_BYTES: u64 = 4096;

/// An object of a backup.
struct Kept<'a> {
    name: &'a str,
    digest: &'a str,
    bytes: u64,
    /// Earlier releases backed damaged objects up too.
    is_intact: bool,
}

/// Fails unless an object is as it was backed up, and copies it if there is a location for that.
async fn read<'a>(
    from: &Objects,
    name: &'a str,
    digest: &'a str,
    to: Option<&Objects>,
    progress: impl Fn() + Clone + Send + 'static,
) -> Result<Kept<'a>> {
    match from.pass_through_with(name, to, progress).await? {
        Some(found) if found.digest == digest => {
            Ok(Kept { name, digest, bytes: found.bytes, is_intact: found.is_intact })
        }
        Some(_) => Err(ErrorKind::Damaged.because(format!("{name} has been altered in the backup"))),
        None => Err(ErrorKind::Damaged.because(format!("{name} is missing from the backup"))),
    }
}

/// Only a folder says how much it has.
async fn check_room(objects: &Objects, kept: &[Kept<'_>], state_bytes: usize) -> Result<()> {
    let Some(space) = objects.space() else { return Ok(()) };
    let there = HashSet::<_>::from_iter(objects.names().await?.0);
    let lacking = kept.iter().filter(|object| !there.contains(object.name));
    let bytes = lacking.map(|object| object.bytes.next_multiple_of(BLOCK_BYTES)).sum::<u64>() + 2 * state_bytes as u64;
    let [needed, free] = [bytes.div_ceil(1 << 20), space.free_bytes >> 20];
    let why = format!(
        "the restore needs {needed} MiB, and the store's disk has {free} MiB free. Add room, or `cancel --delete` old batches"
    );
    if bytes <= space.free_bytes { Ok(()) } else { Err(ErrorKind::DiskFull.because(why)) }
}

/// Copies what the store lacks or has otherwise. It gives the names that it may have added, and ends with no write under way.
async fn copy(from: &Objects, to: &Objects, kept: &[Kept<'_>]) -> (Vec<String>, Result<()>) {
    let (added, failure) = (Mutex::new(Vec::new()), OnceLock::new());
    let copy = async |&Kept { name, digest, .. }| {
        match to.pass_through(name, None).await {
            Ok(Some(there)) if there.digest == digest => return Ok(()),
            Ok(None) => added.lock().push(name.to_owned()),
            Err(error) if error.kind != ErrorKind::Damaged => return Err(error),
            _ => {}
        }
        read(from, name, digest, Some(to), || ()).await.map(drop)
    };
    let copies = stream::iter(kept).take_while(|_| future::ready(failure.get().is_none())).map(copy);
    let note = async |copied: Result<()>| drop(copied.map_err(|error| failure.set(error)));
    copies.buffer_unordered(OBJECTS_AT_ONCE).for_each(note).await;
    (added.into_inner(), failure.into_inner().map_or(Ok(()), Err))
}

/// The same, with twins wherever a leader may have sent a deletion.
async fn put_back(
    from: &Objects,
    to: &Objects,
    kept: &[Kept<'_>],
    fence: &Fence<'_>,
    added: &mut Vec<String>,
) -> Result<()> {
    let (names, copied) = copy(from, to, kept).await;
    added.extend(names);
    copied?;
    let epoch = fence.next_epoch()?;
    if let Some(twins) = to.twins(epoch)
        && (check_whole(&fence.found).is_ok() || to.mark().await?.is_some())
    {
        let (names, copied) = copy(from, &twins, kept).await;
        added.extend(names.iter().map(|name| twin_name(epoch, name)));
        copied?;
        to.mark_twins_whole(epoch).await?;
    }
    Ok(())
}

/// Fails if the store holds another farm's work. Gives what stands in for the state of one that holds none.
async fn vet(objects: &Objects, farm: FarmId, found: Option<State>) -> Result<State> {
    let other = match &found {
        Some(found) => holds_work(&found.records).then_some(found.farm),
        None => objects.mark().await?.flatten().map(|mark| mark.farm),
    };
    if let Some(other) = other.filter(|other| *other != farm) {
        let why = format!("the backup is of farm {farm}, and the object store holds farm {other}; choose an empty one");
        return Err(ErrorKind::BadInput.because(why));
    }
    let mut stand_in = State::new(farm, 0, Records::default(), 0);
    stand_in.records.apply([restoring(true).begin()]);
    Ok(found.unwrap_or(stand_in))
}

/// It changes nothing unless the backup is whole, and fits.
pub async fn restore(objects: &Objects, from: &Objects) -> Result<Summary> {
    let stalls = Stalls::watch(objects).await;
    let unfinished = || ErrorKind::BadInput.because("that location has no backup, or only one that was never finished");
    let fetch = || async { from.whole(CONTENTS).await?.ok_or_else(unfinished) };
    let Contents { mut state, objects: listed } =
        read_intact(fetch, |bytes| future::ready(unseal(CONTENTS, &bytes))).await?;
    if objects.whole(CONTENTS).await?.is_some() && objects.mark().await?.is_none() {
        return Err(ErrorKind::BadInput.because("the location to restore into holds a backup; choose another"));
    }
    let reading = stalls.clone();
    let progress = move || _ = reading.note_progress();
    let reads = stream::iter(&listed).map(|(name, digest)| read(from, name, digest, None, progress.clone()));
    let kept: Vec<_> = reads.buffer_unordered(OBJECTS_AT_ONCE).try_collect().await?;
    let (kept, damaged): (Vec<_>, Vec<_>) = kept.into_iter().partition(|object| object.is_intact);
    check_room(objects, &kept, serde_json::to_vec(&state)?.len()).await?;

    let whole = from.only(|name| listed.contains_key(name)).await?;
    let lacked = farm::lacking(&state.records, &whole, &listed).await?.places;

    farm::drop_drain_deadlines(&mut state.records)?;
    let farm = state.farm;
    let fence = Fence::raise(objects, Some((&state, &stalls)), async |found| vet(objects, farm, found).await).await?;
    if farm::may_be_deleting(&fence.found.records, &kept.iter().filter_map(|it| owner_of(it.name)).collect()) {
        objects.outlast_requests().await;
    }
    let (mut added, epoch) = (Vec::new(), fence.next_epoch()?);
    if let Err(error) = put_back(from, objects, &kept, &fence, &mut added).await {
        let outcome = match fence.lift(added).await {
            Ok(()) => "The restore has changed nothing".to_owned(),
            Err(cause) => format!("Nor could the restore be undone: {cause}"),
        };
        return Err(error.kind.because(format!("{error}. {outcome}")));
    }
    if fence.found.farm == farm {
        farm::keep_revocations(&mut state, &fence.found)?;
        farm::keep_whereabouts(&mut state, &fence.found)?;
    }
    // A farm that was begun in the store by mistake is given up, and those that were given up stay so.
    let others = fence.found.records.names(FORGOTTEN).flat_map(str::parse).chain([fence.found.farm]);
    state.records.apply(others.filter(|other| *other != farm).map(forget));
    let mut lost = Vec::new();
    for Kept { name, .. } in damaged {
        if !matches!(objects.pass_through(name, None).await, Ok(Some(there)) if there.is_intact) {
            lost.push(format!("{name} was damaged before it was backed up"));
        }
    }
    if !lacked.is_empty() {
        lost.extend(still_lacking(objects, &state, listed.clone(), lacked).await?);
    }
    let summary = Summary { replaced_another: fence.found.farm != farm, ..Summary::of(&state, kept.len(), lost) };
    fence.replace(state).await?;
    objects.delete_twins_before(epoch).await.unwrap_or_else(leave_twins);
    Ok(summary)
}

/// What a restored store does not have either, of all that its backup lacked in these places.
async fn still_lacking(
    objects: &Objects,
    state: &State,
    mut digests: BTreeMap<String, String>,
    places: BTreeSet<Place>,
) -> Result<BTreeSet<String>> {
    for place in places.iter().filter(|place| matches!(place, Place::File(_))) {
        for name in objects.names_in(place).await? {
            let there = objects.pass_through(&name, None).await.ok().flatten();
            digests.extend(there.map(|there| (name, there.digest)));
        }
    }
    Ok(farm::lacking(&state.records, objects, &digests).await?.lines)
}

fn leave_twins(error: lockstep_api::Error) {
    tracing::warn!(%error, "cannot delete the duplicate copies of an earlier restore; the next restore will");
}

/// Has the farm go on from what its store still has.
pub async fn restore_as_it_is(objects: &Objects) -> Result<Summary> {
    let vet =
        async |found: Option<State>| found.ok_or_else(no_farm).and_then(|state| check_whole(&state).map(|()| state));
    let fence = Fence::raise(objects, None, vet).await?;
    let (summary, state) = (Summary::of(&fence.found, 0, Vec::new()), fence.found.clone());
    let epoch = fence.next_epoch()?;
    fence.replace(state).await?;
    objects.delete_unfinished_twins(epoch).await.unwrap_or_else(leave_twins);
    Ok(summary)
}
