//! Telling of a failure, before anything can happen to the shard that would hide it.

use super::{Books, Turns, handle::PartEndpoint};
use lockstep_api::link::Failed;
use lockstep_record::{Cause, Failure, recording::replace};
use lockstep_world::Ending;
use std::io;

/// In a shard's folder, as JSON, for the next agent if this one reaches no leader. The number is the version of its format.
pub const FAILURE_FILE: &str = ".failure-1";
/// A failure is stored in the farm's log, and must fit on the link.
const MOST_MISSED_BYTES: usize = 64 << 10;

/// It does nothing unless this is the shard's first failure. An error says that its members' files had been altered, so
/// that the failure may be the host's.
pub(super) fn tell(books: &Books, turns: &Turns, endpoint: &PartEndpoint, ending: Ending) -> io::Result<()> {
    let cause = ending.cause.filter(|cause| cause.outcome().is_failure() && endpoint.mailbox.failed.get().is_none());
    let Some(cause) = cause else { return Ok(()) };
    turns.check_files()?;
    let (world, reason) = (&books.world, ending.reason.unwrap_or_default());
    let culprit = ending.culprit.map(|index| world.plan.names[usize::from(index)].clone());
    let (lookups, mut room) = (books.recorder.lookups(), MOST_MISSED_BYTES);
    // A recording hides files on purpose.
    let hidden = lookups.hidden.iter().filter(|_| world.plan.episode.follow.is_none());
    let fits = |path: &&String| room.checked_sub(path.len()).map(|left| room = left).is_some();
    let missed = lookups.absent.iter().chain(hidden).filter(fits).cloned().collect();
    let failure = Failure { cause, reason, culprit, clock_ns: books.now_ns(), setup_ns: world.setup_ns(), missed };
    let failed = endpoint.mailbox.failed.get_or_init(|| Failed::new(failure, lookups));
    endpoint.state.send_modify(|_| {});
    // The disk may be full.
    let _ = replace(&books.output.folder.join(FAILURE_FILE), &serde_json::to_vec(&failed.failure)?);
    Ok(())
}

/// A batch's run that has failed ends only once its histories are checked, which may take long.
pub(super) fn tell_early(books: &Books, turns: &Turns, endpoint: &PartEndpoint) -> io::Result<()> {
    let world = &books.world;
    if world.plan.steered || !world.plan.episode.has_verdict() || world.first_failure().is_none() {
        return Ok(());
    }
    let at_limit = world.ending(u64::MAX).filter(|it| matches!(it.cause, Some(Cause::Exited | Cause::Assertion)));
    at_limit.map_or(Ok(()), |ending| tell(books, turns, endpoint, ending))
}
