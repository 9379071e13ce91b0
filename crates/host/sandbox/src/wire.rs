//! Messages with descriptors, between the agent, the warden and inits. Guests never write these.

use rustix::{
    io::retry_on_intr,
    net::{
        self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
    },
    process::Pid,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    ffi::OsString,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

const MAX_DESCRIPTORS: usize = 8;
const MAX_MESSAGE_BYTES: usize = 8192;

#[derive(Serialize, Deserialize)]
pub enum ToWarden {
    /// Asks for a read-only tree. It is answered with an [`Answer`] and, on success, one descriptor.
    Tree(Tree),
    /// Starts an init. Carries the kernel's image and the init's socket, on which the [`Answer`] comes.
    SandboxGroup,
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Tree {
    Empty,
    HostBase,
    Folder(OsString),
}

pub type Answer = Result<(), String>;

/// Each carries the member's line first, and then the outer end of its control socket. Closing the line kills the member.
#[derive(Serialize, Deserialize)]
pub enum ToInit {
    /// Also carries the guest's six descriptors, in order.
    Launch { cpu: Option<usize>, most_processes: u64 },
    /// A copy, whose processes announce themselves on that socket.
    Adopt { cpu: Option<usize>, processes: u32 },
}

/// To an init, on a member's line: the files that the member must not have. It is answered with [`News::Audited`].
pub type Audit = Vec<crate::audit::FileId>;

/// From an init, on a member's line.
#[derive(Serialize, Deserialize)]
pub enum News {
    /// The member has this many processes in its group. The first such message carries the leader's pidfd, and a
    /// copy gets one more when it is whole. The agent may not be reading, and a full line would drop what matters.
    Joined(u32),
    Died(crate::Death),
    Audited(Answer),
}

/// What came with a message.
#[derive(Default)]
pub struct Enclosed {
    pub descriptors: Vec<OwnedFd>,
    /// Known if the socket has `SO_PASSCRED` set.
    pub sender: Option<Pid>,
}

impl Enclosed {
    pub fn exactly<const N: usize>(self) -> io::Result<[OwnedFd; N]> {
        self.descriptors.try_into().map_err(|_| io::Error::other("descriptors were lost: too many files are open"))
    }
}

pub fn pair() -> io::Result<(OwnedFd, OwnedFd)> {
    Ok(net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?)
}

/// The outer end of a member's control socket or an init's, which says who sent each message, and the inner end.
pub fn control_pair() -> io::Result<(OwnedFd, OwnedFd)> {
    let (control, guest_end) = pair()?;
    net::sockopt::set_socket_passcred(&control, true)?;
    Ok((control, guest_end))
}

pub fn send(socket: impl AsFd, message: &impl Serialize, fds: &[BorrowedFd], flags: SendFlags) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    if bytes.len() > MAX_MESSAGE_BYTES {
        return Err(rustix::io::Errno::NAMETOOLONG.into());
    }
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(fds.is_empty() || control.push(SendAncillaryMessage::ScmRights(fds)));
    retry_on_intr(|| net::sendmsg(&socket, &[IoSlice::new(&bytes)], &mut control, flags | SendFlags::NOSIGNAL))?;
    Ok(())
}

/// The next message. A closed socket is an error of kind `UnexpectedEof`.
pub fn receive<T: DeserializeOwned>(socket: impl AsFd, flags: RecvFlags) -> io::Result<(T, Enclosed)> {
    let mut bytes = [0; MAX_MESSAGE_BYTES];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS), ScmCredentials(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = flags | RecvFlags::CMSG_CLOEXEC;
    let len = retry_on_intr(|| net::recvmsg(&socket, &mut [IoSliceMut::new(&mut bytes)], &mut control, flags))?.bytes;
    if len == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let mut enclosed = Enclosed::default();
    for item in control.drain() {
        match item {
            RecvAncillaryMessage::ScmRights(fds) => enclosed.descriptors.extend(fds),
            RecvAncillaryMessage::ScmCredentials(credentials) => enclosed.sender = Some(credentials.pid),
            _ => {}
        }
    }
    Ok((postcard::from_bytes(&bytes[..len]).map_err(io::Error::other)?, enclosed))
}
