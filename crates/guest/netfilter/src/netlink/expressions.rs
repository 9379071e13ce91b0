//! Turns nftables' expressions into operations, and checks that those stay within the registers.
//!
//! Each reader names its expression's attributes in the order of their numbers in `linux/netfilter/nf_tables.h`.

use super::{
    batch::Batch,
    extensions,
    fields::{Build, INVALID, Read, attributes_of, value_of},
    tables,
};
use crate::{
    Rejection, SECOND,
    conntrack::Side::{self, Destination, Source as Origin},
    rules::{
        Family, Handle, Limit, Nat, NatTarget, Operation, Place, SCRATCH, Set, Settings, Source, Tracked, Update,
        Values,
    },
};
use alloc::{rc::Rc, string::ToString, vec, vec::Vec};
use core::cell::Cell;
use linux_raw_sys::errno::{EBUSY, EINVAL, EOPNOTSUPP, ERANGE};
use lockstep_netlink::{Attributes, Body, Refusal, Result, require};

const VERDICT_REGISTER: u32 = 0;
const INVERTED: u32 = 1;
/// The size that a set gets when a rule first adds to it, if it has none.
const DYNAMIC_SIZE: usize = 65_535;
const DEFAULT_BURST: u64 = 5;

/// The `NF_NAT_RANGE` bits.
pub const NAT_HAS_ADDRESSES: u32 = 1;
pub const NAT_HAS_PORTS: u32 = 2;
const NAT_IS_RANDOM: u32 = 4 | 16;
/// A client always gets the same address of a range anyway.
const NAT_IS_PERSISTENT: u32 = 8;

/// Makes the operations of one rule.
pub struct Compiler<'a, 'b> {
    pub batch: &'a mut Batch<'b>,
    /// The index of the rule's table.
    pub at: usize,
    pub operations: Vec<Operation>,
}

/// The numbers of an expression's first attributes.
fn numbered<const COUNT: usize>() -> [u32; COUNT] {
    core::array::from_fn(|index| index as u32 + 1)
}

/// There are 4 registers of 16 bytes, which are also 16 of 4 bytes.
fn place(register: u32, len: usize) -> Result<Place> {
    let at = match register as usize {
        number @ 1..=4 => (number - 1) * 16,
        number @ 8..24 => (number - 8) * 4,
        _ => return Err(INVALID),
    };
    require(len != 0, EINVAL).and(require(at + len <= SCRATCH, ERANGE)).and(Ok(at))
}

/// The places of the least and the greatest value of a range. The second may be left out.
fn places(given: &mut Attributes, [least, greatest]: [u32; 2], len: usize) -> Result<Option<[Place; 2]>> {
    let (least, greatest) = (given.number(least)?, given.number(greatest)?);
    least.map(|least| Ok([place(least, len)?, place(greatest.unwrap_or(least), len)?])).transpose()
}

fn load(source: Source, register: u32) -> Result<Operation> {
    place(register, source.len()).map(|to| Operation::Load(source, to))
}

fn unknown(what: &'static str, number: u32) -> Refusal {
    Refusal::Unknown(what, number.to_string().into())
}

/// The settings of an `immediate` that gives a verdict.
pub fn describe_immediate(verdict: Body) -> Body {
    let [to, data] = numbered();
    Body::default().number(to, VERDICT_REGISTER).nested(data, verdict)
}

/// Whether ports are to be drawn at random.
pub fn is_random(flags: u32) -> Result<bool> {
    if flags & !(NAT_HAS_ADDRESSES | NAT_HAS_PORTS | NAT_IS_RANDOM | NAT_IS_PERSISTENT) != 0 {
        return Err(Refusal::Unsupported("NAT of a whole network or range of ports"));
    }
    Ok(flags & NAT_IS_RANDOM != 0)
}

impl Compiler<'_, '_> {
    pub fn family(&self) -> Family {
        self.batch.table(self.at).family
    }

    /// Adds an expression's operations, and gives what is to be listed of it.
    pub fn compile(&mut self, name: &[u8], settings: &[u8]) -> Result<Settings> {
        let (mut attributes, mut listed) = (attributes_of(settings)?, Settings::Fixed(Body(settings.into())));
        let given = &mut attributes;
        let operation = match name {
            b"match" | b"target" => return extensions::compile(self, name == b"target", attributes).and(Ok(listed)),
            b"immediate" => self.immediate(given)?,
            b"lookup" => self.lookup(given)?,
            b"dynset" => self.update(given)?,
            b"counter" => Operation::Count(Rc::new(given.counter()?)),
            b"payload" => payload(given)?,
            b"meta" => meta(given)?,
            b"ct" => tracked(given, self.family())?,
            b"fib" => route(given)?,
            b"numgen" => number(given)?,
            b"cmp" => compare(given)?,
            b"range" => range(given)?,
            b"bitwise" => bitwise(given)?,
            b"byteorder" => swap(given)?,
            b"limit" => limit(given)?,
            b"notrack" => Operation::DoNotTrack,
            b"nat" => nat(given, self.family())?,
            b"masq" => nat_to_link(given, NatTarget::Masquerade, [2, 3], 1)?,
            b"redir" => nat_to_link(given, NatTarget::Redirect, [1, 2], 3)?,
            b"reject" => reject(given)?,
            _ => return Err(Refusal::Unknown("the nftables expression", name.into())),
        };
        attributes.finish("").or(Err(Refusal::Unknown("this setting of the nftables expression", name.into())))?;
        match (&operation, operation.set()) {
            (Operation::Count(counter), _) => listed = Settings::Counter(counter.clone()),
            (Operation::Verdict(flow), _) => listed = Settings::Verdict(*flow),
            (_, Some(set)) => listed = Settings::Fixed(self.naming(set, settings)?),
            _ => {}
        }
        self.operations.push(operation);
        Ok(listed)
    }

    /// The settings of a `lookup` or a `dynset`, with the name that its set has been given.
    fn naming(&self, set: Handle, settings: &[u8]) -> Result<Body> {
        let [name] = numbered();
        let rest = attributes_of(settings)?.into_iter().filter(|(kind, _)| *kind != name);
        let named = Body::default().name(name, &self.batch.table(self.at).sets[set].name);
        Ok(rest.fold(named, |body, (kind, value)| body.with(kind, value)))
    }

    fn immediate(&self, given: &mut Attributes) -> Result<Operation> {
        let [to, data] = numbered();
        match (given.needed(to)?, given.nested(data)?) {
            (VERDICT_REGISTER, data) => self.batch.verdict(self.at, data).map(Operation::Verdict),
            (register, data) => load(Source::Constant(value_of(data)?.into()), register),
        }
    }

    /// A set with no name of its own belongs to one rule.
    fn bind(&mut self, given: &mut Attributes, naming: [u32; 2]) -> Result<(Handle, &mut Set)> {
        let handle = self.batch.set(self.at, given, naming)?;
        let set = self.batch.change(self.at).sets.change(handle);
        require(!(core::mem::replace(&mut set.is_bound, true) && set.is(Set::ANONYMOUS)), EBUSY).and(Ok((handle, set)))
    }

    fn lookup(&mut self, given: &mut Attributes) -> Result<Operation> {
        let [name, key, to, id, flags] = numbered();
        let (handle, set) = self.bind(given, [name, id])?;
        let is_inverted = given.number(flags)?.unwrap_or(0) & INVERTED != 0;
        let to = match (given.number(to)?, set.values.filter(|_| !is_inverted)) {
            (None, _) => None,
            (Some(VERDICT_REGISTER), Some(Values::Verdicts)) => Some(0),
            (Some(register), Some(Values::OfLength(len))) => Some(place(register, len)?),
            _ => return Err(INVALID),
        };
        Ok(Operation::Lookup { set: handle, key: place(given.needed(key)?, set.key_len)?, to, is_inverted })
    }

    fn update(&mut self, given: &mut Attributes) -> Result<Operation> {
        let [name, id, action, key, value, timeout, _expression, _padding, flags] = numbered();
        let (handle, set) = self.bind(given, [name, id])?;
        let (action, timeout_ns) = (given.needed(action)?, given.time_ns(timeout)?);
        require(!set.is(Set::CONSTANT), EBUSY)?;
        require(action <= 2 && !set.is(Set::INTERVAL) && (set.is(Set::TIMEOUT) || timeout_ns.is_none()), EOPNOTSUPP)?;
        let value = match (given.number(value)?, set.values) {
            (None, None) => None,
            (Some(register), Some(Values::OfLength(len))) => Some(place(register, len)?),
            _ => return Err(INVALID),
        };
        set.size.get_or_insert(DYNAMIC_SIZE);
        let (key, is_inverted) = (place(given.needed(key)?, set.key_len)?, given.number(flags)? == Some(INVERTED));
        let (renews, deletes) = (action == 1, action == 2);
        Ok(Operation::Update(Update { set: handle, key, value, deletes, renews, timeout_ns, is_inverted }))
    }
}

fn payload(given: &mut Attributes) -> Result<Operation> {
    let [to, base, offset, len] = numbered();
    let to = given.number(to)?.ok_or(Refusal::Unsupported("a netfilter rule that writes to a packet"))?;
    let skips_header = match given.needed(base)? {
        base @ (1 | 2) => base == 2,
        _ => return Err(Refusal::Unsupported("a netfilter rule that reads a frame or a packet's data")),
    };
    load(Source::Bytes { skips_header, offset: given.needed(offset)? as usize, len: given.needed(len)? as usize }, to)
}

fn meta(given: &mut Attributes) -> Result<Operation> {
    let [to, key, from] = numbered();
    let source = match given.needed(key)? {
        0 => Source::Length,
        1 => Source::EtherType,
        3 => Source::Mark,
        4 => Source::Link(Origin),
        5 => Source::Link(Destination),
        6 => Source::LinkName(Origin),
        7 => Source::LinkName(Destination),
        8 => Source::LinkKind(Origin),
        9 => Source::LinkKind(Destination),
        10 => Source::Owner(false),
        11 => Source::Owner(true),
        15 => Source::Family,
        16 => Source::Protocol,
        24 => Source::Number { modulus: u32::MAX, offset: 0, last: None },
        other => return Err(unknown("nftables' meta key", other)),
    };
    match (given.number(from)?, source) {
        (Some(from), Source::Mark) => Ok(Operation::SetMark { keep: 0, value: place(from, 4)? }),
        (Some(_), _) => Err(Refusal::Errno(EOPNOTSUPP)),
        (None, source) => load(source, given.needed(to)?),
    }
}

fn tracked(given: &mut Attributes, family: Family) -> Result<Operation> {
    let [to, key, direction, from] = numbered();
    let tuple = usize::from(given.value::<u8>(direction)?.is_some_and(|direction| direction != 0));
    let what = match given.needed(key)? {
        0 => Tracked::State { for_iptables: false },
        1 => Tracked::Direction,
        2 => Tracked::Status,
        3 => Tracked::Mark,
        5 => Tracked::Expiration,
        7 => Tracked::Family,
        8 => Tracked::Address(tuple, Origin, family),
        9 => Tracked::Address(tuple, Destination, family),
        10 => Tracked::Protocol,
        11 => Tracked::Port(tuple, Origin),
        12 => Tracked::Port(tuple, Destination),
        19 => Tracked::Address(tuple, Origin, Family::V4),
        20 => Tracked::Address(tuple, Destination, Family::V4),
        21 => Tracked::Address(tuple, Origin, Family::V6),
        22 => Tracked::Address(tuple, Destination, Family::V6),
        23 => Tracked::Id,
        other => return Err(unknown("nftables' ct key", other)),
    };
    match (given.number(from)?, what) {
        (Some(from), Tracked::Mark) => Ok(Operation::SetConnectionMark { keep: 0, value: place(from, 4)? }),
        (Some(_), _) => Err(Refusal::Errno(EOPNOTSUPP)),
        (None, what) => load(Source::Tracked(what), given.needed(to)?),
    }
}

fn route(given: &mut Attributes) -> Result<Operation> {
    let [to, result, flags] = numbered();
    let flags = given.needed(flags)?;
    // Routes do not depend on a packet's mark, so that flag makes no difference.
    let [of_source, of_destination, _, on_input, on_output, as_flag] =
        [0, 1, 2, 3, 4, 5].map(|bit| flags >> bit & 1 != 0);
    require(of_source != of_destination && !(on_input && on_output), EINVAL)?;
    let (of, on) =
        (if of_source { Origin } else { Destination }, on_input.then_some(Origin).or(on_output.then_some(Destination)));
    let source = match given.needed(result)? {
        result @ (1 | 2) => Source::Route { to: of, through: on, as_name: result == 2, as_flag },
        3 => Source::AddressKind { of, on },
        _ => return Err(INVALID),
    };
    load(source, given.needed(to)?)
}

fn number(given: &mut Attributes) -> Result<Operation> {
    let [to, modulus, is_random, offset] = numbered();
    let (modulus, offset) = (given.needed(modulus)?, given.number(offset)?.unwrap_or(0));
    require(modulus != 0, ERANGE)?;
    let last = (given.needed(is_random)? == 0).then(|| Cell::new(modulus - 1));
    load(Source::Number { modulus, offset, last }, given.needed(to)?)
}

fn compare(given: &mut Attributes) -> Result<Operation> {
    let [from, relation, data] = numbered();
    let value = given.data(data)?.ok_or(INVALID)?.to_vec();
    let (at, [lowest, highest]) =
        (place(given.needed(from)?, value.len())?, [0, 0xff].map(|byte| vec![byte; value.len()]));
    // In order: equal, unequal, less, at most, greater, at least.
    let (range, is_inverted) = match given.needed(relation)? {
        relation @ (0 | 1) => ([value.clone(), value], relation == 1),
        relation @ (2 | 5) => ([value, highest], relation == 2),
        relation @ (3 | 4) => ([lowest, value], relation == 4),
        _ => return Err(INVALID),
    };
    Ok(Operation::Test { at, ranges: vec![range], is_inverted })
}

fn range(given: &mut Attributes) -> Result<Operation> {
    let [from, is_inverted, least, greatest] = numbered();
    let (least, greatest) = (given.data(least)?.ok_or(INVALID)?, given.data(greatest)?.ok_or(INVALID)?);
    require(least.len() == greatest.len(), EINVAL)?;
    let (at, is_inverted) = (place(given.needed(from)?, least.len())?, given.needed(is_inverted)? != 0);
    Ok(Operation::Test { at, ranges: vec![[least.into(), greatest.into()]], is_inverted })
}

fn bitwise(given: &mut Attributes) -> Result<Operation> {
    let [from, to, len, mask, xor, action, data] = numbered();
    let len = given.needed(len)? as usize;
    let (from, to) = (place(given.needed(from)?, len)?, place(given.needed(to)?, len)?);
    let action = given.number(action)?.unwrap_or(0);
    let mut operand = |kind, len| given.data(kind)?.filter(|value| value.len() == len).map(Vec::from).ok_or(INVALID);
    match action {
        0 => Ok(Operation::Mask { from, to, mask: operand(mask, len)?, xor: operand(xor, len)? }),
        1 | 2 if len <= 4 => {
            let &[bits @ ..32, 0, 0, 0] = &operand(data, 4)?[..] else { return Err(INVALID) };
            Ok(Operation::Shift { from, to, bits: if action == 1 { bits.into() } else { -i32::from(bits) } })
        }
        _ => Err(Refusal::Unsupported("this bitwise operation of nftables")),
    }
}

fn swap(given: &mut Attributes) -> Result<Operation> {
    let [from, to, direction, len, size] = numbered();
    let (len, size) = (given.needed(len)? as usize, given.needed(size)? as usize);
    require(given.needed(direction)? < 2 && matches!(size, 2 | 4 | 8), EINVAL)?;
    Ok(Operation::Swap { from: place(given.needed(from)?, len)?, to: place(given.needed(to)?, len)?, len, size })
}

fn limit(given: &mut Attributes) -> Result<Operation> {
    let [rate, seconds, burst, counts_bytes, flags] = numbered();
    let rate = given.long(rate)?.filter(|&rate| rate != 0).ok_or(INVALID)?;
    let period_ns = given.long(seconds)?.and_then(|seconds| seconds.checked_mul(SECOND)).ok_or(INVALID)?;
    let counts_bytes = given.number(counts_bytes)? == Some(1);
    let burst = match given.number(burst)?.unwrap_or(0) {
        0 if !counts_bytes => DEFAULT_BURST,
        burst => burst.into(),
    };
    let is_inverted = given.number(flags)? == Some(INVERTED);
    Ok(Operation::Limit(Limit { rate, period_ns, burst, counts_bytes, is_inverted, full_ns: 0.into() }))
}

fn nat(given: &mut Attributes, of_table: Family) -> Result<Operation> {
    let [side, family, least_address, greatest_address, least_port, greatest_port, flags] = numbered();
    let side: Side = *[Origin, Destination].get(given.needed(side)? as usize).ok_or(Refusal::Errno(EOPNOTSUPP))?;
    let family = tables::family(given.needed(family)?)?;
    let addresses = places(given, [least_address, greatest_address], if family == Family::V4 { 4 } else { 16 })?;
    require([Family::Both, family].contains(&of_table) && (addresses.is_none() || family != Family::Both), EOPNOTSUPP)?;
    let (ports, is_random) =
        (places(given, [least_port, greatest_port], 2)?, is_random(given.number(flags)?.unwrap_or(0))?);
    Ok(Operation::Nat(Nat { target: NatTarget::Given(side, addresses), family, ports, is_random }))
}

fn nat_to_link(given: &mut Attributes, target: NatTarget, ports: [u32; 2], flags: u32) -> Result<Operation> {
    let (ports, is_random) = (places(given, ports, 2)?, is_random(given.number(flags)?.unwrap_or(0))?);
    Ok(Operation::Nat(Nat { target, family: Family::Both, ports, is_random }))
}

fn reject(given: &mut Attributes) -> Result<Operation> {
    /// No route, port, host and prohibited, in each version's codes.
    const OF_EITHER_VERSION: [[u8; 2]; 4] = [[0, 0], [3, 4], [1, 3], [13, 1]];
    let [kind, code] = numbered();
    let codes = match (given.needed(kind)?, given.value::<u8>(code)?) {
        (0, Some(code)) => [code; 2],
        (1, _) => return Ok(Operation::Reject([Rejection::Reset; 2])),
        (2, Some(code)) => *OF_EITHER_VERSION.get(usize::from(code)).ok_or(INVALID)?,
        _ => return Err(INVALID),
    };
    Ok(Operation::Reject(codes.map(Rejection::Unreachable)))
}
