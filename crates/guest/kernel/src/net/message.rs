//! The calls that send and receive.

use super::{
    address::{self, Address},
    calls::find,
    control::Control,
    socket::{Incoming, Outgoing, SocketFile},
};
use crate::{
    file::OpenFile,
    prelude::*,
    sched::clock,
    time::{Timespec, deadline_after},
    user::{IoVec, MAX_VECTORS},
};
use core::mem::offset_of;
use linux_raw_sys::net::{MSG_CMSG_CLOEXEC, MSG_DONTWAIT, MSG_ERRQUEUE, MSG_TRUNC, SOCK_STREAM};

pub const CALLS: &[Call] = calls![
    __NR_sendto => sendto,
    __NR_recvfrom => recvfrom,
    __NR_sendmsg => sendmsg,
    __NR_recvmsg => recvmsg,
    __NR_sendmmsg => sendmmsg,
    __NR_recvmmsg => recvmmsg,
];

const MSG_WAITFORONE: u32 = 0x10000;

/// Linux's `msghdr`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    name: Addr,
    name_len: i32,
    _padding: u32,
    vectors: Ptr<IoVec>,
    vector_count: usize,
    control: Addr,
    control_len: usize,
    flags: u32,
    _end_padding: u32,
}

/// Linux's `mmsghdr`.
#[repr(C)]
struct Numbered {
    header: Header,
    len: u32,
}

fn member<S, T>(structure: Ptr<S>, offset: usize) -> Ptr<T> {
    structure.cast::<u8>().at(offset).cast()
}

fn read_header(header: Ptr<Header>) -> Result<Header> {
    match header.read()? {
        header if header.name_len < 0 && !header.name.is_null() => Err(Errno::EINVAL),
        header if header.vector_count > MAX_VECTORS => Err(Errno::EMSGSIZE),
        header => Ok(header),
    }
}

fn destination(address: Addr, len: i32) -> Result<Address> {
    if address.is_null() { Ok(Address::new()) } else { address::read(address, len) }
}

fn sendto(thread: &Thread, fd: i32, data: Addr, len: usize, flags: u32, to: Addr, to_len: i32) -> Result {
    let (open, socket) = find(thread, fd)?;
    socket.send(
        &open,
        Outgoing { to: destination(to, to_len)?, flags, ..Outgoing::default() },
        &mut Reader::user(data, len),
    )
}

fn count(message: &Incoming, flags: u32, data: &Writer) -> usize {
    if flags & MSG_TRUNC == 0 { data.done() } else { message.len }
}

fn recvfrom(thread: &Thread, fd: i32, data: Addr, len: usize, flags: u32, from: Addr, from_len: Ptr<i32>) -> Result {
    let (open, socket) = find(thread, fd)?;
    let mut data = Writer::user(data, len);
    let message = socket.receive(&open, flags, &mut data)?;
    if !from.is_null() {
        address::write(&message.from, from, from_len)?;
    }
    Ok(count(&message, flags, &data))
}

fn sendmsg(thread: &Thread, fd: i32, header: Ptr<Header>, flags: u32) -> Result {
    send_message(thread, fd, header, flags).map(|(len, _)| len)
}

/// Gives how much went, and whether that was all.
fn send_message(thread: &Thread, fd: i32, header: Ptr<Header>, flags: u32) -> Result<(usize, bool)> {
    let (open, socket) = find(thread, fd)?;
    let header = read_header(header)?;
    let to = destination(header.name, header.name_len.min(128))?;
    let mut data = Reader::vectored(header.vectors, header.vector_count)?;
    let control = Control::read(thread, socket.common.kind.domain, header.control, header.control_len)?;
    Ok((socket.send(&open, Outgoing { to, control, flags }, &mut data)?, data.remaining() == 0))
}

fn recvmsg(thread: &Thread, fd: i32, header: Ptr<Header>, flags: u32) -> Result {
    let (open, socket) = find(thread, fd)?;
    receive_message(thread, &open, &socket, header, flags)
}

fn receive_message(thread: &Thread, open: &OpenFile, socket: &SocketFile, at: Ptr<Header>, flags: u32) -> Result {
    let header = read_header(at)?;
    let mut data = Writer::vectored(header.vectors, header.vector_count)?;
    let message = socket.receive(open, flags, &mut data)?;
    let count = count(&message, flags, &data);
    if !header.name.is_null() {
        address::write(&message.from, header.name, member(at, offset_of!(Header, name_len)))?;
    }
    let room = if header.control.is_null() { 0 } else { header.control_len };
    let (control, control_flags) = message.control.encode(thread, room, flags & MSG_CMSG_CLOEXEC != 0);
    header.control.write_slice(&control)?;
    member(at, offset_of!(Header, control_len)).write(&control.len())?;
    let truncated = if message.len > data.done() && socket.common.kind.kind != SOCK_STREAM { MSG_TRUNC } else { 0 };
    member(at, offset_of!(Header, flags))
        .write(&(control_flags | truncated | flags & (MSG_CMSG_CLOEXEC | MSG_ERRQUEUE)))?;
    Ok(count)
}

/// Handles messages until one fails or `handle` says to stop. A failure is reported only for the first.
fn each_message(
    messages: Ptr<Numbered>,
    count: u32,
    mut handle: impl FnMut(Ptr<Header>, usize) -> Result<(usize, bool)>,
) -> Result {
    let count = MAX_VECTORS.min(count as usize);
    for index in 0..count {
        let (len, go_on) = match handle(messages.at(index).cast(), index) {
            Err(_) if index > 0 => return Ok(index),
            result => result?,
        };
        member(messages.at(index), offset_of!(Numbered, len)).write(&(len as u32))?;
        if !go_on {
            return Ok(index + 1);
        }
    }
    Ok(count)
}

fn sendmmsg(thread: &Thread, fd: i32, messages: Ptr<Numbered>, count: u32, flags: u32) -> Result {
    each_message(messages, count, |header, _| send_message(thread, fd, header, flags))
}

/// As on Linux, the time-out is only looked at after each message.
fn recvmmsg(
    thread: &Thread,
    fd: i32,
    messages: Ptr<Numbered>,
    count: u32,
    flags: u32,
    timeout: Ptr<Timespec>,
) -> Result {
    let (open, socket) = find(thread, fd)?;
    let deadline_ns = timeout.read_optional()?.map(Timespec::to_ns).transpose()?.map(deadline_after);
    if flags & MSG_ERRQUEUE == 0 {
        socket.take_error().map_or(Ok(()), Err)?;
    }
    let received = each_message(messages, count, |header, index| {
        let flags = if index > 0 && flags & MSG_WAITFORONE != 0 { flags | MSG_DONTWAIT } else { flags };
        let len = receive_message(thread, &open, &socket, header, flags).inspect_err(|&error| {
            if index > 0 && !matches!(error, Errno::EAGAIN | Errno::EINTR | Errno::ERESTARTSYS) {
                socket.keep_error(error);
            }
        })?;
        Ok((len, deadline_ns.is_none_or(|deadline_ns| clock::now() < deadline_ns)))
    })?;
    let left = deadline_ns.map(|deadline_ns| Timespec::from_ns(deadline_ns.saturating_sub(clock::now())));
    left.map_or(Ok(()), |left| timeout.write(&left)).and(Ok(received))
}
