//! Whatever netlink is sent, nothing panics, a batch that fails changes nothing, and every packet gets a verdict.
//! The kernel's C tests have Linux judge the answers.

use linux_raw_sys::netlink::{NLM_F_APPEND, NLM_F_CREATE, NLM_F_DUMP, NLM_F_ECHO, NLM_F_REPLACE, NLM_F_REQUEST};
use lockstep_netfilter::{AddressKind, Hook, Netfilter, Packet, Routes, Verdict, Visit, netlink::serve};
use lockstep_netlink::{Answer, Body, Header};
use std::net::IpAddr;

const NFTABLES: u32 = 10 << 8;
const CHAINS: [&str; 5] = ["a", "b", "c", "d", "e"];
const SETS: [&str; 3] = ["s", "u", "__set%d"];
const EXPRESSIONS: &str =
    "payload meta ct fib numgen cmp range bitwise byteorder limit notrack nat masq redir reject counter";
const MATCHES: [(&str, u32); 10] = [
    ("addrtype", 1),
    ("connmark", 1),
    ("conntrack", 3),
    ("icmp", 0),
    ("iprange", 1),
    ("multiport", 1),
    ("recent", 1),
    ("statistic", 0),
    ("tcp", 0),
    ("udp", 0),
];
const TARGETS: [(&str, u32); 8] = [
    ("CONNMARK", 2),
    ("CT", 2),
    ("DNAT", 2),
    ("MARK", 2),
    ("MASQUERADE", 0),
    ("REDIRECT", 0),
    ("REJECT", 0),
    ("SNAT", 0),
];

struct OneLink;

impl Routes for OneLink {
    fn describe_link(&self, link: u32) -> Option<(&[u8], u16)> {
        (link == 1).then_some((b"fifteen-letters", 1))
    }

    fn kind_of(&self, _: IpAddr, _: Option<u32>) -> AddressKind {
        AddressKind::Local
    }

    fn link_toward(&self, _: IpAddr) -> Option<u32> {
        Some(1)
    }

    fn address_on(&self, _: u32, peer: IpAddr) -> Option<IpAddr> {
        Some(peer)
    }
}

fn number(body: Body, kind: u32, value: u32) -> Body {
    body.with(kind, &value.to_be_bytes())
}

fn numbers(pairs: &[(u32, u32)]) -> Body {
    pairs.iter().fold(Body::default(), |body, &(kind, value)| number(body, kind, value))
}

fn named(kind: u32, name: &str) -> Body {
    Body::default().with_text(kind, Some(name.as_bytes()))
}

fn join<const COUNT: usize>(bodies: [Body; COUNT]) -> Body {
    Body(bodies.map(|body| body.0).concat())
}

fn nest(kind: u32, inner: Body) -> Body {
    Body::default().with(kind, &inner.0)
}

fn message(kind: u32, flags: u32, family: u8, body: Body) -> Vec<u8> {
    Header::default().message(kind, flags | NLM_F_REQUEST, &[&[family, 0, 0, 10], &body.0[..]].concat())
}

/// Draws requests that are nearly right, so that they get past the first checks.
struct Dice(fastrand::Rng);

impl Dice {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())]
    }

    fn small(&mut self) -> u32 {
        let any = self.0.u32(..25);
        self.pick(&[0, 1, 1, 1, 2, 2, 2, 3, 4, 4, 16, 23, any, any, 64, u32::MAX])
    }

    fn bytes(&mut self, len: usize) -> Vec<u8> {
        (0..len).map(|_| self.pick(&[0, 0, 0, 1, 2, 255])).collect()
    }

    fn value(&mut self) -> Body {
        let len = self.pick(&[4, 4, 4, 4, 4, 4, 1, 2, 8, 8, 16, 64]);
        Body::default().with(1, &self.bytes(len))
    }

    fn verdict(&mut self) -> Body {
        let code = self.pick(&[0, 1, -1, -2, -3, -3, -4, -5i32]).cast_unsigned();
        nest(2, number(named(2, self.pick(&CHAINS)), 1, code))
    }

    fn datum(&mut self) -> Body {
        if self.0.bool() { self.value() } else { self.verdict() }
    }

    fn expression(&mut self) -> Body {
        let (name, settings) = match self.0.u8(..10) {
            0 | 1 => ("immediate", join([numbers(&[(1, self.pick(&[0, 0, 1, 23]))]), nest(2, self.datum())])),
            2 => {
                let to = self.0.bool().then(|| self.pick(&[0u32, 0, 1, 23]).to_be_bytes());
                ("lookup", number(named(1, self.pick(&SETS)), 2, self.small()).with_optional(3, to))
            }
            3 => ("dynset", join([named(1, self.pick(&SETS)), numbers(&[(3, self.small()), (4, self.small())])])),
            kind @ (4 | 5) => {
                let (name, revision) = if kind == 4 { self.pick(&MATCHES) } else { self.pick(&TARGETS) };
                let settings = number(named(1, name), 2, revision).with(3, &self.bytes(232));
                (if kind == 4 { "match" } else { "target" }, settings)
            }
            _ => {
                let name = self.pick(&Vec::from_iter(EXPRESSIONS.split(' ')));
                let settings = (1..self.0.u32(..8)).fold(Body::default(), |body, kind| match (name, kind) {
                    ("cmp" | "range", 3..) | ("bitwise", 4 | 5) => body.with(kind, &self.value().0),
                    ("limit" | "counter", 1 | 2) => body.with(kind, &self.bytes(8)),
                    _ => number(body, kind, self.small()),
                });
                (name, settings)
            }
        };
        nest(1, join([named(1, name), nest(2, settings)]))
    }

    fn element(&mut self) -> Body {
        let datum = self.0.bool().then(|| self.datum().0);
        let (last, timeout) =
            ((self.0.u8(..4) == 0).then(|| self.value().0), (self.0.u8(..4) == 0).then(|| self.bytes(8)));
        let element = number(nest(1, self.value()), 3, self.pick(&[0, 0, 0, 1])).with_optional(2, datum);
        nest(3, nest(1, element.with_optional(10, last).with_optional(4, timeout)))
    }

    fn set(&mut self) -> Body {
        let flags = self.pick(&[0, 1, 4, 8, 8, 12, 0x30, 0x14, 0x84]);
        let kind = (flags & 8 != 0).then(|| self.pick(&[0xffff_ff00u32, 1]).to_be_bytes());
        let field = || nest(1, numbers(&[(1, 2)]));
        let (len, shape) =
            if flags == 0x84 { (8, nest(2, join([field(), field()]))) } else { (4, numbers(&[(1, self.small())])) };
        join([named(2, self.pick(&SETS)), numbers(&[(3, flags), (5, len), (7, 4)]), nest(9, shape)])
            .with_optional(6, kind)
    }

    fn change(&mut self) -> Vec<u8> {
        let (chain, handle) = (self.pick(&CHAINS), (self.0.u8(..6) == 0).then(|| self.0.u64(..20).to_be_bytes()));
        let (object, body) = match self.0.u8(..20) {
            0 => (0, Body::default()),
            1 | 2 => (3, named(3, chain).with_optional(2, handle)),
            3 | 4 => {
                let hook = nest(4, numbers(&[(1, self.0.u32(..5)), (2, self.small())]));
                (3, join([named(3, chain), hook, named(7, self.pick(&["filter", "nat"]))]))
            }
            5 | 6 => (9, self.set()),
            7..=10 => (12, join([named(2, self.pick(&SETS)), self.element()])),
            _ => {
                let list = (0..self.0.u8(1..3)).flat_map(|_| self.expression().0).collect();
                (6, join([named(2, chain), nest(4, Body(list))]).with_optional(3, handle))
            }
        };
        let verb = if self.0.u8(..15) == 0 { 2 } else { 0 };
        let flags = self.pick(&[NLM_F_APPEND, NLM_F_APPEND, NLM_F_ECHO, NLM_F_REPLACE]) | NLM_F_CREATE;
        message(NFTABLES + object + verb, flags, self.pick(&[2, 2, 2, 2, 1, 10]), join([named(1, "t"), body]))
    }

    fn damage(&mut self, bytes: &mut [u8]) {
        if self.0.u8(..5) == 0 {
            bytes[self.0.usize(..bytes.len())] = self.0.u8(..);
        }
    }

    /// One of a few connections, or an error that quotes it. It may be cut short.
    fn packet(&mut self, may_quote: bool) -> Vec<u8> {
        let (is_v6, protocol) = (self.0.u8(..4) == 0, self.pick(&[6, 6, 17, 1, 58]));
        let mut ends = |len: usize| [0, 1].map(|_| vec![self.0.u8(1..3); len]).concat();
        let header = match is_v6 {
            false => [&[0x45, 0, 0, 0, 0, 0, 0, 0, 64, protocol, 0, 0][..], &ends(4)].concat(),
            true => [&[0x60, 0, 0, 0, 0, 0, protocol, 64][..], &ends(16)].concat(),
        };
        let payload = match protocol {
            6 | 17 => {
                [ends(2), self.bytes(8), vec![0x50, self.pick(&[2, 18, 16, 16, 17, 4, 20])], self.bytes(6)].concat()
            }
            _ if may_quote => {
                [vec![self.pick(&[0, 1, 3, 3, 8, 128, 129]), 0, 0, 0, 0, 1, 0, 0], self.packet(false)].concat()
            }
            _ => vec![8, 0, 0, 0, 0, 1, 0, 0],
        };
        let len = if self.0.u8(..10) == 0 { self.0.usize(..payload.len()) } else { payload.len() };
        [&header, &payload[..len]].concat()
    }
}

/// All tables, chains, rules, sets and elements, as they are listed.
fn listing(netfilter: &mut Netfilter, now_ns: u64) -> Vec<Option<Answer>> {
    let of_objects = [1, 4, 7, 10].map(|verb| message(NFTABLES + verb, NLM_F_DUMP, 0, Body::default()));
    let of_elements = SETS.map(|set| message(NFTABLES + 13, NLM_F_DUMP, 2, join([named(1, "t"), named(2, set)])));
    let datagram = [of_objects.concat(), of_elements.concat()].concat();
    serve(netfilter, now_ns, true, &datagram).into_iter().map(|(_, outcome)| outcome.ok()).collect()
}

#[test]
fn no_message_and_no_packet_breaks_it() {
    let (mut commits, mut stopped, mut translated) = (0, 0, 0);
    for seed in 0..150 {
        let (mut dice, mut netfilter) = (Dice(fastrand::Rng::with_seed(seed)), Netfilter::new(seed));
        for now_ns in (0..400).map(|step| step * 500_000_000) {
            let mark = |kind| message(kind, 0, 0, Body::default());
            let changes: Vec<_> = (0..dice.pick(&[1, 1, 1, 3])).flat_map(|_| dice.change()).collect();
            let mut batch = [mark(0x10), changes, mark(0x11)].concat();
            dice.damage(&mut batch[20..]);
            let before = listing(&mut netfilter, now_ns);
            if serve(&mut netfilter, now_ns, true, &batch).iter().all(|(_, outcome)| outcome.is_ok()) {
                commits += 1;
            } else {
                assert!(
                    listing(&mut netfilter, now_ns) == before,
                    "a batch that failed left a trace, with seed {seed}"
                );
            }
            let (kind, flags) = (dice.pick(&[1, 7, 10, 11]) << 8 | dice.0.u32(..8), dice.pick(&[0, NLM_F_DUMP]));
            let mut other = message(kind, flags, 2, join([named(1, "t"), dice.element()]));
            dice.damage(&mut other);
            serve(&mut netfilter, now_ns, true, &other);

            let bytes = dice.packet(true);
            let mut packet = Packet::new(&bytes[..]).unwrap();
            let visit = |hook| Visit { hook, now_ns, in_link: 1, out_link: 2, routes: &OneLink };
            let way = dice.pick(&[[0, 2, 4], [3, 4, 1]]).map(|hook| Hook::ALL[hook]);
            stopped += usize::from(way.iter().any(|&hook| netfilter.pass(visit(hook), &mut packet) != Verdict::Accept));
            translated += usize::from(packet.bytes() != bytes);
        }
    }
    assert!(
        commits > 5000 && stopped > 500 && translated > 20,
        "too little was built: {commits} {stopped} {translated}"
    );
}
