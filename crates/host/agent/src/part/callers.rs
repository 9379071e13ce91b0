//! Outside callers: their commands, leases and channels.

use super::{
    Flow, PartRunner,
    handle::{ChannelAct, ForkRequest, OpenRequest, PartEndpoint, Request, Responder},
    outbox::stream_of,
    real_ns,
    stops::Waiter,
    world::StopReason,
};
use crate::{
    Answer, ChannelInput, ChannelOutput, ChannelTarget, Command, Error, MemberState,
    capture::Archive,
    channel::{Channel, Overdrawn},
};
use lockstep_device::{FromGuest, NEVER, ToGuest};
use lockstep_episode::limits::MAX_COMMAND_BYTES;
use lockstep_record::FaultSource;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

/// Leases and channels together, in one part.
const MAX_CALLERS: usize = 4096;
/// So that a flood of requests cannot keep guests from their turns.
const REQUESTS_PER_ROUND: usize = 64;

#[derive(Default)]
pub(super) struct Callers {
    leases: BTreeMap<u64, Lease>,
    pub channels: BTreeMap<u64, Channel>,
    /// The channels that a paused cluster was asked to run for. Each holds until the cluster has heard of its end.
    pub visitors: BTreeSet<u64>,
    /// Visitors that have ended, and have yet to say so.
    leavers: Vec<(u64, Farewell)>,
    /// Those that wait for the barrier to grant a hold.
    entering: Vec<Entering>,
    /// Those that wait for this part to reach the fork's stop.
    pub forks: Vec<ForkRequest>,
    /// Those that wait for it to reach a stop, to have its status there.
    early: Vec<(u64, Responder<Answer>)>,
    /// The files that one is copying out.
    pub archive: Option<Archive>,
    pub last_id: u64,
}

/// Tells a caller how its channel ended, when this is dropped.
pub(super) struct Farewell(Channel, Result<i32, String>);

impl Drop for Farewell {
    fn drop(&mut self) {
        self.0.close(self.1.clone());
    }
}

struct Lease {
    /// It keeps the cluster still for a fork. Otherwise it is a hold.
    is_fork_stop: bool,
    expiry_real_ns: u64,
}

enum Entering {
    Hold { lease_ms: u64, answer: Responder<Answer> },
    Channel { slot: usize, to: ChannelTarget, answer: Responder<(ChannelInput, ChannelOutput)> },
}

pub(super) fn expiry_after(lease_ms: u64) -> u64 {
    real_ns().saturating_add(lease_ms.saturating_mul(1_000_000))
}

fn refused<T>(why: impl Into<String>) -> Result<T, Error> {
    Err(Error::Refused(why.into()))
}

fn crowded<T>() -> Result<T, Error> {
    refused(format!("the cluster already has {MAX_CALLERS} holds and connections"))
}

impl Callers {
    pub fn want_hold(&self) -> bool {
        !(self.entering.is_empty() && self.channels.is_empty() && self.visitors.is_empty())
            || self.leases.values().any(|lease| !lease.is_fork_stop)
    }

    pub fn expiry_real_ns(&self) -> u64 {
        self.leases.values().map(|lease| lease.expiry_real_ns).fold(NEVER, u64::min)
    }

    /// Grants a lease on this fork stop, or else on a hold.
    pub fn lease(&mut self, fork_stop: Option<u64>, lease_ms: u64, clock_ns: u64, answer: Responder<Answer>) {
        self.last_id += 1;
        let (lease, is_fork_stop) = (fork_stop.unwrap_or(self.last_id), fork_stop.is_some());
        let heard = answer.send(Ok(Answer::Lease { lease, clock_ns })).is_ok();
        self.leases
            .insert(lease, Lease { is_fork_stop, expiry_real_ns: if heard { expiry_after(lease_ms) } else { 0 } });
    }

    fn renew(&mut self, lease: u64, lease_ms: u64) -> Result<(), Error> {
        self.leases.get_mut(&lease).ok_or(Error::LeaseLost)?.expiry_real_ns = expiry_after(lease_ms);
        Ok(())
    }

    fn is_crowded(&self) -> bool {
        self.leases.len() + self.channels.len() + self.entering.len() >= MAX_CALLERS
    }

    /// Takes a guest's message about a channel. One for a channel that has just been closed is dropped.
    pub fn hear(&mut self, slot: usize, message: FromGuest) -> Result<(), Overdrawn> {
        let (FromGuest::ChannelOutput { channel: id, .. }
        | FromGuest::ChannelFile { channel: id, .. }
        | FromGuest::Credit { channel: id, .. }
        | FromGuest::Closed { channel: id, .. }) = message
        else {
            return Ok(());
        };
        let Some(channel) = self.channels.get_mut(&id).filter(|channel| channel.slot == slot) else { return Ok(()) };
        match message {
            FromGuest::ChannelOutput { stream, bytes, .. } => channel.output(stream_of(stream), bytes)?,
            FromGuest::ChannelFile { path, .. } => channel.file(path),
            FromGuest::Credit { bytes, .. } => channel.credit(bytes)?,
            FromGuest::Closed { result, .. } => self.close(id, result.map_err(str::to_owned)),
            _ => {}
        }
        Ok(())
    }

    pub fn close_channels_of(&mut self, slot: usize, why: &str) {
        let ids: Vec<_> = self.channels.iter().filter(|(_, channel)| channel.slot == slot).map(|(id, _)| *id).collect();
        ids.into_iter().for_each(|id| self.close(id, Err(why.to_owned())));
    }

    /// A visitor's caller hears last, so that it finds the cluster paused again.
    fn close(&mut self, id: u64, result: Result<i32, String>) {
        let farewell = self.channels.remove(&id).map(|channel| (id, Farewell(channel, result)));
        self.leavers.extend(farewell.filter(|_| self.visitors.contains(&id)));
    }
}

impl PartRunner {
    /// Returns whether there were any, since more may then be waiting.
    pub(super) fn take_requests(&mut self, endpoint: &PartEndpoint) -> Flow<bool> {
        let mut any = false;
        for request in endpoint.requests.try_iter().take(REQUESTS_PER_ROUND) {
            any = true;
            match request {
                Request::Command(command, answer) => self.obey(command, answer)?,
                Request::Fork(fork) => self.callers.forks.push(fork),
                Request::Open(open) if self.world.plan.part == 0 => self.knock(open),
                // Part 0 may have told this caller of a resume or a restart that this part has yet to hear of.
                Request::Open(open) => self.ask(StopReason::Tick, Some(Waiter::Opener(open))),
                Request::Extract(request) => self.ask(StopReason::Tick, Some(Waiter::Extractor(request))),
                Request::Channel { channel, act } => self.act_on_channel(channel, act),
            }
        }
        Ok(any)
    }

    fn obey(&mut self, command: Command, answer: Responder<Answer>) -> Flow {
        let clock_ns = self.barrier.now_ns();
        let reply = match command {
            Command::Pause => return self.stop_for(StopReason::Pause, Waiter::Caller(answer)),
            Command::Resume { until_ns } => {
                return self.stop_for(StopReason::Resume { until_ns }, Waiter::Caller(answer));
            }
            Command::Commit { resume } => return self.stop_for(StopReason::Commit { resume }, Waiter::Caller(answer)),
            Command::CutOff { reason } => return self.stop_for(StopReason::CutOff(reason), Waiter::Caller(answer)),
            Command::ForkStop { lease_ms } => {
                return self.stop_for(StopReason::ForkStop, Waiter::Forker { lease_ms, answer });
            }
            Command::Fault(actions) => match actions.iter().try_for_each(|action| self.world.check_fault(action)) {
                Ok(()) => {
                    return self.stop_for(StopReason::Fault(actions, FaultSource::Caller), Waiter::Caller(answer));
                }
                Err(error) => Err(error),
            },
            Command::Hold { .. } if self.callers.is_crowded() => crowded(),
            Command::Hold { lease_ms } => {
                self.callers.entering.push(Entering::Hold { lease_ms, answer });
                return Ok(());
            }
            Command::Renew { lease, lease_ms } => {
                self.callers.renew(lease, lease_ms).map(|()| Answer::Lease { lease, clock_ns })
            }
            Command::Release { lease } => self.release(lease).map(|()| Answer::At { clock_ns }),
            Command::StatusAt { lease } if lease > self.world.control.last_fork_stop() => {
                self.callers.early.push((lease, answer));
                return Ok(());
            }
            Command::Status | Command::StatusAt { .. } => Ok(Answer::Status(self.write_out().map(|()| self.status())?)),
            Command::SaveRecording if self.world.control.paused => {
                Ok(self.save_recording_so_far().map(|()| Answer::Done)?)
            }
            Command::SaveRecording => refused("the cluster is running: pause it first"),
            Command::Record => Ok(Answer::Record(Box::new(self.write_out().map(|()| self.snapshot())?))),
        };
        let _ = answer.send(reply);
        Ok(())
    }

    fn stop_for(&mut self, reason: StopReason, waiter: Waiter) -> Flow {
        self.ask(reason, Some(waiter));
        Ok(())
    }

    fn release(&mut self, lease: u64) -> Result<(), Error> {
        if self.callers.leases.remove(&lease).ok_or(Error::LeaseLost)?.is_fork_stop {
            self.ask(StopReason::EndForkStop { id: lease }, None);
        }
        Ok(())
    }

    /// Ends a lease that has run out, and returns whether there was one. Until then it holds, so it can be renewed.
    pub(super) fn expire_leases(&mut self, real_ns: u64) -> bool {
        let expired = self.callers.leases.iter().find(|(_, lease)| lease.expiry_real_ns <= real_ns).map(|(id, _)| *id);
        expired.is_some_and(|id| self.release(id).is_ok())
    }

    pub(super) fn knock(&mut self, OpenRequest { member, to, answer }: OpenRequest) {
        if self.recorder.is_following() {
            return self.ask(StopReason::StopFollowing, Some(Waiter::Opener(OpenRequest { member, to, answer })));
        }
        // Right after the start, a member that boots at once may not have been reached yet.
        self.world.slot_of(member).into_iter().for_each(|slot| self.world.boot_if_due(slot, self.barrier.now_ns()));
        match self.admit(member, &to) {
            Ok(slot) => {
                let how = if matches!(to, ChannelTarget::Connect { .. }) { "forward" } else { "exec" };
                let reason = format!("a caller reached into {} with `{how}`", self.world.members[slot].record.name);
                self.recorder.bar(self.barrier.now_ns(), reason);
                self.callers.entering.push(Entering::Channel { slot, to, answer });
            }
            Err(error) => drop(answer.send(Err(error))),
        }
    }

    fn admit(&self, member: u16, to: &ChannelTarget) -> Result<usize, Error> {
        let Some(slot) = self.world.slot_of(member) else { return refused("the member is not on this host") };
        let name = &self.world.members[slot].record.name;
        let text_bytes = match to {
            ChannelTarget::Exec { command } => command.iter().map(|word| word.len() + 1).sum(),
            ChannelTarget::Connect { .. } => 0,
            ChannelTarget::ReadFiles { path } => path.len(),
        };
        match (self.world.members[slot].state(), to) {
            _ if text_bytes > MAX_COMMAND_BYTES => refused(format!("the command is over {MAX_COMMAND_BYTES} bytes")),
            _ if self.callers.is_crowded() => crowded(),
            (MemberState::Waiting, _) => refused(format!("{name} has not started yet")),
            (MemberState::Off, ChannelTarget::Exec { .. } | ChannelTarget::Connect { .. }) => {
                refused(format!("{name} is powered off"))
            }
            // A client's connection waits, as it would for a stopped machine.
            (_, ChannelTarget::Connect { .. }) => Ok(slot),
            (MemberState::Frozen, _) => refused(format!("{name} is frozen: thaw it first")),
            _ if self.world.control.paused && !self.world.plan.steered => {
                refused("its batch has paused the cluster, to fork it")
            }
            _ => Ok(slot),
        }
    }

    /// Serves callers whose wait is over, and returns whether there were any.
    pub(super) fn serve_callers(&mut self) -> Flow<bool> {
        let enter = !self.callers.entering.is_empty() && self.barrier.hold_granted();
        if enter {
            // No warp comes while they are in, so all that they can learn depends only on these.
            self.log.flush()?;
            for entering in mem::take(&mut self.callers.entering) {
                match entering {
                    Entering::Hold { lease_ms, answer } => {
                        self.callers.lease(None, lease_ms, self.barrier.now_ns(), answer)
                    }
                    Entering::Channel { slot, to, answer } => {
                        let (channel, ends) = self.open_channel(slot, to);
                        if self.world.plan.steered && self.world.control.runs_only_for_visitors() {
                            self.callers.visitors.insert(channel);
                            self.ask(StopReason::Visit { channel }, None);
                        }
                        let _ = answer.send(Ok(ends));
                    }
                }
            }
        }
        if let Some((channel, farewell)) = self.callers.leavers.pop() {
            self.ask(StopReason::Leave { channel }, Some(Waiter::Leaver { channel, farewell }));
            return Ok(true);
        }
        let last_fork_stop = self.world.control.last_fork_stop();
        if let Some(ready) =
            self.callers.early.iter().position(|(lease, answer)| *lease <= last_fork_stop || answer.is_closed())
        {
            let (_, answer) = self.callers.early.swap_remove(ready);
            return self.obey(Command::Status, answer).map(|()| true);
        }
        Ok(enter | self.serve_forks()?)
    }

    pub(super) fn open_channel(&mut self, slot: usize, to: ChannelTarget) -> (u64, (ChannelInput, ChannelOutput)) {
        self.callers.last_id += 1;
        let id = self.callers.last_id;
        let (channel, input, output) = Channel::new(id, slot, &self.mailbox);
        self.callers.channels.insert(id, channel);
        self.world.members[slot].inbox.push_outside(&ToGuest::Open { channel: id, to });
        (id, (input, output))
    }

    pub(super) fn act_on_channel(&mut self, id: u64, act: ChannelAct) {
        let Some(channel) = self.callers.channels.get_mut(&id) else { return };
        let inbox = &mut self.world.members[channel.slot].inbox;
        let message = match &act {
            ChannelAct::Input(bytes) => {
                channel.input_bytes += bytes.len() as u32;
                ToGuest::Input { channel: id, bytes }
            }
            ChannelAct::InputEnd => ToGuest::InputEnd { channel: id },
            &ChannelAct::Taken(bytes) => {
                channel.output_bytes -= bytes;
                ToGuest::Credit { channel: id, bytes }
            }
            ChannelAct::Close => {
                self.callers.close(id, Err("its caller closed it".to_owned()));
                ToGuest::Close { channel: id }
            }
        };
        inbox.push_outside(&message);
    }
}
