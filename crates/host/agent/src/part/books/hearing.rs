//! Acting on what a guest says in its turn.

use super::{Books, Waiter, When};
use crate::{
    capture::crash_core_path,
    channel::Overdrawn,
    guest::garbled,
    part::{
        Flow,
        turns::{Shortcuts, WARPED_IN_FLIGHT, validate},
    },
};
use lockstep_barrier::Packet;
use lockstep_device::{BASE_LATENCY_NS, FromGuest, ToGuest, service::News};
use lockstep_episode::units::format_size;
use lockstep_record::{Cause, FaultSource, MissingFile, output::Stream};
use lockstep_world::{Ending, Home, Member, Power, StopReason, Writer};
use std::ops::RangeInclusive;

/// A member's core files may take this many times its `memory`.
const MEMORIES: u64 = 3;
/// What a message about a file takes as it waits for a member, beside the file's telltales.
const SCAN_BYTES: usize = 128;

impl Books {
    /// Acts on what a member has said between two of its readings.
    pub fn hear(
        &mut self,
        shortcuts: &Shortcuts,
        slot: usize,
        mut outbox: &[u8],
        span_ns: RangeInclusive<u64>,
        check_files: impl FnOnce() -> std::io::Result<()>,
    ) -> Flow {
        let mut check_files = Some(check_files);
        while !outbox.is_empty() {
            let message = validate::next_message(&mut outbox, &span_ns);
            if let Some(FromGuest::CommandExited { channel, .. } | FromGuest::Closed { channel, .. }) = message
                && let Some(check_files) = check_files.take_if(|_| self.channels.is_command(channel))
            {
                check_files()?;
            }
            let message = message.ok_or_else(|| self.world.members[slot].lost(garbled()))?;
            self.act_on(shortcuts, slot, *span_ns.start(), message)?;
        }
        self.output.count_growth(slot);
        Ok(())
    }

    fn act_on(&mut self, shortcuts: &Shortcuts, slot: usize, turn_ns: u64, message: FromGuest) -> Flow {
        self.recorder.record_message(&self.world, slot, turn_ns, &message)?;
        let member = &mut self.world.members[slot];
        let index = member.record.index;
        let output_bytes = self.world.plan.episode.members[usize::from(index)].output_bytes;
        let cut_off = |member: &mut Member, at_ns, what| {
            let text =
                format!("its {what} reached the limit of {}, so its middle is left out", format_size(output_bytes));
            member.add_notice(at_ns, &text);
        };
        match message {
            FromGuest::Packet { to, .. } if usize::from(to) >= self.world.plan.homes.len() => {}
            FromGuest::Packet { to, sent_ns, letter, bytes } => {
                member.record.packets_sent += 1;
                if self.output.capture(index, sent_ns, bytes) {
                    member.add_notice(sent_ns, "its host's packet capture is full, and ends here");
                }
                let is_collected =
                    letter.map_or(Ok(false), |it| self.check_letter(shortcuts, slot, to, sent_ns, it))?;
                self.transmit(index, to, sent_ns, bytes, is_collected);
            }
            FromGuest::Output { stream, at_ns, bytes } => {
                if self.output.members[slot].console.print(at_ns, stream_of(stream), bytes).is_err() {
                    cut_off(member, at_ns, "output");
                }
                self.tell_of_roles(slot, at_ns, Some(stream), bytes);
            }
            FromGuest::Line { at_ns, bytes } => {
                if self.output.members[slot].console.print_line(at_ns, bytes).is_err() {
                    cut_off(member, at_ns, "output");
                }
                self.tell_of_roles(slot, at_ns, None, bytes);
            }
            FromGuest::Trace { at_ns, line } => {
                if self.output.members[slot].console.trace(at_ns, line).is_err() {
                    cut_off(member, at_ns, "trace");
                }
            }
            // Whoever asked is gone.
            FromGuest::Fault { .. } | FromGuest::ForPeer { .. } if member.power == Power::Off => {}
            FromGuest::ForPeer { id, at_ns, to, bytes } => {
                let episode = &self.world.plan.episode;
                if episode.guest_faults && usize::from(to) < episode.members.len() && !self.stops.is_crowded() {
                    let reason = StopReason::ForPeer { from: index, to, at_ns, bytes: bytes.into() };
                    self.ask_for_guest(slot, at_ns, reason, Some(Waiter::Guest { slot, id }));
                } else {
                    let refusal = [ToGuest::PeerLost { member: to }, ToGuest::FaultAnswered { id, accepted: false }];
                    refusal.iter().for_each(|message| member.inbox.push(at_ns + self.world.switch.reach_ns(), message));
                }
            }
            FromGuest::Fault { id, at_ns, line } => self.ask_guest_fault(slot, id, at_ns, line),
            FromGuest::FaultBegun { at_ns } => member.unfinished_faults.add(at_ns),
            FromGuest::Unjudged { at_ns, why } => {
                if let Some(reason) = self.world.hear_unjudged(slot, at_ns, why) {
                    self.ask_for_guest(slot, at_ns, reason, None);
                }
            }
            FromGuest::FaultResumed => member.unfinished_faults.remove(),
            FromGuest::Exited { code, at_ns, by_fault } => {
                if code == 0 && !by_fault {
                    self.world.check_histories_of(slot, at_ns);
                    self.ask_for_histories(at_ns);
                }
                if let Some(reason) = self.world.exited(slot, code, at_ns, by_fault) {
                    self.ask_for_guest(slot, at_ns, reason, None);
                }
                self.world.end_roles(slot).into_iter().for_each(|news| self.spread_news(slot, at_ns, news));
                self.spread_news(slot, at_ns, News::Exited { code, by_fault });
            }
            FromGuest::News { at_ns, news } => self.spread_news(slot, at_ns, news),
            FromGuest::Relay { at_ns, volume, bytes } => {
                let relay = StopReason::Relay { member: index, volume, bytes: bytes.to_vec().into() };
                self.ask_for_guest(slot, at_ns, relay, None);
            }
            FromGuest::Assertions { process, thread, at_ns, bytes } => {
                let heard = self.world.hear_assertions(slot, Writer { process, thread }, at_ns, bytes);
                for event in heard.events {
                    if self.output.members[slot].console.print_line(at_ns, &[b"event: ", &event[..]].concat()).is_err()
                    {
                        cut_off(&mut self.world.members[slot], at_ns, "output");
                    }
                }
                if heard.histories.iter().any(|line| self.output.members[slot].console.keep_history(line).is_err()) {
                    self.world.complain(slot, at_ns, "its histories are over its `output`, so not all are kept");
                }
                heard.news.into_iter().for_each(|reason| self.ask_for_guest(slot, at_ns, reason, None));
            }
            FromGuest::AsserterEnded { process, at_ns } => self.world.hear_writer_end(slot, process, at_ns),
            FromGuest::Draws { count, key } => {
                member.record.draws = true;
                member.record.draw_keys.push((count, key));
                member.record.draw_keys.truncate(lockstep_device::MAX_DRAW_KEYS);
            }
            FromGuest::Module { name, edges, is_native } => member.coverage.add_module(name, edges, is_native),
            FromGuest::Hits { at_ns, drawn_ns, bytes } => member.coverage.add_hits([at_ns, drawn_ns], bytes),
            FromGuest::Found(found) => self.world.hear_found(slot, found),
            FromGuest::ReachedTest { id } => self.world.hear_reached_test(slot, id),
            FromGuest::ReachedExec { caller } => self.world.hear_reached_exec(slot, caller),
            FromGuest::DiskUsed { at_ns, request, is_shared } => {
                self.world.hear_disk_use(slot, request, is_shared, at_ns)
            }
            FromGuest::PathUsed { at_ns, request, path } => self.world.hear_path_use(slot, request, path, at_ns),
            FromGuest::LookupMet { at_ns, flaw } => self.world.hear_lookup(slot, flaw, at_ns),
            FromGuest::Awaits(delay) => self.world.hear_delay(slot, delay),
            FromGuest::Awaited { delay, at_ns } => self.world.hear_end_of_delay(slot, delay, at_ns),
            FromGuest::Stopped { at_ns } => self.world.hear_stopped(slot, at_ns),
            // An honest kernel says so once for each boot.
            FromGuest::WentOff { .. } if std::mem::replace(&mut member.is_going_off, true) => {}
            FromGuest::WentOff { at_ns, resets } => {
                self.ask_for_guest(slot, at_ns, StopReason::WentOff { member: index, at_ns, resets }, None);
            }
            FromGuest::Unsupported { call, process } => validate::count_unsupported(&mut member.record, call, process),
            FromGuest::MissingFile { at_ns, path, process } => {
                validate::note_missing(
                    &mut member.record,
                    MissingFile { at_ns, path: path.into(), process: process.into() },
                );
            }
            FromGuest::Notice { at_ns, text } => member.add_notice(at_ns, text),
            FromGuest::Wakeups { process, owner, count, busy_ns } => {
                let used_ns = validate::entry(&mut member.record.processes_ns, process);
                *used_ns = used_ns.saturating_add(busy_ns);
                let sums = validate::entry(&mut member.record.wakeups, owner);
                (sums.count, sums.busy_ns) = (sums.count.saturating_add(count), sums.busy_ns.saturating_add(busy_ns));
            }
            FromGuest::Copied(piece) => self.output.archive.iter_mut().for_each(|archive| archive.add(piece)),
            FromGuest::Scanned { file, found, is_in_base, path } => {
                // Without it, later runs only search again.
                let _ = self.host.learn_telltales(self.world.machine(slot), is_in_base, path);
                if self
                    .recorder
                    .has_room(self.world.members.len() * (SCAN_BYTES + found.count() * size_of::<[u64; 2]>()), turn_ns)
                {
                    self.world.tell_all(&ToGuest::Telltales(vec![(file, found)]));
                }
            }
            FromGuest::Core { pid, offset, bytes } => self.write_core(slot, pid, offset, bytes)?,
            FromGuest::Astray { .. }
            | FromGuest::BaseMissed { .. }
            | FromGuest::BaseOpened { .. }
            | FromGuest::BaseSeen { .. }
            | FromGuest::BaseUsed { .. }
            | FromGuest::Measured(_)
            | FromGuest::NotReplayable { .. } => {}
            FromGuest::Panic { text } => return Err(member.lost(format!("its kernel hit a bug: {text}"))),
            FromGuest::ChannelOutput { .. }
            | FromGuest::ChannelFile { .. }
            | FromGuest::Credit { .. }
            | FromGuest::CommandExited { .. }
            | FromGuest::Idle { .. }
            | FromGuest::Closed { .. } => {
                let heard = self.channels.hear(slot, message, self.world.plan.is_spread());
                heard.map_err(|Overdrawn| member.lost("it ignored a channel's credit"))?;
            }
        }
        Ok(())
    }

    fn ask_for_guest(&mut self, slot: usize, at_ns: u64, reason: StopReason, waiter: Option<Waiter>) {
        self.stops.ask(&mut self.barrier, When::after_guest(&self.world, slot, at_ns), reason, waiter);
    }

    pub fn ask_for_histories(&mut self, at_ns: u64) {
        for (slot, reason) in self.world.take_requests_of_histories() {
            self.ask_for_guest(slot, at_ns, reason, None);
        }
    }

    fn spread_news(&mut self, slot: usize, at_ns: u64, news: News) {
        for reason in self.world.spread_news(slot, at_ns, news) {
            self.ask_for_guest(slot, at_ns, reason, None);
        }
    }

    fn tell_of_roles(&mut self, slot: usize, at_ns: u64, stream: Option<lockstep_device::Stream>, bytes: &[u8]) {
        for news in self.world.hear_output(slot, stream, bytes) {
            self.spread_news(slot, at_ns, news);
        }
    }

    fn ask_guest_fault(&mut self, slot: usize, id: u64, at_ns: u64, line: &str) {
        let action = match &self.world.plan.episode {
            episode if !episode.guest_faults => Err("the episode does not set guest_faults".to_owned()),
            _ if self.stops.is_crowded() => Err("too many are waiting".to_owned()),
            episode => episode.parse_fault_line(line).map_err(|error| error.to_string()),
        };
        match action {
            Ok(action) => {
                let reason = StopReason::Fault(action, FaultSource::Guest);
                self.ask_for_guest(slot, at_ns, reason, Some(Waiter::Guest { slot, id }));
            }
            Err(why) => {
                let (member, answered_ns) = (&mut self.world.members[slot], at_ns + self.world.switch.reach_ns());
                let [line, why] = [line.trim(), &why].map(|text| &text[..text.floor_char_boundary(4096)]);
                member.add_notice(at_ns, &format!("its fault {line:?} was refused: {why}"));
                member.inbox.push(answered_ns, &ToGuest::FaultAnswered { id, accepted: false });
            }
        }
    }

    fn write_core(&mut self, slot: usize, pid: u32, offset: u64, bytes: &[u8]) -> Flow {
        let (most_bytes, member) =
            (self.world.machine(slot).memory_bytes.saturating_mul(MEMORIES), &mut self.world.members[slot]);
        let path = || crash_core_path(&self.output.folder, &member.record.name, pid);
        if !self.output.members[slot].cores.write(path, offset, bytes, most_bytes)? && offset == 0 {
            member
                .add_notice(self.barrier.now_ns(), &format!("process {pid} left no core: earlier ones took the room"));
        }
        Ok(())
    }

    /// Holds a packet that was posted to the terms of the post, and returns whether its receiver has it already.
    fn check_letter(&self, shortcuts: &Shortcuts, slot: usize, to: u16, sent_ns: u64, letter: u64) -> Flow<bool> {
        let sender = &self.world.members[slot];
        let link = self.world.posted_link(sender.record.index, to);
        let (latency_ns, to_slot) = link.ok_or_else(|| sender.lost("it posted a packet on a link that has no post"))?;
        if self.barrier.members_warped_in(sent_ns + latency_ns - BASE_LATENCY_NS..sent_ns + latency_ns) {
            return Err(Ending::failure(Cause::Broken, WARPED_IN_FLIGHT));
        }
        Ok(shortcuts.is_collected(to_slot, letter))
    }

    /// Puts a packet on its link. It waits for its time at its receiver's host.
    fn transmit(&mut self, from: u16, to: u16, sent_ns: u64, bytes: &[u8], is_collected: bool) {
        for (arrival_ns, bytes) in self.world.switch.arrivals(from, to, sent_ns, bytes) {
            match self.world.plan.homes[usize::from(to)] {
                Home::Here { .. } => {
                    self.world.receive(from, to, arrival_ns, &bytes, self.barrier.now_ns(), is_collected)
                }
                Home::On { part } => {
                    let is_quiet = lockstep_netstack::is_quiet(&bytes, arrival_ns);
                    self.barrier.send_packet(part, Packet { from, to, arrival_ns, is_quiet, bytes: bytes.into_owned() })
                }
            }
        }
        if let Some((arrival_ns, answer)) = self.world.switch.take_answer() {
            // It comes from the sender itself, since no partition may stop it.
            self.world.receive(from, from, arrival_ns, &answer, self.barrier.now_ns(), false);
        }
        if let Some(bytes) = self.world.switch.take_overflow() {
            self.world.note_overflow(from, to, sent_ns, bytes);
        }
    }
}

pub(super) fn stream_of(stream: lockstep_device::Stream) -> Stream {
    match stream {
        lockstep_device::Stream::Stdout => Stream::Stdout,
        lockstep_device::Stream::Stderr => Stream::Stderr,
    }
}
