//! Following a line that its writer never ended, through pipes, sockets and the programs between them.
//!
//! `cat` ends well, whatever became of its input. A fault's line must not pass for whole on that account.

use crate::{prelude::*, process};
use lockstep_device::service::CUT_TAIL_BYTES;
use smallvec::SmallVec;

/// The last bytes of a line with no newline.
pub type Tail = SmallVec<[u8; CUT_TAIL_BYTES]>;

const LEAST_TELLING_BYTES: usize = 14;

/// What a process knows. Pipes and sockets keep it past its end.
#[derive(Default)]
pub struct Cuts {
    /// It was killed, or has exited with an error.
    has_failed: Cell<bool>,
    /// The stream that it last read has a line that a writer's failure cut after this.
    input: RefCell<Tail>,
    /// That is a connection. Its reader is seldom a filter, and often a client whose server was killed.
    is_client: Cell<bool>,
}

impl Cuts {
    pub fn note_failure(&self) {
        self.has_failed.set(true);
    }

    pub fn note_input(&self, cut: Option<Tail>, is_connection: bool) {
        self.is_client.set(is_connection);
        self.input.replace(cut.unwrap_or_default());
    }

    /// It has got data from a connection with no cut.
    pub fn note_sound_connection(&self) {
        if self.is_client.take() {
            self.input.take();
        }
    }

    /// Whether there may have been more to this text, which it last wrote. What stops elsewhere than its cut input did is its own.
    pub fn is_cut_short(&self, text: &[u8]) -> bool {
        let stops_alike = || self.input.borrow().last().is_some_and(|last| text.last() == Some(last));
        self.has_failed.get() || self.is_cut_input(text) || !self.is_client.get() && stops_alike()
    }

    /// Whether a line is its cut input, though it may have put a newline after that, as `grep` does, or dropped a prefix or spaces.
    pub fn is_cut_input(&self, line: &[u8]) -> bool {
        let input = self.input.borrow();
        // A reply's last line may be as short as a brace.
        let may_be_its_end = !self.is_client.get() || input.trim_ascii().len() >= LEAST_TELLING_BYTES;
        let (input, line) = (input.trim_ascii(), line.trim_ascii());
        !input.is_empty() && !line.is_empty() && (may_be_its_end && line.ends_with(input) || input.ends_with(line))
    }
}

/// What a pipe or a socket knows.
#[derive(Default)]
pub struct LastWrite {
    /// A line that has no newline yet, and who added to it last.
    open: RefCell<Option<(Rc<Cuts>, Tail)>>,
    /// The latest line that was cut before it got its newline.
    ended: RefCell<Option<Tail>>,
}

fn last_bytes(bytes: &[u8], count: usize) -> &[u8] {
    &bytes[bytes.len().saturating_sub(count)..]
}

impl LastWrite {
    /// How much of a write's end matters.
    pub const SEEN_BYTES: usize = CUT_TAIL_BYTES + 1;

    pub fn note_write(&self, bytes: &[u8]) {
        let before = self.open.take().map(|(_, tail)| tail).unwrap_or_default();
        let Some(writer) = process::try_current().map(|thread| thread.process.cuts.clone()) else { return };
        let mut text = SmallVec::<[u8; 64]>::from_slice(&before);
        text.extend_from_slice(last_bytes(bytes, Self::SEEN_BYTES));
        let ended = text.strip_suffix(b"\n");
        let tail = last_bytes(ended.unwrap_or(&text), CUT_TAIL_BYTES).rsplit(|byte| *byte == b'\n').next();
        match tail.filter(|tail| !tail.is_empty()) {
            Some(tail) if ended.is_none() => _ = self.open.replace(Some((writer, tail.into()))),
            Some(tail) if writer.is_cut_input(tail) => _ = self.ended.replace(Some(tail.into())),
            _ => {}
        }
    }

    /// The line that is known to be cut. One with no newline may go on until the stream ends.
    pub fn cut(&self, is_at_end: bool) -> Option<Tail> {
        let open = self.open.borrow();
        let open = open.as_ref().filter(|(writer, tail)| is_at_end && writer.is_cut_short(tail));
        open.map(|(_, tail)| tail.clone()).or_else(|| self.ended.borrow().clone())
    }
}
