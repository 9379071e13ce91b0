//! A name server that knows the members and nothing else, for programs that do not read `/etc/hosts`.
//! It also makes any other name fail at once and for good, where silence would mean a time-out.

use alloc::{string::String, vec::Vec};
use core::net::Ipv4Addr;
use smoltcp::wire::{DnsFlags, DnsPacket, DnsQueryType, DnsQuestion};

const NO_SUCH_NAME: u16 = 3;
/// An `A` record up to its address: the question's name by reference, class `IN`, and an hour to live.
const ADDRESS_RECORD: [u8; 12] = [0xc0, 12, 0, 1, 0, 1, 0, 0, 0x0e, 0x10, 0, 4];

/// More would not fit a plain reply.
const MAX_ADDRESSES: usize = 14;

/// An address, its domain, and its names, which hold with that domain and without.
pub type Host = (Ipv4Addr, String, Vec<String>);

pub fn answer(hosts: &[Host], query: &[u8]) -> Option<Vec<u8>> {
    let packet = DnsPacket::new_checked(query).ok().filter(|packet| !packet.flags().contains(DnsFlags::RESPONSE))?;
    let (_, question) = DnsQuestion::parse(packet.payload()).ok()?;
    let labels: Vec<&[u8]> = packet.parse_name(question.name).collect::<Result<_, _>>().ok()?;
    let name = labels.join(&b'.');
    let is_named = |(_, domain, names): &&Host| {
        let is_domain =
            |rest: &[u8]| rest.strip_prefix(b".").is_some_and(|it| it.eq_ignore_ascii_case(domain.as_bytes()));
        let mut splits = names.iter().filter_map(|own| Some((own.as_bytes(), name.split_at_checked(own.len())?)));
        splits.any(|(own, (first, rest))| first.eq_ignore_ascii_case(own) && (rest.is_empty() || is_domain(rest)))
    };
    let named = hosts.iter().filter(is_named).map(|(address, ..)| *address).take(MAX_ADDRESSES);
    let addresses = Vec::from_iter(named.clone().filter(|_| question.type_ == DnsQueryType::A));

    let flags = DnsFlags::RESPONSE | DnsFlags::AUTHORITATIVE | DnsFlags::RECURSION_AVAILABLE;
    let flags = (flags | packet.flags() & DnsFlags::RECURSION_DESIRED).bits();
    let outcome = if named.count() > 0 { 0 } else { NO_SUCH_NAME };
    let header = [packet.transaction_id(), flags | outcome, 1, addresses.len() as u16, 0, 0];
    let mut reply = header.map(u16::to_be_bytes).concat();
    reply.extend_from_slice(&packet.payload()[..question.buffer_len()]);
    reply.extend(addresses.into_iter().flat_map(|address| ADDRESS_RECORD.into_iter().chain(address.octets())));
    Some(reply)
}
