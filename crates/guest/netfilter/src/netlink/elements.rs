//! Messages about the elements of sets and maps.

use super::{
    Asked, ELEMENTS,
    batch::{Batch, Made, describe_verdict},
    fields::{ABSENT, Build, INVALID, Read, attributes_of, value_of},
    tables,
};
use crate::rules::{Datum, Element, Handle, Key, Ruleset, Set, Table, Values};
use alloc::vec::Vec;
use linux_raw_sys::{
    errno::{EBUSY, EEXIST, EINVAL, ENFILE},
    netlink::NLM_F_EXCL,
};
use lockstep_netlink::{Attributes, Body, Message, Refusal, Result, require};

const SET: u32 = 2;
const LIST: u32 = 3;
const SET_ID: u32 = 4;
const KEY: u32 = 1;
const DATUM: u32 = 2;
const FLAGS: u32 = 3;
const TIMEOUT: u32 = 4;
const EXPIRATION: u32 = 5;
const NOTE: u32 = 6;
const LAST_KEY: u32 = 10;

const ENDS_INTERVAL: u32 = 1;
const CATCHES_ALL: u32 = 2;

/// The largest of these still fit the page that a program reads.
const ELEMENTS_PER_MESSAGE: usize = 4;

fn describe(table: &Table, now_ns: u64, key: &Key, element: &Element) -> Body {
    let (flags, key) = match key.split_last() {
        Some((&starts, key)) => ((starts == 0).then_some(ENDS_INTERVAL), Some(key)),
        None => (Some(CATCHES_ALL), None),
    };
    let body = Body::default().data(KEY, key).data(LAST_KEY, element.last_key.as_deref());
    let body = match &element.datum {
        Some(Datum::Value(value)) => body.data(DATUM, Some(value)),
        Some(Datum::Verdict(flow)) => body.nested(DATUM, describe_verdict(table, *flow)),
        None => body,
    };
    body.number(FLAGS, flags)
        .time_ns(TIMEOUT, element.timeout_ns)
        .time_ns(EXPIRATION, element.expires_ns.map(|expires_ns| expires_ns.saturating_sub(now_ns)))
        .with_optional(NOTE, element.note.as_ref())
}

fn read_key(set: &Set, attributes: &mut Attributes) -> Result<Key> {
    match (attributes.number(FLAGS)?.unwrap_or(0), attributes.data(KEY)?) {
        (CATCHES_ALL, None) => Ok(Key::new()),
        (0, Some(key)) if key.len() == set.key_len => Ok([key, &[1]].concat()),
        (ENDS_INTERVAL, Some(key)) if key.len() == set.key_len && set.has_edges() => Ok([key, &[0]].concat()),
        _ => Err(INVALID),
    }
}

pub fn get(ruleset: &Ruleset, asked: &mut Asked) -> Result<Vec<Message>> {
    let (table, now_ns) = (&*ruleset.tables[tables::find(ruleset, asked)?], asked.now_ns);
    let set = &table.sets[*table.sets.handles.get(asked.attributes.name(SET)?.ok_or(INVALID)?).ok_or(ABSENT)?];
    set.purge(now_ns);
    let elements = set.elements.borrow();
    let chosen: Vec<_> = match asked.is_dump() {
        true => elements.iter().collect(),
        false if set.is(Set::INTERVAL) => return Err(Refusal::Unsupported("asking a netfilter set for one interval")),
        false => {
            let find = |mut given| elements.get_key_value(&read_key(set, &mut given)?).ok_or(ABSENT);
            asked.attributes.list(LIST)?.into_iter().map(find).collect::<Result<_>>()?
        }
    };
    let message = |some: &[(&Key, &Element)]| {
        let body = Body::default().name(tables::NAME, &table.name).name(SET, &set.name);
        let list = some.iter().map(|(key, element)| describe(table, now_ns, key, element));
        ruleset.message(ELEMENTS, table.family, body.list(LIST, list))
    };
    Ok(chosen.chunks(ELEMENTS_PER_MESSAGE).map(message).collect())
}

/// The table and set that a request is to change.
fn find(batch: &Batch, asked: &mut Asked) -> Result<(usize, Handle)> {
    let at = tables::find(&batch.ruleset, asked)?;
    let handle = batch.set(at, &mut asked.attributes, [SET, SET_ID])?;
    let set = &batch.table(at).sets[handle];
    require(!(set.is_bound && set.is(Set::CONSTANT | Set::ANONYMOUS)), EBUSY).and(Ok((at, handle)))
}

fn read(batch: &Batch, (at, handle): (usize, Handle), now_ns: u64, mut given: Attributes) -> Result<(Key, Element)> {
    let set = &batch.table(at).sets[handle];
    let key = read_key(set, &mut given)?;
    let is_end = key.last() == Some(&0);
    let datum = match (set.values.filter(|_| !is_end), given.bytes(DATUM).map(attributes_of).transpose()?) {
        (None, None) => None,
        (Some(Values::Verdicts), Some(data)) => Some(Datum::Verdict(batch.verdict(at, data)?)),
        (Some(Values::OfLength(len)), Some(data)) => {
            Some(Datum::Value(Some(value_of(data)?).filter(|value| value.len() == len).ok_or(INVALID)?.into()))
        }
        _ => return Err(INVALID),
    };
    let (last_key, own_timeout_ns) = (given.data(LAST_KEY)?, given.time_ns(TIMEOUT)?);
    require(
        last_key.is_none_or(|last| last.len() == set.key_len && set.is(Set::INTERVAL) && !set.has_edges()),
        EINVAL,
    )?;
    require(own_timeout_ns.is_none() || set.is(Set::TIMEOUT), EINVAL)?;
    let timeout_ns = own_timeout_ns.or(set.timeout_ns).filter(|_| !is_end);
    let expires_ns = timeout_ns.and(given.time_ns(EXPIRATION)?.or(timeout_ns)).map(|ns| now_ns.saturating_add(ns));
    let element = Element { last_key: last_key.map(Vec::from), datum, timeout_ns, expires_ns, note: given.note(NOTE)? };
    given.finish("an element of a netfilter set with an object or an expression").and(Ok((key, element)))
}

pub fn add(batch: &mut Batch, asked: &mut Asked) -> Result<Made> {
    let (place @ (at, handle), now_ns) = (find(batch, asked)?, asked.now_ns);
    for given in asked.attributes.list(LIST)? {
        let (key, element) = read(batch, place, now_ns, given)?;
        let set = batch.change(at).sets.change(handle);
        match set.elements.get_mut().get(&key).filter(|old| old.is_alive(now_ns)) {
            Some(old) => {
                let is_same = (&old.datum, &old.last_key) == (&element.datum, &element.last_key);
                require(is_same && !asked.request.has(NLM_F_EXCL), EEXIST)?;
            }
            None => {
                require(set.has_room(now_ns), ENFILE)?;
                set.elements.get_mut().insert(key, element);
            }
        }
    }
    Ok(None)
}

/// With no list it flushes the set.
pub fn delete(batch: &mut Batch, asked: &mut Asked) -> Result {
    let (at, handle) = find(batch, asked)?;
    let (set, list) = (batch.change(at).sets.change(handle), asked.attributes.list(LIST)?);
    if list.is_empty() {
        set.elements.get_mut().clear();
    }
    list.into_iter().try_for_each(|mut given| {
        let key = read_key(set, &mut given)?;
        set.elements.get_mut().remove(&key).filter(|old| old.is_alive(asked.now_ns)).map(drop).ok_or(ABSENT)
    })
}
