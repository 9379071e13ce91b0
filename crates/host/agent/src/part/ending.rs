//! The end of a shard: its results, its last files and its record.

use super::{
    Books, Flow, PartRunner, Peering, Turns,
    books::Farewell,
    callers::Release,
    deadline::Deadline,
    evidence::Inquiry,
    failing,
    fork::Fork,
    handle::{ChannelAct, PartEndpoint, Request},
};
use crate::{Answer, ChannelEvent, ChannelTarget, Command, State, capture::Results};
use lockstep_record::{Cause, Outcome, Record, hang, signs};
use lockstep_world::Ending;
use std::{io, sync::atomic::Ordering};

/// A kernel that takes this many turns in a row to read files without a word is stuck.
const MAX_SILENT_TURNS: u32 = 1000;

impl PartRunner {
    pub(super) fn end(mut self, mut ending: Ending, endpoint: &PartEndpoint) {
        let Self { host, books, turns, peering, upkeep, callers } = &mut self;
        endpoint.mailbox.deadline.meet();
        let _ = turns.seating.urgency.relax();
        // A line that only the end cuts short is no fault of its writer.
        let first_unchecked = books.world.first_unchecked(books.now_ns());
        let (mut inquiry, mut spoiled) = (None, false);
        if ending.outcome != Outcome::ClusterFailed {
            // Peers need the stop that ended the cluster. One that has gone since cannot change the verdict.
            let _ = peering.send(&mut books.barrier);
            // Another shard's failure may rest on this one's files.
            let checked = if books.world.plan.is_spread() { turns.check_files() } else { Ok(()) };
            let settled = books.world.settle(ending.clone());
            if let Err(error) = checked.and_then(|()| failing::tell(books, turns, endpoint, settled)) {
                (ending, spoiled) = (error.into(), true);
            }
        }
        if ending.outcome != Outcome::ClusterFailed {
            let source = Fork { host, books, turns, cancelled: &endpoint.mailbox.removed };
            let finished = Inquiry::fork(source, &ending, &endpoint.mailbox).and_then(|forked| {
                inquiry = forked;
                crate::hooks::ending_step("results");
                wind_down(books, turns, &endpoint.mailbox.deadline, endpoint.mailbox.failed.get().is_some())?;
                turns.check_files()?;
                // A member's last words can fail a run too.
                failing::tell(books, turns, endpoint, books.world.settle(ending.clone()))?;
                books.recorder.finish(&books.world, &books.output.folder, books.barrier.now_ns(), &ending)
            });
            ending = finished.err().unwrap_or(ending);
        } else if books.world.plan.steered {
            salvage(books, turns, &endpoint.mailbox.deadline, &ending);
        }
        let pending = books.world.pending(&ending);
        let is_at_limit = ending.outcome == Outcome::Timeout;
        ending = books.world.settle(ending);
        books.output.finish();
        // A verdict rests on the warps before it, so it does not leave unless they are durable.
        if let Err(error) = close_log(books).and_then(|()| books.write_out()).and_then(|()| books.output.check())
            && ending.outcome != Outcome::ClusterFailed
        {
            ending = error.into();
        }
        let _ = upkeep.set_running(books, turns, false);
        let mut record = Box::new(books.snapshot());
        for (own, member) in
            record.members.iter_mut().zip(&books.world.members).filter(|_| books.world.plan.episode.signs)
        {
            own.coverage = member.coverage.modules();
        }
        let read = match ending.outcome {
            _ if books.world.plan.episode.signs => {
                let cues = books.world.plan.episode.cues_in_cluster_time(record.setup_ns);
                signs::read_all(&books.output.folder, &mut record, signs::Focus::Cues(&cues))
            }
            Outcome::Pass | Outcome::Untried
                if pending.as_ref().is_none_or(|it| it.claims.iter().all(|it| it.culprit.is_none())) =>
            {
                Ok(())
            }
            _ => signs::read_complaints(&books.output.folder, &mut record),
        };
        let read = read.and_then(|()| if is_at_limit { hang::read(&books.output.folder, &mut record) } else { Ok(()) });
        if let Err(error) = read
            && ending.outcome != Outcome::ClusterFailed
        {
            ending = error.into();
        }
        (record.first_unchecked, record.spoiled) = (first_unchecked, spoiled);
        record.lookups = books.recorder.lookups();
        record.unmet_needs = Some(books.world.unmet_needs());
        record.pending = pending.filter(|_| ending.outcome != Outcome::ClusterFailed);
        record.culprit = ending.culprit.map(|index| books.world.plan.names[usize::from(index)].clone());
        (record.outcome, record.cause, record.reason) = (Some(ending.outcome), ending.cause, ending.reason);

        let (farewells, releases) = (books.channels.take_farewells(), callers.take_releases());
        let parting = Some((self.into_peering(), farewells, releases));
        let parting = parting.filter(|_| ending.outcome != Outcome::ClusterFailed);
        if let Some(inquiry) = inquiry.filter(|_| ending.outcome.is_failure()) {
            crate::hooks::ending_step("evidence");
            inquiry.carry_out(&mut record, |record| {
                endpoint.mailbox.deadline.is_cancelled() || !answer_with(Some(record), endpoint)
            });
        }
        endpoint.mailbox.gauges.memory_bytes.store(0, Ordering::Relaxed);
        endpoint.state.send_replace(State::Ended(record));
        if let Some((peering, farewells, releases)) = parting {
            // What these clients are to hear may rest on other shards' files, and a goodbye shows that those were whole.
            let has_callers = !(farewells.is_empty() && releases.is_empty());
            if peering.close(|| answer_unless_removed(endpoint) && has_callers) {
                farewells.into_iter().for_each(Farewell::say);
                releases.into_iter().for_each(Release::confirm);
            }
        }
        while answer_unless_removed(endpoint) {
            endpoint.mailbox.sleep([], None);
        }
    }

    /// Lets go of the guests, and of all else that an ended shard does not need.
    fn into_peering(self) -> Peering {
        self.peering
    }
}

/// Deals with the requests that an ended shard has got, and returns whether it is still wanted.
fn answer_unless_removed(endpoint: &PartEndpoint) -> bool {
    match &*endpoint.state.borrow() {
        State::Ended(record) => answer_with(Some(record), endpoint),
        _ => answer_with(None, endpoint),
    }
}

fn answer_with(record: Option<&Record>, endpoint: &PartEndpoint) -> bool {
    for request in endpoint.requests.try_iter() {
        if let (Request::Command(Command::Record, answer), Some(record)) = (request, record) {
            let _ = answer.send(Ok(Answer::Record(Box::new(record.clone()))));
        }
    }
    !endpoint.mailbox.removed.load(Ordering::Relaxed)
}

/// A failure can come between a warp and its logging, and the log is whole only with it.
fn close_log(books: &mut Books) -> io::Result<()> {
    while books.next_event()?.is_some() {}
    books.log.close()
}

/// Hears each member's last words, and collects its results. A run that has failed does without those that its host
/// cannot store, since no other attempt would give them.
fn wind_down(books: &mut Books, turns: &mut Turns, deadline: &Deadline, has_failed: bool) -> Flow {
    let now_ns = books.barrier.now_ns();
    for slot in 0..books.world.members.len() {
        if !books.world.members[slot].has_booted {
            continue;
        }
        books.world.members[slot].halt(now_ns);
        deadline.bound(|| turns.await_power_off(books, slot))?;
        let plan = books.world.plan.clone();
        let spec = &books.world.machine(slot).clone();
        let folder = books.output.folder.join(super::RESULTS_FOLDER).join(&spec.name);
        let mut results = Results::new(folder.clone(), has_failed);
        for path in &spec.results {
            books.log.flush()?;
            if let Err(why) = collect(books, turns, deadline, slot, path, &mut results)? {
                books.world.members[slot].add_notice(now_ns, &format!("{path} was not collected in full: {why}"));
            }
        }
        if let [first, more @ ..] = &super::old_reports::remove(&folder, spec, &plan.episode)?[..] {
            let more = if more.is_empty() { String::new() } else { format!(", like {} more", more.len()) };
            let why = "it is a JUnit file that the member booted with";
            books.world.members[slot]
                .add_notice(now_ns, &format!("{} was not collected{more}: {why}", first.display()));
        }
        books.recorder.record_results(&books.world, slot, results.digest())?;
    }
    Ok(())
}

/// A client's cluster cannot run again, so a shard that has only lost a peer still collects its members' results. Any other
/// says that it has not.
fn salvage(books: &mut Books, turns: &mut Turns, deadline: &Deadline, ending: &Ending) {
    let Some(slot) = (0..books.world.members.len()).find(|slot| !books.world.machine(*slot).results.is_empty()) else {
        return;
    };
    let is_whole = ending.cause == Some(Cause::LostPeer);
    let collected = if is_whole { wind_down(books, turns, deadline, true) } else { Err(ending.clone()) };
    if let Err(Ending { reason, .. }) = collected {
        let (now_ns, why) = (books.now_ns(), reason.unwrap_or_default());
        books.world.members[slot].add_notice(now_ns, &format!("`results` were not collected in full: {why}"));
    }
}

fn collect(
    books: &mut Books,
    turns: &mut Turns,
    deadline: &Deadline,
    slot: usize,
    path: &str,
    results: &mut Results,
) -> Flow<Result<(), String>> {
    let (id, (_input, mut output)) =
        books.channels.open(&mut books.world, slot, ChannelTarget::ReadFiles { path: path.to_owned() }, false);
    let mut silent_turns = 0;
    let result = loop {
        let stored = match output.events.try_recv() {
            Ok(ChannelEvent::Closed(result)) => break result.map(drop),
            Ok(ChannelEvent::Exited(_) | ChannelEvent::Cut(_)) => break Err("its kernel answered amiss".to_owned()),
            Ok(ChannelEvent::File { path }) => results.begin(&path),
            Ok(ChannelEvent::Output { bytes, .. }) => {
                books.channels.act(&mut books.world, id, ChannelAct::Taken(bytes.len() as u32));
                results.write(&bytes)
            }
            Err(_) if silent_turns == MAX_SILENT_TURNS => break Err("its kernel did not answer".to_owned()),
            Err(_) => {
                silent_turns += 1;
                deadline.bound(|| turns.still_turn(books, slot))?;
                continue;
            }
        };
        silent_turns = 0;
        match stored {
            Err(error) if Results::is_guests_doing(&error) => break Err(error.to_string()),
            stored => stored?,
        }
    };
    books.channels.act(&mut books.world, id, ChannelAct::Close(String::new()));
    results.end(result.is_ok())?;
    Ok(results.take_left_out().map_or(result, |error| Err(format!("its host could not store a file: {error}"))))
}
