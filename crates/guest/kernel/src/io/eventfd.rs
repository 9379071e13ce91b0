//! Counters that are read and written like files.

use crate::{
    file::{File, OpenFile, Stat, anonymous_stat, install_anonymous, no_offset},
    prelude::*,
    sched::{Events, WaitQueue},
};
use linux_raw_sys::general::EFD_SEMAPHORE;

pub const CALLS: &[Call] = calls![__NR_eventfd => create_plain, __NR_eventfd2 => create];

const MAX_COUNT: u64 = u64::MAX - 1;

pub(super) struct EventFd {
    count: Cell<u64>,
    /// A read takes one, and not all.
    is_semaphore: bool,
    queue: WaitQueue,
}

impl EventFd {
    /// Adds one on the kernel's behalf, which may take it past what a program can.
    pub fn signal(&self) {
        self.count.update(|count| count.saturating_add(1));
        self.queue.notify(Events::IN);
    }
}

impl File for EventFd {
    fn read(&self, open: &OpenFile, offset: Option<u64>, to: &mut Writer) -> Result {
        no_offset(offset)?;
        if to.remaining() < size_of::<u64>() {
            return Err(Errno::EINVAL);
        }
        self.queue.retry(Events::IN, open.deadline_ns(), || {
            let count @ 1.. = self.count.get() else { return Err(Errno::EAGAIN) };
            let taken = if self.is_semaphore { 1 } else { count };
            self.count.set(count - taken);
            self.queue.notify(Events::OUT);
            to.write(taken.as_bytes())
        })
    }

    fn write(&self, open: &OpenFile, offset: Option<u64>, from: &mut Reader) -> Result {
        no_offset(offset)?;
        let mut added = 0;
        if from.contiguous() < size_of::<u64>()
            || from.read(u64::as_mut_bytes(&mut added)).map(|_| added > MAX_COUNT)?
        {
            return Err(Errno::EINVAL);
        }
        self.queue.retry(Events::OUT, open.deadline_ns(), || {
            if added > MAX_COUNT.saturating_sub(self.count.get()) {
                return Err(Errno::EAGAIN);
            }
            self.count.update(|count| count + added);
            self.queue.notify(Events::IN);
            Ok(size_of::<u64>())
        })
    }

    fn poll(&self) -> Events {
        match self.count.get() {
            0 => Events::OUT,
            MAX_COUNT => Events::IN,
            u64::MAX => Events::IN | Events::ERR,
            _ => Events::IN | Events::OUT,
        }
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(self.queue.clone())
    }

    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn name(&self) -> Vec<u8> {
        b"anon_inode:[eventfd]".into()
    }
}

fn create_plain(thread: &Thread, count: u32) -> Result<i32> {
    create(thread, count, 0)
}

fn create(thread: &Thread, count: u32, flags: u32) -> Result<i32> {
    let is_semaphore = flags & EFD_SEMAPHORE != 0;
    let file = EventFd { count: Cell::new(count.into()), is_semaphore, queue: WaitQueue::default() };
    install_anonymous(thread, Rc::new(file), flags & !EFD_SEMAPHORE)
}
