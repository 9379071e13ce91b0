//! The calls that make, name and connect sockets.

use super::{
    address, inet, netlink,
    socket::{Kind, SocketFile},
    unix,
};
use crate::{file::OpenFile, prelude::*};
use linux_raw_sys::{
    general::{O_CLOEXEC, O_NONBLOCK, O_RDWR},
    net::{AF_INET, AF_INET6, AF_NETLINK, AF_UNIX, SHUT_RD, SHUT_RDWR, SHUT_WR},
};

pub const CALLS: &[Call] = calls![
    __NR_socket => socket,
    __NR_socketpair => socketpair,
    __NR_bind => bind,
    __NR_listen => listen,
    __NR_connect => connect,
    __NR_accept => accept,
    __NR_accept4 => accept4,
    __NR_shutdown => shutdown,
    __NR_getsockname => getsockname,
    __NR_getpeername => getpeername,
];

const KIND_MASK: u32 = 0xf;

pub fn find(thread: &Thread, fd: i32) -> Result<(Rc<OpenFile>, Rc<SocketFile>)> {
    let open = thread.files().get(fd)?;
    let socket = open.downcast().ok_or(Errno::ENOTSOCK)?;
    Ok((open, socket))
}

fn check_flags(flags: u32) -> Result<u32> {
    if flags & !(O_NONBLOCK | O_CLOEXEC) == 0 { Ok(flags) } else { Err(Errno::EINVAL) }
}

fn install(thread: &Thread, socket: Rc<SocketFile>, flags: u32) -> Result<i32> {
    thread.files().install(OpenFile::new(socket, O_RDWR | flags & O_NONBLOCK), flags & O_CLOEXEC != 0)
}

fn open(domain: u32, kind: u32, protocol: u32) -> Result<Rc<SocketFile>> {
    check_flags(kind & !KIND_MASK)?;
    let kind = Kind { domain, kind: kind & KIND_MASK, protocol };
    match domain {
        AF_INET | AF_INET6 => inet::open(kind),
        AF_UNIX => unix::open(kind),
        AF_NETLINK => netlink::open(kind),
        _ => Err(crate::machine::unsupported(&format!("socket family {domain}"), Errno::EAFNOSUPPORT)),
    }
}

fn socket(thread: &Thread, domain: u32, kind: u32, protocol: u32) -> Result<i32> {
    install(thread, open(domain, kind, protocol)?, kind)
}

fn socketpair(thread: &Thread, domain: u32, kind: u32, protocol: u32, fds: Ptr<[i32; 2]>) -> Result<()> {
    let (first, second) = (open(domain, kind, protocol)?, open(domain, kind, protocol)?);
    unix::pair(&first, &second)?;
    let files = thread.files();
    let first = install(thread, first, kind)?;
    let second = install(thread, second, kind).inspect_err(|_| _ = files.close(first))?;
    fds.write(&[first, second]).inspect_err(|_| _ = (files.close(first), files.close(second)))
}

fn bind(thread: &Thread, fd: i32, address: Addr, len: i32) -> Result<()> {
    find(thread, fd)?.1.family.bind(&address::read(address, len)?)
}

fn listen(thread: &Thread, fd: i32, backlog: u32) -> Result<()> {
    let (_, socket) = find(thread, fd)?;
    let most = socket.common.namespace.network.stack.borrow().sysctls.somaxconn;
    socket.family.listen(backlog.min(most) as usize)
}

fn connect(thread: &Thread, fd: i32, address: Addr, len: i32) -> Result<()> {
    let (open, socket) = find(thread, fd)?;
    socket.connect(&open, &address::read(address, len)?)
}

fn accept(thread: &Thread, fd: i32, address: Addr, len: Ptr<i32>) -> Result<i32> {
    accept4(thread, fd, address, len, 0)
}

fn accept4(thread: &Thread, fd: i32, address: Addr, len: Ptr<i32>, flags: u32) -> Result<i32> {
    let (open, listener) = find(thread, fd)?;
    check_flags(flags)?;
    // A server that is out of descriptors must find the connection still queued when it tries again.
    thread.files().require_room()?;
    let (socket, peer) = listener.accept(&open)?;
    if !address.is_null() {
        address::write(&peer, address, len)?;
    }
    install(thread, socket, flags)
}

fn shutdown(thread: &Thread, fd: i32, how: u32) -> Result<()> {
    let (_, socket) = find(thread, fd)?;
    socket.tell_of_cut(how != SHUT_RD);
    if how > SHUT_RDWR { Err(Errno::EINVAL) } else { socket.family.shutdown(how != SHUT_WR, how != SHUT_RD) }
}

fn getsockname(thread: &Thread, fd: i32, address: Addr, len: Ptr<i32>) -> Result<()> {
    address::write(&find(thread, fd)?.1.family.local_address(), address, len)
}

fn getpeername(thread: &Thread, fd: i32, address: Addr, len: Ptr<i32>) -> Result<()> {
    address::write(&find(thread, fd)?.1.family.peer_address()?, address, len)
}
