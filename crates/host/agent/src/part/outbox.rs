//! Acting on what a guest says in its turn.

use super::{
    Flow, PartRunner,
    turns::validate,
    world::{Member, Power},
};
use crate::{channel::Overdrawn, guest::garbled};
use lockstep_device::FromGuest;
use lockstep_episode::units::format_size;
use lockstep_record::output::Stream;
use std::mem;

/// No kernel has more threads waiting for its disk.
const MAX_FLUSHES: usize = 1 << 16;

impl PartRunner {
    /// Acts on the outbox of the turn that has just ended.
    pub(super) fn hear(&mut self, slot: usize, start_ns: u64, end_ns: u64, may_send: bool) -> Flow {
        let outbox = mem::take(&mut self.turns.outbox);
        let mut rest = &outbox[..];
        while !rest.is_empty() {
            let message = validate::next_message(&mut rest, &(start_ns..=end_ns));
            self.act_on(slot, message.ok_or_else(|| self.world.members[slot].lost(garbled()))?, end_ns, may_send)?;
        }
        self.upkeep.unwritten_bytes += self.slots[slot].console.take_growth();
        self.turns.outbox = outbox;
        Ok(())
    }

    fn act_on(&mut self, slot: usize, message: FromGuest, now_ns: u64, may_send: bool) -> Flow {
        self.record_message(slot, &message)?;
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
            FromGuest::Packet { to, sent_ns, bytes } => {
                member.record.packets_sent += 1;
                if let Some(pcap) = &mut self.pcap {
                    self.upkeep.unwritten_bytes += bytes.len();
                    if pcap.add(sent_ns, bytes) {
                        member.add_notice(sent_ns, "its host's packet capture is full, and ends here");
                    }
                }
                self.transmit(index, to, sent_ns, bytes, may_send);
            }
            FromGuest::Output { stream, at_ns, bytes } => {
                if self.slots[slot].console.print(at_ns, stream_of(stream), bytes).is_err() {
                    cut_off(member, at_ns, "output");
                }
            }
            FromGuest::Trace { at_ns, line } => {
                if self.slots[slot].console.trace(at_ns, line).is_err() {
                    cut_off(member, at_ns, "trace");
                }
            }
            // Whoever asked is gone.
            FromGuest::Flush { .. } | FromGuest::Fault { .. } if member.power == Power::Off => {}
            FromGuest::Flush { .. } if member.flushes.len() >= MAX_FLUSHES => return Err(member.lost(garbled())),
            FromGuest::Flush { id } => member.flush(id, now_ns),
            FromGuest::Fault { id, line } => self.ask_guest_fault(slot, id, line),
            FromGuest::Exited { code } => {
                if let Some(reason) = self.world.exited(slot, code, now_ns) {
                    self.ask(reason, None);
                }
            }
            FromGuest::Assertions { thread, at_ns, bytes } => {
                for reason in self.world.hear_assertions(slot, thread, at_ns.min(now_ns), bytes) {
                    self.ask(reason, None);
                }
            }
            FromGuest::Buffers { bytes } => self.slots[slot].memory.buffered_bytes = bytes,
            FromGuest::Unsupported { call } => *validate::entry(&mut member.record.unsupported, call) += 1,
            FromGuest::Notice { at_ns, text } => member.add_notice(at_ns, text),
            FromGuest::Wakeups { owner, count, busy_ns } => {
                let sums = validate::entry(&mut member.record.wakeups, owner);
                (sums.count, sums.busy_ns) = (sums.count.saturating_add(count), sums.busy_ns.saturating_add(busy_ns));
            }
            FromGuest::Core { pid, offset, bytes } => self.write_core(slot, pid, offset, bytes)?,
            FromGuest::BaseUsed { .. } => {}
            FromGuest::Panic { text } => return Err(member.lost(format_args!("its kernel hit a bug: {text}"))),
            FromGuest::ChannelOutput { .. }
            | FromGuest::ChannelFile { .. }
            | FromGuest::Credit { .. }
            | FromGuest::Closed { .. } => {
                self.callers.hear(slot, message).map_err(|Overdrawn| member.lost("it ignored a channel's credit"))?;
            }
        }
        Ok(())
    }
}

pub(super) fn stream_of(stream: lockstep_device::Stream) -> Stream {
    match stream {
        lockstep_device::Stream::Stdout => Stream::Stdout,
        lockstep_device::Stream::Stderr => Stream::Stderr,
    }
}
