//! `/dev/kmsg`: the kernel's log, which holds what programs write to it.

use crate::{
    file::{File, OpenFile, Stat, anonymous_stat},
    prelude::*,
    sched::{Events, WaitQueue},
    time::Clock,
};
use core::cell::LazyCell;
use linux_raw_sys::general::{SEEK_DATA, SEEK_END, SEEK_SET};

const MAX_RECORDS: usize = 1024;
const MAX_MESSAGE_BYTES: usize = 1024;
/// The facility `user`, and the level `warning`.
const FACILITY: u32 = 1 << 3;
const DEFAULT_LEVEL: u32 = 4;

#[derive(Default)]
struct Log {
    records: RefCell<VecDeque<String>>,
    /// The number of the oldest record that is kept.
    first: Cell<usize>,
    readers: WaitQueue,
}

static LOG: Global<LazyCell<Log>> = Global::new(LazyCell::new(Log::default));

/// An open log, with the number of the record that it reads next.
struct Cursor(Cell<usize>);

impl Log {
    fn end(&self) -> usize {
        self.first.get() + self.records.borrow().len()
    }

    fn append(&self, priority: u32, message: &[u8]) {
        let spell = |&byte: &u8| match byte {
            b' '..=b'~' if byte != b'\\' => char::from(byte).to_string(),
            _ => format!("\\x{byte:02x}"),
        };
        let (text, micros): (String, _) = (message.iter().map(spell).collect(), Clock::Monotonic.now_ns() / 1000);
        let record = format!("{priority},{},{micros},-;{text}\n", self.end());
        let mut records = self.records.borrow_mut();
        records.push_back(record);
        if records.len() > MAX_RECORDS {
            records.pop_front();
            self.first.update(|first| first + 1);
        }
        drop(records);
        self.readers.notify(Events::IN);
    }
}

pub fn clear() {
    LOG.records.take();
    LOG.first.set(0);
}

pub fn open() -> Rc<dyn File> {
    Rc::new(Cursor(LOG.first.clone()))
}

/// Takes a leading `<N>` off a message.
fn split_priority(message: &[u8]) -> Option<(u32, &[u8])> {
    let rest = message.strip_prefix(b"<")?;
    let (digits, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'>')?);
    Some((str::from_utf8(digits).ok()?.parse().ok()?, &rest[1..]))
}

impl File for Cursor {
    fn read(&self, open: &OpenFile, _: Option<u64>, to: &mut Writer) -> Result {
        LOG.readers.retry(Events::IN, open.deadline_ns(), || {
            let Some(index) = self.0.get().checked_sub(LOG.first.get()) else {
                self.0.set(LOG.first.get());
                return Err(Errno::EPIPE);
            };
            let records = LOG.records.borrow();
            let record = records.get(index).ok_or(Errno::EAGAIN)?;
            self.0.update(|next| next + 1);
            if record.len() > to.remaining() { Err(Errno::EINVAL) } else { to.write(record.as_bytes()) }
        })
    }

    fn write(&self, _: &OpenFile, _: Option<u64>, from: &mut Reader) -> Result {
        if from.remaining() > MAX_MESSAGE_BYTES {
            return Err(Errno::EINVAL);
        }
        let bytes = from.read_vec(MAX_MESSAGE_BYTES)?;
        let (priority, message) = split_priority(&bytes).unwrap_or((DEFAULT_LEVEL, &bytes));
        // A program cannot speak as the kernel, whose facility is 0.
        let priority = if priority < FACILITY { priority | FACILITY } else { priority };
        LOG.append(priority, message.strip_suffix(b"\n").unwrap_or(message));
        Ok(bytes.len())
    }

    fn seek(&self, offset: i64, whence: u32) -> Result<u64> {
        self.0.set(match whence {
            _ if offset != 0 => return Err(Errno::ESPIPE),
            SEEK_SET | SEEK_DATA => LOG.first.get(),
            SEEK_END => LOG.end(),
            _ => return Err(Errno::EINVAL),
        });
        Ok(0)
    }

    fn poll(&self) -> Events {
        if self.0.get() < LOG.end() { Events::IN } else { Events::empty() }
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(LOG.readers.clone())
    }

    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn name(&self) -> Vec<u8> {
        b"/dev/kmsg".into()
    }
}
