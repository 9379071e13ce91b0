//! Messages about tables.

use super::{
    Asked, TABLE,
    batch::{Batch, Made},
    fields::{ABSENT, Build, INVALID, Read},
};
use crate::rules::{Family, Ruleset, Table};
use alloc::{rc::Rc, vec::Vec};
use linux_raw_sys::{
    errno::{EBUSY, EEXIST, EOPNOTSUPP},
    netlink::{NLM_F_EXCL, NLM_F_NONREC, NLM_F_REPLACE},
};
use lockstep_netlink::{Body, Message, Refusal, Result, require};

/// Every kind of object names its table with this attribute.
pub const NAME: u32 = 1;
const FLAGS: u32 = 2;
const USES: u32 = 3;
const HANDLE: u32 = 4;
const NOTE: u32 = 6;

const DORMANT: u32 = 1;

pub fn family(number: u32) -> Result<Family> {
    let known = [Family::Both, Family::V4, Family::V6].into_iter().find(|&family| family as u32 == number);
    known.ok_or(Refusal::Unsupported("a netfilter family other than ip, ip6 and inet"))
}

fn position(ruleset: &Ruleset, family: u8, name: &[u8]) -> Option<usize> {
    ruleset.tables.iter().position(|table| table.family as u8 == family && table.name == name)
}

/// The index of the table that a request names.
pub fn find(ruleset: &Ruleset, asked: &mut Asked) -> Result<usize> {
    position(ruleset, asked.family, asked.attributes.name(NAME)?.ok_or(INVALID)?).ok_or(ABSENT)
}

/// The tables that a list is to cover, or the one that has the single object which is asked for.
pub fn chosen<'a>(ruleset: &'a Ruleset, asked: &mut Asked) -> Result<Vec<&'a Table>> {
    if !asked.is_dump() {
        return Ok([&*ruleset.tables[find(ruleset, asked)?]].into());
    }
    let name = asked.attributes.name(NAME)?;
    let is_chosen = |table: &&Table| asked.covers(table.family as u8) && name.is_none_or(|name| name == table.name);
    Ok(ruleset.tables.iter().map(Rc::as_ref).filter(is_chosen).collect())
}

/// For a request to make what is there already.
pub fn allow_existing(asked: &Asked) -> Result {
    require(!asked.request.has(NLM_F_EXCL), EEXIST).and(require(!asked.request.has(NLM_F_REPLACE), EOPNOTSUPP))
}

fn uses(table: &Table) -> u32 {
    (table.chains.items.len() + table.sets.items.len()) as u32
}

fn describe(table: &Table) -> Body {
    Body::default()
        .name(NAME, &table.name)
        .number(FLAGS, u32::from(table.is_dormant))
        .number(USES, uses(table))
        .long(HANDLE, table.handle)
        .with_optional(NOTE, table.note.as_ref())
}

pub fn get(ruleset: &Ruleset, asked: &mut Asked) -> Result<Vec<Message>> {
    Ok(chosen(ruleset, asked)?.into_iter().map(|it| ruleset.message(TABLE, it.family, describe(it))).collect())
}

pub fn add(batch: &mut Batch, asked: &mut Asked) -> Result<Made> {
    let (family, name) = (family(asked.family.into())?, asked.attributes.name(NAME)?.ok_or(INVALID)?);
    let flags = asked.attributes.number(FLAGS)?;
    if flags.is_some_and(|flags| flags & !DORMANT != 0) {
        return Err(Refusal::Unsupported("a netfilter table that a socket owns"));
    }
    let is_dormant = flags == Some(DORMANT);
    if let Some(at) = position(&batch.ruleset, asked.family, name) {
        allow_existing(asked)?;
        flags.inspect(|_| batch.change(at).is_dormant = is_dormant);
        return Ok(None);
    }
    batch.ruleset.last_handle += 1;
    let (handle, note, (chains, sets)) = (batch.ruleset.last_handle, asked.attributes.note(NOTE)?, Default::default());
    let table = Table { family, name: name.into(), handle, is_dormant, note, chains, sets, last_handle: 0 };
    let made = (batch.ruleset.tables.len(), describe(&table));
    batch.ruleset.tables.push(table.into());
    Ok(Some(made))
}

/// With no family or no table named, it flushes all that fit.
pub fn delete(batch: &mut Batch, asked: &mut Asked) -> Result {
    let (name, handle) = (asked.attributes.name(NAME)?, asked.attributes.long(HANDLE)?);
    let is_chosen = |table: &Table| {
        let is_named = handle.map_or(name.is_none_or(|name| name == table.name), |handle| handle == table.handle);
        asked.covers(table.family as u8) && is_named
    };
    if asked.family != 0 && (name.is_some() || handle.is_some()) {
        let table = batch.ruleset.tables.iter().find(|table| is_chosen(table)).ok_or(ABSENT)?;
        require(!asked.request.has(NLM_F_NONREC) || uses(table) == 0, EBUSY)?;
    }
    batch.ruleset.tables.retain(|table| !is_chosen(table));
    Ok(())
}
