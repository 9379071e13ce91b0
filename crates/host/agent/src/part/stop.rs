//! Carrying out requests and faults at a stop of the whole cluster.

use super::{Books, Callers, Flow, Turns, Upkeep, books::Waiter, extracts, handle::PartEndpoint};
use crate::{Answer, Error, State};
use lockstep_device::NEVER;
use lockstep_episode::{Action, Fault};
use lockstep_record::{Cause, FaultSource};
use lockstep_world::{Asked, Ending, Power, PowerLoss, StopReason};

pub struct Stop<'a> {
    pub books: &'a mut Books,
    pub turns: &'a mut Turns,
    pub upkeep: &'a mut Upkeep,
    pub callers: &'a mut Callers,
    /// Every shard is at this reading, and each packet is at its receiver's shard.
    pub at_ns: u64,
}

impl Stop<'_> {
    pub fn carry_out(mut self, endpoint: &PartEndpoint, payload: &[u8]) -> Flow {
        let (at_ns, stood_still) = (self.at_ns, self.books.world.control.is_stopped_for_fork());
        let members = self.books.world.plan.names.len();
        let asked = postcard::from_bytes::<Asked>(payload).ok().filter(|asked| asked.reason.is_valid(members));
        self.books.world.submit(asked.ok_or_else(|| Ending::failure(Cause::Broken, "a peer sent a garbled request"))?);
        self.books.world.recall_packets(at_ns);
        self.books.recorder.follow_to(&mut self.books.world, at_ns)?;
        while let Some(fault) = self.books.world.due_fault(at_ns) {
            self.apply(&Fault { at_ns, ..fault }, FaultSource::Episode)?;
        }
        self.apply_chosen()?;
        let (mut done, mut was_steered) = (Vec::new(), false);
        while let Some(Asked { part, ticket, reason }) = self.books.world.next_request(at_ns) {
            if let StopReason::Fault(_, FaultSource::Caller) | StopReason::CutOff(..) | StopReason::StopFollowing =
                reason
            {
                self.books.recorder.stop_following(&mut self.books.world, at_ns);
            }
            let mut fault_line = None;
            match reason {
                StopReason::Fault(line, source) => {
                    if source == FaultSource::Caller && !line.actions.is_empty() && self.books.stops.hunters.is_empty()
                    {
                        self.books.world.take_callers_miss();
                    }
                    for fault in line.faults_at(at_ns) {
                        let miss = self.apply(&fault, source)?;
                        self.books.world.keep_for_caller(source, miss);
                    }
                    if line.aim.is_some() && source == FaultSource::Caller {
                        self.books.world.await_callers_fault(at_ns);
                    }
                    fault_line = Some(line);
                }
                StopReason::WentOff { member, at_ns: off_ns, resets } => {
                    self.books
                        .world
                        .went_off(member, off_ns, resets, at_ns)
                        .map_or(Ok(()), |loss| self.see_to(loss))?;
                }
                StopReason::History { .. } => self.books.ask_for_histories(at_ns),
                StopReason::CheckFiles => self.turns.check_files()?,
                StopReason::Commit { .. } => self.upkeep.commit_by_real_ns = NEVER,
                StopReason::Pause | StopReason::Resume { .. } => was_steered = true,
                _ => {}
            }
            self.apply_chosen()?;
            match (self.books.stops.settle(part, ticket), fault_line) {
                (Some(Waiter::Caller(answer)), Some(line)) if line.aim.is_some() => {
                    self.books.stops.hunters.push((at_ns, answer))
                }
                (Some(Waiter::Caller(answer)), Some(line)) => match self.books.world.take_callers_miss() {
                    Some(why) if line.actions.is_empty() => drop(answer.send(Ok(Answer::Missed(why)))),
                    Some(why) => drop(answer.send(Err(Error::Refused(why)))),
                    None => done.push(Waiter::Caller(answer)),
                },
                (Some(Waiter::Guest { slot, id }), Some(line)) if line.aim.is_some() => {
                    self.books.world.answer_guest(slot, id, true, at_ns)
                }
                (waiter, _) => done.extend(waiter),
            }
        }
        if stood_still || self.books.world.control.is_stopped_for_fork() {
            self.upkeep.count_real_time(self.books, !self.books.world.control.paused);
        }
        self.turns.boot_next_machines(self.books, at_ns)?;
        self.callers.book_stages(self.books);
        self.apply_chosen()?;
        self.tend_services()?;
        self.callers.note_pause(self.books, at_ns, was_steered);
        self.books.world.close_histories();
        self.books.ask_for_histories(at_ns);
        self.books.ask_next_tick();
        let ending = self.books.recorder.ending_as_recorded(self.books.world.ending(at_ns), at_ns);
        let ending = ending.filter(|_| self.books.world.control.may_end());
        if ending.is_none() {
            self.publish(endpoint, at_ns)?;
        }
        self.answer_hunters(ending.is_some(), &mut done);
        done.into_iter().try_for_each(|waiter| self.answer(waiter, at_ns))?;
        ending.map_or(Ok(()), Err)
    }

    /// Clients wait for their aimed faults, unless the cluster goes no further.
    fn answer_hunters(&mut self, is_ending: bool, done: &mut Vec<Waiter>) {
        let Books { world, stops, .. } = &mut *self.books;
        let is_done = |at_ns| is_ending || world.control.paused || !world.owes_answer(FaultSource::Caller, at_ns);
        for (_, answer) in Vec::from_iter(stops.hunters.extract_if(.., |(at_ns, _)| is_done(*at_ns))) {
            match world.take_callers_miss() {
                Some(why) => drop(answer.send(Err(Error::Refused(why)))),
                None => done.push(Waiter::Caller(answer)),
            }
        }
    }

    /// A member that a quiet spell has started again may be the one that a test command waits for.
    fn tend_services(&mut self) -> Flow {
        self.books.world.tend_services(self.at_ns);
        for action in self.books.world.take_undoings(self.at_ns) {
            self.apply(&Fault { optional: true, ..Fault::new(self.at_ns, action) }, FaultSource::Guest)?;
        }
        self.apply_chosen()?;
        self.books.world.tend_services(self.at_ns);
        Ok(())
    }

    fn publish(&mut self, endpoint: &PartEndpoint, clock_ns: u64) -> Flow {
        let state = if self.books.world.control.paused { State::Paused { clock_ns } } else { State::Running };
        if *endpoint.state.borrow() != state {
            self.books.log.flush()?;
            self.upkeep.set_running(self.books, self.turns, state == State::Running)?;
            endpoint.state.send_replace(state);
        }
        endpoint.rests.send_replace(self.books.world.control.runs_only_for_visitors());
        Ok(())
    }

    fn answer(&mut self, waiter: Waiter, clock_ns: u64) -> Flow {
        match waiter {
            Waiter::Caller(answer) => {
                self.books.log.flush()?;
                let _ = answer.send(Ok(Answer::At { clock_ns }));
            }
            Waiter::Forker { lease_ms, answer } => {
                self.books.log.flush()?;
                self.callers.lease_fork_stop(self.books.world.control.last_fork_stop(), lease_ms, clock_ns, answer);
            }
            Waiter::Opener(open) => self.callers.knock(self.books, open),
            Waiter::Extractor(request) => extracts::serve(self.books, self.turns, request)?,
            Waiter::Checker(waiter) => self.books.ask(StopReason::Tick, Some(*waiter)),
            Waiter::Leaver { channel } => {
                self.books.log.flush()?;
                self.books.channels.say_farewell(channel);
            }
            Waiter::Releaser { lease, answer } => self.callers.has_left(lease, clock_ns, answer),
            Waiter::Releases => self.callers.end_check(self.books)?,
            Waiter::Guest { slot, id } => self.books.world.answer_guest(slot, id, false, clock_ns),
        }
        Ok(())
    }

    /// Says what is wrong if the fault found nothing to act on in one of this shard's members.
    fn apply(&mut self, fault @ Fault { action, .. }: &Fault, source: FaultSource) -> Flow<Option<String>> {
        if source == FaultSource::Episode && self.books.world.leaves_out(fault) {
            return Ok(None);
        }
        let loss = self.books.world.apply(fault, source);
        loss.map_or(Ok(()), |loss| self.see_to(loss))?;
        if fault.aim.is_some() {
            let miss = self.books.world.conclude_fault();
            return self.apply_chosen().map(|()| miss);
        }
        let Some(slot) = action.member().and_then(|member| self.books.world.slot_of(member)) else { return Ok(None) };
        let member = &self.books.world.members[slot];
        match action {
            Action::Signal(_) | Action::Reset(_) | Action::Crash { .. } | Action::Relaunch { .. }
                if member.power == Power::On =>
            {
                self.turns.still_turn(self.books, slot)?
            }
            Action::Corrupt(_) if member.has_booted => self.turns.still_turn(self.books, slot)?,
            _ => {}
        }
        if matches!(action, Action::Crash { .. } | Action::Relaunch { .. }) {
            self.books.output.members[slot].console.end_lines(self.at_ns);
        }
        Ok(self.books.world.conclude_fault())
    }

    /// Applies the plain faults that aimed ones have come to.
    fn apply_chosen(&mut self) -> Flow {
        while let Some((fault, source)) = self.books.world.next_chosen(self.at_ns) {
            let miss = self.apply(&fault, source)?;
            self.books.world.keep_for_caller(source, miss);
        }
        Ok(())
    }

    fn see_to(&mut self, PowerLoss { slot, reboots }: PowerLoss) -> Flow {
        self.turns.await_power_off(self.books, slot)?;
        if reboots {
            self.books.world.power_on(slot, self.at_ns);
        }
        self.books.output.members[slot].console.end_lines(self.at_ns);
        Ok(())
    }
}
