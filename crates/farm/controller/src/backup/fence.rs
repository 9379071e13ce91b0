//! A restore's hold on a store.
//!
//! It begins with a claim of the log, which halts the farm and names the number of the epoch that will end the halt.
//! The state stays as it is until then. A restore that finds such a number takes it over, so of all that overlap only one
//! can begin that epoch, however long any of them is paused.

use super::stalls::Stalls;
use crate::{Objects, farm, identity::Halt, store::Write};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{Error, ErrorKind, Position, Result};
use lockstep_state::{
    Appender, Epoch, Follower, LEASE, LOOK_GAP, State, Writer, is_overwritten, salvage, stop_any_leader,
};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const NEXT_EPOCH: &str = "next-epoch-1";
/// For learning whether the last write has landed.
const PATIENCE: Duration = Duration::from_secs(120);
/// For an object of the log that S3 fails to give.
const READ_PATIENCE: Duration = Duration::from_secs(60);

pub struct Fence<'a> {
    objects: &'a Objects,
    /// With all that the farm has confirmed, and the store still has.
    pub found: State,
    /// What controllers have reported that it lacks.
    lacking: Vec<Position>,
    /// The writes that end the halt, as far as this began it.
    lifting: Vec<Write>,
    /// Whether it has begun the epoch that it holds, in place of a log that is missing or damaged.
    stands_in: bool,
    term: (Appender, Writer),
}

pub fn restoring(is_partial: bool) -> Halt {
    let why = "the farm is being restored. If the restore was interrupted, run `lockstep restore` again".to_owned();
    Halt { why, farm: None, is_partial, seen: None }
}

fn overtaken() -> Error {
    ErrorKind::Conflict.because("another restore has overtaken this one, which has not set the farm back")
}

/// An epoch that every node will accept that has seen these states, or has halted one.
fn epoch_after<'a>(states: impl IntoIterator<Item = &'a State>, lacking: &[Position]) -> Result<Epoch> {
    let least = lacking.iter().copied().fold(Epoch::at(farm::date()), Epoch::past);
    states.into_iter().try_fold(least, |epoch, state| {
        Ok(Halt::of(state)?.and_then(|halt| halt.seen).into_iter().fold(epoch.after(state), Epoch::past))
    })
}

impl<'a> Fence<'a> {
    /// Returns once no leader answers or deletes. `vet` is shown each state before that is halted, and gives the one to
    /// halt where there is none.
    pub async fn raise(
        objects: &'a Objects,
        backup: Option<(&State, &Stalls)>,
        vet: impl AsyncFn(Option<State>) -> Result<State>,
    ) -> Result<Self> {
        let bucket = objects.state_as_it_is(READ_PATIENCE);
        let (mut follower, mut own_epoch, mut has_stopped) = (Follower::new(bucket.clone()), None, false);
        let mut stands_in = false;
        loop {
            let stand_in = Epoch::next(&*bucket).await?;
            let state = match follower.look().await {
                Ok(Some(state)) if *own_epoch.get_or_insert(state.position().epoch) != state.position().epoch => {
                    return Err(overtaken());
                }
                Ok(Some(state)) => {
                    let state = vet(Some(state.clone())).await?;
                    backup.iter().try_for_each(|(_, stalls)| stalls.check(&state))?;
                    state
                }
                Err(error) if error.kind != ErrorKind::Damaged => return Err(error),
                // Such a log cannot be claimed, so what is left of it begins another first.
                unread => {
                    let damage = unread.err().filter(|_| backup.is_none());
                    let left = async || match (salvage(&*bucket).await?, &damage) {
                        (None, Some(error)) => Err(error.clone()),
                        (left, _) => vet(left).await,
                    };
                    left().await?;
                    objects.begin(0).await?;
                    stop_any_leader(&*bucket).await?;
                    let mut left = left().await?;
                    left.records.apply(Halt::of(&left)?.is_none().then(|| restoring(false).begin()));
                    stands_in = stand_in.giving_up(&left).begin(&*bucket, left).await?;
                    own_epoch = Some(stand_in.number);
                    continue;
                }
            };
            // In a store that ignores `If-None-Match`, a claim would replace an entry that a living leader has confirmed.
            if !std::mem::replace(&mut has_stopped, true) {
                stop_any_leader(&*bucket).await?;
                continue;
            }
            let (mut writes, mut lifting, lacking) = (Vec::new(), Vec::new(), follower.lacking());
            if Halt::of(&state)?.is_none_or(|halt| halt.farm.is_some()) {
                writes.push(restoring(false).begin());
                lifting.push(Halt::of(&state)?.map_or_else(Halt::end, |halt| halt.begin()));
            }
            // The store may have been rolled back to within a restore that has ended.
            let latest = lacking.iter().map(|seen| seen.epoch).fold(state.position().epoch, u64::max);
            if state.records.get::<u64>(NEXT_EPOCH)?.is_none_or(|number| number <= latest) {
                let epoch = epoch_after(backup.iter().map(|(state, _)| *state).chain([&state]), &lacking)?;
                writes.push(Write::put(NEXT_EPOCH.to_owned(), &epoch.number));
                lifting.push(Write::Delete(NEXT_EPOCH.to_owned()));
            }
            if let Some(term) = follower.intervene(writes).await? {
                sleep(LEASE).await;
                let found = term.0.state().clone();
                if is_overwritten(&*objects.state(), &found).await != Ok(true) {
                    return Ok(Self { objects, found, lacking, lifting, stands_in, term });
                }
            }
        }
    }

    /// The least number that the epoch which ends the halt can have.
    pub fn next_epoch(&self) -> Result<u64> {
        Ok(self.found.records.get(NEXT_EPOCH)?.expect("its claim has one"))
    }

    /// Has the farm go on from this state.
    pub async fn replace(self, mut state: State) -> Result<()> {
        let (bucket, began) = (self.objects.state(), Instant::now());
        let mut epoch = epoch_after([&self.found, &state], &self.lacking)?;
        epoch.number = self.next_epoch()?;
        state.term = state.term.max(self.found.term);
        state.records.apply([Halt::end(), Write::Delete(NEXT_EPOCH.to_owned())]);
        let epoch = epoch.directly_after(&*bucket, &self.found).await?.ok_or_else(overtaken)?;
        // Only the log says whose epoch it is: an answer may be lost, and the name is free again once a leader has trimmed it.
        let is_own = async || {
            let written = epoch.begin(&*bucket, state.clone()).await;
            let is_there = Follower::new(bucket.clone()).look().await?.is_some_and(|state| epoch.is_that_of(state));
            if is_there { Ok(true) } else { written.map(|_| false) }
        };
        loop {
            match is_own().await {
                Ok(is_own) => return is_own.then_some(()).ok_or_else(overtaken),
                Err(_) if began.elapsed() < PATIENCE => sleep(LOOK_GAP).await,
                Err(error) => {
                    let help = "Run it again only if the controllers still say that the farm is being restored";
                    return Err(error
                        .kind
                        .because(format!("{error}. The restore may have ended all the same. {help}")));
                }
            }
        }
    }

    /// Deletes the objects that were added, and leaves the farm as it was found.
    pub async fn lift(self, added: Vec<String>) -> Result<()> {
        let (objects, (appender, writer)) = (self.objects, self.term);
        let (lease, lifting) = (appender.lease(), self.lifting);
        let undo = async {
            let delete = async |name: String| objects.delete_named(&lease, &name).await;
            stream::iter(added).map(Ok).try_for_each_concurrent(super::OBJECTS_AT_ONCE, delete).await?;
            appender.write(if self.stands_in { Vec::new() } else { lifting });
            appender.check_store().await
        };
        tokio::select! { undone = undo => undone?, Err(error) = writer.run_untrimmed() => return Err(error) }
        if self.stands_in { Epoch::withdraw(&*objects.state(), &self.found).await } else { Ok(()) }
    }
}
