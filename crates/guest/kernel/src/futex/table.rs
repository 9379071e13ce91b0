//! Who waits on which word.

use crate::{
    prelude::*,
    sched::{Woken, off_the_clock_if_many},
    time::Deadline,
};

const BUCKET_BITS: u32 = 6;
/// The bitset that matches every other.
pub(super) const ANY: u32 = u32::MAX;

/// Waiters by the hash of their key, oldest first. Buckets keep their room, so a wait allocates nothing.
type Bucket = RefCell<VecDeque<Waiter>>;
static BUCKETS: Global<[Bucket; 1 << BUCKET_BITS]> = Global::new([const { RefCell::new(VecDeque::new()) }; _]);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Key {
    /// The address space's identity, or zero for shared memory.
    space: usize,
    place: u64,
}

impl Key {
    pub fn new(thread: &Thread, word: Ptr<u32>, is_private: bool) -> Result<Self> {
        if !word.address.is_multiple_of(4) {
            return Err(Errno::EINVAL);
        }
        let space = thread.space().ok_or(Errno::EFAULT)?;
        if !is_private {
            word.read()?;
        }
        Ok(match if is_private { None } else { space.shared_key(word.address) } {
            Some(place) => Self { space: 0, place },
            None => Self { space: Rc::as_ptr(&space).addr(), place: word.address as u64 },
        })
    }

    fn bucket(self) -> &'static Bucket {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        &BUCKETS[((self.place ^ self.space as u64).wrapping_mul(GOLDEN_RATIO) >> (64 - BUCKET_BITS)) as usize]
    }
}

/// One word that a thread waits on.
struct Waiter {
    key: Key,
    bitset: u32,
    /// The word's place among all that the thread waits on.
    index: usize,
    thread: Rc<Thread>,
}

pub struct FutexState {
    /// The index of the word through which the thread was woken, until it has noticed.
    woken_by: Cell<Option<usize>>,
    /// A requeue has moved it, so it may be in any bucket.
    was_moved: Cell<bool>,
    pub(super) robust_list: Cell<usize>,
    /// The word that is zeroed and woken when the thread ends, which is how it is joined.
    pub clear_on_exit: Cell<Ptr<u32>>,
}

impl Default for FutexState {
    fn default() -> Self {
        Self {
            woken_by: Cell::new(None),
            was_moved: Cell::new(false),
            robust_list: Cell::new(0),
            clear_on_exit: Cell::new(Ptr::NULL),
        }
    }
}

/// Sleeps until one of the words is woken, and gives its index.
pub(super) fn wait(thread: &Thread, keys: &[Key], bitset: u32, deadline: Deadline) -> Result {
    for (index, &key) in keys.iter().enumerate() {
        key.bucket().borrow_mut().push_back(Waiter { key, bitset, index, thread: thread.to_rc() });
    }
    let outcome = loop {
        match (deadline.block(thread), thread.futex.woken_by.take()) {
            (_, Some(index)) => break Ok(index),
            (Woken::Notified, None) => {}
            (Woken::TimedOut, None) => break Err(Errno::ETIMEDOUT),
            (Woken::Interrupted, None) => break Err(Errno::ERESTARTSYS),
        }
    };
    let leave = |bucket: &Bucket| {
        let mut bucket = bucket.borrow_mut();
        off_the_clock_if_many(bucket.len(), || bucket.retain(|waiter| !core::ptr::eq(&*waiter.thread, thread)));
    };
    match thread.futex.was_moved.take() {
        _ if outcome.is_ok() && keys.len() == 1 => {}
        true => BUCKETS.iter().for_each(leave),
        false => keys.iter().map(|key| key.bucket()).for_each(leave),
    }
    outcome
}

/// Returns how many it woke. A halting or dying waiter cannot use a wake-up, so it does not count.
pub(super) fn wake(key: Key, bitset: u32, most: usize) -> usize {
    let (mut bucket, mut at, mut count) = (key.bucket().borrow_mut(), 0, 0);
    // It looks no further than it must, since thousands may wait on one word.
    while count < most
        && let Some(skipped) = bucket.range(at..).position(|waiter| waiter.key == key && waiter.bitset & bitset != 0)
    {
        at += skipped;
        let Waiter { thread, index, .. } = bucket.remove(at).expect("it was found");
        if thread.futex.woken_by.get().is_none() {
            thread.futex.woken_by.set(Some(index));
            thread.task.wake();
            count += usize::from(!thread.is_leaving_call() && !thread.is_ending());
        }
    }
    count
}

/// The oldest that is still in its wait.
pub(super) fn first_waiter(key: Key) -> Option<Rc<Thread>> {
    let bucket = key.bucket().borrow();
    bucket.iter().find(|waiter| waiter.key == key && !waiter.thread.task.is_interrupted()).map(|it| it.thread.clone())
}

pub(super) fn requeue(from: Key, to: Key, most: usize) -> usize {
    let mut waiters = Vec::from(from.bucket().take());
    let moved: Vec<_> = waiters.extract_if(.., |waiter| waiter.key == from).take(most).collect();
    from.bucket().replace(waiters.into());
    moved.iter().for_each(|waiter| waiter.thread.futex.was_moved.set(true));
    let count = moved.len();
    to.bucket().borrow_mut().extend(moved.into_iter().map(|waiter| Waiter { key: to, ..waiter }));
    count
}
