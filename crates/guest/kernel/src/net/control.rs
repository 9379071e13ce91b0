//! Control messages: what travels beside a message's data.

use super::{address::field, options::Name};
use crate::{file::OpenFile, ns::Pid, prelude::*, process};
use linux_raw_sys::{
    general::{CAP_SETGID, CAP_SETUID, CAP_SYS_ADMIN},
    net::{AF_UNIX, MSG_CTRUNC, SCM_CREDENTIALS, SCM_RIGHTS, SOL_SOCKET},
};

/// Linux's `optmem_max` and `SCM_MAX_FD`.
const MAX_BYTES: usize = 128 * 1024;
const MAX_RIGHTS: usize = 253;
const HEADER_BYTES: usize = size_of::<Header>();

/// Linux's `cmsghdr`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    len: usize,
    level: u32,
    kind: u32,
}

/// Who is at the other end.
#[derive(Clone, PartialEq)]
pub struct Credentials {
    pub pid: Pid,
    pub uid: u32,
    pub gid: u32,
}

impl Credentials {
    /// What the running thread shows to the other end of a connection.
    pub fn effective() -> Self {
        let thread = process::current();
        let own = thread.credentials();
        Self { pid: thread.process.numbers.clone(), uid: own.uid.effective, gid: own.gid.effective }
    }

    /// What the running thread's messages carry.
    pub fn real() -> Self {
        let own = process::current().credentials();
        Self { uid: own.uid.real, gid: own.gid.real, ..Self::effective() }
    }

    /// Linux's `ucred`, for the running thread.
    pub fn encode(&self) -> Vec<u8> {
        [self.pid.number_in(process::current().process.pid_namespace()), self.uid, self.gid].as_bytes().to_vec()
    }

    fn claim(thread: &Thread, [number, uid, gid]: [u32; 3]) -> Result<Self> {
        let (own, pid) = (thread.credentials(), thread.process.resolve(number));
        let allowed = (pid == thread.process.numbers || own.can(CAP_SYS_ADMIN))
            && (own.uid.includes(uid) || own.can(CAP_SETUID))
            && (own.gid.includes(gid) || own.can(CAP_SETGID));
        match pid.id() {
            _ if !allowed => Err(Errno::EPERM),
            0 => Err(Errno::ESRCH),
            _ => Ok(Self { pid, uid, gid }),
        }
    }
}

#[derive(Clone, Default)]
pub struct Control {
    pub rights: Vec<Rc<OpenFile>>,
    pub credentials: Option<Credentials>,
    /// The messages of other levels, which the family interprets.
    pub others: Vec<(Name, Vec<u8>)>,
}

impl Control {
    pub fn read(thread: &Thread, domain: u32, from: Addr, len: usize) -> Result<Self> {
        if len > MAX_BYTES {
            return Err(Errno::ENOBUFS);
        }
        let (bytes, mut control) = (from.read_vec(len)?, Self::default());
        let mut rest = &bytes[..];
        while let Ok(Header { len, level, kind }) = field(rest, 0) {
            let data = rest.get(HEADER_BYTES..len).ok_or(Errno::EINVAL)?;
            match (level, kind) {
                (SOL_SOCKET, SCM_RIGHTS | SCM_CREDENTIALS) if domain != AF_UNIX => {}
                (SOL_SOCKET, SCM_RIGHTS) if control.rights.len() + data.len() / 4 <= MAX_RIGHTS => {
                    for &fd in data.as_chunks().0 {
                        control.rights.push(thread.files().descriptor(i32::from_ne_bytes(fd))?.open);
                    }
                }
                (SOL_SOCKET, SCM_CREDENTIALS) => {
                    let claimed = FromBytes::read_from_bytes(data).map_err(|_| Errno::EINVAL)?;
                    control.credentials = Some(Credentials::claim(thread, claimed)?);
                }
                (SOL_SOCKET, _) => return Err(Errno::EINVAL),
                name => control.others.push((name, data.to_vec())),
            }
            rest = rest.get(len.next_multiple_of(8)..).unwrap_or_default();
        }
        Ok(control)
    }

    /// Gives as much as fits in `room`, with `MSG_CTRUNC` if something did not. The rights that fit become descriptors.
    pub fn encode(self, thread: &Thread, room: usize, close_on_exec: bool) -> (Vec<u8>, u32) {
        let mut encoder = Encoder { bytes: Vec::new(), room, truncated: false };
        if let Some(credentials) = self.credentials {
            encoder.put((SOL_SOCKET, SCM_CREDENTIALS), &credentials.encode());
        }
        self.others.iter().for_each(|(name, data)| encoder.put(*name, data));
        let (offered, fitting) = (self.rights.len(), (room - encoder.bytes.len()).saturating_sub(HEADER_BYTES) / 4);
        let install = |open| thread.files().install(open, close_on_exec).ok();
        let fds: Vec<i32> = self.rights.into_iter().take(fitting).map_while(install).collect();
        if !fds.is_empty() {
            encoder.put((SOL_SOCKET, SCM_RIGHTS), fds.as_bytes());
        }
        (encoder.bytes, if encoder.truncated || fds.len() < offered { MSG_CTRUNC } else { 0 })
    }
}

struct Encoder {
    bytes: Vec<u8>,
    room: usize,
    truncated: bool,
}

impl Encoder {
    fn put(&mut self, (level, kind): Name, data: &[u8]) {
        let len = (HEADER_BYTES + data.len()).min(self.room - self.bytes.len());
        self.truncated |= len < HEADER_BYTES + data.len();
        if len >= HEADER_BYTES {
            self.bytes.extend_from_slice(Header { len, level, kind }.as_bytes());
            self.bytes.extend_from_slice(&data[..len - HEADER_BYTES]);
            self.bytes.resize(self.bytes.len().next_multiple_of(8).min(self.room), 0);
        }
    }
}
