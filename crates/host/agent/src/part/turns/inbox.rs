//! The messages that wait for a member's next turns.

use lockstep_device::{NEVER, ToGuest, decode, encode, layout::MAILBOX_BYTES};
use std::collections::VecDeque;

/// Packets that find this many mailboxes full are dropped, as by a network card whose host does not empty it.
const MAX_FULL_MAILBOXES: usize = 16;
/// A batch leaves room in the mailbox for the news of a fork.
const BATCH_BYTES: usize = MAILBOX_BYTES - 1024;

#[derive(Clone)]
pub struct Inbox {
    /// Oldest first.
    full: VecDeque<Vec<u8>>,
    open: Vec<u8>,
    due_ns: u64,
}

impl Default for Inbox {
    fn default() -> Self {
        Self { full: VecDeque::new(), open: Vec::new(), due_ns: NEVER }
    }
}

impl Inbox {
    /// When the oldest message arrived, or [`NEVER`] if there is none.
    pub fn due_ns(&self) -> u64 {
        self.due_ns
    }

    /// Other messages than packets are never dropped: each answers a request, or is bounded by credit.
    pub fn push(&mut self, at_ns: u64, message: &ToGuest) {
        if self.full.len() >= MAX_FULL_MAILBOXES && matches!(message, ToGuest::Packet(_)) {
            return;
        }
        self.due_ns = self.due_ns.min(at_ns);
        let start = self.open.len();
        encode(message, &mut self.open);
        if self.open.len() > BATCH_BYTES {
            let newest = self.open.split_off(start);
            self.full.push_back(std::mem::replace(&mut self.open, newest));
        }
    }

    /// Whether one turn takes all that waits.
    pub fn is_last_batch(&self) -> bool {
        self.full.is_empty()
    }

    pub fn discard_packets(&mut self) {
        let Self { full, open, due_ns } = std::mem::take(self);
        for mut bytes in full.iter().chain([&open]).map(Vec::as_slice) {
            let messages = std::iter::from_fn(|| decode(&mut bytes).ok());
            messages.filter(|message| !matches!(message, ToGuest::Packet(_))).for_each(|kept| self.push(due_ns, &kept));
        }
    }

    /// Moves one mailbox's worth of whole messages to the end of `batch`.
    pub fn take(&mut self, batch: &mut Vec<u8>) {
        if let Some(mut oldest) = self.full.pop_front() {
            batch.append(&mut oldest);
        } else {
            batch.append(&mut self.open);
            self.due_ns = NEVER;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_bounded_and_keeps_order_and_every_answer() {
        let mut inbox = Inbox::default();
        for id in 0..1000 {
            inbox.push(5 + id, &ToGuest::Packet(&[0; 60_000]));
            inbox.push(5 + id, &ToGuest::Flushed { id });
        }
        assert_eq!(inbox.due_ns(), 5);
        let (mut batch, mut answers, mut mailboxes) = (Vec::new(), Vec::new(), 0);
        while inbox.due_ns() != NEVER {
            batch.clear();
            inbox.take(&mut batch);
            mailboxes += 1;
            assert!(batch.len() <= MAILBOX_BYTES);
            let mut bytes = &batch[..];
            while !bytes.is_empty() {
                if let ToGuest::Flushed { id } = decode(&mut bytes).unwrap() {
                    answers.push(id);
                }
            }
        }
        assert_eq!(mailboxes, MAX_FULL_MAILBOXES + 1);
        assert!(answers.into_iter().eq(0..1000));
    }
}
