//! Turns iptables' matches and targets into operations. Each comes as the C structure of one revision, which is
//! read field by field as its header in `linux/netfilter` has it.

use super::{
    Asked, EXTENSIONS,
    expressions::{Compiler, NAT_HAS_ADDRESSES, NAT_HAS_PORTS, is_random},
    fields::{ABSENT, Build, INVALID, Read},
    message,
};
use crate::{
    Rejection, SECOND,
    conntrack::Side::{self, Destination, Source as Origin},
    rules::{Family, Limit, Nat, NatTarget, Operation, Place, Recent, RecentAction, SCRATCH, Source, Tracked},
};
use alloc::{rc::Rc, vec, vec::Vec};
use core::cell::Cell;
use linux_raw_sys::errno::{EINVAL, EOPNOTSUPP, EPROTONOSUPPORT};
use lockstep_netlink::{Answer, Attributes, Body, Refusal, Result, require};
use zerocopy::FromBytes;

/// The attributes of a match or a target, and of a question about one.
const NAME: u32 = 1;
const REVISION: u32 = 2;
const INFO: u32 = 3;
const IS_TARGET: u32 = 3;

const OTHER_REVISION: Refusal = Refusal::Errno(EPROTONOSUPPORT);
const SIDES: [Side; 2] = [Origin, Destination];

/// Its name, its revision, and what adds its operations.
type Extension = (&'static str, u32, fn(&mut Compiler, &mut Info) -> Result);

const MATCHES: &[Extension] = &[
    ("addrtype", 1, address_kinds),
    ("comment", 0, |_, _| Ok(())),
    ("connmark", 1, |rule, info| marked(rule, info, Source::Tracked(Tracked::Mark))),
    ("conntrack", 3, tracked),
    ("icmp", 0, icmp),
    ("icmp6", 0, icmp),
    ("iprange", 1, address_ranges),
    ("limit", 0, limit),
    ("mark", 1, |rule, info| marked(rule, info, Source::Mark)),
    ("multiport", 1, port_list),
    ("nfacct", 1, account),
    ("owner", 1, owner),
    ("recent", 1, recent),
    ("statistic", 0, statistic),
    ("tcp", 0, tcp),
    ("udp", 0, udp),
];

const TARGETS: &[Extension] = &[
    ("CONNMARK", 2, set_connection_mark),
    ("CT", 2, do_not_track),
    ("DNAT", 2, |rule, info| nat(rule, info, Destination)),
    ("MARK", 2, set_mark),
    ("MASQUERADE", 0, |rule, info| nat_to_link(rule, info, NatTarget::Masquerade)),
    ("REDIRECT", 0, |rule, info| nat_to_link(rule, info, NatTarget::Redirect)),
    ("REJECT", 0, reject),
    ("SNAT", 0, first_snat),
    ("SNAT", 1, |rule, info| nat(rule, info, Origin)),
    ("SNAT", 2, |rule, info| nat(rule, info, Origin)),
];

/// What is left of a structure.
struct Info<'a>(&'a [u8]);

impl Info<'_> {
    fn take<T: FromBytes>(&mut self) -> Result<T> {
        let value;
        (value, self.0) = T::read_from_prefix(self.0).or(Err(INVALID))?;
        Ok(value)
    }

    fn name<const LEN: usize>(&mut self) -> Result<Vec<u8>> {
        Ok(self.take::<[u8; LEN]>()?.into_iter().take_while(|&byte| byte != 0).collect())
    }
}

fn find(is_target: bool, attributes: &mut Attributes) -> Result<&'static Extension> {
    let (all, what) = if is_target { (TARGETS, "the iptables target") } else { (MATCHES, "the iptables match") };
    let (name, revision) = (attributes.name(NAME)?.ok_or(INVALID)?, attributes.needed(REVISION)?);
    let mut named = all.iter().filter(|it| it.0.as_bytes() == name).peekable();
    named.peek().ok_or_else(|| Refusal::Unknown(what, name.into()))?;
    named.find(|it| it.1 == revision).ok_or(OTHER_REVISION)
}

/// iptables asks for each revision that it knows, from the newest down.
pub fn tell_revision(mut asked: Asked) -> Result<Answer> {
    let is_target = asked.attributes.needed(IS_TARGET)?;
    let &(name, revision, _) = find(is_target != 0, &mut asked.attributes)?;
    let body = Body::default().name(NAME, name.as_bytes()).number(REVISION, revision).number(IS_TARGET, is_target);
    Ok(Answer::Messages(vec![message(EXTENSIONS, 0, asked.family, 0, body)]))
}

pub fn compile(rule: &mut Compiler, is_target: bool, mut attributes: Attributes) -> Result {
    require(rule.family() != Family::Both, EOPNOTSUPP)?;
    let (.., add) = find(is_target, &mut attributes).map_err(|refusal| match refusal {
        OTHER_REVISION => Refusal::Unsupported("this revision of an iptables match or target"),
        other => other,
    })?;
    add(rule, &mut Info(attributes.bytes(INFO).ok_or(INVALID)?))
}

fn has(flags: impl Into<u32>, bit: usize) -> bool {
    flags.into() >> bit & 1 != 0
}

fn only(value: &[u8]) -> [Vec<u8>; 2] {
    [value.into(), value.into()]
}

fn ports(range: [u16; 2]) -> [Vec<u8>; 2] {
    range.map(|port| port.to_be_bytes().into())
}

fn header(offset: usize, len: usize) -> Source {
    Source::Bytes { skips_header: true, offset, len }
}

impl Compiler<'_, '_> {
    fn address_len(&self) -> usize {
        if self.family() == Family::V4 { 4 } else { 16 }
    }

    fn load(&mut self, source: Source) -> &mut Self {
        self.operations.push(Operation::Load(source, SCRATCH));
        self
    }

    fn constant(&mut self, to: Place, bytes: &[u8]) -> Place {
        self.operations.push(Operation::Load(Source::Constant(bytes.into()), to));
        to
    }

    fn mask(&mut self, mask: &[u8]) -> &mut Self {
        let (mask, xor) = (mask.into(), vec![0; mask.len()]);
        self.operations.push(Operation::Mask { from: SCRATCH, to: SCRATCH, mask, xor });
        self
    }

    fn test(&mut self, ranges: impl IntoIterator<Item = [Vec<u8>; 2]>, is_inverted: bool) {
        self.operations.push(Operation::Test { at: SCRATCH, ranges: ranges.into_iter().collect(), is_inverted });
    }

    /// Whether a number has any of these bits.
    fn test_bits(&mut self, source: Source, bits: u16, is_inverted: bool) {
        self.load(source).mask(&u32::from(bits).to_ne_bytes()).test([only(&[0; 4])], !is_inverted);
    }

    fn test_ports(&mut self, ranges: [[u16; 2]; 2], inversions: u8) {
        (0..2).for_each(|side| self.load(header(2 * side, 2)).test([ports(ranges[side])], has(inversions, side)));
    }

    fn add(&mut self, operation: Operation) -> Result {
        self.operations.push(operation);
        Ok(())
    }
}

fn tcp(rule: &mut Compiler, info: &mut Info) -> Result {
    let (ranges, [option, mask, flags, inversions]) = (info.take()?, info.take::<[u8; 4]>()?);
    rule.test_ports(ranges, inversions);
    rule.load(header(13, 1)).mask(&[mask]).test([only(&[flags])], has(inversions, 2));
    if option == 0 { Ok(()) } else { Err(Refusal::Unsupported("iptables' --tcp-option")) }
}

fn udp(rule: &mut Compiler, info: &mut Info) -> Result {
    rule.test_ports(info.take()?, info.take()?);
    Ok(())
}

fn icmp(rule: &mut Compiler, info: &mut Info) -> Result {
    let [kind, least_code, greatest_code, inversions] = info.take::<[u8; 4]>()?;
    let range = if kind == 0xff { [[0; 2], [0xff; 2]] } else { [[kind, least_code], [kind, greatest_code]] };
    rule.load(header(0, 2)).test([range.map(Vec::from)], has(inversions, 0));
    Ok(())
}

fn port_list(rule: &mut Compiler, info: &mut Info) -> Result {
    let ([side, count], list) = (info.take::<[u8; 2]>()?, info.take::<[u16; 15]>()?);
    let (starts_range, is_inverted) = (info.take::<[u8; 15]>()?, info.take::<u8>()? != 0);
    let mut entries = list.into_iter().zip(starts_range).take(count.into());
    let ranges = core::iter::from_fn(|| {
        let (port, starts_range) = entries.next()?;
        Some(ports([port, if starts_range != 0 { entries.next()?.0 } else { port }]))
    });
    rule.load(header(2 * usize::from(side), 2)).test(ranges, is_inverted);
    if side < 2 { Ok(()) } else { Err(Refusal::Unsupported("iptables' multiport --ports")) }
}

fn address_ranges(rule: &mut Compiler, info: &mut Info) -> Result {
    let (ranges, flags, len) = (info.take::<[[[u8; 16]; 2]; 2]>()?, info.take::<u8>()?, rule.address_len());
    for side in (0..2).filter(|&side| has(flags, side)) {
        rule.load(Source::Address(SIDES[side])).test([ranges[side].map(|it| it[..len].into())], has(flags, 4 + side));
    }
    Ok(())
}

fn address_kinds(rule: &mut Compiler, info: &mut Info) -> Result {
    let (kinds, flags) = (info.take::<[u16; 2]>()?, info.take::<u32>()?);
    let on = has(flags, 2).then_some(Origin).or(has(flags, 3).then_some(Destination));
    for side in (0..2).filter(|&side| kinds[side] != 0) {
        let wanted = (0..16u32).filter(|&kind| has(kinds[side], kind as usize)).map(|kind| only(&kind.to_ne_bytes()));
        rule.load(Source::AddressKind { of: SIDES[side], on }).test(wanted, has(flags, side));
    }
    Ok(())
}

fn owner(rule: &mut Compiler, info: &mut Info) -> Result {
    let ([users, groups], [flags, inversions]) = (info.take::<[[u32; 2]; 2]>()?, info.take::<[u8; 2]>()?);
    // The third asks only whether there is a socket.
    for (bit, ids) in [users, groups, [0, u32::MAX]].into_iter().enumerate().filter(|&(bit, _)| has(flags, bit)) {
        let range = ids.map(|id| (1 << 32 | u64::from(id)).to_be_bytes().into());
        rule.load(Source::OrderedOwner(bit == 1)).test([range], has(inversions, bit));
    }
    if has(flags, 3) { Err(Refusal::Unsupported("iptables' owner --suppl-groups")) } else { Ok(()) }
}

fn marked(rule: &mut Compiler, info: &mut Info, mark: Source) -> Result {
    let [value, mask] = info.take::<[[u8; 4]; 2]>()?;
    rule.load(mark).mask(&mask).test([only(&value)], info.take::<u8>()? != 0);
    Ok(())
}

fn tracked(rule: &mut Compiler, info: &mut Info) -> Result {
    let (networks, _lifetimes) = (info.take::<[[[u8; 16]; 2]; 4]>()?, info.take::<[u32; 2]>()?);
    let (protocol, least_ports) = (info.take::<u16>()?, info.take::<[u16; 4]>()?);
    let ([asked, inversions, states, status], greatest_ports) = (info.take::<[u16; 4]>()?, info.take::<[u16; 4]>()?);
    for bit in (0..13).filter(|&bit| has(asked, bit)) {
        let (is_inverted, len) = (has(inversions, bit), rule.address_len());
        match bit {
            0 => rule.test_bits(Source::Tracked(Tracked::State { for_iptables: true }), states, is_inverted),
            1 => rule.load(Source::Tracked(Tracked::Protocol)).test([only(&[protocol as u8])], is_inverted),
            2..6 => {
                let (end, [address, mask]) = (bit - 2, networks[bit - 2]);
                let network: Vec<_> = (0..len).map(|at| address[at] & mask[at]).collect();
                let source = Source::Tracked(Tracked::Address(end / 2, SIDES[end % 2], Family::Both));
                rule.load(source).mask(&mask[..len]).test([only(&network)], is_inverted);
            }
            6 => rule.test_bits(Source::Tracked(Tracked::Status), status, is_inverted),
            7 => return Err(Refusal::Unsupported("iptables' --ctexpire")),
            8..12 => {
                let (end, range) = (bit - 8, ports([least_ports[bit - 8], greatest_ports[bit - 8]]));
                rule.load(Source::Tracked(Tracked::Port(end / 2, SIDES[end % 2]))).test([range], is_inverted);
            }
            _ => rule.load(Source::Tracked(Tracked::Direction)).test([only(&[0])], is_inverted),
        }
    }
    Ok(())
}

fn statistic(rule: &mut Compiler, info: &mut Info) -> Result {
    let ([takes_turns, flags], [share, _, count]) = (info.take::<[u16; 2]>()?, info.take::<[u32; 3]>()?);
    // The share is a chance out of 2^31, or how many packets pass between two that match.
    let (modulus, last, misses) = match takes_turns {
        0 => (1 << 31, None, share),
        _ => (share.checked_add(1).ok_or(INVALID)?, Some(Cell::new(count)), 1),
    };
    rule.load(Source::Number { modulus, offset: 0, last });
    rule.add(Operation::Swap { from: SCRATCH, to: SCRATCH, len: 4, size: 4 })?;
    rule.test([[misses, u32::MAX].map(|bound| bound.to_be_bytes().into())], !has(flags, 0));
    Ok(())
}

fn recent(rule: &mut Compiler, info: &mut Info) -> Result {
    let ([seconds, times], [flags, is_inverted]) = (info.take::<[u32; 2]>()?, info.take::<[u8; 2]>()?);
    let (name, [side, _], mask) = (info.name::<200>()?, info.take::<[u8; 2]>()?, info.take()?);
    let action = match flags & 0x1f {
        1 => RecentAction::Check,
        2 => RecentAction::Note,
        4 => RecentAction::Update,
        8 => RecentAction::Remove,
        _ => return Err(Refusal::Unsupported("iptables' recent --rttl")),
    };
    let known = rule.batch.recent_lists.entry(name).or_default();
    let list = known.upgrade().unwrap_or_default();
    *known = Rc::downgrade(&list);
    let (side, times, reaps, is_inverted) =
        (SIDES[usize::from(side != 0)], times.max(1) as usize, has(flags, 5), is_inverted != 0);
    let within_ns = (seconds != 0).then(|| u64::from(seconds) * SECOND);
    rule.add(Operation::Recent(Recent { list, action, side, mask, times, within_ns, reaps, is_inverted }))
}

fn limit(rule: &mut Compiler, info: &mut Info) -> Result {
    let [gap, burst] = info.take::<[u32; 2]>()?.map(u64::from);
    let period_ns = gap * (SECOND / 10_000);
    rule.add(Operation::Limit(Limit {
        rate: 1,
        period_ns,
        burst,
        counts_bytes: false,
        is_inverted: false,
        full_ns: 0.into(),
    }))
}

fn account(rule: &mut Compiler, info: &mut Info) -> Result {
    rule.add(Operation::Count(rule.batch.accounts.get(&info.name::<32>()?).ok_or(ABSENT)?.clone()))
}

fn set_mark(rule: &mut Compiler, info: &mut Info) -> Result {
    let (value, mask) = (rule.constant(SCRATCH, &info.take::<[u8; 4]>()?), info.take::<u32>()?);
    rule.add(Operation::SetMark { keep: !mask, value })
}

fn set_connection_mark(rule: &mut Compiler, info: &mut Info) -> Result {
    let ([mark, of_connection, of_packet], [is_rightward, bits, mode]) =
        (info.take::<[u32; 3]>()?, info.take::<[u8; 3]>()?);
    require(bits < 32, EINVAL)?;
    let to_connection = Operation::SetConnectionMark { keep: !of_connection, value: SCRATCH };
    let (source, mask, store) = match mode {
        0 => (Source::Constant(mark.to_ne_bytes().into()), u32::MAX, to_connection),
        1 => (Source::Mark, of_packet, to_connection),
        2 => (Source::Tracked(Tracked::Mark), of_connection, Operation::SetMark { keep: !of_packet, value: SCRATCH }),
        _ => return Err(INVALID),
    };
    let bits = if is_rightward != 0 { -i32::from(bits) } else { bits.into() };
    rule.load(source).mask(&mask.to_ne_bytes()).add(Operation::Shift { from: SCRATCH, to: SCRATCH, bits })?;
    rule.add(store)
}

fn do_not_track(rule: &mut Compiler, info: &mut Info) -> Result {
    match info.take::<u16>()? {
        1..=3 => rule.add(Operation::DoNotTrack),
        _ => Err(Refusal::Unsupported("iptables' CT for anything but --notrack")),
    }
}

fn reject(rule: &mut Compiler, info: &mut Info) -> Result {
    let codes: &[u8] =
        if rule.family() == Family::V4 { &[0, 1, 2, 3, 3, 9, 10, 0, 13] } else { &[0, 1, 2, 3, 4, 4, 0, 5, 6] };
    let how = match (info.take::<u32>()?, rule.family()) {
        (7, Family::V4) | (6, Family::V6) => Rejection::Reset,
        (way, _) => Rejection::Unreachable(*codes.get(way as usize).ok_or(INVALID)?),
    };
    rule.add(Operation::Reject([how; 2]))
}

fn add_nat(rule: &mut Compiler, target: NatTarget, flags: u32, ports: [[u8; 2]; 2]) -> Result {
    let ports =
        (flags & NAT_HAS_PORTS != 0).then(|| [0, 1].map(|end| rule.constant(SCRATCH + 32 + 4 * end, &ports[end])));
    rule.add(Operation::Nat(Nat { target, family: rule.family(), ports, is_random: is_random(flags)? }))
}

fn nat_within<const LEN: usize>(
    rule: &mut Compiler,
    side: Side,
    flags: u32,
    range: [[u8; LEN]; 2],
    ports: [[u8; 2]; 2],
) -> Result {
    let places =
        (flags & NAT_HAS_ADDRESSES != 0).then(|| [0, 1].map(|end| rule.constant(SCRATCH + 16 * end, &range[end])));
    add_nat(rule, NatTarget::Given(side, places), flags, ports)
}

fn nat(rule: &mut Compiler, info: &mut Info, side: Side) -> Result {
    nat_within::<16>(rule, side, info.take()?, info.take()?, info.take()?)
}

/// iptables still uses this revision for IPv4.
fn first_snat(rule: &mut Compiler, info: &mut Info) -> Result {
    let ([_, flags], range) = (info.take::<[u32; 2]>()?, info.take::<[[u8; 4]; 2]>()?);
    require(rule.family() == Family::V4, EINVAL)?;
    nat_within(rule, Origin, flags, range, info.take()?)
}

fn nat_to_link(rule: &mut Compiler, info: &mut Info, target: NatTarget) -> Result {
    let flags = if rule.family() == Family::V4 { info.take::<[u32; 4]>()?[1] } else { info.take::<[u32; 9]>()?[0] };
    add_nat(rule, target, flags, info.take()?)
}
