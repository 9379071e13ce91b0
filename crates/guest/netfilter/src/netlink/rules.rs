//! Messages about rules.

use super::{
    Asked, RULE,
    batch::{Batch, Made, describe_verdict},
    expressions::{self, Compiler},
    fields::{ABSENT, Build, INVALID, Read},
    tables,
};
use crate::rules::{Chain, Handle, Operation, Rule, Ruleset, Set, Settings, Table};
use alloc::vec::Vec;
use core::ops::RangeBounds;
use linux_raw_sys::{
    errno::{E2BIG, EEXIST, EINVAL, ENOENT, EOPNOTSUPP},
    netlink::{NLM_F_APPEND, NLM_F_CREATE, NLM_F_ECHO, NLM_F_EXCL, NLM_F_REPLACE},
};
use lockstep_netlink::{Body, Message, Result, require};

const CHAIN: u32 = 2;
const HANDLE: u32 = 3;
const EXPRESSIONS: u32 = 4;
const POSITION: u32 = 6;
const NOTE: u32 = 7;
const ID: u32 = 9;
const POSITION_ID: u32 = 10;
const CHAIN_ID: u32 = 11;
const EXPRESSION_NAME: u32 = 1;
const EXPRESSION_SETTINGS: u32 = 2;

const MAX_EXPRESSIONS: usize = 128;
/// With the longest names of chains and sets filled in, a rule's expressions still fit one attribute.
const MAX_SETTINGS_BYTES: usize = 16_384;

fn describe(table: &Table, chain: &Chain, index: usize) -> Body {
    let rule = &chain.rules[index];
    let expressions = rule.expressions.iter().map(|(name, settings)| {
        let settings = match settings {
            Settings::Fixed(body) => body.clone(),
            Settings::Counter(counter) => Body::default().counter(counter),
            Settings::Verdict(flow) => expressions::describe_immediate(describe_verdict(table, *flow)),
        };
        Body::default().name(EXPRESSION_NAME, name).nested(EXPRESSION_SETTINGS, settings)
    });
    Body::default()
        .name(tables::NAME, &table.name)
        .name(CHAIN, &chain.name)
        .long(HANDLE, rule.handle)
        .long(POSITION, index.checked_sub(1).map(|before| chain.rules[before].handle))
        .list(EXPRESSIONS, expressions)
        .with_optional(NOTE, rule.note.as_ref())
}

pub fn get(ruleset: &Ruleset, asked: &mut Asked) -> Result<Vec<Message>> {
    let (name, handle) = (asked.attributes.name(CHAIN)?, asked.attributes.long(HANDLE)?);
    let mut messages = Vec::new();
    for table in tables::chosen(ruleset, asked)? {
        for chain in table.chains.items.values().filter(|chain| name.is_none_or(|name| name == chain.name)) {
            let chosen = (0..chain.rules.len()).filter(|&at| asked.is_dump() || handle == Some(chain.rules[at].handle));
            messages.extend(chosen.map(|index| ruleset.message(RULE, table.family, describe(table, chain, index))));
        }
    }
    require(asked.is_dump() || !messages.is_empty(), ENOENT).and(Ok(messages))
}

/// The index of the rule that a request names by its handle or by its number in this batch, if it names one.
fn find(
    batch: &Batch,
    (at, chain): (usize, Handle),
    asked: &mut Asked,
    [handle, id]: [u32; 2],
) -> Result<Option<usize>> {
    let handle = match (asked.attributes.long(handle)?, asked.attributes.number(id)?) {
        (None, None) => return Ok(None),
        (handle, id) => handle.or(batch.by_id(at, RULE, id)).ok_or(ABSENT)?,
    };
    batch.table(at).chains[chain].rules.iter().position(|rule| rule.handle == handle).ok_or(ABSENT).map(Some)
}

/// Takes some rules out of a chain. The sets that have no names of their own go with them.
pub fn remove(table: &mut Table, chain: Handle, range: impl RangeBounds<usize>) {
    let rules: Vec<_> = table.chains.change(chain).rules.drain(range).collect();
    for handle in rules.iter().flat_map(|rule| &rule.operations).filter_map(Operation::set) {
        if let Some(set) = table.sets.items.get(&handle).filter(|set| set.is(Set::ANONYMOUS)).cloned() {
            table.sets.remove(handle, &set.name);
        }
    }
}

pub fn add(batch: &mut Batch, asked: &mut Asked) -> Result<Made> {
    let (at, request) = (tables::find(&batch.ruleset, asked)?, asked.request);
    let (chain, id) = (batch.chain(at, &mut asked.attributes, [CHAIN, CHAIN_ID])?, asked.attributes.number(ID)?);
    let replaced = find(batch, (at, chain), asked, [HANDLE, ID])?;
    let index = match (replaced, find(batch, (at, chain), asked, [POSITION, POSITION_ID])?) {
        (Some(index), _) => {
            require(!request.has(NLM_F_EXCL), EEXIST)?;
            require(request.has(NLM_F_REPLACE), EOPNOTSUPP).and(Ok(index))?
        }
        _ if !request.has(NLM_F_CREATE) || request.has(NLM_F_REPLACE) => return Err(INVALID),
        (None, Some(neighbour)) => neighbour + usize::from(request.has(NLM_F_APPEND)),
        (None, None) if request.has(NLM_F_APPEND) => batch.table(at).chains[chain].rules.len(),
        (None, None) => 0,
    };
    let given = asked.attributes.list(EXPRESSIONS)?;
    require(given.len() <= MAX_EXPRESSIONS, EINVAL)?;
    let (mut compiler, mut bytes) = (Compiler { batch, at, operations: Vec::new() }, 0);
    let mut expressions = Vec::new();
    for mut expression in given {
        let name = expression.name(EXPRESSION_NAME)?.ok_or(INVALID)?;
        let settings = expression.bytes(EXPRESSION_SETTINGS).unwrap_or_default();
        bytes += settings.len();
        require(bytes <= MAX_SETTINGS_BYTES, E2BIG)?;
        expressions.push((name.into(), compiler.compile(name, settings)?));
    }
    let (operations, note) = (compiler.operations, asked.attributes.note(NOTE)?);
    let table = batch.change(at);
    let handle = replaced.map(|index| table.chains[chain].rules[index].handle).unwrap_or_else(|| table.new_handle());
    remove(table, chain, index..index + usize::from(replaced.is_some()));
    table.chains.change(chain).rules.insert(index, Rule { handle, note, expressions, operations }.into());
    let made = request.has(NLM_F_ECHO).then(|| (at, describe(table, &table.chains[chain], index)));
    batch.note_id(at, RULE, id, handle);
    Ok(made)
}

/// With no rule named it flushes the chain, and with no chain the table.
pub fn delete(batch: &mut Batch, asked: &mut Asked) -> Result {
    let at = tables::find(&batch.ruleset, asked)?;
    let Some(name) = asked.attributes.name(CHAIN)? else {
        let chains: Vec<_> = batch.table(at).chains.items.keys().copied().collect();
        chains.into_iter().for_each(|chain| remove(batch.change(at), chain, ..));
        return Ok(());
    };
    let chain = *batch.table(at).chains.handles.get(name).ok_or(ABSENT)?;
    match find(batch, (at, chain), asked, [HANDLE, ID])? {
        Some(index) => remove(batch.change(at), chain, index..=index),
        None => remove(batch.change(at), chain, ..),
    }
    Ok(())
}
