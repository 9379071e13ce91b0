//! Messages that list and delete tracked connections.

use super::{
    Asked, CONNECTIONS,
    fields::{ABSENT, Build, INVALID, Read, attributes_of},
    message,
};
use crate::{
    SECOND,
    conntrack::{Connection, Connections, Shared, Tuple},
    packet::{ICMP, ICMPV6},
};
use alloc::{vec, vec::Vec};
use linux_raw_sys::netlink::NLA_F_NESTED;
use lockstep_netlink::{Answer, Attributes, Body, Message, Refusal, Result, family_of, unspecified};

const NEW: u32 = 0;
const GET: u32 = 1;
const DELETE: u32 = 2;
const GET_AND_ZERO: u32 = 3;
const GET_TOTALS: u32 = 5;

const TUPLES: [u32; 2] = [1, 2];
const STATUS: u32 = 3;
const DETAILS: u32 = 4;
const TIMEOUT: u32 = 7;
const MARK: u32 = 8;
const USES: u32 = 11;
const ID: u32 = 12;
const MARK_MASK: u32 = 21;
const FILTER: u32 = 25;
const STATUS_MASK: u32 = 26;
const TUPLE_ADDRESSES: u32 = 1;
const TUPLE_PORTS: u32 = 2;
const PROTOCOL: u32 = 1;
const PORTS: [u32; 2] = [2, 3];
const DETAILS_TCP: u32 = 1;
const TCP_PHASE: u32 = 1;
const TOTAL_ENTRIES: u32 = 1;
const TOTAL_LIMIT: u32 = 2;

/// The parts of a tuple that the bits of a filter stand for, from the lowest on. Each address has a kind for each version.
const FILTERED_PARTS: [(u32, &[u32]); 12] = [
    (TUPLE_ADDRESSES, &[1, 3]),
    (TUPLE_ADDRESSES, &[2, 4]),
    // The zone, of which there is only one.
    (0, &[]),
    (TUPLE_PORTS, &[PROTOCOL]),
    (TUPLE_PORTS, &[2]),
    (TUPLE_PORTS, &[3]),
    (TUPLE_PORTS, &[5]),
    (TUPLE_PORTS, &[6]),
    (TUPLE_PORTS, &[4]),
    (TUPLE_PORTS, &[8]),
    (TUPLE_PORTS, &[9]),
    (TUPLE_PORTS, &[7]),
];

/// The attributes of a tuple's source and destination.
fn address_kinds(is_v4: bool) -> [u32; 2] {
    if is_v4 { [1, 2] } else { [3, 4] }
}

/// Those of an ICMP tuple's identifier, type and code.
fn icmp_kinds(protocol: u8) -> Option<[u32; 3]> {
    match protocol {
        ICMP => Some([4, 5, 6]),
        ICMPV6 => Some([7, 8, 9]),
        _ => None,
    }
}

fn describe_tuple(&Tuple { ports, addresses: [from, to], protocol }: &Tuple) -> Body {
    let ([source, destination], [first, second]) = (address_kinds(from.is_ipv4()), ports.map(u16::to_be_bytes));
    let ports = Body::default().with(PROTOCOL, &[protocol]);
    let ports = match icmp_kinds(protocol) {
        Some([id, kind, code]) => ports.with(id, &first).with(kind, &second[..1]).with(code, &second[1..]),
        None => ports.with(PORTS[0], &first).with(PORTS[1], &second),
    };
    let addresses = Body::default().with_ip(source, from).with_ip(destination, to);
    Body::default().nested(TUPLE_ADDRESSES | NLA_F_NESTED, addresses).nested(TUPLE_PORTS | NLA_F_NESTED, ports)
}

fn read_tuple(mut tuple: Attributes, family: u8) -> Result<Tuple> {
    let (mut addresses, mut ports) = (tuple.nested(TUPLE_ADDRESSES)?, tuple.nested(TUPLE_PORTS)?);
    let [from, to] =
        address_kinds(unspecified(family)?.is_ipv4()).map(|kind| addresses.ip(kind, family)?.ok_or(INVALID));
    let protocol = ports.value(PROTOCOL)?.ok_or(INVALID)?;
    let [first, second] = match icmp_kinds(protocol) {
        Some([id, kind, code]) => [ports.value(id)?, ports.value(kind)?.zip(ports.value(code)?).map(<[u8; 2]>::from)],
        None => [ports.value(PORTS[0])?, ports.value(PORTS[1])?],
    };
    let ports = [first.ok_or(INVALID)?, second.ok_or(INVALID)?].map(u16::from_be_bytes);
    Ok(Tuple { ports, addresses: [from?, to?], protocol })
}

fn family(connection: &Connection) -> u8 {
    family_of(connection.tuples[0].addresses[0])
}

fn describe(connection: &Connection, now_ns: u64) -> Message {
    let details = connection.tcp.as_ref().map(|tcp| {
        Body::default().nested(DETAILS_TCP | NLA_F_NESTED, Body::default().with(TCP_PHASE, &[tcp.phase as u8]))
    });
    let body = Body::default()
        .nested(TUPLES[0] | NLA_F_NESTED, describe_tuple(&connection.tuples[0]))
        .nested(TUPLES[1] | NLA_F_NESTED, describe_tuple(&connection.tuples[1]))
        .number(STATUS, connection.status)
        .number(MARK, connection.mark)
        .number(ID, connection.id)
        .number(USES, 1)
        .number(TIMEOUT, ((connection.expires_ns - now_ns) / SECOND) as u32)
        .nested(DETAILS | NLA_F_NESTED, details);
    message(CONNECTIONS, NEW, family(connection), 0, body)
}

/// The connection with the tuple that a request gives, if it gives one.
fn named(connections: &mut Connections, asked: &mut Asked) -> Result<Option<Shared>> {
    let Some(tuple) = TUPLES.into_iter().find_map(|kind| asked.attributes.bytes(kind)) else { return Ok(None) };
    let (tuple, id) = (read_tuple(attributes_of(tuple)?, asked.family)?, asked.attributes.number(ID)?);
    let found = connections.find(asked.now_ns, &tuple).filter(|it| id.is_none_or(|id| id == it.borrow().id));
    found.ok_or(ABSENT).map(Some)
}

/// The parts of a described tuple that some bits of a filter choose.
fn parts(tuple: &[u8], bits: u32) -> Result<Vec<Option<&[u8]>>> {
    let chosen = FILTERED_PARTS.iter().enumerate().filter(|(bit, _)| bits >> bit & 1 != 0);
    let values = chosen.map(|(_, &(group, kinds))| {
        let mut group = attributes_of(tuple)?.nested(group)?;
        Ok(kinds.iter().find_map(|&kind| group.bytes(kind)))
    });
    values.collect()
}

/// All with the family, mark, status and parts of tuples that a request asks for.
fn matching(connections: &mut Connections, asked: &mut Asked) -> Result<Vec<Shared>> {
    let mut given = core::mem::take(&mut asked.attributes);
    let (mark, status) = (given.number(MARK)?, given.number(STATUS)?.unwrap_or(0));
    let mark_mask = given.number(MARK_MASK)?.or(mark.and(Some(u32::MAX))).unwrap_or(0);
    let status_mask = given.number(STATUS_MASK)?.unwrap_or(status);
    let (mut filter, mut wanted) = (given.nested(FILTER)?, Vec::new());
    for (index, kind) in TUPLES.into_iter().enumerate() {
        let (tuple, bits) = (given.bytes(kind).unwrap_or_default(), filter.value(kind)?.unwrap_or(0));
        if bits != 0 {
            wanted.push((index, bits, parts(tuple, bits)?));
        }
    }
    given.finish("choosing tracked connections by a zone")?;
    let is_chosen = |it: &Connection| {
        asked.covers(family(it))
            && (it.mark & mark_mask, it.status & status_mask) == (mark.unwrap_or(0), status)
            && wanted.iter().all(|(index, bits, wanted)| {
                parts(&describe_tuple(&it.tuples[*index]).0, *bits).is_ok_and(|own| own == *wanted)
            })
    };
    Ok(connections.all(asked.now_ns).filter(|it| is_chosen(&it.borrow())).cloned().collect())
}

pub fn serve(connections: &mut Connections, mut asked: Asked) -> Result<Answer> {
    let now_ns = asked.now_ns;
    match asked.verb {
        // Packets are not counted, as by Linux's default.
        GET | GET_AND_ZERO => {
            let chosen = match asked.is_dump() {
                true => matching(connections, &mut asked)?,
                false => vec![named(connections, &mut asked)?.ok_or(INVALID)?],
            };
            Ok(asked.answer(chosen.iter().map(|it| describe(&it.borrow(), now_ns)).collect()))
        }
        DELETE => {
            let one = named(connections, &mut asked)?;
            let chosen = one.map_or_else(|| matching(connections, &mut asked), |one| Ok(vec![one]))?;
            chosen.iter().for_each(|connection| connections.remove(connection));
            Ok(Answer::DONE)
        }
        GET_TOTALS => {
            let body = Body::default().number(TOTAL_ENTRIES, connections.all(now_ns).count() as u32);
            let totals = message(CONNECTIONS, GET_TOTALS, 0, 0, body.number(TOTAL_LIMIT, connections.limit()));
            Ok(asked.answer(vec![totals]))
        }
        _ => Err(Refusal::Unsupported("making or changing a tracked connection, or asking for statistics")),
    }
}
