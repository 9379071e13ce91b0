//! A name server that knows the members and nothing else, for programs that do not read `/etc/hosts`.
//! It also makes any other name fail at once and for good, where silence would mean a time-out.

use alloc::{
    collections::{BTreeMap, BTreeSet},
    format,
    rc::Rc,
    string::String,
    vec::Vec,
};
use core::{cell::RefCell, net::Ipv4Addr};
use smoltcp::wire::{DnsFlags, DnsPacket, DnsQueryType, DnsQuestion};

const NO_SUCH_NAME: u16 = 3;
const POINTER: u16 = 12;

/// More would not fit a plain reply.
const MAX_ADDRESSES: usize = 14;

/// An address, its domain, and its names, which hold with that domain and without.
pub type Host = (Ipv4Addr, String, Vec<String>);

/// All of a member's namespaces share it.
pub struct Names {
    hosts: Vec<Host>,
    pub changes: RefCell<Changes>,
}

/// What has become of the hosts' addresses.
#[derive(Clone, Default)]
pub struct Changes {
    /// Those to which no name leads for now.
    pub absent: BTreeSet<Ipv4Addr>,
    /// Those that have been left, each with the one that has taken its place.
    pub moves: BTreeMap<Ipv4Addr, Ipv4Addr>,
}

impl Changes {
    pub fn present(&self, first: Ipv4Addr) -> Ipv4Addr {
        *self.moves.get(&first).unwrap_or(&first)
    }
}

impl Names {
    pub fn new(hosts: Vec<Host>) -> Rc<Self> {
        Rc::new(Self { hosts, changes: RefCell::default() })
    }
}

/// What a name under `in-addr.arpa` points to: the first name of that address, in its domain if it has one.
fn pointer(hosts: &[Host], changes: &Changes, name: &[u8]) -> Option<Vec<u8>> {
    let reversed: Ipv4Addr =
        str::from_utf8(name).ok()?.to_ascii_lowercase().strip_suffix(".in-addr.arpa")?.parse().ok()?;
    let (_, domain, names) =
        hosts.iter().find(|(address, ..)| changes.present(*address).to_bits() == reversed.to_bits().swap_bytes())?;
    let mut encoded = Vec::new();
    for label in format!("{}.{domain}", names.first()?).split('.').filter(|label| !label.is_empty()).chain([""]) {
        encoded.push(u8::try_from(label.len()).ok().filter(|length| *length < 64)?);
        encoded.extend(label.bytes());
    }
    (encoded.len() < 256).then_some(encoded)
}

pub fn answer(names: &Names, changes: &Changes, query: &[u8]) -> Option<Vec<u8>> {
    let hosts = &names.hosts;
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
    let named = hosts
        .iter()
        .filter(is_named)
        .map(|(address, ..)| *address)
        .filter(|it| !changes.absent.contains(it))
        .map(|it| changes.present(it))
        .take(MAX_ADDRESSES);
    let (kind, pointer) = (u16::from(question.type_), pointer(hosts, changes, &name));
    let outcome = if named.clone().count() > 0 || pointer.is_some() { 0 } else { NO_SUCH_NAME };
    let addresses = named.filter(|_| question.type_ == DnsQueryType::A).map(|address| address.octets().to_vec());
    let records = Vec::from_iter(addresses.chain(pointer.filter(|_| kind == POINTER)));

    let flags = DnsFlags::RESPONSE | DnsFlags::AUTHORITATIVE | DnsFlags::RECURSION_AVAILABLE;
    let flags = (flags | packet.flags() & DnsFlags::RECURSION_DESIRED).bits();
    let header = [packet.transaction_id(), flags | outcome, 1, records.len() as u16, 0, 0];
    let mut reply = header.map(u16::to_be_bytes).concat();
    reply.extend_from_slice(&packet.payload()[..question.buffer_len()]);
    for data in records {
        // The question's name by reference, class `IN`, and an hour to live.
        reply.extend([0xc00c, kind, 1, 0, 3600, data.len() as u16].into_iter().flat_map(u16::to_be_bytes).chain(data));
    }
    Some(reply)
}
