//! The messages of `NETLINK_NETFILTER`, as `nft`, `iptables`, `conntrack` and kube-proxy use them.
//! A request for anything that would not act is refused as unsupported.

mod accounts;
mod batch;
mod chains;
mod connections;
mod elements;
mod expressions;
mod extensions;
mod fields;
mod rules;
mod sets;
mod tables;

use crate::{
    Netfilter,
    rules::{Family, Ruleset},
};
use alloc::{vec, vec::Vec};
use fields::Build;
use linux_raw_sys::{
    errno::{EINVAL, EPERM},
    netlink::NLM_F_DUMP,
};
use lockstep_netlink::{Answer, Attributes, Body, Message, Refusal, Request, Result, parse, requests};
use zerocopy::{FromBytes, Immutable, IntoBytes, big_endian::U16};

/// The upper byte of a message's kind.
const CONNECTIONS: u32 = 1;
const ACCOUNTS: u32 = 7;
const NFTABLES: u32 = 10;
const EXTENSIONS: u32 = 11;

/// The lower byte, for nf_tables. Its messages come in threes, for one kind of object.
const TABLE: u32 = 0;
const CHAIN: u32 = 3;
const RULE: u32 = 6;
const SET: u32 = 9;
const ELEMENTS: u32 = 12;
const GENERATION: u32 = 15;
const OBJECT: u32 = 18;
const FLOW_TABLE: u32 = 22;
const NEW: u32 = 0;
const GET: u32 = 1;
const DELETE: u32 = 2;

const GENERATION_ID: u32 = 1;

/// Linux's `nfgenmsg`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Fixed {
    family: u8,
    version: u8,
    /// A batch names its subsystem here, and nf_tables answers with its generation.
    resource: U16,
}

/// A request, taken apart.
struct Asked<'a> {
    request: Request<'a>,
    /// The lower byte of its kind.
    verb: u32,
    /// Zero stands for any.
    family: u8,
    attributes: Attributes<'a>,
    now_ns: u64,
}

impl<'a> Asked<'a> {
    fn new(request: Request<'a>, now_ns: u64) -> Result<Self> {
        let (Fixed { family, .. }, attributes) = parse(request.body)?;
        Ok(Self { request, verb: request.kind() & 0xff, family, attributes, now_ns })
    }

    fn is_dump(&self) -> bool {
        self.request.has(NLM_F_DUMP)
    }

    fn covers(&self, family: u8) -> bool {
        [0, family].contains(&self.family)
    }

    fn answer(&self, messages: Vec<Message>) -> Answer {
        match self.request.kind() >> 8 {
            _ if self.is_dump() => Answer::Dump(messages),
            NFTABLES => Answer::Messages(messages),
            _ => Answer::Parts(messages),
        }
    }
}

fn message(subsystem: u32, verb: u32, family: u8, resource: u16, attributes: Body) -> Message {
    let fixed = Fixed { family, version: 0, resource: resource.into() };
    Message { kind: subsystem << 8 | verb, body: [fixed.as_bytes(), &attributes.0].concat() }
}

impl Ruleset {
    fn generation(&self) -> u32 {
        self.changes.wrapping_add(1)
    }

    fn message(&self, object: u32, family: Family, attributes: Body) -> Message {
        message(NFTABLES, object, family as u8, self.generation() as u16, attributes)
    }
}

/// Serves a datagram, which may be a batch. Gives what became of each of its requests.
pub fn serve<'a>(
    netfilter: &mut Netfilter,
    now_ns: u64,
    is_privileged: bool,
    datagram: &'a [u8],
) -> Vec<(Request<'a>, Result<Answer>)> {
    let mut all = requests(datagram).peekable();
    if !is_privileged {
        return all.take(1).map(|first| (first, Err(Refusal::Errno(EPERM)))).collect();
    }
    if let Some(begin) = all.next_if(|first| first.kind() == batch::BEGIN) {
        let outcomes = batch::serve(netfilter, now_ns, begin, all);
        netfilter.count_elements();
        return outcomes;
    }
    let mut serve = |request: Request| match request.is_for_protocol() {
        true => serve_alone(netfilter, Asked::new(request, now_ns)?),
        false => Ok(Answer::DONE),
    };
    all.map(|request| (request, serve(request))).collect()
}

fn serve_alone(netfilter: &mut Netfilter, mut asked: Asked) -> Result<Answer> {
    match asked.request.kind() >> 8 {
        CONNECTIONS => connections::serve(&mut netfilter.connections, asked),
        ACCOUNTS => accounts::serve(&mut netfilter.accounts, asked),
        EXTENSIONS => extensions::tell_revision(asked),
        NFTABLES if asked.verb == GENERATION + GET => {
            let generation = netfilter.ruleset.generation();
            let body = Body::default().number(GENERATION_ID, generation);
            Ok(Answer::Messages(vec![message(NFTABLES, GENERATION, 0, generation as u16, body)]))
        }
        NFTABLES => get(&netfilter.ruleset, &mut asked).map(|messages| asked.answer(messages)),
        _ => Err(Refusal::Unsupported("netfilter's logs, queues, ipsets, helpers or expectations")),
    }
}

fn get(ruleset: &Ruleset, asked: &mut Asked) -> Result<Vec<Message>> {
    match asked.verb.wrapping_sub(GET) {
        TABLE => tables::get(ruleset, asked),
        CHAIN => chains::get(ruleset, asked),
        RULE => rules::get(ruleset, asked),
        SET => sets::get(ruleset, asked),
        ELEMENTS => elements::get(ruleset, asked),
        // None can be made.
        OBJECT | FLOW_TABLE if asked.is_dump() => Ok(Vec::new()),
        // Changes come only in batches.
        _ if asked.verb < GENERATION => Err(Refusal::Errno(EINVAL)),
        _ => Err(batch::NO_OBJECTS),
    }
}
