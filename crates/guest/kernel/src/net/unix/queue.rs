//! The messages that wait at a Unix socket.

use crate::{
    file::OpenFile,
    net::{
        address::Address,
        control::{Control, Credentials},
        socket::Incoming,
    },
    prelude::*,
    system::Buffered,
};

/// What a message costs of its sender's buffer beyond its data. About as many fit as on Linux.
const OVERHEAD_BYTES: usize = 768;

pub struct Message {
    pub sender: Weak<super::Unix>,
    pub data: Vec<u8>,
    pub from: Address,
    pub control: Control,
    pub arrived_ns: u64,
}

/// A sender, and the bytes of its buffer that a message held.
pub type Refund = (Weak<super::Unix>, usize);

impl Message {
    /// What it holds of its sender's buffer.
    pub fn charge(&self) -> usize {
        self.data.len() + OVERHEAD_BYTES
    }
}

#[derive(Default)]
pub struct Queue {
    messages: VecDeque<Message>,
    /// How much of a stream's first message has been read.
    offset: usize,
    data_bytes: usize,
    /// What senders are owed for messages that have been read.
    refunds: Vec<Refund>,
    buffered: Buffered,
}

/// A socket that waits here may hold another, and so on for thousands, too many to close by recursion.
impl Drop for Queue {
    fn drop(&mut self) {
        const MAX_DEPTH: usize = 8;
        static DEPTH: Global<Cell<usize>> = Global::new(Cell::new(0));
        static PUT_OFF: Global<RefCell<Vec<VecDeque<Message>>>> = Global::new(RefCell::new(Vec::new()));
        self.messages.iter().for_each(|message| super::refund((message.sender.clone(), message.charge())));
        let mut next = Some(core::mem::take(&mut self.messages));
        if DEPTH.get() == MAX_DEPTH {
            return PUT_OFF.borrow_mut().extend(next);
        }
        DEPTH.update(|depth| depth + 1);
        while let Some(messages) = next {
            drop(messages);
            next = PUT_OFF.borrow_mut().pop();
        }
        DEPTH.update(|depth| depth - 1);
    }
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn count(&self) -> usize {
        self.messages.len()
    }

    /// Paying them wakes the senders, which may look at this queue.
    pub fn take_refunds(&mut self) -> Vec<Refund> {
        core::mem::take(&mut self.refunds)
    }

    /// The files that are on their way in it.
    pub fn rights(&self) -> impl Iterator<Item = &Rc<OpenFile>> {
        self.messages.iter().flat_map(|message| &message.control.rights)
    }

    fn count_memory(&self) {
        self.buffered.set(self.data_bytes + self.count() * OVERHEAD_BYTES);
    }

    pub fn unread_bytes(&self) -> usize {
        self.data_bytes - self.offset
    }

    pub fn first_len(&self) -> usize {
        self.messages.front().map_or(0, |message| message.data.len())
    }

    pub fn first_sender(&self) -> Option<&Credentials> {
        self.messages.front()?.control.credentials.as_ref()
    }

    pub fn push(&mut self, message: Message) {
        self.data_bytes += message.data.len();
        self.messages.push_back(message);
        self.count_memory();
    }

    fn pop(&mut self) {
        let Some(message) = self.messages.pop_front() else { return };
        (self.data_bytes, self.offset) = (self.data_bytes - message.data.len(), 0);
        self.refunds.push((message.sender.clone(), message.charge()));
        self.count_memory();
    }

    /// The queue is not empty. The result holds the rights, so that no file closes in here.
    pub fn read_datagram(&mut self, peek: bool, to: &mut Writer) -> Result<Incoming> {
        let Message { data, from, control, arrived_ns, .. } = &self.messages[0];
        to.write(data)?;
        let incoming =
            Incoming { len: data.len(), from: from.clone(), control: control.clone(), arrived_ns: Some(*arrived_ns) };
        if !peek {
            self.pop();
        }
        Ok(incoming)
    }

    /// Reads across messages, but not past one with rights, nor into another sender's if `by_sender` is set.
    pub fn read_stream(&mut self, peek: bool, by_sender: bool, to: &mut Writer) -> Result<Incoming> {
        let mut incoming = Incoming { from: self.messages[0].from.clone(), ..Incoming::default() };
        let sender: Option<Credentials> = self.messages[0].control.credentials.clone();
        let (mut index, mut offset) = (0, self.offset);
        while let Some(message) = self.messages.get_mut(index) {
            if by_sender && message.control.credentials != sender {
                break;
            }
            let len = match to.write(&message.data[offset..]) {
                Err(_) if incoming.len > 0 => break,
                len => len?,
            };
            incoming.len += len;
            offset += len;
            incoming.control = message.control.clone();
            if !peek {
                message.control.rights.clear();
            }
            if offset < message.data.len() {
                break;
            }
            (index, offset) = (index + 1, 0);
            if to.remaining() == 0 || !incoming.control.rights.is_empty() {
                break;
            }
        }
        if !peek {
            (0..index).for_each(|_| self.pop());
            self.offset = offset;
        }
        Ok(incoming)
    }
}
