//! Futexes whose word names its owner: priority-inheriting and robust ones, and the word that a join waits on.

use super::table::{self, ANY, Key};
use crate::{machine, prelude::*, time::Deadline};
use linux_raw_sys::general::{FUTEX_OWNER_DIED, FUTEX_TID_MASK, FUTEX_WAITERS, ROBUST_LIST_LIMIT};

pub const CALLS: &[Call] = calls![
    __NR_set_tid_address => set_tid_address,
    __NR_set_robust_list => set_robust_list,
    __NR_get_robust_list => get_robust_list,
];

/// The first entry, the distance from an entry to its word, and the entry that is being added or removed.
type RobustHead = [usize; 3];

/// With no deadline it only tries. Threads have no priorities to inherit, so this is a plain lock.
pub(super) fn lock(thread: &Thread, word: Ptr<u32>, key: Key, deadline: Option<Deadline>) -> Result {
    let mut has_waited = false;
    loop {
        let value = word.read()?;
        match value & FUTEX_TID_MASK {
            0 => return word.write(&(thread.own_tid() | value & FUTEX_OWNER_DIED)).and(Ok(0)),
            owner if owner == thread.own_tid() && !has_waited => return Err(Errno::EDEADLK),
            owner if owner == thread.own_tid() => {
                return if thread.is_ending() { unlock(thread, word, key) } else { Ok(0) };
            }
            owner => thread.process.find_thread(owner).ok_or(Errno::ESRCH)?,
        };
        word.write(&(value | FUTEX_WAITERS))?;
        match table::wait(thread, &[key], ANY, deadline.ok_or(Errno::EAGAIN)?) {
            // glibc would take `EINTR` to mean that it has the lock.
            Err(Errno::ERESTARTSYS) => return Err(Errno::ERESTARTNOINTR),
            outcome => outcome?,
        };
        has_waited = true;
    }
}

/// The oldest waiter is the owner from now on, so the last one cannot take the lock again first. The others wait anew.
pub(super) fn unlock(thread: &Thread, word: Ptr<u32>, key: Key) -> Result {
    if word.read()? & FUTEX_TID_MASK != thread.own_tid() {
        return Err(Errno::EPERM);
    }
    word.write(&table::first_waiter(key).map_or(0, |heir| heir.own_tid() | FUTEX_WAITERS))?;
    table::wake(key, ANY, usize::MAX);
    Ok(0)
}

fn set_tid_address(thread: &Thread, word: Ptr<u32>) -> Result<u32> {
    thread.futex.clear_on_exit.set(word);
    Ok(thread.own_tid())
}

fn set_robust_list(thread: &Thread, head: usize, head_bytes: usize) -> Result<()> {
    (head_bytes == size_of::<RobustHead>()).then(|| thread.futex.robust_list.set(head)).ok_or(Errno::EINVAL)
}

fn get_robust_list(thread: &Thread, tid: i32, head: Ptr<usize>, head_bytes: Ptr<usize>) -> Result<()> {
    head.write(&thread.or_other(tid)?.futex.robust_list.get()).and(head_bytes.write(&size_of::<RobustHead>()))
}

/// Releases what the running thread holds in its memory, before it execs or ends.
/// A power loss releases nothing, so a lock that is in a file stays taken.
pub fn leave_space(thread: &Thread) {
    if !machine::is_on() {
        return;
    }
    let _ = release_robust_list(thread, thread.futex.robust_list.take());
    let joined = thread.futex.clear_on_exit.replace(Ptr::NULL);
    if !joined.is_null() {
        let _ = store_and_wake(thread, joined, 0);
    }
}

fn release_robust_list(thread: &Thread, head: usize) -> Result<()> {
    let Some([first, offset, changing]) = Ptr::<RobustHead>::new(head).read_optional()? else { return Ok(()) };
    // The low bit of a link marks a priority-inheriting futex.
    let links = core::iter::successors(Some(first), |link| Ptr::<usize>::new(link & !1).read().ok());
    let listed: Vec<_> = links.take_while(|link| link & !1 != head).take(ROBUST_LIST_LIMIT as usize).collect();
    for link in listed.into_iter().chain([changing]).filter(|&link| link != 0) {
        let word = Ptr::<u32>::new((link & !1).wrapping_add(offset));
        match word.read()? {
            value if value & FUTEX_TID_MASK == thread.own_tid() => {
                store_and_wake(thread, word, value & FUTEX_WAITERS | FUTEX_OWNER_DIED)?;
            }
            // It ended between unlocking and waking.
            0 => store_and_wake(thread, word, 0)?,
            _ => {}
        }
    }
    Ok(())
}

fn store_and_wake(thread: &Thread, word: Ptr<u32>, value: u32) -> Result<()> {
    word.write(&value)?;
    table::wake(Key::new(thread, word, false)?, ANY, usize::MAX);
    Ok(())
}
