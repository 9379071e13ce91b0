//! Whether a process has begun to shut down for a signal, or has gone on as before.
//!
//! A handler of `HUP` or `USR1` may do either. A shutdown leaves the places where the process used to wait, and never comes back.

use crate::{prelude::*, process::Process};
use alloc::collections::BTreeSet;

/// A call's number and its caller's stack pointer. The instruction would not do, since busy ones are patched.
type Wait = [u64; 2];

/// Threads are given by their ids.
#[derive(Clone)]
pub(super) struct Reaction {
    /// Where each waited when the signal came, if it did.
    before: BTreeMap<u32, Option<Wait>>,
    /// Those that then began, or began to wait elsewhere, and have neither come back nor ended.
    away: BTreeSet<u32>,
    has_come_back: bool,
}

fn wait_of(thread: &Thread) -> Option<Wait> {
    let mut context = thread.context.try_borrow_mut().ok()?;
    let registers = context.registers();
    Some([registers.rax, registers.rsp])
}

impl Reaction {
    pub fn new(process: &Process) -> Self {
        let place = |thread: &Rc<Thread>| (thread.tid(), wait_of(thread).filter(|_| thread.task.is_blocked()));
        Self {
            before: process.threads.borrow().iter().map(place).collect(),
            away: BTreeSet::new(),
            has_come_back: false,
        }
    }

    pub fn note_wait(&mut self, thread: &Thread, is_prompt: bool) {
        match self.before.get_mut(&thread.tid()) {
            // An interpreter's sleeps are all in one place. One that is the last, and begins as soon as the old one is over, is a drain.
            Some(None) if self.has_come_back && is_prompt && thread.is_last() => _ = self.away.insert(thread.tid()),
            Some(None) => _ = self.away.remove(&thread.tid()),
            Some(before) if *before == wait_of(thread) => {
                (*before, self.has_come_back) = (None, true);
                self.away.remove(&thread.tid());
            }
            _ => self.away.extend(is_prompt.then(|| thread.tid())),
        }
    }

    pub fn note_end(&mut self, thread: &Thread) {
        self.away.remove(&thread.tid());
    }

    pub fn is_shutdown(&self) -> bool {
        !self.away.is_empty()
    }
}
