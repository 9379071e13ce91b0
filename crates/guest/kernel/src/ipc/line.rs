//! Calls that wait their turn. As on Linux, the call that lets one go on also completes it, so nothing can come between.

use crate::{prelude::*, process, sched::Woken};

struct Waiter<Request, Answer> {
    thread: Rc<Thread>,
    request: Request,
    has_slept: Cell<bool>,
    answer: Cell<Option<Result<Answer>>>,
}

/// Oldest first.
pub struct Line<Request, Answer>(RefCell<Vec<Rc<Waiter<Request, Answer>>>>);

impl<Request, Answer> Default for Line<Request, Answer> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<Request, Answer> Line<Request, Answer> {
    /// Joins the line, and waits for an answer, or gives `ETIMEDOUT` or `ERESTARTSYS`. `settle` serves all that can be.
    pub fn wait(&self, request: Request, settle: impl Fn(), block: impl Fn() -> Woken) -> Result<Answer> {
        let (has_slept, answer) = Default::default();
        let waiter = Rc::new(Waiter { thread: process::current(), request, has_slept, answer });
        self.0.borrow_mut().push(waiter.clone());
        let mut woken = Woken::Notified;
        let outcome = loop {
            if woken != Woken::Interrupted {
                settle();
            }
            match (waiter.answer.take(), woken) {
                (Some(answer), _) => return answer,
                (None, Woken::Notified) => waiter.has_slept.set(true),
                (None, Woken::TimedOut) => break Errno::ETIMEDOUT,
                (None, Woken::Interrupted) => break Errno::ERESTARTSYS,
            }
            woken = block();
        };
        self.0.borrow_mut().retain(|other| !Rc::ptr_eq(other, &waiter));
        Err(outcome)
    }

    /// Answers the oldest waiter for which `attempt` has an answer, and says whether there was one.
    pub fn serve(&self, attempt: impl Fn(&Thread, &Request) -> Option<Result<Answer>>) -> bool {
        let mut waiters = self.0.borrow_mut();
        let answer_to = |(index, waiter): (usize, &Rc<Waiter<Request, Answer>>)| {
            if waiter.has_slept.get() && waiter.thread.task.is_interrupted() {
                // It looks for itself once it is back.
                waiter.thread.task.wake();
                return None;
            }
            Some((index, attempt(&waiter.thread, &waiter.request)?))
        };
        let Some((index, answer)) = waiters.iter().enumerate().find_map(answer_to) else { return false };
        let waiter = waiters.remove(index);
        waiter.answer.set(Some(answer));
        waiter.thread.task.wake();
        true
    }

    pub fn count(&self, is_counted: impl Fn(&Request) -> bool) -> usize {
        self.0
            .borrow()
            .iter()
            .filter(|waiter| !waiter.thread.task.is_interrupted() && is_counted(&waiter.request))
            .count()
    }
}
