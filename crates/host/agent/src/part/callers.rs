//! Outside clients (*callers* in the code): their commands, their leases, and what they wait for.

use super::{
    Books, Flow, Turns,
    books::{Waiter, lack_of_room},
    handle::{ChannelAct, ForkRequest, OpenRequest, PartEndpoint, Request, Responder},
    moving::FenceRequest,
    real_ns,
};
use crate::{Answer, ChannelInput, ChannelOutput, ChannelTarget, Command, Error, MemberState};
use lockstep_api::link::{PartMember, PartStatus};
use lockstep_device::NEVER;
use lockstep_episode::limits::MAX_COMMAND_BYTES;
use lockstep_record::{Cause, FaultSource};
use lockstep_world::{StopReason, World};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

/// Leases and channels together, in one shard.
const MAX_CALLERS: usize = 4096;
/// So that a flood of requests cannot keep guests from their turns.
const REQUESTS_PER_ROUND: usize = 64;

#[derive(Default)]
pub struct Callers {
    leases: BTreeMap<u64, Lease>,
    /// The holds that a paused cluster was asked to run for. Each holds until the cluster has heard of its end.
    visitors: BTreeSet<u64>,
    /// Those that wait for the barrier to grant a hold.
    entering: Vec<Entering>,
    /// Those that wait for this shard to reach the fork's stop.
    forks: Vec<ForkRequest>,
    /// Those that wait for a step to end.
    stages: Vec<super::handle::StageStop>,
    /// Those that wait for it to reach a stop, to have its status there.
    early: Vec<(u64, Responder<Answer>)>,
    /// Those that wait to be told the cluster's reading, with their holds. A shard that is bound by its vote may be far
    /// behind.
    unread: Vec<(u64, AtReading, Responder<Answer>)>,
    /// Those that have ended a hold, and wait for a check of the members' files to begin.
    unchecked: Vec<Release>,
    /// Those that share the check that is under way. There is one at a time, so a crowd of them stalls nothing.
    in_check: Vec<Release>,
    /// Nothing that came after it has been taken.
    pub fence: Option<Box<FenceRequest>>,
    last_id: u64,
    /// The status at the cluster's pause, for as long as it runs for nothing but visitors.
    at_pause: Option<PartStatus>,
    /// The latest orders to resume, newest first.
    obeyed: VecDeque<u64>,
}

/// What becomes of a hold once its client has been told the reading.
enum AtReading {
    /// It ends at once if nobody hears of it.
    Begins,
    GoesOn,
    Ends,
    /// There is none.
    IsTold,
}

#[derive(Clone, Serialize, Deserialize)]
struct Lease {
    /// It keeps the cluster still for a fork. Otherwise it is a hold.
    is_fork_stop: bool,
    /// It lets a cluster warp that a client has sent on to some time.
    yields: bool,
    /// As it was last granted or renewed.
    lease_ms: u64,
    #[serde(skip)]
    expiry_real_ns: u64,
}

/// The holds on a shard that is moving.
#[derive(Serialize, Deserialize)]
pub struct Holds {
    leases: BTreeMap<u64, Lease>,
    visitors: BTreeSet<u64>,
    last_id: u64,
    at_pause: Option<PartStatus>,
    obeyed: VecDeque<u64>,
}

impl Holds {
    pub fn leases_ms(&self) -> Vec<(u64, u64)> {
        self.leases.iter().map(|(id, lease)| (*id, lease.lease_ms)).collect()
    }
}

/// The end of a hold. What its client saw may rest on any member's files, so it holds on until those are found whole.
pub struct Release {
    clock_ns: u64,
    answer: Responder<Answer>,
}

impl Release {
    pub fn confirm(self) {
        let _ = self.answer.send(Ok(Answer::At { clock_ns: self.clock_ns }));
    }
}

enum Entering {
    Hold { lease_ms: u64, yields: bool, answer: Responder<Answer> },
    Channel { slot: usize, to: ChannelTarget, visits: bool, answer: Responder<(ChannelInput, ChannelOutput)> },
}

pub(super) fn expiry_after(lease_ms: u64) -> u64 {
    real_ns().saturating_add(lease_ms.saturating_mul(1_000_000))
}

/// A hold's number among visitors, which no channel has.
fn as_channel(lease: u64) -> u64 {
    u64::MAX - lease
}

fn refused<T>(why: impl Into<String>) -> Result<T, Error> {
    Err(Error::Refused(why.into()))
}

fn crowded<T>() -> Result<T, Error> {
    refused(format!("the cluster already has {MAX_CALLERS} holds and connections"))
}

fn book_fork_stop(books: &mut Books, at_ns: u64, lease_ms: u64, answer: Responder<Answer>) {
    let (when, forker) = (super::books::When::of_checkpoint(at_ns), Waiter::Forker { lease_ms, answer });
    books.stops.ask(&mut books.barrier, when, StopReason::ForkStop, Some(forker));
}

impl Callers {
    /// Books the stops at stages whose times are now known.
    pub fn book_stages(&mut self, books: &mut Books) {
        for stop in std::mem::take(&mut self.stages) {
            match books.world.stage_ns(stop.steps) {
                Some(at_ns) => book_fork_stop(books, at_ns, stop.lease_ms, stop.answer),
                None => self.stages.push(stop),
            }
        }
    }

    pub fn want_hold(&self, world: &World) -> bool {
        let holds = |lease: &Lease| !(lease.is_fork_stop || (lease.yields && world.control.until_ns().is_some()));
        !(self.entering.is_empty() && self.unchecked.is_empty() && self.in_check.is_empty())
            || self.visitors.iter().any(|visitor| !self.leases.contains_key(visitor))
            || self.leases.values().any(holds)
    }

    pub fn expiry_real_ns(&self) -> u64 {
        self.leases.values().map(|lease| lease.expiry_real_ns).fold(NEVER, u64::min)
    }

    pub fn lease_fork_stop(&mut self, lease: u64, lease_ms: u64, clock_ns: u64, answer: Responder<Answer>) {
        let heard = answer.send(Ok(Answer::Lease { lease, clock_ns })).is_ok();
        let expiry_real_ns = if heard { expiry_after(lease_ms) } else { 0 };
        self.leases.insert(lease, Lease { is_fork_stop: true, yields: false, lease_ms, expiry_real_ns });
    }

    fn begin_hold(&mut self, books: &mut Books, lease_ms: u64, yields: bool, answer: Responder<Answer>) {
        self.last_id += 1;
        if !books.world.control.paused && books.world.control.runs_only_for_visitors() {
            self.visit(books, self.last_id, None);
        }
        self.leases.insert(
            self.last_id,
            Lease { is_fork_stop: false, yields, lease_ms, expiry_real_ns: expiry_after(lease_ms) },
        );
        self.unread.push((self.last_id, AtReading::Begins, answer));
    }

    fn visit(&mut self, books: &mut Books, lease: u64, waiter: Option<Waiter>) {
        self.visitors.insert(lease);
        books.ask(StopReason::Visit { channel: as_channel(lease) }, waiter);
    }

    /// The cluster has heard of this hold's end, and is paused again if it ran for nothing else.
    pub fn has_left(&mut self, lease: u64, clock_ns: u64, answer: Option<Responder<Answer>>) {
        self.visitors.remove(&lease);
        self.unchecked.extend(answer.map(|answer| Release { clock_ns, answer }));
    }

    /// Every shard has found its files whole.
    pub fn end_check(&mut self, books: &mut Books) -> Flow {
        books.log.flush()?;
        self.in_check.drain(..).for_each(Release::confirm);
        Ok(())
    }

    /// Those that still wait as the shard ends.
    pub fn take_releases(&mut self) -> Vec<Release> {
        self.in_check.drain(..).chain(self.unchecked.drain(..)).collect()
    }

    /// Call it at the end of each stop. A pause or a resume at that stop makes any pause a new one.
    pub fn note_pause(&mut self, books: &Books, clock_ns: u64, is_new: bool) {
        let earlier = self.at_pause.take().filter(|_| !is_new);
        if books.world.control.runs_only_for_visitors() {
            self.at_pause = earlier.or_else(|| Some(PartStatus { paused: true, clock_ns, ..status(books) }));
        }
    }

    fn is_hold(&self, lease: u64) -> bool {
        self.leases.get(&lease).is_some_and(|lease| !lease.is_fork_stop)
    }

    /// Answers about holds if this shard has the present reading, and returns whether any client still waits for that.
    pub fn tell_reading(&mut self, books: &mut Books) -> bool {
        let clock_ns = books.now_ns();
        if !books.barrier.is_awake() {
            self.unread.retain(|(_, then, answer)| !matches!(then, AtReading::GoesOn) || !answer.is_closed());
            return !self.unread.is_empty();
        }
        for (lease, then, answer) in mem::take(&mut self.unread) {
            let reply = match then {
                AtReading::Ends => {
                    self.release(books, lease, Some(answer));
                    continue;
                }
                AtReading::IsTold => Ok(Answer::At { clock_ns }),
                _ if self.is_hold(lease) => Ok(Answer::Lease { lease, clock_ns }),
                _ => Err(Error::LeaseLost),
            };
            if answer.send(reply).is_err() && matches!(then, AtReading::Begins) {
                self.release(books, lease, None);
            }
        }
        false
    }

    pub fn renew(&mut self, lease: u64, lease_ms: u64) -> Result<(), Error> {
        let lease = self.leases.get_mut(&lease).ok_or(Error::LeaseLost)?;
        (lease.lease_ms, lease.expiry_real_ns) = (lease_ms, expiry_after(lease_ms));
        Ok(())
    }

    /// Leaves the end of a fork stop to a move, unless that would lose something that a client has asked for.
    pub fn give_way_to_move(&mut self, books: &Books, fork_stop: u64) -> Result<(), Error> {
        let control = &books.world.control;
        if !control.has_fork_stop(fork_stop) || books.world.plan.part == 0 && !self.leases.contains_key(&fork_stop) {
            return Err(Error::LeaseLost);
        }
        let waiting =
            [self.entering.len(), self.early.len(), self.unread.len(), self.unchecked.len(), self.in_check.len()];
        if waiting != [0; 5]
            || !control.is_committed()
            || books.channels.count() > 0
            || books.stops.has_callers()
            || self.leases.iter().any(|(id, lease)| lease.is_fork_stop && *id != fork_stop)
        {
            return refused("it is busy with a client's request");
        }
        self.leases.remove(&fork_stop);
        Ok(())
    }

    pub fn holds(&self) -> Holds {
        let (leases, visitors, at_pause) = (self.leases.clone(), self.visitors.clone(), self.at_pause.clone());
        Holds { leases, visitors, last_id: self.last_id, at_pause, obeyed: self.obeyed.clone() }
    }

    pub fn take_over(&mut self, holds: Holds) {
        Holds {
            leases: self.leases,
            visitors: self.visitors,
            last_id: self.last_id,
            at_pause: self.at_pause,
            obeyed: self.obeyed,
        } = holds;
    }

    /// The leader has answered renewals while the shard was fenced.
    pub fn restart_holds(&mut self) {
        self.leases.values_mut().for_each(|lease| lease.expiry_real_ns = expiry_after(lease.lease_ms));
    }

    fn is_crowded(&self, books: &Books) -> bool {
        self.leases.len() + books.channels.count() + self.entering.len() >= MAX_CALLERS
    }

    /// Returns whether there were any, since more may then be waiting.
    pub fn take_requests(&mut self, books: &mut Books, turns: &mut Turns, endpoint: &PartEndpoint) -> Flow<bool> {
        let mut any = false;
        for request in endpoint.requests.try_iter().take(REQUESTS_PER_ROUND) {
            any = true;
            match request {
                Request::Command(command, answer) => self.obey(books, turns, command, answer)?,
                Request::ForkStopAt { at_ns, lease_ms, answer } => book_fork_stop(books, at_ns, lease_ms, answer),
                Request::ForkStopAtStage(stop) => self.stages.push(stop),
                Request::Fork(fork) => self.forks.push(fork),
                Request::Open(open) if books.world.plan.part == 0 => self.knock(books, open),
                // Shard 0 may have told this client of a resume or a restart that this shard has yet to hear of.
                Request::Open(open) => books.ask(StopReason::Tick, Some(Waiter::Opener(open))),
                Request::Extract(request) => books.ask_after_check(Waiter::Extractor(request)),
                Request::Channel { channel, act } => {
                    if matches!(act, ChannelAct::Input(_) | ChannelAct::InputEnd)
                        && books.channels.is_visiting_connection(channel)
                        && books.world.control.needs_visit(books.world.plan.part, channel)
                    {
                        visit_for(books, channel);
                    }
                    books.channels.act(&mut books.world, channel, act);
                }
                Request::Fence(request) => {
                    self.fence = Some(request);
                    break;
                }
                Request::WriteOut(answer) => drop(answer.send(books.write_out_if_room()?.map_err(Error::unwritten))),
                Request::NoteCheckpoint { run, answer } => {
                    books.recorder.note_checkpoint(run);
                    let _ = answer.send(Ok(books.world.as_it_ran(&books.recorder.submitted)));
                }
                Request::Reading(answer) => self.unread.push((0, AtReading::IsTold, answer)),
            }
        }
        Ok(any)
    }

    fn obey(&mut self, books: &mut Books, turns: &mut Turns, command: Command, answer: Responder<Answer>) -> Flow {
        let clock_ns = books.barrier.now_ns();
        let reply = match command {
            Command::Pause => return stop_for(books, StopReason::Pause, Waiter::Caller(answer)),
            Command::Resume { until_ns } => {
                return stop_for(books, StopReason::Resume { until_ns }, Waiter::Caller(answer));
            }
            // Its first try may still be on its way to a stop.
            Command::ResumeOnce { order, .. } if self.obeyed.contains(&order) => {
                return stop_for(books, StopReason::Tick, Waiter::Caller(answer));
            }
            Command::ResumeOnce { order, until_ns } => {
                self.obeyed.push_front(order);
                self.obeyed.truncate(MAX_CALLERS);
                return self.obey(books, turns, Command::Resume { until_ns }, answer);
            }
            Command::Commit { resume } => {
                return stop_for(books, StopReason::Commit { resume }, Waiter::Caller(answer));
            }
            Command::CutOff { reason } => {
                return stop_for(books, StopReason::CutOff(Cause::Cancelled, reason), Waiter::Caller(answer));
            }
            Command::ForkStop { lease_ms } => {
                return stop_for(books, StopReason::ForkStop, Waiter::Forker { lease_ms, answer });
            }
            Command::Fault(line) => {
                match Vec::from_iter(line.faults_at(0))
                    .iter()
                    .try_for_each(|it| books.world.check_fault(it).map_err(Error::Refused))
                {
                    Ok(()) => {
                        return stop_for(books, StopReason::Fault(line, FaultSource::Caller), Waiter::Caller(answer));
                    }
                    Err(error) => Err(error),
                }
            }
            Command::Hold { .. } if self.is_crowded(books) => crowded(),
            Command::Hold { lease_ms, yields } => {
                self.entering.push(Entering::Hold { lease_ms, yields, answer });
                return Ok(());
            }
            Command::Renew { lease, lease_ms } => match self.renew(lease, lease_ms) {
                Ok(()) if self.is_hold(lease) => {
                    self.unread.push((lease, AtReading::GoesOn, answer));
                    return Ok(());
                }
                renewed => renewed.map(|()| Answer::Lease { lease, clock_ns }),
            },
            Command::Release { lease } if self.is_hold(lease) => {
                self.unread.push((lease, AtReading::Ends, answer));
                return Ok(());
            }
            Command::Release { lease } => {
                self.release(books, lease, Some(answer));
                return Ok(());
            }
            Command::RunFor { lease } if !self.is_hold(lease) => Err(Error::LeaseLost),
            Command::RunFor { lease } if books.world.plan.steered => {
                self.visit(books, lease, Some(Waiter::Caller(answer)));
                return Ok(());
            }
            Command::RunFor { .. } => Ok(Answer::At { clock_ns }),
            Command::StatusAt { lease } if lease > books.world.control.last_fork_stop() => {
                self.early.push((lease, answer));
                return Ok(());
            }
            Command::Status | Command::StatusAt { .. } => {
                Ok(Answer::Status(books.write_out_if_cheap().map(|()| status(books))?))
            }
            Command::StatusAtPause => {
                self.at_pause.clone().map_or_else(|| refused("the cluster is running"), |it| Ok(Answer::Status(it)))
            }
            Command::SaveRecording if books.world.control.paused => {
                turns.settle_bursts(books)?;
                let saved = lack_of_room(books.recorder.save(&books.world, &books.output.folder, clock_ns, None))?;
                saved.map(|()| Answer::Done).map_err(Error::unwritten)
            }
            Command::SaveRecording => refused("the cluster is running: pause it first"),
            Command::Record => {
                let mut record = books.write_out_if_cheap().map(|()| books.snapshot())?;
                record.first_failure = books.world.first_failure();
                record.missed_faults = books.world.missed_faults(clock_ns);
                record.first_missed_fault = record.missed_faults.first().cloned();
                record.unmet_needs = Some(books.world.unmet_needs());
                record.crash_loop = books.world.crash_loop();
                record.first_unchecked = books.world.first_unchecked(clock_ns);
                Ok(Answer::Record(Box::new(record)))
            }
        };
        let _ = answer.send(reply);
        Ok(())
    }

    fn release(&mut self, books: &mut Books, lease: u64, answer: Option<Responder<Answer>>) {
        let ended = self.leases.remove(&lease).ok_or(Error::LeaseLost);
        match ended {
            Ok(Lease { is_fork_stop: true, .. }) => books.ask(StopReason::EndForkStop { id: lease }, None),
            Ok(_) if self.visitors.contains(&lease) => {
                let (channel, waiter) = (as_channel(lease), Waiter::Releaser { lease, answer });
                return books.ask(StopReason::Leave { channel }, Some(waiter));
            }
            Ok(_) => return self.has_left(lease, books.now_ns(), answer),
            Err(_) => {}
        }
        if let Some(answer) = answer {
            let _ = answer.send(ended.map(|_| Answer::At { clock_ns: books.now_ns() }));
        }
    }

    /// Ends a lease that has run out, and returns whether there was one. Until then it holds, so it can be renewed.
    pub fn expire_leases(&mut self, books: &mut Books, real_ns: u64) -> bool {
        let expired = self.leases.iter().find(|(_, lease)| lease.expiry_real_ns <= real_ns).map(|(id, _)| *id);
        expired.inspect(|&id| self.release(books, id, None)).is_some()
    }

    pub fn knock(&mut self, books: &mut Books, OpenRequest { member, to, visits, answer }: OpenRequest) {
        if books.recorder.is_following() {
            return books
                .ask(StopReason::StopFollowing, Some(Waiter::Opener(OpenRequest { member, to, visits, answer })));
        }
        // Right after the start, a member that boots at once may not have been reached yet.
        books.world.slot_of(member).into_iter().for_each(|slot| books.world.boot_if_due(slot, books.barrier.now_ns()));
        match self.admit(books, member, &to) {
            Ok(slot) => {
                let how = if matches!(to, ChannelTarget::Connect { .. }) { "forward" } else { "exec" };
                let reason = format!("a client reached into {} with `{how}`", books.world.members[slot].record.name);
                books.recorder.bar(books.barrier.now_ns(), reason);
                self.entering.push(Entering::Channel { slot, to, visits, answer });
            }
            Err(error) => drop(answer.send(Err(error))),
        }
    }

    fn admit(&self, books: &Books, member: u16, to: &ChannelTarget) -> Result<usize, Error> {
        let Some(slot) = books.world.slot_of(member) else { return refused("the member is not on this host") };
        let name = &books.world.members[slot].record.name;
        let text_bytes = match to {
            ChannelTarget::Exec { command } => command.iter().map(|word| word.len() + 1).sum(),
            ChannelTarget::Connect { .. } => 0,
            ChannelTarget::ReadFiles { path } => path.len(),
        };
        match (books.world.members[slot].state(), to) {
            _ if text_bytes > MAX_COMMAND_BYTES => refused(format!("the command is over {MAX_COMMAND_BYTES} bytes")),
            _ if self.is_crowded(books) => crowded(),
            (MemberState::Waiting, _) => refused(format!("{name} has not started yet")),
            (MemberState::Off, ChannelTarget::Exec { .. } | ChannelTarget::Connect { .. }) => {
                refused(format!("{name} is powered off"))
            }
            // A client's connection waits, as it would for a stopped machine.
            (_, ChannelTarget::Connect { .. }) => Ok(slot),
            (MemberState::Frozen, _) => refused(format!("{name} is frozen: thaw it first")),
            _ if books.world.control.paused && !books.world.plan.steered => {
                refused("its batch has paused the cluster, to fork it or to let another run")
            }
            _ => Ok(slot),
        }
    }

    /// Serves clients whose wait is over, and returns whether there were any.
    pub fn serve_waiting(&mut self, books: &mut Books, turns: &mut Turns) -> Flow<bool> {
        let enter = (!self.entering.is_empty() || books.channels.is_any_waking()) && books.barrier.hold_granted();
        if enter {
            // No warp comes while they are in, so all that they can learn depends only on these.
            books.log.flush()?;
            books.channels.finish_waking();
            for entering in mem::take(&mut self.entering) {
                match entering {
                    Entering::Hold { lease_ms, yields, answer } => self.begin_hold(books, lease_ms, yields, answer),
                    Entering::Channel { slot, to, visits, answer } => {
                        let (channel, ends) = books.channels.open(&mut books.world, slot, to, visits);
                        if visits && books.world.control.runs_only_for_visitors() {
                            visit_for(books, channel);
                        }
                        let _ = answer.send(Ok(ends));
                    }
                }
            }
        }
        if let Some((channel, needs_check)) = books.channels.leavers.pop() {
            if needs_check {
                books.ask(StopReason::Leave { channel }, None);
                books.ask_after_check(Waiter::Leaver { channel });
            } else {
                books.ask(StopReason::Leave { channel }, Some(Waiter::Leaver { channel }));
            }
            return Ok(true);
        }
        if self.in_check.is_empty() && !self.unchecked.is_empty() {
            self.in_check = mem::take(&mut self.unchecked);
            if books.world.plan.is_spread() {
                books.ask_after_check(Waiter::Releases);
            } else {
                turns.check_files()?;
                self.end_check(books)?;
            }
            return Ok(true);
        }
        let last_fork_stop = books.world.control.last_fork_stop();
        if let Some(ready) =
            self.early.iter().position(|(lease, answer)| *lease <= last_fork_stop || answer.is_closed())
        {
            let (_, answer) = self.early.swap_remove(ready);
            return self.obey(books, turns, Command::Status, answer).map(|()| true);
        }
        Ok(enter)
    }

    /// A fork whose stop this shard has reached, or whose client is gone.
    pub fn next_fork(&mut self, world: &World) -> Option<ForkRequest> {
        let ready = |fork: &ForkRequest| fork.lease <= world.control.last_fork_stop() || fork.is_abandoned();
        self.forks.iter().position(ready).map(|position| self.forks.remove(position))
    }
}

/// Asks a paused cluster to run until this channel ends.
fn visit_for(books: &mut Books, channel: u64) {
    if books.world.plan.steered {
        books.channels.visitors.insert(channel);
        books.ask(StopReason::Visit { channel }, None);
    }
}

fn stop_for(books: &mut Books, reason: StopReason, waiter: Waiter) -> Flow {
    books.ask(reason, Some(waiter));
    Ok(())
}

fn status(books: &Books) -> PartStatus {
    let position = books.barrier.position();
    let members = books.world.members.iter().map(|member| PartMember {
        index: member.record.index,
        state: member.state(),
        exit_code: member.record.exit_code,
        offset_ns: position.offset_ns,
        moved_to: books.world.moved_to(member.record.index),
    });
    PartStatus {
        paused: books.world.control.paused,
        clock_ns: position.now_ns,
        warps: position.seq,
        offset_ns: position.offset_ns,
        members: members.collect(),
        checked_only_to_ns: books.recorder.checked_only_to_ns(),
    }
}
