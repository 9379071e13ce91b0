//! Tells the reader of a connection, here or on another member, of [a line that was cut](crate::io::cuts).

use super::socket::SocketFile;
use crate::{
    io::cuts::{LastWrite, Tail},
    machine,
    prelude::*,
    process,
};
use linux_raw_sys::net::{AF_UNIX, SOCK_STREAM};
use lockstep_device::service::News;

const MAX_KEPT: usize = 64;

/// With its connection's sending and receiving end.
type Cut = ([u64; 2], Tail);

/// The latest first.
static CUTS: Global<RefCell<VecDeque<Cut>>> = Global::new(RefCell::new(VecDeque::new()));

/// Says whether it is new.
pub fn hear_cut(ends: [u64; 2], tail: &[u8]) -> bool {
    let (cuts, cut) = (&mut *CUTS.borrow_mut(), (ends, tail.into()));
    let is_new = !cuts.contains(&cut);
    if is_new {
        cuts.push_front(cut);
        cuts.truncate(MAX_KEPT);
    }
    is_new
}

impl SocketFile {
    pub(super) fn may_carry_faults(&self) -> bool {
        self.common.kind.kind == SOCK_STREAM && machine::boot().guest_faults
    }

    /// The first bytes of `data` have been sent.
    pub(super) fn note_sent(&self, mut data: Reader, count: usize) {
        let seen = count.min(LastWrite::SEEN_BYTES);
        data.skip(count - seen);
        self.last_write.note_write(&data.read_vec(seen).unwrap_or_default());
        self.tell_of_cut(false);
    }

    /// News is no slower than a packet.
    pub(super) fn tell_of_cut(&self, is_at_end: bool) {
        if let Some(tail) = self.last_write.cut(is_at_end).filter(|tail| str::from_utf8(tail).is_ok())
            && machine::is_on()
            && let Some(ends) = self.family.ends()
            && hear_cut(ends, &tail)
            && self.common.kind.domain != AF_UNIX
        {
            machine::tell(News::Cut { ends, tail: tail.to_vec() });
        }
    }

    pub(super) fn note_read(&self, has_got_data: bool) {
        let cuts = CUTS.borrow();
        if !cuts.is_empty()
            && machine::is_on()
            && let Some(([own, peer], reader)) = self.family.ends().zip(process::try_current())
        {
            match cuts.iter().find(|(ends, _)| *ends == [peer, own]) {
                Some((_, tail)) => reader.process.cuts.note_input(Some(tail.clone()), true),
                None if has_got_data => reader.process.cuts.note_sound_connection(),
                None => {}
            }
        }
    }
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        self.tell_of_cut(true);
    }
}
