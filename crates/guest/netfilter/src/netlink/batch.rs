//! Batches, which change the ruleset wholly or not at all.

use super::{
    Asked, CHAIN, DELETE, ELEMENTS, Fixed, GENERATION, NEW, NFTABLES, RULE, SET, TABLE, chains, elements,
    fields::{ABSENT, Build, DATA_VERDICT, INVALID, Read},
    rules, sets, tables,
};
use crate::{
    Netfilter,
    rules::{Counter, Family, Flow, Handle, Name, RecentList, Ruleset, Table},
};
use alloc::{
    collections::BTreeMap,
    rc::{Rc, Weak},
    vec,
    vec::Vec,
};
use linux_raw_sys::{
    errno::{EOPNOTSUPP, ERESTART},
    netlink::NLM_F_ECHO,
};
use lockstep_netlink::{Answer, Attributes, Body, Refusal, Request, Result, parse, require};

pub const BEGIN: u32 = 0x10;
const END: u32 = 0x11;
const BATCH_GENERATION: u32 = 1;

const VERDICT_CODE: u32 = 1;
const VERDICT_CHAIN: u32 = 2;
const VERDICT_CHAIN_ID: u32 = 3;
const JUMP: i32 = -3;
const GOTO: i32 = -4;
const PLAIN_VERDICTS: [(i32, Flow); 5] =
    [(0, Flow::Drop), (1, Flow::Accept), (-1, Flow::Continue), (-2, Flow::Break), (-5, Flow::Return)];

pub const NO_OBJECTS: Refusal = Refusal::Unsupported("nftables' named objects and flow tables");

pub struct Batch<'a> {
    pub ruleset: Ruleset,
    /// What this batch has made, by its table's handle, its kind of object and the number that the program gave it.
    ids: BTreeMap<(Handle, u32, u32), Handle>,
    pub recent_lists: &'a mut BTreeMap<Name, Weak<RecentList>>,
    pub accounts: &'a BTreeMap<Name, Rc<Counter>>,
}

/// What a request has made, for a program that asks to be told: its table's index, and its description.
pub type Made = Option<(usize, Body)>;

pub fn serve<'a>(
    netfilter: &mut Netfilter,
    now_ns: u64,
    begin: Request<'a>,
    rest: impl Iterator<Item = Request<'a>>,
) -> Vec<(Request<'a>, Result<Answer>)> {
    if let Err(refusal) = check_beginning(&netfilter.ruleset, begin) {
        return vec![(begin, Err(refusal))];
    }
    let Netfilter { ruleset, recent_lists, accounts, stages, drops_a_share, .. } = netfilter;
    recent_lists.retain(|_, list| list.strong_count() > 0);
    let mut batch = Batch { ruleset: ruleset.clone(), ids: BTreeMap::new(), recent_lists, accounts };
    // A program checks a batch by leaving out its end.
    let mut has_end = false;
    let changes = rest.take_while(|request| {
        has_end = request.kind() == END;
        !has_end
    });
    let mut outcomes: Vec<_> = changes.map(|request| (request, batch.apply(request, now_ns))).collect();
    if outcomes.is_empty() || outcomes.iter().any(|(_, outcome)| outcome.is_err()) {
        outcomes.iter_mut().flat_map(|(_, outcome)| outcome).for_each(|answer| *answer = Answer::DONE);
        return outcomes;
    }
    let is_changed = |table: &&Rc<Table>| !ruleset.tables.iter().any(|old| Rc::ptr_eq(old, table));
    match batch.ruleset.tables.iter().filter(is_changed).try_for_each(|table| table.validate()) {
        Err(refusal) => outcomes.insert(0, (begin, Err(refusal))),
        Ok(()) if has_end => {
            *ruleset = Ruleset { changes: ruleset.changes.wrapping_add(1), ..batch.ruleset };
            *stages = [Family::V4, Family::V6].map(|version| ruleset.stages(version));
            *drops_a_share = ruleset.drops_a_share();
        }
        Ok(()) => {}
    }
    outcomes
}

fn check_beginning(ruleset: &Ruleset, begin: Request) -> Result {
    let (Fixed { resource, .. }, mut attributes) = parse(begin.body)?;
    // Old programs give it in the machine's byte order.
    require([NFTABLES, NFTABLES << 8].contains(&resource.get().into()), EOPNOTSUPP)?;
    require([0, ruleset.generation()].contains(&attributes.number(BATCH_GENERATION)?.unwrap_or(0)), ERESTART)
}

impl Batch<'_> {
    fn apply(&mut self, request: Request, now_ns: u64) -> Result<Answer> {
        if !request.is_for_protocol() || request.kind() >> 8 != NFTABLES {
            return Err(INVALID);
        }
        let asked = &mut Asked::new(request, now_ns)?;
        let (object, verb) = (asked.verb - asked.verb % 3, asked.verb % 3);
        let made = match (object, verb) {
            (TABLE, NEW) => tables::add(self, asked)?,
            (CHAIN, NEW) => chains::add(self, asked)?,
            (RULE, NEW) => rules::add(self, asked)?,
            (SET, NEW) => sets::add(self, asked)?,
            (ELEMENTS, NEW) => elements::add(self, asked)?,
            (TABLE, DELETE) => tables::delete(self, asked).and(Ok(None))?,
            (CHAIN, DELETE) => chains::delete(self, asked).and(Ok(None))?,
            (RULE, DELETE) => rules::delete(self, asked).and(Ok(None))?,
            (SET, DELETE) => sets::delete(self, asked).and(Ok(None))?,
            (ELEMENTS, DELETE) => elements::delete(self, asked).and(Ok(None))?,
            (..=GENERATION, _) => return Err(INVALID),
            _ => return Err(NO_OBJECTS),
        };
        let echo = made.filter(|_| request.has(NLM_F_ECHO));
        let echo = echo.map(|(at, body)| self.ruleset.message(object, self.table(at).family, body));
        Ok(Answer::Messages(echo.into_iter().collect()))
    }

    pub fn table(&self, at: usize) -> &Table {
        &self.ruleset.tables[at]
    }

    pub fn change(&mut self, at: usize) -> &mut Table {
        Rc::make_mut(&mut self.ruleset.tables[at])
    }

    pub fn note_id(&mut self, at: usize, object: u32, id: Option<u32>, handle: Handle) {
        let table = self.table(at).handle;
        self.ids.extend(id.map(|id| ((table, object, id), handle)));
    }

    /// What has this number may have been deleted again.
    pub fn by_id(&self, at: usize, object: u32, id: Option<u32>) -> Option<Handle> {
        self.ids.get(&(self.table(at).handle, object, id?)).copied()
    }

    /// The chain that is named by one of these two attributes.
    pub fn chain(&self, at: usize, attributes: &mut Attributes, [name, id]: [u32; 2]) -> Result<Handle> {
        let (chains, name, id) = (&self.table(at).chains, attributes.name(name)?, attributes.number(id)?);
        let found = name.and_then(|name| chains.handles.get(name).copied()).or(self.by_id(at, CHAIN, id));
        found.filter(|handle| chains.items.contains_key(handle)).ok_or(ABSENT)
    }

    /// The same for a set.
    pub fn set(&self, at: usize, attributes: &mut Attributes, [name, id]: [u32; 2]) -> Result<Handle> {
        let (sets, name, id) = (&self.table(at).sets, attributes.name(name)?, attributes.number(id)?);
        let found = name.and_then(|name| sets.handles.get(name).copied()).or(self.by_id(at, SET, id));
        found.filter(|handle| sets.items.contains_key(handle)).ok_or(ABSENT)
    }

    /// The verdict that some data holds.
    pub fn verdict(&self, at: usize, mut data: Attributes) -> Result<Flow> {
        let mut verdict = data.nested(DATA_VERDICT)?;
        let code = verdict.needed(VERDICT_CODE)?.cast_signed();
        if let JUMP | GOTO = code {
            let chain = self.chain(at, &mut verdict, [VERDICT_CHAIN, VERDICT_CHAIN_ID])?;
            require(self.table(at).chains[chain].base.is_none(), EOPNOTSUPP)?;
            return Ok(if code == JUMP { Flow::Jump(chain) } else { Flow::Goto(chain) });
        }
        let plain = PLAIN_VERDICTS.iter().find(|(other, _)| *other == code);
        plain.map(|&(_, flow)| flow).ok_or(Refusal::Unsupported("netfilter's queues"))
    }
}

/// The data that holds a verdict.
pub fn describe_verdict(table: &Table, flow: Flow) -> Body {
    let plain = PLAIN_VERDICTS.iter().find(|(_, other)| *other == flow).map(|&(code, _)| code);
    let code = plain.unwrap_or(if let Flow::Jump(_) = flow { JUMP } else { GOTO });
    let chain = flow.chain().map(|chain| &table.chains[chain].name[..]);
    let verdict = Body::default().number(VERDICT_CODE, code.cast_unsigned()).with_text(VERDICT_CHAIN, chain);
    Body::default().nested(DATA_VERDICT, verdict)
}
