//! PID namespaces: the tables that name threads.

use crate::prelude::*;

/// The parent of every process that has no other.
pub const INIT_PID: u32 = 1;
const PID_LIMIT: u32 = 1 << 22;

#[derive(Default)]
pub struct PidNamespace {
    /// Live threads, and the first thread of each process until the process is reaped.
    pub threads: RefCell<BTreeMap<u32, Rc<Thread>>>,
    last_id: Cell<u32>,
}

impl PidNamespace {
    pub fn new_id(&self) -> u32 {
        let threads = self.threads.borrow();
        self.last_id.set(next_id(self.last_id.get().max(INIT_PID), |id| threads.contains_key(&id)));
        self.last_id.get()
    }

    /// Threads hold their namespace, so the table must let go of them first.
    pub(super) fn clear(&self) {
        drop(self.threads.take());
    }
}

/// Ids go round, so that one is used again as late as possible.
fn next_id(last: u32, is_taken: impl Fn(u32) -> bool) -> u32 {
    (last + 1..PID_LIMIT).chain(INIT_PID + 1..).find(|&id| !is_taken(id)).expect("there are fewer threads than ids")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_rise_past_those_that_are_free_or_taken() {
        assert_eq!(next_id(7, |_| false), 8);
        assert_eq!(next_id(7, |id| id < 10), 10);
    }

    #[test]
    fn ids_go_round_but_never_to_that_of_init() {
        assert_eq!(next_id(PID_LIMIT - 1, |_| false), 2);
        assert_eq!(next_id(PID_LIMIT - 2, |id| id != 5), 5);
    }
}
