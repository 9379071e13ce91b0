//! The channels that are open into this shard's members.

use super::hearing::stream_of;
use crate::{
    ChannelInput, ChannelOutput, ChannelTarget,
    channel::{Channel, Overdrawn},
    part::{ChannelAct, Mailbox, Request},
};
use lockstep_device::{FromGuest, ToGuest};
use lockstep_world::World;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub struct Channels {
    mailbox: Arc<Mailbox>,
    open: BTreeMap<u64, Channel>,
    /// Those of the open ones that run a command.
    commands: BTreeSet<u64>,
    /// Those that are connections, and for which a paused cluster runs.
    connections: BTreeSet<u64>,
    /// The channels that a paused cluster was asked to run for. Each holds until the cluster has heard of its end.
    pub visitors: BTreeSet<u64>,
    /// Those that have ended and have yet to tell the cluster, and whether other shards must check their files for each.
    pub leavers: Vec<(u64, bool)>,
    /// Those whose clients wait for the cluster to have heard.
    farewells: BTreeMap<u64, Farewell>,
    last_id: u64,
    /// The agent itself is their client, so nobody could see a warp.
    pub are_unwatched: bool,
}

/// How a channel ended. If this is dropped, its client hears only that the cluster has.
pub struct Farewell(Channel, Result<i32, String>);

impl Farewell {
    pub fn say(mut self) {
        self.0.close(self.1);
    }
}

/// The channels that a fork finds open.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(super) struct OpenChannels {
    last_id: u64,
    /// Each one's id, and its member's slot.
    slots: Vec<(u64, usize)>,
}

impl OpenChannels {
    pub fn are_possible(&self, slots: usize) -> bool {
        lockstep_record::are_countable([&self.last_id]) && self.slots.iter().all(|(_, slot)| *slot < slots)
    }
}

impl Channels {
    pub fn new(mailbox: &Arc<Mailbox>) -> Self {
        let mailbox = mailbox.clone();
        let (open, commands, connections, visitors, leavers, farewells) = Default::default();
        Self { mailbox, open, commands, connections, visitors, leavers, farewells, last_id: 0, are_unwatched: false }
    }

    pub(super) fn open_ones(&self) -> OpenChannels {
        OpenChannels {
            last_id: self.last_id,
            slots: self.open.iter().map(|(id, channel)| (*id, channel.slot)).collect(),
        }
    }

    /// A source's clients stay with it, so the guests of its copy hear that they have gone.
    pub(super) fn hang_up_on(&mut self, sources: OpenChannels, world: &mut World) {
        self.last_id = sources.last_id;
        for (channel, slot) in sources.slots {
            world.members[slot].inbox.push_outside(&ToGuest::Close { channel });
        }
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }

    pub fn is_command(&self, id: u64) -> bool {
        self.commands.contains(&id)
    }

    pub fn is_visiting_connection(&self, id: u64) -> bool {
        self.connections.contains(&id)
    }

    /// An idle connection does not hold back a cluster that a client has sent on to some time.
    pub fn want_hold(&self, world: &World) -> bool {
        if self.are_unwatched {
            return false;
        }
        let holds = |channel: &Channel| !channel.is_idle() || world.control.until_ns().is_none();
        !self.farewells.is_empty()
            || self.open.iter().any(|(id, it)| if it.is_deserted() { self.visitors.contains(id) } else { holds(it) })
    }

    pub fn is_any_waking(&self) -> bool {
        self.open.values().any(Channel::is_waking)
    }

    pub fn finish_waking(&mut self) {
        self.open.values_mut().for_each(Channel::finish_waking);
    }

    pub fn open(
        &mut self,
        world: &mut World,
        slot: usize,
        to: ChannelTarget,
        visits: bool,
    ) -> (u64, (ChannelInput, ChannelOutput)) {
        self.last_id += 1;
        let id = self.last_id;
        let (channel, input, output) = Channel::new(id, slot, &self.mailbox);
        self.open.insert(id, channel);
        if let ChannelTarget::Exec { .. } = to {
            self.commands.insert(id);
        } else if visits {
            self.connections.insert(id);
        }
        world.members[slot].inbox.push_outside(&ToGuest::Open { channel: id, to });
        (id, (input, output))
    }

    pub fn act(&mut self, world: &mut World, id: u64, act: ChannelAct) {
        let Some(channel) = self.open.get_mut(&id) else { return };
        let (is_spread, inbox) = (world.plan.is_spread(), &mut world.members[channel.slot].inbox);
        let message = match &act {
            ChannelAct::Input(bytes) => {
                channel.wake();
                channel.input_bytes += bytes.len() as u32;
                ToGuest::Input { channel: id, bytes }
            }
            ChannelAct::InputEnd => {
                channel.wake();
                channel.has_input_ended = true;
                ToGuest::InputEnd { channel: id }
            }
            ChannelAct::Desert if self.commands.contains(&id) => return,
            ChannelAct::Desert => {
                channel.desert();
                self.connections.remove(&id);
                return self.leavers.push((id, false));
            }
            &ChannelAct::Taken(bytes) => {
                channel.output_bytes -= bytes;
                ToGuest::Credit { channel: id, bytes }
            }
            ChannelAct::Close(why) => {
                self.close(id, Err(why.clone()), is_spread);
                ToGuest::Close { channel: id }
            }
        };
        inbox.push_outside(&message);
    }

    /// Takes a guest's message about a channel. One for a channel that has just been closed is dropped.
    pub fn hear(&mut self, slot: usize, message: FromGuest, is_spread: bool) -> Result<(), Overdrawn> {
        let (FromGuest::ChannelOutput { channel: id, .. }
        | FromGuest::ChannelFile { channel: id, .. }
        | FromGuest::Credit { channel: id, .. }
        | FromGuest::CommandExited { channel: id, .. }
        | FromGuest::Idle { channel: id }
        | FromGuest::Closed { channel: id, .. }) = message
        else {
            return Ok(());
        };
        let Some(channel) = self.open.get_mut(&id).filter(|channel| channel.slot == slot) else { return Ok(()) };
        match message {
            FromGuest::ChannelOutput { bytes: [], .. } if channel.is_deserted() => {}
            // A closed socket answers with a reset, which no warp may pass.
            FromGuest::ChannelOutput { .. } if channel.is_deserted() => {
                channel.wake();
                let act = ChannelAct::Close("its client has gone".to_owned());
                self.mailbox.post(Request::Channel { channel: id, act });
            }
            FromGuest::ChannelOutput { stream, bytes, .. } => channel.output(stream_of(stream), bytes)?,
            FromGuest::ChannelFile { path, .. } => channel.file(path),
            FromGuest::Credit { bytes, .. } => channel.credit(bytes)?,
            FromGuest::CommandExited { code, .. } if self.commands.contains(&id) => channel.exit(code),
            FromGuest::Idle { .. } if !self.commands.contains(&id) => channel.note_idle(),
            FromGuest::Closed { result, .. } => self.close(id, result.map_err(str::to_owned), is_spread),
            _ => {}
        }
        Ok(())
    }

    pub fn close_those_of(&mut self, slot: usize, why: &str, is_spread: bool) {
        let own = self.open.iter().filter(|(_, channel)| channel.slot == slot);
        for id in own.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close(id, Err(why.to_owned()), is_spread);
        }
    }

    /// A visitor's client hears last, so that it finds the cluster paused again. So does one whose exit code needs
    /// a check, or that may have let the cluster warp.
    fn close(&mut self, id: u64, result: Result<i32, String>, is_spread: bool) {
        let is_command = self.commands.remove(&id);
        self.connections.remove(&id);
        let Some(farewell) = self.open.remove(&id).map(|channel| Farewell(channel, result)) else { return };
        let needs_check = is_spread && is_command && (farewell.1.is_ok() || farewell.0.exit_code.is_some());
        if needs_check || self.visitors.contains(&id) || !farewell.0.is_in_use() {
            self.leavers.push((id, needs_check));
            self.farewells.insert(id, farewell);
        } else {
            farewell.say();
        }
    }

    pub fn say_farewell(&mut self, id: u64) {
        self.visitors.remove(&id);
        self.farewells.remove(&id).into_iter().for_each(Farewell::say);
    }

    pub fn take_farewells(&mut self) -> Vec<Farewell> {
        std::mem::take(&mut self.farewells).into_values().collect()
    }
}
