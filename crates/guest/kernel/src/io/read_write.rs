//! The `read` and `write` families, and `lseek`.

use crate::{
    file::{OpenFile, position},
    machine,
    prelude::*,
    user::IoVec,
};
use linux_raw_sys::general::{
    O_APPEND, O_DSYNC, O_NONBLOCK, O_SYNC, RWF_APPEND, RWF_DSYNC, RWF_HIPRI, RWF_NOWAIT, RWF_SYNC, SEEK_HOLE,
};

pub const CALLS: &[Call] = calls![
    __NR_read => read,
    __NR_write => write,
    __NR_pread64 => pread,
    __NR_pwrite64 => pwrite,
    __NR_readv => readv,
    __NR_writev => writev,
    __NR_preadv => preadv,
    __NR_pwritev => pwritev,
    __NR_preadv2 => preadv2,
    __NR_pwritev2 => pwritev2,
    __NR_lseek => lseek,
];

/// Linux refuses a length that cannot be a buffer's before it looks at the file.
fn length(len: isize) -> Result {
    len.try_into().map_err(|_| Errno::EFAULT)
}

fn read(thread: &Thread, fd: i32, to: Addr, len: isize) -> Result {
    let open = thread.files().get(fd)?;
    open.read(None, &mut Writer::user(to, length(len)?))
}

fn write(thread: &Thread, fd: i32, from: Addr, len: isize) -> Result {
    let open = thread.files().get(fd)?;
    open.write(None, &mut Reader::user(from, length(len)?))
}

fn pread(thread: &Thread, fd: i32, to: Addr, len: isize, offset: i64) -> Result {
    let (offset, open) = (position(offset)?, thread.files().get(fd)?);
    open.read(Some(offset), &mut Writer::user(to, length(len)?))
}

fn pwrite(thread: &Thread, fd: i32, from: Addr, len: isize, offset: i64) -> Result {
    let (offset, open) = (position(offset)?, thread.files().get(fd)?);
    open.write(Some(offset), &mut Reader::user(from, length(len)?))
}

fn readv(thread: &Thread, fd: i32, to: Ptr<IoVec>, count: usize) -> Result {
    preadv2(thread, fd, to, count, -1, 0, 0)
}

fn writev(thread: &Thread, fd: i32, from: Ptr<IoVec>, count: usize) -> Result {
    pwritev2(thread, fd, from, count, -1, 0, 0)
}

fn preadv(thread: &Thread, fd: i32, to: Ptr<IoVec>, count: usize, offset: i64) -> Result {
    position(offset)?;
    preadv2(thread, fd, to, count, offset, 0, 0)
}

fn pwritev(thread: &Thread, fd: i32, from: Ptr<IoVec>, count: usize, offset: i64) -> Result {
    position(offset)?;
    pwritev2(thread, fd, from, count, offset, 0, 0)
}

/// The file with a call's `RWF_*` flags added to its own, and the call's position, where -1 is the file's own.
pub(super) fn with_flags(thread: &Thread, fd: i32, offset: i64, flags: u32) -> Result<(Rc<OpenFile>, Option<u64>)> {
    let offset = (offset != -1).then(|| position(offset)).transpose()?;
    let open = thread.files().get(fd)?;
    if flags & !(RWF_HIPRI | RWF_DSYNC | RWF_SYNC | RWF_APPEND | RWF_NOWAIT) != 0 {
        return Err(machine::unsupported(&format!("read or write with the flags {flags:#x}"), Errno::EOPNOTSUPP));
    }
    let added = [(RWF_DSYNC, O_DSYNC), (RWF_SYNC, O_SYNC), (RWF_APPEND, O_APPEND), (RWF_NOWAIT, O_NONBLOCK)]
        .iter()
        .fold(0, |added, &(asked, flag)| if flags & asked != 0 { added | flag } else { added });
    Ok((if added == 0 { open } else { open.again(open.file.clone(), open.flags.get() | added) }, offset))
}

/// The offset's high word, `_high`, is unused on a 64-bit machine.
fn preadv2(thread: &Thread, fd: i32, to: Ptr<IoVec>, count: usize, offset: i64, _high: u64, flags: u32) -> Result {
    let (open, offset) = with_flags(thread, fd, offset, flags)?;
    match &mut Writer::vectored(to, count)? {
        to if to.remaining() == 0 && open.is_readable() => Ok(0),
        to => open.read(offset, to),
    }
}

fn pwritev2(thread: &Thread, fd: i32, from: Ptr<IoVec>, count: usize, offset: i64, _high: u64, flags: u32) -> Result {
    let (open, offset) = with_flags(thread, fd, offset, flags)?;
    match &mut Reader::vectored(from, count)? {
        from if from.remaining() == 0 && open.is_writable() => Ok(0),
        from => open.write(offset, from),
    }
}

fn lseek(thread: &Thread, fd: i32, offset: i64, whence: u32) -> Result<u64> {
    let open = thread.files().get(fd)?;
    if whence > SEEK_HOLE { Err(Errno::EINVAL) } else { open.file.seek(offset, whence) }
}
