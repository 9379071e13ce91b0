//! Who waits on which word.

use crate::{
    prelude::*,
    sched::{self, Woken},
};

const BUCKET_BITS: u32 = 6;
/// The bitset that matches every other.
pub(super) const ANY: u32 = u32::MAX;

/// Waiters by the hash of their key, oldest first. Buckets keep their room, so a wait allocates nothing.
type Bucket = RefCell<Vec<Rc<Thread>>>;
static BUCKETS: Global<[Bucket; 1 << BUCKET_BITS]> = Global::new([const { RefCell::new(Vec::new()) }; _]);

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

pub struct FutexState {
    /// What the thread waits on, until it is woken.
    key: Cell<Option<Key>>,
    bitset: Cell<u32>,
    pub(super) robust_list: Cell<usize>,
    /// The word that is zeroed and woken when the thread ends, which is how it is joined.
    pub clear_on_exit: Cell<Ptr<u32>>,
}

impl Default for FutexState {
    fn default() -> Self {
        Self {
            key: Cell::new(None),
            bitset: Cell::new(0),
            robust_list: Cell::new(0),
            clear_on_exit: Cell::new(Ptr::NULL),
        }
    }
}

pub(super) fn wait(thread: &Thread, key: Key, bitset: u32, deadline_ns: u64) -> Result<()> {
    thread.futex.key.set(Some(key));
    thread.futex.bitset.set(bitset);
    key.bucket().borrow_mut().push(thread.to_rc());
    loop {
        let woken = sched::block(deadline_ns);
        let Some(key) = thread.futex.key.get() else { return Ok(()) };
        let error = match woken {
            Woken::Notified => continue,
            Woken::TimedOut => Errno::ETIMEDOUT,
            Woken::Interrupted => Errno::ERESTARTSYS,
        };
        key.bucket().borrow_mut().retain(|waiter| !core::ptr::eq(&**waiter, thread));
        return Err(error);
    }
}

/// Returns how many it woke. A stopped or dying waiter cannot use a wake-up, so it does not count.
pub(super) fn wake(key: Key, bitset: u32, most: usize) -> usize {
    let mut count = 0;
    key.bucket().borrow_mut().retain(|waiter| {
        let chosen = count < most && waiter.futex.key.get() == Some(key) && waiter.futex.bitset.get() & bitset != 0;
        if chosen {
            waiter.futex.key.set(None);
            waiter.task.wake();
            count += usize::from(!waiter.task.is_held() && !waiter.is_ending());
        }
        !chosen
    });
    count
}

pub(super) fn requeue(from: Key, to: Key, most: usize) -> usize {
    let is_waiting = |waiter: &mut Rc<Thread>| waiter.futex.key.get() == Some(from);
    let moved: Vec<_> = from.bucket().borrow_mut().extract_if(.., is_waiting).take(most).collect();
    moved.iter().for_each(|waiter| waiter.futex.key.set(Some(to)));
    to.bucket().borrow_mut().extend_from_slice(&moved);
    moved.len()
}
