//! Asking the whole cluster to stop, and carrying out requests and faults there.

use super::{
    Flow, PartRunner,
    callers::Farewell,
    handle::{CoreRequest, OpenRequest, PartEndpoint, Responder},
    world::{Asked, Ending, PowerLoss, StopReason},
};
use crate::{Answer, State};
use lockstep_device::{NEVER, ToGuest};
use lockstep_episode::Action;
use lockstep_record::FaultSource;
use std::collections::BTreeMap;

/// Past this many requests on their way, guests' requests for faults are refused.
const MAX_UNANSWERED: usize = 1024;
/// How many still turns a kernel gets to finish something that should take one or two.
const MAX_SETTLING_TURNS: usize = 1000;

#[derive(Default)]
pub(super) struct Stops {
    /// The requests that this part has asked for and not yet seen, by ticket.
    unanswered: BTreeMap<u64, (StopReason, Option<Waiter>)>,
    last_ticket: u64,
    asked_tick_ns: Option<u64>,
}

pub(super) enum Waiter {
    Caller(Responder<Answer>),
    Forker { lease_ms: u64, answer: Responder<Answer> },
    Opener(OpenRequest),
    Dumper(CoreRequest),
    Leaver { channel: u64, farewell: Farewell },
    Guest { slot: usize, id: u64 },
}

impl Stops {
    /// What guests have asked for. They wait for it in a fork's copy too, while callers wait only on the source.
    pub fn of_guests(&self) -> impl Iterator<Item = (StopReason, Option<Waiter>)> {
        self.unanswered.values().filter_map(|(reason, waiter)| match (reason, waiter) {
            (_, &Some(Waiter::Guest { slot, id })) => Some((reason.clone(), Some(Waiter::Guest { slot, id }))),
            (StopReason::Succeeded { .. } | StopReason::Failed(_), _) | (StopReason::CutOff(_), None) => {
                Some((reason.clone(), None))
            }
            _ => None,
        })
    }
}

impl PartRunner {
    /// Asks for a stop as soon as all parts can make one.
    pub(super) fn ask(&mut self, reason: StopReason, waiter: Option<Waiter>) {
        self.stops.last_ticket += 1;
        self.ask_stop(0, self.stops.last_ticket, reason.clone());
        self.stops.unanswered.insert(self.stops.last_ticket, (reason, waiter));
    }

    fn ask_stop(&mut self, at_ns: u64, ticket: u64, reason: StopReason) {
        let payload = postcard::to_stdvec(&Asked { part: self.world.plan.part, ticket, reason });
        self.barrier.ask_stop(at_ns, payload.expect("requests always serialize"));
    }

    /// Part 0 keeps a stop booked for the next thing on the schedule. It books it while time stands still, so it is exact.
    pub(super) fn ask_next_tick(&mut self) {
        let tick_ns = self.world.next_tick_ns().min(self.recorder.next_tick_ns(self.barrier.now_ns()));
        if self.world.plan.part == 0 && self.stops.asked_tick_ns.replace(tick_ns) != Some(tick_ns) {
            self.ask_stop(tick_ns, 0, StopReason::Tick);
        }
    }

    pub(super) fn ask_guest_fault(&mut self, slot: usize, id: u64, line: &str) {
        let action = match &self.world.plan.episode {
            episode if !episode.guest_faults => Err("the episode does not set guest_faults".to_owned()),
            _ if self.stops.unanswered.len() >= MAX_UNANSWERED => Err("too many are waiting".to_owned()),
            episode => episode.parse_fault(line).map_err(|error| error.to_string()),
        };
        match action {
            Ok(action) => self.ask(StopReason::Fault(action, FaultSource::Guest), Some(Waiter::Guest { slot, id })),
            Err(why) => {
                let (member, now_ns) = (&mut self.world.members[slot], self.barrier.now_ns());
                member.add_notice(now_ns, &format!("its fault {:?} was refused: {why}", line.trim()));
                member.inbox.push(now_ns, &ToGuest::FaultAnswered { id, accepted: false });
            }
        }
    }

    /// Every part is at this reading, with no packet in flight.
    pub(super) fn stopped(&mut self, endpoint: &PartEndpoint, at_ns: u64, payload: &[u8]) -> Flow {
        let members = self.world.plan.names.len();
        let asked = postcard::from_bytes::<Asked>(payload).ok().filter(|asked| asked.reason.is_valid(members));
        self.world.control.submit(asked.ok_or_else(|| Ending::failure("a peer sent a garbled request"))?);
        self.follow_to(at_ns)?;
        while let Some(action) = self.world.due_fault(at_ns) {
            self.apply(&action, FaultSource::Episode, at_ns)?;
        }
        let mut done = Vec::new();
        while let Some(Asked { part, ticket, reason }) = self.world.next_request(at_ns) {
            if let StopReason::Fault(_, FaultSource::Caller) | StopReason::CutOff(_) | StopReason::StopFollowing =
                reason
            {
                self.stop_following();
            }
            match reason {
                StopReason::Fault(actions, source) => {
                    actions.iter().try_for_each(|action| self.apply(action, source, at_ns))?
                }
                StopReason::Commit { .. } => self.upkeep.commit_by_real_ns = NEVER,
                _ => {}
            }
            if part == self.world.plan.part {
                done.extend(self.stops.unanswered.remove(&ticket).and_then(|(_, waiter)| waiter));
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
            Waiter::Dumper(core) => self.dump_core(core, clock_ns)?,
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

    fn apply(&mut self, action: &Action, source: FaultSource, at_ns: u64) -> Flow {
        if let Some(PowerLoss { slot, reboots }) = self.world.apply(action, source, at_ns) {
            self.await_power_off(slot)?;
            if reboots {
                self.world.power_on(slot, at_ns);
            }
        }
        Ok(())
    }

    /// Lets the kernel of a member that the world has switched off see to that, and hears its last output.
    pub(super) fn await_power_off(&mut self, slot: usize) -> Flow {
        self.callers.close_channels_of(slot, "the member was powered off");
        for _ in 0..MAX_SETTLING_TURNS {
            self.still_turn(slot)?;
            if !self.world.members[slot].has_work() {
                return Ok(());
            }
        }
        Err(self.world.members[slot].lost("it did not power off"))
    }
}
