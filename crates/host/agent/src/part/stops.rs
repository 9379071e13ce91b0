//! Asking the whole cluster to stop, and carrying out requests and faults there.

use super::{
    Flow, PartRunner,
    callers::Farewell,
    handle::{ExtractRequest, OpenRequest, PartEndpoint, Responder},
    world::{Asked, Ending, Power, PowerLoss, StopReason},
};
use crate::{Answer, Error, State};
use lockstep_barrier::Stop;
use lockstep_device::{NEVER, ToGuest};
use lockstep_episode::Fault;
use lockstep_record::FaultSource;
use std::collections::BTreeMap;

/// Past this many requests on their way, guests' requests for faults are refused.
const MAX_UNANSWERED: usize = 1024;

/// A stop's time, and its rank among those at that time: the schedule's, then guests' by member, and then callers'.
#[derive(Clone, Copy)]
pub(super) struct When(u64, u32);

const AT_ONCE: When = When(0, u32::MAX);

#[derive(Default)]
pub(super) struct Stops {
    /// The requests that this part has asked for and not yet seen, by ticket.
    unanswered: BTreeMap<u64, (StopReason, When, Option<Waiter>)>,
    last_ticket: u64,
    asked_tick_ns: Option<u64>,
}

pub(super) enum Waiter {
    Caller(Responder<Answer>),
    Forker { lease_ms: u64, answer: Responder<Answer> },
    Opener(OpenRequest),
    Extractor(ExtractRequest),
    Leaver { channel: u64, farewell: Farewell },
    Guest { slot: usize, id: u64 },
}

impl Stops {
    /// What guests have asked for. They wait for it in a fork's copy too, while callers wait only on the source.
    pub fn of_guests(&self) -> impl Iterator<Item = (StopReason, When, Option<Waiter>)> {
        self.unanswered.values().filter_map(|(reason, when, waiter)| match (reason, waiter) {
            (_, &Some(Waiter::Guest { slot, id })) => Some((reason.clone(), *when, Some(Waiter::Guest { slot, id }))),
            (StopReason::Succeeded { .. } | StopReason::Killed { .. } | StopReason::Failed(_), _)
            | (StopReason::CutOff(_), None) => Some((reason.clone(), *when, None)),
            _ => None,
        })
    }
}

impl PartRunner {
    /// Asks for a stop as soon as all parts can make one.
    pub(super) fn ask(&mut self, reason: StopReason, waiter: Option<Waiter>) {
        self.ask_at(AT_ONCE, reason, waiter);
    }

    /// Asks for a stop for what a member did at `at_ns`. It comes at the same time on any placement.
    pub(super) fn ask_for_guest(&mut self, slot: usize, at_ns: u64, reason: StopReason, waiter: Option<Waiter>) {
        let rank = 1 + u32::from(self.world.members[slot].record.index);
        self.ask_at(When(at_ns + self.world.switch.reach_ns(), rank), reason, waiter);
    }

    pub(super) fn ask_at(&mut self, when: When, reason: StopReason, waiter: Option<Waiter>) {
        self.stops.last_ticket += 1;
        self.ask_stop(when, self.stops.last_ticket, reason.clone());
        self.stops.unanswered.insert(self.stops.last_ticket, (reason, when, waiter));
    }

    fn ask_stop(&mut self, When(at_ns, rank): When, ticket: u64, reason: StopReason) {
        let payload = postcard::to_stdvec(&Asked { part: self.world.plan.part, ticket, reason });
        self.barrier.ask_stop(Stop { at_ns, rank, payload: payload.expect("requests always serialize") });
    }

    /// Part 0 keeps a stop booked for the next thing on the schedule. It books it while time stands still, so it is exact.
    pub(super) fn ask_next_tick(&mut self) {
        let tick_ns = self.world.next_tick_ns().min(self.recorder.next_tick_ns(self.barrier.now_ns()));
        if self.world.plan.part == 0 && self.stops.asked_tick_ns.replace(tick_ns) != Some(tick_ns) {
            self.ask_stop(When(tick_ns, 0), 0, StopReason::Tick);
        }
    }

    pub(super) fn ask_guest_fault(&mut self, slot: usize, id: u64, at_ns: u64, line: &str) {
        let action = match &self.world.plan.episode {
            episode if !episode.guest_faults => Err("the episode does not set guest_faults".to_owned()),
            _ if self.stops.unanswered.len() >= MAX_UNANSWERED => Err("too many are waiting".to_owned()),
            episode => episode.parse_fault(line).map_err(|error| error.to_string()),
        };
        match action {
            Ok(action) => {
                let reason = StopReason::Fault(action, FaultSource::Guest);
                self.ask_for_guest(slot, at_ns, reason, Some(Waiter::Guest { slot, id }));
            }
            Err(why) => {
                let (member, answered_ns) = (&mut self.world.members[slot], at_ns + self.world.switch.reach_ns());
                member.add_notice(at_ns, &format!("its fault {:?} was refused: {why}", line.trim()));
                member.inbox.push(answered_ns, &ToGuest::FaultAnswered { id, accepted: false });
            }
        }
    }

    /// Every part is at this reading, and each packet is at its receiver's part.
    pub(super) fn stopped(&mut self, endpoint: &PartEndpoint, at_ns: u64, payload: &[u8]) -> Flow {
        let members = self.world.plan.names.len();
        let asked = postcard::from_bytes::<Asked>(payload).ok().filter(|asked| asked.reason.is_valid(members));
        self.world.control.submit(asked.ok_or_else(|| Ending::failure("a peer sent a garbled request"))?);
        self.follow_to(at_ns)?;
        while let Some(fault) = self.world.due_fault(at_ns) {
            self.apply(&Fault { at_ns, ..fault }, FaultSource::Episode)?;
        }
        let mut done = Vec::new();
        while let Some(Asked { part, ticket, reason }) = self.world.next_request(at_ns) {
            if let StopReason::Fault(_, FaultSource::Caller) | StopReason::CutOff(_) | StopReason::StopFollowing =
                reason
            {
                self.stop_following();
            }
            let mut miss = None;
            match reason {
                StopReason::Fault(actions, source) => {
                    for action in actions {
                        miss = miss.or(self.apply(&Fault::new(at_ns, action), source)?);
                    }
                }
                StopReason::Commit { .. } => self.upkeep.commit_by_real_ns = NEVER,
                _ => {}
            }
            if part == self.world.plan.part {
                match (self.stops.unanswered.remove(&ticket).and_then(|(.., waiter)| waiter), miss) {
                    (Some(Waiter::Caller(answer)), Some(why)) => drop(answer.send(Err(Error::Refused(why)))),
                    (waiter, _) => done.extend(waiter),
                }
            }
        }
        self.ask_next_tick();
        let ending = self.ending_as_recorded(self.world.ending(at_ns), at_ns).filter(|_| self.world.control.may_end());
        if ending.is_none() {
            self.publish(endpoint, at_ns)?;
        }
        done.into_iter().try_for_each(|waiter| self.answer(waiter, at_ns))?;
        ending.map_or(Ok(()), Err)
    }

    fn publish(&mut self, endpoint: &PartEndpoint, clock_ns: u64) -> Flow {
        let state = if self.world.control.paused { State::Paused { clock_ns } } else { State::Running };
        if *endpoint.state.borrow() != state {
            self.log.flush()?;
            self.set_running(!self.world.control.paused)?;
            endpoint.state.send_replace(state);
        }
        Ok(())
    }

    fn answer(&mut self, waiter: Waiter, clock_ns: u64) -> Flow {
        match waiter {
            Waiter::Caller(answer) => {
                self.log.flush()?;
                let _ = answer.send(Ok(Answer::At { clock_ns }));
            }
            Waiter::Forker { lease_ms, answer } => {
                self.log.flush()?;
                self.callers.lease(Some(self.world.control.last_fork_stop()), lease_ms, clock_ns, answer);
            }
            Waiter::Opener(open) => self.knock(open),
            Waiter::Extractor(request) => self.extract(request, clock_ns)?,
            Waiter::Leaver { channel, farewell } => {
                self.callers.visitors.remove(&channel);
                drop(farewell);
            }
            Waiter::Guest { slot, id } => {
                self.world.members[slot].inbox.push(clock_ns, &ToGuest::FaultAnswered { id, accepted: true });
            }
        }
        Ok(())
    }

    /// Says what is wrong if the fault was a signal that found no process on this part.
    fn apply(&mut self, fault @ &Fault { at_ns, ref action, .. }: &Fault, source: FaultSource) -> Flow<Option<String>> {
        if let Some(PowerLoss { slot, reboots }) = self.world.apply(action, source, at_ns) {
            self.await_power_off(slot)?;
            if reboots {
                self.world.power_on(slot, at_ns);
            }
        }
        let Some(slot) = self.world.signalled_slot(action) else { return Ok(None) };
        if self.world.members[slot].power == Power::On {
            self.still_turn(slot)?;
        }
        Ok(self.world.judge_signal(slot, fault))
    }

    /// Lets the kernel of a member that the world has switched off see to that, and hears its last output.
    pub(super) fn await_power_off(&mut self, slot: usize) -> Flow {
        self.callers.close_channels_of(slot, "the member was powered off");
        self.still_turn(slot)
    }
}
