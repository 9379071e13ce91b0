//! Messages about the named counters of `nfacct`. kube-proxy reads some of its metrics from them.

use super::{
    ACCOUNTS, Asked,
    fields::{ABSENT, Build, INVALID, Read},
    message,
};
use crate::rules::{Counter, Name};
use alloc::{collections::BTreeMap, rc::Rc, vec::Vec};
use linux_raw_sys::{
    errno::{EBUSY, EEXIST, ENOENT},
    netlink::{NLM_F_EXCL, NLM_F_REPLACE},
};
use lockstep_netlink::{Answer, Body, Result, require};

const NEW: u32 = 0;
const GET: u32 = 1;
const GET_AND_ZERO: u32 = 2;
const DELETE: u32 = 3;

const NAME: u32 = 1;
const PACKETS: u32 = 2;
const BYTES: u32 = 3;
const USES: u32 = 4;

pub fn serve(accounts: &mut BTreeMap<Name, Rc<Counter>>, mut asked: Asked) -> Result<Answer> {
    let name = asked.attributes.name(NAME)?;
    let (packets, bytes) = (asked.attributes.long(PACKETS)?.unwrap_or(0), asked.attributes.long(BYTES)?.unwrap_or(0));
    core::mem::take(&mut asked.attributes).finish("nfacct's quotas and filters")?;
    let is_unused = |counter: &Rc<Counter>| Rc::strong_count(counter) == 1;
    match (asked.verb, name) {
        (NEW, Some(name)) => {
            let is_new = !accounts.contains_key(name);
            require(is_new || !asked.request.has(NLM_F_EXCL), EEXIST)?;
            require(is_new || asked.request.has(NLM_F_REPLACE), EBUSY)?;
            let counter = accounts.entry(name.into()).or_default();
            counter.packets.set(packets);
            counter.bytes.set(bytes);
        }
        (GET | GET_AND_ZERO, _) => {
            let read = if asked.verb == GET { core::cell::Cell::get } else { core::cell::Cell::take };
            let chosen = accounts.iter().filter(|(other, _)| asked.is_dump() || name == Some(other));
            let bodies = chosen.map(|(name, counter)| {
                let body = Body::default().name(NAME, name).long(PACKETS, read(&counter.packets));
                body.long(BYTES, read(&counter.bytes)).number(USES, Rc::strong_count(counter) as u32)
            });
            let messages: Vec<_> = bodies.map(|body| message(ACCOUNTS, NEW, 0, 0, body)).collect();
            return require(asked.is_dump() || !messages.is_empty(), ENOENT).and(Ok(asked.answer(messages)));
        }
        (DELETE, Some(name)) => {
            require(is_unused(accounts.get(name).ok_or(ABSENT)?), EBUSY)?;
            accounts.remove(name);
        }
        (DELETE, None) => accounts.retain(|_, counter| !is_unused(counter)),
        _ => return Err(INVALID),
    }
    Ok(Answer::DONE)
}
