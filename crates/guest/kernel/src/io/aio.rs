//! Linux's asynchronous I/O. A request is carried out as it is submitted, as Linux does for any but direct I/O.

use super::{eventfd::EventFd, read_write};
use crate::{
    file::{File, OpenFile, Stat, anonymous_stat, position},
    machine,
    mm::{AddressSpace, Backing, Mapping, Placement},
    prelude::*,
    sched::{Events, WaitQueue},
    signal, syscall,
    time::{Timespec, deadline_after},
};
use linux_raw_sys::general::{__NR_fdatasync, __NR_fsync, O_RDONLY, PROT_READ, S_IFMT, S_IFREG};

pub const CALLS: &[Call] = calls![
    __NR_io_setup => setup,
    __NR_io_destroy => destroy,
    __NR_io_submit => submit,
    __NR_io_cancel => cancel,
    __NR_io_getevents => take_events,
    __NR_io_pgetevents => take_events_masked,
];

/// Linux's `aio-max-nr`.
pub const MAX_EVENTS: usize = 65_536;
const READ: u16 = 0;
const WRITE: u16 = 1;
const SYNC: u16 = 2;
const SYNC_DATA: u16 = 3;
const POLL: u16 = 5;
const READ_VECTORS: u16 = 7;
const WRITE_VECTORS: u16 = 8;
const SIGNALS_EVENTFD: u32 = 1;

/// Linux's `iocb`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct Request {
    data: u64,
    key: u32,
    call_flags: u32,
    operation: u16,
    priority: i16,
    fd: i32,
    buffer: Addr,
    len: usize,
    offset: i64,
    reserved: u64,
    flags: u32,
    eventfd: i32,
}

/// Linux's `io_event`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct Completion {
    data: u64,
    request: usize,
    results: [i64; 2],
}

/// It is named by the address of a page that maps it, and lasts as long as that page. Linux keeps a ring of
/// completions there. This page holds zeros, which tells libraries that look at it to ask the kernel.
struct Context {
    capacity: usize,
    completions: RefCell<VecDeque<Completion>>,
    changed: WaitQueue,
    is_destroyed: Cell<bool>,
}

impl File for Context {
    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn name(&self) -> Vec<u8> {
        b"/[aio]".into()
    }

    fn backing(&self, _: bool) -> Result<(Backing, bool)> {
        Ok((Backing::Zero, false))
    }
}

fn find(id: usize) -> Result<Rc<Context>> {
    let page = AddressSpace::current().region_at(id).filter(|region| region.start == id);
    page.and_then(|page| page.file?.downcast()).ok_or(Errno::EINVAL)
}

fn setup(_: &Thread, events: u32, id: Ptr<usize>) -> Result<()> {
    match events as usize {
        _ if id.read()? != 0 => return Err(Errno::EINVAL),
        0 | 0x40_0001.. => return Err(Errno::EINVAL),
        ..=MAX_EVENTS => {}
        _ => return Err(Errno::EAGAIN),
    }
    // Linux rounds up as generously, and programs count on it.
    let (capacity, (completions, changed, is_destroyed)) = ((2 * events as usize).max(127), Default::default());
    let context = OpenFile::new(Rc::new(Context { capacity, completions, changed, is_destroyed }), O_RDONLY);
    let page = Mapping::anonymous(Placement::Near(0), PAGE, PROT_READ).of_file(&context, 0, false)?;
    id.write(&AddressSpace::current().map(page)?)
}

fn destroy(_: &Thread, id: usize) -> Result<()> {
    let context = find(id)?;
    context.is_destroyed.set(true);
    context.changed.notify(Events::IN);
    AddressSpace::current().unmap(id..id + PAGE)
}

fn submit(thread: &Thread, id: usize, count: isize, list: Ptr<Ptr<Request>>) -> Result {
    let (count, context) = (usize::try_from(count).or(Err(Errno::EINVAL))?, find(id)?);
    for index in 0..count {
        if let Err(error) = list.at(index).read().and_then(|request| complete(thread, &context, request)) {
            return if index == 0 { Err(error) } else { Ok(index) };
        }
    }
    Ok(count)
}

fn complete(thread: &Thread, context: &Context, at: Ptr<Request>) -> Result<()> {
    let request = at.read()?;
    if request.reserved != 0 || isize::try_from(request.len).is_err() {
        return Err(Errno::EINVAL);
    }
    if context.completions.borrow().len() >= context.capacity {
        return Err(Errno::EAGAIN);
    }
    let counter = match request.flags & SIGNALS_EVENTFD {
        0 => None,
        _ => Some(thread.files().get(request.eventfd)?.downcast::<EventFd>().ok_or(Errno::EINVAL)?),
    };
    let result = match perform(thread, &request)? {
        Ok(len) => len as i64,
        Err(Errno::ERESTARTSYS) => -i64::from(Errno::EINTR.0),
        Err(error) => -i64::from(error.0),
    };
    context.completions.borrow_mut().push_back(Completion {
        data: request.data,
        request: at.address,
        results: [result, 0],
    });
    context.changed.notify(Events::IN);
    counter.inspect(|counter| counter.signal());
    Ok(())
}

/// The outer error refuses the request, and the inner one is its result.
fn perform(thread: &Thread, request: &Request) -> Result<Result> {
    let &Request { operation, buffer, len, .. } = request;
    let (open, _) = read_write::with_flags(thread, request.fd, -1, request.call_flags)?;
    let is_regular = open.file.stat()?.mode & S_IFMT == S_IFREG;
    let offset = is_regular.then(|| position(request.offset)).transpose()?;
    Ok(match operation {
        READ | READ_VECTORS if !open.is_readable() => return Err(Errno::EBADF),
        WRITE | WRITE_VECTORS if !open.is_writable() => return Err(Errno::EBADF),
        READ => open.read(offset, &mut Writer::user(buffer, len)),
        WRITE => open.write(offset, &mut Reader::user(buffer, len)),
        READ_VECTORS => open.read(offset, &mut Writer::vectored(buffer.cast(), len)?),
        WRITE_VECTORS => open.write(offset, &mut Reader::vectored(buffer.cast(), len)?),
        SYNC | SYNC_DATA => {
            let call = if operation == SYNC { __NR_fsync } else { __NR_fdatasync };
            syscall::dispatch(thread, call.into(), &[request.fd as u64, 0, 0, 0, 0, 0])
        }
        POLL => return Err(machine::unsupported("io_submit with IOCB_CMD_POLL", Errno::EINVAL)),
        _ => return Err(Errno::EINVAL),
    })
}

/// Every request is over by now.
fn cancel(_: &Thread, _id: usize, request: Ptr<Request>) -> Result<()> {
    request.read().and(Err(Errno::EINVAL))
}

fn take_events(
    _: &Thread,
    id: usize,
    least: isize,
    most: isize,
    to: Ptr<Completion>,
    timeout: Ptr<Timespec>,
) -> Result {
    let (timeout_ns, context) = (timeout.read_timeout_ns()?, find(id)?);
    if !(0..=most).contains(&least) {
        return Err(Errno::EINVAL);
    }
    let waited = context.changed.retry(
        Events::IN,
        if timeout_ns == 0 { 0 } else { deadline_after(timeout_ns) },
        || match context.completions.borrow().len() < least as usize {
            _ if context.is_destroyed.get() => Err(Errno::EINVAL),
            true => Err(Errno::EAGAIN),
            false => Ok(()),
        },
    );
    let mut completions = context.completions.borrow_mut();
    match (waited, completions.len().min(most as usize)) {
        (Err(Errno::EINVAL), _) => Err(Errno::EINVAL),
        (Err(Errno::ERESTARTSYS), 0) => Err(Errno::EINTR),
        (_, count) => {
            to.write_slice(&completions.make_contiguous()[..count])?;
            Ok(completions.drain(..count).len())
        }
    }
}

fn take_events_masked(
    thread: &Thread,
    id: usize,
    least: isize,
    most: isize,
    to: Ptr<Completion>,
    timeout: Ptr<Timespec>,
    mask_and_size: Ptr<[usize; 2]>,
) -> Result {
    let [mask, size] = mask_and_size.read_optional()?.unwrap_or_default();
    signal::with_mask(Ptr::new(mask), size, || take_events(thread, id, least, most, to, timeout))
}
