//! Messages about sets and maps.

use super::{
    Asked, SET,
    batch::{Batch, Made},
    fields::{ABSENT, Build, INVALID, MAX_VALUE_BYTES, Read},
    tables,
};
use crate::rules::{Handle, Name, Ruleset, Set, Table, Values};
use alloc::{format, vec::Vec};
use linux_raw_sys::{
    errno::{EBUSY, EEXIST, EINVAL, ENOENT},
    netlink::NLM_F_CREATE,
};
use lockstep_netlink::{Attributes, Body, Message, Refusal, Result, require};

const NAME: u32 = 2;
const FLAGS: u32 = 3;
const KEY_KIND: u32 = 4;
const KEY_LEN: u32 = 5;
const VALUE_KIND: u32 = 6;
const VALUE_LEN: u32 = 7;
const POLICY: u32 = 8;
const SHAPE: u32 = 9;
const ID: u32 = 10;
const TIMEOUT: u32 = 11;
const SWEEP_INTERVAL: u32 = 12;
const NOTE: u32 = 13;
const HANDLE: u32 = 16;
const SHAPE_SIZE: u32 = 1;
const SHAPE_FIELDS: u32 = 2;
const FIELD_LEN: u32 = 1;

const KIND_OF_VERDICTS: u32 = 0xffff_ff00;
const FLAGS_SERVED: u32 =
    Set::ANONYMOUS | Set::CONSTANT | Set::INTERVAL | Set::MAP | Set::TIMEOUT | Set::DYNAMIC | Set::CONCATENATED;

fn describe(table: &Table, handle: Handle) -> Body {
    let set = &table.sets[handle];
    let mut shape = Body::default().number(SHAPE_SIZE, set.size.map(|size| size as u32));
    if set.fields.len() > 1 {
        shape = shape.list(SHAPE_FIELDS, set.fields.iter().map(|&len| Body::default().number(FIELD_LEN, len as u32)));
    }
    let body = set.description.clone().name(tables::NAME, &table.name).name(NAME, &set.name);
    body.long(HANDLE, handle).nested(SHAPE, shape)
}

pub fn get(ruleset: &Ruleset, asked: &mut Asked) -> Result<Vec<Message>> {
    let (mut messages, name) = (Vec::new(), asked.attributes.name(NAME)?);
    for table in tables::chosen(ruleset, asked)? {
        let sets = table.sets.items.iter().filter(|(_, set)| asked.is_dump() || name == Some(&set.name));
        messages.extend(sets.map(|(&handle, _)| ruleset.message(SET, table.family, describe(table, handle))));
    }
    require(asked.is_dump() || !messages.is_empty(), ENOENT).and(Ok(messages))
}

fn length(given: Option<u32>) -> Result<usize> {
    given.map(|len| len as usize).filter(|len| (1..=MAX_VALUE_BYTES).contains(len)).ok_or(INVALID)
}

fn read(name: Name, mut attributes: Attributes) -> Result<Set> {
    let (flags, key_len) = (attributes.number(FLAGS)?.unwrap_or(0), length(attributes.number(KEY_LEN)?)?);
    let (value_kind, value_len) = (attributes.number(VALUE_KIND)?, attributes.number(VALUE_LEN)?);
    let values = match value_kind {
        Some(KIND_OF_VERDICTS) => Some(Values::Verdicts),
        Some(_) => Some(Values::OfLength(length(value_len)?)),
        None => None,
    };
    let (mut shape, timeout_ns) = (attributes.nested(SHAPE)?, attributes.time_ns(TIMEOUT)?);
    let fields = shape.list(SHAPE_FIELDS)?.into_iter().map(|mut field| length(field.number(FIELD_LEN)?));
    let fields = fields.collect::<Result<Vec<_>>>()?;
    let size = shape.number(SHAPE_SIZE)?.filter(|&size| size != 0).map(|size| size as usize);
    let description = Body::default()
        .number(FLAGS, Some(flags).filter(|&flags| flags != 0))
        .number(KEY_KIND, attributes.number(KEY_KIND)?.unwrap_or(0))
        .number(KEY_LEN, key_len as u32)
        .number(VALUE_KIND, value_kind)
        .number(VALUE_LEN, value_kind.and(value_len.or(Some(0))))
        .time_ns(TIMEOUT, timeout_ns)
        // These two say only how Linux is to store it.
        .number(SWEEP_INTERVAL, attributes.number(SWEEP_INTERVAL)?)
        .number(POLICY, attributes.number(POLICY)?)
        .with_optional(NOTE, attributes.note(NOTE)?);
    if flags & !FLAGS_SERVED != 0 || attributes.finish("").is_err() {
        return Err(Refusal::Unsupported("a netfilter set whose elements have objects or expressions"));
    }
    let elements = Default::default();
    let set = Set { name, flags, key_len, values, fields, size, timeout_ns, description, is_bound: false, elements };
    let fields_len: usize = set.fields.iter().map(|len| len.next_multiple_of(4)).sum();
    require(set.is(Set::MAP) == values.is_some() && (set.is(Set::TIMEOUT) || timeout_ns.is_none()), EINVAL)?;
    require(set.fields.len() < 2 || fields_len == key_len, EINVAL).and(Ok(set))
}

/// Puts the lowest free number in place of a `%d`.
fn settle_name(table: &Table, name: &[u8]) -> Name {
    let Some(at) = name.windows(2).position(|pair| pair == b"%d") else { return name.into() };
    let mut names = (0..).map(|number| [&name[..at], format!("{number}").as_bytes(), &name[at + 2..]].concat());
    names.find(|name| !table.sets.handles.contains_key(name)).unwrap_or_default()
}

pub fn add(batch: &mut Batch, asked: &mut Asked) -> Result<Made> {
    let (at, id) = (tables::find(&batch.ruleset, asked)?, asked.attributes.number(ID)?);
    let name = settle_name(batch.table(at), asked.attributes.name(NAME)?.ok_or(INVALID)?);
    let set = read(name.clone(), core::mem::take(&mut asked.attributes))?;
    let table = batch.change(at);
    if let Some(old) = table.sets.handles.get(&name).map(|&handle| &table.sets[handle]) {
        tables::allow_existing(asked)?;
        return require((old.flags, old.key_len, old.values) == (set.flags, set.key_len, set.values), EEXIST)
            .and(Ok(None));
    }
    require(asked.request.has(NLM_F_CREATE), ENOENT)?;
    let handle = table.new_handle();
    table.sets.insert(handle, name, set);
    let made = (at, describe(table, handle));
    batch.note_id(at, SET, id, handle);
    Ok(Some(made))
}

pub fn delete(batch: &mut Batch, asked: &mut Asked) -> Result {
    let at = tables::find(&batch.ruleset, asked)?;
    let (table, name) = (batch.change(at), asked.attributes.name(NAME)?);
    let handle = asked.attributes.long(HANDLE)?.or(name.and_then(|name| table.sets.handles.get(name).copied()));
    let (&handle, set) = handle.and_then(|handle| table.sets.items.get_key_value(&handle)).ok_or(ABSENT)?;
    require(table.operations().all(|operation| operation.set() != Some(handle)), EBUSY)?;
    table.sets.remove(handle, &set.name.clone());
    Ok(())
}
