//! Linux's asynchronous I/O. A request is carried out as it is submitted, as Linux does for any but direct I/O.

use super::{
    aio_ring::{Completion, Ring},
    eventfd::EventFd,
    read_write,
};
use crate::{
    file::{File, OpenFile, Stat, anonymous_stat, position},
    machine,
    mm::{AddressSpace, Backing, Mapping, Placement},
    prelude::*,
    sched::{Events, WaitQueue},
    signal, syscall,
    time::{Timespec, deadline_after},
};
use core::mem::offset_of;
use linux_raw_sys::general::{__NR_fdatasync, __NR_fsync, O_RDWR, PROT_READ, PROT_WRITE, S_IFMT, S_IFREG};

pub const CALLS: &[Call] = calls![
    __NR_io_setup => setup,
    __NR_io_destroy => destroy,
    __NR_io_submit => submit,
    __NR_io_cancel => cancel,
    __NR_io_getevents => take_events,
    __NR_io_pgetevents => take_events_masked,
];

/// What all contexts have asked for, which `aio-max-nr` limits.
static RESERVED_EVENTS: Global<Cell<u64>> = Global::new(Cell::new(0));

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

/// It is named by the address at which its ring is mapped, and lasts as long as that mapping.
struct Context {
    ring: Ring,
    /// A child of `fork` has no context.
    owner: Weak<AddressSpace>,
    /// How many requests are being carried out. Each has a claim to a slot.
    under_way: Cell<u32>,
    changed: WaitQueue,
    is_destroyed: Cell<bool>,
    reserved_events: u64,
}

impl Drop for Context {
    fn drop(&mut self) {
        RESERVED_EVENTS.update(|all| all - self.reserved_events);
    }
}

pub fn reserved_events() -> u64 {
    RESERVED_EVENTS.get()
}

impl File for Context {
    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn name(&self) -> Vec<u8> {
        b"/[aio]".into()
    }

    fn backing(&self, _: bool) -> Result<(Backing, bool)> {
        Ok((Backing::Zero, true))
    }
}

/// The context whose ring the running thread has mapped at `id`, if this offset of it is still in its place.
fn mapped_at(id: usize, offset: usize) -> Option<Rc<Context>> {
    let address = id.checked_add(offset)?;
    let region = AddressSpace::current().region_at(address)?;
    region.file.filter(|_| region.offset as usize + (address - region.start) == offset)?.downcast()
}

fn find(id: usize) -> Result<Rc<Context>> {
    let is_own = |context: &Rc<Context>| context.owner.ptr_eq(&Rc::downgrade(&AddressSpace::current()));
    mapped_at(id, 0).filter(is_own).ok_or(Errno::EINVAL)
}

/// Another thread may unmap the ring while this one waits, and map something else there.
fn locator(context: &Rc<Context>, id: usize) -> impl Fn(usize) -> Result<Addr> {
    move |offset| match mapped_at(id, offset) {
        Some(mapped) if Rc::ptr_eq(&mapped, context) => Ok(Addr::new(id + offset)),
        _ => Err(Errno::EINVAL),
    }
}

fn setup(_: &Thread, events: u32, id: Ptr<usize>) -> Result<()> {
    match events as usize {
        _ if id.read()? != 0 => return Err(Errno::EINVAL),
        0 | 0x40_0001.. => return Err(Errno::EINVAL),
        _ if reserved_events() + u64::from(events) > crate::system::tuned(|it| &it.aio_max_nr) => {
            return Err(Errno::EAGAIN);
        }
        _ => RESERVED_EVENTS.update(|all| all + u64::from(events)),
    }
    let (space, (under_way, changed, is_destroyed)) = (AddressSpace::current(), Default::default());
    let (ring, owner) = (Ring::with_room_for(events), Rc::downgrade(&space));
    let context = Rc::new(Context { ring, owner, under_way, changed, is_destroyed, reserved_events: events.into() });
    let mapping = Mapping::anonymous(Placement::Near(0), context.ring.bytes(), PROT_READ | PROT_WRITE);
    let start = space.map(mapping.of_file(&OpenFile::new(context.clone(), O_RDWR), 0, true)?)?;
    let published = context.ring.write_header(Addr::new(start)).and_then(|()| id.write(&start));
    published.or_else(|error| space.unmap(start..start + context.ring.bytes()).and(Err(error)))
}

fn destroy(_: &Thread, id: usize) -> Result<()> {
    let context = find(id)?;
    context.is_destroyed.set(true);
    context.changed.notify(Events::IN);
    AddressSpace::current().unmap(id..id + context.ring.bytes())
}

fn submit(thread: &Thread, id: usize, count: isize, list: Ptr<Ptr<Request>>) -> Result {
    let (count, context) = (usize::try_from(count).or(Err(Errno::EINVAL))?, find(id)?);
    for index in 0..count {
        if let Err(error) = list.at(index).read().and_then(|request| complete(thread, &context, id, request)) {
            return if index == 0 { Err(error) } else { Ok(index) };
        }
    }
    Ok(count)
}

fn complete(thread: &Thread, context: &Rc<Context>, id: usize, at: Ptr<Request>) -> Result<()> {
    let (request, locate) = (at.read()?, locator(context, id));
    if request.reserved != 0 || isize::try_from(request.len).is_err() {
        return Err(Errno::EINVAL);
    }
    if context.ring.room(&locate)? <= context.under_way.get() {
        return Err(Errno::EAGAIN);
    }
    let counter = match request.flags & SIGNALS_EVENTFD {
        0 => None,
        _ => Some(thread.files().get(request.eventfd)?.downcast::<EventFd>().ok_or(Errno::EINVAL)?),
    };
    context.under_way.update(|count| count + 1);
    let outcome = perform(thread, &request, at);
    context.under_way.update(|count| count - 1);
    let result = match outcome? {
        Ok(len) => len as i64,
        Err(Errno::ERESTARTSYS) => -i64::from(Errno::EINTR.0),
        Err(error) => -i64::from(error.0),
    };
    // The request has had its effect, so it counts even if the program has put the ring out of reach.
    let _ = context.ring.push(&locate, &Completion { data: request.data, request: at.address, results: [result, 0] });
    context.changed.notify(Events::IN);
    counter.inspect(|counter| counter.signal());
    Ok(())
}

/// The outer error refuses the request, and the inner one is its result.
fn perform(thread: &Thread, request: &Request, at: Ptr<Request>) -> Result<Result> {
    let &Request { operation, buffer, len, .. } = request;
    let (open, _) = read_write::with_flags(thread, request.fd, -1, request.call_flags)?;
    Ptr::<u32>::new(at.address + offset_of!(Request, key)).write(&0)?;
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
    let (locate, mut count) = (locator(&context, id), 0);
    let waited =
        context.changed.retry(Events::IN, if timeout_ns == 0 { 0 } else { deadline_after(timeout_ns) }, || {
            if context.is_destroyed.get() {
                return Err(Errno::EINVAL);
            }
            count += context.ring.take(&locate, to.at(count), most as usize - count)?;
            if count < least as usize { Err(Errno::EAGAIN) } else { Ok(()) }
        });
    match (waited, count) {
        (Ok(()) | Err(Errno::EAGAIN), _) | (_, 1..) => Ok(count),
        (Err(Errno::ERESTARTSYS), 0) => Err(Errno::EINTR),
        (Err(error), 0) => Err(error),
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
