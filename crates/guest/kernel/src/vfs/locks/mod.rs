//! Advisory locks: `flock`, POSIX record locks and open file description locks.

mod members;
mod waits;

pub use members::{Claim, own, set_remote};

use super::{anchor::Anchor, calls::contents::seal_command, tree::Inode};
use crate::{
    file::{FdTable, OpenFile},
    prelude::*,
    process,
    sched::{Events, NEVER, WaitQueue},
};
use core::ops::Range;
use linux_raw_sys::general::*;
use rangemap::RangeMap;
use waits::{Wait, Waiting};

pub const CALLS: &[Call] = calls![__NR_flock => lock_whole_file];

/// One past the last byte that a lock can cover.
const END: u64 = 1 << 63;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// POSIX locks belong to a descriptor table.
    Table(u64),
    Description(u64),
    /// A table of another member, which shares the volume, or else all its descriptions.
    Remote(u16, Option<u64>),
}

impl Owner {
    pub fn of_table(table: &FdTable) -> Self {
        Self::Table(table.id)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Lock {
    exclusive: bool,
    pid: i32,
}

/// What each owner holds.
#[derive(Default)]
struct Table(RefCell<BTreeMap<Owner, RangeMap<u64, Lock>>>);

/// One inode's locks. Those of `flock` never meet the others.
#[derive(Default)]
pub struct Locks {
    records: Table,
    whole_file: Table,
    changed: WaitQueue,
}

/// Linux's `flock` structure.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Request {
    kind: u16,
    whence: u16,
    padding: u32,
    start: i64,
    len: i64,
    pid: i32,
    more_padding: u32,
}

impl Table {
    fn conflict(&self, owner: Owner, range: &Range<u64>, wanted: Lock) -> Option<(Owner, Range<u64>, Lock)> {
        self.0.borrow().iter().filter(|(other, _)| **other != owner).find_map(|(other, held)| {
            let (range, lock) = held.overlapping(range).find(|(_, held)| held.exclusive || wanted.exclusive)?;
            Some((*other, range.clone(), *lock))
        })
    }
}

impl Locks {
    fn set(&self, inode: &Inode, table: &Table, owner: Owner, range: Range<u64>, lock: Option<Lock>) {
        let mut owners = table.0.borrow_mut();
        let held = owners.entry(owner).or_default();
        let is_news = !matches!(owner, Owner::Remote(..)) && (lock.is_some() || held.overlaps(&range));
        match lock {
            Some(lock) => held.insert(range, lock),
            None => held.remove(range),
        }
        if held.is_empty() {
            owners.remove(&owner);
        }
        drop(owners);
        self.changed.notify(Events::IN);
        if is_news {
            super::shared::note_locks(inode);
        }
    }

    fn acquire(
        &self,
        inode: &Rc<Inode>,
        table: &Table,
        owner: Owner,
        range: Range<u64>,
        lock: Lock,
        wait: bool,
    ) -> Result<()> {
        let mut waiting = None;
        self.changed.retry(Events::IN, if wait { NEVER } else { 0 }, || {
            super::shared::sync(inode)?;
            let Some((holder, ..)) = table.conflict(owner, &range, lock) else { return Ok(()) };
            if wait && matches!(owner, Owner::Table(_)) {
                if waits::lead(holder, owner) {
                    return Err(Errno::EDEADLK);
                }
                let wait = || Wait {
                    thread: Some(process::current()),
                    owner,
                    inode: inode.clone(),
                    range: range.clone(),
                    lock,
                };
                waiting.get_or_insert_with(|| Waiting::begin(wait()));
            }
            Err(Errno::EAGAIN)
        })?;
        self.set(inode, table, owner, range, Some(lock));
        Ok(())
    }
}

/// Ends all of an owner's locks on an inode.
pub fn release(inode: &Inode, owner: Owner) {
    if let Some(extras) = inode.extras_if_any() {
        for table in [&extras.locks.records, &extras.locks.whole_file] {
            extras.locks.set(inode, table, owner, 0..END, None);
        }
    }
}

fn lock_whole_file(thread: &Thread, fd: i32, operation: u32) -> Result<()> {
    let exclusive = match operation & !LOCK_NB {
        LOCK_SH => Some(false),
        LOCK_EX => Some(true),
        LOCK_UN => None,
        _ => return Err(Errno::EINVAL),
    };
    let open = thread.files().get(fd)?;
    let anchor = Anchor::for_locks(&open);
    let (locks, owner) = (&anchor.inode.extras().locks, Owner::Description(anchor.id));
    // As on Linux, changing a lock first gives up the old one.
    locks.set(&anchor.inode, &locks.whole_file, owner, 0..END, None);
    let (Some(exclusive), pid) = (exclusive, thread.process.pid as i32) else { return Ok(()) };
    locks.acquire(&anchor.inode, &locks.whole_file, owner, 0..END, Lock { exclusive, pid }, operation & LOCK_NB == 0)
}

/// `/proc/locks`, for the files that some process has open.
pub fn table() -> String {
    let opens = process::open_files().into_iter();
    let inodes: BTreeMap<_, _> =
        opens.filter_map(|open| open.anchor.get().map(|it| (it.inode.number, it.inode.clone()))).collect();
    let (reader, mut lines) = (process::current(), Vec::new());
    for (inode, locks) in inodes.values().filter_map(|inode| Some((inode, &inode.extras_if_any()?.locks))) {
        for (table, is_whole) in [(&locks.records, false), (&locks.whole_file, true)] {
            for (range, &Lock { exclusive, pid }) in table.0.borrow().values().flat_map(RangeMap::iter) {
                let kind = if is_whole {
                    "FLOCK "
                } else if pid < 0 {
                    "OFDLCK"
                } else {
                    "POSIX "
                };
                let pid = if pid < 0 { pid } else { reader.process.number_of(pid as u32) as i32 };
                let (access, file) = (
                    if exclusive { "WRITE" } else { "READ" },
                    format!("00:{:02x}:{}", inode.volume.minor, inode.number),
                );
                let last = if range.end == END { "EOF".into() } else { (range.end - 1).to_string() };
                lines.push(format!(
                    "{}: {kind} ADVISORY  {access} {pid} {file} {} {last}\n",
                    lines.len() + 1,
                    range.start
                ));
            }
        }
    }
    lines.concat()
}

impl Request {
    fn range(&self, open: &OpenFile) -> Result<Range<u64>> {
        let origin = match self.whence.into() {
            SEEK_SET => 0,
            SEEK_CUR => open.file.seek(0, SEEK_CUR).unwrap_or(0),
            SEEK_END => open.file.stat()?.size,
            _ => return Err(Errno::EINVAL),
        };
        let start = i128::from(origin) + i128::from(self.start);
        let other = if self.len == 0 { END.into() } else { start + i128::from(self.len) };
        match (start.min(other), start.max(other)) {
            (..0, _) => Err(Errno::EINVAL),
            (low, high) if low == high || high > END.into() => Err(Errno::EOVERFLOW),
            (low, high) => Ok(low as u64..high as u64),
        }
    }
}

/// The `fcntl` commands for record locks and seals.
pub fn lock_command(open: &Rc<OpenFile>, fd: i32, command: u32, argument: usize) -> Result {
    if matches!(command, F_GET_SEALS | F_ADD_SEALS) {
        return seal_command(open, command, argument as u32);
    }
    let (anchor, pointer) = (Anchor::for_locks(open), Ptr::<Request>::new(argument));
    let (locks, request) = (&anchor.inode.extras().locks, pointer.read()?);
    super::shared::sync(&anchor.inode)?;
    let range = request.range(open)?;
    let (owner, pid) = match command {
        F_GETLK | F_SETLK | F_SETLKW => {
            let thread = process::current();
            (Owner::of_table(&thread.files()), thread.process.pid as i32)
        }
        _ if request.pid != 0 => return Err(Errno::EINVAL),
        _ => (Owner::Description(anchor.id), -1),
    };
    let lock = match request.kind.into() {
        F_RDLCK => Some(Lock { exclusive: false, pid }),
        F_WRLCK => Some(Lock { exclusive: true, pid }),
        F_UNLCK => None,
        _ => return Err(Errno::EINVAL),
    };
    match (command, lock) {
        (F_GETLK | F_OFD_GETLK, lock) => {
            pointer.write(&match locks.records.conflict(owner, &range, lock.ok_or(Errno::EINVAL)?) {
                None => Request { kind: F_UNLCK as u16, ..request },
                Some((_, held, Lock { exclusive, pid })) => Request {
                    kind: if exclusive { F_WRLCK } else { F_RDLCK } as u16,
                    whence: SEEK_SET as u16,
                    start: held.start as i64,
                    len: if held.end == END { 0 } else { (held.end - held.start) as i64 },
                    pid: if pid > 0 { process::current().process.number_of(pid as u32) as i32 } else { pid },
                    ..request
                },
            })?;
        }
        (_, None) => locks.set(&anchor.inode, &locks.records, owner, range, None),
        (_, Some(lock)) if !(if lock.exclusive { open.is_writable() } else { open.is_readable() }) => {
            return Err(Errno::EBADF);
        }
        (_, Some(lock)) => {
            locks.acquire(
                &anchor.inode,
                &locks.records,
                owner,
                range.clone(),
                lock,
                matches!(command, F_SETLKW | F_OFD_SETLKW),
            )?;
            // Only a close would end the lock, and another thread may have closed the descriptor during the wait.
            if command == F_SETLKW && !process::current().files().get(fd).is_ok_and(|now| Rc::ptr_eq(&now, open)) {
                locks.set(&anchor.inode, &locks.records, owner, range, None);
                return Err(Errno::EBADF);
            }
        }
    }
    Ok(0)
}
