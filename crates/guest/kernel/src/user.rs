//! The running thread's memory. Every access copies, and a bad address gives `EFAULT`.

use crate::{mm, prelude::*};
use core::{marker::PhantomData, ops::Range};
use lockstep_platform::user::take_missing_page;
use smallvec::{SmallVec, smallvec};

pub use lockstep_platform::user::{Sink, Source};

const PATH_MAX: usize = 4096;
/// The most buffers in a call, as on Linux.
pub const MAX_VECTORS: usize = 1024;
/// The most that one call moves, as on Linux.
pub const MAX_TRANSFER: usize = 0x7fff_f000;

#[inline]
fn copy(from: Source, to: Sink) -> Result {
    let available = match from {
        Source::User { len, .. } => len,
        Source::Kernel(bytes) => bytes.len(),
    };
    fill(to, available, |to| {
        Ok(lockstep_platform::user::copy(from, to)
            .inspect_err(|_| take_missing_page().into_iter().for_each(mm::note_missing_page))?)
    })
}

/// Has `store` put up to `most` bytes in a sink, and again if it stopped at a page that a program's fault would have opened.
#[inline]
pub fn fill(sink: Sink, most: usize, store: impl Fn(Sink) -> Result) -> Result {
    let Sink::User { address, len } = sink else { return store(sink) };
    let wanted = len.min(most);
    match store(sink) {
        outcome if outcome == Ok(wanted) || !mm::admit_stores(address..address.saturating_add(wanted)) => outcome,
        _ => store(Sink::User { address, len }),
    }
}

type Admitting = fn(Range<usize>, &mut dyn FnMut() -> Result) -> Option<Result>;

/// Has `load` take a program's bytes, and go on if it stopped at a page that a program's fault would have opened.
/// It is also given how many it has taken already.
#[inline]
fn drain(address: usize, len: usize, admitting: Admitting, mut load: impl FnMut(Source, usize) -> Result) -> Result {
    match load(Source::User { address, len }, 0) {
        outcome if outcome == Ok(len) => outcome,
        outcome => admitting(address..address.saturating_add(len), &mut || match outcome {
            Ok(taken) => {
                Ok(taken + load(Source::User { address: address + taken, len: len - taken }, taken).unwrap_or(0))
            }
            Err(_) => load(Source::User { address, len }, 0),
        })
        .unwrap_or(outcome),
    }
}

/// The address of a `T` in a program.
#[repr(transparent)]
#[derive(FromBytes, IntoBytes, Immutable)]
pub struct Ptr<T> {
    pub address: usize,
    target: PhantomData<T>,
}

/// The address of bytes in a program.
pub type Addr = Ptr<u8>;

impl<T> Clone for Ptr<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Ptr<T> {}

impl<T> Ptr<T> {
    pub const NULL: Self = Self::new(0);

    pub const fn new(address: usize) -> Self {
        Self { address, target: PhantomData }
    }

    pub fn is_null(self) -> bool {
        self.address == 0
    }

    pub fn cast<U>(self) -> Ptr<U> {
        Ptr::new(self.address)
    }

    /// The address of the `index`th `T` from here.
    pub fn at(self, index: usize) -> Self {
        Self::new(self.address.saturating_add(index.saturating_mul(size_of::<T>())))
    }
}

impl<T: FromBytes + IntoBytes> Ptr<T> {
    #[inline]
    pub fn read(self) -> Result<T> {
        let mut value = T::new_zeroed();
        self.read_slice(core::slice::from_mut(&mut value))?;
        Ok(value)
    }

    /// Reads an argument that may be null.
    #[inline]
    pub fn read_optional(self) -> Result<Option<T>> {
        if self.is_null() { Ok(None) } else { self.read().map(Some) }
    }

    #[inline]
    pub fn read_slice(self, into: &mut [T]) -> Result<()> {
        let into = into.as_mut_bytes();
        drain(self.address, into.len(), mm::admitting_loads, |source, taken| {
            copy(source, Sink::Kernel(&mut into[taken..]))
        })?;
        Ok(())
    }

    /// The caller bounds `count`.
    pub fn read_vec(self, count: usize) -> Result<Vec<T>> {
        let mut values = T::new_vec_zeroed(count).map_err(|_| Errno::ENOMEM)?;
        self.read_slice(&mut values)?;
        Ok(values)
    }
}

impl<T: IntoBytes + Immutable> Ptr<T> {
    #[inline]
    pub fn write(self, value: &T) -> Result<()> {
        self.write_slice(core::slice::from_ref(value))
    }

    /// Writes a result that the program may have declined with a null.
    #[inline]
    pub fn write_optional(self, value: &T) -> Result<()> {
        if self.is_null() { Ok(()) } else { self.write(value) }
    }

    #[inline]
    pub fn write_slice(self, values: &[T]) -> Result<()> {
        let bytes = values.as_bytes();
        copy(Source::Kernel(bytes), Sink::User { address: self.address, len: bytes.len() })?;
        Ok(())
    }
}

impl Addr {
    /// Reads a C string without its NUL. Gives `ENAMETOOLONG` if none is among the first `limit` bytes.
    pub fn read_string(self, limit: usize) -> Result<Vec<u8>> {
        let mut string = Vec::new();
        let mut block = [0; 256];
        while string.len() < limit {
            let next = self.at(string.len());
            let block = &mut block[..(PAGE - next.address % PAGE).min(256).min(limit - string.len())];
            next.read_slice(block)?;
            let end = block.iter().position(|&byte| byte == 0);
            string.extend_from_slice(&block[..end.unwrap_or(block.len())]);
            if end.is_some() {
                return Ok(string);
            }
        }
        Err(Errno::ENAMETOOLONG)
    }

    pub fn read_path(self) -> Result<Vec<u8>> {
        self.read_string(PATH_MAX)
    }

    /// Checks a structure of `len` bytes that grows with each version of Linux: what follows the `known` part must be zero.
    pub fn require_no_extension(self, known: usize, len: usize) -> Result<()> {
        let refused = len > PAGE || self.at(known).read_vec(len - known)?.iter().any(|&byte| byte != 0);
        if refused { Err(Errno::E2BIG) } else { Ok(()) }
    }
}

/// Linux's `iovec`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct IoVec {
    pub base: Addr,
    pub len: usize,
}

/// A position in a list of buffers. A kernel slice is one buffer, addressed from zero.
#[derive(Clone)]
struct Cursor {
    /// What is left, last buffer first.
    rest: SmallVec<[Range<usize>; 2]>,
    remaining: usize,
    done: usize,
}

impl Cursor {
    /// A buffer at the very end of memory is moved down, so that it keeps its length and still gives `EFAULT`.
    fn span(start: usize, len: usize) -> Range<usize> {
        let start = start.min(usize::MAX - MAX_TRANSFER);
        start..start + len
    }

    fn single(start: usize, len: usize) -> Self {
        let span = Self::span(start, len.min(MAX_TRANSFER));
        Self { remaining: span.len(), rest: smallvec![span], done: 0 }
    }

    fn vectored(vectors: Ptr<IoVec>, count: usize) -> Result<Self> {
        if count > MAX_VECTORS {
            return Err(Errno::EINVAL);
        }
        let mut cursor = Self { rest: SmallVec::new(), remaining: 0, done: 0 };
        for index in 0..count {
            let IoVec { base, len } = vectors.at(index).read()?;
            isize::try_from(len).map_err(|_| Errno::EINVAL)?;
            let span = Self::span(base.address, len.min(MAX_TRANSFER - cursor.remaining));
            cursor.remaining += span.len();
            cursor.rest.push(span);
        }
        cursor.rest.reverse();
        Ok(cursor)
    }

    fn is_aligned(&self, bytes: usize) -> bool {
        self.rest.iter().all(|span| span.is_empty() || (span.start | span.end).is_multiple_of(bytes))
    }

    /// How much of the present buffer lies in the present page.
    fn bytes_in_page(&self) -> usize {
        self.rest.iter().rfind(|span| !span.is_empty()).map_or(0, |span| span.len().min(PAGE - span.start % PAGE))
    }

    /// Offers up to `most` bytes to `step`, a piece at a time with the count so far,
    /// until it takes less than a whole piece. An error counts only if nothing moved.
    #[inline]
    fn advance(&mut self, most: usize, mut step: impl FnMut(Range<usize>, usize) -> Result) -> Result {
        let mut moved = 0;
        while let Some(span) = self.rest.last_mut().filter(|_| moved < most) {
            if span.start == span.end {
                self.rest.pop();
                continue;
            }
            let offered = span.len().min(most - moved);
            let taken = match step(span.start..span.start + offered, moved) {
                // The host's own copies give this for a page that it cannot read too. One of ours tells which it was.
                Err(Errno::EFAULT) if moved == 0 => return Addr::new(span.start).read().and(Err(Errno::EFAULT)),
                Err(error) if moved == 0 => return Err(error),
                taken => taken.unwrap_or(0),
            };
            span.start += taken;
            moved += taken;
            if taken < offered {
                break;
            }
        }
        self.remaining -= moved;
        self.done += moved;
        Ok(moved)
    }
}

/// The bytes that a write or a send supplies.
#[derive(Clone)]
pub struct Reader<'a> {
    cursor: Cursor,
    kernel: Option<&'a [u8]>,
    may_wait: bool,
}

impl<'a> Reader<'a> {
    pub fn user(from: Addr, len: usize) -> Self {
        Self { cursor: Cursor::single(from.address, len), kernel: None, may_wait: true }
    }

    pub fn vectored(vectors: Ptr<IoVec>, count: usize) -> Result<Self> {
        Ok(Self { cursor: Cursor::vectored(vectors, count)?, kernel: None, may_wait: true })
    }

    pub fn kernel(bytes: &'a [u8]) -> Self {
        Self { cursor: Cursor::single(0, bytes.len()), kernel: Some(bytes), may_wait: false }
    }

    /// Bytes that the kernel copies for a program. They meet the disk as that program's own would.
    pub fn for_program(bytes: &'a [u8]) -> Self {
        Self { may_wait: true, ..Self::kernel(bytes) }
    }

    /// Whether a write of them may wait for the disk.
    pub fn may_wait(&self) -> bool {
        self.may_wait
    }

    /// Call it before a copy, which cannot wait for the pages of a mapping.
    #[inline]
    pub fn await_mapped(&self) -> Result<()> {
        if self.is_user() { mm::await_mapped(&self.cursor.rest) } else { Ok(()) }
    }

    pub fn remaining(&self) -> usize {
        self.cursor.remaining
    }

    /// Whether each of a program's buffers starts and ends at a multiple of `bytes`.
    pub fn is_aligned(&self, bytes: usize) -> bool {
        self.cursor.is_aligned(bytes)
    }

    pub fn is_user(&self) -> bool {
        self.kernel.is_none()
    }

    /// How many bytes are left in the present buffer.
    pub fn contiguous(&self) -> usize {
        self.cursor.rest.iter().rev().map(Range::len).find(|&len| len > 0).unwrap_or(0)
    }

    /// How many bytes have been taken.
    pub fn done(&self) -> usize {
        self.cursor.done
    }

    /// Hands up to `most` bytes to `take`, a piece at a time with the count so far, until it takes less than a piece.
    pub fn drain_with(&mut self, most: usize, mut take: impl FnMut(Source, usize) -> Result) -> Result {
        self.cursor.advance(most, |span, moved| match self.kernel {
            Some(bytes) => take(Source::Kernel(&bytes[span]), moved),
            None => {
                drain(span.start, span.len(), mm::admitting_offered_loads, |source, taken| take(source, moved + taken))
            }
        })
    }

    /// Takes as many bytes as are left and fit.
    pub fn read(&mut self, into: &mut [u8]) -> Result {
        self.drain_with(into.len(), |source, moved| copy(source, Sink::Kernel(&mut into[moved..])))
    }

    pub fn read_vec(&mut self, most: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; most.min(self.remaining())];
        let len = self.read(&mut bytes)?;
        bytes.truncate(len);
        Ok(bytes)
    }

    /// The same a page at a time, so that all before a bad page count.
    pub fn read_pages(&mut self, most: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        while bytes.len() < most && self.remaining() > 0 {
            match self.read_vec((most - bytes.len()).min(self.cursor.bytes_in_page())) {
                Ok(piece) => bytes.extend(piece),
                Err(error) if bytes.is_empty() => return Err(error),
                Err(_) => break,
            }
        }
        Ok(bytes)
    }

    pub fn skip(&mut self, most: usize) -> usize {
        self.cursor.advance(most, |span, _| Ok(span.len())).unwrap_or(0)
    }
}

/// The room that a read or a receive fills.
pub struct Writer<'a> {
    cursor: Cursor,
    kernel: Option<&'a mut [u8]>,
}

impl<'a> Writer<'a> {
    pub fn user(to: Addr, len: usize) -> Self {
        Self { cursor: Cursor::single(to.address, len), kernel: None }
    }

    pub fn vectored(vectors: Ptr<IoVec>, count: usize) -> Result<Self> {
        Ok(Self { cursor: Cursor::vectored(vectors, count)?, kernel: None })
    }

    pub fn kernel(room: &'a mut [u8]) -> Self {
        Self { cursor: Cursor::single(0, room.len()), kernel: Some(room) }
    }

    pub fn remaining(&self) -> usize {
        self.cursor.remaining
    }

    /// Whether each of a program's buffers starts and ends at a multiple of `bytes`.
    pub fn is_aligned(&self, bytes: usize) -> bool {
        self.cursor.is_aligned(bytes)
    }

    pub fn is_user(&self) -> bool {
        self.kernel.is_none()
    }

    /// As [`Reader::await_mapped`].
    #[inline]
    pub fn await_mapped(&self) -> Result<()> {
        if self.is_user() { mm::await_mapped(&self.cursor.rest) } else { Ok(()) }
    }

    /// How many bytes have been written.
    pub fn done(&self) -> usize {
        self.cursor.done
    }

    /// Call it before writing `most` bytes, if no buffer of the kernel's bounds that. It may wait for memory.
    #[inline]
    pub fn await_room(&self, most: usize) {
        let mut left = most.min(self.remaining());
        if self.is_user() && left > mm::SHORT_COPY_BYTES {
            for span in self.cursor.rest.iter().rev() {
                let len = span.len().min(left);
                left -= len;
                if len > 0 {
                    mm::await_shared_pages(span.start..span.start + len);
                }
            }
        }
    }

    /// Hands up to `most` bytes of room to `fill`, a piece at a time with the count so far, until it fills less than a piece.
    pub fn fill_with(&mut self, most: usize, mut fill: impl FnMut(Sink, usize) -> Result) -> Result {
        self.cursor.advance(most, |span, moved| match &mut self.kernel {
            Some(room) => fill(Sink::Kernel(&mut room[span]), moved),
            None => fill(Sink::User { address: span.start, len: span.len() }, moved),
        })
    }

    /// Writes as many bytes as fit.
    pub fn write(&mut self, bytes: &[u8]) -> Result {
        self.fill_with(bytes.len(), |sink, moved| copy(Source::Kernel(&bytes[moved..]), sink))
    }

    /// The same a page at a time, so that all before a bad page count.
    pub fn write_pages(&mut self, bytes: &[u8]) -> Result {
        let before = self.done();
        self.generate(bytes.len(), |to, len| to.write(&bytes[to.done() - before..][..len]))
    }

    /// Counts up to `most` bytes as written, and leaves them as they are.
    pub fn skip(&mut self, most: usize) -> usize {
        self.cursor.advance(most, |span, _| Ok(span.len())).unwrap_or(0)
    }

    pub fn write_zeroes(&mut self, most: usize) -> Result {
        static ZEROES: [u8; PAGE] = [0; PAGE];
        self.generate(most, |to, len| to.write(&ZEROES[..len]))
    }

    /// Has `fill` write up to `most` bytes, a given count of at most a page each time, so that all before a bad page count.
    pub fn generate(&mut self, most: usize, mut fill: impl FnMut(&mut Self, usize) -> Result) -> Result {
        let mut done = 0;
        while done < most && self.remaining() > 0 {
            match fill(self, (most - done).min(self.cursor.bytes_in_page())) {
                Ok(len) => done += len,
                Err(error) if done == 0 => return Err(error),
                Err(_) => break,
            }
        }
        Ok(done)
    }
}
