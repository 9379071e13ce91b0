//! The log's objects.
//!
//! | name | contents |
//! |---|---|
//! | `entry-<number>-<farm>`, `snapshot-<number>-<nonce>` | a line with its format and a digest of its name and contents, and then JSON |
//! | `twin-<number>-<nonce>` | that snapshot once more, since nothing else has what it replaced |
//! | `stop-<number>-<farm>` | nothing. The term that wrote that entry is to end. |
//! | `seen-<number>-<epoch>-<nonce>-<date>-<farm>` | nothing. That position was served, so no state that lacks it may be. |

use crate::{Bucket, State};
use bytes::Bytes;
use lockstep_api::{ErrorKind, FarmId, Position, Result};
use serde::{Serialize, de::DeserializeOwned};
use std::{collections::BTreeSet, ops::RangeInclusive};

/// The version of the log and of every record in it. It goes up whenever the last release could not read a new record.
const FORMAT: u32 = 8;
/// Earlier formats were kept in etcd or in a file.
pub const FIRST_FORMAT: u32 = 5;
/// More than this is read or written on another thread, so that the lease is renewed meanwhile.
const MOST_INLINE_BYTES: usize = 1 << 20;
const MOST_INLINE_RECORDS: usize = 1000;

/// A leader whose store is swapped for another farm's may leave an entry there, which must be no part of that log.
pub fn entry_name(farm: FarmId, number: u64) -> String {
    format!("entry-{number:020}-{farm}")
}

pub fn snapshot_name((number, nonce): (u64, u64)) -> String {
    format!("snapshot-{number:020}-{nonce}")
}

pub fn twin_name((number, nonce): (u64, u64)) -> String {
    format!("twin-{number:020}-{nonce}")
}

pub fn stop_name(farm: FarmId, number: u64) -> String {
    format!("stop-{number:020}-{farm}")
}

pub fn seen_name(Position { farm, epoch, entry, nonce, date_us, .. }: Position) -> String {
    format!("seen-{entry:020}-{epoch}-{nonce}-{date_us}-{farm}")
}

fn seen_in(name: &str) -> Option<Position> {
    let (numbers, farm) = name.strip_prefix("seen-")?.rsplit_once('-')?;
    let numbers: Vec<u64> = numbers.split('-').map(|number| number.parse().ok()).collect::<Option<_>>()?;
    let [entry, epoch, nonce, date_us] = numbers.try_into().ok()?;
    Some(Position { farm: farm.parse().ok()?, epoch, entry, nonce, date_us, revocations: 0 })
}

pub fn is_snapshot(name: &str) -> bool {
    name.starts_with("snapshot-") || name.starts_with("twin-")
}

/// Also that of what a write left behind when it was cut short.
pub fn number_in(name: &str) -> Option<u64> {
    name.split_once('-')?.1.get(..20)?.parse().ok()
}

fn first_line(format: u32, name: &str, json: &[u8]) -> String {
    let digest = blake3::Hasher::new().update(format!("{format} {name}\n").as_bytes()).update(json).finalize();
    format!("{format} {digest}\n")
}

pub fn seal(name: &str, value: &impl Serialize) -> Bytes {
    let mut bytes = serde_json::to_vec(value).expect("it is plain data");
    bytes.splice(..0, first_line(FORMAT, name, &bytes).into_bytes());
    bytes.into()
}

pub fn unseal<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T> {
    let (line, json) = bytes.split_at(bytes.iter().position(|byte| *byte == b'\n').map_or(0, |end| end + 1));
    let format = str::from_utf8(line).ok().and_then(|line| line.split_once(' ')?.0.parse().ok());
    match format.filter(|format| first_line(*format, name, json).as_bytes() == line) {
        None => Err(ErrorKind::Damaged.because(format!("{name} has been altered"))),
        Some(..=FORMAT) => Ok(serde_json::from_slice(json)?),
        Some(later) => {
            Err(ErrorKind::BadInput.because(format!("the store has format {later}; this build knows up to {FORMAT}")))
        }
    }
}

async fn compute<T: Send + 'static>(is_long: bool, work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    Ok(if is_long { tokio::task::spawn_blocking(work).await? } else { work() })
}

pub async fn read<T: DeserializeOwned + Send + 'static>(bucket: &dyn Bucket, name: String) -> Result<Option<T>> {
    read_as(bucket, &name.clone(), name).await
}

/// Reads an object that was sealed under a name.
async fn read_as<T: DeserializeOwned + Send + 'static>(
    bucket: &dyn Bucket,
    object: &str,
    name: String,
) -> Result<Option<T>> {
    let name = &name;
    let open = |bytes: Option<Bytes>| async move {
        let (Some(bytes), name) = (bytes, name.clone()) else { return Ok(None) };
        compute(bytes.len() > MOST_INLINE_BYTES, move || unseal(&name, &bytes).map(Some)).await?
    };
    read_intact(|| bucket.get(object), open).await
}

/// Fetches an object once more if it seems damaged or cut, since that may have happened on its way.
pub async fn read_intact<B, T, F, O>(fetch: impl Fn() -> F, open: impl Fn(B) -> O) -> Result<T>
where
    F: Future<Output = Result<B>>,
    O: Future<Output = Result<T>>,
{
    match open(fetch().await?).await {
        Err(error) if matches!(error.kind, ErrorKind::Damaged | ErrorKind::Unavailable) => {}
        opened => return opened,
    }
    open(fetch().await?).await
}

pub async fn read_snapshot(bucket: &dyn Bucket, snapshot: (u64, u64)) -> Result<Option<State>> {
    let first = read(bucket, snapshot_name(snapshot)).await;
    if let Ok(Some(_)) = first {
        return first;
    }
    match (first, read_as(bucket, &twin_name(snapshot), snapshot_name(snapshot)).await) {
        (Err(error), Ok(Some(state))) => {
            tracing::warn!(%error, "a snapshot cannot be read, so its twin is used");
            Ok(Some(state))
        }
        (Err(error), Ok(None)) => Err(error),
        // It is lost only if both are.
        (Err(error), Err(_)) if error.kind != ErrorKind::Damaged => Err(error),
        (_, second) => second,
    }
}

/// Gives its size, unless another has its name.
pub async fn put_snapshot(bucket: &dyn Bucket, state: State) -> Result<Option<usize>> {
    let [name, twin] = [snapshot_name, twin_name].map(|name| name((state.entry, state.nonce())));
    let (bytes, name) = compute(state.records.len() > MOST_INLINE_RECORDS, move || (seal(&name, &state), name)).await?;
    // A try whose answer was lost may have landed.
    if !bucket.create(&name, bytes.clone()).await? && bucket.get(&name).await?.as_ref() != Some(&bytes) {
        return Ok(None);
    }
    // The snapshot counts by now, and to delete what it replaces may be the only way to make room.
    if let Err(error) = bucket.create(&twin, bytes.clone()).await {
        tracing::warn!(%error, "cannot store a snapshot's twin");
    }
    Ok(Some(bytes.len()))
}

#[derive(Default)]
pub struct Listing {
    /// The number and the farm of each.
    pub entries: BTreeSet<(u64, u64)>,
    /// The number and the nonce of each one's last entry.
    pub snapshots: BTreeSet<(u64, u64)>,
    /// The number and the farm of each.
    stops: BTreeSet<(u64, u64)>,
    seen: Vec<Position>,
}

impl Listing {
    /// The entries from this one on, and every snapshot, since those sort after them.
    pub async fn from(bucket: &dyn Bucket, entry: u64) -> Result<Self> {
        let mut listing = Self::default();
        for name in bucket.list(&format!("entry-{entry:020}")).await? {
            let (Some(number), Some((_, end))) = (number_in(&name), name.rsplit_once('-')) else { continue };
            let (farm, snapshot) = (end.parse().ok(), end.parse().ok().map(|nonce| (number, nonce)));
            let named =
                |as_one: fn(FarmId, u64) -> String| Some((number, farm.filter(|it| name == as_one(*it, number))?.0));
            listing.entries.extend(named(entry_name));
            listing.stops.extend(named(stop_name));
            listing.seen.extend(seen_in(&name));
            listing.snapshots.extend(snapshot.filter(|it| name == snapshot_name(*it) || name == twin_name(*it)));
        }
        Ok(listing)
    }

    /// The highest number of an entry or a snapshot, of any log.
    pub fn highest(&self) -> u64 {
        self.entries.last().max(self.snapshots.last()).map_or(0, |(number, _)| *number)
    }

    /// The last entry of a state's log. One past a gap shows damage, but past a stand-in it is a lost log's late write.
    pub fn last(&self, state: &State) -> u64 {
        let farm = state.farm.0;
        if state.is_stand_in() {
            let unbroken = (state.entry + 1..).take_while(|number| self.entries.contains(&(*number, farm)));
            return unbroken.last().unwrap_or(state.entry);
        }
        self.entries.iter().rfind(|(_, its)| *its == farm).map_or(0, |(number, _)| *number)
    }

    /// Whether a state that was reached before this listing is one that the log has been in.
    pub fn confirms(&self, state: &State) -> bool {
        // One that begins an epoch has no nonce, and whoever trims that away takes the stand-in's too.
        let is_stray = |&(entry, nonce): &(u64, u64)| state.is_stand_in() && nonce != 0 && entry > self.last(state);
        self.snapshots
            .iter()
            .rfind(|snapshot| !is_stray(snapshot))
            .is_some_and(|(entry, nonce)| state.has(*entry, *nonce))
            && (state.entry == state.epoch || self.has_last_of(state))
    }

    /// Whether the term that wrote these entries has been asked to end.
    pub fn stops(&self, farm: FarmId, entries: RangeInclusive<u64>) -> bool {
        self.stops.iter().any(|(number, its)| *its == farm.0 && entries.contains(number))
    }

    /// The positions that are reported as served, and that a state lacks.
    pub fn lacked_by(&self, state: &State) -> Vec<Position> {
        self.seen.iter().copied().filter(|seen| seen.farm == state.farm && !state.follows(*seen)).collect()
    }

    pub fn has_last_of(&self, state: &State) -> bool {
        self.entries.contains(&(state.entry, state.farm.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_that_is_changed_cut_renamed_or_too_new_is_refused() {
        let whole = seal("a", &"text");
        let read = |name, bytes: &[u8]| unseal::<String>(name, bytes).map_err(|error| error.kind);
        assert_eq!((read("a", &whole), read("b", &whole)), (Ok("text".to_owned()), Err(ErrorKind::Damaged)));
        for place in 0..whole.len() {
            let mut changed = whole.to_vec();
            changed[place] ^= 2;
            assert_eq!([read("a", &changed), read("a", &whole[..place])], [const { Err(ErrorKind::Damaged) }; 2]);
        }
        assert_eq!(read("a", (first_line(FORMAT + 1, "a", b"0") + "0").as_bytes()), Err(ErrorKind::BadInput));
    }
}
