//! Messages about chains.

use super::{
    Asked, CHAIN,
    batch::{Batch, Made},
    fields::{ABSENT, Build, INVALID, Read, attributes_of},
    rules, tables,
};
use crate::{
    Hook,
    rules::{Base, Chain, Handle, Ruleset, Table},
};
use alloc::{collections::BTreeMap, rc::Rc, vec::Vec};
use linux_raw_sys::{
    errno::{EBUSY, EEXIST, ENOENT, EOPNOTSUPP},
    netlink::NLM_F_NONREC,
};
use lockstep_netlink::{Attributes, Body, Message, Refusal, Result, require};

const HANDLE: u32 = 2;
const NAME: u32 = 3;
const HOOK: u32 = 4;
const POLICY: u32 = 5;
const USES: u32 = 6;
const KIND: u32 = 7;
const COUNTERS: u32 = 8;
const FLAGS: u32 = 10;
const ID: u32 = 11;
const NOTE: u32 = 12;
const HOOK_NUMBER: u32 = 1;
const HOOK_PRIORITY: u32 = 2;

/// The only flag that is served.
const IS_BASE: u32 = 1;

/// `jumps` is how many lead to it.
fn describe(table: &Table, handle: Handle, jumps: usize) -> Body {
    let chain = &table.chains[handle];
    let mut body = Body::default().name(tables::NAME, &table.name).long(HANDLE, handle).name(NAME, &chain.name);
    if let Some(Base { kind, hook, priority, accepts, counter, .. }) = &chain.base {
        let hook = Body::default().number(HOOK_NUMBER, *hook as u32).number(HOOK_PRIORITY, priority.cast_unsigned());
        body = body
            .nested(HOOK, hook)
            .number(POLICY, u32::from(*accepts))
            .name(KIND, kind.as_bytes())
            .nested(COUNTERS, counter.as_ref().map(|counter| Body::default().counter(counter)))
            .number(FLAGS, IS_BASE);
    }
    body.number(USES, (chain.rules.len() + jumps) as u32).with_optional(NOTE, chain.note.as_ref())
}

pub fn get(ruleset: &Ruleset, asked: &mut Asked) -> Result<Vec<Message>> {
    let (mut messages, name) = (Vec::new(), asked.attributes.name(NAME)?);
    for table in tables::chosen(ruleset, asked)? {
        let mut jumps = BTreeMap::<Handle, usize>::new();
        table.jumps().for_each(|chain| *jumps.entry(chain).or_default() += 1);
        let chains = table.chains.items.iter().filter(|(_, chain)| asked.is_dump() || name == Some(&chain.name));
        let bodies = chains.map(|(&handle, _)| describe(table, handle, jumps.get(&handle).copied().unwrap_or(0)));
        messages.extend(bodies.map(|body| ruleset.message(CHAIN, table.family, body)));
    }
    require(asked.is_dump() || !messages.is_empty(), ENOENT).and(Ok(messages))
}

fn read_base(attributes: &mut Attributes, attachment: u64) -> Result<Option<Base>> {
    let kind = attributes.text(KIND).unwrap_or(b"filter");
    let Some(mut hook) = attributes.bytes(HOOK).map(attributes_of).transpose()? else { return Ok(None) };
    let kind = ["filter", "nat", "route"].into_iter().find(|known| known.as_bytes() == kind).ok_or(ABSENT)?;
    let (number, priority) = (hook.needed(HOOK_NUMBER)? as usize, hook.needed(HOOK_PRIORITY)?.cast_signed());
    let hook = *Hook::ALL.get(number).ok_or(Refusal::Unsupported("a netfilter chain on a link's own hook"))?;
    let base = Base { kind, hook, priority, attachment, accepts: true, counter: None };
    require(base.is_possible(), EOPNOTSUPP).and(Ok(Some(base)))
}

/// The chain that a request names, if that is there, and the name that was given.
fn find<'a>(table: &Table, asked: &mut Asked<'a>) -> Result<(Option<Handle>, Option<&'a [u8]>)> {
    let name = asked.attributes.name(NAME)?;
    match asked.attributes.long(HANDLE)? {
        Some(handle) => table.chains.items.get(&handle).and(Some((Some(handle), name))).ok_or(ABSENT),
        None => Ok((table.chains.handles.get(name.ok_or(INVALID)?).copied(), name)),
    }
}

/// Makes a chain, or changes its name, policy or counters.
pub fn add(batch: &mut Batch, asked: &mut Asked) -> Result<Made> {
    let at = tables::find(&batch.ruleset, asked)?;
    if asked.attributes.number(FLAGS)?.is_some_and(|flags| flags & !IS_BASE != 0) {
        return Err(Refusal::Unsupported("a netfilter chain that has no name or is offloaded"));
    }
    let (old, name) = find(batch.table(at), asked)?;
    batch.ruleset.attachments += 1;
    let base = read_base(&mut asked.attributes, batch.ruleset.attachments)?;
    let (policy, note) = (asked.attributes.number(POLICY)?, asked.attributes.note(NOTE)?);
    let counter = asked.attributes.bytes(COUNTERS).map(|bytes| attributes_of(bytes)?.counter()).transpose()?;
    let table = batch.change(at);
    let handle = old.unwrap_or_else(|| table.new_handle());
    match (old, name) {
        (None, name) => {
            let name = name.unwrap_or_default();
            table.chains.insert(handle, name.into(), Chain { name: name.into(), base, note, rules: Vec::new() });
        }
        (Some(_), name) => {
            tables::allow_existing(asked)?;
            let place = |base: &Base| (base.kind, base.hook, base.priority);
            let own = table.chains[handle].base.as_ref().map(place);
            require(base.is_none_or(|base| own == Some(place(&base))), EEXIST)?;
            if let Some(name) = name.filter(|&name| name != table.chains[handle].name) {
                require(!table.chains.handles.contains_key(name), EEXIST)?;
                let old_name = core::mem::replace(&mut table.chains.change(handle).name, name.into());
                table.chains.handles.remove(&old_name);
                table.chains.handles.insert(name.into(), handle);
            }
        }
    }
    if policy.is_some() || counter.is_some() {
        let base = table.chains.change(handle).base.as_mut().ok_or(Refusal::Errno(EOPNOTSUPP))?;
        base.accepts = *[false, true].get(policy.unwrap_or(base.accepts.into()) as usize).ok_or(INVALID)?;
        base.counter = counter.map(Rc::new).or(base.counter.take());
    }
    let made = old.is_none().then(|| (at, describe(table, handle, 0)));
    batch.note_id(at, CHAIN, asked.attributes.number(ID)?, handle);
    Ok(made)
}

pub fn delete(batch: &mut Batch, asked: &mut Asked) -> Result {
    let at = tables::find(&batch.ruleset, asked)?;
    let table = batch.change(at);
    let handle = find(table, asked)?.0.ok_or(ABSENT)?;
    require(!asked.request.has(NLM_F_NONREC) || table.chains[handle].rules.is_empty(), EBUSY)?;
    rules::remove(table, handle, ..);
    require(table.jumps().all(|chain| chain != handle), EBUSY)?;
    table.chains.remove(handle, &table.chains[handle].name.clone());
    Ok(())
}
