//! Copies from one file to another, through a buffer in the kernel.

use super::pipe;
use crate::{
    file::{OpenFile, no_offset, position},
    prelude::*,
    sched::{self, NEVER},
    user::{IoVec, MAX_TRANSFER},
    vfs,
};
use linux_raw_sys::general::{O_APPEND, O_NONBLOCK, S_IFDIR, S_IFMT, S_IFREG, SEEK_CUR, SEEK_SET, SPLICE_F_NONBLOCK};

pub const CALLS: &[Call] = calls![
    __NR_sendfile => sendfile,
    __NR_copy_file_range => copy_file_range,
    __NR_splice => splice,
    __NR_tee => tee,
    __NR_vmsplice => vmsplice,
];

const BUFFER_BYTES: usize = 64 << 10;
const SPLICE_FLAGS: u32 = 0xf;

/// One side of a copy.
struct Side {
    open: Rc<OpenFile>,
    /// The program's own position, if it gave one in place of the file's.
    offset: Option<u64>,
    offset_at: Ptr<i64>,
}

impl Side {
    fn new(thread: &Thread, fd: i32, offset_at: Ptr<i64>, allows: fn(&OpenFile) -> bool) -> Result<Self> {
        let open = Some(thread.files().get(fd)?).filter(|open| allows(open)).ok_or(Errno::EBADF)?;
        Ok(Self { open, offset: offset_at.read_optional()?.map(position).transpose()?, offset_at })
    }

    fn position(&self) -> Result<u64> {
        self.offset.map_or_else(|| self.open.file.seek(0, SEEK_CUR), Ok)
    }

    fn write(&self, done: usize, bytes: &[u8]) -> Result {
        self.open.write(self.offset.map(|offset| offset + done as u64), &mut Reader::for_program(bytes))
    }

    fn advance(&self, len: usize) -> Result<()> {
        self.offset.map_or(Ok(()), |offset| self.offset_at.write(&((offset + len as u64) as i64)))
    }

    fn pipe(&self) -> Result<Option<Rc<pipe::Pipe>>> {
        pipe::of(&self.open).map(|pipe| no_offset(self.offset).map(|()| pipe)).transpose()
    }
}

/// Copies from a file that has positions, so that what `to` does not take is not lost.
fn copy(from: &Side, to: &Side, len: usize) -> Result {
    let (start, len) = (from.position().map_err(|_| Errno::EINVAL)?, len.min(MAX_TRANSFER));
    let mut buffer = vec![0; len.min(BUFFER_BYTES)];
    let mut done = 0;
    while done < len {
        let room = &mut buffer[..(len - done).min(BUFFER_BYTES)];
        let offset = Some(start + done as u64);
        let fetched = vfs::await_faulty_disk(&from.open, offset, room.len());
        let step =
            fetched.and_then(|()| from.open.read(offset, &mut Writer::kernel(room))).and_then(|read| match read {
                0 => Ok(0),
                _ => to.write(done, &room[..read]),
            });
        let moved = if done == 0 { step? } else { step.unwrap_or(0) };
        done += moved;
        sched::preempt_point();
        if moved < room.len() || sched::current().is_interrupted() {
            break;
        }
    }
    if from.offset.is_none() {
        from.open.file.seek((start + done as u64) as i64, SEEK_SET)?;
    }
    from.advance(done).and(to.advance(done)).map(|()| done)
}

fn sendfile(thread: &Thread, to: i32, from: i32, offset: Ptr<i64>, len: usize) -> Result {
    let from = Side::new(thread, from, offset, OpenFile::is_readable)?;
    let to = Side::new(thread, to, Ptr::NULL, OpenFile::is_writable)?;
    if to.open.has_flag(O_APPEND) && to.pipe()?.is_none() || from.open.file.stat()?.mode & S_IFMT == S_IFDIR {
        return Err(Errno::EINVAL);
    }
    match to.pipe()? {
        Some(pipe) if from.pipe()?.is_none() => fill(&from, &to, &pipe, len, to.open.deadline_ns()),
        _ => copy(&from, &to, len),
    }
}

fn copy_file_range(
    thread: &Thread,
    from: i32,
    from_offset: Ptr<i64>,
    to: i32,
    to_offset: Ptr<i64>,
    len: usize,
    flags: u32,
) -> Result {
    let from = Side::new(thread, from, from_offset, OpenFile::is_readable)?;
    let to = Side::new(thread, to, to_offset, |open| open.is_writable() && !open.has_flag(O_APPEND))?;
    let (source, target) = (from.open.file.stat()?, to.open.file.stat()?);
    match (source.mode & S_IFMT, target.mode & S_IFMT, flags) {
        (S_IFREG, S_IFREG, 0) => {}
        (S_IFDIR, _, 0) => return Err(Errno::EISDIR),
        _ => return Err(Errno::EINVAL),
    }
    // Callers then fall back to reading, which they must for a file in `/proc`, whose size is zero.
    if source.device != target.device {
        return Err(Errno::EXDEV);
    }
    let len = source.size.saturating_sub(from.position()?).min(len as u64);
    if source.inode == target.inode && from.position()?.abs_diff(to.position()?) < len {
        return Err(Errno::EINVAL);
    }
    copy(&from, &to, len as usize)
}

fn deadline_ns(flags: u32, ends: &[&OpenFile]) -> Result<u64> {
    if flags & !SPLICE_FLAGS != 0 {
        return Err(Errno::EINVAL);
    }
    let at_once = flags & SPLICE_F_NONBLOCK != 0 || ends.iter().any(|open| open.has_flag(O_NONBLOCK));
    Ok(if at_once { 0 } else { NEVER })
}

/// Reads once from a file into a pipe.
fn fill(from: &Side, to: &Side, pipe: &pipe::Pipe, len: usize, deadline_ns: u64) -> Result {
    let open = match deadline_ns == 0 && from.open.file.heeds_nonblocking_splice() {
        true => OpenFile::new(from.open.file.clone(), from.open.flags.get() | O_NONBLOCK),
        false => from.open.clone(),
    };
    vfs::await_faulty_disk(&open, from.offset, len)?;
    let read = pipe.fill(deadline_ns, |room| {
        let mut buffer = vec![0; len.min(room)];
        let read = open.read(from.offset, &mut Writer::kernel(&mut buffer))?;
        buffer.truncate(read);
        to.open.note_spliced(&buffer);
        Ok(buffer)
    })?;
    from.advance(read).map(|()| read)
}

/// Writes once from a pipe to a file. The bytes leave the pipe only once they are taken.
fn drain(pipe: &pipe::Pipe, to: &Side, len: usize, deadline_ns: u64) -> Result {
    // An `anon_inode` file has no type, and takes no splice.
    if to.open.has_flag(O_APPEND) || to.open.file.stat()?.mode & S_IFMT == 0 {
        return Err(Errno::EINVAL);
    }
    // A file that is nearly full would refuse most of a large pipe, whose copy would then be work for nothing.
    let is_cramped = to.open.has_flag(O_NONBLOCK) && !to.open.file.poll().contains(sched::Events::OUT);
    let len = if is_cramped { len.min(BUFFER_BYTES) } else { len };
    let written = pipe.drain(len, deadline_ns, |bytes| to.write(0, bytes))?;
    to.advance(written).map(|()| written)
}

/// Copies or moves from one pipe to another.
fn pass_on(from: &Rc<pipe::Pipe>, to: &Side, len: usize, deadline_ns: u64, moves: bool) -> Result {
    let target = to.pipe()?.filter(|target| !Rc::ptr_eq(from, target)).ok_or(Errno::EINVAL)?;
    let bytes = from.pass_on(&target, len, deadline_ns, moves)?;
    to.open.note_spliced(&bytes);
    Ok(bytes.len())
}

fn splice(thread: &Thread, from: i32, from_at: Ptr<i64>, to: i32, to_at: Ptr<i64>, len: usize, flags: u32) -> Result {
    if len == 0 {
        return Ok(0);
    }
    let from = Side::new(thread, from, from_at, OpenFile::is_readable)?;
    let to = Side::new(thread, to, to_at, OpenFile::is_writable)?;
    match (from.pipe()?, to.pipe()?) {
        (Some(source), Some(_)) => {
            let deadline_ns = deadline_ns(flags, &[&from.open, &to.open])?;
            pass_on(&source, &to, len, deadline_ns, true)
        }
        (Some(source), None) => drain(&source, &to, len, deadline_ns(flags, &[&from.open])?),
        (None, Some(target)) => fill(&from, &to, &target, len, deadline_ns(flags, &[&to.open])?),
        (None, None) => Err(Errno::EINVAL),
    }
}

fn tee(thread: &Thread, from: i32, to: i32, len: usize, flags: u32) -> Result {
    if len == 0 {
        return Ok(0);
    }
    let from = Side::new(thread, from, Ptr::NULL, OpenFile::is_readable)?;
    let to = Side::new(thread, to, Ptr::NULL, OpenFile::is_writable)?;
    let source = from.pipe()?.ok_or(Errno::EINVAL)?;
    pass_on(&source, &to, len, deadline_ns(flags, &[&from.open, &to.open])?, false)
}

fn vmsplice(thread: &Thread, fd: i32, vectors: Ptr<IoVec>, count: usize, flags: u32) -> Result {
    let (open, deadline_ns) = (thread.files().get(fd)?, deadline_ns(flags, &[])?);
    let pipe = pipe::of(&open).ok_or(Errno::EBADF)?;
    if !open.is_writable() {
        let mut to = Writer::vectored(vectors, count)?;
        return to.await_mapped().and_then(|()| pipe.read(&mut to, deadline_ns));
    }
    let mut from = Reader::vectored(vectors, count)?;
    from.await_mapped()?;
    pipe.fill(deadline_ns, |room| from.read_vec(room).inspect(|bytes| open.note_spliced(bytes)))
}
