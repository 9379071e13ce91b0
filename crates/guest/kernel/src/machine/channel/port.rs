//! A client's connection to one of the member's ports.

use super::{Channel, exchanges::Exchanges, outbox};
use crate::{
    net,
    prelude::*,
    sched::{Events, NEVER, clock},
};
use lockstep_device::{FromGuest, Stream, layout::CHANNEL_WINDOW_BYTES};

/// A client that takes no longer than this between its requests is still at work.
const IDLE_AFTER_NS: u64 = 1_000_000_000;

#[derive(Default)]
pub(super) struct Traffic {
    last_ns: Cell<u64>,
    /// The agent has been told so, and may let the cluster warp.
    is_idle: Cell<bool>,
    /// A connection's client may go once its input has ended, and the agent then lets the cluster warp too.
    is_connection: Cell<bool>,
    exchanges: RefCell<Exchanges>,
}

impl Channel {
    /// It ends once both directions have. The server gets a reset unless all of the input reaches it.
    pub(super) fn forward(self: &Rc<Self>, port: u16) -> Result<()> {
        let (connection, sent) = (net::connect_local(port)?, Rc::new(Cell::new(None)));
        net::reset_on_close(&connection, true);
        self.traffic.is_connection.set(true);
        let (upstream, outcome) = (connection.clone(), sent.clone());
        self.spawn(move |channel| {
            let pumped = channel.receive_into(&upstream);
            if pumped.is_ok() {
                net::reset_on_close(&upstream, false);
                net::shut_down_writing(&upstream);
            }
            outcome.set(Some(pumped));
            channel.changes.notify(Events::HUP);
        });
        self.spawn(|channel| _ = channel.report_idleness());
        self.send_from(&connection, Stream::Stdout)?;
        // A socket tells only one call of a reset, and a read that comes after that finds an end.
        if let Some(Err(error)) = sent.get().filter(|sent| *sent != Err(Errno::EPIPE)) {
            return Err(error);
        }
        self.tell(&FromGuest::ChannelOutput { channel: self.id, stream: Stream::Stdout, bytes: &[] });
        self.changes.retry(Events::HUP, NEVER, || sent.get().unwrap_or(Err(Errno::EAGAIN)))
    }

    /// A connection is idle if nothing has moved of late, and the client is known to have had all its answers.
    fn report_idleness(&self) -> Result<()> {
        let Traffic { last_ns, is_idle, exchanges, .. } = &self.traffic;
        last_ns.set(clock::now());
        loop {
            self.wait_for(Events::PRI, || !is_idle.get() && exchanges.borrow().are_complete())?;
            let seen_ns = last_ns.get();
            if let error @ Err(Errno::ERESTARTSYS) =
                self.changes.retry(Events::empty(), seen_ns + IDLE_AFTER_NS, || Err(Errno::EAGAIN))
            {
                return error;
            }
            if last_ns.get() != seen_ns || !exchanges.borrow().are_complete() {
                continue;
            }
            if self.credit.get() == CHANNEL_WINDOW_BYTES as usize {
                is_idle.set(true);
                outbox::send(&FromGuest::Idle { channel: self.id });
            } else {
                last_ns.set(clock::now());
            }
        }
    }

    pub(super) fn note_input(&self, bytes: &[u8]) {
        self.traffic.exchanges.borrow_mut().note(true, bytes);
        self.note_traffic();
    }

    /// Sends output, or the channel's end. No warp may pass what ends an idle spell.
    pub(super) fn tell(&self, message: &FromGuest) {
        if let FromGuest::ChannelOutput { bytes, .. } = message {
            self.traffic.exchanges.borrow_mut().note(false, bytes);
        }
        let may_be_deserted = self.traffic.is_connection.get() && self.input_ended.get();
        if self.note_traffic() || may_be_deserted { outbox::send_in_flight(message) } else { self.say(message) }
    }

    /// Returns whether the channel was idle.
    fn note_traffic(&self) -> bool {
        self.traffic.last_ns.set(clock::now());
        self.changes.notify(Events::PRI);
        self.traffic.is_idle.replace(false)
    }
}
