//! A byte stream between an outside client and a member. Credit bounds it both ways.

use crate::{
    ChannelEvent, Error,
    part::{ChannelAct, Mailbox, Request},
};
use lockstep_device::layout::{CHANNEL_WINDOW_BYTES, MAX_CHUNK_BYTES};
use lockstep_record::output::Stream;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use tokio::sync::{Semaphore, mpsc};

/// Naming a file takes no credit, so names have a bound of their own.
const MAX_FILES: u32 = 20_000;

/// The shard's end of a channel.
pub(crate) struct Channel {
    /// The member's position among the shard's own.
    pub slot: usize,
    events: mpsc::UnboundedSender<ChannelEvent>,
    input_room: Arc<Semaphore>,
    /// Input that the guest has not yet given credit for, and output that the client has not yet taken.
    pub input_bytes: u32,
    pub output_bytes: u32,
    was_backed_up: Arc<AtomicBool>,
    /// That of a command which has exited. It stands, however the channel ends.
    pub exit_code: Option<i32>,
    pub has_input_ended: bool,
    has_output_ended: bool,
    files: u32,
    activity: Activity,
}

/// Only a connection is ever idle.
enum Activity {
    InUse,
    /// The cluster may be warping.
    Idle,
    /// It is in use again. Its client hears these once it holds the cluster, and the warps so far are logged.
    Waking(Vec<ChannelEvent>),
    /// Nobody outside is left to see a warp. It stays open so that the server gets all that was sent, unless it writes.
    Deserted,
}

/// The guest went past its credit, or gave more than it could have.
pub(crate) struct Overdrawn;

impl Channel {
    pub fn new(id: u64, slot: usize, mailbox: &Arc<Mailbox>) -> (Self, ChannelInput, ChannelOutput) {
        let (events, received) = mpsc::unbounded_channel();
        let input_room = Arc::new(Semaphore::new(CHANNEL_WINDOW_BYTES as usize));
        let line = Line { id, mailbox: mailbox.clone() };
        let input = ChannelInput { line: line.clone(), room: input_room.clone() };
        let was_backed_up = Arc::<AtomicBool>::default();
        let channel = Self {
            slot,
            events,
            input_room,
            input_bytes: 0,
            output_bytes: 0,
            was_backed_up: was_backed_up.clone(),
            exit_code: None,
            has_input_ended: false,
            has_output_ended: false,
            files: 0,
            activity: Activity::InUse,
        };
        (channel, input, ChannelOutput { line, events: received, was_backed_up })
    }

    pub fn output(&mut self, stream: Stream, bytes: &[u8]) -> Result<(), Overdrawn> {
        self.output_bytes += bytes.len() as u32;
        if self.output_bytes > CHANNEL_WINDOW_BYTES * (1 + u32::from(self.exit_code.is_some())) {
            return Err(Overdrawn);
        }
        self.was_backed_up.fetch_or(self.output_bytes >= CHANNEL_WINDOW_BYTES, Relaxed);
        if !bytes.is_empty() || !std::mem::replace(&mut self.has_output_ended, true) {
            self.tell(ChannelEvent::Output { stream, bytes: bytes.to_vec() });
        }
        Ok(())
    }

    pub fn credit(&mut self, bytes: u32) -> Result<(), Overdrawn> {
        self.input_bytes = self.input_bytes.checked_sub(bytes).ok_or(Overdrawn)?;
        self.input_room.add_permits(bytes as usize);
        Ok(())
    }

    pub fn file(&mut self, path: &[u8]) {
        self.files = self.files.saturating_add(1);
        if self.files <= MAX_FILES {
            self.tell(ChannelEvent::File { path: path.to_owned() });
        } else if self.files == MAX_FILES + 1 {
            self.close(Err(format!("there are over {MAX_FILES} files")));
        }
    }

    pub fn exit(&mut self, code: i32) {
        if self.exit_code.replace(code).is_none() {
            self.tell(ChannelEvent::Exited(code));
        }
    }

    pub fn close(&mut self, result: Result<i32, String>) {
        let result = result.or_else(|why| {
            let Some(code) = self.exit_code else { return Err(why) };
            self.tell(ChannelEvent::Cut(why));
            Ok(code)
        });
        self.tell(ChannelEvent::Closed(result));
        self.finish_waking();
    }

    /// The guest has found it idle, but may have had yet to get some input.
    pub fn note_idle(&mut self) {
        if self.is_in_use() && self.input_bytes == 0 && !self.has_input_ended {
            self.activity = Activity::Idle;
        }
    }

    pub fn is_in_use(&self) -> bool {
        matches!(self.activity, Activity::InUse)
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.activity, Activity::Idle)
    }

    pub fn is_deserted(&self) -> bool {
        matches!(self.activity, Activity::Deserted)
    }

    pub fn desert(&mut self) {
        self.finish_waking();
        self.activity = Activity::Deserted;
    }

    pub fn is_waking(&self) -> bool {
        matches!(self.activity, Activity::Waking(_))
    }

    pub fn wake(&mut self) {
        if self.is_idle() || self.is_deserted() {
            self.activity = Activity::Waking(Vec::new());
        }
    }

    pub fn finish_waking(&mut self) {
        if let Activity::Waking(events) = &mut self.activity {
            let events = std::mem::take(events);
            self.activity = Activity::InUse;
            events.into_iter().for_each(|event| self.tell(event));
        }
    }

    /// A client that is gone has already asked to close the channel.
    fn tell(&mut self, event: ChannelEvent) {
        self.wake();
        match &mut self.activity {
            Activity::Waking(events) => events.push(event),
            _ => drop(self.events.send(event)),
        }
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.input_room.close();
    }
}

#[derive(Clone)]
struct Line {
    id: u64,
    mailbox: Arc<Mailbox>,
}

impl Line {
    fn post(&self, act: ChannelAct) {
        self.mailbox.post(Request::Channel { channel: self.id, act });
    }
}

/// Dropping it ends the input.
pub struct ChannelInput {
    line: Line,
    room: Arc<Semaphore>,
}

impl ChannelInput {
    /// Gives what says, once this has been dropped, that nobody reads the output either.
    pub fn deserter(&self) -> impl FnOnce() + use<> {
        let line = self.line.clone();
        move || line.post(ChannelAct::Desert)
    }

    /// Waits while the guest is a window behind.
    pub async fn send(&mut self, bytes: &[u8]) -> Result<(), Error> {
        for chunk in bytes.chunks(MAX_CHUNK_BYTES) {
            let room = self.room.acquire_many(chunk.len() as u32).await;
            room.map_err(|_| Error::Refused("the channel is closed".to_owned()))?.forget();
            self.line.post(ChannelAct::Input(chunk.to_vec()));
        }
        Ok(())
    }
}

impl Drop for ChannelInput {
    fn drop(&mut self) {
        self.line.post(ChannelAct::InputEnd);
    }
}

/// Dropping it closes the channel.
pub struct ChannelOutput {
    line: Line,
    pub(crate) events: mpsc::UnboundedReceiver<ChannelEvent>,
    was_backed_up: Arc<AtomicBool>,
}

impl ChannelOutput {
    /// The next event. [`ChannelEvent::Closed`] is the last.
    pub async fn recv(&mut self) -> ChannelEvent {
        let event = self.events.recv().await.unwrap_or_else(|| ChannelEvent::Closed(Err(Error::Ended.to_string())));
        if let ChannelEvent::Output { bytes, .. } = &event {
            self.line.post(ChannelAct::Taken(bytes.len() as u32));
        }
        event
    }

    /// Whether a whole window of output has waited for the client since this was last asked.
    pub fn take_backed_up(&self) -> bool {
        self.was_backed_up.swap(false, Relaxed)
    }

    /// Ends the channel. What the guest has sent so far is still received.
    pub fn close(&self, why: String) {
        self.line.post(ChannelAct::Close(why));
    }
}

impl Drop for ChannelOutput {
    fn drop(&mut self) {
        self.close("its client closed it".to_owned());
    }
}
