//! Whatever netlink is sent, the tables stay whole and every packet comes to an end.
//! The kernel's C tests have Linux judge the answers.

use linux_raw_sys::netlink::{rtattr_type_t::*, *};
use lockstep_routing::{
    Audience, Destination, Fate, INITIAL, Kind, NamespaceId, Packet, RouteKind, Topology,
    netlink::{Reference, Request, Snapshot, serve},
    settings::{FORWARDING, Scope},
};
use proptest::{collection::vec, option, prelude::*, sample::select};
use std::{cell::Cell, net::IpAddr};
use zerocopy::IntoBytes;

const NAMESPACES: usize = 3;

/// Its kind, flags and body.
type Message = (u32, u32, Vec<u8>);

fn attribute(kind: u32, value: &[u8]) -> Vec<u8> {
    let mut bytes = [[4 + value.len() as u16, kind as u16].as_bytes(), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

fn sometimes(chance: f64, kind: u32, value: impl Strategy<Value = Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    option::weighted(chance, value).prop_map(move |value| value.map(|it| attribute(kind, &it)).unwrap_or_default())
}

fn index() -> impl Strategy<Value = Vec<u8>> {
    (0..6u32).prop_map(|number| number.as_bytes().to_vec())
}

fn ip() -> impl Strategy<Value = Vec<u8>> {
    (0..3u8, 0..3u8).prop_map(|(network, host)| vec![10, network, 0, host])
}

fn link_settings(index: impl Strategy<Value = Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let name = select(&["a", "b", "c", "eth0", "v%d", "a/b", "sixteen-letters!"]).prop_map(|name| name.into());
    let attributes = [
        sometimes(0.3, IFLA_IFNAME as u32, name).boxed(),
        sometimes(0.3, IFLA_MASTER as u32, self::index()).boxed(),
        sometimes(0.2, IFLA_NET_NS_FD as u32, self::index()).boxed(),
    ];
    (index, prop::bool::weighted(0.9), attributes).prop_map(|(index, up, attributes)| {
        [&[0; 4], &index[..], [u32::from(up), 1].as_bytes(), &attributes.concat()].concat()
    })
}

fn message() -> impl Strategy<Value = Message> {
    let unnumbered = || link_settings(Just(vec![0; 4]));
    let new_link =
        (unnumbered(), select(&["veth", "veth", "bridge", "dummy"]), unnumbered()).prop_map(|(own, kind, peer)| {
            let data = if kind == "veth" { attribute(IFLA_INFO_DATA as u32, &attribute(1, &peer)) } else { Vec::new() };
            [own, attribute(IFLA_LINKINFO as u32, &[attribute(IFLA_INFO_KIND as u32, kind.as_bytes()), data].concat())]
                .concat()
        });
    let address = (select(&[16, 24, 32]), index(), ip())
        .prop_map(|(prefix, link, ip)| [vec![2, prefix, 0, 0], link, attribute(IFA_LOCAL as u32, &ip)].concat());
    let way = [
        sometimes(0.5, RTA_DST as u32, ip()).boxed(),
        sometimes(0.6, RTA_GATEWAY as u32, ip()).boxed(),
        sometimes(0.6, RTA_OIF as u32, index()).boxed(),
    ];
    let route = (select(&[0, 24, 32]), select(&[1, 1, 1, 6, 7]), select(&[0, 4]), way).prop_map(
        |(prefix, kind, flags, way)| [vec![2, prefix, 0, 0, 0, 0, 0, kind, flags, 0, 0, 0], way.concat()].concat(),
    );
    let verb = || select(&[0, 0, 0, 0, 1, 2]);
    let (kind, body) = (|first: u32| verb().prop_map(move |verb| first + verb), vec(any::<u8>(), 0..64));
    let sound = prop_oneof![
        2 => (Just(RTM_NEWLINK as u32), Just(NLM_F_CREATE), new_link),
        2 => (kind(RTM_NEWLINK as u32), Just(0), link_settings(index())),
        4 => (kind(RTM_NEWADDR as u32), Just(NLM_F_CREATE), address),
        4 => (kind(RTM_NEWROUTE as u32), select(&[NLM_F_CREATE, NLM_F_CREATE | NLM_F_REPLACE]), route),
        1 => (16..100u32, any::<u32>(), body),
    ];
    (sound, option::weighted(0.2, any::<(prop::sample::Index, u8)>())).prop_map(|((kind, flags, mut body), damage)| {
        if let Some((at, byte)) = damage.filter(|_| !body.is_empty()) {
            *at.get_mut(&mut body) = byte;
        }
        (kind, flags, body)
    })
}

fn check_tables(topology: &Topology, id: NamespaceId) {
    let namespace = &topology[id];
    for link in namespace.links() {
        assert_eq!(namespace.link_named(&link.name).unwrap().index, link.index, "names are unique");
        assert!((1..16).contains(&link.name.len()));
        assert!(link.master.is_none_or(|master| namespace.link(master).unwrap().kind == Kind::Bridge));
        if let Kind::Veth(peer) = link.kind {
            assert_eq!(topology.link(peer).kind, Kind::Veth((id, link.index)));
        }
    }
    assert!(namespace.addresses().iter().all(|address| namespace.link(address.link).is_ok()));
    let mut routes = namespace.listed_routes().into_iter().filter(|route| route.kind == RouteKind::Unicast);
    assert!(routes.all(|route| namespace.link(route.link).unwrap().is_up));
}

/// Returns how many packets reached another namespace.
fn check_packets(topology: &mut Topology, from: NamespaceId) -> usize {
    let addresses = (0..9).map(|number| [10, number / 3, 0, number % 3]);
    let packet =
        |to: [u8; 4]| Packet::new([[0x45, 0, 0, 20], [0; 4], [64, 17, 0, 0], [10, 7, 7, 7], to].concat()).unwrap();
    let arrives = |&octets: &[u8; 4]| {
        let (to, everyone) = (IpAddr::from(octets), Audience { sender: true, others: true });
        topology.send_to_everyone(0, from, everyone, &mut packet([255; 4])).unwrap();
        topology.source_for(from, to).inspect(|&source| assert!(topology[from].owns(source))).ok();
        topology.receive(0, &mut packet(octets));
        let fate = topology.send(0, from, topology.reach(from, to), &mut packet(octets));
        let Fate::Arrives(Destination::Namespace(at)) = fate else { return false };
        assert!(topology[at].owns(to) || topology[at].is_broadcast(to));
        at != from
    };
    addresses.filter(arrives).count()
}

#[test]
fn no_message_breaks_the_tables() {
    let crossings = Cell::new(0);
    let config = ProptestConfig { cases: 200, ..ProptestConfig::default() };
    proptest!(config, |(messages in vec((0..NAMESPACES, message()), 150))| {
        let mut topology = Topology::new(0, 2, 1);
        topology[INITIAL].set_setting(Scope::All, FORWARDING, 1);
        (1..NAMESPACES).for_each(|id| assert_eq!(topology.add_namespace(), Ok(id)));
        let resolve = &|named| if let Reference::Descriptor(fd) = named { Ok(fd as usize % NAMESPACES) } else { Err(3) };
        for (namespace, (kind, flags, body)) in messages {
            let request = Request { namespace, kind, flags, body: &body, may_change: false, resolve };
            let before = Snapshot::new(&topology, namespace, !0);
            let _ = serve(&mut topology, &request);
            prop_assert_eq!(Snapshot::new(&topology, namespace, !0).changes_since(&before), []);
            let _ = serve(&mut topology, &Request { may_change: true, ..request });
            (0..NAMESPACES).for_each(|id| check_tables(&topology, id));
            crossings.update(|count| count + check_packets(&mut topology, namespace));
        }
        topology.remove_namespace(1);
        [INITIAL, 2].into_iter().for_each(|id| check_tables(&topology, id));
    });
    assert!(crossings.get() > 100, "only {} packets crossed, so the messages build too little", crossings.get());
}
