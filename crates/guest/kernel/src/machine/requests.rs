//! Calls that wait for the agent's answer.

use super::{outbox, power};
use crate::{
    prelude::*,
    sched::{self, NEVER, Task},
};
use lockstep_device::FromGuest;

/// Who waits for each request, and its answer once that has come.
type Waiting = BTreeMap<u64, (Rc<Task>, Option<bool>)>;

static WAITING: Global<RefCell<Waiting>> = Global::new(RefCell::new(BTreeMap::new()));
static LAST_ID: Global<Cell<u64>> = Global::new(Cell::new(0));

/// Waits until the disk has flushed. As on Linux, no signal ends the wait. Power loss gives `EIO`.
pub fn flush_disk() -> Result<()> {
    ask(|id| FromGuest::Flush { id }).map(drop)
}

/// Asks for a fault, and waits until it is in force.
pub fn request_fault(line: &str) -> Result<()> {
    let accepted = ask(|id| FromGuest::Fault { id, line: outbox::clipped(line) })?;
    if accepted { Ok(()) } else { Err(Errno::EINVAL) }
}

fn ask<'a>(request: impl FnOnce(u64) -> FromGuest<'a>) -> Result<bool> {
    if !power::is_on() {
        return Err(Errno::EIO);
    }
    let id = LAST_ID.replace(LAST_ID.get() + 1);
    WAITING.borrow_mut().insert(id, (sched::current(), None));
    outbox::send_in_flight(&request(id));
    loop {
        sched::block_uninterruptibly(NEVER);
        let answer = WAITING.borrow().get(&id).ok_or(Errno::EIO)?.1;
        if let Some(answer) = answer {
            WAITING.borrow_mut().remove(&id);
            return Ok(answer);
        }
    }
}

pub(super) fn answer(id: u64, accepted: bool) {
    if let Some((task, answer)) = WAITING.borrow_mut().get_mut(&id) {
        *answer = Some(accepted);
        task.wake();
    }
}

pub(super) fn abandon_all() {
    WAITING.take().values().for_each(|(task, _)| task.wake());
}
