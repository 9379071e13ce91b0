//! The messages of `NETLINK_ROUTE`, as `ip` and the CNI plugins use them.
//! A request with a setting that would not act is refused as unsupported.

mod addresses;
mod links;
mod routes;

use crate::{NamespaceId, Refusal, Result, Topology, require};
use alloc::{collections::BTreeMap, vec, vec::Vec};
use linux_raw_sys::{
    errno::{EINVAL, EPERM},
    netlink::*,
};
use lockstep_netlink::{self as wire, Answer, Attributes, Body, Message};

/// Messages come in fours, for one kind of object.
const NEW: u32 = 0;
const DELETE: u32 = 1;
const GET: u32 = 2;
const SET: u32 = 3;
const LINK: u32 = RTM_NEWLINK as u32;
const ADDRESS: u32 = RTM_NEWADDR as u32;
const ROUTE: u32 = RTM_NEWROUTE as u32;
const NAMESPACE_ID: u32 = RTM_NEWNSID as u32;
/// The attributes of the last.
const NETNSA_NSID: u32 = 1;
const NETNSA_PID: u32 = 2;
const NETNSA_FD: u32 = 3;

/// How a request names another namespace.
#[derive(Clone, Copy)]
pub enum Reference {
    Descriptor(i32),
    Process(u32),
}

pub struct Request<'a> {
    /// That of the socket.
    pub namespace: NamespaceId,
    pub kind: u32,
    pub flags: u32,
    pub body: &'a [u8],
    /// The sender has `CAP_NET_ADMIN`.
    pub may_change: bool,
    /// Gives an errno if it names none.
    pub resolve: &'a dyn Fn(Reference) -> Result<NamespaceId, u32>,
}

impl Request<'_> {
    pub fn is_change(&self) -> bool {
        self.kind % 4 != GET
    }

    fn has(&self, flag: u32) -> bool {
        self.flags & flag != 0
    }

    fn other_namespace(&self, attributes: &mut Attributes, [by_fd, by_pid]: [u32; 2]) -> Result<Option<NamespaceId>> {
        let (descriptor, process) = (attributes.value(by_fd)?, attributes.value(by_pid)?);
        let reference = process.map(Reference::Process).or(descriptor.map(Reference::Descriptor));
        reference.map(self.resolve).transpose().map_err(Refusal::Errno)
    }
}

pub fn serve(topology: &mut Topology, request: &Request) -> Result<Answer> {
    let (object, verb) = (request.kind & !3, request.kind % 4);
    if !request.is_change() {
        let message = |body: Body| Message { kind: object, body: body.0 };
        return Ok(match request.has(NLM_F_DUMP) {
            true => Answer::Dump(dump(topology, request).into_iter().map(message).collect()),
            false => Answer::Messages(vec![message(get(topology, request)?)]),
        });
    }
    require(request.may_change, EPERM)?;
    match (object, verb) {
        (LINK, NEW | SET) => links::put(topology, request, verb == NEW),
        (LINK, DELETE) => links::find(topology, request).and_then(|id| topology.delete_link(id)),
        (ADDRESS, NEW) => addresses::add(topology, request),
        (ADDRESS, DELETE) => addresses::delete(&mut topology[request.namespace], request),
        (ROUTE, NEW) => routes::add(&mut topology[request.namespace], request),
        (ROUTE, DELETE) => routes::delete(&mut topology[request.namespace], request),
        _ => Err(Refusal::Unsupported("changing anything but links, addresses and routes by netlink")),
    }
    .map(|()| topology.claim_addresses())
    .and(Ok(Answer::DONE))
}

fn dump(topology: &Topology, request: &Request) -> Vec<Body> {
    let (namespace, family) = (&topology[request.namespace], request.body.first().copied().unwrap_or(0));
    let mut bodies = match request.kind & !3 {
        LINK => return links::describe_all(topology, request.namespace, family),
        ADDRESS => addresses::describe_all(namespace),
        ROUTE => routes::describe_all(topology, request.namespace),
        // There are no neighbours, rules or queues to list.
        _ => Vec::new(),
    };
    bodies.retain(|body| family == 0 || body.0[0] == family);
    bodies.sort_by_key(|body| body.0[0]);
    bodies
}

fn get(topology: &Topology, request: &Request) -> Result<Body> {
    match request.kind & !3 {
        LINK => links::find(topology, request).map(|id| links::describe(topology, id)),
        ROUTE => routes::look_up(topology, request),
        NAMESPACE_ID => {
            let (_, mut attributes) = wire::parse::<u32>(request.body)?;
            let named = request.other_namespace(&mut attributes, [NETNSA_FD, NETNSA_PID])?;
            Ok(Body::new(0u32).with_number(NETNSA_NSID, named.ok_or(Refusal::Errno(EINVAL))? as u32))
        }
        _ => Err(Refusal::Unsupported("asking for one object that is no link or route by netlink")),
    }
}

/// What a namespace was like, for telling a subscriber what has changed since.
#[derive(Default)]
pub struct Snapshot(BTreeMap<(u32, Vec<u8>), Body>);

impl Snapshot {
    /// Takes the objects of the groups whose `RTMGRP` bits are set.
    pub fn new(topology: &Topology, namespace: NamespaceId, groups: u32) -> Self {
        let has = |body: &Body, [v4, v6]: [u32; 2]| {
            groups & if wire::family_of([0; 4].into()) == body.0[0] { v4 } else { v6 } != 0
        };
        // A link is known by its index. An address or a route is only ever added or deleted.
        let links = topology[namespace].links().iter().filter(|_| groups & RTMGRP_LINK != 0);
        let links = links.map(|link| links::describe_settings(topology, (namespace, link.index)));
        let addresses = addresses::describe_all(&topology[namespace]).into_iter();
        let routes = routes::describe_all(topology, namespace).into_iter();
        let addresses = addresses.filter(|body| has(body, [RTMGRP_IPV4_IFADDR, RTMGRP_IPV6_IFADDR]));
        let routes = routes.filter(|body| has(body, [RTMGRP_IPV4_ROUTE, RTMGRP_IPV6_ROUTE]));
        let entries = links
            .map(|body| ((LINK, body.0[4..8].to_vec()), body))
            .chain(addresses.map(|body| ((ADDRESS, body.0.clone()), body)))
            .chain(routes.map(|body| ((ROUTE, routes::without_state(&body)), body)));
        Self(entries.collect())
    }

    /// The notifications that lead from an older one to this.
    pub fn changes_since(&self, old: &Self) -> Vec<Message> {
        let gone = old.0.iter().rev().filter(|(key, _)| !self.0.contains_key(key)).map(|entry| (entry, DELETE));
        let is_new = |&(key, body): &(&(u32, _), &Body)| old.0.get(key).is_none_or(|was| key.0 == LINK && was != body);
        let all = gone.chain(self.0.iter().filter(is_new).map(|entry| (entry, NEW)));
        all.map(|(((object, _), body), verb)| Message { kind: object + verb, body: body.0.clone() }).collect()
    }
}
