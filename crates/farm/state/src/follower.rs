//! Reading the log, and claiming it.

use crate::{
    Appender, Bucket, Candidate, LEASE, State, Write, Writer,
    epoch::EPOCH_GAP,
    format::{Listing, entry_name, put_snapshot, read, read_snapshot, seen_name, snapshot_name, stop_name, twin_name},
    lease::Renewal,
    state::Entry,
    writer,
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use lockstep_api::{Error, ErrorKind, FarmId, Position, Result};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// How often a follower should look.
pub const LOOK_GAP: Duration = Duration::from_millis(200);
const ENTRIES_AT_ONCE: usize = 16;
/// Whoever has stopped a term gets this long for its claim, before the others try.
const PRECEDENCE: Duration = Duration::from_secs(12);

pub struct Follower {
    bucket: Arc<dyn Bucket>,
    state: Option<State>,
    /// The last entry that it has seen, with its nonce, and since when.
    silence: Option<((u64, u64), Instant)>,
    /// The last entry of a log that has no snapshot, and its farm.
    stray: Option<(u64, u64)>,
    /// The last that it has read.
    listing: Listing,
}

pub(crate) fn lacks(state: &State, entry: u64) -> Error {
    ErrorKind::Damaged.because(format!("the state of farm {} was rolled back: it lacks entry {entry}", state.farm))
}

/// Applies the entries that are listed, or as many as it can.
async fn replay(bucket: &dyn Bucket, state: &mut State, listing: &Listing) -> Result<()> {
    let (farm, last) = (state.farm, listing.last(state));
    let entries = stream::iter(state.entry + 1..=last).map(|number| read::<Entry>(bucket, entry_name(farm, number)));
    let mut entries = entries.buffered(ENTRIES_AT_ONCE);
    while let Some(entry) = entries.next().await {
        state.apply(entry?.filter(|entry| state.is_followed_by(entry)).ok_or_else(|| lacks(state, state.entry + 1))?);
    }
    Ok(())
}

/// Deletes a snapshot that lacks its last entry, if it hides another farm's log. Its leader's store was swapped as it wrote.
async fn delete_if_misplaced(bucket: &dyn Bucket, state: &State, listing: &Listing) -> Result<bool> {
    let own = (state.entry, state.nonce());
    let lacks_entry = state.entry != state.epoch && !listing.has_last_of(state);
    let Some(before) = listing.snapshots.range(..own).next_back().filter(|_| lacks_entry) else { return Ok(false) };
    let hidden = read_snapshot(bucket, *before).await?;
    let is_misplaced = hidden.is_some_and(|hidden| hidden.farm != state.farm);
    if is_misplaced {
        tracing::warn!(farm = %state.farm, "deleting a snapshot that another farm's leader has left in this store");
        bucket.delete(vec![snapshot_name(own), twin_name(own)]).await?;
    }
    Ok(is_misplaced)
}

impl Follower {
    pub fn new(bucket: Arc<dyn Bucket>) -> Self {
        Self { bucket, state: None, silence: None, stray: None, listing: Listing::default() }
    }

    /// The state with all that was confirmed before the call, unless there is no log.
    pub async fn look(&mut self) -> Result<Option<&State>> {
        // After an outage the leader gets its whole lease again, since it could not renew either.
        let silence = self.silence.take();
        if !self.catch_up().await? {
            self.state = None;
            self.state = self.load().await?;
        }
        let last = self.state.as_ref().map(|state| (state.entry, state.nonce()));
        self.silence = silence.filter(|(known, _)| Some(*known) == last).or(last.map(|last| (last, Instant::now())));
        Ok(self.state.as_ref())
    }

    /// As of the last look, if that succeeded.
    pub fn state(&self) -> Option<&State> {
        self.state.as_ref().filter(|_| self.silence.is_some())
    }

    /// Stops every leader of a state that lacks this position. The log is left as it is, so the right one can be copied over it.
    pub async fn report(&self, seen: Position) -> Result<()> {
        self.bucket.create(&seen_name(seen), Bytes::new()).await.map(drop)
    }

    /// What was reported and the state lacks, as of the last look.
    pub fn lacking(&self) -> Vec<Position> {
        self.state().map(|state| self.listing.lacked_by(state)).unwrap_or_default()
    }

    /// Gives `false` if what it has read before is of no use.
    async fn catch_up(&mut self) -> Result<bool> {
        let (bucket, Some(state)) = (&*self.bucket, &mut self.state) else { return Ok(false) };
        let mut listing = Listing::from(bucket, state.entry).await?;
        if listing.last(state) > state.entry && (state.entry == state.epoch || listing.has_last_of(state)) {
            match replay(bucket, state, &listing).await {
                Err(error) if error.kind == ErrorKind::Damaged => return Ok(false),
                replayed => replayed?,
            }
            listing = Listing::from(bucket, state.entry).await?;
        }
        self.listing = listing;
        Ok(self.listing.confirms(state))
    }

    async fn load(&mut self) -> Result<Option<State>> {
        let bucket = &*self.bucket;
        let mut listing = Listing::from(bucket, 0).await?;
        let last_at_call = listing.highest();
        while let Some(&snapshot) = listing.snapshots.last() {
            let load = async {
                let gone = || ErrorKind::Unavailable.because("the log's snapshot has gone");
                let mut state = read_snapshot(bucket, snapshot).await?.ok_or_else(gone)?;
                // A leader may have written it into a store that had just been emptied or swapped.
                if !listing.confirms(&state) && !Listing::from(bucket, state.entry).await?.confirms(&state) {
                    delete_if_misplaced(bucket, &state, &listing).await?;
                    return Err(lacks(&state, state.entry));
                }
                // A slow reader would never get to the end of a busy log.
                if state.entry < last_at_call {
                    replay(bucket, &mut state, &listing).await?;
                }
                Ok(state)
            };
            let loaded = load.await;
            listing = Listing::from(bucket, if loaded.is_ok() { snapshot.0 } else { 0 }).await?;
            let is_of_its_term = |&(entry, nonce): &(u64, u64)| {
                nonce != 0 && loaded.as_ref().is_ok_and(|state| state.nonce() == nonce && state.entry <= entry)
            };
            if listing.snapshots.last().is_some_and(|newest| *newest == snapshot || is_of_its_term(newest)) {
                self.listing = listing;
                return loaded.map(Some);
            }
        }
        self.stray = listing.entries.last().copied();
        Ok(None)
    }

    /// Where it has found no log, the farm that has left entries there.
    pub fn former_farm(&self) -> Option<FarmId> {
        self.stray.map(|(_, farm)| FarmId(farm))
    }

    /// Begins a log where it has found none. Another may be first, so only the next look says which farm it is.
    pub async fn begin(&self, state: State) -> Result<()> {
        let (epoch, date_us) = (self.stray.map_or(0, |(last, _)| last + EPOCH_GAP), state.led_by_earlier_at_us);
        put_snapshot(&*self.bucket, state.in_epoch(epoch).led_by_earlier_at(date_us)).await.map(drop)
    }

    /// The leader, unless that has been unreachable for a lease or is known to have stopped.
    pub fn rival_of(&self, candidate: &Candidate) -> Option<&Candidate> {
        let (state, (_, since)) = (self.state.as_ref()?, self.silence?);
        let (leader, is_stopped) =
            (state.leader.as_ref()?, self.listing.stops(state.farm, state.claim()?..=state.entry));
        let may_live = !state.is_vacant && leader.lock != candidate.lock && since.elapsed() < LEASE;
        (may_live || is_stopped && since.elapsed() < PRECEDENCE).then_some(leader)
    }

    /// Claims a term from a leader that may be living. If that is quicker, it is stopped, so that a later try wins.
    pub async fn seize(&mut self, candidate: Candidate, writes: Vec<Write>) -> Result<Option<(Appender, Writer)>> {
        let stop = self.state().map(|state| stop_name(state.farm, state.entry));
        let term = self.claim(candidate, writes).await?;
        if let Some(stop) = stop.filter(|_| term.is_none()) {
            self.bucket.create(&stop, Bytes::new()).await?;
        }
        Ok(term)
    }

    /// The same, for one who will serve nothing.
    pub async fn intervene(&mut self, writes: Vec<Write>) -> Result<Option<(Appender, Writer)>> {
        let home = self.state().and_then(|state| state.leader.as_ref()?.home);
        self.seize(Candidate { url: String::new(), lock: rand::random(), home, renews: false }, writes).await
    }

    /// Begins a term with these writes, unless the log has moved on since the last look. That is safe at any time.
    pub async fn claim(&mut self, candidate: Candidate, writes: Vec<Write>) -> Result<Option<(Appender, Writer)>> {
        if self.state().is_some_and(|state| self.listing.last(state) > state.entry) {
            return Ok(None);
        }
        let (Some((_, since)), Some(state)) = (self.silence, self.state.take()) else { return Ok(None) };
        let wait = match &state.leader {
            None => Duration::ZERO,
            Some(last) if last.lock == candidate.lock && state.earlier_leases_are_over => Duration::ZERO,
            // A restore must also outwait the deletions that the last leader began.
            Some(_) if state.is_vacant && !candidate.url.is_empty() => Duration::ZERO,
            Some(last) if last.renews => LEASE.saturating_sub(since.elapsed()),
            Some(_) => LEASE,
        };
        let (renews, serves, began) = (candidate.renews, !candidate.url.is_empty(), Renewal::now());
        let claim = Entry {
            farm: state.farm,
            nonce: rand::random(),
            after: state.nonce(),
            leader: Some(candidate),
            earlier_leases_are_over: wait.is_zero(),
            writes,
            date_us: self.bucket.date().as_micros() as u64,
            resigns: false,
        };
        let log = writer::Log::new(self.bucket.clone(), state, renews, serves);
        match log.append(claim, None).await {
            Ok(()) => Ok(Some(log.into_term(began, wait))),
            Err(error) => {
                self.state = Some(log.into_state());
                if error.kind == ErrorKind::Conflict { Ok(None) } else { Err(error) }
            }
        }
    }
}

/// Whether nothing has been added to the log since it was in this state.
pub async fn is_latest(bucket: &dyn Bucket, state: &State) -> Result<bool> {
    let listing = Listing::from(bucket, state.entry).await?;
    Ok(listing.confirms(state) && listing.last(state) <= state.entry)
}

/// Whether its last entry has been replaced, as it can be in a store that ignores `If-None-Match`.
pub async fn is_overwritten(bucket: &dyn Bucket, state: &State) -> Result<bool> {
    let last = read::<Entry>(bucket, entry_name(state.farm, state.entry)).await?;
    Ok(last.is_some_and(|last| last.nonce != state.nonce()))
}

/// The latest state that a damaged log still gives.
pub async fn salvage(bucket: &dyn Bucket) -> Result<Option<State>> {
    let listing = Listing::from(bucket, 0).await?;
    for snapshot in listing.snapshots.iter().rev() {
        match read_snapshot(bucket, *snapshot).await {
            Err(error) if error.kind != ErrorKind::Damaged => return Err(error),
            Err(_) | Ok(None) => {}
            Ok(Some(state)) if delete_if_misplaced(bucket, &state, &listing).await == Ok(true) => {}
            Ok(Some(mut state)) => match replay(bucket, &mut state, &listing).await {
                Err(error) if error.kind != ErrorKind::Damaged => return Err(error),
                _ => return Ok(Some(state)),
            },
        }
    }
    Ok(None)
}

/// Has the last term end, even if its log cannot be read.
pub async fn stop_any_leader(bucket: &dyn Bucket) -> Result<()> {
    let Some(&(number, farm)) = Listing::from(bucket, 0).await?.entries.last() else { return Ok(()) };
    bucket.create(&stop_name(FarmId(farm), number), Bytes::new()).await.map(drop)
}
