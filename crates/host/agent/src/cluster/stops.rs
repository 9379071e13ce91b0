//! Asking the whole cluster to stop for an order, and carrying out orders and faults there.

use super::{Cluster, Flow, callers::Farewell, entropy, member::Power};
use crate::{
    Reply, State,
    course::{Asked, Ending, Order},
    network::Link,
    part::{Answer, Desk, OpenRequest},
    testimony::add_notice,
};
use lockstep_device::{Boot, NEVER, ToGuest};
use lockstep_episode::{Action, DEFAULT_PATH};
use lockstep_record::{EventKind, KILLED_CODE};
use std::collections::BTreeMap;

/// Past this many orders on their way, guests' requests for faults are refused.
const MAX_UNANSWERED: usize = 1024;
/// How many still turns a kernel gets to finish something that should take one or two.
const MAX_SETTLING_TURNS: usize = 1000;

#[derive(Default)]
pub(super) struct Stops {
    /// The orders that this part has asked for and not yet seen, by ticket.
    unanswered: BTreeMap<u64, (Order, Option<Waiter>)>,
    last_ticket: u64,
    asked_tick_ns: Option<u64>,
}

pub(super) enum Waiter {
    Caller(Answer<Reply>),
    Forker { lease_ms: u64, answer: Answer<Reply> },
    Opener(OpenRequest),
    Leaver { channel: u64, farewell: Farewell },
    Guest { slot: usize, id: u64 },
}

impl Stops {
    /// What guests have asked for. They wait for it in a fork's copy too, while callers wait only on the source.
    pub fn of_guests(&self) -> impl Iterator<Item = (Order, Option<Waiter>)> {
        self.unanswered.values().filter_map(|(order, waiter)| match (order, waiter) {
            (_, &Some(Waiter::Guest { slot, id })) => Some((order.clone(), Some(Waiter::Guest { slot, id }))),
            (Order::Exited { .. }, _) => Some((order.clone(), None)),
            _ => None,
        })
    }
}

impl Cluster {
    /// Asks for a stop as soon as all parts can make one.
    pub(super) fn ask(&mut self, order: Order, waiter: Option<Waiter>) {
        self.stops.last_ticket += 1;
        self.ask_stop(0, self.stops.last_ticket, order.clone());
        self.stops.unanswered.insert(self.stops.last_ticket, (order, waiter));
    }

    fn ask_stop(&mut self, at_ns: u64, ticket: u64, order: Order) {
        let payload = postcard::to_stdvec(&Asked { part: self.plan.part, ticket, order });
        self.barrier.ask_stop(at_ns, payload.expect("orders always serialize"));
    }

    /// Part 0 keeps a stop booked for the next thing on the schedule. It books it while time stands still, so it is exact.
    pub(super) fn ask_next_tick(&mut self) {
        let tick_ns = self.course.next_tick_ns(&self.plan.episode);
        if self.plan.part == 0 && self.stops.asked_tick_ns.replace(tick_ns) != Some(tick_ns) {
            self.ask_stop(tick_ns, 0, Order::Tick);
        }
    }

    pub(super) fn ask_guest_fault(&mut self, slot: usize, id: u64, line: &str) {
        let action = match &self.plan.episode {
            episode if !episode.guest_faults => Err("the episode does not set guest_faults".to_owned()),
            _ if self.stops.unanswered.len() >= MAX_UNANSWERED => Err("too many are waiting".to_owned()),
            episode => episode.parse_fault(line).map_err(|error| error.to_string()),
        };
        match action {
            Ok(action) => self.ask(Order::Fault(action), Some(Waiter::Guest { slot, id })),
            Err(why) => {
                let (member, now_ns) = (&mut self.members[slot], self.barrier.now_ns());
                add_notice(&mut member.record, now_ns, &format!("its fault {:?} was refused: {why}", line.trim()));
                member.inbox.push(now_ns, &ToGuest::FaultAnswered { id, accepted: false });
            }
        }
    }

    /// Every part is at this reading, with no packet in flight.
    pub(super) fn stopped(&mut self, desk: &Desk, at_ns: u64, payload: &[u8]) -> Flow {
        let members = self.plan.names.len();
        let asked = postcard::from_bytes::<Asked>(payload).ok().filter(|asked| match &asked.order {
            Order::Fault(action) => action.validate(members).is_ok(),
            Order::Exited { member, .. } => usize::from(*member) < members,
            _ => true,
        });
        self.course.submit(asked.ok_or_else(|| Ending::failure("a peer sent a garbled order"))?);
        while let Some(action) = self.course.due_fault(at_ns) {
            self.apply(&action, at_ns)?;
        }
        let mut done = Vec::new();
        while let Some(Asked { part, ticket, order }) = self.course.next_order(at_ns) {
            match order {
                Order::Fault(action) => self.apply(&action, at_ns)?,
                Order::Commit => self.upkeep.commit_by_real_ns = NEVER,
                _ => {}
            }
            if part == self.plan.part {
                done.extend(self.stops.unanswered.remove(&ticket).and_then(|(_, waiter)| waiter));
            }
        }
        self.ask_next_tick();
        let ending = self.course.ending(&self.plan.episode, at_ns).filter(|_| self.course.may_end());
        if ending.is_none() {
            self.publish(desk, at_ns)?;
        }
        done.into_iter().try_for_each(|waiter| self.answer(waiter, at_ns))?;
        ending.map_or(Ok(()), Err)
    }

    fn publish(&mut self, desk: &Desk, clock_ns: u64) -> Flow {
        let state = if self.course.paused { State::Paused { clock_ns } } else { State::Running };
        if *desk.state.borrow() != state {
            self.log.flush()?;
            self.set_running(!self.course.paused)?;
            desk.state.send_replace(state);
        }
        Ok(())
    }

    fn answer(&mut self, waiter: Waiter, clock_ns: u64) -> Flow {
        match waiter {
            Waiter::Caller(answer) => {
                self.log.flush()?;
                let _ = answer.send(Ok(Reply::At { clock_ns }));
            }
            Waiter::Forker { lease_ms, answer } => {
                self.log.flush()?;
                self.callers.lease(Some(self.course.last_pin()), lease_ms, clock_ns, answer);
            }
            Waiter::Opener(open) => self.knock(open),
            Waiter::Leaver { channel, farewell } => {
                self.callers.visitors.remove(&channel);
                drop(farewell);
            }
            Waiter::Guest { slot, id } => {
                self.members[slot].inbox.push(clock_ns, &ToGuest::FaultAnswered { id, accepted: true });
            }
        }
        Ok(())
    }

    /// Every part applies every fault, as far as it concerns that part.
    fn apply(&mut self, action: &Action, at_ns: u64) -> Flow {
        let member = match *action {
            Action::Kill { member, .. }
            | Action::Restart { member, .. }
            | Action::Freeze { member }
            | Action::Thaw { member }
            | Action::Disk { member, .. } => Some(member),
            Action::Partition { .. } | Action::Heal | Action::Link { .. } => None,
        };
        let slot = member.and_then(|member| self.slot_of(member));
        if slot.is_some() || (member.is_none() && self.plan.part == 0) {
            self.add_event(at_ns, EventKind::Fault, member, action.to_line(&self.plan.names));
        }
        match (action, slot) {
            (Action::Partition { sides }, _) => self.network.partition(sides),
            (Action::Heal, _) => self.network.partition(&[]),
            (&Action::Link { from, to, latency_ns, loss }, _) => {
                self.network.set_link(from, to, Link { latency_ns, loss });
            }
            (_, None) => {}
            (&Action::Kill { lose_unsynced, .. }, Some(slot)) => self.kill(slot, lose_unsynced, at_ns)?,
            (&Action::Restart { lose_unsynced, .. }, Some(slot)) => {
                self.kill(slot, lose_unsynced, at_ns)?;
                self.power_on(slot, at_ns);
            }
            (Action::Freeze { .. }, Some(slot)) => {
                let member = &mut self.members[slot];
                member.frozen = member.power != Power::Off;
            }
            (Action::Thaw { .. }, Some(slot)) => self.members[slot].frozen = false,
            (&Action::Disk { flush_ns, .. }, Some(slot)) => self.members[slot].flush_ns = flush_ns,
        }
        Ok(())
    }

    fn kill(&mut self, slot: usize, lose_unsynced: bool, at_ns: u64) -> Flow {
        self.members[slot].record.exit_code.get_or_insert(KILLED_CODE);
        self.power_off(slot, lose_unsynced, at_ns)
    }

    /// Switches a member off at once, and hears its last output.
    pub(super) fn power_off(&mut self, slot: usize, lose_unsynced: bool, at_ns: u64) -> Flow {
        self.callers.close_channels_of(slot, "the member was powered off");
        let member = &mut self.members[slot];
        (member.power, member.frozen) = (Power::Off, false);
        member.flushes.clear();
        // What waited for a frozen member must not be answered now.
        member.inbox.discard_packets();
        member.inbox.push(at_ns, &ToGuest::PowerOff { lose_unsynced });
        for _ in 0..MAX_SETTLING_TURNS {
            self.still_turn(slot)?;
            if !self.members[slot].has_work() {
                return Ok(());
            }
        }
        Err(self.members[slot].lost("it did not power off"))
    }

    pub(super) fn boot_if_due(&mut self, slot: usize) {
        if let Power::Waiting { start_ns } = self.members[slot].power
            && start_ns <= self.barrier.now_ns()
        {
            self.power_on(slot, start_ns);
        }
    }

    fn power_on(&mut self, slot: usize, at_ns: u64) {
        let (episode, member) = (&self.plan.episode, &mut self.members[slot]);
        let index = member.record.index;
        let spec = &episode.members[usize::from(index)];
        let mut env = spec.env.clone();
        env.entry("PATH".to_owned()).or_insert_with(|| DEFAULT_PATH.to_owned());
        env.entry("HOME".to_owned()).or_insert_with(|| "/root".to_owned());
        let boot = Boot {
            index,
            members: self.plan.names.clone(),
            command: spec.command.clone(),
            env: env.iter().map(|(name, value)| format!("{name}={value}")).collect(),
            working_dir: spec.working_dir.clone().unwrap_or_else(|| "/".to_owned()),
            epoch_ns: self.plan.epoch_ns,
            entropy: entropy(),
            memory_bytes: spec.memory_bytes,
            disk_bytes: spec.disk_bytes,
            branch: self.course.branch.clone().unwrap_or_default(),
            guest_faults: episode.guest_faults,
            track_unsynced: self.plan.may_lose_unsynced(index),
            strace: spec.strace,
        };
        member.inbox.push(at_ns, &ToGuest::PowerOn(Box::new(boot)));
        (member.power, member.record.exit_code) = (Power::On, None);
        (member.busy_since_ns, member.booting) = (Some(at_ns), true);
        let text = format!("{} booted", spec.name);
        self.add_event(at_ns, EventKind::Boot, Some(index), text);
    }
}
