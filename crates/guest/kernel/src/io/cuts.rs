//! Following a line that its writer never ended, through pipes and the programs between them.
//!
//! `cat` ends well, whatever became of its input. A fault's line must not pass for whole on that account.

use crate::{prelude::*, process};
use smallvec::SmallVec;

const TAIL_BYTES: usize = 16;

/// The last bytes of a line with no newline.
type Tail = SmallVec<[u8; TAIL_BYTES]>;

/// What a process knows. Pipes keep it past its end.
#[derive(Default)]
pub struct Cuts {
    /// It was killed, or has exited with an error.
    has_failed: Cell<bool>,
    /// The last thing that it read from a pipe was the end, after this, and a writer's failure brought that on.
    input: RefCell<Tail>,
}

impl Cuts {
    pub fn note_failure(&self) {
        self.has_failed.set(true);
    }

    /// Whether there may have been more to this text, which it last wrote. What stops elsewhere than its cut input did is its own.
    pub fn is_cut_short(&self, text: &[u8]) -> bool {
        self.has_failed.get() || self.input.borrow().last().is_some_and(|last| text.last() == Some(last))
    }

    /// Whether some text is its cut input with a newline put after that, as `grep` would.
    pub fn has_ended_cut_input(&self, text: &[u8]) -> bool {
        let input = self.input.borrow();
        !input.is_empty() && text.strip_suffix(b"\n").is_some_and(|line| line.ends_with(&input))
    }
}

/// What a pipe knows.
#[derive(Default)]
pub(super) struct LastWrite {
    writer: RefCell<Option<(Rc<Cuts>, Tail)>>,
    /// The process that made the pipe can learn how its child ended, and so answers for what it does with the text.
    pub maker: Cell<u32>,
}

impl LastWrite {
    pub fn note_write(&self, bytes: &[u8]) {
        let tail = bytes[bytes.len().saturating_sub(TAIL_BYTES)..].rsplit(|byte| *byte == b'\n').next();
        let with_writer = |tail: &[u8]| Some((process::try_current()?.process.cuts.clone(), tail.into()));
        self.writer.replace(tail.filter(|tail| !tail.is_empty()).and_then(with_writer));
    }

    /// The calling process has found data, or else the end.
    pub fn note_read(&self, is_at_end: bool) {
        let Some(reader) = process::try_current().filter(|it| it.process.pid != self.maker.get()) else { return };
        let writer = self.writer.borrow();
        let cut = writer.as_ref().filter(|(writer, tail)| is_at_end && writer.is_cut_short(tail));
        reader.process.cuts.input.replace(cut.map(|(_, tail)| tail.clone()).unwrap_or_default());
    }
}
