//! Replacing a log with another history, as a restore does.

use crate::{
    Bucket, State,
    format::{Listing, entry_name, is_snapshot, number_in, put_snapshot, read},
    state::Entry,
};
use lockstep_api::{ErrorKind, Position, Result};
use std::time::Duration;

/// More entries than a leader makes while another epoch's first snapshot is written.
pub(crate) const EPOCH_GAP: u64 = 1_000_000;

/// One that is yet to begin.
#[derive(Clone, Copy)]
pub struct Epoch {
    /// Only one can begin with each.
    pub number: u64,
    date: Duration,
    gives_up_until_us: u64,
}

impl State {
    /// Whether [`Epoch::next`] began its epoch, which may then be numbered below a log that the store has lost.
    pub(crate) fn is_stand_in(&self) -> bool {
        self.began_s == 0 && self.gave_up_until_us.is_some()
    }
}

impl Epoch {
    /// The store may have lost later epochs and terms than it shows, so the date numbers it: no log gains an entry
    /// each microsecond.
    pub fn at(date: Duration) -> Self {
        Self { number: date.as_micros() as u64, date, gives_up_until_us: date.as_micros() as u64 }
    }

    /// The least that replaces what is there now. It replaces no epoch that is planned later, however late it begins.
    pub async fn next(bucket: &dyn Bucket) -> Result<Self> {
        Ok(Self { number: Listing::from(bucket, 0).await?.highest() + EPOCH_GAP, ..Self::at(Duration::ZERO) })
    }

    /// Gives none if the log has gone on from this state. Anything else past that is a lost log's late write, which
    /// this must outnumber. Nobody serves an epoch that is below one, so two restores still cannot both take effect.
    pub async fn directly_after(self, bucket: &dyn Bucket, state: &State) -> Result<Option<Self>> {
        let is_stray = match read::<Entry>(bucket, entry_name(state.farm, state.entry + 1)).await {
            Err(error) if error.kind == ErrorKind::Damaged => true,
            next => next?.is_some_and(|next| !state.is_followed_by(&next)),
        };
        let listing = Listing::from(bucket, state.entry).await?;
        let has_gone_on = !is_stray && listing.entries.contains(&(state.entry + 1, state.farm.0));
        let number = if listing.highest() < self.number { self.number } else { listing.highest() + EPOCH_GAP };
        Ok((listing.confirms(state) && !has_gone_on).then_some(Self { number, ..self }))
    }

    /// Deletes the epoch that ends in this state, so that the log that it replaced counts again. Nothing may have trimmed it.
    pub async fn withdraw(bucket: &dyn Bucket, state: &State) -> Result<()> {
        let mut names = bucket.list("").await?;
        names.retain(|name| number_in(name).is_some_and(|number| (state.epoch..=state.entry).contains(&number)));
        let (snapshots, entries) = names.into_iter().partition(|name| is_snapshot(name));
        bucket.delete(snapshots).await?;
        bucket.delete(entries).await
    }

    /// Has it follow a position, however far behind this machine's date is.
    pub fn past(self, seen: Position) -> Self {
        let number = self.number.max(seen.entry + EPOCH_GAP);
        Self { number, gives_up_until_us: self.gives_up_until_us.max(seen.date_us), ..self }
    }

    /// Has it follow every position that a state follows.
    pub fn after(self, state: &State) -> Self {
        Self { number: self.number.max(state.entry + EPOCH_GAP), ..self.giving_up(state) }
    }

    /// The same, but it keeps its number.
    pub fn giving_up(self, state: &State) -> Self {
        let until_us = state.position().date_us.max(state.gave_up_until_us.unwrap_or(0));
        Self { gives_up_until_us: self.gives_up_until_us.max(until_us), ..self }
    }

    /// Replaces any log of lower numbers, whose leader confirms nothing more. It may answer from its memory for a lease.
    /// Gives `false` if another has begun with this number.
    pub async fn begin(self, bucket: &dyn Bucket, state: State) -> Result<bool> {
        let mut state = state.in_epoch(self.number);
        (state.began_s, state.gave_up_until_us) = (self.date.as_secs(), Some(self.gives_up_until_us));
        Ok(put_snapshot(bucket, state).await?.is_some())
    }

    pub fn is_that_of(self, state: &State) -> bool {
        (state.epoch, state.began_s, state.gave_up_until_us)
            == (self.number, self.date.as_secs(), Some(self.gives_up_until_us))
    }
}
