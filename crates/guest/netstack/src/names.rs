//! A name server that knows the members and nothing else, for programs that do not read `/etc/hosts`.
//! It also makes any other name fail at once and for good, where silence would mean a time-out.

use alloc::{string::String, vec::Vec};
use lockstep_routing::cluster::member_v4;
use smoltcp::wire::{DnsFlags, DnsPacket, DnsQueryType, DnsQuestion};

const NO_SUCH_NAME: u16 = 3;
/// An `A` record up to its address: the question's name by reference, class `IN`, and an hour to live.
const ADDRESS_RECORD: [u8; 12] = [0xc0, 12, 0, 1, 0, 1, 0, 0, 0x0e, 0x10, 0, 4];

pub fn answer(members: &[String], query: &[u8]) -> Option<Vec<u8>> {
    let packet = DnsPacket::new_checked(query).ok().filter(|packet| !packet.flags().contains(DnsFlags::RESPONSE))?;
    let (_, question) = DnsQuestion::parse(packet.payload()).ok()?;
    let labels: Vec<&[u8]> = packet.parse_name(question.name).collect::<Result<_, _>>().ok()?;
    let name = labels.join(&b'.');
    let member = (0..).zip(members).find(|(_, member)| member.as_bytes().eq_ignore_ascii_case(&name));
    let address = member.filter(|_| question.type_ == DnsQueryType::A).map(|(index, _)| member_v4(index));

    let flags = DnsFlags::RESPONSE | DnsFlags::AUTHORITATIVE | DnsFlags::RECURSION_AVAILABLE;
    let flags = (flags | packet.flags() & DnsFlags::RECURSION_DESIRED).bits();
    let outcome = if member.is_some() { 0 } else { NO_SUCH_NAME };
    let header = [packet.transaction_id(), flags | outcome, 1, address.is_some().into(), 0, 0];
    let mut reply = header.map(u16::to_be_bytes).concat();
    reply.extend_from_slice(&packet.payload()[..question.buffer_len()]);
    reply.extend(address.into_iter().flat_map(|address| ADDRESS_RECORD.into_iter().chain(address.octets())));
    Some(reply)
}
