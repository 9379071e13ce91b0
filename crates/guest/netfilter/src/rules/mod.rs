//! Tables, their chains and sets, and what they have each hook do.
//!
//! A batch changes a copy of the [`Ruleset`], which takes the place of the old one if all went well. The two share
//! whatever the batch has not touched.

mod operation;
mod outcomes;
mod run;
mod set;
mod source;
mod stateful;

pub use operation::{Flow, Nat, NatTarget, Operation, Place, SCRATCH, Update};
pub use outcomes::Outcomes;
pub use run::Run;
pub use set::{Datum, Element, Key, Set, Values};
pub use source::{Source, Tracked};
pub use stateful::{Counter, Limit, Recent, RecentAction, RecentList};

use crate::Hook;
use alloc::{collections::BTreeMap, rc::Rc, vec::Vec};
use core::cmp::Reverse;
use linux_raw_sys::errno::{EMLINK, EOPNOTSUPP};
use lockstep_netlink::{Body, Result, require};

/// Of jumps, from a chain on a hook.
const MAX_DEPTH: usize = 16;
const PRIORITY_OF_TRACKING: i32 = -200;

pub type Name = Vec<u8>;
/// What a chain, rule or set is known by in its table, and a table in its ruleset. Later ones have higher handles.
pub type Handle = u64;

/// With Linux's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    Both = 1,
    V4 = 2,
    V6 = 10,
}

#[derive(Clone, Default)]
pub struct Ruleset {
    pub tables: Vec<Rc<Table>>,
    pub last_handle: Handle,
    /// How many chains have been put on hooks.
    pub attachments: u64,
    /// How many batches have changed it.
    pub changes: u32,
}

#[derive(Clone)]
pub struct Table {
    pub family: Family,
    pub name: Name,
    pub handle: Handle,
    /// Its chains are off their hooks.
    pub is_dormant: bool,
    /// What the program that made it wanted kept with it, such as a comment. Chains and rules have these too.
    pub note: Option<Vec<u8>>,
    pub chains: Named<Chain>,
    pub sets: Named<Set>,
    pub last_handle: Handle,
}

#[derive(Clone)]
pub struct Named<T> {
    pub items: BTreeMap<Handle, Rc<T>>,
    pub handles: BTreeMap<Name, Handle>,
}

#[derive(Clone)]
pub struct Chain {
    pub name: Name,
    pub base: Option<Base>,
    pub note: Option<Vec<u8>>,
    pub rules: Vec<Rc<Rule>>,
}

/// What a chain on a hook has.
#[derive(Clone)]
pub struct Base {
    /// `filter`, `nat` or `route`. The last is as the first, since a packet is always routed after its rules.
    pub kind: &'static str,
    pub hook: Hook,
    pub priority: i32,
    /// Of two with the same priority, the later one goes first.
    pub attachment: u64,
    pub accepts: bool,
    /// Of the packets that its policy has decided.
    pub counter: Option<Rc<Counter>>,
}

pub struct Rule {
    pub handle: Handle,
    pub note: Option<Vec<u8>>,
    /// As they are listed.
    pub expressions: Vec<(Name, Settings)>,
    /// As they are run.
    pub operations: Vec<Operation>,
}

/// Those of an expression.
pub enum Settings {
    Fixed(Body),
    Counter(Rc<Counter>),
    /// The chain that it leads to may get another name.
    Verdict(Flow),
}

/// The index of a table, and the handle of a chain in it.
pub type ChainId = (usize, Handle);

pub enum Stage {
    Track,
    Filter(ChainId, Outcomes),
    /// NAT, with the chains that are asked about a new connection.
    Translate(Vec<ChainId>),
    Confirm,
}

impl<T> Default for Named<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), handles: BTreeMap::new() }
    }
}

impl<T: Clone> Named<T> {
    pub fn insert(&mut self, handle: Handle, name: Name, item: T) {
        self.handles.insert(name, handle);
        self.items.insert(handle, Rc::new(item));
    }

    pub fn remove(&mut self, handle: Handle, name: &[u8]) {
        self.handles.remove(name);
        self.items.remove(&handle);
    }

    pub fn change(&mut self, handle: Handle) -> &mut T {
        Rc::make_mut(self.items.get_mut(&handle).expect("the caller has found it"))
    }
}

impl<T> core::ops::Index<Handle> for Named<T> {
    type Output = T;

    fn index(&self, handle: Handle) -> &T {
        &self.items[&handle]
    }
}

impl Chain {
    fn operations(&self) -> impl Iterator<Item = &Operation> {
        self.rules.iter().flat_map(|rule| &rule.operations)
    }
}

impl Base {
    pub fn is_nat(&self) -> bool {
        self.kind == "nat"
    }

    /// NAT needs the connection, and has no place on the forwarding hook.
    pub fn is_possible(&self) -> bool {
        match self.kind {
            "nat" => self.hook != Hook::Forward && self.priority > PRIORITY_OF_TRACKING,
            "route" => self.hook == Hook::Output,
            _ => true,
        }
    }
}

impl Table {
    pub fn new_handle(&mut self) -> Handle {
        self.last_handle += 1;
        self.last_handle
    }

    pub fn operations(&self) -> impl Iterator<Item = &Operation> {
        self.chains.items.values().flat_map(|chain| chain.operations())
    }

    /// The chain of each jump that its rules and maps hold.
    pub fn jumps(&self) -> impl Iterator<Item = Handle> {
        self.operations().filter_map(Operation::jump).chain(self.sets.items.values().flat_map(|set| set.jumps()))
    }

    /// Checks that no jumps go round or too deep, and that each rule can act on the hooks that lead to it.
    pub fn validate(&self) -> Result {
        let mut bases = self.chains.items.iter().filter_map(|(&handle, chain)| Some((handle, chain.base.as_ref()?)));
        bases.try_for_each(|(handle, base)| self.validate_from(base, handle, 0, &mut BTreeMap::new()))
    }

    /// `deepest` has the greatest depth at which each chain has been checked.
    fn validate_from(
        &self,
        base: &Base,
        handle: Handle,
        depth: usize,
        deepest: &mut BTreeMap<Handle, usize>,
    ) -> Result {
        require(depth < MAX_DEPTH, EMLINK)?;
        if deepest.get(&handle).is_some_and(|&checked| checked >= depth) {
            return Ok(());
        }
        deepest.insert(handle, depth);
        self.chains[handle].operations().try_for_each(|operation| {
            require(operation.can_act_in(base), EOPNOTSUPP)?;
            let of_map = operation.set().into_iter().flat_map(|set| self.sets[set].jumps());
            let mut next = operation.jump().into_iter().chain(of_map);
            next.try_for_each(|chain| self.validate_from(base, chain, depth + 1, deepest))
        })
    }
}

impl Ruleset {
    pub fn sets(&self) -> impl Iterator<Item = &Set> {
        self.tables.iter().flat_map(|table| table.sets.items.values().map(|set| &**set))
    }

    /// What each hook does with the packets of one version of IP. As on Linux, connections are tracked only while some
    /// rule needs that.
    pub fn stages(&self, version: Family) -> [Vec<Stage>; Hook::ALL.len()] {
        let tables = || self.tables.iter().enumerate().filter(|(_, it)| [version, Family::Both].contains(&it.family));
        let tracks = tables().any(|(_, table)| table.operations().any(Operation::needs_tracking));
        let mut bases = Vec::new();
        for (at, table) in tables().filter(|(_, table)| !table.is_dormant) {
            bases.extend(table.chains.items.iter().filter_map(|(&handle, it)| Some(((at, handle), it.base.as_ref()?))));
        }
        bases.sort_by_key(|(_, base)| (base.priority, Reverse(base.attachment)));
        let translates = tracks && bases.iter().any(|(_, base)| base.is_nat());
        Hook::ALL.map(|hook| {
            let (nat, filters): (Vec<_>, Vec<_>) =
                bases.iter().filter(|(_, base)| base.hook == hook).partition(|(_, base)| base.is_nat());
            let mut stages: Vec<_> =
                filters.iter().map(|&&(id, base)| (base.priority, Stage::Filter(id, Outcomes::default()))).collect();
            if let Some(side) = hook.side().filter(|_| tracks) {
                let (own, priority_of_nat) = match side {
                    crate::Side::Destination => ((PRIORITY_OF_TRACKING, Stage::Track), -100),
                    crate::Side::Source => ((i32::MAX, Stage::Confirm), 100),
                };
                let nat = Stage::Translate(nat.iter().map(|(id, _)| *id).collect());
                stages.extend(translates.then_some((priority_of_nat, nat)).into_iter().chain([own]));
            }
            stages.sort_by_key(|&(priority, _)| priority);
            stages.into_iter().map(|(_, stage)| stage).collect()
        })
    }

    /// Whether some rule drops packets by a number that it draws or counts.
    pub fn drops_a_share(&self) -> bool {
        let chains = self.tables.iter().flat_map(|table| table.chains.items.values());
        chains.flat_map(|chain| &chain.rules).any(|rule| {
            matches!(rule.operations.last(), Some(Operation::Verdict(Flow::Drop)))
                && rule.operations.iter().any(|it| matches!(it, Operation::Load(Source::Number { .. }, _)))
        })
    }
}
