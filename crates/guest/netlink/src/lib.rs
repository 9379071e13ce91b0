//! The layout of netlink's messages, whatever their protocol: a datagram has [requests], and each gets its
//! [replies](Request::replies).
#![no_std]

extern crate alloc;

mod attributes;

pub use attributes::{Attributes, Body, family_of, parse, unspecified};

use alloc::{vec, vec::Vec};
use linux_raw_sys::netlink::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Linux fills a page with the entries of a list, and programs read no more at once.
const DATAGRAM_BYTES: usize = 3776;
const HEADER_BYTES: usize = size_of::<Header>();

/// Why a request was not served.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// Linux refuses it too, with this number.
    Errno(u32),
    /// Linux may not. It holds what was asked for.
    Unsupported(&'static str),
    /// The same, for one of a kind of things that go by names.
    Unknown(&'static str, Vec<u8>),
}

pub type Result<T = (), E = Refusal> = core::result::Result<T, E>;

pub fn require(condition: bool, errno: u32) -> Result {
    if condition { Ok(()) } else { Err(Refusal::Errno(errno)) }
}

/// Linux's `nlmsghdr`.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Header {
    pub len: u32,
    pub kind: u16,
    pub flags: u16,
    pub sequence: u32,
    pub port: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    pub header: Header,
    pub body: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub kind: u32,
    pub body: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Answer {
    /// An acknowledgement follows these, if one was asked for.
    Messages(Vec<Message>),
    /// The same, but each is marked as a part of a list. Programs then read on to the acknowledgement.
    Parts(Vec<Message>),
    /// A list, whose end is marked.
    Dump(Vec<Message>),
}

impl Answer {
    pub const DONE: Self = Self::Messages(Vec::new());
}

/// Those of a datagram, as far as it is whole.
pub fn requests(mut datagram: &[u8]) -> impl Iterator<Item = Request<'_>> {
    core::iter::from_fn(move || {
        let (header, _) = Header::read_from_prefix(datagram).ok()?;
        let body = datagram.get(HEADER_BYTES..header.len as usize)?;
        datagram = datagram.get((header.len as usize).next_multiple_of(4)..).unwrap_or_default();
        Some(Request { header, body })
    })
}

impl Header {
    /// A message with this one's sequence number and port.
    pub fn message(self, kind: u32, flags: u32, body: &[u8]) -> Vec<u8> {
        let len = (HEADER_BYTES + body.len()) as u32;
        [Self { len, kind: kind as u16, flags: flags as u16, ..self }.as_bytes(), body].concat()
    }
}

impl Request<'_> {
    pub fn kind(&self) -> u32 {
        self.header.kind.into()
    }

    pub fn has(&self, flag: u32) -> bool {
        u32::from(self.header.flags) & flag != 0
    }

    /// Whether it is for a protocol to serve. Any other is only acknowledged.
    pub fn is_for_protocol(&self) -> bool {
        self.has(NLM_F_REQUEST) && self.kind() >= NLMSG_MIN_TYPE
    }

    /// The datagrams that give the socket at `port` an answer or an errno.
    pub fn replies(&self, port: u32, outcome: Result<Answer, u32>) -> Vec<Vec<u8>> {
        let reply = Header { port, ..self.header };
        let status =
            |code: i32| reply.message(NLMSG_ERROR, NLM_F_CAPPED, &[code.as_bytes(), self.header.as_bytes()].concat());
        match outcome {
            Err(errno) => vec![status(-errno.cast_signed())],
            Ok(Answer::Dump(entries)) => {
                let mut datagrams = Vec::<Vec<u8>>::new();
                for entry in entries.iter().map(|entry| reply.message(entry.kind, NLM_F_MULTI, &entry.body)) {
                    match datagrams.last_mut().filter(|last| last.len() + entry.len() <= DATAGRAM_BYTES) {
                        Some(last) => last.extend(entry),
                        None => datagrams.push(entry),
                    }
                }
                datagrams.into_iter().chain([reply.message(NLMSG_DONE, NLM_F_MULTI, &[0; 4])]).collect()
            }
            Ok(ref kind @ (Answer::Messages(ref answers) | Answer::Parts(ref answers))) => {
                let flags = if let Answer::Parts(_) = kind { NLM_F_MULTI } else { 0 };
                let answers = answers.iter().map(|answer| reply.message(answer.kind, flags, &answer.body));
                answers.chain(self.has(NLM_F_ACK).then(|| status(0))).collect()
            }
        }
    }
}
